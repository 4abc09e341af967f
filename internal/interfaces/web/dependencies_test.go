package web_test

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
)

func TestPageNamesThePredecessorAndTheSuccessors(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	first := f.rehearse(f.agent, client.Submission{Source: "-- pgland:title Credit Müller\nUPDATE accounts SET balance = balance + 1 WHERE id = 1;"})
	second := f.rehearse(f.agent, client.Submission{Source: refundSource, AfterID: first.ID, Land: true})
	const delay = `It lands only after "Credit Müller" has landed.`

	f.openPage("/proposals/" + second.ID)
	f.submitToken(f.reviewerToken.Secret)
	f.waitForText(delay, "It depends on Credit Müller needs approval")
	f.clickElement("#approve")
	require.Contains(t, f.evaluate(`document.querySelector("dialog").innerText`), delay)
	f.clickElement("#confirm")
	f.waitForText("Waiting. Nothing is written yet.")

	f.openPage("/proposals/" + first.ID)
	f.waitForText("Waiting for this proposal: " + second.ID)
	f.clickElement("#cancel")
	f.waitForText("This also refuses 1 proposal that must land after it.")

	for _, query := range []string{"title=" + first.ID, "title=" + url.QueryEscape("MÜLLER"), "table=Accounts"} {
		f.openPage("/?" + query)
		f.waitForText("Credit Müller")
	}
	f.openPage("/proposals/" + first.ID + "/rows?key=account_id%3D1")
	f.waitForText(`no written table has a column "account_id"`, "balance")
}

func TestPageShowsAPausedSeriesAndALapsedApproval(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	series := f.rehearse(f.agent, client.Submission{Land: true, Source: "-- pgland:batch accounts\nUPDATE accounts SET balance = balance + 1;"})
	f.openPage("/proposals/" + series.ID)
	f.submitToken(f.reviewerToken.Secret)
	f.clickAndConfirm("#pause")
	f.clickAndConfirm("#approve")
	f.waitForText("Paused by "+f.reviewerToken.Principal, "0 of 3 rehearsed writes")
	f.openPage("/")
	f.waitForText(series.ID, "paused")
	f.openPage("/?series=" + series.ID)
	f.waitForText("Parts of series " + series.ID)
	f.setValue("select", "landed")
	f.clickElement("#search")
	f.waitUntil("the search keeps the series", "location.search", func(search string) bool { return search == "?state=landed&series="+series.ID })

	refund := f.rehearse(f.agent, client.Submission{Source: refundSource})
	f.openPage("/proposals/" + refund.ID)
	f.clickAndConfirm("#approve")
	f.waitForText("Ready to land.")
	f.executeSQL(`UPDATE pgland.tokens SET scopes = array_remove(scopes, 'approve')`)
	f.waitForText("The approval by " + f.reviewerToken.Principal + " no longer counts")
}
