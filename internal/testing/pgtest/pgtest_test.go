package pgtest_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestDatabasesAreSeparateAndNeedAPassword(t *testing.T) {
	t.Parallel()
	first, second := pgtest.NewDatabase(t), pgtest.NewDatabase(t)
	first.Exec(t, "CREATE TABLE items (id int)")
	var exists bool
	require.NoError(t, second.Connect(t).QueryRow(t.Context(), "SELECT to_regclass('items') IS NOT NULL").Scan(&exists))
	require.False(t, exists)

	_, err := pgx.Connect(t.Context(), first.GetRoleURL(postgres.Superuser, "wrong"))
	require.ErrorContains(t, err, "password authentication failed")
}

func TestClusterURLFollowsAFailover(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 2)
	cluster.Standbys[0].Pause(t)
	cluster.Primary.Exec(t, "CREATE TABLE items AS SELECT 1 AS id")
	cluster.Primary.Kill(t)
	cluster.Standbys[0].Resume(t)
	cluster.Standbys[1].Promote(t)
	cluster.Standbys[0].Follow(t, cluster.Standbys[1])

	var id int
	require.NoError(t, cluster.Connect(t).QueryRow(t.Context(), "UPDATE items SET id = id + 1 RETURNING id").Scan(&id))
	require.Equal(t, 2, id)
}

func TestKilledTestBinaryLeavesNothing(t *testing.T) {
	t.Parallel()
	const childVariable = "PGTEST_CHILD"
	if os.Getenv(childVariable) != "" {
		node := pgtest.NewCluster(t, 0).Primary
		node.Pause(t)
		fmt.Println(node.Instance.DataDirectory)
		_, _ = io.ReadAll(os.Stdin)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	_, err := child.StdinPipe()
	require.NoError(t, err)
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	instance := postgres.Instance{DataDirectory: strings.TrimSpace(line)}
	processes := instance.ListProcesses()
	require.NotEmpty(t, processes)

	require.NoError(t, child.Process.Kill())
	require.Error(t, child.Wait())
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Dir(filepath.Dir(instance.DataDirectory)))
		return os.IsNotExist(err)
	}, time.Minute, 20*time.Millisecond)
	for _, id := range processes {
		require.False(t, id.IsRunning(), "process %d", id.PID)
	}
}
