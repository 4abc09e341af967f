package record

// The transactions of a session each have their own now(), and the file has one. That changes a result only
// if a statement uses a time that one transaction stored, after another transaction has read the clock too.
// The replay finds that only on the branch point's data, so this file rejects each statement that can do so.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// anyName stands for every relation or every column.
const anyName = "*"

// storedTime is a column that a statement can have set from the clock. Both names are unqualified, and can be anyName.
type storedTime struct{ relation, column string }

// clockHistory maps stored times to the number of a statement that can have written them.
type clockHistory struct {
	// open has those of the current writing transaction, and committed those of earlier ones.
	open, committed map[storedTime]int
	// outdated has those of committed after which another transaction has read the clock.
	outdated map[storedTime]int
}

func newClockHistory() clockHistory {
	return clockHistory{open: map[storedTime]int{}, committed: map[storedTime]int{}, outdated: map[storedTime]int{}}
}

// addEntry returns an error if entry, which the file has, can use an outdated time.
func (h *clockHistory) addEntry(entry *Entry, schema *Schema) error {
	use := schema.findClockUse(entry)
	if use.readsClock {
		maps.Copy(h.outdated, h.committed)
	}
	usedOutdated := use.selectUsedTimes(h.outdated)
	var err error
	if len(usedOutdated) > 0 {
		used := slices.MinFunc(usedOutdated, func(first, second storedTime) int { return strings.Compare(first.String(), second.String()) })
		err = fmt.Errorf("it can use a time that statement %d stored in %s, and a later transaction has read the clock, but the file is one transaction "+
			"with one now(); repeat the work in one transaction on a new branch", h.outdated[used], used)
	}
	if !entry.IsCommittedWrite() {
		return err
	}
	// A statement that uses a stored time can copy it to any column that it writes.
	copiesCommitted := len(use.selectUsedTimes(h.committed)) > 0
	copiesOpen := len(use.selectUsedTimes(h.open)) > 0
	for relation := range use.writtenRelations {
		if copiesCommitted {
			h.committed[storedTime{relation, anyName}] = entry.Number
		}
		if copiesOpen || use.storesUnknownTime {
			h.open[storedTime{relation, anyName}] = entry.Number
		}
	}
	for stored := range use.storedTimes {
		h.open[stored] = entry.Number
	}
	return err
}

func (h *clockHistory) commitTransaction() {
	maps.Copy(h.committed, h.open)
	clear(h.open)
}

// String describes t for a message.
func (t storedTime) String() string {
	switch {
	case t.relation == anyName:
		return "any table"
	case t.column == anyName:
		return t.relation
	}
	return t.relation + "." + t.column
}

// selectUsedTimes returns those of times that the statement can read.
func (u *clockUse) selectUsedTimes(times map[storedTime]int) (used []storedTime) {
	hasName := func(names map[string]bool, name string) bool {
		return names[name] || names[anyName] || name == anyName && len(names) > 0
	}
	for stored := range times {
		if hasName(u.readRelations, stored.relation) && hasName(u.readColumns, stored.column) {
			used = append(used, stored)
		}
	}
	return used
}
