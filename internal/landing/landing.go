package landing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/fence"
	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/internal/store"
	"github.com/pgland/pgland/model"
)

// Request is a proposal that is to be landed.
type Request struct {
	Lease store.Lease
	Role  string
	File  *proposal.File
	// AuthorResult and AuthorEvidence are from the rehearsal that the author saw.
	AuthorResult   model.Result
	AuthorEvidence *rehearsal.Evidence
	// AuthorRows is optional. See execution.Options.RehearsedRows.
	AuthorRows rowlog.Dictionary
	// Evidence is from the newest rehearsal.
	Evidence *rehearsal.Evidence
	// VerifyInFence, if set, is called while the gate is closed. An error ends
	// the attempt.
	VerifyInFence func(context.Context) error
	// Staged, if set, has executed some of File's steps in other transactions.
	Staged Staged
}

// Landing makes the attempts for one proposal, and adapts each to what the
// earlier ones met. It is not safe for concurrent use.
type Landing struct {
	lander  *Lander
	request Request

	program *execution.Program
	schema  *decompose.Schema
	// outdatedCatalog is a catalog that an attempt found to be outdated.
	outdatedCatalog *catalog.Catalog
	// durations has the least time that each step was seen to take.
	durations   []time.Duration
	rowLocks    []execution.RowLock
	updatedKeys []execution.UpdatedKeys

	needsGate, needsDryRun, wasTimed bool
	groupRepair                      groupRepairPolicy
	partitions                       partitionHistory
	// dryRunAt is the end of the last complete dry run.
	dryRunAt time.Time
	// budgetLevel indexes budgetFactors.
	budgetLevel int
	// overrunCount counts the fences that their deadline or the watchdog ended.
	overrunCount int
	// plainAttemptCount is the number of coming attempts that rewrite no step.
	plainAttemptCount int
	// unprovenRefusal is an error of a rewritten step. It stands if the plain
	// attempts after it all fail.
	unprovenRefusal error
	// unfencedErrorCount counts the SQL errors of attempts with early steps.
	unfencedErrorCount int
}

// budgetFactors scale the time for fenced steps. A fence that runs out of time
// moves the next attempt down, and a failure before the fence moves it up.
var budgetFactors = []float64{0.125, 0.25, 0.5, 0.75, 1, 1.5, 2, 3}

const (
	initialBudgetLevel = 4
	maxPlainAttempts   = 3
	maxUnfencedErrors  = 3
	// After maxStrictOverruns, a fence may last relaxedFenceFactor times as long.
	maxStrictOverruns  = 2
	relaxedFenceFactor = 20
)

// NewLanding prepares the landing of request.
func (l *Lander) NewLanding(request Request) *Landing {
	evidence := request.Evidence
	return &Landing{
		lander: l, request: request, durations: slices.Clone(evidence.Durations), rowLocks: evidence.RowLocks, updatedKeys: evidence.UpdatedKeys,
		needsGate: request.VerifyInFence != nil, budgetLevel: initialBudgetLevel,
	}
}

// PredictStrategy returns the strategy of a rehearsed proposal's first attempt,
// or the refusal if no strategy fits.
func PredictStrategy(program *execution.Program, evidence *rehearsal.Evidence, limits fence.Limits) (model.Strategy, *model.Refusal) {
	if total := execution.SumDurations(evidence.Durations); total > limits.TransactionTimeout {
		slowest := findSlowestStep(program, evidence.Durations)
		return "", &model.Refusal{
			Reason: model.ReasonUnsupported, Line: slowest.Line,
			Message: fmt.Sprintf("the proposal ran for %s, and a landing's transaction is limited to %s; its slowest part is in %s",
				total.Round(time.Second), limits.TransactionTimeout, slowest.Description),
			Hint: "Add an index for that statement, or split the change into several proposals.",
		}
	}
	return planner{program: program, durations: evidence.Durations, footprint: evidence.Footprint, budget: limits.GetStepBudget()}.buildPlan().getStrategy(), nil
}

func findSlowestStep(program *execution.Program, durations []time.Duration) *SlowStep {
	duration := slices.Max(durations)
	description, line := program.Describe(program.ListSteps()[slices.Index(durations, duration)])
	return &SlowStep{Description: description, Line: line, Duration: duration}
}

// Outcome is the record of one attempt.
type Outcome struct {
	Attempt  model.Attempt
	Strategy model.Strategy
	// Result is set if every step ran.
	Result *model.Result
	// HasLostEarlySteps means that customers' writes undid work before the fence.
	HasLostEarlySteps bool
	// Blocker is the transaction for which a failed attempt waited, if it is known.
	Blocker *Blocker
}

// Attempt tries once to land the proposal, and to store unsavedAttempts with its
// verdict. The error is nil if the transaction
// committed, a *model.Refusal if the proposal must be refused, a *ContentionError
// if other sessions got in the way, or store.ErrLeaseLost. After any other error
// the transaction may have committed. Another attempt is always safe, because
// only one can pass the lease check.
func (l *Landing) Attempt(ctx context.Context, unsavedAttempts ...model.Attempt) (Outcome, error) {
	session, err := l.lander.sessions.acquire(ctx, l.request.Role)
	if err != nil {
		return Outcome{}, err
	}
	defer l.lander.sessions.release(session)

	current := &attempt{Landing: l, session: session, startedAt: time.Now(), unsavedAttempts: unsavedAttempts, reusedCounts: map[string]int64{}}
	err = l.reviewError(current.run(ctx), current.plan)
	if errors.Is(err, execution.ErrSchemaChanged) {
		l.outdatedCatalog, l.program = l.program.Catalog, nil
	}
	outcome := Outcome{Strategy: current.plan.getStrategy(), Result: current.result}
	if contention, ok := errors.AsType[*ContentionError](err); ok {
		outcome.Blocker = l.lander.findBlocker(ctx, current.blockerPID)
		contention.addBlocker(outcome.Blocker)
		l.adaptToContention(contention, current)
		if outcome.Strategy == model.StrategyOptimistic {
			outcome.HasLostEarlySteps = !current.isFenced || contention.Kind == ContentionConflict
			l.partitions.recordFailure(contention, current)
			contention.SlowStep = findSlowestStep(l.program, l.durations)
		}
	}
	outcome.Attempt = current.describe(err)
	return outcome, err
}

