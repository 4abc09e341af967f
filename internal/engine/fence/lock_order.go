package fence

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// lockOrder is a guess of the order in which customers lock rows. An application needs one
// to avoid its own deadlocks, and it is nearly always by table and then by key. A fence
// keeps the guess of the last one, and takes the next if that failed to get its locks.
type lockOrder uint32

const (
	descendingKeys lockOrder = 1 << iota
	descendingTables
)

// getSign returns -1 if o has flag, and otherwise 1.
func (o lockOrder) getSign(flag lockOrder) int {
	if o&flag != 0 {
		return -1
	}
	return 1
}

// compareFlags puts true first.
func compareFlags(a, b bool) int {
	return strings.Compare(strconv.FormatBool(b), strconv.FormatBool(a))
}

// compareGroups returns 0 for locks that one query can take. Quiet rows come first, so
// that the others are held for the shortest time.
func (o lockOrder) compareGroups(a, b RowLock) int {
	return cmp.Or(compareFlags(a.isQuiet(), b.isQuiet()), o.getSign(descendingTables)*cmp.Compare(a.TableOID, b.TableOID),
		slices.Compare(a.Columns, b.Columns), cmp.Compare(a.Mode, b.Mode), compareFlags(a.IsRequired, b.IsRequired))
}

// compareNumerically orders natural numbers by value, and text of one length by its bytes.
func compareNumerically(a, b string) int {
	return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}

// groupLocks orders rows, and divides them into the runs that one query can take.
func (o lockOrder) groupLocks(rows []RowLock) (groups [][]RowLock) {
	sorted := slices.SortedFunc(slices.Values(rows), func(a, b RowLock) int {
		return cmp.Or(o.compareGroups(a, b), o.getSign(descendingKeys)*slices.CompareFunc(a.Values, b.Values, compareNumerically))
	})
	for _, row := range sorted {
		lastIndex := len(groups) - 1
		if lastIndex >= 0 && o.compareGroups(groups[lastIndex][0], row) == 0 {
			groups[lastIndex] = append(groups[lastIndex], row)
		} else {
			groups = append(groups, []RowLock{row})
		}
	}
	return groups
}
