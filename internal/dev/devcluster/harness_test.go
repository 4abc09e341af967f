package devcluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	waitTimeout  = 3 * time.Minute
	waitInterval = 50 * time.Millisecond
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// newDatabaseOptions describes a cluster with no server and no branch host.
func newDatabaseOptions(t *testing.T) devcluster.Options {
	options := devclustertest.NewOptions(t)
	options.ServerCount, options.BranchHostCount = 0, 0
	return options
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

func execute(t *testing.T, url, sql string) {
	t.Helper()
	connection := pgtest.Connect(t, url)
	_, err := connection.Exec(newContext(t), sql)
	require.NoError(t, err)
	require.NoError(t, connection.Close(t.Context()))
}

// waitForRowCount waits until the table items has expectedCount rows at url.
func waitForRowCount(t *testing.T, url string, expectedCount int) {
	t.Helper()
	ctx := newContext(t)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		connection, err := pgx.Connect(ctx, url)
		require.NoError(t, err)
		defer connection.Close(ctx)
		var rowCount int
		require.NoError(t, connection.QueryRow(ctx, "SELECT count(*) FROM items").Scan(&rowCount))
		require.Equal(t, expectedCount, rowCount)
	}, waitTimeout, waitInterval)
}

func findPrimary(t *testing.T, cluster *devcluster.Cluster) *devcluster.Process {
	t.Helper()
	primary, err := cluster.FindPrimary(t.Context())
	require.NoError(t, err)
	return primary
}
