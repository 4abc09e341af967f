package store_test

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func connectStore(t *testing.T, database *installtest.Database) *store.Store {
	t.Helper()
	pool, err := primary.Connect(t.Context(), database.ServiceURL, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return store.New(pool, slog.New(slog.DiscardHandler))
}

func TestConfirmationsWithoutAMajorityLeaveConnectionsForReads(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1)
	database := installtest.InstallIntoCluster(t, cluster, "")
	proposals := connectStore(t, database)
	admin := database.Connect(t)
	cluster.Standbys[0].Pause(t)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cluster.Standbys[0].Resume(t)
	var finishedCount atomic.Int64
	for range 40 {
		workers.Go(func() {
			_, _ = proposals.Confirm(t.Context(), "proposal")
			finishedCount.Add(1)
		})
	}
	pgtest.WaitUntilTrue(t, admin, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'pgland')`)
	_, err := proposals.GetStatus(t.Context())
	require.NoError(t, err)
	assert.Less(t, finishedCount.Load(), int64(16), "the read waited for the timeouts of the pool's 16 connections")
}

func TestOnlyTheLeaderTerminatesOpenLandings(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	proposals := connectStore(t, database)
	landing := pgtest.Connect(t, database.RunnerURL)
	pgtest.Execute(t, landing, `BEGIN; SELECT pg_current_xact_id()`)
	_, _, err := proposals.SendHeartbeat(t.Context(), store.Heartbeat{ServerID: "leader", ServerName: "leader"})
	require.NoError(t, err)

	require.NoError(t, proposals.TerminateLandingSessions(t.Context(), "other"))
	require.NoError(t, landing.Ping(t.Context()))
	require.NoError(t, proposals.TerminateLandingSessions(t.Context(), "leader"))
	_, err = landing.Exec(t.Context(), `SELECT pg_sleep(30)`)
	require.Error(t, err)
}
