package landing_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// A customer's update interrupts the first try after its statements have changed the session's state.
func TestInterruptedTryLeavesNoSessionState(t *testing.T) {
	t.Parallel()
	const fetchLoop = `DO $$ DECLARE ids refcursor := 'ids'; next_id int; BEGIN
		LOOP FETCH ids INTO next_id; EXIT WHEN NOT FOUND; UPDATE accounts SET balance = balance + 1 WHERE id = next_id; END LOOP; END $$;`
	for name, source := range map[string]string{
		"currval": `INSERT INTO ledger (account_id, amount) VALUES (99, 1);
			UPDATE accounts SET balance = balance + (SELECT count(*) FROM ledger WHERE id = (SELECT currval('ledger_id_seq'))) WHERE id < 50;
			INSERT INTO ledger (account_id, amount) VALUES (99, 2);`,
		"cursor":             `DECLARE ids CURSOR FOR SELECT generate_series(1, 49); SELECT 1 FROM notes;` + fetchLoop,
		"cursor of DO block": `DO $$ DECLARE ids refcursor := 'ids'; BEGIN OPEN ids FOR SELECT generate_series(1, 49); END $$; SELECT 1 FROM notes;` + fetchLoop,
		"temporary sequence": `CREATE TEMP TABLE numbers (id serial); UPDATE accounts SET balance = balance + 1 WHERE id = 7;
			WITH added AS (INSERT INTO numbers SELECT FROM accounts WHERE balance > 100 RETURNING id) UPDATE accounts a SET balance = balance + added.id FROM added WHERE a.id = 6;`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, pauseSQL)
			f.lander.SetRetryPeriod(time.Minute)
			request := f.prepare(source+`SELECT pause()`, 0, 1, 2, 3)
			pauser := f.Connect(t)
			finished := f.startPausedAttempt(request, pauser)
			f.write(`UPDATE accounts SET status = 'viewed' WHERE id = 7`)
			require.NoError(t, pauser.Close(t.Context()))
			if err := <-finished; err != nil {
				require.ErrorAs(t, err, new(*landing.ContentionError))
				f.requireLanded(request)
			}
			assert.Equal(t, "{101,101}", f.queryText(`SELECT array_agg(balance) FROM accounts WHERE id IN (6, 7)`))
		})
	}
}

func TestViewSeesEarlierUpdateOfColumnThatItsTextDoesNotName(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ schema, condition string }{
		"function": {`CREATE FUNCTION is_blocked(account int) RETURNS bool LANGUAGE sql STABLE AS $$ SELECT status = 'blocked!' FROM accounts WHERE id = account $$;`, `is_blocked(account_id)`},
		"policy": {
			`ALTER TABLE accounts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY p ON accounts USING (status <> 'blocked!') WITH CHECK (true);`,
			`NOT EXISTS (SELECT FROM accounts WHERE id = account_id)`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.schema)
			request := f.prepare(`UPDATE accounts SET status = 'blocked!'; DELETE FROM ledger WHERE `+test.condition, 0, 1)
			request.Evidence.Rewrites[1].KeyedDuration = 2 * generousLimits.FenceTimeout
			f.requireLanded(request)
			assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM ledger`))
		})
	}
}

func TestCheckGroupsByLateralOutputWithOuterColumn(t *testing.T) {
	f := newFixture(t, `INSERT INTO ledger (account_id, amount) SELECT 1 + n % 100, n % 11 FROM generate_series(1, 20000) n; ANALYZE ledger;`)
	request := f.prepare(`UPDATE ledger SET amount = amount + 1 WHERE id = 5;
		-- pgland:check c
		SELECT total FROM accounts a, LATERAL (SELECT l.amount * a.balance AS total FROM ledger l WHERE l.account_id = a.id) entries
		GROUP BY total HAVING max(a.id) > 0 AND total < 0`, 1)
	f.beforeFence = func() { f.write(`UPDATE ledger SET amount = -1 WHERE id = 1`) }
	requireRefusal(t, f.landWithin(request, 10), model.ReasonCheckFailed)
}

func TestDeferredTriggerCallsFunctionWithSQLStandardBody(t *testing.T) {
	f := newFixture(t, `
		CREATE FUNCTION get_sum(account int) RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT sum(amount) FROM ledger WHERE account_id = account);
		CREATE FUNCTION check_sum() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ASSERT get_sum(NEW.account_id) = 0; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER check_sum AFTER INSERT ON ledger INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_sum();`)
	request := f.prepare(`INSERT INTO ledger (account_id, amount) VALUES (9, 5), (9, -5)`)
	require.True(t, request.Evidence.Footprint.IsTraced)
	f.requireLanded(request)
}

func TestTableWithoutChangeFeedHasNoView(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{
		"unpublished table":  `SET check_function_bodies = false; SET row_security = off; ALTER TABLE accounts DROP CONSTRAINT accounts_pkey CASCADE`,
		"unpublished update": `ALTER PUBLICATION pgland_keyed SET (publish = 'insert')`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			pgtest.Execute(t, f.Connect(t), command)
			request := f.prepare("INSERT INTO notes VALUES (1);\n-- pgland:check c\nSELECT id FROM accounts WHERE balance < 0", 1)
			f.beforeFence = func() { f.write(`UPDATE accounts SET balance = -1 WHERE id = 90`) }
			err := f.landWithin(request, 1)
			var refusal *model.Refusal
			if assert.Error(t, err) && !errors.As(err, &refusal) {
				requireContention(t, err, landing.ContentionConflict)
			}
		})
	}
}

func TestSkipLockedInAFunctionIsRefused(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION credit_accounts() RETURNS void LANGUAGE sql
		AS 'UPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT id FROM accounts FOR UPDATE SKIP LOCKED)';`)
	_, err := f.rehearse(`SELECT credit_accounts()`)
	assert.Contains(t, requireRefusal(t, err, model.ReasonSQLError).Message, "SKIP LOCKED")
}

// At the rehearsal, the order of the temporary table is that of its values.
func TestStatementSeesTheOrderOfATemporaryTable(t *testing.T) {
	t.Parallel()
	for name, firstIDs := range map[string]string{
		"window":    `SELECT id FROM (SELECT id, row_number() OVER () AS number FROM ranked) numbered WHERE number <= 2`,
		"aggregate": `SELECT unnest((array_agg(id))[:2]) FROM ranked`,
		"limit":     `SELECT id FROM ranked LIMIT 2`,
		"join":      `SELECT unnest((array_agg(id))[:2]) FROM ranked LEFT JOIN (SELECT min(id) AS id FROM accounts) first USING (id)`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			request := f.prepare(`CREATE TEMP TABLE ranked AS SELECT id FROM accounts ORDER BY balance DESC, id;
				INSERT INTO notes SELECT id, 'prize' FROM accounts WHERE id IN (`+firstIDs+`)`, 1)
			request.Evidence.Rewrites[1].KeyedDuration = 0
			f.write(`UPDATE accounts SET balance = 500 WHERE id = 50`)
			f.requireLanded(request)
			assert.Equal(t, "{1,50}", f.queryText(`SELECT array_agg(account_id ORDER BY account_id) FROM notes WHERE note = 'prize'`))
		})
	}
}
