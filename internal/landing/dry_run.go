package landing

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/failpoint"
	"github.com/pgland/pgland/internal/fence"
	"github.com/pgland/pgland/model"
)

// couldBeDirect is true if the steps may fit in the fence on the primary.
func (l *Landing) couldBeDirect() bool {
	return execution.SumDurations(l.durations) <= 2*l.lander.Fences.Limits.FenceTimeout
}

// IsUncontended reports whether the next attempt will be fast, and lock only rows
// that customers rarely write. It then needs none of the fences' budget.
func (l *Landing) IsUncontended() bool {
	direct := attempt{Landing: l, plan: plan{rowLocks: l.rowLocks}}
	return l.couldBeDirect() && l.overrunCount == 0 && !isCharged(direct.planLocks())
}

// choosePlanWithDryRuns sets a.plan. A dry run loads the backend's caches and the
// rows' pages, finds the rows that the steps lock now, and times the steps on
// the primary, where they are often much faster than on a new branch.
func (a *attempt) choosePlanWithDryRuns(ctx context.Context) error {
	forced := failpoint.GetForcedPlan()
	if forced != nil {
		return a.useForcedPlan(ctx, forced)
	}
	accessedTables := a.request.Evidence.AccessedTables
	wholePlan := plan{program: a.program, fenced: a.program.ListSteps(), rowLocks: a.rowLocks}
	couldBeDirect := a.couldBeDirect()
	if a.plan = wholePlan; a.IsUncontended() {
		a.isUncontended = true
		return nil
	}
	if err := a.waitForBudget(ctx); err != nil {
		return err
	}
	if err := a.warmSession(ctx); err != nil {
		return err
	}
	a.needsDryRun = a.needsDryRun || (a.lander.cache.isCold.Load() && time.Since(a.dryRunAt) > minPageLifetime)
	for {
		isCold := !a.session.isWarm(accessedTables)
		a.plan = a.newPlanner(nil).buildPlan()
		needsTiming := a.plan.getStrategy() != model.StrategyDirect && couldBeDirect && !a.wasTimed &&
			time.Duration(len(a.rowLocks))*fence.RowLockDuration <= a.lander.Fences.Limits.GetStepBudget()
		if needsTiming {
			a.plan = wholePlan
		} else if a.plan.getStrategy() != model.StrategyDirect {
			if err := a.planWithRewrites(ctx); err != nil {
				return err
			}
		}
		if (!isCold && !needsTiming && !a.needsDryRun) || a.plan.hasEarlyStatement() {
			a.session.markWarm(accessedTables)
			return nil
		}
		a.needsDryRun = false
		if err := a.runDryRun(ctx); err != nil {
			return err
		}
		a.session.markWarm(accessedTables)
		a.dryRunAt = time.Now()
		a.wasTimed = a.wasTimed || (needsTiming && !isCold)
	}
}

func (a *attempt) planWithRewrites(ctx context.Context) (err error) {
	if a.plainAttemptCount > 0 || (a.mustKeepOrder() && !a.canPartition()) {
		return nil
	}
	if a.schema, err = a.lander.getSchema(ctx, a.session.GetConnection(), a.request.Role, a.program.Catalog); err != nil {
		return err
	}
	if err := a.omitInertStatements(); err != nil {
		return err
	}
	a.plan = a.newPlanner(a.newRewriter()).buildPlan()
	return nil
}

// updateDurations lowers the estimates of steps to their time in this transaction.
func (a *attempt) updateDurations(steps []execution.Step) {
	measured := a.transaction.GetOutcome().Durations
	for index, step := range a.program.ListSteps() {
		if duration, hasRun := measured[step]; hasRun && slices.Contains(steps, step) {
			a.durations[index] = min(a.durations[index], duration)
		}
	}
}

// warmSession makes a new session compile and plan the fence's own functions.
func (a *attempt) warmSession(ctx context.Context) error {
	if a.session.warmTables != nil {
		return nil
	}
	a.session.markWarm(nil)
	a.result = &model.Result{}
	defer func() { a.result = nil }()
	return a.runGuarded(ctx, execution.Options{}, func(ctx context.Context) error {
		a.guard.SetActivity("preparing a new session")
		batch := &pgx.Batch{}
		if err := a.guard.BeginLocking(ctx, batch, 0); err != nil {
			return err
		}
		a.transaction.QueueWarmUp(batch, a.request.Evidence.AccessedTables)
		a.guard.QueueWarmUp(batch, a.transaction.Secret)
		batch.Queue(`SELECT pgland.insert_effects($1, '', '', '{}', '{}')`, a.transaction.Secret)
		a.queueVerdictPreparation(batch)
		if err := a.queueVerdict(batch, time.Now()); err != nil {
			return err
		}
		return a.transaction.Send(ctx, batch)
	})
}

// runDryRun runs the fenced steps with no fence, and rolls them back. A refusal
// counts only inside the fence.
func (a *attempt) runDryRun(ctx context.Context) error {
	if a.request.Evidence.Footprint.DefinesSettings {
		return nil // The real execution could see that the settings exist.
	}
	err := a.runGuarded(ctx, execution.Options{RecordsRows: true}, func(ctx context.Context) error {
		a.guard.SetActivity("preparing a dry run")
		batch := &pgx.Batch{}
		if err := a.guard.BeginLocking(ctx, batch, 0); err != nil {
			return err
		}
		// Waits for rows must not count as the steps' time, and the busy rows should
		// not be held while the others are read from disk.
		locks, _ := a.planLocks()
		a.queueLocks(batch, locks, false)
		a.guard.QueueActivity(batch, "executing a dry run")
		a.transaction.QueueSteps(batch, a.plan.fenced)
		err := a.transaction.Send(ctx, batch)
		if err == nil && a.plan.program == a.program {
			a.rowLocks = a.transaction.GetOutcome().RowLocks
			a.updateDurations(a.plan.fenced)
		}
		return err
	})
	if _, isRefusal := errors.AsType[*model.Refusal](err); isRefusal {
		return nil
	}
	return err
}
