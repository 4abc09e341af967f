package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

func TestServerWithoutABranchHostReleasesItsRehearsal(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	require.NoError(t, h.Partition([]string{h.Servers[0].Name, h.Servers[1].Name}, []string{h.BranchHosts[0].Name}))
	submitted, err := h.api.Submit(h.ctx, client.Submission{Source: `UPDATE accounts SET balance = balance + 1 WHERE id = 1`})
	require.NoError(t, err)
	h.waitForSQL(`SELECT lease_token > 1 AND crash_count = 0 FROM pgland.proposals WHERE id = $1`, submitted.ID)
	h.Heal()
	h.waitForSQL(`SELECT state = 'rehearsed' FROM pgland.proposals WHERE id = $1`, submitted.ID)
	require.Equal(t, model.StateLanded, h.landByID(submitted.ID).State)
}
