package landing

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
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
	// OldestRunningXID is that of execution.Program.
	OldestRunningXID string
	// TestRemoval is optional. Without it, the overwrite rule refuses each insert for which it has no list of rows.
	TestRemoval overwrite.RemovalTest
	// AuthorRows is optional. See execution.Options.RehearsedRows.
	AuthorRows rowlog.Dictionary
	// Evidence is from the newest rehearsal.
	Evidence *rehearsal.Evidence
	// IsSchemaUnchanged says that no DDL had affected the objects of Evidence just before the landing.
	IsSchemaUnchanged bool
	// ReportedStrategy is that of the newest rehearsal's report.
	ReportedStrategy model.Strategy
	// Shadow is nil unless shadow tables fit the proposal.
	Shadow *plan.Shadow
	// OpenBranch returns a current branch for a slow scan or a verification. If it is nil,
	// all scans run on the primary, and only the rehearsal's schedules are used.
	OpenBranch func(context.Context) (*ScanBranch, error)
	// ViewMaintainer, if set, has the views that the newest rehearsal scanned.
	ViewMaintainer *ViewMaintainer
	// VerifyDefinitions, if set, is called in each attempt's session after its catalog is bound. An error ends the attempt.
	VerifyDefinitions func(context.Context, catalog.Querier) error
	// CheckNotificationPolicy, if set, returns a *model.Refusal if the proposal may not send notifications.
	CheckNotificationPolicy func(context.Context) error
	// VerifyInFence, if set, is called while the gate is closed. An error ends
	// the attempt.
	VerifyInFence func(context.Context) error
	// VerifyBeforeCommit is VerifyInFence for a test that needs no closed gate. It follows the last step, in the attempt's transaction.
	VerifyBeforeCommit func(context.Context, catalog.Querier) error
	// IsolatedSequences is [execution.Options.IsolatedSequences] for each attempt and dry run in place.
	IsolatedSequences execution.SequencePositions
	// Staged, if set, has executed some of File's steps in other transactions.
	Staged Staged
}

// Workspace is where a proposal's attempts write: in place, or on shadow tables.
type Workspace interface {
	// Prepare does the work that precedes an attempt and delays no other proposal. The
	// result, which may be nil, belongs to a refusal.
	Prepare(ctx context.Context) (*model.Result, error)
	// Attempt is like [Landing.Attempt].
	Attempt(ctx context.Context, unsavedAttempts ...model.Attempt) (Outcome, error)
	// Close discards what Prepare has built.
	Close(ctx context.Context)
}

// Landing plans one proposal, and is its Workspace in place. It is not safe for concurrent use.
type Landing struct {
	*planner
	lander  *Lander
	request Request
	// otherForm is set by ChooseForm.
	otherForm *Landing

	// outdatedCatalog is a catalog that an attempt found to be outdated.
	outdatedCatalog *catalog.Catalog
	// keepsOrder is true if the rehearsal's analysis does not hold on the primary.
	keepsOrder  bool
	rowLocks    []execution.RowLock
	updatedKeys []execution.UpdatedKeys
	// shadowFailedAt is the time of the last failed attempt on the current shadow tables, or zero.
	shadowFailedAt time.Time

	// isPrepared is true from Prepare to the next attempt.
	isPrepared bool
	// preparationError is a failure of Prepare, which that attempt reports.
	preparationError error
	// observer is nil unless the plan uses views.
	observer *observer
	// begunSession, if set, has begun the next attempt's transaction to fix its now().
	begunSession *guardedSession

	loadExpiresAt time.Time
	// conflictTallies is by the field of load that it estimates.
	conflictTallies map[*float64]conflictTally
	barrierPolicy   barrierPolicy
	needsGate       bool
	needsBranch     bool
	wasTimed        bool
	needsTrace      bool
	needsDryRun     bool
	// unexpectedTables has the tables of unarmed writers that an attempt has accessed.
	unexpectedTables []uint32
	// hasContention is true once other sessions have ended an attempt.
	hasContention bool
	// hasLoginWrite is true after errLoginWrite. All scans then run on the primary.
	hasLoginWrite bool
	// earlyLockDuration is the time from the first row lock to the fence, in the last try that reached it.
	earlyLockDuration time.Duration
	// dryRunAt is the end of the last complete dry run.
	dryRunAt time.Time
	// unfencedErrorCount counts the SQL errors of attempts with early steps.
	unfencedErrorCount int
	staleCopies        staleCopies
	sequenceBudget     sequenceBudget
}

// NewLanding prepares the landing of request.
func (l *Lander) NewLanding(request Request) *Landing {
	evidence := request.Evidence
	created := &Landing{
		planner: newPlanner(request.File, evidence, request.Shadow, l.Fences.Limits), lander: l, request: request,
		rowLocks: evidence.RowLocks, updatedKeys: evidence.UpdatedKeys, needsGate: request.VerifyInFence != nil,
		conflictTallies: map[*float64]conflictTally{},
	}
	created.load.ReportedStrategy = request.ReportedStrategy
	if request.OpenBranch == nil {
		created.load.CanVerify = l.skipsVerification
	} else {
		created.load.VerificationDuration = estimateVerification(evidence)
	}
	return created
}

