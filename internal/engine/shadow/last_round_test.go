package shadow_test

import (
	"fmt"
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
