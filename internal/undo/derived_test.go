package undo_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/pgtest"
)

const (
	allEvents     = `INSERT OR UPDATE OR DELETE`
	auctionFilter = ` WHERE id = coalesce(NEW.auction_id, OLD.auction_id)`
	maximumQuery  = `(SELECT max(amount) FROM bids WHERE auction_id = coalesce(NEW.auction_id, OLD.auction_id))`
	hasBidsQuery  = `EXISTS (SELECT FROM bids WHERE auction_id = 2)`
	highBidChange = `INSERT INTO bids VALUES (2, 1, 100), (3, 2, 100)`
	lowBidChange  = `INSERT INTO bids VALUES (4, 1, 50), (5, 2, 50)`
	auctionsQuery = `SELECT concat(ARRAY(SELECT a FROM auctions a ORDER BY id), ARRAY(SELECT s FROM summaries s ORDER BY id), ARRAY(SELECT id FROM bids))`
)

func formatAuctionSchema(events, body string) string {
	return fmt.Sprintf(`
		CREATE TABLE auctions (id int PRIMARY KEY, top_bid numeric DEFAULT 0, has_bids bool DEFAULT false, version int DEFAULT 0, updated_at timestamptz);
		CREATE TABLE bids (id int PRIMARY KEY, auction_id int REFERENCES auctions, amount numeric, created_at timestamptz DEFAULT now());
		CREATE TABLE summaries (id int PRIMARY KEY, amount numeric);
		CREATE VIEW top_bids AS SELECT auction_id, max(amount) AS amount FROM bids GROUP BY 1;
		CREATE FUNCTION maintain() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE maximum numeric; BEGIN %s; RETURN NULL; END $$;
		CREATE TRIGGER maintain AFTER %s ON bids FOR EACH ROW EXECUTE FUNCTION maintain();
		INSERT INTO auctions VALUES (1), (2); INSERT INTO bids VALUES (1, 1, 10)`, body, events)
}

// A later bid leaves each of these values unchanged, and makes its original value wrong.
var derivingTriggers = map[string]struct {
	events, body string
	// needsOverride is true if the trigger does not restore the value even without a later write.
	needsOverride bool
}{
	"a maximum":  {events: allEvents, body: `UPDATE auctions SET top_bid = ` + maximumQuery + auctionFilter},
	"a variable": {events: allEvents, body: `maximum := ` + maximumQuery + `; UPDATE auctions SET top_bid = maximum` + auctionFilter},
	"a view":     {events: allEvents, body: `UPDATE auctions a SET top_bid = coalesce((SELECT amount FROM top_bids WHERE auction_id = a.id), 0)`},
	"dynamic SQL": {
		events: allEvents, body: `EXECUTE 'UPDATE auctions a SET top_bid = (SELECT coalesce(max(amount), 0) FROM bids WHERE auction_id = a.id)'`,
	},
	"a flag that is written only if it differs": {events: allEvents, body: `UPDATE auctions SET has_bids = NOT has_bids WHERE id = 2 AND has_bids <> ` + hasBidsQuery},
	"a flag without an inverse":                 {events: `INSERT`, body: `UPDATE auctions SET has_bids = true` + auctionFilter},
	"the time of the first row":                 {events: `INSERT`, body: `UPDATE auctions SET updated_at = now() WHERE id = 2 AND NEW.auction_id = 2 AND updated_at IS NULL`},
	"a count of distinct values": {events: allEvents, body: `IF TG_OP = 'INSERT' THEN UPDATE auctions SET version = version + 1 WHERE id = 1 AND NEW.auction_id = 2
		AND (SELECT count(*) FROM bids WHERE auction_id = 2) = 1; ELSIF OLD.auction_id = 2 AND NOT ` + hasBidsQuery + ` THEN UPDATE auctions SET version = version - 1 WHERE id = 1; END IF`},
	"a shared row": {events: allEvents, body: `INSERT INTO summaries SELECT NEW.auction_id WHERE TG_OP = 'INSERT' ON CONFLICT DO NOTHING;
		DELETE FROM summaries s WHERE NOT EXISTS (SELECT FROM bids WHERE auction_id = s.id)`},
	"rebuilt rows":                    {events: allEvents, body: `DELETE FROM summaries; INSERT INTO summaries SELECT auction_id, max(amount) FROM bids GROUP BY 1`},
	"a maximum without an inverse":    {events: `INSERT`, body: `UPDATE auctions SET top_bid = greatest(top_bid, NEW.amount)` + auctionFilter, needsOverride: true},
	"a shared row without an inverse": {events: `INSERT`, body: `INSERT INTO summaries VALUES (NEW.auction_id) ON CONFLICT DO NOTHING`, needsOverride: true},
}

func TestUndoDoesNotOverrideAValueThatTriggersDerive(t *testing.T) {
	cases := map[string]undoCase{}
	for name, test := range derivingTriggers {
		cases[name] = undoCase{schema: formatAuctionSchema(test.events, test.body), change: highBidChange, later: lowBidChange, expected: "id="}
	}
	for name, body := range map[string]string{
		"a flag without a foreign key": `UPDATE auctions SET has_bids = true` + auctionFilter,
		"a maximum without a foreign key": `SELECT top_bid INTO maximum FROM auctions` + auctionFilter +
			`; IF NEW.amount > maximum THEN UPDATE auctions SET top_bid = NEW.amount` + auctionFilter + `; END IF`,
	} {
		schema := formatAuctionSchema(`INSERT`, body) + `; ALTER TABLE bids DROP CONSTRAINT bids_auction_id_fkey`
		cases[name] = undoCase{schema: schema, change: highBidChange, later: lowBidChange, expected: "id="}
	}
	runUndoCases(t, cases)
}

