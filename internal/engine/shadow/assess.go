package shadow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/execution"
	landingplan "github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

const (
	// setupDuration and the times for each row estimate a shadow landing. journal/rehearsal-cost.md has the measurements.
	setupDuration         = 1500 * time.Millisecond
	copyRowDuration       = 4 * time.Microsecond
	stageWriteDuration    = 4 * time.Microsecond
	inPlaceInsertDuration = 30 * time.Microsecond
	// maxRowWriteDuration is more than a rehearsal takes to write a row.
	maxRowWriteDuration = 100 * time.Microsecond
	// maxComparedRowRatio is the number of copied rows for each written row up to which the rehearsal compares.
	maxComparedRowRatio = 4
	// maxReadTableCount bounds the time of planning, which grows faster than the number of foreign keys.
	maxReadTableCount = 300
	// minBatchTimeout is the least time that one statement may take on one batch.
	minBatchTimeout = 5 * time.Second
	// One batch can have all slow rows of a short change. Up to maxWholeChangeTimeout, it may take twice the rehearsal's time.
	maxWholeChangeTimeout = 30 * time.Second
	// selectNowSQL returns the transaction's time in a form that no setting affects.
	selectNowSQL = `SELECT pg_catalog.to_json(pg_catalog.now())`
)

// EstimateLanding describes a shadow landing for the planner. It returns nil if assessment is nil, or if the strategy does not fit.
func EstimateLanding(assessment *rehearsal.ShadowAssessment, config Config) *landingplan.Shadow {
	if assessment == nil || assessment.Restriction != nil || !config.IsEnabled {
		return nil
	}
	duration := setupDuration + time.Duration(assessment.CopiedRowCount)*copyRowDuration +
		time.Duration(assessment.WrittenRowCount)*stageWriteDuration + time.Duration(assessment.InPlaceRowCount)*inPlaceInsertDuration
	return &landingplan.Shadow{Duration: duration, SetupDuration: setupDuration, MinDuration: config.MinDuration.Duration(), WrittenRowCount: assessment.WrittenRowCount}
}

// IsSmallChange reports whether rehearsed has fast statements that write few rows each. The last repair of a shadow
// landing runs every statement in the fence, so it would be no shorter. Its plan takes about 50 ms for each statement.
func IsSmallChange(rehearsed *rehearsal.Rehearsal) bool {
	const minLongFileSteps, maxStepDuration, maxStepWrites = 40, 5 * time.Millisecond, 10
	durations := rehearsed.Evidence.Durations
	isLongAndFast := len(durations) >= minLongFileSteps && execution.SumDurations(durations) <= time.Duration(len(durations))*maxStepDuration
	return (isLongAndFast || rehearsed.Evidence.Footprint.IsKeyed) && rehearsed.Result.CountWrites() <= int64(len(durations))*maxStepWrites
}

// Assessor decides on a branch whether the strategy fits a rehearsal.
type Assessor struct {
	Config Config
	// Connect opens a further runner session on the branch.
	Connect func(context.Context) (*execution.Session, error)
	// MustCompare forbids leaving the comparison to the landing, which is otherwise done
	// if the rehearsal took less than Config.MinDuration, or much less than staging would.
	MustCompare bool

	// early is nil unless StartStaging was called.
	early *earlyStaging
}

func (a Assessor) newTrial() *job {
	return &job{stager: &Stager{}, workers: make([]*execution.Session, min(a.Config.WorkerCount, maxBranchWorkers))}
}

// Assess makes a plan, and compares its result with that of the rehearsal. whole is in the
// rehearsal's transaction, after its steps. No other transaction may write on the branch.
func (a Assessor) Assess(ctx context.Context, whole *execution.Session, rehearsed *rehearsal.Rehearsal) (*rehearsal.ShadowAssessment, error) {
	defer a.early.stop()
	assessment := &rehearsal.ShadowAssessment{}
	for _, counts := range rehearsed.Result.Tables {
		assessment.WrittenRowCount += counts.Inserted + counts.Updated + counts.Deleted
		assessment.WrittenTables = append(assessment.WrittenTables, counts.Table)
	}
	err := a.completeAssessment(ctx, whole, rehearsed, assessment)
	refusal, isRefusal := errors.AsType[*model.Refusal](err)
	code := sqlstate.GetCode(err)
	switch {
	case err == nil:
		return assessment, nil
	case isRefusal && refusal.Reason == model.ReasonUnsupported:
		return &rehearsal.ShadowAssessment{Restriction: refusal}, nil
	case ctx.Err() == nil && (isRefusal || (code != "" && code != pgerrcode.AdminShutdown)):
		declination := newDeclination("that fails: %v", err)
		if code == pgerrcode.QueryCanceled {
			declination.SQLState = code
		}
		return &rehearsal.ShadowAssessment{Restriction: declination}, nil
	}
	return nil, err
}

