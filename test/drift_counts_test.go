package test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestDriftLimitAppliesToTheRowsOfACreatedTable(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML)
	h.createWallets()
	grownID := h.rehearseAfter("", `CREATE TABLE grown AS SELECT * FROM wallets WHERE id = 1 OR status = 'closed'`).ID
	stableID := h.rehearseAfter("", `CREATE TABLE stable AS SELECT * FROM wallets`).ID
	prunedID := h.rehearseAfter("", `CREATE TABLE pruned AS SELECT id FROM wallets; DELETE FROM pruned WHERE id > 5`).ID
	h.execute(`UPDATE wallets SET status = 'closed'`)
	assert.Contains(t, h.landWithReason(grownID, model.ReasonDrift).Verdict.Refusal.Message, "1 in the rehearsal and 2000 now")
	h.landWithReason(stableID, "")
	h.landWithReason(prunedID, "")
}

func TestDriftLimitOmitsRolledBackRowsOfACreatedTable(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML)
	h.execute(`CREATE TABLE codes (id int PRIMARY KEY, code text); INSERT INTO codes SELECT g, 'c' || g FROM generate_series(1, 100) g; GRANT ALL ON codes TO app`)
	id := h.rehearseAfter("", `-- pgland:overwrite codes.*
		CREATE TABLE backup (LIKE codes); CREATE UNIQUE INDEX ON backup (code);
		DO $$ BEGIN INSERT INTO backup SELECT * FROM codes ORDER BY id; EXCEPTION WHEN unique_violation THEN NULL; END $$;
		DELETE FROM codes`).ID
	h.execute(`UPDATE codes SET code = 'c1' WHERE id = 95`)
	assert.Contains(t, h.landWithReason(id, model.ReasonDrift).Verdict.Refusal.Message, "100 in the rehearsal and 0 now")
}

func TestSeriesCountsAnEffectKeyOfSeveralPartsOnce(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML)
	h.createWallets()
	landed := h.runSource(pointSource + "-- pgland:effect webhook\nSELECT 'owner-' || id % 20 AS idempotency_key, '{}'::jsonb AS payload FROM pgland_new.wallets")
	require.Equal(t, model.StateLanded, landed.State, "%+v", landed.Verdict.Refusal)
	assert.EqualValues(t, 20, landed.Series.Landed.Effects[0].Count)
	assert.EqualValues(t, seriesRowCount, h.queryInteger(`SELECT sum(points) FROM wallets`))

	id := h.rehearseAfter("", pointSource+"-- pgland:effect webhook\nSELECT status AS idempotency_key, '{}'::jsonb AS payload FROM pgland_new.wallets").ID
	h.execute(`UPDATE wallets SET status = 'changed' WHERE id = 2000`)
	assert.Contains(t, h.landWithReason(id, model.ReasonDrift).Verdict.Refusal.Message, "effects for webhook")
}
