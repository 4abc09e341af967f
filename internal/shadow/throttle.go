package shadow

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgland/pgland/internal/clock"
	"github.com/pgland/pgland/internal/primary"
)

const (
	probeInterval    = 50 * time.Millisecond
	progressInterval = time.Second
	// latencySampleCount is the number of commits whose median is the latency.
	latencySampleCount = 5
	// Customers are queueing if their active sessions grow by this factor and margin.
	sessionFactor, sessionMargin = 1.5, 15
	// Staging stops while the majority's flush is further behind than
	// maxFlushLagBytes, and slows down while a replay is behind by maxReplayLagBytes.
	maxFlushLagBytes  = 64 << 20
	maxReplayLagBytes = 1 << 30
	// The duty is the share of time that each worker works. It rises by a step
	// after each good probe, and falls by a factor after a bad one, but only once
	// for the same latency samples.
	minDuty, initialDuty = 0.03, 0.75
	dutyStep, dutyFactor = 0.05, 0.7
	// At slowDuty, staging costs customers next to nothing.
	slowDuty = 0.1
)

type dutyControl struct {
	duty float64
	// heldProbeCount is the number of probes before the next decrease.
	heldProbeCount int
}

func (c *dutyControl) adjustDuty(isTooFast bool) {
	if c.heldProbeCount--; !isTooFast {
		c.duty = min(c.duty+dutyStep, 1)
	} else if c.heldProbeCount <= 0 {
		c.duty, c.heldProbeCount = max(c.duty*dutyFactor, minDuty), latencySampleCount
	}
}

func (c *dutyControl) isSlowest() bool { return c.duty <= slowDuty }

// throttle adapts the pace of staging to what it costs customers, pauses it on
// request, and reports its progress.
type throttle struct {
	job            *job
	stop           func()
	stagedRowCount atomic.Int64
	// ownCommitCount counts the batches and the probes.
	ownCommitCount atomic.Int64
	// phase replaces the share in the progress, once every row is staged.
	phase atomic.Pointer[string]
	// duty holds the bits of a float64. 0 stops the workers.
	duty atomic.Uint64

	control       dutyControl
	backlog       backlogEstimator
	latencies     []time.Duration
	sessionCounts []int
	// flushLSN is the primary's position at probedAt.
	flushLSN primary.LSN
	probedAt time.Time
}

// customerLoad is the median of the recent probes.
type customerLoad struct {
	commitLatency time.Duration
	// sessionCount is the number of active sessions: by Little's law, their rate times their latency.
	sessionCount int
	// isBehind is true if their throughput has fallen.
	isBehind bool
}

func (j *job) startThrottle(ctx context.Context) *throttle {
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	t := &throttle{job: j, stop: func() { cancel(); task.Wait() }, control: dutyControl{duty: initialDuty}, backlog: backlogEstimator{baselineRate: j.baselineRate}}
	var baseline customerLoad
	for range latencySampleCount {
		baseline, _ = t.measureLoad(ctx) // The first probe reports a lasting error.
	}
	task.Go(func() { t.run(ctx, baseline) })
	return t
}

func (t *throttle) wait(ctx context.Context, rowCount int, elapsed time.Duration) error {
	t.ownCommitCount.Add(1)
	for t.stagedRowCount.Add(int64(rowCount)); ; {
		if err := t.job.space.getRefusal(); err != nil {
			return err
		}
		if duty := math.Float64frombits(t.duty.Load()); duty > 0 {
			return clock.Sleep(ctx, time.Duration(float64(elapsed)*(1/duty-1)))
		}
		if err := clock.Sleep(ctx, probeInterval/10); err != nil {
			return err
		}
	}
}

func (t *throttle) run(ctx context.Context, baseline customerLoad) {
	reportedAt := time.Now()
	var activeTime time.Duration
	for probedAt := time.Now(); ctx.Err() == nil; _ = clock.Sleep(ctx, probeInterval) {
		stopCause, slowCause := t.probe(ctx, baseline)
		t.control.adjustDuty(slowCause != "")
		if t.duty.Store(math.Float64bits(t.control.duty)); stopCause != "" {
			t.duty.Store(0)
		} else {
			activeTime += time.Since(probedAt)
		}
		if probedAt = time.Now(); time.Since(reportedAt) >= progressInterval && ctx.Err() == nil {
			reportedAt = probedAt
			t.job.reportProgress(t.describeProgress(activeTime, stopCause, slowCause))
		}
	}
}

