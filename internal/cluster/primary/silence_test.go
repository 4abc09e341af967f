package primary_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/primary"
)

func TestSilentStandbysAreNoMajority(t *testing.T) {
	t.Parallel()
	cluster, pool := startCluster(t, 2, nil)
	for _, standby := range cluster.Standbys {
		standby.Pause(t)
		defer standby.Resume(t)
	}
	_, err := pool.Exec(t.Context(), `SET LOCAL synchronous_commit = local; INSERT INTO pgland.schema_changes VALUES (1)`)
	require.NoError(t, err)

	_, err = pool.CheckQuorum(t.Context())
	require.NoError(t, err, "the standbys are still connected")
	quorum, err := pool.ProbeQuorum(t.Context())
	require.ErrorIs(t, err, primary.ErrNoQuorum)
	require.Empty(t, quorum.Standbys)

	cluster.Standbys[0].Resume(t)
	require.Eventually(t, func() bool {
		quorum, err := pool.ProbeQuorum(t.Context())
		return err == nil && len(quorum.Standbys) == 1
	}, waitTimeout, pollInterval)
}
