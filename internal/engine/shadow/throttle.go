package shadow

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/cluster/primaryload"
)

const (
	pausePollInterval = 50 * time.Millisecond
	progressInterval  = time.Second
)

// throttle paces staging, pauses it on request, and reports its progress.
type throttle struct {
	job            *job
	pacer          *primaryload.Pacer
	cancel         context.CancelFunc
	task           panics.WaitGroup
	stagedRowCount atomic.Int64
	// phase replaces the share in the progress, once every row is staged.
	phase atomic.Pointer[string]
	// mayWork is false before the first poll, and while the proposal is paused.
	mayWork atomic.Bool
}

func (s *Stager) startPacer(ctx context.Context, sessionCount int, isCleanup bool) *primaryload.Pacer {
	return s.Load.StartPacer(ctx, primaryload.PaceLimits{
		MaxConcurrency: sessionCount, MaxCommitDelay: s.Config.MaxCommitDelay.Duration(), MaxWALMegabytesPerSecond: s.Config.MaxWALMegabytesPerSecond,
		IsCleanup: isCleanup,
	})
}

func (j *job) startThrottle(ctx context.Context) *throttle {
	ctx, cancel := context.WithCancel(ctx)
	t := &throttle{job: j, cancel: cancel, pacer: j.stager.startPacer(ctx, j.stager.Config.WorkerCount, false)}
	t.task.Go(func() { t.run(ctx) })
	return t
}

func (t *throttle) stop() {
	t.cancel()
	t.task.Wait()
	t.pacer.Stop()
}

func (t *throttle) wait(ctx context.Context, rowCount int, elapsed time.Duration) error {
	t.stagedRowCount.Add(int64(rowCount))
	for !t.mayWork.Load() && t.job.space.GetRefusal() == nil {
		err := clock.Sleep(ctx, pausePollInterval/10)
		if err != nil {
			return err
		}
	}
	err := t.pacer.Wait(ctx, elapsed)
	if err != nil {
		return err
	}
	return t.job.space.GetRefusal()
}

func (t *throttle) countBuildProcesses() int { return t.pacer.GetUnpacedConcurrency() }

func (t *throttle) run(ctx context.Context) {
	reportedAt := time.Now()
	polledAt := time.Now()
	var activeTime time.Duration
	for ctx.Err() == nil {
		pace := t.pacer.GetPace()
		pause, err := t.job.findPause(ctx)
		if err != nil {
			pause = "waiting: " + err.Error()
		}
		t.mayWork.Store(pause == "")
		if pause != "" {
			pace.StopCause = pause
		}
		if pace.StopCause == "" && t.phase.Load() == nil {
			activeTime += time.Since(polledAt)
		}
		polledAt = time.Now()
		if time.Since(reportedAt) >= progressInterval && ctx.Err() == nil {
			reportedAt = polledAt
			t.job.reportProgress(t.describeProgress(activeTime, pace.StopCause, pace.SlowCause))
			t.job.stopAtRangeConflict(ctx)
		}
		_ = clock.Sleep(ctx, pausePollInterval) // The loop's condition reports the end of ctx.
	}
}

func (t *throttle) setPhase(phase string) {
	t.phase.Store(&phase)
	t.job.reportProgress(phase)
}

// endPhase makes the progress show the share again.
func (t *throttle) endPhase() { t.phase.Store(nil) }

func (t *throttle) describeProgress(activeTime time.Duration, stopCause, slowCause string) string {
	stagedCount := float64(t.stagedRowCount.Load())
	share := min((stagedCount+float64(t.job.progress.copiedRowCount))/float64(max(t.job.countCopiedRows(), 1)), 0.99)
	progress := fmt.Sprintf("staged %.0f%% of about %d rows", 100*share, t.job.countCopiedRows())
	if phase := t.phase.Load(); phase != nil {
		progress, share = *phase, 0
	}
	if stopCause != "" {
		return progress + "; " + stopCause
	} else if share > 0 && stagedCount > 0 {
		remainingCount := (1 - share) * float64(t.job.countCopiedRows())
		progress += fmt.Sprintf(", %s left", time.Duration(float64(activeTime)*remainingCount/stagedCount).Round(time.Second))
	}
	if slowCause != "" {
		progress += "; slowed by " + slowCause
	}
	return progress
}

// findPause returns "paused by PRINCIPAL" while the proposal is paused.
func (j *job) findPause(ctx context.Context) (cause string, err error) {
	err = j.stager.Pool.QueryRow(ctx, `SELECT coalesce((SELECT 'paused by ' || principal FROM pgland.paused_proposals WHERE proposal_id = $1), '')`,
		j.request.Lease.ProposalID).Scan(&cause)
	return cause, err
}
