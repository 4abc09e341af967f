package execution_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const captureSchema = `
	CREATE TABLE accounts (id int PRIMARY KEY, dropped int, balance int, r text, doubled int GENERATED ALWAYS AS (balance * 2) STORED);
	ALTER TABLE accounts DROP dropped;
	INSERT INTO accounts SELECT n, n, CASE n % 3 WHEN 0 THEN E'a\n\\\n"b",' WHEN 1 THEN repeat(md5(n::text), 100) END FROM generate_series(1, 300) n;
	ALTER TABLE accounts ADD image date DEFAULT '2027-01-02';
	CREATE TABLE cards (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE);
	INSERT INTO cards SELECT n, n FROM generate_series(1, 300) n;
	CREATE TABLE notes (account_id int);
	CREATE FUNCTION remove_card(card int) RETURNS int LANGUAGE sql AS 'DELETE FROM cards WHERE id = card RETURNING id';`

func formatWrites(writes []execution.RowWrite) []string {
	texts := make([]string, len(writes))
	for index, write := range writes {
		texts[index] = write.Table.Name
		for _, record := range []*string{write.Before, write.After} {
			texts[index] += " "
			if record != nil {
				texts[index] += *record
			}
		}
	}
	slices.Sort(texts)
	return texts
}

func TestStatementCaptureEqualsRowCapture(t *testing.T) {
	t.Parallel()
	session := connectRunner(t, installtest.NewDatabase(t, captureSchema))
	templates := []string{
		`UPDATE accounts SET balance = balance + 1 WHERE id < %d`,
		`UPDATE accounts SET balance = 7 WHERE id > %d`,
		`UPDATE accounts SET r = r WHERE id > %d`,
		`DELETE FROM accounts WHERE id > %d`,
		`UPDATE cards SET account_id = account_id WHERE id > %d`,
		`INSERT INTO notes SELECT id %% 2 FROM accounts WHERE id < %d`,
		`INSERT INTO notes SELECT remove_card(%d)`,
		`INSERT INTO accounts SELECT n, 0 FROM generate_series(%d, 400) n ON CONFLICT (id) DO UPDATE SET balance = 0`,
		`MERGE INTO cards USING accounts a ON a.id = account_id WHEN MATCHED AND a.id < %d THEN DELETE WHEN MATCHED THEN UPDATE SET account_id = NULL`,
		`WITH moved AS (DELETE FROM cards WHERE id < %d RETURNING id) INSERT INTO notes TABLE moved`,
	}
	var images []string
	for _, image := range []string{"old.accounts", "new.accounts", "old.cards", "new.cards", "new.notes"} {
		images = append(images, fmt.Sprintf(`(SELECT md5(string_agg(i::text, '' ORDER BY i::text)) FROM pgland_%s i)`, image))
	}
	effect := "\n-- pgland:effect webhook\nSELECT 'k' AS idempotency_key, jsonb_build_array(" + strings.Join(images, ", ") + ") AS payload"
	chunkCount := 0
	rapid.Check(t, func(r *rapid.T) {
		var source strings.Builder
		for _, template := range rapid.SliceOfN(rapid.SampledFrom(templates), 1, 3).Draw(r, "templates") {
			fmt.Fprintf(&source, template+";\n", rapid.IntRange(0, 301).Draw(r, "bound"))
		}
		rehearsed := rehearseSource(t, session, source.String()+effect)
		var outcomes []execution.Outcome
		for _, soleWriters := range []map[uint32]int{rehearsed.Program.Dependencies.SoleWriters, nil} {
			rehearsed.Program.Dependencies.SoleWriters = soleWriters
			transaction := beginExecution(t, session, rehearsed.Program)
			require.NoError(r, sendSteps(t, transaction, rehearsed.Program.ListSteps()))
			outcomes = append(outcomes, transaction.GetOutcome())
			chunkCount += len(soleWriters)
			session.Rollback(t.Context())
		}
		require.Equal(r, outcomes[1].Effects, outcomes[0].Effects)
		require.Equal(r, outcomes[1].Effects, rehearsed.Effects)
		require.Equal(r, formatWrites(outcomes[1].RowWrites), formatWrites(outcomes[0].RowWrites))
		actual, err := outcomes[0].Overwrites.BuildBaseline()
		require.NoError(r, err)
		expected, err := outcomes[1].Overwrites.BuildBaseline()
		require.NoError(r, err)
		require.Len(r, actual, len(expected))
		for table := range expected {
			require.Equal(r, expected[table].Rows, actual[table].Rows)
		}
	})
	assert.Positive(t, chunkCount)
}

