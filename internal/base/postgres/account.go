package postgres

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// Account is the operating system user that runs PostgreSQL.
type Account struct {
	Name string
	// Credential is nil when the account is the current user.
	Credential *syscall.Credential
}

var getAccountOnce = sync.OnceValue(func() Account {
	if os.Geteuid() != 0 {
		return Account{Name: strconv.Itoa(os.Geteuid())}
	}
	// Not "postgres": that account owns the machine's real databases.
	const overflowID = 65534
	credential := &syscall.Credential{Uid: overflowID, Gid: overflowID}
	if entry, err := user.Lookup("nobody"); err == nil {
		_, _ = fmt.Sscan(entry.Uid+" "+entry.Gid, &credential.Uid, &credential.Gid)
	}
	return Account{Name: "nobody", Credential: credential}
})

// GetAccount returns "nobody" for root, and otherwise the current user.
func GetAccount() Account {
	return getAccountOnce()
}

// TakeOwnership makes the account the owner of path and of everything under it.
func (a Account) TakeOwnership(path string) error {
	if a.Credential == nil {
		return nil
	}
	return filepath.WalkDir(path, func(entryPath string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return os.Lchown(entryPath, int(a.Credential.Uid), int(a.Credential.Gid))
	})
}

// WorkingDirectoryPath is how a program prepared by [RunInDirectory] names its
// own working directory.
const WorkingDirectoryPath = "/proc/self/cwd"

// RunInDirectory prepares command to run in its own session as the PostgreSQL
// account, in directory, without the caller's PG* environment variables. Call
// release once the command has started.
//
// The child enters directory through an inherited descriptor. The kernel
// checks no parent directory for that, or for [WorkingDirectoryPath], so
// directory may be under /root or another directory with mode 0700.
func RunInDirectory(command *exec.Cmd, directory string) (release func(), err error) {
	handle, err := os.Open(directory)
	if err != nil {
		return nil, fmt.Errorf("open working directory: %w", err)
	}
	command.Dir = fmt.Sprintf("/proc/self/fd/%d", handle.Fd())
	command.SysProcAttr = &syscall.SysProcAttr{Credential: GetAccount().Credential, Setsid: true}
	for _, variable := range os.Environ() {
		if !strings.HasPrefix(variable, "PG") && !strings.HasPrefix(variable, "LC_") {
			command.Env = append(command.Env, variable)
		}
	}
	command.Env = append(command.Env, "LC_ALL=C", "HOME=/nonexistent")
	return func() { _ = handle.Close() }, nil
}
