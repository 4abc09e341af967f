package replay

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/checker/commitlog"
	"github.com/pgland/pgland/internal/testing/checker/nodes"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const schemaSQL = `
	CREATE TABLE accounts (id int PRIMARY KEY, balance int, doubled int GENERATED ALWAYS AS (balance * 2) STORED, document text, due timestamptz);
	ALTER TABLE accounts ALTER document SET STORAGE EXTERNAL;
	CREATE TABLE ledger (id bigint GENERATED ALWAYS AS IDENTITY, account_id int REFERENCES accounts ON DELETE CASCADE, amount int,
		token uuid DEFAULT gen_random_uuid(), PRIMARY KEY (id)) PARTITION BY HASH (id);
	CREATE TABLE ledger_0 PARTITION OF ledger FOR VALUES WITH (MODULUS 2, REMAINDER 0);
	CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES WITH (MODULUS 2, REMAINDER 1);
	CREATE TABLE events (kind text);
	CREATE TABLE visits (page text, at timestamptz DEFAULT '2020-01-01');
	INSERT INTO visits VALUES ('a'), ('a'), ('b'), ('b'), ('c');
	INSERT INTO accounts (id, balance, document, due) SELECT id, 100, repeat('x', 5000), '2020-01-01'::date + id FROM generate_series(1, 9) id`

// Each step is one transaction on the primary. A step with a source stands for
// the landing of that file, and sql is what the landing really did.
var steps = []struct {
	sql, source, expectedMismatch string
	expectedEffects               []Effect
}{
	{sql: "UPDATE accounts SET balance = balance + 1 WHERE id = 1; INSERT INTO events VALUES ('a'), ('a')"},
	{sql: "UPDATE accounts SET id = 20 WHERE id = 9; UPDATE accounts SET balance = 3 WHERE id = 20"},
	{sql: "INSERT INTO accounts (id, document) VALUES (9, repeat('y', 5000)); UPDATE accounts SET balance = 1 WHERE id = 9"},
	{source: "UPDATE accounts SET balance = balance + 5 WHERE id = 1", sql: "UPDATE accounts SET balance = 106 WHERE id = 1"},
	{
		source: "UPDATE accounts SET balance = balance + 5 WHERE id = 1", sql: "UPDATE accounts SET balance = 105 WHERE id = 1",
		expectedMismatch: "expected { balance=111 ",
	},
	{
		source: "\ufeff--PGLAND: Change\r\nINSERT INTO ledger (account_id, amount) VALUES (2, 7); -- pgland is mentioned here\r\n" +
			"-- pgland:effect webhook\r\nSELECT 'entry-' || id AS idempotency_key, to_jsonb(amount) AS payload FROM pgland_new.ledger;\r\n",
		sql:             "INSERT INTO ledger (account_id, amount) VALUES (2, 7)",
		expectedEffects: []Effect{{"webhook", "entry-1", "7"}},
	},
	{
		source: "INSERT INTO ledger (account_id, amount) VALUES (3, 7)", sql: "INSERT INTO ledger (account_id, amount) VALUES (3, 8)",
		expectedMismatch: "landed { account_id=3 amount=8 }",
	},
	{source: "DELETE FROM accounts WHERE id = 2", sql: "DELETE FROM accounts WHERE id = 2"},
	{
		source: "UPDATE accounts SET balance = 0 WHERE id IN (4, 5)", sql: "UPDATE accounts SET balance = 0 WHERE id = 4",
		expectedMismatch: "1 landed, 2 expected",
	},
	{
		source: "UPDATE accounts SET balance = -1 WHERE id = 6;\n-- pgland:check positive\nSELECT id FROM pgland_new.accounts WHERE balance < 0",
		sql:    "UPDATE accounts SET balance = -1 WHERE id = 6", expectedMismatch: "check positive returns 1 rows",
	},
	{
		source: "CREATE TEMPORARY TABLE ids AS SELECT 7 AS id; UPDATE accounts SET balance = 1 WHERE id IN (TABLE ids);\n" +
			"-- pgland:effect webhook\nSELECT id AS idempotency_key, '{}' AS payload FROM ids",
		sql: "UPDATE accounts SET balance = 1 WHERE id = 7", expectedEffects: []Effect{{"webhook", "7", "{}"}},
	},
	{source: "UPDATE accounts SET balance = 9 WHERE due < now()", sql: "UPDATE accounts SET balance = 9 WHERE id = 1"},
	{source: "SET LOCAL timezone = 'Asia/Tokyo'; UPDATE accounts SET due = '2021-01-01 09:00' WHERE id = 1", sql: "UPDATE accounts SET due = '2021-01-01 00:00Z' WHERE id = 1"},
	{
		source: "SET LOCAL timezone = 'Asia/Tokyo'; UPDATE accounts SET due = '2021-01-01 09:00' WHERE id = 1", sql: "UPDATE accounts SET due = '2021-01-01 09:00Z' WHERE id = 1",
		expectedMismatch: "new rows of public.accounts",
	},
	// If the checker executed COMMIT, its model would keep this row beside the landed one.
	{source: "BEGIN;\nINSERT INTO ledger (account_id, amount) VALUES (3, 1);\nCOMMIT;", sql: "INSERT INTO ledger (account_id, amount) VALUES (3, 1)"},
	{
		source: "CREATE TEMP TABLE credits (id int, note text);\nCOPY credits FROM STDIN CSV;\n3,it's; -- pgland:check\n\\.\nCOPY credits FROM STDIN;\n5\tb\n\\.\n" +
			"UPDATE accounts SET balance = balance + length(note) FROM credits WHERE credits.id = accounts.id",
		sql: "UPDATE accounts SET balance = balance + CASE id WHEN 3 THEN 21 ELSE 1 END WHERE id IN (3, 5)",
	},
	{
		source: "\\set ON_ERROR_STOP on\n\\set id 3\nSELECT :id + 2 AS id, 'it''s' AS note, 'balance' AS name \\gset next_\n\\echo :next_id\n" +
			"UPDATE accounts SET :\"next_name\" = length(:'next_note') WHERE id IN (:id, :next_id) \\g",
		sql: "UPDATE accounts SET balance = 4 WHERE id IN (3, 5)",
	},
	{source: "SELECT 3 AS id \\gset\nUPDATE accounts SET balance = 6 WHERE id = :id", sql: "UPDATE accounts SET balance = 6 WHERE id = 5", expectedMismatch: "public.accounts"},
	{source: "TRUNCATE ledger; INSERT INTO ledger (account_id, amount) VALUES (3, 2)", sql: "DELETE FROM ledger; INSERT INTO ledger (account_id, amount) VALUES (3, 2)"},
	{sql: "UPDATE accounts SET id = 30 WHERE id = 7; UPDATE accounts SET id = 7 WHERE id = 8; UPDATE accounts SET id = 8 WHERE id = 30"},
	{source: "DELETE FROM visits WHERE ctid = '(0,1)'", sql: "DELETE FROM visits WHERE ctid = '(0,1)'"},
	{source: "DELETE FROM visits WHERE page = 'b'; INSERT INTO visits VALUES ('b')", sql: "DELETE FROM visits WHERE page = 'b'; INSERT INTO visits VALUES ('b')"},
	{sql: "TRUNCATE events; INSERT INTO events VALUES ('b')"},
}

