package web_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/model"
)

// TestPageMisleadsNoReviewer is one scenario, so that its steps share a cluster.
func TestPageMisleadsNoReviewer(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.openPage("/")
	f.submitToken(f.reviewerToken.Secret)
	f.waitForText(reviewerEmail)

	f.readStatementsAfterData()
	f.readValuesAndSearch()
	f.rejectCancelledProposal()
	f.undoAfterALostAnswer()
	f.approveAfterAnotherSignIn()
}

func (f *reviewFixture) readStatementsAfterData() {
	source := "CREATE TEMP TABLE credits (id int);\nCOPY credits FROM STDIN;\n" + strings.Repeat("1\n", 25000) + "\\.\nDELETE FROM notes; -- the last statement\n"
	f.openPage("/proposals/" + f.rehearse(f.agent, client.Submission{Source: source}).ID)
	f.waitForText("the last statement", "lines of data")
	assert.Equal(f.t, "25004", f.evaluate(`document.querySelector(".source li:last-child").value`))
	assert.Equal(f.t, "true", f.evaluate(`document.querySelectorAll(".source li").length < 100`))
}

func (f *reviewFixture) readValuesAndSearch() {
	f.executeSQL(`UPDATE accounts SET holder = 'Li ' WHERE id = 3; CREATE TABLE secrets (id int); ALTER TABLE secrets ENABLE ROW LEVEL SECURITY;
		CREATE POLICY all_rows ON secrets USING (true); INSERT INTO secrets VALUES (1)`)
	id := f.rehearse(f.agent, client.Submission{Source: `-- pgland:title Trim a name
UPDATE accounts SET holder = trim(holder) WHERE id = 3; INSERT INTO ledger (account_id) VALUES (3); DELETE FROM secrets;
-- pgland:effect webhook
SELECT 'k' AS idempotency_key, '{"subject": "s", "body": "b", "amount": "100"}'::jsonb AS payload;`}).ID
	f.openPage("/proposals/" + id)
	f.waitForText("LiU+0020", `"amount": "100"`, "Your role cannot read all of public.secrets")
	f.submitFilter("/proposals/"+id+"/rows", "key", " Account_ID = '3' ")
	f.waitForText("public.ledger")
	f.submitFilter("/", "title", "Trim a name ")
	f.waitForText("Trim a name")
	f.submitFilter("/", "title", "no such title")
	f.waitForText("No proposal in this state matches the search.")
}

func (f *reviewFixture) rejectCancelledProposal() {
	id := f.rehearse(f.agent, client.Submission{Source: "DELETE FROM notes"}).ID
	f.openPage("/proposals/" + id)
	f.clickElement("#reject")
	f.setValue("#reason", "too wide")
	_, err := f.agent.Cancel(f.ctx, id)
	require.NoError(f.t, err)
	f.clickElement("#confirm")
	f.waitForText("The proposal was already refused for another reason: cancelled.")
}

func (f *reviewFixture) undoAfterALostAnswer() {
	id := f.rehearse(f.agent, client.Submission{Source: "UPDATE accounts SET balance = balance + 1 WHERE id = 1"}).ID
	f.land(id)
	f.openPage("/proposals/" + id)
	f.clickElement("#undo")
	f.evaluate(`(() => {
		const original = fetch;
		window.fetch = async (url, options) => {
			const response = await original(url, options);
			if (options.method !== "POST") return response;
			window.fetch = original;
			await new Promise((resolve) => { window.loseAnswer = resolve; });
			throw new Error("lost");
		};
	})()`)
	f.clickElement("#confirm")
	f.waitUntil("the request", `typeof window.loseAnswer`, func(value string) bool { return value == "function" })
	assert.Equal(f.t, "true", f.evaluate(`[...document.querySelectorAll("dialog button")].every((button) => button.disabled)`), "Back cannot take the request back")
	f.evaluate(`window.loseAnswer()`)
	f.waitForText("The action may have taken effect")
	f.clickElement("#confirm")
	f.waitForText("Undo " + id)
	page, err := f.agent.ListProposals(f.ctx, client.ListOptions{Title: "Undo " + id})
	require.NoError(f.t, err)
	assert.Len(f.t, page.Proposals, 1)
}

func (f *reviewFixture) approveAfterAnotherSignIn() {
	other, err := auth.CreateToken(f.ctx, f.admin, auth.TokenRequest{Principal: "linus@example.com", Kind: auth.KindPerson})
	require.NoError(f.t, err)
	id := f.rehearse(f.agent, client.Submission{Source: "DELETE FROM ledger"}).ID
	f.openPage("/proposals/" + id)
	f.clickElement("#approve")
	// Another tab shares the cookie. One script does both, because the page reloads at its next poll.
	f.evaluate(fmt.Sprintf(`(() => {
		const request = new XMLHttpRequest();
		request.open("POST", "/session", false);
		request.setRequestHeader("Pgland-Page", "1");
		request.setRequestHeader("Authorization", %q);
		request.send();
		document.querySelector("#confirm").click();
	})()`, "Bearer "+other.Secret))
	f.waitForText("linus@example.com · role")
	proposal, err := f.agent.GetProposal(f.ctx, id)
	require.NoError(f.t, err)
	assert.Equal(f.t, model.ApprovalPending, proposal.Approval.State)
}
