package landing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/model"
)

const (
	// A rewritten statement may take minRewriteTimeout plus maxRewriteSlowdown times the slowest step.
	minRewriteTimeout  = 2 * time.Second
	maxRewriteSlowdown = 4
	// sampleKeyCount is about the number of each table's keys that a verification runs
	// in each of the later phases.
	sampleKeyCount = 3
	// branchDuration is about the time to open a branch.
	branchDuration = 400 * time.Millisecond
)

// assessor executes a planner's schedules on a branch, and compares their rows, check
// outcomes and effects with those of the file as written.
type assessor struct {
	*planner
	*rehearsal.Replay
	getExpected func() (*digest, error)
	// written has the counts of the file as written.
	written []model.TableResult
	// generatedColumns is nil until the file has run a second time.
	generatedColumns map[digestColumn]bool
	// views has the scanned views, by the index of the step.
	views map[int]*incremental.View
	// isTimed has the indexes of the steps whose views have been timed.
	isTimed map[int]bool
}

// newAssessor needs replay at the end of an execution of the file as written.
func newAssessor(ctx context.Context, p *planner, replay *rehearsal.Replay) (*assessor, error) {
	a := &assessor{planner: p, Replay: replay, views: map[int]*incremental.View{}, isTimed: map[int]bool{}}
	outcome := replay.Transaction.GetOutcome()
	a.written = outcome.Result.Tables
	if outcome.HasAllRowWrites {
		a.getExpected = sync.OnceValues(func() (*digest, error) { return newDigest(outcome, p.program.Catalog) })
		return a, nil
	}
	// Only the transaction has the rows, and the first rewind discards them.
	expected, err := computeDigest(ctx, replay.Transaction, p.program.Catalog)
	a.getExpected = func() (*digest, error) { return expected, nil }
	return a, err
}

// estimateVerification returns the time of verifyOnBranch: the file, its views and one schedule.
func estimateVerification(evidence *rehearsal.Evidence) time.Duration {
	return branchDuration + 3*execution.SumDurations(evidence.Durations)
}

// verifyOnBranch is assessor.verifyPlan on a new branch.
func (l *Landing) verifyOnBranch(ctx context.Context) error {
	if !l.needsVerification() {
		return &ContentionError{Kind: ContentionPlan, Detail: "corrected estimates favour shadow tables"}
	}
	opened, err := l.request.OpenBranch(ctx)
	if err != nil {
		return err
	}
	defer opened.Close()
	replay, err := rehearsal.Repeat(ctx, opened.Session, l.program, l.evidence, l.lander.ValidateEffect)
	if isStatementError(err) {
		// The landing's own transaction decides whether the file fails.
		l.load.CanVerify = false
		l.updatePlan()
		return nil
	}
	if err != nil {
		return err
	}
	a, err := newAssessor(ctx, l.planner, replay)
	if err != nil {
		return err
	}
	return a.verifyPlan(ctx)
}

// isStatementError reports whether err ended only a statement, which includes its timeout.
func isStatementError(err error) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	_, isRefusal := errors.AsType[*model.Refusal](err)
	return isRefusal || errors.Is(err, relational.ErrTooManyRows) || (isServerError && serverError.SeverityUnlocalized == "ERROR")
}

