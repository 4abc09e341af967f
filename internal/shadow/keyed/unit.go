// Package keyed proves that a bound statement can be executed key by key, and
// rewrites it to run on a batch of rows.
//
// A statement or query is a [Unit] if what it does for one row of a table, its anchor,
// depends on no other row that the proposal has changed. Executing it once for each
// part of any partition of the anchor's keys then equals executing it once.
//
// A unit may read unchanged rows in any way. Each such [Lookup] says which keys of the
// anchor a customer's write can affect. A query that only sums or counts the rows of
// units is an [Aggregation].
//
// The input comes from [relational.Bind]. The output is static SQL, because the mirror
// runs it inside customers' transactions. Where a proof fails, the error is an
// *obstacle.Error. Functions, triggers and constraints are left to the caller.
package keyed

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/shadow/obstacle"
)

// Functions describes the functions that a statement calls.
type Functions interface {
	IsAggregate(*pg.FuncCall) bool
	GeneratesValues(*pg.FuncCall) bool
}

// Use says which aspects of a query's result matter.
type Use int

const (
	// UseRows means every row, as often as it occurs.
	UseRows Use = iota
	// UseDistinctRows means the set of rows.
	UseDistinctRows
	// UseExistence means only whether there is a row.
	UseExistence
)

// Statement is the input of an analysis.
type Statement struct {
	// SQL is bound, and has the result of FormatImage for each image.
	SQL       string
	Use       Use
	Tables    *catalog.Catalog
	Functions Functions
	// HasUserOperators is true if SQL calls an operator or a cast that is not compiled.
	HasUserOperators bool
	// WrittenOIDs are the root tables that earlier statements write.
	WrittenOIDs []uint32
}

// Unit is a statement or a query that can be executed by the key of Table.
type Unit struct {
	// Table is the anchor: a root table that has a key. It is nil for an INSERT that
	// selects from no table, which is executed once.
	Table *catalog.Table
	// Updates and Deletes say what the unit may do to the anchor's rows.
	Updates bool
	Deletes bool
	// AssignedColumns lists the anchor's columns in SET clauses. None is in the key.
	AssignedColumns []string
	// InsertTarget is the table of an INSERT, or nil.
	InsertTarget  *catalog.Table
	InsertColumns []string
	// IsOrdered is true if the unit inserts, and has ORDER BY in some query.
	IsOrdered bool
	// Images lists the states of the anchor's row that the unit reads.
	Images  []Image
	Lookups []Lookup

	statement Statement
}

// analysis is a Unit with the parse tree in which it was proven.
type analysis struct {
	*tree
	unit   *Unit
	anchor *item
	// anchorItems has anchor, and each item that reads only the row with the same key.
	anchorItems []*item
	// output produces the unit's rows: those of a query, or those to insert.
	output *scope
	insert *pg.InsertStmt
	// writer, if not nil, is a WITH query that updates or deletes the anchor.
	writer *scope
}

// Analyze proves that statement can be executed by key.
func Analyze(statement Statement) (*Unit, error) {
	a, err := analyze(statement)
	if err != nil {
		return nil, err
	}
	return a.unit, nil
}

// analyze works on a new parse tree, which the caller may then change.
func analyze(statement Statement) (*analysis, error) {
	parsed, err := parseTree(statement)
	if err != nil {
		return nil, err
	}
	a := &analysis{tree: parsed, unit: &Unit{statement: statement}, insert: parsed.root.GetInsertStmt()}
	for _, step := range []func() error{a.findOutput, a.findWriter, a.findAnchor, a.checkAnchor, a.checkGeneratedValues, a.classifyItems} {
		err = step()
		if err != nil {
			return nil, err
		}
	}
	return a, nil
}

