package undo_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

const allEvents = `INSERT OR UPDATE OR DELETE`

// buildBidCase returns a case in which the landing inserts a bid of 100, and a trigger with events and body maintains other tables.
func buildBidCase(events, body string, outcome undoCase) undoCase {
	outcome.schema = fmt.Sprintf(`
		CREATE TABLE auctions (id int PRIMARY KEY, amount numeric DEFAULT 0, has_bids bool DEFAULT false, first_bid_at timestamp(0));
		CREATE TABLE bids (id int PRIMARY KEY, amount numeric); CREATE TABLE totals (amount numeric, updated_at timestamptz);
		CREATE TABLE summaries (id int PRIMARY KEY, amount numeric, bid_id int REFERENCES bids ON DELETE CASCADE);
		CREATE FUNCTION maintain() RETURNS trigger LANGUAGE plpgsql AS $$
		  DECLARE difference numeric := coalesce(NEW.amount, 0) - coalesce(OLD.amount, 0); BEGIN %s; RETURN NULL; END $$;
		CREATE TRIGGER maintain AFTER %s ON bids FOR EACH ROW EXECUTE FUNCTION maintain();
		INSERT INTO auctions VALUES (1); INSERT INTO totals VALUES (0.1)`, body, events)
	outcome.change = `INSERT INTO bids VALUES (1, 100);` + outcome.change
	return outcome
}

func TestUndoLeavesTheValuesOfTriggersToThem(t *testing.T) {
	const (
		laterBid    = `INSERT INTO bids VALUES (2, 50)`
		addAmount   = `UPDATE auctions SET amount = amount + difference`
		amountQuery = `SELECT amount::text FROM auctions`
		addSummary  = `INSERT INTO summaries VALUES (NEW.id, 0, NEW.id)`
		upsert      = `INSERT INTO summaries VALUES (1, difference) ON CONFLICT (id) DO UPDATE SET amount = summaries.amount + difference`
		addTotal    = `UPDATE totals SET amount = amount + difference, updated_at = clock_timestamp()`
	)
	runUndoCases(t, map[string]undoCase{
		"a counter":           buildBidCase(allEvents, addAmount, undoCase{later: laterBid, query: amountQuery, expected: "50"}),
		"a keyless counter":   buildBidCase(allEvents, addTotal, undoCase{later: laterBid, query: `SELECT amount::numeric::text FROM totals`, expected: "50.1"}),
		"an upserted counter": buildBidCase(allEvents, upsert, undoCase{later: laterBid, query: `SELECT amount::text FROM summaries`, expected: "50"}),
		"a counter without an inverse": buildBidCase(`INSERT`, addAmount, undoCase{
			expected: `column "amount" of row id=1 of table public.auctions changed from '0' to '100' in the landing, and does not change in the undo`,
		}),
		"the same after it has returned to its original value": buildBidCase(allEvents, `UPDATE auctions SET amount = amount + greatest(difference, 0)`,
			undoCase{later: `UPDATE auctions SET amount = 0`, expected: "does not change in the undo"}),
		"a keyless counter without an inverse":   buildBidCase(`INSERT`, addTotal, undoCase{expected: "of table public.totals has a write in only one"}),
		"an upserted counter without an inverse": buildBidCase(`INSERT`, upsert, undoCase{expected: "was inserted by a trigger, and the undo does not delete it"}),
		"a maximum that a later bid changes": buildBidCase(allEvents, `UPDATE auctions SET amount = (SELECT coalesce(max(amount), 0) FROM bids)`,
			undoCase{later: laterBid, acceptLines: `-- pgland:accept public.auctions."amount"`, query: amountQuery, expected: "50"}),
		"a time under a derived flag": buildBidCase(`INSERT`,
			`UPDATE auctions SET first_bid_at = now() WHERE NOT has_bids; UPDATE auctions SET has_bids = first_bid_at IS NOT NULL`,
			undoCase{later: laterBid, acceptLines: "-- pgland:accept public.auctions.\"first_bid_at\"\n-- pgland:accept public.auctions.\"has_bids\"",
				query: `SELECT count(first_bid_at)::text FROM auctions`, expected: "1"}),
		"a flag that a customer has replaced": buildBidCase(allEvents, `UPDATE auctions SET has_bids = (TG_OP = 'INSERT')`,
			undoCase{later: `UPDATE auctions SET has_bids = NULL`, expected: `column "has_bids"`}),
		"a time that is not the clock": buildBidCase(`INSERT`, `UPDATE auctions SET first_bid_at = now() + '30 days'`, undoCase{expected: `column "first_bid_at"`}),
		"a row that a cascade deletes": buildBidCase(`INSERT`, addSummary, undoCase{query: `SELECT count(*)::text FROM summaries`, expected: "0"}),
		"the same after the proposal updated it": buildBidCase(`INSERT`, addSummary,
			undoCase{change: `UPDATE summaries SET amount = 7`, query: `SELECT count(*)::text FROM summaries`, expected: "0"}),
		"the same after a later write": buildBidCase(`INSERT`, addSummary, undoCase{later: `UPDATE summaries SET amount = 7`, expected: "has changed since a trigger inserted it"}),
		"a later row that a trigger of the undo deletes": buildBidCase(`DELETE`, `DELETE FROM summaries WHERE id = 2`, undoCase{
			change: `INSERT INTO summaries VALUES (1, 0)`, later: `INSERT INTO summaries VALUES (2, 0)`,
			expected: "row id=2 of table public.summaries is deleted by a trigger or a cascade of the undo",
		}),
		"an update of a row that stays": buildBidCase(`INSERT`, `INSERT INTO summaries VALUES (1, 5)`,
			undoCase{change: `UPDATE summaries SET amount = 7`, acceptLines: "-- pgland:accept public.summaries", query: `SELECT amount::text FROM summaries`, expected: "5"}),
	})
}

