package replica_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/branch/replica"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/branch/wal"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const segmentSize = 16 << 20

// fixture is a Replica of a primary that writes only the test's own WAL. It
// fails the test at the first warning, so that no retry can hide a defect.
type fixture struct {
	t       *testing.T
	ctx     context.Context
	cluster *pgtest.Cluster
	admin   *pgx.Conn
	replica *replica.Replica
}

// Write receives the Replica's warnings.
func (f *fixture) Write(line []byte) (int, error) {
	f.t.Errorf("%s", line)
	return len(line), nil
}

func newFixture(t *testing.T) *fixture {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, cluster: pgtest.NewCluster(t, 0, postgres.Settings{"autovacuum": "off"})}
	database := installtest.InstallInto(t, f.cluster.Primary.Database, "CREATE TABLE items (id integer PRIMARY KEY)")
	f.admin = f.cluster.Connect(t)
	directory := branchtest.NewConfig(t, database.ServiceURL).DataDirectory
	require.NoError(t, os.MkdirAll(directory, 0o700))
	driver, _, err := storage.Open(ctx, storage.Auto, directory)
	require.NoError(t, err)
	t.Cleanup(driver.Close)
	pool, err := primary.Connect(ctx, database.ServiceURL, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	f.replica, err = replica.New(ctx, replica.Options{
		Directory: directory, Storage: driver, Binaries: f.cluster.Primary.Instance.Binaries,
		Pool: pool, DatabaseURL: database.ServiceURL, ApplicationName: "pgland_branch_test", GetPeer: func() *replica.Peer { return nil },
		SnapshotInterval: time.Millisecond, MaxMemoryBytes: 1 << 30, ReplayBufferBytes: 16 << 20, BranchBufferBytes: 16 << 20,
		OnSupply: func() {}, Logger: slog.New(slog.NewTextHandler(f, &slog.HandlerOptions{Level: slog.LevelWarn})), Registerer: prometheus.NewRegistry(),
	})
	require.NoError(t, err)
	var runner sync.WaitGroup
	runner.Go(func() { f.replica.Run(ctx) })
	t.Cleanup(func() { cancel(); runner.Wait(); f.replica.Wait() })
	f.waitForSnapshot(1)
	return f
}

func (f *fixture) queryLSN(sql string, arguments ...any) (lsn wal.LSN) {
	require.NoError(f.t, f.admin.QueryRow(f.ctx, sql, arguments...).Scan(&lsn))
	return lsn
}

// writeRecord writes and flushes one record of length bytes, at least 320, and returns its end.
func (f *fixture) writeRecord(length wal.LSN) wal.LSN {
	const overhead = 24 + 5 + 24 + 1 // The headers of the record, its data and the message, and an empty prefix.
	return f.queryLSN(`SELECT pg_logical_emit_message(false, '', repeat('x', $1), true)`, int(length-overhead))
}

// advanceTo writes records until the next one starts distance bytes before a multiple of unit.
func (f *fixture) advanceTo(unit, distance wal.LSN) {
	for {
		position := f.queryLSN("SELECT pg_current_wal_insert_lsn()")
		switch gap := unit - position%unit; {
		case gap > 2*wal.PageSize:
			f.writeRecord((gap - wal.PageSize) / 100 * 99)
		case gap > wal.PageSize || gap < distance+320:
			f.writeRecord(320)
		default:
			f.writeRecord(gap - distance)
			return
		}
	}
}

func (f *fixture) waitForSnapshot(minLSN wal.LSN) {
	for {
		status := f.replica.GetStatus()
		if lsn, _ := pglogrepl.ParseLSN(status.Snapshot.LSN); lsn >= minLSN && status.State == "ready" {
			return
		}
		require.NoError(f.t, f.ctx.Err())
		require.False(f.t, f.t.Failed())
		time.Sleep(10 * time.Millisecond)
	}
}

func (f *fixture) countItems(minLSN wal.LSN) (count int) {
	requirement, err := f.replica.AwaitWAL(f.ctx, 1, minLSN)
	require.NoError(f.t, err)
	reservation := requirement.Reserve()
	for ; reservation == nil; reservation = requirement.Reserve() {
		require.NoError(f.t, f.ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	clone, err := reservation.Start(func(string) {})
	require.NoError(f.t, err)
	defer clone.Destroy()
	assert.GreaterOrEqual(f.t, clone.Position.LSN, minLSN)
	config, err := hostapi.NewTunnelConfig("clone", clone.Dial)
	require.NoError(f.t, err)
	config.User, config.Database = clone.Superuser, "postgres"
	connection, err := pgx.ConnectConfig(f.ctx, config)
	require.NoError(f.t, err)
	defer connection.Close(f.ctx)
	require.NoError(f.t, connection.QueryRow(f.ctx, "SELECT count(*) FROM items").Scan(&count))
	return count
}

func TestReplayResumesAtEveryKindOfRecordBoundary(t *testing.T) {
	t.Parallel()
	for _, unit := range []wal.LSN{wal.PageSize, segmentSize} {
		t.Run(fmt.Sprintf("boundaries of %d bytes", unit), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			writer := f.cluster.Connect(t)
			for index, last := range []struct {
				name             string
				distance, length wal.LSN
			}{
				{name: "the last record ends at the boundary", distance: 400, length: 400},
				{name: "the last record starts at the boundary", length: 400},
				{name: "the boundary splits the last record's header", distance: 8, length: 400},
				{name: "the last record spans several pages", distance: 400, length: 30000},
				{name: "the boundary splits the checkpoint", distance: 264, length: 320},
			} {
				// The transaction is in progress at the snapshot, where promotion treats it as aborted.
				_, err := writer.Exec(f.ctx, fmt.Sprintf("BEGIN; INSERT INTO items VALUES (%d)", index))
				require.NoError(t, err)
				f.advanceTo(unit, last.distance)
				end := f.writeRecord(last.length)
				if last.distance == 264 {
					end = f.writeRecord(400) // It starts 56 record bytes after the boundary.
				}
				f.waitForSnapshot(end)
				assert.Equal(t, index, f.countItems(end), last.name)
				_, err = writer.Exec(f.ctx, "COMMIT")
				require.NoError(t, err)
				assert.Equal(t, index+1, f.countItems(f.queryLSN("SELECT pg_current_wal_flush_lsn()")), last.name)
			}

			f.queryLSN("SELECT pg_switch_wal()")
			f.waitForSnapshot(f.queryLSN("SELECT pg_current_wal_flush_lsn()"))
			f.cluster.Primary.Exec(t, "TRUNCATE items")
			end := f.queryLSN("SELECT pg_current_wal_flush_lsn()")
			f.waitForSnapshot(end)
			assert.Zero(t, f.countItems(end))
		})
	}
}