func (a *analysis) findOutput() error {
	if a.insert == nil {
		query := a.root.GetSelectStmt()
		a.output = a.scopes[query]
		if a.Use == UseExistence && query.GetLimitCount().GetAConst().GetIval().GetIval() > 0 && query.LimitOffset == nil {
			query.LimitCount = nil
			query.LimitOption = pg.LimitOption_LIMIT_OPTION_DEFAULT
		}
		if a.Use != UseRows && len(query.GetDistinctClause()) > 0 && query.DistinctClause[0].GetNode() == nil {
			query.DistinctClause = nil
		}
		return nil
	}
	if a.insert.Override == pg.OverridingKind_OVERRIDING_USER_VALUE {
		return obstacle.New("Leave the identity column out of the INSERT.", "it has OVERRIDING USER VALUE")
	}
	a.output = a.scopes[syntax.Unwrap(a.insert.SelectStmt)]
	a.unit.InsertTarget = a.scopes[a.insert].items[0].table
	for _, column := range a.insert.Cols {
		a.unit.InsertColumns = append(a.unit.InsertColumns, column.GetResTarget().GetName())
	}
	for _, candidate := range a.scopes {
		isSource := candidate == a.output || len(candidate.readers) > 0
		a.unit.IsOrdered = a.unit.IsOrdered || (isSource && len(candidate.getQuery().GetSortClause()) > 0)
	}
	return nil
}

// findWriter accepts WITH w AS (UPDATE or DELETE) INSERT ... SELECT ... FROM w.
func (a *analysis) findWriter() error {
	for _, candidate := range a.scopes {
		if candidate.parent == nil || candidate.getQuery() != nil {
			continue
		}
		_, isUpdate := candidate.node.(*pg.UpdateStmt)
		_, isDelete := candidate.node.(*pg.DeleteStmt)
		isReadOnce := len(candidate.readers) == 1 && candidate.readers[0].scope == a.output && !candidate.readers[0].isNullable
		if a.writer != nil || a.insert == nil || (!isUpdate && !isDelete) || !isReadOnce || len(a.output.listKeyLists()) > 0 {
			return obstacle.New("Write separate statements, or one INSERT ... SELECT that reads each row of one UPDATE or DELETE.",
				"it has a WITH query that writes")
		}
		a.writer = candidate
	}
	return nil
}

func (a *analysis) findAnchor() error {
	switch {
	case a.writer != nil:
		return a.anchorAtTarget(a.writer)
	case a.output == nil && a.insert == nil:
		return a.anchorAtTarget(a.scopes[syntax.Unwrap(a.root)])
	case a.output == nil:
		return nil
	}
	for _, candidate := range a.output.items {
		if candidate.table != nil && !candidate.isNullable && (a.anchor == nil || a.rankAnchor(candidate) > a.rankAnchor(a.anchor)) {
			a.anchor = candidate
		}
	}
	if a.anchor == nil && (a.insert == nil || a.output.selectsFromTable()) {
		return obstacle.New("Select from the changed table, or its pgland_new, in the outermost query.", "its outermost query reads no table")
	}
	return nil
}

// selectsFromTable is true if the number of rows of s may grow with a table's.
func (s *scope) selectsFromTable() bool {
	if s.getQuery().GetLarg() != nil {
		return syntax.Contains(s.node, func(node any) bool {
			_, isRelation := node.(*pg.RangeVar)
			return isRelation
		})
	}
	return slices.ContainsFunc(s.items, func(source *item) bool {
		return source.table != nil || (source.subquery != nil && source.subquery.selectsFromTable())
	})
}

func (a *analysis) isChanged(read *item) bool {
	return read.image != ImageCurrent || slices.Contains(a.WrittenOIDs, read.table.OID)
}

func (a *analysis) rankAnchor(candidate *item) int {
	switch {
	case a.isChanged(candidate):
		return 2
	case len(candidate.table.Key) > 0 && a.output.isSeparable(candidate, candidate.table.Key):
		return 1
	}
	return 0
}

