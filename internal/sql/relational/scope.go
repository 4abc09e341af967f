package relational

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// scope holds the names of one query level.
type scope struct {
	lowerer *lowerer
	parent  *scope
	items   []*fromItem
	// commonTables has, by name, functions that lower a common table expression once.
	commonTables map[string]func() relationPlan
	// block is set while the clauses that may have aggregates and windows are lowered.
	block *block
	// isInView is true in the definition of a view.
	isInView bool
}

// fromItem is the columns that one element of a FROM clause provides.
type fromItem struct {
	// alias is empty for the merged columns of JOIN ... USING.
	alias  string
	names  []string
	values []expression
	// scan is set for a table.
	scan *scan
	// isNullable is true on the nullable side of an outer join.
	isNullable bool
}

// relationPlan is an operator and its visible columns.
type relationPlan struct {
	plan    operator
	names   []string
	columns []*column
}

func (s *scope) newChild() *scope {
	return &scope{lowerer: s.lowerer, parent: s, commonTables: map[string]func() relationPlan{}, isInView: s.isInView}
}

func (s *scope) findCommonTable(table *pg.RangeVar) func() relationPlan {
	for current := s; current != nil && table.Schemaname == ""; current = current.parent {
		if current.commonTables[table.Relname] != nil {
			return current.commonTables[table.Relname]
		}
	}
	return nil
}

// findColumn returns the value of reference, or nil. In bound SQL, a reference
// is qualified unless it is to a merged column, and no alias hides another.
func (s *scope) findColumn(reference *pg.ColumnRef) expression {
	alias, name := syntax.SplitName(reference.Fields)
	for current := s; current != nil; current = current.parent {
		for _, item := range slices.Backward(current.items) {
			if item.alias != alias {
				continue
			}
			if reference.Fields[len(reference.Fields)-1].GetAStar() != nil {
				return item.getWholeRow()
			}
			value := item.findColumn(name)
			if value != nil {
				return value
			}
		}
	}
	return nil
}

func (s *scope) resolveColumn(reference *pg.ColumnRef) expression {
	value := s.findColumn(reference)
	if value == nil {
		reject("the reference %s", strings.Join(syntax.GetNames(reference.Fields), "."))
	}
	return value
}

func (f *fromItem) findColumn(name string) expression {
	index := slices.Index(f.names, name)
	if index >= 0 {
		return f.values[index]
	}
	if f.scan != nil && f.scan.input.relation.findColumn(name) >= len(f.names) {
		// VACUUM FULL and CLUSTER change ctid, and the change feed does not report that.
		if name != "tableoid" {
			reject("the system column %s", name)
		}
		return expression{f.scan.findColumns([]string{name})[0]}
	}
	return nil
}

func (f *fromItem) getWholeRow() expression {
	if f.isNullable {
		reject("a whole-row reference to the nullable side of an outer join")
	}
	if f.scan != nil && f.scan.input.Kind == InputTable {
		return slices.Concat(expression{"ROW("}, joinExpressions(f.values), expression{")::" + f.scan.input.Name})
	}
	parts := []any{"(SELECT pgland_row FROM (SELECT "}
	for index, value := range f.values {
		if index > 0 {
			parts = append(parts, ", ")
		}
		parts = append(parts, value, " AS "+syntax.QuoteIdentifier(f.names[index]))
	}
	return concatenate(append(parts, ") pgland_row)")...)
}

func joinExpressions(values []expression) expression {
	var parts []any
	for index, value := range values {
		if index > 0 {
			parts = append(parts, ", ")
		}
		parts = append(parts, value)
	}
	return concatenate(parts...)
}

func listColumnValues(columns []*column) []expression {
	return mapSlice(columns, func(column *column) expression { return expression{column} })
}

// applyAliases returns names with its first elements replaced by aliases.
func applyAliases(names []string, aliases []*pg.Node) []string {
	return slices.Concat(syntax.GetNames(aliases), names[min(len(aliases), len(names)):])
}
