package landing

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/relational"
)

// maxSmallPartKeys is the limit of execution.Part.IsSmall. Capturing that many rows one by
// one takes as long as switching the trigger twice.
const maxSmallPartKeys = 300

// executor runs the parts of one plan in one transaction. A landing and the verification
// of a rehearsal share it, so both execute the same SQL.
type executor struct {
	steps       []*step
	schedule    *plan.Plan
	ages        *rowAgeMap
	program     *execution.Program
	connection  *pgx.Conn
	transaction *execution.Transaction
	// tracker has a view for each step whose placement uses one.
	tracker *tracker

	progress
	// forks has the current try's copies of the tracker's views.
	forks map[int]*fork
	// phaseKeys has the keys of the last part that listEarlyParts returned for each statement with a view.
	phaseKeys map[int][]relational.Row
	// timings is set only by a verification.
	timings []stepTiming
}

// progress is the part of an executor that a rollback to a savepoint invalidates.
type progress struct {
	// entries has the rows that each early statement's parts returned, and issuedKeys
	// the encoded keys of those parts. Both are only for statements with a view.
	entries    map[int][]relational.Row
	issuedKeys map[stepKey]bool
	// ownWrites has the writes that the view of each fenced step has not seen yet.
	ownWrites map[stepInput]relational.TableChanges
	// earlyWrites has the keys written before the fence in the anchors of divided queries.
	earlyWrites map[tableKey]bool
}

type (
	stepKey struct {
		stepIndex int
		key       string
	}
	stepInput struct {
		stepIndex int
		oid       uint32
	}
	tableKey struct {
		table *catalog.Table
		key   string
	}
)

func newProgress() progress {
	return progress{
		entries: map[int][]relational.Row{}, issuedKeys: map[stepKey]bool{},
		ownWrites: map[stepInput]relational.TableChanges{}, earlyWrites: map[tableKey]bool{},
	}
}

// clone shares slices with p. They are only appended to, and one copy is in use at a time.
func (p progress) clone() progress {
	return progress{
		entries: maps.Clone(p.entries), issuedKeys: maps.Clone(p.issuedKeys),
		ownWrites: maps.Clone(p.ownWrites), earlyWrites: maps.Clone(p.earlyWrites),
	}
}

// planError means that this execution broke an assumption about the step at stepIndex.
type planError struct {
	stepIndex int
	detail    string
}

func (e *planError) Error() string { return e.detail }

