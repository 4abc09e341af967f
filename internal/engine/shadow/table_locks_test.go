package shadow_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// Whenever pgland waits for the table, the customer that it waits for asks for a stronger lock.
func TestCustomerThatUpgradesItsLockLosesNoDeadlock(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		change     string
		upgrade    string
		usesMirror bool
	}{
		{addPoint, `ANALYZE accounts (id)`, true}, {addPoint, `LOCK accounts IN SHARE MODE`, true}, {addPoint, `LOCK accounts`, true},
		{markedChange, `ANALYZE accounts (id)`, true}, {markedChange, `LOCK accounts`, false},
	} {
		t.Run(test.upgrade, func(t *testing.T) {
			f := newFixture(t, "")
			if test.usesMirror {
				f.requireMirror()
			}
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
			f.beforeSwap = holdTable
			if test.usesMirror {
				f.beforeAttempt = holdTable
			}
			f.requireLanded(f.newLanding(request))
			upgrading.Wait()
		})
	}
}

// The customer holds one of two swapped tables during every kind of try, and keeps asking for a stronger lock.
func TestCustomerThatUpgradesItsLockDuringALaterTryLosesNoDeadlock(t *testing.T) {
	t.Parallel()
	const fenceCount = 8
	for _, tableName := range []string{"accounts", "markers"} {
		t.Run(tableName, func(t *testing.T) {
			f := newFixture(t, "")
			customer := pgtest.Connect(t, f.AdminURL)
			pgtest.Execute(t, customer, `SET track_activities = off; SET lock_timeout = '1ms'`)
			var upgrading sync.WaitGroup
			var endedFenceCount atomic.Int32
			var countFence func()
			countFence = func() {
				endedFenceCount.Add(1)
				f.afterFence = countFence
			}
			f.beforeSwap = func() {
				f.afterFence = countFence
				pgtest.Execute(t, customer, `BEGIN; LOCK `+tableName+` IN ROW EXCLUSIVE MODE; SAVEPOINT s`)
				upgrading.Go(func() {
					for isPassing := true; isPassing && endedFenceCount.Load() < fenceCount && t.Context().Err() == nil; {
						_, err := customer.Exec(t.Context(), `ROLLBACK TO s; SELECT pg_sleep(0.002); LOCK `+tableName+`; ROLLBACK TO s`)
						isPassing = assert.NotEqual(t, pgerrcode.DeadlockDetected, sqlstate.GetCode(err), err)
					}
					assert.NoError(t, customer.Close(t.Context()))
				})
			}
			f.requireLanded(f.newLanding(f.submit(markedChange)))
			upgrading.Wait()
		})
	}
}
