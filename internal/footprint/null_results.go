package footprint

// This file follows a function's NULL, as from a CASE without ELSE, through strict operators, calls and casts.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// strictOperators return NULL if an operand is NULL.
var strictOperators = []string{"+", "-", "*", "/", "%", "=", "<>", "<", "<=", ">", ">="}

// listArgumentsUsedUnlessNull returns those results of listUnusedArguments, for the calls in node, on which node depends unless it is NULL.
func (a *analyzer) listArgumentsUsedUnlessNull(node *pg.Node, env environment) (arguments []*pg.Node) {
	var operands []*pg.Node
	switch node := syntax.Unwrap(node).(type) {
	case *pg.TypeCast:
		operands = []*pg.Node{node.Arg}
	case *pg.A_Expr:
		if _, operator := syntax.SplitName(node.Name); node.Kind == pg.A_Expr_Kind_AEXPR_OP && slices.Contains(strictOperators, operator) {
			operands = []*pg.Node{node.Lexpr, node.Rexpr}
		} else if node.Kind == pg.A_Expr_Kind_AEXPR_IN || node.Kind == pg.A_Expr_Kind_AEXPR_BETWEEN {
			operands = []*pg.Node{node.Lexpr}
		}
	case *pg.FuncCall:
		if !a.isBuiltinCall(node) {
			arguments = slices.DeleteFunc(a.listUnusedArguments(node, env), func(argument *pg.Node) bool {
				return slices.ContainsFunc(a.listResultsWithout(argument, node, env), func(result *pg.Node) bool { return !result.GetAConst().GetIsnull() })
			})
		} else if !a.isAggregateCall(node) && node.Over == nil && !a.canCall(node, func(function *functionDefinition) bool { return function.AcceptsNull }) {
			operands = node.Args
		}
	}
	for _, operand := range operands {
		arguments = append(arguments, a.listArgumentsUsedUnlessNull(operand, env)...)
	}
	return arguments
}
