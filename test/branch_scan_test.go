package test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// The hashes make the search and the check slow. The server dies if a landing scans a view.
func TestSlowSearchAndCheckAreScannedOnlyByRehearsals(t *testing.T) {
	t.Parallel()
	const forbidScans = "landing_after_scan=kill"
	h := newHarness(t, forbidScans)
	h.execute(`CREATE TABLE cards (id integer PRIMARY KEY, credit bigint NOT NULL, expires_at timestamp NOT NULL);
		INSERT INTO cards SELECT id, 100, now() + (id - 20.5) * interval '1 day' FROM generate_series(1, 12000) id; ANALYZE cards`)
	require.NoError(t, h.Install(h.ctx))
	const source = `UPDATE cards SET credit = credit + 1 WHERE expires_at + length(md5(repeat(id::text, 20000))) * interval '0' < now();
		-- pgland:check no_debt
		SELECT id FROM cards WHERE credit * length(md5(repeat(id::text, 20000))) < 0 LIMIT 10`
	var ids []string
	for range 2 {
		rehearsed, err := h.api.Rehearse(h.ctx, client.Submission{Source: source}, nil)
		require.NoError(t, err)
		require.Len(t, rehearsed.Rehearsal.Plan.Steps, 2)
		ids = append(ids, rehearsed.ID)
	}

	h.execute(`UPDATE cards SET expires_at = '2000-01-01' WHERE id = 3000; UPDATE cards SET expires_at = '3000-01-01' WHERE id = 1`)
	// The views that wait on the primary replace their snapshots.
	h.waitForSQL(`SELECT NOT EXISTS (SELECT FROM pg_stat_activity, cards
		WHERE application_name = 'pgland_landing' AND id = 1 AND age(backend_xmin) >= age(cards.xmin))`)
	landed, err := h.api.Land(h.ctx, ids[0], nil)
	require.NoError(t, err)
	require.Equal(t, model.StateLanded, landed.State)
	assert.Zero(t, h.queryInteger(`SELECT count(*) FROM cards WHERE credit <> 100 + (expires_at < now())::int`))
	const rehearsalCountSQL = `SELECT rehearsal_count FROM pgland.proposals WHERE id = $1`
	assert.EqualValues(t, 1, h.queryInteger(rehearsalCountSQL, ids[0]))

	// The restart loses the second proposal's views.
	h.restartServer(forbidScans)
	landed, err = h.api.Land(h.ctx, ids[1], nil)
	require.NoError(t, err)
	require.Equal(t, model.StateLanded, landed.State)
	assert.EqualValues(t, 2, h.queryInteger(rehearsalCountSQL, ids[1]))

	rehearsed, err := h.api.Rehearse(h.ctx, client.Submission{Source: source}, nil)
	require.NoError(t, err)
	h.execute(`UPDATE cards SET credit = -5 WHERE id = 2000`)
	refused, err := h.api.Land(h.ctx, rehearsed.ID, nil)
	require.NoError(t, err)
	assert.Equal(t, model.ReasonCheckFailed, refused.Reason)
	assert.EqualValues(t, 1, h.queryInteger(rehearsalCountSQL, rehearsed.ID))
}

