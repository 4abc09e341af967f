package seal_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

// runForEachMethod calls test with a fixture that predicts reads, and with one that traces them.
func runForEachMethod(t *testing.T, schemaSQL string, test func(*testing.T, *fixture)) {
	t.Parallel()
	for _, method := range []footprint.Method{footprint.MethodPredicted, footprint.MethodObserved} {
		t.Run(string(method), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, schemaSQL)
			f.method = method
			test(t, f)
		})
	}
}

// hideSQL returns a DO block that executes sql in a way that no analysis of its text can follow.
func hideSQL(sql string) string {
	return "DO $block$ BEGIN EXECUTE lower('') || $hidden$" + sql + "$hidden$; END $block$"
}

const (
	// otherAccounts writes, in every way, the accounts after the tenth and their ledger rows.
	otherAccounts = `UPDATE accounts SET balance = balance + 1, credit = credit + 1, is_frozen = NOT is_frozen WHERE id > 10;
		INSERT INTO accounts (id, email) VALUES (40, 'new'); INSERT INTO ledger VALUES (50, 15, 1); DELETE FROM accounts WHERE id = 20`
	changeAccount = "UPDATE accounts SET balance = 1 WHERE id = 4"
	addEntry      = "INSERT INTO ledger VALUES (51, 4, 1)"
)

// No prediction is precise for these proposals. They are independent of otherAccounts, and conflict with the write.
var observedCases = map[string]struct{ source, write string }{
	"computed keys": {
		"DO $$ BEGIN FOR i IN 0..900 LOOP INSERT INTO history SELECT id, balance FROM accounts WHERE id = i % 10 + 1; END LOOP; END $$", changeAccount,
	},
	"more absent keys than alternatives": {
		"DO $$ BEGIN FOR i IN 100..900 LOOP DELETE FROM accounts WHERE id = i; END LOOP; END $$", "INSERT INTO accounts VALUES (777)",
	},
	"ranges": {
		"DO $$ BEGIN FOR i IN 0..4 LOOP INSERT INTO history SELECT sum(balance) FROM accounts WHERE id BETWEEN 2 * i AND 2 * i + 1; END LOOP; END $$", changeAccount,
	},
	"array variable": {
		"DO $$ DECLARE ids int[] := ARRAY(SELECT generate_series(1, 5)); BEGIN DELETE FROM ledger WHERE account_id = ANY (ids); END $$", addEntry,
	},
	"condition that only the database can evaluate": {
		`DO $$ DECLARE k int; BEGIN FOR k IN SELECT id + 0 FROM accounts WHERE email ILIKE '3@%' LOOP DELETE FROM ledger WHERE account_id = k; END LOOP; END $$`,
		"UPDATE accounts SET email = '3@other' WHERE id = 19",
	},
	"branch that does not run": {
		"DO $$ BEGIN IF (SELECT balance FROM accounts WHERE id = 4) < 9 THEN DELETE FROM ledger; END IF; END $$", changeAccount,
	},
	"function with computed arguments": {
		"SELECT transfer(id + 1, id + 2, 5) FROM accounts WHERE id < 5 AND balance = 100 AND id <> 2 AND id <> 3", changeAccount,
	},
	"SQL function":     {"INSERT INTO history SELECT get_balance(id + 1) FROM accounts WHERE id < 5", changeAccount},
	"dynamic join":     {hideSQL("INSERT INTO history SELECT a.balance FROM ledger l JOIN accounts a ON a.id = l.account_id WHERE l.id = 17"), changeAccount},
	"dynamic subquery": {hideSQL("DELETE FROM ledger WHERE account_id = (SELECT id FROM accounts WHERE email = '4@example.com')"), addEntry},
	"dynamic cascade":  {hideSQL("DELETE FROM accounts WHERE id = 3"), asReplica + "INSERT INTO cards (account_id) VALUES (3)"},
	"join with an own row": {
		hideSQL("INSERT INTO ledger VALUES (1, 4, 1); INSERT INTO history SELECT a.balance FROM ledger l JOIN accounts a ON a.id = l.account_id WHERE l.id = 1"),
		changeAccount,
	},
	"age in an unknown time zone": {
		hideSQL("UPDATE accounts SET credit = 1 WHERE expires_at < now() - interval '30 days'"),
		"UPDATE accounts SET expires_at = now() - interval '30 days 1 hour' WHERE id = 4",
	},
	"handler that does not run": {
		`DO $$ BEGIN FOR i IN 1..5 LOOP BEGIN INSERT INTO ledger SELECT i, id, balance FROM accounts WHERE id = i;
		EXCEPTION WHEN unique_violation THEN END; END LOOP; END $$`, changeAccount,
	},
	"parent of a foreign key":                                  {hideSQL("INSERT INTO ledger SELECT 1, 16, balance FROM accounts WHERE id = 4"), changeAccount},
	"tuple ID of a row that is only protected against deletes": {hideSQL("SELECT ctid FROM accounts WHERE id = 4 FOR KEY SHARE"), changeAccount},
	"write that is undone": {
		`DO $$ BEGIN FOR i IN 1..2 LOOP PERFORM balance FROM accounts WHERE id = i;
		BEGIN INSERT INTO limits VALUES ('eu', i); EXCEPTION WHEN unique_violation THEN END; END LOOP; END $$`, "DELETE FROM limits WHERE product = 2",
	},
	"current row of a cursor": {
		`DO $$ DECLARE c CURSOR FOR SELECT FROM ledger WHERE account_id = 4 FOR UPDATE;
		BEGIN FOR r IN c LOOP DELETE FROM ledger WHERE CURRENT OF c; END LOOP; END $$`, addEntry,
	},
	"statement that fails": {
		`DO $$ BEGIN PERFORM FROM accounts WHERE id = length('x'); PERFORM FROM limits WHERE product = 1;
		PERFORM 1 / (amount - 5) FROM limits WHERE product = 2; EXCEPTION WHEN division_by_zero THEN END $$`,
		"UPDATE limits SET amount = 6 WHERE product = 2",
	},
	"statement that fails in a hidden block": {
		hideSQL("SELECT FROM limits WHERE product = 1; SELECT FROM accounts WHERE id = 1;" +
			"DO 'BEGIN PERFORM 1 / (amount - 5) FROM limits WHERE product = 2; EXCEPTION WHEN others THEN END'"),
		"UPDATE limits SET amount = 6 WHERE product = 2",
	},
	"statement that fails in a hidden function": {
		"DO $$ BEGIN EXECUTE format('SELECT %I() FROM limits, accounts WHERE product = 1 AND id = 1', lower('TRY_DIVISION')); END $$",
		"UPDATE limits SET amount = 6 WHERE product = 2",
	},
}

