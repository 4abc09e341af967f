package undo_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	stampSQL = `CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';`
	// ledgerSQL appends each change of a balance to a ledger.
	ledgerSQL = `
		CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE ledger (account_id int REFERENCES accounts, amount int);
		CREATE FUNCTION append_entry() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO ledger VALUES (NEW.id, NEW.balance - OLD.balance); RETURN NULL; END';
		CREATE TRIGGER append_entry AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION append_entry(); INSERT INTO accounts VALUES (1, 0);`
	accountViewSQL = `
		CREATE VIEW account_view AS SELECT * FROM accounts;
		CREATE FUNCTION write_account() RETURNS trigger LANGUAGE plpgsql AS
		  'BEGIN INSERT INTO accounts VALUES (NEW.id, NEW.balance) ON CONFLICT (id) DO UPDATE SET balance = NEW.balance; RETURN NEW; END';
		CREATE TRIGGER write_account INSTEAD OF INSERT OR UPDATE ON account_view FOR EACH ROW EXECUTE FUNCTION write_account();`
	acceptLedgerLine = "-- pgland:accept public.ledger"
	ledgerQuery      = `SELECT string_agg(balance::text, ' ') || ' ' || (SELECT sum(amount) || ' ' || count(*) FROM ledger) FROM accounts`
)

// undoCase is a landing, what follows it, and the outcome of its undo.
type undoCase struct {
	schema, change, later string
	// query returns expected after an undo that lands. Without query, the undo is refused, and its message or its keys contain expected.
	query, expected string
	// acceptLines, unless it is empty, are the directives that a first refusal must print. The undo then runs with them.
	acceptLines string
	auditTables []string
}

func runUndoCases(t *testing.T, cases map[string]undoCase) {
	t.Parallel()
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.schema)
			f.auditTables = test.auditTables
			writes, _, refusal := f.commit(t, test.change)
			require.NoError(t, refusal)
			pgtest.Execute(t, f.customer, test.later+";")
			file, err := f.buildUndo(t, writes)
			require.NoError(t, err)
			_, failingKeys, refusal := f.commit(t, file.Source)
			if test.acceptLines != "" {
				require.Equal(t, test.acceptLines, getAcceptLines(refusal), "%v", refusal)
				_, failingKeys, refusal = f.commit(t, file.Source+test.acceptLines)
			}
			if test.query == "" {
				require.Error(t, refusal, "%.6000s", file.Source)
				assert.Contains(t, fmt.Sprint(refusal, failingKeys), test.expected)
				return
			}
			require.NoError(t, refusal, "%v\n%.6000s", failingKeys, file.Source)
			assert.Equal(t, test.expected, pgtest.QueryValue[string](t, f.customer, test.query), "%.6000s", file.Source)
		})
	}
}

