package undo_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/pgtest"
)

func TestUndoIsRefusedIfAKeyLookupOrARowFunctionLimitsACounter(t *testing.T) {
	cases := map[string]undoCase{"a lookup of the reverse pair": {
		schema: `CREATE TABLE teams (id int PRIMARY KEY, pair_count int); INSERT INTO teams VALUES (1, 0);
			CREATE TABLE contacts (team_id int REFERENCES teams, sender_id int, recipient_id int, PRIMARY KEY (sender_id, recipient_id));
			CREATE FUNCTION count_pair() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				IF NOT EXISTS (SELECT FROM contacts WHERE sender_id = NEW.recipient_id AND recipient_id = NEW.sender_id) THEN
					UPDATE teams SET pair_count = pair_count + 1 WHERE id = NEW.team_id;
				END IF; RETURN NULL; END $$;
			CREATE TRIGGER count_pair AFTER INSERT ON contacts FOR EACH ROW EXECUTE FUNCTION count_pair()`,
		change: `INSERT INTO contacts VALUES (1, 1, 2)`, later: `INSERT INTO contacts VALUES (1, 2, 1)`, expected: "public.teams id=1",
	}}
	for name, field := range map[string]string{"a positional parameter": `$1.taken`, "a parameter in parentheses": `(e).taken`} {
		cases[name] = undoCase{
			schema: formatChainedSchema("BEFORE", `NEW.is_open := has_seats(NEW)`, `(SELECT is_open FROM events)`) +
				`; CREATE FUNCTION has_seats(e events) RETURNS bool LANGUAGE sql AS 'SELECT ` + field + ` < 1'`,
			change: signupChange, later: `INSERT INTO signups VALUES (2, 1)`, expected: "public.events id=1",
		}
	}
	runUndoCases(t, cases)
}

func TestUndoIsRefusedIfAFlagFromAJSONRowLimitsACounter(t *testing.T) {
	cases := map[string]undoCase{}
	for name, body := range map[string]string{
		"an assignment": `NEW.is_open := to_jsonb(NEW) @> '{"taken": 0}'`,
		"a condition":   `IF to_jsonb(NEW.*) @> '{"taken": 1}' THEN NEW.is_open := false; ELSE NEW.is_open := true; END IF`,
		"a variable":    `DECLARE document jsonb := to_jsonb(NEW); BEGIN NEW.is_open := document @> '{"taken": 0}'; END`,
	} {
		cases[name] = undoCase{
			schema: formatChainedSchema("BEFORE", body, `(SELECT is_open FROM events)`),
			change: signupChange, later: `INSERT INTO signups VALUES (2, 1)`, expected: "public.events id=1",
		}
	}
	runUndoCases(t, cases)
}

func TestUndoRevertsACounterBesideAReadOfTheWholeRow(t *testing.T) {
	cases := map[string]undoCase{}
	for name, schema := range map[string]string{
		"an unread flag":   formatChainedSchema("BEFORE", `NEW.is_open := to_jsonb(NEW) @> '{"taken": 0}'`, `EXISTS (SELECT FROM events WHERE id = 1)`),
		"a row comparison": formatChainedSchema("BEFORE", `IF NEW IS DISTINCT FROM OLD THEN NEW.is_open := true; END IF`, `(SELECT is_open FROM events)`),
	} {
		cases[name] = undoCase{schema: schema, change: signupChange, query: `SELECT taken::text FROM events`, expected: "0"}
	}
	runUndoCases(t, cases)
}

func TestUndoRevertsAnUnlimitedCounterBesideALookupOrAValidation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]undoCase{
		"a lookup by key": {
			schema: formatAuctionSchema(`INSERT`, `SELECT auction_id INTO maximum FROM bids WHERE id = NEW.id; UPDATE auctions SET top_bid = top_bid + 100 WHERE id = maximum`),
			change: highBidChange, query: `SELECT sum(top_bid)::text FROM auctions`, expected: "100",
		},
		"a validation beside a normalized column": {
			schema: formatChainedSchema("BEFORE", `IF NEW.taken < 0 THEN RAISE 'taken is negative'; END IF; NEW.code := lower(NEW.code)`,
				`EXISTS (SELECT FROM events WHERE code = 'a')`) + `; ALTER TABLE events ADD code text DEFAULT 'a'`,
			change: signupChange, query: `SELECT taken::text FROM events`, expected: "0",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.schema)
			writes, _, refusal := f.commit(t, test.change)
			require.NoError(t, refusal)
			file, err := f.buildUndo(t, writes)
			require.NoError(t, err)
			_, _, refusal = f.commit(t, file.Source)
			require.Error(t, refusal)
			_, _, refusal = f.commit(t, deleteLines(file.Source, "Delete this line"))
			require.NoError(t, refusal)
			require.Equal(t, test.expected, pgtest.QueryValue[string](t, f.customer, test.query))
			t.Skip("expected failure: the undo is refused until its marked line is deleted")
		})
	}
}