func TestStatementCaptureIsPrivateToItsTransaction(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, captureSchema)
	admin := database.Connect(t)
	const triggersSQL = `SELECT string_agg(t::text, '' ORDER BY oid) FROM pg_trigger t`
	initialTriggers := pgtest.QueryValue[string](t, admin, triggersSQL)
	var sessions []*execution.Session
	// The second execution finds the trigger's catalog row locked.
	for remainder := range 2 {
		session := connectRunner(t, database)
		program := rehearseSource(t, session, fmt.Sprintf(`UPDATE accounts SET balance = balance + 1 WHERE id %% 2 = %d`, remainder)).Program
		transaction := beginExecution(t, session, program)
		require.NoError(t, sendSteps(t, transaction, program.ListSteps()))
		assert.Len(t, transaction.GetOutcome().RowWrites, 150)
		sessions = append(sessions, session)
	}
	for _, session := range sessions {
		pgtest.Execute(t, session.GetConnection(), `COMMIT`)
	}
	assert.Equal(t, 150, pgtest.QueryValue[int](t, admin, `SELECT sum(row_count) FROM pgland.captured_rows WHERE old_tid IS NULL`))
	assert.Equal(t, initialTriggers, pgtest.QueryValue[string](t, admin, triggersSQL))
}

func TestRestoreForgetsThePartsAfterACheckpoint(t *testing.T) {
	t.Parallel()
	session := connectRunner(t, installtest.NewDatabase(t, captureSchema))
	rehearsed := rehearseSource(t, session, `UPDATE accounts SET balance = 7;
		-- pgland:check all_rows
		SELECT FROM pgland_old.accounts o JOIN pgland_new.accounts n USING (id) HAVING count(*) <> 300;
		-- pgland:effect webhook
		SELECT id AS idempotency_key, to_jsonb(balance) AS payload FROM pgland_new.accounts ORDER BY id`)
	steps := rehearsed.Program.ListSteps()
	transaction := beginExecution(t, session, rehearsed.Program)
	sendParts := func(isEndOfChange bool, parts ...execution.Part) error {
		batch := &pgx.Batch{}
		transaction.QueueParts(batch, parts, isEndOfChange)
		return transaction.Send(t.Context(), batch)
	}
	newPart := func(balance string, minID, maxID int) execution.Part {
		return execution.Part{
			Step: steps[0], SQL: fmt.Sprintf(`UPDATE accounts SET balance = %s WHERE id BETWEEN %d AND %d`, balance, minID, maxID),
			IsSmall: maxID-minID < 10,
		}
	}
	check := execution.Part{Step: steps[1]}
	effect := execution.Part{Step: steps[2]}
	require.NoError(t, sendParts(false, newPart("7", 1, 150)))
	pgtest.Execute(t, session.GetConnection(), `SAVEPOINT attempt`)
	checkpoint := transaction.Checkpoint()
	captureNumber := transaction.GetCaptureNumber()
	rollBack := func() {
		pgtest.Execute(t, session.GetConnection(), `ROLLBACK TO attempt`)
		transaction.Restore(checkpoint)
	}

	require.NoError(t, sendParts(true, newPart("8", 151, 280), check, effect))
	require.Error(t, transaction.VerifyChecks())
	rollBack()
	err := sendParts(true, newPart("1 / (id - 290)", 151, 300))
	require.ErrorAs(t, err, new(*execution.RewriteError))
	require.NotErrorAs(t, err, new(*model.Refusal))
	rollBack()
	require.NoError(t, sendParts(true, newPart("7", 151, 295), newPart("7", 296, 300), check, effect))

	outcome := transaction.GetOutcome()
	require.NoError(t, transaction.VerifyChecks())
	assert.EqualValues(t, 300, outcome.Result.Tables[0].Updated)
	assert.Len(t, outcome.RowWrites, 300)
	assert.Equal(t, rehearsed.Effects, outcome.Effects)
	baseline, err := outcome.Overwrites.BuildBaseline()
	require.NoError(t, err)
	assert.Equal(t, rehearsed.Evidence.Baseline["public.accounts"].Rows, baseline["public.accounts"].Rows)
	keys := map[string]bool{}
	batch := &pgx.Batch{}
	transaction.QueueWrites(batch, captureNumber, func(write execution.ParsedWrite) error {
		keys[*write.After["id"]] = true
		return nil
	})
	require.NoError(t, transaction.Send(t.Context(), batch))
	assert.Len(t, keys, 150)
	assert.True(t, keys["151"])
}

