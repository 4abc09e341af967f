package install_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const gateSchemaSQL = `
	CREATE TABLE notes (id int PRIMARY KEY);
	CREATE FUNCTION add_note() RETURNS int LANGUAGE sql AS 'INSERT INTO public.notes SELECT count(*) FROM public.notes RETURNING id'`

const (
	closeGateSQL    = `LOCK pgland.gate IN EXCLUSIVE MODE`
	closeBarrierSQL = `LOCK pgland.barrier IN ACCESS EXCLUSIVE MODE`
)

// runWithGateAndBarrier runs test with each statement that must stop commits.
func runWithGateAndBarrier(t *testing.T, test func(t *testing.T, lockSQL string)) {
	t.Parallel()
	t.Run("gate", func(t *testing.T) { test(t, closeGateSQL) })
	t.Run("barrier", func(t *testing.T) { test(t, closeBarrierSQL) })
}

// requireGateOnlyAtCommit checks that script leaves the gate free, and that the
// commit then waits for it.
func requireGateOnlyAtCommit(t *testing.T, customer, landing *pgx.Conn, script string) {
	t.Helper()
	requireLockOnlyAtCommit(t, customer, landing, script, closeGateSQL)
}

func requireLockOnlyAtCommit(t *testing.T, customer, landing *pgx.Conn, script, lockSQL string) {
	t.Helper()
	pgtest.Execute(t, customer, `BEGIN; `+script+`; SET LOCAL lock_timeout = '20ms'`)
	pgtest.Execute(t, landing, `BEGIN; `+lockSQL+` NOWAIT`)
	_, err := customer.Exec(t.Context(), `COMMIT`)
	require.ErrorContains(t, err, "lock timeout", script)
	pgtest.Execute(t, landing, `ROLLBACK`)
}

func TestUnusualWritersPassTheGateOnlyAtCommit(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, gateSchemaSQL)
	database.Exec(t, `CREATE MATERIALIZED VIEW added AS SELECT add_note()`)
	for _, script := range []string{
		`REFRESH MATERIALIZED VIEW added`,
		`TRUNCATE notes`,
		`SET session_replication_role = replica; TRUNCATE notes`,
		`SET session_replication_role = replica; SELECT add_note()`,
		`SELECT add_note(); RESET ALL; SELECT add_note()`,
		`DO $$ BEGIN PERFORM add_note(); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN PERFORM add_note(); END $$`,
		`CLOSE ALL; DECLARE held CURSOR WITH HOLD FOR SELECT add_note()`,
		`SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT add_note()`,
	} {
		customer, landing := database.Connect(t), database.Connect(t)
		// The second transaction reuses the session's plans.
		requireGateOnlyAtCommit(t, customer, landing, script)
		requireGateOnlyAtCommit(t, customer, landing, script)
		requireLockOnlyAtCommit(t, customer, landing, script, closeBarrierSQL)
	}
	assert.Zero(t, pgtest.QueryValue[int](t, database.Connect(t), `SELECT pg_relation_size('pgland.gate_tickets')`))
}

func TestImmediateConstraintsDoNotPassTheGateBeforeCommit(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, gateSchemaSQL+`;
		CREATE FUNCTION check_now() RETURNS void LANGUAGE sql AS 'SET CONSTRAINTS ALL IMMEDIATE'`)
	const immediate = `SET CONSTRAINTS ALL IMMEDIATE`
	for _, script := range []string{
		immediate + `; SELECT add_note()`,
		`SELECT add_note(); set constraints all immediate; SET CONSTRAINTS ALL DEFERRED`,
		immediate + `; SELECT add_note(); ` + immediate,
		`SELECT add_note(), check_now()`,
		`SELECT add_note(); SAVEPOINT s; ` + immediate + `; ROLLBACK TO s`,
		immediate + `; SAVEPOINT s; SELECT add_note(); ROLLBACK TO s; SELECT add_note()`,
		`SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT add_note(); ` + immediate,
		`SET session_replication_role = replica; SELECT add_note(); ` + immediate,
	} {
		requireGateOnlyAtCommit(t, database.Connect(t), database.Connect(t), script)
	}

	customer := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, customer, `BEGIN; SELECT add_note()`)
	for range 100 {
		pgtest.Execute(t, customer, immediate)
	}
	assert.False(t, pgtest.QueryValue[bool](t, database.Connect(t), fmt.Sprintf(`SELECT subxact_overflowed
		FROM pg_stat_get_backend_idset() backend, pg_stat_get_backend_subxact(backend) WHERE pg_stat_get_backend_pid(backend) = %d`, customer.PgConn().PID())))
	requireGateOnlyAtCommit(t, customer, database.Connect(t), `SELECT`)
	assert.Zero(t, pgtest.QueryValue[int](t, database.Connect(t), `SELECT count(*) FROM pgland.deferred_tickets`))
}

