package shadow

import (
	"math"
	"sync"
	"time"
)

const (
	// countTransactionsSQL grows by one for each transaction that has written.
	countTransactionsSQL = `pg_snapshot_xmax(pg_current_snapshot())::text::bigint`
	// baselineWindow is the time before staging over which customers' rate is measured.
	baselineWindow = 5 * time.Second
	// keptShare is the share of that rate which staging leaves them.
	keptShare = 0.99
	// Customers are behind if they lack maxBacklog of their transactions. The backlog
	// is capped at twice that, because clients in a closed loop never make up for it.
	maxBacklog = 50 * time.Millisecond
	// A deficit that outlasts rebaseDelay at the slowest pace is not caused by staging.
	rebaseDelay = time.Second
)

// transactionSample is the primary's count of transactions at one time.
type transactionSample struct {
	takenAt time.Time
	count   int64
}

// getRateSince returns the transactions per second, plus errorCount standard errors.
func (s transactionSample) getRateSince(first transactionSample, errorCount float64) float64 {
	count, seconds := float64(s.count-first.count), s.takenAt.Sub(first.takenAt).Seconds()
	if count <= 0 || seconds <= 0 {
		return 0
	}
	return max(count+errorCount*math.Sqrt(count), 0) / seconds
}

// rateHistory has the samples of the last baselineWindow. It is safe for concurrent use.
type rateHistory struct {
	mutex   sync.Mutex
	samples []transactionSample
}

func (h *rateHistory) addSample(sample transactionSample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for h.samples = append(h.samples, sample); sample.takenAt.Sub(h.samples[0].takenAt) > baselineWindow; {
		h.samples = h.samples[1:]
	}
}

func (h *rateHistory) getRate() float64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.samples) == 0 {
		return 0
	}
	return h.samples[len(h.samples)-1].getRateSince(h.samples[0], -1)
}

// backlogEstimator notices that customers commit less often than before staging. Their
// latency need not show it: a hot row or a small connection pool saturates first.
type backlogEstimator struct {
	baselineRate float64
	// backlog is the number of missing transactions.
	backlog float64
	last    transactionSample
	// slowestSince is the sample from which staging has been at its slowest pace.
	slowestSince transactionSample
}

// isBehind takes the next sample, which does not count pgland's own transactions.
func (e *backlogEstimator) isBehind(sample transactionSample, isSlowest bool) bool {
	if e.last.takenAt.IsZero() {
		e.last = sample
	}
	limit := max(maxBacklog.Seconds()*e.baselineRate, 3*math.Sqrt(e.baselineRate))
	missing := keptShare*e.baselineRate*sample.takenAt.Sub(e.last.takenAt).Seconds() - float64(sample.count-e.last.count)
	e.backlog, e.last = min(max(e.backlog+missing, 0), 2*limit), sample
	if !isSlowest || e.backlog <= limit || e.slowestSince.takenAt.IsZero() {
		e.slowestSince = sample
	} else if sample.takenAt.Sub(e.slowestSince.takenAt) >= rebaseDelay {
		e.baselineRate, e.backlog = min(e.baselineRate, sample.getRateSince(e.slowestSince, 0)), 0
	}
	return e.backlog > limit
}