// The sequence counts the pairs of rows that each join compares.
func TestJoinsOfRowImagesTakeLinearTime(t *testing.T) {
	t.Parallel()
	const rowCount = 1000
	database := installtest.NewDatabase(t, fmt.Sprintf(`
		CREATE TABLE accounts (id int PRIMARY KEY, balance int);
		INSERT INTO accounts SELECT n, n FROM generate_series(1, %d) n;
		CREATE SEQUENCE comparisons;
		CREATE FUNCTION count_comparison(int, int) RETURNS boolean LANGUAGE plpgsql COST 0.001 AS $$ BEGIN RETURN nextval('comparisons') > 0; END $$`, rowCount))
	session := connectRunner(t, database)
	admin := database.Connect(t)
	for _, check := range []string{
		`SELECT FROM pgland_old.accounts o JOIN pgland_new.accounts n ON count_comparison(o.id, n.id) AND o.id = n.id WHERE n.balance <> o.balance + 1`,
		`SELECT FROM pgland_new.accounts n WHERE balance <> (SELECT balance + 1 FROM pgland_old.accounts o WHERE count_comparison(o.id, n.id) AND o.id = n.id)`,
		`SELECT FROM accounts a WHERE NOT EXISTS (SELECT FROM pgland_new.accounts n WHERE count_comparison(a.id, n.id) AND a.id = n.id)`,
	} {
		pgtest.Execute(t, admin, `ALTER SEQUENCE comparisons RESTART`)
		rehearsed := rehearseSource(t, session, "UPDATE accounts SET balance = balance + 1;\n-- pgland:check c\n"+check)
		assert.Nil(t, rehearsed.FailedCheck, check)
		// A short rehearsal executes twice.
		assert.LessOrEqual(t, pgtest.QueryValue[int](t, admin, `SELECT last_value FROM comparisons`), 2*rowCount, check)
	}
}

// BenchmarkCapture reports the median and the least time for each row of an update, from
// sending the statement to having every write in the server's memory.
func BenchmarkCapture(b *testing.B) {
	const rowCount = 5000
	const createSQL = `CREATE TABLE %[1]s (id bigint PRIMARY KEY, owner text, balance bigint, status text, updated_at timestamptz) WITH (fillfactor = 45);
		INSERT INTO %[1]s SELECT n, 'owner ' || n, n, 'active', now() FROM generate_series(1, %[2]d) n;`
	database := installtest.NewDatabase(b, fmt.Sprintf(createSQL, "accounts", rowCount))
	admin := database.Connect(b)
	pgtest.Execute(b, admin, `SET event_triggers = off;`+fmt.Sprintf(createSQL, "plain", rowCount)+`CREATE TEMPORARY TABLE images (old_row plain, new_row plain)`)
	session := connectRunner(b, database)
	program := rehearseSource(b, session, `UPDATE accounts SET balance = balance + 1`).Program
	soleWriters := program.Dependencies.SoleWriters
	durations := map[string][]time.Duration{}
	for b.Loop() {
		for name, sql := range map[string]string{
			"plain":     `UPDATE plain SET balance = balance + 1`,
			"returning": `WITH updated AS (UPDATE plain p SET balance = balance + 1 RETURNING p AS old_row, p AS new_row) INSERT INTO images TABLE updated`,
		} {
			pgtest.Execute(b, admin, `VACUUM plain, images`)
			pgtest.Execute(b, admin, `BEGIN`)
			startedAt := time.Now()
			pgtest.Execute(b, admin, sql)
			durations[name] = append(durations[name], time.Since(startedAt))
			pgtest.Execute(b, admin, `ROLLBACK`)
		}
		for name, writers := range map[string]map[uint32]int{"statement": soleWriters, "row": nil} {
			pgtest.Execute(b, admin, `VACUUM accounts, pgland.captured_rows`)
			program.Dependencies.SoleWriters = writers
			transaction := beginExecution(b, session, program)
			startedAt := time.Now()
			require.NoError(b, sendSteps(b, transaction, program.ListSteps()))
			durations[name] = append(durations[name], time.Since(startedAt))
			require.Len(b, transaction.GetOutcome().RowWrites, rowCount)
			session.Rollback(b.Context())
		}
	}
	for name, samples := range durations {
		slices.Sort(samples)
		b.ReportMetric(float64(samples[len(samples)/2].Microseconds())/rowCount, name+"-µs/row")
		b.ReportMetric(float64(samples[0].Microseconds())/rowCount, name+"-min-µs/row")
	}
}
