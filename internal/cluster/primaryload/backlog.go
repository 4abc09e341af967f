package primaryload

import (
	"context"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
)

const (
	// minBacklogDuration is longer than customers need to catch up after a fence.
	minBacklogDuration = 300 * time.Millisecond
	// backlogGap is the time without a queue that ends a backlog. The first fence would restart one that has barely drained.
	backlogGap = 500 * time.Millisecond
	// After maxBacklogWait, a queue at the earlier rate is taken to be higher demand. After historyWindow, any queue is the usual state.
	maxBacklogWait = 15 * time.Second

	backlogReason = "customers are working off a backlog"
)

// backlog is a period in which customers queue for rows. Each waiter wakes up at every update of its row, so a long queue
// lowers the throughput, and near their capacity customers catch up only if pgland adds no work. See journal/convoy.md.
type backlog struct {
	// before is customers' usual state at startedAt.
	before baseline
	// startedAt and queuedAt are the times of its first and its last sample with a queue.
	startedAt time.Time
	queuedAt  time.Time
	// uninterruptedSince is the time from which every sample has had one.
	uninterruptedSince time.Time
	// isLasting is true once that has held for minBacklogDuration.
	isLasting bool
}

func (b backlog) isOpen(now time.Time) bool {
	return !b.startedAt.IsZero() && now.Sub(b.queuedAt) < backlogGap && now.Sub(b.startedAt) < historyWindow
}

// hasLongQueue does not use Sample.QueueLength, which omits most waiters of a queue that is longer than 0.1 s.
func (b baseline) hasLongQueue(sample Sample) bool {
	return sample.RowWaiterCount > queueFactor*b.rowWaiterCount+queueMargin
}

// recordBacklog follows the addition of a sample.
func (h *History) recordBacklog() {
	sample := h.getLastSample()
	current := &h.backlog
	// A server that is not the leader takes samples further apart than backlogGap.
	isContinued := !current.uninterruptedSince.IsZero() && sample.TakenAt.Sub(current.startedAt) < historyWindow
	if !isContinued && !current.isOpen(sample.TakenAt) {
		*current = backlog{}
		if sample.RowWaiterCount <= queueMargin {
			return
		}
		current.before = h.getBaseline()
	}
	if !current.before.hasLongQueue(sample) {
		current.uninterruptedSince = time.Time{}
		return
	}
	if current.startedAt.IsZero() {
		current.startedAt = sample.TakenAt
	}
	if current.uninterruptedSince.IsZero() {
		current.uninterruptedSince = sample.TakenAt
	}
	current.queuedAt = sample.TakenAt
	current.isLasting = current.isLasting || sample.TakenAt.Sub(current.uninterruptedSince) >= minBacklogDuration
}

// hasBacklog reports whether all work on proposals must wait for customers.
func (h *History) hasBacklog() bool {
	if h.hasCustomerLag() {
		return true
	}
	current := h.backlog
	now := h.getLastSample().TakenAt
	if !current.isLasting || !current.isOpen(now) {
		return false
	}
	return now.Sub(current.startedAt) < maxBacklogWait || getRate(h.listRecentSamples(rateWindow), 1) < recoveredShare*current.before.rate
}

// WaitForCustomers returns when customers have no backlog, or no current sample shows one. It first passes the cause of a wait to report.
func (m *Monitor) WaitForCustomers(ctx context.Context, report func(string) error) (err error) {
	hasBacklog := func() bool {
		history := m.getHistory()
		return history.hasBacklog() && history.isCurrent()
	}
	if hasBacklog() {
		err = report("waiting: " + backlogReason)
	}
	for err == nil && hasBacklog() {
		err = clock.Sleep(ctx, SampleInterval)
	}
	return err
}