func TestUndoIsRefusedIfItWritesMoreThanTheInverse(t *testing.T) {
	const productsSQL = `
		CREATE TABLE products (id serial PRIMARY KEY, sku text UNIQUE); INSERT INTO products (sku) VALUES ('a');
		CREATE TABLE orders (id int PRIMARY KEY, sku text REFERENCES products (sku) ON DELETE CASCADE ON UPDATE SET NULL);`
	runUndoCases(t, map[string]undoCase{
		"a cascade from a replaced parent": {
			schema: productsSQL, change: `DELETE FROM products; INSERT INTO products (sku) VALUES ('a')`,
			later: `INSERT INTO orders VALUES (7, 'a')`, expected: "row sku=a of table public.orders references a row that the landing inserted",
		},
		"the same in a table that the landing wrote": {
			schema: productsSQL, change: `DELETE FROM products; INSERT INTO products (sku) VALUES ('a'); INSERT INTO orders VALUES (1)`,
			later: `INSERT INTO orders VALUES (7, 'a')`, expected: "row sku=a of table public.orders references a row that the landing inserted",
		},
		"a key change that clears a later reference": {
			schema: productsSQL, change: `UPDATE products SET sku = 'b'`, later: `INSERT INTO orders VALUES (7, 'b')`, expected: "public.orders, which no pgland:target names (id=7)",
		},
		"the same in another column of a restored row": {
			schema: productsSQL + `ALTER TABLE orders ADD amount int; INSERT INTO orders VALUES (7)`,
			change: `UPDATE products SET sku = 'b'; UPDATE orders SET amount = 1`, later: `UPDATE orders SET sku = 'b'`, expected: `column "sku" of row id=7 of table public.orders changes from 'b' to NULL in the undo only`,
		},
		"the same in an added column of a keyless table": {
			schema: productsSQL + `CREATE TABLE tags (label text)`, change: `UPDATE products SET sku = 'b'; INSERT INTO tags VALUES ('x')`,
			later: `ALTER TABLE tags ADD sku text REFERENCES products (sku) ON UPDATE SET NULL; INSERT INTO tags VALUES ('y', 'b')`, expected: "public.tags (y,",
		},
		"rows that a trigger rebuilds with new keys": {
			schema: `CREATE TABLE invoices (id int PRIMARY KEY, amount int); CREATE TABLE instalments (id serial PRIMARY KEY, amount int);
				CREATE FUNCTION rebuild() RETURNS trigger LANGUAGE plpgsql AS
				  'BEGIN DELETE FROM instalments; INSERT INTO instalments (amount) VALUES (NEW.amount); RETURN NULL; END';
				CREATE TRIGGER rebuild AFTER INSERT OR UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION rebuild(); INSERT INTO invoices VALUES (1, 100)`,
			change: `UPDATE invoices SET amount = 80`, acceptLines: "-- pgland:accept public.instalments", query: `SELECT sum(amount)::text FROM instalments`, expected: "100",
		},
		"a BEFORE trigger that replaces a restored value": {
			schema: `CREATE TABLE t (id int PRIMARY KEY, amount int); INSERT INTO t VALUES (1, -5);
				CREATE FUNCTION limit_amount() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW.amount < 0 THEN NEW.amount := 0; END IF; RETURN NEW; END';
				CREATE TRIGGER limit_amount BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION limit_amount()`,
			change: `UPDATE t SET amount = 1`, expected: "[public.t id=1]",
		},
		"a ledger that is not declared": {schema: ledgerSQL, change: `UPDATE accounts SET balance = 10`, expected: "public.ledger (1,-10)"},
	})
}

