package shadow

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// pausableConnection blocks each write while pause is locked.
type pausableConnection struct {
	net.Conn
	pause *sync.RWMutex
}

func (c pausableConnection) Write(data []byte) (int, error) {
	c.pause.RLock()
	defer c.pause.RUnlock()
	return c.Conn.Write(data)
}

// An exclusive lock simulates the replay, for which every commit would wait.
func TestPausedServerHoldsNoReplayGateUnderRemoteApply(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	database.Exec(t, `CREATE SCHEMA pgland_shadow; CREATE TABLE pgland_shadow.gate_1 ();
		CREATE FUNCTION pgland_shadow.observe_gate(bigint) RETURNS TABLE (waited interval, has_holder boolean, age interval, waits boolean)
		LANGUAGE sql AS 'SELECT NULL::interval, false, NULL::interval, false'`)
	config, err := pgx.ParseConfig(database.URL)
	require.NoError(t, err)
	var pause sync.RWMutex
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		return pausableConnection{connection, &pause}, err
	}
	stager := &Stager{lifetime: t.Context()}
	t.Cleanup(stager.tasks.Wait)
	stager.remoteApply.observedAt.Store(new(time.Now()))
	replay := database.Connect(t)
	_, err = stager.startReplayGate(t.Context(), &node{nodeSession: nodeSession{config: config}}, 1, nil, true)
	require.NoError(t, err)
	pause.Lock()
	defer pause.Unlock()
	pgtest.Execute(t, replay, `BEGIN; SET lock_timeout = '1s'; LOCK pgland_shadow.gate_1`)
}

// The sessions of the pool have their own value of the setting.
func TestRemoteApplyInTheConfigurationFileIsDetected(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1)
	database := installtest.InstallInto(t, cluster.Primary.Database, ``)
	pool, err := primary.Connect(t.Context(), database.ServiceURL, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer pool.Close()
	for _, value := range []string{"remote_write", "remote_apply"} {
		database.Exec(t, `ALTER SYSTEM SET synchronous_commit = `+value)
		require.NoError(t, cluster.Primary.Instance.Reload())
		var isConfigured bool
		require.NoError(t, pool.QueryRow(t.Context(), `SELECT is_configured FROM pgland_shadow.sample_commits(NULL, 0)`).Scan(&isConfigured))
		require.Equal(t, value == "remote_apply", isConfigured)
	}
}
