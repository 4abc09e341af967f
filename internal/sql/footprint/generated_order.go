package footprint

// An application can serialize its writers by a lock, so that the identifiers and clock readings which
// they generate under it follow the order of their commits. No plan may generate those before the lock.

import (
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
)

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
		names = sliceset.Add(names, group.Sequences...)
	}
	if f.IsOpaque || slices.Contains(names, AnyName) {
		return nil
	}
	return names
}

// GeneratesUnrangedValues is GeneratesOrderedValues without the sequences in rangedSequences.
func (u *SessionUse) GeneratesUnrangedValues(rangedSequences []string) bool {
	return u.readsAdvancingClock() || !sliceset.ContainsAll(rangedSequences, u.Sequences)
}
