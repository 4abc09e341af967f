package devcluster_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// countFullBufferWaits returns how often two segment switches find the WAL buffers full.
func countFullBufferWaits(t *testing.T, url string) int64 {
	connection := pgtest.Connect(t, url)
	readCount := func() int64 {
		pgtest.Execute(t, connection, `SELECT pg_stat_force_next_flush()`)
		return pgtest.QueryValue[int64](t, connection, `SELECT wal_buffers_full FROM pg_stat_wal`)
	}
	initialCount := readCount()
	for range 2 {
		pgtest.Execute(t, connection, `SELECT pg_logical_emit_message(true, 'test', '')`)
		pgtest.Execute(t, connection, `SELECT pg_switch_wal()`)
	}
	return readCount() - initialCount
}

// A base backup switches the segment. With full WAL buffers, a landing would keep its locks until that segment is flushed.
func TestSegmentSwitchDoesNotFillTheWALBuffers(t *testing.T) {
	t.Parallel()
	options := newDatabaseOptions(t)
	options.NodeCount = 1
	assert.Zero(t, countFullBufferWaits(t, devclustertest.Up(t, options).GetDatabaseURL()))

	t.Run("of a node with 4 MB", func(t *testing.T) {
		require.Positive(t, countFullBufferWaits(t, pgtest.NewCluster(t, 0, postgres.Settings{"wal_buffers": "4MB"}).URL))
		t.Skip("expected failure: every write, also a landing's, waits for the flush of the segment")
	})
}
