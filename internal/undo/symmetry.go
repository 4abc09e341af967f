package undo

// This file proves that a trigger appends for a write if and only if it appends for the inverse write.

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// triggerConstants are the variables of a trigger function that are equal for a write and its inverse.
var triggerConstants = []string{"tg_name", "tg_when", "tg_level", "tg_relid", "tg_relname", "tg_table_name", "tg_table_schema", "tg_nargs", "tg_argv"}

var operationNames = map[int]string{triggerInsert: "INSERT", triggerDelete: "DELETE", triggerUpdate: "UPDATE"}

// invocation is a trigger's execution for one event. The zero value is the call of any other function.
type invocation struct {
	// variables has the known values of the trigger's variables.
	variables map[string]string
	// rowVersions maps the names of records, transition tables and their aliases to "old" or "new".
	rowVersions map[string]string
}

func (t trigger) buildInvocation(event int) invocation {
	variables := map[string]string{"tg_op": operationNames[event], "tg_level": "STATEMENT"}
	if t.hasType(triggerRow) {
		variables["tg_level"] = "ROW"
	}
	return invocation{variables: variables, rowVersions: map[string]string{"old": "old", "new": "new", t.OldTable: "old", t.NewTable: "new"}}
}

// evaluate is a [syntax.Evaluator] for comparisons of i.variables with string literals.
func (i invocation) evaluate(condition *pg.Node) (value, isKnown bool) {
	if expression := condition.GetBoolExpr(); expression != nil {
		if expression.Boolop == pg.BoolExprType_NOT_EXPR {
			value, isKnown = i.evaluate(expression.Args[0])
			return !value, isKnown
		}
		isOr := expression.Boolop == pg.BoolExprType_OR_EXPR
		areAllKnown := true
		for _, argument := range expression.Args {
			if value, isKnown = i.evaluate(argument); isKnown && value == isOr {
				return isOr, true
			}
			areAllKnown = areAllKnown && isKnown
		}
		return !isOr, areAllKnown
	}
	comparison := condition.GetAExpr()
	_, operator := syntax.SplitName(comparison.GetName())
	left, isKnown := i.evaluateString(comparison.GetLexpr())
	operands := []*pg.Node{comparison.GetRexpr()}
	if comparison.GetKind() == pg.A_Expr_Kind_AEXPR_IN {
		operands = comparison.Rexpr.GetList().GetItems()
	} else if comparison.GetKind() != pg.A_Expr_Kind_AEXPR_OP {
		return false, false
	}
	for _, operand := range operands {
		right, isRightKnown := i.evaluateString(operand)
		value, isKnown = value || left == right, isKnown && isRightKnown
	}
	return value == (operator == "="), isKnown && (operator == "=" || operator == "<>")
}

func (i invocation) evaluateString(node *pg.Node) (value string, isKnown bool) {
	if names := syntax.GetNames(node.GetColumnRef().GetFields()); len(names) == 1 {
		value, isKnown = i.variables[names[0]]
		return value, isKnown
	}
	return syntax.GetStringConstant(node)
}

// isConstant reports whether the variable name is equal for a write and its inverse.
func (i invocation) isConstant(name string) bool {
	return slices.Contains(triggerConstants, name) || name == "tg_op" && i.variables[name] == operationNames[triggerUpdate]
}

// dependsOnDirection reports whether condition can differ between a write and its inverse.
func (i invocation) dependsOnDirection(condition *pg.Node) (depends bool) {
	if value, isKnown := i.evaluate(condition); isKnown && value {
		return false
	}
	syntax.Walk(condition, func(node any) bool {
		switch node := node.(type) {
		case *pg.A_Expr:
			return !i.comparesVersions(node)
		case *pg.RangeVar:
			depends = depends || i.rowVersions[node.Relname] == ""
		case *pg.ColumnRef:
			depends = depends || !i.isConstant(syntax.GetNames(node.Fields)[0])
		}
		return true
	})
	return depends
}

// comparesVersions reports whether comparison tests the equality of one expression over the old and over the new row.
func (i invocation) comparesVersions(comparison *pg.A_Expr) bool {
	kinds := []pg.A_Expr_Kind{pg.A_Expr_Kind_AEXPR_OP, pg.A_Expr_Kind_AEXPR_DISTINCT, pg.A_Expr_Kind_AEXPR_NOT_DISTINCT}
	if _, operator := syntax.SplitName(comparison.Name); operator != "=" && operator != "<>" || !slices.Contains(kinds, comparison.Kind) {
		return false
	}
	return i.hasOppositeOperands(comparison)
}

