package undo_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	addToTopBid   = `UPDATE auctions SET top_bid = top_bid + 100` + auctionFilter
	thenIncrement = ` THEN ` + addToTopBid + `; END IF`
)

func TestUndoIsRefusedIfACounterHasAnIndirectLimit(t *testing.T) {
	cases := map[string]undoCase{}
	for name, body := range map[string]string{
		"FOUND":                 `PERFORM FROM auctions` + auctionFilter + ` AND top_bid < 100; IF FOUND` + thenIncrement,
		"a boolean":             `DECLARE is_open bool; BEGIN SELECT top_bid < 100 INTO is_open FROM auctions` + auctionFilter + `; IF is_open` + thenIncrement + `; END`,
		"a function":            `IF is_below_limit(NEW.auction_id)` + thenIncrement,
		"a second variable":     readTopBid + `DECLARE remaining numeric; BEGIN remaining := 100 - maximum; IF remaining > 0` + thenIncrement + `; END`,
		"a null test":           `SELECT id INTO maximum FROM auctions` + auctionFilter + ` AND top_bid < 100; IF maximum IS NOT NULL` + thenIncrement,
		"a term":                readTopBid + `maximum := least(100, 100 - maximum); UPDATE auctions SET top_bid = top_bid + maximum` + auctionFilter,
		"a variable in WHERE":   readTopBid + addToTopBid + ` AND maximum < 100`,
		"a notice":              addToTopBid + ` AND top_bid < 100; IF NOT FOUND THEN RAISE NOTICE 'full'; END IF`,
		"another query's guard": readTopBid + `IF NOT FOUND THEN RAISE 'missing'; END IF; ` + addToTopBid + ` AND top_bid < 100`,
		"a caught error":        readTopBid + `BEGIN IF maximum >= 100 THEN RAISE 'full'; END IF; ` + addToTopBid + `; EXCEPTION WHEN OTHERS THEN NULL; END`,
	} {
		test := buildRefusedBidCase(body)
		test.schema = `CREATE FUNCTION is_below_limit(auction_key int) RETURNS bool LANGUAGE plpgsql AS
			'BEGIN RETURN (SELECT top_bid < 100 FROM auctions WHERE id = auction_key); END';` + test.schema
		cases[name] = test
	}
	runUndoCases(t, cases)
}

// limitObjectsSQL follows the tables of formatAuctionSchema.
const limitObjectsSQL = `
	ALTER TABLE auctions ADD remaining numeric GENERATED ALWAYS AS (nullif(100 - top_bid, 0)) STORED, ADD is_listed bool GENERATED ALWAYS AS (id > 0) STORED;
	CREATE TABLE settings (top_bid numeric); INSERT INTO settings VALUES (100);
	CREATE FUNCTION is_below_limit(auction_key int) RETURNS bool LANGUAGE sql AS 'SELECT top_bid < 100 FROM auctions WHERE id = auction_key';
	CREATE FUNCTION is_missing(auction_key int) RETURNS bool LANGUAGE sql AS 'SELECT NOT EXISTS (SELECT FROM auctions WHERE id = auction_key)';
	CREATE FUNCTION add_bid(auction_key int) RETURNS void LANGUAGE sql AS 'UPDATE auctions SET top_bid = top_bid + 100 WHERE id = auction_key';
	CREATE VIEW current_settings AS TABLE settings;
	CREATE VIEW listed_auctions AS SELECT *, nullif(top_bid, 100) AS open_bid FROM auctions WHERE is_listed;
	CREATE VIEW open_auctions AS SELECT id FROM listed_auctions WHERE open_bid < 100;
	CREATE VIEW tested_auctions AS SELECT id FROM auctions WHERE is_below_limit(id);
	CREATE VIEW bid_counts AS SELECT auction_id AS id, count(*) AS bid_count FROM bids GROUP BY 1;`

func formatLimitSchema(body string) string {
	return strings.Replace(formatAuctionSchema(`INSERT`, body), `CREATE VIEW`, limitObjectsSQL+`CREATE VIEW`, 1)
}

