package landing_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// exposedRowsQuery lists the accounts on which a customer's UPDATE could fail if it met the
// landing's rollback: their updater does not also lock them under another transaction ID.
const exposedRowsQuery = `
	SELECT coalesce(array_agg(id ORDER BY id), '{}') FROM accounts WHERE id IN (1, 2) AND NOT EXISTS (
	  SELECT FROM pg_get_multixact_members(xmax) updater, pg_get_multixact_members(xmax) locker
	  WHERE updater.mode = 'nokeyupd' AND locker.mode = 'fornokeyupd' AND locker.xid <> updater.xid)`

func TestRowsAreLockedAndUpdatedUnderDifferentTransactionIDs(t *testing.T) {
	t.Parallel()
	const (
		update     = `UPDATE accounts SET balance = balance + 1 WHERE id IN (1, 2);`
		longUpdate = `UPDATE accounts SET balance = balance + 1 WHERE id > 2;`
		extraSQL   = pauseSQL + `
			INSERT INTO accounts SELECT id, 100 FROM generate_series(101, 2500) id;
			CREATE FUNCTION credit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + update + ` RETURN NULL; END $$;
			CREATE TRIGGER credit AFTER INSERT ON notes EXECUTE FUNCTION credit();`
	)
	for name, test := range map[string]struct {
		change      string
		slowIndexes []int
		isDryRun    bool
	}{
		"keyed fence":                     {change: update},
		"gated fence":                     {change: `UPDATE accounts SET balance = balance + 1 WHERE id < 3;`},
		"trigger":                         {change: `INSERT INTO notes VALUES (3, 'third');`},
		"upsert":                          {change: `INSERT INTO accounts VALUES (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1;`},
		"dry run":                         {change: `UPDATE accounts SET balance = balance + 1 WHERE id < 3;`, isDryRun: true},
		"early statement":                 {change: update, slowIndexes: []int{0, 1}},
		"early trigger":                   {change: `INSERT INTO notes VALUES (3, 'third');`, slowIndexes: []int{0, 1}},
		"second early statement":          {change: longUpdate + update, slowIndexes: []int{0, 1, 2}},
		"more statements than savepoints": {change: strings.Repeat(`UPDATE accounts SET balance = 1 + balance WHERE id = 3;`, 8) + update, slowIndexes: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}},
		"fence after a long statement":    {change: longUpdate + update, slowIndexes: []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, extraSQL)
			request := f.prepare(test.change+`SELECT pause()`, test.slowIndexes...)
			if !test.isDryRun {
				f.warm()
				f.lander.WaitForSessionResets()
			}
			pauser := f.Connect(t)
			finished := f.startPausedAttempt(request, pauser)
			f.write(`BEGIN; SELECT FROM accounts WHERE id IN (1, 2) FOR KEY SHARE; COMMIT`)
			var exposedIDs []int
			require.NoError(t, pauser.QueryRow(t.Context(), exposedRowsQuery).Scan(&exposedIDs))
			assert.Empty(t, exposedIDs)
			require.NoError(t, pauser.Close(t.Context()))
			if err := <-finished; err != nil {
				require.ErrorAs(t, err, new(*landing.ContentionError)) // The pause outlasted the fence.
			}
		})
	}
}

// startLockWaits keeps one customer waiting for another, each time until just after
// its deadlock check, which the database makes after 200 ms.
func (f *fixture) startLockWaits() {
	f.write(`BEGIN; SELECT FROM accounts WHERE id = 3 FOR UPDATE`)
	waiter := pgtest.Connect(f.t, f.AppURL)
	var waits sync.WaitGroup
	waits.Go(func() {
		for f.t.Context().Err() == nil {
			_, err := waiter.Exec(context.Background(), `SET LOCAL lock_timeout = '220ms'; UPDATE accounts SET balance = 0 WHERE id = 3`)
			assert.ErrorContains(f.t, err, "lock timeout")
		}
	})
	f.t.Cleanup(waits.Wait)
}

// The landing could complete a cycle at any moment, and the customer that looks
// for one would be the victim.
func TestLandingEndsBeforeACustomersDeadlockCheck(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		slowIndexes []int
		isDryRun    bool
	}{"fence": {}, "dry run": {isDryRun: true}, "early statement": {slowIndexes: []int{0, 1}}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, pauseSQL)
			f.Exec(t, `ALTER DATABASE `+f.Name+` SET deadlock_timeout = '200ms'`)
			f.lander.Fences.Limits.FenceTimeout = 20 * time.Second
			request := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id < 2; SELECT pause()`)
			for _, index := range test.slowIndexes {
				request.Evidence.Durations[index] = time.Minute
			}
			if !test.isDryRun {
				f.warm()
				f.lander.WaitForSessionResets()
			}
			finished := f.startPausedAttempt(request, f.Connect(t))
			f.startLockWaits()
			assert.Contains(t, requireContention(t, <-finished, landing.ContentionTimeout).Detail, "nearly deadlock_timeout")
		})
	}
}
