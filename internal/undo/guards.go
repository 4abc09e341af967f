package undo

// This file finds the conditions that fail a write instead of skipping an increment.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// addFoundGuards records the statements of body, which is not pruned, after which an error is certain unless they set FOUND.
func (v *valueFlow) addFoundGuards(body *syntax.Procedure) {
	for index, fragment := range body.Fragments {
		requiresRow := false
		if fragment.SetsFound && index+1 < len(body.Fragments) {
			next := body.Fragments[index+1]
			query := next.Node.GetSelectStmt()
			// The end of a loop sets FOUND too.
			isSuccessor := next.Branch == fragment.Branch || !body.HasLoop && strings.HasPrefix(fragment.Branch, next.Branch)
			if isSuccessor && next.Exit != nil && v.isGuardBySQL[next.SQL] && len(query.GetTargetList()) == 1 && query.FromClause == nil && query.WhereClause == nil {
				value, isKnown := evaluateIfNotFound(query.TargetList[0].GetResTarget().Val)
				requiresRow = isKnown && value != next.Exit.ContinuesIfTrue
			}
		}
		previous, isKnown := v.requiresRowBySQL[fragment.SQL]
		v.requiresRowBySQL[fragment.SQL] = requiresRow && (previous || !isKnown)
	}
}

// evaluateIfNotFound returns the value that condition has if FOUND is false.
func evaluateIfNotFound(condition *pg.Node) (value, isKnown bool) {
	switch node := syntax.Unwrap(condition).(type) {
	case *pg.ColumnRef:
		return false, slices.Equal(syntax.GetNames(node.Fields), []string{"found"})
	case *pg.A_Const:
		return node.GetBoolval().GetBoolval(), node.GetBoolval() != nil
	case *pg.BooleanTest:
		value, isKnown = evaluateIfNotFound(node.Arg)
		isIdentity := node.Booltesttype == pg.BoolTestType_IS_TRUE || node.Booltesttype == pg.BoolTestType_IS_NOT_FALSE
		isNegation := node.Booltesttype == pg.BoolTestType_IS_FALSE || node.Booltesttype == pg.BoolTestType_IS_NOT_TRUE
		return value == isIdentity, isKnown && (isIdentity || isNegation)
	case *pg.A_Expr:
		_, operator := syntax.SplitName(node.Name)
		left, isLeftKnown := evaluateIfNotFound(node.Lexpr)
		right, isRightKnown := evaluateIfNotFound(node.Rexpr)
		return (left == right) == (operator == "="), isLeftKnown && isRightKnown && node.Kind == pg.A_Expr_Kind_AEXPR_OP && (operator == "=" || operator == "<>")
	case *pg.BoolExpr:
		if node.Boolop == pg.BoolExprType_NOT_EXPR {
			value, isKnown = evaluateIfNotFound(node.Args[0])
			return !value, isKnown
		}
		isDisjunction := node.Boolop == pg.BoolExprType_OR_EXPR
		return isDisjunction, slices.ContainsFunc(node.Args, func(argument *pg.Node) bool {
			operand, isOperandKnown := evaluateIfNotFound(argument)
			return isOperandKnown && operand == isDisjunction
		})
	}
	return false, false
}

// failsWithoutIncrement reports whether fragment is followed by "IF NOT FOUND THEN RAISE", and FOUND shows that the increment
// ran. That needs the outermost statement and at most one row, because FOUND is also true if only some rows were skipped.
func (d dependencySearch) failsWithoutIncrement(fragment syntax.Fragment) bool {
	if !d.flow.requiresRowBySQL[fragment.SQL] || d.flow.hasExceptionHandler {
		return false
	}
	if insert := fragment.Node.GetInsertStmt(); insert.GetRelation() == d.relation {
		return len(insert.SelectStmt.GetSelectStmt().GetValuesLists()) == 1
	}
	update := fragment.Node.GetUpdateStmt()
	if update.GetRelation() != d.relation || update.FromClause != nil || update.WithClause != nil {
		return false
	}
	return !slices.ContainsFunc(d.schema.listTablesByName(d.relation.Relname), func(target *table) bool {
		return !target.identifiesRow(d.listEquatedColumns(target))
	})
}

// listEquatedColumns returns the columns of target that the statement's condition equates with a value that has none of its columns.
func (a assignmentTarget) listEquatedColumns(target *table) (columns []string) {
	listColumns := func(value *pg.Node) (names []string) {
		syntax.Walk(value, func(node any) bool {
			reference, _ := node.(*pg.ColumnRef)
			if _, name := syntax.SplitName(reference.GetFields()); target.FindColumn(name) >= 0 && isColumnOf(reference, a.relation, name) {
				names = append(names, name)
			}
			_, isSubquery := node.(*pg.SubLink)
			return !isSubquery
		})
		return names
	}
	for _, conjunct := range syntax.ListConjuncts(a.condition) {
		comparison := conjunct.GetAExpr()
		if _, operator := syntax.SplitName(comparison.GetName()); operator != "=" || comparison.Kind != pg.A_Expr_Kind_AEXPR_OP {
			continue
		}
		for _, operands := range [][2]*pg.Node{{comparison.Lexpr, comparison.Rexpr}, {comparison.Rexpr, comparison.Lexpr}} {
			if operands[0].GetColumnRef() != nil && listColumns(operands[1]) == nil {
				columns = mergeColumns(columns, listColumns(operands[0]))
			}
		}
	}
	return columns
}
