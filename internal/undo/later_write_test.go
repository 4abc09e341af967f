package undo_test

import (
	"fmt"
	"testing"
)

const readTopBid = `SELECT top_bid INTO maximum FROM auctions` + auctionFilter + `; `

// buildRefusedBidCase returns a case whose trigger has body and no inverse.
func buildRefusedBidCase(body string) undoCase {
	return undoCase{schema: formatAuctionSchema(`INSERT`, body), change: highBidChange, later: lowBidChange, expected: "id="}
}

func TestUndoTerminatesOnRecursiveDefinitions(t *testing.T) {
	cases := map[string]undoCase{}
	for name, body := range map[string]string{
		"a variable that accumulates": `FOR i IN 1..2 LOOP maximum := coalesce(maximum, 0) + NEW.amount; END LOOP`,
		"two variables":               `DECLARE other numeric; BEGIN other := coalesce(maximum, 0) + 1; maximum := other + NEW.amount; END`,
		"a recursive function":        `maximum := add_up(NEW.amount, 2)`,
	} {
		test := buildRefusedBidCase(body + `; UPDATE auctions SET top_bid = maximum + 1` + auctionFilter)
		test.schema = `CREATE FUNCTION add_up(total numeric, depth int) RETURNS numeric LANGUAGE plpgsql AS
			'BEGIN IF depth = 0 THEN RETURN total; END IF; RETURN add_up(total + 1, depth - 1); END';` + test.schema
		cases[name] = test
	}
	runUndoCases(t, cases)
}

// The later bids leave each of these values unchanged.
func TestUndoIsRefusedIfAnAssignmentOnlyResemblesAnIncrementOrAStamp(t *testing.T) {
	const highestBid = `SELECT amount AS top_bid FROM bids WHERE auction_id = NEW.auction_id ORDER BY 1 DESC LIMIT 1`
	cases := map[string]undoCase{}
	for name, test := range map[string]struct{ prefix, assignment string }{
		"a variable from another table": {`SELECT top_bid INTO maximum FROM (` + highestBid + `) b;`, `top_bid = maximum + 1`},
		"a variable from another row":   {`SELECT top_bid INTO maximum FROM auctions WHERE id = 0;`, `top_bid = coalesce(maximum, 0) + 1000`},
		"a column of another table":     {``, `top_bid = b.top_bid + 1 FROM (` + highestBid + `) b`},
		"a limit on a variable":         {readTopBid, `top_bid = CASE WHEN maximum < 100 THEN maximum + 100 ELSE maximum END`},
		"a limit beside the column":     {readTopBid, `top_bid = CASE WHEN maximum < 100 THEN top_bid + 100 ELSE top_bid END`},
		"a limit in IF":                 {readTopBid + `IF maximum >= 100 THEN RETURN NULL; END IF;`, `top_bid = maximum + 100`},
		"an equality in IF":             {readTopBid + `IF maximum = 110 THEN RETURN NULL; END IF;`, `top_bid = top_bid + 100`},
		"a limit in a simple CASE":      {``, `version = CASE version WHEN 1 THEN version ELSE version + 1 END`},
		"a term that reads the column":  {``, `top_bid = top_bid + greatest(NEW.amount - top_bid, 0)`},
		"a maximum beside the time":     {``, `updated_at = greatest(updated_at, to_timestamp(NEW.amount * 1e8), now())`},
		"a maximum with the date":       {``, `updated_at = greatest(updated_at, current_date)`},
		"the date":                      {``, `updated_at = current_date`},
	} {
		cases[name] = buildRefusedBidCase(test.prefix + `UPDATE auctions SET ` + test.assignment + auctionFilter)
	}
	cases["a limit in WHERE"] = buildRefusedBidCase(`UPDATE auctions SET version = version + 1` + auctionFilter + ` AND version < 1`)
	cases["a limit by inequality"] = buildRefusedBidCase(`UPDATE auctions SET version = version + 1` + auctionFilter + ` AND version <> 1`)
	cases["a limit by a list"] = buildRefusedBidCase(`UPDATE auctions SET version = version + 1` + auctionFilter + ` AND version IN (-1, 0)`)
	dated := buildRefusedBidCase(`UPDATE auctions SET updated_at = greatest(updated_at, now())` + auctionFilter)
	dated.schema += `; ALTER TABLE auctions ALTER updated_at TYPE date`
	cases["the time in a date column"] = dated
	runUndoCases(t, cases)
}

