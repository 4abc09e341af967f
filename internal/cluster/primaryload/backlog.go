package primaryload

import "time"

const (
	// minBacklogDuration is longer than customers need to catch up after a fence.
	minBacklogDuration = 300 * time.Millisecond
	// maxBacklogWait keeps a lasting backlog with another cause from starving landings.
	maxBacklogWait = 15 * time.Second
	// backlogGap is the time without a queue after which the next one is a new backlog.
	backlogGap = time.Second

	backlogReason = "customers are working off a backlog"
)

// backlog is a period in which customers queue for rows. Each waiter wakes up at every update of its row,
// so a long queue lowers the throughput. Near their capacity, they catch up only without further fences.
type backlog struct {
	// startedAt and queuedAt are the times of its first and its last sample with a queue.
	startedAt time.Time
	queuedAt  time.Time
	// uninterruptedSince is the time from which every sample has had one.
	uninterruptedSince time.Time
}

// recordBacklog follows the addition of a sample.
func (h *History) recordBacklog() {
	sample := h.getLastSample()
	if sample.QueueLength <= queueMargin || sample.QueueLength <= queueFactor*h.getBaseline().queueLength+queueMargin {
		h.backlog.uninterruptedSince = time.Time{}
		return
	}
	if sample.TakenAt.Sub(h.backlog.queuedAt) > backlogGap {
		h.backlog.startedAt = sample.TakenAt
	}
	if h.backlog.uninterruptedSince.IsZero() {
		h.backlog.uninterruptedSince = sample.TakenAt
	}
	h.backlog.queuedAt = sample.TakenAt
}

// hasBacklog reports whether work that blocks customers must wait for them.
func (h *History) hasBacklog() bool {
	current := h.backlog
	return !current.uninterruptedSince.IsZero() && current.queuedAt.Sub(current.uninterruptedSince) >= minBacklogDuration &&
		current.queuedAt.Sub(current.startedAt) < maxBacklogWait
}
