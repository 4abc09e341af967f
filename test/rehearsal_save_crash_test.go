package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

func TestHostKilledBeforeItSavesARehearsalLandsTheProposalOnce(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	host := h.BranchHosts[0]
	require.NoError(t, host.Restart(h.ctx, "PGLAND_FAILPOINTS=rehearsal_before_save=kill"))
	submitted, err := h.api.Submit(h.ctx, client.Submission{Source: creditSource})
	require.NoError(t, err)
	h.waitUntil("the host has reached the failpoint", func() bool { return !host.IsRunning() })
	require.NoError(t, host.Restart(h.ctx))
	h.waitForSQL(`SELECT state = 'rehearsed' FROM pgland.proposals`)
	landed := h.landByID(submitted.ID)
	require.Equal(t, model.StateLanded, landed.State)
	require.Equal(t, "error", landed.Attempts[0].Outcome)
	require.EqualValues(t, 1, h.queryInteger(`SELECT count(*) FROM pgland.rehearsals`))
	require.EqualValues(t, 105, h.queryInteger(`SELECT balance FROM accounts WHERE id = 1`))
}
