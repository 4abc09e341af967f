package nodeagent

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"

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
	if priority == priorityInherited || priority == priorityAgent {
		// If the agent stops during a round, the node's processes still share the CPUs. A thread of Go's runtime
		// can busy-wait for another of the agent's threads, which SCHED_FIFO would never run on the same CPU.
		next.Policy = unix.SCHED_RR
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

// LockMemory keeps the kernel from evicting this process's pages, so that it does not wait
// for the disk while backends have a priority.
func LockMemory() error { return unix.Mlockall(unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT) }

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
	// mutex makes each change of one priority atomic.
	mutex sync.Mutex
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && status.PPID == s.postmasterPID {
		err = setPriority(pid, priority, unix.SCHED_FLAG_RESET_ON_FORK)
	}
	return ignoreEndedProcess(err)
}

// replacePriority does nothing unless pid, which listPIDs has just returned, has oldPriority.
func (s *backendSet) replacePriority(pid int, oldPriority, newPriority Priority) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attributes, err := unix.SchedGetAttr(pid, 0)
	if err == nil && Priority(attributes.Priority) == oldPriority && (attributes.Policy == unix.SCHED_NORMAL || attributes.Policy == unix.SCHED_RR) {
		err = setPriority(pid, newPriority, unix.SCHED_FLAG_RESET_ON_FORK)
	}
	return ignoreEndedProcess(err)
}

func (s *backendSet) listPIDs() (pids []int, err error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%[1]d/task/%[1]d/children", s.postmasterPID))
	for field := range strings.FieldsSeq(string(content)) {
		pid, _ := strconv.Atoi(field) // The kernel formats valid values.
		pids = append(pids, pid)
	}
	return pids, err
}

// resetInheritedPriorities ends a round of inheritance during which an earlier agent stopped.
func (s *backendSet) resetInheritedPriorities() error {
	pids, err := s.listPIDs()
	for _, pid := range pids {
		err = errors.Join(err, s.replacePriority(pid, priorityInherited, priorityNormal))
	}
	return err
}

func ignoreEndedProcess(err error) error {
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
