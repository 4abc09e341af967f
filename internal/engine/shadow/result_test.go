package shadow_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

var changes = map[string]string{
	"update":         `UPDATE accounts SET balance = balance * 2 + id, points = points + 1 WHERE balance % 3 <> 0 OR id < 100`,
	"join":           `UPDATE accounts a SET points = points + c.risk FROM customers c WHERE c.id = a.customer_id AND c.risk > 0`,
	"audit trigger":  `UPDATE accounts SET status = status || '!' WHERE balance >= 100`,
	"delete":         "-- pgland:overwrite ledger.*\nDELETE FROM ledger WHERE amount % 2 = 0 AND account_id % 3 = 0",
	"one partition":  `UPDATE ledger SET amount = amount + id WHERE day = 2 AND id <= 5000`,
	"insert select":  `INSERT INTO ledger (account_id, amount, kind, day) SELECT id, balance, 'interest', 1 + id % 2 FROM accounts WHERE balance > 0`,
	"update, insert": `WITH credited AS (UPDATE accounts SET balance = balance + 5 RETURNING id, balance) INSERT INTO ledger (account_id, amount) SELECT id, balance FROM credited`,
	"merge": "-- pgland:overwrite ledger.*\n" + `MERGE INTO ledger l USING customers c ON c.id = l.id WHEN MATCHED AND c.risk = 0 THEN DELETE
		WHEN MATCHED THEN UPDATE SET amount = amount + risk WHEN NOT MATCHED BY SOURCE THEN UPDATE SET amount = -amount`,
	"values": `UPDATE accounts SET points = points + 1; INSERT INTO markers VALUES ('first'), ('second'); INSERT INTO markers SELECT 'risk ' || (SELECT id FROM customers WHERE id = 1)`,
	"several statements and tables": "-- pgland:overwrite accounts.points\n" + `INSERT INTO markers VALUES ('first'); UPDATE accounts SET balance = balance + 1; UPDATE ledger SET amount = amount * 3;
		UPDATE accounts SET points = balance * 2 WHERE id % 2 = 0`,
}

// buildHistory returns customers' writes of every kind that a repair must follow.
func buildHistory(random *rand.Rand, phase, writeCount int) string {
	return strings.Join(listWrites(random, phase, writeCount), ";\n")
}

func listWrites(random *rand.Rand, phase, writeCount int) (statements []string) {
	for index := range writeCount {
		first, second := 1+random.IntN(accountCount), 1+random.IntN(accountCount)
		newID := accountCount + 1 + phase*1000 + index
		statements = append(statements, []string{
			fmt.Sprintf(`UPDATE accounts SET balance = balance + %d WHERE id = %d`, random.IntN(100)-50, first),
			fmt.Sprintf(`UPDATE accounts SET customer_id = %d WHERE id = %d`, 1+second%1000, first),
			fmt.Sprintf(`UPDATE accounts SET document = repeat(md5('%d'), 300) WHERE id = %d`, second, first),
			fmt.Sprintf(`UPDATE accounts SET handle = NULL WHERE handle = %d; UPDATE accounts SET handle = %[1]d WHERE id = %d`, first, second),
			fmt.Sprintf(`UPDATE customers SET risk = %d WHERE id = %d`, random.IntN(5), 1+first%1000),
			fmt.Sprintf(`INSERT INTO accounts (id, customer_id, balance) VALUES (%d, 1, 301)`, newID),
			fmt.Sprintf(`DELETE FROM ledger WHERE account_id = %d; DELETE FROM accounts WHERE id = %[1]d`, first),
			fmt.Sprintf(`DELETE FROM ledger WHERE account_id = %d; UPDATE accounts SET id = %d WHERE id = %[1]d`, first, newID),
			fmt.Sprintf(`INSERT INTO ledger (id, account_id, amount, day) SELECT -%d, id, 6, 1 + id %% 2 FROM accounts WHERE id = %d`, newID, first),
			fmt.Sprintf(`UPDATE ledger SET day = 3 - day, amount = amount + 1 WHERE id = %d`, first),
			fmt.Sprintf(`UPDATE accounts SET status = 'held' WHERE id = %d`, first),
		}[random.IntN(11)])
	}
	return statements
}

func formatCounts(result *model.Result) (counts string) {
	for _, table := range result.Tables {
		counts += fmt.Sprintln(table.Table, table.Inserted, table.Updated, table.Deleted)
	}
	for _, effects := range result.Effects {
		counts += fmt.Sprintln(effects.Destination, effects.Count)
	}
	return counts
}

