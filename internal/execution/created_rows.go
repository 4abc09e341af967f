package execution

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/model"
)

// maxFencedScanBytes is the total size of created tables up to which CheckCreatedRows counts their rows.
const maxFencedScanBytes = 256 << 10

// writeStatistics has a transaction's numbers of inserted and deleted rows, including writes that were rolled back.
type writeStatistics struct{ insertedCount, deletedCount int64 }

// createdRowCounts has, by table name, the result of a scan and the statistics at that time. Its maps are immutable.
type createdRowCounts struct {
	rowCounts  map[string]int64
	statistics map[string]writeStatistics
}

// CountCreatedRows scans the created tables, unless their statistics are those of the last scan.
// A landing calls it before the fence.
func (t *Transaction) CountCreatedRows(ctx context.Context) error {
	statistics, _, err := t.readCreatedTableStatistics(ctx)
	if err != nil || maps.Equal(statistics, t.createdRows.statistics) {
		return err
	}
	if err := t.scanCreatedTables(ctx); err != nil {
		return err
	}
	t.createdRows = createdRowCounts{rowCounts: map[string]int64{}, statistics: statistics}
	for _, change := range t.objectChanges {
		if change.RowCount != nil {
			t.createdRows.rowCounts[change.Name] = *change.RowCount
		}
	}
	return nil
}

// CheckCreatedRows applies limit to the rows of the created tables. It adds the writes since CountCreatedRows
// to its result. Those can have been rolled back, so it scans the tables if they are small, or before it refuses.
func (t *Transaction) CheckCreatedRows(ctx context.Context, rehearsed []model.ObjectChange, limit proposal.Drift) error {
	statistics, byteCount, err := t.readCreatedTableStatistics(ctx)
	if err != nil {
		return err
	}
	var estimates []model.ObjectChange
	for name, current := range statistics {
		previous := t.createdRows.statistics[name]
		rowCount := t.createdRows.rowCounts[name] + current.insertedCount - previous.insertedCount - (current.deletedCount - previous.deletedCount)
		estimates = append(estimates, model.ObjectChange{Kind: model.ObjectCreatedTable, Name: name, RowCount: &rowCount})
	}
	err = checkCreatedRowCounts(rehearsed, estimates, limit)
	if maps.Equal(statistics, t.createdRows.statistics) || (err == nil && byteCount > maxFencedScanBytes) {
		return err
	}
	if err := t.scanCreatedTables(ctx); err != nil {
		return err
	}
	return checkCreatedRowCounts(rehearsed, t.objectChanges, limit)
}

func (t *Transaction) readCreatedTableStatistics(ctx context.Context) (statistics map[string]writeStatistics, totalByteCount int64, err error) {
	if !slices.ContainsFunc(t.objectChanges, func(change model.ObjectChange) bool { return change.Kind == model.ObjectCreatedTable }) {
		return nil, 0, nil
	}
	statistics = map[string]writeStatistics{}
	batch := &pgx.Batch{}
	batch.Queue(`SELECT * FROM pgland.list_created_table_statistics()`).Query(func(rows pgx.Rows) error {
		var name string
		var current writeStatistics
		var byteCount int64
		_, err := pgx.ForEachRow(rows, []any{&name, &current.insertedCount, &current.deletedCount, &byteCount}, func() error {
			statistics[name] = current
			totalByteCount += byteCount
			return nil
		})
		return err
	})
	err = t.Send(ctx, batch)
	return statistics, totalByteCount, err
}

// scanCreatedTables sets the RowCount of each created table in objectChanges.
func (t *Transaction) scanCreatedTables(ctx context.Context) error {
	batch := &pgx.Batch{}
	t.countsCreatedRows = true
	t.queueEpilogue(batch, false)
	t.countsCreatedRows = false
	return t.Send(ctx, batch)
}
