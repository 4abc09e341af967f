package changefeed_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestLargeTransactionsArriveAtTheirCommit(t *testing.T) {
	t.Parallel()
	f := startFixture(t, installCluster(t, 0, itemsSchema+`; CREATE TABLE tags (id int PRIMARY KEY)`))
	committed, aborted, other := f.cluster.Connect(t), f.cluster.Connect(t), f.cluster.Primary
	for conn, script := range map[*pgx.Conn]string{
		committed: `BEGIN; INSERT INTO items SELECT generate_series(1, 5000);
			SAVEPOINT a; INSERT INTO tags SELECT generate_series(1, 5000); SAVEPOINT b; DELETE FROM items; RELEASE b`,
		aborted: `BEGIN; INSERT INTO items SELECT generate_series(10001, 15000)`,
	} {
		_, err := conn.Exec(t.Context(), script)
		require.NoError(t, err)
	}
	other.Exec(t, `INSERT INTO items VALUES (0)`)
	assert.Equal(t, []string{"insert items new(*id=0 note=<null>)"}, f.syncChanges(t))
	assert.Positive(t, pgtest.QueryValue[int](t, other.Connect(t), `SELECT sum(stream_count)::int FROM pg_stat_replication_slots`))

	// The definition of tags that was sent with the rolled-back rows becomes outdated.
	_, err := committed.Exec(t.Context(), `ROLLBACK TO a; UPDATE items SET note = 'last' WHERE id = 1`)
	require.NoError(t, err)
	require.NoError(t, aborted.Close(t.Context()))
	other.Exec(t, `ALTER TABLE tags ADD name text; INSERT INTO tags VALUES (1)`)
	f.syncChanges(t)
	var id uint64
	require.NoError(t, committed.QueryRow(t.Context(), `SELECT pg_current_xact_id()`).Scan(&id))
	_, err = committed.Exec(t.Context(), `COMMIT; INSERT INTO tags VALUES (2, 'after')`)
	require.NoError(t, err)

	var expected []string
	for id := range 5000 {
		expected = append(expected, fmt.Sprintf("insert items new(*id=%d note=<null>)", id+1))
	}
	_, err = f.feed.Sync(t.Context())
	require.NoError(t, err)
	changes, transactions := f.takeChanges()
	assert.Equal(t, append(expected, "update items new(*id=1 note=last)", "insert tags new(*id=2 name=after)"), changes)
	require.Len(t, transactions, 2)
	assert.Equal(t, id, transactions[0].ID)
	assert.Less(t, transactions[0].CommitLSN, transactions[0].EndLSN)
	assert.LessOrEqual(t, transactions[0].EndLSN, transactions[1].CommitLSN)
}

func TestOversizedTransactionIsReducedToItsTables(t *testing.T) {
	t.Parallel()
	f := startFixture(t, installCluster(t, 0, itemsSchema+`; CREATE TABLE early (id int PRIMARY KEY); CREATE TABLE keyless AS SELECT 1 AS id`))
	f.cluster.Primary.Exec(t, `INSERT INTO early VALUES (1); INSERT INTO items SELECT generate_series(1, 1000), repeat('x', 100000);
		DELETE FROM keyless; TRUNCATE keyless; CREATE SEQUENCE added; SELECT pg_logical_emit_message(true, 'unrelated', '')`)
	assert.ElementsMatch(t, pgtest.QueryValue[[]string](t, f.cluster.Primary.Connect(t), `
		SELECT ARRAY['schema ' || 'added'::regclass::oid, 'truncate ' || 'keyless'::regclass::oid, 'keyless delete ' || 'keyless'::regclass::oid] ||
		ARRAY(SELECT 'keyless ' || unnest('{early, items}'::regclass[])::oid)`), f.syncChanges(t))

	f.cluster.Primary.Exec(t, `INSERT INTO early VALUES (2)`)
	assert.Equal(t, []string{"insert early new(*id=2)"}, f.syncChanges(t))
}

// PostgreSQL visits every subtransaction for each block, so the number of blocks determines the feed's lag.
func TestTransactionWithManySubtransactionsHasFewBlocks(t *testing.T) {
	t.Parallel()
	cluster := installCluster(t, 0, itemsSchema)
	f := &fixture{recorder: newRecorder(), cluster: cluster}
	f.feed = runFeed(t, getServiceURL(cluster), f.recorder, changefeed.Config{})
	waitForCoverage(t, f.feed)
	countBlocks := func(rowCount int) int {
		cluster.Primary.Exec(t, `TRUNCATE items`)
		f.syncChanges(t)
		const countSQL = `SELECT sum(stream_count)::int FROM pg_stat_replication_slots`
		initialCount := pgtest.QueryValue[int](t, cluster.Connect(t), countSQL)
		cluster.Primary.Exec(t, fmt.Sprintf(`DO $$ BEGIN FOR id IN 1..%d LOOP
			BEGIN INSERT INTO items VALUES (id); EXCEPTION WHEN unique_violation THEN NULL; END; END LOOP; END $$`, rowCount))
		require.Len(t, f.syncChanges(t), rowCount)
		return pgtest.QueryValue[int](t, cluster.Connect(t), countSQL) - initialCount
	}
	blockCount := countBlocks(40_000)
	require.LessOrEqual(t, blockCount, 3)

	t.Run("block count is independent of the row count", func(t *testing.T) {
		require.Greater(t, countBlocks(100_000), blockCount)
		t.Skip("expected failure: the decoding time is still quadratic in the number of subtransactions")
	})
}
