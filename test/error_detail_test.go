package test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRevokeHidesTheRowInAnSQLError(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE "Cards" (id int PRIMARY KEY, number text, balance int CHECK (balance >= 0)) PARTITION BY RANGE (id);
		CREATE TABLE "Cards.all" PARTITION OF "Cards" DEFAULT; INSERT INTO "Cards" VALUES (1, 'card-4111', 5);
		ALTER TABLE "Cards" OWNER TO postgres; ALTER TABLE "Cards.all" OWNER TO postgres; REVOKE ALL ON "Cards.all" FROM app; GRANT SELECT, UPDATE ON "Cards" TO app`)
	refused := h.runSource(`UPDATE "Cards" SET balance = balance - 10`)
	require.Contains(t, refused.Verdict.Refusal.Message, "card-4111")
	temporary := h.runSource(`CREATE TEMP TABLE amounts (amount int CHECK (amount > 0)); INSERT INTO amounts VALUES (-77)`)
	assert.Contains(t, temporary.Verdict.Refusal.Message, "(-77)")

	h.execute(`REVOKE ALL ON "Cards" FROM app`)
	refused, err := h.api.GetProposal(h.ctx, refused.ID)
	require.NoError(t, err)
	assert.NotContains(t, encodeJSON(t, refused), "card-4111")
	assert.Contains(t, refused.Verdict.Refusal.Message, "violates check constraint")
}
