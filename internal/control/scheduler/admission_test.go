package scheduler

import (
	"context"
	"math/bits"
	"slices"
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
			queue := &admissionQueue[rowSet]{capacity: 2 * bits.Len8(255)}
			releaseAll, err := queue.enter(t.Context(), "ada", time.Time{}, 255, attemptFast)
			require.NoError(t, err)
			var attempts sync.WaitGroup
			for _, age := range arrivalOrder {
				attempts.Go(func() {
					leave, err := queue.enter(t.Context(), "ada", time.Unix(int64(age), 0), rowSet(footprints[age]), attemptFast)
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
	leave, err := queue.enter(t.Context(), "ada", time.Time{}, 1, attemptFast)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = queue.enter(ctx, "ada", time.Time{}, 2, attemptFast)
	require.ErrorIs(t, err, context.Canceled)
	leave()
	assert.Empty(t, queue.running)
	assert.Empty(t, queue.waiting)
}

func TestAttemptsPassSlowerOnes(t *testing.T) {
	type attempt struct {
		rows                 rowSet
		class                attemptClass
		expectedStartSeconds float64
	}
	durations := map[attemptClass]time.Duration{attemptUncontended: time.Second, attemptFast: 10 * time.Second, attemptSlow: 100 * time.Second}
	for name, attemptsByAge := range map[string][]attempt{
		"only a fast one passes one that waits for a slow one": {{0b01, attemptSlow, 0}, {0b11, attemptFast, 100}, {0b10, attemptSlow, 110}, {0b10, attemptFast, 0}},
		"uncontended ones pass fast ones, in order":            {{1, attemptFast, 0}, {1, attemptFast, 10}, {1, attemptUncontended, 0}, {1, attemptUncontended, 1}},
		"a quarter of the capacity is for uncontended ones": {
			{1, attemptFast, 0}, {2, attemptFast, 0}, {4, attemptFast, 0}, {8, attemptFast, 10}, {16, attemptUncontended, 0},
		},
		"an uncontended one waits for a running slow one": {{1, attemptSlow, 0}, {1, attemptUncontended, 100}},
		"an uncontended one waits for only one slow one":  {{1, attemptSlow, 0}, {1, attemptSlow, 101}, {1, attemptUncontended, 100}},
	} {
		synctest.Test(t, func(t *testing.T) {
			queue, origin := &admissionQueue[rowSet]{capacity: 4}, time.Now()
			var attempts sync.WaitGroup
			for age, current := range attemptsByAge {
				attempts.Go(func() {
					leave, err := queue.enter(t.Context(), "ada", time.Unix(int64(age), 0), current.rows, current.class)
					assert.NoError(t, err)
					assert.InDelta(t, current.expectedStartSeconds, time.Since(origin).Seconds(), 0, "%s: attempt %d", name, age)
					time.Sleep(durations[current.class])
					leave()
				})
				synctest.Wait()
			}
			attempts.Wait()
		})
	}
}

// measurePenalizedWaits keeps the queue busy with overlapping attempts of a second, and returns the
// sorted waits of penalizedCount attempts that each follow 20 failures.
func measurePenalizedWaits(t *testing.T, penalizedCount int) []time.Duration {
	waits := make([]time.Duration, penalizedCount)
	synctest.Test(t, func(t *testing.T) {
		queue := &admissionQueue[rowSet]{capacity: 4}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		runAttempt := func(requestedAt time.Time) time.Duration {
			enteredAt := time.Now()
			leave, err := queue.enter(ctx, "ada", requestedAt, 1, attemptSlow)
			wait := time.Since(enteredAt)
			if err == nil {
				time.Sleep(time.Second)
				leave()
			}
			return wait
		}
		var newAttempts, penalizedAttempts sync.WaitGroup
		for range 2 {
			newAttempts.Go(func() {
				for ctx.Err() == nil {
					runAttempt(time.Now())
				}
			})
		}
		synctest.Wait()
		for index := range waits {
			penalizedAttempts.Go(func() { waits[index] = runAttempt(getRetryPosition(20)) })
		}
		penalizedAttempts.Wait()
		cancel()
		newAttempts.Wait()
	})
	slices.Sort(waits)
	return waits
}

func TestPenalizedAttemptsTakeTurnsInBusyQueue(t *testing.T) {
	t.Parallel()
	expectedSeconds := []float64{30, 40, 50, 60}
	for index, wait := range measurePenalizedWaits(t, len(expectedSeconds)) {
		assert.InDelta(t, expectedSeconds[index], wait.Seconds(), 1, "attempt %d", index)
	}
}

func TestSubmittersAlternate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &admissionQueue[rowSet]{capacity: 4}
		admitted := make(chan string, 6)
		var attempts sync.WaitGroup
		for age, submitter := range []string{"agent", "agent", "agent", "agent", "ada", "ada"} {
			attempts.Go(func() {
				leave, err := queue.enter(t.Context(), submitter, time.Unix(int64(age), 0), 1, attemptFast)
				assert.NoError(t, err)
				admitted <- submitter
				time.Sleep(time.Second)
				leave()
			})
			synctest.Wait()
		}
		attempts.Wait()
		for _, expected := range []string{"agent", "ada", "agent", "ada", "agent", "agent"} {
			assert.Equal(t, expected, <-admitted)
		}
	})
}