// One history has writes before staging, after it, in bulk, and before and after
// each fence's last round. A second database gets the same history and plain SQL.
func TestLandingEqualsSerialExecution(t *testing.T) {
	t.Parallel()
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			serial := &fixture{Database: installtest.NewDatabase(t, schemaSQL), t: t}
			random := rand.New(rand.NewPCG(7, uint64(len(name))))
			writeBoth := func(sql string) { f.write(sql); serial.write(sql) }
			source := "-- pgland:drift 100%\n" + change
			request := f.submit(source)

			writeBoth(buildHistory(random, 0, 100))
			current := f.stage(request)
			writeBoth(buildHistory(random, 1, 300) + `; UPDATE accounts SET balance = balance + id % 4 WHERE id % 7 > 0`)
			_, err := current.Prepare(t.Context())
			require.NoError(t, err)
			last := buildHistory(random, 2, 100)
			// The merge has no index for its join, so each such change makes it start again.
			writes := slices.DeleteFunc(listWrites(random, 3, 120), func(sql string) bool { return name == "merge" && strings.Contains(sql, "customers") })
			f.beforeSwap = func() {
				writeBoth(strings.Join(writes, ";"))
				f.commitDuringLockWait(last)
				f.beforeAttempt()
				f.beforeAttempt = nil
				serial.write(last)
			}
			result := f.requireLanded(current)
			require.Nil(t, f.beforeSwap)

			serial.config = f.config
			assert.Equal(t, formatCounts(&serial.rehearse(source).Result), formatCounts(result))
			serial.write(change)
			assert.Equal(t, serial.queryText(dumpRowsSQL), f.queryText(dumpRowsSQL))
			f.waitForCleanup()
			f.requireValidIndexes()
		})
	}
}

// writeMirrored executes, in each database, the writes that do not change a key.
func writeMirrored(writes []string, databases ...*fixture) {
	for _, f := range databases {
		connection := pgtest.Connect(f.t, f.AppURL)
		for _, sql := range writes {
			if !strings.Contains(sql, "SET id") {
				for statement := range strings.SplitSeq(sql, ";") {
					_, err := connection.Exec(f.t.Context(), statement)
					require.NoError(f.t, err)
				}
			}
		}
		require.NoError(f.t, connection.Close(f.t.Context()))
	}
}

