package analyzer

// This file tells the overwrite rule how a file searches the tables into which it inserts.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// maxLookups limits [overwrite.InsertAnalysis.Lookups].
const maxLookups = 8

// markComparedOutputs sets isOutputCompared in the accesses from firstIndex on.
func (a *analyzer) markComparedOutputs(firstIndex int) {
	for _, current := range a.accesses[firstIndex:] {
		current.isOutputCompared = true
	}
}

// markExistenceTests sets isExistenceTest in the accesses from firstIndex on.
func (a *analyzer) markExistenceTests(firstIndex int) {
	for _, current := range a.accesses[firstIndex:] {
		current.isExistenceTest = true
	}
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

// markInsertedMaximums sets decidesNoInsert in the accesses, from firstIndex on, of which the source of an insert takes max() as a value.
func (a *analyzer) markInsertedMaximums(source *pg.SelectStmt, firstIndex int) {
	queries := []*pg.SelectStmt{source}
	syntax.Walk(slices.Concat(source.GetTargetList(), source.GetValuesLists()), func(node any) bool {
		link, isLink := node.(*pg.SubLink)
		if link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK {
			queries = append(queries, link.Subselect.GetSelectStmt())
		}
		return !isLink && !isNodeOf[*pg.FuncCall](node) // A function can return a set.
	})
	for _, query := range queries {
		if !isMaximumQuery(query) {
			continue
		}
		for _, current := range a.accesses[firstIndex:] {
			current.decidesNoInsert = current.decidesNoInsert || current.location.Name == query.FromClause[0].GetRangeVar()
		}
	}
}

// isMaximumQuery reports whether query selects max() of one table, outside the arguments of any call, and has no HAVING clause.
func isMaximumQuery(query *pg.SelectStmt) (hasMaximum bool) {
	if len(query.GetFromClause()) != 1 || query.FromClause[0].GetRangeVar() == nil || query.HavingClause != nil {
		return false
	}
	syntax.Walk(query.TargetList, func(node any) bool {
		call, isCall := node.(*pg.FuncCall)
		_, name := syntax.SplitName(call.GetFuncname())
		hasMaximum = hasMaximum || name == "max"
		return !isCall && !isNodeOf[*pg.SubLink](node)
	})
	return hasMaximum
}

// recordAntiJoinColumn extends antiJoinColumns by the argument of test, which is a conjunct or nil.
func recordAntiJoinColumn(test *pg.NullTest, env environment) {
	if test.GetNulltesttype() != pg.NullTestType_IS_NULL || test.Arg.GetColumnRef() == nil {
		return
	}
	tested := env.scope.resolve(test.Arg.GetColumnRef())
	if tested.access == nil || tested.isPushable || tested.isStored || !tested.attribute.IsNotNull {
		return
	}
	if name := tested.attribute.Name; !slices.Contains(tested.access.columns, name) && !slices.Contains(tested.access.getCondition().listColumns(), name) {
		tested.access.antiJoinColumns = sliceset.Add(tested.access.antiJoinColumns, name)
	}
}

// listScansBeforeInserts returns the scans of root whose result can decide what the file inserts into it.
func (a *analyzer) listScansBeforeInserts(root *catalog.Table) (scans []*access) {
	var insertIndexes []int
	hasInsertInTrigger := false
	for _, insert := range a.writeSets[root.OID].inserts {
		insertIndexes = sliceset.Add(insertIndexes, listChangeIndexes(insert.target.site)...)
		hasInsertInTrigger = hasInsertInTrigger || insert.target.site.runsInTrigger
	}
	for _, current := range a.accesses {
		canDecideInsert := current.site.runsInStatement || current.site.isBeforeTrigger || hasInsertInTrigger
		if current.kind != accessScan || current.table.RootOID != root.OID || !canDecideInsert {
			continue
		}
		// Only the RETURNING list of a top-level UPDATE or DELETE shows whether it found a row.
		isTopLevelTarget := current.isPlainTarget && !current.isUnwritten && !current.isNested
		precedesInsert := func(scanIndex int) bool {
			return slices.ContainsFunc(insertIndexes, func(index int) bool { return index == scanIndex || index > scanIndex && !isTopLevelTarget })
		}
		if slices.ContainsFunc(listChangeIndexes(current.site), precedesInsert) {
			scans = append(scans, current)
		}
	}
	return scans
}

// describeSearches completes inserts, which describes those into root.
func (a *analyzer) describeSearches(root *catalog.Table, inserts overwrite.InsertAnalysis) overwrite.InsertAnalysis {
	scans := a.listScansBeforeInserts(root)
	var searchedRows []filter.Filter
	addLookup := func(scan *access, columns []string) {
		columns = sliceset.Subtract(columns, slices.Concat(inserts.GeneratedColumns, inserts.DefaultColumns))
		slices.Sort(columns)
		added := overwrite.Lookup{Columns: columns, Rows: scan.getLiteralFilter(), ClockColumns: scan.listClockColumns()}
		index := slices.IndexFunc(inserts.Lookups, func(lookup overwrite.Lookup) bool { return slices.Equal(lookup.Columns, columns) })
		switch {
		case len(columns) == 0 || scan.isArbiter || scan.decidesNoInsert || scan.searchesUniqueKey(root, columns):
		case index >= 0:
			earlier := &inserts.Lookups[index]
			earlier.Rows = filter.Or(earlier.Rows, added.Rows)
			earlier.ClockColumns = sliceset.Intersect(earlier.ClockColumns, added.ClockColumns)
		case len(inserts.Lookups) < maxLookups:
			inserts.Lookups = append(inserts.Lookups, added)
		}
	}
	for _, scan := range scans {
		searchedRows = append(searchedRows, scan.getLiteralFilter())
		addLookup(scan, scan.listLookupColumns())
	}
	// A row can meet a range or a list with another value than the inserted one. These lookups are last, so that they displace no other.
	for _, scan := range scans {
		if rangeColumns := scan.listRangeColumns(); scan.isExistenceTest && len(rangeColumns) > 0 {
			addLookup(scan, sliceset.Subtract(scan.listLookupColumns(), rangeColumns))
		}
	}
	inserts.IndexedRows, inserts.ConditionColumns = a.describePartialKeys(root)
	inserts.SearchedRows = filter.Or(searchedRows...)
	inserts.IsSearched = len(scans) > 0
	inserts.LowerCaseKeys = a.listLowerCaseKeys(root)
	inserts.RepeatableColumns = a.listRepeatableColumns(root)
	return inserts
}

// listLookupColumns returns the columns whose values decide whether the scan finds a row.
func (a *access) listLookupColumns() []string {
	columns := sliceset.Add(a.getCondition().listColumns(), slices.Concat(a.selectingColumns, a.joinedColumns)...)
	if a.isOutputCompared || len(columns) == 0 {
		columns = sliceset.Add(columns, a.columns...)
	}
	return sliceset.Subtract(columns, a.antiJoinColumns)
}

// listClockColumns returns the columns that a conjunct compares with the current time.
func (a *access) listClockColumns() (columns []string) {
	for _, conjunct := range a.conjuncts {
		if conjunct.isClockOffset {
			columns = sliceset.Add(columns, conjunct.attribute.Name)
		}
	}
	return columns
}

// listRangeColumns returns the columns that the conditions compare only with literals or the current time, and that can have several values in the rows that they find.
func (a *access) listRangeColumns() []string {
	var rangeColumns []string
	otherColumns := slices.Concat(a.selectingColumns, a.joinedColumns)
	for _, conjunct := range a.conjuncts {
		columns := conjunct.listColumns()
		hasSeveralValues := false
		isConstant := len(columns) == 1 && conjunct.isFullyExact()
		conjunct.visit(func(comparison *term) {
			isConstant = isConstant && len(comparison.values) > 0
			hasSeveralValues = hasSeveralValues || comparison.operator != filter.OperatorIn || len(comparison.values) > 1
		})
		if hasSeveralValues && (isConstant || conjunct.isClockOffset) {
			rangeColumns = sliceset.Add(rangeColumns, columns...)
		} else {
			otherColumns = append(otherColumns, columns...)
		}
	}
	return sliceset.Subtract(rangeColumns, otherColumns)
}

// searchesUniqueKey reports whether a unique key of root is among lookupColumns, or among the columns that the scan compares for equality.
func (a *access) searchesUniqueKey(root *catalog.Table, lookupColumns []string) bool {
	var equatedColumns []string
	for _, conjunct := range a.conjuncts {
		conjunct.visit(func(comparison *term) {
			if comparison.operator == filter.OperatorIn {
				equatedColumns = append(equatedColumns, comparison.attribute.Name)
			}
		})
	}
	return slices.ContainsFunc(root.UniqueKeys, func(key []string) bool {
		// A row with a NULL has no key. A search of a key of one column is taken for one by equality.
		mayFindNull := len(key) > 1 && slices.ContainsFunc(key, func(name string) bool { return !root.Columns[root.FindColumn(name)].IsNotNull })
		return sliceset.ContainsAll(lookupColumns, key) && !mayFindNull || sliceset.ContainsAll(equatedColumns, key)
	})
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