func TestUndoLandsWithAStatementThatCancelsATrigger(t *testing.T) {
	test := buildBidCase(`INSERT`, `UPDATE auctions SET amount = amount + difference`, undoCase{})
	f := newFixture(t, test.schema)
	writes, _, refusal := f.commit(t, test.change)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.customer, `INSERT INTO bids VALUES (2, 50)`)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	commitWithDebit := func(amount string) error {
		_, _, refusal := f.commit(t, strings.Replace(file.Source, "-- pgland:check", "UPDATE auctions SET amount = amount - "+amount+";\n-- pgland:check", 1))
		return refusal
	}
	require.ErrorContains(t, commitWithDebit("99"), "from '150' to '51' in the undo")
	require.NoError(t, commitWithDebit("100"))
}

const stampedOrdersSQL = stampSQL + `
	CREATE TABLE orders (id int PRIMARY KEY, amount int, note text, paid_at timestamptz, was_large bool DEFAULT false, updated_at timestamptz DEFAULT '2020-01-01');
	CREATE TRIGGER stamp BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION stamp(); INSERT INTO orders VALUES (1, 10), (2, 10);
	CREATE VIEW order_view AS SELECT amount AS total FROM orders;
	CREATE FUNCTION set_amount(value int) RETURNS void LANGUAGE sql AS 'UPDATE orders SET amount = value';`

func TestUndoNeedsNoEditBesideAModificationTime(t *testing.T) {
	cases := map[string]undoCase{}
	for name, change := range map[string]string{
		"a statement":      `UPDATE orders SET amount = 99, paid_at = now()`,
		"an assigned time": `UPDATE orders SET amount = 99, updated_at = now()`,
		"an upsert":        `INSERT INTO orders VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = 99`,
		"MERGE":            `MERGE INTO orders USING (SELECT) s ON true WHEN MATCHED THEN UPDATE SET amount = 99`,
		"a function":       `SELECT set_amount(99)`,
		"a view":           `UPDATE order_view SET total = 99`,
		"dynamic SQL":      `DO $$ BEGIN EXECUTE format('UPDATE orders SET %I = 99, paid_at = now()', lower('AMOUNT')); END $$`,
	} {
		cases[name] = undoCase{
			schema: stampedOrdersSQL, change: change, later: `UPDATE orders SET note = 'x'`,
			query: `SELECT concat(amount, note, paid_at, updated_at > '2021-01-01') FROM orders WHERE id = 1`, expected: "10xt",
		}
	}
	cases["a later write of the proposal's own time"] = undoCase{
		schema: stampedOrdersSQL, change: `UPDATE orders SET paid_at = now()`, later: `UPDATE orders SET paid_at = now()`, expected: `column "paid_at" of row id=1`,
	}
	runUndoCases(t, cases)
}

