package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSlowCountsAroundAChangeDoNotConflict(t *testing.T) {
	f := newFixture(t, "")
	const count = "SELECT count(*) FROM ledger;"
	request := f.prepare(count+"UPDATE accounts SET balance = balance + 1 WHERE id = 1;"+count, 0, 2)
	f.beforeFence = func() { f.write(`INSERT INTO ledger (account_id, amount) VALUES (2, 0)`) }
	f.requireLanded(request)
	assert.Equal(t, "101", f.queryText(`SELECT balance FROM accounts WHERE id = 1`))
}
