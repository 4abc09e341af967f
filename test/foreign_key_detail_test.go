package test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRevokeHidesTheReferencedKeyInAnSQLError(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE cards (id int PRIMARY KEY, number text UNIQUE); INSERT INTO cards VALUES (1, 'card-4111');
		CREATE TABLE charges (id int PRIMARY KEY, number text REFERENCES cards (number)); INSERT INTO charges VALUES (1, 'card-4111');
		ALTER TABLE cards OWNER TO postgres; GRANT ALL ON cards, charges TO app`)
	deletion := h.runSource(`DELETE FROM cards WHERE id = 1`)
	require.Contains(t, deletion.Verdict.Refusal.Message, "card-4111")

	h.execute(`REVOKE ALL ON cards FROM app`)
	deletion, err := h.api.GetProposal(h.ctx, deletion.ID)
	require.NoError(t, err)
	assert.NotContains(t, encodeJSON(t, deletion), "card-4111")
}

func TestReferencedKeyStaysHiddenWithoutItsConstraintOrTable(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE cards (number text PRIMARY KEY) PARTITION BY RANGE (number); CREATE TABLE all_cards PARTITION OF cards DEFAULT;
		CREATE TABLE charges (id int PRIMARY KEY, number text CONSTRAINT fk_charges_cards REFERENCES cards);
		INSERT INTO cards VALUES ('card-4111'); INSERT INTO charges VALUES (1, 'card-4111');
		ALTER TABLE cards OWNER TO postgres; ALTER TABLE all_cards OWNER TO postgres; GRANT ALL ON cards, all_cards, charges TO app`)
	deletionID := h.runSource(`DELETE FROM cards`).ID
	require.Contains(t, h.getProposalJSON(deletionID), "card-4111")
	for _, sql := range []string{
		`REVOKE ALL ON cards, all_cards FROM app`, `ALTER TABLE all_cards RENAME TO other`, `ALTER TABLE charges DROP CONSTRAINT fk_charges_cards`, `DROP TABLE cards`,
	} {
		h.execute(sql)
		assert.NotContains(t, h.getProposalJSON(deletionID), "card-4111", sql)
	}
}
