package execution

import (
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/model"
)

const (
	maxSampleRows = 5
	// maxRecordedRows, per leaf table, is far more than fits in a fence.
	maxRecordedRows = 2000
	// maxRowLocks, over all statements and tables, bounds the size of the evidence.
	maxRowLocks = 50_000
	// maxRecordedKeys, per leaf table, covers a change of medium size.
	maxRecordedKeys = 100_000
)

// capture accumulates what the triggers of the enrolled tables recorded.
type capture struct {
	// lastNumber is the capture_number of the last row that was counted.
	lastNumber int64
	// tables and isReadable are by the OID of the root table.
	tables      map[uint32]*model.TableResult
	isReadable  map[uint32]bool
	rowChanges  map[uint32][]model.RowChange
	rowCounts   map[uint32]int
	rowLocks    []RowLock
	updatedKeys []UpdatedKeys
	// statementIndex and statementRowCounts, which is by leaf table, are of the
	// statement whose rows were recorded last.
	statementIndex     int
	statementRowCounts map[uint32]int
}

func (t *Transaction) queueCapture(batch *pgx.Batch) {
	if t.capture.tables == nil {
		t.capture = capture{
			tables: map[uint32]*model.TableResult{}, isReadable: map[uint32]bool{},
			rowChanges: map[uint32][]model.RowChange{},
			rowCounts:  map[uint32]int{}, statementRowCounts: map[uint32]int{},
		}
	}
	rowLimit := maxSampleRows
	if t.options.RecordsKeys {
		rowLimit = maxRecordedKeys
	} else if t.options.RecordsRows {
		rowLimit = maxRecordedRows
	}
	batch.Queue(`SELECT * FROM pgland.count_captured_rows($1, $2)`, t.Secret, t.capture.lastNumber).Query(t.readCounts)
	batch.Queue(`SELECT * FROM pgland.list_captured_rows($1, $2, $3, $4, $5, $6, $7)`,
		append([]any{t.Secret, t.capture.lastNumber, rowLimit}, t.images.listCaptureFilter()...)...).Query(t.readCapturedRows)
}

func (t *Transaction) readCounts(rows pgx.Rows) error {
	var leafOID uint32
	var inserted, updated, deleted, lastNumber int64
	var isReadable bool
	_, err := pgx.ForEachRow(rows, []any{&leafOID, &inserted, &updated, &deleted, &lastNumber, &isReadable}, func() error {
		root := t.program.Catalog.GetRoot(leafOID)
		if root == nil {
			return ErrSchemaChanged
		}
		result := t.capture.tables[root.OID]
		if result == nil {
			result = &model.TableResult{Table: root.QualifiedName}
			t.capture.tables[root.OID] = result
		}
		result.Inserted += inserted
		result.Updated += updated
		result.Deleted += deleted
		t.capture.isReadable[root.OID] = isReadable
		t.capture.lastNumber = max(t.capture.lastNumber, lastNumber)
		return nil
	})
	return err
}

func (t *Transaction) readCapturedRows(rows pgx.Rows) error {
	var write RowWrite
	var statementIndex int
	var leafOID uint32
	var isFromTrigger, isBlind, isWithinLimit bool
	destinations := []any{&statementIndex, &isFromTrigger, &leafOID, &write.Before, &write.After, &write.IsOriginal, &isBlind, &isWithinLimit}
	_, err := pgx.ForEachRow(rows, destinations, func() error {
		root := t.program.Catalog.GetRoot(leafOID)
		if write.Table, write.StatementIndex = t.program.Catalog.GetTable(leafOID), statementIndex; isFromTrigger {
			write.StatementIndex = footprint.InTrigger
		}
		if isBlind {
			if err := t.images.Record(write, t.capture.isReadable[root.OID]); err != nil {
				return err
			}
		}
		if !isWithinLimit {
			return nil
		}
		before, after, err := write.parseRows()
		if err == nil {
			t.recordChange(statementIndex, write.Table, root, model.RowChange{Before: before, After: after})
		}
		return err
	})
	return err
}

func (t *Transaction) recordChange(statementIndex int, leaf, root *catalog.Table, change model.RowChange) {
	t.recordSample(root, change)
	if t.capture.rowCounts[leaf.OID]++; t.options.RecordsRows && t.capture.rowCounts[leaf.OID] <= maxRecordedRows {
		t.capture.rowChanges[root.OID] = append(t.capture.rowChanges[root.OID], change)
	}
	if statementIndex != t.capture.statementIndex {
		t.capture.statementIndex = statementIndex
		clear(t.capture.statementRowCounts)
	}
	// A short statement can be fenced after a long one on the same table.
	t.capture.statementRowCounts[leaf.OID]++
	if t.options.RecordsRows && t.capture.statementRowCounts[leaf.OID] <= maxRecordedRows && len(t.capture.rowLocks) < maxRowLocks {
		t.capture.rowLocks = append(t.capture.rowLocks, listRowLocks(statementIndex, leaf, root, change)...)
	}
	if key, ok := getValues(change.Before, root.Key); t.options.RecordsKeys && ok && len(key) > 0 && change.After != nil {
		t.capture.updatedKeys = addUpdatedKey(t.capture.updatedKeys, statementIndex, root.OID, key)
	}
}
