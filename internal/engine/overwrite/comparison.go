package overwrite

// This file compares the net changes of a landing with the baseline.

import (
	"maps"
	"slices"
)

// comparison is the state of a Recorder whose rule has a baseline.
type comparison struct {
	// uncomparedIndexes and violations are by the index into Recorder.changes.
	uncomparedIndexes map[int]bool
	violations        map[int]*violation
	// untracked has the violations of the other rows.
	untracked  violationSummary
	duplicates map[duplicateKey]duplicateRows
	// assignedKeys has the violations that a later write can withdraw.
	assignedKeys map[keyValue]*violation
	// searches is for the tables with a [boundSearch].
	searches searchComparison
	// unlistedInserts has the violations that a [RemovalTest] can withdraw.
	unlistedInserts map[unlistedRows]unlistedInserts
	// unrehearsedDeleteCounts has, by root OID, the number of deleted rows that the rehearsal did not write.
	unrehearsedDeleteCounts map[uint32]int64
	// summary is the last result of summarizeViolations, or nil if that is outdated.
	summary violationSummary
}

// duplicateRows describes the changed rows that are equal, in a table without a key.
type duplicateRows struct {
	count        int
	hasRecentRow bool
}

type duplicateKey struct {
	rootOID uint32
	rowHash string
}

func newComparison() comparison {
	return comparison{
		uncomparedIndexes: map[int]bool{}, violations: map[int]*violation{}, untracked: violationSummary{},
		duplicates: map[duplicateKey]duplicateRows{}, assignedKeys: map[keyValue]*violation{},
		searches: newSearchComparison(), unlistedInserts: map[unlistedRows]unlistedInserts{}, unrehearsedDeleteCounts: map[uint32]int64{},
	}
}

func (c *comparison) clone() comparison {
	return comparison{
		uncomparedIndexes: maps.Clone(c.uncomparedIndexes), violations: maps.Clone(c.violations),
		untracked: maps.Clone(c.untracked), duplicates: maps.Clone(c.duplicates), assignedKeys: maps.Clone(c.assignedKeys), summary: c.summary,
		searches: c.searches.clone(), unlistedInserts: maps.Clone(c.unlistedInserts), unrehearsedDeleteCounts: maps.Clone(c.unrehearsedDeleteCounts),
	}
}

// matchKeylessRow sets change.isRehearsed for as many equal rows as the rehearsal changed.
func (c *comparison) matchKeylessRow(change *parsedChange) {
	root := change.table
	if len(root.Key) > 0 || !root.hasRehearsedKey() || change.hasUnknownOrigin {
		return
	}
	key := duplicateKey{root.OID, root.formatRowKey(change.oldValues)}
	rehearsedCount := root.rehearsed.countEqualRows(key.rowHash)
	if rehearsedCount == 0 {
		return
	}
	rows := c.duplicates[key]
	rows.count++
	rows.hasRecentRow = rows.hasRecentRow || !change.isUnchanged
	c.duplicates[key] = rows
	change.isRehearsed = rows.count <= rehearsedCount
	change.isUnchanged = !rows.hasRecentRow // The recent row may have been matched in place of this one.
}

// CompareRows compares the rows that were written since its last call. [Recorder.Check] then needs no time for them.
func (r *Recorder) CompareRows() error {
	for changeIndex := range r.comparison.uncomparedIndexes {
		change, err := r.changes[changeIndex].parseValues()
		if err != nil {
			return err
		}
		found := r.findViolation(change)
		if found != nil || r.comparison.violations[changeIndex] != nil {
			r.comparison.summary = nil
		}
		delete(r.comparison.violations, changeIndex)
		if found != nil {
			r.comparison.violations[changeIndex] = found
		}
	}
	r.comparison.uncomparedIndexes = map[int]bool{}
	r.summarizeViolations() // A fence that did this for many rows would time out, and hide the refusal.
	return nil
}

// findViolation returns nil if change passes.
func (r *Recorder) findViolation(change parsedChange) (found *violation) {
	if change.isRehearsed {
		return nil
	}
	root := change.table
	key := root.formatRowKey(change.oldValues)
	var cells []rehearsedCell
	if root.hasRehearsedKey() && len(root.Key) > 0 && !change.hasUnknownOrigin {
		cells = decodeCells(root.rehearsed.Rows[key])
	}
	// A stored old value takes precedence over the age of the row, because a restored database reuses transaction IDs.
	trustsAge := r.rule.SkipsUnchangedRows(root.Table) || r.rule.OmitsValues
	for _, protected := range root.protectedColumns {
		cell := change.newCell(protected, cells)
		dependsOnAge := trustsAge || cell.rehearsed.before == ""
		if change.isUnchanged && dependsOnAge || cell.passes(r.clock) || r.rule.hasDirective(change.before.leaf, protected.name) ||
			root.rehearsed.isOwnValue(key, protected.name, cell.before) {
			continue
		}
		if found == nil {
			found = &violation{
				table: root, key: key, isDelete: change.newValues == nil, dependsOnAge: true,
				rehearsed: cell.rehearsed.before, current: cell.before,
			}
		}
		found.columns = append(found.columns, protected)
		found.dependsOnAge = found.dependsOnAge && dependsOnAge
	}
	return found
}

