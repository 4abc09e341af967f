package shadow

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/model"
)

const (
	// maxLoggedKeys bounds the memory of one round.
	maxLoggedKeys = 4_000_000

	// selectSnapshotsSQL returns the transaction's snapshot, and one that also sees the transaction itself.
	selectSnapshotsSQL = `SELECT taken::text, format('%s:%s:%s', pg_snapshot_xmin(taken), own_id + 1, array_to_string(ARRAY(
		  SELECT pg_snapshot_xip(taken)::text::bigint UNION SELECT generate_series(pg_snapshot_xmax(taken)::text::bigint, own_id - 1) ORDER BY 1), ','))
		FROM pg_current_snapshot() taken, CAST(pg_current_xact_id()::text AS bigint) own_id`
)

// catchUp repairs until more rounds would not leave less for the fence.
func (j *job) catchUp(ctx context.Context) error {
	err := cmp.Or(j.space.GetRefusal(), j.checkMirror(ctx))
	if err != nil {
		return err
	}
	err = j.repairUntilFewKeys(ctx)
	_, isRefusal := errors.AsType[*model.Refusal](err)
	if err == nil || isRefusal || !j.mirror.isRunning() {
		return err
	}
	// Ordinary repairs meet the same error, if it is the job's.
	return errors.Join(newLockContention(err.Error()), j.stopMirror(ctx))
}

func (j *job) repairUntilFewKeys(ctx context.Context) error {
	// Keys that each round defers again are decided by one transaction for all keys.
	const maxDeferringRounds = 3
	leastCount := int64(maxLoggedKeys)
	for stalledCount := 0; ; {
		hasDeferredKeys := j.deferredKeyCount.Swap(0) > 0
		keyCount, err := j.repairRound(ctx, hasDeferredKeys && stalledCount >= maxDeferringRounds)
		// Customers can still be inside a mirror that was just stopped.
		if isConflict(err) && !j.mirror.isRunning() && stalledCount < maxBatchFailures {
			stalledCount++
			continue
		}
		if err != nil || keyCount < j.limits.fewKeys {
			return err
		}
		if keyCount >= leastCount {
			stalledCount++
		}
		isShort := keyCount <= min(j.limits.maxRoundKeys, leastCount+leastCount*int64(stalledCount)/8)
		if (stalledCount > 0 && isShort) || stalledCount >= maxBatchFailures {
			return nil
		}
		leastCount = min(leastCount, keyCount)
	}
}

// repairRound repairs the keys that are in the logs now, and returns their number. If there are few,
// or with isUndivided, it does so in one transaction, whose failure is true of a state that existed.
func (j *job) repairRound(ctx context.Context, isUndivided bool) (int64, error) {
	worker := j.workers[0]
	var snapshot string
	var ownSnapshot string
	batch := j.beginBatch()
	batch.Queue(selectSnapshotsSQL).QueryRow(func(row pgx.Row) error { return row.Scan(&snapshot, &ownSnapshot) })
	var differences map[uint32]int64
	batch.queueRowCounts(&differences)
	batch.queueLoggedKeys(j.repairedSnapshot)
	err := worker.GetConnection().SendBatch(ctx, batch.Batch).Close()
	if err != nil {
		worker.Rollback(ctx)
		return 0, err
	}
	j.rowCounts = rowCounts{snapshot: snapshot, differences: differences}
	keyCount := batch.loadedKeyCount
	batch.Batch = &pgx.Batch{}
	if keyCount <= j.limits.maxRoundKeys || isUndivided {
		batch.queueKeepingMarks(batch.queueRepair)
	} else {
		err = j.repairInChunks(ctx, batch)
		if err != nil {
			return 0, err
		}
		batch = j.beginBatch()
	}
	if !j.mirror.isRunning() {
		batch.queueProgress(progressRound, 0, &j.repairedSnapshot)
	}
	err = batch.commit(ctx, worker)
	if err == nil {
		j.repairedSnapshot = ownSnapshot
	}
	return keyCount, err
}

// repairInChunks commits listing, whose transaction has loaded the keys, and repairs them in parallel.
// Removing all of them first leaves no outdated row except those that changed after its snapshot.
//
// Some keys are found by searching the staged rows, which this changes. So listing logs every key
// under its own transaction ID, and they stay pending until the whole round has succeeded.
func (j *job) repairInChunks(ctx context.Context, listing *stagingBatch) error {
	keys := map[*script][]string{}
	for _, s := range j.scripts {
		listing.queueTotalChanges(s)
		listing.Queue(s.deferLoadedKeys)
		listing.Queue(`SELECT ROW(k.*)::text FROM ` + s.getKeysName(workspace{schema: temporarySchema}) + ` k ORDER BY ROW(k.*)`).Query(func(rows pgx.Rows) (err error) {
			keys[s], err = pgx.CollectRows(rows, pgx.RowTo[string])
			return err
		})
	}
	err := listing.commit(ctx, j.workers[0])
	var passes []func(*stagingBatch, *script)
	if !j.mirror.isRunning() && slices.ContainsFunc(j.listSwappedTables(), (*table).canHaveStaleConflict) {
		passes = append(passes, func(batch *stagingBatch, s *script) { batch.queueRemoval(s) })
	}
	passes = append(passes, func(batch *stagingBatch, s *script) {
		batch.queueKeys(s)
		batch.queueRemoval(s)
		batch.queueStores(s)
	})
	for _, queue := range passes {
		for index := 0; err == nil && index < len(j.scripts); index++ {
			err = j.runChunks(ctx, j.scripts[index], keys[j.scripts[index]], queue)
		}
	}
	return err
}

// runChunks calls queue for each chunk of keys, with the chunk loaded. No worker's failure interrupts another's transaction.
func (j *job) runChunks(ctx context.Context, s *script, keys []string, queue func(*stagingBatch, *script)) error {
	chunks := slices.Collect(slices.Chunk(keys, min(max(len(keys)/len(j.workers), j.limits.minBatchRows), j.limits.maxChunkKeys)))
	pending := make(chan []string, len(chunks))
	for _, chunk := range chunks {
		pending <- chunk
	}
	close(pending)
	runWorker := func(worker *execution.Session) error {
		var elapsed time.Duration
		for chunk := range pending {
			err := j.limiter.wait(ctx, 0, elapsed)
			if err != nil {
				return err
			}
			startedAt := time.Now()
			err = j.commitPart(ctx, worker, s, func(batch *stagingBatch) {
				batch.Queue(s.loadKeys, chunk)
				batch.queueKeepingMarks(func() { queue(batch, s) })
			}, func(batch *stagingBatch) bool {
				batch.Queue(s.deferKeys, chunk)
				return true
			})
			if err != nil {
				return err
			}
			elapsed = time.Since(startedAt)
			failpoint.Inject("shadow_after_chunk")
		}
		return nil
	}
	failures := make([]error, len(j.workers))
	var group panics.WaitGroup
	for index, worker := range j.workers {
		group.Go(func() { failures[index] = runWorker(worker) })
	}
	group.Wait()
	return errors.Join(failures...)
}
