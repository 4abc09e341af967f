package landing_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

func TestReplayTakesTheLockThatTheQueuedQueryNames(t *testing.T) {
	f := newFixture(t, "")
	f.queuesUpdates = true
	request := f.prepare(formatLoop(`PERFORM FROM accounts WHERE id = 50 FOR UPDATE; UPDATE accounts SET balance = balance + 1 WHERE id = n;`), 0)
	var lockError error
	f.beforeFence = func() {
		_, lockError = f.customer.Exec(t.Context(), `SELECT FROM accounts WHERE id = 50 FOR KEY SHARE NOWAIT`)
	}
	_, err := f.findDividedReplay(request, false).Attempt(t.Context())
	require.NoError(t, err)
	assert.Equal(t, pgerrcode.LockNotAvailable, sqlstate.GetCode(lockError))
}

func TestQueuedUpdateReadsFoundOfThePrecedingStatement(t *testing.T) {
	f := newFixture(t, `INSERT INTO notes SELECT generate_series(3, 14);`)
	f.queuesUpdates = true
	request := f.prepare(formatLoop(`PERFORM FROM notes WHERE account_id = n; UPDATE accounts SET balance = balance + CASE WHEN FOUND THEN 10 ELSE 1 END WHERE id = n;`), 0)
	f.write(`DELETE FROM notes WHERE account_id = 8`)
	_, err := f.findDividedReplay(request, false).Attempt(t.Context())
	require.NoError(t, err)
	assert.Equal(t, "{110,101}", f.queryText(`SELECT array_agg(balance ORDER BY id) FROM accounts WHERE id IN (7, 8)`))
}
