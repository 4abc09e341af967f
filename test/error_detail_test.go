package test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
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

// This is expected to fail: an SQL error identifies its table only by name.
func TestRevokeHidesTheRowOfARenamedOrDroppedTable(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE cards (id int PRIMARY KEY, number text, balance int CHECK (balance >= 0)); INSERT INTO cards VALUES (1, 'card-4111', 5);
		ALTER TABLE cards OWNER TO postgres; GRANT SELECT, UPDATE ON cards TO app`)
	id := h.runSource(`UPDATE cards SET balance = balance - 10`).ID
	getMessageAfter := func(sql string) string {
		h.execute(sql)
		refused, err := h.api.GetProposal(h.ctx, id)
		require.NoError(t, err)
		return refused.Verdict.Refusal.Message
	}
	require.NotContains(t, getMessageAfter(`REVOKE ALL ON cards FROM app`), "card-4111")
	require.Contains(t, getMessageAfter(`ALTER TABLE cards RENAME TO old_cards`), "card-4111")
	require.Contains(t, getMessageAfter(`DROP TABLE old_cards`), "card-4111")
	t.Skip("expected failure: after the REVOKE, the refusal quotes the row again once its table is renamed or dropped")
}

// This is expected to fail: the report of a series does not name the table of its keys.
func TestRevokeHidesTheLandedKeysOfASeries(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML)
	h.createWallets()
	id := h.rehearseAfter("", pointSource).ID
	h.execute(`UPDATE wallets SET status = 'frozen' WHERE id = 2000`)
	h.landWithReason(id, model.ReasonCheckFailed)
	h.execute(`REVOKE ALL ON wallets FROM app`)
	refused, err := h.api.GetProposal(h.ctx, id)
	require.NoError(t, err)
	require.Contains(t, refused.Series.LandedKeys, "id <= ")
	t.Skipf("expected failure: landed_keys is %q after the REVOKE", refused.Series.LandedKeys)
}
