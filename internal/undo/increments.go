package undo

// This file recognizes the assignments that add to a column. A later write that runs one changes the column.

import (
	"reflect"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// assignmentTarget is a column in the SET clause of a statement on relation that has condition.
type assignmentTarget struct {
	flow      *valueFlow
	relation  *pg.RangeVar
	column    string
	condition *pg.Node
}

// isIncrement reports whether value adds a term to the column or subtracts one, also rounded, or in each branch of CASE.
// It descends only into value, and never into the definition of a variable, which can be recursive.
func (a assignmentTarget) isIncrement(value *pg.Node) bool {
	switch node := value.GetNode().(type) {
	case *pg.Node_AExpr:
		_, operator := syntax.SplitName(node.AExpr.Name)
		left, right := node.AExpr.Lexpr, node.AExpr.Rexpr
		if operator == "+" && a.readsPresentValue(right) {
			left, right = right, left
		}
		return (operator == "+" || operator == "-") && !a.readsPresentValue(right) && a.isSummand(left)
	case *pg.Node_FuncCall:
		_, name := syntax.SplitName(node.FuncCall.Funcname)
		return name == "round" && len(node.FuncCall.Args) > 0 && a.isIncrement(node.FuncCall.Args[0])
	case *pg.Node_CaseExpr:
		return !readsState(node.CaseExpr.Arg) && a.isSummand(node.CaseExpr.Defresult) && !slices.ContainsFunc(node.CaseExpr.Args, func(branch *pg.Node) bool {
			return !a.isSummand(branch.GetCaseWhen().Result) || readsState(branch.GetCaseWhen().Expr)
		})
	}
	return false
}

func (a assignmentTarget) isSummand(term *pg.Node) bool {
	if arguments := term.GetCoalesceExpr().GetArgs(); arguments != nil {
		term = arguments[0]
	}
	return a.isPresentValue(term.GetColumnRef()) || a.isIncrement(term)
}

// readsPresentValue reports whether value reads the column outside subqueries.
func (a assignmentTarget) readsPresentValue(value *pg.Node) (isRead bool) {
	syntax.Walk(value, func(node any) bool {
		reference, _ := node.(*pg.ColumnRef)
		isRead = isRead || a.isPresentValue(reference)
		_, isSubquery := node.(*pg.SubLink)
		return !isSubquery
	})
	return isRead
}

// isPresentValue reports whether reference is the column, or a variable that holds it for the same row and controls no statement.
func (a assignmentTarget) isPresentValue(reference *pg.ColumnRef) bool {
	names := syntax.GetNames(reference.GetFields())
	if isColumnOf(reference, a.relation, a.column) {
		return true
	} else if len(names) != 1 || len(a.flow.definitions[names[0]]) != 1 || a.flow.isTested[names[0]] {
		return false
	}
	query := a.flow.queries[names[0]]
	if len(query.GetFromClause()) != 1 || a.condition == nil || query.WhereClause == nil {
		return false
	}
	source := query.FromClause[0].GetRangeVar()
	return source.GetRelname() == a.relation.Relname && proto.Equal(cloneWithoutLocations(query.WhereClause), cloneWithoutLocations(a.condition)) &&
		isColumnOf(a.flow.definitions[names[0]][0].GetResTarget().GetVal().GetColumnRef(), source, a.column)
}

// isColumnOf reports whether reference names column without a qualifier, or with the name or the alias of relation.
func isColumnOf(reference *pg.ColumnRef, relation *pg.RangeVar, column string) bool {
	names := syntax.GetNames(reference.GetFields())
	return len(names) > 0 && names[len(names)-1] == column &&
		(len(names) == 1 || names[len(names)-2] == relation.Relname || names[len(names)-2] == relation.Alias.GetAliasname())
}

// readsState reports whether condition reads anything but the written row and the trigger's variables.
func readsState(condition *pg.Node) bool {
	return syntax.Contains(condition, func(node any) bool {
		switch node := node.(type) {
		case *pg.ColumnRef:
			name := syntax.GetNames(node.Fields)[0]
			return !isTriggerVariable(name) && !slices.Contains(writtenRowNames, name)
		case *pg.RangeVar, *pg.ParamRef:
			return true
		}
		return false
	})
}

func cloneWithoutLocations(expression *pg.Node) proto.Message {
	clone := proto.Clone(expression)
	syntax.Walk(clone, func(node any) bool {
		if location := reflect.ValueOf(node).Elem().FieldByName("Location"); location.IsValid() {
			location.SetZero()
		}
		return true
	})
	return clone
}
