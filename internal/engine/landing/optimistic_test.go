package landing_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// startTraffic repeats sql in a few sessions until the returned function is
// called. It returns after the writes have run a few times.
func (f *fixture) startTraffic(sql string) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var sessions, started sync.WaitGroup
	for range 2 {
		connection := pgtest.Connect(f.t, f.AppURL)
		started.Add(1)
		sessions.Go(func() {
			for count := 1; ctx.Err() == nil; count++ {
				_, err := connection.Exec(context.WithoutCancel(ctx), sql)
				assert.NoError(f.t, err)
				if time.Sleep(time.Millisecond); count == 20 {
					started.Done()
				}
			}
		})
	}
	started.Wait()
	stop = func() {
		cancel()
		sessions.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

// attemptOnce requires that one attempt decides, which no plain optimistic
// attempt could under the test's traffic. Lock timeouts do not count.
func (f *fixture) attemptOnce(request landing.Request) error {
	f.t.Helper()
	for {
		current := f.lander.NewLanding(request)
		outcome, err := current.Attempt(f.t.Context())
		current.Close(f.t.Context())

		if outcome.Attempt.Outcome != string(landing.ContentionLock) {
			f.t.Logf("plan %+v, conflicts %v", current.GetPlan(), outcome.Attempt.Conflicts)
			require.Equal(f.t, model.StrategyOptimistic, outcome.Strategy)
			return err
		}
	}
}

// transferSQL keeps each balance equal to 100 plus its ledger entries,
// and the total constant.
const (
	transferSchemaSQL = pauseSQL + `DELETE FROM ledger; INSERT INTO ledger (account_id, amount) SELECT 1, 0 FROM generate_series(1, 20000);`
	transferSQL       = `WITH moves AS (SELECT 10 + (random() * 30)::int AS id, -1 AS amount UNION ALL SELECT 50 + (random() * 30)::int, 1),
		updated AS (UPDATE accounts a SET balance = balance + amount FROM moves m WHERE a.id = m.id)
		INSERT INTO ledger (account_id, amount) SELECT id, amount FROM moves`
)

func TestSlowCheckOnBusyTablesIsRepairedByKey(t *testing.T) {
	t.Parallel()
	const validChange = `UPDATE accounts SET balance = balance + CASE id WHEN %[1]d THEN 5 ELSE -5 END WHERE id IN (%[1]d, %[2]d);
		INSERT INTO ledger (account_id, amount) VALUES (%[1]d, 5), (%[2]d, -5);`
	const sumOfEntries = `SELECT id FROM accounts a WHERE balance <> 100 + coalesce((SELECT sum(amount) FROM ledger l WHERE l.account_id = a.id), 0)`
	for name, test := range map[string]struct{ check, breakingWrite string }{
		"per row":     {`SELECT id FROM accounts WHERE balance::text LIKE '9999%'`, `UPDATE accounts SET balance = 9999 WHERE id = 90`},
		"with lookup": {sumOfEntries, `INSERT INTO ledger (account_id, amount) VALUES (90, 1)`},
		"sum":         {`SELECT sum(balance) FROM accounts HAVING sum(balance) <> 10000`, `UPDATE accounts SET balance = 0 WHERE id = 90`},
		"two sums":    {`SELECT 1 WHERE (SELECT sum(amount * 0.5) FROM ledger) <> 0 OR (SELECT count(*) FROM accounts) <> 100`, `DELETE FROM accounts WHERE id = 90`},
	} {
		for placement, slowIndexes := range map[string][]int{"fenced change": {3}, "early change": {0, 1, 2, 3}} {
			t.Run(name+"/"+placement, func(t *testing.T) {
				f := newFixture(t, transferSchemaSQL)
				rest := "SELECT pause();\n-- pgland:check invariant\n" + test.check
				// The planner would take rows that the first landing has just written to be busy.
				valid, invalid := f.prepare(fmt.Sprintf(validChange, 2, 3)+rest, slowIndexes...), f.prepare(fmt.Sprintf(validChange, 4, 5)+rest, slowIndexes...)
				f.startTraffic(transferSQL)
				require.NoError(t, f.attemptOnce(valid))
				f.write(test.breakingWrite)
				requireRefusal(t, f.attemptOnce(invalid), model.ReasonCheckFailed)
			})
		}
	}
}

func TestRepairSeesACommitAfterTheScan(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]string{
		"per row": `SELECT id FROM accounts WHERE balance::text = '0'`,
		"sum":     `SELECT sum(balance) FROM accounts HAVING sum(balance) < 10000`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			request := f.prepare("UPDATE accounts SET balance = balance + 1 WHERE id = 1;\n-- pgland:check invariant\n"+check, 1)
			f.warm()
			f.beforeFence = func() { f.write(`UPDATE accounts SET balance = 0 WHERE id = 90`) }
			requireRefusal(t, f.attemptOnce(request), model.ReasonCheckFailed)
		})
	}
}