func TestUndoIsRefusedIfAQueryOrACallerLimitsACounter(t *testing.T) {
	const (
		loop          = ` LOOP ` + addToTopBid + `; END LOOP`
		openAuction   = ` FROM auctions` + auctionFilter + ` AND top_bid < 100`
		limitedUpdate = addToTopBid + ` AND top_bid < 100`
		guard         = `; IF NOT FOUND THEN RAISE 'full'; END IF`
	)
	cases := map[string]undoCase{}
	addCase := func(name, schema string) {
		cases[name] = undoCase{schema: schema, change: `INSERT INTO bids VALUES (3, 2, 100)`, later: `INSERT INTO bids VALUES (5, 2, 50)`, expected: "public.auctions id=2"}
	}
	for name, body := range map[string]string{
		"a loop's query":              `FOR maximum IN SELECT id` + openAuction + loop,
		"a loop's cursor":             `DECLARE ids CURSOR FOR SELECT id` + openAuction + `; BEGIN FOR auction IN ids` + loop + `; END`,
		"a loop's parameter":          readTopBid + `FOR maximum IN EXECUTE 'SELECT 1 WHERE $1 < 100' USING maximum` + loop,
		"a nested loop's bound":       readTopBid + `FOR i IN 1..1 LOOP FOR j IN 1..1 - maximum` + loop + `; END LOOP`,
		"a set-returning function":    `FOR maximum IN SELECT generate_series(1, 1 - top_bid) FROM auctions` + auctionFilter + loop,
		"an update in WITH":           `WITH updated AS (` + limitedUpdate + ` RETURNING id) SELECT count(*) INTO maximum FROM updated` + guard,
		"WITH before an insert":       `WITH updated AS (` + limitedUpdate + `) INSERT INTO summaries VALUES (NEW.id)` + guard,
		"NOT FOUND and a function":    limitedUpdate + `; IF NOT FOUND AND is_missing(2) THEN RAISE 'missing'; END IF`,
		"FOUND or a setting":          limitedUpdate + `; ASSERT FOUND OR current_user <> ''`,
		"a guard for two rows":        `INSERT INTO auctions VALUES (-NEW.id); UPDATE auctions SET top_bid = top_bid + 100 WHERE id IN (NEW.auction_id, -NEW.id) AND top_bid < 100` + guard,
		"a guard for two upserts":     `INSERT INTO auctions AS a VALUES (NEW.auction_id), (-NEW.id) ON CONFLICT (id) DO UPDATE SET top_bid = a.top_bid + 100 WHERE a.top_bid < 100` + guard,
		"a guard after a loop":        `FOR maximum IN SELECT 1 LOOP ` + limitedUpdate + `; END LOOP` + guard,
		"a guard after EXECUTE":       `PERFORM 1; EXECUTE 'UPDATE auctions SET top_bid = top_bid + 100 WHERE top_bid < 100 AND id IN (SELECT auction_id FROM bids)'` + guard,
		"a parameter of EXECUTE":      readTopBid + `EXECUTE 'UPDATE auctions SET top_bid = top_bid + 100 WHERE id = $1 AND $2 < 100' USING NEW.auction_id, maximum`,
		"a caller's filter":           `PERFORM add_bid(id)` + openAuction,
		"a caller's argument":         `PERFORM add_bid(CASE WHEN top_bid < 100 THEN id END) FROM auctions` + auctionFilter,
		"a join with USING":           `IF NOT EXISTS (SELECT FROM auctions JOIN settings USING (top_bid)` + auctionFilter + `)` + thenIncrement,
		"a column alias":              `IF EXISTS (SELECT FROM auctions a (id, total)` + auctionFilter + ` AND total < 100)` + thenIncrement,
		"a count of written rows":     `IF (SELECT count(*) FROM bids WHERE auction_id = NEW.auction_id) = 1` + thenIncrement,
		"that count in a view":        `IF (SELECT bid_count FROM bid_counts` + auctionFilter + `) = 1` + thenIncrement,
		"a view's filter":             `IF EXISTS (SELECT FROM open_auctions` + auctionFilter + `)` + thenIncrement,
		"a view's function":           `IF EXISTS (SELECT FROM tested_auctions` + auctionFilter + `)` + thenIncrement,
		"a view's column":             `SELECT open_bid INTO maximum FROM listed_auctions` + auctionFilter + `; IF maximum IS NOT NULL` + thenIncrement,
		"a view's column in the term": `UPDATE auctions a SET top_bid = a.top_bid + coalesce(l.open_bid + 100, 0) FROM listed_auctions l WHERE l.id = a.id AND a.id = NEW.auction_id`,
		"a self-join in the term":     `UPDATE auctions a SET top_bid = a.top_bid + (100 - l.top_bid) FROM auctions l WHERE l.id = a.id AND a.id = NEW.auction_id`,
		"a view's row":                `IF (SELECT to_jsonb(a) ->> 'open_bid' FROM listed_auctions a` + auctionFilter + `) <> ''` + thenIncrement,
		"a view's record":             `DECLARE a record; BEGIN SELECT * INTO a FROM listed_auctions` + auctionFilter + `; IF a.open_bid < 100` + thenIncrement + `; END`,
		"a generated column":          addToTopBid + ` AND remaining > 0`,
		"a generated NULL":            `SELECT remaining INTO maximum FROM auctions` + auctionFilter + `; IF maximum IS NOT NULL` + thenIncrement,
		"an outer reference":          addToTopBid + ` AND EXISTS (SELECT FROM settings s WHERE auctions.top_bid < s.top_bid)`,
		"an unqualified one":          addToTopBid + ` AND EXISTS (SELECT FROM settings, (SELECT WHERE top_bid < 100) s)`,
		"a reused alias":              addToTopBid + ` AND EXISTS (SELECT FROM settings s) AND id IN (SELECT id FROM auctions s WHERE s.top_bid < 100)`,
	} {
		addCase(name, formatLimitSchema(body))
	}
	addCase("WHEN", strings.Replace(formatLimitSchema(addToTopBid), `FOR EACH ROW`, `FOR EACH ROW WHEN (is_below_limit(NEW.auction_id))`, 1))
	addCase("a caught violation", formatLimitSchema(`BEGIN `+addToTopBid+`; EXCEPTION WHEN check_violation THEN NULL; END`)+`; ALTER TABLE auctions ADD CHECK (top_bid <= 100)`)
	runUndoCases(t, cases)
}