// commitDuringLockWait executes sql in a transaction that commits as late as a
// customer can: when the fence is asking for its locks. The transaction hides its
// age, and holds the gate in case the fence locks none of its tables.
func (f *fixture) commitDuringLockWait(sql string) {
	customer, observer := f.Connect(f.t), f.Connect(f.t)
	_, err := customer.Exec(f.t.Context(), `SET track_activities = off`)
	require.NoError(f.t, err)
	f.beforeAttempt = func() {
		_, err = customer.Exec(f.t.Context(), `BEGIN; LOCK pgland.gate IN ROW SHARE MODE; `+sql)
		require.NoError(f.t, err)
		go func() {
			ctx := context.WithoutCancel(f.t.Context())
			for isWaiting := false; !isWaiting; {
				if observer.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))`).Scan(&isWaiting) != nil {
					break
				}
			}
			_, _ = customer.Exec(ctx, `COMMIT`) // A failure shows in the rows.
		}()
	}
}

func (f *fixture) requireValidIndexes() {
	f.t.Helper()
	f.Exec(f.t, `CREATE EXTENSION IF NOT EXISTS amcheck;
		SELECT bt_index_parent_check(indexrelid, true) FROM pg_index JOIN pg_class c ON c.oid = indexrelid
		WHERE c.relnamespace = 'public'::regnamespace AND c.relkind = 'i' AND c.relam = (SELECT oid FROM pg_am WHERE amname = 'btree')`)
	require.Empty(f.t, f.queryText(`SELECT string_agg(msg, ' ') FROM pg_class c, verify_heapam(c.oid, check_toast => true)
		WHERE c.relnamespace = 'public'::regnamespace AND c.relkind = 'r'`))
}

func TestChecksAndEffectsFollowTheLastWrites(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(`
		WITH credited AS (UPDATE accounts SET balance = balance + 5 WHERE balance >= 100 RETURNING id)
		INSERT INTO ledger (account_id, amount, kind) SELECT id, 5, 'credit' FROM credited;
		-- pgland:check grew
		SELECT id FROM pgland_new.accounts n JOIN pgland_old.accounts o USING (id) WHERE n.balance <> o.balance + 5;
		-- pgland:check balanced
		SELECT 1 WHERE (SELECT sum(balance) FROM pgland_new.accounts) - (SELECT sum(balance) FROM pgland_old.accounts)
		  IS DISTINCT FROM (SELECT sum(amount) FROM pgland_new.ledger);
		-- pgland:check no_marker
		SELECT name FROM markers;
		-- pgland:effect webhook
		SELECT 'balance-' || id AS idempotency_key, jsonb_build_object('balance', balance) AS payload FROM pgland_new.accounts;
		-- pgland:effect email
		SELECT 'entry-' || id AS idempotency_key, to_jsonb(account_id) AS payload FROM pgland_new.ledger WHERE account_id <= 10`))
	f.write(`UPDATE accounts SET balance = 0 WHERE id = 1; UPDATE accounts SET balance = 500 WHERE id = 2`)
	f.commitDuringLockWait(`UPDATE accounts SET balance = 0 WHERE id = 3; UPDATE accounts SET balance = 700 WHERE id IN (1, 4)`)
	result := f.requireLanded(current)

	assert.Equal(t, "public.accounts 0 4999 0\npublic.ledger 4999 0 0\nemail 9\nwebhook 4999\n", formatCounts(result))
	assert.Equal(t, []model.CheckResult{{Name: "grew", Passed: true}, {Name: "balanced", Passed: true}, {Name: "no_marker", Passed: true}}, result.Checks)
	assert.Equal(t,
		f.queryText(`SELECT md5(array_agg(e ORDER BY e)::text) FROM (SELECT 'balance-' || id, jsonb_build_object('balance', balance) FROM accounts WHERE id <> 3
			UNION ALL SELECT 'entry-' || id, to_jsonb(account_id) FROM ledger WHERE kind = 'credit' AND account_id <= 10) e`),
		f.queryText(`SELECT md5(array_agg(e ORDER BY e)::text) FROM (SELECT idempotency_key COLLATE "default", payload FROM decrypted_effects) e`))
}

func TestRulesRefuseAfterCustomersWrites(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		source, write, message string
		reason                 model.Reason
	}{
		"row check": {addPoint + "-- pgland:check solvent\nSELECT id FROM accounts WHERE balance < 0",
			`UPDATE accounts SET balance = -1 WHERE id = 77`, "check solvent returned 1 row", model.ReasonCheckFailed},
		"sum check": {addPoint + "-- pgland:check total\nSELECT sum(balance) FROM accounts HAVING sum(balance) > 500000",
			`UPDATE accounts SET balance = 101 WHERE id = 77`, "check total", model.ReasonCheckFailed},
		"drift": {`UPDATE accounts SET points = points + 1 WHERE balance = 100`,
			`UPDATE accounts SET balance = 1 WHERE id <= 501`, "5000 in the rehearsal and 4499 now", model.ReasonDrift},
		"overwrite": {`UPDATE accounts SET points = 5`, `UPDATE accounts SET points = 9 WHERE id = 77`, "row id=77 had '0' and now has '9'", model.ReasonOverwrite},
		"error":     {`UPDATE accounts SET points = 100 / balance`, `UPDATE accounts SET balance = 0 WHERE id = 77`, "division by zero", model.ReasonSQLError},
		"constraint": {`UPDATE accounts SET balance = balance * 9`, `UPDATE accounts SET balance = -9e11 WHERE id = 77`,
			`relation "accounts" violates check constraint "accounts_balance_check"`, model.ReasonSQLError},
		"key of an added row": {`INSERT INTO ledger (id, account_id, amount) SELECT -id, id, 1 FROM accounts`,
			`INSERT INTO ledger VALUES (-77, 1, 1)`, "(day, id)=(1, -77) already exists", model.ReasonSQLError},
		"two payloads": {addPoint + "-- pgland:effect webhook\nSELECT 'same' AS idempotency_key, to_jsonb(balance) AS payload FROM pgland_new.accounts",
			`UPDATE accounts SET balance = 1 WHERE id = 77`, "another payload", model.ReasonEffectConflict},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			current := f.stage(f.submit(test.source))
			f.write(test.write)
			refusal, result := f.requireRefused(current, test.reason)
			assert.Contains(t, refusal.Message, test.message)
			if name == "row check" {
				assert.Equal(t, "77", *result.Checks[0].FailingRows[0]["id"])
			}
			assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM pgland.effects`))
		})
	}
}

