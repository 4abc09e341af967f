package record

import (
	"maps"
	"math"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// listSourceColumns returns the columns from which the column at index of entry's result can get its values, through any number of views, functions and generated columns.
func (s *Schema) listSourceColumns(entry *Entry, index int) []columnName {
	sources := map[columnName]bool{}
	if name, isColumn := s.columnNames[entry.Result.Columns[index]]; isColumn {
		s.addSourceColumns(sources, name.table, []string{name.column})
	} else {
		s.addQuerySources(sources, parseEntry(entry), index)
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(sources)), func(name columnName) bool { return name.column == "" })
}

// addSourceColumns adds the columns of relation and its descendants that have one of names, or all if names is nil, and their sources.
func (s *Schema) addSourceColumns(sources map[columnName]bool, relation string, names []string) {
	relatives := s.listRelatives(relation, codeChild)
	for column, name := range s.columnNames {
		if sources[name] || !slices.Contains(relatives, name.table) || names != nil && !slices.Contains(names, name.column) {
			continue
		}
		sources[name] = true
		for _, generated := range s.code[codeKey{codeGenerated, name.table}] {
			if generated.name == name.column {
				s.addSourceColumns(sources, name.table, listColumnReferences(parseStatement(generated.sql)))
			}
		}
		for _, view := range s.code[codeKey{codeView, name.table}] {
			for _, query := range parseStatement(view.sql).GetRuleStmt().GetActions() {
				s.addQuerySources(sources, query, column.Number-1)
			}
		}
	}
}

// addQuerySources adds the sources of the column at index of query's result. Unless its select list shows them, those are all columns that query names.
func (s *Schema) addQuerySources(sources map[columnName]bool, query *pg.Node, index int) {
	var relations, aliases []string
	var isNested, hasColumnAliases bool
	syntax.Walk(query, func(node any) bool {
		switch node := node.(type) {
		case *pg.RangeVar:
			relations = append(relations, node.Relname)
			aliases = append(aliases, node.Relname, node.Alias.GetAliasname())
			hasColumnAliases = hasColumnAliases || len(node.Alias.GetColnames()) > 0
		case *pg.RangeSubselect, *pg.RangeFunction, *pg.CommonTableExpr:
			isNested = true
		case *pg.JoinExpr:
			hasColumnAliases = hasColumnAliases || len(node.Alias.GetColnames()) > 0
		}
		return true
	})
	expression := query
	targets := query.GetSelectStmt().GetTargetList()
	if !isNested && index < len(targets) && !slices.ContainsFunc(targets[:index], func(target *pg.Node) bool { return syntax.IsStar(target.GetResTarget().Val) }) {
		expression = targets[index]
	}
	names := listColumnReferences(expression)
	if hasColumnAliases || slices.ContainsFunc(names, func(name string) bool { return name == "*" || slices.Contains(aliases, name) }) {
		names = nil
	}
	for _, relation := range relations {
		s.addSourceColumns(sources, relation, names)
	}
	s.addFunctionSources(sources, expression)
}

// addFunctionSources adds each column that a function in root names. If it cannot see a function's SQL, it adds all columns.
func (s *Schema) addFunctionSources(sources map[columnName]bool, root *pg.Node) {
	syntax.Walk(root, func(node any) bool {
		call, _ := node.(*pg.FuncCall)
		_, name := syntax.SplitName(call.GetFuncname())
		// An entry without a column marks the function as visited.
		if call == nil || sources[columnName{table: name}] {
			return true
		}
		sources[columnName{table: name}] = true
		for _, code := range slices.Concat(s.code[codeKey{codeFunction, name}], s.code[codeKey{codeOpaqueFunction, name}]) {
			procedure, err := parseFunction(code.sql)
			if err != nil || procedure.HasDynamicSQL {
				for _, column := range s.columnNames {
					sources[column] = true
				}
				continue
			}
			for _, fragment := range procedure.Fragments {
				s.addQuerySources(sources, fragment.Node, math.MaxInt)
			}
		}
		return true
	})
}

// listColumnReferences returns the last part of each column reference in root. The result is not nil.
func listColumnReferences(root *pg.Node) []string {
	names := []string{}
	syntax.Walk(root, func(node any) bool {
		if reference, isReference := node.(*pg.ColumnRef); isReference {
			parts := syntax.GetNames(reference.Fields)
			names = append(names, parts[len(parts)-1])
		}
		return true
	})
	return names
}
