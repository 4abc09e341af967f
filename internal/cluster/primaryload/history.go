package primaryload

import (
	"cmp"
	"slices"
	"time"
)

const (
	// historyWindow is the period from which customers' usual state is taken.
	historyWindow = time.Minute
	// rateWindow is the period over which their rate is measured.
	rateWindow       = 5 * time.Second
	delaySampleCount = 32
	// minStalledStatements is the number of stalled statements that one bulk load
	// cannot cause by chance.
	minStalledStatements = 2
	// Customers are queueing if a count of their sessions exceeds queueFactor times the usual one plus queueMargin.
	queueFactor = 2
	queueMargin = 8
	// A row is hot if Sample.QueueLength at hotRowQuantile is not 0.
	hotRowQuantile = 0.85
	// Customers' usual counts are at usualQuantile, which keeps the queues that fences cause from becoming usual.
	usualQuantile = 0.25
	// Samples below comparableRateShare of the current rate are from a lower demand. Customers never return to their counts.
	comparableRateShare = 0.6

	// After a failover, customers have recovered when they are not queueing, and have had
	// recoveredShare of their earlier rate for recoveryWindow.
	recoveredShare = 0.9
	recoveryWindow = time.Second
	// After reconnectTimeout, a lower rate without a queue is taken to be lower demand.
	reconnectTimeout = 10 * time.Second
	// recoveryTimeout keeps a lasting queue from starving slow work.
	recoveryTimeout = 5 * time.Minute
	// minProtectedRate is the number of transactions per second below which a failover delays nothing.
	minProtectedRate = 200
)

// History has the recent samples of a cluster's primaries.
type History struct {
	samples []Sample
	delays  []time.Duration
	// replicatedAt is the time of the newest sample whose WAL a majority has flushed.
	replicatedAt time.Time
	// diskStalledAt is when the kernel was last seen to delay writes to data files.
	diskStalledAt time.Time
	// At commitsStalledAt, commits had waited for ProcArrayLock for commitStall.
	commitsStalledAt time.Time
	commitStall      time.Duration
	// recovery is nil unless customers are recovering from a failover.
	recovery *recovery
	backlog  backlog
	lag      customerLag
	// saturatedTimes has the ends of the last intervals that showed too little capacity.
	saturatedTimes []time.Time
	saturation     saturation
}

// baseline is customers' usual state.
type baseline struct {
	// rate is in transactions per second.
	rate               float64
	activeSessionCount int
	rowWaiterCount     int
	queueLength        int
}

type recovery struct {
	startedAt time.Time
	before    baseline
}

func (b baseline) isQueueing(sample Sample) bool {
	return b.hasLongQueue(sample) || sample.ActiveSessionCount > queueFactor*b.activeSessionCount+queueMargin
}

func (b baseline) toSample() Sample {
	return Sample{ActiveSessionCount: b.activeSessionCount, RowWaiterCount: b.rowWaiterCount, QueueLength: b.queueLength}
}

// AddSample takes the next sample.
func (h *History) AddSample(sample Sample) {
	previous := h.getLastSample()
	if previous.Timeline != sample.Timeline {
		h.startTimeline(sample.TakenAt)
	}
	if areStalled(previous.WritingStatements, sample.WritingStatements) {
		h.diskStalledAt = sample.TakenAt
	}
	if areStalled(previous.CommittingStatements, sample.CommittingStatements) {
		h.commitStall = sample.TakenAt.Sub(previous.TakenAt)
		h.commitsStalledAt = sample.TakenAt
	}
	if sample.hasPriority() {
		h.delays = nil
	} else if sample.SchedulingDelay != nil {
		h.delays = appendBounded(h.delays, *sample.SchedulingDelay, delaySampleCount)
	}
	h.recordCustomerLag(sample)
	h.samples = append(h.samples, sample)
	h.samples = h.listRecentSamples(historyWindow)
	h.recordReplication()
	h.recordBacklog()
	if h.recovery != nil && h.hasRecovered() {
		h.recovery = nil
	}
}

