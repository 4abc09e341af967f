package landing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/model"
)

// earlyLockWait lets early steps wait out a customer's transaction, because starting them again costs more.
const earlyLockWait = 2 * time.Second

// attempt is one landing transaction, and the dry run that may precede it.
type attempt struct {
	*Landing
	session         *guardedSession
	startedAt       time.Time
	unsavedAttempts []model.Attempt

	transaction *execution.Transaction
	guard       *fence.Guard
	// executor is nil on shadow tables.
	executor  *executor
	early     earlyReads
	fileLocks []fileLock
	// barrier is nil unless the fence closes the barrier instead of the gate.
	barrier *barrierReads
	// passesUnarmedWriters is true if the fence can close the gate while unarmed writers are open.
	passesUnarmedWriters bool
	// ungatedWrites is the last fence's result of pgland.list_prepared_writes.
	ungatedWrites []uint32
	tryState
	tryCount int
	// finishFence lets the next attempt that waits for the budget start.
	finishFence func()
	blockerPID  int32
	result      *model.Result
}

// tryState is the part of an attempt that a rollback to its savepoint invalidates.
type tryState struct {
	// The first insertedEffectCount effects are in the outbox.
	insertedEffectCount int
	reusedCounts        map[string]int64
	// settledTableCount counts the tables whose deferred constraints have been checked.
	settledTableCount int
	// warmLockedAt is the start of the statements in plan.PhaseWarm, if there are any.
	warmLockedAt time.Time
	// fenceDuration is the time that a failed try spent in its fence.
	fenceDuration time.Duration
	// isLocking is true once the try may have locked a row before the fence, at lockedAt.
	isLocking bool
	lockedAt  time.Time
	// isFenced is true once the fence has been entered.
	isFenced bool
}

func newTryState() tryState { return tryState{reusedCounts: map[string]int64{}} }

func (a *attempt) run(ctx context.Context) error {
	a.finishFence = func() {}
	defer func() { a.finishFence() }()
	if err := a.verifyAuthorEvidence(ctx, a.session); err != nil {
		return err
	}
	if a.request.Staged != nil {
		return a.runStaged(ctx)
	}
	executed := a.request.Evidence.Footprint
	if a.keepsOrder {
		executed = nil
	}
	if err := a.program.OmitWideValues(a.request.Evidence.WidestWrite, executed); err != nil {
		return err
	}
	if err := a.checkSequenceBudget(ctx); err != nil {
		return err
	}
	if !a.IsUncontended() {
		err := a.waitForBudget(ctx)
		if err == nil {
			err = a.warmUpAndTime(ctx)
		}
		if err != nil {
			return err
		}
	}
	if !a.mayCommit() {
		return errors.New("the plan was not verified before its attempt")
	}
	a.executor = &executor{
		steps: a.steps, schedule: &a.plan, ages: a.ages, program: a.program, connection: a.session.GetConnection(), tracker: a.getTracker(), progress: newProgress(),
	}
	a.session.hasRunSteps = true
	choosesBarrier := a.choosesBarrier()
	needsFootprint := choosesBarrier || a.executor.hasStep(isEarly)
	closesGate, _ := a.findGateUse()
	a.passesUnarmedWriters = closesGate && !a.lander.arming.isReady.Load()
	options := execution.Options{RecordsAccesses: needsFootprint || a.passesUnarmedWriters, RecordsRows: needsFootprint}
	return a.runGuarded(ctx, options, func(ctx context.Context) error {
		a.transaction.SetRecording(needsFootprint)
		a.executor.transaction = a.transaction
		defer a.updateDurations(a.transaction)
		defer a.closeBarrierWatch()
		if choosesBarrier {
			if err := a.watchBarrierReads(ctx); err != nil {
				return err
			}
		}
		if a.getStrategy() == model.StrategyDirect {
			return a.runDirect(ctx)
		}
		return a.runTries(ctx)
	})
}

// runDirect executes every step in the fence.
func (a *attempt) runDirect(ctx context.Context) (err error) {
	if a.sequenceBudget.needsRanges {
		err = a.redirectSequences(ctx)
	}
	if err == nil {
		err = a.executeFence(ctx)
	}
	return a.reviewRangeConflict(err)
}

