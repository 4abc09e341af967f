package analyzer

import (
	"slices"

	"github.com/pgland/pgland/internal/sql/analyzer/trace"
	"github.com/pgland/pgland/internal/sql/footprint"
)

// describeTracedScans sets UnscannedTables and HiddenScanTables of result, from the session's statistics and the traced plans.
func (a *Analysis) describeTracedScans(result *footprint.Footprint) {
	hasCounts := a.tracer != nil && (a.catchesErrors || a.IsOpaque()) && len(a.tracer.listFinishedOrigins()) == len(a.tracer.origins)
	hasHiddenChange := slices.ContainsFunc(a.opaqueOrigins, func(origin footprint.Origin) bool { return origin.Part == footprint.PartChange })
	var scanCounts map[uint32]int64
	var hiddenCounts map[uint32]int64
	if hasCounts {
		scanCounts, hiddenCounts = a.countScans(&a.tracer.recorder.Trace)
	}
	for _, rootOID := range result.ListReadTables() {
		if hasCounts && scanCounts[rootOID] == 0 {
			result.UnscannedTables = append(result.UnscannedTables, rootOID)
		}
		if hasHiddenChange && (!hasCounts || hiddenCounts[rootOID] > 0) {
			result.HiddenScanTables = append(result.HiddenScanTables, rootOID)
		}
	}
}

// countScans returns numbers by root OID. scanCounts has all scans and undone writes, and
// hiddenCounts the scans that are not in the plan of an analyzed statement or of a foreign key's check.
func (a *Analysis) countScans(recorded *trace.Trace) (scanCounts, hiddenCounts map[uint32]int64) {
	scanCounts = map[uint32]int64{}
	hiddenCounts = map[uint32]int64{}
	for _, table := range a.catalog.Tables {
		scanCounts[table.RootOID] += recorded.ScanCounts[table.OID] + max(0, recorded.UndoneWriteCounts[table.OID])
		if recorded.Failure != "" {
			hiddenCounts[table.RootOID] += recorded.ScanCounts[table.OID]
		}
	}
	for _, query := range recorded.Queries {
		isAnalyzed := query.IsStep && a.rootSites[a.tracer.origins[query.Label]].opaqueReason == ""
		for _, scan := range query.Scans {
			table := a.catalog.FindTable(scan.Schema, scan.Name)
			if table != nil && !isAnalyzed && !query.IsInternal && !query.IsForeignKeyCheck {
				hiddenCounts[table.RootOID]++
			}
		}
	}
	return scanCounts, hiddenCounts
}
