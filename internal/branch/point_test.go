package branch_test

import (
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/branch/wal"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// repetitionCount allows for a heartbeat of the host, whose commit flushes the WAL.
const repetitionCount = 3

// The WAL writer flushes whole pages. The seal takes a commit to be on a branch if its record starts before the point.
func TestBranchPointIsNotInsideARecord(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, postgres.Settings{"wal_writer_flush_after": "0", "wal_writer_delay": "1ms"})
	config := f.newConfig()
	branchtest.RunHost(t, config)
	f.waitForHost(config.Name, isReady)
	connection := f.Connect(t)
	pgtest.Execute(t, connection, `BEGIN`) // A commit would flush the rest of the record.
	for range repetitionCount {
		endLSN := pgtest.QueryValue[pglogrepl.LSN](t, connection, `SELECT pg_logical_emit_message(false, 'test', repeat('x', $1))`, 3*wal.PageSize)
		pageStart := (endLSN - 1) / wal.PageSize * wal.PageSize
		f.waitUntil("the record's full pages are flushed", func() bool { return f.getFlushLSN() >= pageStart })
		opened, err := f.fleet.Open(f.ctx, branch.Request{LoginRole: postgres.Superuser, MinLSN: pageStart})
		require.NoError(t, err)
		point := getLSN(t, opened)
		assert.True(t, point >= endLSN || point <= endLSN-3*wal.PageSize, "the point %s is inside the record that ends at %s", point, endLSN)
		require.NoError(t, opened.Close(f.ctx))
	}
}

func TestBranchIncludesUnflushedCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, postgres.Settings{"wal_writer_delay": "10s", "synchronous_commit": "off"})
	config := f.newConfig()
	branchtest.RunHost(t, config)
	f.waitForHost(config.Name, isReady)
	for index := range repetitionCount {
		f.Primary.Exec(t, "UPDATE accounts SET balance = balance + 1 WHERE id = 1")
		assert.Equal(t, index+1, pgtest.QueryValue[int](t, f.connect(f.openBranch(postgres.Superuser)), "SELECT balance FROM accounts WHERE id = 1"))
	}
}
