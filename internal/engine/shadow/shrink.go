package shadow

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/cluster/primaryload"
)

const (
	// VACUUM truncates a large table only by 1,000 pages or more.
	shrinkStepPageCount  = 1024
	shrinkBatchPageCount = 128
	// While a snapshot delays the truncation, up to maxEmptyPageCount pages are emptied.
	maxEmptyPageCount = 8192
	// vacuumDelay lets the short transactions end that can still see the deleted rows.
	vacuumDelay = 30 * time.Millisecond
)

// shrinkTables frees the files of a detached job in small steps, and reports whether the rest
// can be dropped at once. A file system with the mount option discard stalls every commit
// while it frees a large file (journal/pacing.md).
func (s *Stager) shrinkTables(ctx context.Context, control *pgx.Conn, jobID int64) (isDone bool, err error) {
	var limiter *primaryload.Pacer
	for {
		var tableName *string
		var hasDroppedIndex bool
		err = control.QueryRow(ctx, `SELECT target::text, has_dropped_index FROM pgland_shadow.prepare_shrinking($1)`, jobID).Scan(&tableName, &hasDroppedIndex)
		if err == nil && tableName != nil {
			// prepare_shrinking returns a table only if four times the job's size is free.
			_, err = s.startRewrites(ctx, control, jobID, true)
		}
		if err != nil || hasDroppedIndex {
			return false, err
		}
		if tableName == nil {
			return true, nil
		}
		if limiter == nil {
			limiter = s.startPacer(ctx, 1, true)
			defer limiter.Stop()
		}
		hasDeleted, err := shrinkTable(ctx, control, limiter, *tableName)
		if err != nil || !hasDeleted {
			return false, err
		}
	}
}

// shrinkTable deletes the rows of the last pages of tableName, and truncates it. hasDeleted is
// false if those had no rows, for example because a snapshot prevented the last truncation.
func shrinkTable(ctx context.Context, control *pgx.Conn, limiter *primaryload.Pacer, tableName string) (hasDeleted bool, err error) {
	var elapsed time.Duration
	emptiedPageCount := 0
	for offset := 0; offset < maxEmptyPageCount && emptiedPageCount < shrinkStepPageCount; offset += shrinkBatchPageCount {
		err = limiter.Wait(ctx, elapsed)
		if err != nil {
			return false, err
		}
		var deletedCount int64
		startedAt := time.Now()
		err = control.QueryRow(ctx, `SELECT pgland_shadow.delete_last_pages($1::text::regclass, $2, $3)`, tableName, shrinkBatchPageCount, offset).Scan(&deletedCount)
		if err != nil {
			return false, err
		}
		elapsed = time.Since(startedAt)
		if deletedCount > 0 {
			emptiedPageCount += shrinkBatchPageCount
		}
	}
	err = clock.Sleep(ctx, vacuumDelay)
	if err == nil {
		_, err = control.Exec(ctx, `VACUUM (TRUNCATE, INDEX_CLEANUP on, PARALLEL 0, SKIP_DATABASE_STATS) `+tableName)
	}
	return emptiedPageCount > 0, err
}
