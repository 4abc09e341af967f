package series

// The parts run in the order of the key. This file refuses a statement that generates
// values, such as those of a sequence, in another order.

import (
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// checkSortOrder follows the restriction of the step origin.
func (r *restriction) checkSortOrder(origin footprint.Origin) error {
	if r.isSorted && r.nestedUses.GeneratesOrderedValues[origin] {
		return errors.New("it generates identifiers or times in the order of an ORDER BY, which would apply to each part; order by the key, or remove ORDER BY")
	}
	return nil
}

// isSortedAcrossParts reports whether query, whose FROM clause is f, has an order that the sequence of the parts does not give.
func (f *fromClause) isSortedAcrossParts(query *pg.SelectStmt) bool {
	if len(query.SortClause) == 0 {
		return f.hasSortedTable
	}
	for index, class := range f.keyClasses[:min(len(f.keyClasses), len(query.SortClause))] {
		order := query.SortClause[index].GetSortBy()
		isAscending := order.SortbyDir == pg.SortByDir_SORTBY_DEFAULT || order.SortbyDir == pg.SortByDir_SORTBY_ASC
		if !isAscending || !f.isMember(class, resolveSortExpression(order.Node, query.TargetList)) {
			return true
		}
	}
	return false
}

// resolveSortExpression also resolves the position of an output column, unless a * precedes that.
func resolveSortExpression(expression *pg.Node, targets []*pg.Node) *pg.Node {
	position := int(expression.GetAConst().GetIval().GetIval())
	isStar := func(node any) bool {
		_, isStar := node.(*pg.A_Star)
		return isStar
	}
	if position < 1 || position > len(targets) || slices.ContainsFunc(targets[:position], func(target *pg.Node) bool { return syntax.Contains(target, isStar) }) {
		return resolveOutputName(expression, targets)
	}
	return targets[position-1].GetResTarget().Val
}
