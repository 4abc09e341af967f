package landing

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/failpoint"
	"github.com/pgland/pgland/internal/plan"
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
	// Shadow is nil unless shadow tables fit the proposal.
	Shadow *plan.Shadow
	// OpenBranch returns a current branch for a slow scan. If it is nil, all scans run on the primary.
	OpenBranch func(context.Context) (*ScanBranch, error)
	// VerifyInFence, if set, is called while the gate is closed. An error ends
	// the attempt.
	VerifyInFence func(context.Context) error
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
	lander  *Lander
	request Request

	program *execution.Program
	// outdatedCatalog is a catalog that an attempt found to be outdated.
	outdatedCatalog *catalog.Catalog
	steps           []*step
	// keepsOrder is true if the rehearsal's analysis does not hold on the primary.
	keepsOrder  bool
	rowLocks    []execution.RowLock
	updatedKeys []execution.UpdatedKeys

	plan plan.Plan
	// forcedPlan is nil except in tests.
	forcedPlan *failpoint.ForcedPlan
	// isPrepared is true from Prepare to the next attempt.
	isPrepared bool
	// preparationError is a failure of Prepare, which that attempt reports.
	preparationError error
	// observer is nil unless the plan uses views.
	observer *observer
	// begunSession, if set, has begun the next attempt's transaction to fix its now().
	begunSession *guardedSession

	load            plan.Load
	heat            *heatMap
	loadExpiresAt   time.Time
	conflictTallies map[conflictSource]conflictTally
	conflictTimes   map[tableKey]time.Time
	shadowObstacle  *model.Refusal
	needsGate       bool
	needsBranch     bool
	wasTimed        bool
	needsTrace      bool
	needsDryRun     bool
	// dryRunAt is the end of the last complete dry run.
	dryRunAt time.Time
	// unfencedErrorCount counts the SQL errors of attempts with early steps.
	unfencedErrorCount int
}

