package shadow_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/pgtest"
)

// Whenever pgland waits for the table, the customer that it waits for asks for a stronger lock.
func TestCustomerThatUpgradesItsLockLosesNoDeadlock(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ change, upgrade string }{
		{addPoint, `ANALYZE accounts (id)`}, {addPoint, `LOCK accounts IN SHARE MODE`}, {addPoint, `LOCK accounts`}, {markedChange, `ANALYZE accounts (id)`},
	} {
		t.Run(test.upgrade, func(t *testing.T) {
			f := newFixture(t, "")
			request, customer := f.submit(test.change), pgtest.Connect(t, f.AdminURL)
			// pgland does not see the age of this session's transactions.
			_, err := customer.Exec(t.Context(), `SET track_activities = off`)
			require.NoError(t, err)
			var upgrading sync.WaitGroup
			holdTable := func() {
				upgrading.Wait()
				_, err := customer.Exec(t.Context(), `BEGIN; LOCK accounts IN ROW EXCLUSIVE MODE`)
				require.NoError(t, err)
				upgrading.Go(func() {
					for isWaiting := false; !isWaiting && err == nil; {
						err = customer.QueryRow(t.Context(), `SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND relation = 'accounts'::regclass
							AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))`).Scan(&isWaiting)
					}
					_, err = customer.Exec(t.Context(), test.upgrade+`; COMMIT`)
					if !assert.NoError(t, err) {
						_, _ = customer.Exec(t.Context(), `ROLLBACK`) // The test has failed.
					}
				})
			}
			holdTable()
			f.beforeAttempt, f.beforeSwap = holdTable, holdTable
			f.requireLanded(f.newLanding(request))
			upgrading.Wait()
		})
	}
}
