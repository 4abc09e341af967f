package execution_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestWarmUpSucceedsAndStoresNothing(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE notes (id int)`)
	// A role that owns every table can also read pgland's.
	database.Exec(t, `CREATE TABLE secrets (id int); SELECT pgland.update_dump_members()`)
	session := connectRunner(t, database)
	require.False(t, pgtest.QueryValue[bool](t, session.GetConnection(), `SELECT has_table_privilege('pgland.executions', 'SELECT')`))
	require.NoError(t, session.WarmUp(t.Context()))
	assert.Zero(t, pgtest.QueryValue[int](t, database.Connect(t),
		`SELECT (SELECT count(*) FROM pgland.row_chunks) + (SELECT count(*) FROM pgland.verdicts) + (SELECT count(*) FROM pgland.executions)`))
	rehearseSource(t, session, `INSERT INTO notes VALUES (1)`)
}
