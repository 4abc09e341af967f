package primaryload

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pgland/pgland/internal/base/clock"
)

const (
	// A batch is charged between these times, so that the first ones are spaced too, and a stall is not charged as work.
	minBatchCharge = 2 * time.Millisecond
	maxBatchCharge = 200 * time.Millisecond
	// firstBatchCharge applies to a session that has not yet timed a batch.
	firstBatchCharge = 20 * time.Millisecond
	stopPollInterval = 2 * time.Millisecond
	probeTimeout     = 5 * time.Second
)

// Pacer spaces the batches of one piece of bulk work. It is safe for concurrent use.
type Pacer struct {
	monitor *Monitor
	cancel  context.CancelFunc
	task    sync.WaitGroup
	pace    atomic.Pointer[Pace]
	// commitDeadline is nil unless a probe's commit is in progress. Once it has passed,
	// customers' commits are queued behind WAL too, and no batch starts.
	commitDeadline atomic.Pointer[time.Time]
	// ownCommitCount counts the batches and the probes.
	ownCommitCount atomic.Int64

	// turn admits one session at a time to nextStartAt.
	turn        *semaphore.Weighted
	nextStartAt time.Time
}

// StartPacer measures the commit latency without the work, and then probes the primary
// until ctx ends or the caller calls Stop.
func (m *Monitor) StartPacer(ctx context.Context, limits PaceLimits) *Pacer {
	ctx, cancel := context.WithCancel(ctx)
	p := &Pacer{monitor: m, cancel: cancel, turn: semaphore.NewWeighted(1)}
	p.pace.Store(&Pace{StopCause: "measuring the commit latency"})
	p.task.Go(func() { p.run(ctx, limits) })
	return p
}

// Stop ends the probes. No call of Wait may follow.
func (p *Pacer) Stop() {
	p.cancel()
	p.task.Wait()
}

// GetPace returns the current pace.
func (p *Pacer) GetPace() Pace { return *p.pace.Load() }

// GetUnpacedConcurrency returns the number of processes for work that cannot pause, such
// as an index build. It is half of what paced work has reached.
func (p *Pacer) GetUnpacedConcurrency() int { return max(int(p.GetPace().Concurrency/2), 1) }

// Wait returns when a session whose last batch took elapsed may start the next. elapsed
// is 0 before its first.
func (p *Pacer) Wait(ctx context.Context, elapsed time.Duration) error {
	err := p.turn.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer p.turn.Release(1)
	err = clock.Sleep(ctx, time.Until(p.nextStartAt))
	for err == nil && p.isStopped() {
		err = clock.Sleep(ctx, stopPollInterval)
	}
	if elapsed == 0 {
		elapsed = firstBatchCharge
	}
	charge := min(max(elapsed, minBatchCharge), maxBatchCharge)
	p.nextStartAt = time.Now().Add(time.Duration(float64(charge) / max(p.GetPace().Concurrency, minConcurrency)))
	p.ownCommitCount.Add(1)
	return err
}

func (p *Pacer) isStopped() bool {
	deadline := p.commitDeadline.Load()
	pace := p.GetPace()
	return pace.StopCause != "" || pace.isHeld || (deadline != nil && time.Now().After(*deadline))
}

func (p *Pacer) run(ctx context.Context, limits PaceLimits) {
	var latencies []time.Duration
	for range probeWindow {
		latency, _ := p.timeCommit(ctx, probeTimeout) // The first probe reports a lasting error.
		latencies = append(latencies, latency)
	}
	control := newPaceControl(limits, p.monitor.getHistory().getBaseline(), getQuantile(latencies, 0.5), time.Now())
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		current, err := p.takeProbe(ctx, control.getLatencyLimit(), limits.IsCleanup)
		if err == nil {
			p.pace.Store(new(control.addProbe(current)))
		} else {
			p.pace.Store(&Pace{StopCause: "waiting: " + err.Error()})
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

func (p *Pacer) takeProbe(ctx context.Context, latencyLimit time.Duration, isCleanup bool) (probe, error) {
	latency, err := p.timeCommit(ctx, latencyLimit)
	if err != nil {
		return probe{}, err
	}
	sample, err := readSample(ctx, p.monitor.pool, false)
	if err != nil {
		return probe{}, err
	}
	sample.TransactionCount -= p.ownCommitCount.Load()
	current := probe{Sample: sample, commitLatency: latency, isRecovering: p.monitor.getHistory().recovery != nil, hasCustomerLag: p.monitor.hasCurrentLag(isCleanup)}
	current.areBranchHostsLagging, err = areBranchHostsLagging(ctx, p.monitor.pool)
	if err != nil {
		return probe{}, err
	}
	return current, sample.Quorum.Check()
}

// timeCommit times a synchronous commit, which waits for the same WAL as a customer's.
func (p *Pacer) timeCommit(ctx context.Context, latencyLimit time.Duration) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	startedAt := time.Now()
	p.commitDeadline.Store(new(startedAt.Add(latencyLimit)))
	defer p.commitDeadline.Store(nil)
	p.ownCommitCount.Add(1)
	_, err := p.monitor.pool.Exec(ctx, `SELECT pg_logical_emit_message(true, 'pgland.probe', '')`)
	return time.Since(startedAt), err
}
