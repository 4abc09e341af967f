package web_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/model"
)

const creditSource = "UPDATE accounts SET balance = balance + 1 WHERE id = 1;"

// operatorFixture has a browser and a client for one person with every scope, and a client for another.
type operatorFixture struct {
	*reviewFixture
	operator, reviewer *client.Client
}

func newOperatorFixture(t *testing.T) *operatorFixture {
	t.Helper()
	t.Parallel()
	f := &operatorFixture{reviewFixture: newReviewFixture(t)}
	token, err := auth.CreateToken(f.ctx, f.admin, auth.TokenRequest{Principal: "operator", Kind: auth.KindPerson, Scopes: auth.ListScopes()})
	require.NoError(t, err)
	f.operator = f.newClient(token.Secret)
	f.reviewer = f.newClient(f.reviewerToken.Secret)
	f.openPage("/")
	f.submitToken(token.Secret)
	f.waitForText("operator · role")
	return f
}

// runStep runs one of the steps that share a cluster.
func (f *operatorFixture) runStep(name string, step func()) {
	parent := f.t
	parent.Run(name, func(t *testing.T) {
		f.t = t
		defer func() { f.t = parent }()
		step()
	})
}

func (f *operatorFixture) approveProposal(proposal *model.Proposal) {
	f.t.Helper()
	_, err := f.reviewer.Approve(f.ctx, proposal.ID, proposal.ReviewHash)
	require.NoError(f.t, err)
}

func (f *operatorFixture) landProposal(proposal *model.Proposal) {
	f.t.Helper()
	f.approveProposal(proposal)
	landed, err := f.agent.Land(f.ctx, proposal.ID, nil)
	require.NoError(f.t, err)
	require.Equal(f.t, model.StateLanded, landed.State, "%+v", landed.Verdict.Refusal)
}

func (f *operatorFixture) undoProposal(id string) {
	f.t.Helper()
	file, err := f.agent.GetUndo(f.ctx, id)
	require.NoError(f.t, err)
	f.landProposal(f.rehearse(f.agent, client.Submission{Source: file.Source}))
}

func (f *operatorFixture) waitForAbsence(text string) {
	f.t.Helper()
	f.waitUntil(fmt.Sprintf("no %q in the page", text), `document.body.innerText`, func(page string) bool { return !strings.Contains(page, text) })
}

func (f *operatorFixture) waitForDialogText(expected string) {
	f.t.Helper()
	f.waitUntil(fmt.Sprintf("%q in the dialog", expected), `document.querySelector("dialog").innerText`, func(text string) bool { return strings.Contains(text, expected) })
}

func (f *operatorFixture) setFreeze(isFrozen bool) {
	f.t.Helper()
	status, err := f.operator.GetStatus(f.ctx)
	require.NoError(f.t, err)
	if isFrozen && status.Freeze == nil {
		_, err = f.operator.Freeze(f.ctx, "an incident")
	} else if !isFrozen && status.Freeze != nil {
		_, err = f.operator.Unfreeze(f.ctx, status.Freeze.ID, "resolved")
	}
	require.NoError(f.t, err)
}

func TestDialogSaysWhatConfirmingItDoes(t *testing.T) {
	f := newOperatorFixture(t)
	f.runStep("a refusal counts all dependent proposals", func() {
		first := f.rehearse(f.agent, client.Submission{Source: creditSource})
		second := f.rehearse(f.agent, client.Submission{Source: creditSource, AfterID: first.ID})
		f.rehearse(f.agent, client.Submission{Source: creditSource, AfterID: second.ID})
		f.openPage("/proposals/" + first.ID)
		f.clickElement("#cancel")
		f.waitForDialogText("This also refuses 2 proposals")
	})
	f.runStep("an entered time", func() {
		proposal := f.rehearse(f.agent, client.Submission{Source: creditSource})
		f.approveProposal(proposal)
		f.openPage("/proposals/" + proposal.ID)
		f.clickElement("#land")
		f.waitForDialogText("It is executed on the primary now.")
		f.setValue("#land-at", time.Now().AddDate(0, 0, 3).Format("2006-01-02T15:04"))
		f.useElement("#land-at", `node.dispatchEvent(new Event("input", {bubbles: true}))`)
		f.waitForDialogText("It lands only after its requested time")
	})
	f.runStep("a freeze and a time", func() {
		f.setFreeze(true)
		proposal := f.rehearse(f.agent, client.Submission{Source: creditSource, Land: true, LandingTimes: model.LandingTimes{At: time.Now().AddDate(0, 0, 3)}})
		f.openPage("/proposals/" + proposal.ID)
		f.waitForText("the freeze by operator has ended, and its requested time")
	})
	f.runStep("an override of an approved request", func() {
		f.setFreeze(true)
		proposal := f.rehearse(f.agent, client.Submission{Source: creditSource, Land: true})
		f.approveProposal(proposal)
		f.openPage("/proposals/" + proposal.ID)
		f.clickElement("#override")
		f.waitForDialogText("It is executed on the primary now.")
	})
	require.NoError(t, approval.SetPolicy(f.ctx, f.admin, approval.Change{Rules: &approval.RuleSet{
		Requirements: []approval.Requirement{{Name: "notes", Tables: []string{"notes"}, ApproverCount: 2}},
	}}))
	f.runStep("an open approval follows the state", func() {
		f.setFreeze(true)
		proposal := f.rehearse(f.agent, client.Submission{Source: "DELETE FROM notes", Land: true})
		f.openPage("/proposals/" + proposal.ID)
		f.clickElement("#approve")
		f.waitForDialogText("It needs a further approval after yours. It lands only after the freeze")
		// The page's polls get no answer, so only the confirmation can notice the change.
		f.evaluate(`(() => {
			const original = fetch;
			window.fetch = (url, options) => {
				window.isPollBlocked ||= url.includes("wait_ms");
				return url.includes("wait_ms") ? new Promise(() => {}) : original(url, options);
			};
		})()`)
		f.waitUntil("a blocked poll", `String(window.isPollBlocked)`, func(value string) bool { return value == "true" })
		f.approveProposal(proposal)
		f.setFreeze(false)
		f.clickElement("#confirm")
		f.waitForDialogText("nothing was done")
		f.waitForDialogText("Its landing is requested, and starts now.")
		current, err := f.agent.GetProposal(f.ctx, proposal.ID)
		require.NoError(f.t, err)
		assert.True(f.t, current.NeedsApproval())
	})
	f.runStep("a superseded revision with one of two approvals", func() {
		submission := client.Submission{Source: "DELETE FROM notes WHERE id = 1", ChangeKey: "notes"}
		first := f.rehearse(f.agent, submission)
		f.approveProposal(first)
		submission.Source += " + 0"
		f.rehearse(f.agent, submission)
		f.openPage("/?title=" + first.ID)
		f.waitForText("superseded", "approvals before the refusal: "+f.reviewerToken.Principal)
	})
	f.runStep("an agent", func() {
		token, err := auth.CreateToken(f.ctx, f.admin, auth.TokenRequest{Principal: "other-agent", Kind: auth.KindAgent})
		require.NoError(f.t, err)
		f.openPage("/proposals/" + f.rehearse(f.agent, client.Submission{Source: creditSource}).ID)
		f.clickElement("#sign-out")
		f.submitToken(token.Secret)
		f.waitForText("You cannot approve it, because only a person can approve.")
	})
}

