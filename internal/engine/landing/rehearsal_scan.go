package landing

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/model"
)

// minKeptScanDuration is the time of a proposal's scans from which it is cheaper to keep
// their views current than to repeat them after the request to land.
const minKeptScanDuration = time.Second

// minRowRepairDuration is about half of the time in which a view processes one changed row of an input.
const minRowRepairDuration = 10 * time.Microsecond

// analyzeSteps binds each step at indexes, with the temporary tables that precede it. The
// transaction is at the end of an execution, which is the state of the queries.
func (a *assessor) analyzeSteps(ctx context.Context, indexes []int) (err error) {
	a.evidence.Rewrites = make([]rehearsal.Rewrite, len(a.evidence.Durations))
	a.Views = a.views
	steps := listPlainSteps(a.program, a.evidence)
	collectUses(steps, a.evidence.Footprint)
	lastStatementIndex := -1
	for _, index := range indexes {
		if !steps[index].IsQuery {
			lastStatementIndex = max(lastStatementIndex, index)
		} else if err == nil {
			err = a.analyzeStep(ctx, index, steps[index])
		}
	}
	if err == nil {
		err = a.Rewind(ctx)
	}
	var initialState map[string]string
	if err == nil && a.evidence.Footprint.ChangesMeaning {
		initialState, err = a.querySessionState(ctx)
	}
	executedCount := 0
	for index, current := range steps[:max(lastStatementIndex, 0)] {
		if current.uses.IsOpaque || current.uses.IsBarrier || len(current.uses.TemporaryWrites) > 0 {
			executedCount = index + 1
		}
	}
	for index, current := range steps[:len(a.program.File.Statements)] {
		switch {
		case a.program.Queue.GetReplayedOID(index) != 0:
			a.evidence.Rewrites[index] = rehearsal.Rewrite{HasParts: true, KeyedDuration: current.Duration}
		case err == nil && slices.Contains(indexes, index):
			err = a.analyzeStep(ctx, index, current)
		}
		if err == nil && index < executedCount {
			err = a.repeatStatement(ctx, index, current.id)
		}
	}
	a.rejectChangedSessions(initialState)
	if err == nil {
		err = a.remeasureStatements(ctx)
	}
	_, isRewriteError := errors.AsType[*execution.RewriteError](err)
	if isStatementError(err) || isRewriteError {
		clear(a.evidence.Rewrites) // The file cannot be repeated.
		return nil
	}
	return err
}

// remeasureStatements times the fast statements of a slow file again, now that their pages
// are loaded. The rehearsal repeats only a file that is fast as a whole.
func (a *assessor) remeasureStatements(ctx context.Context) error {
	statements := a.program.ListSteps()[:len(a.program.File.Statements)]
	isScanned := func(index int) bool { return a.evidence.Rewrites[index].ScanDuration >= minKeptScanDuration }
	fastIndexes := slices.DeleteFunc(listIndexes(len(statements)), isScanned)
	var total time.Duration
	for _, index := range fastIndexes {
		total += a.evidence.Durations[index]
	}
	if len(fastIndexes) == 0 || total >= minKeptScanDuration || execution.SumDurations(a.evidence.Durations) < 2*minKeptScanDuration {
		return nil
	}
	err := a.Rewind(ctx)
	for index := 0; index < len(statements) && err == nil; index++ {
		err = a.repeatStatement(ctx, index, statements[index])
	}
	if err != nil {
		return err
	}
	measured := a.Transaction.GetOutcome().ListDurations(a.program)
	for _, index := range fastIndexes {
		a.evidence.Durations[index] = min(a.evidence.Durations[index], measured[index])
	}
	return nil
}

// repeatStatement executes the statement at index for the session state that it leaves,
// and without its search if that has been scanned.
func (a *assessor) repeatStatement(ctx context.Context, index int, id execution.Step) error {
	parts := []execution.Part{{Step: id}}
	view := a.views[index]
	if a.evidence.Rewrites[index].ScanDuration >= minKeptScanDuration {
		parts = (&step{id: id, tree: view.GetTree()}).listRestrictedParts(view)
	}
	batch := &pgx.Batch{}
	a.Transaction.QueueParts(batch, parts, false)
	return a.Transaction.Send(ctx, batch)
}

func (a *assessor) analyzeStep(ctx context.Context, index int, current *step) (err error) {
	rewrite := &a.evidence.Rewrites[index]
	rewrite.KeyedDuration = a.evidence.Durations[index]
	rewrite.Analysis, err = rehearsal.AnalyzeStep(ctx, a.Session.GetConnection(), a.program, current.id)
	_, isUnsupported := errors.AsType[*relational.UnsupportedError](err)
	switch {
	case isUnsupported || isStatementError(err):
		rewrite.Restriction = err.Error()
	case err != nil:
		return err
	case !a.program.Catalog.HasStandardSettings:
		*rewrite = rehearsal.Rewrite{Restriction: settingsRestriction}
	case !current.IsQuery && !current.mayChangeMeaning && isInert(rewrite.Analysis):
		rewrite.IsInert = true
	default:
		rewrite.HasView = true
		rewrite.HasParts = true
		if current.mayChangeMeaning {
			rewrite.SessionState, err = a.querySessionState(ctx)
		}
		if err != nil {
			return err
		}
		return a.prepareSlowView(ctx, index)
	}
	return nil
}

