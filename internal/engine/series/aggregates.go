package series

// This file finds the query to which an aggregate belongs.

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

func (r *restriction) isGrouped(node *pg.SelectStmt) bool {
	return len(node.GroupClause) > 0 || node.HavingClause != nil || containsCall(node, r.isAggregate) ||
		slices.ContainsFunc(slices.Concat(node.TargetList, node.SortClause), r.hasOuterAggregate)
}

func (r *restriction) isAggregate(call *pg.FuncCall) bool {
	_, name := syntax.SplitName(call.GetFuncname())
	return call != nil && call.Over == nil && slices.Contains(r.aggregateNames, name)
}

// hasOuterAggregate reports whether a subquery in output has an aggregate whose columns are
// all from outside output. PostgreSQL computes that over the rows of the query around output.
func (r *restriction) hasOuterAggregate(output *pg.Node) bool {
	return syntax.Contains(output, func(node any) bool {
		call, _ := node.(*pg.FuncCall)
		if !r.isAggregate(call) {
			return false
		}
		hasColumn := false
		hasInnerColumn := syntax.Contains(call, func(argument any) bool {
			reference, isColumn := argument.(*pg.ColumnRef)
			hasColumn = hasColumn || isColumn
			return isColumn && syntax.Contains(output, func(item any) bool { return r.mayHaveColumn(item, reference) })
		})
		return hasColumn && !hasInnerColumn
	})
}

// mayHaveColumn reports whether item is a FROM item to which reference can refer.
func (r *restriction) mayHaveColumn(item any, reference *pg.ColumnRef) bool {
	name := reference.Fields[len(reference.Fields)-1].GetString_().GetSval()
	var alias string
	mayHaveName := true
	switch item := item.(type) {
	case *pg.RangeVar:
		alias = getAlias(item)
		table := cmp.Or(r.findTable(item), r.findImageTable(item))
		mayHaveName = table == nil || table.FindColumn(name) >= 0 || name == alias || len(item.Alias.GetColnames()) > 0
	case *pg.JoinExpr:
		alias = item.Alias.GetAliasname()
		mayHaveName = false
		if alias == "" {
			return false
		}
	case interface{ GetAlias() *pg.Alias }:
		alias = item.GetAlias().GetAliasname()
	default:
		return false
	}
	if len(reference.Fields) == 1 {
		return mayHaveName
	}
	// A function without an alias has its own name.
	return alias == "" || alias == reference.Fields[len(reference.Fields)-2].GetString_().GetSval()
}
