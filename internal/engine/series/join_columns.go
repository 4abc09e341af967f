package series

// A table that is joined through a third one, or by another column than the key, has no value that says to which part its row belongs.
// Any change of its join columns can move that row to another part.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// findJoinColumns returns the sorted columns of the item alias that are in a condition with a column of another item. items has the items of f.
// It returns nil if another item only looks up a value: the columns are exactly one unique key in equalities, or one equals columns of items that isReachedByKeys selects.
func (f *fromClause) findJoinColumns(alias string, items []*pg.Node) (names []string) {
	table := f.tables[alias]
	isItem := func(node any) bool {
		reference, isReference := node.(*pg.RangeVar)
		return isReference && getAlias(reference) == alias
	}
	conditions := slices.Clone(f.conditions)
	syntax.Walk(items, func(node any) bool {
		if join, isJoin := node.(*pg.JoinExpr); isJoin && syntax.Contains([]*pg.Node{join.Larg, join.Rarg}, isItem) {
			names = append(names, f.listSharedColumns(alias, join)...)
			conditions = append(conditions, syntax.ListConjuncts(join.Quals)...)
		}
		_, isQuery := node.(*pg.SelectStmt)
		return !isQuery
	})
	hasOnlyEqualities := true
	var lookupNames []string
	for _, condition := range conditions {
		if ownNames, hasForeignColumn := f.listOwnColumns(alias, condition); hasForeignColumn && len(ownNames) > 0 {
			names = append(names, ownNames...)
			comparison := condition.GetAExpr()
			if comparison.GetKind() != pg.A_Expr_Kind_AEXPR_OP || !isEquality(comparison.Name) {
				hasOnlyEqualities = false
				continue
			}
			pair := []column{f.resolveColumn(comparison.Lexpr), f.resolveColumn(comparison.Rexpr)}
			for side, own := range pair {
				if own.alias == alias && f.isReachedByKeys(pair[1-side].alias, []string{alias}) {
					lookupNames = append(lookupNames, own.name)
				}
			}
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool { return table.FindColumn(name) < 0 })
	isLookupKey := func(key []string) bool {
		return sliceset.ContainsAll(lookupNames, key) || hasOnlyEqualities && sliceset.ContainsAll(names, key) && sliceset.ContainsAll(key, names)
	}
	if len(names) == 0 || slices.ContainsFunc(table.UniqueKeys, isLookupKey) {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// isReachedByKeys reports whether the item alias has the series' key, or is looked up from such an item by a chain of unique keys that avoids visitedAliases.
func (f *fromClause) isReachedByKeys(alias string, visitedAliases []string) bool {
	if f.findKeyColumns(alias) != nil {
		return true
	}
	if f.tables[alias] == nil || slices.Contains(visitedAliases, alias) {
		return false
	}
	visitedAliases = append(slices.Clip(visitedAliases), alias)
	var names []string
	for _, condition := range f.conditions {
		comparison := condition.GetAExpr()
		if comparison.GetKind() != pg.A_Expr_Kind_AEXPR_OP || !isEquality(comparison.Name) {
			continue
		}
		pair := []column{f.resolveColumn(comparison.Lexpr), f.resolveColumn(comparison.Rexpr)}
		for side, own := range pair {
			if own.alias == alias && f.isReachedByKeys(pair[1-side].alias, visitedAliases) {
				names = append(names, own.name)
			}
		}
	}
	return slices.ContainsFunc(f.tables[alias].UniqueKeys, func(key []string) bool { return sliceset.ContainsAll(names, key) })
}

// listSharedColumns returns the names by which USING or NATURAL can join the item alias.
func (f *fromClause) listSharedColumns(alias string, join *pg.JoinExpr) []string {
	if !join.IsNatural {
		return syntax.GetNames(join.UsingClause)
	}
	var others []*catalog.Table
	for otherAlias, table := range f.tables {
		if otherAlias != alias {
			others = append(others, table)
		}
	}
	return slices.DeleteFunc(f.tables[alias].ListColumnNames(), func(name string) bool {
		return !slices.ContainsFunc(others, func(other *catalog.Table) bool { return other.FindColumn(name) >= 0 })
	})
}

// listOwnColumns returns the columns of the item alias in expression, and whether that has a column of another item.
func (f *fromClause) listOwnColumns(alias string, expression *pg.Node) (names []string, hasForeignColumn bool) {
	syntax.Walk(expression, func(node any) bool {
		if reference, isColumn := node.(*pg.ColumnRef); isColumn {
			resolved := f.resolveColumn(&pg.Node{Node: &pg.Node_ColumnRef{ColumnRef: reference}})
			if resolved.alias == alias {
				names = append(names, resolved.name)
			} else {
				hasForeignColumn = true
			}
		}
		_, isQuery := node.(*pg.SelectStmt)
		return !isQuery
	})
	return names, hasForeignColumn
}
