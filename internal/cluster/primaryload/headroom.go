package primaryload

import "time"

const (
	// requiredCapacityFactor covers the cost of a shadow landing's triggers and of the gate.
	requiredCapacityFactor = 1.25
	// minSaturationLag is the lag from which an interval between two samples measures the capacity.
	minSaturationLag = 20 * time.Millisecond
	// The primary is saturated if saturatedIntervalCount such intervals within rateWindow show less than the required capacity.
	saturatedIntervalCount = 3
	// A saturation counts for saturationLifetime, or until the demand has fallen by requiredCapacityFactor.
	saturationLifetime = 30 * time.Second
)

// saturation shows that the primary has no headroom. Customers who lag commit as fast as the primary
// allows, and pgland's work waits meanwhile, so their rate in that period is the primary's capacity.
type saturation struct {
	// startedAt and endedAt are the ends of its first and its last interval.
	startedAt time.Time
	endedAt   time.Time
	// demand is customers' usual rate, and lag their lag at endedAt.
	demand float64
	lag    time.Duration
}

// recordCapacity takes an interval that ended at endedAt, throughout which customers lagged and committed at rate.
func (h *History) recordCapacity(endedAt time.Time, rate float64) {
	demand := h.lag.before.rate
	if h.lag.getDuration() < minSaturationLag || rate < stalledShare*demand || rate >= requiredCapacityFactor*demand {
		return
	}
	h.saturatedTimes = appendBounded(h.saturatedTimes, endedAt, saturatedIntervalCount)
	if len(h.saturatedTimes) == saturatedIntervalCount && endedAt.Sub(h.saturatedTimes[0]) <= rateWindow {
		h.saturation = saturation{startedAt: h.saturatedTimes[0], endedAt: endedAt, demand: demand, lag: h.lag.getDuration()}
	}
}

// isSaturated ignores a lag that limits allow for a process's wait for a CPU, as they do on a developer's machine.
func (h *History) isSaturated(limits Limits) bool {
	age := h.getLastSample().TakenAt.Sub(h.saturation.endedAt)
	if h.saturation.lag <= limits.MaxSchedulingDelay || age >= saturationLifetime {
		return false
	}
	return age < rateWindow || requiredCapacityFactor*getRate(h.listRecentSamples(rateWindow), 1) > h.saturation.demand
}

// FindHeadroomShortage returns why no triggers may be attached now, or "".
func (m *Monitor) FindHeadroomShortage() string {
	history := m.getHistory()
	switch {
	case !history.isCurrent():
	case history.hasBacklog():
		return backlogReason
	case history.hasExhaustedPool(m.limits):
		return ExhaustedPoolReason
	case history.isSaturated(m.limits), history.hasExhaustedBaseline(m.limits):
		return "the primary has no headroom: customers have recently fallen behind at their current rate"
	}
	return ""
}
