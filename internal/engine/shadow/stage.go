package shadow

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/model"
)

const (
	// batchDuration is how long a staging transaction should take. While it is
	// open, old versions of a hot row cannot be pruned.
	batchDuration = 25 * time.Millisecond
	// Each step extends it, up to maxBatchDuration, so that its fixed cost stays a small share.
	stepDuration     = 5 * time.Millisecond
	maxBatchDuration = 75 * time.Millisecond
	// comparisonBatchDuration applies on a branch, which has no hot row, and whose commits truncate files slowly.
	comparisonBatchDuration = 400 * time.Millisecond
	// maxStartingWorkers limits the CPU time that cold sessions take from customers at once.
	maxStartingWorkers = 2
	maxBatchFailures   = 20
)

// keyRange has the keys above after, which is nil for the first range, up to through.
type keyRange struct {
	after   *string
	through *string
}

// rangeCursor hands out consecutive parts of the key ranges of one table. They end at the
// last key that existed when the log had started, so it does not chase inserts.
type rangeCursor struct {
	mutex  sync.Mutex
	ranges []keyRange
	// takenRanges are the parts of the current pass, which ends at endsAt unless that is zero.
	takenRanges []keyRange
	endsAt      time.Time
	// hasStagedRange is true once a worker has committed one of those parts.
	hasStagedRange atomic.Bool
}

func (c *rangeCursor) takeRange(ctx context.Context, connection *pgx.Conn, s *script, rowCount int) (after, through *string, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.ranges) == 0 || (len(c.takenRanges) > 0 && !c.endsAt.IsZero() && time.Now().After(c.endsAt)) {
		return nil, nil, nil
	}
	rest := c.ranges[0]
	batch := &pgx.Batch{}
	batch.Queue(allowScansSQL, "off")
	batch.Queue(selectVariant(s.findNextKey, rest.after), rest.after, rest.through, rowCount-1).Query(scanOptional(&through))
	err = connection.SendBatch(ctx, batch).Close()
	if err != nil {
		return nil, nil, err
	}
	c.ranges[0].after = through
	if through == nil || *through == *rest.through {
		c.ranges = c.ranges[1:]
	}
	through = cmp.Or(through, rest.through)
	c.takenRanges = append(c.takenRanges, keyRange{rest.after, through})
	return rest.after, through, nil
}

func selectVariant(variants [2]string, after *string) string {
	if after == nil {
		return variants[0]
	}
	return variants[1]
}

func scanOptional(value **string) func(pgx.Rows) error {
	return func(rows pgx.Rows) error {
		_, err := pgx.ForEachRow(rows, []any{value}, func() error { return nil })
		return err
	}
}

// pacer spaces the batches of the workers.
type pacer interface {
	// wait returns when a worker whose last batch had rowCount rows and took elapsed may start the next.
	wait(ctx context.Context, rowCount int, elapsed time.Duration) error
}

// stageRanges stages every key once, in parallel.
func (j *job) stageRanges(ctx context.Context, limiter pacer) error {
	for _, s := range j.scripts {
		if j.progress.isStaged[s.number] {
			continue
		}
		workers := j.workers
		if s.table == nil {
			workers = workers[:1]
		}
		err := j.stageUnit(ctx, s, workers, limiter)
		if err == nil && j.findings != nil {
			err = gatherDerivedRows(ctx, s.unit, workers)
		}
		if err != nil {
			return err
		}
		batch := j.beginBatch()
		batch.Queue(allowScansSQL, "on")
		batch.queueAll(s.completions)
		batch.queueProgress(progressUnit, s.number)
		err = batch.commit(ctx, workers[0])
		if err == nil && j.findings != nil {
			err = j.distributeDerivedRows(ctx, s.unit)
		}
		if err != nil {
			return err
		}
		// A comparison can stage the ranges twice.
		if j.findings == nil {
			j.progress.isStaged[s.number] = true
		}
	}
	if j.id != 0 {
		err := j.markLaterLeaves(ctx)
		if err != nil {
			return err
		}
	}
	// The plans were made for large batches.
	for _, worker := range j.workers {
		_, err := worker.GetConnection().Exec(ctx, `DISCARD PLANS`)
		if err != nil {
			return err
		}
	}
	return nil
}

func (j *job) stageUnit(ctx context.Context, s *script, workers []*execution.Session, limiter pacer) error {
	switch {
	case s.table == nil && len(j.progress.ranges[s.number]) == 0:
		return j.stageRange(ctx, workers[0], s, nil, nil)
	case s.table == nil || (j.findings != nil && len(s.steps) == 0 && !j.comparesOwnRows(s.table)):
		return nil
	}
	return j.stagePasses(ctx, s, func(cursor *rangeCursor) error {
		group, ctx := panics.NewGroup(ctx)
		for _, worker := range workers {
			group.Go(func() error { return j.runWorker(ctx, worker, s, cursor, limiter) })
		}
		return group.Wait()
	})
}

// openCursor returns a cursor for the keys of s that are not staged, up to the last one that exists now.
func (j *job) openCursor(ctx context.Context, s *script) (*rangeCursor, error) {
	cursor := &rangeCursor{}
	var lastKey *string
	batch := &pgx.Batch{}
	batch.Queue(allowScansSQL, "off")
	batch.Queue(s.findLastKey).Query(scanOptional(&lastKey))
	err := j.workers[0].GetConnection().SendBatch(ctx, batch).Close()
	if err == nil {
		cursor.ranges, err = j.listUnstagedRanges(ctx, s, lastKey)
	}
	return cursor, err
}