func TestUndoRevertsASumBesideAGuard(t *testing.T) {
	test := buildRefusedBidCase(readTopBid + `IF maximum > 1000 THEN RAISE 'limit exceeded: %', maximum; END IF;
		UPDATE auctions SET top_bid = maximum + NEW.amount` + auctionFilter)
	test.later, test.query, test.expected = "", `SELECT sum(top_bid)::text FROM auctions`, "10"
	guarded := test
	guarded.schema = formatAuctionSchema(`INSERT`, `UPDATE auctions SET top_bid = top_bid + NEW.amount`+auctionFilter+` AND top_bid < 1000; IF NOT FOUND THEN RAISE 'limit exceeded'; END IF`)
	cases := map[string]undoCase{"on a variable": test, "on FOUND": guarded}
	for name, condition := range map[string]string{"on the written row": `NEW.amount > 0`, "on existence": `maximum IS NOT NULL`} {
		test.schema = formatAuctionSchema(`INSERT`, readTopBid+`IF `+condition+` THEN UPDATE auctions SET top_bid = top_bid + NEW.amount`+auctionFilter+`; END IF`)
		cases[name] = test
	}
	runUndoCases(t, cases)
}

// Each body lands without a later write in TestUndoRestoresADerivedValueWithoutALaterWrite.
func TestUndoOfATriggerWithoutAnInverseKeepsALaterWrite(t *testing.T) {
	cases := map[string]undoCase{}
	for name, body := range map[string]string{
		"a rounded sum":            `UPDATE auctions SET top_bid = CASE WHEN NEW.amount > 0 THEN round(NEW.amount + top_bid, 2) ELSE top_bid END` + auctionFilter,
		"the key of the last row":  `UPDATE auctions SET version = NEW.id` + auctionFilter,
		"a monotonic time":         `UPDATE auctions SET updated_at = greatest(updated_at, now())` + auctionFilter,
		"a sum through a variable": readTopBid + `UPDATE auctions SET top_bid = maximum + NEW.amount` + auctionFilter,
	} {
		cases[name] = buildRefusedBidCase(body)
	}
	copied := buildRefusedBidCase(`INSERT INTO summaries VALUES (NEW.id, NEW.amount) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount`)
	copied.query, copied.expected = `SELECT array_agg(id ORDER BY id)::text FROM summaries`, "{1,4,5}"
	cases["an upserted copy"] = copied
	runUndoCases(t, cases)
}

func TestUndoKeepsARowThatALaterWriteInsertsOnDemand(t *testing.T) {
	formatSchema := func(values, events string) string {
		return fmt.Sprintf(`CREATE TABLE a (id int PRIMARY KEY, n int UNIQUE, note text); CREATE TABLE b (LIKE a INCLUDING ALL); CREATE TABLE queue (id int PRIMARY KEY);
			INSERT INTO a VALUES (1, 1);
			CREATE FUNCTION enqueue() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO queue VALUES %s ON CONFLICT DO NOTHING; RETURN NULL; END';
			CREATE TRIGGER enqueue AFTER %s ON a FOR EACH ROW WHEN (NEW.n > 0) EXECUTE FUNCTION enqueue();`, values, events)
	}
	runUndoCases(t, map[string]undoCase{
		"an update of the same row": {schema: formatSchema(`(NEW.id)`, `UPDATE`), change: `UPDATE a SET n = 2`, later: `UPDATE a SET note = 'x'`, expected: "public.queue id=1"},
		"another table": {
			schema: formatSchema(`(NEW.id)`, `INSERT`) + `CREATE TRIGGER enqueue AFTER INSERT ON b FOR EACH ROW EXECUTE FUNCTION enqueue()`,
			change: `INSERT INTO a VALUES (2, 2)`, later: `INSERT INTO b VALUES (2)`, expected: "public.queue id=2",
		},
		"another unique column": {
			schema: formatSchema(`(NEW.id), (NEW.n)`, `INSERT`), change: `INSERT INTO a VALUES (2, 3)`, later: `INSERT INTO a VALUES (3, 4)`, expected: "public.queue id=3",
		},
	})
}