const observedSchema = `;
	CREATE FUNCTION get_balance(int) RETURNS bigint LANGUAGE sql AS 'SELECT balance FROM accounts WHERE id = $1';
	CREATE FUNCTION try_division() RETURNS void LANGUAGE plpgsql
	  AS 'BEGIN PERFORM 1 / (amount - 5) FROM limits WHERE product = 2; EXCEPTION WHEN others THEN END';
	ANALYZE accounts, ledger; -- With histograms, the planner scans indexes.
	CREATE SEQUENCE numbers; SELECT lo_from_bytea(7, 'x')`

// sealAfterWrite returns the conflicts of a live execution of source, during which a superuser commits write.
func (f *fixture) sealAfterWrite(t *testing.T, source, write string, writeMoment int) []model.Conflict {
	_, conflicts, err := f.sealLive(t, source, defaultProbeRows, func(moment int) {
		if moment == writeMoment {
			f.Exec(t, write)
		}
	})
	require.NoError(t, err, source)
	return conflicts
}

func TestObservedReadsArePrecise(t *testing.T) {
	t.Parallel()
	for name, current := range observedCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, paymentsSchema+observedSchema)
			f.method = footprint.MethodObserved
			conflicts := f.sealAfterWrite(t, current.source, otherAccounts, beforeSeal)
			assert.Empty(t, conflicts)
			assert.Equal(t, 1, f.tracedCount)
			assert.NotEmpty(t, f.sealAfterWrite(t, current.source, current.write, beforeSeal))
		})
	}
}

