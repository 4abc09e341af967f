package landing_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/plan"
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

// The trigger stores the text of the running statement, which no rewrite preserves.
func TestRewriteWithAnotherResultIsNotUsed(t *testing.T) {
	for value, expected := range map[string]bool{"length(current_query())": false, "gen_random_uuid()": true} {
		t.Run(value, func(t *testing.T) {
			f := newFixture(t, `CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.status := `+value+`; RETURN NEW; END';
				CREATE TRIGGER mark BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION mark();`)
			rewrite := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE balance > 0`, 0).Evidence.Rewrites[0]
			assert.Equal(t, expected, rewrite.HasView, rewrite.Obstacle)
			assert.Equal(t, expected, rewrite.HasParts, rewrite.Obstacle)
			assert.Equal(t, !expected, strings.Contains(rewrite.Obstacle, "values differ in public.accounts"), rewrite.Obstacle)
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
