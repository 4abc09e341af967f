package shadow

import (
	"context"
	"errors"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/model"
)

const (
	// quickHeadroomTimeout is the wait of a landing that has another plan. It outlasts one saturation of the primary.
	quickHeadroomTimeout = time.Minute
	// A change of minBulkWriteCount rows has no other plan then.
	minBulkWriteCount = 5000
	// A copy of maxEarlyStopRows or more takes too long to discard it at a saturation, which often has another cause.
	maxEarlyStopRows = 1_000_000
	// maxCatchUpWait is short, because the landing can have an open transaction.
	maxCatchUpWait = 2 * time.Second
)

// errOverload ends a job beside which customers have fallen behind at every pace.
var errOverload = &restartError{cause: "customers fell behind while its triggers were attached"}

// startOverloadWatch abandons the job at an overload, so that the cleanup removes its triggers whatever
// the landing is waiting for. It follows the assignment of j.id, and watches until j is closed.
func (j *job) startOverloadWatch() {
	j.overload = j.stager.Load.NewOverloadDetector()
	j.overload.StopsEarly = j.countCopiedRows() < maxEarlyStopRows
	ctx, cancel := context.WithCancel(j.stager.lifetime)
	var task panics.WaitGroup
	task.Go(func() {
		for j.overload.WaitForOverload(ctx) == nil {
			j.hasOverloaded.Store(true)
			j.stopStaging(errOverload)
			j.abandon(ctx)
			_ = clock.Sleep(ctx, cleanupInterval) // The loop's condition reports the end of ctx.
		}
	})
	j.stopOverloadWatch = func() {
		cancel()
		task.Wait()
	}
}

// waitAfterOverload precedes a start. If the last one ended with errOverload, it lets customers catch up.
func (l *Landing) waitAfterOverload(ctx context.Context) error {
	overload := l.lastOverload
	if overload == nil {
		return nil
	}
	l.lastOverload = nil
	l.reportProgress("waiting: " + errOverload.cause + ", so it has removed them")
	return overload.WaitForDrain(ctx)
}

// waitForHeadroom precedes the creation of the job's triggers.
func (j *job) waitForHeadroom(ctx context.Context, findShortage func(context.Context) (string, error)) error {
	quickTimeout := quickHeadroomTimeout
	if isBulkChange(j.request) {
		quickTimeout = j.stager.Config.SnapshotTimeout.Duration()
	}
	err := j.waitForBlockers(ctx, primaryload.SampleInterval, quickTimeout, func() (string, error) { return findShortage(ctx) })
	_, j.lacksHeadroom = errors.AsType[*model.Refusal](err)
	return err
}

func isBulkChange(request landing.Request) bool {
	return request.AuthorResult.CountWrites() >= minBulkWriteCount
}

// ForbidsLandingInPlace follows a refusal. It is true if the primary has no headroom for a bulk change, which no pace would limit in place.
func (l *Landing) ForbidsLandingInPlace() bool {
	lacksHeadroom := (l.job == nil && errors.Is(l.restarts.lastCause, errOverload)) || (l.job != nil && l.job.lacksHeadroom)
	return lacksHeadroom && isBulkChange(l.request)
}

// blockWriters blocks the writers of the swapped table that customers have written most, for primaryload.TrialDuration.
func (j *job) blockWriters(ctx context.Context) error {
	_, err := j.control.Exec(ctx, `SELECT pgland_shadow.block_writers($1, $2)`, j.listSwappedOIDs(), primaryload.TrialDuration)
	return err
}

// waitForCatchUp precedes a step that the throttle does not pace. A running mirror costs customers more than that step.
func (j *job) waitForCatchUp(ctx context.Context) error {
	if j.overload == nil || j.mirror.isRunning() {
		return nil
	}
	for startedAt := time.Now(); !j.hasOverloaded.Load(); {
		if !j.stager.Load.AreCustomersDelayed() || time.Since(startedAt) > maxCatchUpWait {
			return nil
		}
		if err := clock.Sleep(ctx, snapshotPollGap); err != nil {
			return err
		}
	}
	return errOverload
}
