package landing_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// pauseSQL defines pause(), which waits while a test holds advisory lock 1.
const pauseSQL = `CREATE FUNCTION pause() RETURNS void LANGUAGE sql BEGIN ATOMIC SELECT pg_advisory_xact_lock_shared(1); END;`

func requireContention(t *testing.T, err error, kind landing.ContentionKind) landing.ContentionError {
	t.Helper()
	var contention *landing.ContentionError
	require.ErrorAs(t, err, &contention)
	require.Equal(t, kind, contention.Kind, contention.Detail)
	return *contention
}

// warm makes the next attempts skip the dry run.
func (f *fixture) warm() {
	f.requireLanded(f.prepare(`UPDATE accounts SET balance = balance WHERE id = 100; DELETE FROM ledger WHERE id < 0; DELETE FROM notes WHERE account_id < 0`))
}

func TestOpenTransactionDelaysOnlyLandingsThatNeedItsRows(t *testing.T) {
	f := newFixture(t, "")
	unrelated := f.prepare(`UPDATE accounts SET balance = balance + (SELECT count(*) FROM accounts) WHERE id = 2`)
	related := f.prepare(`UPDATE accounts SET balance = balance * 2 WHERE id = 1`)
	f.write(`BEGIN; UPDATE accounts SET balance = 7 WHERE id = 1`)
	f.requireLanded(unrelated)

	current := f.lander.NewLanding(related)
	var outcome landing.Outcome
	for outcome.Blocker == nil {
		var err error
		outcome, err = current.Attempt(t.Context())
		require.ErrorAs(t, err, new(*landing.ContentionError))
	}
	assert.EqualValues(t, f.customer.PgConn().PID(), outcome.Blocker.PID)
	f.write(`COMMIT`)
	f.lander.WaitForBlocker(t.Context(), outcome.Blocker)
	f.requireLanded(related)
	assert.Equal(t, "14", f.queryText(`SELECT balance FROM accounts WHERE id = 1`))
}

// A pause inside the fence stands for a stalled server or a slow proposal. The
// customer's write must complete while it lasts, whatever the proposal does.
func TestDatabaseEndsAFenceThatBlocksACustomer(t *testing.T) {
	t.Parallel()
	for name, body := range map[string]string{
		"deadline":         `PERFORM pause();`,
		"cleared deadline": `EXECUTE 'SET LOCAL transaction' || '_timeout = 0'; PERFORM pause();`,
		"caught errors":    `BEGIN PERFORM pause(); EXCEPTION WHEN query_canceled OR OTHERS THEN NULL; END;`,
	} {
		for strategy, slowIndexes := range map[string][]int{"direct": nil, "optimistic": {0}} {
			t.Run(name+"/"+strategy, func(t *testing.T) {
				f := newFixture(t, pauseSQL)
				request := f.prepare(`DO $$ BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = 1; `+body+` END $$`, slowIndexes...)
				f.warm()
				finished := f.startPausedAttempt(request, f.Connect(t))
				f.write(`UPDATE accounts SET balance = balance * 2 WHERE id = 1`)
				requireContention(t, <-finished, landing.ContentionTimeout)
				assert.Equal(t, "200", f.queryText(`SELECT balance FROM accounts WHERE id = 1`))
			})
		}
	}
}

