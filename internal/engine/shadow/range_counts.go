package shadow

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
)

// One snapshot for the count of a long copy's tables would last for minutes. Its copies start empty and count their
// rows by trigger, so it needs only the number of live rows before the first logged insert or delete.
//
// Each transaction counts the next range of keys. It subtracts the logged inserts and deletes that have become
// visible since the previous one, and whose keys were not counted by then.
//
// Invariant: a logged insert or delete is subtracted once if the count of its key's range includes it, and otherwise never.

// emptySnapshot sees no transaction.
const emptySnapshot = "1:1:"

// tableCount is the state of the count of one table.
type tableCount struct {
	table *table
	// after is the last counted key, or nil.
	after    *string
	rowCount int64
	isDone   bool
}

// countRowsByRange precedes the first range of a long copy.
func (j *job) countRowsByRange(ctx context.Context, limiter pacer) error {
	_, err := j.control.Exec(ctx, startCopyCountsSQL, j.id)
	if err != nil {
		return err
	}
	var counts []tableCount
	for _, t := range j.listSwappedTables() {
		counts = append(counts, tableCount{table: t})
	}
	snapshot := emptySnapshot
	rangeRowCount := min(j.limits.firstBatchRows, j.limits.maxCountedRows)
	var elapsed time.Duration
	for slices.ContainsFunc(counts, func(count tableCount) bool { return !count.isDone }) {
		err = cmp.Or(limiter.wait(ctx, 0, elapsed), j.extendDeadline(ctx))
		if err != nil {
			return err
		}
		startedAt := time.Now()
		counts, snapshot, err = j.countNextRanges(ctx, counts, snapshot, rangeRowCount)
		if err != nil {
			return err
		}
		elapsed = time.Since(startedAt)
		rangeRowCount = min(max(adaptRowCount(rangeRowCount, elapsed, maxBatchDuration), j.limits.minBatchRows), j.limits.maxCountedRows)
	}
	for _, count := range counts {
		err = j.verifyKeyIndex(ctx, count.table, limiter)
		if err != nil {
			return err
		}
	}
	j.rowCounts = rowCounts{snapshot: emptySnapshot, differences: map[uint32]int64{}}
	for _, count := range counts {
		j.rowCounts.differences[count.table.OID] = count.rowCount
	}
	return j.recordCheckpoint(ctx)
}

// verifyKeyIndex follows the count of t, which has read the same index as the ranges will. It declines the change if the heap
// has a row that the index lacks. A row leaves its page only with a new index entry, so each transaction takes other pages.
func (j *job) verifyKeyIndex(ctx context.Context, t *table, limiter pacer) error {
	const maxPageCount = 10_000
	var totalPageCount int
	err := j.control.QueryRow(ctx, `SELECT max(pg_relation_size(oid)) / current_setting('block_size')::integer FROM unnest($1::oid[]) oid`, t.listLeafOIDs()).Scan(&totalPageCount)
	var elapsed time.Duration
	for firstPage, pageCount := 0, 1; err == nil && firstPage < totalPageCount; {
		err = cmp.Or(limiter.wait(ctx, 0, elapsed), j.extendDeadline(ctx))
		if err != nil {
			return err
		}
		startedAt := time.Now()
		err = j.verifyPages(ctx, t, firstPage, firstPage+pageCount)
		elapsed = time.Since(startedAt)
		firstPage += pageCount
		pageCount = min(1+adaptRowCount(pageCount, elapsed, maxBatchDuration), 2*pageCount, maxPageCount)
	}
	return err
}

// verifyPages is verifyKeyIndex for the pages from firstPage up to endPage of each leaf.
func (j *job) verifyPages(ctx context.Context, t *table, firstPage, endPage int) (err error) {
	sql := t.expand(`SELECT {t.origin} FROM (SELECT {key} FROM {table} WHERE ctid >= $1::text::tid AND ctid < $2::text::tid AND %s OFFSET 0) t
		WHERE NOT EXISTS (SELECT FROM {table} s WHERE {s=t} OFFSET 0) LIMIT 1`, t.getScopeCondition())
	var missingKey *string
	for range maxBatchFailures {
		batch := j.beginBatch()
		batch.Queue(sql, fmt.Sprintf("(%d,0)", firstPage), fmt.Sprintf("(%d,0)", endPage)).Query(scanOptional(&missingKey))
		err = batch.commit(ctx, j.workers[0])
		if !isConflict(err) {
			break
		}
	}
	if err == nil && missingKey != nil {
		refusal := newDeclination("the index %s lacks a row of %s, which a copy would lose", t.getKeyIndex().Name, t.QualifiedName)
		refusal.Hint = "Rebuild that index with REINDEX."
		return refusal
	}
	return err
}

// countNextRanges runs one transaction. counts and snapshot are the results of the previous one.
func (j *job) countNextRanges(ctx context.Context, counts []tableCount, snapshot string, rangeRowCount int) (nextCounts []tableCount, nextSnapshot string, err error) {
	for range maxBatchFailures {
		nextCounts = slices.Clone(counts)
		batch := j.beginBatch()
		for index := range nextCounts {
			if !nextCounts[index].isDone {
				batch.queueRangeCount(&nextCounts[index], snapshot, rangeRowCount)
			}
		}
		batch.Queue(`SELECT pg_catalog.pg_current_snapshot()::text`).QueryRow(func(row pgx.Row) error { return row.Scan(&nextSnapshot) })
		err = batch.commit(ctx, j.workers[0])
		if !isConflict(err) {
			break
		}
	}
	return nextCounts, nextSnapshot, err
}

// queueRangeCount adds to count the next rangeRowCount rows of its table, or all the remaining ones if they are fewer.
func (b *stagingBatch) queueRangeCount(count *tableCount, previousSnapshot string, rangeRowCount int) {
	t := count.table
	isUncounted := t.getScopeCondition() + ` AND ` + t.formatLowerBound(count.after, 2)
	entries := selectUnseen(getObjectName("log", b.job.id, t.OID), `pgland_difference IS NOT NULL AND `+isUncounted)
	sql := t.expand(`SELECT pgland_last_key, CASE WHEN pgland_last_key IS NULL THEN (SELECT count(*) FROM {table} WHERE %s) ELSE $3::bigint END
		  - (SELECT coalesce(sum(pgland_difference), 0) FROM %s entries)
		FROM (SELECT (SELECT {t.origin} FROM (SELECT {key} FROM {table} WHERE %[1]s ORDER BY {key} OFFSET $3::bigint - 1 LIMIT 1) t) OFFSET 0) q (pgland_last_key)`,
		isUncounted, entries)
	b.Queue(sql, previousSnapshot, count.after, rangeRowCount).QueryRow(func(row pgx.Row) error {
		var lastKey *string
		var rowCount int64
		err := row.Scan(&lastKey, &rowCount)
		if err != nil {
			return fmt.Errorf("count the rows of %s: %w", t.QualifiedName, err)
		}
		*count = tableCount{table: t, after: lastKey, rowCount: count.rowCount + rowCount, isDone: lastKey == nil}
		return nil
	})
}
