package test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

// refuseCardLanding returns the ID of a proposal whose statement runs only in the landing, and fails there with a value of the table cards.
func (h *harness) refuseCardLanding(t *testing.T, statement string, expectedReason model.Reason) string {
	t.Helper()
	h.execute(`CREATE TABLE cards (id int PRIMARY KEY, number text); INSERT INTO cards VALUES (1, 'card-4111');
		CREATE VIEW card_view AS TABLE cards; CREATE VIEW unused_view AS TABLE cards; ALTER TABLE cards OWNER TO postgres;
		CREATE TABLE card_jobs (id int PRIMARY KEY, run_count int, source text); INSERT INTO card_jobs VALUES (1, 0, NULL);
		GRANT ALL ON cards, card_view, unused_view, card_jobs TO app`)
	id := h.rehearseAfter("", `DO $$ DECLARE table_name text := (SELECT source FROM card_jobs); BEGIN
		UPDATE card_jobs SET run_count = run_count + 1; IF table_name IS NOT NULL THEN `+statement+`; END IF; END $$`).ID
	h.execute(`UPDATE card_jobs SET source = 'cards'`)
	h.landWithReason(id, expectedReason)
	require.Contains(t, h.getProposalJSON(id), "card-4111")
	return id
}

func TestDroppedViewHidesTheErrorOfALandingOnlyIfItWasUsed(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.refuseCardLanding(t, `PERFORM number::int FROM card_view`, model.ReasonSQLError)
	h.execute(`DROP VIEW unused_view`)
	assert.Contains(t, h.getProposalJSON(id), "card-4111")
	h.execute(`DROP VIEW card_view`)
	assert.NotContains(t, h.getProposalJSON(id), "card-4111")
}

func TestRevokeHidesTheErrorOfALanding(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"dynamic SQL":      `EXECUTE format('SELECT number::int FROM %I', table_name)`,
		"RAISE with TABLE": `RAISE 'invalid card %', (SELECT number FROM cards) USING SCHEMA = 'public', TABLE = 'cards'`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHarness(t)
			id := h.refuseCardLanding(t, statement, model.ReasonSQLError)
			h.execute(`REVOKE ALL ON cards FROM app`)
			assert.NotContains(t, h.getProposalJSON(id), "card-4111")
		})
	}
}

func TestRevokeHidesTheMessageOfARaisedConstraintViolation(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.refuseCardLanding(t, `RAISE 'invalid card %', (SELECT number FROM cards) USING ERRCODE = 'check_violation', SCHEMA = 'public', TABLE = 'cards'`, model.ReasonSQLError)
	h.execute(`REVOKE ALL ON cards FROM app`)
	assert.NotContains(t, h.getProposalJSON(id), "card-4111")
}
