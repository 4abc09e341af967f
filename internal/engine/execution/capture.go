package execution

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

const (
	maxSampleRows = 5
	// maxRecordedRows, per leaf table, is far more than fits in a fence.
	maxRecordedRows = 2000
	// maxRowChangeBytes, over all tables, bounds the memory of whole rows that narrow a footprint.
	maxRowChangeBytes = 64 << 20
	// maxRowLocks, over all statements and tables, bounds the size of the evidence.
	maxRowLocks = 50_000
	// maxRecordedKeys, per leaf table, covers a change of medium size.
	maxRecordedKeys = 100_000
	// recordSeparator is pgland.get_record_separator().
	recordSeparator = "\n\\\n"
	// severalWriters is count_captured_rows.sole_statement if there is no such statement.
	severalWriters = -1
)

// WriteLimit bounds a list of row writes.
type WriteLimit struct{ Count, Bytes int }

// capture accumulates what the triggers of the enrolled tables recorded.
type capture struct {
	// lastNumber is the capture_number of the last row that was counted.
	lastNumber int64
	// zoneOffset is that of the session's time zone after the last write.
	zoneOffset time.Duration
	// tables, isReadable and rowChanges are by the OID of the root table.
	tables      map[uint32]*model.TableResult
	isReadable  map[uint32]bool
	rowChanges  map[uint32][]model.RowChange
	leaves      map[uint32]*leafCapture
	rowLocks    []RowLock
	updatedKeys []UpdatedKeys
	// rowChangeByteCount is the length of the records in rowChanges.
	rowChangeByteCount int
	widestWrite        WidestWrite

	writeCount    int64
	keptWrites    []RowWrite
	keptByteCount int
	// QueueRowLog has stored the first storedWriteCount of keptWrites.
	storedWriteCount int
	storedChunkCount int
}

// leafCapture counts what was recorded of one leaf table, or of the root of a partition tree with typed capture.
type leafCapture struct {
	// operationCounts has the number of listed inserts, updates and deletes.
	operationCounts [3]int
	rowCount        int
	keyCount        int
	// byteCount is the length of the text of the rowCount listed writes. writeCount also includes the unlisted ones.
	byteCount  int64
	writeCount int64
	// statementRowCount is of statementIndex, whose rows were recorded last.
	statementIndex    int
	statementRowCount int
	// soleStatement is the index of the statement that made all writes, or severalWriters.
	soleStatement int
	hasChunks     bool
	isTyped       bool
}

func newCapture() capture {
	return capture{
		tables: map[uint32]*model.TableResult{}, isReadable: map[uint32]bool{},
		rowChanges: map[uint32][]model.RowChange{}, leaves: map[uint32]*leafCapture{},
	}
}

func (c capture) clone() capture {
	c.tables = cloneValues(c.tables, func(table *model.TableResult) *model.TableResult {
		copied := *table
		copied.Samples = slices.Clone(table.Samples)
		return &copied
	})
	c.isReadable = maps.Clone(c.isReadable)
	c.rowChanges = cloneValues(c.rowChanges, slices.Clip)
	c.leaves = cloneValues(c.leaves, func(leaf *leafCapture) *leafCapture { return new(*leaf) })
	c.rowLocks = slices.Clip(c.rowLocks)
	c.keptWrites = slices.Clip(c.keptWrites)
	c.updatedKeys = slices.Clone(c.updatedKeys)
	for index, updated := range c.updatedKeys {
		c.updatedKeys[index].Keys = slices.Clip(updated.Keys)
	}
	return c
}

// estimateBytes extrapolates the length of the text of all writes from the listed ones.
func (c capture) estimateBytes() (byteCount int64) {
	for _, leaf := range c.leaves {
		byteCount += leaf.byteCount / int64(max(leaf.rowCount, 1)) * leaf.writeCount
	}
	return byteCount
}

// HasChunks reports whether a statement trigger captured any write.
func (t *Transaction) HasChunks() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(t.capture.leaves)), func(leaf *leafCapture) bool { return leaf.hasChunks })
}

// keepsWrites is true while all writes fit in Options.KeptWriteLimit, and have all their values.
func (t *Transaction) keepsWrites() bool {
	limit := t.options.KeptWriteLimit
	return !t.program.OmitsValues() && t.capture.writeCount <= int64(limit.Count) && t.capture.keptByteCount <= limit.Bytes
}