// In each script, the ticket cannot be deferred again, or a commit looks like SET CONSTRAINTS.
func TestNoCommitBypassesTheClosedGate(t *testing.T) {
	runWithGateAndBarrier(t, verifyNoCommitBypassesLock)
}

func verifyNoCommitBypassesLock(t *testing.T, lockSQL string) {
	t.Parallel()
	database := installtest.NewDatabase(t, gateSchemaSQL+`;
		CREATE FUNCTION check_now() RETURNS int LANGUAGE plpgsql AS 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; RETURN 1; END';
		CREATE MATERIALIZED VIEW checked AS SELECT add_note(), check_now() WITH NO DATA`)
	landing := database.Connect(t)
	for _, script := range []string{
		`SELECT add_note(), 'constraints'`,
		`BEGIN; SELECT add_note(); SET CONSTRAINTS ALL IMMEDIATE; COMMIT`,
		`DO $$ BEGIN SET CONSTRAINTS ALL IMMEDIATE; PERFORM add_note(); COMMIT; END $$`,
		`BEGIN; SELECT add_note(); SET TRANSACTION READ ONLY; SET CONSTRAINTS ALL IMMEDIATE; COMMIT`,
		`REFRESH MATERIALIZED VIEW checked`,
		`BEGIN; ALTER TABLE pgland.deferred_tickets DISABLE TRIGGER ALL; SELECT add_note(); SET CONSTRAINTS ALL IMMEDIATE; COMMIT`,
	} {
		customer := database.Connect(t)
		pgtest.Execute(t, customer, `SET lock_timeout = '20ms'`)
		pgtest.Execute(t, landing, `BEGIN; `+lockSQL)
		_, err := customer.Exec(t.Context(), script)
		require.ErrorContains(t, err, "lock timeout", script)
		pgtest.Execute(t, landing, `ROLLBACK`)
		pgtest.Execute(t, customer, `ROLLBACK; RESET lock_timeout`)
		pgtest.Execute(t, customer, script)
	}
}

func TestPreparedTransactionHoldsTheGate(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, gateSchemaSQL)
	customer, landing := pgtest.Connect(t, database.AppURL), database.Connect(t)
	pgtest.Execute(t, customer, `BEGIN; SELECT add_note(); PREPARE TRANSACTION '`+database.Name+`'`)
	_, err := landing.Exec(t.Context(), `DO $$ BEGIN LOCK pgland.gate IN EXCLUSIVE MODE NOWAIT; END $$`)
	pgtest.Execute(t, customer, `COMMIT PREPARED '`+database.Name+`'`)
	require.ErrorContains(t, err, "could not obtain lock")
}

func TestRunnerIsCapturedWhateverItSets(t *testing.T) {
	t.Parallel()
	runner := pgtest.Connect(t, installtest.NewDatabase(t, gateSchemaSQL).RunnerURL)
	pgtest.Execute(t, runner, `INSERT INTO pgland.logins DEFAULT VALUES; BEGIN; SELECT pgland.begin_execution('secret', 1);
		SET pgland.statement_index = 0; SET pgland.has_ticket = 'on'; SELECT add_note(); DISCARD PLANS; SELECT add_note()`)
	assert.Equal(t, 2, pgtest.QueryValue[int](t, runner, `SELECT inserted FROM pgland.count_captured_rows('secret', 0)`))
}

func TestInstallDefersTheGateTriggerInOpenSessions(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, gateSchemaSQL)
	// This is the trigger as a dump restores it.
	database.Exec(t, `CREATE OR REPLACE TRIGGER pgland_pass_gate AFTER DELETE ON pgland.ticket_view EXECUTE FUNCTION pgland.pass_gate()`)
	customer, landing := pgtest.Connect(t, database.AppURL), database.Connect(t)
	pgtest.Execute(t, customer, `BEGIN; SELECT add_note()`)
	const hasDeferredSQL = `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'pgland.deferred_tickets'::regclass AND pid = pg_backend_pid())`
	assert.True(t, pgtest.QueryValue[bool](t, customer, hasDeferredSQL))

	database.Install(t)
	requireGateOnlyAtCommit(t, customer, landing, `SELECT`)
	pgtest.Execute(t, customer, `BEGIN; SELECT add_note()`)
	assert.False(t, pgtest.QueryValue[bool](t, customer, hasDeferredSQL))
	requireGateOnlyAtCommit(t, customer, landing, `SELECT`)
}

