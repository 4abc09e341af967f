package shadow

import (
	"cmp"
	"context"
	"errors"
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
// bounds the customers' wait, however slow a worker is.

const (
	// A locking round first waits for up to maxDrainWait for the transactions that are writing the tables.
	maxDrainWait = 9 * time.Millisecond
	// A fence has a fair chance without a locking round if its keys take at most maxFencedKeyTime.
	maxFencedKeyTime = 12 * time.Millisecond
	// maxPartDuration is below the lock_timeout of pgland_shadow.lock_tables, which applies even if no customer waits.
	maxPartDuration = 18 * time.Millisecond
	// isDrainedSQL is true if the process $2 waits for a table, and no other writes one of the tables $1.
	isDrainedSQL = `SELECT bool_or(pid = $2 AND NOT granted) AND NOT bool_or(pid <> $2 AND relation = ANY ($1) AND mode = 'RowExclusiveLock' AND granted)
		FROM pg_locks WHERE locktype = 'relation'`
)

// roundTimes predicts whether a locking round shortens the fence.
type roundTimes struct {
	// parts has the duration of each part of the last round. It is empty unless that was a divided one.
	parts []time.Duration
	// empty is the shortest measured repair of no key, or 0.
	empty time.Duration
}

// favorsLockingRound is true if one session would need too long for the keys of all parts, and the slowest part did not.
func (t roundTimes) favorsLockingRound() bool {
	var keyTime time.Duration
	var longest time.Duration
	for _, duration := range t.parts {
		keyTime += duration - t.empty
		longest = max(longest, duration)
	}
	return keyTime > max(longest, maxFencedKeyTime) && longest < maxPartDuration
}

// needsLockingRound follows catchUp. Under a mirror, customers' transactions lock the copies.
func (j *job) needsLockingRound() bool {
	return !j.mirror.isNeeded && (j.limits.forcesLockingRound || j.roundTimes.favorsLockingRound())
}

// prepareDividedRounds resets the workspaces and updates j.roundTimes.empty, if the last round was divided.
func (j *job) prepareDividedRounds(ctx context.Context) error {
	if len(j.roundTimes.parts) == 0 || j.mirror.isNeeded {
		return nil
	}
	err := j.resetWorkspaces(ctx)
	// The first repair makes the plans.
	for range 2 {
		if err == nil {
			err = j.measureEmptyRepair(ctx)
		}
	}
	return err
}

func (j *job) measureEmptyRepair(ctx context.Context) error {
	batch := j.beginBatch()
	batch.queueWorkerRepair(batch.queueRepair)
	startedAt := time.Now()
	err := batch.commit(ctx, j.workers[0])
	elapsed := time.Since(startedAt)
	j.roundTimes.empty = min(cmp.Or(j.roundTimes.empty, elapsed), elapsed)
	return err
}

// lockDuringRound returns once the fence has the tables' locks or has failed, and the round has ended.
func (s *swap) lockDuringRound(ctx context.Context, batch *pgx.Batch, sendBatch func() error) error {
	// The start of a fence can wait.
	err := sendBatch()
	if err != nil {
		return err
	}
	workers := s.reserveWorkers(ctx)
	s.queueTableLocks(batch, swapLockMode, len(workers) > 0)
	var round panics.Group
	if len(workers) > 0 {
		round.Go(func() error { return s.runLockingRound(ctx, workers) })
	}
	return cmp.Or(sendBatch(), round.Wait())
}

// reserveWorkers returns the workers of a locking round, which hold the tables. It returns none if one could not lock them.
func (j *job) reserveWorkers(ctx context.Context) []*execution.Session {
	var names []string
	for _, t := range j.listLockedTables() {
		names = append(names, "ONLY "+t.QualifiedName)
	}
	sql := beginStagingSQL + `; LOCK TABLE ` + strings.Join(names, ", ") + ` IN ACCESS SHARE MODE NOWAIT`
	workers := j.workers[:max(len(j.roundTimes.parts), min(len(j.workers), 2))]
	var group panics.Group
	for _, worker := range workers {
		group.Go(func() error {
			_, err := worker.GetConnection().Exec(ctx, sql)
			return err
		})
	}
	if group.Wait() != nil {
		rollBackAll(ctx, workers)
		return nil
	}
	return workers
}

func rollBackAll(ctx context.Context, workers []*execution.Session) {
	for _, worker := range workers {
		worker.Rollback(ctx)
	}
}

// runLockingRound ends the transactions of workers, a result of reserveWorkers. The fence repairs whatever it leaves.
func (s *swap) runLockingRound(ctx context.Context, workers []*execution.Session) error {
	defer rollBackAll(ctx, workers)
	err := s.waitForWriters(ctx)
	if err != nil {
		return err
	}
	current, err := s.beginRound(ctx, unlimitedEndID)
	if err != nil || current.keyCount > s.limits.maxDividedKeys {
		return err
	}
	hotVersions := map[*script]*string{}
	current.listing.queueHotVersions(hotVersions)
	err = s.repairInParts(ctx, current, workers)
	if err == nil {
		s.hotVersions = hotVersions
	}
	if errors.Is(err, errPartFailed) {
		return nil
	}
	return err
}

func (s *swap) waitForWriters(ctx context.Context) (err error) {
	deadline := time.Now().Add(maxDrainWait)
	// A sleep would take longer than the query.
	for isDrained := false; !isDrained && err == nil && time.Now().Before(deadline); {
		err = s.control.QueryRow(ctx, isDrainedSQL, s.listSwappedOIDs(), s.backendPID).Scan(&isDrained)
	}
	return err
}
