package analyzer

// This file tells the overwrite rule how a file searches the tables into which it inserts.

import (
	"slices"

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
	for _, scan := range scans {
		rows := scan.getLiteralFilter()
		searchedRows = append(searchedRows, rows)
		columns := sliceset.Subtract(scan.listLookupColumns(), slices.Concat(inserts.GeneratedColumns, inserts.DefaultColumns))
		slices.Sort(columns)
		index := slices.IndexFunc(inserts.Lookups, func(lookup overwrite.Lookup) bool { return slices.Equal(lookup.Columns, columns) })
		switch {
		case len(columns) == 0 || scan.isArbiter || scan.searchesUniqueKey(root, columns):
		case index >= 0:
			inserts.Lookups[index].Rows = filter.Or(inserts.Lookups[index].Rows, rows)
		case len(inserts.Lookups) < maxLookups:
			inserts.Lookups = append(inserts.Lookups, overwrite.Lookup{Columns: columns, Rows: rows})
		}
	}
	inserts.IndexedRows = a.findIndexedRows(root)
	inserts.SearchedRows = filter.Or(searchedRows...)
	inserts.IsSearched = len(scans) > 0
	inserts.MaySearchGeneratedKeys = a.generatesValues() && slices.ContainsFunc(scans, a.canSearchWrittenValues)
	return inserts
}

// listLookupColumns returns the columns whose values decide whether the scan finds a row.
func (a *access) listLookupColumns() []string {
	columns := sliceset.Add(a.getCondition().listColumns(), slices.Concat(a.selectingColumns, a.joinedColumns)...)
	if a.isOutputCompared || len(columns) == 0 {
		columns = sliceset.Add(columns, a.columns...)
	}
	return columns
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
		return sliceset.ContainsAll(lookupColumns, key) || sliceset.ContainsAll(equatedColumns, key)
	})
}

// generatesValues reports whether two executions on equal data can compute different values, apart from the time.
func (a *analyzer) generatesValues() bool {
	return a.callsUnrepeatable || a.IsOpaque() || slices.ContainsFunc(a.writes, func(current *write) bool { return len(current.generatedColumns) > 0 })
}

// canSearchWrittenValues reports whether the condition of scan can have values that the execution itself has produced.
func (a *analyzer) canSearchWrittenValues(scan *access) bool {
	isFound := scan.isNested
	scan.getCondition().visit(func(comparison *term) {
		isFound = isFound || comparison.written != nil || comparison.source != nil && len(a.inserts[comparison.source.access.table.RootOID]) > 0
	})
	return isFound
}

// findIndexedRows returns [overwrite.InsertAnalysis.IndexedRows] of root.
func (a *analyzer) findIndexedRows(root *catalog.Table) map[string]filter.Filter {
	table := a.schema.getTable(root.OID)
	indexedRows := map[string]filter.Filter{}
	for _, key := range root.ConflictKeys {
		if !key.IsPartial || table == nil {
			continue
		}
		var predicates []string
		for _, index := range table.UniqueIndexes {
			if sliceset.ContainsAll(key.Columns, index.Columns) && (index.HasExpressions || sliceset.ContainsAll(index.Columns, key.Columns)) {
				predicates = sliceset.Add(predicates, index.Predicate)
			}
		}
		if len(predicates) != 1 {
			continue
		}
		if rows, isExact := a.translatePredicate(table, predicates[0]); isExact {
			indexedRows[overwrite.FormatColumnList(key.Columns)] = rows
		}
	}
	return indexedRows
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