func TestFencedChangeCanCorrectTheRowsThatFailTheScan(t *testing.T) {
	f := newFixture(t, `UPDATE accounts SET balance = -1 WHERE id IN (5, 6);`)
	request := f.prepare("UPDATE accounts SET balance = -balance WHERE id IN (5, 6);\n-- pgland:check invariant\nSELECT id FROM accounts WHERE balance < 0", 1)
	require.NoError(t, f.attemptOnce(request))
}

func TestErrorOnAnIntermediateStateDoesNotRefuse(t *testing.T) {
	f := newFixture(t, `UPDATE accounts SET balance = 0 WHERE id = 5;`)
	f.requireLanded(f.prepare("UPDATE accounts SET balance = balance + 1 WHERE id = 5;\n-- pgland:check invariant\nSELECT id FROM accounts WHERE 1 / balance > 1", 1))
}

func TestBusyRowsAreDeferredIntoTheFence(t *testing.T) {
	t.Parallel()
	const queries = `
		-- pgland:check only_rises
		SELECT id FROM pgland_old.accounts o JOIN pgland_new.accounts n USING (id) WHERE n.balance <= o.balance;
		-- pgland:effect webhook
		SELECT 'credit-' || id AS idempotency_key, to_jsonb(status) AS payload FROM pgland_new.accounts`
	const credit, mark = `UPDATE accounts SET balance = balance + 1000000 WHERE %s;`, `UPDATE accounts SET status = status || '!' WHERE %s;`
	for name, test := range map[string]struct {
		change      string
		slowIndexes []int
	}{
		"last statement":      {fmt.Sprintf(credit+credit, "id > 1", "id = 1"), []int{0, 2, 3}},
		"first statement":     {fmt.Sprintf(credit+credit, "id = 1", "id > 1"), []int{1, 2, 3}},
		"a statement per row": {fmt.Sprintf(credit+credit+credit, "id = 2", "id IN (1, 3)", "id > 3"), []int{0, 1, 2, 3, 4}},
		"same statement":      {fmt.Sprintf(credit+mark, "balance > 0", "balance > 1000000"), []int{0, 1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			request := f.prepare(test.change+queries, test.slowIndexes...)
			for _, updated := range request.Evidence.UpdatedKeys {
				request.Evidence.Rewrites[updated.StatementIndex].KeyedDuration = time.Duration(len(updated.Keys)) * generousLimits.FenceTimeout / 10
			}
			stop := f.startTraffic(`UPDATE accounts SET balance = balance + 1 WHERE id = 1; INSERT INTO notes VALUES (0)`)
			// This write would wait for a landing that had already updated the busy row.
			f.beforeFence = func() {
				f.write(`SET LOCAL lock_timeout = '500ms'; UPDATE accounts SET balance = balance WHERE id = 1`)
			}
			require.NoError(t, f.attemptOnce(request))
			stop()
			assert.Equal(t, f.queryText(`SELECT 100 * 1000100 + count(*) FROM notes WHERE account_id = 0`), f.queryText(`SELECT sum(balance) FROM accounts`))
			assert.Equal(t, "100", f.queryText(`SELECT count(*) FROM accounts a JOIN decrypted_effects e
				ON e.idempotency_key = 'credit-' || a.id AND e.payload = to_jsonb(a.status) WHERE status = (SELECT status FROM accounts WHERE id = 2)`))
		})
	}
}

