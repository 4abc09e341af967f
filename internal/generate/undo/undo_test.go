package undo_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestUndoAndItsUndoRestoreEachState(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ schema, change string }{
		"types without equality, and exact values": {
			`CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0); CREATE TYPE pair AS (a int, b text);
			 CREATE TABLE t (id int PRIMARY KEY, j json, p point, n numeric, f float8, b bytea, a text[], c pair, i interval, z timestamptz, d positive, h char(3));
			 INSERT INTO t SELECT id, '{"a":  1}', '(1,2)', 1.50, 0.1::float8 + 0.2, '\x00ff', '{NULL,"NULL",""}', '(,)', '-1 day 2 hours', now(), 1, 'a'
			 FROM generate_series(1, 3) id`,
			`SET DateStyle = German; SET TimeZone = 'Asia/Tokyo'; DELETE FROM t WHERE id = 3; UPDATE t SET n = 1.5 WHERE id = 2;
			 UPDATE t SET j = '{"a":1}', p = '(0,0)', f = 0.3, b = '', a = NULL, c = NULL, i = '0', z = 'infinity', d = 2, h = 'b' WHERE id = 1`,
		},
		"names and values that look like SQL": {
			`CREATE SCHEMA "a b"; CREATE TABLE "a b"."x"";--" ("order" text PRIMARY KEY, "{old}%s'" text, step int,
			   a_name_of_sixty_three_bytes_that_has_no_room_for_a_prefix_at_all int);
			 INSERT INTO "a b"."x"";--" VALUES (E'\r\n-- pgland:check x\n', E'\\.\n''; \u202e\\N\t:x', 1, 1), ('', '', 2, 2)`,
			`UPDATE "a b"."x"";--" SET "{old}%s'" = NULL, step = 0, a_name_of_sixty_three_bytes_that_has_no_room_for_a_prefix_at_all = 2`,
		},
		"the names of generated SQL, collations and extreme numbers, beside a trigger": {
			`CREATE TABLE t (name text COLLATE "POSIX" PRIMARY KEY, operation text COLLATE "C", before money, after float, problem numeric, content date);
			 CREATE TABLE u (LIKE t); INSERT INTO t SELECT id, 'a', 1, 'NaN', 'Infinity', 'infinity' FROM generate_series(1, 2) id; INSERT INTO u TABLE t;
			 CREATE TRIGGER skip BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`,
			`DELETE FROM t WHERE name = '1'; UPDATE t SET operation = 'b', before = 2, after = 1e300, problem = '-Infinity', content = current_date;
			 INSERT INTO t VALUES ('3'); UPDATE u SET content = current_date`,
		},
		"identity and generated columns": {
			`CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, a int, b int GENERATED ALWAYS AS (a * 2) STORED); INSERT INTO t (a) VALUES (1), (2)`,
			`DELETE FROM t WHERE a = 1; UPDATE t SET a = 5; INSERT INTO t (a) VALUES (9)`,
		},
		"equal rows without a key": {
			`CREATE TABLE t (a int, b text); INSERT INTO t VALUES (1, NULL), (1, NULL), (2, 'x'), (3, 'y'), (3, 'y')`,
			`INSERT INTO t VALUES (1, NULL); UPDATE t SET a = 1, b = NULL WHERE a = 2; DELETE FROM t WHERE a = 3`,
		},
		"a key change that cascades": {
			`CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (p_id int REFERENCES p ON UPDATE CASCADE ON DELETE CASCADE, n int, v int, PRIMARY KEY (p_id, n));
			 INSERT INTO p VALUES (1), (2); INSERT INTO c VALUES (1, 1, 0), (1, 2, 0), (2, 1, 0)`,
			`UPDATE p SET id = id + 10; UPDATE c SET v = 1 WHERE n = 2`,
		},
		"shifted unique values": {
			`CREATE TABLE t (id int PRIMARY KEY, rank int UNIQUE); INSERT INTO t VALUES (3, 3), (2, 2), (1, 1)`,
			`UPDATE t SET rank = rank + 1`,
		},
		"swapped keys that are deferrable": {
			`CREATE TABLE t (id int PRIMARY KEY DEFERRABLE, a text); INSERT INTO t VALUES (1, 'a'), (2, 'b')`,
			`UPDATE t SET id = 3 - id`,
		},
		"tables that reference each other": {
			`CREATE TABLE a (id int PRIMARY KEY, b_id int); CREATE TABLE b (id int PRIMARY KEY, a_id int NOT NULL REFERENCES a);
			 ALTER TABLE a ADD FOREIGN KEY (b_id) REFERENCES b; INSERT INTO a VALUES (1); INSERT INTO b VALUES (1, 1); UPDATE a SET b_id = 1`,
			`UPDATE a SET b_id = NULL; DELETE FROM b; DELETE FROM a`,
		},
		"a row that moves to another partition": {
			`CREATE TABLE t (day int, id int, a text, PRIMARY KEY (day, id)) PARTITION BY LIST (day); CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
			 CREATE TABLE t2 (a text, id int NOT NULL, day int NOT NULL); ALTER TABLE t ATTACH PARTITION t2 DEFAULT; INSERT INTO t VALUES (1, 1, 'a')`,
			`UPDATE t SET day = 2`,
		},
		"inheritance with equal keys": {
			`CREATE TABLE p (id int PRIMARY KEY, a int); CREATE TABLE c (b int, PRIMARY KEY (id)) INHERITS (p); INSERT INTO p VALUES (1, 1); INSERT INTO c VALUES (1, 2, 3)`,
			`UPDATE p SET a = 9`,
		},
		"a keyless total that a trigger maintains": {
			`CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE totals (n int); INSERT INTO totals VALUES (0);
			 CREATE FUNCTION recount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE totals SET n = (SELECT count(*) FROM t); RETURN NULL; END $$;
			 CREATE TRIGGER recount AFTER INSERT OR DELETE ON t EXECUTE FUNCTION recount()`,
			`INSERT INTO t VALUES (1), (2)`,
		},
		"a statement that cancels a trigger's write": {
			`CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE totals (id int PRIMARY KEY, n int); INSERT INTO totals VALUES (1, 0);
			 CREATE FUNCTION add() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE totals SET n = n + coalesce(NEW.id, -OLD.id); RETURN NULL; END $$;
			 CREATE TRIGGER add AFTER INSERT OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION add()`,
			`INSERT INTO t VALUES (5); UPDATE totals SET n = n - 5`,
		},
		"several chunks": {
			`CREATE TABLE t (id int PRIMARY KEY, a text); INSERT INTO t SELECT id, md5(id::text) FROM generate_series(1, 5000) id`,
			`UPDATE t SET a = reverse(a)`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.schema)
			expected := f.dumpTables()
			writes, _, refusal := f.commit(t, test.change)
			require.NoError(t, refusal)
			for range 2 {
				landed := f.dumpTables()
				require.NotEqual(t, expected, landed)
				file, err := f.buildUndo(t, writes)
				require.NoError(t, err)
				if name == "a statement that cancels a trigger's write" {
					file.Source += "-- pgland:accept public.totals.n\n"
				}
				var failingKeys []string
				writes, failingKeys, refusal = f.commit(t, file.Source)
				require.NoError(t, refusal, "%v\n%.4000s", failingKeys, file.Source)
				require.Equal(t, expected, f.dumpTables(), "%.4000s", file.Source)
				expected = landed
			}
		})
	}
}

