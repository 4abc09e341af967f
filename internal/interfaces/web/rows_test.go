package web_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/model"
)

func (f *reviewFixture) land(id string) {
	f.t.Helper()
	f.openPage("/proposals/" + id)
	f.clickAndConfirm("#approve")
	landed, err := f.agent.Land(f.ctx, id, nil)
	require.NoError(f.t, err)
	require.Equal(f.t, model.StateLanded, landed.State)
}

// TestRowsUndoAndSearch is one scenario, because each step needs the history of the earlier ones.
func TestRowsUndoAndSearch(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.executeSQL(`INSERT INTO accounts SELECT id, '=holder ' || id, NULL, 0 FROM generate_series(10, 130) id`)
	bonus := f.rehearse(f.agent, client.Submission{Source: "-- pgland:title Pay the bonus\nUPDATE accounts SET balance = balance + 7 WHERE id >= 10;"})
	refund := f.rehearse(f.agent, client.Submission{Source: refundSource})

	f.readRows(bonus.ID)
	f.openPage("/proposals/" + refund.ID)
	f.waitForText("subject: Refund\n", "Sorry!")
	f.clickElement("#reject")
	f.clickElement("#confirm")
	f.waitForText("reason", "Enter a reason")
	f.setValue("#reason", hostileText)
	f.clickElement("#confirm")
	f.waitForText("Refused: rejected", "rejected by grace@example.com")
	f.requireNoInjection()

	f.cancelTooLate(bonus.ID)
	f.searchQueue()
	f.readAtPhoneWidth(refund.ID)
	f.undoAndForget(bonus.ID)
	f.readShadowLanding()
	f.readObjectChanges()
	f.pauseAndResume()
	f.endSession()
}

func (f *reviewFixture) readRows(id string) {
	// Signing in keeps the link's query.
	f.openPage("/proposals/" + id + "/rows?key=129")
	f.submitToken(f.reviewerToken.Secret)
	f.waitForText("=holder 129")
	assert.Equal(f.t, "2", f.evaluate(`document.querySelectorAll(".values tbody tr").length`))

	f.openPage("/proposals/" + id)
	f.clickElement("#all-rows")
	f.waitForText("=holder 109")
	f.clickElement(".page-links a")
	f.waitForText("=holder 130")
	f.saveScreenshot("rows")
	f.submitFilter("/proposals/"+id+"/rows", "key", "id=10")
	f.waitForText("=holder 10")
	assert.Equal(f.t, "2", f.evaluate(`document.querySelectorAll(".values tbody tr").length`))
	f.openPage("/proposals/" + id + "/rows")
	f.waitForText("=holder 109")
	assert.Contains(f.t, f.evaluate(`new Promise((resolve) => {
		URL.createObjectURL = (file) => resolve(file.text());
		document.querySelector("#download").click();
	})`), `"id=10","10","10","'=holder 10","'=holder 10",,,"0","7"`)
}

func (f *reviewFixture) cancelTooLate(id string) {
	f.openPage("/proposals/" + id)
	f.clickAndConfirm("#approve")
	f.waitForText("Ready to land")
	f.clickElement("#cancel")
	_, err := f.agent.Land(f.ctx, id, nil)
	require.NoError(f.t, err)
	f.clickElement("#confirm")
	f.waitForText("The proposal has already landed.")
}

func (f *reviewFixture) searchQueue() {
	const titles = `[...document.querySelectorAll("td.title a")].map((link) => link.textContent.slice(0, 6))`
	f.openPage("/")
	f.waitForText("Pay the bonus")
	assert.Equal(f.t, "Pay th,Refund", f.evaluate(titles), "the newest verdict is first")

	f.evaluate(`document.querySelector("td.title a").focus()`)
	f.rehearse(f.agent, client.Submission{Source: hostileSource})
	f.requireNoInjection()
	assert.Equal(f.t, "Pay the bonus", f.evaluate(`document.activeElement.textContent`), "an update keeps the focus")

	for _, test := range []struct{ field, value, expectedTitles string }{
		{"table", "ledger", "Refund"}, {"title", "BONUS", "Pay th"}, {"state", "refused", "Refund"}, {"submitter", reviewerEmail, ""},
		{"submitter", "refund-agent", hostileText[:6] + ",Pay th,Refund"},
	} {
		f.submitFilter("/", test.field, test.value)
		f.waitForText("Verdicts")
		assert.Equal(f.t, test.expectedTitles, f.evaluate(titles), test)
	}
}

