package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestRequirementThatHoldsAStartedSeriesIsAnnounced(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	admin := f.Connect(t)
	takeNotificationID := func() string {
		return pgtest.QueryValue[string](t, admin, `WITH events AS (DELETE FROM pgland.notification_events RETURNING *)
			SELECT coalesce(max(pgland.describe_notification(kind, proposal_id, occurrence, occurred_at) ->> 'id'), '') FROM events`)
	}
	proposal := f.rehearse(t, client.Submission{Source: validSource}, newResult(1))
	initialID := takeNotificationID()
	require.Equal(t, "awaiting_approval:"+proposal.ID+":0", initialID)
	f.approveAs(t, "lin", proposal)
	f.Exec(t, `UPDATE pgland.proposals SET strategy = 'series'`)
	started, err := f.client.RequestLanding(t.Context(), proposal.ID)
	require.NoError(t, err)
	require.Equal(t, model.StateSealing, started.State)
	require.Empty(t, takeNotificationID())

	f.setRequirement(t, approval.Requirement{Tables: []string{"accounts"}, ApproverCount: 3})
	require.Equal(t, model.HoldRequirement, f.recheck(t, proposal.ID).Hold.Cause)
	heldID := takeNotificationID()
	require.NotContains(t, []string{"", initialID}, heldID)

	f.approveAs(t, "max", proposal)
	f.recheck(t, proposal.ID)
	require.Contains(t, []string{"", heldID}, takeNotificationID(), "one more approver is no new event")

	f.setRequirement(t, approval.Requirement{Tables: []string{"accounts"}, ApproverCount: 4})
	f.recheck(t, proposal.ID)
	require.NotContains(t, []string{"", initialID, heldID}, takeNotificationID())
}
