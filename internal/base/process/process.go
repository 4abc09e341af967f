// Package process identifies, signals and waits for Linux processes that may
// outlive the program that started them.
//
// A process id alone is not an identity, because the kernel reuses it. An
// [Identity] adds the boot id and the start time, so it can be saved in a file
// and never matches another process.
package process

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
)

const exitPollInterval = 5 * time.Millisecond

// Identity names one process. The zero value names none.
type Identity struct {
	PID int `json:"pid"`
	// StartTime is in clock ticks since boot.
	StartTime string `json:"start_time"`
	BootID    string `json:"boot_id"`
}

var getBootID = sync.OnceValue(func() string {
	content, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content))
})

// Indexes into the fields of /proc/PID/stat that follow the command name.
const stateIndex, parentIndex, threadCountIndex, startTimeIndex = 0, 1, 17, 19

// readStatus returns those fields, or nil if the process does not exist.
func readStatus(pid int) []string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	// The command name, in parentheses, may itself contain spaces and parentheses.
	fields := strings.Fields(string(content[bytes.LastIndexByte(content, ')')+1:]))
	if len(fields) <= startTimeIndex {
		return nil
	}
	return fields
}

// Identify returns the identity of the running process pid. It reports false
// if there is none or it has exited.
func Identify(pid int) (Identity, bool) {
	fields := readStatus(pid)
	// A zombie's other threads may still hold its sockets.
	if fields == nil || fields[stateIndex] == "X" || fields[stateIndex] == "Z" && fields[threadCountIndex] == "1" {
		return Identity{}, false
	}
	return Identity{PID: pid, StartTime: fields[startTimeIndex], BootID: getBootID()}, true
}

// IsPaused reports whether a signal has stopped the process.
func (id Identity) IsPaused() bool {
	fields := readStatus(id.PID)
	return fields != nil && fields[stateIndex] == "T" && id.IsRunning()
}

// IsRunning reports whether the process exists. A paused process is running.
func (id Identity) IsRunning() bool {
	current, found := Identify(id.PID)
	return found && current == id
}

// Signal sends signal to the process, and does nothing if it has exited.
func (id Identity) Signal(signal syscall.Signal) error {
	if id.PID <= 0 {
		return nil
	}
	// The handle is a pidfd, so the process checked below is the one signalled.
	handle, err := os.FindProcess(id.PID)
	if err != nil {
		return fmt.Errorf("open process %d: %w", id.PID, err)
	}
	defer func() { _ = handle.Release() }()
	if !id.IsRunning() {
		return nil
	}
	if err := handle.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send %s to process %d: %w", signal, id.PID, err)
	}
	return nil
}

// WaitForExit returns when the process has exited or ctx ends.
func (id Identity) WaitForExit(ctx context.Context) error {
	for id.IsRunning() {
		if clock.Sleep(ctx, exitPollInterval) != nil {
			return fmt.Errorf("wait for process %d to exit: %w", id.PID, context.Cause(ctx))
		}
	}
	return nil
}

// Start starts command and reaps it in the background. The channel receives
// the result of its Wait.
func Start(command *exec.Cmd) (<-chan error, error) {
	started, exited := make(chan error, 1), make(chan error, 1)
	go func() {
		// SysProcAttr.Pdeathsig fires when the forking thread ends, so keep that thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			exited <- command.Wait()
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Path, err)
	}
	return exited, nil
}

// ReadLogTail returns the end of the log file at path, for an error message.
func ReadLogTail(path string) string {
	const maxByteCount = 2000
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err.Error()
	}
	buffer := make([]byte, maxByteCount)
	byteCount, _ := file.ReadAt(buffer, max(0, info.Size()-maxByteCount))
	return strings.TrimSpace(string(buffer[:byteCount]))
}
