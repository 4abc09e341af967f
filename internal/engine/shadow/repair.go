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
func (j *job) catchUp(ctx context.Context) error { return j.repairBelow(ctx, j.limits.fewKeys) }

// limitBacklog is for a job that must wait anyway. Each further round would add a version of each busy row to the copies.
func (j *job) limitBacklog(ctx context.Context) error {
	return j.repairBelow(ctx, j.limits.maxDividedKeys)
}

// repairBelow repairs until a round has had fewer than targetKeyCount keys, or the rounds no longer shrink.
func (j *job) repairBelow(ctx context.Context, targetKeyCount int64) error {
	err := cmp.Or(j.space.GetRefusal(), j.checkMirror(ctx))
	if err != nil {
		return err
	}
	err = j.repairSlices(ctx)
	// The rounds retry a conflict.
	if err == nil || isConflict(err) {
		err = j.repeatRounds(ctx, targetKeyCount)
	}
	_, isRefusal := errors.AsType[*model.Refusal](err)
	if err == nil || isRefusal || !j.mirror.isRunning() {
		return err
	}
	// Ordinary repairs meet the same error, if it is the job's.
	return errors.Join(newLockContention(err.Error()), j.stopMirror(ctx))
}

func (j *job) repeatRounds(ctx context.Context, targetKeyCount int64) error {
	leastCount := int64(maxLoggedKeys)
	var stall repairStall
	for stalledCount := 0; ; {
		if err := j.waitForCatchUp(ctx); err != nil {
			return err
		}
		startedAt := time.Now()
		keyCount, err := j.repairRound(ctx, stalledCount)
		if err == nil {
			err = j.limitWorkspaces(ctx, keyCount)
		}
		if errors.Is(err, errPartFailed) {
			continue
		}
		// Customers can still be inside a mirror that was just stopped.
		if isConflict(err) && !j.mirror.isRunning() && stalledCount < maxBatchFailures {
			stalledCount++
			continue
		}
		if err != nil || keyCount < targetKeyCount {
			return err
		}
		stall.addRound(keyCount, j.limits.maxDividedKeys, time.Since(startedAt))
		if stall.isConfirmed() && j.stallPolicy != stallPolicyContinue {
			return j.endStalledRepair(stall)
		}
		if keyCount >= leastCount {
			stalledCount++
		}
		isShort := keyCount <= min(j.limits.maxDividedKeys, leastCount+leastCount*int64(stalledCount)/8)
		if (stalledCount > 0 && isShort) || stalledCount >= maxBatchFailures {
			return nil
		}
		leastCount = min(leastCount, keyCount)
	}
}

// round has the keys that were in the logs at one snapshot.
type round struct {
	// listing continues the first worker's transaction, which has that snapshot.
	listing  *stagingBatch
	snapshot string
	// ownSnapshot also sees that transaction.
	ownSnapshot string
	// keys are in the order of their index.
	keys     map[*script][]string
	keyCount int64
}

// beginRound omits the own keys of transactions from endID on. It leaves the first worker's transaction open, unless it fails.
func (j *job) beginRound(ctx context.Context, endID string) (*round, error) {
	err := j.clearWorkspaces(ctx)
	if err != nil {
		return nil, err
	}
	return j.listRound(ctx, j.beginBatch(), endID)
}

// listRound is beginRound for a batch that has the start of the first worker's transaction.
func (j *job) listRound(ctx context.Context, batch *stagingBatch, endID string) (*round, error) {
	batch.snapshot = j.repairedSnapshot
	current := &round{listing: batch, keys: map[*script][]string{}}
	batch.Queue(selectSnapshotsSQL).QueryRow(func(row pgx.Row) error { return row.Scan(&current.snapshot, &current.ownSnapshot) })
	var differences map[uint32]int64
	batch.queueRowCounts(&differences)
	for _, s := range j.listRepairedScripts() {
		batch.Queue(s.listLoggedKeys, batch.snapshot, endID).Query(func(rows pgx.Rows) (err error) {
			current.keys[s], err = pgx.CollectRows(rows, pgx.RowTo[string])
			return cmp.Or(err, batch.countLoadedKeys(rows.CommandTag()))
		})
	}
	if !j.mirror.isRunning() {
		batch.queueProgress(progressRound, 0, &batch.snapshot)
	}
	err := batch.send(ctx, j.workers[0])
	if err != nil {
		return nil, err
	}
	j.rowCounts = rowCounts{snapshot: current.snapshot, differences: differences}
	current.keyCount = batch.loadedKeyCount
	batch.Batch = &pgx.Batch{}
	return current, nil
}

