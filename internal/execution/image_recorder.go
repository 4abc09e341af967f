package execution

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/model"
)

// These limit the before-images that are stored with a rehearsal.
const (
	maxImageRows  = 2_000_000
	maxImageBytes = 128 << 20
	// Past these, no old value of a delete or of a footprint.BlindPreceding write is added. Rows are counted per table.
	maxPrecedingRows  = 100_000
	maxPrecedingBytes = 16 << 20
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
	// IsOriginal is false if a write of the same batch created the version in Before.
	IsOriginal bool
	// isUnchanged is true if the version in Before precedes Program.OldestRunningXID.
	isUnchanged bool
}

// ImageRecorder builds the [BeforeImages] of one execution from its row writes.
type ImageRecorder struct {
	Images BeforeImages

	program *Program
	columns map[writeSource][]blindColumn
	lineage rowLineage
	// unchangedRows has the identity of each row of a write with isUnchanged.
	unchangedRows map[rowKey]bool
	// deletedRows holds, under each unique key, the deletes that an insert can still turn into
	// an update. Past the limits they are dropped, which matters only if an insert follows.
	deletedRows map[rowKey]*replacedRow
	// insertedKeys has listDeferrableValues of the blind inserts, and of the updates of new rows. A later delete can complete a replacement.
	insertedKeys map[rowKey]bool
	// inexactDeletes has, by listFoldedValues, the deletes that a new row can replace.
	inexactDeletes      map[rowKey][]*replacedRow
	deletedBytes        int
	hasDroppedDeletes   map[uint32]bool
	lastDeletes         map[writeSource]*replacedRow
	rowCount, byteCount int
	transferTargets     map[transferSource][]transferTarget
	// transfers is by BlindWrite.TransferNumber. Each of Images refers to it.
	transfers map[int]*transferEvidence
}

// replacedRow is the old version of an update or a delete. It is immutable.
type replacedRow struct {
	RowWrite
	identity string
	// hasUnknownSuccessor is true for a deleted row that an inserted one may replace.
	hasUnknownSuccessor bool
}

type writeSource struct {
	statementIndex int
	rootOID        uint32
}

type rowKey struct {
	rootOID uint32
	key     string
}

// NewImageRecorder returns a recorder for the blind writes of program.
func NewImageRecorder(program *Program) *ImageRecorder {
	return &ImageRecorder{
		Images: BeforeImages{}, program: program, columns: map[writeSource][]blindColumn{},
		lineage: newRowLineage(), deletedRows: map[rowKey]*replacedRow{}, hasDroppedDeletes: map[uint32]bool{}, lastDeletes: map[writeSource]*replacedRow{},
		inexactDeletes: map[rowKey][]*replacedRow{}, unchangedRows: map[rowKey]bool{}, insertedKeys: map[rowKey]bool{},
		transferTargets: indexTransferTargets(program), transfers: newTransferEvidence(program),
	}
}

// listColumns returns the columns that are recorded for the writes of source.
func (r *ImageRecorder) listColumns(source writeSource) []blindColumn {
	columns, isKnown := r.columns[source]
	if !isKnown {
		columns = listBlindColumns(r.program, r.program.Catalog.GetTable(source.rootOID), source.statementIndex)
		r.columns[source] = columns
	}
	return columns
}

