package shadow_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestOnlyASmallChangeLandsInPlaceWithoutHeadroom(t *testing.T) {
	t.Parallel()
	for source, isBulk := range map[string]bool{addPoint: true, `UPDATE accounts SET points = points + 1 WHERE id % 10 = 0`: false} {
		t.Run(source, func(t *testing.T) {
			f := newFixture(t, "")
			current := f.newLanding(f.submit(source))
			defer current.Close(t.Context())
			current.HasAlternative = true
			f.stager.Config.SnapshotTimeout = duration.Duration(3 * time.Second)
			customers := f.simulateCustomers()
			customers.addSamples(time.Minute, 100, 1000)
			customers.simulateSaturation()
			// Customers who are behind have long transactions, which are not the cause.
			pgtest.Execute(t, f.Connect(t), `BEGIN; SELECT FROM accounts`)
			_, err := current.Prepare(t.Context())
			require.ErrorContains(t, err, "because customers")
			assert.Equal(t, isBulk, current.ForbidsLandingInPlace())
		})
	}
}

func TestHeadroomTrialBlocksWritersAndKeepsNoLock(t *testing.T) {
	f := newFixture(t, "")
	service := pgtest.Connect(t, f.ServiceURL)
	const blockSQL = `SELECT pgland_shadow.block_writers(ARRAY['public.ledger_1'::regclass]::oid[], '1 hour')`
	const countLocksSQL = `SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid() AND (relation = 'public.ledger'::regclass OR locktype = 'advisory')`
	// The request is granted at first, and then waits for the open writer.
	for _, writerSQL := range []string{`SELECT`, `BEGIN; DELETE FROM ledger WHERE false`} {
		pgtest.Execute(t, f.Connect(t), writerSQL)
		pgtest.Execute(t, service, `BEGIN; `+blockSQL)
		assert.Zero(t, pgtest.QueryValue[int](t, service, countLocksSQL))
		pgtest.Execute(t, service, `COMMIT`)
	}

	var isStopped atomic.Bool
	var trials sync.WaitGroup
	defer trials.Wait()
	defer isStopped.Store(true)
	trials.Go(func() {
		for !isStopped.Load() {
			_, err := service.Exec(t.Context(), blockSQL)
			assert.NoError(t, err)
		}
	})
	customer := pgtest.Connect(t, f.AppURL)
	require.Eventually(t, func() bool {
		_, err := customer.Exec(t.Context(), `BEGIN; LOCK ledger IN ROW EXCLUSIVE MODE NOWAIT`)
		pgtest.Execute(t, customer, `ROLLBACK`)
		return err != nil
	}, testTimeout, time.Millisecond)
}
