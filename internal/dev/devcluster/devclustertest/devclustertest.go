// Package devclustertest starts development clusters for tests. A package that
// uses it calls pgtest.Main from its TestMain.
package devclustertest

import (
	"context"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/process"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// smallSettings let several clusters share a small machine.
var smallSettings = postgres.Settings{
	"shared_buffers":             "128MB",
	"max_wal_size":               "512MB",
	"dynamic_shared_memory_type": "mmap",
}

var executable struct {
	mutex sync.Mutex
	path  string
}

// BuildExecutable returns a pgland program with failpoints. It is built once
// for each test binary.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	executable.mutex.Lock()
	defer executable.mutex.Unlock()
	if executable.path == "" {
		path := filepath.Join(pgtest.NewDirectory(t), "pgland")
		output, err := exec.Command("go", "build", "-tags", "failpoints", "-o", path, "github.com/pgland/pgland/cmd/pgland").CombinedOutput()
		require.NoError(t, err, "go build: %s", output)
		executable.path = path
	}
	return executable.path
}

// NewOptions returns the default options, with little memory for each node and
// the program of [BuildExecutable].
func NewOptions(t testing.TB) devcluster.Options {
	t.Helper()
	options := devcluster.DefaultOptions(BuildExecutable(t))
	options.Settings = maps.Clone(smallSettings)
	return options
}

// Up starts a cluster that is destroyed when the test ends. A failed test logs
// the end of each process's output.
//
// If options need Patroni and it is missing, the test is skipped, unless
// PGLAND_TEST_REQUIRE_ALL is set.
func Up(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	if err := devcluster.CheckPatroni(); options.Patroni && err != nil && os.Getenv("PGLAND_TEST_REQUIRE_ALL") == "" {
		t.Skip(err)
	}
	cluster, err := devcluster.Up(t.Context(), pgtest.NewDirectory(t), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			for _, p := range cluster.ListProcesses() {
				t.Logf("end of the log of %s:\n%s", p.Name, process.ReadLogTail(p.LogPath))
			}
		}
		require.NoError(t, cluster.Destroy(context.Background()))
	})
	return cluster
}
