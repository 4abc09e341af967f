package primaryload

import (
	"math"
	"time"
)

const (
	// maxCustomerLag leaves the rest of the 50 ms for one SampleInterval and for the work in progress.
	maxCustomerLag = 15 * time.Millisecond
	// busyFactor replaces queueFactor at the start of a lag. An exhausted pool can have less than twice its usual number of active sessions.
	busyFactor = 1.5
	// minLagErrorCount is the number of standard errors by which the commit count must be too low.
	minLagErrorCount = 3
)

// customerLag is a period in which customers' sessions queue, for any resource, and have committed fewer transactions than at their
// earlier rate. The missing ones wait for a pooled connection, where no sample sees them. See journal/bugs/p5-under-load.md.
type customerLag struct {
	// before is customers' usual state at startedAt, which is zero outside such a period.
	before    baseline
	startedAt time.Time
	// missingCount is the number of transactions that customers have yet to make up.
	missingCount float64
	// isExcessive is true once the lag has reached maxCustomerLag.
	isExcessive bool
}

// getDuration returns how long a new transaction waits for the missing ones.
func (l customerLag) getDuration() time.Duration {
	return time.Duration(l.missingCount / max(l.before.rate, 1) * float64(time.Second))
}

// recordCustomerLag precedes the addition of sample, which therefore is no part of the usual state.
func (h *History) recordCustomerLag(sample Sample) {
	previous := h.getLastSample()
	lag := &h.lag
	if lag.startedAt.IsZero() {
		if sample.ActiveSessionCount <= queueMargin || h.recovery != nil {
			return
		}
		before := h.getBaseline()
		// The mean is too high if its window begins while customers catch up.
		before.rate = min(before.rate, getQuantile(listIntervalRates(h.listRecentSamples(rateWindow)), 0.5))
		isBusy := float64(sample.ActiveSessionCount) > busyFactor*float64(before.activeSessionCount)+queueMargin
		if before.rate < minProtectedRate || !isBusy && !before.hasLongQueue(sample) {
			return
		}
		*lag = customerLag{before: before, startedAt: previous.TakenAt}
	}
	lag.missingCount += keptShare*lag.before.rate*sample.TakenAt.Sub(previous.TakenAt).Seconds() - float64(sample.TransactionCount-previous.TransactionCount)
	elapsed := sample.TakenAt.Sub(lag.startedAt)
	// A hot row's queue varies by itself.
	sample.QueueLength = 0
	isLowerDemand := elapsed >= maxBacklogWait && getRate(h.listRecentSamples(rateWindow), 1) >= recoveredShare*lag.before.rate
	switch {
	case lag.missingCount <= 0 || lag.before.isDrained(sample) || isLowerDemand || elapsed >= historyWindow:
		*lag = customerLag{}
	case h.hasCustomerLag():
		h.recordCapacity(sample.TakenAt, getRate([]Sample{previous, sample}, 0))
	case lag.getDuration() >= maxCustomerLag && lag.missingCount > minLagErrorCount*math.Sqrt(lag.before.rate*elapsed.Seconds()):
		lag.isExcessive = true
	}
}

// listIntervalRates returns the transactions per second between each two consecutive samples.
func listIntervalRates(samples []Sample) (rates []float64) {
	for index := 1; index < len(samples); index++ {
		rates = append(rates, getRate(samples[index-1:index+1], 0))
	}
	return rates
}

// hasCustomerLag is true from the sample at which the lag reaches maxCustomerLag until customers have caught up.
func (h *History) hasCustomerLag() bool { return h.lag.isExcessive }

// isCurrent is false if the samples have stopped.
func (h *History) isCurrent() bool {
	return time.Since(h.getLastSample().TakenAt) < 2*nonLeaderInterval
}

// hasCurrentLag is true during a lag or, except for a cleanup, while a pool is exhausted, unless the samples have stopped.
func (m *Monitor) hasCurrentLag(isCleanup bool) bool {
	history := m.getHistory()
	return (history.hasCustomerLag() || !isCleanup && history.hasExhaustedPool(m.limits)) && history.isCurrent()
}

// AreCustomersDelayed reports whether work that no [Pacer] spaces must wait. It does so for one sample with a long queue
// for rows too, because PostgreSQL can pass over one waiter of such a queue for hundreds of milliseconds.
func (m *Monitor) AreCustomersDelayed() bool {
	history := m.getHistory()
	queue := history.backlog
	hasLongQueue := !queue.uninterruptedSince.IsZero() && queue.before.rate >= minProtectedRate && queue.queuedAt.Sub(queue.startedAt) < maxBacklogWait
	return (hasLongQueue && history.isCurrent()) || m.hasCurrentLag(false)
}
