package changefeed_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestChanges(t *testing.T) {
	t.Parallel()
	cluster := installCluster(t, 0, itemsSchema+`;
		CREATE TABLE documents (id text PRIMARY KEY, revision int, body text);
		ALTER TABLE documents ALTER body SET STORAGE EXTERNAL, ALTER id SET STORAGE EXTERNAL;
		CREATE TABLE audited (id int PRIMARY KEY, note text);
		ALTER TABLE audited REPLICA IDENTITY FULL;
		CREATE TABLE history (note text);
		CREATE TABLE no_columns ();
		CREATE TABLE derived (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (id * 2) STORED, note text);
		CREATE TABLE ledger (id int PRIMARY KEY) PARTITION BY RANGE (id);
		CREATE TABLE ledger_low PARTITION OF ledger FOR VALUES FROM (0) TO (10);
		CREATE TABLE ledger_high PARTITION OF ledger FOR VALUES FROM (10) TO (20);
		CREATE TYPE mood AS ENUM ('calm');
		CREATE TABLE formats (t timestamptz PRIMARY KEY, i interval, f float8, b bytea, m mood)`,
		postgres.Settings{
			"DateStyle": "German", "TimeZone": "Asia/Tokyo", "IntervalStyle": "iso_8601", "extra_float_digits": "-5", "bytea_output": "escape",
		})
	f := startFixture(t, cluster)
	formatTableChange := func(operation, table string) string {
		return fmt.Sprintf("%s %d", operation, pgtest.QueryValue[uint32](t, cluster.Primary.Connect(t), fmt.Sprintf("SELECT '%s'::regclass::oid", table)))
	}
	longValue := strings.Repeat("x", 30)

	for _, step := range []struct {
		name, sql string
		expected  []string
	}{
		{"insert", `INSERT INTO items VALUES (1, NULL), (2, '')`, []string{"insert items new(*id=1 note=<null>)", "insert items new(*id=2 note=)"}},
		{"update", `UPDATE items SET note = 'é' WHERE id = 1`, []string{"update items new(*id=1 note=é)"}},
		{"key update", `UPDATE items SET id = 3 WHERE id = 1`, []string{"update items old(*id=1 note=<absent>) new(*id=3 note=é)"}},
		{"delete", `DELETE FROM items WHERE id = 3`, []string{"delete items old(*id=3 note=<absent>)"}},
		{"rollback", `BEGIN; INSERT INTO items VALUES (4); ROLLBACK`, nil},
		{
			"savepoint", `BEGIN; SAVEPOINT s; INSERT INTO items VALUES (4); ROLLBACK TO s; INSERT INTO items VALUES (5); COMMIT`,
			[]string{"insert items new(*id=5 note=<null>)"},
		},
		{"prepare", `BEGIN; INSERT INTO items VALUES (6); PREPARE TRANSACTION 'p'`, nil},
		{"commit prepared", `COMMIT PREPARED 'p'`, []string{"insert items new(*id=6 note=<null>)"}},
		{
			"rows that share one LSN", `COPY items (id) FROM PROGRAM 'seq 7 8'`,
			[]string{"insert items new(*id=7 note=<null>)", "insert items new(*id=8 note=<null>)"},
		},
		{"unchanged TOAST value", `INSERT INTO documents VALUES ('a', 1, repeat('x', 9000)); UPDATE documents SET revision = 2`, []string{
			"insert documents new(*id=a revision=1 body=" + longValue + ")", "update documents new(*id=a revision=2 body=<unchanged>)",
		}},
		{"unchanged TOAST key", `INSERT INTO documents VALUES (repeat('x', 2500), 3); UPDATE documents SET revision = 4 WHERE revision = 3`, []string{
			"insert documents new(*id=" + longValue + " revision=3 body=<null>)",
			"update documents old(*id=" + longValue + " revision=<absent> body=<absent>) new(*id=<unchanged> revision=4 body=<null>)",
		}},
		{"full identity", `INSERT INTO audited VALUES (1); UPDATE audited SET note = 'b'`, []string{
			"insert audited full new(*id=1 *note=<null>)", "update audited full old(*id=1 *note=<null>) new(*id=1 *note=b)",
		}},
		{"keyless", `INSERT INTO history VALUES ('a'); UPDATE history SET note = 'b'; DELETE FROM history`, []string{
			"insert history new(note=a)", formatTableChange("keyless", "history"), formatTableChange("keyless delete", "history"),
		}},
		{"no columns", `INSERT INTO no_columns DEFAULT VALUES`, []string{"insert no_columns new()"}},
		{"generated column", `INSERT INTO derived (id, note) VALUES (1, 'a')`, []string{"insert derived new(*id=1 note=a)"}},
		{"partition move", `INSERT INTO ledger VALUES (1); UPDATE ledger SET id = 11`, []string{
			"insert ledger_low new(*id=1)", "delete ledger_low old(*id=1)", "insert ledger_high new(*id=11)",
		}},
		{"truncate", `TRUNCATE ledger, history`, []string{
			formatTableChange("truncate", "ledger_low"), formatTableChange("truncate", "ledger_high"), formatTableChange("truncate", "history"),
		}},
		{
			"output settings", `INSERT INTO formats VALUES ('2030-01-02 03:04:05+00', '1 day', 0.1::float8 + 0.2::float8, 'a', 'calm')`,
			[]string{`insert formats new(*t=2030-01-02 03:04:05+00 i=1 day f=0.30000000000000004 b=\x61 m=calm)`},
		},
		{
			"schema change", `ALTER TABLE items ADD size int DEFAULT 1; INSERT INTO items VALUES (9)`,
			[]string{formatTableChange("schema", "items"), "insert items new(*id=9 note=<null> size=1)"},
		},
		{"temporary table", `CREATE TEMPORARY TABLE scratch AS SELECT 1`, nil},
		{"unrelated messages", `SELECT pg_logical_emit_message(true, 'other', 'a'), pg_logical_emit_message(false, 'pgland.schema', '')`, nil},
		{"malformed message", `SELECT pg_logical_emit_message(true, 'pgland.keyless', 'text')`, []string{"schema 0"}},
	} {
		cluster.Primary.Exec(t, step.sql)
		assert.Equal(t, step.expected, f.syncChanges(t), step.name)
	}
	assert.Empty(t, f.gaps)
}

