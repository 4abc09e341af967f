package fence_test

import (
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// A customer's statement fails after this if nothing ends its wait.
const setLockTimeoutSQL = `SET lock_timeout = '40s';`

const catchCancellationsSQL = `DO $$ BEGIN LOOP BEGIN PERFORM pg_sleep(60); EXCEPTION WHEN query_canceled THEN NULL; END; END LOOP; END $$`

// resetConnection closes connection with a TCP reset, and sends no cancel request.
func resetConnection(t *testing.T, connection net.Conn) {
	tcp, isTCP := connection.(*net.TCPConn)
	require.True(t, isTCP)
	require.NoError(t, tcp.SetLinger(0))
	require.NoError(t, tcp.Close())
}

func TestSessionWithoutAWatchdogIsTerminatedWhenACustomerWaits(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ holderSQL, customerSQL string }{
		"table lock":    {`BEGIN; SELECT FROM accounts`, `ALTER TABLE accounts ADD note text`},
		"row lock":      {`BEGIN; SELECT FROM accounts FOR SHARE`, customerSQL},
		"advisory lock": {`SELECT pg_advisory_lock(7)`, `SELECT pg_advisory_lock(7)`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			pgtest.Execute(t, f.connection, `SET idle_in_transaction_session_timeout = 0;`+test.holderSQL)
			require.NoError(t, <-f.startCustomer(setLockTimeoutSQL+test.customerSQL))
			assert.Error(t, f.connection.Ping(t.Context()))
		})
	}
}

func TestSessionWithoutAWatchdogLosesADeadlock(t *testing.T) {
	f := newFixture(t)
	migration := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, migration, `BEGIN; LOCK ledger`)
	reading := make(chan error, 1)
	go func() {
		_, err := f.connection.Exec(t.Context(), `SELECT FROM accounts, ledger`)
		reading <- err
	}()
	pgtest.WaitUntilTrue(t, f.admin, fmt.Sprintf(`SELECT pg_blocking_pids(%d) <> '{}'`, f.connection.PgConn().PID()))
	pgtest.Execute(t, migration, setLockTimeoutSQL+`LOCK accounts; COMMIT`)
	assert.Error(t, <-reading)
}

func TestSessionsStayWatchedAfterTheirRunnerIsGone(t *testing.T) {
	f := newFixture(t)
	const callsSQL = `FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pgland_session_watchdog'`
	pgtest.WaitUntilTrue(t, f.admin, `SELECT count(*) = 1 `+callsSQL+` AND query LIKE 'CALL%' AND wait_event = 'PgSleep'`)
	pgtest.Execute(t, f.connection, `BEGIN; SET LOCAL idle_in_transaction_session_timeout = 0; SELECT FROM accounts`)
	f.runner.Close()
	require.NoError(t, <-f.startCustomer(setLockTimeoutSQL+`ALTER TABLE accounts ADD note text`))
	pgtest.WaitUntilTrue(t, f.admin, `SELECT count(*) = 0 `+callsSQL)
}

