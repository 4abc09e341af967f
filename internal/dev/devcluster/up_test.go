package devcluster_test

import (
	"context"
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/process"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// TestCommandLine follows the documented steps in a shell, in a private
// directory whose path is long and needs quoting.
func TestCommandLine(t *testing.T) {
	t.Parallel()
	parent := pgtest.NewDirectory(t)
	directory := filepath.Join(parent, "Ada's $cluster, "+strings.Repeat("x", 150))
	executable := devclustertest.BuildExecutable(t)
	runShell := func(script string) (string, error) {
		command := exec.CommandContext(newContext(t), "sh", "-euc", script)
		command.Dir = parent
		command.Env = append(os.Environ(), "pgland="+executable, "directory="+directory)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	requireSuccess := func(script string) string {
		output, err := runShell(script)
		require.NoError(t, err, output)
		return output
	}
	const (
		up   = `"$pgland" dev up --dir "$directory" --detach --set shared_buffers=64MB; `
		env  = `eval "$("$pgland" dev env --dir "$directory")"; `
		down = `"$pgland" dev down --dir "$directory"; `
	)
	t.Cleanup(func() {
		if cluster, err := devcluster.Open(directory); err == nil {
			require.NoError(t, cluster.Destroy(context.Background()))
		}
	})

	require.Contains(t, requireSuccess(up), "Branches are ")
	output, err := runShell(up)
	require.Error(t, err)
	require.Contains(t, output, "already running")
	requireSuccess(env + `
		psql -v ON_ERROR_STOP=1 -c 'CREATE SCHEMA shop' -c 'CREATE TABLE shop.items (id serial PRIMARY KEY)' "$DATABASE_URL"
		"$pgland" init
		cat >proposal.sql <<-'SQL'
			-- pgland:change
			INSERT INTO shop.items DEFAULT VALUES;
			-- pgland:effect webhook
			SELECT 'item-1' AS idempotency_key, '{}'::jsonb AS payload;
		SQL
		"$pgland" run proposal.sql
		until grep -q item-1 "$PGLAND_DEV_EFFECTS"; do sleep 0.1; done`)

	cluster, err := devcluster.Open(directory)
	require.NoError(t, err)
	var tree []process.Identity
	for _, p := range cluster.ListProcesses() {
		require.True(t, p.IsRunning(), p.Name)
		tree = append(tree, p.ListTree()...)
	}
	for path, expectedMode := range map[string]fs.FileMode{
		parent: 0o700, filepath.Join(directory, "cluster.json"): 0o600, cluster.Servers[0].GetConfigPath(): 0o600,
	} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, expectedMode, info.Mode().Perm(), path)
	}

	requireSuccess(env + `"$pgland" branch-host drain ` + cluster.BranchHosts[0].Name) // The next `up` must not wait for its resumption.
	requireSuccess(down + down)
	for _, id := range tree {
		require.False(t, id.IsRunning(), "process %d", id.PID)
	}
	mounts, err := os.ReadFile("/proc/self/mounts")
	require.NoError(t, err)
	require.NotContains(t, string(mounts), parent+"/")
	output, err = runShell(`"$pgland" dev env --dir "$directory"`)
	require.Error(t, err)
	require.Contains(t, output, "not running")

	requireSuccess(up)
	require.Equal(t, "1\n", requireSuccess(env+`psql -Atc 'SELECT count(*) FROM shop.items' "$DATABASE_URL"`))
	require.Contains(t, requireSuccess(env+`"$pgland" list`), "landed")
}

func TestAppRoleReachesNewObjectsButNotPgland(t *testing.T) {
	t.Parallel()
	options := newDatabaseOptions(t)
	options.NodeCount = 1
	cluster := devclustertest.Up(t, options)
	execute(t, cluster.GetDatabaseURL(), `
		CREATE SCHEMA shop;
		CREATE TABLE shop.items (id serial PRIMARY KEY);
		CREATE FUNCTION shop.get_next_id() RETURNS bigint RETURN nextval('shop.items_id_seq')`)
	require.NoError(t, cluster.Install(t.Context()))

	execute(t, cluster.GetAppURL(), "INSERT INTO shop.items VALUES (shop.get_next_id()); UPDATE shop.items SET id = 5; DELETE FROM shop.items")
	_, err := pgtest.Connect(t, cluster.GetAppURL()).Exec(t.Context(), "DELETE FROM pgland.verdicts")
	require.ErrorContains(t, err, "permission denied")
}

func TestFailedUpLeavesOnlyTheUsersFiles(t *testing.T) {
	t.Parallel()
	directory := pgtest.NewDirectory(t)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "notes.txt"), nil, 0o600))
	options := devclustertest.NewOptions(t)
	options.NodeCount, options.ServerTOML = 1, "no_such_key = 1"

	_, err := devcluster.Up(t.Context(), directory, options)
	require.ErrorContains(t, err, "no_such_key")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.Equal(t, "notes.txt", entries[0].Name())
	require.Empty(t, process.ListByWorkingDirectory("postgres", directory))
	require.Empty(t, process.ListByWorkingDirectory("pgland", directory))
}

