package undo

// This file classifies the assignments with which triggers update other rows.

import (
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
		kind := classifyAssignment(name.column, target.GetVal())
		if kind != assignmentCumulative && !isIncrement(target.GetVal(), name.column) && readsColumn(condition, name.column) {
			kind = assignmentAbsolute
			if comparesOrder(condition, name.column) {
				kind = assignmentCumulative
			}
		}
		w.assignments[name] = max(w.assignments[name], kind)
	}
}

func classifyAssignment(column string, value *pg.Node) assignmentKind {
	_, operator := syntax.SplitName(value.GetAExpr().GetName())
	switch {
	case isIncrement(value, column) && operator == "+" && value.GetAExpr().Rexpr.GetAConst() != nil:
		return assignmentStamp
	case isIncrement(value, column):
		return assignmentIncrement
	case readsColumn(value, column):
		return assignmentCumulative
	case !readsRow(value) && isStamp(value, column, false):
		return assignmentStamp
	case value.GetColumnRef() != nil && syntax.GetNames(value.GetColumnRef().Fields)[0] == "new":
		return assignmentCopy
	}
	return assignmentAbsolute
}

// isIncrement reports whether value is a sum whose first term is column.
func isIncrement(value *pg.Node, column string) bool {
	_, operator := syntax.SplitName(value.GetAExpr().GetName())
	term := value.GetAExpr().GetLexpr()
	if term == nil || operator != "+" && operator != "-" {
		return false
	}
	if arguments := term.GetCoalesceExpr().GetArgs(); arguments != nil {
		term = arguments[0]
	}
	return isTargetColumn(term.GetColumnRef(), column) || isIncrement(term, column)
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
