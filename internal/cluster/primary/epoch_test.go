package primary

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

// An epoch of a standby is the state between a demotion and the next probe.
func TestEpochOpensNoSessionOnADemotedPrimary(t *testing.T) {
	t.Parallel()
	hosts, err := parseHosts(pgtest.NewCluster(t, 1).Standbys[0].URL)
	require.NoError(t, err)
	outdated, err := newEpoch(hosts[0])
	require.NoError(t, err)
	defer outdated.end(ErrClosed)

	_, err = outdated.pool.Exec(t.Context(), `SELECT pg_current_wal_flush_lsn()`)
	assert.ErrorIs(t, err, ErrNoPrimary)
	_, err = pgx.ConnectConfig(t.Context(), outdated.connConfig)
	assert.ErrorIs(t, err, ErrNoPrimary)
}