// verifyPlan chooses plans until one needs no verification. Each round either verifies a
// schedule and corrects its estimates, or rules out some of its forms.
func (a *assessor) verifyPlan(ctx context.Context) error {
	for a.updatePlan(); a.needsVerification(); a.updatePlan() {
		err := a.verifySchedule(ctx)
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *assessor) verifySchedule(ctx context.Context) error {
	e := &executor{
		steps: a.steps, schedule: new(plan.NewSamplePlan(a.plan.Schedule)), program: a.program, connection: a.Session.GetConnection(), transaction: a.Transaction,
		tracker: newTracker(), progress: newProgress(),
	}
	difference, err := a.compareWithFile(ctx, e)
	failedIndex := findFailedStep(e.steps, err)
	_, isContention := errors.AsType[*ContentionError](err)
	switch {
	case e.connection.IsClosed():
		return err
	case failedIndex >= 0:
		a.rejectForm(failedIndex, err.Error())
	case isContention || isStatementError(err):
		a.rejectSchedule(e, err.Error())
	case err != nil:
		return err
	case difference != "":
		a.rejectSchedule(e, difference)
	default:
		a.verified = append(a.verified, a.plan.Schedule)
		a.recordTimings(e)
	}
	return nil
}

func isRewritten(_ *step, placement plan.Placement) bool {
	return placement.UsesView || placement.IsDivided()
}

// rejectSchedule rules out the forms of e's statements, else those of its queries, else any new order.
func (a *assessor) rejectSchedule(e *executor, difference string) {
	indexes := e.listStepIndexes(isRewritten)
	statementCount, _ := slices.BinarySearch(indexes, len(a.program.File.Statements))
	for _, index := range indexes[:cmp.Or(statementCount, len(indexes))] {
		a.rejectForm(index, "run key by key, the file gave another result: "+difference)
	}
	a.load.CanVerify = len(indexes) > 0
}

// rejectForm rules out the form that the step at index has in the plan.
func (a *assessor) rejectForm(index int, restriction string) {
	switch placement := a.plan.Steps[index]; {
	case placement.UsesView:
		a.steps[index].rejectView(restriction)
	case placement.IsDivided():
		a.steps[index].rejectParts(restriction)
	default:
		a.load.CanVerify = false
	}
}

func (a *assessor) recordTimings(e *executor) {
	for _, index := range e.listStepIndexes(isRewritten) {
		current := a.steps[index]
		placement := e.schedule.Steps[index]
		timing := e.timings[index]
		if timing.fixed > 0 && (placement.UsesView || !current.IsQuery) {
			current.FixedDuration = timing.fixed
		}
		if a.isTimed[index] {
			timing.total = min(timing.total, current.KeyedDuration)
		}
		if placement.UsesView {
			current.KeyedDuration = timing.total
			a.isTimed[index] = true
		}
	}
}

// compareWithFile runs e, and describes how its result differs from the file's.
func (a *assessor) compareWithFile(ctx context.Context, e *executor) (string, error) {
	for _, index := range e.listStepIndexes(usesView) {
		err := a.scanView(ctx, index)
		if err != nil {
			return "", err
		}
	}
	actual, err := a.replayFromViews(ctx, e)
	if err != nil {
		return "", err
	}
	return a.describeDifference(ctx, e, actual)
}

// describeDifference returns "" if actual differs from the file's result only in columns
// in which two executions of the file as written also differ. If that has a long search,
// two executions of e, which gave actual, stand for those.
func (a *assessor) describeDifference(ctx context.Context, e *executor, actual *digest) (string, error) {
	expected, err := a.getExpected()
	if err != nil {
		return "", err
	}
	difference := expected.describeDifference(actual, a.generatedColumns)
	if difference == "" || a.generatedColumns != nil {
		return difference, nil
	}
	first := expected
	repeat := a.digestRepeatedFile
	if slices.ContainsFunc(e.listStepIndexes(usesView), func(index int) bool { return a.steps[index].ScanDuration >= minKeptScanDuration }) {
		first = actual
		repeat = func(ctx context.Context) (*digest, error) { return a.replayFromViews(ctx, e) }
	}
	repeated, err := repeat(ctx)
	if err != nil {
		return "", err
	}
	a.generatedColumns = first.listDifferingColumns(repeated)
	return expected.describeDifference(actual, a.generatedColumns), nil
}

func (a *assessor) digestRepeatedFile(ctx context.Context) (*digest, error) {
	if a.EarlierOutcome.HasAllRowWrites {
		return newDigest(a.EarlierOutcome, a.program.Catalog)
	}
	err := a.RepeatFile(ctx, a.program)
	if err != nil {
		return nil, err
	}
	return computeDigest(ctx, a.Transaction, a.program.Catalog)
}

// replayFromViews is replay for an executor that starts again from a.views.
func (a *assessor) replayFromViews(ctx context.Context, e *executor) (*digest, error) {
	e.progress = newProgress()
	for _, index := range e.listStepIndexes(usesView) {
		e.tracker.views[index] = a.views[index].Clone()
	}
	e.ages = newRowAgeMap(a.steps, a.program.Catalog, a.evidence.UpdatedKeys, e.tracker.views)
	e.ages.assignSampleLevels()
	return a.replay(ctx, e)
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
