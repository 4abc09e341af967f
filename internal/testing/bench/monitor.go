package bench

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/workload"
)

const (
	sampleInterval     = 100 * time.Millisecond
	sizeSampleInterval = time.Second
)

// figuresSQL leaves out the branch hosts, which are standbys too, and vacuums,
// whose snapshots do not delay pruning. It also leaves out idle sessions: one that
// is reading notifications has a brief snapshot, and the xact_start of its LISTEN.
// A shadow landing's clock transaction has a snapshot only during a statement, so its age counts from query_start.
const figuresSQL = `
	SELECT
		(SELECT coalesce(1000 * extract(epoch FROM max(replay_lag)), 0) FROM pg_stat_replication
			WHERE replay_lsn IS NOT NULL AND NOT starts_with(application_name, 'pgland_')),
		(SELECT coalesce(max(pg_current_wal_lsn() - confirmed_flush_lsn), 0) FROM pg_replication_slots
			WHERE starts_with(slot_name, 'pgland')),
		(SELECT coalesce(max(pg_current_wal_lsn() - restart_lsn), 0) FROM pg_replication_slots
			WHERE starts_with(slot_name, 'pgland')),
		(pg_current_wal_lsn() - '0/0')::bigint,
		array(SELECT coalesce(wait_event, 'CPU') FROM pg_stat_activity WHERE application_name = '` + workload.ApplicationName + `' AND state = 'active'),
		coalesce(1000 * extract(epoch FROM clock_timestamp() - min(held_since)), 0),
		coalesce(1000 * extract(epoch FROM clock_timestamp() - min(held_since) FILTER (WHERE starts_with(application_name, 'pgland_'))), 0),
		coalesce((array_agg(concat_ws(', ', application_name, state, wait_event, left(query, 200)) ORDER BY held_since)
			FILTER (WHERE starts_with(application_name, 'pgland_')))[1], '')
	FROM pg_stat_activity, LATERAL (SELECT CASE application_name WHEN 'pgland_shadow_clock' THEN query_start ELSE xact_start END) snapshot (held_since)
	WHERE backend_type = 'client backend' AND (backend_xmin IS NOT NULL OR backend_xid IS NOT NULL)
		AND state <> 'idle' AND NOT starts_with(query, 'VACUUM')`

// DatabaseFigures holds the maxima of samples taken on the primary every 100 ms.
type DatabaseFigures struct {
	SampleCount            int     `json:"sample_count"`
	ReplicaLagMilliseconds float64 `json:"replica_lag_ms"`
	// FeedLagBytes is the WAL that the change feed has not yet confirmed.
	FeedLagBytes int64 `json:"feed_lag_bytes"`
	// RetainedWALBytes is the WAL that pgland's slots keep on the primary.
	RetainedWALBytes int64 `json:"retained_wal_bytes"`
	// WALBytes is the WAL that the primary wrote.
	WALBytes int64 `json:"wal_bytes"`
	// The sizes of the database and of the primary's pg_wal, sampled every second.
	DatabaseBytes     int64 `json:"database_bytes"`
	WALDirectoryBytes int64 `json:"wal_directory_bytes"`
	// WaitCounts counts the samples of active customers' sessions by their wait event.
	WaitCounts map[string]int `json:"customer_wait_counts,omitempty"`
	// The age of the oldest transaction with a snapshot or a transaction ID, among
	// all sessions and among pgland's.
	OldestSnapshotMilliseconds       float64 `json:"oldest_snapshot_ms"`
	OldestPglandSnapshotMilliseconds float64 `json:"oldest_pgland_snapshot_ms"`
	// OldestPglandSession has that session's name, state, wait event and query.
	OldestPglandSession string `json:"oldest_pgland_session"`
	// VacuumCount is the number of the scenario's vacuums that completed.
	VacuumCount int `json:"vacuum_count"`
	// LastError is the last failure of a sample or a vacuum.
	LastError string `json:"last_error,omitempty"`
}

func (f *DatabaseFigures) merge(other DatabaseFigures) {
	f.SampleCount += other.SampleCount
	f.VacuumCount += other.VacuumCount
	f.WALBytes += other.WALBytes
	f.ReplicaLagMilliseconds = max(f.ReplicaLagMilliseconds, other.ReplicaLagMilliseconds)
	f.FeedLagBytes = max(f.FeedLagBytes, other.FeedLagBytes)
	f.RetainedWALBytes = max(f.RetainedWALBytes, other.RetainedWALBytes)
	f.DatabaseBytes = max(f.DatabaseBytes, other.DatabaseBytes)
	f.WALDirectoryBytes = max(f.WALDirectoryBytes, other.WALDirectoryBytes)
	f.OldestSnapshotMilliseconds = max(f.OldestSnapshotMilliseconds, other.OldestSnapshotMilliseconds)
	if other.OldestPglandSnapshotMilliseconds > f.OldestPglandSnapshotMilliseconds {
		f.OldestPglandSnapshotMilliseconds, f.OldestPglandSession = other.OldestPglandSnapshotMilliseconds, other.OldestPglandSession
	}
	if f.WaitCounts == nil {
		f.WaitCounts = map[string]int{}
	}
	for event, count := range other.WaitCounts {
		f.WaitCounts[event] += count
	}
	f.LastError = cmp.Or(other.LastError, f.LastError)
}

