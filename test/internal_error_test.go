package test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/failpoint"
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

// Each failpoint is reached once, the last one in a goroutine of the job.
func TestPanicEndsOnlyItsProposal(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+alwaysShadow+"\nscheduler.max_landings = 1",
		"rehearsal_before_save=panic", "landing_inside_fence=panic", "shadow_after_batch=panic")
	h.execute(walletsSQL)
	require.NoError(t, h.Install(h.ctx))
	const stagedSource = "-- pgland:title points" + failpoint.ShadowTitleSuffix + "\nUPDATE wallets SET points = points + 1"
	for _, source := range []string{creditSource, creditSource, stagedSource} {
		refused, err := h.api.Run(h.ctx, client.Submission{Source: source}, nil)
		require.NoError(t, err)
		require.Equal(t, model.ReasonInternalError, refused.Reason)
	}
	for _, source := range []string{creditSource, stagedSource} {
		landed, err := h.api.Run(h.ctx, client.Submission{Source: source}, nil)
		require.NoError(t, err)
		require.Equal(t, model.StateLanded, landed.State)
	}
	assert.EqualValues(t, 105, h.queryInteger(`SELECT balance FROM accounts WHERE id = 1`))
	assert.EqualValues(t, walletCount, h.queryInteger(`SELECT sum(points) FROM wallets`))
	h.waitForShadowCleanup()
}
