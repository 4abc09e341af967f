package changefeed

// The creation of a slot waits for every open or prepared write transaction. A slot that
// exists waits for none, but PostgreSQL first reads the WAL that it retains.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/sql/catalog"
)

const (
	// Above maxRereadBytes of retained WAL, a new slot is tried first, for replacementLockTimeout.
	maxRereadBytes         = 128 << 20
	replacementLockTimeout = 1500 * time.Millisecond
	// maxFailedReuseCount streams in a row may end before their coverage starts. Then the slot is replaced.
	maxFailedReuseCount    = 3
	standbyCleanupInterval = 30 * time.Second
)

var (
	errNotLeader   = errors.New("this server is no longer the leader")
	errReplaceable = errors.New("its replication slot is being replaced")
)

// storedSlot is a persistent slot of an earlier stream.
type storedSlot struct {
	Name string
	Kind slotKind
	// SenderPID is 0 if the slot is not in use.
	SenderPID     int32
	IsValid       bool
	RetainedBytes int64
}

// openWrite is the oldest transaction for which the creation of a slot would wait.
type openWrite struct {
	description string
	age         time.Duration
}

// openSlot returns a slot that is ready to stream, and the limits that apply to it.
func (f *Feed) openSlot(ctx context.Context, conn *pgx.Conn, config *pgx.ConnConfig) (*slot, retentionLimits, error) {
	stored, err := f.takeStoredSlot(ctx, conn)
	if err != nil {
		return nil, retentionLimits{}, err
	}
	limits, err := f.loadRetentionLimits(ctx, conn, stored.RetainedBytes)
	if err != nil {
		return nil, limits, err
	}
	blocker, err := findOldestWrite(ctx, conn)
	if err != nil {
		return nil, limits, err
	}
	if !stored.IsValid || stored.Kind > limits.maxKind || f.failedReuseCount >= maxFailedReuseCount {
		if err := dropSlot(ctx, conn, stored.Name); err != nil {
			return nil, limits, err
		}
		f.setState(nil, fmt.Errorf("%w%s", errCreatingSlot, blocker.description))
		created, err := createSlot(ctx, config, f.config, limits.maxKind, slotLockTimeout)
		return created, limits, err
	}
	if (stored.RetainedBytes > maxRereadBytes || stored.Kind < limits.maxKind) && blocker.age < replacementLockTimeout {
		f.setState(nil, errCreatingSlot)
		created, err := createSlot(ctx, config, f.config, limits.maxKind, replacementLockTimeout)
		if err == nil {
			if err := dropSlot(ctx, conn, stored.Name); err != nil {
				return nil, limits, errors.Join(err, created.socket.Close())
			}
			return created, limits, nil
		}
	}
	f.setState(nil, fmt.Errorf("it is reading %d MB of retained WAL", stored.RetainedBytes>>20))
	f.failedReuseCount++
	reused, err := connectSlot(ctx, config, f.config, stored.Name, func(*pgconn.PgConn) (startLSN LSN, err error) {
		err = conn.QueryRow(ctx, markerQuery).Scan(&startLSN)
		return startLSN, err
	})
	if err == nil {
		reused.isReplaceable = stored.RetainedBytes > maxRereadBytes
	}
	return reused, limits, err
}

// checkReplacement returns errReplaceable if s is still reading retained WAL, although the transaction that prevented a new slot has ended.
func (s *stream) checkReplacement(ctx context.Context) error {
	if !s.isReplaceable || s.feed.IsStreaming() {
		return nil
	}
	blocker, err := findOldestWrite(ctx, s.feed.pool)
	if err == nil && blocker.age < replacementLockTimeout {
		return errReplaceable
	}
	return err
}

// takeStoredSlot ends the streams of former leaders, and drops all their slots but the one that it returns.
// It returns the zero value if there is none.
func (f *Feed) takeStoredSlot(ctx context.Context, conn *pgx.Conn) (storedSlot, error) {
	if f.config.IsLeader == nil {
		return storedSlot{}, nil
	}
	for {
		rows, _ := conn.Query(ctx, `
			SELECT slot_name, `+slotKindSQL+`, coalesce(active_pid, 0),
			       invalidation_reason IS NULL AND confirmed_flush_lsn <= pg_current_wal_flush_lsn() IS TRUE,
			       coalesce(pg_current_wal_lsn() - restart_lsn, 0)::bigint
			FROM pg_replication_slots WHERE database = current_database() AND starts_with(slot_name, $1) AND NOT temporary
			ORDER BY active DESC, 4 DESC, 5`, install.FeedSlotPrefix)
		slots, err := pgx.CollectRows(rows, pgx.RowToStructByPos[storedSlot])
		if err != nil {
			return storedSlot{}, fmt.Errorf("list the replication slots: %w", err)
		}
		// In this order, no listed sender belongs to a later leader.
		isLeader, err := f.config.IsLeader(ctx)
		switch {
		case err != nil:
			return storedSlot{}, err
		case !isLeader:
			return storedSlot{}, errNotLeader
		case len(slots) == 0:
			return storedSlot{}, nil
		case slots[0].SenderPID != 0: // A sender whose client does not read needs a second signal.
			_, err = conn.Exec(ctx, `SELECT pg_terminate_backend(active_pid, 100) FROM pg_replication_slots WHERE active_pid = $1`, slots[0].SenderPID)
		case len(slots) > 1:
			err = dropSlot(ctx, conn, slots[1].Name)
		default:
			return slots[0], nil
		}
		if err != nil {
			return storedSlot{}, fmt.Errorf("take over the replication slot: %w", err)
		}
	}
}

func findOldestWrite(ctx context.Context, querier catalog.Querier) (oldest openWrite, err error) {
	err = querier.QueryRow(ctx, `
		SELECT format(', such as that of process %s', pid), now() - xact_start FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND xact_start IS NOT NULL
		UNION ALL
		SELECT format(', such as the prepared transaction with ID %s', transaction), now() - prepared FROM pg_prepared_xacts
		ORDER BY 2 DESC LIMIT 1`).Scan(&oldest.description, &oldest.age)
	if err != nil && !errors.Is(err, pgx.ErrNoRows) {
		return oldest, fmt.Errorf("list the open write transactions: %w", err)
	}
	return oldest, nil
}

// dropSlot does nothing if no slot has that name.
func dropSlot(ctx context.Context, querier catalog.Querier, name string) error {
	if name == "" {
		return nil
	}
	return install.DropFeedSlots(ctx, querier, name)
}

// CleanStandbys drops the slots that a former primary has kept as a standby, until ctx ends. The leader
// calls it whether or not Run is active.
func (f *Feed) CleanStandbys(ctx context.Context) {
	for {
		for _, config := range f.pool.ListNodeConfigs("pgland_slot_cleanup") {
			if err := f.cleanStandby(ctx, config); err != nil {
				f.logger.Debug("cannot check a node for unused replication slots", "host", config.Host, "error", err)
			}
		}
		if clock.Sleep(ctx, standbyCleanupInterval) != nil {
			return
		}
	}
}

func (f *Feed) cleanStandby(ctx context.Context, config *pgx.ConnConfig) error {
	ctx, cancel := context.WithTimeout(ctx, f.config.ServerTimeout)
	defer cancel()
	return install.DropStandbySlots(ctx, config)
}
