package execution

// This file applies the overwrite rule to the images of two executions.
//
// A blind write passes only on evidence from the rehearsal. A column that the
// analysis proved constant is overwritten if its old value differs. Any other
// blind write is overwritten if its old value differs and its new value does not:
// then the customer's change had no effect on the result. Where a constant can differ
// between the executions, another new value is no evidence. Without evidence, every write that changes a value is an overwrite.

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"

	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/model"
)

const maxReportedKeys = 10

// overwrite is a blind write that replaces another value than in the rehearsal.
type overwrite struct {
	column string
	// rehearsed is empty if the rehearsal has no corresponding write.
	rehearsed, current imageValue
}

// CheckOverwrites applies the overwrite rule. It returns a *model.Refusal if b
// discards a value that differs from the one that the author saw in rehearsed.
// A further call, with the same rehearsed, compares only the rows written since.
func (b BeforeImages) CheckOverwrites(rehearsed BeforeImages) error {
	var refusal error
	for _, table := range slices.Sorted(maps.Keys(b)) {
		current, reference := b[table], cmp.Or(rehearsed[table], &TableImages{})
		if current.compareWrittenRows(reference); refusal == nil && len(current.overwrites) > 0 {
			refusal = current.buildRefusal(table, reference)
		}
	}
	return refusal
}

func (t *TableImages) compareWrittenRows(rehearsed *TableImages) {
	if t.overwrites == nil {
		t.overwrites = map[string]overwrite{}
	}
	hasSameColumns := slices.Equal(t.Columns, rehearsed.Columns)
	var pendingKeys []string // A later statement can change the evidence for their transfer.
	for _, key := range t.uncomparedKeys {
		delete(t.overwrites, key)
		if hasSameColumns && bytes.Equal(t.Rows[key], rehearsed.Rows[key]) {
			continue
		}
		currentWrites, rehearsedWrites := t.decodeWrites(key), rehearsed.decodeWrites(key)
		for _, column := range t.Columns {
			comparison := writeComparison{relativeEvidence: t.evidence[column], isKeyless: len(t.Key) == 0, hasOtherFormat: t.hasOtherFormat(rehearsed, column)}
			if t.unchangedKeys[key] && (len(rehearsedWrites[column]) == 0 || comparison.hasOtherFormat) {
				continue
			}
			transferred, hasTransfer := t.transferredRows[rowColumn{key, column}]
			if hasTransfer && (t.transfers[transferred.number].isComplete() || !slices.ContainsFunc(currentWrites[column], columnWrite.needsTransfer)) {
				continue
			}
			found, isFound := comparison.findOverwrite(rehearsedWrites[column], currentWrites[column])
			if isFound && hasTransfer && (len(pendingKeys) == 0 || pendingKeys[len(pendingKeys)-1] != key) {
				pendingKeys = append(pendingKeys, key)
			}
			if isFound && (!hasTransfer || !t.transfers[transferred.number].hasReceived(transferred)) {
				found.column = column
				t.overwrites[key] = found
				break
			}
		}
	}
	t.uncomparedKeys = pendingKeys
}

// hasOtherFormat reports whether a value of column can have another text than in rehearsed.
func (t *TableImages) hasOtherFormat(rehearsed *TableImages, column string) bool {
	// Evidence format 2 has its values in the text form of the proposal's own settings.
	if rehearsed.Formats == nil {
		return slices.Contains(rehearsed.Columns, column) && !slices.Contains([]string{"smallint", "integer", "bigint", "text", "boolean"}, t.Formats[column])
	}
	format, isKnown := rehearsed.Formats[column]
	return isKnown && format != t.Formats[column]
}

// writeComparison compares the writes of one column of one row.
type writeComparison struct {
	relativeEvidence
	// isKeyless is true if the writes can be those of several equal rows.
	isKeyless bool
	// hasOtherFormat is true if a different text is no evidence of a different new value.
	hasOtherFormat bool
}

func (c writeComparison) findOverwrite(rehearsed, current []columnWrite) (found overwrite, isFound bool) {
	// Stored images can have the inserts of an upsert, which replaced no value.
	rehearsed = slices.DeleteFunc(rehearsed, func(write columnWrite) bool { return write.before == valueAbsent })
	isOriginal := func(write columnWrite) bool { return write.isOriginal }
	rehearsedIndex, currentIndex := slices.IndexFunc(rehearsed, isOriginal), slices.IndexFunc(current, isOriginal)
	if rehearsedIndex >= 0 && currentIndex >= 0 {
		found = overwrite{rehearsed: rehearsed[rehearsedIndex].before, current: current[currentIndex].before}
	}
	hasMoreRows := c.isKeyless && countOriginalWrites(current) > countOriginalWrites(rehearsed)
	rehearsed, current = removePrecedingWrites(rehearsed), removePrecedingWrites(current)
	hasSurplus := len(current) > len(rehearsed)
	if found.rehearsed != "" && found.rehearsed == found.current {
		if !hasMoreRows || !hasSurplus {
			return overwrite{}, false
		}
		found = overwrite{}
	}
	if index := slices.IndexFunc(current, columnWrite.changesValue); hasSurplus && index >= 0 {
		return cmp.Or(found, overwrite{current: current[index].before}), true
	}
	for offset := range min(len(rehearsed), len(current)) {
		// If the number of writes has changed, they correspond from one end or the other.
		for _, pair := range [][2]columnWrite{{rehearsed[offset], current[offset]}, {rehearsed[len(rehearsed)-1-offset], current[len(current)-1-offset]}} {
			if c.discardsChange(pair[0], pair[1]) {
				return cmp.Or(found, overwrite{rehearsed: pair[0].before, current: pair[1].before}), true
			}
		}
	}
	return overwrite{}, false
}