func (t *Transaction) queueCapture(batch *pgx.Batch) {
	rowLimit := maxSampleRows
	if t.options.RecordsKeys {
		rowLimit = maxRecordedKeys
	} else if t.options.RecordsRows {
		rowLimit = maxRecordedRows
	}
	if t.keepsWrites() {
		rowLimit = max(rowLimit, t.options.KeptWriteLimit.Count)
	}
	afterNumber := t.capture.lastNumber
	batch.Queue(`SELECT * FROM pgland.count_captured_rows($1, $2)`, t.Secret, afterNumber).Query(func(rows pgx.Rows) error {
		if t.capture.lastNumber != afterNumber {
			return errors.New("one batch has statements from two calls of QueueParts")
		}
		return t.readCounts(rows)
	})
	t.queueWriteList(batch, writeFilter{afterNumber, rowLimit, new(t.program.Overwrites.SelectWrites())}).Query(t.recordWrites)
}

func (t *Transaction) recordWrites(rows pgx.Rows) error {
	clock := overwrite.Clock{StartedAt: t.StartedAt, Now: t.markTime, ZoneOffset: t.capture.zoneOffset}
	err := t.overwrites.RecordBatch(clock, func(record func(overwrite.Write) error) error {
		return t.readCapturedWrites(rows, func(write capturedWrite) error {
			err := t.recordWrite(write)
			if err != nil || !write.isCompared {
				return err
			}
			return record(overwrite.Write(write.RowWrite))
		})
	})
	if errors.Is(err, overwrite.ErrInvalidRecord) {
		return fmt.Errorf("%w: %w", ErrSchemaChanged, err)
	}
	return err
}

func (t *Transaction) readCounts(rows pgx.Rows) error {
	var counts struct {
		model.TableResult
		leafOID       uint32
		lastNumber    int64
		isReadable    bool
		hasChunks     bool
		soleStatement int
	}
	destinations := []any{
		&counts.leafOID, &counts.Inserted, &counts.Updated, &counts.Deleted, &counts.lastNumber, &counts.isReadable, &counts.hasChunks, &counts.soleStatement,
		(*int64)(&t.capture.zoneOffset),
	}
	_, err := pgx.ForEachRow(rows, destinations, func() error {
		root := t.program.Catalog.GetRoot(counts.leafOID)
		if root == nil {
			return ErrSchemaChanged
		}
		result := t.capture.tables[root.OID]
		if result == nil {
			result = &model.TableResult{Table: root.QualifiedName}
			t.capture.tables[root.OID] = result
		}
		result.Inserted += counts.Inserted
		result.Updated += counts.Updated
		result.Deleted += counts.Deleted
		t.capture.writeCount += counts.Inserted + counts.Updated + counts.Deleted
		t.capture.isReadable[root.OID] = counts.isReadable
		t.capture.lastNumber = max(t.capture.lastNumber, counts.lastNumber)

		leaf := t.capture.leaves[counts.leafOID]
		if leaf == nil {
			leaf = &leafCapture{soleStatement: counts.soleStatement}
			t.capture.leaves[counts.leafOID] = leaf
		}
		if leaf.soleStatement != counts.soleStatement {
			leaf.soleStatement = severalWriters
		}
		leaf.writeCount += counts.Inserted + counts.Updated + counts.Deleted
		leaf.hasChunks = leaf.hasChunks || counts.hasChunks
		if leaf.hasChunks && leaf.soleStatement == severalWriters {
			return fmt.Errorf("%w: table %s has more than the one writer that the analysis found", ErrSchemaChanged, root.QualifiedName)
		}
		return nil
	})
	return err
}

// capturedWrite is one write from pgland.list_captured_rows.
type capturedWrite struct {
	RowWrite
	// topStatementIndex is that of the file's statement, also for a trigger's write.
	topStatementIndex int
	// isCompared is true if the overwrite rule needs the write.
	isCompared bool
}

