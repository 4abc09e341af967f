package fence

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestFencesOfABacklogAreEvenlySpaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fenceCount, fenceTime = 100, 10 * time.Millisecond
		limiter, origin := newLimiter(0.1, func(context.Context, int, time.Time) (bool, error) { return true, nil }), time.Now()
		var startTimes []time.Duration
		var attempts sync.WaitGroup
		for range fenceCount {
			attempts.Go(func() {
				finish, err := limiter.waitForBudget(t.Context())
				assert.NoError(t, err)
				defer finish()
				turn, err := limiter.enter(t.Context(), true, true)
				assert.NoError(t, err)
				defer turn.leave()
				startTimes = append(startTimes, time.Since(origin))
				time.Sleep(fenceTime)
			})
		}
		attempts.Wait()
		assert.Equal(t, []time.Duration{0, 2 * fenceTime}, startTimes[:2], "a pause of the fence's own length")
		for index := 3; index < fenceCount; index++ {
			assert.GreaterOrEqual(t, startTimes[index]-startTimes[index-1], 5*fenceTime, "the peak share")
		}
		assert.Equal(t, 10*fenceTime, startTimes[fenceCount-1]-startTimes[fenceCount-2], "the average share")
		assert.Equal(t, 10*((fenceCount-1)*fenceTime-fenceBurst), startTimes[fenceCount-1])
	})
}

func TestDrainTimeoutFollowsTheFenceDurationAndDoublesDuringABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hasBacklog := true
		limiter := newLimiter(1, func(_ context.Context, _ int, deadline time.Time) (bool, error) {
			if hasBacklog {
				time.Sleep(time.Until(deadline))
			}
			return !hasBacklog, nil
		})
		measureWait := func(idleTime time.Duration) (milliseconds int64) {
			limiter.charge(time.Now(), 5*time.Millisecond)
			time.Sleep(idleTime)
			startedAt := time.Now()
			finish, err := limiter.waitForBudget(t.Context())
			assert.NoError(t, err)
			finish()
			return time.Since(startedAt).Milliseconds()
		}
		assert.Zero(t, measureWait(60*time.Millisecond), "the fence is too old to have caused the backlog")
		for _, expected := range []int64{50, 100, 200, 400, 800, 1000, 1000} {
			assert.Equal(t, expected, measureWait(0))
		}
		hasBacklog = false
		assert.Zero(t, measureWait(0))
		hasBacklog = true
		assert.EqualValues(t, 50, measureWait(0))
	})
}
