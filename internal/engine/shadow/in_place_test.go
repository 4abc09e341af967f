package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const fewCreditsChange = `-- pgland:drift 100%
	WITH credited AS (UPDATE accounts SET points = points + 1 RETURNING id, balance)
	INSERT INTO ledger (account_id, amount, kind, day) SELECT id, balance, 'credit', 1 + id % 2 FROM credited WHERE id <= 4 AND balance > 0`

func TestTableThatReceivesFewRowsIsNotCopied(t *testing.T) {
	f := newFixture(t, "")
	f.declareNoIncrementalReaders() // Otherwise the swap waits for the reader of the ledger.
	const describeLedgerSQL = `SELECT array_agg((pg_relation_filenode(tgrelid), tgname, tgenabled) ORDER BY oid) FROM pg_trigger WHERE starts_with(tgrelid::regclass::text, 'ledger')`
	expected := f.queryText(describeLedgerSQL)
	current := f.stage(f.submit(fewCreditsChange))
	// These writes follow the insert of the rows that they make wrong.
	f.commitDuringLockWait(`UPDATE accounts SET balance = 7 WHERE id = 1; UPDATE accounts SET balance = 0 WHERE id = 2`)
	older := pgtest.Connect(t, f.AppURL)
	f.beforeSwap = func() { pgtest.Execute(t, older, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM ledger`) }
	f.requireLanded(current)

	assert.Equal(t, "1:7 3:100 4:100", f.queryText(`SELECT string_agg(account_id || ':' || amount, ' ' ORDER BY account_id) FROM ledger WHERE kind = 'credit'`))
	assert.Equal(t, expected, f.queryText(describeLedgerSQL))
	_, err := older.Exec(t.Context(), `SELECT sum(points) FROM accounts`)
	assert.Equal(t, "40001", sqlstate.GetCode(err), "a reader of the ledger without the landing")
}

// The checker must not count such a delete as drift.
func TestOutdatedInsertIsWithdrawnInTheLandingsTransaction(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(fewCreditsChange))
	f.beforeSwap = func() { f.write(`UPDATE accounts SET balance = 7 WHERE id <= 3`) }
	result := f.requireLanded(current)

	assert.Equal(t, "public.accounts 0 5000 0\npublic.ledger 4 0 0\n", formatCounts(result))
	assert.Equal(t, "5004 500121", f.queryText(`SELECT count(*) || ' ' || sum(amount) FROM ledger`))
	// A session reports its counters when it ends.
	f.Exec(t, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE starts_with(usename, 'pgland_run_') AND datname = current_database()`)
	f.waitUntil(`SELECT sum(n_tup_del) = 3 FROM pg_stat_user_tables WHERE starts_with(relname, 'ledger')`)
}

// The deletion has passed its own check, and commits only after the landing's first attempt.
func TestRowInsertedInPlaceLocksItsParent(t *testing.T) {
	f := startScenario(t, scenario{schema: familySQL + itemsSQL})
	current := f.stage(f.submit(incrementSQL + `INSERT INTO children VALUES (-1, 2999)`))
	customer := pgtest.Connect(t, f.AppURL)
	committed := make(chan error)
	f.beforeSwap = func() {
		pgtest.Execute(t, customer, `BEGIN; DELETE FROM parents WHERE id = 2999`)
		go func() {
			f.waitUntil(`EXISTS (TABLE pgland.verdicts) OR EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'transactionid')`)
			_, err := customer.Exec(t.Context(), `COMMIT`)
			committed <- err
		}()
	}
	_, err := f.finish(current)
	assert.NoError(t, <-committed)
	assert.ErrorContains(t, err, "whose row in public.parents does not exist")
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM children WHERE id = -1`))
}

func TestOverwriteRulePassesUnchangedRowThatBeginsToMatch(t *testing.T) {
	f := newFixture(t, `CREATE TABLE cutoff (last_id int PRIMARY KEY); INSERT INTO cutoff VALUES (4000);`)
	request := f.submit(`UPDATE accounts SET status = 'expired' WHERE id <= (SELECT last_id FROM cutoff)`)
	request.OldestRunningXID = f.queryText(`SELECT pg_current_xact_id()`)
	f.write(`UPDATE cutoff SET last_id = last_id + 1`)
	f.requireLanded(f.newLanding(request))
}

func TestReplacedRowFollowsTheOverwriteRule(t *testing.T) {
	f := startScenario(t, scenario{schema: familySQL + totalsSQL})
	current := f.stage(f.submit(compositions["rebuilt rollup"][1]))
	f.beforeSwap = func() { f.write(`UPDATE totals SET note = 'reviewed' WHERE parent_id = 7`) }
	_, err := f.finish(current)
	var refusal *model.Refusal
	if assert.ErrorAs(t, err, &refusal) {
		assert.Contains(t, refusal.Message, "public.totals whose column note has changed since the rehearsal")
	}
}

func TestPublishedTableGetsNoRowThatIsWithdrawn(t *testing.T) {
	t.Parallel()
	const schema = itemsSQL + `CREATE TABLE entries (item_id int, value int); CREATE PUBLICATION warehouse FOR TABLE entries WITH (publish = 'insert');`
	for name, lastID := range map[string]string{"inside the fence": "5", "before the fence": "600"} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: schema})
			current := f.stage(f.submit(incrementSQL + `INSERT INTO entries SELECT id, value FROM items WHERE id <= ` + lastID))
			f.beforeSwap = func() { f.write(`UPDATE items SET value = 70 WHERE id = 1`) }
			f.requireLanded(current)

			assert.Equal(t, "71", f.queryText(`SELECT value FROM entries WHERE item_id = 1`))
			f.Exec(t, `CREATE EXTENSION pageinspect`)
			assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM generate_series(0, pg_relation_size('entries') / 8192 - 1) page,
				heap_page_items(get_raw_page('entries', page)) WHERE t_xmax <> '0' AND pg_xact_status(t_xmax::text::xid8) = 'committed'`), "deleted rows")
		})
	}
}