func TestUndoRestoresValuesBesideTriggers(t *testing.T) {
	const totalsSQL = stampSQL + `
		CREATE TABLE customers (id int PRIMARY KEY, total int DEFAULT 0, updated_at timestamptz);
		CREATE TABLE orders (id int PRIMARY KEY, total int DEFAULT 0);
		CREATE TABLE items (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE, amount int);
		CREATE FUNCTION sum_items() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
		  UPDATE orders SET total = total - OLD.amount WHERE id = OLD.order_id; UPDATE orders SET total = total + NEW.amount WHERE id = NEW.order_id; RETURN NULL; END';
		CREATE FUNCTION sum_orders() RETURNS trigger LANGUAGE plpgsql AS
		  'BEGIN UPDATE customers SET total = total - coalesce(OLD.total, 0) + coalesce(NEW.total, 0); RETURN NULL; END';
		CREATE TRIGGER stamp BEFORE UPDATE ON customers FOR EACH ROW EXECUTE FUNCTION stamp();
		CREATE TRIGGER sum_orders AFTER INSERT OR UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION sum_orders();
		CREATE CONSTRAINT TRIGGER sum_items AFTER INSERT OR UPDATE OR DELETE ON items %s FOR EACH ROW EXECUTE FUNCTION sum_items();
		INSERT INTO customers VALUES (1); INSERT INTO orders VALUES (1), (2); INSERT INTO items VALUES (1, 1, 50), (2, 2, 7)`
	const totalsQuery = `SELECT total || ' ' || (SELECT sum(total) FROM orders) FROM customers`
	runUndoCases(t, map[string]undoCase{
		"totals of two levels": {schema: fmt.Sprintf(totalsSQL, ""), change: `DELETE FROM orders WHERE id = 1`, query: totalsQuery, expected: "57 57"},
		"a deferred trigger":   {schema: fmt.Sprintf(totalsSQL, "INITIALLY DEFERRED"), change: `INSERT INTO items VALUES (3, 1, 40)`, query: totalsQuery, expected: "57 57"},
		"a ledger beside an inserted account": {
			schema: ledgerSQL, change: `UPDATE accounts SET balance = 10; INSERT INTO accounts VALUES (2, 0)`, query: ledgerQuery, expected: "0 0 2", acceptLines: acceptLedgerLine,
		},
		"a ledger of a row without a net change": {
			schema: ledgerSQL + `CREATE TABLE t (id int)`, change: `UPDATE accounts SET balance = 10; UPDATE accounts SET balance = 0; INSERT INTO t VALUES (1)`,
			query: ledgerQuery, expected: "0 0 2", acceptLines: acceptLedgerLine,
		},
		"a ledger with a direct entry": {
			schema: ledgerSQL, change: `UPDATE accounts SET balance = 10; INSERT INTO ledger VALUES (1, 7)`, query: ledgerQuery, expected: "0 0 2", acceptLines: acceptLedgerLine,
		},
		"other forms of a modification time": {
			schema: `CREATE TABLE t (id int PRIMARY KEY, a int, copied timestamptz, compared timestamptz, populated timestamptz); INSERT INTO t VALUES (1, 1);
				CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE copy record; BEGIN
				  NEW.compared := CASE WHEN NEW IS DISTINCT FROM OLD THEN now() ELSE OLD.compared END;
				  NEW := jsonb_populate_record(NEW, jsonb_build_object('populated', now()));
				  copy := NEW; copy.copied := now(); RETURN copy; END $$;
				CREATE TRIGGER stamp BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION stamp()`,
			change: `UPDATE t SET a = 2`, query: `SELECT a::text FROM t`, expected: "1",
		},
		"a version number and a user": {
			schema: `CREATE TABLE t (id int PRIMARY KEY, a int, version int, editor text); INSERT INTO t VALUES (1, 1, 1, 'x');
				CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version = OLD.version + 1; NEW.editor := current_user; RETURN NEW; END';
				CREATE TRIGGER stamp BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION stamp()`,
			change: `UPDATE t SET a = 2`, query: `SELECT a || ' ' || version FROM t`, expected: "1 3",
			acceptLines: "-- pgland:accept public.t.\"editor\"\n-- pgland:accept public.t.\"version\"",
		},
	})
}

