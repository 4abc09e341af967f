package undo

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/model"
)

// change is the net change of one row by the landing.
type change struct {
	table *table
	// landed is the row as the landing left it, and original as it found it. Either can be nil.
	landed   model.Row
	original model.Row
	// columns are those that the proposal itself changed, and triggerColumns those that only triggers changed. None is generated.
	columns        []string
	triggerColumns []string
	// sharedColumns are those of columns that a trigger updated too, except for times.
	sharedColumns []string
	// isFromTrigger is true if a trigger inserted or deleted the row.
	isFromTrigger bool
	// isReplaced is true if the proposal deleted the row and inserted its key again, in a table with triggers. It then owns every column.
	isReplaced bool
	// isTouched is true if each write was an update by the proposal itself that changed nothing, apart from times that BEFORE triggers set.
	isTouched bool
	// firstOwnVersion is the row before the proposal's first own write to it.
	firstOwnVersion model.Row
	// cascadedColumns get their original values from the update of a referenced key.
	cascadedColumns []string
}

// getOperation returns the operation that reverts c.
func (c *change) getOperation() model.Operation {
	return model.RowChange{Before: c.landed, After: c.original}.GetOperation()
}

func (c *change) changesColumn(column string) bool {
	return slices.Contains(c.columns, column) || slices.Contains(c.triggerColumns, column)
}

func (c *change) changesAny(columns []string) bool {
	return slices.ContainsFunc(columns, c.changesColumn)
}

func filterChanges(changes []*change, isIncluded func(*change) bool) []*change {
	return slices.DeleteFunc(slices.Clone(changes), func(c *change) bool { return !isIncluded(c) })
}

func filterOperation(changes []*change, operation model.Operation) []*change {
	return filterChanges(changes, func(c *change) bool { return c.getOperation() == operation })
}

// listOwnChanges returns the part of changes that the undo's statements revert.
func listOwnChanges(changes []*change) (own []*change) {
	for _, c := range changes {
		switch {
		case len(c.columns) == 0:
		case c.isFromTrigger: // The proposal updated a row that a trigger had inserted.
			original := maps.Clone(c.landed)
			for _, column := range c.columns {
				original[column] = c.firstOwnVersion[column]
			}
			own = append(own, &change{table: c.table, original: original, landed: c.landed, columns: c.columns})
		default:
			own = append(own, c)
		}
	}
	return own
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
		case next.isEmpty():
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
		if c.getOperation() == model.OperationUpdate && slices.ContainsFunc(c.columns, c.table.isIdentityColumn) {
			changes = append(changes, &change{table: c.table, original: c.original, columns: c.table.storedColumns})
			c.original = nil
			c.columns = c.table.storedColumns
		}
	}
	return slices.DeleteFunc(changes, (*change).isEmpty), nil
}

func (c *change) isEmpty() bool { return len(c.columns)+len(c.triggerColumns) == 0 }

func (c *change) hasNetChange(column string) bool {
	return !isEqualValue(c.original[column], c.landed[column])
}

func (t *table) isIdentityColumn(column string) bool {
	return slices.Contains(t.identityColumns, column)
}

// mergeOpposite turns an insert and a delete of one key into an update.
func (c *change) mergeOpposite(other *change) {
	if c.landed == nil {
		c.landed = other.landed
	} else {
		c.original = other.original
	}
	c.columns = filterColumns(mergeColumns(c.columns, other.columns), c.hasNetChange)
	c.isReplaced = len(c.columns) > 0 && len(c.table.triggers) > 0
	if c.isReplaced {
		c.columns = filterColumns(c.table.storedColumns, func(column string) bool {
			return c.hasNetChange(column) || !slices.Contains(c.table.Key, column) && !c.table.isIdentityColumn(column)
		})
	}
	c.setTriggerColumns(filterColumns(c.table.storedColumns, c.hasNetChange))
	c.isFromTrigger = false
}

// combineChain returns the net change of chain, which can be empty.
func combineChain(schema *Schema, chain []rowlog.Write) (*change, error) {
	t := schema.tables[chain[0].Table.Name]
	combined := &change{table: t}
	isOwn := map[string]bool{}
	isFromTrigger := map[string]bool{}
	for index, write := range chain {
		rows, err := write.Parse()
		if err != nil {
			return nil, err
		}
		if index == 0 {
			combined.original = rows.Before
			combined.landed = rows.Before
		}
		if rows.After == nil && index < len(chain)-1 {
			continue // The next write inserts the row into another partition.
		}
		if combined.firstOwnVersion == nil && !write.IsFromTrigger {
			combined.firstOwnVersion = combined.landed
		}
		for _, column := range t.listUpdatedColumns(combined.landed, rows.After) {
			if !write.IsFromTrigger && slices.Contains(t.assignableColumns, column) {
				isOwn[column] = true
			} else {
				isFromTrigger[column] = true
			}
		}
		combined.landed = rows.After
	}
	combined.setColumns(chain, isOwn, isFromTrigger)
	combined.isTouched = len(isOwn) == 0 && combined.hasOnlyNewTimes() &&
		!slices.ContainsFunc(chain, func(write rowlog.Write) bool { return write.IsFromTrigger || write.Before == nil || write.After == nil })
	return combined, nil
}

// listUpdatedColumns returns the columns in which before and after differ, or nil if either is nil.
func (t *table) listUpdatedColumns(before, after model.Row) []string {
	if before == nil || after == nil {
		return nil
	}
	return filterColumns(t.storedColumns, func(column string) bool { return !isEqualValue(before[column], after[column]) })
}

// setColumns takes the columns that the proposal and the triggers changed in the updates of chain.
func (c *change) setColumns(chain []rowlog.Write, isOwn, isFromTrigger map[string]bool) {
	stored := c.table.storedColumns
	switch {
	case c.original == nil && c.landed == nil:
	case c.original != nil && c.landed != nil:
		// If a statement cancelled a trigger's write, the undo must cancel that trigger's next one.
		c.columns = filterColumns(stored, func(column string) bool { return isOwn[column] && (isFromTrigger[column] || c.hasNetChange(column)) })
		c.sharedColumns = filterColumns(c.columns, func(column string) bool { return isFromTrigger[column] && !c.table.isTime(column) })
		c.setTriggerColumns(filterColumns(stored, c.hasNetChange))
	case c.original == nil && chain[0].IsFromTrigger:
		c.isFromTrigger = true
		c.columns = filterColumns(stored, func(column string) bool { return isOwn[column] })
		c.setTriggerColumns(stored)
	case c.landed == nil && chain[len(chain)-1].IsFromTrigger:
		c.isFromTrigger = true
		c.setTriggerColumns(stored)
	default:
		c.columns = stored
	}
}

func (c *change) setTriggerColumns(changedColumns []string) {
	c.triggerColumns = filterColumns(changedColumns, func(column string) bool { return !slices.Contains(c.columns, column) })
}

func isEqualValue(first, second *string) bool {
	return first == second || first != nil && second != nil && *first == *second
}
