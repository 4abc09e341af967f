package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

// startDuringHold rehearses source, runs laterSQL, and requests a landing that starts at once and may commit after delay.
func (h *harness) startDuringHold(source, laterSQL string, delay time.Duration) (id string) {
	id = h.submitAs(h.GetToken(), client.Submission{Source: source})
	h.execute(laterSQL)
	h.execute(`UPDATE pgland.rehearsals SET report = jsonb_set(report, '{plan, expected_ms}', '3600000')`)
	_, err := h.api.RequestLandingAt(h.ctx, id, model.LandingTimes{At: time.Now().Add(delay)})
	require.NoError(h.t, err)
	return id
}

func TestRefusalDuringAHoldIsNotFinal(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, alwaysShadow)
	h.execute(walletsSQL + "; ALTER TABLE wallets ADD CHECK (points >= 0); UPDATE wallets SET points = 10")
	require.NoError(t, h.Install(h.ctx))
	id := h.startDuringHold("UPDATE wallets SET points = points - 5", "UPDATE wallets SET points = 0 WHERE id = 1", time.Hour)
	h.waitForSQL(`SELECT state = 'rehearsed' AND lease_token > 1 AND staged_for IS NULL OR state = 'refused' FROM pgland.proposals`)

	h.execute("UPDATE wallets SET points = 10 WHERE id = 1")
	_, err := h.api.RequestLandingAt(h.ctx, id, model.LandingTimes{At: time.Now()})
	require.NoError(t, err)
	h.landWithReason(id, "")
	require.EqualValues(t, walletCount, h.queryInteger("SELECT count(*) FROM wallets WHERE points = 5"))
}

func TestStagedTimeOfAHoldIsTheCurrentTime(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, alwaysShadow)
	h.execute(walletsSQL + "; ALTER TABLE wallets ADD updated_at timestamptz")
	require.NoError(t, h.Install(h.ctx))
	id := h.startDuringHold("UPDATE wallets SET points = points + 1, updated_at = now()", "UPDATE wallets SET updated_at = now() WHERE id = 1", time.Hour)
	h.waitForProgress(id, "; staged; keeping the copy current")
}

func TestRefusedRehearsalDuringAHoldIsNotFinal(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, alwaysShadow)
	h.execute(walletsSQL + "; ALTER TABLE wallets ADD CHECK (points >= 0); UPDATE wallets SET points = 10")
	require.NoError(t, h.Install(h.ctx))
	id := h.startDuringHold("UPDATE wallets SET points = points - 5", "UPDATE wallets SET points = 0 WHERE id = 1; ALTER TABLE wallets ADD note text", time.Hour)
	h.waitForSQL(`SELECT state = 'rehearsed' AND lease_token > 2 AND staged_for IS NULL OR state = 'refused' FROM pgland.proposals`)

	h.execute("UPDATE wallets SET points = 10 WHERE id = 1")
	_, err := h.api.RequestLandingAt(h.ctx, id, model.LandingTimes{At: time.Now()})
	require.NoError(t, err)
	h.landWithReason(id, "")
}