// waitForBudget returns when fences are within their share. The wait is not part
// of the attempt's duration.
func (a *attempt) waitForBudget(ctx context.Context) error {
	finish, err := a.lander.Fences.WaitForBudget(ctx)
	if a.startedAt = time.Now(); err == nil {
		a.finishFence = finish
	}
	return err
}

// runGuarded calls body inside a guarded transaction, and rolls back unless body has committed.
func (a *attempt) runGuarded(ctx context.Context, options execution.Options, body func(context.Context) error) error {
	options.ValidateEffect = a.lander.ValidateEffect
	if a.request.Staged == nil {
		options.IsolatedSequences = a.request.IsolatedSequences
	}
	if a.request.Staged == nil && a.request.AuthorResult.HasAllRows {
		options.KeptWriteLimit = execution.RowLogLimit
		options.RehearsedRows = a.request.AuthorRows
	}
	transaction := fence.Transaction{
		Connection: a.session.GetConnection(), IsInterruptFatal: a.program.CanQuoteLargeStatement(),
		Begin: func(ctx context.Context, watchKey int64) (err error) {
			options.WatchKey = watchKey
			options.Cipher, err = a.lander.Pool.GetCipher(ctx)
			if err != nil {
				return err
			}
			a.transaction, err = a.session.BeginWithoutSetup(ctx, a.program, options)
			return err
		},
	}
	if a.getStrategy() != model.StrategyDirect {
		transaction.LockWait = earlyLockWait
	}
	err := a.lander.Fences.Run(ctx, transaction, func(ctx context.Context, guard *fence.Guard) error {
		a.guard = guard
		a.fileLocks = listFileLocks(a.request.File, a.request.Evidence.Footprint, a.program.Catalog.SearchPath)
		if err := a.setUpTransaction(ctx); err != nil {
			return err
		}
		return body(ctx)
	})
	a.blockerPID = 0
	if fenceError, ok := errors.AsType[*fence.Error](err); ok {
		a.blockerPID = fenceError.BlockerPID
	}
	return classifyError(err)
}

// setUpTransaction takes the transaction's first locks, and so runs under the watchdog. The
// catalog locks protect the reads of data whose writers do not pass the gate.
func (a *attempt) setUpTransaction(ctx context.Context) error {
	batch := &pgx.Batch{}
	a.transaction.QueueSocketTimeout(batch)
	a.transaction.QueueInitialSetup(batch)
	a.transaction.QueueTableLoading(batch, a.session.addLoadedTables(a.request.Evidence.AccessedTables))
	a.request.Evidence.Footprint.QueueCatalogLocks(batch, a.transaction.Secret)
	return a.transaction.Send(ctx, batch)
}

// verifyOutcome applies the rules that can refuse a proposal whose steps all ran.
func (a *attempt) verifyOutcome(ctx context.Context) error {
	outcome := a.transaction.GetOutcome()
	a.result = &outcome.Result
	if a.request.Staged != nil {
		if err := a.request.Staged.CompleteResult(a.result); err != nil {
			return err
		}
	}
	if err := a.verifyInserts(ctx, outcome); err != nil {
		return err
	}
	if err := cmp.Or(a.program.VerifyImageNames(outcome.Result), outcome.CheckOverwrites()); err != nil {
		return err
	}
	if err := cmp.Or(a.transaction.VerifyChecks(), a.program.VerifyTargets(outcome)); err != nil {
		return err
	}
	return execution.CheckDrift(a.request.AuthorResult, outcome.Result, a.request.File.Drift)
}

// describe returns the record of the attempt, which ended with err.
func (a *attempt) describe(err error) model.Attempt {
	record := model.Attempt{
		Stage: model.StageLanding, StartedAt: a.startedAt, DurationMilliseconds: model.ToMilliseconds(time.Since(a.startedAt)),
		Outcome: "committed", Detail: "strategy " + string(a.getStrategy()),
	}
	if a.barrier != nil {
		record.Detail += " with the barrier"
	}
	if a.tryCount > 1 {
		record.Detail += fmt.Sprintf(", try %d", a.tryCount)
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
