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

	"github.com/pgland/pgland/internal/fence"
	"github.com/pgland/pgland/internal/install/installtest"
	"github.com/pgland/pgland/internal/pgtest"
)

// updateDuringRollback attaches a debugger to the guarded backend. That stops the backend
// once its next rollback is in the commit log, until a customer's update has returned.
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
	finished := make(chan error, 1)
	go func() {
		waitForLine("STOPPED")
		_, err := customer.Exec(f.t.Context(), `SET lock_timeout = '10s'; `+customerSQL)
		finished <- errors.Join(err, input.Close(), debugger.Wait())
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
	require.NoError(t, <-f.startCustomer(`BEGIN; INSERT INTO ledger VALUES (1)`))
	errRollBack := errors.New("roll back")
	var customer <-chan error
	update := func(ctx context.Context, guard *fence.Guard) error {
		f.executeLocking(ctx, guard, 0, creditSQL)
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
	assert.Equal(t, "(800,0)", f.queryText(stateSQL))
}
