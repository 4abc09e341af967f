package execution_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// The partitions of totals differ in their order of columns.
const partitionedCaptureSchema = captureSchema + `
	CREATE TABLE entries (id int, kind text, amount int, note text, PRIMARY KEY (id, kind)) PARTITION BY LIST (kind);
	CREATE TABLE fees PARTITION OF entries FOR VALUES IN ('fee', 'o''clock') PARTITION BY HASH (id);
	CREATE TABLE fees_0 PARTITION OF fees FOR VALUES WITH (MODULUS 2, REMAINDER 0);
	CREATE TABLE fees_1 PARTITION OF fees FOR VALUES WITH (MODULUS 2, REMAINDER 1);
	CREATE TABLE others PARTITION OF entries DEFAULT PARTITION BY RANGE (id);
	CREATE TABLE others_low PARTITION OF others FOR VALUES FROM (MINVALUE) TO (100);
	CREATE TABLE others_high PARTITION OF others DEFAULT;
	INSERT INTO entries SELECT n, (ARRAY['fee', 'o''clock', 'bonus'])[n % 3 + 1], n, repeat(md5(n::text), n % 7 * 20) FROM generate_series(1, 600) n;
	CREATE TABLE totals (id int, amount int) PARTITION BY RANGE (id);
	CREATE TABLE totals_low (amount int, id int);
	ALTER TABLE totals ATTACH PARTITION totals_low FOR VALUES FROM (0) TO (100);
	CREATE TABLE totals_high PARTITION OF totals DEFAULT;`

const typedTablesSQL = `SELECT coalesce(string_agg(relname, ' '), '') FROM pg_class WHERE relnamespace = pg_my_temp_schema() AND relname LIKE 'pgland_captured%'`

// capturedExecution is the result of executeWithCapture.
type capturedExecution struct {
	execution.Outcome
	baseline        overwrite.Baseline
	typedTableCount int
}

// executeWithCapture executes program with typed capture of every statement that allows it, or else with row triggers only.
func executeWithCapture(t *testing.T, session *execution.Session, program *execution.Program, isTyped bool, limit execution.WriteLimit) capturedExecution {
	t.Helper()
	defer session.Rollback(t.Context())
	program.CapturesEachRow = !isTyped
	transaction, err := session.Begin(t.Context(), program, execution.Options{ValidateEffect: acceptEffect, KeptWriteLimit: limit, MinTypedRowCount: 1})
	require.NoError(t, err)
	require.NoError(t, sendSteps(t, transaction, program.ListSteps()))
	result := capturedExecution{Outcome: transaction.GetOutcome()}
	result.typedTableCount = len(strings.Fields(pgtest.QueryValue[string](t, session.GetConnection(), typedTablesSQL)))
	result.baseline, err = result.Overwrites.BuildBaseline()
	require.NoError(t, err)
	return result
}

