package checker

import (
	"fmt"
	"time"
)

const (
	latencyPercentile = 99.9
	// minLatencySampleCount is the least count for which latencyPercentile is not the maximum.
	minLatencySampleCount = 1000
)

// Distribution holds latencies from each transaction's scheduled start to its acknowledgement.
type Distribution interface {
	GetCount() int64
	GetMilliseconds(percentile float64) float64
}

// LatencyRise is the part of P5 that lock waits do not show: time in triggers, queues
// behind a fence, and commits behind a landing's WAL. It compares one class of
// customers in interleaved periods without and with proposals.
type LatencyRise struct {
	Class             string  `json:"class"`
	QuietMilliseconds float64 `json:"p999_without_proposals_ms"`
	BusyMilliseconds  float64 `json:"p999_with_proposals_ms"`
	LimitMilliseconds float64 `json:"limit_ms"`
	// SampleCount is that of the smaller distribution.
	SampleCount int64 `json:"sample_count"`
}

// CompareLatencies returns the rise of p99.9 from quiet to busy, which must be below limit.
func CompareLatencies(class string, quiet, busy Distribution, limit time.Duration) LatencyRise {
	return LatencyRise{
		Class:             class,
		QuietMilliseconds: quiet.GetMilliseconds(latencyPercentile),
		BusyMilliseconds:  busy.GetMilliseconds(latencyPercentile),
		LimitMilliseconds: toMilliseconds(limit),
		SampleCount:       min(quiet.GetCount(), busy.GetCount()),
	}
}

func (r LatencyRise) isViolation() bool {
	return r.SampleCount >= minLatencySampleCount && r.BusyMilliseconds-r.QuietMilliseconds >= r.LimitMilliseconds
}

// IsUndecided reports whether too few samples, or stalls without proposals, could hide a violation.
func (r LatencyRise) IsUndecided() bool {
	return !r.isViolation() && (r.SampleCount < minLatencySampleCount || min(r.QuietMilliseconds, r.BusyMilliseconds) >= r.LimitMilliseconds)
}

// Err is nil unless the rise violates P5.
func (r LatencyRise) Err() error {
	if !r.isViolation() {
		return nil
	}
	return fmt.Errorf("%s is violated at the client: %s", PromiseCustomerWait, r)
}

// String gives both percentiles and the verdict.
func (r LatencyRise) String() string {
	verdict := fmt.Sprintf("a rise of less than %.0f ms", r.LimitMilliseconds)
	switch {
	case r.isViolation():
		verdict = fmt.Sprintf("a rise over the limit of %.0f ms", r.LimitMilliseconds)
	case r.SampleCount < minLatencySampleCount:
		verdict = fmt.Sprintf("undecided with %d of %d required samples", r.SampleCount, minLatencySampleCount)
	case r.IsUndecided():
		verdict = "undecided, because stalls without proposals could hide a rise"
	}
	return fmt.Sprintf("p99.9 of %s was %.1f ms without proposals and %.1f ms with them: %s", r.Class, r.QuietMilliseconds, r.BusyMilliseconds, verdict)
}

// PauseProbes waits for the verdicts of the checker's own proposals, and submits no
// more until resume is called.
func (c *Checker) PauseProbes() (resume func()) {
	c.probeMutex.Lock()
	return c.probeMutex.Unlock
}