// prepareSlowView sets the view of the step at index if that is slow: to the result of its
// prescan, or else to a view that will be scanned with the session's present local inputs.
func (a *assessor) prepareSlowView(ctx context.Context, index int) error {
	duration := a.evidence.Durations[index]
	if duration < minKeptScanDuration {
		return nil
	}
	connection := a.Session.GetConnection()
	_, err := connection.Exec(ctx, `SET LOCAL idle_in_transaction_session_timeout = 0`)
	if err != nil {
		return err
	}
	rewrite := &a.evidence.Rewrites[index]
	view, scanDuration := a.WaitForPrescan(ctx, index, rewrite.Analysis, minRewriteTimeout+maxRewriteSlowdown*duration)
	if view != nil {
		a.views[index] = view
		rewrite.ScanDuration = scanDuration
		return nil
	}
	tree, err := relational.Lower(rewrite.Analysis)
	if err != nil {
		return nil //nolint:nilerr // step.setRewrite reports it.
	}
	view = incremental.NewView(tree, a.Transaction.StartedAt)
	locals, err := view.ReadLocals(ctx, incremental.NewSessionReader(connection), (&executor{program: a.program}).formatImage)
	if errors.Is(err, relational.ErrTooManyRows) {
		return nil
	}
	view.SetLocals(locals)
	a.views[index] = view
	return err
}

// estimateViews scans each view, and takes the rest of a statement's time to be that of its writes.
func (a *assessor) estimateViews(ctx context.Context) error {
	for index, current := range a.steps {
		if !current.CanRepair {
			continue
		}
		err := a.scanView(ctx, index)
		switch {
		case isStatementError(err):
			current.rejectView(err.Error())
		case err != nil:
			return err
		case current.IsQuery:
			current.KeyedDuration = current.estimateRepair(a.written)
		case !current.readsLocals(): // Otherwise the scan had empty temporary tables.
			leastDuration := time.Duration(len(a.views[index].ListKeys())) * fence.RowLockDuration
			current.KeyedDuration = min(max(current.Duration-current.ScanDuration, leastDuration), current.Duration)
		}
	}
	return nil
}

// estimateRepair returns a lower bound on the time that the view of a query needs for the writes in written.
// A plan that loses even with that time is never verified.
func (s *step) estimateRepair(written []model.TableResult) (duration time.Duration) {
	for _, input := range s.tree.ListInputs() {
		duration += time.Duration(execution.CountWrites(written, input.Name)) * minRowRepairDuration
	}
	return duration
}

// scanView sets a.views[index], unless that has been scanned. The failure of its SQL is a *viewError.
func (a *assessor) scanView(ctx context.Context, index int) error {
	if a.views[index] != nil && a.steps[index].ScanDuration > 0 {
		return nil
	}
	err := a.rewindWithTimeout(ctx)
	if err != nil {
		return err
	}
	view := cmp.Or(a.views[index], incremental.NewView(a.steps[index].tree, a.Transaction.StartedAt))
	startedAt := time.Now()
	err = view.Scan(ctx, incremental.NewSessionReader(a.Session.GetConnection()))
	if isStatementError(err) {
		return &viewError{index, err}
	}
	a.views[index] = view
	a.steps[index].ScanDuration = time.Since(startedAt)
	return err
}

// SelectKeptViews returns those of scanned, the views of the rehearsal with evidence, that a [ViewMaintainer] should keep.
func SelectKeptViews(evidence *rehearsal.Evidence, scanned map[int]*incremental.View) map[int]*incremental.View {
	forced := failpoint.GetForcedPlan()
	isForced := forced != nil && forced.DrawBoolean("scan on branch") && forced.DrawBoolean("keep views")
	kept := map[int]*incremental.View{}
	var total time.Duration
	for index, rewrite := range evidence.Rewrites {
		isPlanned := slices.ContainsFunc(evidence.Schedules, func(schedule plan.Schedule) bool { return schedule.Steps[index].UsesView })
		if rewrite.HasView && rewrite.ScanDuration > 0 && (isForced || isPlanned && rewrite.ScanDuration >= minKeptScanDuration/10) {
			kept[index] = scanned[index]
			total += rewrite.ScanDuration
		}
	}
	if total < minKeptScanDuration && !isForced {
		return nil
	}
	return kept
}
