package overwrite

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
)

// Baseline has the values that a rehearsal found and left in the rows that it updated or
// deleted, by the qualified name of their root table.
type Baseline map[string]*TableBaseline

// TableBaseline is the part of a [Baseline] for one root table.
type TableBaseline struct {
	OID uint32 `json:"oid"`
	// KeyFormat describes the key by which Rows is indexed.
	KeyFormat string           `json:"key_format,omitempty"`
	Columns   []ColumnBaseline `json:"columns,omitempty"`
	// Rows has an encoded rehearsedCell for each of Columns or, without a key, the number of
	// equal rows. It omits a row in which each of Columns was set to the current time.
	Rows map[string][]byte `json:"rows,omitempty"`
	// IsTruncated is true if Rows omits further rows because of the Limits.
	IsTruncated bool `json:"is_truncated,omitempty"`
	HasDeletes  bool `json:"has_deletes,omitempty"`
	// HasInserts is set only for a file with hidden writes.
	HasInserts bool `json:"has_inserts,omitempty"`
	// HasReplacedRows is true if the rehearsal inserted a unique key that it had deleted.
	HasReplacedRows bool `json:"has_replaced_rows,omitempty"`
	// Keys has the unique keys of which the file can insert a value.
	Keys []KeyBaseline `json:"keys,omitempty"`
	// Searches has the rows that searches before an insert could find.
	Searches []SearchBaseline `json:"searches,omitempty"`
	// FeedTable is for a [RemovalTest]. It can be nil.
	FeedTable *footprint.Table `json:"feed_table,omitempty"`
	// RebuiltRowCount is the number of deleted rows if the rehearsal also inserted rows.
	RebuiltRowCount int64 `json:"rebuilt_row_count,omitempty"`
	// IsRebuiltByKey is true if unique keys then matched all of its deletes, or all of its inserts.
	IsRebuiltByKey bool `json:"is_rebuilt_by_key,omitempty"`

	isUnknown bool
	// ownValues is the result of [Baseline.AddOwnValues], and ownRowKeys has the rows that those writes have inserted.
	ownValues  map[ownCell]value
	ownRowKeys map[string]bool
}

// ColumnBaseline describes one column in all rehearsed rows, including the omitted ones.
type ColumnBaseline struct {
	Name   string `json:"name"`
	Format string `json:"format"`
	// IsAtRisk is true if a write without an exemption has set a value other than the current time.
	IsAtRisk bool `json:"is_at_risk,omitempty"`
	// FirstChange is that of the first row whose number changed. Unless HasMixedAmounts, every
	// changed row and every omitted row got the same amount.
	FirstChange     *NumberChange `json:"first_change,omitempty"`
	HasMixedAmounts bool          `json:"has_mixed_amounts,omitempty"`
	// HasPartialAmounts is true if a row's new value can lack a later write.
	HasPartialAmounts bool `json:"has_partial_amounts,omitempty"`
	// HasMixedResults is true if a changed row got another number than that of FirstChange.
	HasMixedResults bool `json:"has_mixed_results,omitempty"`
	// HasValue is true if a row had an old value other than NULL.
	HasValue bool `json:"has_value,omitempty"`
	// AddedKeyHashes has the documentChange.keyHashes that all rows with such a value share.
	AddedKeyHashes []byte `json:"added_key_hashes,omitempty"`
	// CoversAllValues is true if the column was NULL in every row that the rehearsal did not write.
	CoversAllValues bool `json:"covers_all_values,omitempty"`
}

// isConstantResult reports whether the rehearsal gave result, which can be nil, to every row that it changed.
func (c *ColumnBaseline) isConstantResult(result *value) bool {
	return c.FirstChange != nil && !c.HasMixedResults && result != nil && isEqualNumber(result.text, c.FirstChange.After)
}

// unknownTable is the key of an entry that stands for every table.
const unknownTable = ""

// NewUnknownBaseline returns the baseline of a rehearsal whose values are not available.
func NewUnknownBaseline() Baseline { return Baseline{unknownTable: {isUnknown: true}} }

// findTable returns nil if the rehearsal changed no row of root, under any name.
func (b Baseline) findTable(root *catalog.Table) *TableBaseline {
	if b[root.QualifiedName] != nil {
		return b[root.QualifiedName]
	}
	for _, rehearsed := range b {
		if rehearsed.OID == root.OID {
			return rehearsed
		}
	}
	return b[unknownTable]
}

// rehearsedCell is the net change of one cell. Its zero value stands for a cell that is not stored.
type rehearsedCell struct {
	before digest
	// change has the new text of a number, or documentChange.keyHashes.
	change string
	// isReplaced is true if a write without an exemption has changed the cell.
	isReplaced bool
}

func (c rehearsedCell) appendTo(data []byte) []byte {
	data = appendField(appendField(data, string(c.before)), c.change)
	if c.isReplaced {
		return append(data, 1)
	}
	return append(data, 0)
}

func decodeCells(data []byte) (cells []rehearsedCell) {
	for len(data) > 0 {
		before, rest := cutField(data)
		change, rest := cutField(rest)
		cells = append(cells, rehearsedCell{before: digest(before), change: change, isReplaced: rest[0] == 1})
		data = rest[1:]
	}
	return cells
}

// countEqualRows is for a table without a key.
func (t *TableBaseline) countEqualRows(key string) int {
	count, _ := binary.Uvarint(t.Rows[key])
	return int(count)
}

type baselineBuilder struct {
	baseline         Baseline
	rowCount         int
	byteCount        int
	deletedByteCount int
}

func (b *baselineBuilder) clone() baselineBuilder {
	copied := *b
	copied.baseline = Baseline{}
	for name, rehearsed := range b.baseline {
		copiedTable := *rehearsed
		copiedTable.Columns = slices.Clone(rehearsed.Columns)
		copiedTable.Rows = maps.Clone(rehearsed.Rows)
		copied.baseline[name] = &copiedTable
	}
	return copied
}

