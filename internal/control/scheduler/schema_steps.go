package scheduler

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/migration"
	"github.com/pgland/pgland/model"
)

// cleanupTimeout limits the cleanup that precedes a step's refusal, which can wait for a customer's transaction. The leader completes it.
const cleanupTimeout = 20 * time.Second

func (t *term) newSchemaLander() *migration.Lander {
	return &migration.Lander{
		Pool: t.Pool, Fences: t.fences, Load: t.load, ContentionTimeout: t.Config.ContentionTimeout.Duration(), WaitForStandbyReaders: t.stager.WaitForStandbyReaders,
	}
}

// landSchemaStep takes a claimed schema step to its verdict.
func (t *term) landSchemaStep(ctx context.Context, job store.Job) error {
	failureCount := job.FailedAttemptCount
	request := migration.Request{Lease: job.Lease, Role: job.Role, ReportProgress: func(ctx context.Context, progress string, failed *model.Attempt) error {
		if failed == nil { // A build can take longer than store.LandingTimeout.
			return t.Store.SetSeriesProgress(ctx, job.Lease, progress, t.Config.RehearsedTimeout.Duration())
		}
		failureCount++
		t.metrics.attempts.WithLabelValues(failed.Outcome).Inc()
		update := store.Update{State: model.StateLanding, Progress: progress}
		if failureCount <= alwaysRecordedAttempts || failureCount%recordedAttemptPeriod == 0 {
			update.Attempts = []model.Attempt{*failed}
		}
		return t.Store.Update(ctx, job.Lease, update)
	}}
	request.Contention = job.Contention
	request.IsLaterPart = job.IsLaterPart
	request.SaveContention = func(ctx context.Context, contention store.Contention) {
		_ = t.Store.SaveContention(ctx, job.Lease, contention) // The next failed attempt stores it again.
	}
	slot := &stepSlot{term: t, job: job}
	request.YieldSession = slot.yieldSlot
	err := json.Unmarshal([]byte(job.KeyRange), &request.Step)
	if err == nil {
		err = slot.acquireSlot(ctx)
	}
	if err != nil {
		return err
	}
	defer slot.releaseSlot()
	err = t.newSchemaLander().Land(ctx, request)
	refusal, isRefusal := errors.AsType[*model.Refusal](err)
	if isRefusal {
		refusal.Line = 0 // It refers to the migration's file.
		if t.cleanUpSchemaStep(ctx, request) != nil {
			refusal.Hint += " pgland is still removing the step's index or constraint."
		}
		return t.saveOutcome(ctx, job.Lease, store.Update{Refusal: refusal})
	}
	if err != nil {
		return err
	}
	failpoint.Inject("schema_step_after_commit")
	t.Logger.Info("schema step landed", "proposal", job.ProposalID)
	_, err = t.Store.Confirm(ctx, job.ProposalID)
	return err
}

func (t *term) cleanUpSchemaStep(ctx context.Context, request migration.Request) error {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	return t.newSchemaLander().CleanUp(ctx, request)
}

// cleanUpRefusedSteps also covers the steps that were cancelled, or whose server died. It starts each cleanup that
// is not running. Those have no timeout, because DROP INDEX CONCURRENTLY must outlast the open transactions of its table.
func (t *term) cleanUpRefusedSteps(ctx context.Context) error {
	cleanups, err := t.Store.ListSchemaCleanups(ctx)
	if err == nil && len(cleanups) > 0 {
		err = t.fences.WaitForSessionWatchdog(ctx)
	}
	if err != nil {
		return err
	}
	for _, cleanup := range cleanups {
		if _, isRunning := t.runningCleanups.LoadOrStore(cleanup.ProposalID, true); isRunning {
			continue
		}
		t.tasks.Go(func() {
			defer t.runningCleanups.Delete(cleanup.ProposalID)
			err := panics.Call(func() error { return t.completeCleanup(ctx, cleanup) })
			if err != nil && ctx.Err() == nil {
				t.Logger.Warn("cannot clean up a refused schema step", "proposal", cleanup.ProposalID, "error", sqlstate.RemoveMessage(err))
			}
		})
	}
	return nil
}

func (t *term) completeCleanup(ctx context.Context, cleanup store.SchemaCleanup) error {
	request := migration.Request{
		Lease: store.Lease{ProposalID: cleanup.ProposalID}, Role: cleanup.Role,
		ReportProgress: func(context.Context, string, *model.Attempt) error { return nil },
	}
	err := json.Unmarshal([]byte(cleanup.Step), &request.Step)
	if err == nil {
		err = t.newSchemaLander().CleanUp(ctx, request)
	}
	if err != nil {
		return err
	}
	return t.Store.DeleteSchemaCleanup(ctx, cleanup.ProposalID)
}
