package shadow

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/engine/execution"
)

// The landing's session repairs alone what customers wrote during the last round. If that is too much, a
// locking round precedes it. The workers lock the tables in ACCESS SHARE mode, so the swap's request for an
// exclusive lock waits for them, and new transactions of customers wait behind that request. The workers
// then run a divided round, and their commits grant the lock.
//
// It is an ordinary round, which is valid whether or not the fence commits. The fence's lock_timeout
// bounds the customers' wait, however slow a worker is. If the writers end too late, the fence is cancelled at once.

const (
	// A locking round first waits for the transactions that are writing the tables. That and the round
	// should take maxLockingDuration, about the lock_timeout of pgland_shadow.lock_tables. The wait lies within the next two limits.
	maxLockingDuration = 24 * time.Millisecond
	minDrainTimeout    = 7 * time.Millisecond
	maxDrainTimeout    = 12 * time.Millisecond
	// cancelRequestsSQL ends the lock requests of the processes $1.
	cancelRequestsSQL = `SELECT pg_cancel_backend(pid) FROM unnest($1::integer[]) pid`
	// A fence has a fair chance without a locking round if one session repairs the keys of a round in maxFencedRepair.
	maxFencedRepair = 12 * time.Millisecond
	// maxPartDuration is below the lock_timeout of pgland_shadow.lock_tables, which applies even if no customer waits.
	maxPartDuration = 18 * time.Millisecond
	// maxForcedRoundFailures lets a test that forces locking rounds land on a machine that is too slow for them.
	maxForcedRoundFailures = 12
	// listWritersSQL returns the IDs of the transactions that write or lock rows of the tables $1, apart from that of
	// the process $2. Its first column is true if that process waits for a table, and each of those transactions has an ID.
	listWritersSQL = `SELECT (bool_or(is_queued AND pid = $2) AND bool_and(NOT is_writer OR transaction_id IS NOT NULL)) IS TRUE,
		  array_agg(transaction_id) FILTER (WHERE is_writer)
		FROM (SELECT pid, bool_or(NOT granted AND locktype = 'relation') AS is_queued,
		    bool_or(granted AND mode IN ('RowShareLock', 'RowExclusiveLock') AND relation = ANY ($1) AND pid <> $2) IS TRUE AS is_writer,
		    min(transactionid::text::bigint) FILTER (WHERE granted) AS transaction_id
		  FROM pg_locks WHERE locktype = 'transactionid' OR relation = ANY ($1) GROUP BY pid) sessions`
	// isAnyOpenSQL is true if one of the transactions $1 has not ended. Reading the lock table again would delay their commits.
	isAnyOpenSQL = `SELECT EXISTS (SELECT FROM pg_current_snapshot() taken, unnest($1::bigint[]::text[]::xid[]) id
		WHERE age(id) <= age(pg_snapshot_xmax(taken)::xid) OR id IN (SELECT pg_snapshot_xip(taken)::xid))`
)

// roundTimes predicts whether a locking round shortens the fence.
type roundTimes struct {
	// parts has the duration of each part of the last round. It is empty unless that was a divided one.
	parts []time.Duration
	// lastDuration is that of the last call of timeRound.
	lastDuration time.Duration
	// warmWorkerCount is the greatest number of parts since the workspaces were reset, which discards the workers' plans.
	warmWorkerCount int
	// undividedDuration and isTooSlowUndivided are the results of timeUndividedRound.
	undividedDuration  time.Duration
	isTooSlowUndivided bool
	// failedRoundCount counts the fences that have failed during a locking round.
	failedRoundCount int
	// isTuned is true once tunePartSize has run.
	isTuned bool
}

// needsLockingRound follows catchUp. Under a mirror, customers' transactions lock the copies.
func (j *job) needsLockingRound() bool {
	times := j.roundTimes
	isFaster := times.isTooSlowUndivided && len(times.parts) > 0 && slices.Max(times.parts) < max(maxPartDuration, times.undividedDuration)
	return !j.mirror.isNeeded && (j.limits.forcesLockingRound || isFaster)
}

// prepareDividedRounds precedes a fence's transaction. If the last round was divided, it resets
// the workspaces, and prepares a locking round if one session is too slow.
func (j *job) prepareDividedRounds(ctx context.Context) error {
	if (len(j.roundTimes.parts) == 0 && !j.limits.forcesLockingRound) || j.mirror.isNeeded {
		return nil
	}
	j.roundTimes.warmWorkerCount = 0
	err := j.resetWorkspaces(ctx)
	if err == nil {
		err = j.catchUp(ctx)
	}
	if err == nil {
		err = j.timeUndividedRound(ctx)
	}
	if err != nil || !j.roundTimes.isTooSlowUndivided {
		return err
	}
	// This prepares the statements of waitForWriters.
	batch := &pgx.Batch{}
	batch.Queue(listWritersSQL, nil, nil)
	batch.Queue(isAnyOpenSQL, nil)
	batch.Queue(cancelRequestsSQL, nil)
	return cmp.Or(j.control.SendBatch(ctx, batch).Close(), j.tunePartSize(ctx))
}

