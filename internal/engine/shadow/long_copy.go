package shadow

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/control/store"
)

// A copy of very many rows takes minutes to hours. Such a job is a long copy, and differs from a short one as follows:
//
//  1. All its tables are logged, so a promoted standby has a consistent earlier state of the job, which is then adopted.
//     restaging.go restores what only the sessions and the server had.
//  2. Its copies have their indexes from the start, because a repair needs them and a build would hold one snapshot.
//  3. It first counts the live rows in short transactions. See range_counts.go.
//  4. It stages the ranges in passes. A round between two passes repairs the keys that are staged by then, and discards
//     the other logged keys. Rows that customers append are thus staged as ranges, which is much cheaper.
//  5. After each round it records a checkpoint, deletes the log entries before that, and extends the landing's deadline.
//     See checkpoint.go.
//
// Invariants:
//
//  1. No range is in progress during a round. Each range that is staged later has a newer snapshot than the round,
//     and so includes the writes whose keys the round has discarded.
//  2. A round repairs only staged keys, so no range meets a row that a repair has stored.
//  3. The last key of a unit's ranges was read after the last round that discarded keys of that unit.

const deadlineExtensionInterval = time.Minute

// longCopyLimits are part of sizeLimits.
type longCopyLimits struct {
	// minLongCopyRows is the number of copied rows from which a job is a long copy.
	minLongCopyRows int64
	// passDuration is the time between two of its rounds.
	passDuration time.Duration
	// maxCountedRows is the number of rows that one transaction counts in each table.
	maxCountedRows int
}

// getLongCopyLimits takes nil unless a test has forced the size of batches.
func getLongCopyLimits(forced *failpoint.ForcedPlan) longCopyLimits {
	if forced != nil && forced.DrawBoolean("long copy") {
		return longCopyLimits{passDuration: time.Millisecond, maxCountedRows: forced.BatchRowCount}
	}
	if failpoint.IsEnabled("shadow_long_copy") {
		return longCopyLimits{passDuration: time.Millisecond, maxCountedRows: 1000}
	}
	return longCopyLimits{minLongCopyRows: maxBuiltRows, passDuration: 10 * time.Second, maxCountedRows: 1_000_000}
}

// fillLongCopies takes the place of fillShortCopies.
func (j *job) fillLongCopies(ctx context.Context, limiter *throttle) error {
	if j.rowCounts.snapshot == "" {
		limiter.setPhase("counting the rows")
		err := j.countRowsByRange(ctx, limiter)
		if err != nil {
			return err
		}
		limiter.endPhase()
	}
	isStaged := make(chan struct{})
	isVacuumed := make(chan struct{})
	group, groupContext := panics.NewGroup(ctx)
	group.Go(func() error {
		defer close(isVacuumed)
		return j.runInNewSession(groupContext, func(session *pgx.Conn) error { return j.vacuumUntil(groupContext, session, isStaged) })
	})
	group.Go(func() error {
		return j.runInNewSession(groupContext, func(session *pgx.Conn) error { return j.trimLogsUntil(groupContext, session, isVacuumed) })
	})
	group.Go(func() error {
		err := j.stageRanges(groupContext, limiter)
		if err == nil {
			err = j.restageWrittenKeys(groupContext, limiter)
		}
		if err != nil {
			return err
		}
		close(isStaged)
		limiter.setPhase("vacuuming the copies")
		return j.repairUntil(groupContext, isVacuumed)
	})
	err := group.Wait()
	if err != nil {
		return err
	}
	j.tally.sortCounters()
	return j.buildIndexes(ctx, limiter)
}

// runInNewSession calls task with a service session, whose loss interrupts the job.
func (j *job) runInNewSession(ctx context.Context, task func(*pgx.Conn) error) error {
	session, err := j.stager.openControl(ctx)
	if err == nil {
		defer func() { _ = session.Close(ctx) }() // The socket is closed even if this fails.
		err = task(session)
	}
	if err != nil && (session == nil || session.IsClosed()) {
		return &restartError{cause: err.Error(), isInterruption: true}
	}
	return err
}

