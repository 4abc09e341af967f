package test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/model"
)

func TestRepeatedFailureOfABranchIsAnInternalError(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Up(t, devclustertest.NewOptions(t))
	api, err := cluster.NewClient()
	require.NoError(t, err)
	defer api.Close()

	refused, err := api.Run(t.Context(), client.Submission{Source: `DO $$ BEGIN RAISE data_corrupted; END $$`}, nil)
	require.NoError(t, err)
	assert.Equal(t, model.ReasonInternalError, refused.Reason)
}

// The last failpoint is in a goroutine of the job.
func TestPanicEndsOnlyItsProposal(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+alwaysShadow+"\nscheduler.max_landings = 1", "landing_inside_fence=panic")
	require.NoError(t, h.BranchHosts[0].Restart(h.ctx, "PGLAND_FAILPOINTS=rehearsal_before_save=panic"))
	h.execute(walletsSQL)
	require.NoError(t, h.Install(h.ctx))
	runProposal := func(source string) *model.Proposal {
		proposal, err := h.api.Run(h.ctx, client.Submission{Source: source}, nil)
		require.NoError(t, err)
		return proposal
	}
	for range 2 {
		require.Equal(t, model.ReasonInternalError, runProposal(creditSource).Reason)
	}
	require.Equal(t, model.StateLanded, runProposal(creditSource).State)
	assert.EqualValues(t, 105, h.queryInteger(`SELECT balance FROM accounts WHERE id = 1`))

	const stagedSource = "-- pgland:title points" + failpoint.ShadowTitleSuffix + "\nUPDATE wallets SET points = points + 1"
	rehearsed, err := h.api.Rehearse(h.ctx, client.Submission{Source: stagedSource}, nil)
	require.NoError(t, err)
	h.restartServer("shadow_after_batch=panic")
	refused, err := h.api.Land(h.ctx, rehearsed.ID, nil)
	require.NoError(t, err)
	require.Equal(t, model.ReasonInternalError, refused.Reason)
	require.Equal(t, model.StateLanded, runProposal(stagedSource).State)
	assert.EqualValues(t, walletCount, h.queryInteger(`SELECT sum(points) FROM wallets`))
	h.waitForShadowCleanup()
}
