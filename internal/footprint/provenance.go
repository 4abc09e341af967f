package footprint

// This file decides where a value comes from. It is a constant, or it follows
// from current data, or neither is proven. Only the overwrite rule uses this.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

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
// also through an inheritance child, its generation expression or ON UPDATE CASCADE. It adds the columns that it tests to isVisited.
func (a *analyzer) mayHoldConstant(table *tableDefinition, name string, isVisited map[tableColumn]bool) bool {
	column := tableColumn{table.RootOID, name}
	if a.blindColumns[column] || table.hasInheritanceChildren() && slices.ContainsFunc(table.ChildOIDs, func(oid uint32) bool {
		child := a.schema.getTable(oid)
		return child == nil || a.mayHoldConstant(child, name, isVisited)
	}) {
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
			value := output.columns[0].copyValues("")
			value.source = min(value.source, sourceDataOrNull)
			return value
		}
	}
	value := &column{isConstant: a.isConstant(node, env), source: a.classifySource(node, env), isGenerated: isGeneratorCall(node)}
	value.document = a.describeDocument(node, env)
	hasConstantField := !value.isConstant && !env.isSessionCurrent && value.document.hasConstantBesideData()
	if hasConstantField {
		value.source = sourceUnknown
	}
	switch results := syntax.ListResults(node); {
	case isLiteral(node):
		value.literals = []*pg.Node{node}
	case hasConstantField && a.tracesConstants:
		value.isConstant, value.hasDataBranch = true, true
	case value.isCurrent():
	case node.GetCoalesceExpr() != nil && !value.isConstant && a.hasNeutralFallback(node.GetCoalesceExpr()):
		if first := node.GetCoalesceExpr().Args[0]; a.tracesConstants && isContainerExpression(first, env.scope) && a.hasConstantPart(first, env) {
			value.isConstant, value.hasDataBranch = true, true
		}
	case len(results) > 1:
		a.describeResults(value, results, env)
	case a.listEmptyConcatenations(node, env) != nil:
		value.constants, value.isOtherwiseCurrent, value.hasDataBranch = a.listEmptyConcatenations(node, env), true, true
	case node.GetTypeCast() != nil:
		argument := a.describeValue(node.GetTypeCast().Arg, env)
		if value.constants = argument.listConstants(); argument.isConstant && argument.hasDataBranch {
			value.isConstant, value.hasDataBranch = true, true
		}
	case node.GetAExpr() != nil && value.isConstant && a.tracesConstants:
		value.constants = a.foldOperator(node.GetAExpr(), env)
	case a.tracesConstants && !value.isConstant && a.hasSelectedOperandOrConstantPart(node, env):
		value.isConstant, value.hasDataBranch = true, true
	case node.GetAExpr() != nil:
		value.constants = a.listEmptySums(node.GetAExpr(), env)
		value.isOtherwiseCurrent, value.hasDataBranch = value.constants != nil, value.constants != nil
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
		value.isOtherwiseCurrent = value.isOtherwiseCurrent && (isLiteral(result) && branch.isConstant || branch.isCurrent() || branch.isOtherwiseCurrent)
		value.hasDataBranch = value.hasDataBranch || !branch.isConstant
		if hasUnknownConstant = hasUnknownConstant || branch.isUnknownConstant() || len(value.constants) > maxConstants; hasUnknownConstant {
			value.constants, value.isOtherwiseCurrent = nil, false
		}
	}
	value.isConstant = value.isConstant || a.tracesConstants && hasUnknownConstant
}
