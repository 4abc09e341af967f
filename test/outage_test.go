package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
)

func TestServerThatReturnsIsNotCountedAsCrashed(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	require.NoError(t, h.BranchHosts[0].Stop(h.ctx)) // The rehearsal then lasts.
	submitted, err := h.api.Submit(h.ctx, client.Submission{Source: `UPDATE accounts SET balance = balance + 1 WHERE id = 1`})
	require.NoError(t, err)
	h.waitForSQL(`SELECT s.heartbeat_at > p.submitted_at + interval '1s' FROM pgland.proposals p JOIN pgland.servers s ON s.id = lease_owner`)
	h.startServer(h.Servers[1])
	require.NoError(t, h.Servers[0].Pause())
	h.waitForSQL(`SELECT crash_count = 1 FROM pgland.proposals WHERE id = $1`, submitted.ID)
	require.NoError(t, h.Servers[0].Resume())
	h.waitForSQL(`SELECT crash_count = 0 FROM pgland.proposals WHERE id = $1`, submitted.ID)
}
