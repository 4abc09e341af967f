package workload_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/internal/testing/workload"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func createDataset(t *testing.T, databaseURL string) workload.Layout {
	layout, err := workload.CreateDataset(t.Context(), databaseURL, workload.DatasetOptions{AccountCount: workload.MinAccountCount, Seed: 1, Parallelism: 2})
	require.NoError(t, err)
	return layout
}

func queryColumn[T any](t *testing.T, conn *pgx.Conn, sql string, arguments ...any) []T {
	rows, _ := conn.Query(t.Context(), sql, arguments...)
	values, err := pgx.CollectRows(rows, pgx.RowTo[T])
	require.NoError(t, err, sql)
	return values
}

func assertInvariants(t *testing.T, conn *pgx.Conn) {
	for _, invariant := range workload.Invariants {
		assert.Empty(t, queryColumn[string](t, conn, invariant.SQL), invariant.Name)
	}
}

func TestCreateDatasetDependsOnlyOnSeed(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	conn := database.Connect(t)
	computeDigests := func(seed int64, parallelism int) []string {
		// The odd count spans two chunks and leaves the last customer one account.
		options := workload.DatasetOptions{AccountCount: 20_101, Seed: seed, Parallelism: parallelism, Replace: true}
		layout, err := workload.CreateDataset(t.Context(), database.URL, options)
		require.NoError(t, err)
		storedLayout, err := workload.ReadLayout(t.Context(), database.URL)
		require.NoError(t, err)
		assert.Equal(t, layout, storedLayout)
		assertInvariants(t, conn)
		var digests []string
		for _, table := range workload.Tables {
			digests = append(digests, queryColumn[string](t, conn, "SELECT coalesce(sum(hashtext(t::text)), 0)::text FROM "+table+" t")...)
		}
		return digests
	}

	expected := computeDigests(1, 1)
	assert.Equal(t, expected, computeDigests(1, 3))
	assert.NotEqual(t, expected[0], computeDigests(2, 3)[0])
	assert.Positive(t, queryColumn[int64](t, conn, "SELECT pg_relation_size(reltoastrelid) FROM pg_class WHERE oid = 'customers'::regclass")[0])
}

func TestCreateDatasetKeepsExistingTables(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	database.Exec(t, "CREATE TABLE accounts AS SELECT 7 AS id")
	options := workload.DatasetOptions{AccountCount: workload.MinAccountCount, Replace: true}

	_, err := workload.CreateDataset(t.Context(), database.URL, options)
	assert.ErrorContains(t, err, `relation "accounts" already exists`)
	assert.Equal(t, []int{7}, queryColumn[int](t, database.Connect(t), "SELECT id FROM accounts"))
	_, err = workload.ReadLayout(t.Context(), database.URL)
	assert.ErrorIs(t, err, workload.ErrNoDataset)

	database.Exec(t, "DROP TABLE accounts;"+workload.SchemaSQL)
	options.Replace = false
	_, err = workload.CreateDataset(t.Context(), database.URL, options)
	assert.ErrorContains(t, err, "--replace")
}

func TestInvariantsDetectViolations(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	createDataset(t, database.URL)
	database.Exec(t, `UPDATE reserves SET amount = 1 WHERE name = 'reserve-3';
		INSERT INTO proposal_markers VALUES ('p', 'first');
		UPDATE accounts SET balance = balance + 1 WHERE id = 77`)
	conn := database.Connect(t)
	for _, invariant := range workload.Invariants {
		assert.Len(t, queryColumn[string](t, conn, invariant.SQL), 1, invariant.Name)
	}
}
