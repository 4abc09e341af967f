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
