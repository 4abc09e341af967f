package changefeed_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// setStandbyNames returns once the session of conn and the feed have loaded the value.
func setStandbyNames(t *testing.T, f *fixture, conn *pgx.Conn, setting string) {
	t.Helper()
	require.NoError(t, f.cluster.Primary.Instance.Configure(postgres.Settings{"synchronous_standby_names": setting}))
	require.NoError(t, f.cluster.Primary.Instance.Reload())
	pgtest.WaitUntilTrue(t, conn, `SELECT current_setting('synchronous_standby_names') = '`+setting+`'`)
	waitForStatusUpdates(t, conn)
}

// waitForStatusUpdates returns after two more status updates, so the feed computed the second one after the call.
func waitForStatusUpdates(t *testing.T, conn *pgx.Conn) {
	t.Helper()
	for range 2 {
		startTime := pgtest.QueryValue[string](t, conn, `SELECT now()::text`)
		pgtest.WaitUntilTrue(t, conn, `SELECT coalesce(reply_time > '`+startTime+`', false) FROM pg_stat_replication WHERE application_name = 'pgland_feed'`)
	}
}

func TestFeedReleasesNoCommitUnderWildcard(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		setting, clusterSize string
		stoppedCount         int
	}{
		"no standby":                {"*", "3", 2},
		"stored cluster size of 1":  {"*", "1", 2},
		"one of two required (ANY)": {"ANY 2 (*)", "3", 1},
		"one of two required":       {"FIRST 2 (*)", "3", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, installCluster(t, 2, itemsSchema))
			admin, customer := f.cluster.Primary.Connect(t), f.cluster.Connect(t)
			pgtest.Execute(t, admin, `UPDATE pgland.settings SET cluster_size = `+testCase.clusterSize)
			setStandbyNames(t, f, admin, testCase.setting)
			stoppedStandbys := f.cluster.Standbys[:testCase.stoppedCount]
			for _, standby := range stoppedStandbys {
				standby.Stop(t)
			}
			commitErrors := make(chan error, 1)
			go func() {
				_, err := customer.Exec(t.Context(), `INSERT INTO items VALUES (1)`)
				commitErrors <- err
			}()
			pgtest.WaitUntilTrue(t, admin, `SELECT EXISTS (TABLE items) OR EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ^@ 'INSERT')`)

			assert.Len(t, f.syncChanges(t), 1)
			waitForStatusUpdates(t, admin)
			assert.Zero(t, pgtest.QueryValue[int](t, admin, `SELECT count(*) FROM items`), "the feed acknowledged the commit as a standby")

			stoppedStandbys[0].Start(t)
			assert.NoError(t, pgtest.ReceiveValue(t, commitErrors))
		})
	}
}

func TestFeedIsNotTheSynchronousStandbyUnderWildcard(t *testing.T) {
	t.Parallel()
	cluster := installCluster(t, 1, itemsSchema)
	// Among equal priorities PostgreSQL selects the lowest WAL sender index, which the feed gets by connecting first.
	admin := cluster.Primary.Connect(t)
	cluster.Standbys[0].Stop(t)
	pgtest.WaitUntilTrue(t, admin, `SELECT count(*) = 0 FROM pg_stat_replication`)
	f := startFixture(t, cluster)
	cluster.Standbys[0].Start(t)
	setStandbyNames(t, f, admin, "FIRST 1 (*)")

	cluster.Primary.Exec(t, `INSERT INTO items VALUES (1)`)
	endLSN := pgtest.QueryValue[string](t, admin, `SELECT pg_current_wal_lsn()::text`)
	pgtest.WaitUntilTrue(t, admin, `SELECT pg_log_standby_snapshot() IS NOT NULL AND restart_lsn >= '`+endLSN+`' FROM pg_replication_slots WHERE slot_type = 'logical'`)
	pgtest.WaitUntilTrue(t, admin, `SELECT sync_state = 'sync' FROM pg_stat_replication WHERE application_name = 'node2'`)
	assert.Empty(t, f.gaps)

	cluster.Primary.Stop(t)
	assert.Error(t, pgtest.ReceiveValue(t, f.gaps))
}
