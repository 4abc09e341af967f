package devcluster_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// mountBtrfs skips the test where it cannot mount a loop file.
func mountBtrfs(t *testing.T) string {
	directory := pgtest.NewDirectory(t)
	command := exec.Command("sh", "-ec", `PATH=$PATH:/usr/sbin:/sbin; mkdir volume; truncate -s 64G image; mkfs.btrfs -q image; mount -o loop image volume`)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Skipf("cannot mount btrfs: %v: %s", err, output)
	}
	mountPoint := filepath.Join(directory, "volume")
	t.Cleanup(func() { require.NoError(t, exec.Command("umount", "--lazy", mountPoint).Run()) })
	return mountPoint
}

func TestStandbysAreClonedUnderWritesWithTheirWALElsewhere(t *testing.T) {
	t.Parallel()
	directory, options, ctx := mountBtrfs(t), newDatabaseOptions(t), newContext(t)
	options.NodeCount = 1
	cluster, err := devcluster.Up(ctx, directory, options)
	require.NoError(t, err)
	execute(t, cluster.GetDatabaseURL(), "CREATE TABLE items AS SELECT generate_series(1, 1000) AS id")
	require.NoError(t, cluster.Down(ctx))

	options.NodeCount, options.PreallocatedWALBytes = 3, 96<<20
	options.WALDirectory, err = os.MkdirTemp("/tmp", "pgland")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(options.WALDirectory)) })
	require.NoError(t, os.Chmod(options.WALDirectory, 0o711))
	cluster, err = devcluster.Up(ctx, directory, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy(context.Background())) })

	standby, connection, rowCount := cluster.Nodes[2], pgtest.Connect(t, cluster.GetDatabaseURL()), 1000
	require.NoError(t, standby.WipeDisk(ctx))
	writing, stopWriting := context.WithCancel(ctx)
	var writer sync.WaitGroup
	writer.Go(func() {
		for ; writing.Err() == nil; rowCount++ {
			// The dropped table's file can vanish during the copy.
			_, err := connection.Exec(ctx, "INSERT INTO items VALUES (0); CREATE TABLE dropped (id int); DROP TABLE dropped")
			assert.NoError(t, err)
		}
	})
	err = standby.Start(ctx)
	stopWriting()
	writer.Wait()
	require.NoError(t, err)

	for _, node := range cluster.Nodes[1:] {
		waitForRowCount(t, node.GetURL(), rowCount)
		label, err := os.ReadFile(filepath.Join(node.GetDataDirectory(), "backup_label.old"))
		require.NoError(t, err)
		assert.Contains(t, string(label), "LABEL: clone")
		segments, err := filepath.Glob(filepath.Join(options.WALDirectory, node.Name, "0*"))
		require.NoError(t, err)
		assert.GreaterOrEqual(t, len(segments), 6)
	}
}
