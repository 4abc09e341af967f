package shadow_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestFenceRepairsOnlyTheHotRowsThatChangedAfterTheLockingRound(t *testing.T) {
	f := newFixture(t, "")
	f.declareNoIncrementalReaders() // A rewrite would change xmin.
	f.stager.DivideRounds()
	current := f.stage(f.submit(addPoint))
	logName := "pgland_shadow.log_1_" + f.queryText(`'accounts'::regclass::oid`)
	f.Exec(t, `INSERT INTO `+logName+` SELECT pgland_shadow.get_hot_row_id(), '{}', id FROM generate_series(1, 2) id`)
	customer := pgtest.Connect(t, f.AdminURL)
	var committing sync.WaitGroup
	f.beforeSwap = func() {
		// The trigger does not log the update of a hot row.
		pgtest.Execute(t, customer, `SET track_activities = off; BEGIN; UPDATE accounts SET balance = 7 WHERE id = 1;
			DELETE FROM `+logName+` WHERE pgland_transaction_id = pg_current_xact_id()`)
		const countRoundsSQL = `(SELECT count(*) FROM pgland_shadow.progress_1 WHERE kind = 'round')`
		sql := fmt.Sprintf(`DO $$BEGIN WHILE %s = %s LOOP END LOOP; END$$; COMMIT`, countRoundsSQL, f.queryText(countRoundsSQL))
		committing.Go(func() {
			_, err := customer.Exec(t.Context(), sql)
			assert.NoError(t, err)
		})
	}
	f.requireLanded(current)
	committing.Wait()

	assert.Equal(t, "7 1", f.queryText(`SELECT balance || ' ' || points FROM accounts WHERE id = 1`))
}

func TestFenceIsRepeatedInItsTransactionIfAWriterStaysOpen(t *testing.T) {
	f := newFixture(t, "")
	f.stager.DivideRounds()
	f.stager.RequireDrainedTables()
	current := f.stage(f.submit(fewCreditsChange))
	customer := pgtest.Connect(t, f.AppURL)
	var transactionIDs []string
	recordTransaction := func() {
		transactionIDs = append(transactionIDs, f.queryText(`SELECT min(backend_xid::text) FROM pg_stat_activity JOIN pg_locks USING (pid)
			WHERE datname = current_database() AND relation = 'pgland_shadow.gate_1'::regclass AND mode = 'RowExclusiveLock'`))
	}
	f.beforeSwap = func() {
		recordTransaction()
		pgtest.Execute(t, customer, `BEGIN; UPDATE accounts SET balance = 7 WHERE id IN (2, 4)`)
		f.afterFence = func() {
			pgtest.Execute(t, customer, `COMMIT`)
			f.beforeSwap = recordTransaction
		}
	}
	f.requireLanded(current)

	require.Len(t, transactionIDs, 2)
	assert.Equal(t, transactionIDs[0], transactionIDs[1])
	assert.Equal(t, "1:100 2:7 3:100 4:7", f.queryText(`SELECT string_agg(account_id || ':' || amount, ' ' ORDER BY account_id) FROM ledger WHERE kind = 'credit'`))
}

func TestSumsFollowKeysWithSeveralAddends(t *testing.T) {
	f := newFixture(t, `CREATE TABLE holds (id int PRIMARY KEY, account_id int, amount numeric); CREATE INDEX ON holds (account_id)`)
	f.stager.DivideRounds()
	f.write(`INSERT INTO holds SELECT id, 1 + id % 12, id FROM generate_series(1, 30) id`)
	const totalsSQL = `SELECT h.id % 3 AS class, count(h.amount) AS hold_count, sum(h.amount + a.points) AS total FROM %s a JOIN holds h ON h.account_id = a.id GROUP BY 1`
	current := f.stage(f.submit(addPoint + `-- pgland:effect webhook
		SELECT class::text AS idempotency_key, to_jsonb(totals) AS payload FROM (` + strings.Replace(totalsSQL, "%s", "pgland_new.accounts", 1) + `) totals`))
	for seed := range 6 {
		// The addends of a key stay the same, change, become NULL, or move to another key.
		f.write(fmt.Sprintf(`UPDATE accounts SET balance = %d WHERE id <= 12;
			UPDATE holds SET account_id = 1 + abs(hashint4(id * 7 + %[1]d)) %% 20, amount = nullif(hashint4(id + %[1]d) %% 3, 0) * 1.5 WHERE (id + %[1]d) %% 4 = 0`, seed))
		_, err := current.Prepare(t.Context())
		require.NoError(t, err)
	}
	result := f.requireLanded(current)

	require.Len(t, result.Effects[0].Samples, 3)
	for _, effect := range result.Effects[0].Samples {
		expected := f.queryText(`SELECT to_jsonb(totals) FROM (` + strings.Replace(totalsSQL, "%s", "accounts", 1) + `) totals WHERE class = ` + effect.IdempotencyKey)
		assert.JSONEq(t, expected, string(effect.Payload))
	}
}

func TestNoFenceStartsBesideATransactionThatBeganDuringTheEarlyInserts(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION wait_for_lock(amount bigint) RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS $$BEGIN
		  WHILE NOT pg_try_advisory_xact_lock_shared(1) LOOP PERFORM pg_sleep(0.01); END LOOP; RETURN amount; END$$;
		CREATE INDEX ON ledger (wait_for_lock(amount));`)
	current := f.stage(f.submit(fewCreditsChange))
	holder := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, holder, `SELECT pg_advisory_lock(1)`)
	hasFenced := false
	f.beforeSwap = func() { hasFenced = true }
	attempted := make(chan error)
	go func() {
		_, err := current.Attempt(t.Context())
		attempted <- err
	}()
	f.waitUntil(`EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep' AND query LIKE '%write_in_place%')`)
	pgtest.Execute(t, holder, `BEGIN; UPDATE accounts SET balance = 7 WHERE id = 1; SELECT pg_sleep(0.06), pg_advisory_unlock(1)`)

	require.ErrorContains(t, <-attempted, "has held a lock on public.accounts")
	assert.False(t, hasFenced)
	pgtest.Execute(t, holder, `COMMIT`)
	f.requireLanded(current)
}
