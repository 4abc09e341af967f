package record

// An audit trigger or a SET clause cannot get the branch's time, so it stores the landing's beside pinned times.
// That is a generated value like any other if no row of the file depends on it, and the file has no period that it ends.

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// analyzedWrite is a write and all code that it can run.
type analyzedWrite struct {
	entry   *Entry
	reached reachedCode
	flows   map[*storedCode][]valueFlow
	// followed holds the sources in each piece of code that have been followed.
	followed map[codeSource]bool
}

type codeSource struct {
	code   *storedCode
	source codeKey
}

// storedTimes follows the landing's time through the writes of a record.
type storedTimes struct {
	schema *Schema
	writes []*Entry
	// analyzedWrites has an element for each of writes, once it is needed.
	analyzedWrites []*analyzedWrite
	// pinnedTables has the names of the tables to which the file writes a time of the branch.
	pinnedTables map[string]bool
	// followedColumns holds the columns that have been followed since the last use that was found.
	followedColumns map[*columnDefinition]bool
	// landingColumns holds the columns that can get the landing's time.
	landingColumns map[*columnDefinition]bool
}

func newAnalyzedWrite(entry *Entry, reached reachedCode) *analyzedWrite {
	return &analyzedWrite{entry: entry, reached: reached, flows: map[*storedCode][]valueFlow{}, followed: map[codeSource]bool{}}
}

// checkReaders returns nil if the value of each of readers, which are in the code reached of entry, is only stored.
func (t *storedTimes) checkReaders(entry *Entry, reached reachedCode, readers []codeSource, pinningNumber int) error {
	write := newAnalyzedWrite(entry, reached)
	for _, reader := range readers {
		description, use := reader.source.Name+" in "+reader.code.Label, ""
		if reader.code.IsOpaque {
			description = reader.code.Label + ", whose code pgland cannot analyze,"
		} else if use = t.findUse(write, reader, nil); use == "" {
			continue
		} else {
			use = ", and " + use
		}
		clear(t.followedColumns)
		for _, other := range t.analyzedWrites {
			clear(other.followed)
		}
		return fmt.Errorf("%s can read the landing's time, but the file inserts the earlier time that statement %d returned%s; leave that column out of RETURNING",
			description, pinningNumber, use)
	}
	return nil
}

// findUse describes what depends on the value of a source, or returns "" if it is only stored. origin is the column that holds it, or nil.
func (t *storedTimes) findUse(write *analyzedWrite, reader codeSource, origin *columnDefinition) string {
	code, source := reader.code, reader.source
	if write.followed[reader] {
		return ""
	}
	write.followed[reader] = origin == nil // Columns of several tables can have one name.
	flows, isListed := write.flows[code]
	if !isListed {
		flows = t.schema.listFlows(write.entry, write.reached, code)
		write.flows[code] = flows
	}
	flows = slices.DeleteFunc(slices.Clone(flows), func(flow valueFlow) bool { return flow.source != source })
	// The text can have calls that the tree lacks.
	referenceCount := len(slices.DeleteFunc(slices.Clone(code.references), func(key codeKey) bool { return key != source }))
	if referenceCount > len(flows) && (source.Event == eventCall || code.fragments == nil) {
		flows = append(flows, valueFlow{})
	}
	for _, flow := range flows {
		var use string
		switch {
		case flow.isReturned: // An assertion covers it.
		case flow.variable != "":
			use = t.findUse(write, codeSource{code, codeKey{flow.variable, eventRead}}, nil)
		case flow.isResult:
			for _, caller := range write.reached {
				use = cmp.Or(use, t.findUse(write, codeSource{caller, code.codeKey}, nil))
			}
		case flow.columns != nil:
			for _, column := range flow.columns {
				if column != origin {
					use = cmp.Or(use, t.findColumnUse(column, flow.kind))
				}
			}
		case origin != nil:
			use = fmt.Sprintf("%s can depend on the landing's time in %s.%s (statement %d)", code.Label, origin.table, origin.name, write.entry.Number)
		default:
			use = code.Label + " does not just store it in a table's column"
		}
		if use != "" {
			return use
		}
	}
	return ""
}

// findColumnUse is findUse for a time that is written to column.
func (t *storedTimes) findColumnUse(column *columnDefinition, kind writeKind) string {
	switch {
	case column.hasDependents:
		return fmt.Sprintf("a constraint, a policy, a generated column or a partition can depend on %s.%s", column.table, column.name)
	case kind != writeEveryVersion && (kind == writeInserted || !column.defaultsToCurrentTime()) && t.canGetBranchTime(column, kind):
		return fmt.Sprintf("%s.%s would have the landing's time in a table whose new rows have the branch's", column.table, column.name)
	case t.followedColumns[column]:
		return ""
	}
	t.followedColumns[column] = true
	t.landingColumns[column] = true
	for _, write := range t.listAnalyzedWrites() {
		usesTable := slices.ContainsFunc(write.reached, func(code *storedCode) bool {
			return slices.ContainsFunc(code.references, func(key codeKey) bool { return key.Name == column.table })
		})
		for _, code := range write.reached {
			if code.IsOpaque {
				return fmt.Sprintf("pgland cannot analyze whether %s depends on %s.%s (statement %d)", code.Label, column.table, column.name, write.entry.Number)
			}
			if !usesTable {
				continue
			}
			if use := cmp.Or(t.findUse(write, codeSource{code, codeKey{column.name, eventRead}}, column), t.findUse(write, codeSource{code, allColumns}, column)); use != "" {
				return use
			}
		}
	}
	return ""
}

func (t *storedTimes) listAnalyzedWrites() []*analyzedWrite {
	for _, entry := range t.writes[len(t.analyzedWrites):] {
		t.analyzedWrites = append(t.analyzedWrites, newAnalyzedWrite(entry, t.schema.listReachedCode(entry, parseEntry(entry), entry.SQL)))
	}
	return t.analyzedWrites
}

// defaultsToCurrentTime is true for a modification time, and false for the end of a period.
func (c *columnDefinition) defaultsToCurrentTime() bool {
	expression := syntax.ParseExpression(c.defaultSQL)
	return readsClock(expression) && !syntax.Contains(expression, func(node any) bool {
		_, isOperator := node.(*pg.A_Expr)
		return isOperator
	})
}
