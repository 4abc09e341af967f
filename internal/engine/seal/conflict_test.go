package seal_test

import (
	_ "embed"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/footprint"
)

//go:embed testdata/payments.sql
var paymentsSchema string

const (
	checkDirective        = ";\n-- pgland:check c\n"
	deleteByTemporaryKeys = "DELETE FROM ledger WHERE account_id IN (SELECT id FROM t)"
)

// conflictCases lists proposals with customer writes that do not conflict with
// them, and one that does.
var conflictCases = map[string]struct {
	source      string
	independent string
	conflicting string
}{
	"relative update": {
		"UPDATE accounts SET balance = 5 + balance - 1 WHERE id = 1",
		"UPDATE accounts SET balance = 7, status = 'x'; INSERT INTO accounts VALUES (30)", "DELETE FROM accounts WHERE id = 1",
	},
	"computed value": {
		"UPDATE accounts SET balance = balance * 2 WHERE id = 1",
		"UPDATE accounts SET status = 'x'; UPDATE accounts SET balance = 1 WHERE id = 2", "UPDATE accounts SET balance = 1 WHERE id = 1",
	},
	"value that changes back": {
		"UPDATE accounts SET balance = balance * 2 WHERE id = 1", "",
		"UPDATE accounts SET balance = 1 WHERE id = 1; UPDATE accounts SET balance = 100 WHERE id = 1",
	},
	"replaced value": {
		"UPDATE accounts SET status = 'closed', updated_at = now() WHERE id = 1",
		"UPDATE accounts SET balance = 1", "UPDATE accounts SET status = 'x' WHERE id = 1",
	},
	"tuple ID": {
		"DELETE FROM members WHERE ctid IN (SELECT ctid FROM members LIMIT 9)", "UPDATE accounts SET balance = 1", "UPDATE members SET name = name",
	},
	"qualified transaction ID through a subquery": {
		"INSERT INTO history SELECT length(xmin::text) FROM (SELECT m.xmin FROM members m) versions", "UPDATE accounts SET balance = 1", "UPDATE members SET name = name",
	},
	"allowed overwrite": {
		"-- pgland:overwrite accounts.status\nUPDATE accounts SET status = 'closed' WHERE id = 1",
		"UPDATE accounts SET status = 'x'", "UPDATE accounts SET id = 31 WHERE id = 1",
	},
	"absent key": {
		"DELETE FROM accounts WHERE id = 30", "INSERT INTO accounts VALUES (31)", "UPDATE accounts SET id = 30 WHERE id = 31",
	},
	"predicate that stays true": {
		"UPDATE accounts SET credit = credit + 1 WHERE balance > 50",
		"UPDATE accounts SET balance = 51; INSERT INTO accounts VALUES (30, 50)", "UPDATE accounts SET balance = 50 WHERE id = 3",
	},
	"phantom by enum, boolean, padded text and domain": {
		"DELETE FROM accounts WHERE tier = 'gold' AND is_frozen AND currency = 'EUR ' AND credit >= 0",
		"UPDATE accounts SET tier = 'gold'", "UPDATE accounts SET is_frozen = true WHERE id = 3",
	},
	"time predicate": {
		"DELETE FROM accounts WHERE expires_at < now() - interval '1 day'",
		"UPDATE accounts SET expires_at = now()", "UPDATE accounts SET expires_at = '-infinity' WHERE id = 3",
	},
	"time zone set by the proposal": {
		"SET LOCAL timezone = 'Asia/Tokyo'; DELETE FROM accounts WHERE expires_at = '2020-01-01 09:00'",
		"UPDATE accounts SET balance = 1", "UPDATE accounts SET expires_at = '2020-01-01 00:00+00' WHERE id = 3",
	},
	"timestamp compared with the time": {
		"DELETE FROM visits WHERE at < now() - interval '1 day'",
		"INSERT INTO visits VALUES (2, now() - interval '22 hours')", "INSERT INTO visits VALUES (3, now() - interval '25 hours')",
	},
	"date compared with the time": {
		"DELETE FROM visits WHERE day < now() - interval '7 days'",
		"INSERT INTO visits VALUES (2, NULL, current_date - 4)", "INSERT INTO visits VALUES (3, NULL, now() - interval '7 days 1 hour')",
	},
	"unnested literals": {
		"DELETE FROM ledger WHERE account_id IN (SELECT id FROM unnest('{3, 4}'::int[]) listed (id))",
		"INSERT INTO ledger (account_id, amount) VALUES (5, 1)", "INSERT INTO ledger (account_id, amount) VALUES (3, 1)",
	},
	"excluded literals": {
		"UPDATE ledger SET amount = amount + 1 WHERE NOT account_id = ANY ('{4,5}')",
		"INSERT INTO ledger (account_id, amount) VALUES (5, 1)", "INSERT INTO ledger (account_id, amount) VALUES (3, 1)",
	},
	"array literal": {
		"UPDATE accounts SET balance = balance * 2 WHERE id = ANY ('{1, 2}')",
		"UPDATE accounts SET balance = 1 WHERE id > 2", "UPDATE accounts SET balance = 1 WHERE id = 2",
	},
	"out-of-line value": {
		"UPDATE accounts SET credit = credit + length(note) WHERE id = 1",
		"UPDATE accounts SET balance = 1", "UPDATE accounts SET note = note || 'y' WHERE id = 1",
	},
	"composite key": {
		"UPDATE limits SET amount = amount * 2 WHERE (region, product) IN (('eu', 1), ('us', 2))",
		"UPDATE limits SET amount = 1 WHERE (region, product) IN (('eu', 2), ('us', 1))", "UPDATE limits SET amount = 1 WHERE product = 2",
	},
	"generated column": {
		"DELETE FROM history WHERE delta IN (SELECT doubled FROM limits WHERE region = 'eu')",
		"UPDATE limits SET amount = 1 WHERE region = 'us'", "UPDATE limits SET amount = 2 WHERE region = 'eu'",
	},
	"join driven by keys": {
		"UPDATE accounts a SET balance = balance * l.amount FROM ledger l WHERE l.id IN (17, 18) AND a.id = l.account_id",
		"UPDATE accounts SET balance = 1 WHERE id NOT IN (4, 9); UPDATE ledger SET kind = 'x'; INSERT INTO ledger VALUES (20, 4, 1)",
		"UPDATE accounts SET balance = 1 WHERE id = 9",
	},
	"row that an earlier statement makes match": {
		"UPDATE accounts SET status = 'x' WHERE id = 1; INSERT INTO history SELECT 0, balance FROM accounts WHERE status = 'x'",
		"UPDATE accounts SET balance = 1 WHERE id = 2", "UPDATE accounts SET balance = 1 WHERE id = 1",
	},
	"scalar subquery with a condition that filters cannot express": {
		"UPDATE ledger SET amount = amount * 2 WHERE account_id = (SELECT id FROM accounts WHERE lower(email) = '4@example.com')",
		"INSERT INTO ledger (account_id, amount) VALUES (5, 1); UPDATE accounts SET balance = 1", "INSERT INTO ledger (account_id, amount) VALUES (4, 1)",
	},
	"keys from a table that an earlier statement fills": {
		"INSERT INTO history SELECT id FROM accounts WHERE id BETWEEN 3 AND 4; DELETE FROM ledger WHERE account_id IN (SELECT account_id FROM history)",
		"INSERT INTO ledger (account_id, amount) VALUES (5, 1)", "INSERT INTO ledger (account_id, amount) VALUES (3, 1)",
	},
	"keys from a temporary table": {
		"CREATE TEMP TABLE t AS SELECT id FROM accounts WHERE id < 5; DELETE FROM ledger USING t WHERE account_id = t.id",
		"INSERT INTO ledger (account_id, amount) VALUES (5, 1)", "INSERT INTO ledger (account_id, amount) VALUES (3, 1)",
	},
	"literals in a temporary table": {
		"CREATE TEMP TABLE t (id bigint); INSERT INTO t VALUES (4); INSERT INTO t VALUES (3); DELETE FROM ledger WHERE account_id IN (TABLE t)",
		"INSERT INTO ledger (account_id, amount) VALUES (5, 1)", "INSERT INTO ledger (account_id, amount) VALUES (3, 1)",
	},
	"temporary table that exists already": {
		"CREATE TEMP TABLE t AS SELECT 1 AS id; CREATE TEMP TABLE IF NOT EXISTS t AS SELECT 2 AS id;" + deleteByTemporaryKeys,
		"UPDATE limits SET amount = 1", "INSERT INTO ledger (account_id, amount) VALUES (1, 1)",
	},
	"cascade between temporary tables": {
		"CREATE TEMP TABLE u (id int PRIMARY KEY); CREATE TEMP TABLE t (id int REFERENCES u ON UPDATE CASCADE); INSERT INTO u VALUES (2); INSERT INTO t VALUES (2); UPDATE u SET id = 1;" + deleteByTemporaryKeys,
		"UPDATE limits SET amount = 1", "INSERT INTO ledger (account_id, amount) VALUES (1, 1)",
	},
	"inheritance between temporary tables": {
		"CREATE TEMP TABLE t AS SELECT 2 AS id; CREATE TEMP TABLE u AS SELECT 1 AS id; ALTER TABLE u INHERIT t;" + deleteByTemporaryKeys,
		"UPDATE limits SET amount = 1", "INSERT INTO ledger (account_id, amount) VALUES (1, 1)",
	},
	"identity that overrides a value in a temporary table": {
		"CREATE TEMP TABLE t (id int GENERATED ALWAYS AS IDENTITY); INSERT INTO t OVERRIDING USER VALUE VALUES (2);" + deleteByTemporaryKeys,
		"UPDATE limits SET amount = 1", "INSERT INTO ledger (account_id, amount) VALUES (1, 1)",
	},
	"identity that overrides a value in a table whose keys are followed": {
		"INSERT INTO ledger OVERRIDING USER VALUE VALUES (2, 1, 1); DELETE FROM payments WHERE id IN (SELECT id FROM ledger)",
		"UPDATE limits SET amount = 1", "INSERT INTO payments VALUES (100)",
	},
	"keys from variables": {
		`DO $$ DECLARE r record; k accounts.id%TYPE; BEGIN SELECT id INTO k FROM accounts WHERE email = '4@example.com'; DELETE FROM ledger WHERE account_id = k;
		FOR r IN SELECT id FROM accounts WHERE id < 4 LOOP DELETE FROM ledger WHERE account_id = r.id; END LOOP; END $$`,
		"INSERT INTO ledger (account_id, amount) VALUES (5, 1)", "INSERT INTO ledger (account_id, amount) VALUES (3, 1)",
	},
	"variable that FETCH assigns too": {
		`DO $$ DECLARE k int; c CURSOR FOR SELECT 3; BEGIN SELECT id INTO k FROM accounts WHERE id = 4; OPEN c; FETCH c INTO k;
		DELETE FROM ledger WHERE account_id = k; END $$`,
		"UPDATE accounts SET balance = 1", "INSERT INTO ledger (account_id, amount) VALUES (3, 1)",
	},
	"row variable whose fields have other names than the query's columns": {
		`DO $$ DECLARE r history%ROWTYPE; BEGIN SELECT id AS delta, credit::int AS other, id AS account_id INTO r FROM accounts WHERE id = 4;
		DELETE FROM ledger WHERE account_id = r.delta + 0 OR id = r.delta; DELETE FROM payments WHERE id = r.delta; END $$`,
		"UPDATE accounts SET balance = 1", "INSERT INTO payments VALUES (0)",
	},
	"first rows in an order": {
		"UPDATE accounts SET credit = credit + 1 WHERE id IN (SELECT id FROM accounts WHERE balance = 100 ORDER BY id DESC LIMIT 2)",
		"UPDATE accounts SET balance = 1 WHERE id < 19; INSERT INTO accounts VALUES (0, 100)", "INSERT INTO accounts VALUES (30, 100)",
	},
	"tuple IDs from a subquery": {
		"DELETE FROM ledger WHERE ctid IN (SELECT ctid FROM ledger WHERE amount > 2 LIMIT 1)",
		"INSERT INTO ledger (account_id, amount) VALUES (5, 1); UPDATE ledger SET kind = 'x' WHERE id = 19", "UPDATE ledger SET kind = kind",
	},
	"anti-join": {
		"INSERT INTO history SELECT a.id FROM accounts a LEFT JOIN ledger l ON l.account_id = a.id WHERE a.id = 4 AND l.kind IS NULL",
		"DELETE FROM ledger WHERE id = 18", "DELETE FROM ledger WHERE id = 17",
	},
	"condition above LIMIT": {
		"INSERT INTO history SELECT id FROM (SELECT id FROM accounts ORDER BY id LIMIT 2) first WHERE id = 2",
		"UPDATE accounts SET balance = 1", "INSERT INTO accounts VALUES (0)",
	},
	"join with a row that an earlier statement inserts": {
		"INSERT INTO ledger VALUES (20, 3, 1); UPDATE accounts a SET balance = balance * 2 FROM ledger l WHERE l.id = 20 AND a.id = l.account_id",
		"UPDATE accounts SET status = 'x'", "UPDATE accounts SET balance = 1 WHERE id = 3",
	},
	"MERGE that handles unmatched target rows": {
		"MERGE INTO members m USING (VALUES ('a')) v (name) ON m.name = v.name WHEN NOT MATCHED BY SOURCE THEN DELETE",
		"UPDATE accounts SET balance = 1", "INSERT INTO members VALUES ('b')",
	},
	"row that moves between two predicates": {
		"INSERT INTO history VALUES ((SELECT count(*) FROM accounts WHERE balance = 100), (SELECT count(*) FROM accounts WHERE balance = 1))",
		"UPDATE accounts SET status = 'x'", "UPDATE accounts SET balance = 1 WHERE id = 3",
	},
	"check on written rows": {
		"UPDATE accounts SET balance = balance - 5 WHERE id = 1" + checkDirective + "SELECT id FROM pgland_new.accounts WHERE balance < 0",
		"UPDATE accounts SET status = 'x'; UPDATE accounts SET balance = 1 WHERE id = 2", "UPDATE accounts SET balance = 1 WHERE id = 1",
	},
	"join driven by pgland_new": {
		"INSERT INTO ledger (account_id, amount) VALUES (3, 1)" + checkDirective +
			"SELECT FROM pgland_new.ledger l JOIN accounts a ON a.id = l.account_id WHERE a.email IS NULL OR l.amount > 5",
		"UPDATE accounts SET balance = 1; UPDATE accounts SET email = NULL WHERE id = 2; INSERT INTO ledger (account_id, amount) VALUES (3, 1)",
		"UPDATE accounts SET email = NULL WHERE id = 3",
	},
	"foreign key parent": {
		"INSERT INTO ledger (account_id, amount) VALUES (3, 1)",
		"UPDATE accounts SET balance = 1; DELETE FROM accounts WHERE id = 2; INSERT INTO ledger VALUES (100, 1, 1)", "DELETE FROM accounts WHERE id = 3",
	},
	"foreign key child": {
		"DELETE FROM accounts WHERE id = 3", "UPDATE ledger SET amount = 9; INSERT INTO ledger VALUES (20, 2, 1)", "INSERT INTO ledger VALUES (21, 3, 1)",
	},
	"cascade": {
		"DELETE FROM accounts WHERE id = 11", "DELETE FROM cards WHERE account_id = 12", "DELETE FROM cards WHERE account_id = 11",
	},
	"unique index": {
		"INSERT INTO cards (number) VALUES ('new')", "INSERT INTO cards (number) VALUES ('other'); DELETE FROM cards WHERE number = 'c11'",
		"UPDATE cards SET number = 'new' WHERE number = 'c12'",
	},
	"unique expression": {
		"UPDATE accounts SET email = 'NEW' WHERE id = 1", "", "UPDATE accounts SET email = 'new' WHERE id = 2",
	},
	"upsert": {
		"INSERT INTO limits VALUES ('eu', 1, 1), ('eu', 3, 1) ON CONFLICT (region, product) DO NOTHING",
		"INSERT INTO limits VALUES ('us', 3, 1); UPDATE limits SET amount = 9", "DELETE FROM limits WHERE product = 1",
	},
	"correlated subquery and RETURNING": {
		"UPDATE limits l SET product = 3, amount = (SELECT balance FROM accounts WHERE id = l.product) WHERE (region, product) = ('eu', 2) RETURNING *",
		"UPDATE accounts SET balance = 1 WHERE id <> 2", "UPDATE accounts SET balance = 1 WHERE id = 2",
	},
	"trigger": {
		"INSERT INTO payments VALUES (1, 3, 10)", "UPDATE accounts SET balance = 1; UPDATE accounts SET is_frozen = true WHERE id = 2",
		"UPDATE accounts SET is_frozen = true WHERE id = 3",
	},
	"function with literal arguments": {
		"SELECT transfer(1, 2, 10)", "UPDATE accounts SET balance = 1; DELETE FROM accounts WHERE id = 3", "DELETE FROM accounts WHERE id = 2",
	},
	"view": {
		"UPDATE open_accounts SET funds = funds + 1 WHERE account < 3",
		"UPDATE accounts SET balance = 1, email = NULL; UPDATE accounts SET status = 'x' WHERE id = 3", "UPDATE accounts SET status = 'x' WHERE id = 2",
	},
	"policy subquery": {"UPDATE documents SET body = body || 'x'", "UPDATE accounts SET balance = 1", "INSERT INTO members VALUES ('b')"},
	"policy column": {
		"INSERT INTO history SELECT count(*) FROM documents WHERE id = 2", "UPDATE documents SET owner = 'b' WHERE id = 1",
		"UPDATE documents SET owner = 'a' WHERE id = 2",
	},
	"keyless table": {"DELETE FROM history WHERE account_id = 2", "INSERT INTO history VALUES (3, 1)", "UPDATE history SET account_id = 2"},
	"truncate":      {"DELETE FROM history WHERE account_id = 1", "TRUNCATE payments", "TRUNCATE history"},
	"inheritance": {
		"UPDATE animals SET age = 7 WHERE id = 1; INSERT INTO history SELECT id FROM dogs WHERE age = 7", "UPDATE accounts SET balance = 1",
		"DELETE FROM dogs WHERE id = 1",
	},
	"dynamic SQL": {
		"DO $$ BEGIN EXECUTE format('UPDATE %I SET amount = 1 WHERE false OR id = 17', lower('ledger')); END $$",
		"UPDATE limits SET amount = 1", "DELETE FROM ledger WHERE id = 17",
	},
	"trigger whose dynamic SQL names a table after its own": {
		"UPDATE vouchers SET amount = amount + 1 WHERE id = 1",
		"UPDATE vouchers SET amount = 5 WHERE id = 2", "UPDATE vouchers SET amount = 5 WHERE id = 1",
	},
	"dynamic SQL that differs only in values": {
		`DO $$ DECLARE command text := format('UPDATE %I SET amount = amount * 2 WHERE id = 17 AND kind <> %L', 'led' || 'ger', random()); BEGIN EXECUTE command; END $$`,
		"UPDATE ledger SET amount = 1 WHERE id = 18", "UPDATE ledger SET amount = 1 WHERE id = 17",
	},
	"dynamic SQL with a value inside a string": {
		`DO $$ BEGIN EXECUTE format('DELETE FROM ledger WHERE kind = $q$%L$q$', 1); END $$`,
		"UPDATE limits SET amount = 1", "UPDATE ledger SET kind = quote_literal(1) WHERE id = 17",
	},
	"dynamic SQL with a clause from a branch that does not run": {
		`DO $$ DECLARE t text; BEGIN IF random() > 1 THEN t := ' AND id = 4'; END IF; EXECUTE format('DELETE FROM ledger WHERE amount = 1 %s', t); END $$`,
		"UPDATE limits SET amount = 1", "INSERT INTO ledger VALUES (30, 1, 1)",
	},
	"dynamic SQL with a clause from a block that is left": {
		`DO $$ DECLARE t text; BEGIN <<b>> BEGIN EXIT b; t := ' AND ' || 'id = 4'; END; EXECUTE format('DELETE FROM ledger WHERE amount = 1 %s', t); END $$`,
		"UPDATE limits SET amount = 1", "INSERT INTO ledger VALUES (30, 1, 1)",
	},
	"dynamic SQL with a clause that a NULL removes": {
		`DO $$ DECLARE t text; BEGIN t := ' AND id = 4 AND kind = ' || quote_literal(NULL); EXECUTE format('DELETE FROM ledger WHERE amount = 1 %s', t); END $$`,
		"UPDATE limits SET amount = 1", "INSERT INTO ledger VALUES (30, 1, 1)",
	},
	"dynamic SQL from a variable with two assignments": {
		`DO $$ DECLARE command text := 'DELETE FROM ledger WHERE id = 17'; BEGIN command := command || ' OR id = 30'; EXECUTE command; END $$`,
		"UPDATE limits SET amount = 1", "INSERT INTO ledger VALUES (30, 1, 1)",
	},
	"read in a subtransaction that rolls back": {
		"DO $$ BEGIN UPDATE accounts SET credit = credit - 999999 WHERE id = 1; EXCEPTION WHEN others THEN DELETE FROM history; END $$",
		"UPDATE accounts SET credit = 1 WHERE id > 1", "UPDATE accounts SET credit = -5 WHERE id = 1",
	},
	"missing parent in a subtransaction that rolls back": {
		"DO $$ BEGIN INSERT INTO ledger (account_id, amount) VALUES (30, 1); EXCEPTION WHEN foreign_key_violation THEN END $$",
		"UPDATE accounts SET balance = 1", "INSERT INTO accounts VALUES (30)",
	},
	"deleted child of a foreign key violation that a handler catches": {
		"DO $$ BEGIN DELETE FROM accounts WHERE id = 4; EXCEPTION WHEN foreign_key_violation THEN END $$",
		"INSERT INTO ledger VALUES (50, 15, 1); UPDATE ledger SET amount = 2 WHERE id = 50; DELETE FROM ledger WHERE id = 50", "DELETE FROM ledger WHERE account_id = 4",
	},
	"updated child of a foreign key violation that a handler catches": {
		"DO $$ BEGIN UPDATE accounts SET id = 44 WHERE id = 4; EXCEPTION WHEN foreign_key_violation THEN END $$",
		"UPDATE limits SET amount = 1", "UPDATE ledger SET account_id = 5 WHERE account_id = 4",
	},
	"updated row of a unique violation that a handler catches": {
		"DO $$ BEGIN UPDATE accounts SET email = '5@example.com' WHERE id = 4; EXCEPTION WHEN unique_violation THEN END $$",
		"UPDATE limits SET amount = 1", "UPDATE accounts SET email = 'other' WHERE id = 5",
	},
	"query in a string": {
		"INSERT INTO history SELECT length(query_to_xml('TABLE accounts', true, true, '')::text) FROM accounts WHERE id = 1",
		"UPDATE limits SET amount = 1", "UPDATE accounts SET balance = 1 WHERE id = 2",
	},
	"old value in RETURNING": {
		"WITH u AS (UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING *) INSERT INTO history SELECT id, balance FROM u",
		"UPDATE accounts SET status = 'x'", "UPDATE accounts SET balance = 1 WHERE id = 1",
	},
	"schema change": {"INSERT INTO history VALUES (1, 1)", "CREATE TEMP TABLE scratch (); ALTER TABLE members ADD age int", "ALTER TABLE history ADD age int"},
}