// stagePasses stages the ranges of s, which has a table. A short job needs one pass.
func (j *job) stagePasses(ctx context.Context, s *script, stagePass func(*rangeCursor) error) error {
	// Longer passes let the ranges overtake a table that grows.
	for duration, hasDiscardedKeys := j.limits.passDuration, true; hasDiscardedKeys; duration *= 2 {
		hasDiscardedKeys = false
		cursor, err := j.openCursor(ctx, s)
		if err != nil {
			return err
		}
		for len(cursor.ranges) > 0 {
			if j.progress.isLongCopy {
				cursor.endsAt = time.Now().Add(duration)
			}
			err = stagePass(cursor)
			if err != nil || !j.progress.isLongCopy {
				return err
			}
			j.progress.ranges[s.number] = joinRanges(slices.Concat(j.progress.ranges[s.number], cursor.takenRanges))
			cursor.takenRanges = nil
			if len(cursor.ranges) > 0 {
				hasDiscardedKeys = true
				err = j.repairStagedKeys(ctx)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// repairStagedKeys is the round after a pass.
func (j *job) repairStagedKeys(ctx context.Context) error {
	err := cmp.Or(j.verifyClock(ctx), j.extendDeadline(ctx))
	if err == nil {
		err = j.repairSlices(ctx)
	}
	if err == nil {
		_, err = j.repairSlice(ctx, unlimitedEndID, "")
	}
	if err == nil {
		err = j.recordCheckpoint(ctx)
	}
	if isConflict(err) {
		return nil // The keys stay in the logs for the next round.
	}
	failpoint.Inject("shadow_after_pass")
	if err == nil && j.stager.afterPass != nil {
		j.stager.afterPass()
	}
	return err
}

// repairUntil continues the rounds of a long copy until isDone closes.
func (j *job) repairUntil(ctx context.Context, isDone <-chan struct{}) error {
	for {
		select {
		case <-isDone:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(j.limits.passDuration):
		}
		err := j.repairStagedKeys(ctx)
		if err != nil {
			return err
		}
	}
}

// discardUnstagedKeys removes from current the keys that a later range will stage. It ends the round's transaction only if it fails.
func (j *job) discardUnstagedKeys(ctx context.Context, current *round) error {
	batch := &stagingBatch{Batch: &pgx.Batch{}, job: j}
	for s, keys := range current.keys {
		if j.progress.isStaged[s.number] {
			continue
		}
		current.keys[s] = nil
		for index := 0; len(keys) > 0 && s.table != nil && index < len(j.progress.ranges[s.number]); index++ {
			staged := j.progress.ranges[s.number][index]
			batch.Queue(s.table.formatKeyFilter(staged), staged.after, staged.through, keys).Query(func(rows pgx.Rows) (err error) {
				current.keys[s], err = pgx.AppendRows(current.keys[s], rows, pgx.RowTo[string])
				return err
			})
		}
	}
	if batch.Len() == 0 {
		return nil
	}
	return batch.send(ctx, j.workers[0])
}

// formatKeyFilter returns a query for those of the keys $3 that are above $1 and up to $2, which are the bounds of staged.
func (t *table) formatKeyFilter(staged keyRange) string {
	return t.expand(`SELECT pgland_origin FROM unnest($3::text[], $3::text[]::{keys}[]) k (pgland_origin, {key}) WHERE %s AND %s`,
		t.formatLowerBound(staged.after, 1), t.formatKeyBound("<=", t.listKeyFields(2)))
}

// formatLowerBound returns the condition that the key is above after, which is in the parameter $number, and is nil for no bound.
func (t *table) formatLowerBound(after *string, number int) string {
	if after == nil {
		return fmt.Sprintf(`$%d::text IS NULL`, number)
	}
	return t.formatKeyBound(">", t.listKeyFields(number))
}

// joinRanges returns ranges, which do not overlap, with the adjacent ones joined.
func joinRanges(ranges []keyRange) (joined []keyRange) {
	upperBounds := map[string]*string{}
	isUpperBound := map[string]bool{}
	for _, next := range ranges {
		isUpperBound[*next.through] = true
		if next.after != nil {
			upperBounds[*next.after] = next.through
		}
	}
	for _, first := range ranges {
		if first.after != nil && isUpperBound[*first.after] {
			continue
		}
		for upperBounds[*first.through] != nil {
			first.through = upperBounds[*first.through]
		}
		joined = append(joined, first)
	}
	return joined
}

// extendDeadline gives a long copy that has progressed the whole time of a landing again.
func (j *job) extendDeadline(ctx context.Context) error {
	if time.Since(j.deadlineExtendedAt) < deadlineExtensionInterval {
		return nil
	}
	j.deadlineExtendedAt = time.Now()
	_, err := j.stager.Pool.Exec(ctx, `UPDATE pgland.proposals SET deadline = greatest(deadline, now() + $3) WHERE id = $1 AND lease_token = $2 AND state = 'landing'`,
		j.request.Lease.ProposalID, j.request.Lease.Token, store.LandingTimeout)
	return err
}
