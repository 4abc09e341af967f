// Package branchtest runs branch hosts inside a test's process.
//
// A host copies the whole PostgreSQL server, so give it a [pgtest.Cluster] of
// its own, not a database on the shared server.
package branchtest

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/branch/host"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// DirectoryVariable names a directory for the hosts' data, such as a btrfs or
// XFS mount. By default it is under the temporary directory.
const DirectoryVariable = "PGLAND_TEST_BRANCH_DIRECTORY"

// NewConfig returns the configuration of a small host with an empty data directory.
func NewConfig(t testing.TB, serviceURL string) host.Config {
	t.Helper()
	config := host.DefaultConfig()
	config.Name, config.DatabaseURL, config.Listen = pgtest.NewName("host"), serviceURL, "127.0.0.1:0"
	config.SpareCount, config.MinFreeDiskMegabytes = 1, 0
	config.SharedBuffersMegabytes, config.ReplayBuffersMegabytes = 16, 16
	if parent := os.Getenv(DirectoryVariable); parent != "" {
		directory, err := os.MkdirTemp(parent, "host")
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, os.RemoveAll(directory)) })
		config.DataDirectory = directory
	} else {
		config.DataDirectory = filepath.Join(pgtest.NewDirectory(t), "host")
		t.Cleanup(func() { assert.NoError(t, os.RemoveAll(config.DataDirectory)) })
	}
	return config
}

// OpenStorage returns a driver and its new directory. It skips the test where kind does not work.
func OpenStorage(t testing.TB, kind string) (storage.Driver, string) {
	t.Helper()
	directory, err := os.MkdirTemp(os.Getenv(DirectoryVariable), "storage")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(directory)) })
	driver, _, err := storage.Open(t.Context(), kind, directory)
	if err != nil && kind != storage.Copy && kind != storage.Auto {
		t.Skipf("%v; %s can name another file system", err, DirectoryVariable)
	}
	require.NoError(t, err)
	t.Cleanup(driver.Close)
	return driver, directory
}

// StartHost runs a host with the result of [NewConfig] until the test ends. It
// returns at once, since branch.Fleet.Open waits for a host.
func StartHost(t testing.TB, serviceURL string) {
	t.Helper()
	RunHost(t, NewConfig(t, serviceURL))
}

// RunHost runs a host until the test ends or stop is called.
func RunHost(t testing.TB, config host.Config) (stop func()) {
	t.Helper()
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: config.LogLevel})).With("host", config.Name)
	ctx, cancel := context.WithCancel(context.Background())
	var runner sync.WaitGroup
	runner.Go(func() {
		// A short test can end while the host is starting.
		if err := host.Run(ctx, config, logger); ctx.Err() == nil || !errors.Is(err, context.Canceled) {
			assert.NoError(t, err)
		}
	})
	stop = func() { cancel(); runner.Wait() }
	t.Cleanup(stop)
	return stop
}
