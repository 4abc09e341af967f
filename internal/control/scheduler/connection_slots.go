package scheduler

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/model"
)

const connectionWaitProgress = "waiting for other landings to release their connections"

// A landing in place that waits between attempts releases its slot to a waiting one, once it has had the slot for a time slice
// since its preparation. It must then repeat that preparation, so the slice is as long, within these limits.
const (
	minSlotTimeSlice = 3 * time.Second
	maxSlotTimeSlice = 10 * time.Second
	slotPollInterval = 50 * time.Millisecond
)

// connectionSlots limits the landings that keep sessions on the primary outside an attempt,
// which max_landings does not count. A landing holds one slot at most, and no session while it waits for one.
type connectionSlots struct {
	// stagedCount is the number of landings that use or wait for shadow tables.
	stagedCount *atomic.Int32
	// waiterCounts has the number of landings that wait for each kind of slot.
	waiterCounts map[*semaphore.Weighted]*atomic.Int32
	// An optimistic landing has up to three sessions, a staged one has its workers and about five more, and a series has one.
	optimistic, staged, series *semaphore.Weighted
	// submitterQueues has a *semaphore.Weighted of size 1 for each submitterQueueKey.
	submitterQueues *sync.Map
}

type submitterQueueKey struct {
	slots     *semaphore.Weighted
	submitter string
	// isRetry replaces submitter for the landings that have released a slot to another.
	isRetry bool
}

// loadConnectionSlots scales the limits with the primary's max_connections.
func (s *Scheduler) loadConnectionSlots(ctx context.Context) (connectionSlots, error) {
	ctx, cancel := context.WithTimeout(ctx, store.LeaderTimeout)
	defer cancel()
	var maxConnections int64
	err := s.Pool.QueryRow(ctx, `SELECT current_setting('max_connections')::bigint`).Scan(&maxConnections)
	if err != nil {
		return connectionSlots{}, fmt.Errorf("read max_connections: %w", err)
	}
	waiterCounts := map[*semaphore.Weighted]*atomic.Int32{}
	newSlots := func(connectionsPerSlot, maxSlotCount int64) *semaphore.Weighted {
		slots := semaphore.NewWeighted(min(max(maxConnections/connectionsPerSlot, 1), maxSlotCount))
		waiterCounts[slots] = &atomic.Int32{}
		return slots
	}
	return connectionSlots{
		stagedCount: &atomic.Int32{}, waiterCounts: waiterCounts, submitterQueues: &sync.Map{},
		optimistic: newSlots(32, 12), staged: newSlots(100, 4), series: newSlots(50, 8),
	}, nil
}

func (c connectionSlots) hasWaiter(slots *semaphore.Weighted) bool {
	return c.waiterCounts[slots].Load() > 0
}

// acquireSlot shows the author of a proposal that has to wait for one of slots why it does.
// Only one proposal of each submitter is in the queue of slots, so submitters alternate.
func (t *term) acquireSlot(ctx context.Context, slots *semaphore.Weighted, job store.Job) error {
	return t.acquireSlotInQueue(ctx, submitterQueueKey{slots: slots, submitter: job.Submitter}, job.Lease)
}

func (t *term) acquireSlotInQueue(ctx context.Context, key submitterQueueKey, lease store.Lease) error {
	slots := key.slots
	if slots.TryAcquire(1) {
		return nil
	}
	t.connections.waiterCounts[slots].Add(1)
	defer t.connections.waiterCounts[slots].Add(-1)
	err := t.Store.Update(ctx, lease, store.Update{Progress: connectionWaitProgress})
	if err != nil {
		return err
	}
	stored, _ := t.connections.submitterQueues.LoadOrStore(key, semaphore.NewWeighted(1))
	submitterQueue, _ := stored.(*semaphore.Weighted)
	err = submitterQueue.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	err = slots.Acquire(ctx, 1)
	submitterQueue.Release(1)
	if err == nil {
		_ = t.Store.Update(ctx, lease, store.Update{}) // The job's next update replaces the progress too.
	}
	return err
}