func TestTransactionsArriveInCommitOrder(t *testing.T) {
	t.Parallel()
	f := startFixture(t, installCluster(t, 0, itemsSchema))
	transaction, err := f.cluster.Connect(t).Begin(t.Context())
	require.NoError(t, err)
	var earlierID uint64
	require.NoError(t, transaction.QueryRow(t.Context(), `INSERT INTO items VALUES (1) RETURNING pg_current_xact_id()`).Scan(&earlierID))
	laterID := pgtest.QueryValue[uint64](t, f.cluster.Primary.Connect(t), `INSERT INTO items VALUES (2) RETURNING pg_current_xact_id()`)
	between, err := f.feed.Sync(t.Context())
	require.NoError(t, err)
	require.NoError(t, transaction.Commit(t.Context()))
	end, err := f.feed.Sync(t.Context())
	require.NoError(t, err)

	_, transactions := f.takeChanges()
	require.Len(t, transactions, 2)
	assert.Equal(t, []uint64{laterID, earlierID}, []uint64{transactions[0].ID, transactions[1].ID})
	assert.IsIncreasing(t, []uint64{uint64(transactions[0].CommitLSN), uint64(transactions[0].EndLSN), uint64(between.LSN)})
	assert.GreaterOrEqual(t, transactions[1].CommitLSN, between.LSN)
	assert.Less(t, transactions[1].EndLSN, end.LSN)
	assert.Equal(t, uint32(1), end.Timeline)
}

// Without a flush by Sync, the WAL writer would delay each commit by 10 s.
func TestSyncIncludesAsynchronousCommits(t *testing.T) {
	t.Parallel()
	const writerCount, commitCount = 4, 100
	f := startFixture(t, installCluster(t, 0, itemsSchema, postgres.Settings{"synchronous_commit": "off", "wal_writer_delay": "10s"}))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var writers sync.WaitGroup
	for writerIndex := range writerCount {
		conn := f.cluster.Connect(t)
		writers.Go(func() {
			for id := writerIndex * commitCount; id < (writerIndex+1)*commitCount; id++ {
				_, err := conn.Exec(ctx, `INSERT INTO items VALUES ($1)`, id)
				assert.NoError(t, err)
				// An abandoned call must not disturb the next one.
				abandonedCtx, cancel := context.WithTimeout(ctx, time.Duration(id%5)*20*time.Microsecond)
				_, _ = f.feed.Sync(abandonedCtx)
				cancel()
				_, err = f.feed.Sync(ctx)
				assert.NoError(t, err)
				f.mutex.Lock()
				assert.Contains(t, f.changes, fmt.Sprintf("insert items new(*id=%d note=<null>)", id))
				f.mutex.Unlock()
			}
		})
	}
	writers.Wait()
	assert.Empty(t, f.gaps)
}

func TestCommitIsDeliveredBeforeItIsVisible(t *testing.T) {
	t.Parallel()
	// With "*" the server counts the feed as a standby.
	cluster := installCluster(t, 1, itemsSchema, postgres.Settings{"synchronous_standby_names": "ANY 1 (*)"})
	f := startFixture(t, cluster)
	cluster.Standbys[0].Pause(t)
	committed := make(chan error, 1)
	conn := cluster.Connect(t)
	go func() {
		_, err := conn.Exec(t.Context(), `INSERT INTO items VALUES (1)`)
		committed <- err
	}()
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ^@ 'INSERT'`)

	assert.Equal(t, []string{"insert items new(*id=1 note=<null>)"}, f.syncChanges(t))
	deliveredAt := pgtest.QueryValue[string](t, cluster.Primary.Connect(t), `SELECT (now() + interval '1s')::text`)
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT reply_time > '`+deliveredAt+`' FROM pg_stat_replication WHERE application_name = 'pgland_feed'`)
	assert.Zero(t, pgtest.QueryValue[int](t, cluster.Primary.Connect(t), `SELECT count(*) FROM items`), "the feed acknowledged the commit as a standby")

	cluster.Standbys[0].Resume(t)
	assert.NoError(t, pgtest.ReceiveValue(t, committed))
}

func TestSyncFailsWithoutCoverage(t *testing.T) {
	t.Parallel()
	cluster := installCluster(t, 0, itemsSchema)
	cluster.Primary.Exec(t, `DROP PUBLICATION pgland_keyless`)
	feed := runFeed(t, getServiceURL(cluster), newRecorder(), changefeed.Config{})
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := feed.Sync(t.Context())
		assert.ErrorIs(c, err, changefeed.ErrNotStreaming)
		assert.ErrorContains(c, err, "[pgland_keyless] do not exist")
	}, waitTimeout, pollInterval)
}
