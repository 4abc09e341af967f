package landing

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/internal/seal"
	"github.com/pgland/pgland/model"
)

const (
	// maxCatchUpRounds bounds the wait for a moment in which the feed is current.
	maxCatchUpRounds = 20
	// minFeedTimeoutFactor is the least timeout of one round, in fence timeouts.
	minFeedTimeoutFactor = 8
)

// errRewriteFailed means that this execution breaks an assumption of its plan.
var errRewriteFailed = errors.New("the steps could not be executed key by key")

// earlyExecution is the state of an optimistic attempt between its early steps
// and its commit.
type earlyExecution struct {
	// footprint is that of this execution, not of the rehearsal.
	footprint *footprint.Footprint
	watch     *seal.Watch
	// tables and captureNumber are as of the end of the early steps.
	tables        []model.TableResult
	captureNumber int64
	// writtenKeys has the keys that the early steps wrote, by the root table of
	// each appended query.
	writtenKeys map[uint32]keySet
}

func (a *attempt) executeOptimistically(ctx context.Context) error {
	a.guard.SetActivity("executing before the fence")
	defer a.closeRepairs()
	if err := a.openRepairs(ctx); err != nil {
		return err
	}
	a.early = &earlyExecution{footprint: &footprint.Footprint{}, writtenKeys: map[uint32]keySet{}}
	defer a.early.closeWatch()
	if err := a.restrictStatements(ctx); err != nil {
		return err
	}
	since, err := a.lander.Index.GetPresent(ctx, a.session.GetConnection())
	if err != nil {
		return err
	}
	if err := a.executeEarlySteps(ctx, since); err != nil {
		return err
	}
	for _, repair := range a.repairs {
		if err := repair.scan(ctx); err != nil {
			return a.plan.program.TranslateError(repair.step, err)
		}
	}
	if err := a.catchUp(ctx); err != nil {
		return err
	}
	return a.executeFence(ctx)
}

func (a *attempt) executeEarlySteps(ctx context.Context, since seal.Since) error {
	early := a.early
	if len(a.plan.early) == 0 {
		a.transaction.StopRecording()
		a.watchEarlyReads(since)
		return nil
	}
	analysis, err := rehearsal.Analyze(ctx, a.session.GetConnection(), a.plan.program, selectOrigins(a.plan.early))
	if err != nil {
		return err
	}
	// The index's history has neither long values nor much more than half a minute.
	early.footprint = analysis.Complete(nil, nil)
	a.watchEarlyReads(since)
	batch := &pgx.Batch{}
	if a.plan.hasEarlyStatement() {
		if err := a.guard.BeginLocking(ctx, batch, 0); err != nil {
			return err
		}
	}
	a.transaction.QueueSteps(batch, a.plan.early)
	for _, statement := range a.statements {
		statement.queueOwnWrites(batch)
	}
	if a.plan.hasEarlyStatement() && !a.mustKeepOrder() {
		batch.Queue(`SELECT pgland.check_deferred_foreign_keys()`)
	}
	for _, table := range a.plan.appended {
		if early.writtenKeys[table.OID] == nil {
			keys := keySet{}
			early.writtenKeys[table.OID] = keys
			queueWrittenKeys(batch, a.program, keySource{table, table.Key}, 0, func(key []string) error {
				keys.add(key)
				return nil
			})
		}
	}
	if err := a.transaction.Send(ctx, batch); err != nil {
		return err
	}
	for _, statement := range a.statements {
		if err := statement.verifyOwnWrites(); err != nil {
			return err
		}
	}
	a.transaction.StopRecording()
	outcome := a.transaction.GetOutcome()
	early.footprint = analysis.Complete(outcome.AccessedTables, outcome.Writes)
	a.watchEarlyReads(since)
	early.tables, early.captureNumber = outcome.Result.Tables, a.transaction.GetCaptureNumber()
	// The verdict comes inside the fence, which then compares only its own rows.
	_ = outcome.BeforeImages.CheckOverwrites(a.request.AuthorEvidence.BeforeImages)
	for step := range a.plan.appended {
		sql, err := a.plan.program.BindQuery(step, early.captureNumber)
		if err != nil {
			return err
		}
		a.transaction.ReplaceQuery(step, sql)
	}
	if early.footprint.CallsLastval {
		return nil // The outbox's own sequence would change its result.
	}
	return a.insertEffects(ctx)
}