func (t *throttle) setPhase(phase string) {
	t.phase.Store(&phase)
	t.job.reportProgress(phase)
}

func (t *throttle) describeProgress(activeTime time.Duration, stopCause, slowCause string) string {
	share := min(float64(t.stagedRowCount.Load())/float64(max(t.job.countCopiedRows(), 1)), 0.99)
	progress := fmt.Sprintf("staged %.0f%% of about %d rows", 100*share, t.job.countCopiedRows())
	if phase := t.phase.Load(); phase != nil {
		progress, share = *phase, 0
	}
	if stopCause != "" {
		return progress + "; " + stopCause
	} else if share > 0 {
		progress += fmt.Sprintf(", %s left", time.Duration(float64(activeTime)*(1/share-1)).Round(time.Second))
	}
	if slowCause != "" {
		progress += "; slowed by " + slowCause
	}
	return progress
}

// probe returns why staging must stop, or else why it must slow down.
func (t *throttle) probe(ctx context.Context, baseline customerLoad) (stopCause, slowCause string) {
	pool, config := t.job.stager.Pool, t.job.stager.Config
	if cause, err := t.job.findPause(ctx); err != nil {
		return "waiting: " + err.Error(), ""
	} else if cause != "" {
		return cause, ""
	}
	quorum, err := pool.CheckQuorum(ctx)
	if err != nil {
		return "waiting: " + err.Error(), ""
	} else if quorum.LagBytes > maxFlushLagBytes {
		return "waiting for the standbys", "replication lag"
	}
	walRate := float64(quorum.FlushLSN-t.flushLSN) / 1e6 / time.Since(t.probedAt).Seconds()
	t.flushLSN, t.probedAt = quorum.FlushLSN, time.Now()
	load, err := t.measureLoad(ctx)
	switch {
	case err != nil || load.commitLatency > baseline.commitLatency+config.MaxCommitDelay.Duration():
		return "", "commit latency"
	case float64(load.sessionCount) > sessionFactor*float64(baseline.sessionCount)+sessionMargin:
		return "", "customers' latency"
	case load.isBehind:
		return "", "customers' throughput"
	case walRate > config.MaxWALMegabytesPerSecond:
		return "", "the WAL rate"
	case slices.ContainsFunc(quorum.Standbys, func(standby primary.Standby) bool {
		return standby.ReplayLSN > 0 && standby.FlushLSN > standby.ReplayLSN+maxReplayLagBytes
	}):
		return "", "replay lag"
	}
	return "", ""
}

// measureLoad times a synchronous commit, and counts the active sessions and the transactions.
func (t *throttle) measureLoad(ctx context.Context) (customerLoad, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	sample, sessionCount := transactionSample{takenAt: time.Now()}, 0
	err := t.job.stager.Pool.QueryRow(ctx, `SELECT pg_logical_emit_message(true, 'pgland.probe', ''), `+countTransactionsSQL+`, count(*) FROM pg_stat_get_activity(NULL)
		WHERE state = 'active' AND backend_type = 'client backend' AND NOT starts_with(application_name, 'pgland')`).Scan(nil, &sample.count, &sessionCount)
	sample.count -= t.ownCommitCount.Add(1)
	return customerLoad{
		addSample(&t.latencies, time.Since(sample.takenAt)), addSample(&t.sessionCounts, sessionCount),
		err == nil && t.backlog.isBehind(sample, t.control.isSlowest()),
	}, err
}

// addSample returns the median of the last latencySampleCount samples.
func addSample[T cmp.Ordered](samples *[]T, value T) T {
	*samples = append((*samples)[max(len(*samples)-latencySampleCount+1, 0):], value)
	return slices.Sorted(slices.Values(*samples))[len(*samples)/2]
}

// findPause returns "paused by PRINCIPAL" while the proposal is paused.
func (j *job) findPause(ctx context.Context) (cause string, err error) {
	err = j.stager.Pool.QueryRow(ctx, `SELECT coalesce((SELECT 'paused by ' || principal FROM pgland.paused_proposals WHERE proposal_id = $1), '')`,
		j.request.Lease.ProposalID).Scan(&cause)
	return cause, err
}
