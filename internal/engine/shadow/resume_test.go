package shadow_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	// The function waits for a gate at one row, so that the ranges before and after it are staged.
	resumedSchemaSQL = `INSERT INTO accounts (id, customer_id, balance) SELECT i, 1, 0 FROM generate_series(5001, 45000) i; ANALYZE accounts;
		CREATE TABLE gates (amount int); INSERT INTO gates VALUES (5);
		CREATE FUNCTION get_credit(id int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN IF id = 9000 THEN RETURN (SELECT amount FROM gates); END IF; RETURN 5; END';`
	resumedChange = `WITH credited AS (UPDATE accounts SET balance = balance + get_credit(id), points = points + 1 RETURNING id)
		INSERT INTO ledger (account_id, amount, kind) SELECT id, 5, 'credit' FROM credited;
		-- pgland:effect webhook
		SELECT 'account-' || id AS idempotency_key, to_jsonb(balance) AS payload FROM pgland_new.accounts WHERE id IN (1, 9000, 45000);
		-- pgland:effect email
		SELECT 'total' AS idempotency_key, to_jsonb(count(*)) AS payload FROM pgland_new.ledger`
)

func TestInterruptedStagingIsResumed(t *testing.T) {
	t.Parallel()
	for _, interruption := range []string{"the leader changed", "SQLSTATE 57P01"} {
		t.Run(interruption, func(t *testing.T) {
			f := newFixture(t, resumedSchemaSQL)
			if interruption == "the leader changed" {
				f.declareNoIncrementalReaders()
			}
			request := f.submit(resumedChange)
			request.AuthorResult.HasAllRows = false
			gate := f.Connect(t)
			// Staging does not begin until this writer has ended.
			pgtest.Execute(t, gate, `BEGIN; LOCK gates IN ROW EXCLUSIVE MODE`)
			ctx, stopServer := context.WithCancel(t.Context())
			defer stopServer()
			current := f.newLanding(request)
			prepared := make(chan error)
			go func() {
				_, err := current.Prepare(ctx)
				prepared <- err
			}()
			f.waitUntil(`EXISTS (TABLE pgland_shadow.attachments)`)
			pgtest.Execute(t, gate, `COMMIT; BEGIN; LOCK gates`)
			f.waitUntil(`EXISTS (SELECT FROM pgland_shadow.progress_1 WHERE texts[2] = '(45000)')`)
			if interruption == "the leader changed" {
				stopServer()
				require.Error(t, <-prepared)
				current.Close(ctx)
				f.Exec(t, `UPDATE pgland.proposals SET lease_token = lease_token + 1`)
				request.Lease.Token++
				current = f.newLanding(request)
				require.NoError(t, gate.Close(t.Context()))
			} else {
				f.Exec(t, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'pgland_shadow' AND datname = current_database()`)
				require.NoError(t, gate.Close(t.Context()))
				require.NoError(t, <-prepared)
			}
			f.write(`UPDATE accounts SET balance = 7 WHERE id = 1; DELETE FROM accounts WHERE id = 40000`)

			result := f.requireLanded(current)
			assert.Equal(t, "public.accounts 0 44999 0\npublic.ledger 44999 0 0\nemail 1\nwebhook 3\n", formatCounts(result))
			assert.Equal(t, "44999 1 44999 {5,5,12,44999} 1", f.queryText(`SELECT concat_ws(' ', sum(points), count(DISTINCT updated_at),
				(SELECT count(*) FROM ledger WHERE kind = 'credit'), (SELECT array_agg(payload::text::int ORDER BY payload::text::int) FROM decrypted_effects),
				(SELECT last_job_id FROM pgland_shadow.counter)) FROM accounts`))
			progress := fmt.Sprint(f.progress.Load())
			assert.Contains(t, progress, "resumed after: ")
			f.waitForCleanup()
			f.requireValidIndexes()
			assert.Contains(t, progress, interruption)
		})
	}
}

func TestResumedJobNamesTheErrorThatItsDriverHasDiscarded(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(addPoint))
	f.Exec(t, `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = 'pgland_shadow' AND datname = current_database()`)
	current.DiscardSessionErrors(t.Context())
	f.requireLanded(current)
	assert.Contains(t, f.progress.Load(), "SQLSTATE 57P01")
}

// The job has built its indexes, repaired a round and marked a row when it loses its server.
func TestStagedJobIsResumed(t *testing.T) {
	f := newFixture(t, resumedSchemaSQL)
	f.declareNoIncrementalReaders()
	request := f.submit(resumedChange)
	request.AuthorResult.HasAllRows = false
	current := f.stage(request)
	f.write(`UPDATE accounts SET balance = 7 WHERE id = 1`)
	_, err := current.Prepare(t.Context())
	require.NoError(t, err)
	stopped, stopServer := context.WithCancel(t.Context())
	stopServer()
	current.Close(stopped)
	f.write(`DELETE FROM accounts WHERE id = 40000`)
	barrierRowCount := f.queryText(`SELECT count(*) FROM pgland_shadow.barrier_1`)

	resumed := f.stage(request)
	assert.Equal(t, "true", f.queryText(`SELECT count(*) > `+barrierRowCount+` FROM pgland_shadow.barrier_1`), "the barrier follows the earlier marks")
	result := f.requireLanded(resumed)
	assert.Equal(t, "public.accounts 0 44999 0\npublic.ledger 44999 0 0\nemail 1\nwebhook 3\n", formatCounts(result))
	assert.Equal(t, "44999 {5,5,12,44999} 1", f.queryText(`SELECT concat_ws(' ', sum(points),
		(SELECT array_agg(payload::text::int ORDER BY payload::text::int) FROM decrypted_effects), (SELECT last_job_id FROM pgland_shadow.counter)) FROM accounts`))
	f.waitForCleanup()
	f.requireValidIndexes()
}

// terminateStagedJobs makes each of the first maxCount starts lose its sessions, as the session
// watchdog does for a migration that waits for them. It returns a function that counts those starts.
func (f *fixture) terminateStagedJobs(maxCount int) (getCount func() int) {
	count := 0
	f.afterProgress = func(progress string) {
		if strings.HasPrefix(progress, "repairing the last rows") && count < maxCount {
			count++
			f.Exec(f.t, `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = 'pgland_shadow' AND datname = current_database()`)
		}
	}
	return func() int { return count }
}

func TestStagingContinuesAfterRepeatedTerminations(t *testing.T) {
	t.Parallel()
	const terminationCount = 5
	for name, expectedJobCount := range map[string]string{"resumed": "1", "stored rows": "6"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			request := f.submit(addPoint)
			request.AuthorResult.HasAllRows = name == "stored rows"
			getCount := f.terminateStagedJobs(terminationCount)

			result := f.requireLanded(f.newLanding(request))
			assert.Equal(t, terminationCount, getCount())
			assert.Equal(t, request.AuthorResult.HasAllRows, result.HasAllRows)
			assert.Equal(t, "5000", f.queryText(`SELECT count(*) FROM accounts WHERE points = 1`))
			assert.Equal(t, expectedJobCount, f.queryText(`SELECT last_job_id FROM pgland_shadow.counter`))
			f.waitForCleanup()
		})
	}
}

func TestStagingThatIsAlwaysTerminatedIsRefused(t *testing.T) {
	f := newFixture(t, "")
	request := f.submit(addPoint)
	request.AuthorResult.HasAllRows = false
	getCount := f.terminateStagedJobs(math.MaxInt)

	refusal, _ := f.requireRefused(f.newLanding(request), model.ReasonContention)
	assert.Contains(t, refusal.Message, "staging was interrupted 20 times")
	assert.Equal(t, 1+20, getCount(), "only the first start stages a range")
}
