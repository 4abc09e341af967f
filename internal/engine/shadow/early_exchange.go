package shadow

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/engine/execution"
)

// Exchanging the files of 100 partitions and their indexes takes half of a fence. A swap of many leaves therefore
// exchanges them first, which no other session sees until its commit. Its own session can then read
// neither the tables nor the copies, so one worker runs the last round while the fence waits for its locks.
//
// Invariants:
//
//  1. After the exchange, the landing's session reads only the job's other tables and the catalog.
//  2. Under its locks, it requires that the last round has seen every entry of every log. A hot row's entry is
//     never seen, and a slow transaction can outlast the round, so an ordinary fence follows such a failure.
//  3. The exchange locks the live relations' rows in pg_class, so no TRUNCATE or REINDEX commits before the fence.

// maxEarlyExchanges is the number of consecutive fences that exchange early. Only an ordinary fence can divide its last round.
const maxEarlyExchanges = 5

// chooseExchange sets s.hasExchangedEarly for the next fence.
func (s *swap) chooseExchange() {
	s.hasExchangedEarly = s.canExchangeEarly() && s.earlyExchangeCount < maxEarlyExchanges
	s.earlyExchangeCount++
	if !s.hasExchangedEarly {
		s.earlyExchangeCount = 0
	}
}

// canExchangeEarly is false if the fence must execute more than the last repair, which invariant 1 forbids.
func (j *job) canExchangeEarly() bool {
	return len(j.listSwappedOIDs()) >= j.limits.minEarlyExchangeLeaves && !j.mirror.isNeeded && len(j.fenced) == 0 && !j.writesInPlace
}

// exchangeEarly ends the preparation of a fence. It also has the worker plan the statements that other rounds do not use.
func (s *swap) exchangeEarly(ctx context.Context, transaction *execution.Transaction) error {
	warming := s.beginBatch()
	warming.queueLoggedKeys(futureSnapshot)
	warming.Queue(`ROLLBACK`)
	err := warming.send(ctx, s.workers[0])
	if err != nil {
		return err
	}
	batch := &pgx.Batch{}
	s.queueMarkerRemoval(batch, false)
	batch.Queue(`SELECT pgland_shadow.exchange_files_early($1, $2)`, s.id, s.secret)
	return transaction.Send(ctx, batch)
}

// lockAfterExchange returns once the fence has the tables' locks or has failed, and the last round has ended.
func (s *swap) lockAfterExchange(ctx context.Context, batch *pgx.Batch, sendBatch func() error) error {
	reservation := s.beginUnverifiedBatch()
	reservation.Queue(s.formatWorkerLock())
	err := reservation.send(ctx, s.workers[0])
	if isConflict(err) {
		return newLockContention("another transaction has requested an exclusive lock on a table to swap")
	}
	if err != nil {
		return err
	}
	s.queueTableLocks(batch, swapLockMode, true)
	s.queueEmptyLeafCheck(batch)
	var round panics.Group
	round.Go(func() error { return s.runWholeRound(ctx, s.workers[0]) })
	return cmp.Or(sendBatch(), round.Wait())
}

// runWholeRound repairs every unit in the transaction that worker has begun, and ends it. queueCompletenessCheck finds what it leaves.
func (s *swap) runWholeRound(ctx context.Context, worker *execution.Session) error {
	defer worker.Rollback(ctx)
	_, err := s.waitForWriters(ctx)
	if err != nil {
		return err
	}
	var ownSnapshot string
	batch := s.beginUnverifiedBatch()
	batch.areMarksLocked = true
	batch.queueEntry()
	batch.Queue(selectSnapshotsSQL).QueryRow(func(row pgx.Row) error { return row.Scan(nil, &ownSnapshot) })
	batch.queueWorkerRepair(func() {
		batch.queueLoggedKeys(s.repairedSnapshot)
		batch.queueRepair()
	})
	err = batch.commit(ctx, worker)
	if err == nil {
		s.repairedSnapshot = ownSnapshot
	}
	if isConflict(err) {
		return nil
	}
	return err
}

// queueCompletenessCheck fails the fence if a log has an entry that snapshot does not see.
func (s *swap) queueCompletenessCheck(batch *stagingBatch, snapshot string) {
	logNames := []string{fmt.Sprintf("pgland_shadow.deferred_%d", s.id)}
	for _, oid := range slices.Sorted(maps.Keys(s.listLogs())) {
		logNames = append(logNames, getObjectName("log", s.id, oid))
	}
	for _, u := range s.units {
		for _, derived := range u.listDerivedTables() {
			logNames = append(logNames, derived.getChangesName(workspace{jobID: s.id}))
		}
	}
	var conditions []string
	for _, name := range logNames {
		conditions = append(conditions, `EXISTS `+selectUnseen(name, "true"))
	}
	batch.Queue(allowScansSQL, "off")
	batch.Queue(`SELECT `+strings.Join(conditions, " OR "), snapshot).QueryRow(func(row pgx.Row) error {
		var hasUnseenEntry bool
		err := row.Scan(&hasUnseenEntry)
		if err == nil && hasUnseenEntry {
			s.earlyExchangeCount = maxEarlyExchanges
			return newLockContention("a customer wrote a row after the last round")
		}
		return err
	})
}
