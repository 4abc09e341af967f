package series_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
)

func TestPartsKeepTheAliasesOfReturning(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	var serverVersion int
	require.NoError(t, database.Connect(t).QueryRow(t.Context(), `SELECT current_setting('server_version_num')::int`).Scan(&serverVersion))
	for _, source := range []string{
		`WITH paid AS (UPDATE accounts SET balance = balance + 1 RETURNING WITH (OLD AS o, NEW AS n) n.id, o.balance) INSERT INTO ledger TABLE paid`,
		`WITH paid AS (UPDATE accounts SET balance = balance + 1 RETURNING WITH (OLD AS new, NEW AS old) id, new.balance) INSERT INTO ledger TABLE paid`,
		`WITH paid AS (UPDATE accounts SET balance = balance + JSON_VALUE('1', '$' RETURNING int) RETURNING WITH ( -- comment
			OLD AS "Old )") id, "Old )".balance) INSERT INTO ledger TABLE paid RETURNING WITH (NEW AS n) n.amount`,
	} {
		err := rehearseSource(t, database, batchAccounts+source)
		if serverVersion < 180000 {
			assert.ErrorContains(t, err, "syntax error", source)
		} else {
			assert.NoError(t, err, source)
		}
	}
}