// adaptRowCount returns the size of the next batch, which should take duration. The last had rowCount rows and took elapsed.
func adaptRowCount(rowCount int, elapsed, duration time.Duration) int {
	return (rowCount + int(float64(rowCount)*float64(duration)/float64(elapsed))) / 2
}

func (j *job) runWorker(ctx context.Context, worker *execution.Session, s *script, cursor *rangeCursor, limiter pacer) error {
	duration := min(batchDuration+time.Duration(len(s.rangeSteps))*stepDuration, maxBatchDuration)
	if j.findings != nil {
		duration = comparisonBatchDuration
	}
	for rowCount, stagedCount, elapsed := j.limits.firstBatchRows, 0, time.Duration(0); ; {
		err := limiter.wait(ctx, stagedCount, elapsed)
		if err != nil {
			return err
		}
		after, through, err := cursor.takeRange(ctx, worker.GetConnection(), s, rowCount)
		if err != nil || through == nil {
			return err
		}
		startedAt := time.Now()
		err = j.stageRange(ctx, worker, s, after, through)
		if err != nil {
			return err
		}
		j.hasStagedRange.Store(true)
		failpoint.Inject("shadow_after_batch")
		stagedCount = rowCount
		elapsed = time.Since(startedAt)
		if j.id != 0 && !cursor.hasStagedRange.Swap(true) {
			err = j.markFirstRows(ctx, worker)
			if err != nil {
				return err
			}
		}
		rowCount = min(max(adaptRowCount(rowCount, elapsed, duration), j.limits.minBatchRows), j.limits.maxBatchRows)
	}
}

// stageRange stages the keys in a range of a table, or all keys of a unit without one.
func (j *job) stageRange(ctx context.Context, worker *execution.Session, s *script, after, through *string) error {
	return j.commitPart(ctx, worker, s, func(batch *stagingBatch) {
		batch.isRange = true
		batch.Queue(allowHashingSQL)
		batch.queueFill(s, selectVariant(s.fillRange, after), after, through)
		batch.queueSteps(s, s.rangeSteps)
		batch.queueStores(s)
		batch.queueProgress(progressRange, s.number, after, through)
	}, func(batch *stagingBatch) bool {
		if s.table != nil {
			batch.Queue(selectVariant(s.deferRange, after), after, through)
		} else {
			batch.Queue(s.deferKeys, []string{"()"})
		}
		batch.queueProgress(progressRange, s.number, after, through)
		return s.table != nil || s.hasOneKey()
	})
}

// commitPart runs one transaction for some keys of s, and records its results. If it fails for a reason
// that outdated staged rows can have caused, queueDeferral logs its keys instead, unless that returns false.
func (j *job) commitPart(ctx context.Context, worker *execution.Session, s *script, queue func(*stagingBatch), queueDeferral func(*stagingBatch) bool) error {
	// No repair follows a comparison, or covers the constant unit.
	canDefer := j.findings == nil && !s.isConstant
	var err error
	for range maxBatchFailures {
		batch := j.beginBatch()
		batch.isPartial = canDefer
		queue(batch)
		// A server that adopts the job repeats no committed range.
		err = batch.commitAfterChecks(ctx, worker)
		if j.mirror.isRunning() || !isConflict(err) {
			break
		}
	}
	refusal, isRefusal := errors.AsType[*model.Refusal](err)
	mayBeSpurious := sqlstate.GetCode(err) == pgerrcode.UniqueViolation || (isRefusal && len(s.inputs)+len(s.checkCopy) > 0)
	deferral := j.beginBatch()
	if !mayBeSpurious || !canDefer {
		return err
	}
	if !queueDeferral(deferral) {
		if isRefusal && refusal.Reason == model.ReasonOverwrite { // Another start would meet the same write.
			return err
		}
		return &restartError{cause: err.Error()}
	}
	j.deferredKeyCount.Add(1)
	err = deferral.commit(ctx, worker)
	failpoint.Inject("shadow_after_deferral")
	return err
}

func isConflict(err error) bool {
	return slices.Contains([]string{pgerrcode.SerializationFailure, pgerrcode.DeadlockDetected, pgerrcode.LockNotAvailable}, sqlstate.GetCode(err))
}

// send rolls back the transaction if it fails. worker can have executed the result of beginUnverifiedBatch already.
func (b *stagingBatch) send(ctx context.Context, worker *execution.Session) error {
	if worker.GetConnection().PgConn().TxStatus() != 'I' && b.QueuedQueries[0].SQL == beginStagingSQL {
		b.QueuedQueries = b.QueuedQueries[b.job.beginUnverifiedBatch().Len():]
	}
	err := worker.GetConnection().SendBatch(ctx, b.Batch).Close()
	if err == nil {
		err = b.verifyInserts(ctx, worker.GetConnection(), b.job.request.TestRemoval)
	}
	if err != nil {
		worker.Rollback(ctx)
	}
	return err
}

func (b *stagingBatch) commit(ctx context.Context, worker *execution.Session) error {
	b.Queue(`COMMIT`)
	err := b.send(ctx, worker)
	if err != nil {
		return err
	}
	return b.job.tally.record(b.results)
}

// commitAfterChecks takes another round trip, so that it commits only if the checks and the overwrite rule have passed.
// It records the results first, because a COMMIT whose session is lost can have succeeded.
func (b *stagingBatch) commitAfterChecks(ctx context.Context, worker *execution.Session) error {
	err := b.send(ctx, worker)
	if err != nil {
		return err
	}
	err = b.job.tally.record(b.results)
	if err == nil {
		_, err = worker.GetConnection().Exec(ctx, `COMMIT`)
	}
	if err != nil {
		worker.Rollback(ctx)
	}
	return err
}