func TestUndoFollowsACascadeThroughAFunctionOrATransitionTable(t *testing.T) {
	buildCase := func(body, clause string) undoCase {
		return undoCase{
			schema: fmt.Sprintf(`CREATE TABLE p (id int PRIMARY KEY, is_deleted bool, owner_id int DEFAULT 1);
				CREATE TABLE c (id int PRIMARY KEY, parent_id int REFERENCES p, is_deleted bool);
				INSERT INTO p VALUES (1, false), (2, false); INSERT INTO c VALUES (1, 1, false), (2, 2, false);
				CREATE FUNCTION delete_children(parent_key int) RETURNS void LANGUAGE sql AS 'UPDATE c SET is_deleted = true WHERE parent_id = parent_key';
				CREATE FUNCTION cascade_delete() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NULL; END';
				CREATE TRIGGER cascade_delete AFTER UPDATE ON p %s EXECUTE FUNCTION cascade_delete()`, body, clause),
			change: `UPDATE p SET is_deleted = true WHERE id = 1`, later: `UPDATE p SET is_deleted = true WHERE id = 2`,
			query: `SELECT array_agg(is_deleted ORDER BY id)::text FROM c`, expected: "{f,t}",
		}
	}
	const rowClause, statementClause = `FOR EACH ROW WHEN (NEW.is_deleted)`, `REFERENCING NEW TABLE new_rows FOR EACH STATEMENT`
	cases := map[string]undoCase{
		"a function":         buildCase(`PERFORM delete_children(NEW.id)`, rowClause),
		"a transition table": buildCase(`UPDATE c SET is_deleted = true FROM new_rows n WHERE c.parent_id = n.id AND n.is_deleted`, statementClause),
	}
	for name, test := range map[string]undoCase{
		"another column as the argument": buildCase(`PERFORM delete_children(NEW.owner_id)`, rowClause),
		"a second call":                  buildCase(`PERFORM delete_children(NEW.id); PERFORM delete_children(1)`, rowClause),
		"a disjunction":                  buildCase(`UPDATE c SET is_deleted = true FROM new_rows n WHERE (c.parent_id = n.id OR c.id = 1) AND n.is_deleted`, statementClause),
	} {
		test.query, test.expected = "", "public.c id=1"
		cases[name] = test
	}
	runUndoCases(t, cases)
}

func TestUndoIsRefusedIfAnAmountEqualsAWrittenKey(t *testing.T) {
	cases := map[string]undoCase{}
	for name, change := range map[string]string{
		"one of several keys": `UPDATE accounts SET balance = balance + 1`,
		"the only key":        `UPDATE accounts SET balance = balance + 2 WHERE id = 2`,
		"each row's own key":  `UPDATE accounts SET balance = balance + id`,
	} {
		test := buildAmountCase("UPDATE", `EXECUTE format('INSERT INTO %I VALUES ($1, $2, $3)', 'ledger') USING NEW.id, `+creditValue+`, to_jsonb(NEW)`, change, "")
		test.schema += `; ALTER TABLE ledger ADD details jsonb`
		cases[name] = test
	}
	runUndoCases(t, cases)
}

func TestUndoDistinguishesARowWithAChangedKeyFromAnEqualInsertedRow(t *testing.T) {
	const (
		schema = `CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1);
			CREATE TABLE c (id int PRIMARY KEY, t_id int REFERENCES t ON UPDATE CASCADE ON DELETE CASCADE); INSERT INTO c VALUES (1, 1)`
		change = `UPDATE t SET id = 9; INSERT INTO t VALUES (1)`
		query  = `SELECT concat(ARRAY(SELECT t FROM t), ARRAY(SELECT c FROM c))`
	)
	runUndoCases(t, map[string]undoCase{
		"a write to the inserted row":     {schema: schema, change: change, later: `UPDATE t SET note = 'x' WHERE id = 1`, expected: "public.t id=1"},
		"a reference to the inserted row": {schema: schema, change: change, later: `INSERT INTO c VALUES (2, 1)`, expected: "id="},
		"a write to the original row":     {schema: schema, change: change, later: `UPDATE t SET note = 'x' WHERE id = 9`, query: query, expected: `{"(1,x)"}{"(1,1)"}`},
	})
}

func TestUndoIsRefusedIfASeparateQueryLimitsACounter(t *testing.T) {
	const increment = ` THEN UPDATE auctions SET top_bid = top_bid + 100` + auctionFilter + `; END IF`
	runUndoCases(t, map[string]undoCase{
		"a variable": buildRefusedBidCase(readTopBid + `IF maximum < 100` + increment),
		"a subquery": buildRefusedBidCase(`IF (SELECT top_bid FROM auctions` + auctionFilter + `) < 100` + increment),
		"a record":   buildRefusedBidCase(`DECLARE auction record; BEGIN SELECT * INTO auction FROM auctions` + auctionFilter + `; IF auction.top_bid < 100` + increment + `; END`),
	})
}
