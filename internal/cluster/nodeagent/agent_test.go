package nodeagent

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// startAgent returns a database whose node an agent serves.
func startAgent(t *testing.T) *installtest.Database {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	serveNode(t, database.ServiceURL)
	return database
}

func serveNode(t *testing.T, serviceURL string) {
	var task sync.WaitGroup
	task.Go(func() { Run(t.Context(), Config{DatabaseURL: serviceURL}, slog.New(slog.DiscardHandler)) })
	t.Cleanup(task.Wait)
	service := pgtest.Connect(t, serviceURL)
	var report *Report
	require.Eventually(t, func() bool {
		report, _ = GetReport(t.Context(), service)
		return report != nil
	}, time.Minute, pollInterval)
	if strings.Contains(report.Problem, "CAP_SYS_NICE") {
		t.Skip(report.Problem)
	}
	require.Empty(t, report.Problem)
}

func readPriority(pid int) Priority {
	status, _ := readProcessStatus(pid)
	return Priority(status.RTPriority)
}

// getPriority waits for the end of a round of inheritance, which any test of the node can cause.
func getPriority(connection *pgx.Conn) Priority {
	for {
		priority := readPriority(int(connection.PgConn().PID()))
		if priority != priorityInherited {
			return priority
		}
	}
}

func waitForPriority(t *testing.T, connection *pgx.Conn, expected Priority) {
	t.Helper()
	require.Eventually(t, func() bool { return getPriority(connection) == expected }, time.Minute, time.Millisecond)
}

// announceGuard makes watchdog announce guarded, without watching it.
func announceGuard(t *testing.T, watchdog, guarded *pgx.Conn) {
	t.Helper()
	_, err := watchdog.Exec(t.Context(), `BEGIN`)
	require.NoError(t, err)
	for isAnnounced := false; !isAnnounced; {
		require.NoError(t, watchdog.QueryRow(t.Context(), `SELECT pgland.announce_guard($1, '36ms')`, guarded.PgConn().PID()).Scan(&isAnnounced))
	}
}

func TestBackendHasPriorityOnlyWhileItHoldsLocks(t *testing.T) {
	database := startAgent(t)
	pool, err := primary.Connect(t.Context(), database.ServiceURL, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer pool.Close()
	runner := fence.NewRunner(fence.Options{Limits: fence.Limits{FenceTimeout: time.Minute, FenceShare: 1, TransactionTimeout: time.Hour}, Database: pool})
	defer runner.Close()
	connection := pgtest.Connect(t, database.RunnerURL)
	require.NoError(t, runner.Run(t.Context(), fence.Transaction{Connection: connection}, func(ctx context.Context, guard *fence.Guard) error {
		assert.Equal(t, priorityNormal, getPriority(connection))
		batch := &pgx.Batch{}
		require.NoError(t, guard.BeginLocking(ctx, batch, 0))
		require.NoError(t, connection.SendBatch(ctx, batch).Close())
		waitForPriority(t, connection, priorityGuarded)
		return nil
	}))
	waitForPriority(t, connection, priorityNormal)
}

func TestAgentEndsAWaitThatTheWatchdogDoesNot(t *testing.T) {
	database := startAgent(t)
	// The first two are ignored: a customer is guarded, and a proposal claims to be a watchdog.
	urls := [][2]string{{database.ServiceURL, database.AppURL}, {database.RunnerURL, database.RunnerURL}, {database.ServiceURL, database.RunnerURL}}
	for index, pair := range urls {
		guarded := pgtest.Connect(t, pair[1])
		_, err := guarded.Exec(t.Context(), `SELECT pg_advisory_lock($1)`, index)
		require.NoError(t, err)
		announceGuard(t, pgtest.Connect(t, pair[0]), guarded)
		if index == len(urls)-1 {
			_, err = pgtest.Connect(t, database.AppURL).Exec(t.Context(), `SELECT set_config('lock_timeout', '1min', true), pg_advisory_lock($1)`, index)
			assert.NoError(t, err)
			continue
		}
		_, err = pgtest.Connect(t, database.AppURL).Exec(t.Context(), `SELECT set_config('lock_timeout', '300ms', true), pg_advisory_lock($1)`, index)
		assert.ErrorContains(t, err, "lock timeout")
		assert.Equal(t, priorityNormal, getPriority(guarded))
	}
}

func TestPriorityThatAStoppedAgentLeftEndsTheSession(t *testing.T) {
	database := startAgent(t)
	raised := pgtest.Connect(t, database.RunnerURL)
	normal := pgtest.Connect(t, database.RunnerURL)
	require.NoError(t, setPriority(int(raised.PgConn().PID()), priorityGuarded, 0))
	_, err := normal.Exec(t.Context(), `SELECT pgland.terminate_realtime_runners()`)
	require.ErrorContains(t, err, "SQLSTATE 42501")
	_, err = pgtest.Connect(t, database.ServiceURL).Exec(t.Context(), `SELECT pgland.terminate_realtime_runners()`)
	require.NoError(t, err)
	_, err = raised.Exec(t.Context(), `SELECT pg_sleep(60)`)
	assert.Error(t, err)
	assert.NoError(t, normal.Ping(t.Context()))
}

func TestReportedVolumesEqualThoseOfStat(t *testing.T) {
	const volumesSQL = `SELECT array_agg((identity, available_bytes > 0, holds_data))::text FROM pgland_shadow.list_volumes('{1259}')`
	service := pgtest.Connect(t, startAgent(t).ServiceURL)
	report, err := GetReport(t.Context(), service)
	require.NoError(t, err)
	require.NotEmpty(t, report.Volumes)
	var reported string
	var expected string
	require.NoError(t, service.QueryRow(t.Context(), volumesSQL).Scan(&reported))
	require.NoError(t, pgtest.Connect(t, installtest.NewDatabase(t, "").ServiceURL).QueryRow(t.Context(), volumesSQL).Scan(&expected))
	assert.Equal(t, expected, reported)
}

func TestAgentServesAStandbyOnceItIsPromoted(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1)
	database := installtest.InstallInto(t, cluster.Primary.Database, "")
	database.Exec(t, `SET synchronous_commit = remote_apply; CREATE TABLE replayed ()`)
	standby := cluster.Standbys[0]
	addresses := strings.NewReplacer(cluster.Primary.Instance.GetAddress(), standby.Instance.GetAddress())
	serveNode(t, addresses.Replace(database.ServiceURL))
	standby.Exec(t, `SELECT pg_promote()`)
	watchdog := pgtest.Connect(t, addresses.Replace(database.ServiceURL))
	announceGuard(t, watchdog, pgtest.Connect(t, addresses.Replace(database.RunnerURL)))
	waitForPriority(t, watchdog, priorityWatchdog)
}
