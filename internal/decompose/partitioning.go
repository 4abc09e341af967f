package decompose

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// Partitioning divides the rows that a statement writes, or that a check returns,
// by the value of an expression. Each partition's rows depend only on the rows
// with that value in the linked sources, and on the other sources.
//
// It holds only if the values of all linked sources have one equality, which the
// caller must establish from their types.
type Partitioning struct {
	// Name shows the expression and its table.
	Name string
	// Sources has each use of a table. All partitionings of one statement list the same tables.
	Sources []Source
	// RootSource is the index of the source from which the others are linked.
	RootSource int
	// Target is the table of an UPDATE, a DELETE or an INSERT, or nil.
	Target *catalog.Table
	Writes Writes
	// IsDivisible means that executing the statement for one set of partitions after
	// another equals executing it once, apart from triggers and foreign keys. The
	// caller must verify that the first part writes nothing that the second reads.
	IsDivisible bool
	// IsQuery is true for a SELECT. Its rewrites keep only whether it has rows.
	IsQuery bool
	// CountsRows is true for a check whose outermost query has only counts that are
	// the sums of the partitions' counts. It has no rows by partition.
	CountsRows bool

	schema *Schema
	sql    string
	// rootIndex indexes blockTree.items.
	rootIndex int
	root      term
}

// Source is one use of a table.
type Source struct {
	Table *catalog.Table
	// Value is the expression that gives a row's partition, or "" if the row can affect any.
	Value string
	// Route, if Value is "", can still bound the partitions that a row affects.
	Route *Route
	// A row has no influence unless it satisfies Filters, and then only by Columns.
	Filters, Columns []string
}

// Route says that a row affects only the partitions of the rows of Table whose
// OtherKey equals its Key. Value is that of Table's source.
type Route struct {
	Table                *catalog.Table
	Key, OtherKey, Value string
}

// partitionedTree is a statement's parse tree, which its user may change.
type partitionedTree struct {
	*blockTree
	top    *block
	insert *pg.InsertStmt
	// with is the WITH clause of a statement that writes.
	with      *pg.WithClause
	fromItems []*pg.Node
	writes    Writes
}

var errNotPartitioned = NewObstacle("Join, group and rank all rows by one column.", "no column divides it into independent parts")

// ListPartitionings returns the partitionings of a check, an UPDATE, a DELETE, an
// INSERT ... SELECT or a CREATE TABLE AS. It is empty for anything else.
func (s *Schema) ListPartitionings(sql string) (partitionings []*Partitioning) {
	t, err := s.parsePartitioned(sql)
	if err != nil || t.checkPurity() != nil || checkDeparsing(t.root) != nil {
		return nil
	}
	template := Partitioning{schema: s, sql: sql, Writes: t.writes, IsDivisible: t.top.query == nil, IsQuery: t.root.GetSelectStmt() != nil}
	if t.top.query == nil {
		template.Target = t.top.scope.items[0].reference.table
	} else if t.insert != nil {
		template.Target = t.listScope(t.insert)[0].table
		template.IsDivisible = len(t.top.query.SortClause) == 0 && t.insert.OnConflictClause.GetAction() != pg.OnConflictAction_ONCONFLICT_UPDATE
	}
	if template.Target != nil && slices.Contains(s.RuleTableOIDs, template.Target.OID) {
		return nil
	}
	for _, root := range t.listRoots() {
		partitioning := template
		if partitioning.CountsRows = t.countsByPartition(root); !partitioning.CountsRows && t.listExports(root) == nil {
			continue
		}
		partitioning.Name = root.formula + " of " + root.item.reference.table.QualifiedName
		partitioning.RootSource = slices.Index(t.listReadTables(), root.item.reference)
		partitioning.rootIndex, partitioning.root = slices.Index(t.items, root.item), term{formula: root.formula, column: root.column}
		if partitioning.Sources = t.link(root).listSources(); partitioning.Sources != nil {
			partitionings = append(partitionings, &partitioning)
		}
	}
	return partitionings
}

