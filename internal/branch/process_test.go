package branch_test

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/process"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/branch/host"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// startProcess runs `pgland branch-host` in a copy of the test binary. See TestMain.
func startProcess(t *testing.T, config host.Config) (*os.Process, <-chan error) {
	content, err := toml.Marshal(config)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "host.toml")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	command := exec.Command(os.Args[0], "branch-host", "--config", path)
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	exited, err := process.Start(command)
	require.NoError(t, err)
	t.Cleanup(func() { _ = command.Process.Kill() })
	return command.Process, exited
}

func listServerProcesses(dataDirectory string) []process.Identity {
	return process.List(func(pid int) bool {
		directory, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid))
		return strings.HasPrefix(directory, dataDirectory+"/")
	})
}

func TestKilledHostLeavesNoProcessAndResumes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	startLSN := f.getFlushLSN()
	config := f.newConfig()
	config.LogLevel = slog.LevelError
	port, err := postgres.ReservePort()
	require.NoError(t, err)
	config.Listen = fmt.Sprintf("127.0.0.1:%d", port)
	hostProcess, exited := startProcess(t, config)
	opened := f.openBranch(runnerRole)
	f.startTraffic()
	connection := f.connect(opened)
	require.NotEmpty(t, listServerProcesses(config.DataDirectory))
	assert.ErrorContains(t, host.Run(f.ctx, config, slog.New(slog.DiscardHandler)), "another branch host uses data_directory")
	f.waitUntil("a snapshot is durable", func() bool {
		markers, _ := filepath.Glob(filepath.Join(config.DataDirectory, "snapshots", "*.durable"))
		return len(markers) > 0
	})

	require.NoError(t, hostProcess.Kill())
	require.ErrorContains(t, <-exited, "killed")
	assert.Error(t, connection.Ping(f.ctx))
	f.waitUntil("no PostgreSQL process remains", func() bool { return len(listServerProcesses(config.DataDirectory)) == 0 })

	hostProcess, exited = startProcess(t, config)
	resumed := f.openBranch(postgres.Superuser)
	f.verifyContents(resumed, startLSN)
	assert.Equal(t, "0", f.getBaseBackupCount(config.Name))
	assert.ErrorContains(t, opened.Err(f.ctx), config.Name)

	require.NoError(t, hostProcess.Signal(syscall.SIGTERM))
	require.NoError(t, resumed.Close(f.ctx))
	require.NoError(t, <-exited)
	assert.Empty(t, listServerProcesses(config.DataDirectory))
	hosts, err := f.fleet.ListHosts(f.ctx)
	require.NoError(t, err)
	assert.Empty(t, hosts)
}

func TestHostExitsWithItsPageStoreAndResumes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, postgres.Settings{"wal_keep_size": "1GB"})
	startLSN, config := f.getFlushLSN(), f.newConfig()
	config.LogLevel = slog.LevelError
	hostProcess, exited := startProcess(t, config)
	if f.waitForHost(config.Name, isReady).Storage != storage.Pages {
		t.Skip("FUSE is not available")
	}
	f.startTraffic()
	connection := f.connect(f.openBranch(runnerRole))
	identity, _ := process.Identify(hostProcess.Pid)
	stores := slices.DeleteFunc(identity.ListTree(), func(child process.Identity) bool { return !process.HasProgramName(child.PID, "pgland-pages") })
	require.Len(t, stores, 1)
	require.NoError(t, stores[0].Signal(syscall.SIGKILL))
	require.ErrorContains(t, <-exited, "exit status 1")
	assert.Error(t, connection.Ping(f.ctx))
	f.waitUntil("no PostgreSQL process remains", func() bool { return len(listServerProcesses(config.DataDirectory)) == 0 })

	branchtest.RunHost(t, config)
	resumed := f.openBranch(postgres.Superuser)
	f.verifyContents(resumed, startLSN)
	f.runAmcheck(resumed)
}

func TestPausedHostBlocksNoQueryAndNoRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	paused, other := f.newConfig(), f.newConfig()
	paused.LogLevel = slog.LevelError
	hostProcess, exited := startProcess(t, paused)
	connection := f.connect(f.openBranch(runnerRole))
	branchtest.RunHost(t, other)
	f.waitForHost(other.Name, isReady)

	require.NoError(t, hostProcess.Signal(syscall.SIGSTOP))
	for range 3 {
		assert.Equal(t, other.Name, f.openBranch(runnerRole).Host)
	}
	assert.Error(t, connection.Ping(f.ctx))
	require.NoError(t, f.ctx.Err())
	require.NoError(t, hostProcess.Kill())
	require.ErrorContains(t, <-exited, "killed")
	f.waitUntil("no PostgreSQL process remains", func() bool { return len(listServerProcesses(paused.DataDirectory)) == 0 })
}

func TestBranchConnectionsUseTLS(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	// httptest's certificate is valid for 127.0.0.1.
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	certificate := certificateSource.TLS.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	config := f.newConfig()
	config.TLSCertFile, config.TLSKeyFile = filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(config.TLSCertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600))
	require.NoError(t, os.WriteFile(config.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	branchtest.RunHost(t, config)

	trustingFleet, err := branch.NewFleet(f.pool, branch.Config{TLSCAFile: config.TLSCertFile})
	require.NoError(t, err)
	defer trustingFleet.Close()
	assert.Contains(t, f.getWaitStatus("certificate"), "unknown authority")
	f.fleet = trustingFleet
	assert.Equal(t, runnerRole, pgtest.QueryValue[string](t, f.connect(f.openBranch(runnerRole)), "SELECT session_user"))
}

func TestHostRefusesAForeignDataDirectory(t *testing.T) {
	t.Parallel()
	config := branchtest.NewConfig(t, "postgres://unused")
	file := filepath.Join(config.DataDirectory, "snapshots", "holiday", "photo.jpg")
	require.NoError(t, os.MkdirAll(filepath.Dir(file), 0o700))
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	assert.ErrorContains(t, host.Run(t.Context(), config, slog.New(slog.DiscardHandler)), `contains "snapshots", which no branch host created`)
	assert.FileExists(t, file)
}