func TestUndoUpdatesRowsInPlace(t *testing.T) {
	const positionsSQL = `CREATE TABLE t (id int PRIMARY KEY, position int UNIQUE, note text); CREATE TABLE c (id int REFERENCES t); INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)`
	const swapChange = `UPDATE t SET position = 0 WHERE id = 1; UPDATE t SET position = 1 WHERE id = 2; UPDATE t SET position = 2 WHERE id = 1;`
	runUndoCases(t, map[string]undoCase{
		"a keyless parent with an added column": {
			schema: `CREATE TABLE p (id int UNIQUE, name text); CREATE TABLE c (id int REFERENCES p (id) ON DELETE CASCADE); INSERT INTO p VALUES (1, 'a'); INSERT INTO c VALUES (1)`,
			change: `UPDATE p SET name = 'b'`, later: `ALTER TABLE p ADD phone int; UPDATE p SET phone = 5`, query: `SELECT p::text FROM p JOIN c USING (id)`, expected: "(1,a,5)",
		},
		"a reference that the landing set again after replacing its parent": {
			schema: triggerSchemaSQL + ";" + triggerRowsSQL,
			change: `WITH deleted AS (DELETE FROM products WHERE id = 3 RETURNING *) INSERT INTO products SELECT id + 10, sku FROM deleted;
				DELETE FROM lines WHERE id = 4; UPDATE lines SET amount = amount + 6; UPDATE lines SET sku = 3`,
			query: `SELECT string_agg(p.id::text, '' ORDER BY l.id) FROM lines l JOIN products p USING (sku)`, expected: "1234",
			acceptLines: "-- pgland:accept public.audit\n" + acceptLedgerLine,
		},
		"a later write to a counter without a net change": {
			schema: propertySchemaSQL + ";" + propertyRowsSQL,
			change: `UPDATE orders SET account_id = 2 WHERE id = 1; UPDATE accounts SET note = 'x'`, later: `UPDATE orders SET account_id = 3 WHERE id = 1`,
			query: `SELECT string_agg(concat(order_count, note), '' ORDER BY id) FROM accounts`, expected: "11300",
		},
		"a later write to a reinserted row beside a swap": {
			schema: positionsSQL, change: swapChange + `DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (3, -3)`,
			later: `UPDATE t SET note = 'x' WHERE id = 3; INSERT INTO c VALUES (3)`, query: `SELECT t::text FROM t JOIN c USING (id)`, expected: "(3,3,x)",
		},
		"a referenced row that one statement reinserted": {
			schema: positionsSQL + `; INSERT INTO c VALUES (3)`, change: swapChange + `WITH deleted AS (DELETE FROM t WHERE id = 3 RETURNING id) INSERT INTO t SELECT id, -3 FROM deleted`,
			query: `SELECT t::text FROM t JOIN c USING (id)`, expected: "(3,3,)",
		},
		"shifted keys of rows that are otherwise equal": {
			schema: `CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (3), (2), (1)`, change: `UPDATE t SET id = id + 1`,
			later: `UPDATE t SET note = 'x' WHERE id = 3`, query: `SELECT string_agg(t::text, '' ORDER BY id) FROM t`, expected: "(1,)(2,x)(3,)",
		},
		"a deleted key that an equal row got": {
			schema: `CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1), (2)`, change: `DELETE FROM t WHERE id = 2; UPDATE t SET id = 2`,
			later: `UPDATE t SET note = 'x'`, query: `SELECT string_agg(t::text, '' ORDER BY id) FROM t`, expected: "(1,x)(2,)",
		},
		"a key that was changed and changed back": {
			schema: positionsSQL, change: `UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 9; UPDATE t SET note = 'x'`,
			query: `SELECT string_agg(t::text, '' ORDER BY id) FROM t`, expected: "(1,1,)(2,2,)(3,3,)",
		},
		"a row that moved to another partition": {
			schema: `CREATE TABLE t (id int, region text, note text, PRIMARY KEY (id, region)) PARTITION BY LIST (region);
				CREATE TABLE t1 PARTITION OF t FOR VALUES IN ('east'); CREATE TABLE t2 PARTITION OF t DEFAULT; INSERT INTO t VALUES (1, 'east', 'old'), (2, 'east', 'old')`,
			change: `UPDATE t SET region = 'west'`, later: `UPDATE t SET note = 'new'`, query: `SELECT t::text FROM t WHERE id = 2`, expected: "(2,east,new)",
		},
	})
}

func TestUndoOrdersItsWritesAsConstraintsRequire(t *testing.T) {
	const flagsSQL = `CREATE TABLE t (id int PRIMARY KEY, owner_id int, is_default boolean); INSERT INTO t VALUES (1, 1, true), (2, 1, false);`
	const flagChange = `UPDATE t SET is_default = false WHERE id = 1; UPDATE t SET is_default = true WHERE id = 2;`
	const flagQuery = `SELECT id::text FROM t WHERE is_default`
	runUndoCases(t, map[string]undoCase{
		"a partial index": {schema: flagsSQL + `CREATE UNIQUE INDEX ON t (owner_id) WHERE is_default`, change: flagChange, query: flagQuery, expected: "1"},
		"an exclusion constraint, in one statement": {
			schema: flagsSQL + `ALTER TABLE t ADD EXCLUDE (owner_id WITH =) WHERE (is_default)`, change: "DO 'BEGIN " + flagChange + " END'", query: flagQuery, expected: "1",
		},
		"a key that was inserted again, with a deleted parent's unique value": {
			schema: propertySchemaSQL + ";" + propertyRowsSQL,
			change: `DELETE FROM accounts WHERE id IN (4, 2); DELETE FROM accounts WHERE id = 1; INSERT INTO accounts VALUES (4, 5, 1, 6)`,
			query:  `SELECT string_agg(concat(parent_id, rank), ' ' ORDER BY id) FROM accounts`, expected: "1 12 13 24 25",
		},
		"a long chain of unique values": {
			schema: `CREATE TABLE t (id int PRIMARY KEY, position int UNIQUE); INSERT INTO t SELECT id, id FROM generate_series(1, 8000) id`,
			change: `UPDATE t SET position = position - 1`, query: `SELECT count(*)::text FROM t WHERE position = id`, expected: "8000",
		},
		"a replaced row with an identity column": {
			schema: `CREATE TABLE t (id int PRIMARY KEY, revision int GENERATED ALWAYS AS IDENTITY); INSERT INTO t VALUES (7)`,
			change: `DELETE FROM t; INSERT INTO t VALUES (7)`, query: `SELECT t::text FROM t`, expected: "(7,1)",
		},
		"a deleted key that another row got, beside triggers": {
			schema: `CREATE TABLE t (id int PRIMARY KEY, name text); CREATE TABLE counts (id int PRIMARY KEY, n int); INSERT INTO counts VALUES (1, 0);
				CREATE FUNCTION recount() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE counts SET n = (SELECT count(*) FROM t); RETURN NULL; END';
				CREATE FUNCTION do_nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
				CREATE TRIGGER recount AFTER INSERT OR DELETE ON t EXECUTE FUNCTION recount();
				CREATE TRIGGER do_nothing AFTER UPDATE ON counts EXECUTE FUNCTION do_nothing(); INSERT INTO t VALUES (1, 'a'), (2, 'b')`,
			change: `DELETE FROM t WHERE id = 1; UPDATE t SET id = 1`, query: `SELECT string_agg(name, '' ORDER BY id) FROM t`, expected: "ab",
		},
	})
}