// listStepIndexes returns the indexes of the executed steps that isSelected accepts.
func (e *executor) listStepIndexes(isSelected func(*step, plan.Placement) bool) (indexes []int) {
	for index, current := range e.steps {
		if !current.rewrite.IsInert && isSelected(current, e.schedule.Steps[index]) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (e *executor) hasStep(isSelected func(*step, plan.Placement) bool) bool {
	return len(e.listStepIndexes(isSelected)) > 0
}

func isEarly(_ *step, placement plan.Placement) bool  { return placement.IsEarly() }
func usesView(_ *step, placement plan.Placement) bool { return placement.UsesView }

func isFencedStatement(current *step, placement plan.Placement) bool {
	return !current.IsQuery && placement.Last == plan.PhaseFence
}

func isDividedQuery(current *step, placement plan.Placement) bool {
	return current.IsQuery && placement.IsDivided()
}

// listEarlyParts returns the parts in phase, which precedes the fence, of the steps from
// firstIndex to before endIndex.
func (e *executor) listEarlyParts(phase plan.Phase, firstIndex, endIndex int) (parts []execution.Part, err error) {
	e.tracker.mutex.Lock()
	defer e.tracker.mutex.Unlock()
	if e.tracker.err != nil {
		return nil, e.tracker.err
	}
	e.phaseKeys = map[int][]relational.Row{}
	for _, index := range e.schedule.ListSteps(phase) {
		placement := e.schedule.Steps[index]
		switch {
		case index < firstIndex || index >= endIndex || e.steps[index].rewrite.IsInert:
		case phase == plan.PhaseWarm && e.finishesLate(index):
		case placement.UsesView:
			var viewParts []execution.Part
			e.phaseKeys[index] = e.listDueKeys(index, phase)
			viewParts, err = e.listViewParts(index, phase, e.tracker.views[index], e.phaseKeys[index])
			if err != nil {
				return nil, err
			}
			parts = append(parts, viewParts...)
		case placement.IsDivided() && !e.steps[index].IsQuery:
			parts = append(parts, e.listAnchorParts(index, phase)...)
		default:
			parts = append(parts, execution.Part{Step: e.steps[index].id})
		}
	}
	return parts, nil
}

// listDueKeys returns the keys of the view at index that belong to phase or an earlier one,
// and have not run.
func (e *executor) listDueKeys(index int, phase plan.Phase) []relational.Row {
	current := e.steps[index]
	view := e.tracker.views[index]
	isAligned := slices.ContainsFunc(current.alignedSuccessors, func(later int) bool { return !e.steps[later].IsQuery })
	return slices.DeleteFunc(view.ListKeys(), func(key relational.Row) bool {
		level := e.ages.getLevel(current.anchor, key)
		if !isAligned {
			level = min(level, getChangeLevel(view, key))
		}
		return e.getPhase(index, level) > phase || e.issuedKeys[stepKey{index, key.Encode()}]
	})
}

// listViewParts returns the execution of an early statement for keys in phase. It reports
// the values that it uses, for the comparison with the view.
func (e *executor) listViewParts(index int, phase plan.Phase, view *incremental.View, keys []relational.Row) (parts []execution.Part, err error) {
	current := e.steps[index]
	isFirst := phase == e.schedule.Steps[index].First
	if len(keys) == 0 && !isFirst {
		return nil, nil
	}
	for _, key := range keys {
		if slices.ContainsFunc(current.alignedSuccessors, func(later int) bool { return e.hasRunKey(later, current.anchor, key, phase) }) {
			return nil, e.newKeyConflict(index, []relational.Row{key}, "a row began to match after a later statement had written it")
		}
		e.issuedKeys[stepKey{index, key.Encode()}] = true
	}
	if isFirst && current.tree.GetPreparation() != "" {
		parts = append(parts, execution.Part{Step: current.id, SQL: current.tree.GetPreparation(), IsSmall: true})
	}
	readEntries := func(rows pgx.Rows) error {
		entries, _ := incremental.CollectRows(rows) // The transaction reports the error of rows.
		e.entries[index] = append(e.entries[index], entries...)
		return nil
	}
	return append(parts, execution.Part{Step: current.id, SQL: view.FormatExecution(keys), IsSmall: len(keys) < maxSmallPartKeys, ReadRows: readEntries}), nil
}

// hasRunKey reports whether the statement at index can have run for key of table before phase.
func (e *executor) hasRunKey(index int, table *catalog.Table, key relational.Row, phase plan.Phase) bool {
	switch {
	case e.steps[index].IsQuery || e.steps[index].anchor != table:
		return false
	case e.schedule.Steps[index].UsesView:
		return e.issuedKeys[stepKey{index, key.Encode()}]
	}
	return e.getPhase(index, e.ages.getLevel(e.steps[index].anchor, key)) < phase
}

// listAnchorKeys returns the known keys of the anchor of the step at index that it runs
// in the phases from first to last.
func (e *executor) listAnchorKeys(index int, first, last plan.Phase) []relational.Row {
	return e.ages.listKeys(e.steps[index].anchor, func(level plan.Level) bool {
		phase := e.getPhase(index, level)
		return first <= phase && phase <= last
	})
}

// formatUntil returns the SQL of a statement that is divided without a view, for all keys
// that it runs up to phase. The result is empty if that is the statement as written.
func (e *executor) formatUntil(index int, phase plan.Phase) string {
	laterKeys := e.listAnchorKeys(index, phase+1, plan.PhaseFence)
	if len(laterKeys) == 0 {
		return ""
	}
	return e.steps[index].formatForKeys(relational.Keys{Rows: laterKeys, IsComplement: true})
}

// listAnchorParts returns the part in phase, if any, of a statement that is divided without a view.
func (e *executor) listAnchorParts(index int, phase plan.Phase) []execution.Part {
	current := e.steps[index]
	if phase == e.schedule.Steps[index].First {
		return []execution.Part{{Step: current.id, SQL: e.formatUntil(index, phase)}}
	}
	keys := e.listAnchorKeys(index, phase, phase)
	if len(keys) == 0 {
		return nil
	}
	return []execution.Part{{Step: current.id, SQL: current.formatForKeys(relational.Keys{Rows: keys}), IsSmall: len(keys) < maxSmallPartKeys}}
}

// sendParts adds parts to batch, and sends it. With isEndOfChange, the deferred triggers
// maintainViews the statements.
func (e *executor) sendParts(ctx context.Context, batch *pgx.Batch, parts []execution.Part, phase plan.Phase, isEndOfChange bool) error {
	afterNumber := e.transaction.GetCaptureNumber()
	if len(parts) > 0 || isEndOfChange {
		e.transaction.QueueParts(batch, e.addSessionGuards(parts), isEndOfChange)
	}
	if isEndOfChange || slices.ContainsFunc(parts, func(part execution.Part) bool { return part.Step.Kind == execution.StepStatement }) {
		e.queueOwnWrites(batch, afterNumber, phase)
	}
	if batch.Len() == 0 {
		return nil
	}
	return e.transaction.Send(ctx, batch)
}

// findFailedStep returns the index of the step whose view or rewritten SQL caused err, or -1.
func findFailedStep(steps []*step, err error) int {
	failedView, isViewError := errors.AsType[*viewError](err)
	failedPlan, isPlanError := errors.AsType[*planError](err)
	failedRewrite, isRewriteError := errors.AsType[*execution.RewriteError](err)
	switch {
	case isViewError:
		return failedView.stepIndex
	case isPlanError:
		return failedPlan.stepIndex
	case isRewriteError:
		return slices.IndexFunc(steps, func(current *step) bool { return current.id == failedRewrite.Step })
	}
	return -1
}
