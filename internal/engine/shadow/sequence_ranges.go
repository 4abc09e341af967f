package shadow

// The defaults that use one of plan.rangedSequenceOIDs draw from a range ahead of
// that sequence, which the swap claims. See 28_sequence_ranges.sql.

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/shadow/routine"
)

const (
	verifyRangesSQL = `SELECT pgland_shadow.verify_sequence_ranges($1, $2, $3, $4)`
	// minRangeDuration covers the waits for snapshots and locks.
	minRangeDuration = 2 * time.Minute
	// For maxOutageAge after a change of leader, customers can still be reconnecting. A sample of their rate
	// then waits for their first value, for at most maxSequenceWait.
	maxOutageAge    = 30 * time.Second
	maxSequenceWait = 3 * time.Second
)

// formatRangedDefault returns the expression that replaces a call of nextval on sequenceOID.
// A workspace is older than its job's objects, so a setting names the range.
func formatRangedDefault(sequenceOID uint32) string {
	return fmt.Sprintf(`pg_catalog.nextval(pg_catalog.current_setting('pgland.range_%d')::pg_catalog.oid::pg_catalog.regclass)`, sequenceOID)
}

// createSequenceRanges precedes the job's first batch. Each earlier conflict doubles the distance of the ranges.
func (j *job) createSequenceRanges(ctx context.Context) error {
	if j.followsOutage && len(j.rangedSequenceOIDs) > 0 {
		err := j.waitForSequenceUse(ctx)
		if err != nil {
			return err
		}
	}
	expectedDuration := execution.SumDurations(j.expected.Durations) + time.Duration(j.countCopiedRows())*copyRowDuration
	duration := minRangeDuration + maxSlowdown*expectedDuration
	for _, oid := range j.rangedSequenceOIDs {
		useDuration := setupDuration + expectedDuration
		if j.mayFormatValues(oid) {
			useDuration = math.MaxInt64 // A gap that customers' use extends to a further digit is then declined instead of shortened.
		}
		_, err := j.workers[0].GetConnection().Exec(ctx, `SELECT pgland_shadow.create_sequence_range($1, $2, $3::oid, $4, $5, $6, $7, $8)`,
			j.id, j.secret, oid, duration<<j.rangeConflictCount, j.rangeConflictCount > 0, useDuration, j.countRangeValues(oid), j.mayFormatValues(oid))
		if err == nil {
			err = j.checkRangeDigits(ctx, oid)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// countRangeValues returns the number of values of sequenceOID that the rehearsal's inserted rows can have.
func (j *job) countRangeValues(sequenceOID uint32) (valueCount int64) {
	for _, t := range j.tables {
		for _, column := range t.facts.Columns {
			if column.SequenceOID == sequenceOID && len(t.fragments) > 0 {
				valueCount += j.expected.getWrites(t.Table).Inserted
			}
		}
	}
	return valueCount
}

// mayFormatValues is true if an expression, a trigger or an effect may truncate a value of sequenceOID.
func (j *job) mayFormatValues(sequenceOID uint32) (isRead bool) {
	for _, t := range j.tables {
		for name, column := range t.facts.Columns {
			isSource := column.SequenceOID == sequenceOID && len(t.fragments) > 0
			// A statement or a trigger can have computed such a column from the sequence's values.
			mayBeCopy := slices.Contains(t.generatedColumns, name) && !slices.Contains(t.generatedDefaults, name)
			isRead = isRead || (mayBeCopy && j.stepTraits.LimitsWidth) || ((isSource || mayBeCopy) && (t.mayFormatOnInsert(name) || j.mayFormatInEffect(t)))
		}
	}
	return isRead
}

// checkRangeDigits declines a range whose values would have more digits than those of plain SQL, if code may format them.
func (j *job) checkRangeDigits(ctx context.Context, sequenceOID uint32) error {
	if !j.mayFormatValues(sequenceOID) {
		return nil
	}
	var sequenceName string
	var hasMoreDigits bool
	err := j.workers[0].GetConnection().QueryRow(ctx, `SELECT $1::oid::regclass::text, pg_catalog.length((seqstart + ($3::numeric - 1) * seqincrement)::text)
		  > pg_catalog.length((coalesce(pg_catalog.pg_sequence_last_value($1::oid), seqmin) + $3::numeric * seqincrement)::text)
		FROM pg_catalog.pg_sequence WHERE seqrelid = $2::text::regclass`, sequenceOID, getObjectName("range", j.id, sequenceOID), j.countRangeValues(sequenceOID)).Scan(&sequenceName, &hasMoreDigits)
	if err == nil && hasMoreDigits {
		refusal := newDeclination("it would skip to values of sequence %s that have more digits, and an expression, a trigger or an effect may format those", sequenceName)
		refusal.Hint = "Put the INSERT before every UPDATE and DELETE."
		return refusal
	}
	return err
}

// mayFormatInEffect is true if an effect query can truncate a value, and an effect query can read t.
func (j *job) mayFormatInEffect(t *table) bool {
	return j.hasFormattingEffect && slices.ContainsFunc(j.units, func(u *unit) bool {
		return slices.ContainsFunc(u.steps, func(step *stagedStep) bool { return step.kind == kindEffect }) &&
			slices.ContainsFunc(t.fragments, func(added *fragment) bool { return u.dependsOn(added.owner) })
	})
}

// mayFormatOnInsert is true if a generated column of t reads the column name, or an insert trigger of t can truncate a value.
func (t *table) mayFormatOnInsert(name string) bool {
	for _, column := range t.facts.Columns {
		if column.Generation != "" && slices.Contains(column.Inputs, name) {
			return true
		}
	}
	return slices.ContainsFunc(t.fragments, func(added *fragment) bool {
		return slices.ContainsFunc(added.triggers, func(trigger *routine.Trigger) bool { return trigger.LimitsWidth })
	})
}

// waitForSequenceUse returns once each ranged sequence has advanced, or after maxSequenceWait.
func (j *job) waitForSequenceUse(ctx context.Context) error {
	const selectPositionsSQL = `SELECT ARRAY(SELECT COALESCE(pg_catalog.pg_sequence_last_value(oid), 0) FROM pg_catalog.unnest($1::pg_catalog.oid[]) oid)`
	connection := j.workers[0].GetConnection()
	var firstPositions []int64
	err := connection.QueryRow(ctx, selectPositionsSQL, j.rangedSequenceOIDs).Scan(&firstPositions)
	j.reportProgress("waiting for customers to use the sequences again")
	for deadline := time.Now().Add(maxSequenceWait); err == nil && time.Now().Before(deadline); {
		var positions []int64
		err = connection.QueryRow(ctx, selectPositionsSQL, j.rangedSequenceOIDs).Scan(&positions)
		if slices.EqualFunc(positions, firstPositions, func(position, first int64) bool { return position != first }) {
			break
		}
		err = cmp.Or(err, clock.Sleep(ctx, pausePollInterval))
	}
	return err
}

// queueRangeSettings makes the settings that formatRangedDefault reads. A comparison uses the branch's own sequences.
func (b *stagingBatch) queueRangeSettings() {
	for _, oid := range b.job.rangedSequenceOIDs {
		name := fmt.Sprint(oid)
		if b.job.id != 0 {
			name = getObjectName("range", b.job.id, oid)
		}
		b.Queue(`SELECT pg_catalog.set_config($1, pg_catalog.regclassin($2::text::cstring)::oid::text, true)`, fmt.Sprint("pgland.range_", oid), name)
	}
}

// findRangeConflict returns a *restartError if a sequence has reached its range, which can also cause a unique violation.
func (j *job) findRangeConflict(ctx context.Context) error {
	if j.id == 0 || j.plan == nil || len(j.rangedSequenceOIDs) == 0 {
		return nil
	}
	_, err := j.stager.Pool.Exec(ctx, verifyRangesSQL, j.id, j.secret, j.rangedSequenceOIDs, false)
	if sqlstate.GetCode(err) != sqlstate.RangeConflict {
		return nil
	}
	return &restartError{cause: err.Error()}
}

// stopAtRangeConflict ends the staging if a sequence has reached its range, which the swap would find only after the whole copy.
func (j *job) stopAtRangeConflict(ctx context.Context) {
	conflict := j.findRangeConflict(ctx)
	if conflict != nil {
		j.stopStaging(conflict)
	}
}

// claimingSwap is a swap that claims its job's ranges.
type claimingSwap struct{ *swap }

// QueueSwap claims them last, because no rollback undoes a claim, and staging would have to start again.
func (s claimingSwap) QueueSwap(batch *pgx.Batch, transaction *execution.Transaction) {
	s.swap.QueueSwap(batch, transaction)
	if len(s.rangedSequenceOIDs) > 0 {
		batch.Queue(verifyRangesSQL, s.id, s.secret, s.rangedSequenceOIDs, true)
	}
}