func TestOnlyStatementsOnABusyRowRunInTheFence(t *testing.T) {
	f := newFixture(t, "")
	var source strings.Builder
	for index := range 100 {
		fmt.Fprintf(&source, "UPDATE accounts SET balance = balance + 1 WHERE id = %d;\n", 1+index%50)
	}
	request := f.prepare(source.String())
	request.Evidence.Rewrites = nil
	request.Evidence.Durations = slices.Repeat([]time.Duration{generousLimits.GetStepBudget() / 3}, 100)
	f.startTraffic(`UPDATE accounts SET balance = balance + 1 WHERE id = 7`)
	chosen, err := f.lander.NewLanding(request).ChoosePlan(t.Context())
	require.NoError(t, err)
	for index, placement := range chosen.Steps {
		assert.Equal(t, index%50 == 6, placement.First == plan.PhaseFence, index)
	}
}

func TestRowWrittenBeforeAndInsideTheFenceIsOneRowToAQuery(t *testing.T) {
	f := newFixture(t, "")
	landed := f.requireLanded(f.prepare(`UPDATE accounts SET balance = balance - 150; UPDATE accounts SET balance = balance + 150 WHERE id > 0;
		-- pgland:check unchanged
		SELECT id FROM pgland_old.accounts o JOIN pgland_new.accounts n USING (id) WHERE n.balance <> o.balance`, 0, 2))
	assert.True(t, landed.Verdict.Result.Checks[0].Passed)
}

func TestErrorThatAConcurrentCommitCausedIsNoRefusal(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ source, write string }{
		"unique":      {`INSERT INTO profiles SELECT id FROM accounts a, pause() WHERE NOT EXISTS (SELECT FROM profiles p WHERE p.id = a.id)`, `INSERT INTO profiles VALUES (50)`},
		"foreign key": {`INSERT INTO profiles SELECT id FROM pause(), accounts`, `DELETE FROM accounts WHERE id = 50`},
		"row count guard": {`DO $$ DECLARE n int; m int; BEGIN SELECT count(*) INTO n FROM accounts WHERE status = 'open'; PERFORM pause();
			UPDATE accounts SET balance = balance + 1 WHERE status = 'open'; GET DIAGNOSTICS m = ROW_COUNT; IF m <> n THEN RAISE 'expected %, got %', n, m; END IF; END $$`,
			`UPDATE accounts SET status = 'closed' WHERE id = 50`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, pauseSQL+`CREATE TABLE profiles (id int PRIMARY KEY REFERENCES accounts);`)
			request := f.prepare(test.source, 0)
			pauser := f.Connect(t)
			finished := f.startPausedAttempt(request, pauser)
			f.write(test.write)
			require.NoError(t, pauser.Close(t.Context()))
			var contention *landing.ContentionError
			assert.ErrorAs(t, <-finished, &contention)
			f.requireLanded(request)
		})
	}
}

func TestErrorThatRepeatsInEarlyStepsIsARefusal(t *testing.T) {
	f := newFixture(t, "")
	request := f.prepare(`INSERT INTO accounts VALUES (101, 0)`, 0)
	f.write(`INSERT INTO accounts VALUES (101, 1)`)
	f.requireRefused(request, model.ReasonSQLError)
}

