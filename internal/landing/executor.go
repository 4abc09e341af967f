package landing

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/plan"
	"github.com/pgland/pgland/internal/relational"
	"github.com/pgland/pgland/internal/repair"
)

// maxSmallPartKeys is the limit of execution.Part.IsSmall.
const maxSmallPartKeys = 100

// executor runs the parts of one plan in one transaction. A landing and the verification
// of a rehearsal share it, so both execute the same SQL.
type executor struct {
	steps       []*step
	schedule    *plan.Plan
	heat        *heatMap
	program     *execution.Program
	connection  *pgx.Conn
	transaction *execution.Transaction
	// tracker has a view for each step whose placement uses one.
	tracker *tracker
	// guardsSession is true if the file can change the meaning of a later query.
	guardsSession bool
	sessionState  string

	progress
	// forks has the current try's copies of the tracker's views.
	forks map[int]*fork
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
	return progress{entries: maps.Clone(p.entries), issuedKeys: maps.Clone(p.issuedKeys), ownWrites: maps.Clone(p.ownWrites), earlyWrites: maps.Clone(p.earlyWrites)}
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

func isEarly(_ *step, placement plan.Placement) bool  { return placement.First != plan.PhaseFence }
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
	for _, index := range e.listOrder(phase) {
		placement := e.schedule.Steps[index]
		switch {
		case index < firstIndex || index >= endIndex || phase < placement.First || phase > placement.Last || e.steps[index].rewrite.IsInert:
		case placement.UsesView:
			keys := slices.DeleteFunc(e.tracker.views[index].ListKeys(), func(key relational.Row) bool {
				return e.schedule.GetPhase(index, e.heat.getLevel(e.steps[index].anchor, key)) > phase || e.issuedKeys[stepKey{index, key.Encode()}]
			})
			var viewParts []execution.Part
			viewParts, err = e.listViewParts(index, phase, e.tracker.views[index], keys)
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

func (e *executor) listOrder(phase plan.Phase) []int {
	if phase == plan.PhasePrepare {
		return listIndexes(len(e.steps))
	}
	return e.schedule.Order
}

// listViewParts returns the execution of an early statement for keys in phase. It reports
// the values that it uses, for the comparison with the view.
func (e *executor) listViewParts(index int, phase plan.Phase, view *repair.View, keys []relational.Row) (parts []execution.Part, err error) {
	current := e.steps[index]
	isFirst := phase == e.schedule.Steps[index].First
	if len(keys) == 0 && !isFirst {
		return nil, nil
	}
	for _, key := range keys {
		if slices.ContainsFunc(current.alignedSuccessors, func(later int) bool { return e.hasRunKey(later, key, phase) }) {
			return nil, e.newKeyConflict(index, []relational.Row{key}, "a row began to match after a later statement had written it")
		}
		e.issuedKeys[stepKey{index, key.Encode()}] = true
	}
	if isFirst && current.tree.GetPreparation() != "" {
		parts = append(parts, execution.Part{Step: current.id, SQL: current.tree.GetPreparation(), IsSmall: true})
	}
	readEntries := func(rows pgx.Rows) error {
		entries, _ := repair.CollectRows(rows) // The transaction reports the error of rows.
		e.entries[index] = append(e.entries[index], entries...)
		return nil
	}
	return append(parts, execution.Part{Step: current.id, SQL: view.FormatExecution(keys), IsSmall: len(keys) < maxSmallPartKeys, ReadRows: readEntries}), nil
}

// hasRunKey reports whether the statement at index can have run for key before phase.
func (e *executor) hasRunKey(index int, key relational.Row, phase plan.Phase) bool {
	switch {
	case e.steps[index].IsQuery:
		return false
	case e.schedule.Steps[index].UsesView:
		return e.issuedKeys[stepKey{index, key.Encode()}]
	}
	return e.schedule.GetPhase(index, e.heat.getLevel(e.steps[index].anchor, key)) < phase
}

// listAnchorKeys returns the known keys of the anchor of the step at index that it runs
// in the phases from first to last.
func (e *executor) listAnchorKeys(index int, first, last plan.Phase) []relational.Row {
	return e.heat.listKeys(e.steps[index].anchor, func(level plan.Level) bool {
		phase := e.schedule.GetPhase(index, level)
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
	return e.steps[index].tree.Restrict(relational.State{}, relational.Keys{Rows: laterKeys, IsComplement: true})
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
	return []execution.Part{{Step: current.id, SQL: current.tree.Restrict(relational.State{}, relational.Keys{Rows: keys}), IsSmall: len(keys) < maxSmallPartKeys}}
}

// sendParts adds parts to batch, and sends it. With isEndOfChange, the deferred triggers
// follow the statements.
func (e *executor) sendParts(ctx context.Context, batch *pgx.Batch, parts []execution.Part, phase plan.Phase, isEndOfChange bool) error {
	afterNumber := e.transaction.GetCaptureNumber()
	if len(parts) > 0 || isEndOfChange {
		e.transaction.QueueParts(batch, parts, isEndOfChange)
	}
	if isEndOfChange || slices.ContainsFunc(parts, func(part execution.Part) bool { return part.Step.Kind == execution.StepStatement }) {
		e.queueOwnWrites(batch, afterNumber, phase)
	}
	if batch.Len() == 0 {
		return nil
	}
	return e.transaction.Send(ctx, batch)
}

// runPreparation executes the parts of plan.PhasePrepare. refresh must bring the tracker's
// views to the clock and the temporary tables that it is given.
func (e *executor) runPreparation(ctx context.Context, refresh func(map[int]repair.Changes) error) error {
	inputs := map[int]repair.Changes{}
	for _, index := range e.listStepIndexes(usesView) {
		inputs[index] = repair.Changes{Now: e.transaction.StartedAt}
	}
	if len(inputs) > 0 {
		err := e.checkSessionState(ctx)
		if err == nil {
			err = refresh(inputs)
		}
		if err != nil {
			return err
		}
	}
	// Each view gets its temporary tables as they are just before its statement starts.
	firstIndex := 0
	for _, phase := range []plan.Phase{plan.PhasePrepare, plan.PhaseCold, plan.PhaseWarm} {
		for _, index := range e.listStepIndexes(func(current *step, placement plan.Placement) bool {
			return placement.UsesView && placement.First == phase && current.readsLocals()
		}) {
			err := e.prepareSteps(ctx, firstIndex, index)
			if err != nil {
				return err
			}
			firstIndex = max(firstIndex, index)
			locals, err := e.readLocals(ctx, index)
			if err == nil {
				err = refresh(map[int]repair.Changes{index: {Locals: locals}})
			}
			if err != nil {
				return err
			}
		}
		err := e.prepareSteps(ctx, firstIndex, len(e.steps))
		if err != nil {
			return err
		}
		firstIndex = len(e.steps)
	}
	return nil
}

// prepareSteps runs the parts in plan.PhasePrepare of the steps from firstIndex to before endIndex.
func (e *executor) prepareSteps(ctx context.Context, firstIndex, endIndex int) error {
	if firstIndex >= endIndex {
		return nil
	}
	parts, err := e.listEarlyParts(plan.PhasePrepare, firstIndex, endIndex)
	if err != nil {
		return err
	}
	return e.sendParts(ctx, &pgx.Batch{}, parts, plan.PhasePrepare, false)
}

func (e *executor) readLocals(ctx context.Context, index int) (repair.Locals, error) {
	e.tracker.mutex.Lock()
	defer e.tracker.mutex.Unlock()
	if e.tracker.err != nil {
		return nil, e.tracker.err
	}
	locals, err := e.tracker.views[index].ReadLocals(ctx, repair.NewSessionReader(e.connection), e.formatImage)
	if err != nil {
		return nil, &viewError{index, err}
	}
	return locals, nil
}

// fenceHooks are the caller's parts of runFencedParts.
type fenceHooks struct {
	// waitForFeed returns once the tracker's watches have every commit.
	waitForFeed func() error
	// getPresent returns the committed state, after waitForFeed.
	getPresent func() (position, error)
}

// runFencedParts sends batch, which has closed the gate, with the parts of plan.PhaseFence,
// and completes the comparison of each early statement with its view.
func (e *executor) runFencedParts(ctx context.Context, batch *pgx.Batch, hooks fenceHooks) error {
	var parts []execution.Part
	isEndOfChange := false
	flush := func() error {
		err := e.sendParts(ctx, batch, parts, plan.PhaseFence, isEndOfChange)
		batch = &pgx.Batch{}
		parts = nil
		isEndOfChange = false
		return err
	}
	afterNumber := e.transaction.GetCaptureNumber()
	statementIndexes := e.listStepIndexes(isFencedStatement)
	for _, index := range e.listStepIndexes(func(_ *step, placement plan.Placement) bool {
		return placement.UsesView || placement.Last == plan.PhaseFence
	}) {
		if e.schedule.Steps[index].UsesView {
			err := flush()
			if err == nil {
				err = hooks.waitForFeed()
			}
			if err != nil {
				return err
			}
		}
		stepParts, err := e.listFencedParts(ctx, index, afterNumber, hooks)
		if err != nil {
			return err
		}
		parts = append(parts, stepParts...)
		isEndOfChange = isEndOfChange || (len(statementIndexes) > 0 && index == statementIndexes[len(statementIndexes)-1])
	}
	err := flush()
	for index := range e.forks {
		if err == nil && e.schedule.Steps[index].First != plan.PhaseFence {
			_, err = e.compareWithView(index, false)
		}
	}
	return err
}

func (e *executor) listFencedParts(ctx context.Context, index int, afterNumber int64, hooks fenceHooks) ([]execution.Part, error) {
	current := e.steps[index]
	placement := e.schedule.Steps[index]
	switch {
	case placement.UsesView && isEarly(current, placement):
		return e.finishEarlyView(ctx, index, hooks.getPresent)
	case placement.UsesView:
		return e.finishFencedView(ctx, index)
	case isDividedQuery(current, placement):
		sql, err := e.program.BindQuery(current.id, afterNumber)
		return []execution.Part{{Step: current.id, SQL: sql}}, err
	case placement.IsDivided():
		return e.listAnchorParts(index, plan.PhaseFence), nil
	}
	return []execution.Part{{Step: current.id}}, nil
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
