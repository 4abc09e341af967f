package landing

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pgland/pgland/internal/clock"
)

const (
	// fenceBurst is the fence time that can be spent ahead of the share.
	fenceBurst = 200 * time.Millisecond
	allFences  = math.MaxInt32
)

// fenceLimiter keeps a fence that closes the gate from overlapping any other,
// and limits the share of time that fences take.
type fenceLimiter struct {
	share float64
	slots *semaphore.Weighted

	mutex sync.Mutex
	// paidAt is when the fence time spent so far is within the share.
	paidAt time.Time
}

func newFenceLimiter(share float64) *fenceLimiter {
	return &fenceLimiter{share: share, slots: semaphore.NewWeighted(allFences)}
}

// waitForBudget returns when fences are within their share. It is called before
// the transaction begins, so no lock is held meanwhile.
func (l *fenceLimiter) waitForBudget(ctx context.Context) error {
	for {
		l.mutex.Lock()
		delay := time.Until(l.paidAt.Add(-l.scale(fenceBurst)))
		l.mutex.Unlock()
		if delay <= 0 {
			return nil
		}
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// fenceTurn is one fence's right to run.
type fenceTurn struct {
	limiter   *fenceLimiter
	weight    int64
	isCharged bool
	enteredAt time.Time
	// measuredDuration, if set, is the fence's time on the database's clock, which
	// leaves out the messages before and after it.
	measuredDuration time.Duration
}

// enter waits for a fence's turn. The caller calls leave once its locks are released.
func (l *fenceLimiter) enter(ctx context.Context, closesGate, isCharged bool) (*fenceTurn, error) {
	turn := &fenceTurn{limiter: l, weight: 1, isCharged: isCharged}
	if closesGate {
		turn.weight = allFences
	}
	err := l.slots.Acquire(ctx, turn.weight)
	turn.enteredAt = time.Now()
	return turn, err
}

func (t *fenceTurn) leave() {
	l := t.limiter
	if !t.isCharged {
		l.slots.Release(t.weight)
		return
	}
	// The customers that waited get as long to catch up before the next fence.
	duration := time.Since(t.enteredAt)
	if t.measuredDuration > 0 {
		duration = min(duration, t.measuredDuration)
	}
	time.AfterFunc(duration, func() { l.slots.Release(t.weight) })
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.paidAt.Before(t.enteredAt) {
		l.paidAt = t.enteredAt
	}
	l.paidAt = l.paidAt.Add(l.scale(duration))
}

func (l *fenceLimiter) scale(fenceTime time.Duration) time.Duration {
	return time.Duration(float64(fenceTime) / l.share)
}
