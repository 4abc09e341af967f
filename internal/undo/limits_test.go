package undo_test

import (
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
