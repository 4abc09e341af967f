package landing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/landing"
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
	f.lander.Limits = landing.Limits{FenceTimeout: generousLimits.FenceTimeout / 2, FenceShare: 1, TransactionTimeout: generousLimits.TransactionTimeout}
	request := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id < 2`)
	request.Evidence.Durations[0] = f.lander.Limits.FenceTimeout
	_, err := f.lander.NewLanding(request).Attempt(t.Context())
	require.ErrorContains(t, err, "locking rows of public.accounts")
	_, err = f.land(request)
	require.NoError(t, err)
}
