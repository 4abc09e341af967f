package shadow

// The defaults that use one of plan.rangedSequenceOIDs draw from a range ahead of
// that sequence, which the swap claims. See 28_sequence_ranges.sql.

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/execution"
)

const (
	verifyRangesSQL = `SELECT pgland_shadow.verify_sequence_ranges($1, $2, $3, $4)`
	// minRangeDuration covers the waits for snapshots and locks.
	minRangeDuration = 2 * time.Minute
)

// formatRangedDefault returns the expression that replaces a call of nextval on sequenceOID.
// A workspace is older than its job's objects, so a setting names the range.
func formatRangedDefault(sequenceOID uint32) string {
	return fmt.Sprintf(`pg_catalog.nextval(pg_catalog.current_setting('pgland.range_%d')::pg_catalog.oid::pg_catalog.regclass)`, sequenceOID)
}

// createSequenceRanges precedes the job's first batch. Each earlier conflict doubles the distance of the ranges.
func (j *job) createSequenceRanges(ctx context.Context) error {
	duration := minRangeDuration + maxSlowdown*(execution.SumDurations(j.expected.Durations)+time.Duration(j.countCopiedRows())*copyRowDuration)
	for _, oid := range j.rangedSequenceOIDs {
		_, err := j.workers[0].GetConnection().Exec(ctx, `SELECT pgland_shadow.create_sequence_range($1, $2, $3::oid, $4, $5)`,
			j.id, j.secret, oid, duration<<j.rangeConflictCount, j.rangeConflictCount > 0)
		if err != nil {
			return err
		}
	}
	return nil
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

// claimingSwap is a swap that claims its job's ranges.
type claimingSwap struct{ *swap }

// QueueSwap claims them last, because no rollback undoes a claim, and staging would have to start again.
func (s claimingSwap) QueueSwap(batch *pgx.Batch, transaction *execution.Transaction) {
	s.swap.QueueSwap(batch, transaction)
	if len(s.rangedSequenceOIDs) > 0 {
		batch.Queue(verifyRangesSQL, s.id, s.secret, s.rangedSequenceOIDs, true)
	}
}
