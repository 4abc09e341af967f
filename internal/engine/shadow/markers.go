package shadow

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/engine/execution"
)

// maxMarkedRows is the number of rows of one leaf that are marked, one after another,
// before it keeps its placeholder because customers keep deleting them.
const maxMarkedRows = 4

const (
	changePlaceholdersSQL = `SELECT pgland_shadow.change_placeholders($1, $2, $3)`
	selectIsEmptySQL      = `SELECT leaf, pg_relation_size(leaf) + pg_relation_size(copy) = 0`
)

// markerState is a job's record of its markers.
type markerState struct {
	// markedRowCounts is by leaf.
	markedRowCounts map[uint32]int
	// emptyLeafOIDs needed no marker when queueUnmarkedLeaves last ran.
	emptyLeafOIDs []uint32
}

// A marker is a row version on which a COPY with an old snapshot fails. See
// 75_shadow_markers.sql. Each leaf's copy has one of two kinds:
//
//   - A mark on one of its own rows, which a repair moves to another row if it deletes that one. The mirror does not.
//   - A placeholder, if it has no row or has lost its mark. That is a row of NULLs, which the swap deletes. The
//     guard keeps queries from seeing it, so the mirror does not help that leaf. pg_dump omits it.
//
// A leaf that has had no row in the table or the copy is the same in both, and needs no marker.

// formatUnmarkedLeaves returns a FROM clause for those of the leaves $1 of t whose copies have no marker.
func (j *job) formatUnmarkedLeaves(t *table) string {
	return fmt.Sprintf(` FROM unnest($1::oid[]) leaf, to_regclass('pgland_shadow.copy_%d_' || leaf) copy
		WHERE copy <> ALL (ARRAY(SELECT tableoid FROM %s WHERE pgland_marker IS NOT NULL))`, j.id, getObjectName("copy", j.id, t.OID))
}

// queueUnmarkedLeaves calls report with the leaves of each table that lack a marker and need one.
func (b *stagingBatch) queueUnmarkedLeaves(report func(leafOIDs []uint32) error) {
	for _, t := range b.job.listSwappedTables() {
		b.Queue(selectIsEmptySQL+b.job.formatUnmarkedLeaves(t), t.listLeafOIDs()).Query(func(rows pgx.Rows) error {
			var unmarkedOIDs []uint32
			var leafOID uint32
			var isEmpty bool
			_, err := pgx.ForEachRow(rows, []any{&leafOID, &isEmpty}, func() error {
				if isEmpty {
					b.job.markers.emptyLeafOIDs = append(b.job.markers.emptyLeafOIDs, leafOID)
				} else {
					unmarkedOIDs = append(unmarkedOIDs, leafOID)
				}
				return nil
			})
			if err != nil || len(unmarkedOIDs) == 0 {
				return err
			}
			return report(unmarkedOIDs)
		})
	}
	b.job.markers.emptyLeafOIDs = nil
}

// markFirstRows marks a row in each copy that has one by now, so that older snapshots can end during the staging.
func (j *job) markFirstRows(ctx context.Context, worker *execution.Session) error {
	batch := j.beginBatch()
	for _, t := range j.listSwappedTables() {
		batch.Queue(`SELECT pgland_shadow.mark_row(copy)`+j.formatUnmarkedLeaves(t), t.listLeafOIDs())
	}
	err := batch.commit(ctx, worker)
	if err != nil {
		return err
	}
	_, err = j.stager.Pool.Exec(ctx, changePlaceholdersSQL+`, set_config('synchronous_commit', 'off', true)`, j.id, nil, nil)
	return err
}

// markLaterLeaves follows the last range. It marks the partitions that got no row from a unit's first range.
func (j *job) markLaterLeaves(ctx context.Context) error {
	unmarkedOIDs, err := j.listUnmarkedLeaves(ctx)
	if err != nil || len(unmarkedOIDs) == 0 {
		return err
	}
	return j.markFirstRows(ctx, j.workers[0])
}

func (j *job) listUnmarkedLeaves(ctx context.Context) (unmarkedOIDs []uint32, err error) {
	batch := j.beginBatch()
	batch.queueUnmarkedLeaves(func(leafOIDs []uint32) error {
		unmarkedOIDs = append(unmarkedOIDs, leafOIDs...)
		return nil
	})
	err = batch.commit(ctx, j.workers[0])
	return unmarkedOIDs, err
}

// addMarkers gives one to the leaves that lack it. If there are any, the barrier must pass again.
func (j *job) addMarkers(ctx context.Context) error {
	unmarkedOIDs, err := j.listUnmarkedLeaves(ctx)
	if err != nil || len(unmarkedOIDs) == 0 {
		return err
	}
	j.hasPassedBarrier = false
	j.barrierTransactionID = ""
	var placeholderOIDs []uint32
	for _, oid := range unmarkedOIDs {
		isMarked, err := j.markRow(ctx, oid, 1)
		if err != nil {
			return err
		}
		if !isMarked {
			placeholderOIDs = append(placeholderOIDs, oid)
		}
	}
	_, err = j.control.Exec(ctx, changePlaceholdersSQL, j.id, placeholderOIDs, nil)
	return err
}