func TestUndoRestoresADerivedValueWithoutALaterWrite(t *testing.T) {
	t.Parallel()
	requireRestored := func(t *testing.T, events, body string, needsOverride bool) {
		f := newFixture(t, formatAuctionSchema(events, body))
		expected := pgtest.QueryValue[string](t, f.customer, auctionsQuery)
		writes, _, refusal := f.commit(t, `INSERT INTO bids VALUES (2, 1, 100.50), (3, 2, 100.50)`)
		require.NoError(t, refusal)
		file, err := f.buildUndo(t, writes)
		require.NoError(t, err)
		_, failingKeys, refusal := f.commit(t, file.Source)
		if needsOverride {
			require.Error(t, refusal)
			_, failingKeys, refusal = f.commit(t, deleteLines(file.Source, "Delete this line"))
		}
		require.NoError(t, refusal, "%v\n%s", failingKeys, file.Source)
		require.Equal(t, expected, pgtest.QueryValue[string](t, f.customer, auctionsQuery))
	}
	for name, test := range derivingTriggers {
		t.Run(name, func(t *testing.T) { requireRestored(t, test.events, test.body, test.needsOverride) })
	}
	for name, body := range map[string]string{
		"a sum":                    `UPDATE auctions SET top_bid = top_bid + NEW.amount` + auctionFilter,
		"a modification time":      `UPDATE auctions SET updated_at = now()` + auctionFilter,
		"the time of the last row": `UPDATE auctions SET updated_at = NEW.created_at` + auctionFilter,
		"a rounded sum":            `UPDATE auctions SET top_bid = CASE WHEN NEW.amount > 0 THEN round(NEW.amount + top_bid, 2) ELSE top_bid END` + auctionFilter,
		"the key of the last row":  `UPDATE auctions SET version = NEW.id` + auctionFilter,
		"a monotonic time":         `UPDATE auctions SET updated_at = greatest(updated_at, now())` + auctionFilter,
		"an upserted copy":         `INSERT INTO summaries VALUES (NEW.id, NEW.amount) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount`,
		"a sum through a variable": `SELECT top_bid INTO maximum FROM auctions` + auctionFilter + `; UPDATE auctions SET top_bid = maximum + NEW.amount` + auctionFilter,
		"an upserted sum":          `INSERT INTO summaries VALUES (NEW.auction_id, NEW.amount) ON CONFLICT (id) DO UPDATE SET amount = summaries.amount + excluded.amount`,
		"a row for each bid":       `INSERT INTO summaries VALUES (NEW.id, NEW.amount)`,
	} {
		t.Run(name, func(t *testing.T) { requireRestored(t, `INSERT`, body, false) })
	}
	t.Run("a maximum beside a version number", func(t *testing.T) {
		requireRestored(t, allEvents, `UPDATE auctions SET top_bid = `+maximumQuery+`, version = version + 1, updated_at = now()`+auctionFilter, false)
	})
}

func TestUndoRevertsACascadeWhoseTriggerHasNoInverse(t *testing.T) {
	runUndoCases(t, map[string]undoCase{"a soft delete": {
		schema: `CREATE TABLE p (id int PRIMARY KEY, is_deleted bool); CREATE TABLE c (id int PRIMARY KEY, parent_id int, is_deleted bool);
			CREATE FUNCTION delete_children() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE c SET is_deleted = true WHERE parent_id = NEW.id; RETURN NULL; END';
			CREATE TRIGGER delete_children AFTER UPDATE ON p FOR EACH ROW WHEN (NEW.is_deleted) EXECUTE FUNCTION delete_children();
			INSERT INTO p VALUES (1, false); INSERT INTO c VALUES (1, 1, false)`,
		change: `UPDATE p SET is_deleted = true`, query: `SELECT c::text FROM c`, expected: "(1,1,f)",
	}})
}

// deleteLines returns source without the lines that contain marker.
func deleteLines(source, marker string) (edited string) {
	for line := range strings.Lines(source) {
		if !strings.Contains(line, marker) {
			edited += line
		}
	}
	return edited
}

func TestUndoRestoresARecomputedSumWhoseTriggerHasNoInverse(t *testing.T) {
	f := newFixture(t, formatAuctionSchema(`INSERT`, `UPDATE auctions SET top_bid = (SELECT sum(amount) FROM bids WHERE auction_id = NEW.auction_id)`+auctionFilter))
	writes, _, refusal := f.commit(t, highBidChange)
	require.NoError(t, refusal)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	_, _, refusal = f.commit(t, file.Source)
	require.ErrorContains(t, refusal, "unchanged_since_landing")
	t.Skip("expected failure: no trigger restores the sum, and nothing proves that no later write depends on it")
}

func TestUndoRestoresADerivedValueThatWasStale(t *testing.T) {
	f := newFixture(t, formatAuctionSchema(allEvents, `UPDATE auctions SET top_bid = `+maximumQuery+auctionFilter)+`; UPDATE auctions SET top_bid = 5 WHERE id = 1`)
	writes, _, refusal := f.commit(t, `INSERT INTO bids VALUES (2, 1, 100)`)
	require.NoError(t, refusal)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	_, failingKeys, refusal := f.commit(t, file.Source)
	require.Error(t, refusal)
	require.Contains(t, failingKeys, "public.auctions id=1")
	_, _, refusal = f.commit(t, deleteLines(file.Source, "Delete this line"))
	require.NoError(t, refusal)
	t.Skip("expected failure: the trigger computes 10, not the original 5, so the file must be edited")
}
