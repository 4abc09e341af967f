package pgtest

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// reaperScript waits until the test binary closes its end of standard input,
// which the kernel does however the binary ends. It then stops the processes
// whose working directory is under $1, unmounts what is mounted there, and
// removes $1. SIGQUIT comes first so that PostgreSQL frees its shared memory.
const reaperScript = `
read -r _
list_processes() {
	find /proc/[0-9]*/cwd -maxdepth 0 -lname "*/${1##*/}/*" 2>/dev/null | cut -d/ -f3
}
for attempt in $(seq 100); do
	pids=$(list_processes "$1")
	[ -z "$pids" ] && break
	if [ "$attempt" = 1 ]; then kill -QUIT $pids; kill -CONT $pids; fi
	if [ "$attempt" -gt 20 ]; then kill -KILL $pids; fi
	sleep 0.05
done
grep -F "/${1##*/}/" /proc/self/mounts | cut -d' ' -f2 | sort -r | while read -r mount_point; do
	umount --lazy "$(env printf "$mount_point")"
done
rm -rf "$1"
`

// reaper owns the directory that holds every file of this test binary's servers.
var reaper struct {
	mutex     sync.Mutex
	directory string
	command   *exec.Cmd
	input     io.Closer
}

// NewDirectory returns an empty directory for the processes that a test starts.
// When the test binary ends, even by SIGKILL, every process whose working
// directory is in it is stopped, and it is unmounted and removed.
func NewDirectory(t testing.TB) string {
	t.Helper()
	directory, err := createDirectory()
	require.NoError(t, err)
	return directory
}

// Shutdown removes all servers and waits for that. [Main] calls it; a TestMain
// with other work to do calls it directly.
func Shutdown() {
	reaper.mutex.Lock()
	defer reaper.mutex.Unlock()
	if reaper.command != nil {
		_ = reaper.input.Close()
		_ = reaper.command.Wait()
		reaper.command = nil
	}
}

func createDirectory() (string, error) {
	reaper.mutex.Lock()
	defer reaper.mutex.Unlock()
	if reaper.command == nil {
		if err := startReaper(); err != nil {
			return "", fmt.Errorf("start the cleanup process: %w", err)
		}
	}
	return os.MkdirTemp(reaper.directory, "")
}

func startReaper() error {
	directory, err := filepath.Abs(filepath.Join(os.TempDir(), NewName("pgtest")))
	if err != nil {
		return err
	}
	command := exec.CommandContext(context.Background(), "sh", "-c", reaperScript, "pgtest-reaper", directory)
	command.Dir = "/"
	// In its own session, it survives a Ctrl-C that ends the test binary.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	reaper.directory, reaper.command, reaper.input = directory, command, input
	return os.Mkdir(directory, 0o700)
}
