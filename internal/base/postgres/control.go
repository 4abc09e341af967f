package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/process"
)

const startPollInterval = 5 * time.Millisecond

// ErrNotRunning means that the data directory has no running server.
var ErrNotRunning = errors.New("PostgreSQL is not running")

// Start starts the server and waits until it accepts connections. A standby
// does so once it is consistent. Start kills the server if ctx ends first.
func (i *Instance) Start(ctx context.Context) error {
	if i.IsRunning() {
		return fmt.Errorf("PostgreSQL is already running in %s", i.DataDirectory)
	}
	// The lock file may name a reused process id, or the server of which this is a snapshot.
	if err := os.Remove(i.getLockPath()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("remove the stale lock file: %w", err)
	}
	logFile, err := os.OpenFile(i.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("open LogPath: %w", err)
	}
	defer logFile.Close()
	command := exec.CommandContext(context.WithoutCancel(ctx), i.Binaries.GetPath("postgres"), "-D", WorkingDirectoryPath,
		"-p", strconv.Itoa(i.Port), "-c", "listen_addresses=127.0.0.1", "-c", "unix_socket_directories=")
	command.Stdout, command.Stderr = logFile, logFile
	release, err := RunInDirectory(command, i.DataDirectory)
	if err != nil {
		return err
	}
	defer release()
	if !i.Detached {
		command.SysProcAttr.Pdeathsig = syscall.SIGQUIT
	}
	exited, err := process.Start(command)
	if err != nil {
		return err
	}
	for {
		if pid, status := i.readLockFile(); pid == command.Process.Pid && (status == "ready" || status == "standby") {
			return nil
		}
		select {
		case err := <-exited:
			return errors.Join(fmt.Errorf("PostgreSQL exited during startup; %s ends with:\n%s", i.LogPath, process.ReadLogTail(i.LogPath)), err)
		case <-ctx.Done():
			return errors.Join(fmt.Errorf("start PostgreSQL in %s: %w", i.DataDirectory, context.Cause(ctx)), i.Kill(context.WithoutCancel(ctx)))
		case <-time.After(startPollInterval):
		}
	}
}

// IsRunning reports whether any server process uses the data directory.
func (i *Instance) IsRunning() bool {
	_, found := i.FindPostmaster()
	return found || len(i.ListProcesses()) > 0
}

// Stop performs a fast shutdown, with a checkpoint. It does nothing if the
// server is not running.
func (i *Instance) Stop(ctx context.Context) error {
	return i.shutDown(ctx, syscall.SIGINT)
}

// StopImmediately shuts down without a checkpoint. Unlike Kill, it frees the
// server's shared memory segments.
func (i *Instance) StopImmediately(ctx context.Context) error {
	return i.shutDown(ctx, syscall.SIGQUIT)
}

func (i *Instance) shutDown(ctx context.Context, signal syscall.Signal) error {
	if postmaster, found := i.FindPostmaster(); found {
		if err := errors.Join(postmaster.Signal(signal), i.Resume()); err != nil {
			return err
		}
		if err := postmaster.WaitForExit(ctx); err != nil {
			return fmt.Errorf("stop PostgreSQL in %s: %w", i.DataDirectory, err)
		}
	}
	return i.Kill(ctx)
}

// Kill ends every server process with SIGKILL, as in a crash.
func (i *Instance) Kill(ctx context.Context) error {
	for {
		if postmaster, found := i.FindPostmaster(); found {
			// Otherwise it could restart the children that die before it.
			if err := postmaster.Signal(syscall.SIGSTOP); err != nil {
				return err
			}
		}
		processes := i.ListProcesses()
		if len(processes) == 0 {
			return nil
		}
		if err := process.SignalAll(processes, syscall.SIGKILL); err != nil {
			return err
		}
		if err := process.WaitForAll(ctx, processes); err != nil {
			return err
		}
	}
}

// Pause suspends every server process with SIGSTOP. Connections stay open.
func (i *Instance) Pause() error {
	if err := i.signalPostmaster(syscall.SIGSTOP); err != nil {
		return err
	}
	return process.SignalAll(i.ListProcesses(), syscall.SIGSTOP)
}

// Resume undoes Pause.
func (i *Instance) Resume() error {
	return process.SignalAll(i.ListProcesses(), syscall.SIGCONT)
}

// Reload asks the server to read its configuration files again.
func (i *Instance) Reload() error {
	return i.signalPostmaster(syscall.SIGHUP)
}

const promotionPollInterval = 20 * time.Millisecond

// Promote makes a standby a primary, and waits until it accepts writes.
func (i *Instance) Promote(ctx context.Context) error {
	connection, err := pgx.Connect(ctx, i.GetURL("postgres"))
	if err != nil {
		return fmt.Errorf("connect to promote: %w", err)
	}
	defer connection.Close(ctx)
	// pg_promote would hold its snapshot while it waits, and replay of the remaining WAL can conflict with that.
	_, err = connection.Exec(ctx, "SELECT pg_promote(wait => false)")
	for isStandby := true; err == nil && isStandby; {
		time.Sleep(promotionPollInterval)
		err = connection.QueryRow(ctx, "SELECT pg_is_in_recovery()").Scan(&isStandby)
	}
	if err != nil {
		return fmt.Errorf("promote %s: %w", i.GetAddress(), err)
	}
	return nil
}

// ListProcesses returns the postmaster and its children, orphans included.
// They are the postgres processes whose working directory is the data directory.
func (i *Instance) ListProcesses() []process.Identity {
	return process.List(i.newProcessMatcher())
}

func (i *Instance) newProcessMatcher() func(pid int) bool {
	dataDirectory, statErr := os.Stat(i.DataDirectory)
	return func(pid int) bool {
		// The name comes first: it can be read without touching another file system.
		if statErr != nil || !process.HasProgramName(pid, "postgres") {
			return false
		}
		workingDirectory, err := os.Stat(fmt.Sprintf("/proc/%d/cwd", pid))
		return err == nil && os.SameFile(workingDirectory, dataDirectory)
	}
}

func (i *Instance) signalPostmaster(signal syscall.Signal) error {
	postmaster, found := i.FindPostmaster()
	if !found {
		return fmt.Errorf("%w in %s", ErrNotRunning, i.DataDirectory)
	}
	return postmaster.Signal(signal)
}

// FindPostmaster returns the main process of the server, if it is running.
func (i *Instance) FindPostmaster() (process.Identity, bool) {
	pid, _ := i.readLockFile()
	id, found := process.Identify(pid)
	return id, found && i.newProcessMatcher()(pid)
}

func (i *Instance) getLockPath() string {
	return filepath.Join(i.DataDirectory, "postmaster.pid")
}

func (i *Instance) readLockFile() (pid int, status string) {
	const statusLineIndex = 7
	content, _ := os.ReadFile(i.getLockPath())
	lines := strings.Split(string(content), "\n")
	pid, _ = strconv.Atoi(lines[0])
	if len(lines) > statusLineIndex {
		status = strings.TrimSpace(lines[statusLineIndex])
	}
	return pid, status
}
