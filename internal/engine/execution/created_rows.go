package execution

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// maxFencedScanBytes is the total size of created tables at the last CountCreatedRows up to which CheckCreatedRows
// scans them. A scan of the rows that were written since then takes a fraction of the time of writing them.
const maxFencedScanBytes = 256 << 10

// writeStatistics has a transaction's numbers of inserted and deleted rows, including writes that were rolled back.
type writeStatistics struct{ insertedCount, deletedCount int64 }

// createdRowCounts has, by table name, the result of a scan and the statistics at that time. Its maps are immutable.
type createdRowCounts struct {
	rowCounts  map[string]int64
	statistics map[string]writeStatistics
	// byteCount is the total size of the tables at that time.
	byteCount int64
	// taggedWrites has the sums of the command tags since then, by the table's name without its schema.
	taggedWrites map[string]writeStatistics
}

// createdTables is the result of pgland.list_created_table_statistics.
type createdTables struct {
	// statistics and unqualifiedNames are by the table's qualified name.
	statistics       map[string]writeStatistics
	unqualifiedNames map[string]string
	byteCount        int64
}

// countCreatedTableWrites returns readRows, extended to add the command tag of a statement with write to taggedWrites.
func (t *Transaction) countCreatedTableWrites(write proposal.CreatedTableWrite, readRows func(pgx.Rows) error) func(pgx.Rows) error {
	if write.TableName == "" {
		return readRows
	}
	return func(rows pgx.Rows) error {
		err := readRows(rows)
		rows.Close()
		total := t.createdRows.taggedWrites[write.TableName]
		if write.IsDelete {
			total.deletedCount += rows.CommandTag().RowsAffected()
		} else {
			total.insertedCount += rows.CommandTag().RowsAffected()
		}
		taggedWrites := maps.Collect(maps.All(t.createdRows.taggedWrites))
		taggedWrites[write.TableName] = total
		t.createdRows.taggedWrites = taggedWrites
		return err
	}
}

// CountCreatedRows scans the created tables, unless their statistics are those of the last scan.
// A landing calls it before the fence.
func (t *Transaction) CountCreatedRows(ctx context.Context) error {
	tables, err := t.readCreatedTables(ctx)
	if err != nil || maps.Equal(tables.statistics, t.createdRows.statistics) {
		return err
	}
	err = t.scanCreatedTables(ctx)
	if err != nil {
		return err
	}
	t.createdRows = createdRowCounts{rowCounts: map[string]int64{}, statistics: tables.statistics, byteCount: tables.byteCount}
	for _, change := range t.objectChanges {
		if change.RowCount != nil {
			t.createdRows.rowCounts[change.Name] = *change.RowCount
		}
	}
	return nil
}

// CheckCreatedRows applies limit to the rows of the created tables. It adds the command tags since CountCreatedRows to
// the result of that. If the statistics show other writes, which can have been rolled back, it scans the tables or refuses.
func (t *Transaction) CheckCreatedRows(ctx context.Context, rehearsed []model.ObjectChange, limit proposal.Drift) error {
	tables, err := t.readCreatedTables(ctx)
	if err != nil {
		return err
	}
	var changes []model.ObjectChange
	for name, actual := range tables.statistics {
		scanned := t.createdRows.statistics[name]
		tagged := t.createdRows.taggedWrites[tables.unqualifiedNames[name]]
		if actual != (writeStatistics{scanned.insertedCount + tagged.insertedCount, scanned.deletedCount + tagged.deletedCount}) {
			return t.checkUntaggedWrites(ctx, name, rehearsed, limit)
		}
		rowCount := t.createdRows.rowCounts[name] + tagged.insertedCount - tagged.deletedCount
		changes = append(changes, model.ObjectChange{Kind: model.ObjectCreatedTable, Name: name, RowCount: &rowCount})
	}
	return checkCreatedRowCounts(rehearsed, changes, limit)
}

// checkUntaggedWrites is CheckCreatedRows if no command tag accounts for some writes to the table tableName.
func (t *Transaction) checkUntaggedWrites(ctx context.Context, tableName string, rehearsed []model.ObjectChange, limit proposal.Drift) error {
	if t.createdRows.byteCount > maxFencedScanBytes {
		return &model.Refusal{
			Reason: model.ReasonUnsupported, Table: tableName,
			Message: fmt.Sprintf("the drift limit cannot count the rows of the created table %s: the last statements wrote other rows than they reported, and it is too large to scan in the fence", tableName),
			Hint:    "Write that table with plain INSERT and DELETE statements, not in a function, a DO block, a WITH query or MERGE.",
		}
	}
	err := t.scanCreatedTables(ctx)
	if err != nil {
		return err
	}
	return checkCreatedRowCounts(rehearsed, t.objectChanges, limit)
}

func (t *Transaction) readCreatedTables(ctx context.Context) (createdTables, error) {
	if !slices.ContainsFunc(t.objectChanges, func(change model.ObjectChange) bool { return change.Kind == model.ObjectCreatedTable }) {
		return createdTables{}, nil
	}
	tables := createdTables{statistics: map[string]writeStatistics{}, unqualifiedNames: map[string]string{}}
	batch := &pgx.Batch{}
	batch.Queue(`SELECT * FROM pgland.list_created_table_statistics()`).Query(func(rows pgx.Rows) error {
		var name string
		var unqualifiedName string
		var current writeStatistics
		var byteCount int64
		_, err := pgx.ForEachRow(rows, []any{&name, &unqualifiedName, &current.insertedCount, &current.deletedCount, &byteCount}, func() error {
			tables.statistics[name] = current
			tables.unqualifiedNames[name] = unqualifiedName
			tables.byteCount += byteCount
			return nil
		})
		return err
	})
	err := t.Send(ctx, batch)
	return tables, err
}

// scanCreatedTables sets the RowCount of each created table in objectChanges.
func (t *Transaction) scanCreatedTables(ctx context.Context) error {
	batch := &pgx.Batch{}
	t.countsCreatedRows = true
	t.queueEpilogue(batch, false)
	t.countsCreatedRows = false
	return t.Send(ctx, batch)
}
