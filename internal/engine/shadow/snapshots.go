package shadow

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/cluster/install"
)

const (
	// longHolderAge is the age from which a lock holder is not expected to end soon.
	longHolderAge = 50 * time.Millisecond
	// longStandbyHolderAge is that age on a standby, where no write waits. See also remote_apply.go.
	longStandbyHolderAge = 500 * time.Millisecond
	// A job that waits before its staging keeps its sessions for as long as the landing has waited before, within these limits.
	minBlockedTimeSlice = 3 * time.Second
	maxBlockedTimeSlice = 20 * time.Second
	// maxPredicateLockCount bounds the time for which the fence reads pg_locks under its exclusive locks.
	maxPredicateLockCount = 15000
	snapshotPollGap       = 2 * time.Millisecond
	flushLogSQL           = `SELECT pg_logical_emit_message(false, 'pgland.probe', '', true)::text`
)

// findLongHolderSQL describes a transaction older than $2 that holds one of the tables $1.
// Running statements of the roles $3 do not count, unless they are superusers. Neither does the process $4.
const findLongHolderSQL = `
	SELECT coalesce((
	  SELECT format('process %s (user %s, application "%s") has held a lock on %s since %s',
	                a.pid, a.usename, a.application_name, l.relation::regclass, date_trunc('second', a.xact_start))
	  FROM pg_stat_activity a JOIN pg_locks l USING (pid)
	  WHERE EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND xact_start < now() - $2::interval)
	    AND a.datname = current_database() AND a.xact_start < now() - $2::interval AND l.relation = ANY ($1)
	    AND l.mode <> 'SIReadLock' AND a.pid <> $4
	    AND (a.state = 'active' AND a.usename IN (SELECT rolname FROM pg_roles WHERE rolname = ANY ($3) AND NOT rolsuper)) IS NOT TRUE
	    AND (a.backend_type <> 'autovacuum worker' OR a.query LIKE '%wraparound%') LIMIT 1), '')`

// findPredicateLockHolderSQL describes a transaction older than $2 that holds only predicate locks on rows or pages of the tables $1.
// Such a transaction can also retain more than $3 predicate locks on any tables.
const findPredicateLockHolderSQL = `
	SELECT coalesce((SELECT coalesce(pgland_shadow.find_predicate_lock_holder($1, $2), (
	    SELECT format('%s predicate locks exist, and a swap can examine %s in time', count(*), $3::bigint) FROM pg_locks WHERE mode = 'SIReadLock' HAVING count(*) > $3))
	  WHERE EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND xact_start < now() - $2::interval)
	     OR EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database() AND prepared < now() - $2::interval)), '')`

// ErrSessionsReleased is the result of [Landing.Prepare] if the landing has closed its sessions for another's sake. Its next call opens new ones.
var ErrSessionsReleased = errors.New("the landing has released its sessions while it waits for a transaction")

// waitUntilSwappable returns once a moment has shown that staging need not be in vain. A job that has
// staged nothing returns ErrSessionsReleased after a time slice, if another landing needs its sessions.
func (j *job) waitUntilSwappable(ctx context.Context) error {
	earlierDuration := *j.blockedDuration
	*j.blockedDuration = 0
	startedAt := time.Now()
	timeSlice := min(max(earlierDuration, minBlockedTimeSlice), maxBlockedTimeSlice)
	return j.continueWait(ctx, earlierDuration, longHolderAge/2, quickLockTimeout, func() (string, error) {
		blocker, err := j.findNodeBlocker(ctx)
		mayRelease := j.areSessionsNeeded != nil && !j.progress.isAdopted() && time.Since(startedAt) > timeSlice
		if err == nil && blocker != "" && mayRelease && j.areSessionsNeeded() {
			*j.blockedDuration = earlierDuration + time.Since(startedAt)
			return "", ErrSessionsReleased
		}
		return blocker, err
	})
}