func TestWatchdogCancelsAfterItsConnectionWasReset(t *testing.T) {
	f := newFixture(t)
	f.runner.Close()
	pgtest.Execute(t, f.admin, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pgland_session_watchdog'`)
	pgtest.Execute(t, f.connection, `BEGIN; SELECT pg_advisory_xact_lock(1), pgland.begin_locking('1h', 0); SELECT FROM accounts FOR SHARE`)
	sleeping := make(chan error, 1)
	go func() {
		_, err := f.connection.Exec(t.Context(), `SELECT pg_sleep(60)`)
		sleeping <- err
	}()
	pid := f.connection.PgConn().PID()
	pgtest.WaitUntilTrue(t, f.admin, fmt.Sprintf(`SELECT wait_event IS NOT DISTINCT FROM 'PgSleep' FROM pg_stat_activity WHERE pid = %d`, pid))
	watchdog := pgtest.Connect(t, f.ServiceURL).PgConn()
	watchdog.Exec(t.Context(), fmt.Sprintf(`SELECT pgland.watch_transaction(%d, 1, '10ms', '1h', '1h', '1h')`, pid))
	pgtest.WaitUntilTrue(t, f.admin, fmt.Sprintf(`SELECT pg_blocking_pids(%d) <> '{}'`, watchdog.PID()))
	resetConnection(t, watchdog.Conn())
	require.NoError(t, <-f.startCustomer(setLockTimeoutSQL+customerSQL))
	assert.ErrorContains(t, <-sleeping, "canceling statement")
}

func TestTransactionEndsWithItsWatchdog(t *testing.T) {
	f := newFixture(t)
	pid := f.connection.PgConn().PID()
	finished := make(chan error, 1)
	go func() {
		finished <- f.run(func(ctx context.Context, _ *fence.Guard) error {
			_, err := f.connection.Exec(ctx, catchCancellationsSQL)
			return err
		})
	}()
	pgtest.WaitUntilTrue(t, f.admin, fmt.Sprintf(`SELECT wait_event IS NOT DISTINCT FROM 'PgSleep' FROM pg_stat_activity WHERE pid = %d`, pid))
	pgtest.Execute(t, f.admin, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pgland_watchdog'`)
	require.Error(t, <-finished)
	pgtest.WaitUntilTrue(t, f.admin, fmt.Sprintf(`SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = %d`, pid))
}

func TestNoticesAtLoginDoNotBlockTheWatchdog(t *testing.T) {
	f := newFixture(t)
	f.Exec(t, `CREATE FUNCTION greet() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE INFO 'first'; RAISE INFO 'second'; END $$;
		CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet();
		ALTER ROLE pgland IN DATABASE `+f.Name+` SET event_triggers = on`)
	finished := make(chan error, 1)
	go func() {
		finished <- f.run(func(ctx context.Context, guard *fence.Guard) error { return f.commit(ctx, guard, creditSQL) })
	}()
	require.NoError(t, pgtest.ReceiveValue(t, finished))
}

// Each call of pg_blocking_pids takes every partition of the lock table.
func TestWatchdogsExamineNoWaiterThatTheirSessionCannotBlock(t *testing.T) {
	f := newFixture(t)
	f.runner.Close()
	f.Exec(t, `CREATE SEQUENCE call_count; GRANT ALL ON call_count TO PUBLIC;
		CREATE FUNCTION count_call(pid integer) RETURNS integer[] LANGUAGE sql RETURN ARRAY[0 * pid * nextval('call_count')::integer];
		UPDATE pg_proc SET prosrc = replace(prosrc, 'pg_blocking_pids', 'public.count_call')
		WHERE oid IN ('pgland.terminate_blocking_sessions'::regproc, 'pgland.inspect_locks'::regproc)`)
	// The reader is a staging session during a swap, and then a landing whose transaction has released its key.
	reader := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, reader, `BEGIN; SELECT FROM accounts`)
	swap := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, swap, `BEGIN; LOCK accounts IN SHARE MODE`)
	customer := f.startCustomer(customerSQL)
	const waitersSQL = `ARRAY(SELECT pid FROM pg_locks WHERE relation = 'accounts'::regclass AND NOT granted
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))`
	pgtest.WaitUntilTrue(t, f.admin, `SELECT `+waitersSQL+` <> '{}'`)
	for _, callSQL := range []string{`pgland.terminate_blocking_sessions(ARRAY[%d], '{}', ` + waitersSQL + `, '0')`, `pgland.inspect_locks(%d, 1)`} {
		pgtest.Execute(t, f.admin, fmt.Sprintf(`SELECT `+callSQL, reader.PgConn().PID()))
		assert.False(t, pgtest.QueryValue[bool](t, f.admin, `SELECT is_called FROM call_count`), callSQL)
	}
	pgtest.Execute(t, swap, `COMMIT`)
	require.NoError(t, <-customer)
}
