package landing

// The view of an early statement is computed in other sessions. It gets copies of the
// temporary tables and the inserted rows that it reads, once, in plan.PhasePrepare.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/relational"
)

// requirePreparedInputs makes the steps that write the inputs of steps[index] run whole in
// plan.PhasePrepare. If one cannot, it clears CanRestrictEarly instead.
func requirePreparedInputs(steps []*step, index int, tables *catalog.Catalog, uses *footprint.UseIndex) {
	current := steps[index]
	isRequired := map[int]bool{}
	var addedInputs []*relational.Input
	for _, earlierIndex := range current.listPredecessors() {
		earlier := steps[earlierIndex]
		inputs := current.listInputsWrittenBy(earlier, tables)
		addedInputs = append(addedInputs, inputs...)
		isRequired[earlierIndex] = len(inputs) > 0 || earlier.uses.IsOpaque ||
			(len(earlier.uses.TemporaryWrites) > 0 && uses.GetDependency(earlier.origin, current.origin).SharesSessionState)
	}
	current.CanRestrictEarly = !slices.ContainsFunc(addedInputs, func(input *relational.Input) bool { return !current.tree.CanAddRows(input) })
	var required []*step
	for earlierIndex, earlier := range slices.Backward(steps[:index]) {
		if !isRequired[earlierIndex] {
			continue
		}
		required = append(required, earlier)
		current.CanRestrictEarly = current.CanRestrictEarly && !earlier.LocksRows
		for _, predecessor := range earlier.listPredecessors() {
			isRequired[predecessor] = true
		}
	}
	if !current.CanRestrictEarly {
		return
	}
	current.addedInputs = addedInputs
	for _, earlier := range required {
		earlier.CanDivide = false
	}
}

func (s *step) listPredecessors() []int { return slices.Concat(s.Predecessors, s.AlignedPredecessors) }

// addInsertedRows gives the view at index the rows that the transaction has inserted into its inputs.
func (e *executor) addInsertedRows(ctx context.Context, index int) error {
	rows := map[*relational.Input][]relational.Row{}
	for _, input := range e.steps[index].addedInputs {
		rows[input] = nil
	}
	batch := &pgx.Batch{}
	e.transaction.QueueWrites(batch, 0, func(write execution.ParsedWrite) error {
		for input := range rows {
			if !slices.Contains(input.LeafOIDs, write.Table.OID) {
				continue
			}
			if write.Before != nil || write.IsEscaped {
				return &viewError{index, errUncopiedWrite}
			}
			rows[input] = append(rows[input], listWrittenKeys(write, input.ListAddedColumns())...)
		}
		return nil
	})
	err := e.transaction.Send(ctx, batch)
	e.tracker.mutex.Lock()
	defer e.tracker.mutex.Unlock()
	err = cmp.Or(err, e.tracker.err)
	if err != nil {
		return err
	}
	e.tracker.hasAddedRows = true
	err = e.tracker.views[index].AddRows(ctx, e.tracker.position.reader, rows)
	if err != nil {
		return &viewError{index, err}
	}
	return nil
}

var errUncopiedWrite = errors.New("it reads a written row that cannot be copied to another session")

// runPreparation executes the parts of plan.PhasePrepare. refresh must bring the tracker's
// views to the clock and the temporary tables that it is given.
func (e *executor) runPreparation(ctx context.Context, refresh func(map[int]incremental.Changes) error) error {
	inputs := map[int]incremental.Changes{}
	for _, index := range e.listStepIndexes(usesView) {
		inputs[index] = incremental.Changes{Now: e.transaction.StartedAt}
	}
	if len(inputs) > 0 {
		err := refresh(inputs)
		if err != nil {
			return err
		}
	}
	// Each view gets its temporary tables as they are just before its statement starts.
	firstIndex := 0
	for _, phase := range []plan.Phase{plan.PhasePrepare, plan.PhaseCold, plan.PhaseWarm} {
		for _, index := range e.listStepIndexes(func(current *step, placement plan.Placement) bool {
			return placement.UsesView && placement.First == phase && (current.readsLocals() || len(current.addedInputs) > 0)
		}) {
			err := e.prepareSteps(ctx, firstIndex, index)
			if err != nil {
				return err
			}
			firstIndex = max(firstIndex, index)
			locals, err := e.readLocals(ctx, index)
			if err == nil && len(e.steps[index].addedInputs) > 0 {
				err = e.addInsertedRows(ctx, index)
			}
			if err == nil {
				err = refresh(map[int]incremental.Changes{index: {Locals: locals}})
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

func (e *executor) readLocals(ctx context.Context, index int) (incremental.Locals, error) {
	e.tracker.mutex.Lock()
	defer e.tracker.mutex.Unlock()
	if e.tracker.err != nil {
		return nil, e.tracker.err
	}
	locals, err := e.tracker.views[index].ReadLocals(ctx, incremental.NewSessionReader(e.connection), e.formatImage)
	if err != nil {
		return nil, &viewError{index, err}
	}
	return locals, nil
}
