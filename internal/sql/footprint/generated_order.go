package footprint

// An application can serialize its writers by a lock, so that the identifiers and clock readings which
// they generate under it follow the order of their commits. No plan may generate those before the lock.

import "slices"

// GeneratesValuesUnderOwnLock reports whether the statement at index has [SessionUse.TakesOwnLock],
// and it or a later statement has [SessionUse.GeneratesOrderedValues]. A rewrite would omit that lock.
func (x *UseIndex) GeneratesValuesUnderOwnLock(index int) bool {
	if !x.getSessionUse(Origin{PartChange, index}).TakesOwnLock {
		return false
	}
	for origin := range x.groups {
		use := x.getSessionUse(origin)
		if origin.Part == PartChange && origin.Index >= index && use.GeneratesOrderedValues() {
			return true
		}
	}
	return false
}

// ListRangeCandidates returns the names of all sequences that the file can advance, or nil if one is unknown.
func (f *Footprint) ListRangeCandidates() (names []string) {
	for _, group := range f.Uses {
		names = addNames(names, group.Sequences...)
	}
	if f.IsOpaque || slices.Contains(names, anyName) {
		return nil
	}
	return names
}

// GeneratesUnrangedValues is GeneratesOrderedValues without the sequences in rangedSequences.
func (u *SessionUse) GeneratesUnrangedValues(rangedSequences []string) bool {
	return u.readsAdvancingClock() || !containsAll(rangedSequences, u.Sequences)
}

// findGenerationObstacle checks invariant 5 of queue.go for an access that needs the copy, and so loses its lock.
func (p *queuePlanner) findGenerationObstacle(locking *access) string {
	// The first statement computes all its rows, with their defaults and BEFORE triggers, before its first AFTER trigger.
	precedesLock := func(current *site) bool {
		return p.timings[locking.site] >= timingAfter && (!current.isShared || p.timings[current] == timingBefore) &&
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
