package footprint

// This file decides where a value comes from. It is a constant, or it follows
// from current data, or neither is proven. Only the overwrite rule uses this.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// lookupOperators return a part of their left operand.
var lookupOperators = []string{"->", "->>", "#>", "#>>"}

// isConstant reports whether the values of the expressions in root depend only
// on the file's text. A CASE that selects among constants is constant.
func (a *analyzer) isConstant(root any, env environment) bool {
	isConstant := true
	syntax.Walk(root, func(node any) bool {
		switch node := node.(type) {
		case *pg.ColumnRef:
			isConstant = isConstant && env.scope.resolve(node).isConstant
			return false
		case *pg.CaseExpr:
			for _, branch := range node.Args {
				isConstant = isConstant && a.isConstant(branch.GetCaseWhen().GetResult(), env)
			}
			isConstant = isConstant && a.isConstant(node.Defresult, env)
			return false
		case *pg.FuncCall:
			isConstant = isConstant && !node.AggStar && node.Over == nil && a.isBuiltinCall(node) && !a.isVolatileCall(node)
		case *pg.SelectStmt:
			isConstant = isConstant && len(node.FromClause) == 0
		case *pg.ParamRef:
			isConstant = false
		case *pg.A_Const: // 'now' is more often text than a timestamp, unless it is cast.
			return false
		case *pg.TypeCast:
			isConstant = isConstant && !isTimeNode(syntax.Unwrap(node.Arg))
		}
		isConstant = isConstant && !isTimeNode(node)
		return isConstant
	})
	return isConstant
}

func (a *analyzer) isVolatileCall(call *pg.FuncCall) bool {
	return a.canCall(call, func(function *functionDefinition) bool { return function.Volatility == "v" })
}

// holdsCurrentData is false for a column in which the proposal may have stored a constant.
func (a *analyzer) holdsCurrentData(table *tableDefinition, name string) bool {
	return !a.hasHiddenWrites && !a.blindColumns[tableColumn{table.RootOID, name}]
}

// isCurrent reports whether, for every row, one of the expressions in root
// follows from current data, the clock or a volatile built-in function. The
// subqueries in root must have been analyzed.
func (a *analyzer) isCurrent(root any, env environment) (isCurrent bool) {
	syntax.Walk(root, func(node any) bool {
		if isCurrent {
			return false
		}
		switch node := node.(type) {
		case *pg.ColumnRef:
			isCurrent = env.scope.resolve(node).isCurrent
		case *pg.CaseExpr:
			isCurrent = a.isCurrent(node.Defresult, env) &&
				!slices.ContainsFunc(node.Args, func(branch *pg.Node) bool { return !a.isCurrent(branch.GetCaseWhen().GetResult(), env) })
		case *pg.CoalesceExpr:
			isCurrent = a.isCurrent(node.Args[0], env)
		case *pg.A_Indirection:
			isCurrent = a.isCurrent(node.Arg, env)
		case *pg.SubLink:
			output := a.subLinkOutputs[node]
			isCurrent = output != nil && output.isCurrent()
		case *pg.A_Expr:
			if _, operator := syntax.SplitName(node.Name); !slices.Contains(lookupOperators, operator) {
				return true
			}
			isCurrent = a.isCurrent(node.Lexpr, env)
		case *pg.FuncCall:
			isCurrent = a.isCurrentCall(node, env)
			return true
		case *pg.TypeCast:
			isCurrent = isTimeNode(syntax.Unwrap(node.Arg))
			return true
		case *pg.SQLValueFunction:
			isCurrent = isTimeNode(node) || env.isSessionCurrent
		case *pg.SelectStmt:
		default:
			return true
		}
		return false
	})
	return isCurrent
}

func (a *analyzer) isCurrentCall(call *pg.FuncCall, env environment) bool {
	_, name := syntax.SplitName(call.Funcname)
	if slices.Contains(generatorFunctions, name) || a.isBuiltinCall(call) && (isTimeNode(call) || a.isVolatileCall(call) || env.isSessionCurrent && name == "current_setting") {
		return true
	}
	// An aggregate over a table follows from its current rows, whatever the proposal added to them.
	return a.canCall(call, func(function *functionDefinition) bool { return function.IsAggregate }) &&
		slices.ContainsFunc(env.scope.output.columns, func(current *column) bool { return current.access != nil && current.access.kind == accessScan }) &&
		(call.AggStar || slices.ContainsFunc(listCertainColumns(call.Args, env.scope), func(current *column) bool { return current.access != nil }))
}
