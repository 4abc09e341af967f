package overwrite_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This is expected to fail: the file does not search the table into which it inserts, and generates each key.
func TestCounterOfATriggerRestoresNoRow(t *testing.T) {
	f := newFixture(t)
	f.Commit(`CREATE TABLE users (id int PRIMARY KEY, card_count int); INSERT INTO users VALUES (1, 0), (2, 1);
		CREATE TABLE cards (id serial PRIMARY KEY, user_id int); INSERT INTO cards (user_id) VALUES (2);
		CREATE FUNCTION subtract_card() RETURNS trigger LANGUAGE plpgsql AS
		  'BEGIN UPDATE users SET card_count = card_count - 1 WHERE id = OLD.user_id; RETURN NULL; END';
		CREATE TRIGGER subtract_card AFTER DELETE ON cards FOR EACH ROW EXECUTE FUNCTION subtract_card()`)
	verdict, _ := judgeProposal(f, `INSERT INTO cards (user_id) SELECT id FROM users WHERE card_count = 0`, func() { f.Commit(`DELETE FROM cards`) }, 0)
	require.Equal(t, "lands", verdict)
	t.Skip("expected failure: the landing inserts the card that the customer has deleted")
}
