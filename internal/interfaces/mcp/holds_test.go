package mcp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/approval"
)

func TestAgentSchedulesALandingAndLearnsOfItsHold(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	balance := f.getBalance(1)
	id := f.call("submit_proposal", arguments{"source": "UPDATE accounts SET balance = balance + 1 WHERE id = 1"}).ID
	require.Len(t, f.call("list_proposals", arguments{"needs_approval": true}).Proposals, 1)
	require.NoError(t, approval.SetPolicy(t.Context(), f.Connect(t), approval.Change{IsRequired: new(false)}))
	require.Empty(t, f.call("list_proposals", arguments{"needs_approval": true}).Proposals)

	held := f.call("land_proposal", arguments{"id": id, "at": time.Now().Add(time.Hour).Format(time.RFC3339), "wait_seconds": 600})
	require.Contains(t, held.NextStep, "when the hold ends")
	require.Equal(t, balance, f.getBalance(1))
	landed := f.call("land_proposal", arguments{"id": id, "at": time.Now().Add(-time.Minute).Format(time.RFC3339), "wait_seconds": 300})
	require.Equal(t, "landed", landed.State)
}
