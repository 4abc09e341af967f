package test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestReportListsTheWrittenColumnFirstWithItsDirective(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createWallets()
	const source = "UPDATE wallets SET points = 1, status = 'paid' WHERE id = 1; DELETE FROM accounts WHERE id = 10; UPDATE accounts SET balance = balance + 1"
	ctx, stopCustomer := context.WithCancel(h.ctx)
	var customer sync.WaitGroup
	defer customer.Wait()
	defer stopCustomer()
	customer.Go(func() {
		for ctx.Err() == nil {
			_, _ = h.database.Exec(h.ctx, `UPDATE wallets SET status = md5(status) WHERE id = 1`)
		}
	})
	var rehearsed *model.Proposal
	h.waitUntil("the servers have measured the table's write rate", func() bool {
		rehearsed = h.rehearseAfter("", source)
		return rehearsed.Rehearsal.OverwriteRisks[0].HasChanged
	})
	stopCustomer()
	customer.Wait()
	var directives []string
	for _, risk := range rehearsed.Rehearsal.OverwriteRisks {
		directives = append(directives, risk.Directive)
	}
	require.Equal(t, []string{
		"-- pgland:overwrite public.wallets.status", "-- pgland:overwrite public.wallets.points", "-- pgland:overwrite public.accounts.*",
	}, directives)
	require.Contains(t, h.landWithReason(rehearsed.ID, model.ReasonOverwrite).Verdict.Refusal.Hint, directives[0])

	allowed := h.rehearseAfter("", directives[0]+"\n"+source)
	h.execute(`UPDATE wallets SET status = 'frozen' WHERE id = 1`)
	h.landWithReason(allowed.ID, "")
}

// The rehearsal cannot list these tables, or no key identifies their rows, so only the change feed shows that nobody has deleted a row.
func TestUnlistedInsertLandsUnlessARowWasRemoved(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.waitForSQL("SELECT is_feed_streaming FROM pgland.leader")
	h.execute(`CREATE TABLE holders (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), is_active boolean DEFAULT true);
		CREATE TABLE rollups (id serial PRIMARY KEY, holder_id uuid);
		CREATE TABLE holder_totals (holder_id uuid PRIMARY KEY, amount int);
		CREATE TABLE jobs (id serial PRIMARY KEY, payload jsonb);
		ALTER TABLE holder_totals ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY is_visible ON holder_totals USING (true);
		INSERT INTO holders SELECT gen_random_uuid() FROM generate_series(1, 30);
		INSERT INTO rollups (holder_id) SELECT id FROM holders;
		CREATE TABLE badges (id serial PRIMARY KEY, holder_id uuid, rank int); CREATE INDEX ON badges (holder_id);
		INSERT INTO badges (holder_id) SELECT gen_random_uuid() FROM generate_series(1, 12000); ANALYZE badges;
		INSERT INTO jobs (payload) SELECT jsonb_build_object('holder', id) FROM generate_series(1, 12000) id`)
	for _, test := range []struct{ source, harmlessSQL, removalSQL string }{
		{
			`INSERT INTO holder_totals SELECT id, 0 FROM holders ON CONFLICT DO NOTHING`,
			`UPDATE holder_totals SET amount = 1`, `DELETE FROM holder_totals WHERE holder_id = (SELECT id FROM holders LIMIT 1)`,
		},
		{
			`INSERT INTO jobs (payload) SELECT jsonb_build_object('holder', id) FROM holders WHERE id::text NOT IN (SELECT payload ->> 'holder' FROM jobs)`,
			`INSERT INTO jobs (payload) VALUES ('{"holder": 0}')`, `UPDATE jobs SET payload = '{"holder": 0}' WHERE id = (SELECT min(id) FROM jobs WHERE id > 12000)`,
		},
		{
			`DO $$ DECLARE holder uuid; BEGIN FOR holder IN SELECT id FROM holders LOOP
			  EXECUTE btrim('INSERT INTO badges (holder_id) SELECT $1 WHERE NOT EXISTS (SELECT FROM badges WHERE holder_id = $1)') USING holder; END LOOP; END $$`,
			`UPDATE badges SET rank = 1 WHERE id = 1`, `INSERT INTO holders SELECT holder_id FROM badges WHERE id = 2; DELETE FROM badges WHERE id = 2`,
		},
		{
			`DELETE FROM rollups WHERE holder_id IN (SELECT id FROM holders WHERE is_active); INSERT INTO rollups (holder_id) SELECT id FROM holders WHERE is_active`,
			`UPDATE holders SET is_active = false WHERE id = (SELECT holder_id FROM rollups ORDER BY id DESC LIMIT 1)`, `DELETE FROM rollups WHERE id = (SELECT max(id) FROM rollups)`,
		},
	} {
		source := "-- pgland:drift max 1000\n" + test.source
		for customerSQL, reason := range map[string]model.Reason{test.harmlessSQL: "", test.removalSQL: model.ReasonOverwrite} {
			h.landWithReason(h.rehearseAfter("", source).ID, "")
			h.execute(`INSERT INTO holders DEFAULT VALUES`)
			rehearsed := h.rehearseAfter("", source)
			h.execute(`INSERT INTO holders DEFAULT VALUES; ` + customerSQL)
			h.landWithReason(rehearsed.ID, reason)
		}
	}
}