// replacePlaceholders follows the start of the mirror, because a repair can delete a marked
// row. The marks are committed first, so every snapshot sees one marker or both.
func (j *job) replacePlaceholders(ctx context.Context) error {
	rows, _ := j.control.Query(ctx, `SELECT live_oid FROM pgland_shadow.relations WHERE job_id = $1 AND kind = 'placeholder'`, j.id)
	leafOIDs, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
	if err != nil {
		return err
	}
	var markedOIDs []uint32
	for _, oid := range leafOIDs {
		isMarked, err := j.markRow(ctx, oid, maxMarkedRows)
		if err != nil {
			return err
		}
		if isMarked {
			markedOIDs = append(markedOIDs, oid)
		}
	}
	_, err = j.control.Exec(ctx, changePlaceholdersSQL, j.id, nil, markedOIDs)
	return err
}

// markRow marks a row in the copy of leafOID, if that has one and fewer than maxCount were marked before.
func (j *job) markRow(ctx context.Context, leafOID uint32, maxCount int) (isMarked bool, err error) {
	if j.markers.markedRowCounts == nil {
		j.markers.markedRowCounts = map[uint32]int{}
	}
	for j.markers.markedRowCounts[leafOID] < maxCount {
		j.markers.markedRowCounts[leafOID]++
		batch := j.beginBatch()
		batch.Queue(`SELECT pgland_shadow.mark_row($1::text::regclass)`, getObjectName("copy", j.id, leafOID)).QueryRow(func(row pgx.Row) error { return row.Scan(&isMarked) })
		err = batch.commit(ctx, j.workers[0])
		if !isConflict(err) {
			return isMarked, err
		}
	}
	return false, nil
}

// queueKeepingMarks calls queueWrites, and then marks another row in each leaf whose marked row those writes have
// deleted. Both commit together, so every snapshot sees a marker, and the barrier need not pass again.
func (b *stagingBatch) queueKeepingMarks(queueWrites func()) {
	if b.mode != modeStage || b.areMarksLocked {
		queueWrites()
		return
	}
	saveSQL, restoreSQL := b.job.formatMarkKeeping()
	b.Queue(saveSQL)
	queueWrites()
	b.Queue(restoreSQL)
}

// formatMarkKeeping returns the statements before and after the writes of queueKeepingMarks.
func (j *job) formatMarkKeeping() (saveSQL, restoreSQL string) {
	var queries []string
	for _, t := range j.listSwappedTables() {
		queries = append(queries, `SELECT tableoid FROM `+getObjectName("copy", j.id, t.OID)+` WHERE pgland_marker = 1`)
	}
	markedCopiesSQL := strings.Join(queries, " UNION ALL ")
	return `SELECT set_config('pgland.marked_copies', ARRAY(` + markedCopiesSQL + `)::text, true)`, `SELECT pgland_shadow.mark_row(copy_oid)
		FROM (SELECT unnest(current_setting('pgland.marked_copies')::oid[]) EXCEPT (` + markedCopiesSQL + `)) unmarked (copy_oid)`
}

// listMarkerRemovals returns statements that do nothing if $1 is true.
func (j *job) listMarkerRemovals() (statements []string) {
	for _, t := range j.listSwappedTables() {
		copyName := getObjectName("copy", j.id, t.OID)
		statements = append(statements,
			`DELETE FROM `+copyName+` WHERE pgland_marker = 0 AND NOT $1`, `UPDATE `+copyName+` SET pgland_marker = NULL WHERE pgland_marker = 1 AND NOT $1`)
	}
	return statements
}

// listMarkerStatements returns those that rounds and fences repeat.
func (j *job) listMarkerStatements() []string {
	saveSQL, restoreSQL := j.formatMarkKeeping()
	statements := append(j.listMarkerRemovals(), saveSQL, restoreSQL)
	for _, t := range j.listSwappedTables() {
		statements = append(statements, selectIsEmptySQL+j.formatUnmarkedLeaves(t))
	}
	return statements
}

// queueMarkerRemoval is part of the swap's transaction. Unless isDryRun, it fails if a marker is missing.
func (j *job) queueMarkerRemoval(batch *pgx.Batch, isDryRun bool) {
	removal := &stagingBatch{Batch: batch, job: j}
	removal.queueEntry()
	removal.queueUnmarkedLeaves(func([]uint32) error {
		if isDryRun {
			return nil
		}
		return newLockContention("a table has no row that is marked for old snapshots")
	})
	for _, sql := range j.listMarkerRemovals() {
		batch.Queue(sql, isDryRun)
	}
	removal.queueExit()
}

// queueEmptyLeafCheck follows the tables' locks, if queueMarkerRemoval has preceded them.
func (j *job) queueEmptyLeafCheck(batch *pgx.Batch) {
	if len(j.markers.emptyLeafOIDs) == 0 {
		return
	}
	// After an early exchange, the renamed copy has the leaf's file.
	batch.Queue(`SELECT FROM unnest($1::oid[]) leaf WHERE pg_catalog.pg_relation_size(leaf) > 0
		OR pg_catalog.pg_relation_size(pg_catalog.to_regclass($2 || leaf::text)) > 0`, j.markers.emptyLeafOIDs, fmt.Sprintf("pgland_shadow.replaced_%d_", j.id)).Exec(func(tag pgconn.CommandTag) error {
		if tag.RowsAffected() > 0 {
			return newLockContention("a customer wrote the first row of a table that has no marker for old snapshots")
		}
		return nil
	})
}
