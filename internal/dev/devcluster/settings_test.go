package devcluster_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// A base backup switches the segment. With full WAL buffers, a landing would keep its locks until that segment is flushed.
func TestSegmentSwitchDoesNotFillTheWALBuffers(t *testing.T) {
	t.Parallel()
	options := newDatabaseOptions(t)
	options.NodeCount = 1
	connection := pgtest.Connect(t, devclustertest.Up(t, options).GetDatabaseURL())
	countFullBuffers := func() (count int64) {
		pgtest.Execute(t, connection, `SELECT pg_stat_force_next_flush()`)
		require.NoError(t, connection.QueryRow(t.Context(), `SELECT wal_buffers_full FROM pg_stat_wal`).Scan(&count))
		return count
	}
	initialCount := countFullBuffers()
	for range 2 {
		pgtest.Execute(t, connection, `SELECT pg_logical_emit_message(true, 'test', '')`)
		pgtest.Execute(t, connection, `SELECT pg_switch_wal()`)
	}
	assert.Equal(t, initialCount, countFullBuffers())
}