// submitFilter fills one field of the form at path, and waits for the page with its result.
func (f *reviewFixture) submitFilter(path, field, value string) {
	f.openPage(path)
	f.setValue(`[name="`+field+`"]`, value)
	f.useElement("#search", `window.isPreviousDocument = true; node.click()`)
	f.waitUntil("a new document with the form", `String(!window.isPreviousDocument && Boolean(document.querySelector("#search")))`,
		func(value string) bool { return value == "true" })
}

// readAtPhoneWidth requires that only tables of row values scroll, and that nothing is cut off.
func (f *reviewFixture) readAtPhoneWidth(id string) {
	f.runActions(chromedp.EmulateViewport(375, 720))
	for path, text := range map[string]string{"/": "Pay the bonus", "/audit": "submitted", "/fences": "Pay the bonus", "/proposals/" + id: "Sorry!", "/proposals/" + id + "/rows": "fee-01"} {
		f.openPage(path)
		f.waitForText(text)
		assert.Equal(f.t, "false", f.evaluate(`[...document.querySelectorAll("html, .card, .scroll:not(:has(.values))")].some((node) => node.scrollWidth > node.clientWidth)`), path)
	}
	f.saveScreenshot("phone")
	f.runActions(chromedp.EmulateViewport(1280, 720))
}

func (f *reviewFixture) undoAndForget(id string) {
	require.Equal(f.t, 7, f.getBalance(130))
	f.openPage("/proposals/" + id)
	f.clickElement("#undo")
	f.clickElement("#confirm")
	f.waitForText("Undo "+id+": Pay the bonus", "121 updated", "You cannot approve it, because you submitted it.")

	file, err := f.agent.GetUndo(f.ctx, id)
	require.NoError(f.t, err)
	undoID := f.rehearse(f.agent, client.Submission{Source: file.Source}).ID
	f.land(undoID)
	require.Zero(f.t, f.getBalance(130))

	f.openPage("/proposals/" + id)
	f.waitForText("Undone by", undoID)
	assert.Equal(f.t, "false", f.evaluate(`Boolean(document.querySelector("#undo"))`))
	f.clickElement("#forget")
	f.clickElement("#confirm")
	f.waitForText("The rows have expired or were forgotten.", "The file was removed", "Forgotten")
	assert.NotContains(f.t, f.evaluate(`document.body.innerText`), "holder")
}

func (f *reviewFixture) readShadowLanding() {
	source := "-- pgland:title Recompute" + failpoint.ShadowTitleSuffix + "\nUPDATE accounts SET balance = balance + 1;"
	f.land(f.rehearse(f.agent, client.Submission{Source: source}).ID)
	f.waitForText("Landed, and confirmed", "shadow", "18251")
	assert.NotContains(f.t, f.evaluate(`document.body.innerText`), "can read all of the table")
}

func (f *reviewFixture) readObjectChanges() {
	source := "CREATE TABLE saved_accounts AS SELECT * FROM accounts WHERE id < 3; SELECT setval('ledger_id_seq', 9007199254740992);"
	f.openPage("/proposals/" + f.rehearse(f.agent, client.Submission{Source: source}).ID)
	f.waitForText("public.saved_accounts", "new table", "2 rows", "next value 9007199254740993", "It also changes 2 other objects")
}

func (f *reviewFixture) pauseAndResume() {
	waiting := f.rehearse(f.agent, client.Submission{Source: refundSource, Land: true})
	f.executeSQL(`UPDATE pgland.proposals SET strategy = 'shadow' WHERE id = '` + waiting.ID + `'`)
	f.openPage("/proposals/" + waiting.ID)
	f.waitForText("No undo will be possible")
	f.clickAndConfirm("#pause")
	f.clickAndConfirm("#resume")
	f.waitForText("Paused", "Resumed")
	f.openPage("/audit")
	f.waitForText("paused", "resumed")
}

func (f *reviewFixture) endSession() {
	require.NoError(f.t, f.cluster.Servers[0].Kill(f.ctx))
	f.clickElement("#sign-out")
	f.waitForText("You are still signed in")
	require.NoError(f.t, f.cluster.Servers[0].Restart(f.ctx))
	_, err := auth.RevokeToken(f.ctx, f.admin, f.reviewerToken.ID)
	require.NoError(f.t, err)
	f.waitForText("Your session has ended")
}