func TestPublishedRowsThatKeepChangingAreDeclined(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE entries (item_id int, value int); CREATE PUBLICATION warehouse FOR TABLE entries;`})
	current := f.stage(f.submit(incrementSQL + `INSERT INTO entries SELECT id, value FROM items WHERE id <= 600`))
	f.writeBeforeEachSwap(`UPDATE items SET value = value + 1 WHERE id = 1`)
	_, err := f.finish(current)
	var refusal *model.Refusal
	require.ErrorAs(t, err, &refusal)
	assert.Equal(t, model.ReasonUnsupported, refusal.Reason)
	assert.Contains(t, refusal.Message, "published table public.entries")
}

func TestOutdatedInsertIsWithdrawnFromAnAppendOnlyTable(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE entries (item_id int, value int); REVOKE UPDATE, DELETE ON entries FROM app;`})
	current := f.stage(f.submit(incrementSQL + `INSERT INTO entries SELECT id, value FROM items WHERE id <= 2`))
	f.beforeSwap = func() { f.write(`UPDATE items SET value = 70 WHERE id = 1`) }
	defer current.Close(t.Context())
	_, err := current.Attempt(t.Context())
	require.NoError(t, err)
	assert.Equal(t, "{71,3}", f.queryText(`SELECT array_agg(value ORDER BY item_id) FROM entries`))
}

func TestUnchangedRowOfAPublishedTableKeepsItsIdentifierBesideAnAuditTrigger(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE entries (id bigserial PRIMARY KEY, item_id int); CREATE PUBLICATION warehouse FOR TABLE entries;
		CREATE TABLE history (id bigserial PRIMARY KEY, value int); SELECT setval('history_id_seq', 1000000);
		CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO history (value) VALUES (NEW.value); RETURN NULL; END$$;
		CREATE TRIGGER audit AFTER UPDATE ON items FOR EACH ROW EXECUTE FUNCTION audit();`})
	current := f.stage(f.submit(incrementSQL + `INSERT INTO entries (item_id) SELECT id FROM items WHERE id <= 600`))
	f.writeBeforeEachSwap(`UPDATE items SET value = value + 1 WHERE id = 1`)
	f.requireLanded(current)
	assert.Equal(t, "600", f.queryText(`SELECT count(DISTINCT item_id) FROM entries`))
}

func (f *fixture) writeBeforeEachSwap(sql string) {
	f.beforeSwap = func() {
		f.write(sql)
		f.writeBeforeEachSwap(sql)
	}
}
