package web_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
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

func TestPageShowsWhatAMigrationWritesAndWhereItStopped(t *testing.T) {
	f := newOperatorFixture(t)
	f.executeSQL(`ALTER TABLE accounts OWNER TO app; INSERT INTO accounts SELECT id, 'holder ' || id, NULL, 5 FROM generate_series(4, 30) id`)
	f.runStep("the rows of two data changes", func() {
		migration := f.rehearse(f.agent, client.Submission{Source: `-- pgland:migration
UPDATE accounts SET balance = 7 WHERE id < 20;
ALTER TABLE accounts ADD note text;
DELETE FROM accounts WHERE id > 27;`})
		f.openPage("/proposals/" + migration.ID)
		f.waitForText("3 deleted", "Strategy\nmigration")
		f.waitForAbsence("other object")
		f.clickElement("#all-rows")
		f.waitForText("holder 28", "holder 30", "holder 19", "no such column")
	})
	f.runStep("a part that fails in the rehearsal", func() {
		migration := f.rehearse(f.agent, client.Submission{Source: `-- pgland:migration
ALTER TABLE accounts ADD code text;
UPDATE accounts SET code = 'a';
CREATE UNIQUE INDEX ON accounts (code);`})
		f.openPage("/proposals/" + migration.ID)
		f.waitForText("the rehearsal stopped at part 3", "3\trefused in the rehearsal\t4")
	})
	stopped := f.rehearse(f.agent, client.Submission{Land: true, Source: `-- pgland:migration
ALTER TABLE accounts ADD nickname text;
UPDATE accounts SET balance = balance - 5 WHERE id = 1;
ALTER TABLE accounts ADD title text;
-- pgland:check no_negative_balance
SELECT id FROM pgland_new.accounts WHERE balance < 0;
-- pgland:effect webhook
SELECT 'debit' AS idempotency_key, '{}'::jsonb AS payload;`})
	f.executeSQL(`UPDATE accounts SET balance = 0 WHERE id = 1`)
	f.approveProposal(stopped)
	f.runStep("the effects of a refused part", func() {
		f.openPage("/proposals/" + stopped.ID)
		f.waitForText("Refused: check failed.", "not sent", "0 released")
	})
	f.runStep("the refused part and the landed counts", func() {
		f.openPage("/proposals/" + stopped.ID)
		f.waitForText("1\tlanded", "2\trefused", "3\tnot landed", "Committed so far: 1 part")
	})
	f.runStep("the headings at phone width", func() {
		f.runActions(chromedp.EmulateViewport(375, 720))
		f.waitForText("Part\tState\tLine\tStep")
	})
	f.runStep("the legend of the fences", func() {
		f.openPage("/fences")
		f.waitUntil("schema in the legend", `document.querySelector(".legend").innerText`, func(text string) bool { return strings.Contains(text, "schema") })
	})
}
