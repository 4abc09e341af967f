package footprint

import "github.com/pgland/pgland/internal/sql/catalog"

// ListSoleWriters returns, by the OID of a table, the index of the only statement
// that can write it. That statement writes it directly, not through a function,
// a trigger or a cascade, so no row of the table is written twice. Tables with
// parents or children are omitted.
func (a *Analysis) ListSoleWriters() map[uint32]int {
	writers := map[uint32]int{}
	if a.IsOpaque() {
		return writers
	}
	excludedOIDs := map[uint32]bool{}
	for _, table := range a.catalog.Tables {
		for _, childOID := range table.ChildOIDs {
			excludedOIDs[table.OID] = true
			excludedOIDs[childOID] = true
		}
	}
	for _, current := range a.writes {
		table := current.target.table
		origins := current.target.site.origins
		isDirect := !current.target.isNested && current.target.kind != accessCascade && len(origins) == 1 && origins[0].Part == PartChange
		previousIndex, hasWriter := writers[table.OID]
		if !isDirect || table.Kind != catalog.KindOrdinary || hasWriter && previousIndex != origins[0].Index {
			excludedOIDs[table.OID] = true
			continue
		}
		writers[table.OID] = origins[0].Index
	}
	for oid := range excludedOIDs {
		delete(writers, oid)
	}
	return writers
}
