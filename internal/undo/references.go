package undo

// This file finds the column references that certainly belong to another relation than the table of an increment.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// findOtherReferences returns those references in root. rowNames has the names and aliases of the increment's table.
func (d dependencySearch) findOtherReferences(root *pg.Node, rowNames []string) map[*pg.ColumnRef]bool {
	var otherNames, commonTableNames []string
	ambiguousNames := slices.Clone(rowNames)
	syntax.Walk([]*pg.Node{root, d.statement.Node}, func(node any) bool {
		switch node := node.(type) {
		case *pg.RangeVar:
			otherNames = append(otherNames, node.Relname, node.Alias.GetAliasname())
		case *pg.JoinExpr:
			ambiguousNames = append(ambiguousNames, node.Alias.GetAliasname(), node.JoinUsingAlias.GetAliasname())
		case *pg.CommonTableExpr:
			commonTableNames = append(commonTableNames, node.Ctename)
		}
		return true
	})
	isOther := map[*pg.ColumnRef]bool{}
	syntax.Walk(root, func(node any) bool {
		switch node := node.(type) {
		case *pg.ColumnRef:
			qualifier, _ := syntax.SplitName(node.Fields)
			isOther[node] = isOther[node] || qualifier != "" && slices.Contains(otherNames, qualifier) && !slices.Contains(ambiguousNames, qualifier)
		case *pg.SelectStmt:
			if commonTableNames == nil && !syntax.Contains(node, d.isOwnTable) {
				d.markLocalReferences(node, isOther)
			}
		}
		return true
	})
	return isOther
}

func (d dependencySearch) isOwnTable(node any) bool {
	relation, _ := node.(*pg.RangeVar)
	return slices.Contains(d.tableNames, relation.GetRelname())
}

// markLocalReferences adds to isLocal the unqualified references in the select list and the filter of query that its FROM clause resolves.
func (d dependencySearch) markLocalReferences(query *pg.SelectStmt, isLocal map[*pg.ColumnRef]bool) {
	columns := []string{"*"}
	for _, item := range query.FromClause {
		if relation := item.GetRangeVar(); relation != nil && relation.Alias.GetColnames() == nil {
			columns = append(columns, d.schema.listRelationColumns(relation.Relname)...)
		}
	}
	syntax.Walk(append([]*pg.Node{query.WhereClause}, query.TargetList...), func(node any) bool {
		reference, _ := node.(*pg.ColumnRef)
		if names := syntax.GetNames(reference.GetFields()); len(names) == 1 && slices.Contains(columns, names[0]) {
			isLocal[reference] = true
		}
		return true
	})
}

// listImplicitColumns returns the columns that node reads or renames without a column reference. "*" stands for any column.
func listImplicitColumns(node any) []string {
	switch node := node.(type) {
	case *pg.RangeVar:
		if node.Alias.GetColnames() != nil {
			return []string{"*"}
		}
	case *pg.JoinExpr:
		if node.IsNatural || node.Alias.GetColnames() != nil {
			return []string{"*"}
		}
		return syntax.GetNames(node.UsingClause)
	}
	return nil
}

// findUsedColumns returns the names of the columns that root can read outside the nodes in isIgnored. "*" stands for any column.
func (s *Schema) findUsedColumns(root *pg.Node, isIgnored map[any]bool) map[string]bool {
	isUsed := map[string]bool{}
	var rowNames []string
	syntax.Walk(root, func(node any) bool {
		if isIgnored[node] {
			return false
		}
		switch node := node.(type) {
		case *pg.RangeVar:
			rowNames = append(rowNames, node.Relname, node.Alias.GetAliasname())
		case *pg.JoinExpr:
			rowNames = append(rowNames, node.Alias.GetAliasname())
		case *pg.ColumnRef:
			qualifier, name := syntax.SplitName(node.Fields)
			isUsed[name] = true
			// "row.name" can call a function with the whole row.
			isUsed["*"] = isUsed["*"] || qualifier != "" && s.functionOIDs[name] != nil
		}
		for _, name := range listImplicitColumns(node) {
			isUsed[name] = true
		}
		return true
	})
	isUsed["*"] = isUsed["*"] || slices.ContainsFunc(rowNames, func(name string) bool { return isUsed[name] })
	return isUsed
}

// listTablesByName returns the root tables with name in any schema.
func (s *Schema) listTablesByName(name string) (tables []*table) {
	for _, candidate := range s.tables {
		if candidate.Name == name {
			tables = append(tables, candidate)
		}
	}
	return tables
}