// bindProgram makes l.program and l.steps match the primary's schema.
func (l *Landing) bindProgram(ctx context.Context) error {
	if l.program != nil {
		return nil
	}
	evidence := l.request.Evidence
	tables, err := l.lander.getCatalog(ctx, l.request.Role, l.outdatedCatalog, evidence)
	if err != nil {
		return err
	}
	err = l.verifyNotifications(ctx, tables)
	if err != nil {
		return err
	}
	overwrites, err := l.getOverwriteAnalysis(ctx, tables)
	if err != nil {
		return err
	}
	program, err := execution.NewProgram(l.request.File, tables)
	if err != nil {
		return err
	}
	err = program.Overwrites.Prepare(ctx, l.lander.Pool, overwrites, l.request.AuthorEvidence.Baseline)
	if err != nil {
		return err
	}
	program.OldestRunningXID = l.request.OldestRunningXID
	program.SetvalMode = evidence.SetvalMode
	program.AddsRowLocks = !evidence.Footprint.ReadsRowLocks()
	program.SetQueue(evidence.Queue)
	l.program = program
	l.ages = &rowAgeMap{}
	l.loadExpiresAt = time.Time{}
	if l.keepsOrder || evidence.Footprint.ReadsRowLocks() {
		l.rowLocks = nil
		l.updatedKeys = nil
		l.needsGate = true
		l.needsDryRun = true
		l.steps = listPlainSteps(program, evidence)
		l.verified = nil
	} else {
		program.Dependencies = evidence.Dependencies
		l.setProgram(program)
	}
	return program.UseSmallImages(evidence.ReadableTables, l.request.AuthorResult)
}

// ChoosePlan returns the best plan for what is known now.
func (l *Landing) ChoosePlan(ctx context.Context) (plan.Plan, error) {
	err := l.bindProgram(ctx)
	if err != nil {
		return plan.Plan{}, err
	}
	l.load.IsUncontended = l.load.OverrunCount == 0 && l.request.Evidence.Footprint.IsKeyed && !isCharged(l.planLocks(l.rowLocks, false))
	l.load.CatchUpDuration = l.getTracker().estimateCatchUp()
	switch {
	case l.forcedPlan != nil:
		l.useForcedLoad()
	case l.needsTiming():
		l.plan = plan.Build(l.getPlanEvidence(), make([]plan.Choice, len(l.steps)))
		return l.plan, nil
	case plan.NeedsRowAges(l.getPlanEvidence(), l.load) && time.Now().After(l.loadExpiresAt):
		err = l.measureLoad(ctx)
		l.ages.fillLoads(l.steps, l.load.Steps)
	}
	l.updatePlan()
	return l.plan, err
}

// IsEvidenceOutdated reports whether an attempt has found that the rehearsal's analysis no longer holds. Every plan then runs the file as written.
func (l *Landing) IsEvidenceOutdated() bool { return l.keepsOrder }

// SetStaged tells the planner whether shadow tables exist.
func (l *Landing) SetStaged(isStaged bool) {
	l.load.IsStaged = isStaged
	if !isStaged {
		l.shadowFailedAt = time.Time{}
	}
}

// Prepare implements Workspace. It verifies the plan, and scans the views that it needs.
func (l *Landing) Prepare(ctx context.Context) (*model.Result, error) {
	_, err := l.ChoosePlan(ctx)
	if err == nil {
		err = l.checkCaptureSpace(ctx)
	}
	if err != nil {
		return nil, err
	}
	l.isPrepared = true
	startedAt := time.Now()
	l.preparationError = l.preparePlan(ctx)
	l.load.SpentDuration += time.Since(startedAt)
	return nil, nil // Otherwise an attempt in place refuses only inside its transaction.
}

func (l *Landing) mayCommit() bool { return l.plan.IsVerified || l.lander.skipsVerification }

// preparePlan returns once the plan is verified and has its views. Both can change the plan.
func (l *Landing) preparePlan(ctx context.Context) (err error) {
	for err == nil {
		switch {
		case !l.mayCommit():
			err = l.verifyOnBranch(ctx)
		case !l.keepPlannedViews():
			err = l.openViews(ctx)
		default:
			return nil
		}
	}
	return err
}

func (l *Landing) listViewIndexes() []int {
	return slices.DeleteFunc(listIndexes(len(l.steps)), func(index int) bool { return !l.plan.Steps[index].UsesView })
}

// getTracker returns an empty tracker if the plan uses no view.
func (l *Landing) getTracker() *tracker {
	if l.observer == nil {
		return newTracker()
	}
	return l.observer.tracker
}

