package record

// A table can also get a time of the branch as a copy or a literal. Any time that is not read from the clock can be one.

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// canGetBranchTime reports whether a write can give a time of the branch to the table of column, which gets the landing's in a write of this kind.
func (t *storedTimes) canGetBranchTime(column *columnDefinition, kind writeKind) bool {
	// other is nil if it is unknown. A period can also be stored as two numbers.
	canHoldTime := func(other *columnDefinition) bool {
		return other == nil || other.hasTimeType() || kind != writeInserted && other != column && other.typeName == column.typeName
	}
	return t.pinnedTables[column.table] || slices.ContainsFunc(t.listAnalyzedWrites(), func(write *analyzedWrite) bool {
		return slices.ContainsFunc(write.reached, func(code *storedCode) bool {
			finder := &flowFinder{schema: t.schema, entry: write.entry, reached: write.reached, code: code}
			return finder.writesOtherTime(column.table, canHoldTime)
		})
	})
}

// writesOtherTime reports whether the code can write anything but NULL or the landing's time to a column of table for which canHoldTime is true.
func (f *flowFinder) writesOtherTime(table string, canHoldTime func(*columnDefinition) bool) bool {
	f.code.parseCode()
	if f.code.fragments == nil {
		return slices.ContainsFunc(f.code.references, func(key codeKey) bool { return key.Name == table && key.Event != eventRead && key.Event != eventCall })
	}
	writesTable := func(relation *pg.RangeVar) bool { // A view writes the table that its definition names.
		return relation.GetRelname() == table || slices.ContainsFunc(f.reached, func(code *storedCode) bool {
			return code.Name == relation.GetRelname() && code.Name != "" && slices.ContainsFunc(code.references, func(key codeKey) bool { return key.Name == table })
		})
	}
	for _, fragment := range f.code.fragments {
		for _, written := range f.schema.listWrittenValues(fragment.Node, f.entry) {
			if writesTable(written.relation) && canHoldTime(written.column) && (written.kind == writeEveryVersion || !written.isClockOrUnchanged(syntax.GetAssignedValue(written.value))) {
				return true
			}
		}
		if statement := fragment.Node.GetCopyStmt(); statement.GetIsFrom() && writesTable(statement.Relation) {
			names := syntax.GetNames(statement.Attlist)
			if slices.ContainsFunc(f.schema.findTarget(statement.Relation, f.entry).listColumns(), func(column *columnDefinition) bool {
				return canHoldTime(column) && (len(names) == 0 || slices.Contains(names, column.name))
			}) {
				return true
			}
		}
		for _, target := range append(slices.Clone(fragment.IntoTargets), fragment.Target) {
			name, isNewColumn := strings.CutPrefix(target, "new.")
			if isNewColumn && !isClockOrNull(getFragmentValue(fragment.Node)) &&
				slices.ContainsFunc(f.listTriggerColumns(name), func(column *columnDefinition) bool { return column.table == table && canHoldTime(column) }) {
				return true
			}
		}
	}
	return false
}

// isClockOrUnchanged reports whether each result of value, which is part of w.value and may be nil,
// satisfies isClockOrNull or is the value that the assigned column already has.
func (w writtenValue) isClockOrUnchanged(value *pg.Node) bool {
	if isClockOrNull(value) {
		return true
	}
	var results []*pg.Node
	switch node := syntax.Unwrap(value).(type) {
	case *pg.ColumnRef:
		qualifier, name := syntax.SplitName(node.Fields)
		return w.kind == writeAssigned && w.column != nil && name == w.column.name && len(node.Fields) <= 2 &&
			(qualifier == "" || qualifier == cmp.Or(w.relation.GetAlias().GetAliasname(), w.relation.Relname))
	case *pg.TypeCast:
		return node.Arg.GetAConst().GetIsnull()
	case *pg.A_Expr: // Only an offset can be added to a time. One that reads the clock can cancel it.
		_, operator := syntax.SplitName(node.Name)
		return operator == "+" && !readsClock(node.Rexpr) && slices.Contains([]string{"now", "current_timestamp"}, getFunctionName(syntax.Unwrap(node.Lexpr)))
	case *pg.CoalesceExpr:
		results = node.Args
	case *pg.MinMaxExpr:
		results = node.Args
	case *pg.CaseExpr:
		if node.Defresult != nil {
			results = append(results, node.Defresult)
		}
		for _, clause := range node.Args {
			results = append(results, clause.GetCaseWhen().Result)
		}
	}
	return results != nil && !slices.ContainsFunc(results, func(result *pg.Node) bool { return !w.isClockOrUnchanged(result) })
}

// isClockOrNull reports whether value, which may be nil, is NULL, DEFAULT, or computed from the clock without data or conditions.
func isClockOrNull(value *pg.Node) bool {
	return value != nil && (value.GetAConst().GetIsnull() || value.GetSetToDefault() != nil || readsClock(value) && isUnconditional(value))
}

// isUnconditional reports whether value has no column, variable, query or CASE.
func isUnconditional(value *pg.Node) bool {
	return !syntax.Contains(value, func(node any) bool {
		switch node.(type) {
		case *pg.ColumnRef, *pg.ParamRef, *pg.SubLink, *pg.CaseExpr:
			return true
		}
		return false
	})
}

func (c *columnDefinition) hasTimeType() bool {
	return slices.ContainsFunc([]string{"date", "time", "tsrange", "tstzrange"}, func(prefix string) bool { return strings.HasPrefix(c.typeName, prefix) })
}
