package primary_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 10 * time.Millisecond
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func connectPool(t testing.TB, url string) *primary.Pool {
	t.Helper()
	pool, err := primary.Connect(t.Context(), url, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}

// startCluster returns a cluster with pgland installed and a service pool.
func startCluster(t testing.TB, standbyCount int, settings ...postgres.Settings) (*pgtest.Cluster, *primary.Pool) {
	t.Helper()
	cluster := pgtest.NewCluster(t, standbyCount, settings...)
	installtest.InstallInto(t, cluster.Primary.Database, "")
	for _, standby := range cluster.Standbys {
		cluster.Primary.WaitForStandby(t, standby)
	}
	return cluster, connectPool(t, cluster.GetRoleURL(install.ServiceRole, installtest.Password))
}

func waitForPrimary(t *testing.T, pool *primary.Pool, expected *pgtest.Node) {
	t.Helper()
	require.Eventually(t, func() bool {
		node, err := pool.GetNode()
		return err == nil && node.Address == expected.Instance.GetAddress()
	}, waitTimeout, pollInterval)
}

func confirmOnce(ctx context.Context, pool *primary.Pool) error {
	conn, err := pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	return pool.Confirm(ctx, conn.Conn())
}

func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

func waitForResult(t *testing.T, result <-chan error) error {
	t.Helper()
	select {
	case err := <-result:
		return err
	case <-time.After(waitTimeout):
		require.FailNow(t, "the call did not return")
		return nil
	}
}
