package store_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestLeaderIsReplacedEarlyOnlyAfterItsFeedHasDisconnected(t *testing.T) {
	t.Parallel()
	database := installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, "")
	const insertLeaderSQL = `DELETE FROM pgland.leader; INSERT INTO pgland.leader VALUES (true, 'leader', now() - interval '600ms', true)`
	session := pgtest.Connect(t, database.ServiceURL)
	removesLeader := func() bool {
		pgtest.Execute(t, session, insertLeaderSQL)
		require.NoError(t, store.RemoveExitedLeader(t.Context(), session, "other"))
		return pgtest.QueryValue[bool](t, session, `SELECT NOT EXISTS (SELECT FROM pgland.leader)`)
	}
	pgtest.Execute(t, session, `INSERT INTO pgland.leader SELECT true, 'leader', backend_start - interval '1s', true FROM pg_stat_get_activity(pg_backend_pid())`)
	require.NoError(t, store.RemoveExitedLeader(t.Context(), session, "other"))
	assert.True(t, pgtest.QueryValue[bool](t, session, `SELECT EXISTS (SELECT FROM pgland.leader)`), "the session is younger than the heartbeat")

	pgtest.WaitUntilTrue(t, session, `SELECT backend_start < now() - interval '700ms' FROM pg_stat_get_activity(pg_backend_pid())`)
	feed := pgtest.Connect(t, database.ServiceURL)
	pgtest.Execute(t, feed, `SELECT pg_create_logical_replication_slot('`+install.FeedSlotPrefix+`test', 'pgoutput', true)`)
	assert.False(t, removesLeader())
	require.NoError(t, feed.Close(t.Context()))
	pgtest.WaitUntilTrue(t, session, `SELECT NOT EXISTS (SELECT FROM pg_replication_slots WHERE active)`)
	assert.True(t, removesLeader())
}