func TestUndoAssignsNoValueOfABeforeTrigger(t *testing.T) {
	buildCase := func(assignment, query, acceptLines string) undoCase {
		schema := strings.Replace(stampedOrdersSQL, "NEW.updated_at := now()", assignment, 1)
		return undoCase{schema: schema, change: `DO $$ BEGIN PERFORM set_amount(99); END $$`, acceptLines: acceptLines, query: query, expected: "true"}
	}
	runUndoCases(t, map[string]undoCase{
		"a flag without an inverse": buildCase(`NEW.was_large := NEW.was_large OR NEW.amount > 50`,
			`SELECT bool_and(was_large)::text FROM orders`, `-- pgland:accept public.orders."was_large"`),
		"a time that a statement can override": buildCase(`IF NEW.updated_at = OLD.updated_at THEN NEW.updated_at := now(); END IF`,
			`SELECT (min(updated_at) > '2021-01-01')::text FROM orders`, ""),
	})
}

func TestUndoNamesTheChangedRowAndRevertsTheOthersWithoutItsLines(t *testing.T) {
	f := newFixture(t, stampedOrdersSQL)
	writes, _, refusal := f.commit(t, `UPDATE orders SET amount = 99`)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.customer, `UPDATE orders SET amount = 100 WHERE id = 2`)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	for _, directive := range []string{"", "-- pgland:accept public.orders", "-- pgland:accept public.orders.amount"} {
		_, _, refusal = f.commit(t, file.Source+directive)
		require.EqualError(t, refusal, `check_failed: column "amount" of row id=2 of table public.orders is '100', but the landing left '99'`)
	}
	_, _, refusal = f.commit(t, regexp.MustCompile(`(?m)^(update\t)?2\t.*\n`).ReplaceAllString(file.Source, ""))
	require.NoError(t, refusal)
	require.Equal(t, []int{10, 100}, pgtest.QueryValue[[]int](t, f.customer, `SELECT array_agg(amount ORDER BY id) FROM orders`))
}

func TestUndoNamesADeletedOrReinsertedRow(t *testing.T) {
	const tableSQL = `CREATE TABLE orders (id int PRIMARY KEY, amount int); INSERT INTO orders VALUES (1, 10)`
	cases := map[string]undoCase{}
	for name, schema := range map[string]string{"with triggers": stampedOrdersSQL, "without triggers": tableSQL} {
		cases["deleted, "+name] = undoCase{
			schema: schema, change: `UPDATE orders SET amount = 5`, later: `DELETE FROM orders`, expected: "row id=1 of table public.orders was deleted since the landing",
		}
		for _, amount := range []string{"10", "11"} {
			cases["reinserted as "+amount+", "+name] = undoCase{
				schema: schema, change: `DELETE FROM orders`, later: `INSERT INTO orders VALUES (1, ` + amount + `)`, expected: "row id=1 of table public.orders was inserted again",
			}
		}
	}
	runUndoCases(t, cases)
}

func TestUndoOfAWriteThroughAnInsteadOfTriggerIsRefused(t *testing.T) {
	f := newFixture(t, ledgerSQL+accountViewSQL)
	writes, _, refusal := f.commit(t, `UPDATE account_view SET balance = 10`)
	require.NoError(t, refusal)
	_, err := f.buildUndo(t, writes)
	require.ErrorContains(t, err, "only triggers changed values")
}