func TestLogicalReplicationWaitsAtTheClosedGate(t *testing.T) {
	runWithGateAndBarrier(t, verifyApplyWorkerWaitsForLock)
}

func verifyApplyWorkerWaitsForLock(t *testing.T, lockSQL string) {
	t.Parallel()
	publisher := pgtest.NewCluster(t, 0).Primary
	publisher.Exec(t, gateSchemaSQL+`; SELECT add_note(); CREATE PUBLICATION notes FOR TABLE notes`)
	subscriber := installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, gateSchemaSQL)
	observer, landing := subscriber.Connect(t), subscriber.Connect(t)
	waitUntil := func(sql string) {
		for deadline := time.Now().Add(time.Minute); !pgtest.QueryValue[bool](t, observer, sql); time.Sleep(5 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), sql)
		}
	}
	// The table's owner is not a superuser, so the workers run security-restricted.
	subscriber.Exec(t, `CREATE SUBSCRIPTION notes CONNECTION '`+strings.ReplaceAll(publisher.URL, "'", "''")+`' PUBLICATION notes`)
	waitUntil(`SELECT count(*) = 1 FROM notes`)

	pgtest.Execute(t, landing, `BEGIN; `+lockSQL)
	publisher.Exec(t, `SELECT add_note()`)
	waitUntil(`SELECT EXISTS (SELECT FROM pg_locks WHERE relation IN ('pgland.gate'::regclass, 'pgland.barrier'::regclass) AND NOT granted)`)
	assert.Equal(t, 1, pgtest.QueryValue[int](t, observer, `SELECT count(*) FROM notes`))
	pgtest.Execute(t, landing, `COMMIT`)
	waitUntil(`SELECT count(*) = 2 FROM notes`)
}

func TestUpdateTakesItsTicketBeforeItWaitsForARow(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, gateSchemaSQL+`; SELECT add_note()`)
	holder := database.Connect(t)
	pgtest.Execute(t, holder, `BEGIN; SELECT FROM notes FOR UPDATE`)
	customer := pgtest.Connect(t, database.AppURL)
	pid := customer.PgConn().PID()
	updated := make(chan error, 1)
	go func() {
		_, err := customer.Exec(t.Context(), `UPDATE notes SET id = 10`)
		updated <- err
	}()
	require.Eventually(t, func() bool {
		return pgtest.QueryValue[bool](t, holder, fmt.Sprintf(`SELECT pg_blocking_pids(%d) <> '{}'`, pid))
	}, time.Minute, time.Millisecond)
	assert.True(t, pgtest.QueryValue[bool](t, holder,
		fmt.Sprintf(`SELECT EXISTS (SELECT FROM pg_locks WHERE pid = %d AND relation = 'pgland.ticket_view'::regclass)`, pid)))
	pgtest.Execute(t, holder, `ROLLBACK`)
	require.NoError(t, <-updated)

	requireGateOnlyAtCommit(t, customer, holder, `UPDATE notes SET id = 2`)
	requireGateOnlyAtCommit(t, customer, holder, `SAVEPOINT s; UPDATE notes SET id = 2 WHERE false; ROLLBACK TO s; SELECT add_note()`)
	requireGateOnlyAtCommit(t, customer, holder, `SET CONSTRAINTS ALL IMMEDIATE; UPDATE notes SET id = 2`)
	database.Exec(t, `ALTER TABLE notes DISABLE TRIGGER pgland_update`)
	requireGateOnlyAtCommit(t, customer, holder, `UPDATE notes SET id = 2`)
}

func TestUpdateOfAPartitionedTableTakesItsTicketBeforeItsFirstRow(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE existing (id int) PARTITION BY LIST (id)`)
	database.Exec(t, `SET event_triggers = off; DROP TRIGGER pgland_update ON existing`)
	database.Install(t)
	customer := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, customer, `CREATE TABLE created (id int) PARTITION BY LIST (id)`)
	for _, table := range []string{"existing", "created"} {
		requireGateOnlyAtCommit(t, customer, database.Connect(t), `UPDATE `+table+` SET id = 1`)
	}
}