func TestAttemptDoesNotQuoteTheValuesOfAnErrorInsideAFunction(t *testing.T) {
	f := newFixture(t, "")
	request := f.prepare(`DO $$ BEGIN INSERT INTO accounts VALUES (98765, 0); END $$`, 0)
	f.write(`INSERT INTO accounts VALUES (98765, 1)`)
	_, err := f.lander.NewLanding(request).Attempt(t.Context())
	detail := requireContention(t, err, landing.ContentionConflict).Detail
	assert.Contains(t, detail, "accounts_pkey")
	assert.NotContains(t, detail, "98765")
}

func TestAttemptEndsWhenTheFeedLags(t *testing.T) {
	f := newFixture(t, "")
	request := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE balance > 0`, 0)
	f.feedPause.Lock()
	f.write(`INSERT INTO notes VALUES (3, 'third')`)
	_, err := f.lander.NewLanding(request).Attempt(t.Context())
	f.feedPause.Unlock()
	assert.Contains(t, requireContention(t, err, landing.ContentionLock).Detail, "feed lags")
	f.requireLanded(request)
}

func TestFenceWaitsForACommitThatTheFeedHasNotDelivered(t *testing.T) {
	f := newFixture(t, "")
	request := f.prepare(`INSERT INTO notes SELECT 9, sum(amount) FROM ledger WHERE account_id = 1`, 0)
	f.beforeFence = func() {
		f.feedPause.Lock()
		f.write(`INSERT INTO ledger (account_id, amount) VALUES (1, 5)`)
		time.AfterFunc(generousLimits.FenceTimeout/10, f.feedPause.Unlock)
	}
	_, err := f.lander.NewLanding(request).Attempt(t.Context())
	requireContention(t, err, landing.ContentionConflict)
}

func TestBackupOfBusyRowsIsDividedLikeTheirUpdate(t *testing.T) {
	f := newFixture(t, "")
	request := f.prepare(`CREATE TABLE backup AS SELECT * FROM accounts WHERE id < 90; UPDATE accounts SET status = balance::text WHERE id < 90`, 0, 1)
	for index := range 2 {
		request.Evidence.Durations[index] = generousLimits.FenceTimeout * 5 / 4
		request.Evidence.Rewrites[index].KeyedDuration = request.Evidence.Durations[index]
	}
	f.startTraffic(`UPDATE accounts SET balance = balance + 1 WHERE id = 1`)
	f.beforeFence = func() { f.write(`UPDATE accounts SET balance = balance + 1 WHERE id = 1`) }
	current := f.lander.NewLanding(request)
	current.SetConflictRate(0, 100)
	_, err := f.attemptUntilVerdict(current)
	require.NoError(t, err)
	assert.True(t, current.GetPlan().Steps[0].IsDivided())
	assert.Equal(t, "89", f.queryText(`SELECT count(*) FROM backup b JOIN accounts a USING (id) HAVING every(a.status = b.balance::text)`))
}

func TestEarlyStatementSeesTheInsertsOfAnEarlierOne(t *testing.T) {
	f := newFixture(t, "")
	current := f.lander.NewLanding(f.prepare(`INSERT INTO ledger (account_id, amount) VALUES (1, 7), (3, 14);
		UPDATE accounts a SET balance = total FROM (SELECT account_id, sum(amount) AS total FROM ledger WHERE amount % 7 = 0 GROUP BY 1) s WHERE account_id = a.id`, 0, 1))
	current.SetConflictRate(1, 100)
	f.write(`INSERT INTO ledger (account_id, amount) VALUES (3, 70)`)
	f.beforeFence = func() { f.write(`INSERT INTO ledger (account_id, amount) VALUES (1, 1)`) }
	_, err := current.Attempt(t.Context())
	require.NoError(t, err)
	assert.True(t, current.GetPlan().Steps[1].IsEarly())
	assert.Equal(t, "{7,100,84}", f.queryText(`SELECT array_agg(balance ORDER BY id) FROM accounts WHERE id <= 3`))
}