// Each proposal has a plan for the first account, and reads something else without one.
func TestUnreportedReadsConflict(t *testing.T) {
	t.Parallel()
	f := newFixture(t, paymentsSchema+observedSchema)
	f.method = footprint.MethodObserved
	for _, hidden := range []string{
		"DO 'DECLARE c CURSOR FOR SELECT balance FROM accounts WHERE id = 4; b int; BEGIN OPEN c; FETCH c INTO b; END'",
		"DO 'BEGIN INSERT INTO accounts VALUES (4); EXCEPTION WHEN unique_violation THEN END'",
		"SELECT (SELECT max(v) FROM (VALUES (a.balance), (0)) t (v)) FROM accounts a WHERE id = 4",
		"SELECT lo_get(7)",
		"SELECT last_value FROM numbers",
		"SELECT count(*) FROM pg_roles",
	} {
		source := hideSQL("SELECT FROM accounts WHERE id = 1;" + hidden)
		assert.NotEmpty(t, f.sealAfterWrite(t, source, "UPDATE accounts SET balance = balance + 1 WHERE id = 4", beforeSeal), hidden)
	}
}

func TestRehearsalConflictsOnlyWithBothMethods(t *testing.T) {
	t.Parallel()
	f := newFixture(t, paymentsSchema)
	since := f.getBranchPoint(t)
	target := f.requireFootprint("SELECT balance FROM accounts WHERE id IN (1, 2); SELECT balance FROM accounts WHERE id IN (2, 3)")
	target.Reads[0].Method = footprint.MethodPredicted
	target.Reads[1].Method = footprint.MethodObserved
	for _, id := range []string{"1", "2", "3"} {
		for range 2 {
			f.commit(t, "UPDATE accounts SET balance = balance + 1 WHERE id = "+id)
		}
		result := f.sealOnce(t, f.index, target, since)
		assert.Equal(t, id == "2", len(result.Conflicts) > 0, id)
		assert.Equal(t, id == "2", result.Origins[footprint.Origin{Part: footprint.PartChange, Index: 1}] > 0, id)
		assert.Equal(t, id != "3", result.UntracedConflictRate > 0, id)
		since = f.getBranchPoint(t)
	}
}

// A commit before the execution locks a row is no conflict if it only changes what is read under that lock.
func TestValuesReadUnderLockAreCurrent(t *testing.T) {
	runForEachMethod(t, paymentsSchema, func(t *testing.T, f *fixture) {
		for source, isConflict := range map[string]bool{
			"UPDATE accounts SET balance = balance * 2 WHERE id = 4 AND status = 'open'":                                           false,
			"DO $$ DECLARE b int; BEGIN UPDATE accounts SET credit = 1 WHERE id = length('four') RETURNING balance INTO b; END $$": false,
			"DO $$ BEGIN PERFORM balance FROM accounts WHERE id = length('four') FOR UPDATE; END $$":                               false,
			"DO $$ BEGIN PERFORM balance FROM accounts WHERE id = length('four') FOR KEY SHARE; END $$":                            true,
			"DO $$ BEGIN PERFORM balance FROM accounts WHERE id = 4 FOR UPDATE; RAISE 'x'; EXCEPTION WHEN others THEN END $$":      true,
			"DO $$ BEGIN PERFORM FROM accounts WHERE id IN (length('four'), 5) ORDER BY email FOR NO KEY UPDATE; END $$":           false,
			"UPDATE accounts SET credit = 1 WHERE id = 4 AND balance % 1000 = 0":                                                   true,
			"UPDATE accounts SET status = transfer(1, 2, 3)::text WHERE id = 4":                                                    true,
		} {
			conflicts := f.sealAfterWrite(t, source, "UPDATE accounts SET balance = balance + 1 WHERE id = 4", beforeChange)
			assert.Equal(t, isConflict, len(conflicts) > 0, source)
		}
	})
}

// BenchmarkLoop times a live execution of 5,000 updates, with its footprint and its seal.
func BenchmarkLoop(b *testing.B) {
	const source = "DO $$ BEGIN FOR i IN 1..5000 LOOP UPDATE counters SET total = total + 1 WHERE id = i * 7 AND total >= 0; END LOOP; END $$"
	f := newFixture(b, "CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters SELECT generate_series(1, 200000), 0; ANALYZE counters")
	for _, f.method = range slices.Repeat([]footprint.Method{footprint.MethodPredicted, footprint.MethodObserved}, 3) {
		b.Run(string(f.method), func(b *testing.B) {
			var moments [beforeSeal + 1]time.Time
			for b.Loop() {
				_, _, err := f.sealLive(b, source, 150_000, func(moment int) { moments[moment] = time.Now() })
				require.NoError(b, err)
			}
			b.ReportMetric(float64(moments[beforeSeal].Sub(moments[beforeChange]).Milliseconds()), "locked-ms")
		})
	}
}

