package shadow

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/engine/execution"
)

// A fence gets the keys that customers write during the last round, so that round should be short. More parts
// shorten it only if the primary has idle cores, which a job finds out by timing its rounds both ways.

const (
	// shortRoundDuration leaves a fence enough time for a locking round of the same length.
	shortRoundDuration = 10 * time.Millisecond
	// timedRoundCount is the number of rounds of which a job takes the median duration.
	timedRoundCount = 5
	// smallPartGrowthKeys replaces sizeLimits.partGrowthKeys in tunePartSize.
	smallPartGrowthKeys = 1
	// A job opens up to lastRoundWorkerFactor times Config.WorkerCount sessions for those.
	lastRoundWorkerFactor = 2
	// maxFinalRounds bounds the rounds of repairUntilShortRound.
	maxFinalRounds = 12
)

// timeRound runs one round. A part's failure counts like a success, because the next round decides its keys.
func (j *job) timeRound(ctx context.Context) (elapsed time.Duration, keyCount int64, err error) {
	if err := j.waitForCatchUp(ctx); err != nil {
		return 0, 0, err
	}
	startedAt := time.Now()
	keyCount, err = j.repairRound(ctx, 0)
	elapsed = time.Since(startedAt)
	j.roundTimes.lastDuration = elapsed
	if errors.Is(err, errPartFailed) || isConflict(err) {
		return elapsed, keyCount, j.catchUp(ctx)
	}
	if err != nil {
		return 0, 0, err
	}
	return elapsed, keyCount, j.limitWorkspaces(ctx, keyCount)
}

// measureRounds catches up, and returns the median duration and key count of the rounds that follow.
func (j *job) measureRounds(ctx context.Context) (time.Duration, int64, error) {
	durations := make([]time.Duration, timedRoundCount)
	keyCounts := make([]int64, timedRoundCount)
	err := j.catchUp(ctx)
	for index := 0; err == nil && index < timedRoundCount; index++ {
		durations[index], keyCounts[index], err = j.timeRound(ctx)
	}
	slices.Sort(durations)
	slices.Sort(keyCounts)
	return durations[timedRoundCount/2], keyCounts[timedRoundCount/2], err
}

// tunePartSize chooses smaller parts, with more workers, unless those clearly lengthen the rounds. It does so once for a job.
func (j *job) tunePartSize(ctx context.Context) error {
	if j.roundTimes.isTuned {
		return nil
	}
	j.roundTimes.isTuned = true
	initialDuration, keyCount, err := j.measureRounds(ctx)
	if err != nil {
		return err
	}
	if j.limits.forcesLockingRound {
		j.addWorkers(ctx, len(j.workers)+1)
		return nil
	}
	if initialDuration <= shortRoundDuration {
		return nil
	}
	initialGrowthKeys := j.limits.partGrowthKeys
	initialWorkerCount := len(j.workers)
	j.limits.partGrowthKeys = min(initialGrowthKeys, smallPartGrowthKeys)
	j.addWorkers(ctx, min(j.limits.countParts(keyCount), lastRoundWorkerFactor*j.stager.Config.WorkerCount))
	tunedDuration, _, err := j.measureRounds(ctx)
	// Customers use no core during a locking round, so it gains more from further parts than these rounds do.
	if err != nil || tunedDuration < initialDuration+initialDuration/4 {
		return err
	}
	j.limits.partGrowthKeys = initialGrowthKeys
	j.stager.closeGradually(j.workers[initialWorkerCount:])
	j.workers = j.workers[:initialWorkerCount:initialWorkerCount]
	return j.catchUp(ctx)
}

// addWorkers opens workers until j has workerCount. It omits those that fail, as they do at the limit of connections.
func (j *job) addWorkers(ctx context.Context, workerCount int) {
	added := make([]*execution.Session, max(workerCount-len(j.workers), 0))
	var group panics.Group
	group.SetLimit(maxStartingWorkers)
	for index := range added {
		group.Go(func() error {
			worker, err := j.connectWorker(ctx)
			if err == nil {
				err = j.prepareAddedWorker(ctx, worker)
			}
			if err == nil {
				added[index] = worker
			} else if worker != nil {
				worker.Close()
			}
			return err
		})
	}
	err := group.Wait()
	if err != nil {
		j.stager.Logger.Warn("a shadow landing repairs with fewer sessions", "proposal", j.request.Lease.ProposalID, "cause", err)
	}
	j.workers = append(j.workers, slices.DeleteFunc(added, func(worker *execution.Session) bool { return worker == nil })...)
}

// prepareAddedWorker gives worker the workspace and the statements that the others have by now.
func (j *job) prepareAddedWorker(ctx context.Context, worker *execution.Session) error {
	connection := worker.GetConnection()
	onCommit := "DELETE ROWS"
	if j.keptWorkspaces.deleteSQL != "" {
		onCommit = "PRESERVE ROWS"
	}
	err := cmp.Or(j.waitForCatchUp(ctx), j.setUpWorker(ctx, connection, onCommit))
	if err != nil {
		return err
	}
	return j.prepareStatements(ctx, connection, true)
}

// repairUntilShortRound directly precedes a fence. Rounds vary with the load, so it waits for one that is about as short as any before.
// Beside each round, it inserts the effects and the stored rows that earlier ones have changed.
func (s *swap) repairUntilShortRound(ctx context.Context, transaction *execution.Transaction) error {
	var shortest time.Duration
	for index := range maxFinalRounds {
		var inserting panics.Group
		inserting.Go(func() error { return s.sendChangedEffects(ctx, transaction) })
		elapsed, _, err := s.timeRound(ctx)
		err = cmp.Or(inserting.Wait(), err)
		isNearShortest := index >= timedRoundCount/2 && elapsed <= shortest+shortest*time.Duration(index)/32
		if err != nil || elapsed <= shortRoundDuration || isNearShortest {
			return err
		}
		if index == 0 || elapsed < shortest {
			shortest = elapsed
		}
	}
	return nil
}

func (s *swap) sendChangedEffects(ctx context.Context, transaction *execution.Transaction) error {
	batch := &pgx.Batch{}
	s.queueEffects(batch, transaction, false)
	if batch.Len() == 0 {
		return nil
	}
	transaction.QueueOwnWrites(batch)
	return transaction.Send(ctx, batch)
}