// Record adds the next write. isReadable says whether a refusal may show its values.
func (r *ImageRecorder) Record(write RowWrite, isReadable bool) error {
	root := r.program.Catalog.GetTable(write.Table.RootOID)
	if err := r.recordTransfers(root, write); err != nil {
		return err
	}
	source := writeSource{write.StatementIndex, root.OID}
	isBlind := len(r.listColumns(source)) > 0
	lastDelete := r.lastDeletes[source]
	delete(r.lastDeletes, source)
	if !isBlind && write.Before != nil && write.After != nil && !r.lineage.followsUpdates(root) {
		return nil
	}
	before, after, err := write.ParseRows()
	if err != nil {
		return err
	}
	var replaced *replacedRow
	switch {
	case write.isUnchanged:
		replaced = &replacedRow{RowWrite: write, identity: formatRowKey(root, before)}
		if len(r.unchangedRows) < maxImageRows {
			r.unchangedRows[rowKey{root.OID, replaced.identity}] = true
		}
	case before != nil:
		replaced = &replacedRow{RowWrite: write, identity: r.lineage.removeVersion(root, before, write.IsOriginal)}
	case isBlind && r.hasDroppedDeletes[root.OID]:
		return newImageLimitRefusal(root)
	default:
		if replaced, before, err = r.removeDeletedRow(write, after, lastDelete); err != nil {
			return err
		}
	}
	if replaced == nil {
		r.lineage.addVersion(root, after, exemptRow)
		if !isBlind {
			return nil
		}
		r.recordInsertedKeys(root, after)
		return r.recordInexactReplacements(root, after, isReadable)
	}
	if after == nil {
		if r.lastDeletes[source] = replaced; !isBlind || replaced.identity == exemptRow {
			return nil
		}
		r.recordDelete(root, before, replaced)
		if r.hasInsertedKey(root, before) {
			replaced = &replacedRow{RowWrite: write, identity: replaced.identity, hasUnknownSuccessor: true}
		}
		// The old values are evidence also for an execution that alone inserts the row again.
		return r.recordUpdate(source, replaced, before, nil, isReadable)
	}
	if replaced.identity == exemptRow && write.Before != nil {
		identity, err := r.recordKeyTakeover(write, after, isReadable)
		r.lineage.addVersion(root, after, identity)
		return err
	}
	// Whether any other update is listed depends on the division into batches, so it must not affect an identity.
	if isBlind || write.Before == nil || len(root.Key) == 0 || replaced.identity != formatRowKey(root, before) {
		r.lineage.addVersion(root, after, replaced.identity)
	}
	if !isBlind || replaced.identity == exemptRow {
		return nil
	}
	return r.recordUpdate(source, replaced, before, after, isReadable)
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

func (r *ImageRecorder) recordDelete(root *catalog.Table, row model.Row, deleted *replacedRow) {
	keys := listUniqueValues(root, row)
	if len(keys) == 0 && len(root.InexactUniqueKeys) == 0 {
		return
	}
	if r.deletedBytes += len(*deleted.Before); len(r.deletedRows) >= maxImageRows*max(len(keys), 1) || r.deletedBytes > maxImageBytes {
		r.hasDroppedDeletes[root.OID] = true
		return
	}
	for _, key := range keys {
		r.deletedRows[key] = deleted
	}
	for _, key := range listFoldedValues(root, row) {
		r.inexactDeletes[key] = append(r.inexactDeletes[key], deleted)
	}
}

func (r *ImageRecorder) recordInsertedKeys(root *catalog.Table, row model.Row) {
	if len(r.insertedKeys) < maxImageRows {
		for _, key := range listDeferrableValues(root, row) {
			r.insertedKeys[key] = true
		}
	}
}

// hasInsertedKey reports whether an earlier insert can have a unique key of row. Beyond maxImageRows keys, any can.
func (r *ImageRecorder) hasInsertedKey(root *catalog.Table, row model.Row) bool {
	keys := listDeferrableValues(root, row)
	return len(keys) > 0 && (len(r.insertedKeys) >= maxImageRows || slices.ContainsFunc(keys, func(key rowKey) bool { return r.insertedKeys[key] }))
}

// recordInexactReplacements records each deleted row of root that no insert has matched, and that can collide
// with the new row after, as replaced by constants. Only the server could tell whether it does collide.
func (r *ImageRecorder) recordInexactReplacements(root *catalog.Table, after model.Row, isReadable bool) error {
	for _, foldedKey := range listFoldedValues(root, after) {
		for _, deleted := range r.inexactDeletes[foldedKey] {
			before, err := parseRecord(deleted.Table, deleted.Before)
			if err != nil {
				return err
			}
			if keys := listUniqueValues(root, before); len(keys) > 0 && r.deletedRows[keys[0]] != deleted {
				continue
			}
			replaced := *deleted
			replaced.IsOriginal, replaced.hasUnknownSuccessor = false, true
			if err := r.recordUpdate(writeSource{deleted.StatementIndex, root.OID}, &replaced, before, nil, isReadable); err != nil {
				return err
			}
		}
		delete(r.inexactDeletes, foldedKey)
	}
	return nil
}

// recordKeyTakeover handles an update of a row that the execution inserted, whose new values are after. If it
// takes a unique key of a deleted row, it replaces that row. recordKeyTakeover returns the row's identity.
func (r *ImageRecorder) recordKeyTakeover(update RowWrite, after model.Row, isReadable bool) (string, error) {
	root := r.program.Catalog.GetTable(update.Table.RootOID)
	if r.hasDroppedDeletes[root.OID] {
		return "", newImageLimitRefusal(root)
	}
	deleted, before, err := r.removeDeletedRow(update, after, nil)
	if err != nil {
		return "", err
	}
	if deleted == nil {
		r.recordInsertedKeys(root, after)
		return exemptRow, r.recordInexactReplacements(root, after, isReadable)
	}
	return deleted.identity, r.recordUpdate(writeSource{deleted.StatementIndex, root.OID}, deleted, before, after, isReadable)
}

// removeDeletedRow returns the row that insert replaces, and its values, or nil if after is a new row.
// lastDelete is the preceding write of the same statement and table, if that is a delete.
func (r *ImageRecorder) removeDeletedRow(insert RowWrite, after model.Row, lastDelete *replacedRow) (deleted *replacedRow, before model.Row, err error) {
	root := r.program.Catalog.GetTable(insert.Table.RootOID)
	for _, key := range listUniqueValues(root, after) {
		deleted = cmp.Or(deleted, r.deletedRows[key])
	}
	if deleted == nil && lastDelete != nil && lastDelete.Table != insert.Table {
		deleted = lastDelete // An update moved the row to another partition.
	}
	if deleted == nil {
		return nil, nil, nil
	}
	before, err = parseRecord(deleted.Table, deleted.Before)
	for _, key := range listUniqueValues(root, before) {
		delete(r.deletedRows, key)
	}
	deleted = new(*deleted)
	deleted.IsOriginal = false // The delete was the row's first write.
	return deleted, before, err
}

// recordUpdate records that source replaced before, the values of replaced, by after, which is nil for a delete.
func (r *ImageRecorder) recordUpdate(source writeSource, replaced *replacedRow, before, after model.Row, isReadable bool) error {
	root, key := r.program.Catalog.GetTable(source.rootOID), replaced.identity
	images := r.Images[root.QualifiedName]
	if images == nil {
		images = &TableImages{IsReadable: isReadable, Key: root.Key, Formats: map[string]string{}, Rows: map[string][]byte{}, unchangedKeys: map[string]bool{}}
		images.evidence, images.transferredRows, images.transfers = mergeRelativeEvidence(r.program, root), map[rowColumn]transferredValue{}, r.transfers
		r.Images[root.QualifiedName] = images
	}
	data, isRecorded := images.Rows[key]
	previousLength := len(data)
	unreadColumns := r.listColumns(writeSource{replaced.StatementIndex, root.OID})
	for _, column := range r.listColumns(source) {
		if replaced.StatementIndex != source.statementIndex && !slices.ContainsFunc(unreadColumns, func(unread blindColumn) bool { return unread.name == column.name }) {
			continue
		}
		switch {
		case replaced.hasUnknownSuccessor && column.kind != footprint.BlindPreceding:
			column.kind = footprint.BlindConstant
		case after == nil:
			column.kind = footprint.BlindPreceding
		default:
			column.kind = column.classifyWrite(after[column.name])
		}
		if column.kind == footprint.BlindPreceding && (len(images.Rows) >= maxPrecedingRows || r.byteCount >= maxPrecedingBytes) {
			continue
		}
		images.recordTransferredValue(key, column, before[column.name], after[column.name])
		data = images.appendWrite(data, column, columnWrite{
			kind: column.kind, isOriginal: replaced.IsOriginal, before: newImageValue(before[column.name]), after: newImageValue(after[column.name]),
		})
	}
	if len(data) == previousLength {
		return nil
	}
	if images.Rows[key] = data; r.unchangedRows[rowKey{root.OID, key}] {
		images.unchangedKeys[key] = true
	}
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

func newImageLimitRefusal(root *catalog.Table) error {
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Table: root.QualifiedName,
		Message: fmt.Sprintf("the change writes more than %d rows, or %d MiB of values, that it does not provably read: too many to guard against overwrites",
			maxImageRows, maxImageBytes>>20),
		Hint: "Test the old value in the WHERE clause, or allow the column with `-- pgland:overwrite`.",
	}
}

// startBatch returns the arguments with which pgland.list_captured_rows
// selects the writes of the next batch that Record needs.
func (r *ImageRecorder) startBatch() []any {
	r.lineage.batchNumber++
	blindStatements, precedingStatements := []int32{}, []int32{}
	// isReached and isReachedInTrigger are by BlindWrite.Table.
	isReached, isReachedInTrigger := map[string]bool{}, map[string]bool{}
	for _, write := range r.program.BlindWrites {
		switch index := int32(write.StatementIndex); {
		case write.Kind == footprint.BlindExempt:
		case write.Kind == footprint.BlindPreceding && !write.IsTransferTarget:
			precedingStatements = append(precedingStatements, index)
		case index == footprint.InTrigger:
			isReached[write.Table], isReachedInTrigger[write.Table] = true, true
		default:
			isReached[write.Table], blindStatements = true, append(blindStatements, index)
		}
	}
	triggerLeaves, trackedLeaves, followedLeaves := []uint32{}, []uint32{}, []uint32{}
	for _, table := range r.program.Catalog.Tables {
		if len(isReached) == 0 {
			break
		}
		root := r.program.Catalog.GetRoot(table.OID)
		if !isReached[""] && !isReached[root.QualifiedName] {
			continue
		}
		trackedLeaves = append(trackedLeaves, table.OID)
		if isReachedInTrigger[""] || isReachedInTrigger[root.QualifiedName] {
			triggerLeaves = append(triggerLeaves, table.OID)
		}
		if r.lineage.followsUpdates(root) {
			followedLeaves = append(followedLeaves, table.OID)
		}
	}
	return []any{blindStatements, precedingStatements, triggerLeaves, trackedLeaves, followedLeaves, r.program.OldestRunningXID}
}
