package analyzer

// This file tells the overwrite rule how a file searches the tables into which it inserts.

import (
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// maxLookups limits [overwrite.InsertAnalysis.Lookups].
const maxLookups = 8

// markComparedOutputs sets isOutputCompared in the accesses from firstIndex on.
func (a *analyzer) markComparedOutputs(firstIndex int) {
	for _, current := range a.accesses[firstIndex:] {
		current.isOutputCompared = true
	}
}

// listChangeIndexes returns the top-level statements that can run s, also through a trigger.
func (s *site) listChangeIndexes() (indexes []int) {
	for _, origin := range s.origins {
		if origin.Part == footprint.PartChange {
			indexes = append(indexes, origin.Index)
		}
	}
	return indexes
}

// listScansBeforeInserts returns the scans of root whose result can decide what the file inserts into it.
func (a *analyzer) listScansBeforeInserts(root *catalog.Table) (scans []*access) {
	var insertIndexes []int
	for _, insert := range a.writeSets[root.OID].inserts {
		insertIndexes = sliceset.Add(insertIndexes, insert.target.site.listChangeIndexes()...)
	}
	for _, current := range a.accesses {
		if current.kind != accessScan || current.table.RootOID != root.OID {
			continue
		}
		// Only the RETURNING list of a top-level UPDATE or DELETE shows whether it found a row.
		isTopLevelTarget := current.isPlainTarget && !current.isUnwritten && !current.isNested
		precedesInsert := func(scanIndex int) bool {
			return slices.ContainsFunc(insertIndexes, func(index int) bool { return index == scanIndex || index > scanIndex && !isTopLevelTarget })
		}
		if slices.ContainsFunc(current.site.listChangeIndexes(), precedesInsert) {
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
