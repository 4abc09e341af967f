package landing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/failpoint"
	"github.com/pgland/pgland/internal/fence"
	"github.com/pgland/pgland/internal/plan"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/internal/relational"
	"github.com/pgland/pgland/internal/repair"
	"github.com/pgland/pgland/model"
)

const (
	// maxAnalyzedSteps is the number of a file's slowest steps that can be rewritten.
	maxAnalyzedSteps = 40
	// maxDividedWrites is the size up to which the rehearsal lists every written key.
	maxDividedWrites = 100_000
	// maxReplayedWrites bounds the memory of a comparison.
	maxReplayedWrites = 1_000_000
	// maxRepeatedSearch is the time of a search above which only its view is verified.
	maxRepeatedSearch = time.Second
	// A rewritten statement may take minRewriteTimeout plus maxRewriteSlowdown times the slowest step.
	minRewriteTimeout  = 2 * time.Second
	maxRewriteSlowdown = 4
	// sampleKeyCount is about the number of each table's keys that a verification runs
	// in each of the later phases.
	sampleKeyCount = 3
)

const settingsObstacle = "the file can change a setting or the meaning of a name"

// form is one way to rewrite every step that allows it.
type form int

const (
	// formFencedViews restricts each step to its view's keys.
	formFencedViews form = iota
	// formEarlyViews also divides the statements, and compares them with their views.
	formEarlyViews
	// formParts divides steps without views.
	formParts
)

// assessor finds the rewrites of one rehearsal that give the result of the file as written.
type assessor struct {
	*rehearsal.Replay
	program  *execution.Program
	evidence *rehearsal.Evidence
	expected *digest
	// maxFencedDuration exceeds the time of any statement that a plan runs in the fence.
	maxFencedDuration time.Duration
	// views has the scanned views, by the index of the step.
	views map[int]*repair.View
	// verified is the last executor that gave the expected result.
	verified *executor
	// generatedColumns has the columns that are known to have generated values.
	generatedColumns map[digestColumn]bool
}

// Assess sets rehearsed.Evidence.Rewrites. replay must be at the end of an execution of
// the file as written. Assess repeats the file with every step rewritten and reordered as
// far as a landing may, once for each form, and keeps the forms that gave
// the same rows, check outcomes and effects.
func Assess(ctx context.Context, rehearsed *rehearsal.Rehearsal, replay *rehearsal.Replay, limits fence.Limits) error {
	a := &assessor{Replay: replay, program: rehearsed.Program, evidence: &rehearsed.Evidence, views: map[int]*repair.View{}, generatedColumns: map[digestColumn]bool{}}
	a.maxFencedDuration = 2 * max(limits.FenceTimeout, fence.DefaultTimeout)
	indexes := listCandidates(rehearsed, limits)
	if len(indexes) == 0 {
		return nil
	}
	var err error
	a.expected, err = computeDigest(ctx, a.Transaction, a.program.Catalog)
	if err == nil {
		err = a.analyzeSteps(ctx, indexes)
	}
	if err == nil {
		err = a.scanViews(ctx)
	}
	for _, current := range []form{formEarlyViews, formFencedViews, formParts} {
		if err == nil {
			err = a.verifyForm(ctx, current)
		}
	}
	for index, rewrite := range a.evidence.Rewrites {
		if !rewrite.HasView && !rewrite.HasParts {
			a.evidence.Rewrites[index].Analysis = nil
		}
	}
	return err
}

// listCandidates returns the indexes of the steps that are worth rewriting.
func listCandidates(rehearsed *rehearsal.Rehearsal, limits fence.Limits) []int {
	durations := rehearsed.Evidence.Durations
	var writeCount int64
	for _, table := range rehearsed.Result.Tables {
		writeCount += table.Inserted + table.Updated + table.Deleted
	}
	isFast := execution.SumDurations(durations) <= limits.GetStepBudget() && failpoint.GetForcedPlan() == nil
	if isFast || writeCount > maxReplayedWrites {
		return nil
	}
	indexes := listIndexes(len(durations))
	if writeCount > maxDividedWrites {
		fitsShadow := rehearsed.Evidence.Shadow != nil && rehearsed.Evidence.Shadow.Obstacle == nil
		indexes = slices.DeleteFunc(indexes[len(rehearsed.Program.File.Statements):], func(index int) bool { return fitsShadow || durations[index] <= limits.GetStepBudget() })
	}
	slices.SortStableFunc(indexes, func(left, right int) int { return cmp.Compare(durations[right], durations[left]) })
	return indexes[:min(len(indexes), maxAnalyzedSteps)]
}

