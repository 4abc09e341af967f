package analyzer

// This file tells the overwrite rule how a file searches the tables into which it inserts.

import (
	"math"
	"slices"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// maxSearches limits [overwrite.InsertAnalysis.Searches]. Further scans count as one search without equated columns.
const maxSearches = 8

// markComparedOutputs sets isOutputCompared in the accesses from firstIndex on.
func (a *analyzer) markComparedOutputs(firstIndex int) {
	for _, current := range a.accesses[firstIndex:] {
		current.isOutputCompared = true
	}
}

// markJoinedAccesses adds joined to the joinedAccesses of each of accesses. One in a function that the query at env calls gets only the query's own.
func markJoinedAccesses(accesses, joined []*access, env environment) {
	isInFunction := func(current *access) bool {
		return current.isNested != env.isNested || current.location.Body != env.location.Body
	}
	own := slices.DeleteFunc(slices.Clone(joined), isInFunction)
	for _, current := range accesses {
		if isInFunction(current) {
			current.joinedAccesses = append(current.joinedAccesses, own)
		} else {
			current.joinedAccesses = append(current.joinedAccesses, joined)
		}
	}
}

// markJoinedItems takes a FROM clause, its accesses, and those together with the accesses of the WHERE clause.
// The preserved side of an outer join does not decide whether the other side has a row.
func markJoinedItems(items []*pg.Node, fromAccesses, joined []*access, env environment) {
	names := listOwnTables(&pg.SelectStmt{FromClause: items})
	isPreserved := func(current *access) bool { return slices.Contains(names, current.location.Name) }
	markJoinedAccesses(slices.DeleteFunc(slices.Clone(fromAccesses), isPreserved), slices.DeleteFunc(slices.Clone(joined), isPreserved), env)
	markJoinedAccesses(slices.DeleteFunc(slices.Clone(fromAccesses), func(current *access) bool { return !isPreserved(current) }), joined, env)
}

// markReadOnlyQuery sets decidesNoInsert in the accesses of a top-level query, from firstIndex on, if no later statement can use its result.
func (a *analyzer) markReadOnlyQuery(query *pg.SelectStmt, firstIndex int, env environment) {
	storesResult := syntax.Contains(query, func(node any) bool {
		switch node := node.(type) {
		case *pg.IntoClause, *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt:
			return true
		case *pg.FuncCall:
			return a.canCall(node, func(function *functionDefinition) bool { return !function.IsBuiltin || function.Volatility == "v" })
		}
		return false
	})
	for _, current := range a.accesses[firstIndex:] {
		if !storesResult && current.site == env.site && !current.isNested {
			current.decidesNoInsert = true
		}
	}
}

// listScansBeforeInserts returns the scans of root, and of its inheritance hierarchy, whose result can decide what the file inserts into it.
func (a *analyzer) listScansBeforeInserts(root *catalog.Table, hierarchyOIDs []uint32) (scans []*access) {
	var insertIndexes []int
	hasWriteInTrigger := false
	for _, insert := range a.writeSets[root.OID].inserts {
		insertIndexes = sliceset.Add(insertIndexes, listChangeIndexes(insert.target.site)...)
		hasWriteInTrigger = hasWriteInTrigger || insert.target.site.runsInTrigger
	}
	// A delete after an insert can take it back, and so can a caught error.
	firstIndex := slices.Min(append(slices.Clip(insertIndexes), math.MaxInt))
	lastIndex := slices.Max(append(slices.Clip(insertIndexes), -1))
	for _, deletion := range a.writeSets[root.OID].deletes {
		if site := deletion.target.site; !deletion.isMove && (site.isDeferred || site.getLastOrder() >= firstIndex) {
			lastIndex = slices.Max(append(listChangeIndexes(site), lastIndex))
			hasWriteInTrigger = hasWriteInTrigger || site.runsInTrigger
		}
	}
	scansTriggerWrite := a.scansTriggerWrite(root)
	for _, current := range a.accesses {
		canDecideInsert := current.site.runsInStatement || current.site.isBeforeTrigger || current.site.catchesErrors || hasWriteInTrigger
		isRelated := current.table.RootOID == root.OID || slices.Contains(hierarchyOIDs, current.table.OID)
		if current.kind != accessScan || !isRelated || !canDecideInsert {
			continue
		}
		// Only RETURNING or a trigger can show a later statement whether a top-level UPDATE or DELETE found a row.
		isTopLevelTarget := current.isPlainTarget && !current.isUnwritten && !current.isNested && !current.hasReturning && !scansTriggerWrite
		precedesInsert := func(scanIndex int) bool {
			return !isTopLevelTarget && scanIndex <= lastIndex || slices.Contains(insertIndexes, scanIndex)
		}
		if slices.ContainsFunc(listChangeIndexes(current.site), precedesInsert) {
			scans = append(scans, current)
		}
	}
	return scans
}

// scansTriggerWrite reports whether a statement of the file scans a table other than root that a trigger writes.
func (a *analyzer) scansTriggerWrite(root *catalog.Table) bool {
	isWritten := map[uint32]bool{}
	for _, current := range a.writes {
		if current.target.site.runsInTrigger && current.target.table.RootOID != root.OID {
			isWritten[current.target.table.RootOID] = true
		}
	}
	return len(isWritten) > 0 && slices.ContainsFunc(a.accesses, func(current *access) bool {
		return current.kind == accessScan && current.site.runsInStatement && isWritten[current.table.RootOID]
	})
}

// describeSearches completes inserts, which describes those into root.
func (a *analyzer) describeSearches(root *catalog.Table, inserts overwrite.InsertAnalysis) overwrite.InsertAnalysis {
	hierarchyOIDs := overwrite.ListHierarchyOIDs(a.catalog, root)
	scans := a.listScansBeforeInserts(root, hierarchyOIDs)
	indexReadColumns := sync.OnceValue(a.indexReadColumns)
	for _, scan := range scans {
		if scan.isArbiter || scan.decidesNoInsert || a.isSourceOfLoop(scan, a.writeSets[root.OID].inserts) {
			continue
		}
		spansInheritance := scan.table.RootOID != root.OID || scan.table.hasInheritanceChildren()
		columns, inexactColumns := scan.listEquatedColumns(a.writeSets[root.OID].inserts)
		exactColumns := sliceset.Subtract(columns, inexactColumns)
		if !spansInheritance && slices.ContainsFunc(root.UniqueKeys, func(key []string) bool { return sliceset.ContainsAll(exactColumns, key) }) {
			continue
		}
		search := addSearch(&inserts, scan, columns)
		search.SpansInheritance = search.SpansInheritance || spansInheritance
		a.addDecidingReads(search, scan, root, indexReadColumns())
	}
	if a.readsClearedReference(root) {
		findSearch(&inserts, nil, true).Rows = filter.All()
	}
	inserts.IndexedRows, inserts.ConditionColumns = a.describePartialKeys(root)
	inserts.IsSearched = len(scans) > 0
	inserts.LowerCaseKeys = a.listLowerCaseKeys(root)
	inserts.RepeatableColumns = a.listRepeatableColumns(root)
	inserts.ConstantColumns = slices.DeleteFunc(root.ListColumnNames(), func(name string) bool {
		return slices.ContainsFunc(a.writeSets[root.OID].inserts, func(insert *write) bool {
			return insert.insertedValues[name] == nil || insert.insertedValues[name].literals == nil
		})
	})
	return inserts
}

// readsClearedReference reports whether the change scans a column that a delete from root sets to NULL or its default. That is a search of all its rows.
func (a *analyzer) readsClearedReference(root *catalog.Table) bool {
	return slices.ContainsFunc(a.accesses, func(current *access) bool {
		return current.kind == accessScan && current.site.runsInStatement && slices.ContainsFunc(current.table.ForeignKeys, func(key catalog.ForeignKey) bool {
			return (key.OnDelete == "n" || key.OnDelete == "d") && a.catalog.GetRoot(key.ReferencedOID) == root && sliceset.ContainsAny(current.listUsedColumns(), key.Columns)
		})
	})
}

// indexReadColumns returns the columns that the change and its triggers read, by root OID.
func (a *analyzer) indexReadColumns() map[uint32][]string {
	columns := map[uint32][]string{}
	for _, current := range a.accesses {
		if current.site.runsInStatement || current.site.runsInTrigger {
			columns[current.table.RootOID] = sliceset.Add(columns[current.table.RootOID], current.listUsedColumns()...)
		}
	}
	return columns
}

// addDecidingReads adds to search what decides, apart from its own columns, which rows scan finds before an insert into root.
// readColumns has, by root OID, the columns that the change reads.
func (a *analyzer) addDecidingReads(search *overwrite.Search, scan *access, root *catalog.Table, readColumns map[uint32][]string) {
	// An earlier update can compute a searched column from any other.
	if slices.ContainsFunc(scan.listUsedColumns(), func(name string) bool { return len(a.getWriteSet(scan.table).updatesByColumn[name]) > 0 }) {
		search.DecidingColumns = sliceset.Add(search.DecidingColumns, readColumns[scan.table.RootOID]...)
	}
	if scan.table.RootOID != root.OID {
		search.AddOtherTable(footprint.DescribeTable(a.catalog, scan.table.RootOID), slices.Concat(search.UsedColumns, search.DecidingColumns))
	}
	for _, other := range slices.Concat(scan.joinedAccesses...) {
		if other.kind == accessScan && other.table.RootOID != root.OID && !other.isSource {
			search.AddOtherTable(footprint.DescribeTable(a.catalog, other.table.RootOID), other.listUsedColumns())
		}
	}
}

// findSearch returns the element of inserts.Searches with equatedColumns and ignoresUpdates, which it adds if there is none.
func findSearch(inserts *overwrite.InsertAnalysis, equatedColumns []string, ignoresUpdates bool) *overwrite.Search {
	index := slices.IndexFunc(inserts.Searches, func(search overwrite.Search) bool {
		return slices.Equal(search.EquatedColumns, equatedColumns) && search.IgnoresUpdates == ignoresUpdates
	})
	if index < 0 && len(inserts.Searches) >= maxSearches && len(equatedColumns) > 0 {
		return findSearch(inserts, nil, ignoresUpdates)
	}
	if index < 0 {
		index = len(inserts.Searches)
		inserts.Searches = append(inserts.Searches, overwrite.Search{EquatedColumns: equatedColumns, IgnoresUpdates: ignoresUpdates, Rows: filter.None()})
	}
	return &inserts.Searches[index]
}

// addSearch adds scan to the result of findSearch, and returns that.
func addSearch(inserts *overwrite.InsertAnalysis, scan *access, equatedColumns []string) *overwrite.Search {
	search := findSearch(inserts, equatedColumns, scan.isMaximum)
	search.Rows = filter.Or(search.Rows, scan.getLiteralFilter())
	search.UsedColumns = sliceset.Add(search.UsedColumns, scan.listUsedColumns()...)
	search.TestedColumns = sliceset.Add(search.TestedColumns, slices.Concat(scan.getCondition().listColumns(), scan.selectingColumns, scan.joinedColumns)...)
	if scan.isOutputCompared {
		search.TestedColumns = sliceset.Add(search.TestedColumns, scan.columns...)
	}
	return search
}

// generatesValues reports whether two executions on equal data can compute different values, apart from the time.
func (a *analyzer) generatesValues() bool {
	return a.callsUnrepeatable || a.IsOpaque() || slices.ContainsFunc(a.writes, func(current *write) bool { return len(current.generatedColumns) > 0 })
}

// listRepeatableColumns returns [overwrite.InsertAnalysis.RepeatableColumns] of root. It only saves the rehearsal a second execution.
func (a *analyzer) listRepeatableColumns(root *catalog.Table) []string {
	hasOneStatementInsert := len(a.temporaryTables) == 0 && !slices.ContainsFunc(a.writes, func(current *write) bool {
		return current.operation == operationInsert && current.target.site.runsInStatement && current.target.table.RootOID != root.OID
	}) && len(a.writeSets[root.OID].inserts) == 1
	return slices.DeleteFunc(root.ListColumnNames(), func(name string) bool {
		return slices.ContainsFunc(a.writeSets[root.OID].inserts, func(insert *write) bool {
			value := insert.insertedValues[name]
			if value == nil || value.mayBeDefault || slices.Contains(a.listTriggerColumns(insert.target.table, operationInsert), name) {
				return true
			}
			isCopy := value.access != nil && value.access.kind == accessScan && len(a.inserts[value.access.table.RootOID]) == 0 && len(a.getWriteSet(value.access.table).updatesByColumn[value.attribute.Name]) == 0
			return !isCopy && value.literals == nil && (!hasOneStatementInsert || !insert.hasRepeatableSource)
		})
	})
}

// isRepeatableSource reports whether a top-level INSERT calls only built-in functions that are not volatile.
func (a *analyzer) isRepeatableSource(statement *pg.InsertStmt, env environment) bool {
	return !env.isNested && !syntax.Contains(statement, func(node any) bool {
		call, isCall := node.(*pg.FuncCall)
		return isCall && a.canCall(call, func(function *functionDefinition) bool { return !function.IsBuiltin || function.Volatility == "v" })
	})
}

// listPossibleIndexes returns a superset of the indexes of t that have the columns of key.
func (t *tableDefinition) listPossibleIndexes(key catalog.ConflictKey) []uniqueIndex {
	return slices.DeleteFunc(slices.Clone(t.UniqueIndexes), func(index uniqueIndex) bool {
		if index.Expressions != "" {
			return !sliceset.ContainsAll(key.Columns, index.Columns) || !sliceset.ContainsAll(slices.Concat(index.Columns, index.ExpressionColumns), key.Columns)
		}
		return !sliceset.ContainsAll(key.Columns, index.Columns) || !sliceset.ContainsAll(index.Columns, key.Columns)
	})
}

// listLowerCaseKeys returns [overwrite.InsertAnalysis.LowerCaseKeys] of root.
func (a *analyzer) listLowerCaseKeys(root *catalog.Table) (names []string) {
	table := a.schema.getTable(root.OID)
	hasOtherEquality := func(index uniqueIndex) bool {
		expressions := syntax.ParseExpression("ROW(" + index.Expressions + ")").GetRowExpr()
		return index.HasCustomComparison || expressions == nil || slices.ContainsFunc(expressions.Args, func(expression *pg.Node) bool { return !a.isLowerCaseColumn(expression) })
	}
	for _, key := range root.ConflictKeys {
		if table == nil || !key.HasCustomEquality {
			continue
		}
		if indexes := table.listPossibleIndexes(key); len(indexes) > 0 && !slices.ContainsFunc(indexes, hasOtherEquality) {
			names = append(names, overwrite.FormatColumnList(key.Columns))
		}
	}
	return names
}

// isLowerCaseColumn reports whether expression is the built-in lower() of a column, or of its cast to text.
func (a *analyzer) isLowerCaseColumn(expression *pg.Node) bool {
	call := expression.GetFuncCall()
	if _, name := syntax.SplitName(call.GetFuncname()); name != "lower" || len(call.Args) != 1 || !a.isBuiltinCall(call) {
		return false
	}
	argument := call.Args[0]
	if _, typeName := syntax.SplitName(argument.GetTypeCast().GetTypeName().GetNames()); typeName == "text" {
		argument = argument.GetTypeCast().Arg
	}
	return argument.GetColumnRef() != nil
}

// describePartialKeys returns [overwrite.InsertAnalysis.IndexedRows] and [overwrite.InsertAnalysis.ConditionColumns] of root.
func (a *analyzer) describePartialKeys(root *catalog.Table) (indexedRows map[string]filter.Filter, conditionColumns map[string][]string) {
	table := a.schema.getTable(root.OID)
	indexedRows = map[string]filter.Filter{}
	conditionColumns = map[string][]string{}
	for _, key := range root.ConflictKeys {
		if !key.IsPartial || table == nil {
			continue
		}
		var predicates, columns []string
		for _, index := range table.listPossibleIndexes(key) {
			predicates = sliceset.Add(predicates, index.Predicate)
			columns = sliceset.Add(columns, index.ExpressionColumns...)
		}
		name := overwrite.FormatColumnList(key.Columns)
		if len(predicates) == 1 {
			if rows, isExact := a.translatePredicate(table, predicates[0]); isExact {
				indexedRows[name] = rows
				continue
			}
		}
		conditionColumns[name] = sliceset.Intersect(root.ListColumnNames(), columns)
	}
	return indexedRows, conditionColumns
}

// translatePredicate returns the rows of an index of table with this predicate, which can be empty.
func (a *analyzer) translatePredicate(table *tableDefinition, predicate string) (rows filter.Filter, isExact bool) {
	if predicate == "" {
		return filter.All(), true
	}
	indexed := &access{kind: accessScan, table: table, site: &site{}}
	opened := newTableRelation(indexed)
	t := translator{analyzer: a, env: environment{site: indexed.site, scope: newItemScope(opened)}, restricted: opened.columns, target: indexed}
	condition := t.translate(syntax.ParseExpression(predicate), false)
	return condition.resolve(resolveNoValues), condition.isFullyExact() && !condition.hasQueries()
}
