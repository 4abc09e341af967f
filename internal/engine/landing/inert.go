package landing

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

var (
	inertFunctions = []string{"count", "min", "max", "sum", "avg", "now"}
	inertOperators = []string{"=", "<>", "<", "<=", ">", ">="}
	// exactSumOIDs are those of sum and avg of the integer types and numeric, which cannot overflow.
	exactSumOIDs = []uint32{2100, 2101, 2102, 2103, 2107, 2108, 2109, 2114}
)

// isInert reports whether a bound statement is a query that only displays rows, such as
// the count before an update. It writes nothing and no row can make it fail, so a landing,
// which discards its result, need not execute it.
func isInert(analysis *relational.Analysis) bool {
	for _, relation := range analysis.Relations {
		if relation.Definition != "" || relation.HasRowSecurity {
			return false
		}
	}
	for _, function := range analysis.Functions {
		if !function.IsBuiltIn || ((function.Name == "sum" || function.Name == "avg") && !slices.Contains(exactSumOIDs, function.OID)) {
			return false
		}
	}
	parsed, err := syntax.Parse(analysis.SQL)
	if err != nil || parsed[0].Node.GetSelectStmt() == nil {
		return false
	}
	return !syntax.Contains(parsed[0].Node, func(node any) bool { return !isInertNode(node) })
}

func isInertNode(node any) bool {
	switch node := node.(type) {
	case *pg.SelectStmt:
		return !slices.ContainsFunc([]*pg.Node{node.LimitCount, node.LimitOffset}, func(limit *pg.Node) bool { return limit != nil && limit.GetAConst() == nil })
	case *pg.FuncCall:
		_, name := syntax.SplitName(node.Funcname)
		return node.Over == nil && slices.Contains(inertFunctions, name)
	case *pg.A_Expr:
		_, name := syntax.SplitName(node.Name)
		// An error in an expression without columns is the same on any data.
		return slices.Contains(inertOperators, name) || !readsRows(node)
	case *pg.TypeCast:
		schema, name := syntax.SplitName(node.TypeName.Names)
		return !readsRows(node) || (schema == "" && name == "text" && len(node.TypeName.ArrayBounds) == 0)
	case *pg.SubLink:
		return node.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK || node.SubLinkType == pg.SubLinkType_ANY_SUBLINK && len(node.OperName) == 0
	case *pg.ResTarget, *pg.ColumnRef, *pg.A_Star, *pg.A_Const, *pg.BoolExpr, *pg.NullTest, *pg.BooleanTest, *pg.SQLValueFunction, *pg.SortBy,
		*pg.RangeVar, *pg.RangeSubselect, *pg.JoinExpr, *pg.Alias, *pg.TypeName, *pg.List, *pg.String, *pg.Integer:
		return true
	}
	return false
}

func readsRows(expression any) bool {
	return syntax.Contains(expression, func(node any) bool {
		call, isCall := node.(*pg.FuncCall)
		_, isColumn := node.(*pg.ColumnRef)
		_, isQuery := node.(*pg.SelectStmt)
		return isColumn || isQuery || (isCall && (call.AggStar || len(call.Args) > 0))
	})
}
