package footprint

// This file finds the columns that have a part in the value of an expression, in every row. One
// operand of AND does so only if the result is true, and one of OR only if it is not.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// columnSearch resolves names in level. With listOther, it also has the columns of subqueries and parameters.
type columnSearch struct {
	level     *scope
	listOther func(node any) []*column
	// These may be nil. They have the meaning of the analyzer's methods.
	listUnusedArguments func(call *pg.FuncCall) []*pg.Node
	findFieldTest       func(node any) (selectors []*pg.Node, isFound bool)
	// isInCondition enables findFieldTest.
	isInCondition bool
}

// listCertainColumns returns the columns that the expressions in root evaluate for every row, outside subqueries.
func listCertainColumns(root any, level *scope) []*column {
	return columnSearch{level: level}.listColumns(root)
}

// newColumnSearch returns a search for expressions whose subqueries have been analyzed.
func (a *analyzer) newColumnSearch(env environment) columnSearch {
	search := columnSearch{level: env.scope, isInCondition: env.isInCondition}
	env.isInCondition = true
	search.listUnusedArguments = func(call *pg.FuncCall) []*pg.Node { return a.listUnusedArguments(call, env) }
	search.findFieldTest = func(node any) ([]*pg.Node, bool) { return a.findFieldTest(node, env) }
	search.listOther = func(node any) []*column {
		if parameter, isParameter := node.(*pg.ParamRef); isParameter {
			return []*column{a.getParameter(parameter, env)}
		}
		if link, _ := node.(*pg.SubLink); a.subLinkOutputs[link] != nil && link.SubLinkType != pg.SubLinkType_EXISTS_SUBLINK {
			return a.subLinkOutputs[link].columns
		}
		return nil
	}
	return search
}

// findCertainOperands reports whether node is a call or a test of a field that uses only some of its operands whole, and returns those.
func (s columnSearch) findCertainOperands(node any) (operands []*pg.Node, isFound bool) {
	if call, isCall := node.(*pg.FuncCall); isCall && s.listUnusedArguments != nil {
		if unused := s.listUnusedArguments(call); len(unused) > 0 {
			return slices.DeleteFunc(slices.Clone(call.Args), func(argument *pg.Node) bool { return slices.Contains(unused, argument) }), true
		}
	}
	if s.findFieldTest == nil || !s.isInCondition {
		return nil, false
	}
	return s.findFieldTest(node)
}

// listColumns returns the columns of the expressions in root, whatever their results.
func (s columnSearch) listColumns(root any) (columns []*column) {
	syntax.Walk(root, func(node any) bool {
		if columns = append(columns, listWholeRowReads(node, s.level)...); s.listOther != nil {
			columns = append(columns, s.listOther(node)...)
		}
		if operands, isFound := s.findCertainOperands(node); isFound {
			columns = append(columns, s.listColumns(operands)...)
			return false
		}
		switch node := node.(type) {
		case *pg.ColumnRef:
			columns = append(columns, s.level.resolve(node))
		case *pg.BoolExpr:
			columns = append(columns, s.listCommonColumns(node.Args, s.listEach(node.Args))...)
		case *pg.A_Expr:
			if len(listAlternatives(node)) == 0 {
				return true
			}
			columns = slices.Concat(columns, s.listColumns(node.Lexpr), s.listCommonColumns(listAlternatives(node), s.listEach(listAlternatives(node))))
		case *pg.CaseExpr:
			columns = append(columns, s.listCaseColumns(node)...)
		case *pg.CoalesceExpr:
			columns = append(columns, s.listColumns(node.Args[0])...)
		case *pg.SelectStmt:
		default:
			return !ignoresValues(node, s.level)
		}
		return false
	})
	return columns
}

// listEach returns the result of listColumns for each of nodes.
func (s columnSearch) listEach(nodes []*pg.Node) (lists [][]*column) {
	for _, node := range nodes {
		lists = append(lists, s.listColumns(node))
	}
	return lists
}

// listTestedColumns returns the columns of condition, which may be nil, in the rows for which it is true or, without isTrue, is not.
func (s columnSearch) listTestedColumns(condition *pg.Node, isTrue bool) []*column {
	ifTrue, ifFalse := s.listColumnsByOutcome(condition)
	if isTrue {
		return ifTrue
	}
	return ifFalse
}

func (s columnSearch) listColumnsByOutcome(condition *pg.Node) (ifTrue, ifFalse []*column) {
	expression := condition.GetBoolExpr()
	if expression == nil {
		ifTrue = s.listColumns(condition)
		return ifTrue, slices.Clone(ifTrue)
	}
	trueLists, falseLists := make([][]*column, len(expression.Args)), make([][]*column, len(expression.Args))
	for index, operand := range expression.Args {
		trueLists[index], falseLists[index] = s.listColumnsByOutcome(operand)
	}
	switch expression.Boolop {
	case pg.BoolExprType_NOT_EXPR:
		return falseLists[0], trueLists[0]
	case pg.BoolExprType_AND_EXPR:
		return slices.Concat(trueLists...), s.listCommonColumns(expression.Args, falseLists)
	default:
		return s.listCommonColumns(expression.Args, trueLists), slices.Concat(falseLists...)
	}
}

