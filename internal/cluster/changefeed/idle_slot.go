package changefeed

// While no stream is needed, the slot is advanced without decoding its changes. The next stream then waits for no
// open transaction, as a new slot would, and reads only the last seconds of the WAL again. See journal/idle-cost.md.

import (
	"context"
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/cluster/install"
)

const (
	// maxIdleWriteAge limits the WAL that each advance reads, which starts before the oldest open write transaction.
	maxIdleWriteAge = 5 * time.Second
	// Above minRestartBytes of retained WAL, an advance also logs a record at which decoding can restart. PostgreSQL logs one every 15 s.
	minRestartBytes = 1 << 20
)

// keptSlotsSQL selects the slots that outlive their stream, and whose WAL PostgreSQL limits. $1 is install.FeedSlotPrefix.
const keptSlotsSQL = `
	FROM pg_replication_slots WHERE database = current_database() AND starts_with(slot_name, $1) AND NOT temporary
	  AND invalidation_reason IS NULL AND confirmed_flush_lsn IS NOT NULL AND current_setting('max_slot_wal_keep_size') <> '-1'`

// CanStop reports whether [Feed.AdvanceSlot] can replace Run now, so that a later Run has coverage at once.
// Only one call may be active.
func (f *Feed) CanStop(ctx context.Context) (bool, error) {
	var slotCount int
	var kind slotKind
	var retainedBytes int64
	err := f.pool.QueryRow(ctx, `SELECT count(*), coalesce(max(`+slotKindSQL+`), 0), coalesce(max(pg_current_wal_lsn() - restart_lsn), 0)::bigint`+keptSlotsSQL,
		install.FeedSlotPrefix).Scan(&slotCount, &kind, &retainedBytes)
	if err != nil || slotCount != 1 {
		return false, err
	}
	if f.idleLimits.isOutdated(retainedBytes) {
		if f.idleLimits, err = f.loadRetentionLimits(ctx, f.pool, retainedBytes); err != nil {
			return false, err
		}
	}
	if kind > f.idleLimits.maxKind {
		return false, nil // Run replaces the slot.
	}
	oldest, err := findOldestWrite(ctx, f.pool)
	return err == nil && oldest.age < maxIdleWriteAge, err
}

// AdvanceSlot releases the WAL that a majority has flushed. The leader calls it about once a second while Run is not active.
func (f *Feed) AdvanceSlot(ctx context.Context) error {
	quorum, err := f.pool.GetQuorum(ctx)
	if err != nil {
		return err
	}
	_, err = f.pool.Exec(ctx, `
		SELECT pg_replication_slot_advance(slot_name, $2), CASE WHEN pg_current_wal_lsn() - restart_lsn > $3 THEN pgland.log_restart_point() END`+
		keptSlotsSQL+` AND NOT active AND confirmed_flush_lsn < $2`, install.FeedSlotPrefix, quorum.MajorityLSN, minRestartBytes)
	if err != nil {
		return fmt.Errorf("advance the replication slot: %w", err)
	}
	return nil
}
