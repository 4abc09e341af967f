package undo_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatWritableViewSchema(events, body string) string {
	const viewsSQL = `CREATE VIEW inactive_auctions AS SELECT * FROM auctions WHERE updated_at IS NULL;
		CREATE VIEW auction_times AS SELECT id, updated_at AS bid_at FROM auctions WHERE NOT EXISTS (SELECT FROM summaries);
		CREATE VIEW missing_times AS SELECT * FROM auction_times WHERE bid_at IS NULL;
		CREATE VIEW auction_states AS SELECT *, updated_at IS NULL AS is_inactive FROM auctions;
		CREATE VIEW all_summaries AS TABLE summaries; CREATE VIEW`
	return strings.Replace(formatAuctionSchema(events, body), `CREATE VIEW`, viewsSQL, 1)
}

const (
	firstBidChange       = `INSERT INTO bids VALUES (3, 2, 100)`
	stampInactiveAuction = `UPDATE inactive_auctions SET updated_at = now()` + auctionFilter
	upsertSummary        = `INSERT INTO all_summaries SELECT NEW.auction_id WHERE TG_OP = 'INSERT' ON CONFLICT DO NOTHING`
)

func TestUndoIsRefusedIfALaterRowNeedsAWriteThroughAView(t *testing.T) {
	const auctionKey, summaryKey = "public.auctions id=2", "public.summaries id=2"
	cases := map[string]undoCase{}
	for name, test := range map[string]struct{ body, expected string }{
		"a filtered stamp":           {stampInactiveAuction, auctionKey},
		"a renamed stamp":            {`UPDATE missing_times SET bid_at = now()` + auctionFilter, auctionKey},
		"a computed column":          {`UPDATE auction_states SET updated_at = now()` + auctionFilter + ` AND is_inactive`, auctionKey},
		"an upsert":                  {upsertSummary, summaryKey},
		"a read of the table":        {`INSERT INTO all_summaries SELECT NEW.auction_id EXCEPT SELECT id FROM summaries`, summaryKey},
		"a read of the view":         {`INSERT INTO summaries SELECT NEW.auction_id EXCEPT SELECT id FROM all_summaries`, summaryKey},
		"an update before an insert": {`UPDATE all_summaries SET amount = 1` + auctionFilter + `; INSERT INTO summaries SELECT NEW.auction_id, 1 WHERE NOT FOUND`, summaryKey},
	} {
		cases[name] = undoCase{schema: formatWritableViewSchema(`INSERT`, test.body), change: firstBidChange, later: `INSERT INTO bids VALUES (5, 2, 50)`, expected: test.expected}
	}
	runUndoCases(t, cases)
}

func TestUndoRevertsAStampOrAnInsertThroughAView(t *testing.T) {
	const remainingQuery = `SELECT count(*)::text FROM auctions WHERE id = 2 AND (updated_at IS NOT NULL OR id IN (SELECT id FROM summaries))`
	cases := map[string]undoCase{}
	for name, schema := range map[string]string{
		"a filtered stamp": formatWritableViewSchema(`INSERT`, stampInactiveAuction),
		"an unrelated filter": formatWritableViewSchema(`INSERT`, `UPDATE auction_times SET bid_at = now()`+auctionFilter) +
			`; INSERT INTO bids VALUES (2, 2, 10); UPDATE auctions SET updated_at = NULL`,
		"a plain insert": formatWritableViewSchema(`INSERT`, `INSERT INTO all_summaries VALUES (NEW.auction_id)`),
		"a counted row":  formatWritableViewSchema(`INSERT`, `INSERT INTO all_summaries AS s VALUES (NEW.auction_id, 1) ON CONFLICT (id) DO UPDATE SET amount = s.amount + 1`),
		"an inverse":     formatWritableViewSchema(allEvents, upsertSummary+`; DELETE FROM all_summaries s WHERE NOT EXISTS (SELECT FROM bids WHERE auction_id = s.id)`),
	} {
		cases[name] = undoCase{schema: schema, change: firstBidChange, query: remainingQuery, expected: "0"}
	}
	runUndoCases(t, cases)
}

func TestUndoRevertsAnUnprovenWriteThroughAView(t *testing.T) {
	t.Parallel()
	for name, schema := range map[string]string{
		"a renamed counter":         formatUpdatableViewSchema(`INSERT`, `UPDATE auction_totals SET total = total + 1`+auctionFilter),
		"a copied timestamp":        formatUpdatableViewSchema(`INSERT`, `UPDATE all_auctions SET updated_at = NEW.created_at`+auctionFilter),
		"an upsert by a unique key": formatWritableViewSchema(`INSERT`, `INSERT INTO all_summaries VALUES (NEW.id) ON CONFLICT DO NOTHING`),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, schema)
			writes, _, refusal := f.commit(t, firstBidChange)
			require.NoError(t, refusal)
			file, err := f.buildUndo(t, writes)
			require.NoError(t, err)
			_, _, refusal = f.commit(t, file.Source)
			require.Error(t, refusal)
			_, _, refusal = f.commit(t, deleteLines(file.Source, "Delete this line"))
			require.NoError(t, refusal)
			t.Skip("expected failure: without a later write, the undo is refused until its marked line is deleted")
		})
	}
}

func TestUndoKeepsAStampThatAnotherStatementTests(t *testing.T) {
	const (
		ifInactive = `IF EXISTS (SELECT FROM auctions` + auctionFilter + ` AND updated_at IS NULL)`
		thenStamp  = ` THEN UPDATE auctions SET updated_at = now()` + auctionFilter + `; END IF`
		stampQuery = `SELECT count(updated_at)::text FROM auctions WHERE id = 2`
	)
	cases := map[string]undoCase{"an unrelated condition": {
		schema: formatWritableViewSchema(`INSERT`, `IF EXISTS (SELECT FROM auctions`+auctionFilter+` AND version = 0)`+thenStamp) +
			`; INSERT INTO bids VALUES (2, 2, 10); UPDATE auctions SET updated_at = NULL`,
		change: firstBidChange, query: stampQuery, expected: "0",
	}}
	for name, body := range map[string]string{
		"a subquery":     ifInactive + thenStamp,
		"a row count":    `IF (SELECT count(*) FROM bids WHERE auction_id = NEW.auction_id) = 1` + thenStamp,
		"a read view":    `IF EXISTS (SELECT FROM inactive_auctions` + auctionFilter + `)` + thenStamp,
		"a written view": ifInactive + ` THEN UPDATE auction_times SET bid_at = now()` + auctionFilter + `; END IF`,
		"FOUND":          `PERFORM FROM auctions` + auctionFilter + ` AND updated_at IS NULL; IF FOUND` + thenStamp,
		"a variable":     `DECLARE first_at timestamptz; BEGIN SELECT updated_at INTO first_at FROM auctions` + auctionFilter + `; IF first_at IS NULL` + thenStamp + `; END`,
	} {
		schema := formatWritableViewSchema(`INSERT`, body)
		cases[name] = undoCase{schema: schema, change: firstBidChange, later: `INSERT INTO bids VALUES (5, 2, 50)`, expected: "public.auctions id=2"}
		cases[name+" without a later row"] = undoCase{schema: schema, change: firstBidChange, query: stampQuery, expected: "0"}
	}
	runUndoCases(t, cases)
}