func TestUndoRevertsACounterBesideAnUnrelatedRead(t *testing.T) {
	cases := map[string]undoCase{}
	for name, body := range map[string]string{
		"a loop":                    `DECLARE a record; BEGIN FOR a IN SELECT * FROM auctions` + auctionFilter + ` LOOP ` + addToTopBid + ` AND id = a.id; END LOOP; END`,
		"NOT FOUND or a function":   addToTopBid + ` AND top_bid < 1000; IF NOT FOUND OR is_missing(2) THEN RAISE 'full'; END IF`,
		"FOUND = false":             addToTopBid + ` AND top_bid < 1000; IF FOUND = false THEN RAISE 'full'; END IF`,
		"ASSERT FOUND IS TRUE":      addToTopBid + ` AND top_bid < 1000; ASSERT FOUND IS TRUE`,
		"a guarded upsert":          `INSERT INTO auctions AS a VALUES (NEW.auction_id) ON CONFLICT (id) DO UPDATE SET top_bid = a.top_bid + 100 WHERE a.top_bid < 1000; ASSERT FOUND`,
		"a caller":                  `PERFORM add_bid(id) FROM auctions` + auctionFilter,
		"a view of another table":   `IF (SELECT top_bid FROM current_settings) > 0` + thenIncrement,
		"a view in the filter":      addToTopBid + ` AND (SELECT s.top_bid FROM current_settings s) > 0`,
		"a view in the term":        `UPDATE auctions SET top_bid = top_bid + (SELECT top_bid FROM current_settings)` + auctionFilter,
		"another column of a view":  addToTopBid + ` AND id IN (SELECT id FROM listed_auctions)`,
		"a generated column":        addToTopBid + ` AND is_listed`,
		"a qualified column":        `UPDATE auctions a SET top_bid = a.top_bid + s.top_bid FROM settings s` + auctionFilter + ` AND s.top_bid > 0`,
		"a subquery's own column":   addToTopBid + ` AND EXISTS (SELECT FROM settings WHERE top_bid > 0)`,
		"the star of another table": addToTopBid + ` AND (SELECT * FROM settings) > 0`,
	} {
		cases[name] = undoCase{schema: formatLimitSchema(body), change: highBidChange, query: `SELECT sum(top_bid)::text FROM auctions`, expected: "100"}
	}
	runUndoCases(t, cases)
}

