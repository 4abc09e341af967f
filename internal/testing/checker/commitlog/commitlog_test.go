package commitlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/testing/checker/nodes"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func startRecorder(t *testing.T, cluster *pgtest.Cluster) *Recorder {
	t.Helper()
	list, err := nodes.Split(cluster.URL)
	require.NoError(t, err)
	recorder, err := StartRecorder(t.Context(), list, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(recorder.Stop)
	return recorder
}

func TestLogFollowsTheSurvivingTimeline(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1, postgres.Settings{"synchronous_standby_names": "", "wal_keep_size": "256MB"})
	primary, standby := cluster.Primary, cluster.Standbys[0]
	primary.Exec(t, "CREATE TABLE notes (text text PRIMARY KEY); INSERT INTO notes VALUES ('before the start')")
	recorder := startRecorder(t, cluster)

	primary.Exec(t, "INSERT INTO notes VALUES ('first segment')")
	primary.Exec(t, "SELECT pg_switch_wal()")
	primary.Exec(t, "INSERT INTO notes VALUES ('before the failover')")
	primary.WaitForStandby(t, standby)
	standby.Promote(t)
	// The former primary keeps running, and even completes the segment of the fork.
	primary.Exec(t, "INSERT INTO notes VALUES ('lost')")
	primary.Exec(t, "SELECT pg_switch_wal()")
	standby.Exec(t, "INSERT INTO notes VALUES ('after the failover')")

	log, err := recorder.Finish(t.Context())
	require.NoError(t, err)
	defer log.Close(t.Context())
	var texts []string
	require.NoError(t, log.Read(t.Context(), func(transaction Transaction) error {
		texts = append(texts, transaction.Changes[0].New.GetColumn("text").Value)
		return nil
	}))
	require.Equal(t, []string{"first segment", "before the failover", "after the failover"}, texts)
}

func TestCatalogSlotSurvivesACrash(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1, nil)
	list, err := nodes.Split(cluster.URL)
	require.NoError(t, err)
	const transactionID = 700
	for index, node := range []*pgtest.Node{cluster.Primary, cluster.Standbys[0]} {
		require.NoError(t, createCatalogSlot(t.Context(), list[index], node.Connect(t), transactionID))
		node.Kill(t)
		node.Start(t)
		var horizon string
		require.NoError(t, node.Connect(t).QueryRow(t.Context(),
			"SELECT concat(xmin, '/', catalog_xmin) FROM pg_replication_slots WHERE slot_name = $1", catalogSlotName).Scan(&horizon))
		require.Equal(t, "/700", horizon, node.NodeName)
	}
}

func TestSessionsOlderThanTheCatalogSlotAreEnded(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1, postgres.Settings{"synchronous_standby_names": "", "autovacuum": "off"})
	primary, standby := cluster.Primary, cluster.Standbys[0]
	list, err := nodes.Split(cluster.URL)
	require.NoError(t, err)
	var transactionID uint64
	require.NoError(t, primary.Connect(t).QueryRow(t.Context(), "SELECT pg_current_xact_id()::text::bigint").Scan(&transactionID))
	primary.WaitForStandby(t, standby)
	older := standby.Connect(t)
	require.ErrorContains(t, maintainCatalogSlot(t.Context(), list[1], standby.Connect(t), transactionID), "57P01")
	require.Eventually(t, func() bool { return older.Ping(t.Context()) != nil }, time.Minute, 10*time.Millisecond)

	newer := standby.Connect(t)
	require.NoError(t, maintainCatalogSlot(t.Context(), list[1], newer, transactionID))
	require.NoError(t, newer.Ping(t.Context()))
}

func TestMissingSegmentIsAnError(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 0, postgres.Settings{"wal_keep_size": "0"})
	recorder := startRecorder(t, cluster)
	recorder.Stop()
	cluster.Primary.Stop(t)
	cluster.Primary.Start(t)
	for range 3 {
		cluster.Primary.Exec(t, "SELECT pg_logical_emit_message(false, 'test', ''), pg_switch_wal()")
		cluster.Primary.Exec(t, "CHECKPOINT")
	}
	_, err := recorder.Finish(t.Context())
	require.ErrorContains(t, err, "the commit log has a gap")
}

func TestAppendChanges(t *testing.T) {
	t.Parallel()
	for line, expected := range map[string][]Change{
		`table "a:b"."t[": UPDATE: old-key: id[integer]:1 new-tuple: id[integer]:2 "x y"[text[]]:'it''s ]: new-tuple:' big[text]:unchanged-toast-datum`: {{
			Table: `"a:b"."t["`, Operation: Update, OldKey: Row{{Name: "id", Value: "1"}},
			New: Row{{Name: "id", Value: "2"}, {Name: `"x y"`, Value: "it's ]: new-tuple:"}, {Name: "big", Value: "unchanged-toast-datum", IsUnchanged: true}},
		}},
		`table public.t: INSERT: a[bit varying]:B'10' b[text]:'null' c[text]:null d[text]:''`: {{
			Table: "public.t", Operation: Insert,
			New: Row{{Name: "a", Value: "10"}, {Name: "b", Value: "null"}, {Name: "c", Value: "null", IsNull: true}, {Name: "d"}},
		}},
		`table public.t: DELETE: (no-tuple-data)`:        {{Table: "public.t", Operation: Delete}},
		`table public.a, public.b: TRUNCATE: (no-flags)`: {{Table: "public.a", Operation: Truncate}, {Table: "public.b", Operation: Truncate}},
	} {
		changes, err := appendChanges(nil, line)
		require.NoError(t, err)
		require.Equal(t, expected, changes)
	}
	_, err := appendChanges(nil, `table public.t: INSERT: a[text]:'unterminated`)
	require.ErrorContains(t, err, "unexpected output")
}
