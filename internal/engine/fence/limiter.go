package fence

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pgland/pgland/internal/base/clock"
)

const (
	// fenceBurst is the fence time that can be spent ahead of the share.
	fenceBurst = 200 * time.Millisecond
	// Beyond peakBurst, that time is spent at peakShareFactor times the share, so
	// that a database with some spare capacity catches up between two fences.
	peakBurst       = 10 * time.Millisecond
	peakShareFactor = 2
	// maxCharge is about the longest time that a fence can block customers. It is also
	// how long an attempt that has not left its fence delays the next one.
	maxCharge = DefaultTimeout + 4*time.Millisecond
	// A row with a utilization of 90% drains the backlog of a fence in minDrainFactor times the fence's duration.
	minDrainFactor  = 10
	maxDrainFactor  = 32 * minDrainFactor
	maxDrainTimeout = time.Second
	maxFailureCount = 8
	allFences       = math.MaxInt32
)

// timeBudget is a token bucket of fence time, which is charged after the fence.
type timeBudget struct {
	share float64
	burst time.Duration
	// paidAt is when the fence time spent so far is within the share.
	paidAt time.Time
}

func (b *timeBudget) scale(fenceTime time.Duration) time.Duration {
	return time.Duration(float64(fenceTime) / b.share)
}

func (b *timeBudget) charge(startedAt time.Time, duration time.Duration) {
	if b.paidAt.Before(startedAt) {
		b.paidAt = startedAt
	}
	b.paidAt = b.paidAt.Add(b.scale(duration))
}

func (b *timeBudget) getDelay() time.Duration { return time.Until(b.paidAt.Add(-b.scale(b.burst))) }

// limiter keeps an exclusive fence from overlapping any other,
// and limits the share of time that fences take.
type limiter struct {
	slots *semaphore.Weighted
	// starts admits one attempt at a time to the budget. Otherwise all that wait
	// would start together, before the first is charged.
	starts *semaphore.Weighted

	waitForDrain drainWaiter

	mutex         sync.Mutex
	average, peak timeBudget
	// nextLockingAt is the end of the pause that follows a customer's wait.
	nextLockingAt time.Time
	failureCount  int
	// drainDeadline is when the backlog of the fences so far is expected to have drained. A later one has another cause.
	drainDeadline time.Time
	// drainFactor doubles whenever a backlog outlasts drainDeadline, until one drains.
	drainFactor int
}

// drainWaiter is [Load.WaitForDrain].
type drainWaiter func(ctx context.Context, failureCount int, deadline time.Time) (isDrained bool, err error)

func newLimiter(share float64, waitForDrain drainWaiter) *limiter {
	return &limiter{
		slots: semaphore.NewWeighted(allFences), starts: semaphore.NewWeighted(1), waitForDrain: waitForDrain, drainFactor: minDrainFactor,
		average: timeBudget{share: share, burst: fenceBurst}, peak: timeBudget{share: peakShareFactor * share, burst: peakBurst},
	}
}

// waitForBudget returns when fences are within their share. It is called before
// the transaction begins, so no lock is held meanwhile. The caller calls finish
// after its fence.
func (l *limiter) waitForBudget(ctx context.Context) (finish func(), err error) {
	if err := l.starts.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	finish = sync.OnceFunc(func() { l.starts.Release(1) })
	for delay := l.getDelay(); delay > 0 && err == nil; delay = l.getDelay() {
		err = clock.Sleep(ctx, delay)
	}
	if err == nil {
		err = l.waitForCustomers(ctx)
	}
	if err != nil {
		finish()
		return nil, err
	}
	time.AfterFunc(maxCharge, finish)
	return finish, nil
}

func (l *limiter) getDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(l.average.getDelay(), l.peak.getDelay())
}

// waitForCustomers returns when customers have no backlog, or at l.drainDeadline.
func (l *limiter) waitForCustomers(ctx context.Context) error {
	l.mutex.Lock()
	deadline := l.drainDeadline
	failureCount := l.failureCount
	l.mutex.Unlock()
	if time.Now().After(deadline) && failureCount <= 1 {
		return nil
	}
	isDrained, err := l.waitForDrain(ctx, failureCount, deadline)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isDrained {
		l.drainFactor = minDrainFactor
		l.drainDeadline = time.Time{}
	} else {
		l.drainFactor = min(2*l.drainFactor, maxDrainFactor)
	}
	return err
}

// addFailures changes the number of recent failures by count.
func (l *limiter) addFailures(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failureCount = min(max(l.failureCount+count, 0), maxFailureCount)
}

// recordWait follows the end of a customer's wait. That customer's transaction can need another
// lock, and the gate, so no locking begins until it has had as long to commit.
func (l *limiter) recordWait(wait time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.nextLockingAt = time.Now().Add(max(time.Until(l.nextLockingAt), min(wait, maxCharge)))
}

// waitBeforeLocking returns when the pause of recordWait has ended.
func (l *limiter) waitBeforeLocking(ctx context.Context) error {
	l.mutex.Lock()
	delay := time.Until(l.nextLockingAt)
	l.mutex.Unlock()
	return clock.Sleep(ctx, delay)
}

// fenceTurn is one fence's right to run.
type fenceTurn struct {
	limiter   *limiter
	weight    int64
	isCharged bool
	enteredAt time.Time
	// measuredDuration, if set, is the fence's time on the database's clock, which
	// leaves out the messages before and after it.
	measuredDuration time.Duration
}

// enter waits for a fence's turn. The caller calls leave once its locks are released.
func (l *limiter) enter(ctx context.Context, isExclusive, isCharged bool) (*fenceTurn, error) {
	turn := &fenceTurn{limiter: l, weight: 1, isCharged: isCharged}
	if isExclusive {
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
	duration := min(time.Since(t.enteredAt), maxCharge)
	if t.measuredDuration > 0 {
		duration = min(duration, t.measuredDuration)
	}
	time.AfterFunc(duration, func() { l.slots.Release(t.weight) })
	l.charge(t.enteredAt, duration)
}

func (l *limiter) charge(startedAt time.Time, duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.average.charge(startedAt, duration)
	l.peak.charge(startedAt, duration)
	l.drainDeadline = time.Now().Add(min(max(time.Until(l.drainDeadline), 0)+time.Duration(l.drainFactor)*duration, maxDrainTimeout))
}
