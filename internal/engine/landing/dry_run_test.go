package landing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/landing"
)

// The index's expression makes planning slow, but only inside lock_rows. So
// the locks exceed the fence's timeout although no other session holds one.
func TestDryRunWhoseLocksAreTooSlowDoesNotRepeatForever(t *testing.T) {
	f := newFixture(t, `
		CREATE FUNCTION delay_locks() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
		BEGIN
		  PERFORM pg_sleep(0.6) WHERE current_setting('lock_timeout') = '25ms';
		  RETURN true;
		END $$;
		CREATE INDEX ON accounts (id) WHERE delay_locks();`)
	f.lander.Fences.Limits = fence.Limits{FenceTimeout: generousLimits.FenceTimeout / 2, FenceShare: 1, TransactionTimeout: generousLimits.TransactionTimeout}
	request := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id < 2`)
	_, err := f.lander.NewLanding(request).Attempt(t.Context())
	require.ErrorContains(t, err, "locking rows of public.accounts")
	_, err = f.land(request)
	require.NoError(t, err)
}

// A new session's dry run is slower still, so losing the session could repeat forever.
func TestDryRunThatBlocksACustomerKeepsItsSession(t *testing.T) {
	f := newFixture(t, pauseSQL)
	f.lander.Fences.Limits.FenceTimeout = 800 * time.Millisecond // The customer's deadlock check must not come first.
	const landingSQL = `SELECT array_agg(pid) FROM pg_stat_activity WHERE datname = current_database() AND application_name = '` + landing.ApplicationName + `'`
	request := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id < 2; SELECT pause()`)
	pauser := f.Connect(t)
	finished := f.startPausedAttempt(request, pauser)
	pids := f.queryText(landingSQL)
	f.write(`UPDATE accounts SET balance = balance * 2 WHERE id = 1`)
	require.Contains(t, requireContention(t, <-finished, landing.ContentionTimeout).Detail, "while executing a dry run")
	require.NoError(t, pauser.Close(t.Context()))
	f.lander.WaitForSessionResets()
	f.requireLanded(request)
	require.Equal(t, pids, f.queryText(landingSQL))
}
