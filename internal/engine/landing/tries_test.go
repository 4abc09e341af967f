package landing_test

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/sql/footprint"
)

func TestInterruptedTryKeepsThePreparation(t *testing.T) {
	f := newFixture(t, pauseSQL+`CREATE SEQUENCE preparations;`)
	f.lander.SetRetryPeriod(time.Minute)
	request := f.prepare(`INSERT INTO notes VALUES (nextval('preparations'), 'prepared');
		UPDATE accounts SET balance = balance + 10 WHERE id < 50; SELECT pause()`, 0, 1, 2)
	f.write(`SELECT setval('preparations', 1, false)`)
	pauser := f.Connect(t)
	finished := f.startPausedAttempt(request, pauser)
	f.write(`UPDATE accounts SET balance = balance * 2 WHERE id = 7`)
	require.NoError(t, pauser.Close(t.Context()))
	require.NoError(t, <-finished)
	assert.Equal(t, "{1}", f.queryText(`SELECT array_agg(account_id) FROM notes WHERE note = 'prepared'`))
	assert.Equal(t, "{110,210}", f.queryText(`SELECT array_agg(balance ORDER BY id) FROM accounts WHERE id IN (6, 7)`))
}

// openBranch stands for a branch while nothing writes to the database.
func (f *fixture) openBranch(context.Context) (*landing.ScanBranch, error) {
	session := f.connectRunner()
	return &landing.ScanBranch{Session: session, Close: session.Close}, nil
}

// The trigger stores the text of the running statement, which no rewrite preserves.
func TestRewriteWithAnotherResultIsNotUsed(t *testing.T) {
	t.Parallel()
	for value, expected := range map[string]bool{"length(current_query())": false, "gen_random_uuid()": true} {
		t.Run(value, func(t *testing.T) {
			f := newFixture(t, `CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.status := `+value+`; RETURN NEW; END';
				CREATE TRIGGER mark BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION mark();`)
			f.lander.SetSkipsVerification(false)
			request := f.prepareSlowSearch(`UPDATE accounts SET balance = balance + 1 WHERE balance > 0`)
			request.Evidence.Schedules = nil
			request.OpenBranch = f.openBranch
			current := f.lander.NewLanding(request)
			_, err := current.Attempt(t.Context())
			require.NoError(t, err)
			assert.Equal(t, expected, current.GetPlan().Steps[0].UsesView)
			assert.Equal(t, !expected, f.queryText(`SELECT min(status) FROM accounts`) == strconv.Itoa(len(request.File.Statements[0].SQL)))
		})
	}
}

// Without the footprint's uses, the statements look independent, and the slow one would run first.
func TestOnlyAVerifiedOrderLands(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		firstID            int
		hasBranches        bool
		isReordered        bool
		expectedBalanceSum string
	}{
		"equal result":     {2, true, true, "301"},
		"different result": {1, true, false, "302"},
		"no branch":        {1, false, false, "302"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			f.lander.SetSkipsVerification(false)
			request := f.prepare(fmt.Sprintf(`UPDATE accounts SET balance = balance + 1 WHERE id = %d; UPDATE accounts SET balance = balance * 2 WHERE id = 1`, test.firstID))
			request.Evidence.Durations[1] = 10 * generousLimits.FenceTimeout
			request.Evidence.Footprint.Uses = nil
			for index := range 2 {
				request.Evidence.Footprint.Uses = append(request.Evidence.Footprint.Uses, footprint.UseGroup{
					Origins: []footprint.Origin{{Part: footprint.PartChange, Index: index}}, Tables: []footprint.TableUse{{RootOID: uint32(index), Kind: footprint.UseUpdate}},
				})
			}
			if test.hasBranches {
				request.OpenBranch = f.openBranch
			}
			current := f.lander.NewLanding(request)
			current.SetConflictRate(0, 1)
			_, err := current.Attempt(t.Context())
			require.NoError(t, err)
			assert.Equal(t, test.isReordered, !current.GetPlan().Steps[0].IsEarly())
			assert.Equal(t, test.expectedBalanceSum, f.queryText(`SELECT sum(balance) FROM accounts WHERE id <= 2`))
		})
	}
}

func TestHopelessPlanNamesTheRowAndEndsItsRetriesEarly(t *testing.T) {
	f := newFixture(t, "")
	current := f.lander.NewLanding(f.prepare("\nDO $$ BEGIN UPDATE accounts SET balance = balance + 1; END $$", 0))
	chosen, err := current.ChoosePlan(t.Context())
	require.NoError(t, err)
	assert.Nil(t, current.DescribeRisk())
	assert.Equal(t, time.Minute, chosen.GetRetryTimeout(time.Minute))

	f.startTraffic(`UPDATE accounts SET balance = balance + 1 WHERE id = 7`)
	require.Eventually(t, func() bool {
		chosen, err = current.ChoosePlan(t.Context())
		return err == nil && chosen.GetRetryTimeout(time.Minute) < 5*time.Second
	}, time.Minute, 10*time.Millisecond)
	assert.Equal(t, plan.RiskWaiter, chosen.Risk.Kind)
	risk := current.DescribeRisk()
	assert.Equal(t, []any{2, "public.accounts", []string{"id=7"}}, []any{risk.Line, risk.Table, risk.Keys})
}

// After the update, the check's scan would take minutes.
func TestScanOnThePrimaryYieldsToDDL(t *testing.T) {
	f := newFixture(t, "")
	request := f.prepare("INSERT INTO notes VALUES (1);\n-- pgland:check c\nSELECT id FROM ledger WHERE md5(repeat('x', amount)) = ''", 1)
	f.write(`INSERT INTO ledger (account_id, amount) SELECT 1, 10000000 FROM generate_series(1, 20000)`)
	finished := make(chan error, 1)
	go func() { finished <- f.landWithin(request, 1) }()
	require.Eventually(t, func() bool {
		return f.queryText(`SELECT EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
			WHERE datname = current_database() AND relation = 'ledger'::regclass AND application_name = 'pgland_landing')`) == "true"
	}, time.Minute, 10*time.Millisecond)
	f.write(`BEGIN; SET LOCAL lock_timeout = '20s'; LOCK ledger; COMMIT`)
	assert.ErrorContains(t, <-finished, "scan its keys")
}

// Every fence is preceded by a change of account 2's total, so that key is stale unless it runs in the fence.
func TestKeyWhoseValuesChangedMovesIntoTheFenceOfTheNextTry(t *testing.T) {
	f := newFixture(t, `CREATE SEQUENCE preparations;`)
	f.lander.SetRetryPeriod(time.Minute)
	request := f.prepare(`INSERT INTO notes VALUES (nextval('preparations'), 'prepared'), (0, 'other');
		UPDATE accounts a SET balance = total FROM (SELECT account_id, sum(amount) AS total FROM ledger GROUP BY 1) s WHERE account_id = a.id`, 0, 1)
	request.Evidence.Durations[1] *= 10
	f.write(`SELECT setval('preparations', 1, false)`)
	f.beforeFence = func() { f.write(`UPDATE ledger SET amount = amount + 1 WHERE account_id = 2`) }
	outcome, err := f.lander.NewLanding(request).Attempt(t.Context())
	require.NoError(t, err)
	assert.Contains(t, outcome.Attempt.Detail, "try 2")
	assert.Equal(t, "{1}", f.queryText(`SELECT array_agg(account_id) FROM notes WHERE note = 'prepared'`))
	assert.Equal(t, "{30,32}", f.queryText(`SELECT array_agg(balance ORDER BY id) FROM accounts WHERE id <= 2`))
}