// NewLanding prepares the landing of request.
func (l *Lander) NewLanding(request Request) *Landing {
	evidence := request.Evidence
	return &Landing{
		lander: l, request: request, rowLocks: evidence.RowLocks, updatedKeys: evidence.UpdatedKeys, needsGate: request.VerifyInFence != nil,
		load: newLoad(l.Fences.Limits, len(evidence.Durations)), heat: &heatMap{}, conflictTallies: map[conflictSource]conflictTally{},
		conflictTimes: map[tableKey]time.Time{}, shadowObstacle: getShadowObstacle(evidence), forcedPlan: cmp.Or(failpoint.GetForcedPlan(), failpoint.GetTitlePlan(request.File.Title)),
	}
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
	program, err := execution.NewProgram(l.request.File, tables, l.request.AuthorEvidence.BlindWrites)
	if err != nil {
		return err
	}
	l.program = program
	l.heat = &heatMap{}
	l.loadExpiresAt = time.Time{}
	if l.keepsOrder {
		l.rowLocks = nil
		l.updatedKeys = nil
		l.needsGate = true
		l.needsDryRun = true
		l.steps = listPlainSteps(program, evidence)
	} else {
		program.Dependencies = evidence.Dependencies
		l.steps = listSteps(program, evidence)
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
	if l.forcedPlan != nil {
		l.useForcedPlan(l.forcedPlan)
		return l.plan, nil
	}
	evidence := plan.Evidence{Steps: listPlanSteps(l.steps), Shadow: l.request.Shadow}
	if l.needsTiming() {
		l.plan = plan.Build(evidence, make([]plan.Choice, len(l.steps)))
		return l.plan, nil
	}
	if plan.NeedsHeat(evidence, l.load) && time.Now().After(l.loadExpiresAt) {
		err = l.measureLoad(ctx)
		l.heat.fillLoads(l.steps, l.load.Steps)
	}
	l.plan = plan.Choose(evidence, l.load)
	return l.plan, err
}

// SetStaged tells the planner whether shadow tables exist.
func (l *Landing) SetStaged(isStaged bool) { l.load.IsStaged = isStaged }

// Prepare implements Workspace. It scans the views that the plan needs.
func (l *Landing) Prepare(ctx context.Context) (*model.Result, error) {
	_, err := l.ChoosePlan(ctx)
	if err != nil {
		return nil, err
	}
	l.isPrepared = true
	// The views' keys can change the plan, and so the views that it needs.
	for l.preparationError = nil; l.preparationError == nil && !l.keepPlannedViews(); {
		l.preparationError = l.openViews(ctx)
	}
	return nil, nil // An attempt in place refuses only inside its transaction.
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

func (l *Landing) openViews(ctx context.Context) (err error) {
	l.Close(ctx)
	scan := scanRequest{stepIndexes: l.listViewIndexes(), now: time.Now()}
	var scanDuration time.Duration
	dependsOnClock := false
	for _, index := range scan.stepIndexes {
		scanDuration += l.steps[index].ScanDuration
		dependsOnClock = dependsOnClock || l.steps[index].tree.DependsOnClock()
	}
	scan.usesBranch = l.request.OpenBranch != nil && (l.needsBranch || scanDuration > maxPrimaryScanDuration)
	if scan.usesBranch && dependsOnClock {
		scan.now, err = l.beginEarly(ctx)
	}
	if err == nil {
		l.observer, err = l.startObserver(ctx, scan)
	}
	if err == nil {
		l.loadExpiresAt = time.Time{}
		_, err = l.ChoosePlan(ctx)
	}
	return err
}

// beginEarly starts the next attempt's transaction and returns its now(), so that a scan
// need not be repeated for a later time. Until the attempt, the transaction has neither
// an ID, a snapshot nor a lock.
func (l *Landing) beginEarly(ctx context.Context) (now time.Time, err error) {
	l.begunSession, err = l.lander.sessions.acquire(ctx, l.request.Role)
	if err != nil {
		return now, err
	}
	connection := l.begunSession.GetConnection()
	_, err = connection.Exec(ctx, `BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = 0`)
	if err == nil {
		err = connection.QueryRow(ctx, `SELECT pg_catalog.to_json(pg_catalog.now())`).Scan(&now)
	}
	if err == nil {
		// A simple query drops the unnamed portal, which still holds a snapshot.
		_, err = connection.Exec(ctx, `SELECT`)
	}
	return now, err
}

func (l *Landing) closeViews() {
	if l.observer != nil {
		l.observer.stop()
		l.observer = nil
	}
}

// Close implements Workspace. A later Prepare starts again.
func (l *Landing) Close(context.Context) {
	l.closeViews()
	if l.begunSession != nil {
		l.lander.sessions.release(l.begunSession)
		l.begunSession = nil
	}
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
// if other sessions got in the way, or store.ErrLeaseLost. After any other error
// the transaction may have committed. Another attempt is always safe, because
// only one can pass the lease check.
func (l *Landing) Attempt(ctx context.Context, unsavedAttempts ...model.Attempt) (outcome Outcome, err error) {
	if l.request.Staged != nil {
		err = l.bindProgram(ctx)
	} else if !l.isPrepared {
		_, err = l.Prepare(ctx)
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
	if err == nil {
		err = current.run(ctx)
	}
	err = l.reviewError(err)
	outcome = Outcome{Strategy: l.getStrategy(), Result: current.result}
	contention, isContention := errors.AsType[*ContentionError](err)
	if isContention {
		outcome.Blocker = l.lander.findBlocker(ctx, current.blockerPID)
		contention.addBlocker(outcome.Blocker)
	}
	// A long transaction in the way says nothing about the plan.
	if isContention && outcome.Blocker == nil {
		l.recordFailedTry(contention, current)
	}
	if !isContention || l.getTracker().hasFailed() {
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
	isCurrent, err := session.Matches(ctx, l.request.Evidence.Dependencies)
	if err != nil || isCurrent || l.keepsOrder {
		return err
	}
	l.keepsOrder = true
	l.program = nil
	if l.request.Staged != nil {
		return l.bindProgram(ctx)
	}
	_, err = l.Prepare(ctx)
	l.isPrepared = false
	return err
}

func (l *Landing) getStrategy() model.Strategy {
	if l.request.Staged != nil {
		return model.StrategyShadow
	}
	return l.plan.GetStrategyInPlace()
}
