package analyzer

import (
	"slices"

	"github.com/pgland/pgland/internal/sql/footprint"
)

// findGenerationRestriction checks invariant 5 of queue.go for an access that needs the copy, and so loses its lock.
func (p *queuePlanner) findGenerationRestriction(locking *access) string {
	// The first statement computes all its rows, with their defaults and BEFORE triggers, before its first AFTER trigger.
	precedesLock := func(current *site) bool {
		return p.timings[locking.site] >= footprint.TimingAfter && (!current.isShared || p.timings[current] == footprint.TimingBefore) &&
			current.getLastOrder() == p.FirstIndex && !p.startsWithDoBlock
	}
	if p.hasSite(func(current *site) bool {
		return current.sessionUse.GeneratesUnrangedValues(p.rangedSequences) && !precedesLock(current) && !p.isReplayed(current)
	}) {
		return "the same code generates identifiers or reads the clock, which it must do while it holds their locks"
	}
	return ""
}

// isReplayed reports whether only the updates of the queued tables invoke current.
func (p *queuePlanner) isReplayed(current *site) bool {
	isInvoked := false
	for _, cause := range p.rangeWrites {
		if !slices.Contains(p.listInvokedCode(cause).sites, current) {
			continue
		}
		if cause.operation != operationUpdate || !slices.Contains(p.queuedOIDs, cause.target.table.RootOID) {
			return false
		}
		isInvoked = true
	}
	return isInvoked && current.isTrigger
}