// keepPlannedViews drops the views that the plan does not use, and reports whether it has all others.
func (l *Landing) keepPlannedViews() bool {
	indexes := l.listViewIndexes()
	if len(indexes) == 0 {
		l.closeViews()
		return true
	}
	views := l.getTracker()
	views.mutex.Lock()
	defer views.mutex.Unlock()
	for index := range views.views {
		if !slices.Contains(indexes, index) {
			views.removeView(index)
		}
	}
	// The next attempt reports an error of the tracker.
	return views.err != nil || len(views.views) == len(indexes)
}

// Outcome is the record of one attempt.
type Outcome struct {
	Attempt  model.Attempt
	Strategy model.Strategy
	// Result is set if every step ran.
	Result *model.Result
	// Blocker is the transaction for which a failed attempt waited, if it is known.
	Blocker *Blocker
}

// Attempt runs one transaction that tries to land the proposal, and to store
// unsavedAttempts with its verdict. The error is nil if the transaction
// committed, a *model.Refusal if the proposal must be refused, a *ContentionError
// if other sessions got in the way, [ErrUnarmedWriter], or store.ErrLeaseLost. After any other error
// the transaction may have committed. Another attempt is always safe, because
// only one can pass the lease check.
func (l *Landing) Attempt(ctx context.Context, unsavedAttempts ...model.Attempt) (outcome Outcome, err error) {
	if l.request.Staged != nil {
		err = l.bindProgram(ctx)
	} else if !l.isPrepared {
		_, err = l.Prepare(ctx)
	}
	if err == nil && l.preparationError == nil {
		var releaseGate func()
		releaseGate, err = l.armGate(ctx)
		defer releaseGate()
	}
	if err == nil && l.begunSession == nil {
		l.begunSession, err = l.lander.sessions.acquire(ctx, l.request.Role)
	}
	if err != nil {
		return Outcome{}, err
	}
	current := &attempt{Landing: l, session: l.begunSession, startedAt: time.Now(), unsavedAttempts: unsavedAttempts, tryState: newTryState()}
	l.begunSession = nil
	l.isPrepared = false
	defer l.lander.sessions.release(current.session)
	err = l.verifyEvidence(ctx, current.session)
	if err == nil {
		err = l.preparationError
	}
	if err == nil && l.request.VerifyDefinitions != nil {
		err = l.request.VerifyDefinitions(ctx, current.session.GetConnection())
	}
	if err == nil {
		err = l.runWithSpaceLimit(ctx, current.run)
		l.endSequenceUse(ctx, err)
	}
	err = l.reviewError(current.reviewOverwrite(err), current.barrier != nil || len(current.ungatedWrites) > 0)
	outcome = Outcome{Strategy: l.getStrategy(), Result: current.result}
	contention, isContention := errors.AsType[*ContentionError](err)
	if isContention {
		outcome.Blocker = l.lander.findBlocker(ctx, current.blockerPID)
		contention.addBlocker(outcome.Blocker)
		l.hasContention = true
		l.barrierPolicy.recordFailure(current.barrier != nil)
	}
	// A long transaction in the way says nothing about the plan.
	if isContention && outcome.Blocker == nil {
		l.recordFailedTry(contention, current)
		l.load.SpentDuration += time.Since(current.startedAt)
	}
	if !isContention || l.getTracker().isExpired() {
		l.closeViews()
	}
	if errors.Is(err, execution.ErrSchemaChanged) && l.program != nil {
		l.outdatedCatalog = l.program.Catalog
		l.program = nil
	}
	outcome.Attempt = current.describe(err)
	return outcome, err
}

// verifyEvidence plans again, without any rewrite, if the proposal's SQL no longer means
// in session what it meant in the rehearsal.
func (l *Landing) verifyEvidence(ctx context.Context, session *guardedSession) error {
	if l.expectsCurrentEvidence() {
		l.request.IsSchemaUnchanged = false
		return nil
	}
	isCurrent, err := session.Matches(ctx, l.request.Evidence.Dependencies)
	if err != nil || isCurrent || l.keepsOrder {
		return err
	}
	l.keepsOrder = true
	if l.program != nil {
		l.outdatedCatalog = l.program.Catalog
	}
	l.program = nil
	if l.evidence.Queue != nil {
		return execution.ErrSchemaChanged
	}
	if l.request.Staged != nil {
		return l.bindProgram(ctx)
	}
	_, err = l.Prepare(ctx)
	l.isPrepared = false
	return err
}

// expectsCurrentEvidence reports whether the first attempt can leave the comparison to the setup of its
// transaction, which repeats it. A difference then costs one attempt.
func (l *Landing) expectsCurrentEvidence() bool {
	return l.request.IsSchemaUnchanged && l.getStrategy() == model.StrategyDirect && l.preparationError == nil && l.request.VerifyDefinitions == nil &&
		l.program.Catalog.SettingsDigest == l.request.Evidence.Dependencies.SettingsDigest
}

func (l *Landing) getStrategy() model.Strategy {
	if l.request.Staged != nil {
		return model.StrategyShadow
	}
	return l.plan.GetStrategyInPlace()
}
