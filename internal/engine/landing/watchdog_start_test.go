package landing_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

// A starting watchdog reads pg_proc, and would wait behind a VACUUM FULL that waits for the landing.
func TestLandingLocksNoCatalogBeforeItsWatchdogRuns(t *testing.T) {
	f := newIsolatedFixture(t, `; CREATE TABLE commands AS SELECT 'UPDATE accounts SET balance = balance + 1 WHERE id = 1' AS sql`)
	f.requireLanded(f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id = 2`))
	request := f.prepare(`DO $$ BEGIN EXECUTE (SELECT sql FROM commands); END $$`)
	admin := f.Connect(t)
	watchdogPIDs := pgtest.QueryValue[[]int](t, admin, `SELECT array_agg(pid) FROM pg_stat_activity WHERE application_name = 'pgland_watchdog'`)
	require.NotEmpty(t, watchdogPIDs)
	signalWatchdogs := func(signal syscall.Signal) {
		for _, pid := range watchdogPIDs {
			assert.NoError(t, syscall.Kill(pid, signal))
		}
	}
	signalWatchdogs(syscall.SIGSTOP)
	finished := make(chan error, 1)
	go func() {
		_, err := f.land(request)
		finished <- err
	}()
	defer func() {
		signalWatchdogs(syscall.SIGCONT)
		assert.NoError(t, pgtest.ReceiveValue(t, finished))
	}()

	// The advisory lock is the last statement before the wait for the watchdog.
	pgtest.WaitUntilTrue(t, admin, `SELECT EXISTS (SELECT FROM pg_stat_activity
		WHERE state = 'idle in transaction' AND starts_with(query, 'SELECT pg_catalog.pg_advisory_xact_lock($1::pg_catalog.int8)'))`)
	lockedCatalogs := pgtest.QueryValue[[]string](t, admin, `SELECT array_agg(relation::regclass::text)
		FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE state = 'idle in transaction' AND relation < 16384`)
	assert.Empty(t, lockedCatalogs)
}
