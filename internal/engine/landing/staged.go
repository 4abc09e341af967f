package landing

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// Staged is the part of a proposal that was executed ahead of the landing's
// transaction, on shadow tables. An attempt calls the methods in this order.
type Staged interface {
	// GetProgram returns the program for the schema on which the rows were staged.
	GetProgram() *execution.Program
	// ListFencedSteps returns the queries that remain to be executed.
	ListFencedSteps() []execution.Step
	// GetFencedSQL returns the SQL of such a query on the shadow tables, or "" for the query as written.
	GetFencedSQL(execution.Step) string
	// NeedsGate is true if the proposal reads a table that LockTables does not lock.
	NeedsGate() bool
	// PrepareSession is called outside a transaction. No code of the proposal
	// runs in session between this call and QueueRepair.
	PrepareSession(ctx context.Context, session *execution.Session) error
	// PrepareTransaction is called outside a transaction, and may run fences of its own.
	// If any fence fails on its locks or its deadline, the attempt continues from here.
	PrepareTransaction(ctx context.Context, session *execution.Session, runFence FenceRunner) error
	// PrepareFence does the transaction's work that blocks no customer.
	PrepareFence(ctx context.Context, transaction *execution.Transaction) error
	// CanRepeatFence is true if a fence that failed now could be followed by RenewFence and another, in the same transaction. It is false from QueueRepair on.
	CanRepeatFence() bool
	// RenewFence takes the place of PrepareFence after the rollback of such a fence to its savepoint.
	RenewFence(ctx context.Context, transaction *execution.Transaction) error
	// LockTables adds to batch the locks on the tables that will be swapped. It may call sendBatch, which executes and empties batch.
	LockTables(ctx context.Context, batch *pgx.Batch, sendBatch func() error) error
	// QueueRepair makes the shadow tables current, then calls queueFencedSteps. It may call sendBatch too.
	QueueRepair(batch *pgx.Batch, sendBatch func() error, queueFencedSteps func()) error
	// CompleteResult adds the staged steps to the result of the fenced ones.
	CompleteResult(result *model.Result) error
	// VerifyInserts completes the overwrite rule for the rows of the repair.
	VerifyInserts(ctx context.Context, querier catalog.Querier, testRemoval overwrite.RemovalTest) error
	// QueueSwap follows the verdict and precedes the commit. It includes transaction.QueueLateWriteCheck.
	QueueSwap(batch *pgx.Batch, transaction *execution.Transaction)
}

// EarlyFence is a transaction before the landing's that blocks customers, with the
// same guards. It commits without a verdict, and must change nothing that they see.
type EarlyFence struct {
	// Prepare does the transaction's work that blocks no customer.
	Prepare               func(context.Context) error
	QueueLocks, QueueWork func(*pgx.Batch)
}

// FenceRunner runs an EarlyFence in the attempt's session.
type FenceRunner func(context.Context, EarlyFence) error

// maxStagedTries is the number of fences that may fail in one attempt.
// Preparing another session would take longer than the gaps between long transactions.
const maxStagedTries = 8

func (a *attempt) runStaged(ctx context.Context) error {
	staged := a.request.Staged
	a.program = staged.GetProgram()
	// The pool does not expect the prepared statements that the session gets.
	defer a.session.Close()
	if err := a.session.warmUp(ctx); err != nil {
		return err
	}
	var parts []execution.Part
	for _, id := range staged.ListFencedSteps() {
		parts = append(parts, execution.Part{Step: id})
	}
	if err := a.runDryRun(ctx, parts); err != nil {
		return err
	}
	if err := staged.PrepareSession(ctx, a.session.Session); err != nil {
		return err
	}
	for tryCount := 1; ; tryCount++ {
		finishFence, err := a.lander.Fences.WaitForBudget(ctx)
		if err != nil {
			return err
		}
		finishFence() // The preparation takes longer than a fence.
		a.isFenced = false
		err = staged.PrepareTransaction(ctx, a.session.Session, a.runEarlyFence)
		if err == nil {
			err = a.runGuarded(ctx, execution.Options{RehearsedRows: a.request.AuthorRows}, a.runStagedFences)
		}
		contention, _ := errors.AsType[*ContentionError](err)
		canRetry := contention != nil && (contention.Kind == ContentionLock || (contention.Kind == ContentionTimeout && a.isFenced))
		if !canRetry || tryCount == maxStagedTries || a.session.GetConnection().IsClosed() {
			return err
		}
	}
}