// No list has the rows of an inheritance child, of a joined table, or of a large table that the file does not read.
func TestInsertIsRefusedAfterARemovalOutsideItsList(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.waitForSQL("SELECT is_feed_streaming FROM pgland.leader")
	h.execute(`CREATE TABLE signups (id int PRIMARY KEY);
		CREATE TABLE coupons (id serial PRIMARY KEY, user_id int); CREATE TABLE old_coupons (PRIMARY KEY (id)) INHERITS (coupons);
		CREATE TABLE purchases (id serial PRIMARY KEY, user_id int); CREATE TABLE gifts (purchase_id int PRIMARY KEY);
		CREATE TABLE subscribers (id int PRIMARY KEY, visit_count int); INSERT INTO subscribers SELECT 2 * id FROM generate_series(1, 30000) id;
		INSERT INTO old_coupons (user_id) VALUES (4); INSERT INTO purchases (user_id) VALUES (4); INSERT INTO gifts VALUES (1)`)
	for _, test := range []struct{ source, harmlessSQL, removalSQL string }{
		{
			`INSERT INTO coupons (user_id) SELECT id FROM signups s WHERE NOT EXISTS (SELECT FROM coupons WHERE user_id = s.id)`,
			`INSERT INTO old_coupons (user_id) VALUES (0)`, `DELETE FROM old_coupons WHERE user_id = 4`,
		},
		{
			`INSERT INTO purchases (user_id) SELECT id FROM signups s WHERE NOT EXISTS (SELECT FROM purchases p JOIN gifts ON purchase_id = p.id WHERE user_id + 0 = s.id)`,
			`INSERT INTO gifts VALUES (0)`, `DELETE FROM gifts WHERE purchase_id = 1`,
		},
		{`INSERT INTO subscribers SELECT id FROM signups`, `UPDATE subscribers SET visit_count = 1 WHERE id = 4`, `DELETE FROM subscribers WHERE id = 4`},
	} {
		source := "-- pgland:drift max 1000\n" + test.source
		h.execute(`DELETE FROM signups; INSERT INTO signups VALUES (1)`)
		rehearsed := h.rehearseAfter("", source)
		h.execute(`INSERT INTO signups VALUES (3); ` + test.harmlessSQL)
		h.landWithReason(rehearsed.ID, "")

		h.execute(`DELETE FROM signups; INSERT INTO signups VALUES (5)`)
		rehearsed = h.rehearseAfter("", source)
		h.execute(`INSERT INTO signups VALUES (4); ` + test.removalSQL)
		h.landWithReason(rehearsed.ID, model.ReasonOverwrite)
	}
}
