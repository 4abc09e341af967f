package primaryload

import (
	"slices"
	"time"

	"github.com/pgland/pgland/internal/cluster/primary"
)

const (
	probeInterval = 25 * time.Millisecond
	// probeWindow is the number of probes whose median is a level.
	probeWindow = 9
	// lastingDelayDivisor lowers MaxCommitDelay for the median. A lasting delay exhausts a
	// pool of connections, whose clients then queue where no sample sees them.
	lastingDelayDivisor = 3
	// Bulk work stops while the majority's flush is further behind than maxFlushLagBytes,
	// and slows down while a replay is behind by maxReplayLagBytes.
	maxFlushLagBytes  = 64 << 20
	maxReplayLagBytes = 1 << 30

	// The concurrency is the mean number of sessions that work at once. It grows by
	// slowStartFactor for each probe until it first has to fall, and then by growthFactor
	// and growthStep. It falls by decreaseFactor, at most once in decreaseHold.
	minConcurrency     = 0.1
	initialConcurrency = 0.5
	slowStartFactor    = 1.12
	growthFactor       = 1.015
	growthStep         = 0.005
	decreaseFactor     = 0.7
	decreaseHold       = 150 * time.Millisecond
	// At slowConcurrency, bulk work costs customers next to nothing.
	slowConcurrency = 0.25
	// A loss that outlasts rebaseDelay at slowConcurrency is not caused by bulk work.
	rebaseDelay      = time.Second
	rebaseProbeCount = int(rebaseDelay / probeInterval)
)

// PaceLimits are the thresholds of a [Pacer].
type PaceLimits struct {
	// MaxConcurrency is the number of sessions that do the work.
	MaxConcurrency int
	// MaxCommitDelay is the rise in commit latency above which the work slows down.
	MaxCommitDelay time.Duration
	// MaxWALMegabytesPerSecond is the primary's WAL rate above which the work slows down.
	MaxWALMegabytesPerSecond float64
	// IsCleanup is true for work that follows a verdict. An exhausted pool, which can last, does not stop it.
	IsCleanup bool
}

// probe is a sample, whose TransactionCount leaves out the bulk work, with the time of one synchronous commit.
type probe struct {
	Sample
	commitLatency         time.Duration
	isRecovering          bool
	hasCustomerLag        bool
	areBranchHostsLagging bool
}

// Pace is the speed that bulk work may have.
type Pace struct {
	Concurrency float64
	// StopCause is empty unless the work must wait.
	StopCause string
	// SlowCause is empty unless the concurrency is falling.
	SlowCause string
	// isHeld is true if no batch starts before the next probe.
	isHeld bool
}

// paceControl is a congestion controller whose signal is what customers experience.
type paceControl struct {
	limits      PaceLimits
	usual       baseline
	backlog     backlogEstimator
	concurrency float64
	decreasedAt time.Time
	// idleLatency is the commit latency before the work. usualLatency exceeds it while something else delays commits.
	idleLatency  time.Duration
	usualLatency time.Duration
	// usualPeak is the same for the slowest of rebaseProbeCount commits.
	usualPeak time.Duration
	// fastAt is the last time at which the concurrency exceeded slowConcurrency.
	fastAt    time.Time
	samples   []Sample
	latencies []time.Duration
}

func newPaceControl(limits PaceLimits, usual baseline, idleLatency time.Duration, now time.Time) *paceControl {
	return &paceControl{
		limits: limits, usual: usual, backlog: backlogEstimator{baselineRate: usual.rate}, concurrency: initialConcurrency,
		idleLatency: idleLatency, usualLatency: idleLatency, usualPeak: idleLatency, fastAt: now,
	}
}

// getLatencyLimit returns the time after which a commit counts as delayed.
func (c *paceControl) getLatencyLimit() time.Duration {
	return c.usualPeak + c.limits.MaxCommitDelay
}

