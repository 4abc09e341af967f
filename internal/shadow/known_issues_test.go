package shadow_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/pgtest"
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

// This is expected to fail: the swap takes ACCESS EXCLUSIVE beside a recent reader on a standby, which stops the replay.
func TestSwapDelaysNoRemoteApplyCommit(t *testing.T) {
	t.Parallel()
	const observationDuration = 500 * time.Millisecond
	f, cluster := startLeaderOfCluster(t, 1, "")
	standby := cluster.Standbys[0]
	standby.Exec(t, `ALTER SYSTEM SET max_standby_streaming_delay = -1`)
	require.NoError(t, standby.Instance.Reload())
	customer, standbyReader := pgtest.Connect(t, f.AppURL), standby.Connect(t)
	pgtest.Execute(t, customer, `CREATE TABLE payments (id serial PRIMARY KEY)`)
	const insertSQL = `SET synchronous_commit = remote_apply; INSERT INTO payments DEFAULT VALUES`
	pgtest.Execute(t, customer, insertSQL)
	var lockOnStandby func()
	lockOnStandby = func() {
		pgtest.Execute(t, standbyReader, `BEGIN; LOCK accounts IN ACCESS SHARE MODE`)
		f.afterFence = func() {
			// After a failed swap, an old reader would prevent the next one.
			if f.queryText(`SELECT points FROM accounts WHERE id = 1`) == "0" {
				pgtest.Execute(t, standbyReader, `ROLLBACK`)
				f.beforeSwap = lockOnStandby
			}
		}
	}
	f.beforeSwap = lockOnStandby
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	const isReplayWaitingSQL = `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'accounts'::regclass AND mode = 'AccessExclusiveLock' AND NOT granted)`
	pgtest.WaitUntilTrue(t, standby.Connect(t), isReplayWaitingSQL)

	pid := customer.PgConn().PID()
	committed := make(chan error, 1)
	go func() {
		_, err := customer.Exec(t.Context(), insertSQL)
		committed <- err
	}()
	isCommitWaitingSQL := fmt.Sprintf(`EXISTS (SELECT FROM pg_stat_activity WHERE pid = %d AND wait_event = 'SyncRep')`, pid)
	f.waitUntil(isCommitWaitingSQL)
	time.Sleep(observationDuration)
	require.Empty(t, committed)
	pgtest.Execute(t, standbyReader, `COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, committed))
	t.Skip("expected failure: a commit on an unrelated table waited until the standby's reader ended")
}