// analyzeSteps binds each step at indexes, with the temporary tables that precede it.
func (a *assessor) analyzeSteps(ctx context.Context, indexes []int) error {
	a.evidence.Rewrites = make([]rehearsal.Rewrite, len(a.evidence.Durations))
	err := a.Rewind(ctx)
	lastIndex := slices.Max(indexes)
	for index, id := range a.program.ListSteps()[:lastIndex+1] {
		rewrite := &a.evidence.Rewrites[index]
		switch {
		case a.evidence.Footprint.ChangesMeaning && id.Kind == execution.StepStatement:
			rewrite.Obstacle = settingsObstacle
		case err == nil && slices.Contains(indexes, index):
			err = a.analyzeStep(ctx, id, rewrite)
		}
		if err == nil && a.evidence.Footprint.UsesSessionState && id.Kind == execution.StepStatement && index < lastIndex {
			batch := &pgx.Batch{}
			a.Transaction.QueueParts(batch, []execution.Part{{Step: id}}, false)
			err = a.Transaction.Send(ctx, batch)
		}
	}
	_, isRefusal := errors.AsType[*model.Refusal](err)
	if isRefusal {
		clear(a.evidence.Rewrites) // The file cannot be repeated.
		return nil
	}
	return err
}

func (a *assessor) analyzeStep(ctx context.Context, id execution.Step, rewrite *rehearsal.Rewrite) (err error) {
	connection := a.Session.GetConnection()
	switch id.Kind {
	case execution.StepStatement:
		rewrite.Analysis, err = relational.Analyze(ctx, connection, a.program.File.Statements[id.Index].SQL)
	case execution.StepCheck:
		rewrite.Analysis, err = relational.AnalyzeCheck(ctx, connection, a.program.GetQuery(id).SQL)
	case execution.StepEffect:
		rewrite.Analysis, err = relational.Analyze(ctx, connection, a.program.GetQuery(id).SQL)
	}
	_, isUnsupported := errors.AsType[*relational.UnsupportedError](err)
	switch {
	case isUnsupported || isStatementError(err):
		rewrite.Obstacle = err.Error()
	case err != nil:
		return err
	case a.evidence.Footprint.ChangesMeaning && (!a.program.Catalog.HasStandardSettings || !ignoresCustomSettings(rewrite.Analysis)):
		rewrite.Analysis = nil
		rewrite.Obstacle = settingsObstacle
	case id.Kind == execution.StepStatement && isInert(rewrite.Analysis):
		rewrite.IsInert = true
	default:
		rewrite.HasView = true
	}
	return nil
}

// isStatementError reports whether err ended only a statement, which includes its timeout.
func isStatementError(err error) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return errors.Is(err, relational.ErrTooManyRows) || (isServerError && serverError.SeverityUnlocalized == "ERROR")
}

// rewindWithTimeout precedes rewritten SQL, for which PostgreSQL can choose a far worse plan.
func (a *assessor) rewindWithTimeout(ctx context.Context) error {
	err := a.Rewind(ctx)
	if err != nil {
		return err
	}
	timeout := minRewriteTimeout + maxRewriteSlowdown*slices.Max(a.evidence.Durations)
	_, err = a.Session.GetConnection().Exec(ctx, fmt.Sprintf(`SET LOCAL statement_timeout = %d`, timeout.Milliseconds()))
	return err
}

func (a *assessor) scanViews(ctx context.Context) error {
	for index, current := range listSteps(a.program, a.evidence) {
		if !current.CanRepair {
			continue
		}
		view := repair.NewView(current.tree, a.Transaction.StartedAt)
		err := a.rewindWithTimeout(ctx)
		startedAt := time.Now()
		if err == nil {
			err = view.Scan(ctx, repair.NewSessionReader(a.Session.GetConnection()))
		}
		switch {
		case isStatementError(err):
			a.rejectForm(index, true, err.Error())
		case err != nil:
			return err
		default:
			a.views[index] = view
			a.evidence.Rewrites[index].ScanDuration = time.Since(startedAt)
		}
	}
	return nil
}

func (a *assessor) rejectForm(index int, isView bool, obstacle string) {
	rewrite := &a.evidence.Rewrites[index]
	rewrite.Obstacle = obstacle
	if isView {
		rewrite.HasView = false
	} else {
		rewrite.HasParts = false
	}
}

