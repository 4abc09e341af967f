package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

func TestEndlessRehearsalExpiresAndReleasesItsSlot(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.max_rehearsals = 1")
	for _, source := range []string{
		`SELECT pg_sleep(86400)`,
		`DO $$ BEGIN LOOP BEGIN PERFORM pg_sleep(86400); EXCEPTION WHEN query_canceled THEN NULL; END; END LOOP; END $$`,
	} {
		results := make(chan *model.Proposal, 1)
		go func() {
			proposal, _ := h.api.Rehearse(h.ctx, client.Submission{Source: source}, nil) // An error leaves it nil.
			results <- proposal
		}()
		h.waitForSQL(`SELECT EXISTS (SELECT FROM pgland.running_rehearsals r JOIN pgland.proposals p ON p.id = r.proposal_id WHERE p.state = 'rehearsing')`)
		h.execute(`UPDATE pgland.proposals SET deadline = now() WHERE state = 'rehearsing'`)
		expired := <-results
		require.NotNil(t, expired)
		require.Equal(t, model.ReasonExpired, expired.Reason)
		require.Equal(t, model.StateLanded, h.runSource(`UPDATE accounts SET balance = balance + 1 WHERE id = 1`).State)
	}
}