func (a Assessor) completeAssessment(ctx context.Context, whole *execution.Session, rehearsed *rehearsal.Rehearsal, assessment *rehearsal.ShadowAssessment) (err error) {
	// Planning takes any SQL and shares no state, so its defect must only decline this proposal.
	defer func() {
		defect := recover()
		if defect != nil {
			err = newDeclination("that fails, which is a defect of pgland: %v", defect)
		}
	}()
	if rehearsed.Program.SetvalMode != analyzer.SetvalForbidden || len(rehearsed.Result.Objects) > 0 {
		return newDeclination("the proposal creates a table, refreshes a view or can call setval")
	}
	if len(rehearsed.ReadTables) > maxReadTableCount {
		return newDeclination("it reads %d tables, and the limit is %d", len(rehearsed.ReadTables), maxReadTableCount)
	}
	err = checkExplicitLocks(rehearsed)
	if err != nil {
		return err
	}
	var now time.Time
	// whole is idle for as long as the other sessions work.
	err = whole.GetConnection().QueryRow(ctx, selectNowSQL+`, pg_catalog.set_config('idle_in_transaction_session_timeout', '0', true)`).Scan(&now, nil)
	if err != nil {
		return err
	}
	rehearsedDuration := execution.SumDurations(rehearsed.Evidence.Durations)
	connect := func(ctx context.Context) (*execution.Session, error) {
		return a.connectWithTimeout(ctx, max(minBatchTimeout, rehearsedDuration/2, min(2*rehearsedDuration, maxWholeChangeTimeout)))
	}
	trial := a.newTrial()
	defer trial.closeWorkers()
	trial.workers[0], err = connect(ctx)
	if err != nil {
		return err
	}
	expected := expectation{Evidence: &rehearsed.Evidence, writes: rehearsed.Result.Tables, accessedOIDs: rehearsed.Evidence.AccessedTables}
	trial.plan, err = newPlan(ctx, trial.workers[0].GetConnection(), rehearsed.Program, expected, now, a.Config)
	if err != nil {
		return err
	}
	trial.bindScripts()
	// The sizes of the branch's tables include the row versions that the rehearsal has added.
	assessment.CopiedRowCount = trial.countCopiedRows()
	for _, t := range trial.tables {
		writes := expected.getWrites(t.Table)
		if t.isInPlace {
			assessment.InPlaceRowCount += writes.Inserted
		} else if t.unit != nil {
			assessment.CopiedRowCount -= min(writes.Inserted+writes.Updated, t.countRows()/2)
		}
	}
	for _, read := range trial.listLiveLookups() {
		if read.isTotal {
			assessment.UnlinkedTables = addDistinct(assessment.UnlinkedTables, read.root.QualifiedName)
		}
	}
	// A slow search for few rows lands in place.
	writeDuration := min(rehearsedDuration, time.Duration(assessment.WrittenRowCount)*maxRowWriteDuration)
	estimate := EstimateLanding(assessment, a.Config)
	isLikelyPlan := estimate != nil && estimate.IsCheaper(estimate.Duration, writeDuration)
	// A landing that compares executes the file again. That is the faster way while the comparison mostly reads unchanged rows.
	isMostlyUnchanged := assessment.CopiedRowCount > maxComparedRowRatio*assessment.WrittenRowCount
	assessment.IsCompared = a.MustCompare || (isLikelyPlan && (!isMostlyUnchanged || writeDuration >= estimate.Duration))
	if !assessment.IsCompared {
		return nil
	}
	return trial.compareWithRehearsal(ctx, connect, whole.GetConnection(), rehearsed, a.early)
}

// connectWithTimeout limits each statement to timeout. One that is as slow for a batch
// as for all rows, such as a scan of another table, thereby becomes a restriction.
func (a Assessor) connectWithTimeout(ctx context.Context, timeout time.Duration) (*execution.Session, error) {
	loginContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	session, err := a.Connect(loginContext)
	if err != nil && loginContext.Err() != nil && ctx.Err() == nil {
		// See pgland.protect_runner_identity.
		return nil, newDeclination("a second login exceeded %s, as it does if the file has dynamic SQL and a view or policy can use the role's name", timeout)
	}
	if err != nil {
		return nil, err
	}
	_, err = session.GetConnection().Exec(ctx, fmt.Sprintf(`SET statement_timeout = %d`, timeout.Milliseconds()))
	return session, err
}

// RehearseAndCompare rehearses file in session, and returns its refusal, or the restriction that a comparison finds.
func (a Assessor) RehearseAndCompare(ctx context.Context, session *execution.Session, file *proposal.File, validateEffect func(model.Effect) error) error {
	a.MustCompare = true
	tables, err := catalog.Load(ctx, session.GetConnection())
	if err != nil {
		return err
	}
	compare := func(rehearsed *rehearsal.Rehearsal) error {
		if rehearsed.FailedCheck != nil {
			index := slices.IndexFunc(rehearsed.Result.Checks, func(check model.CheckResult) bool { return !check.Passed })
			if index < 0 {
				return rehearsed.FailedCheck
			}
			return &failedCheckError{rehearsed.FailedCheck, rehearsed.Result.Checks[index]}
		}
		assessment, err := a.Assess(ctx, session, rehearsed)
		if err == nil && assessment.Restriction != nil {
			return assessment.Restriction
		}
		return err
	}
	_, err = rehearsal.RunWithCatalog(ctx, session, tables, file, rehearsal.Hooks{
		ValidateEffect: validateEffect, Inspectors: []func(*rehearsal.Rehearsal) error{compare}, StartBesideFile: a.StartStaging, IsUnplanned: true,
	})
	return err
}