// addProbe returns the pace until the next probe.
func (c *paceControl) addProbe(current probe) Pace {
	c.samples = appendBounded(c.samples, current.Sample, probeWindow)
	c.latencies = appendBounded(c.latencies, current.commitLatency, rebaseProbeCount)
	if current.hasCustomerLag {
		// No level during a lag may become the baseline.
		c.fastAt = current.TakenAt
		c.backlog.slowestSince = current.Sample
	}
	c.updateBaseline(current.TakenAt)
	pace := Pace{SlowCause: c.findSlowCause(current)}
	switch {
	case current.isRecovering:
		pace.StopCause = "waiting: " + recoveryReason
	case current.hasCustomerLag:
		pace.StopCause = "waiting: " + backlogReason
	case current.Quorum.LagBytes > maxFlushLagBytes:
		pace.StopCause = "waiting for the standbys"
	}
	switch {
	case pace.SlowCause != "" && current.TakenAt.Sub(c.decreasedAt) >= decreaseHold:
		c.concurrency *= decreaseFactor
		c.decreasedAt = current.TakenAt
	case pace.SlowCause != "" || pace.StopCause != "":
	case c.decreasedAt.IsZero():
		c.concurrency *= slowStartFactor
	default:
		c.concurrency = c.concurrency*growthFactor + growthStep
	}
	c.concurrency = min(max(c.concurrency, minConcurrency), float64(c.limits.MaxConcurrency))
	pace.Concurrency = c.concurrency
	// The concurrency falls too slowly to keep a pool of connections from being exhausted.
	pace.isHeld = c.concurrency > slowConcurrency && c.usual.isQueueing(current.Sample)
	return pace
}

// updateBaseline accepts levels that the slowest pace has not lowered, until they fall again.
func (c *paceControl) updateBaseline(now time.Time) {
	latency := max(getQuantile(c.latencies, 0.75), c.idleLatency)
	peak := max(slices.Max(c.latencies), c.idleLatency)
	c.usualLatency = min(c.usualLatency, peak)
	c.usualPeak = min(c.usualPeak, peak+c.limits.MaxCommitDelay/2)
	if c.concurrency > slowConcurrency {
		c.fastAt = now
	}
	if now.Sub(c.fastAt) >= rebaseDelay {
		c.usual = summarizeSamples(c.samples, 0.5)
		c.usualLatency = latency
		c.usualPeak = peak
		c.fastAt = now
	}
}

func (c *paceControl) findSlowCause(current probe) string {
	level := summarizeSamples(c.samples, 0.5)
	hasLastingBacklog := len(c.samples) == probeWindow && !c.usual.isDrained(summarizeSamples(c.samples, 0).toSample())
	first := c.samples[0]
	walMegabytes := (float64(current.Quorum.FlushLSN) - float64(first.Quorum.FlushLSN)) / 1e6
	isBehind := c.backlog.isBehind(current.Sample, c.concurrency <= slowConcurrency)
	switch {
	case current.commitLatency > c.getLatencyLimit(), getQuantile(c.latencies[len(c.latencies)-len(c.samples):], 0.5) > c.usualLatency+c.limits.MaxCommitDelay/lastingDelayDivisor:
		return "commit latency"
	case c.usual.isQueueing(level.toSample()), hasLastingBacklog:
		return "customers' latency"
	case isBehind, current.hasCustomerLag:
		return "customers' throughput"
	case walMegabytes > c.limits.MaxWALMegabytesPerSecond*current.TakenAt.Sub(first.TakenAt).Seconds():
		return "the WAL rate"
	case slices.ContainsFunc(current.Quorum.Standbys, hasReplayLag):
		return "replay lag"
	case current.areBranchHostsLagging:
		return "the branch hosts' replay"
	}
	return ""
}

func hasReplayLag(standby primary.Standby) bool {
	return standby.ReplayLSN > 0 && standby.FlushLSN > standby.ReplayLSN+maxReplayLagBytes
}
