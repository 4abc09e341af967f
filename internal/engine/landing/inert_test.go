package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/model"
)

func TestSlowCountsAroundAChangeDoNotConflict(t *testing.T) {
	f := newFixture(t, "")
	const count = "SELECT count(*) FROM ledger;"
	request := f.prepare(count+"UPDATE accounts SET balance = balance + 1 WHERE id = 1;"+count, 0, 2)
	f.beforeFence = func() { f.write(`INSERT INTO ledger (account_id, amount) VALUES (2, 0)`) }
	f.requireLanded(request)
	assert.Equal(t, "101", f.queryText(`SELECT balance FROM accounts WHERE id = 1`))
}

func TestQueryThatFailsForEachRowIsExecuted(t *testing.T) {
	f := newFixture(t, `CREATE DOMAIN positive AS int CHECK (VALUE > 0);`)
	for _, value := range []string{`'message'::text::date`, `0::positive`, `now() + interval '300000 years'`, `1 / (current_date - current_date)`} {
		f.write(`DELETE FROM ledger WHERE amount = 77`)
		request := f.prepare(`SELECT `+value+` FROM ledger WHERE amount = 77; UPDATE accounts SET balance = balance + 1 WHERE id = 1`, 0)
		assert.False(t, request.Evidence.Rewrites[0].IsInert, value)
		f.write(`INSERT INTO ledger (account_id, amount) VALUES (2, 77)`)
		f.requireRefused(request, model.ReasonSQLError)
	}
	request := f.prepare(`SELECT count(*) FROM ledger WHERE amount > 1 AND now() - interval '30 days' < '2020-01-01'; UPDATE accounts SET balance = 0 WHERE id = 1`, 0)
	assert.True(t, request.Evidence.Rewrites[0].IsInert)
}