func TestTypedCaptureEqualsRowCapture(t *testing.T) {
	t.Parallel()
	session := connectRunner(t, installtest.NewDatabase(t, partitionedCaptureSchema))
	templates := []string{
		`UPDATE accounts SET balance = 7, r = left(r, id) WHERE id > %d`,
		`INSERT INTO accounts SELECT n, 0 FROM generate_series(%d, 400) n ON CONFLICT (id) DO UPDATE SET balance = 0`,
		`WITH moved AS (DELETE FROM cards WHERE id < %d RETURNING id) INSERT INTO notes TABLE moved`,
		`UPDATE entries SET amount = 1, note = repeat(md5(note), id %% 5 * 30) WHERE id > %d`,
		`UPDATE entries SET id = -id WHERE id > %d`,
		`UPDATE fees SET amount = 2 WHERE id > %d`,
		`DELETE FROM entries WHERE id < %d`,
		`INSERT INTO entries SELECT n, 'fee' FROM generate_series(%d, 700) n ON CONFLICT (id, kind) DO UPDATE SET amount = 3`,
		`MERGE INTO entries e USING cards c ON c.id = e.id WHEN MATCHED AND c.id < %d THEN DELETE WHEN MATCHED THEN UPDATE SET amount = NULL`,
		`INSERT INTO totals SELECT n, -n FROM generate_series(1, %d) n`,
	}
	imageNames := []string{"old.accounts", "new.accounts", "old.cards", "old.entries", "new.entries", "new.fees_0", "new.totals"}
	partitionedCount := 0
	rapid.Check(t, func(r *rapid.T) {
		var source strings.Builder
		for _, template := range rapid.SliceOfN(rapid.SampledFrom(templates), 1, 2).Draw(r, "templates") {
			fmt.Fprintf(&source, template+";\n", rapid.IntRange(0, 601).Draw(r, "bound"))
		}
		fmt.Fprintf(&source, "-- pgland:effect webhook\nSELECT 'k' AS idempotency_key, jsonb_build_array(md5(string_agg(i::text, '' ORDER BY i::text))) AS payload FROM pgland_%s i",
			rapid.SampledFrom(imageNames).Draw(r, "image"))
		rehearsed := rehearseSource(t, session, source.String())
		limit := execution.WriteLimit{Count: 100_000, Bytes: 64 << 20}
		expected := executeWithCapture(t, session, rehearsed.Program, false, limit)
		actual := executeWithCapture(t, session, rehearsed.Program, true, limit)
		require.Equal(r, expected.Effects, actual.Effects)
		require.Equal(r, expected.Effects, rehearsed.Effects)
		require.Equal(r, formatWrites(expected.RowWrites), formatWrites(actual.RowWrites))
		for table := range expected.baseline {
			require.Equal(r, expected.baseline[table].Rows, actual.baseline[table].Rows)
		}
		if actual.typedTableCount > 0 && len(actual.Result.Tables) == 1 && actual.Result.Tables[0].Table == "public.entries" {
			partitionedCount++
		}
	})
	assert.Positive(t, partitionedCount)
}

func TestTypedCaptureOfCascadesEqualsRowCapture(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `
		CREATE TABLE orders (id int PRIMARY KEY);
		CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED);
		CREATE TABLE taxes (id int PRIMARY KEY, line_id int REFERENCES lines ON DELETE CASCADE, order_id int);
		INSERT INTO orders SELECT generate_series(0, 299);
		INSERT INTO lines SELECT n, n / 2 FROM generate_series(0, 599) n;
		INSERT INTO taxes SELECT n, n, n % 300 FROM generate_series(0, 599) n`)
	for _, test := range []struct {
		setupSQL           string
		expectedTableCount int
	}{{`SELECT`, 3}, {`ALTER TABLE taxes ADD FOREIGN KEY (order_id) REFERENCES orders ON DELETE CASCADE`, 1}} {
		database.Exec(t, test.setupSQL)
		session := connectRunner(t, database)
		program := rehearseSource(t, session, `DELETE FROM orders WHERE id < 200;
			-- pgland:effect webhook
			SELECT 'k' AS idempotency_key, to_jsonb(sum(id)) AS payload FROM pgland_old.taxes`).Program
		expected := executeWithCapture(t, session, program, false, execution.RowLogLimit)
		actual := executeWithCapture(t, session, program, true, execution.RowLogLimit)
		assert.Equal(t, test.expectedTableCount, actual.typedTableCount)
		assert.Equal(t, expected.Effects, actual.Effects)
		assert.Equal(t, expected.baseline, actual.baseline)
		assert.Equal(t, formatWrites(expected.RowWrites), formatWrites(actual.RowWrites))
	}
}

func TestRehearsalOfASmallStatementCreatesNoCaptureTable(t *testing.T) {
	t.Parallel()
	session := connectRunner(t, installtest.NewDatabase(t, partitionedCaptureSchema))
	const insert = `INSERT INTO entries SELECT n, 'fee' FROM `
	for source, isTyped := range map[string]bool{
		insert + `generate_series(1001, 1010) n`:                      false,
		insert + `generate_series(1001, 1500) n`:                      true,
		`CREATE TEMP TABLE ids AS SELECT 1001 AS n;` + insert + `ids`: true,
		`INSERT INTO notes SELECT generate_series(1, 500)`:            false,
		`INSERT INTO notes SELECT generate_series(1, 5000)`:           true,
	} {
		file, err := proposal.Parse([]byte(source))
		require.NoError(t, err)
		_, err = rehearsal.Run(t.Context(), session, file, acceptEffect, func(*rehearsal.Rehearsal) error {
			assert.Equal(t, isTyped, pgtest.QueryValue[string](t, session.GetConnection(), typedTablesSQL) != "", source)
			return nil
		})
		require.NoError(t, err)
	}
}