func TestUndoRevertsACounterWithoutALimit(t *testing.T) {
	cases := map[string]undoCase{}
	for name, body := range map[string]string{
		"an error in ELSE":      readTopBid + `IF maximum < 1000 THEN ` + addToTopBid + `; ELSE RAISE 'full'; END IF`,
		"an error in THEN":      readTopBid + `IF maximum >= 1000 THEN RAISE 'full'; ELSE ` + addToTopBid + `; END IF`,
		"ASSERT":                readTopBid + `ASSERT maximum < 1000; ` + addToTopBid,
		"FOUND after a lookup":  readTopBid + `IF FOUND` + thenIncrement,
		"FOUND after an update": addToTopBid + `; IF NOT FOUND THEN RETURN NULL; END IF`,
		"EXISTS":                `IF EXISTS (SELECT * FROM auctions` + auctionFilter + `)` + thenIncrement,
		"another field":         `DECLARE auction record; BEGIN SELECT * INTO auction FROM auctions` + auctionFilter + `; IF auction.id > 0` + thenIncrement + `; END`,
	} {
		cases[name] = undoCase{schema: formatAuctionSchema(`INSERT`, body), change: highBidChange, query: `SELECT sum(top_bid)::text FROM auctions`, expected: "100"}
	}
	runUndoCases(t, cases)
}

func TestUndoRevertsACounterBesideACursor(t *testing.T) {
	const declaration = `DECLARE amounts CURSOR FOR SELECT NEW.amount; BEGIN `
	cases := map[string]undoCase{}
	for name, body := range map[string]string{
		"FETCH": `OPEN amounts; FETCH amounts INTO maximum; CLOSE amounts; ` + addToTopBid,
		"MOVE":  `OPEN amounts; MOVE amounts; CLOSE amounts; ` + addToTopBid,
		"FOR":   `FOR entry IN amounts LOOP ` + addToTopBid + `; END LOOP`,
	} {
		cases[name] = undoCase{schema: formatAuctionSchema(`INSERT`, declaration+body+`; END`), change: highBidChange, query: `SELECT sum(top_bid)::text FROM auctions`, expected: "100"}
	}
	runUndoCases(t, cases)
}

