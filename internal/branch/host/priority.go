package host

// Every request for the present moment waits for WAL replay, the page store and a new postmaster. A few
// scans can occupy all cores, so they yield once that wait is long. Until then they keep their priority,
// because on a shared machine they would yield to every other program too. See journal/soak.md.

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/pgland/pgland/model"
)

const (
	branchNiceness = 5
	// A process is busy if it is running, has used busyCPUTime, and its branch is at least that old.
	busyCPUTime = 500 * time.Millisecond
	// With busyNiceness, a process gets 3% of a core beside one with the default priority.
	busyNiceness = 15
	// slowRequestDuration is the wait for a server that demotes the busy processes.
	slowRequestDuration = 500 * time.Millisecond
)

// lowerPriority applies to the postmaster pid, and so to each session that it starts.
func (h *host) lowerPriority(pid int) {
	if err := errors.Join(
		unix.Setpriority(unix.PRIO_PROCESS, pid, branchNiceness),
		os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("1000"), 0)); err != nil {
		h.logger.Debug("cannot lower a branch's priority", "error", err)
	}
}

// demoteBusyProcesses gives busyNiceness to the busy processes of all branches, if requests are slow or replay is behind.
func (h *host) demoteBusyProcesses() {
	if h.servers.getLongestWait() < slowRequestDuration && h.replica.GetStatus().State == model.BranchHostReady {
		return
	}
	for _, current := range h.branches.list() {
		if time.Since(current.openedAt) < busyCPUTime {
			continue
		}
		err := current.server.demoteBusyProcesses()
		if current.baseline != nil {
			err = errors.Join(err, current.baseline.demoteBusyProcesses())
		}
		if err != nil {
			h.logger.Debug("cannot lower the priority of a branch's busy process", "error", err)
		}
	}
}

func (s *server) demoteBusyProcesses() error {
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", s.GetPID()))
	for field := range strings.FieldsSeq(string(children)) {
		status, exists := readProcessStatus(field)
		if exists && status.State == "R" && status.Nice < busyNiceness && status.CPUTime() >= busyCPUTime.Seconds() {
			s.hasDemotedProcess.Store(true)
			err = errors.Join(err, demoteProcess(status))
		}
	}
	return err
}

func readProcessStatus(pidText string) (status procfs.ProcStat, exists bool) {
	pid, err := strconv.Atoi(pidText)
	if err != nil {
		return status, false
	}
	found, err := procfs.NewProc(pid)
	if err == nil {
		status, err = found.Stat()
	}
	return status, err == nil
}

// demoteProcess also lowers the priority of the process's autogroup. Each PostgreSQL process leads
// a session, and with autogroups, a niceness counts only among the processes of one session.
func demoteProcess(status procfs.ProcStat) error {
	var groupErr error
	if status.Session == status.PID {
		groupErr = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", status.PID), []byte(strconv.Itoa(busyNiceness)), 0)
	}
	if errors.Is(groupErr, unix.EAGAIN) {
		return nil // The kernel allows an ordinary user ten such writes a second. The next check repeats it.
	}
	if errors.Is(groupErr, os.ErrNotExist) {
		groupErr = nil
	}
	return errors.Join(groupErr, unix.Setpriority(unix.PRIO_PROCESS, status.PID, busyNiceness))
}
