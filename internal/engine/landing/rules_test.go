package landing_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/model"
)

const refundSource = `
INSERT INTO ledger (account_id, amount, day) SELECT account_id, -amount, day FROM ledger WHERE account_id = 1;
UPDATE accounts SET balance = balance - 30 WHERE id = 1;
-- pgland:check no_negative_balance
SELECT id, balance FROM pgland_new.accounts WHERE balance < 0;
-- pgland:effect webhook
SELECT 'refund-' || id AS idempotency_key, jsonb_build_object('amount', amount) AS payload FROM pgland_new.ledger;`

func TestLandingReexecutesOnCurrentRows(t *testing.T) {
	t.Parallel()
	for name, slowIndexes := range map[string][]int{"direct": nil, "early statement": {0}, "early effect": {0, 3}, "all early": {0, 1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			request := f.prepare(refundSource, slowIndexes...)
			f.write(`UPDATE accounts SET balance = balance + 5 WHERE id = 1`)
			landed := f.requireLanded(request)

			assert.Equal(t, slowIndexes == nil, landed.Strategy == model.StrategyDirect)
			assert.Equal(t, "75", f.queryText(`SELECT balance FROM accounts WHERE id = 1`))
			assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM ledger l FULL JOIN decrypted_effects e ON e.idempotency_key = 'refund-' || l.id
				WHERE coalesce(l.amount, -1) < 0 AND (e.payload ->> 'amount')::int IS DISTINCT FROM l.amount`))
			result := landed.Verdict.Result
			require.Len(t, result.Tables, 2)
			assert.Equal(t, "105", *result.Tables[0].Samples[0].Before["balance"])
			assert.Equal(t, model.TableResult{Table: "public.ledger", Inserted: 2, Columns: result.Tables[1].Columns, ColumnNumbers: []int{1, 2, 3, 4}, Samples: result.Tables[1].Samples}, result.Tables[1])
			assert.EqualValues(t, 2, result.Effects[0].Count)
			assert.Equal(t, f.queryText(`SELECT xmin FROM pgland.executions`), f.queryText(`SELECT transaction_id FROM pgland.verdicts`))
		})
	}
}

func TestCheckThatFailsOnlyAtLandingRefuses(t *testing.T) {
	f := newFixture(t, "")
	request := f.prepare(refundSource)
	f.write(`UPDATE accounts SET balance = 1 WHERE id = 1`)
	assert.Equal(t, 5, f.requireRefused(request, model.ReasonCheckFailed).Line)
}

func TestOverwriteRule(t *testing.T) {
	t.Parallel()
	const changeBalance = `UPDATE accounts SET balance = balance + 1 WHERE id = 4`
	for name, test := range map[string]struct {
		source, customerWrite string
		isRefused             bool
	}{
		"changed column":       {`UPDATE accounts SET balance = 105 WHERE id = 4`, changeBalance, true},
		"other column":         {`UPDATE accounts SET status = 'closed' WHERE id = 4`, changeBalance, false},
		"other row":            {`UPDATE accounts SET balance = 105 WHERE id = 5; UPDATE accounts SET balance = balance + 1 WHERE id = 4`, changeBalance, false},
		"read of another row":  {`UPDATE accounts SET balance = balance + 1 WHERE id = 5; UPDATE accounts SET balance = 105 WHERE id = 4`, changeBalance, true},
		"read in the WHERE":    {`UPDATE accounts SET balance = 105 WHERE id = 4 AND balance > 0`, changeBalance, true},
		"allowed":              {"-- pgland:overwrite accounts.balance\nUPDATE accounts SET balance = 105 WHERE id = 4", changeBalance, false},
		"keyless":              {`UPDATE notes SET note = 'mine' WHERE account_id = 1`, `UPDATE notes SET note = NULL WHERE account_id = 1`, true},
		"keyless, another row": {`UPDATE notes SET note = 'mine' WHERE account_id = 1`, `UPDATE notes SET note = NULL WHERE account_id = 2`, false},
		"reordered partition":  {`UPDATE ledger SET amount = 0 WHERE account_id = 1`, `UPDATE ledger SET amount = 21 WHERE day = 2`, true},
	} {
		for strategy, slowIndexes := range map[string][]int{"direct": nil, "optimistic": {0}} {
			t.Run(name+"/"+strategy, func(t *testing.T) {
				f := newFixture(t, "")
				request := f.prepare(test.source, slowIndexes...)
				f.write(test.customerWrite)
				if test.isRefused {
					f.requireRefused(request, model.ReasonOverwrite)
				} else {
					f.requireLanded(request)
				}
			})
		}
	}
}

func TestDriftLimit(t *testing.T) {
	const source = `UPDATE accounts SET balance = balance + 1 WHERE id <= 20 AND status = 'open'`
	f := newFixture(t, "")
	within, outside, widened := f.prepare(source), f.prepare(source), f.prepare("-- pgland:drift 25%\n"+source)
	f.write(`UPDATE accounts SET status = 'closed' WHERE id <= 2`)
	f.requireLanded(within)
	f.write(`UPDATE accounts SET status = 'closed' WHERE id = 3`)
	assert.Contains(t, f.requireRefused(outside, model.ReasonDrift).Message, "20 in the rehearsal and 17 now")
	f.requireLanded(widened)
}

func TestReusedIdempotencyKey(t *testing.T) {
	t.Parallel()
	for name, slowIndexes := range map[string][]int{"direct": nil, "optimistic": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			prepare := func(payload string) (source string) {
				return "INSERT INTO notes VALUES (1, 'x');\n-- pgland:effect webhook\nSELECT 'key' AS idempotency_key, '" + payload + "' AS payload FROM generate_series(1, 2)"
			}
			first := f.requireLanded(f.prepare(prepare(`{"a": 1}`), slowIndexes...)).Verdict.Result.Effects[0]
			second := f.requireLanded(f.prepare(prepare(`{"a":1}`), slowIndexes...)).Verdict.Result.Effects[0]
			assert.Equal(t, [4]int64{1, 0, 1, 1}, [4]int64{first.Count, first.ReusedCount, second.Count, second.ReusedCount})
			assert.Equal(t, []string{"key"}, f.requireRefused(f.prepare(prepare(`{"a": 2}`), slowIndexes...), model.ReasonEffectConflict).Keys)
			assert.Equal(t, "1", f.queryText(`SELECT count(*) FROM pgland.effects`))
		})
	}
}

func TestOnlyTheCurrentLeaseLandsAndOnlyOnce(t *testing.T) {
	f := newFixture(t, "")
	request := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id = 1`)
	stale := request
	stale.Lease.Token--
	_, err := f.land(stale)
	require.ErrorIs(t, err, store.ErrLeaseLost)
	f.requireLanded(request)
	_, err = f.land(request)
	require.ErrorIs(t, err, store.ErrLeaseLost)

	cancelled := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id = 1`)
	_, err = f.store.Cancel(t.Context(), cancelled.Lease.ProposalID, "test")
	require.NoError(t, err)
	_, err = f.land(cancelled)
	require.ErrorIs(t, err, store.ErrLeaseLost)
	assert.Equal(t, "101", f.queryText(`SELECT balance FROM accounts WHERE id = 1`))
}

func TestLandingFollowsASchemaChange(t *testing.T) {
	f := newFixture(t, "")
	f.requireLanded(f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id = 2`))
	compatible, broken := f.prepare(refundSource), f.prepare(`UPDATE accounts SET status = status || '!' WHERE id = 2`)
	f.write(`ALTER TABLE accounts DROP status, ADD currency text DEFAULT 'EUR'`)
	assert.Equal(t, "EUR", *f.requireLanded(compatible).Verdict.Result.Tables[0].Samples[0].After["currency"])
	f.requireRefused(broken, model.ReasonSQLError)

	unguarded := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id = 2`)
	f.write(`ALTER TABLE accounts DISABLE TRIGGER USER`)
	assert.Contains(t, f.requireRefused(unguarded, model.ReasonUnsupported).Message, "not enrolled")
}

func TestSessionStateDoesNotReachTheNextProposal(t *testing.T) {
	f := newFixture(t, "")
	for range 3 {
		f.requireLanded(f.prepare(`CREATE TEMP TABLE targets AS SELECT 1 AS id;
			INSERT INTO notes SELECT 9, current_setting('app.mark', true) FROM targets;
			SELECT set_config('app.mark', 'leaked', false), set_config('search_path', 'nowhere', false)`))
	}
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM notes WHERE note = 'leaked'`))
}

