package replay

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/checker/commitlog"
	"github.com/pgland/pgland/internal/testing/checker/nodes"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestRewriteMustChangeNoValue(t *testing.T) {
	t.Parallel()
	rewrites := []struct{ sql, expectedError string }{
		{sql: "UPDATE items SET id = id"},
		{"UPDATE items SET amount = 10 WHERE id = 1", "changed the values of 1 of 1 rows of public.items_1"},
		{"UPDATE items SET amount = CASE id WHEN 2 THEN amount * 1.0 ELSE amount END", "changed the values of 1 of 2 rows of public.items_2"},
		{"UPDATE items SET document = NULL WHERE id = 1", "changed the values"},
		{"UPDATE items SET id = 4 WHERE id = 3", "changed a key of public.items_2"},
		{"DELETE FROM items WHERE id = 4", "executed DELETE on public.items_2"},
		{"UPDATE notes SET id = id", "executed UPDATE on public.notes"},
	}
	ctx := t.Context()
	cluster := pgtest.NewCluster(t, 0)
	cluster.Primary.Exec(t, `
		CREATE TABLE items (id int PRIMARY KEY, amount numeric, document json STORAGE EXTERNAL) PARTITION BY LIST (id);
		CREATE TABLE items_1 PARTITION OF items FOR VALUES IN (1);
		CREATE TABLE items_2 PARTITION OF items DEFAULT; ALTER TABLE items_2 REPLICA IDENTITY FULL;
		INSERT INTO items VALUES (1, 10, to_json(repeat('x', 9000))), (2, 10, '{}'), (3, 10, NULL);
		CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1);
		CREATE SCHEMA pgland_shadow; CREATE TABLE pgland_shadow.rewrites (table_oid oid PRIMARY KEY); INSERT INTO pgland_shadow.rewrites VALUES ('items'::regclass)`)
	list, err := nodes.Split(cluster.URL)
	require.NoError(t, err)
	recorder, err := commitlog.StartRecorder(ctx, list, t.TempDir())
	require.NoError(t, err)
	defer recorder.Stop()
	for _, rewrite := range rewrites {
		cluster.Primary.Exec(t, "UPDATE items SET amount = amount + 100")
		cluster.Primary.Exec(t, rewrite.sql+"; UPDATE pgland_shadow.rewrites SET table_oid = table_oid")
	}
	database, transactions := finishRecording(t, recorder)
	require.Len(t, transactions, 2*len(rewrites))

	for index, rewrite := range rewrites {
		customerChanges := transactions[2*index].Changes
		resolved, err := database.ResolveSwaps(ctx, customerChanges)
		require.NoError(t, err)
		require.Equal(t, customerChanges, resolved)
		require.NoError(t, database.Apply(ctx, resolved))

		rewriteChanges := transactions[2*index+1].Changes
		resolved, err = database.ResolveSwaps(ctx, rewriteChanges)
		assert.Empty(t, resolved, rewrite.sql)
		if rewrite.expectedError == "" {
			assert.NoError(t, err, rewrite.sql)
		} else {
			assert.ErrorContains(t, err, rewrite.expectedError, rewrite.sql)
		}
		// The last change is that of pgland_shadow.rewrites.
		require.NoError(t, database.Apply(ctx, rewriteChanges[:len(rewriteChanges)-1]))
	}
}