func TestPageFollowsAProposalAfterItsVerdict(t *testing.T) {
	f := newOperatorFixture(t)
	f.runStep("a successor", func() {
		first := f.rehearse(f.agent, client.Submission{Source: creditSource})
		second := f.rehearse(f.agent, client.Submission{Source: refundSource, AfterID: first.ID})
		f.openPage("/proposals/" + first.ID)
		f.waitForText("Waiting for this proposal: " + second.ID)
		f.landProposal(first)
		f.waitForText("Landed, and confirmed")
		f.landProposal(second)
		f.waitForAbsence("Waiting for this proposal")
	})
	f.runStep("an undo", func() {
		proposal := f.rehearse(f.agent, client.Submission{Source: creditSource})
		f.landProposal(proposal)
		f.openPage("/proposals/" + proposal.ID)
		f.waitForText("Propose an undo")
		f.undoProposal(proposal.ID)
		f.waitForText("landed, then undone", "It has been undone by", "\nUndone\n")
		f.waitForAbsence("Propose an undo")
		f.openPage("/?title=" + proposal.ID)
		f.waitForText("landed, then undone")
	})
	f.runStep("the undo of a part", func() {
		series := f.rehearse(f.agent, client.Submission{Source: "-- pgland:batch accounts\nUPDATE accounts SET balance = balance + 1;"})
		f.landProposal(series)
		parts, err := f.agent.ListProposals(f.ctx, client.ListOptions{SeriesID: series.ID, States: []model.State{model.StateLanded}})
		require.NoError(f.t, err)
		f.openPage("/proposals/" + series.ID)
		f.waitForText("Committed so far")
		f.undoProposal(parts.Proposals[len(parts.Proposals)-1].ID)
		f.waitForText("landed, 1 part undone", "which these counts still include")
	})
	f.runStep("an erasure", func() {
		erasure := f.rehearse(f.operator, client.Submission{Source: "-- pgland:erasure\nDELETE FROM accounts WHERE id = 3;"})
		f.openPage("/proposals/" + erasure.ID)
		f.waitForText("Li Wen", "It is an erasure", "no undo will be possible")
		f.landProposal(erasure)
		f.waitForText("The file was removed")
		f.waitForAbsence("Li Wen")
		f.waitForAbsence("Propose an undo")
	})
}

func TestSearchOfRowsFindsTheRowOrFails(t *testing.T) {
	f := newOperatorFixture(t)
	f.executeSQL(`CREATE TABLE members (id int PRIMARY KEY, name text, vip bool, joined timestamptz, phone text, pause interval);
		INSERT INTO members VALUES (7777, 'James''', true, '2026-03-01 09:30Z', '+49 30 5001', '1 hour'), (7778, '''=1+1', false, NULL, '=1+1', NULL)`)
	id := f.rehearse(f.agent, client.Submission{Source: "DELETE FROM members"}).ID
	const row, failure, absence = "+49 30 5001", "the search cannot be evaluated", "No written row has this key"
	for search, expected := range map[string]string{
		"vip=true": row, "name=James'": row, "name='James'''": row, "joined=2026-03-01 09:30:00": row, "joined=2026-03-01T10:30:00+01:00": row,
		"id>7000": failure, "7777 7778": failure, "joined=2026-03-01": failure, "pause=1 hour": failure, "vip=maybe": failure, "name=Ja%": failure,
		"7779": absence, "name=Ann Lee": absence,
	} {
		f.runStep(search, func() {
			f.openPage("/proposals/" + id + "/rows?key=" + url.QueryEscape(search))
			f.waitForText(expected)
		})
	}
	f.runStep("the CSV file distinguishes all values", func() {
		file := f.evaluate(`fetch("/v1/proposals/` + id + `/rows.csv", {headers: {"Pgland-Page": "1"}}).then((response) => response.text())`)
		assert.Contains(f.t, file, `"''=1+1",,"f"`)
		assert.Contains(f.t, file, `"'=1+1"`)
	})
}
