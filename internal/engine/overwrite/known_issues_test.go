package overwrite_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This is expected to fail: each landing inserts the card of user 2, or its number, which a customer has removed.
func TestDeletedRowReturns(t *testing.T) {
	t.Parallel()
	const (
		schema = `CREATE TABLE users (id int PRIMARY KEY, card_count int); INSERT INTO users VALUES (1, 0), (2, 1);
			CREATE TABLE cards (id serial PRIMARY KEY, user_id int, is_active boolean DEFAULT true, kind text, number int UNIQUE);
			INSERT INTO cards (user_id, number) VALUES (2, 2);
			CREATE TABLE limits (card_id int PRIMARY KEY REFERENCES cards ON DELETE CASCADE, user_id int); INSERT INTO limits VALUES (1, 2);
			CREATE FUNCTION subtract_card() RETURNS trigger LANGUAGE plpgsql AS
			  'BEGIN UPDATE users SET card_count = card_count - 1 WHERE id = OLD.user_id; RETURN NULL; END';
			CREATE TRIGGER subtract_card AFTER DELETE ON cards FOR EACH ROW EXECUTE FUNCTION subtract_card();`
		insertCards = `INSERT INTO cards (user_id) SELECT id FROM users u`
	)
	for name, test := range map[string]struct{ setupSQL, source, customerSQL string }{
		"counter of a trigger": {"", insertCards + ` WHERE card_count = 0`, `DELETE FROM cards`},
		"child of a cascade":   {"", insertCards + ` WHERE NOT EXISTS (SELECT FROM limits WHERE user_id = u.id)`, `DELETE FROM cards`},
		"join through WITH": {
			"", `WITH limited AS (SELECT card_id FROM limits) ` + insertCards + ` WHERE NOT EXISTS (SELECT FROM cards c JOIN limited ON card_id = c.id WHERE user_id = u.id)`,
			`DELETE FROM limits`,
		},
		"deactivated duplicates": {"", insertCards + `; UPDATE cards a SET is_active = false FROM cards b WHERE a.user_id = b.user_id AND a.id > b.id`, `DELETE FROM cards`},
		"soft delete that changes only a computed value": {
			"", `INSERT INTO cards (user_id, kind) SELECT id, CASE WHEN EXISTS (SELECT FROM cards WHERE user_id = u.id AND is_active) THEN 'spare' ELSE 'main' END FROM users u`,
			`UPDATE cards SET is_active = false`,
		},
		"changed key of a large table": {
			`INSERT INTO cards (number) SELECT generate_series(10, 21000)`, `INSERT INTO cards (number) SELECT id FROM users WHERE card_count = 0`,
			`UPDATE cards SET number = 9 WHERE number = 2; UPDATE users SET card_count = 0`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Commit(schema + test.setupSQL)
			verdict, text := judgeProposal(f, test.source, func() { f.TestRemoval = commitWithSimulatedFeed(t, f, test.customerSQL) }, 0)
			require.Equal(t, "lands", verdict, text)
			t.Skip("expected failure: the landing restores what the customer has removed")
		})
	}
}

// This is expected to fail: the analysis does not follow excluded, so the change from 3 to 4 has the rehearsed amount.
func TestCopiedNumberInAnUpsertHasNoAmount(t *testing.T) {
	f := newFixture(t)
	f.Commit(`CREATE TABLE teams (name text PRIMARY KEY, priority int); INSERT INTO teams VALUES ('support', 2), ('billing', 4);
		CREATE TABLE tickets (id int PRIMARY KEY, team text, priority int); INSERT INTO tickets VALUES (1, 'support', 1)`)
	const source = `INSERT INTO tickets SELECT id, team, teams.priority FROM tickets JOIN teams ON name = team ON CONFLICT (id) DO UPDATE SET priority = excluded.priority`
	verdict, _ := judgeProposal(f, source, func() { f.Commit(`UPDATE tickets SET team = 'billing', priority = 3`) }, 0)
	require.Equal(t, "lands", verdict)
	t.Skip("expected failure: the landing replaces the customer's priority")
}

// This is expected to fail: max() counts as a search of every row, although the inserted number is above all of them.
func TestNextNumberLandsAfterAnUnrelatedDelete(t *testing.T) {
	f := newFixture(t)
	f.Commit(`CREATE TABLE bills (id serial PRIMARY KEY, number int UNIQUE); INSERT INTO bills (number) VALUES (101), (102)`)
	commitCustomerWrites := func() { f.Commit(`INSERT INTO bills (number) VALUES (103); DELETE FROM bills WHERE number = 101`) }
	verdict, _ := judgeProposal(f, `INSERT INTO bills (number) SELECT max(number) + 1 FROM bills`, commitCustomerWrites, 0)
	require.Equal(t, "refused", verdict)
	t.Skip("expected failure: the insert of 104 is refused, although it restores nothing")
}
