package nodeagent

import (
	"context"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startSiblings returns a set of two processes: one sleeps as in a spinlock, and one as in a wait for its client.
func startSiblings(t *testing.T) (backends *backendSet, waiterPID, idlePID int) {
	t.Parallel()
	parent := exec.CommandContext(t.Context(), "sh", "-c", "sleep 600 | cat")
	parent.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	parent.Cancel = func() error { return syscall.Kill(-parent.Process.Pid, syscall.SIGKILL) }
	require.NoError(t, parent.Start())
	t.Cleanup(func() { _ = parent.Wait() })
	backends = &backendSet{postmasterPID: parent.Process.Pid}
	var pids []int
	require.Eventually(t, func() bool {
		pids, _ = backends.listPIDs()
		return len(pids) == 2 && isWaitingForInternalLock(pids[0])
	}, time.Minute, time.Millisecond)
	err := backends.setPriority(pids[0], priorityGuarded)
	if err != nil {
		t.Skip(err)
	}
	return backends, pids[0], pids[1]
}

func TestOtherProcessesInheritAPriorityWhileAWatchedOneWaits(t *testing.T) {
	backends, waiterPID, idlePID := startSiblings(t)
	current := newInheritance(backends)
	current.setWatchedPIDs([]int{idlePID})
	for range 2 {
		assert.False(t, current.hasLastingWaiter())
	}

	current.setWatchedPIDs([]int{idlePID, waiterPID})
	ctx, cancel := context.WithCancel(t.Context())
	finished := make(chan error, 1)
	go func() { finished <- current.run(ctx) }()
	require.Eventually(t, func() bool { return readPriority(idlePID) == priorityInherited }, time.Minute, time.Millisecond)
	cancel()
	require.ErrorIs(t, <-finished, context.Canceled)
	assert.Equal(t, priorityNormal, readPriority(idlePID))
	assert.Equal(t, priorityGuarded, readPriority(waiterPID))
}

func TestInheritedPriorityOfAStoppedAgentIsReset(t *testing.T) {
	backends, _, idlePID := startSiblings(t)
	require.NoError(t, backends.replacePriority(idlePID, priorityNormal, priorityInherited))
	require.NoError(t, backends.resetInheritedPriorities())
	assert.Equal(t, priorityNormal, readPriority(idlePID))
}

func TestRoundRaisesOnlyAFewRunnableProcessesAtOnce(t *testing.T) {
	backends, _, idlePID := startSiblings(t)
	pids := []int{idlePID}
	for range 2 {
		loop := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
		require.NoError(t, loop.Start())
		t.Cleanup(func() { _ = loop.Wait() })
		require.Eventually(t, func() bool { return readCPUTime(loop.Process.Pid) > 20*time.Millisecond }, time.Minute, time.Millisecond)
		pids = append(pids, loop.Process.Pid)
	}
	current := startRound(backends, pids, map[int]bool{idlePID: true})
	current.raisePending(1)
	priorities := []Priority{readPriority(pids[0]), readPriority(pids[1]), readPriority(pids[2])}
	current.lowerPriorities(true)
	require.NoError(t, current.err)
	assert.Equal(t, []Priority{priorityInherited, priorityInherited, priorityNormal}, priorities)
	assert.False(t, current.isLight[pids[1]])
	assert.Equal(t, priorityNormal, readPriority(pids[1]))
}

func TestThreadsOfTheAgentShareACPU(t *testing.T) {
	_, _, idlePID := startSiblings(t)
	require.NoError(t, setPriority(idlePID, priorityAgent, 0))
	attributes, err := unix.SchedGetAttr(idlePID, 0)
	require.NoError(t, err)
	require.EqualValues(t, unix.SCHED_RR, attributes.Policy)
}
