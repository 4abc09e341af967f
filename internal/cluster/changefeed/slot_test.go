package changefeed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestLargeRollbackDuringSlotCreationCrashesNothing(t *testing.T) {
	t.Parallel()
	database := pgtest.NewCluster(t, 0).Primary.Database
	admin := database.Connect(t)
	first := database.Connect(t)
	second := database.Connect(t)
	const isBlockingSQL = `SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND transactionid = pg_current_xact_id()::xid`
	pgtest.Execute(t, admin, `CREATE TABLE items (id int)`)
	pgtest.Execute(t, first, `BEGIN; SELECT pg_current_xact_id()`)
	creationErrors := make(chan error, 1)
	config := admin.Config()
	go func() {
		created, err := createSlot(t.Context(), config, Config{ServerTimeout: time.Minute, BlockSizeBytes: 256 << 10}, slotTemporary, slotLockTimeout)
		if err == nil {
			t.Cleanup(func() { assert.NoError(t, created.socket.Close()) })
		}
		creationErrors <- err
	}()

	// The slot collects changes while it waits for the second generation of transactions.
	pgtest.WaitUntilTrue(t, first, isBlockingSQL)
	pgtest.Execute(t, second, `BEGIN; SELECT pg_current_xact_id()`)
	pgtest.Execute(t, first, `COMMIT`)
	pgtest.WaitUntilTrue(t, second, isBlockingSQL)
	pgtest.Execute(t, admin, `BEGIN; SAVEPOINT s; INSERT INTO items VALUES (0); RELEASE s; INSERT INTO items SELECT generate_series(1, 20000); ROLLBACK`)
	pgtest.Execute(t, second, `COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, creationErrors))
	// The changes are on disk, so neither the crash nor the WAL sender's memory depends on their size.
	var spilledBytes int64
	require.NoError(t, admin.QueryRow(t.Context(), `SELECT spill_bytes FROM pg_stat_replication_slots`).Scan(&spilledBytes))
	assert.Greater(t, spilledBytes, int64(1<<20))
}
