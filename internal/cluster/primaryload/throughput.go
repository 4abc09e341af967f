package primaryload

import (
	"math"
	"time"
)

const (
	// keptShare is the share of their rate that bulk work leaves customers.
	keptShare = 0.99
	// Customers are behind if they lack maxBacklog of their transactions. The backlog
	// is capped at twice that, because clients in a closed loop never make up for it.
	maxBacklog = 50 * time.Millisecond
)

// getRate returns the transactions per second from the first of samples to the last,
// plus errorCount standard errors.
func getRate(samples []Sample, errorCount float64) float64 {
	if len(samples) == 0 {
		return 0
	}
	last := samples[len(samples)-1]
	count := float64(last.TransactionCount - samples[0].TransactionCount)
	seconds := last.TakenAt.Sub(samples[0].TakenAt).Seconds()
	if count <= 0 || seconds <= 0 {
		return 0
	}
	return max(count+errorCount*math.Sqrt(count), 0) / seconds
}

// backlogEstimator notices that customers commit less often than before bulk work. Their
// latency need not show it: a hot row or a small connection pool saturates first.
type backlogEstimator struct {
	baselineRate float64
	// backlog is the number of missing transactions.
	backlog float64
	last    Sample
	// slowestSince is the sample from which bulk work has been at its slowest pace.
	slowestSince Sample
}

// isBehind takes the next sample, which does not count pgland's own transactions.
func (e *backlogEstimator) isBehind(sample Sample, isSlowest bool) bool {
	if e.last.TakenAt.IsZero() {
		e.last = sample
	}
	limit := max(maxBacklog.Seconds()*e.baselineRate, 3*math.Sqrt(e.baselineRate))
	missing := keptShare*e.baselineRate*sample.TakenAt.Sub(e.last.TakenAt).Seconds() - float64(sample.TransactionCount-e.last.TransactionCount)
	e.backlog = min(max(e.backlog+missing, 0), 2*limit)
	e.last = sample
	if !isSlowest || e.backlog <= limit || e.slowestSince.TakenAt.IsZero() {
		e.slowestSince = sample
	} else if sample.TakenAt.Sub(e.slowestSince.TakenAt) >= rebaseDelay {
		e.baselineRate = min(e.baselineRate, getRate([]Sample{e.slowestSince, sample}, 0))
		e.backlog = 0
	}
	return e.backlog > limit
}
