package landing

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/model"
)

// Staged is the part of a proposal that was executed ahead of the landing's
// transaction, on shadow tables. An attempt calls the methods in this order.
type Staged interface {
	// ListFencedSteps returns the steps that remain to be executed.
	ListFencedSteps() []execution.Step
	// NeedsGate is true if the proposal reads a table that QueueLocks does not lock.
	NeedsGate() bool
	// PrepareSession is called outside a transaction. No code of the proposal
	// runs in session between this call and QueueRepair.
	PrepareSession(ctx context.Context, session *execution.Session) error
	// PrepareFence does the transaction's work that blocks no customer.
	PrepareFence(ctx context.Context, transaction *execution.Transaction) error
	// QueueLocks locks the tables that will be swapped.
	QueueLocks(batch *pgx.Batch)
	// QueueRepair makes the shadow tables current, then calls queueFencedSteps.
	QueueRepair(batch *pgx.Batch, queueFencedSteps func())
	// CompleteResult adds the staged steps to the result of the fenced ones.
	CompleteResult(result *model.Result) error
	// QueueSwap follows the verdict and precedes the commit.
	QueueSwap(batch *pgx.Batch, transaction *execution.Transaction)
}

func (a *attempt) runStaged(ctx context.Context) error {
	staged := a.request.Staged
	a.plan = plan{program: a.program, fenced: staged.ListFencedSteps(), isStaged: true}
	// The pool does not expect the prepared statements that the session gets.
	defer a.session.Close()
	if err := a.warmSession(ctx); err != nil {
		return err
	}
	if err := a.runDryRun(ctx); err != nil {
		return err
	}
	a.plan.rowLocks = selectRowLocks(a.rowLocks, a.plan.fenced)
	if err := staged.PrepareSession(ctx, a.session.Session); err != nil {
		return err
	}
	return a.runGuarded(ctx, execution.Options{}, func(ctx context.Context) error {
		a.activity = "repairing before the fence"
		if err := staged.PrepareFence(ctx, a.transaction); err != nil {
			return err
		}
		return a.executeFence(ctx)
	})
}

func (a *attempt) queueTableLocks(batch *pgx.Batch) {
	if a.plan.isStaged {
		a.queueActivity(batch, "locking the tables to swap", `SELECT`)
		a.request.Staged.QueueLocks(batch)
	}
}

func (a *attempt) queueFencedSteps(batch *pgx.Batch) {
	queueSteps := func() { a.transaction.QueueSteps(batch, a.plan.fenced) }
	switch {
	case a.plan.isStaged:
		a.request.Staged.QueueRepair(batch, queueSteps)
	case a.early != nil:
		a.queueFencedStepsWithKeys(batch)
	default:
		queueSteps()
	}
}