// runStagedFences repeats a fence that has not got its locks from a savepoint, which keeps the rows that the transaction has inserted.
func (a *attempt) runStagedFences(ctx context.Context) error {
	staged := a.request.Staged
	a.guard.SetActivity("repairing before the fence")
	startedAt := time.Now()
	err := staged.PrepareFence(ctx, a.transaction)
	if err != nil {
		return err
	}
	if !staged.CanRepeatFence() || a.canObserveSavepoints() {
		return a.executeFence(ctx)
	}
	// The open transaction slows frequently written rows, so the repetitions may take about as long as they save.
	deadline := time.Now().Add(a.lander.retryPeriod + time.Since(startedAt))
	for isFirst := true; ; isFirst = false {
		err = a.guard.Try(ctx, a.executeFence)
		failure, _ := errors.AsType[*fence.Error](err)
		if failure == nil || !failure.CanRetry || !staged.CanRepeatFence() || (!isFirst && time.Now().After(deadline)) {
			return err
		}
		if a.guard.WaitForNextTry(ctx) != nil {
			return err
		}
		a.guard.SetActivity("repairing before the fence")
		err = staged.RenewFence(ctx, a.transaction)
		if err != nil {
			return err
		}
	}
}

func (a *attempt) runEarlyFence(ctx context.Context, early EarlyFence) error {
	return a.runGuarded(ctx, execution.Options{CommitsWithoutVerdict: true}, func(ctx context.Context) error {
		if err := early.Prepare(ctx); err != nil {
			return err
		}
		batch := &pgx.Batch{}
		err := a.guard.StartFence(ctx, batch, fence.Fence{IsExclusive: true, IsCharged: true, IsRelaxed: a.isRelaxed()})
		if err != nil {
			return err
		}
		a.isFenced = true
		a.guard.SetActivity("locking the tables to mirror")
		early.QueueLocks(batch)
		if a.request.Staged.NeedsGate() {
			a.guard.QueueActivity(batch, "closing the gate")
			batch.Queue(`SELECT pgland.close_gate($1)`, a.transaction.Secret)
		}
		a.guard.QueueActivity(batch, "starting the mirror")
		early.QueueWork(batch)
		a.guard.QueueCommit(batch)
		err = a.transaction.Send(ctx, batch)
		a.isFenced = err != nil
		return err
	})
}

func (a *attempt) queueTableLocks(ctx context.Context, batch *pgx.Batch) error {
	a.queueFileLocks(batch)
	if a.request.Staged == nil {
		return nil
	}
	a.guard.QueueActivity(batch, "locking the tables to swap")
	return a.request.Staged.LockTables(ctx, batch, func() error { return a.flushBatch(ctx, batch) })
}

// flushBatch executes and empties batch.
func (a *attempt) flushBatch(ctx context.Context, batch *pgx.Batch) error {
	err := a.transaction.Send(ctx, batch)
	*batch = pgx.Batch{}
	return err
}

// runStagedRepair sends batch with the last repair and the fenced steps.
func (a *attempt) runStagedRepair(ctx context.Context, batch *pgx.Batch) error {
	err := a.request.Staged.QueueRepair(batch, func() error { return a.flushBatch(ctx, batch) }, func() { a.queueStagedQueries(batch) })
	if err != nil {
		return err
	}
	return a.transaction.Send(ctx, batch)
}

func (a *attempt) queueStagedQueries(batch *pgx.Batch) {
	var parts []execution.Part
	for _, id := range a.request.Staged.ListFencedSteps() {
		parts = append(parts, execution.Part{Step: id, SQL: a.request.Staged.GetFencedSQL(id)})
	}
	a.transaction.QueueParts(batch, parts, false)
}
