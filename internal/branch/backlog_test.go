package branch_test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/process"
	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestLaggingHostDoesNotFillItsDisk(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ name, walKeepSize, expectedBackupCount string }{
		{"the primary keeps the WAL", "1GB", "1"},
		{"the primary removes the WAL", "0", "2"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 0, postgres.Settings{"wal_keep_size": test.walKeepSize})
			config := f.newConfig()
			config.SpareCount = 0
			require.NoError(t, os.MkdirAll(config.DataDirectory, 0o700))
			if output, err := exec.Command("mount", "--types", "tmpfs", "--options", "size=300M", "tmpfs", config.DataDirectory).CombinedOutput(); err != nil {
				t.Skipf("cannot mount tmpfs: %v: %s", err, output)
			}
			t.Cleanup(func() { assert.NoError(t, syscall.Unmount(config.DataDirectory, syscall.MNT_DETACH)) })
			branchtest.RunHost(t, config)
			f.waitForHost(config.Name, isReady)

			// A stopped postmaster cannot exit, so the working copy makes no further snapshot.
			var stopped []process.Identity
			f.waitUntil("the working copy is stopped", func() bool {
				require.NoError(t, process.SignalAll(stopped, syscall.SIGCONT))
				stopped = listServerProcesses(config.DataDirectory)
				require.NoError(t, process.SignalAll(stopped, syscall.SIGSTOP))
				return len(stopped) > 1 && len(listServerProcesses(config.DataDirectory)) == len(stopped)
			})
			t.Cleanup(func() { _ = process.SignalAll(stopped, syscall.SIGCONT) })
			for range 32 {
				f.Primary.Exec(t, "SELECT pg_logical_emit_message(false, '', repeat('x', 10000000), true), pg_sleep(0.05)")
			}
			f.Primary.Exec(t, "UPDATE accounts SET balance = 7")
			f.Primary.Exec(t, "CHECKPOINT")
			status := f.waitForHost(config.Name, func(status model.BranchHost) bool { return strings.Contains(status.Detail, "paused its WAL stream") })
			assert.Equal(t, model.BranchHostCatchingUp, status.State)
			freeBytes, err := storage.GetFreeBytes(config.DataDirectory)
			require.NoError(t, err)
			assert.Greater(t, freeBytes, int64(16<<20))

			require.NoError(t, process.SignalAll(stopped, syscall.SIGCONT))
			assert.Equal(t, 7, pgtest.QueryValue[int](t, f.connect(f.openBranch(postgres.Superuser)), "SELECT min(balance) FROM accounts"))
			assert.Equal(t, test.expectedBackupCount, f.getBaseBackupCount(config.Name))
		})
	}
}