// buildExecutor returns an executor for selected, and lists the steps that have that form.
func (a *assessor) buildExecutor(selected form) (*executor, []int) {
	withViews := selected != formParts
	steps := listSteps(a.program, a.evidence)
	views := newTracker()
	choices := make([]plan.Choice, len(steps))
	for index, current := range steps {
		usesView := current.CanRepair && (withViews || !current.rewrite.HasParts)
		choices[index] = plan.Choice{UsesView: usesView, IsEarly: current.CanDivide, IsLive: current.CanDivide}
		if usesView {
			choices[index].IsEarly = current.CanRestrictEarly && (selected != formFencedViews || current.KeyedDuration > a.maxFencedDuration)
		}
	}
	schedule := plan.Build(plan.Evidence{Steps: listPlanSteps(steps)}, choices)
	e := &executor{
		steps: steps, schedule: &schedule, program: a.program, connection: a.Session.GetConnection(), transaction: a.Transaction,
		tracker: views, progress: newProgress(), guardsSession: a.evidence.Footprint.ChangesMeaning,
	}
	for _, index := range e.listStepIndexes(usesView) {
		views.views[index] = a.views[index].Clone()
	}
	e.heat = newHeatMap(steps, a.program.Catalog, a.evidence.UpdatedKeys, views.views)
	e.heat.assignSampleLevels()
	return e, e.listStepIndexes(func(_ *step, placement plan.Placement) bool {
		return placement.UsesView == withViews && (withViews || placement.IsDivided())
	})
}

// verifyForm leaves HasView, or for formParts HasParts, true only for verified steps.
func (a *assessor) verifyForm(ctx context.Context, selected form) error {
	isView := selected != formParts
	rewrites := a.evidence.Rewrites
	for index, rewrite := range rewrites {
		hasLongSearch := rewrite.HasView && a.evidence.Durations[index] > 2*rewrite.KeyedDuration+maxRepeatedSearch
		rewrites[index].HasParts = !isView && rewrite.Analysis != nil && !rewrite.IsInert && !hasLongSearch && !a.evidence.Footprint.ChangesMeaning
	}
	for {
		e, indexes := a.buildExecutor(selected)
		if len(indexes) == 0 {
			a.recordVerifiedSteps(e, nil, selected)
			return nil
		}
		if selected == formFencedViews && slices.Equal(e.schedule.Steps, a.verified.schedule.Steps) {
			a.recordVerifiedSteps(a.verified, indexes, selected)
			return nil
		}
		difference, err := a.compareWithFile(ctx, e, selected)
		failedIndex := findFailedStep(e.steps, err)
		_, isRefusal := errors.AsType[*model.Refusal](err)
		_, isContention := errors.AsType[*ContentionError](err)
		switch {
		case a.Session.GetConnection().IsClosed():
			return err
		case failedIndex >= 0:
			a.rejectForm(failedIndex, e.schedule.Steps[failedIndex].UsesView, err.Error())
			continue
		case isRefusal || isContention || isStatementError(err):
			difference = err.Error()
		case err != nil:
			return err
		case difference == "":
			a.recordVerifiedSteps(e, indexes, selected)
			return nil
		}
		// A statement is the likelier cause than a query.
		statementCount, _ := slices.BinarySearch(indexes, len(a.program.File.Statements))
		for _, index := range indexes[:cmp.Or(statementCount, len(indexes))] {
			a.rejectForm(index, isView, "run key by key, the file gave another result: "+difference)
		}
	}
}

// recordVerifiedSteps stores the times of the steps at indexes, and denies the form to all others.
func (a *assessor) recordVerifiedSteps(e *executor, indexes []int, selected form) {
	isView := selected != formParts
	a.verified = e
	for index := range a.evidence.Rewrites {
		rewrite := &a.evidence.Rewrites[index]
		switch {
		case !slices.Contains(indexes, index):
			// A view can be unused only because a later statement ran early.
			if selected != formEarlyViews {
				a.rejectForm(index, isView, rewrite.Obstacle)
			}
		case rewrite.HasView && rewrite.KeyedDuration > 0 && isView:
			rewrite.KeyedDuration = min(rewrite.KeyedDuration, e.timings[index].total)
		case isView || !rewrite.HasView:
			rewrite.KeyedDuration = e.timings[index].total
			rewrite.FixedDuration = e.timings[index].fixed
		case !e.steps[index].IsQuery:
			rewrite.FixedDuration = min(rewrite.FixedDuration, e.timings[index].fixed)
		}
	}
}

// compareWithFile runs e, and describes how its result differs from the file's.
func (a *assessor) compareWithFile(ctx context.Context, e *executor, selected form) (string, error) {
	actual, err := a.replay(ctx, e)
	if err != nil || a.expected.describeDifference(actual, a.generatedColumns) == "" {
		return "", err
	}
	repetition, _ := a.buildExecutor(selected)
	repetition.heat = e.heat
	repeated, err := a.replay(ctx, repetition)
	if err != nil {
		return "", err
	}
	actual.addDifferingColumns(repeated, a.generatedColumns)
	return a.expected.describeDifference(actual, a.generatedColumns), nil
}
