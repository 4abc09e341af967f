package record

// A pinned key was taken from the primary while the client worked, so each key that the
// landing draws is above it. An earlier insert therefore gets spare keys, which were reserved below it.

import (
	"fmt"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// maxAssignedKeyCount is above the number of keys that fit into a file.
const maxAssignedKeyCount = 1 << 21

// assignKeys gives root the keys that it drew from each sequence whose keys a later statement pins.
// pinnedCounts has the number of root's own pinned values for each column.
func (g *generatedValues) assignKeys(entry *Entry, root *pg.Node, pinnedCounts map[*columnDefinition]int) (isChanged bool, err error) {
	checked := map[uint32]bool{}
	for _, draw := range entry.Draws {
		pinningNumber := g.lastPinNumbers[draw.Column]
		if pinningNumber <= entry.Number || checked[draw.SequenceOID] {
			continue
		}
		checked[draw.SequenceOID] = true
		column := g.findDrawingColumn(entry, root, draw.SequenceOID)
		if column != nil && int64(pinnedCounts[column]) == draw.Count {
			continue
		}
		if column == nil || !g.assignDrawnKeys(entry, root, column, draw, pinnedCounts[column]) {
			err = g.newOrderError("draws a key", draw.Column)
			continue
		}
		isChanged = true
		g.hasPinnedKey = true
	}
	for _, keys := range entry.ReservedKeys {
		g.lastKeys[keys.SequenceOID] = keys.Last
	}
	return isChanged, err
}

func (g *generatedValues) newOrderError(action string, pinned Column) error {
	column := g.schema.columns[pinned]
	return fmt.Errorf("it %s for %s.%s that at landing would be above the one that statement %d returned; get both with INSERT ... VALUES ... RETURNING, or neither",
		action, column.table, column.name, g.lastPinNumbers[pinned])
}

// checkCommitDraws rejects the keys that a deferred trigger drew before a pinned one.
func (g *generatedValues) checkCommitDraws(entry *Entry) error {
	for _, column := range entry.CommitDraws {
		if g.lastPinNumbers[column] > entry.Number {
			return g.newOrderError("ends a transaction whose deferred trigger draws a key", column)
		}
	}
	return nil
}

// checkCachedKeys follows entry, and rejects keys from its connection's cache that can be below those that another connection drew before.
func (g *generatedValues) checkCachedKeys(entry *Entry) (err error) {
	for _, draw := range entry.Draws {
		previous, column := g.lastDrawingEntries[draw.SequenceOID], g.schema.columns[draw.Column]
		if draw.MayBeCached && previous != nil && previous.Connection != entry.Connection && column != nil {
			err = fmt.Errorf("it draws a key for %s.%s from its connection's cache, which at landing would be above the one that statement %d drew on another connection; "+
				"use one connection, or get the key with INSERT ... VALUES ... RETURNING", column.table, column.name, previous.Number)
		}
		g.lastDrawingEntries[draw.SequenceOID] = entry
	}
	return err
}

// findDrawingColumn returns the only column of root's target table whose default is the next value of a sequence, or nil.
func (g *generatedValues) findDrawingColumn(entry *Entry, root *pg.Node, sequenceOID uint32) (found *columnDefinition) {
	relation := root.GetInsertStmt().GetRelation()
	if relation == nil {
		relation = root.GetCopyStmt().GetRelation()
	}
	table := g.schema.findTarget(relation, entry)
	for _, draw := range entry.Draws {
		column := g.schema.columns[draw.Column]
		if draw.SequenceOID != sequenceOID || column == nil || table.findColumn(column.name) != column {
			continue
		}
		_, function := syntax.SplitName(syntax.ParseExpression(column.defaultSQL).GetFuncCall().GetFuncname())
		if found != nil || !column.isInsertable || !column.isIdentity && function != "nextval" {
			return nil
		}
		found = column
	}
	return found
}

// assignDrawnKeys replaces the defaults of column in root by keys. It returns false
// unless they and root's pinnedCount keys account for all of draw.
func (g *generatedValues) assignDrawnKeys(entry *Entry, root *pg.Node, column *columnDefinition, draw Draw, pinnedCount int) bool {
	if statement := root.GetCopyStmt(); statement != nil {
		keys := g.takeKeys(entry, draw)
		return len(keys) == len(entry.CopyRows) && appendToCopy(statement, entry.CopyRows, column, func(rowIndex int) *string { return keys[rowIndex] })
	}
	insert := root.GetInsertStmt()
	if insert.Override == pg.OverridingKind_OVERRIDING_USER_VALUE || !g.schema.nameInsertedColumns(insert) {
		return false
	}
	keys := g.takeKeys(entry, draw)
	if keys == nil {
		return false
	}
	if insertsQuery(insert) {
		// A row beyond keys gets NULL, which refuses the landing.
		if !column.isNotNull || draw.Count < entry.RowCount || draw.Count > entry.RowCount && insert.OnConflictClause == nil || !g.schema.usesDefault(insert, column, 0) {
			return false
		}
		addInsertedColumn(insert, column)
		allowExplicitValue(insert, column)
		return g.schema.numberQueryRows(insert, column, keys) == nil
	}
	values := make([]*string, max(len(listValuesRows(insert)), 1))
	keyIndex := 0
	for rowIndex := range values {
		if g.schema.usesDefault(insert, column, rowIndex) && keyIndex < len(keys) {
			values[rowIndex] = keys[keyIndex]
			keyIndex++
		} else if text, _ := syntax.GetStringConstant(g.schema.findSource(insert, column, rowIndex)); pinnedCount > 0 && keyIndex < len(keys) && text == *keys[keyIndex] {
			keyIndex++
		}
	}
	if keyIndex != len(keys) {
		return false
	}
	allowExplicitValue(insert, column)
	return g.schema.assignColumn(insert, column, values) == nil
}

// takeKeys returns draw.Count keys above all so far, or nil. They are entry's own if it has reserved enough.
func (g *generatedValues) takeKeys(entry *Entry, draw Draw) (keys []*string) {
	if draw.Count > maxAssignedKeyCount {
		return nil
	}
	ranges := g.spareKeys
	for _, own := range entry.ReservedKeys {
		if own.SequenceOID == draw.SequenceOID && (own.Last-own.First)/draw.Increment+1 >= draw.Count {
			ranges = []KeyRange{own}
		}
	}
	last, hasLast := g.lastKeys[draw.SequenceOID]
	for _, available := range ranges {
		for key := available.First; available.SequenceOID == draw.SequenceOID && key <= available.Last; key += draw.Increment {
			if hasLast && key <= last {
				continue
			}
			keys = append(keys, new(strconv.FormatInt(key, 10)))
			if int64(len(keys)) == draw.Count {
				g.lastKeys[draw.SequenceOID] = key
				return keys
			}
		}
	}
	return nil
}

// appendToCopy adds column to a COPY and to its rows. It returns false if statement has that column.
func appendToCopy(statement *pg.CopyStmt, rows [][]*string, column *columnDefinition, getValue func(rowIndex int) *string) bool {
	if slices.Contains(syntax.GetNames(statement.Attlist), column.name) {
		return false
	}
	statement.Attlist = append(statement.Attlist, pg.MakeStrNode(column.name))
	for index := range rows {
		rows[index] = append(rows[index], getValue(index))
	}
	return true
}

// checkOrderedIdentifiers rejects a call of uuidv7 at landing for a column in which a later statement pins one.
func (g *generatedValues) checkOrderedIdentifiers(entry *Entry, root *pg.Node, reached reachedCode) error {
	for _, pinned := range g.orderedColumns {
		if g.lastPinNumbers[pinned.Column] <= entry.Number {
			continue
		}
		isGenerated := reached.has(codeKey{pinned.table, eventDefault})
		for _, use := range g.schema.listDefaultUses(root, entry) {
			isGenerated = isGenerated || use.column == pinned
		}
		if isGenerated && callsFunction(syntax.ParseExpression(pinned.defaultSQL), "uuidv7") || reached.has(codeKey{pinned.table, eventInsert}) && callsFunction(root, "uuidv7") {
			return g.newOrderError("generates a UUID", pinned.Column)
		}
	}
	return nil
}

func callsFunction(root *pg.Node, expectedName string) bool {
	return syntax.Contains(root, func(node any) bool { return getFunctionName(node) == expectedName })
}
