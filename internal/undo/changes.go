package undo

import (
	"cmp"
	"slices"

	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/model"
)

// change is what the undo does to one row.
type change struct {
	table *table
	// landed is the row as the landing left it, and original as it found it. Either can be nil.
	landed   model.Row
	original model.Row
	// columns are those to restore and to check. None is generated.
	columns []string
	// isFromTrigger is true if a trigger made one of the landing's writes to the row.
	isFromTrigger bool
	// triggerColumns are those that such a write changed.
	triggerColumns []string
	// isSharedRow is true for an inserted row that only a trigger may delete.
	isSharedRow bool
	// mayBeRecreated is true for a deleted, keyed row that a trigger of the undo can insert.
	mayBeRecreated bool
	// cascadedColumns get their original values from the update of a referenced key.
	cascadedColumns []string
}

func (c *change) getOperation() model.Operation {
	return model.RowChange{Before: c.landed, After: c.original}.GetOperation()
}

func (c *change) changesAny(columns []string) bool {
	return slices.ContainsFunc(columns, func(column string) bool { return slices.Contains(c.columns, column) })
}

// version identifies a row version by its content. Equal rows are interchangeable.
type version struct {
	table string
	text  string
}

// listNetChanges combines the writes to each row.
func listNetChanges(schema *Schema, writes []rowlog.Write) (changes []*change, err error) {
	// unpaired has the inserts and deletes by key. One of each makes an update.
	unpaired := map[version]*change{}
	for _, chain := range listChains(writes, findPartitionMoves(schema, writes)) {
		next, err := combineChain(schema, chain)
		if err != nil {
			return nil, err
		}
		stored := chain[0].Table
		key := version{stored.Name, cmp.Or(stored.FormatRowKey(next.landed), stored.FormatRowKey(next.original))}
		other := unpaired[key]
		switch {
		case len(next.columns) == 0:
		case next.getOperation() == model.OperationUpdate || len(stored.Key) == 0:
			changes = append(changes, next)
		case other == nil:
			unpaired[key] = next
			changes = append(changes, next)
		default:
			other.mergeOpposite(next)
		}
	}
	for _, c := range slices.Clone(changes) {
		if c.getOperation() == model.OperationUpdate && c.changesAny(c.table.identityColumns) {
			changes = append(changes, &change{table: c.table, original: c.original, columns: c.table.storedColumns, isFromTrigger: c.isFromTrigger})
			c.original = nil
			c.columns = c.table.storedColumns
		}
	}
	markRecreatedRows(changes)
	markSharedRows(changes)
	return slices.DeleteFunc(changes, func(c *change) bool { return len(c.columns) == 0 }), nil
}

func listTablesWithTriggers(changes []*change) (tables []*table) {
	for _, c := range changes {
		if len(c.table.triggers) > 0 && !slices.Contains(tables, c.table) {
			tables = append(tables, c.table)
		}
	}
	return tables
}

func markRecreatedRows(changes []*change) {
	tablesWithTriggers := listTablesWithTriggers(changes)
	for _, c := range changes {
		c.mayBeRecreated = c.landed == nil && len(c.table.Key) > 0 && c.isExposedToTriggers(tablesWithTriggers)
	}
}

// isExposedToTriggers reports whether a trigger that the undo fires is likely to write the row.
func (c *change) isExposedToTriggers(tablesWithTriggers []*table) bool {
	return c.isSharedRow || len(c.listDerivedColumns()) > 0 ||
		slices.ContainsFunc(tablesWithTriggers, func(t *table) bool { return t != c.table || c.isFromTrigger || t.referencesItself() })
}

// mergeOpposite turns an insert and a delete of one key into an update.
func (c *change) mergeOpposite(other *change) {
	if c.landed == nil {
		c.landed = other.landed
	} else {
		c.original = other.original
	}
	c.isFromTrigger = c.isFromTrigger || other.isFromTrigger
	c.triggerColumns = mergeColumns(c.triggerColumns, other.triggerColumns)
	c.columns = slices.DeleteFunc(c.columns, func(column string) bool { return isEqualValue(c.landed[column], c.original[column]) })
}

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
		if write.Before == nil || write.IsFromTrigger || !write.Table.IsReadable || len(target.Key) == 0 || target.identifiesRow(target.Key) {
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

// combineChain returns the change that reverts chain. It has no columns if there is nothing to revert.
func combineChain(schema *Schema, chain []rowlog.Write) (*change, error) {
	stored := chain[0].Table
	if !stored.IsReadable {
		return nil, newError("its role cannot read every row of table %s, which it wrote", stored.Name)
	}
	combined := &change{table: schema.tables[stored.Name]}
	var rows, directRows, triggerRows []model.RowChange
	for _, write := range chain {
		next, err := write.Parse()
		if err != nil {
			return nil, err
		}
		rows = append(rows, next)
		if write.IsFromTrigger {
			triggerRows = append(triggerRows, next)
			combined.triggerColumns = mergeColumns(combined.triggerColumns, slices.DeleteFunc(slices.Clone(combined.table.storedColumns), func(column string) bool {
				return next.After == nil || isEqualValue(next.Before[column], next.After[column])
			}))
		} else {
			directRows = append(directRows, next)
		}
	}
	combined.isFromTrigger = len(triggerRows) > 0
	combined.original = rows[0].Before
	combined.landed = rows[len(rows)-1].After
	if combined.original != nil || combined.landed != nil {
		combined.columns = slices.Clone(combined.table.storedColumns)
	}
	if combined.getOperation() != model.OperationUpdate {
		return combined, nil
	}
	combined.columns = slices.DeleteFunc(combined.columns, func(column string) bool {
		isChanged := func(row model.RowChange) bool { return !isEqualValue(row.Before[column], row.After[column]) }
		// If a statement cancelled a trigger's write, the undo must cancel that trigger's next one.
		isCancelled := slices.ContainsFunc(directRows, isChanged) && slices.ContainsFunc(triggerRows, isChanged)
		return !isCancelled && isEqualValue(combined.original[column], combined.landed[column])
	})
	return combined, nil
}

func isEqualValue(first, second *string) bool {
	return first == second || first != nil && second != nil && *first == *second
}
