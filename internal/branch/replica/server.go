package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/process"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/branch/wal"
)

const (
	logName    = "pgland.log"
	volumeName = "data"
	// The server and its WAL sender listen on Unix sockets in the data directory.
	serverPort, senderPort = 5432, 5433
	// The status in postmaster.pid is polled at intervals that grow between these.
	minPollInterval, maxPollInterval = time.Millisecond, 50 * time.Millisecond
	// exitTimeout is how long an immediate shutdown may take before SIGKILL.
	exitTimeout = 10 * time.Second
)

// defaultSettings can be overridden by Options.Settings.
var defaultSettings = postgres.Settings{
	"max_connections":                     "20",
	"autovacuum":                          "off",
	"autovacuum_freeze_max_age":           "2000000000",
	"autovacuum_multixact_freeze_max_age": "2000000000",
	"checkpoint_timeout":                  "1d",
	"max_wal_size":                        "1TB",
	"wal_buffers":                         "1MB",
	"wal_retrieve_retry_interval":         "20ms",
	"maintenance_io_concurrency":          "1000",
	"wal_decode_buffer_size":              "4MB",
	"log_checkpoints":                     "off",
	"log_min_error_statement":             "panic",
	"lc_messages":                         "C",
	// Once the buffers are full, the background writer takes the writes off redo.
	"bgwriter_delay":        "10ms",
	"bgwriter_lru_maxpages": "10000",
}

// requiredSettings override all others.
var requiredSettings = postgres.Settings{
	// A branch has no network port, and nothing on it connects to another server.
	"listen_addresses":                "",
	"port":                            strconv.Itoa(serverPort),
	"unix_socket_directories":         postgres.WorkingDirectoryPath,
	"archive_mode":                    "off",
	"max_wal_senders":                 "0",
	"max_logical_replication_workers": "0",
	"synchronous_standby_names":       "",
	// A directory is never recovered after a crash, so it needs no durability.
	"fsync":               "off",
	"full_page_writes":    "off",
	"restart_after_crash": "off",
	"wal_init_zero":       "off",
	"wal_recycle":         "off",
	// See wal.Log.WriteCheckpoint and wal.Log.ReadBoundary.
	"hot_standby":                "off",
	"wal_level":                  "replica",
	"wal_keep_size":              "2GB",
	"wal_receiver_timeout":       "0",
	"allow_in_place_tablespaces": "on",
	// Rehearsals find what they read in the statistics.
	"track_counts":    "on",
	"track_functions": "all",
}

// launcher starts and destroys the servers of one Replica.
type launcher struct {
	options Options
	profile atomic.Pointer[profile]
	// cloneFlags gives each server an empty network namespace, where permitted.
	cloneFlags uintptr
	removals   sync.WaitGroup
}

func newLauncher(ctx context.Context, options Options) (*launcher, error) {
	launcher := &launcher{options: options, cloneFlags: syscall.CLONE_NEWNET}
	directory := filepath.Join(options.Directory, volumesName)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		instance := postgres.Instance{DataDirectory: filepath.Join(directory, entry.Name(), volumeName)}
		if err := instance.StopImmediately(ctx); err != nil {
			return nil, fmt.Errorf("stop a server of an earlier process: %w", err)
		}
		launcher.removeVolume(instance.DataDirectory)
	}

	if os.Geteuid() != 0 {
		launcher.cloneFlags |= syscall.CLONE_NEWUSER
	}
	command, release, err := launcher.newCommand("/", "--version")
	if err != nil {
		return nil, err
	}
	defer release()
	if err := command.Run(); err != nil {
		options.Logger.Warn("branches will share the host's network namespace, because a new one is not permitted", "error", err)
		launcher.cloneFlags = 0
	}
	return launcher, nil
}

func (l *launcher) newCommand(directory string, arguments ...string) (command *exec.Cmd, release func(), err error) {
	// Go cannot set a resource limit of one child. RLIMIT_DATA excludes shared
	// buffers, and a session that reaches it gets the error "out of memory".
	script := fmt.Sprintf(`ulimit -S -d %d; exec "$0" "$@"`, l.options.MaxMemoryBytes>>10)
	command = exec.Command("/bin/sh", append([]string{"-c", script, l.options.Binaries.GetPath("postgres")}, arguments...)...)
	if release, err = postgres.RunInDirectory(command, directory); err != nil {
		return nil, nil, err
	}
	attributes := command.SysProcAttr
	attributes.Pdeathsig, attributes.Cloneflags = syscall.SIGQUIT, l.cloneFlags
	if l.cloneFlags&syscall.CLONE_NEWUSER != 0 {
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}}
	}
	return command, release, nil
}