// monitor samples the primary, and runs the scenario's vacuums.
type monitor struct {
	adminURL string
	cancel   context.CancelFunc
	workers  sync.WaitGroup
	mutex    sync.Mutex
	figures  DatabaseFigures
	// walPosition is that of the previous sample.
	walPosition int64
}

func startMonitor(ctx context.Context, adminURL string, runsVacuum bool) *monitor {
	m := &monitor{adminURL: adminURL}
	ctx, m.cancel = context.WithCancel(ctx)
	m.workers.Go(func() { m.repeatStep(ctx, m.takeSample) })
	m.workers.Go(func() { m.repeatStep(ctx, m.takeSizeSample) })
	if runsVacuum {
		for _, table := range []string{"accounts", "ledger"} {
			m.workers.Go(func() {
				m.repeatStep(ctx, func(ctx context.Context, conn *pgx.Conn) error { return m.vacuumTable(ctx, conn, table) })
			})
		}
	}
	return m
}

func (m *monitor) stop() {
	m.cancel()
	m.workers.Wait()
}

// takeFigures returns the figures since the previous call.
func (m *monitor) takeFigures() (figures DatabaseFigures) {
	m.updateFigures(func(current *DatabaseFigures) { figures, *current = *current, DatabaseFigures{} })
	return figures
}

func (m *monitor) updateFigures(update func(*DatabaseFigures)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(&m.figures)
}

// repeatStep calls step until ctx ends, and reconnects after each error.
func (m *monitor) repeatStep(ctx context.Context, step func(context.Context, *pgx.Conn) error) {
	for ctx.Err() == nil {
		conn, err := workload.Connect(ctx, m.adminURL)
		if err == nil {
			for err == nil {
				err = step(ctx, conn)
			}
			_ = conn.Close(ctx)
		}
		if clock.Sleep(ctx, sampleInterval) == nil {
			m.updateFigures(func(figures *DatabaseFigures) { figures.LastError = err.Error() })
		}
	}
}

func (m *monitor) takeSample(ctx context.Context, conn *pgx.Conn) error {
	sample := DatabaseFigures{SampleCount: 1, WaitCounts: map[string]int{}}
	var walPosition int64
	var waitEvents []string
	err := conn.QueryRow(ctx, figuresSQL).Scan(
		&sample.ReplicaLagMilliseconds, &sample.FeedLagBytes, &sample.RetainedWALBytes, &walPosition, &waitEvents,
		&sample.OldestSnapshotMilliseconds, &sample.OldestPglandSnapshotMilliseconds, &sample.OldestPglandSession)
	if err != nil {
		return err
	}
	sample.WALBytes, m.walPosition = max(walPosition-cmp.Or(m.walPosition, walPosition), 0), walPosition
	for _, event := range waitEvents {
		sample.WaitCounts[event]++
	}
	m.updateFigures(func(figures *DatabaseFigures) { figures.merge(sample) })
	return clock.Sleep(ctx, sampleInterval)
}

func (m *monitor) takeSizeSample(ctx context.Context, conn *pgx.Conn) error {
	var sample DatabaseFigures
	err := conn.QueryRow(ctx, "SELECT pg_database_size(current_database()), sum(size) FROM pg_ls_waldir()").Scan(&sample.DatabaseBytes, &sample.WALDirectoryBytes)
	if err != nil {
		return err
	}
	m.updateFigures(func(figures *DatabaseFigures) { figures.merge(sample) })
	return clock.Sleep(ctx, sizeSampleInterval)
}

// vacuumTable is throttled and reads every page, so that it holds
// its lock for a long time, as a vacuum of a large table does.
func (m *monitor) vacuumTable(ctx context.Context, conn *pgx.Conn, table string) error {
	for _, sql := range []string{"SET vacuum_cost_delay = '10ms'", "VACUUM (DISABLE_PAGE_SKIPPING, TRUNCATE false) " + table} {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return err
		}
	}
	m.updateFigures(func(figures *DatabaseFigures) { figures.VacuumCount++ })
	return nil
}
