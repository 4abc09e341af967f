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

	"github.com/pgland/pgland/internal/install/installtest"
	"github.com/pgland/pgland/internal/landing"
	"github.com/pgland/pgland/internal/pgtest"
	"github.com/pgland/pgland/internal/sqlstate"
)

// This is expected to fail: the fence's timeout and the watchdog are signals, which a backend handles only
// while it is scheduled. SIGSTOP simulates CPU starvation. It would delay other tests on the shared server.
func TestUnscheduledBackendReleasesItsRowLocksAtTheFenceTimeout(t *testing.T) {
	t.Parallel()
	f := startFixture(t, installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, schemaSQL+pauseSQL))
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