// hasOppositeOperands reports whether the operands of operation are one expression over the old and over the new row.
func (i invocation) hasOppositeOperands(operation *pg.A_Expr) bool {
	left := i.normalizeOperand(operation.Lexpr, map[string]string{"old": "old", "new": "new"})
	right := i.normalizeOperand(operation.Rexpr, map[string]string{"old": "new", "new": "old"})
	return left != nil && right != nil && proto.Equal(left, right)
}

// normalizeOperand returns a copy of operand without locations, in which each row version has its name in
// replacements. It returns nil if operand reads anything but row versions and constants.
func (i invocation) normalizeOperand(operand *pg.Node, replacements map[string]string) proto.Message {
	normalized := cloneWithoutLocations(operand)
	readsOtherData := syntax.Contains(normalized, func(node any) bool {
		reference, isReference := node.(*pg.ColumnRef)
		if !isReference {
			_, isSubquery := node.(*pg.SubLink)
			return isSubquery
		}
		name := syntax.GetNames(reference.Fields)[0]
		version := i.rowVersions[name]
		if version != "" {
			reference.Fields[0] = pg.MakeStrNode(replacements[version])
		}
		return version == "" && !i.isConstant(name)
	})
	if readsOtherData {
		return nil
	}
	return normalized
}

// resolveAliases returns i with the aliases that statement gives to transition tables.
func (i invocation) resolveAliases(statement *pg.Node) invocation {
	aliases := map[string]string{}
	syntax.Walk(statement, func(node any) bool {
		if relation, ok := node.(*pg.RangeVar); ok && relation.Alias != nil {
			version := i.rowVersions[relation.Relname]
			if previous, isRepeated := aliases[relation.Alias.Aliasname]; isRepeated && previous != version {
				version = ""
			}
			aliases[relation.Alias.Aliasname] = version
		}
		return true
	})
	rowVersions := map[string]string{}
	maps.Copy(rowVersions, i.rowVersions)
	maps.Copy(rowVersions, aliases)
	return invocation{variables: i.variables, rowVersions: rowVersions}
}

// hasDirectedFilter reports whether the row count of statement can differ between a write and its inverse.
func (i invocation) hasDirectedFilter(statement *pg.Node) (isDirected bool) {
	scope := i.resolveAliases(statement)
	syntax.Walk(statement, func(node any) bool {
		var conditions []*pg.Node
		switch node := node.(type) {
		case *pg.SubLink: // In a value, it leaves the row count unchanged. In a condition, it is tested with that.
			return false
		case *pg.SelectStmt:
			conditions = []*pg.Node{node.WhereClause, node.HavingClause, node.LimitCount, node.LimitOffset}
			isDirected = isDirected || node.Op == pg.SetOperation_SETOP_EXCEPT && !scope.subtractsVersions(node) || node.Op == pg.SetOperation_SETOP_INTERSECT
		case *pg.JoinExpr:
			if node.Jointype == pg.JoinType_JOIN_INNER {
				conditions = []*pg.Node{node.Quals}
				isDirected = isDirected || (node.IsNatural || node.UsingClause != nil) && !scope.areOppositeVersions(node.Larg, node.Rarg)
			}
		case *pg.RangeFunction:
			conditions = node.Functions
		case *pg.OnConflictClause, *pg.RangeTableFunc, *pg.JsonTable, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt:
			isDirected = true
		}
		isDirected = isDirected || slices.ContainsFunc(conditions, scope.dependsOnDirection)
		return true
	})
	return isDirected
}

// subtractsVersions reports whether the operands of difference are all columns of the two transition tables.
func (i invocation) subtractsVersions(difference *pg.SelectStmt) bool {
	for _, operand := range []*pg.SelectStmt{difference.Larg, difference.Rarg} {
		if len(operand.FromClause) != 1 || len(operand.TargetList) != 1 ||
			!slices.Equal(syntax.GetNames(operand.TargetList[0].GetResTarget().GetVal().GetColumnRef().GetFields()), []string{"*"}) {
			return false
		}
	}
	return i.areOppositeVersions(difference.Larg.FromClause[0], difference.Rarg.FromClause[0])
}

// areOppositeVersions reports whether the FROM items left and right are the two transition tables.
func (i invocation) areOppositeVersions(left, right *pg.Node) bool {
	return left.GetRangeVar() != nil && right.GetRangeVar() != nil &&
		slices.Contains([]string{"oldnew", "newold"}, i.rowVersions[left.GetRangeVar().Relname]+i.rowVersions[right.GetRangeVar().Relname])
}
