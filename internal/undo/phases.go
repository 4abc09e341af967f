package undo

import (
	"slices"

	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/model"
)

// orderStepsByPhase reverts writes through the intermediate values with which the
// landing avoided a cycle, as in a swap of two unique values.
func orderStepsByPhase(schema *Schema, writes []rowlog.Write) (steps []step, err error) {
	starts, err := listPhaseStarts(schema, writes)
	if err != nil {
		return nil, err
	}
	for _, start := range slices.Backward(starts) {
		changes, err := listNetChanges(schema, writes[start:])
		if err != nil {
			return nil, err
		}
		phaseSteps, _ := orderSteps(changes)
		steps = append(steps, phaseSteps...)
		writes = writes[:start]
	}
	return steps, nil
}

// listPhaseStarts divides writes so that no phase changes a row's constrained columns twice. A
// phase starts with a statement where it can, because only there all constraints are known to hold.
func listPhaseStarts(schema *Schema, writes []rowlog.Write) ([]int, error) {
	starts := []int{0}
	statementStart := 0
	// lastChanges has the index of the last write that changed a constrained column of a version's row.
	lastChanges := map[version]int{}
	for index, write := range writes {
		if write.StartsStatement {
			statementStart = index
		}
		single, err := combineChain(schema, []rowlog.Write{write})
		if err != nil {
			return nil, err
		}
		lastChange := 0
		hasChanged := false
		if write.Before != nil {
			lastChange, hasChanged = lastChanges[version{write.Table.Name, *write.Before}]
		}
		if single.getOperation() != model.OperationUpdate || slices.ContainsFunc(single.columns, single.table.isConstrained) {
			switch {
			case !hasChanged || lastChange < starts[len(starts)-1]:
			case lastChange < statementStart:
				starts = append(starts, statementStart)
			default:
				starts = append(starts, index)
			}
			lastChange = index
			hasChanged = true
		}
		if hasChanged && write.After != nil {
			lastChanges[version{write.Table.Name, *write.After}] = lastChange
		}
	}
	return starts, nil
}
