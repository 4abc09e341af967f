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

// findJoinColumns returns the sorted columns of the item alias that an equality compares with those of another item. nodes has the items and the conditions
// of f. It returns nil if they include a unique key, because the other item then only looks up a value.
func (f *fromClause) findJoinColumns(alias string, nodes []*pg.Node) (names []string) {
	table := f.tables[alias]
	isItem := func(node any) bool {
		reference, isReference := node.(*pg.RangeVar)
		return isReference && getAlias(reference) == alias
	}
	syntax.Walk(nodes, func(node any) bool {
		switch node := node.(type) {
		case *pg.SelectStmt:
			return false
		case *pg.JoinExpr:
			if syntax.Contains([]*pg.Node{node.Larg, node.Rarg}, isItem) {
				names = append(names, f.listSharedColumns(alias, node)...)
			}
		case *pg.A_Expr:
			if isEquality(node.Name) {
				leftNames, isLeftForeign := f.listOwnColumns(alias, node.Lexpr)
				rightNames, isRightForeign := f.listOwnColumns(alias, node.Rexpr)
				if isLeftForeign || isRightForeign {
					names = slices.Concat(names, leftNames, rightNames)
				}
			}
		}
		return true
	})
	names = slices.DeleteFunc(names, func(name string) bool { return table.FindColumn(name) < 0 })
	if len(names) == 0 || slices.ContainsFunc(table.UniqueKeys, func(key []string) bool { return sliceset.ContainsAll(names, key) }) {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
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
