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
	// supplied has the columns to which a statement assigned something other than the clock, which a trigger may keep.
	supplied map[storedTime]int
}

func newClockHistory() clockHistory {
	return clockHistory{open: map[storedTime]int{}, committed: map[storedTime]int{}, outdated: map[storedTime]int{}, supplied: map[storedTime]int{}}
}

// addEntry returns an error if entry, which the file has, can use an outdated time.
func (h *clockHistory) addEntry(entry *Entry, schema *Schema) error {
	use := schema.findClockUse(entry)
	if use.readsClock {
		maps.Copy(h.outdated, h.committed)
	}
	var err error
	for _, stored := range slices.SortedFunc(maps.Keys(h.outdated), func(first, second storedTime) int { return strings.Compare(first.String(), second.String()) }) {
		if err == nil && use.usesTime(stored, h) {
			err = fmt.Errorf("it can use a time that statement %d stored in %s, and a later transaction has read the clock, but the file is one transaction "+
				"with one now(); repeat the work in one transaction on a new branch", h.outdated[stored], stored)
		}
	}
	if entry.IsCommittedWrite() {
		for target := range use.suppliedColumns {
			use.addStoredTime(h.supplied, target, entry.Number)
		}
		for store := range use.stores {
			use.addStoredTime(h.open, store.target, entry.Number)
		}
		for _, times := range []map[storedTime]int{h.open, h.committed, h.outdated} {
			use.addCopies(times, entry.Number)
		}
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

// addStoredTime adds target to times under each of its names. The zero target is every written column.
func (u *clockUse) addStoredTime(times map[storedTime]int, target storedTime, number int) {
	// A view can give the column another name.
	if target == (storedTime{}) || u.schema.code[codeKey{codeView, target.relation}] != nil {
		for relation := range u.writtenRelations {
			times[storedTime{relation, anyName}] = number
		}
		return
	}
	for _, relation := range u.listFamily(target.relation) {
		times[storedTime{relation, target.column}] = number
		for _, generated := range u.schema.code[codeKey{codeGenerated, relation}] {
			if slices.Contains(listColumnReferences(parseStatement(generated.sql)), target.column) {
				times[storedTime{relation, generated.name}] = number
			}
		}
	}
}

// addCopies adds to times each column to which the statement can copy one of them, in any number of steps.
func (u *clockUse) addCopies(times map[storedTime]int, number int) {
	for count := -1; count < len(times); {
		count = len(times)
		for read := range u.reads {
			isSource := func(stored storedTime) bool { return u.canRead(read, stored) }
			if !read.isCondition && read.target != (storedTime{read.relation, read.column}) && slices.ContainsFunc(slices.Collect(maps.Keys(times)), isSource) {
				u.addStoredTime(times, read.target, number)
			}
		}
	}
}

func matchesName(first, second string) bool {
	return first == second || first == anyName || second == anyName
}

func (u *clockUse) readsRelation(relation string) bool {
	return u.readRelations[relation] || u.readRelations[anyName] || relation == anyName && len(u.readRelations) > 0
}

func (u *clockUse) canRead(read columnRead, stored storedTime) bool {
	if read.isUnqualified && u.canBeRow(read.column) && !isTriggerRow(read.column) {
		read.column = anyName
	}
	if read.relation != "" {
		return matchesName(read.relation, stored.relation) && matchesName(read.column, stored.column)
	}
	return u.readsRelation(stored.relation) && matchesName(read.column, stored.column)
}

// usesTime reports whether the statement can compute or decide something from an earlier statement's time in stored.
func (u *clockUse) usesTime(stored storedTime, history *clockHistory) bool {
	for read := range u.reads {
		if read.isRowUse && read.column != anyName && !u.canBeRow(read.column) {
			continue
		}
		read.isUnqualified = read.isRowUse
		if read.isCopy || !u.readsRelation(stored.relation) || !u.canRead(read, stored) {
			continue
		}
		if read.changeTestFunction != "" && read.column == anyName {
			if u.isRowChangeHarmless(read.changeTestFunction, stored, history) {
				continue
			}
			read.column = stored.column
		}
		if read.changeTestFunction == "" || u.canAssignTime(read) {
			return true
		}
	}
	return false
}

// canAssignTime reports whether code outside the function of read, which compares NEW and OLD, can give that column a time. Otherwise both are equal.
func (u *clockUse) canAssignTime(read columnRead) bool {
	isTarget := func(target storedTime) bool {
		return target == storedTime{} || matchesName(target.relation, read.relation) && matchesName(target.column, read.column)
	}
	for store := range u.stores {
		if !store.isInsertDefault && store.function != read.changeTestFunction && isTarget(store.target) {
			return true
		}
	}
	for other := range u.reads {
		isOwnValue := other.isCopy && other.target == storedTime{other.relation, other.column}
		if other.target == (storedTime{read.relation, read.column}) && !isOwnValue {
			return true
		}
	}
	return false
}
