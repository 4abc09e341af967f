package shadow

import (
	"context"
	"encoding/json"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
)

// A checkpoint of a long copy has job.repairedSnapshot and job.rowCounts. A server that adopts the job starts from
// the last one, so the log entries that both snapshots see are obsolete, and the logs need not grow with the copy.
//
// Invariant: an entry is deleted only after the commit of a checkpoint that covers it. Every prefix of the WAL therefore
// has the entries that its last checkpoint needs.

const (
	// maxTrimmedEntries is the number of entries that one transaction deletes from each log.
	maxTrimmedEntries = 10_000
	trimInterval      = 50 * time.Millisecond
)

// recordCheckpoint follows the count of the rows, and each round that has succeeded.
func (j *job) recordCheckpoint(ctx context.Context) error {
	differences, err := json.Marshal(j.rowCounts.differences)
	if err != nil {
		return err
	}
	batch := j.beginBatch()
	batch.queueProgress(progressRound, 0, &j.repairedSnapshot)
	batch.queueProgress(progressCounts, 0, &j.rowCounts.snapshot, new(string(differences)))
	err = batch.commit(ctx, j.workers[0])
	if err != nil {
		return err
	}
	if j.rowCounts.snapshot != emptySnapshot {
		// The round has also set j.rowCounts.snapshot, which is at least as new.
		oldestID, _, _ := strings.Cut(j.repairedSnapshot, ":")
		j.obsoleteLogEndID.Store(&oldestID)
	}
	return nil
}

// trimLogsUntil deletes the entries that each checkpoint has made obsolete, until isDone closes.
func (j *job) trimLogsUntil(ctx context.Context, session *pgx.Conn, isDone <-chan struct{}) error {
	for {
		select {
		case <-isDone:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(trimInterval):
		}
		endID := j.obsoleteLogEndID.Swap(nil)
		if endID == nil {
			continue
		}
		// The next checkpoint repeats a trim that has failed.
		err := j.trimLogs(ctx, session, *endID)
		if session.IsClosed() {
			return err
		}
		if err != nil {
			j.stager.Logger.Warn("the logs of a shadow landing are not trimmed yet", "proposal", j.request.Lease.ProposalID, "error", err)
		}
	}
}

// trimLogs deletes the entries of the transactions before endID, and makes their space reusable.
func (j *job) trimLogs(ctx context.Context, session *pgx.Conn, endID string) error {
	for deletedCount := maxTrimmedEntries; deletedCount >= maxTrimmedEntries; {
		startedAt := time.Now()
		err := session.QueryRow(ctx, `SELECT pgland_shadow.trim_logs($1, $2::text::xid8, $3)`, j.id, endID, maxTrimmedEntries).Scan(&deletedCount)
		if err == nil {
			err = clock.Sleep(ctx, time.Since(startedAt))
		}
		if err != nil {
			return err
		}
	}
	var tableNames string
	err := session.QueryRow(ctx, `SELECT string_agg(name::text, ', ') FROM pgland_shadow.list_trimmed_tables($1) name`, j.id).Scan(&tableNames)
	if err != nil {
		return err
	}
	// A truncation would block customers' inserts.
	_, err = session.Exec(ctx, `VACUUM (PARALLEL 0, TRUNCATE off, INDEX_CLEANUP on, SKIP_DATABASE_STATS) `+tableNames)
	return err
}
