package scheduler

import (
	"context"
	"math/bits"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// rowSet is a footprint with one bit per row.
type rowSet uint8

func (s rowSet) Overlaps(other rowSet) bool { return s&other != 0 }

func TestAdmissionOrdersOverlappingAttemptsByAge(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(generator *rapid.T) {
		footprints := rapid.SliceOfN(rapid.Uint8Min(1), 1, 12).Draw(generator, "footprints")
		arrivalOrder := rapid.Permutation([]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}[:len(footprints)]).Draw(generator, "arrivalOrder")
		startTimes := make([]time.Time, len(footprints))
		synctest.Test(t, func(t *testing.T) {
			queue := &admissionQueue[rowSet]{capacity: bits.Len8(255)}
			releaseAll, err := queue.enter(t.Context(), time.Time{}, 255, false)
			require.NoError(t, err)
			var attempts sync.WaitGroup
			for _, age := range arrivalOrder {
				attempts.Go(func() {
					leave, err := queue.enter(t.Context(), time.Unix(int64(age), 0), rowSet(footprints[age]), false)
					assert.NoError(t, err)
					startTimes[age] = time.Now()
					time.Sleep(time.Second)
					leave()
				})
				synctest.Wait()
			}
			releaseAll()
			attempts.Wait()
		})
		// Each attempt starts exactly when the last older one that it overlaps has ended.
		for index, footprint := range footprints {
			expected := startTimes[0]
			for older := range index {
				if end := startTimes[older].Add(time.Second); footprint&footprints[older] != 0 && end.After(expected) {
					expected = end
				}
			}
			require.Equal(generator, expected, startTimes[index])
		}
	})
}

func TestCancelledAttemptLeavesTheQueue(t *testing.T) {
	t.Parallel()
	queue := &admissionQueue[rowSet]{capacity: 1}
	leave, err := queue.enter(t.Context(), time.Time{}, 1, false)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = queue.enter(ctx, time.Time{}, 2, false)
	require.ErrorIs(t, err, context.Canceled)
	leave()
	assert.Empty(t, queue.running)
	assert.Empty(t, queue.waiting)
}

func TestOnlyFastAttemptsPassOneThatWaitsForASlowAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, origin := &admissionQueue[rowSet]{capacity: 8}, time.Now()
		startTimes := make([]time.Duration, 4)
		var attempts sync.WaitGroup
		for age, attempt := range []struct {
			rows     rowSet
			duration time.Duration
		}{{0b01, time.Minute}, {0b11, time.Second}, {0b10, time.Minute}, {0b10, time.Second}} {
			attempts.Go(func() {
				leave, err := queue.enter(t.Context(), time.Unix(int64(age), 0), attempt.rows, attempt.duration > time.Second)
				assert.NoError(t, err)
				startTimes[age] = time.Since(origin)
				time.Sleep(attempt.duration)
				leave()
			})
			synctest.Wait()
		}
		attempts.Wait()
		assert.Equal(t, []time.Duration{0, time.Minute, time.Minute + time.Second, 0}, startTimes)
	})
}