// landedCell is the net change of one cell in a landing.
type landedCell struct {
	kind   valueKind
	before value
	// after is nil if the row is deleted.
	after *value
	// isReplaced is true if a write without an exemption has changed the cell.
	isReplaced bool
	rehearsed  rehearsedCell
	// rehearsedNumber is nil if the rehearsal has no amount for the cell.
	rehearsedNumber *NumberChange
	// wasEmpty is true if the cell is in a new row, and no row had a value in its column at the rehearsal.
	wasEmpty bool
	// absentKeyHashes, in a new row, has the JSON keys that no row had at the rehearsal.
	absentKeyHashes    string
	isModificationTime bool
}

// newCell takes rehearsedCells as nil if the baseline lacks the row.
func (c *parsedChange) newCell(protected column, rehearsedCells []rehearsedCell) landedCell {
	cell := landedCell{kind: protected.kind, before: c.oldValues[protected.index], isReplaced: slices.Contains(c.replacedIndexes, protected.index)}
	cell.isModificationTime = protected.isModificationTime
	if c.newValues != nil {
		cell.after = &c.newValues[protected.index]
	}
	if rehearsedCells == nil && c.table.mayOmitReplacement(protected) {
		cell.rehearsed.isReplaced = true
		if cell.kind.isNumber() {
			cell.rehearsed.change = cell.before.text // The rehearsal may have set this very number.
		}
	}
	var summary ColumnBaseline
	if c.hasUnknownOrigin || c.table.rehearsed != nil && protected.rehearsedIndex < 0 {
		return cell
	} else if c.table.rehearsed != nil {
		summary = c.table.rehearsed.Columns[protected.rehearsedIndex]
	}
	switch {
	case rehearsedCells != nil:
		cell.rehearsed = rehearsedCells[protected.rehearsedIndex]
		cell.rehearsedNumber = &NumberChange{Before: cell.rehearsed.before.getText(), After: cell.rehearsed.change}
	case !summary.HasMixedAmounts && !protected.isReplacedBySyntax && !summary.isConstantResult(cell.after):
		cell.rehearsedNumber = summary.FirstChange
	}
	if summary.HasPartialAmounts || protected.hasNoAmount {
		cell.rehearsedNumber = nil
	}
	if rehearsedCells == nil && len(c.table.Key) > 0 && summary.CoversAllValues {
		cell.wasEmpty = !summary.HasValue
		cell.absentKeyHashes = string(summary.AddedKeyHashes)
	}
	return cell
}

func (c *landedCell) hasRehearsedValue() bool {
	return c.rehearsed.before != "" && c.rehearsed.before == newDigest(c.before, c.kind)
}

// passes is the rule for one cell.
func (c *landedCell) passes(clock Clock) bool {
	switch {
	case c.hasRehearsedValue():
		return true
	case c.after == nil:
		return false
	case !c.isReplaced && !c.rehearsed.isReplaced:
		return true
	case c.keepsValue(): // If that is also the rehearsal's result, two equal increments would become one.
		return !c.kind.isNumber() || c.before.isNull || c.after.text != c.rehearsed.change
	case c.before.isNull && c.wasEmpty:
		return true
	case c.kind.isNumber():
		return c.rehearsedNumber != nil && c.rehearsedNumber.hasSameAmount(NumberChange{Before: c.before.text, After: c.after.text}, c.kind)
	case c.kind == kindJSON:
		change := compareDocuments(c.before, *c.after)
		return change.isCoveredBy(c.rehearsed.change) || !change.replacesValue && (c.wasEmpty || change.isCoveredBy(c.absentKeyHashes))
	}
	return c.isModificationTime && clock.isStamp(c.before, *c.after, c.kind)
}

// keepsValue ignores the scale of a number.
func (c *landedCell) keepsValue() bool {
	return c.before == *c.after || c.kind == kindDecimal && isEqualNumber(c.before.text, c.after.text)
}
