package undo

// This file classifies the assignments with which triggers update other rows.

import (
	"cmp"
	"slices"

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

// addAssignments records the SET clause targets of a statement on tableName that has condition.
func (w *functionWrites) addAssignments(tableName string, targets []*pg.Node, condition *pg.Node) {
	for _, node := range targets {
		target := node.GetResTarget()
		name := columnName{tableName, target.GetName()}
		kind := w.classifyAssignment(name.column, target.GetVal())
		if kind != assignmentCumulative && !w.isIncrement(target.GetVal(), name.column) && readsColumn(condition, name.column) {
			kind = assignmentAbsolute
			if comparesOrder(condition, name.column) {
				kind = assignmentCumulative
			}
		}
		w.assignments[name] = max(w.assignments[name], kind)
		if kind >= assignmentCopy {
			w.rowFields[name] = append(w.rowFields[name], slices.Concat(listRowFields(condition), listRowFields(target.GetVal())))
		}
	}
}

func (w *functionWrites) classifyAssignment(column string, value *pg.Node) assignmentKind {
	_, operator := syntax.SplitName(value.GetAExpr().GetName())
	switch {
	case w.isIncrement(value, column) && operator == "+" && value.GetAExpr().Rexpr.GetAConst() != nil:
		return assignmentStamp
	case w.isIncrement(value, column):
		return assignmentIncrement
	case value.GetMinMaxExpr().GetOp() == pg.MinMaxOp_IS_GREATEST && slices.ContainsFunc(value.GetMinMaxExpr().Args, isSessionValue):
		return assignmentStamp
	case readsColumn(value, column):
		return assignmentCumulative
	case isSessionValue(value):
		return assignmentStamp
	case value.GetColumnRef() != nil && syntax.GetNames(value.GetColumnRef().Fields)[0] == "new":
		return assignmentCopy
	}
	return assignmentAbsolute
}

func isSessionValue(value *pg.Node) bool { return !readsRow(value) && isStamp(value, "", false) }

// isIncrement reports whether value adds a term to column or subtracts one, also rounded, or in each branch of CASE.
func (w *functionWrites) isIncrement(value *pg.Node, column string) bool {
	isSummand := func(term *pg.Node) bool {
		if arguments := term.GetCoalesceExpr().GetArgs(); arguments != nil {
			term = arguments[0]
		}
		// A variable can hold the column's present value.
		if names := syntax.GetNames(term.GetColumnRef().GetFields()); len(names) == 1 && len(w.flow.definitions[names[0]]) == 1 {
			term = cmp.Or(w.flow.definitions[names[0]][0].GetResTarget().GetVal(), term)
		}
		return isTargetColumn(term.GetColumnRef(), column) || w.isIncrement(term, column)
	}
	switch node := value.GetNode().(type) {
	case *pg.Node_AExpr:
		_, operator := syntax.SplitName(node.AExpr.Name)
		return (operator == "+" || operator == "-") && isSummand(node.AExpr.Lexpr) || operator == "+" && isSummand(node.AExpr.Rexpr)
	case *pg.Node_FuncCall:
		_, name := syntax.SplitName(node.FuncCall.Funcname)
		return name == "round" && len(node.FuncCall.Args) > 0 && w.isIncrement(node.FuncCall.Args[0], column)
	case *pg.Node_CaseExpr:
		return isSummand(node.CaseExpr.Defresult) && !slices.ContainsFunc(node.CaseExpr.Args, func(branch *pg.Node) bool {
			return !isSummand(branch.GetCaseWhen().Result) || readsColumn(branch.GetCaseWhen().Expr, column)
		})
	}
	return false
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
	return len(names) > 0 && names[len(names)-1] == column && !slices.Contains([]string{"old", "new", "excluded"}, names[0])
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
