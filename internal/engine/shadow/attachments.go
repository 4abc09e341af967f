package shadow

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
)

const minHotRowInterval = 15 * time.Millisecond

// earlierWriters are the transactions that can still use the triggers which tableOIDs had before
// a commit. A transaction reloads a table's triggers when it first locks it for writing, so
// pgland changes them without blocking anyone, and then waits for these.
type earlierWriters struct {
	tableOIDs []uint32
	// includesCreators adds the transactions that may have copied a guard with CREATE TABLE ... LIKE.
	includesCreators bool
	// transactionIDs are virtual ones. The first describeWriter sets them.
	transactionIDs []string
}

// describeWriter describes one of the transactions, or returns "" once all have ended.
// The first call must follow the commit.
func (w *earlierWriters) describeWriter(ctx context.Context, control *pgx.Conn) (description string, err error) {
	err = control.QueryRow(ctx, `
		SELECT coalesce(array_agg(DISTINCT virtualtransaction), '{}'), coalesce(min(format(
		  'process %s (user %s, application "%s") has been writing %s since %s', pid, usename, application_name, relation::regclass, date_trunc('second', xact_start))), '')
		FROM pg_locks LEFT JOIN pg_stat_activity USING (pid)
		WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND relation = ANY ($1)
		  AND (mode = 'RowExclusiveLock' OR $3 AND virtualtransaction IN (SELECT virtualtransaction FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'))
		  AND ($2::text[] IS NULL OR virtualtransaction = ANY ($2) OR pid IS NULL)`, w.tableOIDs, w.transactionIDs, w.includesCreators).Scan(&w.transactionIDs, &description)
	return description, err
}

// queueLogFunctions creates or replaces the trigger functions of the log of rootOID.
func (j *job) queueLogFunctions(batch *pgx.Batch, rootOID uint32, log *changeLog) {
	var mirroredKey []string
	if j.mirror.isNeeded {
		mirroredKey = j.program.Catalog.GetTable(rootOID).Key
	}
	for _, leaf := range log.leaves {
		batch.Queue(`SELECT pgland_shadow.create_log_function($1, $2::oid, $3, $4, $5, $6)`,
			j.id, leaf.OID, log.loggedColumns, log.watchedColumns, log.hasAllUpdates, mirroredKey)
	}
}

// addMirrorCalls makes the logs' triggers call the mirror whenever that is running.
func (j *job) addMirrorCalls(ctx context.Context) error {
	batch := &pgx.Batch{}
	for rootOID, log := range j.listLogs() {
		j.queueLogFunctions(batch, rootOID, log)
	}
	return j.control.SendBatch(ctx, batch).Close()
}

// exemptHotRows looks for rows that every repair includes anyway, and exempts their updates from
// logging. It does so at growing intervals until stop is called, which must precede enableMirror.
func (j *job) exemptHotRows(ctx context.Context) (stop func()) {
	polling, cancel := context.WithCancel(ctx)
	logs := j.listLogs()
	var task panics.WaitGroup
	task.Go(func() {
		for startedAt := time.Now(); clock.Sleep(polling, min(minHotRowInterval+time.Since(startedAt)/20, time.Second)) == nil; {
			for rootOID, log := range logs {
				if log.hasAllUpdates {
					_ = j.addHotRows(ctx, rootOID, log) // The rows then stay logged.
				}
			}
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}

func (j *job) addHotRows(ctx context.Context, rootOID uint32, log *changeLog) error {
	var hasAdded bool
	err := j.stager.Pool.QueryRow(ctx, `SELECT pgland_shadow.add_hot_rows($1, $2::oid)`, j.id, rootOID).Scan(&hasAdded)
	if err != nil || !hasAdded {
		return err
	}
	batch := &pgx.Batch{}
	j.queueLogFunctions(batch, rootOID, log)
	return j.stager.Pool.SendBatch(ctx, batch).Close()
}

// startLogs returns when every later commit that writes one of tableOIDs is logged.
func (j *job) startLogs(ctx context.Context, tableOIDs []uint32) error {
	err := j.waitForBlockers(ctx, lockRetryDelay, quickSnapshotTimeout, func() (string, error) {
		_, err := j.control.Exec(ctx, `SELECT pgland_shadow.attach_job($1)`, j.id)
		if isConflict(err) {
			return "a schema change holds one of the tables", nil
		}
		return "", err
	})
	if err != nil {
		return err
	}
	j.stopHotRowSearch = j.exemptHotRows(ctx)
	writers := earlierWriters{tableOIDs: tableOIDs}
	return j.waitForBlockers(ctx, snapshotPollGap, quickSnapshotTimeout, func() (string, error) { return writers.describeWriter(ctx, j.control) })
}
