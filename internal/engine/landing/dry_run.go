package landing

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/model"
)

// minPageLifetime is how long the pages that a dry run has loaded are expected to stay.
const minPageLifetime = 3 * time.Second

// IsUncontended reports whether the next attempt will be fast, and lock only rows
// that customers rarely write. It then needs none of the fences' budget.
func (l *Landing) IsUncontended() bool {
	return l.load.IsUncontended && l.plan.Strategy == model.StrategyDirect
}

// needsTiming reports whether the steps may fit in the fence although the rehearsal's
// times do not. They are often much faster on the primary than on a new branch.
func (l *Landing) needsTiming() bool {
	limits := l.lander.Fences.Limits
	return !l.wasTimed && l.forcedPlan == nil && plan.NeedsRowAges(l.getPlanEvidence(), l.load) &&
		execution.SumDurations(l.request.Evidence.Durations) <= 2*limits.FenceTimeout &&
		time.Duration(len(l.rowLocks))*fence.RowLockDuration <= limits.GetStepBudget()/4
}

// warmUpAndTime is warmUp, after which a plan that needs timing is chosen again.
func (a *attempt) warmUpAndTime(ctx context.Context) error {
	// Without the gate, a dry run would block the same customers for as long as the attempt does.
	_, closesGate := a.planLocks(nil, a.getStrategy() != model.StrategyDirect)
	if !closesGate && !a.needsDryRun {
		a.wasTimed = a.wasTimed || a.needsTiming()
		return a.session.warmUp(ctx)
	}
	if !a.needsTiming() {
		return a.warmUp(ctx)
	}
	wasWarm := a.session.hasRunSteps
	a.needsDryRun = true
	err := a.warmUp(ctx)
	if err == nil && !wasWarm && a.needsTiming() {
		err = a.runDryRun(ctx, a.listDryRunParts())
	}
	a.wasTimed = true
	if err == nil {
		_, err = a.Prepare(ctx)
		a.isPrepared = false
	}
	return cmp.Or(err, a.preparationError)
}

// warmUp loads what a fence would otherwise load while customers wait: the backend's
// caches and, by a dry run, the rows' pages.
func (a *attempt) warmUp(ctx context.Context) error {
	if a.session.GetConnection().PgConn().TxStatus() != 'I' {
		return nil // Another transaction would change now().
	}
	err := a.session.warmUp(ctx)
	if err != nil {
		return err
	}
	hasColdPages := a.lander.Load != nil && a.lander.Load.HasSlowPageReads() && time.Since(a.dryRunAt) > minPageLifetime
	needsDryRun := a.needsDryRun || hasColdPages || !a.session.hasRunSteps
	a.session.hasRunSteps = true
	a.needsDryRun = false
	// An early statement does the same, and a dry run would have to repeat it.
	if !needsDryRun || slices.ContainsFunc(a.plan.Steps[:len(a.program.File.Statements)], plan.Placement.IsEarly) {
		return nil
	}
	err = a.runDryRun(ctx, a.listDryRunParts())
	if err == nil {
		a.dryRunAt = time.Now()
	}
	return err
}

// listDryRunParts returns the steps that run whole in the fence. A statement with a view
// gets the keys that it has now.
func (a *attempt) listDryRunParts() (parts []execution.Part) {
	views := a.getTracker()
	views.mutex.Lock()
	defer views.mutex.Unlock()
	for index, current := range a.steps {
		view := views.views[index]
		switch {
		case a.plan.Steps[index].IsEarly() || current.rewrite.IsInert:
		case !a.plan.Steps[index].UsesView:
			parts = append(parts, execution.Part{Step: current.id})
		case view != nil && !current.IsQuery:
			parts = append(parts, current.listRestrictedParts(view)...)
		}
	}
	return parts
}

// runDryRun runs parts with no fence, and rolls them back. It also finds the rows that
// they lock now. An SQL error counts only inside the fence.
func (a *attempt) runDryRun(ctx context.Context, parts []execution.Part) error {
	if a.request.Evidence.Footprint.DefinesSettings || a.request.Evidence.Footprint.ReadsRowLocks() {
		return nil // A rollback leaves custom settings defined, and the xmax of locked rows set.
	}
	if a.sequenceBudget.needsRanges {
		return nil // It would draw values.
	}
	err := a.runGuarded(ctx, execution.Options{RecordsRows: true}, func(ctx context.Context) error {
		a.guard.SetActivity("preparing a dry run")
		batch := &pgx.Batch{}
		err := a.guard.BeginLocking(ctx, batch, 0)
		if err != nil {
			return err
		}
		// Waits for rows must not count as the steps' time, and the busy rows should
		// not be held while the others are read from disk.
		if a.request.Staged == nil {
			locks, _ := a.planLocks(a.rowLocks, true)
			a.queueLocks(batch, locks, false)
		}
		a.guard.QueueActivity(batch, "executing a dry run")
		a.transaction.QueueParts(batch, parts, a.request.Staged == nil)
		err = a.transaction.Send(ctx, batch)
		if err == nil && a.request.Staged == nil {
			a.rowLocks = a.transaction.GetOutcome().RowLocks
			a.updateDurations(a.transaction)
		}
		return err
	})
	_, isRefusal := errors.AsType[*model.Refusal](err)
	_, isRewriteError := errors.AsType[*execution.RewriteError](err)
	if isRefusal || isRewriteError {
		return nil
	}
	return err
}