func (s *Schema) parsePartitioned(sql string) (*partitionedTree, error) {
	parsed, err := s.parseTree(sql)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(parsed.references, func(use *reference) bool { return use.image != ImageCurrent }) || syntax.Contains(parsed.root, func(node any) bool {
		switch node := node.(type) {
		case *pg.CommonTableExpr:
			return node.Ctequery.GetSelectStmt() == nil
		case *pg.GroupingSet, *pg.CollateClause:
			return true
		}
		return false
	}) {
		return nil, errNotPartitioned
	}
	t := &partitionedTree{blockTree: &blockTree{tree: parsed, cteBlocks: map[string]*block{}}}
	switch statement := syntax.Unwrap(t.root).(type) {
	case *pg.SelectStmt:
		// Only whether a check has rows matters.
		if statement.LimitOffset == nil && statement.LimitCount.GetAConst().GetIval().GetIval() > 0 {
			statement.LimitCount, statement.LimitOption = nil, pg.LimitOption_LIMIT_OPTION_DEFAULT
		}
		t.top = t.addQuery(statement, nil)
	case *pg.CreateTableAsStmt:
		t.top = t.addQuery(statement.Query.GetSelectStmt(), nil)
	case *pg.InsertStmt:
		if t.insert, t.with, t.writes.Inserts = statement, statement.WithClause, true; statement.SelectStmt != nil {
			t.addCTEs(t.with, nil)
			t.top = t.addQuery(statement.SelectStmt.GetSelectStmt(), nil)
		}
	case *pg.UpdateStmt:
		t.addWrite(statement.WithClause, statement.Relation, statement.FromClause, &statement.WhereClause)
		t.addSubLinks(statement.TargetList, t.top.scope, nil)
		t.writes.Updates = true
		for _, assignment := range statement.TargetList {
			t.writes.AssignedColumns = append(t.writes.AssignedColumns, assignment.GetResTarget().Name)
		}
	case *pg.DeleteStmt:
		t.addWrite(statement.WithClause, statement.Relation, statement.UsingClause, &statement.WhereClause)
		t.writes.Deletes = true
	}
	if t.top == nil || (t.top.query == nil && t.top.scope.items[0].reference == nil) {
		return nil, errNotPartitioned
	}
	return t, nil
}

func (t *partitionedTree) listReadTables() []*reference {
	return slices.DeleteFunc(slices.Clone(t.references), func(use *reference) bool { return use.table == nil || use.scope == any(t.insert) })
}

func (t *partitionedTree) addWrite(with *pg.WithClause, target *pg.RangeVar, fromItems []*pg.Node, where **pg.Node) {
	t.with, t.fromItems = with, slices.Concat([]*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: target}}}, fromItems)
	t.addCTEs(with, nil)
	t.top = t.addBlock(where, t.fromItems, nil)
}

// checkPurity allows generated values only where they cannot decide whether a
// partition has rows: in SET, and as whole columns of a plain outermost query.
func (t *partitionedTree) checkPurity() error {
	if _, err := t.schema.newPurityChecker().checkTree(t.root); err != nil {
		return err
	}
	parts := []any{t.with, t.fromItems, *t.top.where}
	if query := t.top.query; query != nil && len(t.listKeyLists(t.top)) > 0 {
		parts = append(parts, query)
	} else if query != nil {
		parts = append(parts, query.WithClause, query.FromClause, slices.DeleteFunc(slices.Clone(query.TargetList), func(target *pg.Node) bool {
			return slices.Contains(valueGenerators, getFunctionName(target.GetResTarget().Val.GetFuncCall()))
		}))
	}
	// A subquery can be evaluated once for all rows, and would be once per part.
	syntax.Walk(t.root, func(node any) bool {
		if link, ok := node.(*pg.SubLink); ok {
			parts = append(parts, link)
		}
		return true
	})
	if slices.ContainsFunc(parts, func(part any) bool {
		traits, _ := t.schema.newPurityChecker().checkTree(part)
		return traits.GeneratesValues
	}) {
		return errNotPartitioned
	}
	return nil
}

