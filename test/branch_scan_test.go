package test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

// The hashes make the search and the check too slow for a snapshot on the primary.
func TestSlowSearchAndCheckAreScannedOnABranch(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE cards (id integer PRIMARY KEY, credit bigint NOT NULL, expires_at timestamp NOT NULL);
		INSERT INTO cards SELECT id, 100, now() + (id - 20.5) * interval '1 day' FROM generate_series(1, 3000) id; ANALYZE cards`)
	require.NoError(t, h.Install(h.ctx))
	const source = `UPDATE cards SET credit = credit + 1 WHERE expires_at + length(md5(repeat(id::text, 30000))) * interval '0' < now();
		-- pgland:check no_debt
		SELECT id FROM cards WHERE credit * length(md5(repeat(id::text, 30000))) < 0 LIMIT 10`
	validID := h.rehearse(source)
	invalidID := h.rehearse(source)

	h.restartServer("landing_after_scan=stop")
	valid := h.startLanding(source, validID)
	h.waitForFailpoint()
	assert.Contains(t, h.getProgress(validID), "scanning on branch host")
	assert.Zero(t, h.queryInteger(`SELECT count(backend_xmin) FROM pg_stat_activity WHERE application_name = 'pgland_landing'`))
	h.execute(`UPDATE cards SET expires_at = '2000-01-01' WHERE id = 3000; UPDATE cards SET expires_at = '3000-01-01' WHERE id = 1`)
	require.NoError(t, h.Servers[0].Resume())
	valid.requireOutcome(t, "")
	assert.Len(t, valid.proposal.Rehearsal.Plan.Steps, 2)
	assert.Zero(t, h.queryInteger(`SELECT count(*) FROM cards WHERE credit <> 100 + (expires_at < now())::int`))

	h.execute(`UPDATE cards SET credit = -5 WHERE id = 2000`)
	h.restartServer()
	h.startLanding(source, invalidID).requireOutcome(t, model.ReasonCheckFailed)
}