// areStalled compares the statements in one kind of wait in two consecutive samples.
func areStalled(previousStatements, statements []string) bool {
	stalledCount := 0
	for _, statement := range statements {
		if slices.Contains(previousStatements, statement) {
			stalledCount++
		}
	}
	return stalledCount >= minStalledStatements
}

func (h *History) startTimeline(now time.Time) {
	before := h.getBaseline()
	*h = History{}
	if before.rate >= minProtectedRate {
		h.recovery = &recovery{startedAt: now, before: before}
	}
}

func (h *History) hasRecovered() bool {
	before := h.recovery.before
	elapsed := h.getLastSample().TakenAt.Sub(h.recovery.startedAt)
	recent := h.listRecentSamples(recoveryWindow)
	current := summarizeSamples(recent, 0.5)
	if elapsed < recoveryWindow || before.isQueueing(current.toSample()) {
		return elapsed >= recoveryTimeout
	}
	return getRate(recent, 1) >= recoveredShare*before.rate || elapsed >= reconnectTimeout
}

// getLastSample returns the zero Sample if there is none.
func (h *History) getLastSample() Sample {
	if len(h.samples) == 0 {
		return Sample{}
	}
	return h.samples[len(h.samples)-1]
}

// listRecentSamples returns the samples that are at most window older than the last.
func (h *History) listRecentSamples(window time.Duration) []Sample {
	index, _ := slices.BinarySearchFunc(h.samples, h.getLastSample().TakenAt.Add(-window), func(sample Sample, start time.Time) int {
		return sample.TakenAt.Compare(start)
	})
	return h.samples[index:]
}

// getBaseline returns the state before a failover or a lag for as long as customers recover from it.
func (h *History) getBaseline() baseline {
	if h.recovery != nil {
		return h.recovery.before
	}
	if h.hasCustomerLag() {
		return h.lag.before
	}
	rate := getRate(h.listRecentSamples(rateWindow), -1)
	usual := summarizeSamples(h.listSamplesFromRate(rate*comparableRateShare), usualQuantile)
	usual.rate = rate
	return usual
}

// listSamplesFromRate returns the samples before which customers committed at minRate or faster.
func (h *History) listSamplesFromRate(minRate float64) (samples []Sample) {
	for index, sample := range h.samples {
		if getRate(h.samples[max(index-1, 0):index+1], 0) >= minRate {
			samples = append(samples, sample)
		}
	}
	return samples
}

// summarizeSamples returns a quantile of each count of sessions.
func summarizeSamples(samples []Sample, quantile float64) baseline {
	var activeCounts []int
	var waiterCounts []int
	var queueLengths []int
	for _, sample := range samples {
		activeCounts = append(activeCounts, sample.ActiveSessionCount)
		waiterCounts = append(waiterCounts, sample.RowWaiterCount)
		queueLengths = append(queueLengths, sample.QueueLength)
	}
	return baseline{
		activeSessionCount: getQuantile(activeCounts, quantile),
		rowWaiterCount:     getQuantile(waiterCounts, quantile),
		queueLength:        getQuantile(queueLengths, quantile),
	}
}

func (h *History) hasHotRow() bool {
	return summarizeSamples(h.listRecentSamples(rateWindow), hotRowQuantile).queueLength > 0
}

// getQuantile returns the zero value if values is empty.
func getQuantile[T cmp.Ordered](values []T, quantile float64) (value T) {
	if len(values) == 0 {
		return value
	}
	return slices.Sorted(slices.Values(values))[int(quantile*float64(len(values)-1))]
}

// appendBounded appends value, and keeps the last maxCount values.
func appendBounded[T any](values []T, value T, maxCount int) []T {
	return append(values[max(len(values)-maxCount+1, 0):], value)
}
