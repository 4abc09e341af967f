package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/control/auth"
)

func TestPageShowsWhoseApprovalIsMissing(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	require.NoError(t, approval.SetPolicy(f.ctx, f.admin, approval.Change{Rules: &approval.RuleSet{
		Requirements: []approval.Requirement{{Name: "balances", Tables: []string{"accounts"}, ApproverCount: 2, Group: "<b>owners</b>"}},
		Groups:       []approval.Group{{Name: "<b>owners</b>", Members: []string{"lin"}}},
	}}))
	ownerToken, err := auth.CreateToken(f.ctx, f.admin, auth.TokenRequest{Principal: "lin", Kind: auth.KindPerson})
	require.NoError(t, err)
	ownAgentToken, err := auth.CreateToken(f.ctx, f.admin, auth.TokenRequest{Principal: "bot", Kind: auth.KindAgent, ActsFor: f.reviewerToken.Principal})
	require.NoError(t, err)
	own := f.rehearse(f.newClient(ownAgentToken.Secret), client.Submission{Source: refundSource})
	proposal := f.rehearse(f.agent, client.Submission{Source: refundSource, Land: true})

	f.openPage("/proposals/" + own.ID)
	f.submitToken(f.reviewerToken.Secret)
	f.waitForText("Acts for", "You cannot approve it, because its submitter acts for you.")
	require.Equal(t, "0", f.evaluate(`String(document.querySelectorAll("#approve").length)`))

	f.openPage("/proposals/" + proposal.ID)
	f.waitForText("The requirement balances needs 2 more approvers, including a member of <b>owners</b> (lin).")
	require.Equal(t, "Approve", f.evaluate(`document.querySelector("#approve").textContent`))
	f.clickAndConfirm("#approve")
	f.waitForText("Approved so far by grace@example.com.", "you have already approved it")
	require.NotContains(t, f.evaluate(`document.body.innerText`), "no longer counts")
	_, err = f.newClient(ownerToken.Secret).Approve(f.ctx, proposal.ID, proposal.ReviewHash)
	require.NoError(t, err)
	f.waitForText("Landed", "by grace@example.com, lin")

	f.openPage("/")
	f.waitForText(own.ID, proposal.ID)
	f.setValue(`select[name="approval"]`, "pending")
	f.clickElement("#search")
	f.waitForText(own.ID, "No proposal in this state matches the search.")
	require.NotContains(t, f.evaluate(`document.body.innerText`), proposal.ID)
}