// newVolumePath returns a path in a new directory. btrfs locks a snapshot's parent
// directory until its transaction commits, so a shared one would serialize clones.
func (l *launcher) newVolumePath() (string, error) {
	parent, err := os.MkdirTemp(filepath.Join(l.options.Directory, volumesName), "")
	if err != nil {
		return "", err
	}
	return filepath.Join(parent, volumeName), nil
}

// removeVolume deletes a result of newVolumePath in the background.
func (l *launcher) removeVolume(path string) {
	l.removals.Go(func() {
		_ = unlockTablespaces(path) // The volume may be incomplete.
		if err := errors.Join(l.options.Storage.Remove(path), os.RemoveAll(filepath.Dir(path))); err != nil {
			l.options.Logger.Error("cannot delete a volume", "path", path, "error", err)
		}
	})
}

// Server is a running postmaster. It ends when the host's process does.
type Server struct {
	postgres.Instance
	// Superuser can log in without a password until pg_hba.conf is replaced.
	Superuser string

	launcher *launcher
	// profile and extraSettings are those in the server's configuration file.
	profile       *profile
	extraSettings postgres.Settings
	// recoveryDirectory has pg_wal and pg_control. It is DataDirectory, or a result of detachRecoveryFiles.
	recoveryDirectory string
	// handle is the open data directory. Socket paths go through it, because
	// they are limited to 107 bytes.
	handle      *os.File
	process     *os.Process
	exited      chan struct{}
	exitErr     error
	destroyOnce sync.Once
}

// resetConfiguration replaces the primary's files in a base backup. All other volumes descend from one.
func resetConfiguration(directory string) (err error) {
	instance := postgres.Instance{DataDirectory: directory}
	for name, content := range map[string]string{
		"postgresql.conf": "", "postgresql.auto.conf": "", "pg_ident.conf": "", "pg_hba.conf": "local all all trust\n",
	} {
		err = errors.Join(err, instance.WriteFile(name, content))
	}
	return err
}

// newServer opens a volume, and replaces its settings.
func (l *launcher) newServer(directory, recoveryDirectory string, extraSettings postgres.Settings) (*Server, error) {
	server := &Server{Superuser: l.profile.Load().superuser, launcher: l, extraSettings: extraSettings, exited: make(chan struct{})}
	server.DataDirectory = directory
	server.recoveryDirectory = recoveryDirectory
	server.LogPath = filepath.Join(directory, logName)
	writtenDirectory := recoveryDirectory
	if recoveryDirectory == directory {
		writtenDirectory = filepath.Join(directory, wal.DirectoryName)
	}
	err := errors.Join(server.writeSettings(), postgres.GetAccount().TakeOwnership(writtenDirectory))
	if err == nil {
		server.handle, err = os.Open(directory)
	}
	return server, err
}

// writeSettings replaces the configuration file by one for the current profile.
func (s *Server) writeSettings() error {
	options := s.launcher.options
	s.profile = s.launcher.profile.Load()
	settings := postgres.Settings{"shared_buffers": fmt.Sprintf("%dB", options.BranchBufferBytes)}
	if options.Binaries.MajorVersion >= 18 {
		settings["io_method"] = "sync" // The default adds three processes to each branch.
	}
	for _, layer := range []postgres.Settings{s.profile.settings, defaultSettings, options.Settings, requiredSettings, s.extraSettings} {
		for name, value := range maps.All(layer) {
			settings[strings.ToLower(name)] = value
		}
	}
	return errors.Join(os.Truncate(filepath.Join(s.DataDirectory, "postgresql.conf"), 0), s.Configure(settings))
}

