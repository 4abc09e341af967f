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
		if a.tracesConstants {
			if lacksData, isDecided := a.lacksData(node, env); isDecided {
				isConstant = isConstant && lacksData
				return false
			}
		}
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

func (a *analyzer) isAggregateCall(call *pg.FuncCall) bool {
	return a.canCall(call, func(function *functionDefinition) bool { return function.IsAggregate })
}

// holdsCurrentData is false for a column in which the proposal may have stored a constant.
func (a *analyzer) holdsCurrentData(table *tableDefinition, name string, env environment) bool {
	column := tableColumn{table.RootOID, name}
	isValid := func() bool { return !a.hasHiddenWrites && !a.mayHoldConstant(table, name, map[tableColumn]bool{}) }
	if !env.site.isShared {
		return a.acceptProof(loopProof{column: column}, env, isValid)
	}
	// Shared code is analyzed once, but can run again after any further write.
	proof := loopProof{column: column, isShared: true}
	if a.refutedProofs[proof] || !isValid() {
		return false
	}
	a.pendingUses = append(a.pendingUses, pendingProof{proof, isValid})
	return true
}

// mayHoldConstant reports whether the writes so far can have stored a constant in the column name of table,
// also through its generation expression or ON UPDATE CASCADE. It adds the columns that it tests to isVisited.
func (a *analyzer) mayHoldConstant(table *tableDefinition, name string, isVisited map[tableColumn]bool) bool {
	column := tableColumn{table.RootOID, name}
	if a.blindColumns[column] {
		return true
	}
	target := table.Attributes[name]
	if target == nil || !a.isWritten[table.RootOID] || isVisited[column] {
		return false
	}
	isVisited[column] = true
	if target.IsGenerated {
		return syntax.Contains(target.defaultExpression, func(node any) bool {
			reference, isReference := node.(*pg.ColumnRef)
			return isReference && a.mayHoldConstant(table, reference.Fields[len(reference.Fields)-1].GetString_().GetSval(), isVisited)
		})
	}
	return slices.ContainsFunc(a.schema.listForeignKeys(table.RootOID), func(constraint foreignKey) bool {
		index := slices.Index(constraint.Columns, name)
		if constraint.childOID != table.RootOID || constraint.OnUpdate != actionCascade || index < 0 || !a.isWritten[constraint.ReferencedOID] {
			return false
		}
		parent := a.schema.getTable(constraint.ReferencedOID)
		return parent != nil && a.mayHoldConstant(parent, constraint.ReferencedColumns[index], isVisited)
	})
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
			// A trigger's stamp can have a default for a session without that setting.
			isCurrent = a.isCurrent(node.Args[0], env) && (env.isSessionCurrent || a.hasNeutralFallback(node) ||
				!slices.ContainsFunc(node.Args[1:], func(argument *pg.Node) bool { return !a.isCurrent(argument, env) }))
		case *pg.ParamRef:
			isCurrent = a.getParameter(node, env).isCurrent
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

// emptyValues are the texts of the values that stand for nothing.
var emptyValues = []string{"0", "0.0", "0.00", "", "f", "{}", "[]"}

// collectingAggregates return NULL for no rows, where their result is one of emptyValues by its nature.
var collectingAggregates = []string{"sum", "count", "bool_or", "string_agg", "array_agg", "json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg"}

// hasNeutralFallback reports whether expression only writes NULL as an empty value. That
// is not so for a subquery or another aggregate, whose NULL can mean that it read no row.
func (a *analyzer) hasNeutralFallback(expression *pg.CoalesceExpr) bool {
	fallback, isLiteral := syntax.GetLiteral(expression.Args[len(expression.Args)-1])
	if len(expression.Args) != 2 || !isLiteral || !slices.Contains(emptyValues, fallback.Text) {
		return false
	}
	value := expression.Args[0]
	if targets := value.GetSubLink().GetSubselect().GetSelectStmt().GetTargetList(); len(targets) == 1 {
		value = targets[0].GetResTarget().GetVal()
	} else if !syntax.Contains(value, func(node any) bool {
		call, isCall := node.(*pg.FuncCall)
		return isNodeOf[*pg.SubLink](node) || isCall && a.isAggregateCall(call)
	}) {
		return true
	}
	return syntax.Contains(value, func(node any) bool {
		call, _ := node.(*pg.FuncCall)
		_, name := syntax.SplitName(call.GetFuncname())
		return slices.Contains(collectingAggregates, name)
	})
}

// describeValue returns what is known about the values of node, whose subqueries and calls must have been analyzed.
func (a *analyzer) describeValue(node *pg.Node, env environment) *column {
	if reference := node.GetColumnRef(); reference != nil {
		return env.scope.resolve(reference)
	}
	if link := node.GetSubLink(); link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK {
		if output := a.subLinkOutputs[link]; output != nil && len(output.columns) == 1 && !output.hasUnknownWidth {
			return output.columns[0].copyValues("")
		}
	}
	value := &column{isConstant: a.isConstant(node, env), isCurrent: a.isCurrent(node, env), isGenerated: isGeneratorCall(node)}
	switch results := syntax.ListResults(node); {
	case isLiteral(node):
		value.literals = []*pg.Node{node}
	case value.isCurrent || node.GetCoalesceExpr() != nil && !value.isConstant && a.hasNeutralFallback(node.GetCoalesceExpr()):
	case len(results) > 1:
		a.describeResults(value, results, env)
	case node.GetTypeCast() != nil:
		value.constants = a.describeValue(node.GetTypeCast().Arg, env).listConstants()
	case node.GetAExpr() != nil && value.isConstant && a.tracesConstants:
		value.constants = a.foldOperator(node.GetAExpr(), env)
	case node.GetParamRef() != nil:
		value.constants = a.getParameter(node.GetParamRef(), env).constants
	case a.isUserCall(syntax.Unwrap(node)):
		value.constants = a.getCallResult(node.GetFuncCall()).constants
	case a.tracesConstants && len(node.GetFuncCall().GetArgs()) == 1 && a.isAggregateCall(node.GetFuncCall()): // It can have one row.
		value.constants = a.describeValue(node.GetFuncCall().Args[0], env).listConstants()
	}
	return value
}

// describeResults completes value, which is one of results.
func (a *analyzer) describeResults(value *column, results []*pg.Node, env environment) {
	hasUnknownConstant := false
	value.isOtherwiseCurrent = !value.isConstant
	for _, result := range results {
		branch := a.describeValue(result, env)
		value.constants = addLiterals(value.constants, branch.listConstants())
		value.isOtherwiseCurrent = value.isOtherwiseCurrent && (isLiteral(result) && branch.isConstant || branch.isCurrent || branch.isOtherwiseCurrent)
		value.hasDataBranch = value.hasDataBranch || !branch.isConstant
		if hasUnknownConstant = hasUnknownConstant || branch.isUnknownConstant() || len(value.constants) > maxConstants; hasUnknownConstant {
			value.constants, value.isOtherwiseCurrent = nil, false
		}
	}
	value.isConstant = value.isConstant || a.tracesConstants && hasUnknownConstant
}
