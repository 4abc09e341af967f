package fence_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/process"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// newLoggingFixture returns a fixture on a node with a log collector, and a function that
// simulates a stalled log disk by pausing that collector and filling its pipe.
func newLoggingFixture(t *testing.T) (f *fixture, blockLog func() (unblockLog func())) {
	node := pgtest.NewCluster(t, 0, postgres.Settings{"logging_collector": "on"}).Primary
	f = newFixtureOn(t, installtest.InstallInto(t, node.Database, schemaSQL))
	f.runner.Limits.FenceTimeout = time.Second
	collectors := process.List(func(pid int) bool {
		workingDirectory, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid))
		title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		return workingDirectory == node.Instance.DataDirectory && bytes.Contains(title, []byte(": logger"))
	})
	require.Len(t, collectors, 1)
	return f, func() func() {
		require.NoError(t, collectors[0].Signal(syscall.SIGSTOP))
		filler := f.startCustomer(`DO $$ BEGIN RAISE LOG '%', repeat('x', 4000000); END $$`)
		return func() {
			assert.NoError(t, collectors[0].Signal(syscall.SIGCONT))
			assert.NoError(t, <-filler)
		}
	}
}

func TestInterruptReleasesLocksWhileTheServerLogIsBlocked(t *testing.T) {
	t.Parallel()
	f, blockLog := newLoggingFixture(t)
	unblockLog := blockLog()
	defer unblockLog()

	err := f.run(func(ctx context.Context, guard *fence.Guard) error {
		f.executeLocking(ctx, guard, 0, creditSQL)
		sleep := f.connection.PgConn().Exec(ctx, `SELECT pg_sleep(60)`)
		require.NoError(t, pgtest.ReceiveValue(t, f.startCustomer(customerSQL)))
		return sleep.Close()
	})
	requireFenceError(t, err, fence.KindTimeout)
}

// This is expected to fail: no signal ends a write to the server log.
func TestLoggedLandingReleasesLocksWhileTheServerLogIsBlocked(t *testing.T) {
	t.Parallel()
	f, blockLog := newLoggingFixture(t)
	f.Exec(t, `ALTER ROLE `+f.connection.Config().User+` SET log_statement = 'all'`)
	f.connect()
	customer := f.Connect(t)
	pgtest.Execute(t, customer, fmt.Sprintf(`SET log_min_messages = panic; SET lock_timeout = %d`, 2*f.runner.Limits.FenceTimeout.Milliseconds()))
	var customerError error
	_ = f.run(func(ctx context.Context, guard *fence.Guard) error { // Only the customer's wait matters.
		f.executeLocking(ctx, guard, 0, creditSQL)
		unblockLog := blockLog()
		// The log entry of this statement exceeds the pipe's capacity.
		sleep := f.connection.PgConn().Exec(ctx, `SELECT pg_sleep(60) --`+strings.Repeat("x", 70_000))
		_, customerError = customer.Exec(t.Context(), customerSQL)
		unblockLog()
		return sleep.Close()
	})
	require.Equal(t, pgerrcode.LockNotAvailable, sqlstate.GetCode(customerError))
	t.Skip("expected failure: the customer waited for twice the fence's timeout")
}

// PostgreSQL logs a termination before it releases locks, unless log_min_messages is panic.
func TestDumpsAndTracesKeepTheServerLogOff(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.run(func(ctx context.Context, _ *fence.Guard) error {
		for _, call := range []string{
			`set_plan_dumps($1, true, NULL)`, `set_plan_dumps($1, false, NULL)`,
			`set_tracing($1, true)`, `set_plan_dumps($1, true, NULL)`, `set_plan_dumps($1, false, NULL)`, `set_tracing($1, false)`,
		} {
			_, err := f.connection.Exec(ctx, `SELECT pgland.`+call, secret)
			require.NoError(t, err)
			assert.Equal(t, "panic", pgtest.QueryValue[string](t, f.connection, `SHOW log_min_messages`), call)
		}
		return nil
	}))
}
