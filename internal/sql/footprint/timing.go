package footprint

// This file says when invoked code runs, relative to the rows of its statement.
//
// PostgreSQL runs the BEFORE triggers for all rows, then the AFTER triggers and referential
// actions for all rows, and then those that the actions have queued. Dividing the statement
// interleaves these passes. Within one pass, it only changes the order of the rows.

import "math"

// Timing identifies a pass over the rows of a statement. A negative value is the pass of one site alone.
type Timing int

const (
	// timingUnknown is that of the statement's own expressions, of code that reads in the
	// statement's snapshot, and of code that runs in several passes.
	timingUnknown Timing = iota
	timingBefore
	// timingAfter increases by one for each referential action between the statement and the code.
	timingAfter
	timingUnassigned Timing = math.MaxInt
)

// assignTimings returns the timing of each site. It runs once all calls between sites are known.
func (a *analyzer) assignTimings() map[*site]Timing {
	timings := map[*site]Timing{}
	ownTimings := map[*site]Timing{}
	for index, current := range a.sites {
		timings[current] = timingUnassigned
		ownTimings[current] = Timing(-1 - index)
	}
	wasQueuedByStatement := map[*site]bool{}
	var assign func(current *site, timing Timing, isQueuedByStatement bool)
	assign = func(current *site, timing Timing, isQueuedByStatement bool) {
		switch {
		case current.usesStatementSnapshot:
			timing = timingUnknown
		case current.isDeferrableTrigger:
			timing = ownTimings[current]
		case isQueuedByStatement && current.isBeforeTrigger && timing == timingAfter:
			timing = timingBefore
		case isQueuedByStatement && current.isBeforeTrigger:
			timing = timingUnknown
		case isQueuedByStatement && !current.isTrigger && !current.isReferentialAction:
			timing = timingUnknown
		}
		isQueuedByStatement = isQueuedByStatement && current.isReferentialAction && timing >= timingAfter
		if timings[current] == timingUnknown || timings[current] == timing && wasQueuedByStatement[current] == isQueuedByStatement {
			return
		}
		if timings[current] != timingUnassigned {
			timing, isQueuedByStatement = timingUnknown, false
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
		timings[root] = timingUnknown
		for _, callee := range root.callees {
			assign(callee, timingAfter, true)
		}
	}
	for current, timing := range timings {
		// The write of a referential action takes its rows out of its own search.
		if timing == timingUnknown && current.isReferentialAction {
			timings[current] = ownTimings[current]
		}
	}
	return timings
}
