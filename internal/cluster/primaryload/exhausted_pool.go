package primaryload

import "time"

// A backlog and a lag are rises above customers' usual state. An exhausted pool needs no such comparison, so
// it is also found if customers have been behind since the first sample, or for longer than historyWindow.

const (
	// maxQueuedSessionCount is the greatest Sample.QueuedSessionCount of customers who are not behind.
	maxQueuedSessionCount = 16
	// exhaustionWindow is the period whose median counts. It is longer than the drain after a fence.
	exhaustionWindow = time.Second
	// maxProtectedDelay is the limit on customers' waits.
	maxProtectedDelay = 50 * time.Millisecond

	// ExhaustedPoolReason is the result of [Monitor.FindWaitReason] while customers' connection pools are exhausted.
	ExhaustedPoolReason = "customers are behind: nearly all sessions of their connection pool are busy, and queue both for rows and for shared resources such as the WAL"
)

// protectsLatency is false if l allows a process to wait longer for a CPU than customers may wait, as on a developer's machine.
func (l Limits) protectsLatency() bool { return l.MaxSchedulingDelay <= maxProtectedDelay }

// isPoolExhausted reports whether most of samples show an exhausted pool. It is false during a stall, in which sessions wait for one long transaction.
func isPoolExhausted(samples []Sample, limits Limits) bool {
	var queuedCounts []int
	for _, sample := range samples {
		queuedCounts = append(queuedCounts, sample.QueuedSessionCount)
	}
	return limits.protectsLatency() && getQuantile(queuedCounts, 0.5) > maxQueuedSessionCount && getRate(samples, 0) >= minProtectedRate
}

func (h *History) hasExhaustedPool(limits Limits) bool {
	return isPoolExhausted(h.listRecentSamples(exhaustionWindow), limits)
}

// hasExhaustedBaseline is true until the samples of an exhausted pool are too few to affect getBaseline.
func (h *History) hasExhaustedBaseline(limits Limits) bool {
	return isPoolExhausted(h.listSamplesFromRate(getRate(h.listRecentSamples(rateWindow), -1)*comparableRateShare), limits)
}