// BuildBaseline ends the recording of a rehearsal. [Recorder.AddKeys] and [Rule.FindEmptyColumns] complete its result.
func (r *Recorder) BuildBaseline() (Baseline, error) {
	for _, change := range r.changes {
		parsed, err := change.parseValues()
		if err != nil {
			return nil, err
		}
		r.builder.addChange(parsed, r.clock, r.rule.Limits)
	}
	// After a schema change, a landing can compare a table whose writes were not recorded. Its rows are not new.
	for _, root := range r.rule.catalog.Tables {
		_, isAnalyzed := r.rule.Analysis.Tables[root.QualifiedName]
		if (isAnalyzed || r.rule.allowsTable(root)) && !r.rule.ComparesTable(root) {
			r.builder.getTable(r.getTable(root))
		}
	}
	baseline := r.builder.baseline
	emptied := r.rule.NewRecorder()
	emptied.keyRecords = r.keyRecords
	emptied.rehearsedRows = r.rehearsedRows
	emptied.replacementCounts = r.replacementCounts
	emptied.clock = r.clock
	*r = *emptied
	return baseline, nil
}

func (b *baselineBuilder) getTable(root *table) *TableBaseline {
	rehearsed := b.baseline[root.QualifiedName]
	if rehearsed != nil {
		return rehearsed
	}
	rehearsed = &TableBaseline{OID: root.OID, KeyFormat: root.keyFormat, Rows: map[string][]byte{}}
	for _, compared := range root.comparedColumns {
		rehearsed.Columns = append(rehearsed.Columns, ColumnBaseline{Name: compared.name, Format: compared.format})
	}
	b.baseline[root.QualifiedName] = rehearsed
	return rehearsed
}

func (b *baselineBuilder) addChange(change parsedChange, clock Clock, limits Limits) {
	rehearsed := b.getTable(change.table)
	rehearsed.HasDeletes = rehearsed.HasDeletes || change.newValues == nil
	var data []byte
	hasValue := false
	for position, compared := range change.table.comparedColumns {
		cell := change.describeCell(compared, clock)
		data = cell.appendTo(data)
		hasValue = hasValue || cell.before != ""
		rehearsed.Columns[position].addCell(cell, compared.kind, change)
		if !change.oldValues[compared.index].isNull {
			rehearsed.Columns[position].addOldValue(cell, compared.kind)
		}
	}
	if !change.hasUnknownOrigin && hasValue && b.storeRow(rehearsed, change, data, limits) {
		return
	}
	rehearsed.IsTruncated = rehearsed.IsTruncated || hasValue
	for position, compared := range change.table.comparedColumns {
		summary := &rehearsed.Columns[position]
		summary.HasMixedAmounts = summary.HasMixedAmounts || change.newValues == nil || change.oldValues[compared.index] == change.newValues[compared.index]
	}
}

// storeRow returns false if limits leave no room for data.
func (b *baselineBuilder) storeRow(rehearsed *TableBaseline, change parsedChange, data []byte, limits Limits) bool {
	isDelete := change.newValues == nil
	if b.rowCount >= limits.BaselineRows || b.byteCount >= limits.BaselineBytes || isDelete && b.deletedByteCount >= limits.DeletedBytes {
		return false
	}
	key := change.table.formatRowKey(change.oldValues)
	if len(change.table.Key) == 0 {
		data = binary.AppendUvarint(nil, uint64(rehearsed.countEqualRows(key)+1))
	}
	rehearsed.Rows[key] = data
	b.rowCount++
	b.byteCount += len(key) + len(data)
	if isDelete {
		b.deletedByteCount += len(key) + len(data)
	}
	return true
}

func (c *parsedChange) describeCell(compared column, clock Clock) rehearsedCell {
	before := c.oldValues[compared.index]
	if c.newValues == nil {
		return rehearsedCell{before: newDigest(before, compared.kind)}
	}
	after := c.newValues[compared.index]
	if before != after && compared.isModificationTime && clock.isStamp(before, after, compared.kind) {
		return rehearsedCell{}
	}
	cell := rehearsedCell{before: newDigest(before, compared.kind), isReplaced: slices.Contains(c.replacedIndexes, compared.index)}
	if compared.kind.isNumber() {
		cell.change = newDigest(after, compared.kind).getText()
	} else if compared.kind == kindJSON && before != after {
		cell.change = string(compareDocuments(before, after).keyHashes)
	}
	return cell
}

func (c *ColumnBaseline) addCell(cell rehearsedCell, kind valueKind, change parsedChange) {
	c.IsAtRisk = c.IsAtRisk || cell.isReplaced
	number := NumberChange{Before: cell.before.getText(), After: cell.change}
	switch {
	case !kind.isNumber() || change.newValues == nil || number.Before == number.After:
	case change.hasUnknownOrigin:
		c.HasPartialAmounts = true
	case c.FirstChange == nil:
		c.FirstChange = new(number)
	case !c.HasMixedAmounts:
		c.HasMixedAmounts = !number.hasSameAmount(*c.FirstChange, kind)
		c.HasMixedResults = c.HasMixedResults || !isEqualNumber(number.After, c.FirstChange.After)
	}
}

// addOldValue takes a cell whose old value is not NULL.
func (c *ColumnBaseline) addOldValue(cell rehearsedCell, kind valueKind) {
	switch {
	case kind != kindJSON:
	case c.HasValue:
		c.AddedKeyHashes = intersectKeyHashes(c.AddedKeyHashes, cell.change)
	default:
		c.AddedKeyHashes = []byte(cell.change)
	}
	c.HasValue = true
}
