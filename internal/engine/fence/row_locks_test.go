package fence_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// listAccountLocks returns a lock for each of the first accounts, with its rate in writeRates.
func (f *fixture) listAccountLocks(writeRates ...float64) (rows []fence.RowLock) {
	var tableOID uint32
	require.NoError(f.t, f.admin.QueryRow(f.t.Context(), `SELECT 'accounts'::regclass::oid`).Scan(&tableOID))
	for index, writeRate := range writeRates {
		rows = append(rows, fence.RowLock{
			TableOID: tableOID, TableName: "accounts", Columns: []string{"id"}, Values: []string{strconv.Itoa(index + 1)},
			Mode: "NO KEY UPDATE", IsRequired: true, WriteRate: writeRate,
		})
	}
	return rows
}

// lockAndCommit runs a fence that only takes locks.
func (f *fixture) lockAndCommit(rows []fence.RowLock, closesGate bool) error {
	return f.run(func(ctx context.Context, guard *fence.Guard) error {
		batch := &pgx.Batch{}
		require.NoError(f.t, guard.StartFence(ctx, batch, fence.Fence{}))
		guard.QueueLocks(batch, fence.Locks{Secret: secret, Rows: rows, ClosesGate: closesGate})
		guard.QueueCommit(batch)
		return f.connection.SendBatch(ctx, batch).Close()
	})
}

// startTransfers runs transfers between two of the first accountCount accounts, until the test ends.
func (f *fixture) startTransfers(accountCount int, rate float64, commitLatency time.Duration) {
	const customerCount = 32
	var customers sync.WaitGroup
	for index := range customerCount {
		connection := pgtest.Connect(f.t, f.AppURL)
		random := rand.New(rand.NewPCG(1, uint64(index)))
		customers.Go(func() {
			startAt := time.Now()
			for clock.Sleep(f.t.Context(), time.Until(startAt)) == nil {
				startAt = startAt.Add(time.Duration(random.ExpFloat64() * customerCount / rate * float64(time.Second)))
				ids := []int{1 + random.IntN(accountCount), 1 + random.IntN(accountCount)}
				for _, sql := range []string{
					fmt.Sprintf(`BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = %d; SELECT pg_sleep(0.001)`, max(ids[0], ids[1])),
					fmt.Sprintf(`UPDATE accounts SET balance = balance + 1 WHERE id = %d`, min(ids[0], ids[1])),
					// The transaction passes the gate, and then keeps its locks like a synchronous commit.
					fmt.Sprintf(`SET TRANSACTION READ ONLY; SET CONSTRAINTS ALL IMMEDIATE; SELECT pg_sleep(%f); COMMIT`, commitLatency.Seconds()),
				} {
					_, err := connection.Exec(context.Background(), sql)
					assert.NoError(f.t, err)
				}
			}
		})
	}
	f.t.Cleanup(customers.Wait)
}

// BenchmarkBusyRows reports the share of fences that get 48 rows, which customers hold for a part of the time.
func BenchmarkBusyRows(b *testing.B) {
	const accountCount = 48
	for _, test := range []struct {
		rate          float64
		commitLatency time.Duration
		closesGate    bool
	}{
		{300, 15 * time.Millisecond, false}, {500, 15 * time.Millisecond, false}, {300, 15 * time.Millisecond, true}, {1500, 2 * time.Millisecond, true},
	} {
		b.Run(fmt.Sprintf("rate=%v/commit=%s/gate=%t", test.rate, test.commitLatency, test.closesGate), func(b *testing.B) {
			f := newFixture(b)
			f.runner.Limits.FenceTimeout = fence.DefaultTimeout
			writeRates := make([]float64, accountCount)
			for index := range writeRates {
				// Estimates scatter, which puts the rows in several groups.
				writeRates[index] = 2 * test.rate / accountCount * []float64{0.3, 1.7}[index%2]
			}
			rows := f.listAccountLocks(writeRates...)
			f.startTransfers(accountCount, test.rate, test.commitLatency)
			committedCount := 0
			deadlockCount := 0
			for b.Loop() {
				time.Sleep(200 * time.Millisecond)
				err := f.lockAndCommit(rows, test.closesGate)
				if err == nil {
					committedCount++
				}
				if err != nil && strings.Contains(err.Error(), "deadlock") {
					deadlockCount++
				}
				if f.connection.IsClosed() {
					f.connect()
				}
			}
			b.ReportMetric(100*float64(committedCount)/float64(b.N), "%committed")
			b.ReportMetric(100*float64(deadlockCount)/float64(b.N), "%deadlocked")
		})
	}
}

