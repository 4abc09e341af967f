package analyzer

// A query with a locking clause skips a row that its own transaction has updated or deleted since the query began.
// The rows of a loop over it can therefore depend on when the loop fetches them.

import (
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// listTablesWrittenAhead returns [footprint.Footprint.TablesWrittenAhead].
func (a *Analysis) listTablesWrittenAhead() (names []string) {
	lockingScans := map[statementTable][]*access{}
	for _, current := range a.accesses {
		for _, index := range listChangeIndexes(current.site) {
			if key := (statementTable{index, current.table.RootOID}); current.mayLockRows && current.isNested {
				lockingScans[key] = append(lockingScans[key], current)
			}
		}
	}
	for key, scans := range lockingScans {
		targets := slices.DeleteFunc(slices.Clone(a.getWriteSet(scans[0].table).targets), func(target *access) bool {
			return !slices.Contains(listChangeIndexes(target.site), key.statementIndex)
		})
		isOnlyLoop := func(loop *access) bool {
			return loop.isSoleRelation && !slices.ContainsFunc(slices.Concat(scans, targets), func(other *access) bool { return other != loop && !other.isCurrentRowOf(loop) })
		}
		if len(targets) > 0 && !slices.ContainsFunc(scans, isOnlyLoop) {
			for _, scan := range scans {
				names = sliceset.Add(names, strings.ToLower(scan.table.Name))
			}
		}
	}
	slices.Sort(names)
	return names
}

// isCurrentRowOf reports whether the condition of a equates a unique key with that of the row of loop which is in a variable.
func (a *access) isCurrentRowOf(loop *access) bool {
	var equatedNames []string
	for _, conjunct := range a.conjuncts {
		source := conjunct.source
		if conjunct.operator == filter.OperatorIn && source != nil && source.access == loop && source.attribute.Name == conjunct.attribute.Name {
			equatedNames = append(equatedNames, source.attribute.Name)
		}
	}
	return a.table == loop.table && !a.table.hasInheritanceChildren() &&
		slices.ContainsFunc(a.table.UniqueKeys, func(key []string) bool { return sliceset.ContainsAll(equatedNames, key) })
}
