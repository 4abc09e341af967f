package shadow

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/jackc/pgerrcode"

	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/model"
)

// A divided round gives each of several workers one part: a range of each unit's keys, which it repairs
// in one transaction. Customers can then write faster than one session repairs.
//
// Invariants:
//
//  1. Each part has the round's snapshot or a newer one.
//  2. The round's snapshot sees no part, so the next repair reads what the parts have changed in derived tables.
//  3. A part can read outdated rows of another, so its refusal or conflict decides nothing. It is rolled back,
//     job.repairedSnapshot stays as it is, and the next round is not divided in this way.

// errPartFailed is the result of a round to which invariant 3 applied.
var errPartFailed = errors.New("a part of a divided round was rolled back")

// countParts returns the number of workers for keyCount keys. Each part has a fixed cost, so their size grows with their number.
func (l sizeLimits) countParts(keyCount int64) int {
	return max(int(math.Sqrt(float64(keyCount)/l.partGrowthKeys)), 1)
}

func (j *job) countParts(keyCount int64) int {
	return min(j.limits.countParts(keyCount), len(j.workers))
}

func (j *job) canDivideRound(keyCount int64) bool {
	return j.countParts(keyCount) > 1 && keyCount <= j.limits.maxDividedKeys
}

// repairInParts ends the transaction of each of workers, which begin with the job's first.
func (j *job) repairInParts(ctx context.Context, current *round, workers []*execution.Session) error {
	for _, s := range j.scripts {
		current.listing.queueTotalChanges(s)
	}
	failures := make([]error, len(workers))
	j.roundTimes.parts = make([]time.Duration, len(workers))
	j.roundTimes.warmWorkerCount = max(j.roundTimes.warmWorkerCount, len(workers))
	var group panics.WaitGroup
	for index, worker := range workers {
		group.Go(func() {
			startedAt := time.Now()
			batch := current.listing
			if index > 0 {
				batch = j.beginUnverifiedBatch()
				batch.queueEntry()
			}
			batch.queuePart(current, index, len(workers))
			failures[index] = batch.commitAfterChecks(ctx, worker)
			j.roundTimes.parts[index] = time.Since(startedAt)
		})
	}
	group.Wait()
	var err error
	for _, failure := range failures {
		_, isRefusal := errors.AsType[*model.Refusal](failure)
		if isRefusal || isConflict(failure) || sqlstate.GetCode(failure) == pgerrcode.UniqueViolation {
			j.deferredKeyCount.Add(1)
			err = errPartFailed
		} else if failure != nil {
			return failure
		}
	}
	if err == nil {
		j.repairedSnapshot = current.snapshot
	}
	return err
}

// queuePart repairs the part at index, of partCount.
func (b *stagingBatch) queuePart(current *round, index, partCount int) {
	b.isPartial = true
	b.queueWorkerRepair(func() {
		var scripts []*script
		for _, s := range b.job.scripts {
			keys := current.keys[s]
			keys = keys[len(keys)*index/partCount : len(keys)*(index+1)/partCount]
			if len(keys) > 0 {
				scripts = append(scripts, s)
				b.Queue(allowScansSQL, "off")
				b.Queue(s.loadKeys, keys)
				b.queueKeys(s)
			}
		}
		b.queueRemoval(scripts...)
		b.queueStores(scripts...)
	})
}
