package shadow_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const remoteApplySQL = `SET synchronous_commit = remote_apply; INSERT INTO payments DEFAULT VALUES`

// startLeaderWithStandby returns a cluster whose standby's replay waits for its readers without a limit.
func startLeaderWithStandby(t *testing.T) (*fixture, *pgtest.Cluster) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 1, `CREATE TABLE payments (id serial PRIMARY KEY);`)
	standby := cluster.Standbys[0]
	standby.Exec(t, `ALTER SYSTEM SET max_standby_streaming_delay = -1`)
	standby.Exec(t, `ALTER SYSTEM SET hot_standby_feedback = off`)
	require.NoError(t, standby.Instance.Reload())
	f.waitForReplay(standby)
	return f, cluster
}

// Each report holds the table for 200 ms, and there is a gap after it. No catalog shows the customer's setting.
func TestSwapDelaysNoRemoteApplyCommit(t *testing.T) {
	f, cluster := startLeaderWithStandby(t)
	standby := cluster.Standbys[0]
	request := f.submit(addPoint)
	reader := standby.Connect(t)
	stop := f.startCustomers(func(connection *pgx.Conn, _ *rand.Rand) error {
		_, err := connection.Exec(t.Context(), remoteApplySQL)
		return err
	}, func(*pgx.Conn, *rand.Rand) error {
		time.Sleep(100 * time.Millisecond)
		_, err := reader.Exec(t.Context(), `SELECT count(*), pg_sleep(0.2) FROM accounts`)
		return err
	})
	f.stager.Config.SnapshotTimeout = duration.Duration(3 * time.Second)
	refusal, _ := f.requireRefused(f.newLanding(request), model.ReasonContention)
	assert.Contains(t, refusal.Message, "remote_apply")
	stop()
	f.stager.Config.SnapshotTimeout = duration.Duration(testTimeout)
	f.requireLanded(f.newLanding(request))
}

// The standby sends no feedback, so its replay would stop at a barrier that one of its snapshots does not see.
func TestBarrierDelaysNoRemoteApplyCommit(t *testing.T) {
	f, cluster := startLeaderWithStandby(t)
	standby := cluster.Standbys[0]
	f.Exec(t, `ALTER ROLE app SET synchronous_commit = remote_apply`)
	isBarrierPassedSQL := `SELECT relpages > 0 AND relallvisible = relpages FROM pg_class WHERE relname = 'barrier_1'`
	var reader *pgx.Conn
	hasWaited := false
	f.afterProgress = func(progress string) {
		if progress == "repairing the last rows" && reader == nil {
			f.waitForReplay(standby)
			reader = beginBareSnapshot(t, standby.URL)
		} else if strings.Contains(progress, "remote_apply") && reader != nil && !hasWaited {
			hasWaited = true
			assert.Equal(t, "false", f.queryText(isBarrierPassedSQL))
			require.NoError(t, reader.Close(t.Context()))
		}
	}
	f.beforeSwap = func() {
		require.True(t, hasWaited)
		f.waitForReplay(standby)
		reader = beginBareSnapshot(t, standby.URL)
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	time.Sleep(time.Second) // The cleanup runs twice a second.
	f.stop()
	successor := startLeader(t, f.Database, cluster.GetRoleURL(install.ServiceRole, installtest.Password))
	time.Sleep(2 * time.Second)
	assert.Equal(t, "true", f.queryText(`EXISTS (TABLE pgland_shadow.attachments)`), "the cleanup has passed its barrier")
	require.NoError(t, reader.Close(t.Context()))
	successor.waitForCleanup()
}