func countOriginalWrites(writes []columnWrite) (count int) {
	for _, write := range writes {
		if write.isOriginal {
			count++
		}
	}
	return count
}

func removePrecedingWrites(writes []columnWrite) []columnWrite {
	return slices.DeleteFunc(writes, func(write columnWrite) bool { return write.kind == footprint.BlindPreceding })
}

func (c writeComparison) discardsChange(rehearsed, current columnWrite) bool {
	switch {
	case rehearsed.before == current.before:
		return false
	case current.kind == footprint.BlindConstant:
		return true
	case c.hasOtherFormat:
		return current.changesValue() || rehearsed.changesValue() && current.after.isNumber()
	case rehearsed.after != current.after:
		mayBeConstant := current.kind == kindLiteral || c.tracedLiterals.contains(rehearsed.after)
		return mayBeConstant && current.changesValue() && (!c.acceptsEqualDifference || !current.hasSameDifference(rehearsed))
	}
	return current.changesValue() || current.after.isNumber()
}

// changesValue is false if the customer has set the very value that the write
// sets. For a flag, a status or a date, nothing is lost then. For a number, two
// equal increments would become one.
func (w columnWrite) changesValue() bool { return w.before != w.after }

// hasSameDifference reports whether both writes add the same amount to a number.
func (w columnWrite) hasSameDifference(other columnWrite) bool {
	var numbers [4]*big.Rat
	for index, value := range []imageValue{w.after, other.before, other.after, w.before} {
		if !value.isNumber() {
			return false
		}
		if numbers[index], _ = new(big.Rat).SetString(string(value[1:])); numbers[index] == nil {
			return false
		}
	}
	return numbers[0].Add(numbers[0], numbers[1]).Cmp(numbers[2].Add(numbers[2], numbers[3])) == 0
}

func (v imageValue) isNumber() bool {
	_, isNumber := v.parseNumber()
	return isNumber
}

func (v imageValue) parseNumber() (float64, bool) {
	number, err := strconv.ParseFloat(string(v[1:]), 64)
	return number, v[0] == prefixText && err == nil
}

func (t *TableImages) buildRefusal(table string, rehearsed *TableImages) *model.Refusal {
	keys := slices.Sorted(maps.Keys(t.overwrites))
	first := t.overwrites[keys[0]]
	name := table + "." + first.column
	refusal := &model.Refusal{
		Reason: model.ReasonOverwrite, Table: table,
		Message: fmt.Sprintf("the change sets %s to a constant, but it has changed since the rehearsal", name),
		Hint: fmt.Sprintf("Compute the new value from the current one, test the old value in the WHERE clause, or submit again after reviewing it. "+
			"To replace it regardless, add `-- pgland:overwrite %s`.", name),
	}
	prefix := fmt.Sprintf("the change sets %s without provably reading it, and ", name)
	switch {
	case rehearsed.Formats != nil && !slices.Equal(t.Key, rehearsed.Key):
		refusal.Message = prefix + "the old values of the rehearsal no longer apply, because the table's key has changed"
	case rehearsed.Formats == nil && len(rehearsed.Columns) > 0 && (first.rehearsed == "" || t.hasOtherFormat(rehearsed, first.column)):
		refusal.Message = prefix + "an earlier release of pgland rehearsed it, so submit it again"
	case t.hasOtherFormat(rehearsed, first.column):
		refusal.Message = prefix + "the old values of the rehearsal no longer apply, because the column's type or a setting has changed"
	case !slices.Contains(rehearsed.Columns, first.column):
		refusal.Message = prefix + "the rehearsal replaced no value of that column, so the rows or the schema have changed (after an upgrade of pgland, submit it again)"
	case first.rehearsed == "":
		refusal.Message = prefix + "replaces a value that the rehearsal did not see"
	}
	if !t.IsReadable {
		return refusal
	}
	row := "a row"
	if len(t.Key) > 0 {
		row = "row " + keys[0]
		refusal.Keys = keys[:min(len(keys), maxReportedKeys)]
		refusal.KeyCount = int64(len(keys))
	}
	if first.rehearsed == "" {
		refusal.Message += fmt.Sprintf(": %s has %s", row, first.current.describe())
	} else {
		refusal.Message += fmt.Sprintf(": %s had %s and now has %s", row, first.rehearsed.describe(), first.current.describe())
	}
	return refusal
}

// HasOnlyUnmatchedRows reports whether each overwrite that CheckOverwrites found lacks a write in the rehearsal.
func (b BeforeImages) HasOnlyUnmatchedRows() bool {
	for _, images := range b {
		for _, found := range images.overwrites {
			if found.rehearsed != "" {
				return false
			}
		}
	}
	return true
}