// The customer holds account 2 and will need account 1, which is free.
func TestRowsAreNotLockedWhileAHolderCanNeedAnother(t *testing.T) {
	f := newFixture(t)
	customer := pgtest.Connect(t, f.AppURL)
	require.NoError(t, <-f.startCustomer(`BEGIN; INSERT INTO ledger VALUES (2)`)) // The row gets a multixact.
	_, err := customer.Exec(t.Context(), `BEGIN; UPDATE accounts SET balance = 0 WHERE id = 2`)
	require.NoError(t, err)
	hasTimedOut := func(timeout time.Duration) (result bool) {
		require.NoError(t, f.run(func(ctx context.Context, _ *fence.Guard) error {
			return f.connection.QueryRow(ctx, `
				SELECT current_setting('pgland.locks_in_order', true) IS NOT DISTINCT FROM 'true' FROM pgland.wait_for_committing_holders($1,
				  format('[{"table": %s, "columns": ["id"], "keys": [["1"], ["2"]], "mode": "UPDATE"}]', 'accounts'::regclass::oid)::jsonb, $2)`,
				secret, timeout).Scan(&result)
		}))
		return result
	}
	assert.True(t, hasTimedOut(100*time.Millisecond))
	// A read-only transaction cannot defer its ticket, so it passes the gate as a commit does.
	_, err = customer.Exec(t.Context(), `UPDATE accounts SET balance = 0 WHERE id = 1; SET TRANSACTION READ ONLY; SET CONSTRAINTS ALL IMMEDIATE`)
	require.NoError(t, err)
	assert.False(t, hasTimedOut(30*time.Second))
}

func TestFenceChangesItsOrderAfterAFailure(t *testing.T) {
	f := newFixture(t)
	rows := f.listAccountLocks(100, 100, 100)
	require.NoError(t, <-f.startCustomer(`BEGIN; UPDATE accounts SET balance = 0 WHERE id = 2`))
	for _, expectedID := range []string{"1", "3"} {
		finished := make(chan error, 1)
		go func() { finished <- f.lockAndCommit(rows, false) }()
		lockedID := ""
		for lockedID == "" && len(finished) == 0 {
			lockedID = f.queryText(`SELECT coalesce(string_agg(id::text, ' '), '') FROM accounts WHERE id IN (1, 3) AND xmax IN (SELECT transactionid FROM pg_locks)`)
		}
		assert.Equal(t, expectedID, lockedID)
		requireFenceError(t, <-finished, fence.KindLock)
	}
}

func TestMissingRequiredRowIsReported(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.lockAndCommit(f.listAccountLocks(0, 100, 100), true))
	require.NoError(t, <-f.startCustomer(`DELETE FROM accounts WHERE id = 2`))
	assert.ErrorAs(t, f.lockAndCommit(f.listAccountLocks(0, 100, 100), false), new(*fence.MissingRowError))
}

