package undo

import (
	"slices"

	"github.com/pgland/pgland/internal/control/rowlog"
)

// listChains groups writes into sequences in which each one replaces the version
// that the previous one created. It does not rely on their order, because a trigger's
// write can be captured before the write that fired it. moves is from findPartitionMoves.
func listChains(writes []rowlog.Write, moves map[int]int) (chains [][]rowlog.Write) {
	successors := map[version][]int{}
	// surplus counts the versions that existed before the landing.
	surplus := map[version]int{}
	isDisplaced := findDisplacedRows(writes, moves)
	for index, write := range writes {
		if write.Before != nil && !isDisplaced[index] {
			key := version{write.Table.Name, *write.Before}
			successors[key] = append(successors[key], index)
			surplus[key]++
		}
		if write.After != nil {
			surplus[version{write.Table.Name, *write.After}]--
		}
	}
	extendChain := func(chain []rowlog.Write, table string, record *string) []rowlog.Write {
		for record != nil && len(successors[version{table, *record}]) > 0 {
			key := version{table, *record}
			chain = append(chain, writes[successors[key][0]])
			if insertIndex, isMove := moves[successors[key][0]]; isMove {
				chain = append(chain, writes[insertIndex])
			}
			successors[key] = successors[key][1:]
			record = chain[len(chain)-1].After
		}
		return chain
	}
	isMoved := map[int]bool{}
	for _, insertIndex := range moves {
		isMoved[insertIndex] = true
	}
	for index, write := range writes {
		if isMoved[index] {
			continue
		}
		if write.Before == nil || isDisplaced[index] {
			chains = append(chains, extendChain([]rowlog.Write{write}, write.Table.Name, write.After))
		} else if key := (version{write.Table.Name, *write.Before}); surplus[key] > 0 {
			surplus[key]--
			chains = append(chains, extendChain(nil, write.Table.Name, write.Before))
		}
	}
	// The remaining chains end with the version with which they start.
	for _, write := range writes {
		chains = append(chains, extendChain(nil, write.Table.Name, write.Before))
	}
	return slices.DeleteFunc(chains, func(chain []rowlog.Write) bool { return len(chain) == 0 })
}

// findDisplacedRows returns the indexes of the direct writes to a row whose whole content, with its key, a later direct update
// or insert gives to another row. Such a write starts a chain, and does not continue that of the later write.
func findDisplacedRows(writes []rowlog.Write, moves map[int]int) map[int]bool {
	isDisplaced := map[int]bool{}
	isCreated := map[version]bool{}
	// firstWrites has the index of the write that replaced each version before any write created it.
	firstWrites := map[version]int{}
	for index, write := range writes {
		if _, isMove := moves[index]; write.Before != nil && !write.IsFromTrigger && !isMove && !isCreated[version{write.Table.Name, *write.Before}] {
			firstWrites[version{write.Table.Name, *write.Before}] = index
		}
		if write.After == nil {
			continue
		}
		created := version{write.Table.Name, *write.After}
		if firstIndex, isReplaced := firstWrites[created]; isReplaced && !isCreated[created] && !write.IsFromTrigger {
			rows, err := write.Parse()
			isDisplaced[firstIndex] = err == nil && write.Table.FormatRowKey(rows.Before) != write.Table.FormatRowKey(rows.After)
		}
		isCreated[created] = true
	}
	return isDisplaced
}

// checkDeferrableKeys returns an *Error if one statement gave a row the whole content of another row, and then wrote either
// of them. A deferrable primary key allows that, and the stored writes do not show which of the two it wrote.
func checkDeferrableKeys(schema *Schema, writes []rowlog.Write) error {
	// newKeys has the key of each version that the current statement created by changing a deferrable key.
	newKeys := map[version]string{}
	for _, write := range writes {
		if write.StartsStatement {
			clear(newKeys)
		}
		target := schema.tables[write.Table.Name]
		if write.Before == nil || write.IsFromTrigger || len(target.Key) == 0 || target.hasImmediateKey() {
			continue
		}
		if key, isAmbiguous := newKeys[version{write.Table.Name, *write.Before}]; isAmbiguous {
			return newError("its writes to table %s do not distinguish equal rows that had the deferrable key %s in one statement", write.Table.Name, key)
		}
		rows, err := write.Parse()
		if err != nil {
			return err
		}
		if key := write.Table.FormatRowKey(rows.After); write.After != nil && key != write.Table.FormatRowKey(rows.Before) {
			newKeys[version{write.Table.Name, *write.After}] = key
		}
	}
	return nil
}

// findPartitionMoves maps the index of a delete to that of an insert if both are one update that moved a row to another
// partition. The insert is the table's next write in that statement, and their keys differ only in the partition key.
func findPartitionMoves(schema *Schema, writes []rowlog.Write) map[int]int {
	moves := map[int]int{}
	previousIndexes := map[*table]int{}
	for index, write := range writes {
		target := schema.tables[write.Table.Name]
		if write.StartsStatement {
			clear(previousIndexes)
		}
		previousIndex, hasPrevious := previousIndexes[target]
		previousIndexes[target] = index
		key := slices.DeleteFunc(slices.Clone(target.Key), func(column string) bool { return slices.Contains(target.partitionColumns, column) })
		if !hasPrevious || write.Before != nil || writes[previousIndex].After != nil || len(key) == 0 || len(key) == len(target.Key) {
			continue
		}
		deleted, deleteErr := writes[previousIndex].Parse()
		inserted, insertErr := write.Parse()
		isChanged := func(column string) bool { return !isEqualValue(deleted.Before[column], inserted.After[column]) }
		if deleteErr == nil && insertErr == nil && !slices.ContainsFunc(key, isChanged) {
			moves[previousIndex] = index
		}
	}
	return moves
}
