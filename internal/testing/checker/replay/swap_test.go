package replay

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/checker/commitlog"
	"github.com/pgland/pgland/internal/testing/checker/nodes"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// Each job stands for the landing of source, and fills its copy with the query rows.
var swaps = []struct {
	source, rows, expectedMismatch string
	expectedCounts                 string
}{
	{source: "UPDATE items SET amount = amount + id", rows: "VALUES (1, 11), (2, 12), (3, 13)", expectedCounts: "map[{UPDATE public.items}:3]"},
	{source: "UPDATE items SET amount = amount + 1", rows: "VALUES (1, 12), (2, 13), (3, 13)", expectedMismatch: "2 landed, 3 expected"},
	{source: "UPDATE items SET amount = 0; INSERT INTO notes VALUES (1)", rows: "VALUES (1, 0), (2, 0), (3, 0)", expectedMismatch: "public.notes: 0 landed, 1 expected"},
	{source: "UPDATE items SET amount = 1 + random() * 1e9", rows: "VALUES (1, 7), (2, 8), (3, 9)", expectedCounts: "map[{UPDATE public.items}:3]"},
	{
		source: "DELETE FROM items WHERE id = 1;\n-- pgland:check kept\nSELECT amount FROM pgland_old.items", rows: "VALUES (2, 8), (3, 9)",
		expectedMismatch: `check kept returns 1 rows at the commit point, first ["7"]`, expectedCounts: "map[{DELETE public.items}:1]",
	},
}

func TestCheckSwap(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), pgtest.NewCluster(t, 0)
	cluster.Primary.Exec(t, `
		CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items VALUES (1, 10), (2, 10), (3, 10); CREATE TABLE notes (id int PRIMARY KEY);
		CREATE SCHEMA pgland_shadow; CREATE TABLE pgland_shadow.relations (job_id int, kind text, live_oid oid); CREATE TABLE pgland_shadow.jobs (id int, transaction_id int)`)
	list, err := nodes.Split(cluster.URL)
	require.NoError(t, err)
	recorder, err := commitlog.StartRecorder(ctx, list, t.TempDir())
	require.NoError(t, err)
	defer recorder.Stop()
	var oid uint32
	require.NoError(t, cluster.Primary.Connect(t).QueryRow(ctx, `SELECT 'items'::regclass::oid`).Scan(&oid))
	for index, swap := range swaps {
		cluster.Primary.Exec(t, fmt.Sprintf(`INSERT INTO pgland_shadow.relations VALUES (%d, 'table', %d); CREATE TABLE pgland_shadow.copy_%[1]d_%[2]d (LIKE items);
			INSERT INTO pgland_shadow.copy_%[1]d_%[2]d %[3]s; INSERT INTO pgland_shadow.jobs VALUES (%[1]d, 1)`, index, oid, swap.rows))
	}
	database, transactions := finishRecording(t, recorder)
	require.Len(t, transactions, len(swaps))

	for index, swap := range swaps {
		changes, err := database.ResolveSwaps(ctx, transactions[index].Changes)
		require.NoError(t, err)
		outcome, err := database.CheckLanding(ctx, Landing{Source: swap.source, Role: "postgres", ExecutedAt: "2020-01-02 12:00Z", Changes: changes})
		require.NoError(t, err, swap.source)
		require.Equal(t, swap.expectedMismatch == "", outcome.Mismatch == "", "%s: %s", swap.source, outcome.Mismatch)
		require.Contains(t, outcome.Mismatch, swap.expectedMismatch)
		require.Contains(t, fmt.Sprint(outcome.SwappedCounts), swap.expectedCounts)
	}
}

func TestCopyIsFollowedAcrossASchemaStep(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), pgtest.NewCluster(t, 0)
	cluster.Primary.Exec(t, `
		CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items VALUES (1, 10), (2, 10);
		CREATE SCHEMA pgland_shadow; CREATE TABLE pgland_shadow.relations (job_id int, kind text, live_oid oid); CREATE TABLE pgland_shadow.jobs (id int, transaction_id int)`)
	list, err := nodes.Split(cluster.URL)
	require.NoError(t, err)
	recorder, err := commitlog.StartRecorder(ctx, list, t.TempDir())
	require.NoError(t, err)
	defer recorder.Stop()
	oid := pgtest.QueryValue[uint32](t, cluster.Primary.Connect(t), `SELECT 'items'::regclass::oid`)
	copyName := fmt.Sprintf("pgland_shadow.copy_1_%d", oid)
	cluster.Primary.Exec(t, fmt.Sprintf(`INSERT INTO pgland_shadow.relations VALUES (1, 'table', %d); CREATE TABLE %s (LIKE items); INSERT INTO %[2]s VALUES (1, 11)`, oid, copyName))
	cluster.Primary.Exec(t, `INSERT INTO `+copyName+` VALUES (2, 11); INSERT INTO pgland_shadow.jobs VALUES (1, 1)`)
	database, transactions := finishRecording(t, recorder)
	require.Len(t, transactions, 2)

	changes, err := database.ResolveSwaps(ctx, transactions[0].Changes)
	require.NoError(t, err)
	require.NoError(t, database.Apply(ctx, changes))
	landing := Landing{Source: "CREATE TABLE notes (id int PRIMARY KEY)", Role: "postgres", ExecutedAt: "2020-01-02 12:00Z"}
	require.NoError(t, database.ApplySchemaStep(ctx, landing))
	landing.Source = "UPDATE items SET amount = amount + 1"
	landing.Changes, err = database.ResolveSwaps(ctx, transactions[1].Changes)
	require.NoError(t, err)
	outcome, err := database.CheckLanding(ctx, landing)
	require.NoError(t, err)
	require.Empty(t, outcome.Mismatch)
}
