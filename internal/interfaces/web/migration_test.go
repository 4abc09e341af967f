package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
)

func TestMigrationNeedsOneApprovalAndShowsItsParts(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.executeSQL(`ALTER TABLE accounts OWNER TO app`)
	migration := f.rehearse(f.agent, client.Submission{Land: true, Source: `-- pgland:migration
ALTER TABLE accounts ADD note text DEFAULT '<b>new</b>';
UPDATE accounts SET balance = 7 WHERE id = 1;
ALTER TABLE accounts ADD CONSTRAINT covered CHECK (balance >= 0);`})
	f.executeSQL(`UPDATE accounts SET balance = -1 WHERE id = 2`)

	f.openPage("/proposals/" + migration.ID)
	f.submitToken(f.reviewerToken.Secret)
	f.waitForText("A migration is not atomic.", "with 2 schema steps", "0 of 3 landed", "VALIDATE CONSTRAINT", "'<b>new</b>'", "schema change")
	f.clickAndConfirm("#approve")
	f.waitForText("Refused: sql error.", "2 parts committed", "2 of 3 landed", "line 4")
	f.saveScreenshot("migration")
	require.Equal(t, 7, f.getBalance(1))
	f.clickElement("#parts")
	f.waitForText("add column accounts.note")
}
