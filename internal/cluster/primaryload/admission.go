package primaryload

import (
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/cluster/primary"
)

const (
	// diskRecoveryTime is how long landings wait after the last stall. A landing's backend
	// could stall too, with its locks held and out of every timer's reach.
	diskRecoveryTime = 5 * time.Second
	// commitRecoveryTime is the same for a stall of commits.
	commitRecoveryTime = time.Second
	// A backlog has drained at drainedFactor times the usual number of active sessions plus
	// drainedMargin. A pool of connections can be exhausted at twice that number.
	drainedFactor = 1.25
	drainedMargin = 4
	// maxRecoveryWork is the longest work that starts while customers recover from a failover.
	maxRecoveryWork = 500 * time.Millisecond
	// highCPUPressure is a percentage, as in nodeagent.Report.
	highCPUPressure = 50
	// At saturatedCPUPressure, each failure after the first adds overloadPauseStep between two attempts.
	saturatedCPUPressure = 80
	overloadPauseStep    = 500 * time.Millisecond
	recoveryPause        = 3 * time.Second
	// toleratedDelay is the scheduling delay that a fence without priority leaves room for.
	toleratedDelay = 8 * time.Millisecond
)

// Limits are the thresholds of admission.
type Limits struct {
	// MaxReplicationLag is the majority's lag above which landings wait.
	MaxReplicationLag time.Duration
	// MaxSchedulingDelay is the time that a backend may wait for a CPU. Above it, work that
	// blocks customers waits, unless a node agent gives it priority.
	MaxSchedulingDelay time.Duration
}

// Work describes a landing attempt.
type Work struct {
	// BlocksCustomers is true if customers are likely to wait for the attempt.
	BlocksCustomers bool
	// IsCleanup is true for the removal of objects that can fail customers' writes. An exhausted pool, which can last, does not delay it.
	IsCleanup bool
	// Duration is the time that the proposal's SQL took in its rehearsal.
	Duration time.Duration
}

// FindWaitReason returns why work must not start now, or "".
func (h *History) FindWaitReason(work Work, limits Limits) string {
	if len(h.samples) == 0 {
		return "checking the database nodes"
	}
	sample := h.getLastSample()
	var earlierQuorum primary.Quorum
	if earlierCount := len(h.samples) - len(h.listRecentSamples(primary.SilenceTimeout)); earlierCount > 0 {
		earlierQuorum = h.samples[earlierCount-1].Quorum
	}
	_, quorumError := sample.Quorum.CheckProgress(earlierQuorum)
	switch {
	case quorumError != nil:
		return quorumError.Error()
	case sample.Quorum.Lag > limits.MaxReplicationLag && sample.Quorum.LagBytes > 0:
		return fmt.Sprintf("the standbys lag by more than %s", limits.MaxReplicationLag)
	case sample.TakenAt.Sub(h.diskStalledAt) < diskRecoveryTime:
		return "the primary's disk is stalling customers' writes"
	case work.BlocksCustomers && !work.IsCleanup && h.hasExhaustedPool(limits):
		return ExhaustedPoolReason
	case work.BlocksCustomers && h.getSchedulingDelay() > limits.MaxSchedulingDelay:
		return fmt.Sprintf("processes on the primary wait for a CPU for more than max_scheduling_delay (%s), and fences have no priority: %s",
			limits.MaxSchedulingDelay, sample.Agent.GetProblem())
	case h.hasStalledCommits(limits):
		return commitStallReason
	case h.hasBacklog():
		return backlogReason
	case work.Duration > maxRecoveryWork && h.recovery != nil:
		return recoveryReason
	}
	return ""
}

const (
	recoveryReason    = "customers have not regained their rate since the failover"
	commitStallReason = "customers' commits wait for PostgreSQL's ProcArrayLock for more than max_scheduling_delay"
)

// hasStalledCommits reports whether a landing's commit or rollback is likely to stall with its locks
// held. Backends without a CPU that keep taking snapshots starve it of ProcArrayLock, at any priority.
func (h *History) hasStalledCommits(limits Limits) bool {
	return h.commitStall > limits.MaxSchedulingDelay && h.getLastSample().TakenAt.Sub(h.commitsStalledAt) < commitRecoveryTime
}

// getSchedulingDelay leaves out the longest recent delay, because a single pause predicts nothing.
func (h *History) getSchedulingDelay() time.Duration { return getQuantile(h.delays, 0.999) }

// GetFenceTimeout returns the deadline of a fence whose configured one is timeout. Without
// priority, a backend's wait for a CPU adds to the deadline, so that is shorter by a sixth
// and by the measured delay. Most fences need more than half of timeout. Under CPU pressure,
// a backend with priority can still wait for a lightweight lock whose holder has no CPU.
func (h *History) GetFenceTimeout(timeout time.Duration) time.Duration {
	sample := h.getLastSample()
	if sample.hasPriority() && sample.Agent.CPUPressure < highCPUPressure {
		return timeout
	}
	timeout = timeout * 5 / 6
	return timeout - min(max(h.getSchedulingDelay()-toleratedDelay, 0), timeout/3)
}

// getOverloadPause returns the time between two attempts that block customers. Attempts that
// keep failing can cause the very saturation in which they fail.
func (h *History) getOverloadPause(failureCount int) time.Duration {
	var pressures []int
	for _, sample := range h.listRecentSamples(time.Second) {
		if sample.Agent != nil {
			pressures = append(pressures, sample.Agent.CPUPressure)
		}
	}
	switch {
	case getQuantile(pressures, 0.5) < saturatedCPUPressure:
		return 0
	case h.recovery != nil:
		return recoveryPause
	}
	return time.Duration(max(failureCount-1, 0)) * overloadPauseStep
}

// IsDrained reports whether customers have no backlog in sample. Every waiter for a row
// wakes up at each of its updates, so long queues lower the throughput, and near its
// limit they never drain.
func (h *History) IsDrained(sample Sample) bool { return h.getBaseline().isDrained(sample) }

// The backlog of a hot row is in its clients, which have few sessions, so no count of sessions shows
// its size. Its queue stays above the usual length while there is a backlog, however.
func (b baseline) isDrained(sample Sample) bool {
	return sample.QueueLength <= b.queueLength && !b.isQueueing(sample) &&
		float64(sample.ActiveSessionCount) <= drainedFactor*float64(b.activeSessionCount)+drainedMargin
}
