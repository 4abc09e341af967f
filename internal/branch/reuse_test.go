package branch_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const serverIdentitySQL = "SELECT pg_postmaster_start_time()::text"

// openRollbackBranch returns a branch that may reuse a server, and a session as the proposal role.
func (f *fixture) openRollbackBranch(minLSN pglogrepl.LSN) (*branch.Branch, *pgx.Conn) {
	f.t.Helper()
	opened, err := f.fleet.Open(f.ctx, branch.Request{Principal: "test", LoginRole: installtest.AppRole, MinLSN: minLSN, RollsBack: true})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = opened.Close(f.ctx) })
	return opened, f.connect(opened)
}

func TestServerIsReusedOnlyWithoutATrace(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.Primary.Exec(t, "SET ROLE app; CREATE SEQUENCE numbers; RESET ROLE; GRANT SET ON PARAMETER session_replication_role TO app")
	branchtest.RunHost(t, f.newConfig())
	minLSN := f.getFlushLSN()
	const updateSQL = "UPDATE accounts SET balance = 9 WHERE id = 1"
	const stateSQL = `SELECT balance + (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory') FROM accounts WHERE id = 1 FOR UPDATE NOWAIT`

	t.Run("after a rollback, with a new password", func(t *testing.T) {
		// A server is also given up if its sessions are slow to exit.
		f.waitUntil("a server is reused", func() bool {
			first, connection := f.openRollbackBranch(minLSN)
			identity := pgtest.QueryValue[string](t, connection, serverIdentitySQL)
			pgtest.Execute(t, connection, "SELECT pg_advisory_lock(1); BEGIN; "+updateSQL)
			require.NoError(t, first.Close(f.ctx))

			second, connection := f.openRollbackBranch(minLSN)
			defer second.Close(f.ctx)
			pgtest.Execute(t, connection, "BEGIN")
			assert.Zero(t, pgtest.QueryValue[int](t, connection, stateSQL))
			config := second.ConnConfig.Copy()
			config.Password = first.ConnConfig.Password
			_, err := pgx.ConnectConfig(f.ctx, config)
			require.ErrorContains(t, err, "password authentication failed")
			return pgtest.QueryValue[string](t, connection, serverIdentitySQL) == identity
		})
	})
	t.Run("after a runner's login", func(t *testing.T) {
		var lastIdentity string
		f.waitUntil("a server is reused", func() bool {
			opened, err := f.fleet.Open(f.ctx, branch.Request{Principal: "test", LoginRole: runnerRole, MinLSN: minLSN, RollsBack: true})
			require.NoError(t, err)
			defer opened.Close(f.ctx)
			session, err := execution.Connect(f.ctx, opened.ConnConfig, installtest.AppRole, "test")
			require.NoError(t, err)
			defer session.Close()
			previousIdentity := lastIdentity
			lastIdentity = pgtest.QueryValue[string](t, session.GetConnection(), serverIdentitySQL)
			return lastIdentity == previousIdentity
		})
	})
	for name, sql := range map[string]string{
		"not after a commit":                   updateSQL,
		"not after a committed subtransaction": "BEGIN; SAVEPOINT s; " + updateSQL + "; COMMIT",
		"not after a prepared transaction":     "BEGIN; SET LOCAL session_replication_role = replica; " + updateSQL + "; PREPARE TRANSACTION 'open'",
		"not after much WAL":                   "BEGIN; INSERT INTO transfers (note) SELECT repeat('x', 1000) FROM generate_series(1, 20000); ROLLBACK",
	} {
		t.Run(name, func(t *testing.T) {
			first, connection := f.openRollbackBranch(minLSN)
			identity := pgtest.QueryValue[string](t, connection, serverIdentitySQL)
			pgtest.Execute(t, connection, sql)
			require.NoError(t, first.Close(f.ctx))
			second, connection := f.openRollbackBranch(minLSN)
			defer second.Close(f.ctx)
			assert.NotEqual(t, identity, pgtest.QueryValue[string](t, connection, serverIdentitySQL))
		})
	}
	t.Run("not while a statement runs", func(t *testing.T) {
		first, connection := f.openRollbackBranch(minLSN)
		identity := pgtest.QueryValue[string](t, connection, serverIdentitySQL)
		observer := f.connect(first)
		var client sync.WaitGroup
		client.Go(func() { _, _ = connection.Exec(f.ctx, "SELECT pg_sleep(600)") })
		f.waitUntil("the statement runs", func() bool {
			return pgtest.QueryValue[bool](t, observer, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')")
		})
		require.NoError(t, first.Close(f.ctx))
		client.Wait()
		second, connection := f.openRollbackBranch(minLSN)
		defer second.Close(f.ctx)
		assert.NotEqual(t, identity, pgtest.QueryValue[string](t, connection, serverIdentitySQL))
	})
	t.Run("setval is for unused servers only", func(t *testing.T) {
		first, connection := f.openRollbackBranch(minLSN)
		_, err := connection.Exec(f.ctx, "SELECT setval('numbers', 5)")
		require.ErrorContains(t, err, "permission denied for function setval")
		pgtest.Execute(t, connection, "BEGIN; SELECT nextval('numbers'); ROLLBACK")
		require.NoError(t, first.Close(f.ctx))
		exclusive, err := f.fleet.Open(f.ctx, branch.Request{LoginRole: installtest.AppRole, MinLSN: minLSN})
		require.NoError(t, err)
		defer exclusive.Close(f.ctx)
		connection = f.connect(exclusive)
		assert.Equal(t, 1, pgtest.QueryValue[int](t, connection, "SELECT nextval('numbers')"))
		pgtest.Execute(t, connection, "SELECT setval('numbers', 5)")
	})
}

func TestQueuedRequestsSeeTheirOwnCommitsAndNoOtherBranch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	branchtest.RunHost(t, f.newConfig())
	// A long rehearsal must not hold up the queue.
	_, holder := f.openRollbackBranch(0)
	pgtest.Execute(t, holder, "BEGIN; UPDATE accounts SET balance = -1")

	const clientCount, roundCount = 12, 3
	var identities sync.Map
	t.Run("clients", func(t *testing.T) {
		var clients sync.WaitGroup
		for id := 2; id < 2+clientCount; id++ {
			onPrimary := f.Connect(t)
			clients.Go(func() {
				for round := 1; round <= roundCount; round++ {
					pgtest.Execute(t, onPrimary, fmt.Sprintf("UPDATE accounts SET balance = %d WHERE id = %d", round, id))
					opened, connection := f.openRollbackBranch(f.getFlushLSN())
					pgtest.Execute(t, connection, "BEGIN; SELECT FROM accounts FOR UPDATE NOWAIT")
					assert.Equal(t, round, pgtest.QueryValue[int](t, connection, "SELECT balance FROM accounts WHERE id = $1", id))
					assert.Equal(t, 1, pgtest.QueryValue[int](t, connection, "UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance"))
					identities.Store(pgtest.QueryValue[string](t, connection, serverIdentitySQL), true)
					assert.NoError(t, opened.Close(f.ctx))
				}
			})
		}
		clients.Wait()
	})
	serverCount := 0
	for range identities.Range {
		serverCount++
	}
	assert.Less(t, serverCount, clientCount*roundCount)
}