func TestOnlyPartitionsThatReceiveRowsAreCopied(t *testing.T) {
	f := newFixture(t, "")
	const source = `INSERT INTO ledger (account_id, amount, kind, day) SELECT id, 1, 'fee', 1 + sign(points) FROM accounts`
	filenode := f.queryText(`pg_relation_filenode('ledger_2')`)
	f.requireLanded(f.newLanding(f.submit(source)))
	assert.Equal(t, filenode, f.queryText(`pg_relation_filenode('ledger_2')`))

	current := f.stage(f.submit(source))
	f.beforeSwap = func() { f.write(`UPDATE accounts SET points = 1 WHERE id = 7`) }
	f.requireLanded(current)
	assert.Equal(t, "7", f.queryText(`SELECT account_id FROM ledger_2 WHERE kind = 'fee'`))
	assert.Contains(t, f.progress.Load(), "a partition that the rehearsal did not write")
}

func TestFullReplicaIdentityIsNoKey(t *testing.T) {
	f := newFixture(t, `ALTER TABLE accounts REPLICA IDENTITY FULL;`)
	current := f.stage(f.submit(addPoint))
	f.write(`UPDATE accounts SET points = 5 WHERE id = 500`)
	f.requireLanded(current)
	assert.Equal(t, "5005 f", f.queryText(`SELECT sum(points) || ' ' || (SELECT relreplident::text FROM pg_class WHERE relname = 'accounts') FROM accounts`))
}

func TestDeletionRespectsForeignKeys(t *testing.T) {
	f := newFixture(t, `DELETE FROM ledger WHERE account_id > 100; CREATE INDEX ON ledger (account_id);`)
	const source = `DELETE FROM accounts WHERE id > 100`
	current := f.stage(f.submit(source))
	f.commitDuringLockWait(`INSERT INTO ledger (account_id, amount, day) VALUES (777, 1, 2)`)
	_, err := f.finish(current)
	var refusal *model.Refusal
	require.ErrorAs(t, err, &refusal)
	assert.Equal(t, []any{"23503", []string{"(777)"}}, []any{refusal.SQLState, refusal.Keys})
	f.waitForCleanup()

	f.write(`DELETE FROM ledger WHERE account_id = 777`)
	current = f.stage(f.submit(source))
	f.write(`INSERT INTO ledger (account_id, amount) VALUES (7, 1)`)
	assert.Equal(t, "public.accounts 0 0 4900\n", formatCounts(f.requireLanded(current)))
}

func TestEveryRowHasTheTimeOfTheVerdict(t *testing.T) {
	f := newFixture(t, `
		CREATE FUNCTION read_bound_clock() RETURNS timestamptz STABLE RETURN now();
		CREATE FUNCTION read_clock(value timestamptz DEFAULT localtimestamp(6)) RETURNS timestamptz LANGUAGE plpgsql
		  AS 'BEGIN RETURN greatest(value, pg_catalog.transaction_timestamp(), read_bound_clock()); END';
		CREATE DOMAIN stamp AS timestamptz DEFAULT CURRENT_TIMESTAMP;
		CREATE TABLE history (id serial PRIMARY KEY, by_trigger timestamptz, by_function timestamptz DEFAULT read_clock(), by_domain stamp);
		CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO history (by_trigger) VALUES (CURRENT_TIMESTAMP); RETURN NULL; END';
		CREATE TRIGGER keep AFTER UPDATE OF status ON accounts FOR EACH ROW WHEN (NEW.updated_at = now()) EXECUTE FUNCTION keep();`)
	current := f.stage(f.submit(`UPDATE accounts SET status = status || ' ' || current_timestamp; INSERT INTO markers VALUES (read_clock());
		-- pgland:effect webhook
		SELECT 'markers' AS idempotency_key, to_jsonb(CURRENT_TIMESTAMP) AS payload`))
	f.write(`UPDATE accounts SET balance = 1 WHERE id = 77`)
	f.beforeSwap = func() { f.write(`UPDATE accounts SET balance = 1 WHERE id = 78`) }
	result := f.requireLanded(current)
	assert.Equal(t, "1 25003", f.queryText(`SELECT count(DISTINCT time) || ' ' || count(time) FROM (
		SELECT updated_at FROM accounts UNION ALL SELECT substr(status, 6)::timestamptz FROM accounts WHERE id = 77
		UNION ALL SELECT created_at FROM audit_log WHERE account_id > 1 UNION ALL SELECT unnest(ARRAY[by_trigger, by_function, by_domain]) FROM history
		UNION ALL SELECT name::timestamptz FROM markers UNION ALL SELECT executed_at FROM pgland.verdicts
		UNION ALL SELECT '`+string(result.Effects[0].Samples[0].Payload)+`') times (time)`))
}

