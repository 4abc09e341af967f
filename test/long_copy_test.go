package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

const touchWalletsSQL = `ALTER TABLE wallets ADD modified_at timestamptz;
	CREATE FUNCTION touch_wallet() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.modified_at := now(); RETURN NEW; END';
	CREATE TRIGGER touch_wallet BEFORE UPDATE OF points ON wallets FOR EACH ROW EXECUTE FUNCTION touch_wallet();
	ANALYZE wallets`

// The server stops between two passes of a long copy, and the fault strikes there. One job must land the proposal, although
// it has lost its clock transaction.
func TestLongCopyResumesAfterEachFault(t *testing.T) {
	t.Parallel()
	const longCopyFailpoint = "shadow_long_copy=on"
	for name, injectFault := range map[string]func(*harness){
		"server crash": func(h *harness) {
			require.NoError(h.t, h.Servers[0].Kill(h.ctx))
			h.restartServer(longCopyFailpoint)
		},
		"primary crash": func(h *harness) {
			require.NoError(h.t, h.Nodes[0].Kill(h.ctx))
			require.NoError(h.t, h.Nodes[0].Restart(h.ctx))
		},
		"failover": func(h *harness) {
			primary, err := h.WaitForReplication(h.ctx)
			require.NoError(h.t, err)
			require.NoError(h.t, primary.Kill(h.ctx))
			_, err = h.Failover(h.ctx)
			require.NoError(h.t, err)
			require.NoError(h.t, h.Rejoin(h.ctx, primary))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newConfiguredHarness(t, alwaysShadow)
			h.execute(walletsSQL + ";" + touchWalletsSQL)
			require.NoError(t, h.Install(h.ctx))
			h.startChecker(singleProbe)
			stopCustomer := h.startWalletCustomer(t)
			const source = `UPDATE wallets SET points = points + 1 WHERE id % 4 = 0; INSERT INTO campaigns VALUES (1)`
			id := h.rehearse(source)
			h.restartServer(longCopyFailpoint, "shadow_after_pass=stop")
			_, _ = h.api.RequestLanding(h.ctx, id) // startLanding repeats the request.
			landing := h.startLanding(source, id)
			h.waitForFailpoint()
			injectFault(h)
			h.database.Reset()
			require.NoError(t, h.Servers[0].Resume())

			landing.requireOutcome(t, "")
			require.Equal(t, model.StrategyShadow, landing.proposal.Strategy, "%+v", landing.proposal.Attempts)
			require.EqualValues(t, 1, h.queryInteger(`SELECT last_job_id FROM pgland_shadow.counter`), "%+v", landing.proposal.Attempts)
			require.EqualValues(t, walletCount/4, h.queryInteger(`SELECT count(*) FROM wallets, pgland.verdicts
				WHERE proposal_id = $1 AND points = 1 AND modified_at = executed_at`, id))
			h.waitForShadowCleanup()
			stopCustomer()
			require.NoError(t, h.finishChecker().Err())
		})
	}
}
