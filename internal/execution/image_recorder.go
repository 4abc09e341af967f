package execution

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/model"
)

// These limit the before-images that are stored with a rehearsal.
const (
	maxImageRows  = 2_000_000
	maxImageBytes = 128 << 20
)

// BlindWrite names columns to which the overwrite rule applies.
type BlindWrite = footprint.BlindWrite

// RowWrite is one insert, update or delete.
type RowWrite struct {
	// StatementIndex is that of a [BlindWrite].
	StatementIndex int
	// Table is the leaf whose columns the records have.
	Table *catalog.Table
	// Before and After are in record_out's text, or nil.
	Before, After *string
	// IsOriginal is false if the execution itself created the version in Before.
	IsOriginal bool
}

// ImageRecorder builds the [BeforeImages] of one execution from its row writes.
type ImageRecorder struct {
	Images BeforeImages

	program *Program
	columns map[writeSource][]blindColumn
	// insertedKeys has the rows that the execution created. Their writes overwrite nothing,
	// and which of them the capture lists depends on the division into batches.
	insertedKeys map[rowKey]bool
	// deletedRows holds the deletes that an insert can still turn into an update.
	// Past the limits they are dropped, which matters only if an insert follows.
	deletedRows         map[rowKey]RowWrite
	deletedBytes        int
	hasDroppedDeletes   map[uint32]bool
	lastDeletes         map[writeSource]RowWrite
	rowCount, byteCount int
}

type writeSource struct {
	statementIndex int
	rootOID        uint32
}

type rowKey struct {
	rootOID uint32
	key     string
}

type blindColumn struct {
	name string
	kind footprint.BlindKind
}

// NewImageRecorder returns a recorder for the blind writes of program.
func NewImageRecorder(program *Program) *ImageRecorder {
	return &ImageRecorder{
		Images: BeforeImages{}, program: program, columns: map[writeSource][]blindColumn{},
		insertedKeys: map[rowKey]bool{}, deletedRows: map[rowKey]RowWrite{}, hasDroppedDeletes: map[uint32]bool{}, lastDeletes: map[writeSource]RowWrite{},
	}
}

// listColumns returns the columns that are recorded for the writes of source.
func (r *ImageRecorder) listColumns(source writeSource) []blindColumn {
	columns, isKnown := r.columns[source]
	if isKnown {
		return columns
	}
	root, kinds := r.program.Catalog.GetTable(source.rootOID), map[string]footprint.BlindKind{}
	for _, write := range r.program.BlindWrites {
		names := write.Columns
		if write.Table == "" {
			names = root.ListColumnNames()
		}
		if write.StatementIndex != source.statementIndex && write.Kind != footprint.BlindExempt || !write.CanReach(root) {
			continue
		}
		for _, name := range names {
			kinds[name] = max(kinds[name], write.Kind)
		}
	}
	for _, column := range root.Columns {
		if kind := kinds[column.Name]; kind != 0 && kind != footprint.BlindExempt && !column.IsGenerated && !slices.Contains(root.Key, column.Name) {
			columns = append(columns, blindColumn{column.Name, kind})
		}
	}
	r.columns[source] = columns
	return columns
}

// Record adds the next write. isReadable says whether a refusal may show its values.
func (r *ImageRecorder) Record(write RowWrite, isReadable bool) error {
	root := r.program.Catalog.GetTable(write.Table.RootOID)
	source := writeSource{write.StatementIndex, root.OID}
	if len(r.listColumns(source)) == 0 {
		return nil
	}
	before, after, err := write.ParseRows()
	if err != nil {
		return err
	}
	lastDelete := r.lastDeletes[source]
	delete(r.lastDeletes, source)
	switch {
	case after == nil:
		r.lastDeletes[source] = write
		r.recordDelete(rowKey{root.OID, formatRowKey(root, before)}, write)
		return nil
	case before != nil:
		return r.recordUpdate(source, write, before, after, isReadable)
	case r.hasDroppedDeletes[root.OID]:
		return newImageLimitRefusal(root)
	}
	deleted, isReplaced := r.deletedRows[rowKey{root.OID, formatRowKey(root, after)}]
	if !isReplaced && lastDelete.Table != nil && lastDelete.Table != write.Table {
		deleted, isReplaced = lastDelete, true // An update moved the row to another partition.
	}
	if !isReplaced {
		write.IsOriginal = true
		return r.recordUpdate(source, write, nil, after, isReadable)
	}
	if before, err = parseRecord(deleted.Table, deleted.Before); err != nil {
		return err
	}
	delete(r.deletedRows, rowKey{root.OID, formatRowKey(root, before)})
	return r.recordUpdate(source, deleted, before, after, isReadable)
}

func (w RowWrite) countBytes() (byteCount int) {
	for _, record := range []*string{w.Before, w.After} {
		if record != nil {
			byteCount += len(*record)
		}
	}
	return byteCount
}