func TestAggregateEffectFollowsTheLastWrites(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(addPoint + `-- pgland:check limited
		SELECT id FROM pgland_new.accounts WHERE points < 1 ORDER BY id LIMIT 10;
		-- pgland:effect webhook
		SELECT 'summary' AS idempotency_key, jsonb_build_array(count(*), sum(CASE WHEN id = 1 AND balance = 100 THEN 0.125 ELSE balance END)) AS payload
		FROM pgland_new.accounts`))
	f.beforeSwap = func() { f.write(`UPDATE accounts SET balance = 101 WHERE id = 1`) }
	result := f.requireLanded(current)
	assert.Equal(t, "public.accounts 0 5000 0\nwebhook 1\n", formatCounts(result))
	assert.Equal(t, "[5000, 500001]", f.queryText(`SELECT payload FROM decrypted_effects`))
}

func TestSwapChangesNoDefinition(t *testing.T) {
	f := newFixture(t, `CREATE STATISTICS paired ON balance, points FROM accounts; COMMENT ON TABLE accounts IS 'kept';
		GRANT SELECT (id) ON accounts TO PUBLIC; ALTER TABLE accounts SET (toast.autovacuum_vacuum_cost_delay = 3); CREATE INDEX ON accounts USING brin (id); ANALYZE accounts`)
	const describeSQL = `SELECT concat(
		(SELECT array_agg((c.oid, c.relname, c.relacl, c.reloptions, c.relowner, t.relname, t.reloptions, t.relowner) ORDER BY c.oid)
		 FROM pg_class c LEFT JOIN pg_class t ON t.oid = c.reltoastrelid WHERE c.relnamespace = 'public'::regnamespace),
		(SELECT array_agg(starelid ORDER BY starelid) FROM pg_statistic JOIN pg_class c ON c.oid = starelid WHERE c.relnamespace = 'public'::regnamespace),
		pgland.get_schema_version())`
	dump := func() string {
		return f.dump(f.AdminURL, "--schema-only", "--schema=public") + f.queryText(describeSQL)
	}
	client := pgtest.Connect(t, f.AppURL)
	readPoints := func() (points int) {
		require.NoError(t, client.QueryRow(t.Context(), `SELECT points FROM open_accounts WHERE id = $1`, pgx.QueryExecModeCacheStatement, 500).Scan(&points))
		return points
	}
	before, otherPartition := dump(), f.queryText(`pg_relation_filenode('ledger_1')`)
	for range 7 {
		require.Equal(t, 0, readPoints())
	}

	// The second landing starts while the first one's guard can still exist.
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	f.requireLanded(f.newLanding(f.submit(addPoint + `UPDATE ledger SET amount = amount + 1 WHERE day = 2`)))
	f.waitForCleanup()

	assert.Equal(t, before, dump())
	assert.Equal(t, otherPartition, f.queryText(`pg_relation_filenode('ledger_1')`))
	assert.Equal(t, 2, readPoints())
	assert.Equal(t, "true", f.queryText(`SELECT document = repeat(md5('500'), 400) AND doubled = 4 AND added_later = 7 FROM accounts WHERE id = 500`))
	_, err := client.Exec(t.Context(), `DELETE FROM accounts WHERE id = 1`)
	assert.Equal(t, "23503", sqlstate.GetCode(err))
	_, err = client.Exec(t.Context(), `UPDATE accounts SET handle = 2 WHERE id = 1`)
	assert.ErrorContains(t, err, "accounts_handle_key")
	f.requireValidIndexes()
	f.write(`VACUUM FULL accounts`)
	f.write(`DROP TABLE accounts CASCADE`)
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM pg_class t WHERE relkind = 't' AND NOT EXISTS (SELECT FROM pg_class WHERE reltoastrelid = t.oid)`))
}