// reviewError keeps an error from refusing the proposal while its cause may be a
// rewritten step, or a commit during the early steps.
func (l *Landing) reviewError(err error, used plan) error {
	refusal, _ := errors.AsType[*model.Refusal](err)
	_, isContention := errors.AsType[*ContentionError](err)
	switch {
	case refusal != nil && refusal.Reason == model.ReasonSQLError && l.partitions.rejectRewrites(used):
		return &ContentionError{Kind: ContentionPlan, Detail: refusal.Message + ", perhaps because it was rewritten"}
	case used.isRewritten && refusal != nil && refusal.Reason == model.ReasonSQLError:
		l.plainAttemptCount, l.unprovenRefusal = maxPlainAttempts, err
		return &ContentionError{Kind: ContentionPlan, Detail: refusal.Message}
	case used.getStrategy() == model.StrategyOptimistic && refusal != nil && refusal.Reason == model.ReasonSQLError && l.unfencedErrorCount < maxUnfencedErrors:
		l.unfencedErrorCount++
		return &ContentionError{Kind: ContentionConflict, Detail: refusal.Message + ", perhaps because of a concurrent commit"}
	case errors.Is(err, errRewriteFailed) && used.isRewritten:
		l.plainAttemptCount, l.groupRepair = maxPlainAttempts, groupRepairPolicy{isAllowed: true, isPreferred: !l.groupRepair.isPreferred}
		return &ContentionError{Kind: ContentionPlan, Detail: err.Error()}
	case errors.Is(err, errRewriteFailed):
		l.budgetLevel = max(l.budgetLevel-1, 0)
		return &ContentionError{Kind: ContentionPlan, Detail: "a statement inside the fence wrote what a slow query had read"}
	case isContention && l.plainAttemptCount > 0:
		if l.plainAttemptCount--; l.plainAttemptCount == 0 && l.unprovenRefusal != nil {
			return l.unprovenRefusal
		}
	}
	return err
}

func (l *Landing) adaptToContention(contention *ContentionError, failed *attempt) {
	isLongBlocked := failed.blockerPID != 0 && contention.Kind == ContentionTimeout
	l.groupRepair.isAllowed = l.groupRepair.isAllowed || contention.Kind == ContentionConflict
	// Steps that keep a customer waiting for too long are too slow for any fence.
	l.wasTimed = l.wasTimed || (contention.Kind == ContentionTimeout && !failed.isFenced && !isLongBlocked)
	switch {
	case contention.Kind == ContentionMissingRows:
		l.needsGate = true
	case contention.Kind == ContentionLock && failed.blockerPID == 0 && (failed.isFenced || failed.early == nil):
		l.overrunCount++ // A fence or a dry run ran out of time although nobody was in the way.
	case contention.Kind == ContentionConflict, contention.Kind == ContentionTimeout && !failed.isFenced && !isLongBlocked:
		// Only the fence protects a step from rows that keep changing.
		l.budgetLevel = min(l.budgetLevel+1, len(budgetFactors)-1)
	case contention.Kind == ContentionTimeout && failed.isFenced:
		// The steps met rows that were not locked in advance, or were slower than measured.
		l.needsDryRun = true
		l.overrunCount++
		if !isLongBlocked {
			l.budgetLevel = max(l.budgetLevel-1, 0)
		}
	}
}

// bindProgram makes l.program match the primary's schema.
func (l *Landing) bindProgram(ctx context.Context, session *guardedSession) error {
	if l.program != nil {
		return nil
	}
	evidence := l.request.Evidence
	tables, err := l.lander.getCatalog(ctx, session.GetConnection(), l.request.Role, l.outdatedCatalog, evidence.SchemaVersion)
	if err != nil {
		return err
	}
	isEvidenceCurrent, err := session.Matches(ctx, evidence.Dependencies)
	if err != nil {
		return err
	}
	if !isEvidenceCurrent {
		l.rowLocks, l.updatedKeys, l.needsGate, l.needsDryRun = nil, nil, true, true
	}
	program, err := execution.NewProgram(l.request.File, tables, l.request.AuthorEvidence.BlindWrites)
	if err != nil {
		return err
	}
	if isEvidenceCurrent {
		program.Dependencies = evidence.Dependencies
	}
	// An estimate for another program can be that of an omitted statement.
	l.program, l.durations = program, slices.Clone(evidence.Durations)
	return program.UseSmallImages(evidence.ReadableTables, l.request.AuthorResult)
}

// mustKeepOrder is true if steps may depend on each other in ways that no
// footprint shows, or if the footprint is of another schema.
func (l *Landing) mustKeepOrder() bool {
	return l.request.Evidence.Footprint.UsesSessionState || l.program.Dependencies == nil
}

func (l *Landing) newPlanner(rewrites *rewriter) planner {
	return planner{
		program: l.program, durations: l.durations, footprint: l.request.Evidence.Footprint, rowLocks: l.rowLocks, rewriter: rewrites,
		keepsOrder: l.mustKeepOrder(),
		budget:     time.Duration(float64(l.lander.Fences.Limits.GetStepBudget()) * budgetFactors[l.budgetLevel]),
	}
}
