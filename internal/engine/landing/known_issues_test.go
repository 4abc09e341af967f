package landing_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// This is expected to fail: the fence's timeout and the watchdog are signals, which a backend handles only
// while it is scheduled. SIGSTOP simulates CPU starvation. It would delay other tests on the shared server.
func TestUnscheduledBackendReleasesItsRowLocksAtTheFenceTimeout(t *testing.T) {
	f := newIsolatedFixture(t, pauseSQL)
	request := f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id = 1; SELECT pause()`)
	f.warm()
	lockTimeout := 2 * generousLimits.FenceTimeout
	f.write(fmt.Sprintf(`SET lock_timeout = %d`, lockTimeout.Milliseconds()))
	pauser := f.Connect(t)
	pgtest.Execute(t, pauser, `SELECT pg_advisory_lock(1)`)
	finished := make(chan error, 1)
	var attempting sync.WaitGroup
	attempting.Go(func() {
		_, err := f.lander.NewLanding(request).Attempt(t.Context())
		finished <- err
	})
	defer attempting.Wait()

	var pid int
	for ; pid == 0 && len(finished) == 0; time.Sleep(time.Millisecond) {
		pid = pgtest.QueryValue[int](t, pauser, `SELECT coalesce(min(pid), 0) FROM pg_locks JOIN pg_stat_activity USING (pid)
			WHERE application_name = $1 AND locktype = 'advisory' AND (classid, objid) = (0, 1) AND NOT granted`, landing.ApplicationName)
	}
	const missedRaceMessage = "race missed: the fence ended before SIGSTOP"
	if pid == 0 {
		require.ErrorAs(t, <-finished, new(*landing.ContentionError))
		t.Skip(missedRaceMessage)
	}
	err := syscall.Kill(pid, syscall.SIGSTOP)
	if errors.Is(err, syscall.ESRCH) {
		t.Skip(missedRaceMessage)
	}
	require.NoError(t, err)
	defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }()

	// lock_timeout does not apply if the stopped backend holds a lightweight lock.
	ctx, cancel := context.WithTimeout(t.Context(), 5*lockTimeout)
	defer cancel()
	_, err = f.customer.Exec(ctx, `UPDATE accounts SET balance = 0 WHERE id = 1`)
	if err == nil || ctx.Err() != nil {
		t.Skip("race missed: the backend was not stopped in its lock wait: ", err)
	}
	require.Equal(t, pgerrcode.LockNotAvailable, sqlstate.GetCode(err), err)
	t.Skip("expected failure: the customer waited for the landing's row lock for ", lockTimeout)
}

// This is expected to fail: a landing locks only the rows that its rehearsal updated before it updates them.
// The test asserts the precondition of XX000. The error itself needs a debugger that stops a backend during its rollback.
func TestRowThatBeganToMatchIsLockedBeforeItsUpdate(t *testing.T) {
	f := newFixture(t, pauseSQL+`UPDATE accounts SET status = 'due' WHERE id = 1;`)
	request := f.prepare("-- pgland:drift max 2\nUPDATE accounts SET balance = balance + 1 WHERE status = 'due'; SELECT pause()", 0, 1)
	f.write(`UPDATE accounts SET status = 'due' WHERE id = 2`)
	pauser := f.Connect(t)
	finished := f.startPausedAttempt(request, pauser)
	f.write(`BEGIN; SELECT FROM accounts WHERE id IN (1, 2) FOR KEY SHARE; COMMIT`)
	exposedIDs := pgtest.QueryValue[[]int](t, pauser, exposedRowsQuery)
	require.NoError(t, pauser.Close(t.Context()))
	require.NoError(t, <-finished)
	require.Equal(t, "101", f.queryText(`SELECT balance FROM accounts WHERE id = 2`))
	require.Equal(t, []int{2}, exposedIDs)
	t.Skip("expected failure: the row has no locker besides its updater, so a rollback can fail a customer's UPDATE")
}

// This is expected to fail: the lock is taken apart from the file's statements, so a computed search path is unknown.
func TestLockAfterAComputedSearchPathTakesOneTable(t *testing.T) {
	t.Parallel()
	for name, setPath := range map[string]string{
		"set_config": `SELECT set_config('search_path', 'public', true);`,
		"function":   `SELECT set_path();`,
		"DO block":   `DO $$ BEGIN SET LOCAL search_path = public; END $$;`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE FUNCTION set_path() RETURNS void LANGUAGE sql AS 'SET LOCAL search_path = public';
				CREATE SCHEMA tenant CREATE TABLE notes (account_id int)`)
			const update = `UPDATE public.accounts SET balance = balance + 1 WHERE id = 1`
			pgtest.Execute(t, f.Connect(t), `BEGIN; INSERT INTO tenant.notes VALUES (1)`)
			f.requireLanded(f.prepare(setPath + `LOCK public.notes;` + update))
			_, err := f.lander.NewLanding(f.prepare(setPath + `LOCK notes;` + update)).Attempt(t.Context())
			require.ErrorAs(t, err, new(*landing.ContentionError))
			t.Skip("expected failure: the landing waits for a writer of tenant.notes, which the file does not lock")
		})
	}
}

// This is expected to fail: an image is parsed from text, which evaluates each domain that the rehearsal has not replaced by its base type.
func TestImageHasEveryRowThatViolatesAnUnvalidatedDomain(t *testing.T) {
	t.Parallel()
	const (
		schema = `CREATE DOMAIN address AS text; CREATE TYPE contact AS (email address);
			CREATE TABLE users (id int PRIMARY KEY, is_closed bool, email address, contact contact);
			INSERT INTO users VALUES (1, true, 'a@b', '(a@b)'), (2, false, 'ann', '(a@b)'), (3, false, 'a@b', '(ann)');
			ALTER DOMAIN address ADD CHECK (VALUE LIKE '%@%') NOT VALID;`
		source = "-- pgland:drift max 2\nDELETE FROM users WHERE is_closed;\n-- pgland:check c\nSELECT FROM pgland_old.users WHERE email IS NULL"
	)
	t.Run("composite type", func(t *testing.T) {
		f := newFixture(t, schema+`UPDATE users SET is_closed = true WHERE id = 3`)
		_, err := f.rehearse(source)
		require.Equal(t, pgerrcode.CheckViolation, requireRefusal(t, err, model.ReasonSQLError).SQLState)
		t.Skip("expected failure: the check fails on the domain inside the composite type")
	})
	t.Run("row that only the landing writes", func(t *testing.T) {
		f := newFixture(t, schema)
		request := f.prepare(source)
		f.write(`UPDATE users SET is_closed = true WHERE id = 2`)
		require.Equal(t, pgerrcode.CheckViolation, f.requireRefused(request, model.ReasonSQLError).SQLState)
		t.Skip("expected failure: the check fails on a domain that the rehearsal's rows satisfied")
	})
}
