package undo_test

import (
	"fmt"
	"strings"
	"testing"
)

// formatChainedSchema increments events.taken if condition is true. body is that of an UPDATE trigger of events with timing.
func formatChainedSchema(timing, body, condition string) string {
	return fmt.Sprintf(`
		CREATE TABLE events (id int PRIMARY KEY, taken int, is_open bool, updated_at timestamptz, is_full bool GENERATED ALWAYS AS (NOT is_open) STORED);
		CREATE TABLE totals (id int PRIMARY KEY, taken int, total int);
		CREATE TABLE signups (id int PRIMARY KEY, seats int);
		INSERT INTO events VALUES (1, 0, true); INSERT INTO totals VALUES (1, 0, 0);
		CREATE VIEW open_events AS SELECT id, taken FROM events WHERE is_open;
		CREATE VIEW low_totals AS SELECT id FROM totals WHERE total < 1;
		CREATE FUNCTION derive_value() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;
		CREATE TRIGGER derive_value %s UPDATE OF taken ON events FOR EACH ROW EXECUTE FUNCTION derive_value();
		CREATE FUNCTION take_seats() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF %s THEN UPDATE events SET taken = taken + NEW.seats WHERE id = 1; END IF; RETURN NEW; END $$;
		CREATE TRIGGER take_seats AFTER INSERT ON signups FOR EACH ROW EXECUTE FUNCTION take_seats()`, body, timing, condition)
}

const (
	setOpenFlag   = `NEW.is_open := NEW.taken < 1`
	addToTotal    = `UPDATE totals SET total = total + NEW.taken - OLD.taken`
	hasOpenEvents = `EXISTS (SELECT FROM open_events)`
	signupChange  = `INSERT INTO signups VALUES (1, 1)`
)

func TestUndoIsRefusedIfAValueOfAnotherTriggerLimitsACounter(t *testing.T) {
	cases := map[string]undoCase{}
	for name, schema := range map[string]string{
		"a flag in a view":        formatChainedSchema("BEFORE", setOpenFlag, hasOpenEvents),
		"a flag":                  formatChainedSchema("BEFORE", setOpenFlag, `(SELECT is_open FROM events)`),
		"an updatable view":       strings.Replace(formatChainedSchema("BEFORE", setOpenFlag, `true`), `UPDATE events`, `UPDATE open_events`, 1),
		"its generated column":    formatChainedSchema("BEFORE", setOpenFlag, `NOT (SELECT is_full FROM events)`),
		"an assigned row":         formatChainedSchema("BEFORE", `NEW := jsonb_populate_record(NEW, jsonb_build_object('is_open', NEW.taken < 1))`, hasOpenEvents),
		"a total in a view":       formatChainedSchema("AFTER", addToTotal, `EXISTS (SELECT FROM low_totals)`),
		"a total":                 formatChainedSchema("AFTER", addToTotal, `(SELECT total FROM totals) < 1`),
		"a total with equal name": formatChainedSchema("AFTER", `UPDATE totals SET taken = taken + NEW.taken - OLD.taken`, `(SELECT t.taken FROM totals t) < 1`),
	} {
		cases[name] = undoCase{schema: schema, change: signupChange, later: `INSERT INTO signups VALUES (2, 1)`, expected: "public.events id=1"}
	}
	runUndoCases(t, cases)
}

func TestUndoRevertsACounterBesideAnUnrelatedTrigger(t *testing.T) {
	cases := map[string]undoCase{}
	for name, schema := range map[string]string{
		"a timestamp":     formatChainedSchema("BEFORE", `NEW.updated_at := now()`, hasOpenEvents),
		"an unread flag":  formatChainedSchema("BEFORE", setOpenFlag, `EXISTS (SELECT FROM events WHERE id = 1)`),
		"an unread total": formatChainedSchema("AFTER", addToTotal, `EXISTS (SELECT * FROM totals WHERE id = 1)`),
	} {
		cases[name] = undoCase{schema: schema, change: signupChange, query: `SELECT taken::text FROM events`, expected: "0"}
	}
	runUndoCases(t, cases)
}

func TestUndoDistinguishesALimitFromAHandlerOrALookup(t *testing.T) {
	const translatedError = `BEGIN ` + addToTopBid + `; EXCEPTION WHEN check_violation THEN RAISE 'full'; END`
	formatSchema := func(body string) string {
		return formatAuctionSchema(`INSERT`, body) + `; ALTER TABLE auctions ADD CHECK (top_bid <= 100 OR id = 1)`
	}
	cases := map[string]undoCase{}
	for name, body := range map[string]string{
		"a translated error": translatedError,
	} {
		cases[name] = undoCase{schema: formatSchema(body), change: highBidChange, query: `SELECT sum(top_bid)::text FROM auctions`, expected: "100"}
	}
	for name, body := range map[string]string{
		"an outer handler":    `BEGIN ` + translatedError + `; EXCEPTION WHEN raise_exception THEN NULL; END`,
		"a conditional error": `BEGIN ` + addToTopBid + `; EXCEPTION WHEN check_violation THEN IF NEW.id < 0 THEN RAISE; END IF; END`,
		"a computed key":      `IF NOT EXISTS (SELECT FROM bids WHERE id = NEW.id - 2 AND auction_id = NEW.auction_id)` + thenIncrement,
	} {
		cases[name] = undoCase{schema: formatSchema(body), change: `INSERT INTO bids VALUES (3, 2, 100)`, later: `INSERT INTO bids VALUES (5, 2, 50)`, expected: "public.auctions id=2"}
	}
	runUndoCases(t, cases)
}