func TestLandingLosesADeadlock(t *testing.T) {
	f := newFixture(t, pauseSQL)
	request := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id = 1; SELECT pause()`, 0, 1)
	pauser := f.Connect(t)
	finished := f.startPausedAttempt(request, pauser)
	_, err := pauser.Exec(t.Context(), `UPDATE accounts SET balance = 0 WHERE id = 1`)
	require.NoError(t, err)
	require.NoError(t, pauser.Close(t.Context()))
	err = <-finished
	if err != nil { // The transaction was too old for another try.
		assert.Contains(t, requireContention(t, err, landing.ContentionTimeout).Detail, "deadlock")
		f.requireLanded(request)
	}
	assert.Equal(t, "1", f.queryText(`SELECT balance FROM accounts WHERE id = 1`))
}

func TestOptimisticLandingDetectsAChangeOfWhatItRead(t *testing.T) {
	t.Parallel()
	const source = `INSERT INTO notes SELECT 9, sum(amount) FROM ledger WHERE account_id = 1; SELECT pause()`
	for name, customerWrite := range map[string]string{
		"phantom":       `INSERT INTO ledger (account_id, amount) VALUES (1, 5)`,
		"changed value": `UPDATE ledger SET amount = amount + 5 WHERE day = 2`,
		"row leaves":    `UPDATE ledger SET account_id = 3 WHERE day = 2`,
		"delete":        `DELETE FROM ledger WHERE day = 2`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, pauseSQL)
			request := f.prepare(source, 0, 1)
			pauser := f.Connect(t)
			finished := f.startPausedAttempt(request, pauser)
			f.write(customerWrite)
			require.NoError(t, pauser.Close(t.Context()))
			assert.Equal(t, "public.ledger", requireContention(t, <-finished, landing.ContentionConflict).Conflicts[0].Table)
			f.requireLanded(request)
			assert.Equal(t, f.queryText(`SELECT sum(amount) FROM ledger WHERE account_id = 1`), f.queryText(`SELECT note FROM notes WHERE account_id = 9`))
		})
	}
}

func TestMissingKeyedRowFallsBackOnTheGate(t *testing.T) {
	f := newFixture(t, "")
	request := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id IN (1, 500)`)
	f.warm()
	current := f.lander.NewLanding(request)
	_, err := current.Attempt(t.Context())
	requireContention(t, err, landing.ContentionMissingRows)
	f.requireLanded(request)
}

// Each proposal records the sum of the ledger, and each customer's transaction
// adds 1 to it. Commit order is the order of the WAL, so each recorded sum must
// count exactly the customers' commits before it.
func TestLandedResultIsThatOfItsCommitPoint(t *testing.T) {
	f := newFixture(t, "")
	admin := f.Connect(t)
	_, err := admin.Exec(t.Context(), `SELECT pg_create_logical_replication_slot($1, 'test_decoding', true)`, f.Name)
	require.NoError(t, err)

	ctx, stop := context.WithCancel(t.Context())
	var customers sync.WaitGroup
	for range 3 {
		connection := pgtest.Connect(t, f.AppURL)
		customers.Go(func() {
			for ctx.Err() == nil {
				_, err := connection.Exec(t.Context(), `INSERT INTO ledger (account_id, amount) VALUES (50, 1); SELECT pg_sleep(0.0002)`)
				assert.NoError(t, err)
			}
		})
	}
	const landingCount = 15
	for range landingCount {
		f.requireLanded(f.prepare(`INSERT INTO notes SELECT 50, coalesce(sum(amount), 0) FROM ledger WHERE account_id = 50`))
	}
	stop()
	customers.Wait()

	rows, err := admin.Query(t.Context(), `SELECT data FROM pg_logical_slot_get_changes($1, NULL, NULL) WHERE data LIKE 'table public.%'`, f.Name)
	require.NoError(t, err)
	var commitCount, verifiedCount int
	for rows.Next() {
		var recordedSum int
		if _, err := fmt.Sscanf(string(rows.RawValues()[0]), "table public.notes: INSERT: account_id[integer]:50 note[text]:'%d'", &recordedSum); err != nil {
			commitCount++
			continue
		}
		assert.Equal(t, commitCount, recordedSum)
		verifiedCount++
	}
	require.NoError(t, rows.Err())
	assert.Equal(t, landingCount, verifiedCount)
	assert.Greater(t, commitCount, landingCount)
}

