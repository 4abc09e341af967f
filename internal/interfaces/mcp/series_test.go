package mcp_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/approval"
)

func TestAgentPausesASeriesAndLearnsWhatHasLanded(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	series := f.call("submit_proposal", arguments{"source": "-- pgland:batch accounts\nUPDATE accounts SET balance = balance - 100;\n" + checkSource})
	successor := f.call("submit_proposal", arguments{"source": "DELETE FROM accounts WHERE id = 1", "after": series.ID, "wait_seconds": 1})
	require.Equal(t, "queued", successor.State)
	f.Exec(t, `UPDATE accounts SET balance = 0 WHERE id = 1000; INSERT INTO pgland.approval_rules VALUES ('all', '{*}', '{*}', '{*}', 1000000)`)
	require.Contains(t, f.call("land_proposal", arguments{"id": series.ID}).NextStep, "pgland approve")

	require.Contains(t, f.call("pause_proposal", arguments{"id": series.ID}).NextStep, "resume_proposal")
	require.NoError(t, approval.SetPolicy(t.Context(), f.Connect(t), approval.Change{IsRequired: new(false)}))
	f.call("resume_proposal", arguments{"id": series.ID})
	stopped := f.call("wait_for_proposal", arguments{"id": series.ID, "wait_seconds": 300})
	require.Equal(t, "check_failed", stopped.Refusal.Reason)
	require.Contains(t, stopped.NextStep, "not atomic")
	require.Zero(t, f.getBalance(1))
	require.Equal(t, series.ID, f.call("list_proposals", arguments{"series": series.ID}).Proposals[0].Part.SeriesID)
	require.Equal(t, "predecessor_refused", f.call("wait_for_proposal", arguments{"id": successor.ID}).Refusal.Reason)
}