// timeUndividedRound follows catchUp. It times one session's repair of as many keys as the fence would get.
func (j *job) timeUndividedRound(ctx context.Context) error {
	current, err := j.beginRound(ctx, unlimitedEndID)
	if err != nil {
		return err
	}
	defer j.workers[0].Rollback(ctx)
	j.roundTimes.isTooSlowUndivided = true
	if current.keyCount > j.limits.maxRoundKeys {
		return nil
	}
	startedAt := time.Now()
	err = j.repairUndivided(ctx, current)
	j.roundTimes.undividedDuration = time.Since(startedAt)
	j.roundTimes.isTooSlowUndivided = j.roundTimes.undividedDuration > maxFencedRepair || j.limits.forcesLockingRound
	if isConflict(err) {
		return nil
	}
	return err
}

// lockDuringRound returns once the fence has the tables' locks or has failed, and the round has ended.
func (s *swap) lockDuringRound(ctx context.Context, batch *pgx.Batch, sendBatch func() error) error {
	workers := s.reserveWorkers(ctx)
	s.queueTableLocks(batch, swapLockMode, len(workers) > 0)
	var round panics.Group
	if len(workers) > 0 {
		round.Go(func() error { return s.runLockingRound(ctx, workers) })
	}
	err := cmp.Or(sendBatch(), round.Wait())
	if err != nil {
		s.roundTimes.failedRoundCount++
		s.limits.forcesLockingRound = s.limits.forcesLockingRound && s.roundTimes.failedRoundCount < maxForcedRoundFailures
	}
	return err
}

// reserveWorkers returns the workers of a locking round, which hold the tables. It returns none if one could not lock them.
func (j *job) reserveWorkers(ctx context.Context) []*execution.Session {
	if j.clearWorkspaces(ctx) != nil {
		return nil
	}
	workers := j.workers
	if !j.limits.forcesLockingRound && j.roundTimes.warmWorkerCount > 0 {
		workers = workers[:min(j.roundTimes.warmWorkerCount, len(workers))]
	}
	var group panics.Group
	for _, worker := range workers {
		group.Go(func() error {
			batch := j.beginUnverifiedBatch()
			batch.Queue(j.formatWorkerLock())
			return batch.send(ctx, worker)
		})
	}
	if group.Wait() != nil {
		rollBackAll(ctx, workers)
		return nil
	}
	return workers
}

// formatWorkerLock returns the statement with which a worker makes the fence wait for its round.
func (j *job) formatWorkerLock() string {
	var names []string
	for _, t := range j.listLockedTables() {
		names = append(names, "ONLY "+t.QualifiedName)
	}
	return `LOCK TABLE ` + strings.Join(names, ", ") + ` IN ACCESS SHARE MODE NOWAIT`
}

func rollBackAll(ctx context.Context, workers []*execution.Session) {
	for _, worker := range workers {
		worker.Rollback(ctx)
	}
}

// runLockingRound ends the transactions of workers, a result of reserveWorkers. The fence repairs whatever it leaves.
func (s *swap) runLockingRound(ctx context.Context, workers []*execution.Session) error {
	defer rollBackAll(ctx, workers)
	isDrained, err := s.waitForWriters(ctx)
	if err != nil {
		return err
	}
	// Such a fence would most probably fail, after customers have waited three times as long.
	if !isDrained && !s.limits.ignoresWriters {
		_, err = s.control.Exec(ctx, cancelRequestsSQL, append(s.lockQueue.ListPIDs(), s.backendPID))
		return err
	}
	listing := s.beginUnverifiedBatch()
	listing.queueEntry()
	current, err := s.listRound(ctx, listing, unlimitedEndID)
	if err != nil || current.keyCount > s.limits.maxDividedKeys {
		return err
	}
	hotVersions := map[*script]*string{}
	listing.queueHotVersions(hotVersions)
	// The parts usually change the inputs of such a unit again, so only the fence evaluates it.
	for unit, keys := range current.keys {
		if unit.hasOneKey() && len(unit.inputs) > 0 && len(keys) > 0 {
			listing.Queue(unit.deferKeys, keys)
			delete(current.keys, unit)
		}
	}
	s.keptWorkspaces.hasRows = true
	err = s.repairInParts(ctx, current, workers)
	if err == nil {
		s.hotVersions = hotVersions
	}
	if errors.Is(err, errPartFailed) {
		return nil
	}
	return err
}

// waitForWriters returns true once the fence has queued, and the writers that it found there have ended. It returns false at its timeout.
func (s *swap) waitForWriters(ctx context.Context) (isDrained bool, err error) {
	deadline := time.Now().Add(min(max(maxLockingDuration-s.roundTimes.lastDuration, minDrainTimeout), maxDrainTimeout))
	var transactionIDs []*int64
	isComplete := false
	// A sleep would take longer than either query.
	for !isComplete && err == nil && time.Now().Before(deadline) {
		err = s.control.QueryRow(ctx, listWritersSQL, s.listLockedOIDs(), s.backendPID).Scan(&isComplete, &transactionIDs)
	}
	isAnyOpen := len(transactionIDs) > 0
	for isComplete && isAnyOpen && err == nil && time.Now().Before(deadline) {
		err = s.control.QueryRow(ctx, isAnyOpenSQL, transactionIDs).Scan(&isAnyOpen)
	}
	return isComplete && !isAnyOpen, err
}