func TestOfTwoProposalsWithWriteSkewOneLands(t *testing.T) {
	f := newFixture(t, "")
	var errs [2]error
	var requests [2]landing.Request
	for index := range requests {
		requests[index] = f.prepare(fmt.Sprintf(`UPDATE accounts SET balance = balance - 150 WHERE id = %d;
			-- pgland:check joint_balance
			SELECT sum(balance) FROM accounts WHERE id IN (1, 2) HAVING sum(balance) < 0`, index+1))
	}
	var landings sync.WaitGroup
	for index, request := range requests {
		landings.Go(func() { _, errs[index] = f.land(request) })
	}
	landings.Wait()
	requireRefusal(t, errors.Join(errs[:]...), model.ReasonCheckFailed)
	assert.Equal(t, "50", f.queryText(`SELECT sum(balance) FROM accounts WHERE id IN (1, 2)`))
}

func TestWatchdogProtectsACustomerWithAShortLockTimeout(t *testing.T) {
	f := newFixture(t, pauseSQL)
	request := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id = 1; SELECT pause()`, 0, 1)
	finished := f.startPausedAttempt(request, f.Connect(t))
	f.write(`SET lock_timeout = '20ms'`)
	for {
		if _, err := f.customer.Exec(t.Context(), `UPDATE accounts SET balance = 0 WHERE id = 1`); err == nil {
			break
		}
		time.Sleep(50 * time.Millisecond)
	}
	assert.Contains(t, requireContention(t, <-finished, landing.ContentionTimeout).Detail, "was waiting")
}

// A sequence shows how often the change ran, because no rollback undoes nextval.
func TestDryRunPrecedesTheFenceWhileTheCacheMisses(t *testing.T) {
	f := newFixture(t, `CREATE SEQUENCE runs;`)
	countRuns := func() string {
		request := f.prepare(`UPDATE accounts SET balance = nextval('runs') * balance WHERE id = 1 AND EXISTS (SELECT FROM notes)`)
		f.lander.WaitForSessionResets()
		f.write(`SELECT setval('runs', 1, false)`)
		f.requireLanded(request)
		return f.queryText(`SELECT last_value FROM runs`)
	}
	countRuns()
	assert.Equal(t, "1", countRuns())
	f.lander.Load = primaryload.NewMonitor(f.lander.Pool, primaryload.Limits{})
	require.NoError(t, f.lander.Load.Observe(t.Context(), true))
	f.write(`SET temp_buffers = 100; CREATE TEMPORARY TABLE pages AS SELECT generate_series(1, 500000); SELECT count(*) FROM pages`)
	f.write(`SELECT pg_stat_force_next_flush()`)
	require.NoError(t, f.lander.Load.Observe(t.Context(), true))
	assert.Equal(t, "2", countRuns())
}

// Each customer holds the row for 10 ms and queues again at once, so the queue
// is always much longer than the fence's 25 ms wait for a lock.
func TestFenceGetsARowThatHasALongQueue(t *testing.T) {
	f := newFixture(t, "")
	const customerCount, landingCount = 16, 5
	var requests []landing.Request
	for range landingCount {
		requests = append(requests, f.prepare(`UPDATE accounts SET balance = balance + 1000000 WHERE id IN (1, 2)`))
	}
	f.warm()
	ctx, stop := context.WithCancel(t.Context())
	var customers sync.WaitGroup
	defer customers.Wait()
	defer stop()
	for index := range customerCount {
		connection := pgtest.Connect(t, f.AppURL)
		customers.Go(func() {
			for ctx.Err() == nil {
				_, err := connection.Exec(t.Context(), fmt.Sprintf(`UPDATE accounts SET balance = balance + 1 WHERE id = %d; SELECT pg_sleep(0.01)`, 1+index%2))
				assert.NoError(t, err)
			}
		})
	}
	for _, request := range requests {
		_, err := f.lander.NewLanding(request).Attempt(t.Context())
		require.NoError(t, err)
	}
	assert.Equal(t, "{5,5}", f.queryText(`SELECT array_agg(balance / 1000000) FROM accounts WHERE id IN (1, 2)`))
}
