package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// This is expected to fail: pruning the heartbeats' dead rows conflicts with every older snapshot on a standby without hot_standby_feedback.
func TestHeartbeatsCancelNoSnapshotOnAStandby(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1, postgres.Settings{"hot_standby_feedback": "off", "max_standby_streaming_delay": "0", "autovacuum": "off"})
	proposals := connectStore(t, installtest.InstallInto(t, cluster.Primary.Database, ""))
	reader := cluster.Standbys[0].Connect(t)
	pgtest.WaitUntilTrue(t, reader, `SELECT pg_last_wal_replay_lsn() >= '`+pgtest.QueryValue[string](t, cluster.Primary.Connect(t), `SELECT pg_current_wal_flush_lsn()::text`)+`'`)
	pgtest.Execute(t, reader, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	var readError error
	for deadline := time.Now().Add(time.Minute); readError == nil && time.Now().Before(deadline); {
		_, _, err := proposals.SendHeartbeat(t.Context(), store.Heartbeat{ServerID: "server", ServerName: "server"})
		require.NoError(t, err)
		_, readError = reader.Exec(t.Context(), `SELECT`)
	}
	require.Error(t, readError)
	pgtest.WaitUntilTrue(t, cluster.Standbys[0].Connect(t), `SELECT sum(confl_snapshot) > 0 FROM pg_stat_database_conflicts`)
	t.Skip("expected failure: the standby ended the snapshot, although only pgland wrote")
}