func TestCheckLanding(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), pgtest.NewCluster(t, 0)
	cluster.Primary.Exec(t, schemaSQL)
	list, err := nodes.Split(cluster.URL)
	require.NoError(t, err)
	recorder, err := commitlog.StartRecorder(ctx, list, t.TempDir())
	require.NoError(t, err)
	defer recorder.Stop()
	for _, step := range steps {
		cluster.Primary.Exec(t, step.sql)
	}
	database, transactions := finishRecording(t, recorder)
	require.Len(t, transactions, len(steps))

	for index, step := range steps {
		changes := transactions[index].Changes
		if step.source != "" {
			outcome, err := database.CheckLanding(ctx, Landing{Source: step.source, Role: "postgres", ExecutedAt: "2020-01-02 12:00Z", Changes: changes})
			require.NoError(t, err, step.source)
			require.Equal(t, step.expectedMismatch == "", outcome.Mismatch == "", "%s: %s", step.source, outcome.Mismatch)
			require.Contains(t, outcome.Mismatch, step.expectedMismatch)
			require.Equal(t, step.expectedEffects, outcome.Effects)
		}
		if index == len(steps)-1 {
			differing, err := database.ListDifferingTables(ctx)
			require.NoError(t, err)
			require.Equal(t, []string{"public.events"}, differing, "the last transaction is missing")
		}
		require.NoError(t, database.Apply(ctx, changes))
	}
	differing, err := database.ListDifferingTables(ctx)
	require.NoError(t, err)
	require.Empty(t, differing)
}

// finishRecording returns the model in its initial state, and the recorded transactions.
func finishRecording(t *testing.T, recorder *commitlog.Recorder) (database *Database, transactions []commitlog.Transaction) {
	t.Helper()
	ctx := context.WithoutCancel(t.Context())
	log, err := recorder.Finish(ctx)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close(ctx)) })
	database, err = Open(ctx, log.Initial.GetURL(), log.Final.GetURL())
	require.NoError(t, err)
	t.Cleanup(func() { database.Close(ctx) })
	require.NoError(t, log.Read(ctx, func(transaction commitlog.Transaction) error {
		transactions = append(transactions, transaction)
		return nil
	}))
	return database, transactions
}
