package shadow

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// maxMarkedRows is the number of rows of one leaf that are marked, one after another,
// before it keeps its placeholder because customers keep deleting them.
const maxMarkedRows = 3

const changePlaceholdersSQL = `SELECT pgland_shadow.change_placeholders($1, $2, $3)`

// A marker is a row version on which a COPY with an old snapshot fails. See
// 75_shadow_markers.sql. Each leaf's copy has one of two kinds:
//
//   - A placeholder is a row of NULLs, which the swap deletes. The guard keeps queries from seeing it.
//   - A mirrored copy is read with old snapshots, so a mark on one of its own rows replaces that.
//     A leaf that has had no row in the table or the copy is the same in both, and needs no marker.

// queueUnmarkedLeaves calls report with the leaves of each table that lack a marker.
func (b *stagingBatch) queueUnmarkedLeaves(report func(leafOIDs []uint32) error) {
	for _, t := range b.job.listSwappedTables() {
		sql := fmt.Sprintf(`SELECT leaf FROM unnest($1::oid[]) leaf, to_regclass('pgland_shadow.copy_%d_' || leaf) copy
			WHERE copy NOT IN (SELECT tableoid FROM %s WHERE pgland_marker IS NOT NULL) AND NOT ($2 AND pg_relation_size(leaf) + pg_relation_size(copy) = 0)`,
			b.job.id, getObjectName("copy", b.job.id, t.OID))
		b.Queue(sql, t.listLeafOIDs(), b.job.mirror.isNeeded).Query(func(rows pgx.Rows) error {
			unmarkedOIDs, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
			if err != nil || len(unmarkedOIDs) == 0 {
				return err
			}
			return report(unmarkedOIDs)
		})
	}
}

// addPlaceholders gives one to the leaves that lack a marker. If there are any, the barrier must pass again.
func (j *job) addPlaceholders(ctx context.Context) error {
	var unmarkedOIDs []uint32
	batch := j.beginBatch()
	batch.queueUnmarkedLeaves(func(leafOIDs []uint32) error {
		unmarkedOIDs = append(unmarkedOIDs, leafOIDs...)
		return nil
	})
	err := batch.commit(ctx, j.workers[0])
	if err != nil || len(unmarkedOIDs) == 0 {
		return err
	}
	j.hasPassedBarrier = false
	_, err = j.control.Exec(ctx, changePlaceholdersSQL, j.id, unmarkedOIDs, nil)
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
		isMarked, err := j.markRow(ctx, oid)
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

// markRow marks a row in the copy of leafOID, if that has one.
func (j *job) markRow(ctx context.Context, leafOID uint32) (isMarked bool, err error) {
	for j.mirror.markedRowCounts[leafOID] < maxMarkedRows {
		j.mirror.markedRowCounts[leafOID]++
		batch := j.beginBatch()
		batch.Queue(allowScansSQL, "on")
		batch.Queue(fmt.Sprintf(`WITH marked AS (UPDATE %s SET pgland_marker = 1
			WHERE ctid = (SELECT ctid FROM (SELECT ctid FROM %[1]s WHERE pgland_marker IS NULL LIMIT 1000) first_rows ORDER BY hashtid(ctid) LIMIT 1) RETURNING 1)
			SELECT EXISTS (TABLE marked)`, getObjectName("copy", j.id, leafOID))).QueryRow(func(row pgx.Row) error { return row.Scan(&isMarked) })
		err = batch.commit(ctx, j.workers[0])
		if !isConflict(err) {
			return isMarked, err
		}
	}
	return false, nil
}

// queueMarkerRemoval is part of the swap's transaction. Unless isDryRun, it fails if a marker is missing.
func (j *job) queueMarkerRemoval(batch *pgx.Batch, isDryRun bool) {
	removal := &stagingBatch{Batch: batch, job: j}
	removal.queueEntry()
	removal.queueUnmarkedLeaves(func([]uint32) error {
		if isDryRun {
			return nil
		}
		return newLockContention("a customer deleted the row that was marked for old snapshots")
	})
	for _, t := range j.listSwappedTables() {
		copyName := getObjectName("copy", j.id, t.OID)
		batch.Queue(`DELETE FROM `+copyName+` WHERE pgland_marker = 0 AND NOT $1`, isDryRun)
		if j.mirror.isNeeded {
			batch.Queue(`UPDATE `+copyName+` SET pgland_marker = NULL WHERE pgland_marker = 1 AND NOT $1`, isDryRun)
		}
	}
	removal.queueExit()
}