// findLongHolder describes a long holder of a locked table on the primary, other than the process ignoredPID.
func (j *job) findLongHolder(ctx context.Context, ignoredPID uint32) (holder string, err error) {
	err = j.control.QueryRow(ctx, findLongHolderSQL, j.listLockedOIDs(), longHolderAge, j.stager.Config.CancelledRoles, ignoredPID).Scan(&holder)
	return holder, err
}

// findNodeBlocker describes a node that does not answer, or a long holder of a swapped table on any node.
func (j *job) findNodeBlocker(ctx context.Context) (string, error) {
	blocker, err := j.findLongHolder(ctx, 0)
	if err == nil && blocker == "" {
		err = j.control.QueryRow(ctx, findPredicateLockHolderSQL, j.listSwappedOIDs(), longHolderAge, maxPredicateLockCount).Scan(&blocker)
	}
	if err != nil || blocker != "" {
		return blocker, err
	}
	blocker, err = j.nodes.findBlocker(ctx, j.control)
	return cmp.Or(blocker, j.findRecentStandbyHolder(ctx), j.findStandbyHolder(ctx)), err
}

// describeOldSnapshot names what most probably keeps the barrier from passing.
func describeOldSnapshot(ctx context.Context, control *pgx.Conn) (description string, err error) {
	err = control.QueryRow(ctx, `
		SELECT coalesce((
		  SELECT format('process %s (user %s, application "%s") has an old snapshot or transaction from %s', pid, usename, application_name, date_trunc('second', xact_start))
		  FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend' AND xact_start < now() - $1::interval
		    AND (backend_xmin IS NOT NULL OR backend_xid IS NOT NULL) ORDER BY xact_start LIMIT 1),
		  (SELECT format('the standby of replication slot %s is not streaming, and has reported an old snapshot', slot_name)
		   FROM pg_replication_slots WHERE xmin IS NOT NULL AND NOT active LIMIT 1),
		  'a transaction, a prepared transaction or a standby''s feedback holds an old snapshot')`, longHolderAge).Scan(&description)
	return description, err
}

// findSwapBlocker calls repair, and then describes what a fence would have to wait for:
// a snapshot that does not see the barrier's last row, or a lock holder.
func (j *job) findSwapBlocker(ctx context.Context, repair func(context.Context) error) (blocker string, err error) {
	if err := repair(ctx); err != nil {
		return "", err
	}
	if err := j.addMarkers(ctx); err != nil {
		return "", err
	}
	if !j.hasPassedBarrier {
		// Vacuum trusts only a commit that has been flushed.
		if _, err := j.control.Exec(ctx, flushLogSQL); err != nil {
			return "", err
		}
		blocker, err = j.findBarrierDelay(ctx)
		if err != nil || blocker != "" {
			return blocker, err
		}
		if j.hasPassedBarrier, err = install.IsBarrierPassed(ctx, j.control, j.id); err != nil {
			return "", err
		} else if !j.hasPassedBarrier {
			return describeOldSnapshot(ctx, j.control)
		}
	}
	if j.mirror.isRunning() {
		blocker, err = j.describeEarlierStatement(ctx)
		if err != nil || blocker != "" {
			return blocker, err
		}
	}
	blocker, err = j.findNodeBlocker(ctx)
	if err != nil || blocker != "" {
		return blocker, err
	}
	return j.startReplayGates(ctx), nil
}

// errPaused ends a wait whose timeout must not run during a pause.
var errPaused = errors.New("the proposal is paused")

// waitForSnapshots returns when a fence has a chance. It repairs meanwhile.
func (j *job) waitForSnapshots(ctx context.Context) error {
	startedAt := time.Now()
	if !j.progress.isLongCopy {
		defer j.setStallPolicy(stallPolicyReturn)()
	}
	defer func() { j.snapshotWait = max(j.snapshotWait, time.Since(startedAt)) }()
	return j.waitForBlockers(ctx, snapshotPollGap, quickSnapshotTimeout, func() (string, error) {
		pause, err := j.findPause(ctx)
		if err != nil || pause != "" {
			return "", cmp.Or(err, errPaused)
		}
		return j.findSwapBlocker(ctx, j.limitBacklog)
	})
}
