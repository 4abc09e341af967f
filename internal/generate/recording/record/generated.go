package record

// A client can compute anything from a value that it was shown, and no analysis of
// its later statements can tell that it did not. So a
// generated value that the client saw is either pinned or a problem:
//
//  1. INSERT ... RETURNING pins the keys that were reserved on the primary, and
//     random values. The landing inserts those very values.
//  2. Any other key from a sequence, time or volatile default is unstable.
//     The author must declare that no write depends on it.
//  3. What is not recognized as either is asserted, so it lands only if it is equal.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// columnValue is a value of the column to which foreign keys lead.
type columnValue struct {
	origin *columnDefinition
	text   string
}

// generatedValues holds the values that the statements so far have generated.
type generatedValues struct {
	schema *Schema
	// drawnKeys holds what sequences have produced, whether or not a client saw it.
	drawnKeys []KeyRange
	// times holds each value of now() and localtimestamp in a write.
	times map[string]bool
	// stableValues holds the values that are pinned, and the reserved keys that were rolled back.
	stableValues map[columnValue]bool
	hasPinnedKey bool
	// hasUnpinnedInsert is true after a write that may have drawn a key in the landing too.
	hasUnpinnedInsert bool

	// lastPinNumbers has the last statement that pins a value of each column.
	lastPinNumbers map[Column]int
	pinnedTexts    map[string]bool
	firstPins      []firstPin
	// orderedColumns are those with a pinned value of uuidv7.
	orderedColumns []*columnDefinition
	// lastDrawingEntries has the last write so far that drew from each sequence.
	lastDrawingEntries map[uint32]*Entry
}

func (g *generatedValues) addEntry(entry *Entry) {
	g.drawnKeys = append(g.drawnKeys, entry.DrawnKeys...)
	if entry.Now != "" && entry.IsCommittedWrite() {
		g.times[entry.Now] = true
		g.times[entry.LocalNow] = true
	}
}

func containsKey(ranges []KeyRange, column Column, text string) bool {
	key, err := strconv.ParseInt(text, 10, 64)
	return err == nil && slices.ContainsFunc(ranges, func(keys KeyRange) bool { return keys.Column == column && keys.First <= key && key <= keys.Last })
}

// releaseKeys lets the client use the reserved keys of an insert that does not land.
func (g *generatedValues) releaseKeys(entry *Entry) {
	for _, row := range entry.Result.Rows {
		for index, column := range entry.Result.Columns {
			if row[index] != nil && containsKey(entry.ReservedKeys, column, *row[index]) {
				g.stableValues[columnValue{g.schema.getOrigin(g.schema.columns[column]), *row[index]}] = true
			}
		}
	}
}

// isUnstableKey reports whether text in column is a key that the branch drew and
// that another row can have at landing. column may be nil.
func (g *generatedValues) isUnstableKey(text string, column *columnDefinition) bool {
	origin := g.schema.getOrigin(column)
	return origin != nil && containsKey(g.drawnKeys, origin.Column, text) && !g.stableValues[columnValue{origin, text}]
}

// findUnstableValue returns a value in the column at index of entry's result that will differ
// at landing, or "". hasStoredValue is true if another value of that column can be stored data.
func (g *generatedValues) findUnstableValue(entry *Entry, insert *pg.InsertStmt, index int) (unstable string, hasStoredValue bool) {
	column := g.schema.columns[entry.Result.Columns[index]]
	// A key that was not drawn is that of an existing row, after ON CONFLICT.
	mayBeGenerated := insert != nil && column != nil && !column.hasSequence && !g.schema.returnsStoredValue(entry, insert, column, index)
	hasStoredValue = mayBeGenerated && IsUpsert(insert) && !entry.Upsert.hasOnlyInserts() && findConflictAssignment(insert, column) == nil
	for rowIndex, row := range entry.Result.Rows {
		if row[index] == nil || g.stableValues[columnValue{g.schema.getOrigin(column), *row[index]}] {
			continue
		}
		text := *row[index]
		isVolatile := mayBeGenerated && g.schema.classifyExpression(g.schema.findSource(insert, column, rowIndex)) != expressionDeterministic
		if isVolatile || g.times[text] || g.isUnstableKey(text, column) {
			unstable = cmp.Or(unstable, text)
		} else {
			hasStoredValue = true
		}
	}
	return unstable, hasStoredValue
}

// checkKeyUses rejects the ways in which a statement can refer to the wrong row at landing.
func (g *generatedValues) checkKeyUses(entry *Entry, root *pg.Node) (err error) {
	for _, found := range append(g.schema.listLiterals(root), g.schema.listCopyLiterals(root.GetCopyStmt(), entry.CopyRows)...) {
		if g.isUnstableKey(found.text, found.column) {
			origin := g.schema.getOrigin(found.column)
			return fmt.Errorf("it uses the key %s, which the branch generated for %s.%s and which will differ at landing; get it with INSERT ... VALUES ... RETURNING",
				found.text, origin.table, origin.name)
		}
	}
	// Without an earlier key in the session, such a function fails instead.
	if (g.hasPinnedKey || entry.ReservedKeys != nil) && entry.IsWrite && g.hasUnpinnedInsert && g.schema.usesCurrentValue {
		return errors.New("a function or a default in the database calls currval or lastval, which at landing would not return the key that an INSERT ... RETURNING returned")
	}
	syntax.Walk(root, func(node any) bool {
		if call, ok := node.(*pg.FuncCall); ok && g.hasPinnedKey {
			if _, name := syntax.SplitName(call.Funcname); name == "currval" || name == "lastval" {
				err = fmt.Errorf("%s will not return a key that an earlier INSERT ... RETURNING returned; use the returned key", name)
			}
		}
		return true
	})
	return err
}
