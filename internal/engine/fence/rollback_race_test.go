package fence_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// updateDuringRollback attaches a debugger to the guarded backend. That stops the backend
// once its next rollback is in the commit log, until a customer's update has returned or waits.
func (f *fixture) updateDuringRollback() <-chan error {
	debugger := exec.CommandContext(f.t.Context(), "gdb", "--quiet", "--nx", "--pid", fmt.Sprint(f.connection.PgConn().PID()),
		"--ex", "break TransactionIdAbortTree", "--ex", `echo ATTACHED\n`, "--ex", "continue", "--ex", "finish", "--ex", `echo STOPPED\n`)
	input, err := debugger.StdinPipe()
	require.NoError(f.t, err)
	output, err := debugger.StdoutPipe()
	require.NoError(f.t, err)
	require.NoError(f.t, debugger.Start())
	lines := bufio.NewScanner(output)
	waitForLine := func(suffix string) {
		for lines.Scan() {
			if strings.HasSuffix(lines.Text(), suffix) {
				return
			}
		}
		f.t.Errorf("gdb did not print %s", suffix)
	}
	waitForLine("ATTACHED")
	customer := pgtest.Connect(f.t, f.AppURL)
	monitor := f.Connect(f.t)
	finished := make(chan error, 1)
	go func() {
		waitForLine("STOPPED")
		updated := make(chan error, 1)
		go func() {
			_, err := customer.Exec(f.t.Context(), customerSQL)
			updated <- err
		}()
		var err error
		for isWaiting := false; err == nil && !isWaiting && len(updated) == 0; {
			err = monitor.QueryRow(f.t.Context(), `SELECT pg_blocking_pids($1) <> '{}'`, customer.PgConn().PID()).Scan(&isWaiting)
		}
		finished <- errors.Join(err, input.Close(), debugger.Wait(), <-updated)
	}()
	return finished
}

// The cluster is the test's own, because the commit of any other transaction hides one form of the race.
func TestUpdateThatMeetsARollbackSucceeds(t *testing.T) {
	_, err := exec.LookPath("gdb")
	if err != nil || os.Geteuid() != 0 {
		t.Skip("this test needs gdb and root")
	}
	t.Parallel()
	f := newFixtureOn(t, installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, schemaSQL))
	errRollBack := errors.New("roll back")
	var customer <-chan error
	update := func(ctx context.Context, guard *fence.Guard) error {
		f.lockAndExecute(ctx, guard, f.listAccountLocks(0), creditSQL)
		require.NoError(t, <-f.startCustomer(`INSERT INTO ledger VALUES (1)`)) // The row gets a multixact.
		customer = f.updateDuringRollback()
		return errRollBack
	}
	require.ErrorIs(t, f.run(update), errRollBack)
	assert.NoError(t, <-customer)
	require.NoError(t, f.run(func(ctx context.Context, guard *fence.Guard) error {
		for range 2 {
			require.ErrorIs(t, guard.Try(ctx, func(ctx context.Context) error { return update(ctx, guard) }), errRollBack)
			assert.NoError(t, <-customer)
		}
		return nil
	}))
	assert.Equal(t, "(800,3)", f.queryText(stateSQL))
}
