package branch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/model"
)

func TestBranchShowsExactlyTheCommitsBeforeItsPoint(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		kind       string
		spareCount int
	}{{storage.Auto, 0}, {storage.Auto, 1}, {storage.Btrfs, 1}, {storage.Reflink, 1}, {storage.Copy, 1}} {
		t.Run(fmt.Sprintf("%s with %d spares", test.kind, test.spareCount), func(t *testing.T) {
			t.Parallel()
			branchtest.OpenStorage(t, test.kind)
			f := newFixture(t, 0, postgres.Settings{"wal_keep_size": "2GB"})
			startLSN := f.getFlushLSN()
			config := f.newConfig()
			config.Storage, config.SpareCount, config.SnapshotInterval = test.kind, test.spareCount, duration.Duration(time.Millisecond)
			branchtest.RunHost(t, config)
			f.waitForHost(config.Name, isReady)
			f.startTraffic()

			var last *branch.Branch
			var snapshotLSN string
			for _, statement := range []string{
				"SELECT pg_switch_wal()", "CHECKPOINT", "VACUUM (FREEZE)",
				"CREATE INDEX CONCURRENTLY ON transfers (amount)", "ALTER TABLE transfers ADD COLUMN memo text",
			} {
				f.Primary.Exec(t, statement)
				snapshotLSN = f.waitForHost(config.Name, func(status model.BranchHost) bool { return status.Snapshot.LSN != snapshotLSN }).Snapshot.LSN
				old, err := f.fleet.Open(f.ctx, branch.Request{LoginRole: postgres.Superuser})
				require.NoError(t, err)
				assert.WithinDuration(t, time.Now(), old.Point.Time, time.Minute)
				if statement != "ALTER TABLE transfers ADD COLUMN memo text" {
					f.verifyContents(old, startLSN)
				}
				require.NoError(t, old.Close(f.ctx))
				last = f.openBranch(postgres.Superuser)
				f.verifyContents(last, startLSN)
			}
			f.runAmcheck(last)
		})
	}
}
