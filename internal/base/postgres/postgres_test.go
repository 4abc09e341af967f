package postgres_test

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestFindBinariesExplainsAWrongVariable(t *testing.T) {
	t.Setenv(postgres.BinariesVariable, t.TempDir())
	_, err := postgres.FindBinaries()
	require.ErrorContains(t, err, postgres.BinariesVariable+"=")
}

func TestInspectBinariesRejectsAnOldVersion(t *testing.T) {
	// Not parallel: a concurrent fork would hold the scripts open for writing.
	directory, err := os.MkdirTemp("/tmp", "pgland")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	for _, program := range []string{"postgres", "initdb", "pg_basebackup", "psql", "pgbench"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, program), []byte("#!/bin/sh\necho 'postgres (PostgreSQL) 16.4'\n"), 0o700))
	}
	require.NoError(t, postgres.GetAccount().TakeOwnership(directory))
	_, err = postgres.InspectBinaries(directory)
	require.ErrorContains(t, err, "supports only PostgreSQL 17 and 18")
}

func TestReservedPortIsExclusive(t *testing.T) {
	t.Parallel()
	port, err := postgres.ReservePort()
	require.NoError(t, err)
	defer postgres.ReleasePort(port)
	require.ErrorContains(t, postgres.ReserveExactPort(port), "address already in use")
}

func TestReservedPortCanBeBoundDuringForks(t *testing.T) {
	t.Parallel()
	var forks sync.WaitGroup
	defer forks.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 4 {
		forks.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	for range 300 {
		port, err := postgres.ReservePort()
		require.NoError(t, err)
		defer postgres.ReleasePort(port)
		listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
		require.NoError(t, err)
		defer listener.Close()
	}
}

func TestFormatQuorumNeedsAMajority(t *testing.T) {
	t.Parallel()
	require.Empty(t, postgres.FormatQuorum([]string{"a"}, "a"))
	require.Equal(t, `ANY 1 ("a", "c")`, postgres.FormatQuorum([]string{"a", "b", "c"}, "b"))
	require.Equal(t, `ANY 2 ("b", "c", "d")`, postgres.FormatQuorum([]string{"a", "b", "c", "d"}, "a"))
}

func TestSettingsAndDataSurviveAKill(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary
	instance := node.Instance
	node.Exec(t, "CREATE TABLE items AS SELECT 7 AS id")
	const expectedValue = "it's a \\ value\n# on two lines"
	require.NoError(t, instance.Configure(postgres.Settings{"test.value": "first"}))
	require.NoError(t, instance.Configure(postgres.Settings{"test.value": expectedValue}))
	require.ErrorContains(t, instance.Start(t.Context()), "already running")

	require.NoError(t, instance.Kill(t.Context()))
	require.False(t, instance.IsRunning())
	require.ErrorIs(t, instance.Reload(), postgres.ErrNotRunning)
	node.Start(t)
	var value string
	require.NoError(t, node.Connect(t).QueryRow(t.Context(), "SELECT current_setting('test.value') FROM items WHERE id = 7").Scan(&value))
	require.Equal(t, expectedValue, value)

	node.Stop(t)
	require.NoError(t, instance.Configure(postgres.Settings{"work_mem": "plenty"}))
	require.ErrorContains(t, instance.Start(t.Context()), `invalid value for parameter "work_mem"`)
}
