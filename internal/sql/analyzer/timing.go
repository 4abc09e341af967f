package analyzer

import "github.com/pgland/pgland/internal/sql/footprint"

// This file says when invoked code runs, relative to the rows of its statement.
//
// PostgreSQL runs the BEFORE triggers for all rows, then the AFTER triggers and referential
// actions for all rows, and then those that the actions have queued. Dividing the statement
// interleaves these passes. Within one pass, it only changes the order of the rows.

// assignTimings returns the timing of each site. It runs once all calls between sites are known.
func (a *analyzer) assignTimings() map[*site]footprint.Timing {
	timings := map[*site]footprint.Timing{}
	ownTimings := map[*site]footprint.Timing{}
	for index, current := range a.sites {
		timings[current] = footprint.TimingUnassigned
		ownTimings[current] = footprint.Timing(-1 - index)
	}
	wasQueuedByStatement := map[*site]bool{}
	var assign func(current *site, timing footprint.Timing, isQueuedByStatement bool)
	assign = func(current *site, timing footprint.Timing, isQueuedByStatement bool) {
		switch {
		case current.usesStatementSnapshot:
			timing = footprint.TimingUnknown
		case current.isDeferrableTrigger:
			timing = ownTimings[current]
		case isQueuedByStatement && current.isBeforeTrigger && timing == footprint.TimingAfter:
			timing = footprint.TimingBefore
		case isQueuedByStatement && current.isBeforeTrigger:
			timing = footprint.TimingUnknown
		case isQueuedByStatement && !current.isTrigger && !current.isReferentialAction:
			timing = footprint.TimingUnknown
		}
		isQueuedByStatement = isQueuedByStatement && current.isReferentialAction && timing >= footprint.TimingAfter
		if timings[current] == footprint.TimingUnknown || timings[current] == timing && wasQueuedByStatement[current] == isQueuedByStatement {
			return
		}
		if timings[current] != footprint.TimingUnassigned {
			timing, isQueuedByStatement = footprint.TimingUnknown, false
		}
		timings[current], wasQueuedByStatement[current] = timing, isQueuedByStatement
		if isQueuedByStatement {
			timing++
		}
		for _, callee := range current.callees {
			assign(callee, timing, isQueuedByStatement)
		}
	}
	for _, root := range a.sites {
		if root.isShared {
			continue
		}
		timings[root] = footprint.TimingUnknown
		for _, callee := range root.callees {
			assign(callee, footprint.TimingAfter, true)
		}
	}
	for current, timing := range timings {
		// The write of a referential action takes its rows out of its own search.
		if timing == footprint.TimingUnknown && current.isReferentialAction {
			timings[current] = ownTimings[current]
		}
	}
	return timings
}
