package execution_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestSerializableDefaultRequiresAnotherLevelInTheFile(t *testing.T) {
	t.Parallel()
	const insertSQL = `INSERT INTO notes VALUES (1);`
	for _, test := range []struct {
		settings, source string
		isRefused        bool
	}{
		{`ALTER DATABASE SET default_transaction_isolation = 'Serializable'`, insertSQL, true},
		{`ALTER ROLE SET default_transaction_isolation = serializable`, `BEGIN; ` + insertSQL + ` COMMIT`, true},
		{`ALTER ROLE SET default_transaction_isolation = serializable`, `SET default_transaction_isolation = 'read committed'; ` + insertSQL, true},
		{`ALTER ROLE SET default_transaction_isolation = serializable`, `SET TRANSACTION ISOLATION LEVEL READ COMMITTED; ` + insertSQL, false},
		{`ALTER ROLE SET default_transaction_isolation = serializable`, `BEGIN ISOLATION LEVEL REPEATABLE READ; ` + insertSQL + ` COMMIT`, false},
		{`ALTER DATABASE SET default_transaction_isolation = serializable; ALTER ROLE SET default_transaction_isolation = 'repeatable read'`, insertSQL, false},
	} {
		database := installtest.NewDatabase(t, `CREATE TABLE notes (id int)`)
		alterSettings(t, database, test.settings)
		_, err := tryRehearsal(t, connectRunner(t, database), test.source)
		if !test.isRefused {
			assert.NoError(t, err, test)
		} else if assert.ErrorAs(t, err, new(*model.Refusal), test) {
			assert.ErrorContains(t, err, "default_transaction_isolation")
		}
	}
}

func TestSerializableDefaultOfTheServerIsDetected(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 0)
	database := installtest.InstallInto(t, cluster.Primary.Database, `CREATE TABLE notes (id int)`)
	cluster.Primary.Exec(t, `ALTER SYSTEM SET default_transaction_isolation = serializable`)
	cluster.Primary.Exec(t, `SELECT pg_reload_conf()`)
	_, err := tryRehearsal(t, connectRunner(t, database), `INSERT INTO notes VALUES (1)`)
	require.ErrorContains(t, err, "default_transaction_isolation")
}