// selectSlots returns the kind of slot that the plan needs, or nil.
func (w *workspaces) selectSlots() *semaphore.Weighted {
	switch {
	case w.staged != nil:
		return w.job.connections.staged
	case w.plan.Strategy == model.StrategyOptimistic:
		return w.job.connections.optimistic
	}
	return nil
}

// updateSlot follows a change of the plan. Without a free slot it closes the sessions that a failed attempt has left.
func (w *workspaces) updateSlot(ctx context.Context) {
	needed := w.selectSlots()
	if needed == w.slots {
		return
	}
	w.releaseSlot()
	if needed != nil && needed.TryAcquire(1) {
		w.slots = needed
	} else if w.inPlace != nil {
		w.inPlace.Close(ctx)
	}
}

// waitForSlot returns when the job holds the slot that its plan needs.
func (w *workspaces) waitForSlot(ctx context.Context) error {
	needed := w.selectSlots()
	if needed == nil || needed == w.slots {
		return nil
	}
	key := submitterQueueKey{slots: needed, submitter: w.job.Submitter}
	if w.hasYieldedSlot {
		// However many landings keep failing, only one of them precedes a first attempt.
		key = submitterQueueKey{slots: needed, isRetry: true}
	}
	err := w.job.limitContendedWait(ctx, w, func(ctx context.Context) error { return w.job.acquireSlotInQueue(ctx, key, w.job.Lease) })
	if err == nil {
		w.slots = needed
	}
	return err
}

func (w *workspaces) releaseSlot() {
	if w.slots != nil {
		w.slots.Release(1)
		w.slots = nil
	}
	w.timeSliceEndsAt = time.Time{}
}

// startTimeSlice follows each preparation, which took preparationDuration. Only the first with the current slot counts.
func (w *workspaces) startTimeSlice(preparationDuration time.Duration) {
	if w.timeSliceEndsAt.IsZero() {
		w.timeSliceEndsAt = time.Now().Add(min(max(preparationDuration, minSlotTimeSlice), maxSlotTimeSlice))
	}
}

// yieldSlotDuring calls wait, which must not use w. Meanwhile it closes the sessions of a
// landing in place and releases its slot, if its time slice has ended and another landing needs one.
func (w *workspaces) yieldSlotDuring(ctx context.Context, wait func() error) error {
	if w.slots != w.job.connections.optimistic {
		return wait()
	}
	polling, stopPolling := context.WithCancel(ctx)
	var task panics.WaitGroup
	defer task.Wait()
	defer stopPolling()
	task.Go(func() {
		for !w.job.connections.hasWaiter(w.slots) || time.Now().Before(w.timeSliceEndsAt) {
			if clock.Sleep(polling, slotPollInterval) != nil {
				return
			}
		}
		w.close(ctx)
		w.hasYieldedSlot = true
	})
	return wait()
}

// stepSlot is the slot of series that a schema step needs for its session.
type stepSlot struct {
	term *term
	job  store.Job
	// acquiredAt is zero unless the step holds the slot.
	acquiredAt time.Time
}

func (s *stepSlot) acquireSlot(ctx context.Context) error {
	err := s.term.acquireSlot(ctx, s.term.connections.series, s.job)
	if err == nil {
		s.acquiredAt = time.Now()
	}
	return err
}

func (s *stepSlot) releaseSlot() {
	if !s.acquiredAt.IsZero() {
		s.term.connections.series.Release(1)
		s.acquiredAt = time.Time{}
	}
}

// yieldSlot follows a failed attempt. After minSlotTimeSlice, it calls closeSession and lets a waiting step or series go first.
func (s *stepSlot) yieldSlot(ctx context.Context, closeSession func()) error {
	if time.Since(s.acquiredAt) < minSlotTimeSlice || !s.term.connections.hasWaiter(s.term.connections.series) {
		return nil
	}
	closeSession()
	s.releaseSlot()
	return s.acquireSlot(ctx)
}
