package shadow

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/failpoint"
	"github.com/pgland/pgland/internal/sqlstate"
	"github.com/pgland/pgland/model"
)

const (
	// batchDuration is how long a staging transaction should take. While it is
	// open, old versions of a hot row cannot be pruned.
	batchDuration              = 25 * time.Millisecond
	minBatchRows, maxBatchRows = 200, 20_000
	rowsPerWorker              = 20_000
	// maxStartingWorkers limits the CPU time that cold sessions take from customers at once.
	maxStartingWorkers = 2
	// maxRoundKeys is the number of keys that one transaction repairs.
	maxRoundKeys = 2000
	// maxChunkKeys is that number in a larger round, whose pages are mostly not cached.
	maxChunkKeys = 500
	// maxLoggedKeys bounds the memory of one round.
	maxLoggedKeys = 4_000_000
	// A catch-up ends once a round finds fewer keys than this, or no fewer than the last.
	fewKeys          = 50
	maxBatchFailures = 20
)

// rangeCursor hands out consecutive key ranges of one table. It stops at the last
// key that existed when the log had started, so it does not chase inserts.
type rangeCursor struct {
	mutex sync.Mutex
	// after is nil before the first range, and last is nil after the last.
	after, last *string
}

func (c *rangeCursor) takeRange(ctx context.Context, connection *pgx.Conn, s *script, rowCount int) (after, through *string, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.last == nil {
		return nil, nil, nil
	}
	batch := &pgx.Batch{}
	batch.Queue(allowScansSQL, "off")
	batch.Queue(selectVariant(s.findNextKey, c.after), c.after, c.last, rowCount-1).Query(scanOptional(&through))
	if err := connection.SendBatch(ctx, batch).Close(); err != nil {
		return nil, nil, err
	}
	if through == nil {
		through, c.last = c.last, nil
	}
	after, c.after = c.after, through
	return after, through, nil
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

// stageRanges stages every row once, in parallel.
func (j *job) stageRanges(ctx context.Context, limiter pacer) error {
	for _, s := range j.scripts {
		if s.isConstant() {
			if err := j.commitBatch(ctx, j.workers[0], j.repairedSnapshot, func(batch *stagingBatch) {
				batch.Queue(allowScansSQL, "on")
				batch.queueWorkspace(s)
			}); err != nil {
				return err
			}
			continue
		}
		// A comparison has no use for the rows that a target already has.
		if s.source != nil && j.findings != nil {
			continue
		}
		cursor, batch := &rangeCursor{}, &pgx.Batch{}
		batch.Queue(allowScansSQL, "off")
		batch.Queue(s.findLastKey).Query(scanOptional(&cursor.last))
		if err := j.workers[0].GetConnection().SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(ctx)
		for _, worker := range j.workers {
			group.Go(func() error { return j.runWorker(ctx, worker, s, cursor, limiter) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	// The plans were made for large batches.
	for _, worker := range j.workers {
		if _, err := worker.GetConnection().Exec(ctx, `DISCARD PLANS`); err != nil {
			return err
		}
	}
	return nil
}

func (j *job) runWorker(ctx context.Context, worker *execution.Session, s *script, cursor *rangeCursor, limiter pacer) error {
	for rowCount, stagedCount, elapsed := 2000, 0, time.Duration(0); ; {
		if err := limiter.wait(ctx, stagedCount, elapsed); err != nil {
			return err
		}
		after, through, err := cursor.takeRange(ctx, worker.GetConnection(), s, rowCount)
		if err != nil || through == nil {
			return err
		}
		startedAt := time.Now()
		if err := j.commitBatch(ctx, worker, j.repairedSnapshot, func(batch *stagingBatch) {
			batch.isRange = true
			batch.queueFill(s, selectVariant(s.fillRange, after), after, through)
			batch.Queue(allowScansSQL, "on")
			batch.queueWorkspace(s)
		}); err != nil {
			return err
		}
		failpoint.Inject("shadow_after_batch")
		stagedCount, elapsed = rowCount, time.Since(startedAt)
		rowCount = min(max((rowCount+int(float64(rowCount)*float64(batchDuration)/float64(elapsed)))/2, minBatchRows), maxBatchRows)
	}
}

// commitBatch runs one transaction and records its results. A staged row that is
// outdated can hold a unique value that a customer has since moved to another row.
// Then every key that changed after snapshot is removed, to be repaired later.
func (j *job) commitBatch(ctx context.Context, worker *execution.Session, snapshot string, queue func(*stagingBatch)) error {
	for failureCount := 0; ; failureCount++ {
		batch := j.beginBatch()
		queue(batch)
		err := batch.commit(ctx, worker)
		code := sqlstate.GetCode(err)
		if failureCount == maxBatchFailures || j.mirror.isRunning() || !isConflict(err) {
			return err
		}
		if code == pgerrcode.UniqueViolation {
			eviction := j.beginBatch()
			eviction.queueLoggedKeys(snapshot)
			eviction.queueRemoval(eviction.listScripts()...)
			if err := eviction.commit(ctx, worker); err != nil && sqlstate.GetCode(err) != pgerrcode.SerializationFailure && sqlstate.GetCode(err) != pgerrcode.LockNotAvailable {
				return err
			}
		}
	}
}

func isConflict(err error) bool {
	return slices.Contains([]string{pgerrcode.UniqueViolation, pgerrcode.SerializationFailure, pgerrcode.DeadlockDetected, pgerrcode.LockNotAvailable}, sqlstate.GetCode(err))
}

func (b *stagingBatch) commit(ctx context.Context, worker *execution.Session) error {
	b.Queue(`COMMIT`)
	if err := worker.GetConnection().SendBatch(ctx, b.Batch).Close(); err != nil {
		worker.Rollback(ctx)
		return err
	}
	return b.job.tally.record(b.results)
}

// catchUp repairs until more rounds would not leave less for the fence.
func (j *job) catchUp(ctx context.Context) error {
	if err := cmp.Or(j.space.getRefusal(), j.checkMirror(ctx)); err != nil {
		return err
	}
	err := j.repairUntilFewKeys(ctx)
	if _, isRefusal := errors.AsType[*model.Refusal](err); err == nil || isRefusal || !j.mirror.isRunning() {
		return err
	}
	// Ordinary repairs meet the same error, if it is the job's.
	return errors.Join(newLockContention(err.Error()), j.stopMirror(ctx))
}

func (j *job) repairUntilFewKeys(ctx context.Context) error {
	for previousCount, stalledCount := int64(maxLoggedKeys), 0; ; {
		keyCount, err := j.repairRound(ctx)
		// Customers can still be inside a mirror that was just stopped.
		if isConflict(err) && !j.mirror.isRunning() && stalledCount < maxBatchFailures {
			stalledCount++
			continue
		}
		if err != nil {
			return err
		}
		if !j.pendingKeys.isEmpty() {
			continue
		}
		if keyCount < fewKeys {
			return nil
		}
		if keyCount >= previousCount {
			if stalledCount++; keyCount <= maxRoundKeys || stalledCount >= maxBatchFailures {
				return nil
			}
		}
		previousCount = keyCount
	}
}

// repairRound repairs the keys that are in the logs now, and returns their number.
func (j *job) repairRound(ctx context.Context) (int64, error) {
	worker, snapshot := j.workers[0], ""
	j.pendingKeys.moveKeysTo(&j.roundKeys)
	loading := j.beginBatch()
	loading.Queue(`SELECT pg_current_snapshot()::text`).QueryRow(func(row pgx.Row) error { return row.Scan(&snapshot) })
	loading.queueLoggedKeys(j.repairedSnapshot)
	err := worker.GetConnection().SendBatch(ctx, loading.Batch).Close()
	if rest := (&stagingBatch{Batch: &pgx.Batch{}, job: j, mode: loading.mode}); err == nil && loading.loadedKeyCount <= maxRoundKeys {
		rest.queueRepair()
		err = rest.commit(ctx, worker)
	} else if err == nil {
		err = j.repairInChunks(ctx, rest, snapshot)
	} else {
		worker.Rollback(ctx)
	}
	if err == nil {
		j.repairedSnapshot = snapshot
		j.roundKeys.moveKeysTo(nil)
	}
	return loading.loadedKeyCount, err
}

// repairInChunks commits listing, whose transaction has loaded the keys, and
// repairs them in parallel. Removing all of them first leaves no outdated row
// except those that changed after snapshot.
func (j *job) repairInChunks(ctx context.Context, listing *stagingBatch, snapshot string) error {
	type chunk struct {
		script *script
		keys   []string
	}
	var chunks []chunk
	for _, s := range listing.listScripts() {
		listing.Queue(s.expand(`SELECT ROW({key})::text FROM {keys} ORDER BY {key}`)).Query(func(rows pgx.Rows) error {
			keys, err := pgx.CollectRows(rows, pgx.RowTo[string])
			for part := range slices.Chunk(keys, min(max(len(keys)/len(j.workers), minBatchRows), maxChunkKeys)) {
				chunks = append(chunks, chunk{s, part})
			}
			return err
		})
	}
	if err := listing.commit(ctx, j.workers[0]); err != nil {
		return err
	}
	passes := []func(*stagingBatch, ...*script){(*stagingBatch).queueRemoval, (*stagingBatch).queueKeys}
	if j.mirror.isRunning() || !j.canConflict() {
		// While the mirror runs, no snapshot may see a key between the two.
		passes = []func(*stagingBatch, ...*script){func(b *stagingBatch, s ...*script) { b.queueRemoval(s...); b.queueKeys(s...) }}
	}
	for _, queue := range passes {
		pending := make(chan chunk, len(chunks))
		for _, next := range chunks {
			pending <- next
		}
		close(pending)
		failures := make([]error, len(j.workers))
		var group sync.WaitGroup
		for index, worker := range j.workers {
			group.Go(func() {
				var elapsed time.Duration
				for next := range pending {
					failures[index] = j.limiter.wait(ctx, 0, elapsed)
					if failures[index] != nil {
						return
					}
					startedAt := time.Now()
					failures[index] = j.commitBatch(ctx, worker, snapshot, func(batch *stagingBatch) {
						batch.Queue(next.script.loadKeys, next.keys)
						queue(batch, next.script)
					})
					if failures[index] != nil {
						return
					}
					elapsed = time.Since(startedAt)
				}
			})
		}
		if group.Wait(); errors.Join(failures...) != nil {
			return errors.Join(failures...)
		}
	}
	return nil
}
