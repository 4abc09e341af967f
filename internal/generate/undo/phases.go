package undo

import (
	"slices"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/model"
)

// maxSingleUpdates is the number of conflicting updates in a landing up to which each is reverted by a statement of its own.
const maxSingleUpdates = 100

// isConflictingUpdate reports whether c can need an order that the values of plain unique indexes do not show.
func (c *change) isConflictingUpdate() bool {
	return c.getOperation() == model.OperationUpdate && c.changesAny(c.table.conflictColumns)
}

func countConflictingUpdates(changes []*change) int {
	return len(filterChanges(changes, (*change).isConflictingUpdate))
}

// movesReferencedValue reports whether changes take a referenced value from one row and give it to another. The
// foreign key's action then also writes references that have no net change, and only their phases restore those.
func movesReferencedValue(changes []*change) bool {
	nodes, index := indexChanges(changes)
	return slices.ContainsFunc(nodes, func(n *node) bool {
		return slices.ContainsFunc(n.table.referencingKeys, func(key *foreignKey) bool {
			adder, remover := index.findNodes(n.table, key.ReferencedColumns, n.landed, key.ReferencedColumns)
			return adder != nil && remover != nil && adder != remover
		})
	})
}

// orderStepsByPhase reverts writes through the intermediate values with which the
// landing avoided a cycle, as in a swap of two unique values.
//
// A delete and an insert of one key are reverted by an update, unless that leaves a cycle in their phase or splitsReinserts is true.
func orderStepsByPhase(schema *Schema, writes []rowlog.Write, splitsReinserts bool) (steps []step, err error) {
	starts, err := listPhaseStarts(schema, writes, splitsReinserts)
	if err != nil {
		return nil, err
	}
	for _, start := range slices.Backward(starts) {
		changes, err := listNetChanges(schema, writes[start:])
		if err != nil {
			return nil, err
		}
		phaseSteps, hasCycle := orderSteps(listOwnChanges(changes))
		if hasCycle && !splitsReinserts {
			if phaseSteps, err = orderStepsByPhase(schema, writes[start:], true); err != nil {
				return nil, err
			}
		}
		steps = append(steps, phaseSteps...)
		writes = writes[:start]
	}
	return steps, nil
}

// listPhaseStarts divides writes so that no phase changes a row's constrained columns twice. A
// phase starts with a statement where it can, because only there all constraints are known to hold.
func listPhaseStarts(schema *Schema, writes []rowlog.Write, splitsReinserts bool) ([]int, error) {
	starts := []int{0}
	statementStart := 0
	// lastChanges has the index of the last write that changed a constrained column of a version's row.
	lastChanges := map[version]int{}
	deletions := map[version]int{}
	singles, err := listSingleChanges(schema, writes)
	if err != nil {
		return nil, err
	}
	splitsStatements := countConflictingUpdates(singles) <= maxSingleUpdates
	// lastConflicts has the index of each table's last conflicting update.
	lastConflicts := map[*table]int{}
	splitAfter := func(earlierIndex, index int) {
		switch {
		case earlierIndex < starts[len(starts)-1]:
		case earlierIndex < statementStart:
			starts = append(starts, statementStart)
		default:
			starts = append(starts, index)
		}
	}
	for index, write := range writes {
		if write.StartsStatement {
			statementStart = index
		}
		single := singles[index]
		if single.isConflictingUpdate() {
			if earlierIndex, hasEarlier := lastConflicts[single.table]; hasEarlier && (splitsStatements || earlierIndex < statementStart) {
				splitAfter(earlierIndex, index)
			}
			lastConflicts[single.table] = index
		}
		lastChange := 0
		hasChanged := false
		if write.Before != nil {
			lastChange, hasChanged = lastChanges[version{write.Table.Name, *write.Before}]
		}
		// An insert continues the row whose key an earlier write has deleted.
		if key := (version{write.Table.Name, write.Table.FormatRowKey(single.original)}); write.After == nil && key.text != "" {
			deletions[key] = index
		} else if write.Before == nil && splitsReinserts {
			lastChange, hasChanged = deletions[version{write.Table.Name, write.Table.FormatRowKey(single.landed)}]
		}
		if single.getOperation() != model.OperationUpdate || slices.ContainsFunc(single.columns, single.table.isConstrained) {
			if hasChanged {
				splitAfter(lastChange, index)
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

// listSingleChanges returns the change that reverts each of writes alone.
func listSingleChanges(schema *Schema, writes []rowlog.Write) (singles []*change, err error) {
	singles = make([]*change, len(writes))
	for index, write := range writes {
		if singles[index], err = combineChain(schema, []rowlog.Write{write}); err != nil {
			return nil, err
		}
	}
	return singles, nil
}
