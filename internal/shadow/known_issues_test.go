package shadow_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sqlstate"
)

// This is expected to fail: each command reads the marker, and the marker's column stays after the cleanup.
func TestSwapLeavesNoMarkerThatCommandsCanObserve(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	const countDroppedSQL = `SELECT count(*) FROM pg_attribute WHERE attrelid = 'accounts'::regclass AND attisdropped`
	require.Equal(t, "1", f.queryText(countDroppedSQL))
	reader, admin := f.landAndStop(addPoint), f.Connect(t)
	requireMarkerError := func(err error) {
		require.Equal(t, pgerrcode.InternalError, sqlstate.GetCode(err), err)
		require.ErrorContains(t, err, "unsupported byval length: 3")
	}
	for _, sql := range []string{`VACUUM FULL accounts`, `CLUSTER accounts USING accounts_pkey`} {
		requireMarkerError(sendScript(t, admin, sql, &strings.Builder{}))
	}
	requireMarkerError(sendScript(t, reader, copyPointsSQL, &strings.Builder{}))
	require.NoError(t, reader.Close(t.Context()))
	startLeader(t, f.Database, f.ServiceURL).waitForCleanup()
	require.Equal(t, "2", f.queryText(countDroppedSQL))
	t.Skip("expected failure: VACUUM FULL, CLUSTER and COPY failed with XX000, and the table keeps a dropped column")
}