func (t *Transaction) readCapturedWrites(rows pgx.Rows, visit func(capturedWrite) error) error {
	var write capturedWrite
	var leafOID uint32
	var isFromTrigger bool
	var oldImages *string
	var newImages *string
	// typedLeafOIDs is nil except in the first chunk of a typed capture.
	var typedLeafOIDs, nextLeafOIDs []uint32
	destinations := []any{&write.topStatementIndex, &isFromTrigger, &leafOID, &oldImages, &newImages, &write.IsOriginal, &write.isCompared, &write.IsUnchanged, &write.IsSole, nil}
	if rows.Err() == nil && len(rows.FieldDescriptions()) > len(destinations) { // FieldDescriptions panics after a failed query.
		destinations = append(destinations, &typedLeafOIDs)
	}
	_, err := pgx.ForEachRow(rows, destinations, func() error {
		if typedLeafOIDs != nil {
			nextLeafOIDs = typedLeafOIDs
			t.capture.leaves[leafOID].isTyped = true
		}
		write.Table = t.program.Catalog.GetTable(leafOID)
		write.StatementIndex = write.topStatementIndex
		if isFromTrigger {
			write.StatementIndex = analyzer.InTrigger
		}
		oldRecords := splitRecords(oldImages)
		newRecords := splitRecords(newImages)
		for index := range max(len(oldRecords), len(newRecords)) {
			if len(nextLeafOIDs) > 0 {
				write.Table = t.program.Catalog.GetTable(nextLeafOIDs[0])
				nextLeafOIDs = nextLeafOIDs[1:]
			}
			if write.Table == nil {
				return ErrSchemaChanged
			}
			write.Before = getRecord(oldRecords, index)
			write.After = getRecord(newRecords, index)
			err := visit(write)
			if err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

func splitRecords(images *string) []string {
	if images == nil {
		return nil
	}
	return strings.Split(*images, recordSeparator)
}

func getRecord(records []string, index int) *string {
	if records == nil {
		return nil
	}
	return &records[index]
}

func (t *Transaction) recordWrite(write capturedWrite) error {
	root := t.program.Catalog.GetTable(write.Table.RootOID)
	if t.keepsWrites() {
		t.capture.keptWrites = append(t.capture.keptWrites, write.RowWrite)
		t.capture.keptByteCount += write.countBytes()
	}
	if err := t.capture.widestWrite.addWrite(root, write.RowWrite); err != nil {
		return err
	}
	leaf := cmp.Or(t.capture.leaves[write.Table.OID], t.capture.leaves[root.OID])
	if leaf == nil {
		return ErrSchemaChanged
	}
	// A short statement can be fenced after a long one on the same table.
	if leaf.statementIndex != write.topStatementIndex {
		leaf.statementIndex = write.topStatementIndex
		leaf.statementRowCount = 0
	}
	leaf.statementRowCount++
	leaf.rowCount++
	leaf.byteCount += int64(write.countBytes())
	leaf.operationCounts[write.getOperationIndex()]++
	isSample := leaf.operationCounts[write.getOperationIndex()] <= maxSampleRows
	recordsRow := t.options.RecordsRows && leaf.statementRowCount <= maxRecordedRows
	recordsKey := t.options.RecordsKeys && write.Before != nil && len(root.Key) > 0 && leaf.keyCount < maxRecordedKeys
	if !isSample && !recordsRow && !recordsKey {
		return nil
	}
	before, after, err := write.ParseRows()
	if err != nil {
		return err
	}
	change := model.RowChange{Before: before, After: after}
	if isSample {
		t.recordSample(root, change)
	}
	if recordsRow && leaf.rowCount <= maxRecordedRows && t.capture.rowChangeByteCount < maxRowChangeBytes && !t.isInexact(write.RowWrite) {
		t.capture.rowChangeByteCount += write.countBytes()
		t.capture.rowChanges[root.OID] = append(t.capture.rowChanges[root.OID], change)
	}
	if recordsRow && len(t.capture.rowLocks) < maxRowLocks {
		t.capture.rowLocks = append(t.capture.rowLocks, listRowLocks(write.topStatementIndex, write.Table, root, change)...)
	}
	if key, ok := t.getExactKey(root, before); recordsKey && ok {
		leaf.keyCount++
		t.capture.updatedKeys = addUpdatedKey(t.capture.updatedKeys, write.topStatementIndex, root.OID, key)
	}
	return nil
}

// getExactKey returns the key of row, and false if it is absent or has escaped text.
func (t *Transaction) getExactKey(root *catalog.Table, row model.Row) ([]string, bool) {
	if slices.ContainsFunc(root.Key, func(column string) bool { return t.session.isEscaped(row[column]) }) {
		return nil, false
	}
	return rowlog.GetValues(row, root.Key)
}

// ParsedWrite is one insert, update or delete of a row of the leaf Table.
type ParsedWrite struct {
	Table  *catalog.Table
	Before model.Row
	After  model.Row
	// IsEscaped is true if a value may differ from the stored one, which has no UTF-8 form or is omitted.
	IsEscaped bool
}

// QueueWrites calls visit with each write after capture number afterNumber.
func (t *Transaction) QueueWrites(batch *pgx.Batch, afterNumber int64, visit func(ParsedWrite) error) {
	visitWrite := func(write capturedWrite) error {
		before, after, err := write.ParseRows()
		if err != nil {
			return err
		}
		return visit(ParsedWrite{Table: write.Table, Before: before, After: after, IsEscaped: t.isInexact(write.RowWrite)})
	}
	t.queueWriteList(batch, writeFilter{afterNumber: afterNumber, rowLimit: math.MaxInt}).
		Query(func(rows pgx.Rows) error { return t.readCapturedWrites(rows, visitWrite) })
}