// Without a KeptWriteLimit, only five writes are listed unless the overwrite rule needs more.
func TestTypedCaptureOmitsOnlyStampedRowsFromTheBaseline(t *testing.T) {
	t.Parallel()
	session := connectRunner(t, installtest.NewDatabase(t, `
		CREATE TABLE accounts (id int PRIMARY KEY, updated_at timestamptz, modified_at timestamp(0), closed_at timestamptz, expires_at timestamptz, note text);
		INSERT INTO accounts SELECT n, '2020-01-01', NULL, CASE WHEN n = 200 THEN timestamptz '2020-01-01' END,
		  CASE WHEN n = 200 THEN timestamptz '3000-01-01' ELSE '2020-01-01' END, repeat('x', n / 200 * 1000) FROM generate_series(1, 200) n`))
	for assignments, listsLastRow := range map[string]bool{
		`updated_at = clock_timestamp()`:                                      false,
		`updated_at = now(), modified_at = now() AT TIME ZONE 'UTC'`:          false,
		`updated_at = CASE WHEN id < 200 THEN now() END`:                      true,
		`updated_at = now() + id / 200 * interval '1 day'`:                    true,
		`updated_at = now() - id / 200 * interval '1 day'`:                    true,
		`updated_at = now(), note = CASE WHEN id < 200 THEN note ELSE '' END`: true,
		`closed_at = now()`:  true,
		`expires_at = now()`: true,
	} {
		program := rehearseSource(t, session, `UPDATE accounts SET `+assignments).Program
		expected := executeWithCapture(t, session, program, false, execution.WriteLimit{})
		actual := executeWithCapture(t, session, program, true, execution.WriteLimit{})
		assert.Equal(t, expected.baseline, actual.baseline, assignments)
		assert.Greater(t, expected.WidestWrite.ByteCount, 1000, assignments)
		assert.Equal(t, listsLastRow, actual.WidestWrite.ByteCount > 1000, assignments)
	}
}

func TestTypedCaptureKeepsPrivileges(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `
		CREATE FUNCTION get_bucket(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN ASSERT current_user = 'app'; RETURN id % 2; END $$;
		CREATE TABLE bucketed (id int) PARTITION BY LIST (get_bucket(id));
		CREATE TABLE bucketed_rows PARTITION OF bucketed FOR VALUES IN (0, 1);
		CREATE TABLE hidden (id int) PARTITION BY RANGE (id);
		CREATE TABLE hidden_rows PARTITION OF hidden DEFAULT;
		ALTER TABLE hidden ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE POLICY inserts ON hidden FOR INSERT WITH CHECK (true);
		CREATE TABLE unreadable (id int);
		REVOKE SELECT ON unreadable FROM app;
		CREATE TABLE readable (id int)`)
	session := connectRunner(t, database)
	var program *execution.Program
	for index, table := range []string{"bucketed", "hidden", "unreadable", "readable"} {
		program = rehearseSource(t, session, `INSERT INTO `+table+` SELECT generate_series(1, 200)`).Program
		actual := executeWithCapture(t, session, program, true, execution.RowLogLimit)
		assert.Len(t, actual.RowWrites, 200, table)
		assert.Equal(t, index == 3, actual.typedTableCount > 0, table)
	}

	for sql, expectedError := range map[string]string{
		`DELETE FROM {table}`: "permission denied",
		`DISCARD TEMP; CREATE TEMP VIEW {table} AS SELECT 1 AS id; SELECT pgland.read_rows(NULL::readable, false)`:                                                   "does not have the captured rows",
		`SELECT pgland.format_typed_chunk('unreadable'::regclass, number, false, '(0,0)', 1) FROM pgland.list_typed_captures('readable'::regclass, false, 0) number`: "cannot read every row",
	} {
		transaction, err := session.Begin(t.Context(), program, execution.Options{MinTypedRowCount: 1})
		require.NoError(t, err)
		require.NoError(t, sendSteps(t, transaction, program.ListSteps()))
		connection := session.GetConnection()
		_, err = connection.Exec(t.Context(), strings.ReplaceAll(sql, "{table}", pgtest.QueryValue[string](t, connection, typedTablesSQL)))
		assert.ErrorContains(t, err, expectedError)
		session.Rollback(t.Context())
	}
}
