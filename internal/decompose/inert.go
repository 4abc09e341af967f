package decompose

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

var (
	inertFunctions = []string{"count", "min", "max", "sum", "avg", "now"}
	inertOperators = []string{"=", "<>", "<", "<=", ">", ">=", "BETWEEN", "NOT BETWEEN"}
)

// IsInert reports whether a statement is a query that only displays rows, such as
// the count before an update. It writes nothing, and a row can make it fail only by
// an overflow, so a caller that discards its result need not execute it.
func (s *Schema) IsInert(sql string) bool {
	parsed, err := s.parseTree(sql)
	if err != nil || parsed.root.GetSelectStmt() == nil {
		return false
	} else if _, err := s.newPurityChecker().checkTree(parsed.root); err != nil {
		return false
	}
	isInert := true
	syntax.Walk(parsed.root, func(node any) bool {
		isInert = isInert && s.isInertNode(node)
		return isInert
	})
	return isInert
}

func (s *Schema) isInertNode(node any) bool {
	switch node := node.(type) {
	case *pg.SelectStmt:
		return !slices.ContainsFunc([]*pg.Node{node.LimitCount, node.LimitOffset}, func(limit *pg.Node) bool { return limit != nil && limit.GetAConst() == nil })
	case *pg.FuncCall:
		name := getFunctionName(node)
		return node.Over == nil && slices.Contains(inertFunctions, name) &&
			!slices.ContainsFunc(s.Functions[name], func(candidate function) bool { return !candidate.IsBuiltIn })
	case *pg.A_Expr:
		_, name := syntax.SplitName(node.Name)
		// An error in an expression without columns is the same on any data.
		return slices.Contains(inertOperators, name) || !readsRows(node)
	case *pg.TypeCast:
		return !readsRows(node)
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
		return isColumn || isQuery || (isCall && getFunctionName(call) != "now")
	})
}
