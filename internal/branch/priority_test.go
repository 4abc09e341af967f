package branch_test

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/process"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestBusyProcessYieldsOnlyToASlowRequest(t *testing.T) {
	t.Parallel()
	const busySQL = "SELECT count(md5(n::text)) FROM generate_series(1, 300000) n"
	f := newFixture(t, 0)
	branchtest.OpenStorage(t, storage.Pages) // With another kind, a request needs no new snapshot.
	config := f.newConfig()
	config.SpareCount = 0
	branchtest.RunHost(t, config)
	minLSN := f.getFlushLSN()
	busyBranch, connection := f.openRollbackBranch(minLSN)
	identity := pgtest.QueryValue[string](t, connection, serverIdentitySQL)
	busyPID := pgtest.QueryValue[int](t, connection, "SELECT pg_backend_pid()")
	f.waitUntil("the process has used a second of CPU time", func() bool {
		pgtest.Execute(t, connection, busySQL)
		return readProcessStatus(t, busyPID).CPUTime() > 1
	})
	assert.Equal(t, 5, readProcessStatus(t, busyPID).Nice)

	resumeReplay := f.stopOtherServers(config.DataDirectory, busyPID)
	f.Primary.Exec(t, "SELECT pg_logical_emit_message(false, '', repeat('x', 1000000), true)")
	request := branch.Request{Principal: "test", LoginRole: installtest.AppRole, MinLSN: f.getFlushLSN()}
	openErrors := make(chan error, 1)
	go func() {
		_, err := f.fleet.Open(f.ctx, request)
		openErrors <- err
	}()
	f.waitUntil("the process has the niceness 15", func() bool {
		pgtest.Execute(t, connection, busySQL)
		return readProcessStatus(t, busyPID).Nice == 15
	})
	group, err := os.ReadFile(fmt.Sprintf("/proc/%d/autogroup", busyPID))
	if err == nil {
		assert.Contains(t, string(group), "nice 15")
	}
	resumeReplay()
	require.NoError(t, <-openErrors)

	require.NoError(t, busyBranch.Close(f.ctx))
	_, connection = f.openRollbackBranch(minLSN)
	assert.NotEqual(t, identity, pgtest.QueryValue[string](t, connection, serverIdentitySQL))
}

// stopOtherServers sends SIGSTOP to every server in dataDirectory except that of runningPID.
func (f *fixture) stopOtherServers(dataDirectory string, runningPID int) (resume func()) {
	getDirectory := func(pid int) string {
		directory, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid))
		return directory
	}
	listProcesses := func() []process.Identity {
		return slices.DeleteFunc(listServerProcesses(dataDirectory), func(id process.Identity) bool { return getDirectory(id.PID) == getDirectory(runningPID) })
	}
	var stopped []process.Identity
	resume = func() { _ = process.SignalAll(stopped, syscall.SIGCONT) }
	f.t.Cleanup(resume)
	f.waitUntil("the working copy is stopped", func() bool {
		resume()
		stopped = listProcesses()
		require.NoError(f.t, process.SignalAll(stopped, syscall.SIGSTOP))
		return len(stopped) > 1 && len(listProcesses()) == len(stopped)
	})
	return resume
}

func readProcessStatus(t *testing.T, pid int) procfs.ProcStat {
	t.Helper()
	found, err := procfs.NewProc(pid)
	require.NoError(t, err)
	status, err := found.Stat()
	require.NoError(t, err)
	return status
}