// listRoots returns the expressions that are worth a proof: each table's key, and
// whatever the statement joins, groups or counts a table of that name by.
func (t *partitionedTree) listRoots() (roots []term) {
	var candidates []term
	for _, current := range t.items {
		if current.reference == nil {
			continue
		}
		for _, column := range current.reference.table.Key {
			candidates = append(candidates, current.getColumn(column))
		}
		keys := slices.Concat(t.listKeyLists(current.block)...)
		for _, call := range t.listCounts() {
			keys = append(keys, call.Args...)
		}
		for _, key := range keys {
			if resolved, ok := t.resolveTerm(key, current.block.scope); ok {
				candidates = append(candidates, resolved)
			}
		}
	}
	for _, current := range t.items {
		for _, pair := range current.equalities {
			candidates = append(candidates, pair.own, pair.other)
		}
	}
	for _, current := range t.items {
		// A row of the target must be in one partition.
		if current.reference == nil || (t.top.query == nil && current != t.top.scope.items[0]) {
			continue
		}
		for _, candidate := range candidates {
			root := term{current, candidate.formula, candidate.column}
			if candidate.item.reference != nil && candidate.item.reference.table == current.reference.table && !slices.Contains(roots, root) {
				roots = append(roots, root)
			}
		}
	}
	return roots
}

// listExports returns root as a term of each block up to the outermost one, or nil
// if one of them combines different values. A term without a formula stands for a
// column that its subquery lacks.
func (t *partitionedTree) listExports(root term) (exports []term) {
	for value := root; value.item.block != nil && t.isSeparable(value.item.block, value); {
		if exports = append(exports, value); value.item.block == t.top {
			return exports
		}
		owner := value.item.block.owner
		if owner == nil {
			break
		}
		index := slices.IndexFunc(owner.columns, func(name string) bool {
			defined, ok := t.resolveTerm(owner.getColumn(name).getDefinition(), owner.subquery.scope)
			return name != "" && ok && defined == value
		})
		if value = (term{item: owner}); index >= 0 {
			value = owner.getColumn(owner.columns[index])
		} else if t.readsWholeRows(owner) {
			break
		}
	}
	return nil
}

// readsWholeRows reports whether a further column of subquery could change a value.
func (t *partitionedTree) readsWholeRows(subquery *item) bool {
	return subquery.alias == "" || syntax.Contains(t.root, func(node any) bool {
		if column, ok := node.(*pg.ColumnRef); ok {
			qualifier, name := syntax.SplitName(column.Fields)
			isOutput := t.top.query != nil && slices.ContainsFunc(t.top.query.TargetList, func(target *pg.Node) bool { return target.GetResTarget().Val.GetColumnRef() == column })
			return name == subquery.alias || (qualifier == subquery.alias && !slices.Contains(subquery.columns, name) && !isOutput)
		}
		return false
	})
}

// listCounts returns the aggregates of a check whose outermost query has one row, if all are counts.
func (t *partitionedTree) listCounts() (calls []*pg.FuncCall) {
	query := t.root.GetSelectStmt()
	if query == nil || len(query.GroupClause)+len(query.DistinctClause)+len(query.SortClause) > 0 || query.LimitCount != nil || query.LimitOffset != nil {
		return nil
	}
	results := &pg.SelectStmt{TargetList: query.TargetList, HavingClause: query.HavingClause}
	if syntax.Contains(results, isSubLink) {
		return nil
	}
	for _, node := range t.listAggregates(results) {
		call, _ := node.(*pg.FuncCall)
		if getFunctionName(call) != "count" || call.Over != nil {
			return nil
		}
		calls = append(calls, call)
	}
	return calls
}

func (t *partitionedTree) countsByPartition(root term) bool {
	calls := t.listCounts()
	return len(calls) > 0 && root.item.block == t.top && !root.item.isNullable && !slices.ContainsFunc(calls, func(call *pg.FuncCall) bool {
		if !call.AggDistinct {
			return false
		}
		counted, ok := t.resolveTerm(call.Args[0], t.top.scope)
		return !ok || counted != root
	})
}