// The fence has account 1 and polls for account 2, which PostgreSQL does not see as a wait.
func TestDeadlockWithAPolledRowEndsAtOnce(t *testing.T) {
	f := newFixture(t)
	f.runner.Limits.FenceTimeout = 30 * time.Minute
	customer := pgtest.Connect(t, f.AppURL)
	_, err := customer.Exec(t.Context(), `BEGIN; SET LOCAL lock_timeout = '1min'; UPDATE accounts SET balance = 0 WHERE id = 2`)
	require.NoError(t, err)
	rows := f.listAccountLocks(0, 0)
	finished := make(chan error, 1)
	go func() { finished <- f.lockAndCommit(rows, false) }()
	require.Eventually(t, func() bool { return f.queryText(`SELECT xmax <> 0 FROM accounts WHERE id = 1`) == "true" }, time.Minute, time.Millisecond)
	_, err = customer.Exec(t.Context(), `UPDATE accounts SET balance = 0 WHERE id = 1`)
	require.NoError(t, err)
	assert.Contains(t, requireFenceError(t, <-finished, fence.KindLock).Detail, "deadlock")
}

func TestRowLocksOpenOnlyThePartitionsOfTheirKeys(t *testing.T) {
	t.Parallel()
	connection := installtest.NewDatabase(t, `
		CREATE TABLE events (region text, id int, PRIMARY KEY (region, id)) PARTITION BY LIST (region);
		CREATE TABLE events_quoted PARTITION OF events FOR VALUES IN ('a,"b''%s');
		CREATE TABLE events_unused PARTITION OF events FOR VALUES IN ('c');
		CREATE TABLE events_other PARTITION OF events DEFAULT PARTITION BY RANGE (id);
		CREATE TABLE events_low PARTITION OF events_other FOR VALUES FROM (0) TO (10);
		CREATE TABLE events_high PARTITION OF events_other FOR VALUES FROM (10) TO (20);
		INSERT INTO events VALUES ('a,"b''%s', 1), ('a,"b''%s', 2), ('NULL', 1), ('NULL', 2)`).Connect(t)
	pgtest.Execute(t, connection, `BEGIN`)
	assert.Equal(t, []int64{2}, pgtest.QueryValue[[]int64](t, connection, `SELECT pgland.lock_permitted_rows(jsonb_build_array(jsonb_build_object(
		'table', 'events'::regclass::oid, 'columns', '{region, id}'::text[], 'keys', $1::jsonb, 'mode', 'UPDATE')), '1ms')`, [][]string{{`a,"b'%s`, "1"}, {"NULL", "2"}}))
	assert.Equal(t, []string{"events_low", "events_quoted"}, pgtest.QueryValue[[]string](t, connection, `
		SELECT array_agg(DISTINCT relname::text) FROM pg_locks JOIN pg_class ON oid = relation WHERE pid = pg_backend_pid() AND relkind = 'r' AND relispartition`))
}

func TestWaitForTheOnlyBusyRowIsNotCharged(t *testing.T) {
	f := newFixture(t)
	for expectsCharge, writeRates := range map[bool][]float64{false: {1000, 0}, true: {1000, 1000}} {
		rows := f.listAccountLocks(writeRates...)
		holder := pgtest.Connect(t, f.AppURL)
		pgtest.Execute(t, holder, `BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1`)
		observer := f.Connect(t)
		var release sync.WaitGroup
		var releasedAt time.Time
		release.Go(func() {
			// The fence names the holder by these advisory locks once it has tried the row.
			pgtest.WaitUntilTrue(t, observer, fmt.Sprintf(`SELECT EXISTS (SELECT FROM pg_locks WHERE pid = %d AND classid IN (1885826150, 1885826151))`, f.connection.PgConn().PID()))
			releasedAt = pgtest.QueryValue[time.Time](t, holder, `SELECT clock_timestamp()`)
			pgtest.Execute(t, holder, `COMMIT`)
		})
		var chargedSince time.Time
		require.NoError(t, f.run(func(ctx context.Context, guard *fence.Guard) error {
			batch := &pgx.Batch{}
			require.NoError(t, guard.StartFence(ctx, batch, fence.Fence{IsCharged: true}))
			guard.QueueLocks(batch, fence.Locks{Secret: secret, Rows: rows})
			guard.QueueCommit(batch)
			err := f.connection.SendBatch(ctx, batch).Close()
			chargedSince = guard.GetChargeStart()
			return err
		}))
		release.Wait()
		assert.Equal(t, expectsCharge, chargedSince.Before(releasedAt), writeRates)
	}
}
