package storage

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/testing/checker/nodes"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestStaleFileOnAStandbyIsFound(t *testing.T) {
	t.Parallel()
	for relation, expected := range map[string]string{"notes_pkey": "lacks matching index tuple", "notes": "public.notes differs between the nodes"} {
		t.Run(relation, func(t *testing.T) {
			t.Parallel()
			cluster := pgtest.NewCluster(t, 2, postgres.Settings{"wal_log_hints": "on"})
			primary, standby := cluster.Primary, cluster.Standbys[0]
			list, err := nodes.Split(cluster.URL)
			require.NoError(t, err)
			primary.Exec(t, SetupSQL+"; CREATE TABLE notes (id integer PRIMARY KEY)")
			var path string
			require.NoError(t, primary.Connect(t).QueryRow(t.Context(), "SELECT pg_relation_filepath($1::text)", relation).Scan(&path))
			path = filepath.Join(standby.Instance.DataDirectory, path)
			// Recovery then starts after the insert.
			insertAndStop := func(id string) {
				primary.Exec(t, "INSERT INTO notes VALUES ("+id+")")
				primary.Exec(t, "CHECKPOINT")
				primary.WaitForStandby(t, standby)
				standby.Stop(t)
			}
			insertAndStop("1")
			stale, err := os.ReadFile(path)
			require.NoError(t, err)
			result, err := Check(t.Context(), list, time.Minute)
			require.NoError(t, err)
			require.Equal(t, Result{UncheckedNodes: []string{list[1].Address}}, result)

			standby.Start(t)
			insertAndStop("2")
			require.NoError(t, os.WriteFile(path, stale, 0o600))
			standby.Start(t)
			primary.Exec(t, "CHECKPOINT")
			primary.WaitForStandby(t, standby)
			// The standby lags, and then receives all WAL that Check has caused so far. If
			// Check has read the table on the primary, that WAL repairs the stale page.
			standby.Exec(t, "SELECT pg_wal_replay_pause()")
			var checking errgroup.Group
			checking.Go(func() (err error) {
				result, err = Check(t.Context(), list, time.Minute)
				return err
			})
			primary.Exec(t, "SELECT pg_sleep(1); CHECKPOINT")
			standby.Exec(t, "SELECT pg_wal_replay_resume()")
			require.NoError(t, checking.Wait())
			require.Empty(t, result.UncheckedNodes)
			require.Contains(t, strings.Join(result.Corruptions, "\n"), expected)
			require.Contains(t, result.Corruptions[0], list[1].Address)
		})
	}
}

func TestEndedSessionIsRetried(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	database.Exec(t, "CREATE SEQUENCE attempts")
	retrying := &session{node: nodes.Node{URL: database.URL}}
	defer retrying.close(t.Context())
	var attempt int
	require.NoError(t, retrying.queryValue(t.Context(),
		"SELECT n FROM nextval('attempts') n WHERE CASE WHEN n = 1 THEN pg_terminate_backend(pg_backend_pid()) ELSE true END", time.Minute, &attempt))
	require.Equal(t, 2, attempt)
}

func TestConnectionTimeoutIsRetried(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary
	node.Pause(t)
	retrying := &session{node: nodes.Node{URL: node.URL}}
	defer retrying.close(t.Context())
	var querying errgroup.Group
	querying.Go(func() error { return retrying.queryValue(t.Context(), "SELECT 1", time.Minute, new(int)) })
	time.Sleep(1500 * time.Millisecond) // Longer than the timeout of nodes.Node.Connect.
	node.Resume(t)
	require.NoError(t, querying.Wait())
}

func TestErrorIsIgnoredOnlyForARelationThatIsBeingDropped(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	database.Exec(t, `CREATE TABLE notes (id integer PRIMARY KEY); CREATE INDEX invalid ON notes (id);
		UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'invalid'::regclass`)
	checking := &session{node: nodes.Node{URL: database.URL}}
	defer checking.close(t.Context())
	for relation, isIgnored := range map[string]bool{"notes": false, "notes_pkey": false, "invalid": true, "missing": true} {
		failing := check{SQL: "SELECT (1 / 0)::text"}
		require.NoError(t, database.Connect(t).QueryRow(t.Context(), "SELECT coalesce(to_regclass($1)::oid, 0)", relation).Scan(&failing.OID))
		_, err := checking.runCheck(t.Context(), failing, time.Minute)
		require.Equal(t, isIgnored, err == nil, "%s: %v", relation, err)
	}
}