func TestUndoLandsWithoutALaterWriteBesideAnUnprovenTrigger(t *testing.T) {
	t.Parallel()
	cases := map[string]undoCase{"an upserted row beside an update": {
		schema: `CREATE TABLE users (id int PRIMARY KEY, name text); INSERT INTO users VALUES (1); CREATE TABLE wallets (id int PRIMARY KEY);
			CREATE FUNCTION add_wallet() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO wallets VALUES (NEW.id) ON CONFLICT DO NOTHING; RETURN NULL; END';
			CREATE TRIGGER add_wallet AFTER INSERT ON users FOR EACH ROW EXECUTE FUNCTION add_wallet()`,
		change: `INSERT INTO users VALUES (2); UPDATE users SET name = 'a' WHERE id = 1`,
	}}
	for name, body := range map[string]string{
		"a condition for another statement": readTopBid + `IF maximum > 1000 THEN PERFORM pg_notify('a', 'b'); END IF; ` + addToTopBid,
		"a guard on ROW_COUNT":              addToTopBid + ` AND top_bid < 1000; GET DIAGNOSTICS maximum = ROW_COUNT; IF maximum = 0 THEN RAISE 'full'; END IF`,
		"a sum through a record":            `DECLARE a record; BEGIN SELECT * INTO a FROM auctions` + auctionFilter + `; UPDATE auctions SET top_bid = a.top_bid + 1` + auctionFilter + `; END`,
		"a sum through an alias":            `SELECT a.top_bid INTO maximum FROM auctions a WHERE a.id = NEW.auction_id; UPDATE auctions SET top_bid = maximum + 1` + auctionFilter,
		"a variable in CASE":                `maximum := NEW.amount; UPDATE auctions SET top_bid = CASE WHEN maximum > 0 THEN top_bid + 1 ELSE top_bid - 1 END` + auctionFilter,
		"a sum in a second variable":        readTopBid + `DECLARE total numeric; BEGIN total := maximum + 1; UPDATE auctions SET top_bid = total` + auctionFilter + `; END`,
	} {
		cases[name] = undoCase{schema: formatAuctionSchema(`INSERT`, body), change: highBidChange}
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.schema)
			writes, _, refusal := f.commit(t, test.change)
			require.NoError(t, refusal)
			file, err := f.buildUndo(t, writes)
			require.NoError(t, err)
			_, _, refusal = f.commit(t, file.Source)
			require.Error(t, refusal)
			require.Contains(t, file.Source, "Delete this line")
			t.Skip("expected failure: the undo is refused until its marked line is deleted")
		})
	}
}

func formatUpdatableViewSchema(events, body string) string {
	const viewsSQL = `CREATE VIEW all_auctions AS TABLE auctions; CREATE VIEW low_auctions AS SELECT * FROM all_auctions WHERE top_bid < 100;
		CREATE VIEW auction_totals AS SELECT id, top_bid AS total FROM auctions; CREATE VIEW`
	return strings.Replace(formatAuctionSchema(events, body), `CREATE VIEW`, viewsSQL, 1)
}

func TestUndoIsRefusedIfACounterIsLimitedThroughAnUpdatableView(t *testing.T) {
	cases := map[string]undoCase{}
	for name, body := range map[string]string{
		"the statement's filter": `UPDATE all_auctions SET top_bid = top_bid + 100` + auctionFilter + ` AND top_bid < 100`,
		"the view's filter":      `UPDATE low_auctions SET top_bid = top_bid + 100` + auctionFilter,
		"a renamed column":       `UPDATE auction_totals SET total = least(total + 100, 100)` + auctionFilter,
		"a read of the table":    readTopBid + `UPDATE all_auctions SET top_bid = top_bid + 100` + auctionFilter + ` AND maximum < 100`,
		"a maximum":              `UPDATE all_auctions SET top_bid = greatest(top_bid, NEW.amount)` + auctionFilter,
		"a constant":             `UPDATE all_auctions SET top_bid = 100` + auctionFilter,
	} {
		cases[name] = undoCase{
			schema: formatUpdatableViewSchema(`INSERT`, body),
			change: `INSERT INTO bids VALUES (3, 2, 100)`, later: `INSERT INTO bids VALUES (5, 2, 50)`, expected: "public.auctions id=2",
		}
	}
	runUndoCases(t, cases)
}

func TestUndoRevertsACounterOfAnUpdatableView(t *testing.T) {
	cases := map[string]undoCase{}
	for name, schema := range map[string]string{
		"no limit": formatUpdatableViewSchema(`INSERT`, `UPDATE all_auctions SET top_bid = top_bid + 100, version = version + 1, updated_at = now()`+auctionFilter),
		"an inverse": formatUpdatableViewSchema(`INSERT OR DELETE`,
			`UPDATE auction_totals SET total = least(total + CASE TG_OP WHEN 'INSERT' THEN 100 ELSE -100 END, 900)`+auctionFilter),
	} {
		cases[name] = undoCase{schema: schema, change: highBidChange, query: `SELECT sum(top_bid)::text FROM auctions`, expected: "100"}
	}
	runUndoCases(t, cases)
}
