package nodeagent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	inversionPollInterval = time.Millisecond
	// inheritedCPUTime is what one process can use with priorityInherited in one round.
	// PostgreSQL holds an internal lock for microseconds of CPU time.
	inheritedCPUTime = 200 * time.Microsecond
	// A round ends when no process has used up that time for roundIdleTimeout. Every runnable one then has.
	roundIdleTimeout = time.Millisecond
	// runnableFunction is the result of readWaitFunction for a process that does not sleep.
	runnableFunction = "0"
)

// inheritance is priority inheritance for PostgreSQL's lightweight locks and spinlocks. A
// commit or rollback needs several, and their holder can be runnable without a CPU for
// hundreds of milliseconds. PostgreSQL does not record that holder, so every process of the
// node inherits a priority, for inheritedCPUTime (journal/node-agent.md).
type inheritance struct {
	backends    *backendSet
	watchedPIDs atomic.Pointer[[]int]
	changed     chan struct{}
	// cpuTimes has those of the watched processes at the last poll.
	cpuTimes map[int]time.Duration
	// isLight is that of the last round.
	isLight map[int]bool
}

func newInheritance(backends *backendSet) *inheritance {
	return &inheritance{backends: backends, changed: make(chan struct{}, 1)}
}

// setWatchedPIDs replaces the processes whose waits start a round.
func (i *inheritance) setWatchedPIDs(pids []int) {
	i.watchedPIDs.Store(&pids)
	select {
	case i.changed <- struct{}{}:
	default:
	}
}

func (i *inheritance) run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-i.changed:
		}
		for len(*i.watchedPIDs.Load()) > 0 && ctx.Err() == nil {
			sleepPrecisely(inversionPollInterval)
			if !i.hasLastingWaiter() {
				continue
			}
			err := i.runRound()
			if err != nil {
				return err
			}
		}
	}
}

// hasLastingWaiter reports whether a watched process has waited since the previous call.
func (i *inheritance) hasLastingWaiter() (hasWaiter bool) {
	previousCPUTimes := i.cpuTimes
	i.cpuTimes = map[int]time.Duration{}
	for _, pid := range *i.watchedPIDs.Load() {
		i.cpuTimes[pid] = readCPUTime(pid)
		hasWaiter = hasWaiter || (i.cpuTimes[pid] == previousCPUTimes[pid] && isWaitingForInternalLock(pid))
	}
	return hasWaiter
}

// runRound gives priorityInherited to every process with the normal policy, until it has
// used inheritedCPUTime or no watched process waits.
func (i *inheritance) runRound() error {
	pids, err := i.backends.listPIDs()
	current := startRound(i.backends, pids, i.isLight)
	for isOver := false; !isOver; {
		current.raisePending(max(runtime.NumCPU()/2, 1))
		sleepPrecisely(inheritedCPUTime / 2)
		isOver = time.Since(current.progressedAt) >= roundIdleTimeout || !slices.ContainsFunc(*i.watchedPIDs.Load(), isWaitingForInternalLock)
		current.lowerPriorities(isOver)
	}
	i.isLight = current.isLight
	return errors.Join(err, current.err)
}

// readWaitFunction returns the kernel function in which the process pid sleeps, or "" if it has ended.
func readWaitFunction(pid int) string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", pid))
	return string(content)
}

// isWaitingForInternalLock classifies the wait of the process pid. A lightweight
// lock uses a semaphore, a spinlock uses nanosleep, and PostgreSQL's other waits use epoll.
func isWaitingForInternalLock(pid int) bool {
	function := readWaitFunction(pid)
	return strings.Contains(function, "futex") || strings.Contains(function, "nanosleep")
}

// readCPUTime returns 0 if the process pid has ended.
func readCPUTime(pid int) time.Duration {
	// This is the result of clock_getcpuclockid(3).
	clockID := int32(^pid<<3 | 2)
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(clockID, &cpuTime)
	return time.Duration(cpuTime.Nano())
}

// sleepPrecisely avoids Go's timers, which round duration up to a millisecond. It keeps its
// processor, because each handoff wakes several threads of the runtime.
func sleepPrecisely(duration time.Duration) {
	timeout := unix.NsecToTimespec(duration.Nanoseconds())
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0) // A signal only shortens the sleep.
}
