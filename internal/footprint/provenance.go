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

// combiningFunctions are the built-in functions whose result follows from each argument.
// For any other, only the first argument counts: a later one can select among its constants.
var combiningFunctions = []string{
	"age", "concat", "concat_ws", "date_bin", "date_part", "date_trunc", "extract", "format", "json_build_array", "json_build_object",
	"jsonb_build_array", "jsonb_build_object", "make_date", "make_interval", "timezone", "to_tsvector", "json_to_tsvector", "jsonb_to_tsvector",
}

// changingFunctions are the built-in functions, besides those of the clock and generatorFunctions, that return a new value.
var changingFunctions = []string{"random", "random_normal", "array_sample", "array_shuffle", "currval", "lastval", "pg_current_xact_id", "txid_current"}

var timeTypes = []string{"date", "time", "timetz", "timestamp", "timestamptz"}

// isClockCast reports whether cast reads the clock, as 'now'::timestamptz does.
func isClockCast(cast *pg.TypeCast) bool {
	schema, name := syntax.SplitName(cast.TypeName.GetNames())
	return cast.Arg.GetAConst() != nil && isTimeNode(cast.Arg.GetAConst()) && slices.Contains(timeTypes, name) && (schema == "" || schema == "pg_catalog")
}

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
			isConstant = isConstant && !isClockCast(node)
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
func (a *analyzer) holdsCurrentData(table *tableDefinition, name string, env environment) bool {
	column := tableColumn{table.RootOID, name}
	return a.acceptProof(loopProof{column: column}, env, func() bool { return !a.hasHiddenWrites && !a.blindColumns[column] })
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
			if _, operator := syntax.SplitName(node.Name); !slices.Contains(lookupOperators, operator) && node.Kind != pg.A_Expr_Kind_AEXPR_NULLIF {
				return true
			}
			isCurrent = a.isCurrent(node.Lexpr, env)
		case *pg.FuncCall:
			isCurrent = a.isCurrentCall(node, env)
		case *pg.MinMaxExpr:
			isCurrent = !slices.ContainsFunc(node.Args, func(argument *pg.Node) bool { return !a.isCurrent(argument, env) })
		case *pg.TypeCast:
			isCurrent = isClockCast(node)
			return true
		case *pg.SQLValueFunction:
			isCurrent = isTimeNode(node) || env.isSessionCurrent
		case *pg.ResTarget, *pg.MultiAssignRef, *pg.List, *pg.BoolExpr, *pg.NullTest, *pg.BooleanTest, *pg.CollateClause, *pg.A_ArrayExpr, *pg.RowExpr, *pg.SortBy:
			return true
		}
		return false
	})
	return isCurrent
}

func (a *analyzer) isCurrentCall(call *pg.FuncCall, env environment) bool {
	_, name := syntax.SplitName(call.Funcname)
	switch {
	case slices.Contains(generatorFunctions, name):
		return true
	case !a.isBuiltinCall(call):
		return false
	case isTimeNode(call) && len(call.Args) < 2 || slices.Contains(changingFunctions, name) || env.isSessionCurrent && name == "current_setting":
		return true
	case slices.Contains(combiningFunctions, name):
		return a.isCurrent(call.Args, env)
	case len(call.Args) > 0:
		return a.isCurrent(call.Args[0], env)
	case call.AggStar:
		return !env.scope.output.hasUnknownWidth && env.scope.output.isCurrent()
	}
	return call.Over != nil && a.isCurrent(call.Over.OrderClause, env)
}
