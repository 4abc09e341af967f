// Package servertest runs the third-party servers that scripts/install-test-servers.sh
// unpacks.
package servertest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/process"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// FindRoot returns the directory with the packages' files. It skips the test if
// that is missing, unless PGLAND_TEST_REQUIRE_ALL is set.
func FindRoot(t *testing.T) string {
	t.Helper()
	const root = "/var/cache/pgland/test-servers"
	_, err := os.Stat(root)
	if err != nil && os.Getenv("PGLAND_TEST_REQUIRE_ALL") == "" {
		t.Skipf("run scripts/install-test-servers.sh as root: %v", err)
	}
	require.NoError(t, err)
	return root
}

// ReservePort returns a free port until the test ends.
func ReservePort(t *testing.T) int {
	t.Helper()
	port, err := postgres.ReservePort()
	require.NoError(t, err)
	t.Cleanup(func() { postgres.ReleasePort(port) })
	return port
}

// NewDirectory returns a directory for [Start]. Unlike in t.TempDir, another account can use its absolute path.
func NewDirectory(t *testing.T) string {
	t.Helper()
	directory := filepath.Join("/tmp", pgtest.NewName("pgland_server"))
	require.NoError(t, os.Mkdir(directory, 0o700))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

// Start writes files to directory, and runs a program there without privileges until
// the test ends. It returns once the program accepts connections on the loopback port.
func Start(t *testing.T, directory string, port int, files map[string]string, program string, arguments ...string) {
	t.Helper()
	for name, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	require.NoError(t, postgres.GetAccount().TakeOwnership(directory))
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stdout = t.Output()
	command.Stderr = command.Stdout
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	release, err := postgres.RunInDirectory(command, directory)
	require.NoError(t, err)
	defer release()
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	exited, err := process.Start(command)
	require.NoError(t, err)
	t.Cleanup(func() { t.Logf("%s ended: %v", program, <-exited) })
	require.Eventually(t, func() bool {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", fmt.Sprint("127.0.0.1:", port))
		return len(exited) > 0 || err == nil && socket.Close() == nil
	}, time.Minute, 10*time.Millisecond)
	require.Empty(t, exited, "%s has exited", program)
}
