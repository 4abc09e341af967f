package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
)

func listPIDs() []int {
	entries, _ := os.ReadDir("/proc")
	var pids []int
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}

// List returns the running processes for whose id match reports true.
func List(match func(pid int) bool) []Identity {
	var identities []Identity
	for _, pid := range listPIDs() {
		if !match(pid) {
			continue
		}
		// Match again, in case the id was reused before Identify.
		if id, found := Identify(pid); found && match(pid) {
			identities = append(identities, id)
		}
	}
	return identities
}

// HasProgramName reports whether process pid runs a program called name.
func HasProgramName(pid int, name string) bool {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
	return string(content) == name+"\n"
}

// ListByWorkingDirectory returns the processes of the named program whose
// working directory is under directory, an absolute path without symbolic links.
func ListByWorkingDirectory(programName, directory string) []Identity {
	return List(func(pid int) bool {
		workingDirectory, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid))
		return strings.HasPrefix(workingDirectory, directory+"/") && HasProgramName(pid, programName)
	})
}

// ListTree returns the process, followed by its descendants.
func (id Identity) ListTree() []Identity {
	children := map[string][]Identity{}
	for _, pid := range listPIDs() {
		if fields := readStatus(pid); fields != nil {
			parent := fields[parentIndex]
			children[parent] = append(children[parent], Identity{PID: pid, StartTime: fields[startTimeIndex], BootID: getBootID()})
		}
	}
	if !id.IsRunning() {
		return nil
	}
	tree := []Identity{id}
	for index := 0; index < len(tree); index++ {
		tree = append(tree, children[strconv.Itoa(tree[index].PID)]...)
	}
	return tree
}

// SignalAll sends signal to each of the processes.
func SignalAll(identities []Identity, signal syscall.Signal) error {
	var errs []error
	for _, id := range identities {
		errs = append(errs, id.Signal(signal))
	}
	return errors.Join(errs...)
}

// WaitForAll returns when all the processes have exited or ctx ends.
func WaitForAll(ctx context.Context, identities []Identity) error {
	for _, id := range identities {
		if err := id.WaitForExit(ctx); err != nil {
			return err
		}
	}
	return nil
}