func TestUpRefusesToReuseTheUsersDirectories(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "node1"), 0o700))
	_, err := devcluster.Up(t.Context(), directory, newDatabaseOptions(t))
	require.ErrorContains(t, err, "does not belong to a development cluster")
	require.DirExists(t, filepath.Join(directory, "node1"))
}

func TestDownIgnoresAReusedProcessID(t *testing.T) {
	t.Parallel()
	options := newDatabaseOptions(t)
	options.NodeCount = 1
	cluster := devclustertest.Up(t, options)
	require.NoError(t, cluster.Receiver.Kill(t.Context()))
	require.NoError(t, cluster.Nodes[0].Kill(t.Context()))
	require.NoError(t, cluster.NodeAgents[0].Kill(t.Context()))

	unrelated := exec.CommandContext(t.Context(), "sleep", "600")
	unrelated.Dir = cluster.Nodes[0].GetDataDirectory()
	_, err := process.Start(unrelated)
	require.NoError(t, err)
	id, _ := process.Identify(unrelated.Process.Pid)
	recordPath := filepath.Join(cluster.Receiver.Directory, "process.json")
	content, err := os.ReadFile(recordPath)
	require.NoError(t, err)
	var record map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(content, &record))
	record["pid"], record["start_time"] = json.RawMessage(strconv.Itoa(id.PID)), json.RawMessage(`"1"`)
	content, err = json.Marshal(record)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(recordPath, content, 0o600))
	require.NoError(t, cluster.Nodes[0].GetInstance().WriteFile("postmaster.pid", strconv.Itoa(id.PID)+"\n"))

	require.False(t, cluster.IsRunning())
	require.NoError(t, cluster.Down(t.Context()))
	require.True(t, id.IsRunning())
	require.False(t, id.IsPaused())
}

func TestBranchHostRestartsWithAnOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	ctx, options := newContext(t), devclustertest.NewOptions(t)
	options.ServerCount, options.Partitionable = 1, true
	cluster := devclustertest.Up(t, options)
	host := cluster.BranchHosts[0]
	require.NoError(t, host.SaveDisk(ctx))
	execute(t, cluster.GetDatabaseURL(), createItems)
	require.NoError(t, cluster.Install(ctx))
	api, err := cluster.NewClient()
	require.NoError(t, err)
	defer api.Close()

	for _, replaceDisk := range []func(context.Context) error{host.RestoreDisk, host.WipeDisk} {
		require.NoError(t, replaceDisk(ctx))
		require.Empty(t, host.ListTree())
		require.NoError(t, host.Restart(ctx))
		proposal, err := api.Run(ctx, client.Submission{Source: "UPDATE items SET id = id + 1"}, nil)
		require.NoError(t, err)
		require.Equal(t, model.StateLanded, proposal.State)
	}
}

func TestUpDoesNotWaitForASpreadCheckpoint(t *testing.T) {
	t.Parallel()
	options := newDatabaseOptions(t)
	options.NodeCount = 1
	// A spread checkpoint then writes one buffer in 0.1 s.
	maps.Copy(options.Settings, postgres.Settings{"checkpoint_timeout": "1d", "max_wal_size": "100GB", "shared_buffers": "64MB"})
	directory := pgtest.NewDirectory(t)
	cluster, err := devcluster.Up(t.Context(), directory, options)
	require.NoError(t, err)
	url := cluster.GetDatabaseURL()
	execute(t, url, `CREATE TABLE items (note text); INSERT INTO items SELECT repeat('x', 1000) FROM generate_series(1, 30000)`)
	require.NoError(t, cluster.Down(t.Context()))

	// The writer makes the primary look busy to the new branch host, from the node's start on.
	writerContext, stopWriter := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer func() { stopWriter(); writer.Wait() }()
	writer.Go(func() {
		for ; writerContext.Err() == nil; time.Sleep(waitInterval) {
			if connection, err := pgx.Connect(writerContext, url); err == nil {
				_, err = connection.Exec(writerContext, `UPDATE items SET note = note`)
				for hasBackup := false; err == nil && !hasBackup; {
					err = connection.QueryRow(writerContext, `SELECT EXISTS (SELECT FROM pg_stat_progress_basebackup)
						FROM pg_logical_emit_message(true, 'test', repeat('x', 400000)), pg_sleep(0.05)`).Scan(&hasBackup)
				}
				_ = connection.Close(t.Context())
				return
			}
		}
	})
	options.BranchHostCount = 1
	cluster, err = devcluster.Up(newContext(t), directory, options)
	require.NoError(t, err)
	require.NoError(t, cluster.Destroy(t.Context()))
}
