package analyzer

import (
	"maps"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
)

// maxShortListRows is the number of rows up to which a row trigger is cheaper than the switch to a statement trigger.
const maxShortListRows = 100

// ListSoleWriters returns, by the OID of a root table, the index of the only statement
// that can write it. That statement writes it directly, not through a function,
// a trigger or a cascade, so no row of the table is written twice. Tables with
// inheritance are omitted, and so are those of which it lists at most maxShortListRows rows.
// A partitioned table is included only if the statement names it, and moves no row between its partitions.
func (a *Analysis) ListSoleWriters() map[uint32]int {
	writers := map[uint32]int{}
	if a.IsOpaque() {
		return writers
	}
	excludedOIDs := map[uint32]bool{}
	for _, table := range a.catalog.Tables {
		for _, childOID := range table.ChildOIDs {
			// A trace counts the rolled-back writes of each partition.
			excludedOIDs[table.OID] = excludedOIDs[table.OID] || table.Kind != catalog.KindPartitioned || a.catchesErrors
			excludedOIDs[childOID] = true
		}
	}
	bulkOIDs := map[uint32]bool{}
	for _, current := range a.writes {
		table := current.target.table
		origins := current.target.site.origins
		isDirect := !current.target.isNested && current.target.kind != accessCascade && len(origins) == 1 && origins[0].Part == footprint.PartChange
		previousIndex, hasWriter := writers[table.OID]
		if !isDirect || current.isMove || table.OID != table.RootOID || hasWriter && previousIndex != origins[0].Index {
			excludedOIDs[table.RootOID] = true
			continue
		}
		writers[table.OID] = origins[0].Index
		if (table.Kind == catalog.KindOrdinary || table.Kind == catalog.KindPartitioned) && !current.listsFewRows() {
			bulkOIDs[table.OID] = true
		}
	}
	maps.DeleteFunc(writers, func(oid uint32, _ int) bool { return excludedOIDs[oid] || !bulkOIDs[oid] })
	return writers
}

// ListCascadeWriters is ListSoleWriters for the ordinary tables whose only write is an ON DELETE CASCADE.
//
// PostgreSQL gives all rows of a cascade to one statement trigger. If two paths reach a table at different
// depths, it can give them to two, so the result is empty if any table has two deletes.
func (a *Analysis) ListCascadeWriters() map[uint32]int {
	writers := map[uint32]int{}
	writeCounts := map[uint32]int{}
	hasDelete := map[uint32]bool{}
	isBulk := false
	for _, current := range a.writes {
		target := current.target
		writeCounts[target.table.OID]++
		if current.operation != operationDelete {
			continue
		}
		origins := target.site.origins
		isCascade := target.kind == accessCascade
		if hasDelete[target.table.RootOID] || current.isMove || target.isNested && !isCascade || len(origins) != 1 || origins[0].Part != footprint.PartChange {
			return nil
		}
		hasDelete[target.table.RootOID] = true
		isBulk = isBulk || !isCascade && !current.listsFewRows()
		if isCascade {
			writers[target.table.OID] = origins[0].Index
		}
	}
	if a.IsOpaque() || !isBulk {
		return nil
	}
	for _, table := range a.catalog.Tables {
		for _, childOID := range table.ChildOIDs {
			delete(writers, table.OID)
			delete(writers, childOID)
		}
	}
	maps.DeleteFunc(writers, func(oid uint32, _ int) bool { return writeCounts[oid] > 1 })
	return writers
}

func (w *write) listsFewRows() bool {
	if w.operation == operationInsert {
		return w.hasShortList
	}
	_, isListed := w.target.getLiteralFilter().ListKeys(w.target.table.Key, maxShortListRows)
	return isListed && len(w.target.table.Key) > 0
}
