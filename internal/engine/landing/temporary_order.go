package landing

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// A scan returns a temporary table's rows in the order of their insertion. A view and a divided
// statement keep no such order, so a step for which it matters is not divided, or runs as written.

// temporaryFills describes the steps that can write temporary tables before some later step.
type temporaryFills struct {
	program *execution.Program
	steps   []*step
}

// insertsSortedRows reports whether tree inserts rows in the order of a temporary table that an ORDER BY can have filled.
func (f temporaryFills) insertsSortedRows(tree *relational.Tree) bool {
	inserted := tree.GetInsertedTemporaryTable()
	return inserted != nil && f.mayBeSorted(inserted.GetBoundName())
}

// isOrderLost reports whether the result of tree, which is that of current, can depend on an order of a temporary table that its restricted form lacks.
func (f temporaryFills) isOrderLost(tree *relational.Tree, current *step) bool {
	numbersJoinedRows := len(current.uses.Sequences) > 0 &&
		slices.ContainsFunc(tree.ListJoinedTemporaryTables(), func(input *relational.Input) bool { return f.mayBeSorted(input.GetBoundName()) })
	return numbersJoinedRows || f.insertsSortedRows(tree) && !tree.IsRestrictedSequentially() ||
		slices.ContainsFunc(tree.ListInputs(), func(input *relational.Input) bool {
			return input.IsOrderUsed && !f.hasAtMostOneRow(input.GetBoundName())
		})
}

// parseWrite returns the statement of step index if it can write rows to the temporary table name.
// isWrite is true and statement is nil for any statement but CREATE TABLE AS, INSERT, DELETE and COPY.
func (f temporaryFills) parseWrite(index int, name string) (statement any, isWrite bool) {
	current := f.steps[index]
	if current.IsQuery || !current.uses.IsOpaque && !current.uses.CanWriteTemporaryTable(name) {
		return nil, false
	}
	parsed, err := syntax.Parse(f.program.File.Statements[current.id.Index].SQL)
	if err != nil || len(parsed) != 1 || current.uses.IsOpaque {
		return nil, true
	}
	switch node := syntax.Unwrap(parsed[0].Node).(type) {
	case *pg.CreateStmt, *pg.IndexStmt, *pg.VacuumStmt:
		return nil, false
	case *pg.CreateTableAsStmt, *pg.InsertStmt, *pg.DeleteStmt, *pg.CopyStmt:
		return node, true
	default:
		return nil, true
	}
}

// mayBeSorted reports whether the order of the temporary table name can follow from an ORDER BY.
func (f temporaryFills) mayBeSorted(name string) bool {
	sortedNames := map[string]bool{}
	for index, current := range f.steps {
		for _, written := range append([]string{name}, current.uses.TemporaryWrites...) {
			statement, isWrite := f.parseWrite(index, written)
			readsSorted := slices.ContainsFunc(current.uses.TemporaryReads, func(read string) bool { return sortedNames[read] })
			if isWrite && (statement == nil || readsSorted || f.maySort(statement, current)) {
				sortedNames[written] = true
			}
		}
	}
	return sortedNames[name]
}

// maySort reports whether statement, which is that of current, has an ORDER BY, or reads a function or a view that can have one.
func (f temporaryFills) maySort(statement any, current *step) bool {
	tableNames := slices.Concat(current.uses.TemporaryReads, current.uses.TemporaryWrites)
	for _, use := range current.uses.Tables {
		for _, table := range append(f.program.Catalog.ListLeaves(use.RootOID), f.program.Catalog.GetRoot(use.RootOID)) {
			if table != nil {
				tableNames = append(tableNames, table.Name)
			}
		}
	}
	syntax.Walk(statement, func(node any) bool {
		if common, isCommon := node.(*pg.CommonTableExpr); isCommon {
			tableNames = append(tableNames, common.Ctename)
		}
		return true
	})
	isSorted := false
	syntax.Walk(statement, func(node any) bool {
		switch node := node.(type) {
		case *pg.SubLink:
			return false
		case *pg.SelectStmt:
			isSorted = isSorted || len(node.SortClause) > 0
		case *pg.RangeFunction:
			isSorted = true
		case *pg.RangeVar:
			isSorted = isSorted || !slices.Contains(tableNames, node.Relname)
		}
		return true
	})
	return isSorted
}

// hasAtMostOneRow reports whether only one statement writes the temporary table name, and its syntax limits it to one row.
func (f temporaryFills) hasAtMostOneRow(name string) bool {
	writeCount := 0
	for index := range f.steps {
		statement, isWrite := f.parseWrite(index, name)
		if !isWrite {
			continue
		}
		writeCount++
		var table *pg.RangeVar
		var query *pg.SelectStmt
		switch node := statement.(type) {
		case *pg.CreateTableAsStmt:
			table, query = node.Into.Rel, node.Query.GetSelectStmt()
		case *pg.InsertStmt:
			table, query = node.Relation, node.SelectStmt.GetSelectStmt()
		}
		if writeCount > 1 || query == nil || table.Relname != name || !returnsAtMostOneRow(query) {
			return false
		}
	}
	return writeCount == 1
}

func returnsAtMostOneRow(query *pg.SelectStmt) bool {
	if query.LimitCount.GetAConst().GetIval().GetIval() == 1 && query.LimitOption != pg.LimitOption_LIMIT_OPTION_WITH_TIES {
		return true
	}
	// A function in the select list can return a set, which VALUES and a subquery do not permit.
	mayReturnSet := false
	syntax.Walk(query.TargetList, func(node any) bool {
		call, isCall := node.(*pg.FuncCall)
		mayReturnSet = mayReturnSet || isCall && !slices.Equal(syntax.GetNames(call.Funcname), []string{"now"})
		_, isSubquery := node.(*pg.SubLink)
		return !isSubquery
	})
	return !mayReturnSet && query.Larg == nil && len(query.FromClause) == 0 && len(query.ValuesLists) <= 1 && len(query.GroupClause) == 0
}