// repairRound repairs the keys that are in the logs now, and returns their number.
// stalledCount is the number of earlier rounds that were no smaller than their predecessors.
func (j *job) repairRound(ctx context.Context, stalledCount int) (int64, error) {
	// Keys that each round defers again are decided by one transaction, however many keys that has.
	const maxDeferringRounds = 3
	hasDeferredKeys := j.deferredKeyCount.Swap(0) > 0
	current, err := j.beginRound(ctx, unlimitedEndID)
	if err != nil {
		return 0, err
	}
	j.roundTimes.parts = nil
	isSmall := current.keyCount <= j.limits.maxRoundKeys
	switch {
	case !hasDeferredKeys && j.canDivideRound(current.keyCount):
		err = j.repairInParts(ctx, current, j.workers[:j.countParts(current.keyCount)])
	case isSmall || (hasDeferredKeys && stalledCount >= maxDeferringRounds):
		err = j.repairUndivided(ctx, current)
	default:
		err = j.repairInChunks(ctx, current)
	}
	return current.keyCount, err
}

// repairUndivided uses one transaction, whose failure is true of a state that existed.
func (j *job) repairUndivided(ctx context.Context, current *round) error {
	batch := current.listing
	batch.queueWorkerRepair(func() {
		for s, keys := range current.keys {
			if len(keys) > 0 {
				batch.Queue(s.loadKeys, keys)
				batch.loadedScripts = append(batch.loadedScripts, s)
			}
		}
		batch.queueRepairOf(batch.loadedScripts)
	})
	err := batch.commit(ctx, j.workers[0])
	if err == nil {
		j.repairedSnapshot = current.ownSnapshot
	}
	return err
}

// repairInChunks repairs one unit after another, each in paced transactions of all workers.
// Removing all keys first leaves no outdated row except those that changed after the round's snapshot.
//
// A lookup finds some keys by searching the staged rows, which that removes. So the listing logs those
// under its own transaction ID, and they stay pending until the whole round has succeeded.
func (j *job) repairInChunks(ctx context.Context, current *round) error {
	removesFirst := !j.mirror.isRunning() && slices.ContainsFunc(j.listSwappedTables(), (*table).canHaveStaleConflict)
	for _, s := range j.scripts {
		current.listing.queueTotalChanges(s)
		if removesFirst && len(s.lookups) > 0 {
			current.listing.Queue(s.deferKeys, current.keys[s])
		}
	}
	err := current.listing.commit(ctx, j.workers[0])
	var passes []func(*stagingBatch, *script)
	if removesFirst {
		passes = append(passes, func(batch *stagingBatch, s *script) { batch.queueRemoval(s) })
	}
	passes = append(passes, func(batch *stagingBatch, s *script) {
		batch.queueKeys(s)
		batch.queueRemoval(s)
		batch.queueStores(s)
	})
	for _, queue := range passes {
		for index := 0; err == nil && index < len(j.scripts); index++ {
			err = j.runChunks(ctx, j.scripts[index], current.keys[j.scripts[index]], queue)
		}
	}
	if err == nil {
		j.repairedSnapshot = current.ownSnapshot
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
			err := cmp.Or(j.waitForCatchUp(ctx), j.limiter.wait(ctx, 0, elapsed))
			if err != nil {
				return err
			}
			startedAt := time.Now()
			err = j.commitPart(ctx, worker, s, func(batch *stagingBatch) {
				batch.queueWorkerRepair(func() {
					batch.Queue(s.loadKeys, chunk)
					queue(batch, s)
				})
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