func TestTriggerDeferredAgainRunsBeforeTheChecks(t *testing.T) {
	f := newFixture(t, `CREATE TABLE orders (id int PRIMARY KEY, amount int); CREATE TABLE postings (amount int);
		CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO postings VALUES (NEW.amount); RETURN NULL; END $$;
		CREATE FUNCTION debit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE accounts SET balance = balance - NEW.amount WHERE id = 1; RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER post AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post();
		CREATE CONSTRAINT TRIGGER debit AFTER INSERT ON postings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION debit();`)
	f.write(`UPDATE accounts SET balance = 600 WHERE id = 1`)
	request := f.prepare("INSERT INTO orders VALUES (1, 500);\n-- pgland:check c\nSELECT id FROM accounts WHERE balance < 0")
	f.write(`UPDATE accounts SET balance = 100 WHERE id = 1`)
	f.requireRefused(request, model.ReasonCheckFailed)
}

func TestManyEffectsAreInsertedInOrder(t *testing.T) {
	t.Parallel()
	const source = `SELECT 1;
		-- pgland:effect webhook
		SELECT 'k' || n AS idempotency_key, to_jsonb(repeat('x', 1000)) AS payload FROM generate_series(%d, 1000) n`
	for strategy, slowIndexes := range map[string][]int{"direct": nil, "optimistic": {1}} {
		t.Run(strategy, func(t *testing.T) {
			f := newFixture(t, "")
			f.requireLanded(f.prepare(fmt.Sprintf(source, 991), slowIndexes...))
			landed := f.requireLanded(f.prepare(fmt.Sprintf(source, 1), slowIndexes...))
			assert.EqualValues(t, 10, landed.Verdict.Result.Effects[0].ReusedCount)
			assert.Equal(t, "990", f.queryText(`SELECT count(*) FROM decrypted_effects WHERE idempotency_key = 'k' || ordinal`))
		})
	}
}