func (a *analysis) anchorAtTarget(statement *scope) error {
	var assignments []*pg.Node
	switch node := statement.node.(type) {
	case *pg.UpdateStmt:
		a.unit.Updates = true
		assignments = node.TargetList
	case *pg.DeleteStmt:
		a.unit.Deletes = true
	case *pg.MergeStmt:
		for _, entry := range node.MergeWhenClauses {
			clause := entry.GetMergeWhenClause()
			if clause.CommandType == pg.CmdType_CMD_INSERT {
				return obstacle.New("Insert the missing rows with a separate proposal.", "its MERGE inserts rows")
			}
			a.unit.Updates = a.unit.Updates || clause.CommandType == pg.CmdType_CMD_UPDATE
			a.unit.Deletes = a.unit.Deletes || clause.CommandType == pg.CmdType_CMD_DELETE
			assignments = append(assignments, clause.TargetList...)
		}
	}
	for _, assignment := range assignments {
		a.unit.AssignedColumns = append(a.unit.AssignedColumns, assignment.GetResTarget().GetName())
	}
	a.anchor = statement.items[0]
	return nil
}

func (a *analysis) checkAnchor() error {
	if a.anchor == nil {
		return nil
	}
	table := a.anchor.table
	switch {
	case len(table.Key) == 0:
		return obstacle.New("Add a primary key.", "table %s has no key", table.QualifiedName)
	case !a.anchor.scope.isSeparable(a.anchor, table.Key):
		return obstacle.New(obstacle.Precompute, "it groups, aggregates, ranks or limits rows of %s", table.QualifiedName)
	case table == a.unit.InsertTarget:
		return obstacle.New(obstacle.Precompute, "it inserts into the table that it reads, %s", table.QualifiedName)
	case slices.ContainsFunc(table.Key, func(column string) bool { return slices.Contains(a.unit.AssignedColumns, column) }):
		return obstacle.New("Leave the key as it is.", "it changes the key of %s", table.QualifiedName)
	}
	a.unit.Table = table
	a.anchorItems = []*item{a.anchor}
	return nil
}

// checkGeneratedValues rejects a value that can be generated once for all rows, and would be once for each batch.
func (a *analysis) checkGeneratedValues() error {
	isGenerator := func(node any) bool {
		call, isCall := node.(*pg.FuncCall)
		return isCall && a.Functions.GeneratesValues(call)
	}
	isShared := func(node any) bool {
		_, isQuery := node.(*pg.SelectStmt)
		_, isFunction := node.(*pg.RangeFunction)
		return (isFunction || (isQuery && a.scopes[node] != a.output)) && syntax.Contains(node, isGenerator)
	}
	if a.anchor != nil && syntax.Contains(a.root, isShared) {
		return obstacle.New("Generate the value in the outermost expression.", "a subquery generates random, sequence or clock values")
	}
	return nil
}

func (a *analysis) classifyItems() error {
	reads := slices.DeleteFunc(slices.Clone(a.items), func(read *item) bool { return read.table == nil || read.scope.node == any(a.insert) })
	for _, read := range reads {
		if read != a.anchor && a.writer == nil && a.hasAnchorKey(read) {
			a.anchorItems = append(a.anchorItems, read)
		}
	}
	for _, read := range reads {
		switch {
		case slices.Contains(a.anchorItems, read):
			a.unit.Images = append(a.unit.Images, read.image)
		case a.isChanged(read) && read.table == a.unit.Table:
			return obstacle.New(obstacle.Precompute, "it reads other rows of %s than the one with the same key", read.table.QualifiedName)
		case a.isChanged(read):
			return obstacle.New("Change the two tables in separate proposals, or check each on its own.",
				"it combines %s with %s, which the proposal also changes", cmp.Or(a.unit.Table, a.unit.InsertTarget).QualifiedName, read.table.QualifiedName)
		default:
			a.unit.Lookups = append(a.unit.Lookups, Lookup{read.table, listReadColumns(read), a.findPath(read, nil), read.alias})
		}
	}
	return nil
}