func TestUndoNeedsADirectiveForAnUnreadableAuditTable(t *testing.T) {
	f := newFixture(t, `CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)`)
	pgtest.Execute(t, f.admin, `
		CREATE TABLE ledger (amount int, secret text);
		CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
		  INSERT INTO ledger VALUES (NEW.balance - OLD.balance, 'confidential'); RETURN NULL; END $$;
		CREATE TRIGGER log AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION log()`)
	writes, _, refusal := f.commit(t, `UPDATE accounts SET balance = balance + 5`)
	require.NoError(t, refusal)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	assert.Contains(t, file.Source, "-- Triggers wrote rows of public.ledger.")
	assert.NotContains(t, file.Source, "confidential")
	_, _, refusal = f.commit(t, file.Source)
	require.ErrorContains(t, refusal, "table public.ledger has rows from triggers that the role cannot read")
	f.auditTables = []string{"public.ledger"}
	file, err = f.buildUndo(t, writes)
	require.NoError(t, err)
	_, _, refusal = f.commit(t, file.Source)
	require.Equal(t, acceptLedgerLine, getAcceptLines(refusal))
	_, _, refusal = f.commit(t, file.Source+acceptLedgerLine)
	require.NoError(t, refusal)
	assert.Equal(t, []string{"public.accounts", "(1,100)", "public.ledger", "(-5,confidential)", "(5,confidential)"}, f.dumpTables())
}

func TestUndoAfterASchemaChange(t *testing.T) {
	f := newFixture(t, `CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 2)`)
	writes, _, refusal := f.commit(t, `DELETE FROM t`)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.customer, `ALTER TABLE t ADD b int NOT NULL DEFAULT 3`)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	_, _, refusal = f.commit(t, file.Source)
	require.NoError(t, refusal)
	assert.Equal(t, []string{"public.t", "(1,2,3)"}, f.dumpTables())
	for _, test := range [][2]string{
		{`ALTER TABLE t DROP CONSTRAINT t_pkey`, "another primary key"},
		{`ALTER TABLE t RENAME a TO c`, `column "a" of table public.t was dropped or renamed`},
		{`DROP TABLE t`, "table public.t was dropped or renamed"},
	} {
		pgtest.Execute(t, f.customer, test[0])
		_, err = f.buildUndo(t, writes)
		require.ErrorContains(t, err, test[1])
	}
}

func TestUndoRefusesOnlyEqualRowsUnderADeferrableKey(t *testing.T) {
	f := newFixture(t, `CREATE TABLE t (id int PRIMARY KEY DEFERRABLE, note text); INSERT INTO t VALUES (1), (2)`)
	writes, _, refusal := f.commit(t, `UPDATE t SET id = id + 1`)
	require.NoError(t, refusal)
	_, err := f.buildUndo(t, writes)
	require.ErrorContains(t, err, "table public.t do not distinguish equal rows that had the deferrable key id=2")

	for _, change := range []string{`UPDATE t SET id = id + 10`, `UPDATE t SET id = -id; UPDATE t SET id = 1 - id`, `UPDATE t SET note = id; UPDATE t SET id = id + 1`} {
		expected := f.dumpTables()
		writes, _, refusal = f.commit(t, change)
		require.NoError(t, refusal)
		file, err := f.buildUndo(t, writes)
		require.NoError(t, err, change)
		_, _, refusal = f.commit(t, file.Source)
		require.NoError(t, refusal, change)
		require.Equal(t, expected, f.dumpTables(), change)
	}
}