func TestReadsThatPlansOmitConflict(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `
		CREATE TABLE items (id int PRIMARY KEY, rank int, name varchar COLLATE "und-x-icu", at timestamptz);
		CREATE INDEX ON items (rank); CREATE INDEX ON items (name COLLATE "C");
		CREATE TABLE links (id int PRIMARY KEY, item_id int);
		INSERT INTO items SELECT id, id, 'n' FROM generate_series(1, 9) id; INSERT INTO links VALUES (1, 1), (2, 2);
		CREATE FUNCTION count_on(day date) RETURNS bigint LANGUAGE plpgsql SET timezone = 'Asia/Tokyo'
		  AS 'BEGIN RETURN (SELECT count(*) FROM items WHERE at::date = day); END'`)
	f.method = footprint.MethodObserved
	const changeRank = "UPDATE items SET rank = rank + 100 WHERE id = 2"
	for _, current := range []struct{ source, write string }{
		{hideSQL("SELECT array_agg(id) FROM (SELECT * FROM items ORDER BY rank) sorted"), changeRank},
		{hideSQL("MERGE INTO items USING links ON links.id = items.id WHEN MATCHED AND rank < 0 THEN DELETE"), changeRank},
		{hideSQL("SELECT rank FROM (SELECT item_id FROM links WHERE id = 1 UNION ALL SELECT item_id FROM links WHERE id = 2) l JOIN items ON id = item_id"), changeRank},
		{hideSQL("SELECT rank, l.id FROM items i LEFT JOIN links l ON l.item_id = i.id AND l.id = 1"), changeRank},
		{hideSQL("INSERT INTO items VALUES (9) ON CONFLICT DO NOTHING"), "DELETE FROM items WHERE id = 9"},
		{`DO $$ BEGIN PERFORM count(*) FROM items WHERE name || '' < 'a' COLLATE "C"; END $$`, "INSERT INTO items VALUES (10, 0, 'Z')"},
		{`DO $$ BEGIN PERFORM count(*) FROM items WHERE (name || '') COLLATE "C" < 'a'; END $$`, "INSERT INTO items VALUES (11, 0, 'Z')"},
		{"SELECT count_on('2027-01-02')", "INSERT INTO items (id, at) VALUES (12, '2027-01-01 20:00+00')"},
	} {
		tracedCount := f.tracedCount
		assert.NotEmpty(t, f.sealAfterWrite(t, "SET LOCAL enable_sort = off;"+current.source, current.write, beforeSeal), current.source)
		assert.Greater(t, f.tracedCount, tracedCount, current.source)
	}
}

func TestCollisionWithARowThatIsInsertedAndDeletedConflicts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE jobs (id serial PRIMARY KEY, user_id int NOT NULL UNIQUE, note text); INSERT INTO jobs (user_id) VALUES (2)`)
	f.method = footprint.MethodObserved
	for _, test := range []struct {
		writes       map[int]string
		hasConflicts bool
	}{
		{map[int]string{beforeChange: "INSERT INTO jobs (user_id) VALUES (1)", beforeSeal: "DELETE FROM jobs WHERE user_id = 1"}, true},
		{map[int]string{beforeChange: "INSERT INTO jobs (user_id) VALUES (1)", beforeSeal: "INSERT INTO jobs (user_id) VALUES (3)"}, false},
	} {
		_, conflicts, err := f.sealLive(t, hideSQL("INSERT INTO jobs (user_id) SELECT generate_series(1, 1) ON CONFLICT DO NOTHING"), defaultProbeRows, func(moment int) {
			if test.writes[moment] != "" {
				f.Exec(t, test.writes[moment])
			}
		})
		require.NoError(t, err)
		assert.Equal(t, test.hasConflicts, len(conflicts) > 0, test.writes)
	}
}

func TestCollisionOfOneRowConflictsOnlyWithItsKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE jobs (id serial PRIMARY KEY, removed int, queue text, user_id int, UNIQUE (queue, user_id)); ALTER TABLE jobs DROP removed`)
	f.method = footprint.MethodObserved
	const source = `DO $$ BEGIN FOR i IN 1..9 LOOP
		EXECUTE lower('INSERT INTO jobs (queue, user_id) VALUES (''mail'', $1) ON CONFLICT DO NOTHING') USING i; END LOOP; END $$`
	for deletedID, hasConflicts := range map[int]bool{1: true, 8: true, 9: true, 20: false} {
		f.Exec(t, `DELETE FROM jobs; INSERT INTO jobs (queue, user_id) VALUES ('mail', 1), ('mail', 8), ('mail', 9)`)
		_, conflicts, err := f.sealLive(t, source, defaultProbeRows, func(moment int) {
			switch moment {
			case beforeChange:
				f.Exec(t, `INSERT INTO jobs (queue, user_id) VALUES ('mail', 20)`)
			case beforeSeal:
				f.Exec(t, fmt.Sprint(`DELETE FROM jobs WHERE user_id = `, deletedID))
			}
		})
		require.NoError(t, err)
		assert.Equal(t, hasConflicts, len(conflicts) > 0, deletedID)
	}
}

