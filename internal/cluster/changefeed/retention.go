package changefeed

import (
	"context"
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/sql/catalog"
)

const (
	// Free space is measured again after retentionInterval, or when the slot retains retentionStepBytes more.
	retentionInterval  = 30 * time.Second
	retentionStepBytes = 1 << 30
	// assumedAvailableBytes applies if the primary cannot report its free space.
	assumedAvailableBytes = 8 << 30
)

// slotKind says what a slot outlives. A greater kind includes the lesser ones.
type slotKind int

const (
	slotTemporary slotKind = iota
	slotPersistent
	slotFailover
)

// slotKindSQL is the slotKind of a row of pg_replication_slots.
const slotKindSQL = `(NOT temporary)::int + failover::int`

// retentionLimits says what the primary's disk and settings permit.
type retentionLimits struct {
	maxRetainedBytes int64
	maxKind          slotKind

	measuredAt            time.Time
	measuredRetainedBytes int64
}

func (r retentionLimits) isOutdated(retainedBytes int64) bool {
	return time.Since(r.measuredAt) > retentionInterval || retainedBytes > r.measuredRetainedBytes+retentionStepBytes
}

// The stream of a failover slot would wait for each standby in synchronized_standby_slots, inside the fence.
const retentionSettingsQuery = `
	SELECT pg_size_bytes(current_setting('max_wal_size')), pg_size_bytes(current_setting('max_slot_wal_keep_size')),
	       current_setting('sync_replication_slots')::boolean AND current_setting('synchronized_standby_slots') = ''`

// loadRetentionLimits lets a slot, which now retains retainedBytes, use half of the space that is free without it.
// A slot may outlive this process only if PostgreSQL itself enforces that limit.
func (f *Feed) loadRetentionLimits(ctx context.Context, querier catalog.Querier, retainedBytes int64) (retentionLimits, error) {
	var maxWALBytes, keepBytes, availableBytes int64
	var isSynchronized bool
	err := querier.QueryRow(ctx, retentionSettingsQuery).Scan(&maxWALBytes, &keepBytes, &isSynchronized)
	if err != nil {
		return retentionLimits{}, fmt.Errorf("read the primary's WAL settings: %w", err)
	}
	err = querier.QueryRow(ctx, `SELECT coalesce(min(available_bytes), 0) + $1 FROM pgland_shadow.list_volumes('{}')`, retainedBytes).Scan(&availableBytes)
	if code := sqlstate.GetCode(err); code != "" && !sqlstate.IsTransient(code) {
		availableBytes = assumedAvailableBytes
	} else if err != nil {
		return retentionLimits{}, fmt.Errorf("read the primary's free space: %w", err)
	}
	limits := retentionLimits{maxRetainedBytes: max(maxWALBytes, availableBytes/2), measuredAt: time.Now(), measuredRetainedBytes: retainedBytes}
	switch {
	case f.config.IsLeader == nil || keepBytes < 0 || keepBytes > limits.maxRetainedBytes:
		limits.maxKind = slotTemporary
	case isSynchronized:
		limits.maxKind = slotFailover
	default:
		limits.maxKind = slotPersistent
	}
	if f.config.MaxRetainedWALBytes > 0 {
		limits.maxRetainedBytes = f.config.MaxRetainedWALBytes
	}
	return limits, nil
}
