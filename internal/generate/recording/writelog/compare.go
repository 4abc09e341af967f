package writelog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// FindDifference describes how the writes of a statement in replays differ from recorded, or returns "".
//
// Replays start from equal rows, so a digest that differs between two of them has a generated
// value, and is exempt. If ignoresUnchanged, so is a column that no execution has changed.
func FindDifference(recorded Summary, replays []Summary, ignoresUnchanged bool) string {
	targets := slices.Collect(maps.Keys(recorded))
	for _, replay := range replays {
		targets = slices.AppendSeq(targets, maps.Keys(replay))
	}
	slices.Sort(targets)
	for _, target := range slices.Compact(targets) {
		expected := cmp.Or(recorded[target], &Writes{})
		actual := make([]*Writes, len(replays))
		for index, replay := range replays {
			actual[index] = cmp.Or(replay[target], &Writes{})
			if actual[index].RowCount != expected.RowCount {
				return fmt.Sprintf("the row count of its %s is %d instead of %d", target, actual[index].RowCount, expected.RowCount)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(expected.Columns)) {
			isChanged := slices.Contains(expected.ChangedColumns, name) || slices.Contains(actual[0].ChangedColumns, name)
			if (isChanged || !ignoresUnchanged) && hasColumnDifference(expected, actual, name) {
				return fmt.Sprintf("its %s has other values in the column %s", target, name)
			}
		}
		if !ignoresUnchanged && hasDifference(expected, actual, func(writes *Writes) uint32 { return writes.RowDigest }) {
			return fmt.Sprintf("its %s has other rows", target)
		}
	}
	return ""
}

func hasColumnDifference(expected *Writes, actual []*Writes, name string) bool {
	for index := range expected.Columns[name] {
		if hasDifference(expected, actual, func(writes *Writes) uint32 { return writes.Columns[name][index] }) {
			return true
		}
	}
	return false
}

// hasDifference reports whether all of actual have one digest, and expected has another.
func hasDifference(expected *Writes, actual []*Writes, getDigest func(*Writes) uint32) bool {
	first := getDigest(actual[0])
	isGenerated := slices.ContainsFunc(actual, func(writes *Writes) bool { return getDigest(writes) != first })
	return !isGenerated && first != getDigest(expected)
}