// Executed as written, the search conflicts with an insert in every attempt.
func TestSchemaChangeAfterTheSealCausesAnotherRehearsal(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.shadow.enabled = false")
	h.execute(`CREATE TABLE cards (id serial PRIMARY KEY, credit bigint NOT NULL);
		INSERT INTO cards (credit) SELECT 1 FROM generate_series(1, 6000); ANALYZE cards`)
	require.NoError(t, h.Install(h.ctx))
	traffic := &faultTraffic{h: h}
	traffic.startSession(h.GetAppURL(), 0, 100*time.Millisecond, func(*rand.Rand) string { return `INSERT INTO cards (credit) VALUES (0)` })
	const source = `UPDATE accounts SET balance = balance + (SELECT sum(credit) FROM cards WHERE md5(repeat(id::text, 20000)) <> '') WHERE id = 1`
	const balanceSQL = `SELECT balance FROM accounts WHERE id = 1`
	expectedBalance := h.queryInteger(balanceSQL) + 6000
	rehearsed, err := h.api.Rehearse(h.ctx, client.Submission{Source: source}, nil)
	require.NoError(t, err)

	customer := pgtest.Connect(t, h.GetAppURL())
	pgtest.Execute(t, customer, `BEGIN; `+balanceSQL+` FOR UPDATE`)
	_, err = h.api.RequestLanding(h.ctx, rehearsed.ID)
	require.NoError(t, err)
	h.waitForProgress(rehearsed.ID, "trying again")
	const rehearsalCountSQL = `SELECT rehearsal_count FROM pgland.proposals WHERE id = $1`
	rehearsalCount := h.queryInteger(rehearsalCountSQL, rehearsed.ID)
	h.execute(`ALTER TABLE cards ADD note text`)
	pgtest.Execute(t, customer, `COMMIT`)

	landed := h.land(rehearsed.ID)
	require.Equal(t, model.StateLanded, landed.State, "%+v", landed.Verdict.Refusal)
	assert.Equal(t, expectedBalance, h.queryInteger(balanceSQL))
	assert.Greater(t, h.queryInteger(rehearsalCountSQL, rehearsed.ID), rehearsalCount)
}

// After its third rehearsal, a landing scans on a branch of its own, and keeps that between its attempts.
func TestViewsOfAWaitingLandingLeaveItsSubmitterABranch(t *testing.T) {
	t.Parallel()
	options := devclustertest.NewOptions(t)
	options.BranchHostCount = 1
	options.BranchHostTOML += "\nmax_branch_count_per_principal = 1"
	h := startHarness(t, options, longFenceTOML+"\nscheduler.shadow.enabled = false")
	h.execute(`CREATE TABLE cards (id serial PRIMARY KEY, credit bigint NOT NULL);
		INSERT INTO cards (credit) SELECT 1 FROM generate_series(1, 6000); ANALYZE cards`)
	require.NoError(t, h.Install(h.ctx))
	traffic := &faultTraffic{h: h}
	traffic.startSession(h.GetAppURL(), 0, 100*time.Millisecond, func(*rand.Rand) string { return `INSERT INTO cards (credit) VALUES (0)` })
	id := h.rehearseAfter("", `UPDATE accounts SET balance = balance + (SELECT sum(credit) FROM cards WHERE md5(repeat(id::text, 20000)) <> '') WHERE id = 1`).ID
	h.execute(`INSERT INTO pgland.rehearsals SELECT (jsonb_populate_record(r, '{"number": 3}')).* FROM pgland.rehearsals r;
		UPDATE pgland.proposals SET rehearsal_count = 3`)
	h.restartServer()
	h.waitUntil("the change feed streams", func() bool { // An open transaction would delay its start.
		status, err := h.api.GetStatus(h.ctx)
		return err == nil && !strings.Contains(strings.Join(status.Problems, ""), "change feed") &&
			h.queryInteger(`SELECT count(confirmed_flush_lsn) FROM pg_replication_slots`) > 0
	})
	h.lockRows(`accounts WHERE id = 1`)
	_, err := h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitUntil("an attempt has failed on the locked row", func() bool {
		progress := h.getProgress(id)
		return strings.Contains(progress, "trying again") && !strings.Contains(progress, "change feed")
	})

	other, err := h.api.Submit(h.ctx, client.Submission{Source: `UPDATE accounts SET balance = balance + 1 WHERE id = 2`})
	require.NoError(t, err)
	h.waitUntil("the other proposal is rehearsed", func() bool {
		require.NotContains(t, h.getProgress(other.ID), "max_branch_count_per_principal")
		return h.queryInteger(`SELECT rehearsal_count FROM pgland.proposals WHERE id = $1`, other.ID) > 0
	})
}
