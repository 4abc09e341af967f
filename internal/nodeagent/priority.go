package nodeagent

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// startTimeIndex is the position of the start time among the fields of /proc/PID/stat that follow the name.
const startTimeIndex = 19

var errForeignProcess = errors.New("the backend is not a process of this machine and PID namespace: database_url must name the local node, without a pooler")

func setPriority(threadID int, priority Priority, flags uint64) error {
	attributes, err := unix.SchedGetAttr(threadID, 0)
	if err != nil {
		return err
	}
	next := unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: uint32(priority), Nice: attributes.Nice, Flags: flags}
	if priority == priorityNormal {
		next.Policy = unix.SCHED_NORMAL
	}
	err = unix.SchedSetAttr(threadID, &next, 0)
	if errors.Is(err, unix.EPERM) {
		return fmt.Errorf("set a real-time priority, which needs CAP_SYS_NICE: %w", err)
	}
	return err
}

// RaiseOwnPriority gives every thread of this process the agent's priority. Later
// threads inherit it.
func RaiseOwnPriority() error {
	// The second pass finds a thread that was created during the first.
	for range 2 {
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		for _, thread := range threads {
			err = setPriority(thread.PID, priorityAgent, 0)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func readProcessStatus(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// backendSet changes the priorities of one postmaster's children.
type backendSet struct {
	postmasterPID int
	priorities    map[int]Priority
}

// findBackends returns the set that contains the backend pid, whose own reading of its
// /proc/self/stat is statusLine.
func findBackends(pid int, statusLine string) (*backendSet, error) {
	status, err := readProcessStatus(pid)
	fields := strings.Fields(statusLine[strings.LastIndexByte(statusLine, ')')+1:])
	if err != nil || len(fields) <= startTimeIndex || fields[startTimeIndex] != strconv.FormatUint(status.Starttime, 10) {
		return nil, errForeignProcess
	}
	return &backendSet{postmasterPID: status.PPID, priorities: map[int]Priority{}}, nil
}

// setPriority does nothing if the backend pid has ended.
func (s *backendSet) setPriority(pid int, priority Priority) error {
	status, err := readProcessStatus(pid)
	if err == nil && status.PPID == s.postmasterPID {
		err = setPriority(pid, priority, unix.SCHED_FLAG_RESET_ON_FORK)
	}
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH) {
		return nil
	}
	return err
}

// applyPriorities gives every backend that is not in priorities the normal policy.
func (s *backendSet) applyPriorities(priorities map[int]Priority) error {
	var failures []error
	for pid := range s.priorities {
		if priorities[pid] == priorityNormal {
			failures = append(failures, s.setPriority(pid, priorityNormal))
		}
	}
	for pid, priority := range priorities {
		if s.priorities[pid] != priority {
			failures = append(failures, s.setPriority(pid, priority))
		}
	}
	s.priorities = priorities
	return errors.Join(failures...)
}
