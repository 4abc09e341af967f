package shadow

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// longHolderAge is the age from which a lock holder is not expected to end soon.
	longHolderAge = 50 * time.Millisecond
	// longStandbyHolderAge is that age on a standby, where no write waits.
	longStandbyHolderAge = 500 * time.Millisecond
	snapshotPollGap      = 2 * time.Millisecond
	flushLogSQL          = `SELECT pg_logical_emit_message(false, 'pgland.probe', '', true)::text`
)

// isBarrierPassed reports whether every snapshot sees the rows of a job's barrier
// table. Vacuum marks a page all-visible only then, counting the snapshots that
// standbys report. A standby replays that mark only once its own older snapshots
// have ended or were cancelled, so it holds for whatever follows in the log.
func isBarrierPassed(ctx context.Context, control *pgx.Conn, jobID int64) (isPassed bool, err error) {
	barrier := fmt.Sprintf("pgland_shadow.barrier_%d", jobID)
	if _, err := control.Exec(ctx, `VACUUM (SKIP_DATABASE_STATS) `+barrier); err != nil {
		return false, err
	}
	err = control.QueryRow(ctx, `SELECT relpages > 0 AND relallvisible = relpages FROM pg_class WHERE oid = $1::text::regclass`, barrier).Scan(&isPassed)
	return isPassed, err
}

// findLongHolderSQL describes a transaction older than $2 that holds one of the tables $1. Readers count if $3 is true.
const findLongHolderSQL = `
	SELECT coalesce((
	  SELECT format('process %s (user %s, application "%s") has held a lock on %s since %s',
	                a.pid, a.usename, a.application_name, l.relation::regclass, date_trunc('second', a.xact_start))
	  FROM pg_stat_activity a JOIN pg_locks l USING (pid)
	  WHERE EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND xact_start < now() - $2::interval)
	    AND a.datname = current_database() AND a.xact_start < now() - $2::interval AND l.relation = ANY ($1)
	    AND ($3 OR l.mode NOT IN ('AccessShareLock', 'RowShareLock')) AND l.mode <> 'SIReadLock'
	    AND (a.backend_type <> 'autovacuum worker' OR a.query LIKE '%wraparound%') LIMIT 1), '')`

// findLongHolder describes a session for which a lock on the tables would wait in vain.
func findLongHolder(ctx context.Context, control *pgx.Conn, blocksReaders bool, tableOIDs ...uint32) (holder string, err error) {
	err = control.QueryRow(ctx, findLongHolderSQL, tableOIDs, longHolderAge, blocksReaders).Scan(&holder)
	return holder, err
}

// waitUntilSwappable returns once a moment has shown that staging need not be in vain.
func (j *job) waitUntilSwappable(ctx context.Context) error {
	return j.waitForBlockers(ctx, longHolderAge/2, quickLockTimeout, func() (string, error) {
		blocker, err := j.snapshotGuard.nodes.findBlocker(ctx, 0)
		if err != nil || blocker != "" {
			return blocker, err
		}
		blocker, err = findLongHolder(ctx, j.control, true, j.listSwappedOIDs()...)
		return cmp.Or(blocker, j.snapshotGuard.findStandbyHolder(ctx)), err
	})
}

// describeOldSnapshot names what most probably keeps the barrier from passing.
func describeOldSnapshot(ctx context.Context, control *pgx.Conn) (description string, err error) {
	err = control.QueryRow(ctx, `
		SELECT coalesce((
		  SELECT format('process %s (user %s, application "%s") has an old snapshot or transaction from %s', pid, usename, application_name, date_trunc('second', xact_start))
		  FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend' AND xact_start < now() - $1::interval
		    AND (backend_xmin IS NOT NULL OR backend_xid IS NOT NULL) ORDER BY xact_start LIMIT 1),
		  'a transaction, a prepared transaction or a standby''s feedback holds an old snapshot')`, longHolderAge).Scan(&description)
	return description, err
}

// findSwapBlocker repairs, and then describes what a fence would have to wait for:
// a snapshot that does not see the barrier's last row, or a lock holder.
func (j *job) findSwapBlocker(ctx context.Context) (blocker string, err error) {
	if err := j.catchUp(ctx); err != nil {
		return "", err
	}
	if !j.hasPassedBarrier {
		// Vacuum trusts only a commit that has been flushed.
		if _, err := j.control.Exec(ctx, flushLogSQL); err != nil {
			return "", err
		}
		if j.hasPassedBarrier, err = isBarrierPassed(ctx, j.control, j.id); err != nil {
			return "", err
		} else if !j.hasPassedBarrier {
			return describeOldSnapshot(ctx, j.control)
		}
	}
	if blocker, err = findLongHolder(ctx, j.control, true, j.listSwappedOIDs()...); err != nil || blocker != "" {
		return blocker, err
	}
	return j.snapshotGuard.findBlocker(ctx)
}

// waitForSnapshots returns when no snapshot is older than this call, so that the
// mirror will not run for long. It repairs meanwhile.
func (j *job) waitForSnapshots(ctx context.Context) error {
	if _, err := j.control.Exec(ctx, fmt.Sprintf(`INSERT INTO pgland_shadow.barrier_%d DEFAULT VALUES`, j.id)); err != nil {
		return err
	}
	err := j.snapshotGuard.chooseStrictness(ctx)
	if err != nil {
		return err
	}
	j.hasPassedBarrier = false
	startedAt := time.Now()
	defer func() { j.snapshotWait = time.Since(startedAt) }()
	return j.waitForBlockers(ctx, snapshotPollGap, quickSnapshotTimeout, func() (string, error) { return j.findSwapBlocker(ctx) })
}
