package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
)

func TestSeriesNeedsOneApprovalAndShowsWhatHasLanded(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.executeSQL(`INSERT INTO accounts SELECT id, 'holder', NULL, 5 FROM generate_series(4, 600) id`)
	series := f.rehearse(f.agent, client.Submission{Land: true, Source: `-- pgland:batch accounts
UPDATE accounts SET balance = balance - 5;
-- pgland:check no_negative_balance
SELECT id FROM pgland_new.accounts WHERE balance < 0;`})
	successor, err := f.agent.Submit(f.ctx, client.Submission{Source: refundSource, AfterID: series.ID})
	require.NoError(t, err)
	f.executeSQL(`UPDATE accounts SET balance = 0 WHERE id = 501`)

	f.openPage("/proposals/" + successor.ID)
	f.submitToken(f.reviewerToken.Secret)
	f.waitForText("waiting for proposal " + series.ID)
	f.openPage("/proposals/" + series.ID)
	f.waitForText("A series is not atomic.", "can be undone only part by part")
	f.clickAndConfirm("#pause")
	f.clickAndConfirm("#approve")
	f.waitForText("no part has landed")
	f.clickAndConfirm("#resume")
	f.waitForText("Refused: check failed.", "for id <= '500', are committed")
	f.saveScreenshot("series")
	require.Equal(t, 0, f.getBalance(500))
	require.Equal(t, 5, f.getBalance(502))
	f.clickElement("#parts")
	f.waitForText("Part 1 of series " + series.ID)
	f.openPage("/")
	f.waitForText("not atomic", "predecessor refused")
}
