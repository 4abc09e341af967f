package primary_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/primary"
)

func TestPinnedContextReachesNoLaterPrimary(t *testing.T) {
	t.Parallel()
	cluster, pool := startCluster(t, 1)
	pin, err := pool.PinPrimary()
	require.NoError(t, err)
	pinnedContext := pin.BindContext(t.Context())
	require.NoError(t, pool.QueryRow(pinnedContext, `SELECT 1`).Scan(nil))

	cluster.Standbys[0].Promote(t)
	waitForPrimary(t, pool, cluster.Standbys[0])
	require.NoError(t, pool.QueryRow(t.Context(), `SELECT 1`).Scan(nil))
	require.ErrorIs(t, pool.QueryRow(pinnedContext, `SELECT 1`).Scan(nil), primary.ErrNoPrimary)
}
