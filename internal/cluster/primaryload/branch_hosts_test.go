package primaryload

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestBulkWorkSlowsDownWhileEveryBranchHostLags(t *testing.T) {
	cluster := pgtest.NewCluster(t, 0, postgres.Settings{"wal_init_zero": "off", "max_wal_size": "64MB", "wal_keep_size": "0"})
	database := installtest.InstallInto(t, cluster.Primary.Database, "")
	for range maxSnapshotLagBytes / (16 << 20) {
		database.Exec(t, `SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()`)
	}
	pool, err := primary.Connect(t.Context(), database.ServiceURL, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer pool.Close()
	registerHost := func(name string, state model.BranchHostState, snapshot model.BranchPoint) {
		host := model.BranchHost{Name: name, State: state, Snapshot: snapshot}
		require.NoError(t, hostapi.Register(t.Context(), pool, hostapi.Registration{BranchHost: host}))
	}
	pacer := &Pacer{monitor: NewMonitor(pool, testLimits)}
	findSlowCause := func() string {
		current, err := pacer.takeProbe(t.Context(), time.Hour, false)
		require.NoError(t, err)
		limits := PaceLimits{MaxConcurrency: 1, MaxCommitDelay: time.Hour}
		return newPaceControl(limits, baseline{}, 0, current.TakenAt).addProbe(current).SlowCause
	}
	assert.Empty(t, findSlowCause(), "no host")

	outdated := model.BranchPoint{LSN: "0/1", Time: time.Now().Add(-time.Minute)}
	registerHost("first", model.BranchHostReady, outdated)
	registerHost("second", model.BranchHostSeeding, model.BranchPoint{})
	assert.Equal(t, "the branch hosts' replay", findSlowCause())

	currentLSN := pgtest.QueryValue[string](t, database.Connect(t), `SELECT pg_current_wal_flush_lsn()::text`)
	registerHost("second", model.BranchHostReady, model.BranchPoint{LSN: currentLSN, Time: outdated.Time})
	assert.Empty(t, findSlowCause(), "one host keeps up")

	require.NoError(t, hostapi.SetDraining(t.Context(), pool, "second", true))
	assert.NotEmpty(t, findSlowCause())
	database.Exec(t, `UPDATE pgland.branch_hosts SET heartbeat_at = now() - interval '1 minute'`)
	assert.Empty(t, findSlowCause(), "offline hosts")
}