// getOperationIndex returns 0 for an insert, 1 for an update and 2 for a delete.
func (w RowWrite) getOperationIndex() int {
	switch {
	case w.Before == nil:
		return 0
	case w.After != nil:
		return 1
	}
	return 2
}

// ParseRows returns the values of w.Before and w.After.
func (w RowWrite) ParseRows() (before, after model.Row, err error) {
	if before, err = parseRecord(w.Table, w.Before); err == nil {
		after, err = parseRecord(w.Table, w.After)
	}
	return before, after, err
}

func (r *ImageRecorder) recordInsert(write RowWrite) error {
	root := r.program.Catalog.GetTable(write.Table.RootOID)
	if len(root.Key) == 0 || !slices.ContainsFunc(r.program.BlindWrites, func(blind BlindWrite) bool { return blind.CanReach(root) }) {
		return nil
	}
	row, err := parseRecord(write.Table, write.After)
	r.insertedKeys[rowKey{root.OID, formatRowKey(root, row)}] = true
	return err
}

func (r *ImageRecorder) recordDelete(key rowKey, write RowWrite) {
	if key.key == keylessRow {
		return
	}
	if r.deletedBytes += len(*write.Before); len(r.deletedRows) >= maxImageRows || r.deletedBytes > maxImageBytes {
		r.hasDroppedDeletes[key.rootOID] = true
		return
	}
	r.deletedRows[key] = write
}

// recordUpdate records that source replaced before, which is nil for a new row, by after.
// first is the write that removed before.
func (r *ImageRecorder) recordUpdate(source writeSource, first RowWrite, before, after model.Row, isReadable bool) error {
	root := r.program.Catalog.GetTable(source.rootOID)
	key := formatRowKey(root, before)
	if before == nil {
		if key = formatRowKey(root, after); key == keylessRow {
			return nil
		}
	}
	if r.insertedKeys[rowKey{root.OID, key}] {
		return nil
	}
	images := r.Images[root.QualifiedName]
	if images == nil {
		images = &TableImages{IsReadable: isReadable, Rows: map[string][]byte{}}
		r.Images[root.QualifiedName] = images
	}
	data, isRecorded := images.Rows[key]
	previousLength := len(data)
	unreadColumns := r.listColumns(writeSource{first.StatementIndex, root.OID})
	for _, column := range r.listColumns(source) {
		if first.StatementIndex != source.statementIndex && !slices.ContainsFunc(unreadColumns, func(unread blindColumn) bool { return unread.name == column.name }) {
			continue
		}
		write := columnWrite{kind: column.kind, isOriginal: first.IsOriginal, before: valueAbsent, after: newImageValue(after[column.name])}
		if before != nil {
			write.before = newImageValue(before[column.name])
		}
		data = images.appendWrite(data, column.name, write)
	}
	images.Rows[key] = data
	if count := len(images.uncomparedKeys); count == 0 || images.uncomparedKeys[count-1] != key {
		images.uncomparedKeys = append(images.uncomparedKeys, key)
	}
	if r.byteCount += len(data) - previousLength; !isRecorded {
		r.rowCount++
	}
	if r.rowCount > maxImageRows || r.byteCount > maxImageBytes {
		return newImageLimitRefusal(root)
	}
	return nil
}

func formatRowKey(root *catalog.Table, row model.Row) string {
	values, _ := rowlog.GetValues(row, root.Key)
	return rowlog.FormatKey(root.Key, values)
}

func newImageLimitRefusal(root *catalog.Table) error {
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Table: root.QualifiedName,
		Message: fmt.Sprintf("the change writes more than %d rows, or %d MiB of values, that it does not provably read: too many to guard against overwrites",
			maxImageRows, maxImageBytes>>20),
		Hint: "Test the old value in the WHERE clause, or allow the column with `-- pgland:overwrite`.",
	}
}

// listCaptureFilter returns the arguments with which pgland.list_captured_rows
// selects the writes that Record needs.
func (r *ImageRecorder) listCaptureFilter() []any {
	blindStatements, precedingStatements, triggerLeaves := []int32{}, []int32{}, []uint32{}
	for _, write := range r.program.BlindWrites {
		switch index := int32(write.StatementIndex); {
		case write.Kind == footprint.BlindExempt:
		case index == footprint.InTrigger:
			for _, table := range r.program.Catalog.Tables {
				if write.Kind != footprint.BlindPreceding && write.CanReach(r.program.Catalog.GetRoot(table.OID)) {
					triggerLeaves = append(triggerLeaves, table.OID)
				}
			}
		case write.Kind == footprint.BlindPreceding:
			precedingStatements = append(precedingStatements, index)
		default:
			blindStatements = append(blindStatements, index)
		}
	}
	return []any{blindStatements, precedingStatements, triggerLeaves, len(r.deletedRows) > 0}
}