// listCommonColumns returns the columns that are in each of lists, which is parallel to alternatives. A test of
// existence has no columns, but does not remove its own: if that alternative decides, there is no row.
func (s columnSearch) listCommonColumns(alternatives []*pg.Node, lists [][]*column) []*column {
	first := slices.IndexFunc(lists, func(list []*column) bool { return len(list) > 0 })
	if first < 0 {
		return nil
	}
	common := slices.Clone(lists[first])
	for index, list := range lists {
		if test := alternatives[index].GetNullTest(); isExistenceTest(test, s.level) {
			list = s.listColumns(test.Arg)
		}
		common = intersectColumns(common, list)
	}
	return common
}

func (s columnSearch) listCaseColumns(expression *pg.CaseExpr) []*column {
	conditionSearch := s
	conditionSearch.isInCondition = true
	common := s.listColumns(expression.Defresult)
	for _, node := range slices.Backward(expression.Args) {
		ifTrue, ifFalse := conditionSearch.listColumnsByOutcome(node.GetCaseWhen().Expr)
		common = intersectColumns(append(ifTrue, s.listColumns(node.GetCaseWhen().Result)...), append(common, ifFalse...))
	}
	return append(common, conditionSearch.listColumns(expression.Arg)...)
}

// intersectColumns removes from left the columns that right lacks. Each reference to a field has its own column.
func intersectColumns(left, right []*column) []*column {
	return slices.DeleteFunc(left, func(current *column) bool {
		return !slices.ContainsFunc(right, func(other *column) bool {
			return other == current || current.record != nil && other.record == current.record && other.name == current.name
		})
	})
}

// listAlternatives returns the items of "IN (...)" or "ANY (ARRAY[...])".
func listAlternatives(expression *pg.A_Expr) []*pg.Node {
	if expression.Kind != pg.A_Expr_Kind_AEXPR_IN && expression.Kind != pg.A_Expr_Kind_AEXPR_OP_ANY {
		return nil
	}
	return slices.Concat(expression.Rexpr.GetList().GetItems(), expression.Rexpr.GetAArrayExpr().GetElements())
}

// ignoresValues reports whether the result of node need not depend on the values below it: those
// of an order, of an aggregate of only some rows, of a count of a column or of rows, and of a test of existence.
func ignoresValues(node any, level *scope) bool {
	call, isCall := node.(*pg.FuncCall)
	test, _ := node.(*pg.NullTest)
	_, name := syntax.SplitName(call.GetFuncname())
	return isNodeOf[*pg.SortBy](node) || isExistenceTest(test, level) ||
		isCall && (call.AggFilter != nil || name == "count" && !call.AggDistinct && len(call.Args) == 1 && call.Args[0].GetColumnRef() != nil)
}

// isExistenceTest reports whether test, which may be nil, is that of a NOT NULL column. It shows only whether the row exists.
func isExistenceTest(test *pg.NullTest, level *scope) bool {
	reference := test.GetArg().GetColumnRef()
	if reference == nil {
		return false
	}
	tested := level.resolve(reference).attribute
	return tested != nil && tested.IsNotNull
}

// hasConditionalOperands reports whether the result of node can be independent of one of its operands.
// Those of a PL/pgSQL condition count for its result true.
func hasConditionalOperands(node any, env environment) bool {
	switch node := node.(type) {
	case *pg.BoolExpr:
		fragment := env.location.Fragment
		isTested := node.Boolop == pg.BoolExprType_AND_EXPR && fragment.IsCondition && getSoleTarget(fragment.Node).GetBoolExpr() == node
		return !isTested && node.Boolop != pg.BoolExprType_NOT_EXPR
	case *pg.A_Expr:
		return len(listAlternatives(node)) > 0
	}
	return isNodeOf[*pg.CaseExpr](node) || isNodeOf[*pg.CoalesceExpr](node)
}

// proveTestedColumns proves the reads of condition for the rows in which its result is isTrue.
func (a *analyzer) proveTestedColumns(condition *pg.Node, isTrue bool, env environment) {
	env.isInCondition = true
	if env.provesReads {
		deriveColumn("", a.newColumnSearch(env).listTestedColumns(condition, isTrue)...).prove(env)
	}
	if env.provesReads && isTrue {
		deriveColumn("", a.newColumnSearch(env).listColumns(a.listArgumentsUsedUnlessNull(condition, env))...).prove(env)
	}
}

// readCondition is readExpression for a condition, which may be nil, that the statement's rows satisfy.
func (a *analyzer) readCondition(condition *pg.Node, env environment) {
	if expression := condition.GetBoolExpr(); expression.GetBoolop() == pg.BoolExprType_AND_EXPR {
		for _, operand := range expression.Args {
			a.readCondition(operand, env)
		}
		return
	}
	env.isInCondition = true
	a.readExpression(condition, env)
	a.proveTestedColumns(condition, true, env)
}
