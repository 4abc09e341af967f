package execution

// This file applies the overwrite rule to the images of two executions.
//
// A column that the analysis proved constant is overwritten if its old value
// differs. Any other blind write is overwritten if its old value differs and its
// new value does not: then the customer's change had no effect on the result.

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/model"
)

const maxReportedKeys = 10

// overwrite is a blind write that replaces another value than in the rehearsal.
type overwrite struct {
	column             string
	rehearsed, current imageValue
}

// CheckOverwrites applies the overwrite rule. It returns a *model.Refusal if b
// discards a value that differs from the one that the author saw in rehearsed.
// A further call, with the same rehearsed, compares only the rows written since.
func (b BeforeImages) CheckOverwrites(rehearsed BeforeImages) error {
	var refusal error
	for _, table := range slices.Sorted(maps.Keys(b)) {
		current := b[table]
		if rehearsed[table] == nil {
			continue
		}
		if current.compareWrittenRows(rehearsed[table]); refusal == nil && len(current.overwrites) > 0 {
			refusal = current.buildRefusal(table)
		}
	}
	return refusal
}

func (t *TableImages) compareWrittenRows(rehearsed *TableImages) {
	if t.overwrites == nil {
		t.overwrites = map[string]overwrite{}
	}
	hasSameColumns := slices.Equal(t.Columns, rehearsed.Columns)
	for _, key := range t.uncomparedKeys {
		delete(t.overwrites, key)
		if rehearsed.Rows[key] == nil || hasSameColumns && bytes.Equal(t.Rows[key], rehearsed.Rows[key]) {
			continue
		}
		compare := findOverwrite
		if key == keylessRow {
			compare = findKeylessOverwrite
		}
		currentWrites, rehearsedWrites := t.decodeWrites(key), rehearsed.decodeWrites(key)
		for _, column := range t.Columns {
			if found, isFound := compare(rehearsedWrites[column], currentWrites[column]); isFound {
				found.column = column
				t.overwrites[key] = found
				break
			}
		}
	}
	t.uncomparedKeys = nil
}

// findOverwrite compares the writes of one column of one row.
func findOverwrite(rehearsed, current []columnWrite) (found overwrite, isFound bool) {
	isOriginal := func(write columnWrite) bool { return write.isOriginal }
	rehearsedIndex, currentIndex := slices.IndexFunc(rehearsed, isOriginal), slices.IndexFunc(current, isOriginal)
	if rehearsedIndex >= 0 && currentIndex >= 0 {
		if found = (overwrite{rehearsed: rehearsed[rehearsedIndex].before, current: current[currentIndex].before}); found.rehearsed == found.current {
			return overwrite{}, false
		}
	}
	rehearsed, current = removePrecedingWrites(rehearsed), removePrecedingWrites(current)
	for offset := range min(len(rehearsed), len(current)) {
		// If the number of writes has changed, they correspond from one end or the other.
		for _, pair := range [][2]columnWrite{{rehearsed[offset], current[offset]}, {rehearsed[len(rehearsed)-1-offset], current[len(current)-1-offset]}} {
			if discardsChange(pair[0], pair[1]) {
				return cmp.Or(found, overwrite{rehearsed: pair[0].before, current: pair[1].before}), true
			}
		}
	}
	return overwrite{}, false
}

func removePrecedingWrites(writes []columnWrite) []columnWrite {
	return slices.DeleteFunc(writes, func(write columnWrite) bool { return write.kind == footprint.BlindPreceding })
}

func discardsChange(rehearsed, current columnWrite) bool {
	switch {
	case rehearsed.before == current.before || current.before == valueAbsent:
		return false
	case rehearsed.kind == footprint.BlindConstant && current.kind == footprint.BlindConstant:
		return true
	case rehearsed.after != current.after:
		return false
	}
	return current.changesValue() || rehearsed.before != valueAbsent && current.after.isNumber()
}

// changesValue is false if the customer has set the very value that the write
// sets. For a flag, a status or a date, nothing is lost then. For a number, two
// equal increments would become one.
func (w columnWrite) changesValue() bool { return w.before != w.after }

func (v imageValue) isNumber() bool {
	_, err := strconv.ParseFloat(string(v[1:]), 64)
	return v[0] == prefixText && err == nil
}

// findKeylessOverwrite compares the writes of one column in rows that cannot be
// matched. Among those that get the same value, one old value missing and
// another one added is what a changed row looks like.
func findKeylessOverwrite(rehearsed, current []columnWrite) (overwrite, bool) {
	type transition struct{ before, after imageValue }
	surplus := map[transition]int{}
	for side, writes := range [][]columnWrite{rehearsed, current} {
		for _, write := range removePrecedingWrites(writes) {
			if write.kind == footprint.BlindConstant {
				write.after = valueAbsent
			}
			surplus[transition{write.before, write.after}] += 2*side - 1
		}
	}
	hasMissing := map[imageValue]bool{}
	for change, count := range surplus {
		hasMissing[change.after] = hasMissing[change.after] || count < 0
	}
	for change, count := range surplus {
		if count > 0 && hasMissing[change.after] && (change.before != change.after || change.after.isNumber()) {
			return overwrite{}, true
		}
	}
	return overwrite{}, false
}

func (t *TableImages) buildRefusal(table string) *model.Refusal {
	keys := slices.Sorted(maps.Keys(t.overwrites))
	first := t.overwrites[keys[0]]
	name := table + "." + first.column
	refusal := &model.Refusal{
		Reason: model.ReasonOverwrite, Table: table,
		Message: fmt.Sprintf("the change sets %s to a constant, but it has changed since the rehearsal", name),
		Hint: fmt.Sprintf("Compute the new value from the current one, or submit again after reviewing it. To replace it regardless, add `-- pgland:overwrite %s`.",
			name),
	}
	if t.IsReadable && keys[0] != keylessRow {
		refusal.Message += fmt.Sprintf(": row %s had %s and now has %s", keys[0], first.rehearsed.describe(), first.current.describe())
		refusal.Keys = keys[:min(len(keys), maxReportedKeys)]
		refusal.KeyCount = int64(len(keys))
	}
	return refusal
}
