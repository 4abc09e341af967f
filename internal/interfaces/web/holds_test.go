package web_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/model"
)

func (f *reviewFixture) confirmWithValue(buttonSelector, inputSelector, value string) {
	f.t.Helper()
	f.clickElement(buttonSelector)
	f.setValue(inputSelector, value)
	f.clickElement("#confirm")
}

func TestPageFreezesSchedulesAndOverrides(t *testing.T) {
	t.Parallel()
	const inputLayout = "2006-01-02T15:04"
	f := newReviewFixture(t)
	opensAt := time.Now().UTC().Add(2 * time.Hour)
	require.NoError(t, approval.SetPolicy(f.ctx, f.admin, approval.Change{IsRequired: new(false), Windows: &[]model.Window{{
		Name: "nightly", Tables: []string{"ledger"}, Days: []string{"mon", "tue", "wed", "thu", "fri", "sat", "sun"},
		Start: opensAt.Format("15:04"), End: opensAt.Add(time.Hour).Format("15:04"), TimeZone: "UTC",
	}}}))
	operator, err := auth.CreateToken(f.ctx, f.admin, auth.TokenRequest{Principal: "operator", Kind: auth.KindPerson, Scopes: auth.ListScopes()})
	require.NoError(t, err)
	proposal := f.rehearse(f.agent, client.Submission{Source: refundSource})

	f.openPage("/proposals/" + proposal.ID)
	f.submitToken(operator.Secret)
	f.waitForText("It lands only after its landing window (nightly) opens at")
	f.confirmWithValue("#land", "#land-at", time.Now().AddDate(0, 0, 3).Format(inputLayout))
	f.waitForText("scheduled", "Land at", "Waiting. Nothing is written yet.")

	f.openPage("/schedule")
	f.waitForText("public.ledger", "Landings are not frozen.")
	f.confirmWithValue("#freeze", "#reason", hostileText)
	f.waitForText("Frozen by operator: " + hostileText)

	f.openPage("/proposals/" + proposal.ID)
	f.waitForText("Landings are frozen by operator since", "It lands only after the freeze by operator has ended, and its ")
	f.confirmWithValue("#override", "#reason", "urgent")
	f.waitForText("by operator: urgent", "It lands only after its requested time")
	require.Equal(t, 18250, f.getBalance(1))
	f.confirmWithValue("#reschedule", "#land-at", time.Now().AddDate(0, 0, -2).Format(inputLayout))
	f.waitForText("Landed, and confirmed")

	f.openPage("/schedule")
	f.confirmWithValue("#unfreeze", "#reason", "resolved")
	f.waitForText("Landings are not frozen.")
	require.NotEqual(t, "injected", f.evaluate("document.title"))
}