func (s *Server) start(arguments ...string) error {
	logFile, err := os.OpenFile(s.LogPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command, release, err := s.launcher.newCommand(s.DataDirectory, append(arguments, "-D", postgres.WorkingDirectoryPath)...)
	if err != nil {
		return err
	}
	defer release()
	if s.recoveryDirectory != s.DataDirectory {
		recoveryHandle, err := os.Open(s.recoveryDirectory)
		if err != nil {
			return err
		}
		defer recoveryHandle.Close()
		command.ExtraFiles = []*os.File{recoveryHandle}
	}
	command.Stdout, command.Stderr = logFile, logFile
	exited, err := process.Start(command)
	if err != nil {
		return err
	}
	s.process = command.Process
	go func() { s.exitErr = <-exited; close(s.exited) }()
	return nil
}

func formatSocketPath(directoryDescriptor uintptr, port int) string {
	return fmt.Sprintf("/proc/self/fd/%d/.s.PGSQL.%d", directoryDescriptor, port)
}

// Dial connects to the server's socket. It fails after Destroy, when pgx can still
// call it to cancel a query and the descriptor may belong to another server.
func (s *Server) Dial(ctx context.Context) (connection net.Conn, err error) {
	handle, err := s.handle.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := handle.Control(func(descriptor uintptr) {
		connection, err = new(net.Dialer).DialContext(ctx, "unix", formatSocketPath(descriptor, serverPort))
	})
	return connection, errors.Join(controlErr, err)
}

// HasNetwork reports whether the server shares the host's network namespace.
func (s *Server) HasNetwork() bool { return s.launcher.cloneFlags == 0 }

// GetPID returns the process ID of the postmaster.
func (s *Server) GetPID() int { return s.process.Pid }

// Reload makes the server read its configuration before it accepts another connection.
func (s *Server) Reload() error { return s.process.Signal(syscall.SIGHUP) }

// Exited is closed when the postmaster has exited.
func (s *Server) Exited() <-chan struct{} { return s.exited }

// DescribeExit returns an error with the end of the server's log. Call it after Exited.
func (s *Server) DescribeExit() error {
	return errors.Join(fmt.Errorf("PostgreSQL exited, and its log ends with:\n%s", process.ReadLogTail(s.LogPath)), s.exitErr)
}

// waitForStatus waits until postmaster.pid shows "standby" or "ready".
func (s *Server) waitForStatus(ctx context.Context, status string) error {
	return s.waitForLockFile(ctx, func(content []byte, _ error) bool { // The file may not exist yet.
		return strings.HasSuffix(strings.TrimSpace(string(content)), "\n"+status)
	})
}

// waitForLockFile waits until matches accepts the result of reading postmaster.pid.
func (s *Server) waitForLockFile(ctx context.Context, matches func(content []byte, err error) bool) error {
	for startedAt := time.Now(); ; {
		if matches(os.ReadFile(filepath.Join(s.DataDirectory, "postmaster.pid"))) {
			return nil
		}
		select {
		case <-s.exited:
			if matches(os.ReadFile(filepath.Join(s.DataDirectory, "postmaster.pid"))) && s.exitErr == nil {
				return nil
			}
			return s.DescribeExit()
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(min(minPollInterval+time.Since(startedAt)/50, maxPollInterval)):
		}
	}
}

// shutDown stops the server with a checkpoint, and keeps its volume.
func (s *Server) shutDown(ctx context.Context) error {
	if err := s.process.Signal(syscall.SIGINT); err != nil {
		return err
	}
	// The postmaster deletes the file after its last child has exited, and some
	// time before its memory is freed. pg_control shows whether it succeeded.
	if err := s.waitForLockFile(ctx, func(_ []byte, err error) bool { return errors.Is(err, fs.ErrNotExist) }); err != nil {
		return err
	}
	return s.handle.Close()
}

// Destroy stops the server and deletes its volume, in the background.
func (s *Server) Destroy() {
	s.destroyOnce.Do(func() {
		s.launcher.removals.Go(func() {
			if s.process != nil {
				_ = s.process.Signal(syscall.SIGQUIT) // It may have exited.
				if s.launcher.options.Storage.GetKind() == storage.Pages {
					// Exiting processes then store none of their cached writes. removeVolume reports an error.
					_ = s.launcher.options.Storage.Remove(s.DataDirectory)
				}
				select {
				case <-s.exited:
				case <-time.After(exitTimeout):
					_, _ = s.Kill(context.Background()), s.process.Kill()
				}
			}
			_ = s.handle.Close()
			s.launcher.removeVolume(s.DataDirectory)
		})
	})
}