func TestUndoDoesNotDependOnTheSettingsOfTheLanding(t *testing.T) {
	runUndoCases(t, map[string]undoCase{
		"two time zones and formats of bytes": {
			schema: `CREATE TABLE t (id int PRIMARY KEY, a int, b int, times tstzrange DEFAULT '[2026-01-01,)', data bytea DEFAULT 'x'); INSERT INTO t VALUES (1, 0, 0)`,
			change: `UPDATE t SET a = 1; SET TIME ZONE 'Asia/Tokyo'; SET bytea_output = escape; UPDATE t SET b = 1`, query: `SELECT a || ' ' || b FROM t`, expected: "0 0",
		},
		"a search path": {
			schema: `CREATE SCHEMA other; CREATE TABLE other.t (id int PRIMARY KEY, target regclass); CREATE TABLE t (); INSERT INTO other.t VALUES (1, 'other.t')`,
			change: `SET search_path = other; DELETE FROM t`, query: `SELECT target::text FROM other.t`, expected: "other.t",
		},
		"a line break in a table's name": {
			schema: "CREATE TABLE \"a\nb\" (id int)", change: "INSERT INTO \"a\nb\" VALUES (1)", query: "SELECT count(*)::text FROM \"a\nb\"", expected: "0",
		},
	})
}

func TestUndoNoticesThatANameWasReused(t *testing.T) {
	f := newFixture(t, `CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 2)`)
	writes, _, refusal := f.commit(t, `DELETE FROM t`)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.customer, `ALTER TABLE t RENAME a TO b; ALTER TABLE t ADD a int`)
	_, err := f.buildUndo(t, writes)
	assert.ErrorContains(t, err, `column "a" of table public.t was dropped or renamed`)
	pgtest.Execute(t, f.customer, `ALTER TABLE t RENAME TO u; CREATE TABLE t (id int PRIMARY KEY, a int)`)
	_, err = f.buildUndo(t, writes)
	assert.ErrorContains(t, err, "another table has its name")
}

func TestStoredRowsOmitVirtualColumns(t *testing.T) {
	f := newFixture(t, "")
	if pgtest.QueryValue[int](t, f.admin, `SELECT current_setting('server_version_num')::int`) < 180000 {
		t.Skip("PostgreSQL 18 introduced virtual generated columns")
	}
	pgtest.Execute(t, f.customer, `CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) VIRTUAL)`)
	writes, _, refusal := f.commit(t, `INSERT INTO t VALUES (1)`)
	require.NoError(t, refusal)
	change, err := writes[0].Parse()
	require.NoError(t, err)
	assert.NotContains(t, change.After, "twice")
	assert.Equal(t, []string{"id"}, writes[0].Table.ListParsedColumns())
}
