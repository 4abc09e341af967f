package devcluster

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/pgland/pgland/internal/base/process"
)

const mainRecordName = "process.json"

// record is the file that identifies a started process.
type record struct {
	process.Identity
	// DirectoryInode keeps a copy of the directory from controlling the original's processes.
	DirectoryInode uint64 `json:"directory_inode"`
}

func (p *Process) getDirectoryInode() uint64 {
	var status syscall.Stat_t
	_ = syscall.Stat(p.Directory, &status)
	return status.Ino
}

func (p *Process) readRecord(recordName string) (process.Identity, bool) {
	var saved record
	if readJSON(filepath.Join(p.Directory, recordName), &saved) != nil || saved.DirectoryInode != p.getDirectoryInode() || !saved.IsRunning() {
		return process.Identity{}, false
	}
	return saved.Identity, true
}

// launch starts command with its output in the log, and records its identity.
func (p *Process) launch(recordName string, command *exec.Cmd, environment []string) error {
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = slices.Concat(slices.DeleteFunc(os.Environ(), isForeignSetting), environment)
	if !p.cluster.state.Options.Detached {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	if _, err := process.Start(command); err != nil {
		return err
	}
	// If it has exited already, the zero identity records that.
	id, _ := process.Identify(command.Process.Pid)
	if err := writeJSON(filepath.Join(p.Directory, recordName), record{id, p.getDirectoryInode()}); err != nil {
		return errors.Join(err, id.Signal(syscall.SIGKILL))
	}
	return nil
}

// isForeignSetting reports whether an environment entry of the caller could
// point a process at another cluster.
func isForeignSetting(entry string) bool {
	return slices.ContainsFunc([]string{"PG", "DATABASE_URL=", "PATRONI_", "ETCD_"}, func(prefix string) bool {
		return strings.HasPrefix(entry, prefix)
	})
}