func TestUndoKeepsWhatItsTriggersDeriveFromLaterWrites(t *testing.T) {
	const (
		tableSQL = `CREATE TABLE tiers (id int PRIMARY KEY); INSERT INTO tiers VALUES (1), (2), (3);
			CREATE TABLE members (id int PRIMARY KEY, points int, bonus int, tier int REFERENCES tiers); INSERT INTO members VALUES (1, 50, 0, 1), (2, 50, 0, 1);`
		beforeSQL = tableSQL + `CREATE FUNCTION set_tier() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
			  IF (OLD.points, OLD.bonus) IS DISTINCT FROM (NEW.points, NEW.bonus) THEN NEW.tier := 1 + (NEW.points + NEW.bonus >= 100)::int; END IF;
			  RETURN NEW; END';
			CREATE TRIGGER set_tier BEFORE INSERT OR UPDATE OF points, bonus ON members FOR EACH ROW EXECUTE FUNCTION set_tier();`
		afterSQL = tableSQL + `CREATE FUNCTION set_tier() RETURNS trigger LANGUAGE plpgsql AS
			  'BEGIN UPDATE members SET tier = 1 + (points + bonus >= 100)::int WHERE id = NEW.id; RETURN NULL; END';
			CREATE TRIGGER set_tier AFTER UPDATE ON members FOR EACH ROW WHEN (OLD.points + OLD.bonus <> NEW.points + NEW.bonus) EXECUTE FUNCTION set_tier();`
		raise   = `UPDATE members SET points = 150 WHERE id = 1;`
		replace = `DELETE FROM members WHERE id = 1; INSERT INTO members VALUES (1, 150, 0);`
		bonus   = `UPDATE members SET bonus = 100 WHERE id = 1`
		query   = `SELECT concat_ws(' ', points, tier) FROM members WHERE id = 1`
		accept  = `-- pgland:accept public.members."tier"`
	)
	runUndoCases(t, map[string]undoCase{
		"a foreign key":                  {schema: beforeSQL, change: raise, later: bonus, acceptLines: accept, query: query, expected: "50 2"},
		"an assignment in another row":   {schema: beforeSQL, change: raise + `UPDATE members SET tier = 3 WHERE id = 2`, later: bonus, acceptLines: accept, query: query, expected: "50 2"},
		"an AFTER trigger":               {schema: afterSQL, change: `UPDATE members SET points = 150, tier = 2 WHERE id = 1`, later: bonus, acceptLines: accept, query: query, expected: "50 2"},
		"a replaced row":                 {schema: beforeSQL, change: replace, later: bonus, expected: `column "bonus"`},
		"the same without a later write": {schema: beforeSQL, change: replace, query: query, expected: "50 1"},
	})
}

func TestUndoKeepsALaterTimeThatATriggerWouldKeep(t *testing.T) {
	const (
		schema = `CREATE TABLE jobs (id int PRIMARY KEY, run_at timestamptz); INSERT INTO jobs VALUES (1, '2020-01-01');
			CREATE FUNCTION clamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.run_at := greatest(NEW.run_at, now()); RETURN NEW; END';
			CREATE TRIGGER clamp BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION clamp();`
		later = `UPDATE jobs SET run_at = now() + '9 years'`
	)
	runUndoCases(t, map[string]undoCase{
		"after a future time":  {schema: schema, change: `UPDATE jobs SET run_at = now() + '1 year'`, later: later, expected: "but the landing left"},
		"after a clamped time": {schema: schema, change: `UPDATE jobs SET run_at = '2021-01-01'`, later: later, expected: "but the landing left"},
	})
}

func TestUndoOfAReplacedParentDeletesNoLaterChild(t *testing.T) {
	const (
		schema = `CREATE TABLE products (id serial PRIMARY KEY, sku text UNIQUE); INSERT INTO products (sku) VALUES ('a');
			CREATE TABLE entries (id serial PRIMARY KEY, sku text REFERENCES products (sku) ON DELETE CASCADE); INSERT INTO entries (sku) VALUES ('a');`
		change = `DELETE FROM products; INSERT INTO products (sku) VALUES ('a'); INSERT INTO entries (sku) VALUES ('a');`
	)
	f := newFixture(t, schema)
	writes, _, refusal := f.commit(t, change)
	require.NoError(t, refusal)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	source := file.Source + "-- pgland:accept public.entries"
	pgtest.Execute(t, f.customer, `INSERT INTO entries VALUES (9, 'a')`)
	_, _, refusal = f.commit(t, source)
	require.ErrorContains(t, refusal, "references a row that the landing inserted")
	pgtest.Execute(t, f.customer, `DELETE FROM entries WHERE id = 9`)
	_, _, refusal = f.commit(t, source)
	require.NoError(t, refusal)
}
