package undo

// This file classifies the assignments with which triggers update other rows.

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// assignmentKind says whether a later write can run an assignment without changing the column. A column has the largest kind of its assignments.
type assignmentKind int

const (
	assignmentNone assignmentKind = iota
	// assignmentStamp records each write, as with now() or a version number.
	assignmentStamp
	// assignmentIncrement adds to the column or subtracts from it.
	assignmentIncrement
	// assignmentCopy stores a column of the written row, whatever the present value is.
	assignmentCopy
	// assignmentAbsolute is any other that does not depend on the column.
	assignmentAbsolute
	// assignmentCumulative depends on the column in another way, as with greatest().
	assignmentCumulative
)

type columnName struct{ table, column string }

// writtenRowNames are the records with the values of the write that fired a trigger.
var writtenRowNames = []string{"old", "new", "excluded"}

// addAssignments records the SET clause targets of a statement on relation that has condition.
func (w *functionWrites) addAssignments(relation *pg.RangeVar, targets []*pg.Node, condition *pg.Node) {
	for _, node := range targets {
		name, value := columnName{relation.Relname, node.GetResTarget().GetName()}, node.GetResTarget().GetVal()
		target := assignmentTarget{flow: &w.flow, relation: relation, column: name.column, condition: condition}
		kind, isIncrement := target.classifyValue(value), target.isIncrement(value)
		switch {
		case !isIncrement && comparesOrder(condition, name.column):
			kind = assignmentCumulative
		case isIncrement:
			w.increments = append(w.increments, increment{target, value})
		case kind != assignmentCumulative && readsColumn(condition, name.column):
			kind = assignmentAbsolute
		}
		w.assignments[name] = max(w.assignments[name], kind)
		w.storesSessionValue[name] = w.storesSessionValue[name] || kind == assignmentStamp && !isIncrement
		if kind == assignmentStamp && !isIncrement {
			w.stamps = append(w.stamps, target)
		}
		if kind >= assignmentCopy || !isIncrement {
			w.rowFields[name] = append(w.rowFields[name], slices.Concat(listRowFields(condition), listRowFields(value)))
		}
	}
}

func (a assignmentTarget) classifyValue(value *pg.Node) assignmentKind {
	_, operator := syntax.SplitName(value.GetAExpr().GetName())
	switch {
	case a.isIncrement(value) && operator == "+" && value.GetAExpr().Rexpr.GetAConst() != nil:
		return assignmentStamp
	case a.isIncrement(value):
		return assignmentIncrement
	case a.isMonotonicTime(value.GetMinMaxExpr()):
		return assignmentStamp
	case readsColumn(value, a.column):
		return assignmentCumulative
	case !readsRow(value) && isStamp(value, "", false) && !syntax.Contains(value, isCurrentDate):
		return assignmentStamp
	case value.GetColumnRef() != nil && syntax.GetNames(value.GetColumnRef().Fields)[0] == "new":
		return assignmentCopy
	}
	return assignmentAbsolute
}

// isMonotonicTime reports whether maximum is greatest() of only the column and the current time.
func (a assignmentTarget) isMonotonicTime(maximum *pg.MinMaxExpr) bool {
	return maximum.GetOp() == pg.MinMaxOp_IS_GREATEST && slices.ContainsFunc(maximum.Args, isCurrentTime) && !slices.ContainsFunc(maximum.Args, func(argument *pg.Node) bool {
		return !isCurrentTime(argument) && !isColumnOf(argument.GetColumnRef(), a.relation, a.column)
	})
}

func isCurrentTime(value *pg.Node) bool {
	_, name := syntax.SplitName(value.GetFuncCall().GetFuncname())
	return slices.Contains([]string{"now", "transaction_timestamp", "statement_timestamp", "clock_timestamp"}, name) ||
		slices.Contains([]pg.SQLValueFunctionOp{pg.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP, pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP}, value.GetSqlvalueFunction().GetOp())
}

func isCurrentDate(node any) bool {
	function, _ := node.(*pg.SQLValueFunction)
	return function.GetOp() == pg.SQLValueFunctionOp_SVFOP_CURRENT_DATE
}

// getAssignmentKind returns the kind of the assignments to column of target. All writes of one day store the same date, so that is no stamp.
func (w *functionWrites) getAssignmentKind(target *table, column string) assignmentKind {
	name := columnName{target.Name, column}
	if w.storesSessionValue[name] && target.Columns[target.FindColumn(column)].TypeOID == pgtype.DateOID {
		return max(w.assignments[name], assignmentAbsolute)
	}
	return w.assignments[name]
}

// listRowFields returns the fields of OLD and NEW in expression.
func listRowFields(expression *pg.Node) (fields []string) {
	syntax.Walk(expression, func(node any) bool {
		reference, _ := node.(*pg.ColumnRef)
		if names := syntax.GetNames(reference.GetFields()); len(names) == 2 && (names[0] == "old" || names[0] == "new") {
			fields = append(fields, names[1])
		}
		return true
	})
	return fields
}

// identifiesRow reports whether fields has all columns of a unique index of t.
func (t *table) identifiesRow(fields []string) bool {
	return slices.ContainsFunc(t.uniqueColumns, func(columns []string) bool { return len(mergeColumns(fields, columns)) == len(fields) })
}

func isTargetColumn(reference *pg.ColumnRef, column string) bool {
	names := syntax.GetNames(reference.GetFields())
	return len(names) > 0 && names[len(names)-1] == column && !slices.Contains(writtenRowNames, names[0])
}

func readsColumn(value *pg.Node, column string) bool {
	return syntax.Contains(value, func(node any) bool {
		reference, _ := node.(*pg.ColumnRef)
		return isTargetColumn(reference, column)
	})
}

// comparesOrder reports whether condition tests that column is less or greater than a value.
func comparesOrder(condition *pg.Node, column string) bool {
	return syntax.Contains(condition, func(node any) bool {
		comparison, _ := node.(*pg.A_Expr)
		_, operator := syntax.SplitName(comparison.GetName())
		return slices.Contains([]string{"<", "<=", ">", ">="}, operator) && (readsColumn(comparison.Lexpr, column) || readsColumn(comparison.Rexpr, column))
	})
}