// watchEarlyReads replaces a.early.watch by one on the reads of a.early.footprint that no lock protects.
func (a *attempt) watchEarlyReads(since seal.Since) {
	watch := a.lander.Index.ContinueWatch(a.early.watch, selectSteps(a.early.footprint, a.plan.early).WithoutLockedReads(), since)
	a.early.closeWatch()
	a.early.watch = watch
}

func (e *earlyExecution) closeWatch() {
	if e.watch != nil {
		e.watch.Close()
	}
}

// catchUp repeats what the fence will do until that is fast, so that the fence
// has only the last milliseconds of the feed to process.
func (a *attempt) catchUp(ctx context.Context) error {
	a.guard.SetActivity("waiting for the change feed")
	for range maxCatchUpRounds {
		startedAt := time.Now()
		if err := a.waitForFeed(ctx); err != nil {
			return err
		}
		if err := a.catchUpRepairs(ctx); err != nil {
			return err
		}
		if time.Since(startedAt) < a.lander.Fences.Limits.GetStepBudget() {
			break
		}
	}
	return nil
}

// waitForFeed seals the early steps before the fence. The open transaction slows
// busy rows, so it waits no longer than it has worked.
func (a *attempt) waitForFeed(ctx context.Context) error {
	timeout := max(minFeedTimeoutFactor*a.lander.Fences.Limits.FenceTimeout, time.Since(a.startedAt))
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := a.sealEarlySteps(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return &ContentionError{Kind: ContentionLock, Detail: "the change feed lags by more than " + timeout.Round(time.Millisecond).String()}
	}
	return err
}

// sealEarlySteps waits for the feed, and returns a *ContentionError unless the
// early steps' reads are still current.
func (a *attempt) sealEarlySteps(ctx context.Context) error {
	result, err := a.early.watch.SealInSession(ctx, a.session.GetConnection())
	if err != nil {
		return err
	}
	if len(result.Conflicts) > 0 {
		return &ContentionError{Kind: ContentionConflict, Detail: "data that a slow step read changed before the fence", Conflicts: result.Conflicts}
	}
	return nil
}

// queueFencedStepsWithKeys finds the keys that the fenced statements wrote,
// before any query can misread them.
func (a *attempt) queueFencedStepsWithKeys(batch *pgx.Batch) {
	statementCount := slices.IndexFunc(a.plan.fenced, func(step execution.Step) bool { return step.Kind != execution.StepStatement })
	if statementCount < 0 {
		statementCount = len(a.plan.fenced)
	}
	if statementCount == 0 || len(a.early.writtenKeys)+len(a.repairs) == 0 {
		a.transaction.QueueSteps(batch, a.plan.fenced)
		return
	}
	a.transaction.QueueSteps(batch, a.plan.fenced[:statementCount])
	for oid, earlyKeys := range a.early.writtenKeys {
		table := a.program.Catalog.GetTable(oid)
		queueWrittenKeys(batch, a.program, keySource{table, table.Key}, a.early.captureNumber, func(key []string) error {
			// An appended query would see this row's two writes as two rows.
			if earlyKeys[joinKey(key)] != nil {
				return errRewriteFailed
			}
			return nil
		})
	}
	for _, repair := range a.repairs {
		for _, tracker := range repair.trackers {
			tracker.queueOwnWrites(batch, a.early.captureNumber)
		}
	}
	a.transaction.QueueSteps(batch, a.plan.fenced[statementCount:])
}

// validateEarlySteps runs inside the fence, after the fenced steps.
func (a *attempt) validateEarlySteps(ctx context.Context) error {
	// The plan expects, from the rehearsal, that no fenced statement writes what
	// an early query has read. Only this execution can prove it.
	outcome := a.transaction.GetOutcome()
	var written []uint32
	for oid := range outcome.Writes {
		if name := a.program.Catalog.GetTable(oid).QualifiedName; execution.CountWrites(outcome.Result.Tables, name) != execution.CountWrites(a.early.tables, name) {
			written = append(written, oid)
		}
	}
	for _, step := range a.plan.early {
		if step.Kind != execution.StepStatement && readsAnyTable(a.early.footprint, step, written, a.plan.appended[step]) {
			return errRewriteFailed
		}
	}
	return a.sealEarlySteps(ctx)
}
