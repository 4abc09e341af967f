package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
)

func TestPageShowsTheDiffOfARevisionAndItsDuplicates(t *testing.T) {
	t.Parallel()
	const (
		firstSource  = "UPDATE accounts SET balance = balance + 1 WHERE id = 1;"
		secondSource = "UPDATE accounts SET balance = balance + 2 WHERE id = 1; /* <b>more</b> */"
		ticketURL    = "https://tracker.example.com/12"
	)
	f := newReviewFixture(t)
	first := f.rehearse(f.agent, client.Submission{Source: firstSource, ChangeKey: "credit"})
	duplicate := f.rehearse(f.agent, client.Submission{Source: secondSource})
	require.Empty(t, duplicate.Duplicates)
	second := f.rehearse(f.agent, client.Submission{Source: secondSource, ChangeKey: "credit", TicketURL: ticketURL})

	f.openPage("/proposals/" + second.ID)
	f.submitToken(f.reviewerToken.Secret)
	f.waitForText("credit, revision 2", "-"+firstSource, "+"+secondSource, duplicate.ID+" is open.")
	require.Equal(t, ticketURL, f.evaluate(`document.querySelector("#ticket").href`))
	f.saveScreenshot("revision")
	f.openPage("/proposals/" + first.ID)
	f.waitForText("Refused: superseded.", "Replaced by", second.ID)
}
