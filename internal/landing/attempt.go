package landing

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/model"
)

// rollbackTimeout bounds the cleanup of an attempt whose context has ended.
const rollbackTimeout = 2 * time.Second

// attempt is one landing transaction, and the dry run that may precede it.
type attempt struct {
	*Landing
	session         *guardedSession
	startedAt       time.Time
	plan            plan
	unsavedAttempts []model.Attempt

	transaction *execution.Transaction
	// early is set once the early steps have run.
	early   *earlyExecution
	repairs []*activeRepair
	// statements follows plan.partitioned.
	statements []*partitionedStatement
	// The first insertedEffectCount effects are in the outbox.
	insertedEffectCount int
	reusedCounts        map[string]int64
	// isUncontended means that the fence locks only rows that are rarely written.
	isUncontended bool
	// finishFence lets the next attempt that waits for the budget start.
	finishFence func()
	// isDryRun is true during a transaction that will be rolled back.
	isDryRun bool
	// isFenced is true once the fence has been entered.
	isFenced bool
	// activity says what the transaction is doing, for an error message.
	activity   string
	blockerPID int32
	result     *model.Result
}

func (a *attempt) run(ctx context.Context) error {
	a.finishFence = func() {}
	defer func() { a.finishFence() }()
	if err := a.bindProgram(ctx, a.session); err != nil {
		return err
	}
	if a.request.Staged != nil {
		return a.runStaged(ctx)
	}
	if err := a.choosePlanWithDryRuns(ctx); err != nil {
		return err
	}
	if a.plan.getStrategy() == model.StrategyDirect {
		return a.runGuarded(ctx, execution.Options{}, a.executeFence)
	}
	err := a.runGuarded(ctx, execution.Options{RecordsAccesses: true, RecordsRows: true}, a.executeOptimistically)
	if a.early != nil && a.plan.program == a.program {
		a.updateDurations(slices.DeleteFunc(slices.Clone(a.plan.early), func(step execution.Step) bool { return a.plan.appended[step] != nil }))
	}
	return err
}

// waitForBudget returns when fences are within their share. The wait is not part
// of the attempt's duration.
func (a *attempt) waitForBudget(ctx context.Context) error {
	finish, err := a.lander.fences.waitForBudget(ctx)
	if a.startedAt = time.Now(); err == nil {
		a.finishFence = finish
	}
	return err
}

// runGuarded calls body inside a transaction that the watchdog guards, and
// rolls back unless body has committed.
func (a *attempt) runGuarded(ctx context.Context, options execution.Options, body func(context.Context) error) (err error) {
	if a.session.GetConnection().IsClosed() {
		return &ContentionError{Kind: ContentionTimeout, Detail: "the watchdog ended the session after " + a.activity}
	}
	options.ValidateEffect, options.WatchKey = a.lander.ValidateEffect, execution.NewWatchKey()
	a.activity = "beginning the transaction"
	guardedContext, abort := context.WithCancel(ctx)
	defer abort()
	reports := a.session.watchdog.start(guardedContext, a.session.GetConnection().PgConn().PID(), options.WatchKey,
		a.lander.getWatchdogLimits(a.plan.getStrategy(), a.isDryRun), abort)
	if a.transaction, err = a.session.Begin(ctx, a.plan.program, options); err == nil {
		err = a.session.watchdog.waitUntilStarted(reports)
	}
	if err != nil {
		abort()
		a.session.Close()
		<-reports
		return err
	}
	guard, startedAt := clockGuard{a.lander.Pool, a.session.GetConnection().PgConn().PID(), options.WatchKey}, a.transaction.StartedAt
	go func() {
		if guard.run(guardedContext, startedAt) {
			abort()
		}
	}()
	err = body(guardedContext)
	a.rollback(ctx)
	// The session must not be used again while the watchdog can still end it.
	report := <-reports
	if report.cause != "" || report.err != nil {
		a.session.Close()
	}
	// The message with which transaction_timeout ends an idle session can be lost.
	if report.cause == "" && a.isFenced && errors.Is(err, pgconn.ErrConnClosed) {
		report.cause = "the fence's deadline passed"
	}
	a.blockerPID = report.blockerPID
	return classifyError(err, report, a.activity)
}

func (a *attempt) rollback(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rollbackTimeout)
	defer cancel()
	a.session.Rollback(ctx)
}

// verifyOutcome applies the rules that can refuse a proposal whose steps all ran.
func (a *attempt) verifyOutcome() error {
	outcome := a.transaction.GetOutcome()
	a.result = &outcome.Result
	if a.plan.isStaged {
		if err := a.request.Staged.CompleteResult(a.result); err != nil {
			return err
		}
	}
	if err := outcome.BeforeImages.CheckOverwrites(a.request.AuthorEvidence.BeforeImages); err != nil {
		return err
	}
	if err := a.transaction.VerifyChecks(); err != nil {
		return err
	}
	return execution.CheckDrift(a.request.AuthorResult, outcome.Result, a.request.File.Drift)
}

// describe returns the record of the attempt, which ended with err.
func (a *attempt) describe(err error) model.Attempt {
	record := model.Attempt{
		Stage: model.StageLanding, StartedAt: a.startedAt, DurationMilliseconds: model.ToMilliseconds(time.Since(a.startedAt)),
		Outcome: "committed", Detail: "strategy " + string(a.plan.getStrategy()),
	}
	if contention, ok := errors.AsType[*ContentionError](err); ok {
		record.Outcome, record.Conflicts = string(contention.Kind), contention.Conflicts
		record.Detail += ": " + contention.Detail
	} else if refusal, ok := errors.AsType[*model.Refusal](err); ok {
		record.Outcome = string(refusal.Reason)
	} else if err != nil {
		record.Outcome = "error"
		record.Detail += ": " + err.Error()
	}
	return record
}