// This is expected to fail: a plan does not show the values of an insert of several rows.
func TestCollisionOfSeveralRowsConflictsOnlyWithTheirKeys(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE jobs (id serial PRIMARY KEY, user_id int UNIQUE); INSERT INTO jobs (user_id) VALUES (1), (20)`)
	f.method = footprint.MethodObserved
	source := hideSQL("INSERT INTO jobs (user_id) SELECT generate_series(1, 2) ON CONFLICT DO NOTHING")
	require.NotEmpty(t, f.sealAfterWrite(t, source, "DELETE FROM jobs WHERE user_id = 20", beforeSeal))
	t.Skip("expected failure: the delete of a row with another key is a conflict")
}

func TestTraceNarrowsSchemaObjects(t *testing.T) {
	t.Parallel()
	f := newFixture(t, paymentsSchema)
	f.method = footprint.MethodObserved
	for condition, dependsOnAll := range map[string]bool{"attrelid = 'limits'::regclass": false, "attname = 'amount'": true} {
		target := f.requireFootprint(hideSQL("SELECT") + "; SELECT count(*) FROM pg_attribute WHERE " + condition +
			"; SET LOCAL quote_all_identifiers = on; DELETE FROM history" + checkDirective + "TABLE pgland_new.history")
		assert.Empty(t, target.UntrackedReads, "pgland's own functions read pg_roles")
		assert.True(t, target.DependsOnObject(f.tables.FindTable("", "limits").OID), condition)
		assert.Equal(t, dependsOnAll, target.DependsOnObject(f.tables.FindTable("", "members").OID), condition)
	}
}

// A plan names other columns or tables for these reads than the SQL does.
func TestReadsUnderAnotherNameConflict(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `
		CREATE TABLE lines (id int PRIMARY KEY, quantity int); INSERT INTO lines VALUES (1, 1);
		DO $$ BEGIN EXECUTE 'ALTER TABLE lines ADD total int GENERATED ALWAYS AS (quantity * 10) '
		  || CASE WHEN current_setting('server_version_num')::int >= 180000 THEN 'VIRTUAL' ELSE 'STORED' END; END $$;
		CREATE TABLE documents (id int PRIMARY KEY, amount int);
		CREATE TABLE invoices (number int, PRIMARY KEY (id)) INHERITS (documents); INSERT INTO invoices VALUES (1, 1, 1);
		CREATE TABLE copies (amount int)`)
	f.method = footprint.MethodObserved
	for _, current := range []struct{ statements, write string }{
		{"INSERT INTO copies SELECT total FROM lines WHERE id = i;", "UPDATE lines SET quantity = quantity + 1"},
		{"INSERT INTO copies SELECT amount FROM documents WHERE id = i; PERFORM number FROM invoices WHERE id = i;", "UPDATE invoices SET amount = amount + 1"},
	} {
		tracedCount := f.tracedCount
		source := "DO $$ BEGIN FOR i IN 1..2 LOOP " + current.statements + " END LOOP; END $$"
		assert.NotEmpty(t, f.sealAfterWrite(t, source, current.write, beforeSeal), source)
		assert.Greater(t, f.tracedCount, tracedCount, source)
	}
}