func TestConflicts(t *testing.T) {
	t.Parallel()
	for name, current := range conflictCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, paymentsSchema)
			since := f.getBranchPoint(t)
			target := f.requireFootprint(current.source)
			f.method = footprint.MethodObserved
			observed := f.requireFootprint(hideSQL("SELECT") + ";\n" + current.source)
			watch := f.index.Watch(target, since)
			defer watch.Close()

			f.commit(t, current.independent)
			require.Empty(t, f.seal(t, watch).Conflicts, formatJSON(t, target))
			assert.Empty(t, f.sealOnce(t, f.index, target, since).Conflicts)

			f.commit(t, current.conflicting)
			f.commit(t, "INSERT INTO payments VALUES (99)") // This moves the last change into the summary.
			result := f.seal(t, watch)
			assert.NotEmpty(t, result.Conflicts, formatJSON(t, target))
			assert.False(t, result.IsGap)
			assert.NotEmpty(t, f.sealOnce(t, f.index, observed, since).Conflicts, "missed by the trace")
			assert.NotEmpty(t, f.sealOnce(t, f.index, target, since).Conflicts)
			assert.NotEmpty(t, f.sealOnce(t, f.summaryIndex, target, since).Conflicts)
		})
	}
}

// The handler's own block writes nothing, and an earlier statement has deferred the check.
func TestDeferredCheckUnderAHandlerConflicts(t *testing.T) {
	t.Parallel()
	const source = `DELETE FROM teams WHERE id = 1;
		DO $$ BEGIN SET CONSTRAINTS ALL IMMEDIATE; EXCEPTION WHEN foreign_key_violation THEN PERFORM pg_catalog.set_config('app.is_referenced', 'on', true); END $$;
		INSERT INTO teams SELECT 1 WHERE current_setting('app.is_referenced', true) = 'on'`
	for _, method := range []footprint.Method{footprint.MethodPredicted, footprint.MethodObserved} {
		f := newFixture(t, `CREATE TABLE teams (id int PRIMARY KEY); INSERT INTO teams VALUES (1);
			CREATE TABLE seats (id int PRIMARY KEY, team_id int REFERENCES teams INITIALLY DEFERRED); INSERT INTO seats VALUES (1, 1)`)
		f.method = method
		assert.NotEmpty(t, f.sealAfterWrite(t, source, "DELETE FROM seats", beforeSeal), method)
	}
}
