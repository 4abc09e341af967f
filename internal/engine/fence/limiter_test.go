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
		limiter, origin := newLimiter(0.1, func(context.Context, int) error { return nil }), time.Now()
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
