package landing_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/pgtest"
)

func TestFenceWaitsForAnUnusualQueueButNotForever(t *testing.T) {
	f := newFixture(t, "")
	const waiterCount = 10
	f.write(`BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1`)
	require.NoError(t, f.lander.ObserveLockQueues(t.Context()))
	assert.False(t, f.lander.HasLongLockQueues(t))

	var customers sync.WaitGroup
	defer customers.Wait()
	defer f.write(`COMMIT`)
	for range waiterCount {
		connection := pgtest.Connect(t, f.AppURL)
		customers.Go(func() {
			_, err := connection.Exec(t.Context(), `UPDATE accounts SET balance = balance + 1 WHERE id = 1`)
			assert.NoError(t, err)
		})
	}
	for !f.lander.HasLongLockQueues(t) {
		time.Sleep(10 * time.Millisecond)
	}
	const source = `UPDATE accounts SET balance = balance + 1 WHERE abs(id) = 2`
	first, second := f.prepare(source), f.prepare(source)
	_, err := f.land(first)
	require.NoError(t, err)
	firstLandedAt := time.Now()
	f.requireLanded(second)
	assert.Greater(t, time.Since(firstLandedAt), 900*time.Millisecond)

	for range 20 {
		require.NoError(t, f.lander.ObserveLockQueues(t.Context()))
	}
	assert.False(t, f.lander.HasLongLockQueues(t), "the queue has become usual")
}
