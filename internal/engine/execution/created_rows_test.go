package execution_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestCheckOfCreatedRowsDoesNotScanALargeTable(t *testing.T) {
	t.Parallel()
	session := connectRunner(t, installtest.NewDatabase(t, `CREATE TABLE archive (id int PRIMARY KEY); INSERT INTO archive SELECT generate_series(1, 20000)`))
	rehearsed := rehearseSource(t, session, `CREATE TABLE backup AS SELECT * FROM archive; DELETE FROM backup WHERE id > 15000`)
	steps := rehearsed.Program.ListSteps()
	for earlyCount := range len(steps) + 1 {
		transaction := beginExecution(t, session, rehearsed.Program)
		require.NoError(t, sendSteps(t, transaction, steps[:earlyCount]))
		require.NoError(t, transaction.CountCreatedRows(t.Context()))
		require.NoError(t, sendSteps(t, transaction, steps[earlyCount:]))
		const scanCountSQL = `SELECT pg_stat_get_xact_numscans('backup'::regclass)`
		scanCount := pgtest.QueryValue[int](t, session.GetConnection(), scanCountSQL)
		require.NoError(t, transaction.CheckCreatedRows(t.Context(), rehearsed.Result.Objects, rehearsed.Program.File.Drift))
		assert.Equal(t, scanCount, pgtest.QueryValue[int](t, session.GetConnection(), scanCountSQL), "earlyCount %d", earlyCount)
		session.Rollback(t.Context())
	}
}

func TestCheckOfCreatedRowsOmitsALargeRollback(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE codes (id int PRIMARY KEY, code int); INSERT INTO codes SELECT g, g FROM generate_series(1, 20000) g`)
	session := connectRunner(t, database)
	rehearsed := rehearseSource(t, session, `CREATE TABLE backup (LIKE codes); CREATE UNIQUE INDEX ON backup (code);
		DO $$ BEGIN INSERT INTO backup SELECT * FROM codes ORDER BY id; EXCEPTION WHEN unique_violation THEN NULL; END $$`)
	pgtest.Execute(t, database.Connect(t), `UPDATE codes SET code = 1 WHERE id = 20000`)
	transaction := beginExecution(t, session, rehearsed.Program)
	require.NoError(t, sendSteps(t, transaction, rehearsed.Program.ListSteps()))
	err := transaction.CheckCreatedRows(t.Context(), rehearsed.Result.Objects, rehearsed.Program.File.Drift)
	require.ErrorContains(t, err, "20000 in the rehearsal and 0 now")
}

func TestUntaggedWriteToALargeCreatedTableNeedsAnEarlierScan(t *testing.T) {
	t.Parallel()
	session := connectRunner(t, installtest.NewDatabase(t, `CREATE TABLE archive (id int PRIMARY KEY); INSERT INTO archive SELECT generate_series(1, 20000)`))
	rehearsed := rehearseSource(t, session, `CREATE TABLE "Backup" AS TABLE archive; DO $$ BEGIN DELETE FROM "Backup" WHERE id > 10; END $$`)
	steps := rehearsed.Program.ListSteps()
	for earlyCount, isRefused := range []bool{false, true, false} {
		transaction := beginExecution(t, session, rehearsed.Program)
		require.NoError(t, sendSteps(t, transaction, steps[:earlyCount]))
		require.NoError(t, transaction.CountCreatedRows(t.Context()))
		require.NoError(t, sendSteps(t, transaction, steps[earlyCount:]))
		err := transaction.CheckCreatedRows(t.Context(), rehearsed.Result.Objects, rehearsed.Program.File.Drift)
		if isRefused {
			require.ErrorContains(t, err, "the drift limit cannot count the rows")
		} else {
			require.NoError(t, err)
		}
		session.Rollback(t.Context())
	}
}
