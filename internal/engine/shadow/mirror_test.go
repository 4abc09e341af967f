package shadow_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const creditChange = `WITH credited AS (UPDATE accounts SET balance = balance + 5 RETURNING id, balance)
	INSERT INTO ledger (account_id, amount, kind) SELECT id, balance, 'credit' FROM credited;`

// The write succeeds, and the landing starts another mirror.
func TestWriteThatCannotBeMirroredStopsOnlyTheMirror(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ write, undo, cause string }{
		"error":      {`UPDATE accounts SET balance = 0 WHERE id = 1`, `UPDATE accounts SET balance = 50 WHERE id = 1`, "SQLSTATE 22012"},
		"key change": {`DELETE FROM ledger WHERE account_id = 1; UPDATE accounts SET id = -1, balance = 50 WHERE id = 1`, `SELECT`, "changed a key"},
		"large row": {
			`UPDATE accounts SET document = repeat('x', 2000000), balance = 50 WHERE id = 1`, `SELECT`, "SQLSTATE " + pgerrcode.ProgramLimitExceeded,
		},
		"row that a slow expression cannot process in 50 ms": {
			`UPDATE accounts SET document = repeat('x', 100000), balance = 50 WHERE id = 1`, `SELECT`, "SQLSTATE " + pgerrcode.ProgramLimitExceeded,
		},
		"large compressed row": {
			`UPDATE accounts SET status = repeat('x', 1100000), balance = 50 WHERE id = 1`, `SELECT`, "SQLSTATE " + pgerrcode.ProgramLimitExceeded,
		},
		"many rows": {`UPDATE accounts SET balance = CASE id WHEN 1 THEN 50 ELSE balance END`, `SELECT`, "more rows than it can follow"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			f.requireMirror()
			f.beforeSwap = func() {
				f.write(test.write)
				assert.Equal(t, "false", f.queryText(isMirrorRunningSQL))
				assert.Contains(t, f.queryText(`SELECT min(cause) FROM pgland_shadow.mirror_failures`), test.cause)
				f.write(test.undo)
			}
			f.requireLanded(f.newLanding(f.submit(`UPDATE accounts SET points = points + 100 / balance`)))
			assert.Equal(t, "5001", f.queryText(`SELECT sum(points) FROM accounts`))
			f.waitForCleanup()
		})
	}
}

func TestMirrorLeavesTheCustomersSessionAlone(t *testing.T) {
	f := newFixture(t, "")
	f.requireMirror()
	const stateSQL = `SELECT concat_ws(' ', lastval(), currval('ledger_id_seq'), current_user, current_setting('search_path'), current_setting('TimeZone'),
		current_setting('lock_timeout'), nullif(current_setting('pgland.shadow_secret', true), ''))`
	f.afterMirrorStart = func() {
		customer := pgtest.Connect(t, f.AppURL)
		var before, after string
		_, err := customer.Exec(t.Context(), `BEGIN; SET LOCAL TimeZone = 'Asia/Tokyo'; SELECT nextval('ledger_id_seq'); CREATE TEMP TABLE ledger (id int) ON COMMIT DROP`)
		require.NoError(t, err)
		require.NoError(t, customer.QueryRow(t.Context(), stateSQL).Scan(&before))
		_, err = customer.Exec(t.Context(), `UPDATE accounts SET balance = 7 WHERE id = 1`)
		require.NoError(t, err)
		require.NoError(t, customer.QueryRow(t.Context(), stateSQL).Scan(&after))
		_, err = customer.Exec(t.Context(), `COMMIT`)
		require.NoError(t, err)
		assert.Equal(t, before, after)
		assert.Equal(t, "true", f.queryText(isMirrorRunningSQL), f.queryText(`SELECT min(cause) FROM pgland_shadow.mirror_failures`))
	}
	f.requireLanded(f.newLanding(f.submit(creditChange + `
		-- pgland:effect email
		SELECT 'entry-' || id AS idempotency_key, to_jsonb(amount) AS payload FROM pgland_new.ledger WHERE account_id <= 2`)))
	assert.Equal(t, "{12,105}", f.queryText(`SELECT array_agg(amount ORDER BY amount) FROM ledger JOIN decrypted_effects ON idempotency_key = 'entry-' || id AND payload = to_jsonb(amount)`))
	assert.Equal(t, "2", f.queryText(`SELECT count(*) FROM pgland.effects`))
}

// Its snapshot does not see the repair that preceded the mirror.
func TestWriterWithASnapshotFromBeforeTheMirrorGetsASerializationFailure(t *testing.T) {
	f := newFixture(t, "")
	f.requireMirror()
	var writer *pgx.Conn
	f.beforeAttempt = func() { writer = beginBareSnapshot(t, f.AppURL) }
	f.afterMirrorStart = func() {
		_, err := writer.Exec(t.Context(), `UPDATE accounts SET balance = 7 WHERE id = 1`)
		assert.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), err)
		require.NoError(t, writer.Close(t.Context()))
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	require.Nil(t, f.afterMirrorStart)
}

func TestChangeThatCannotBeMirroredLandsOnlyOnAnIdleTable(t *testing.T) {
	t.Parallel()
	for change, cause := range map[string]string{
		`UPDATE accounts SET points = points + nextval('ledger_id_seq')`:                                     "it calls nextval",
		`UPDATE accounts a SET points = points + (SELECT count(*) FROM events e WHERE e.account_id = a.id)`:  "rows of public.events",
		`UPDATE accounts SET points = points + length(md5(repeat('x', 20000000 + id))) WHERE id % 5000 = 77`: "for one row of public.accounts",
	} {
		t.Run(cause, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE events (account_id int); CREATE INDEX ON events (account_id);
				INSERT INTO events SELECT least(i, 4000) FROM generate_series(1, 20000) i; ANALYZE events;`)
			f.requireMirror()
			f.requireLanded(f.newLanding(f.submit(change)))
			f.waitForCleanup() // The fences of the rewrite would call afterMirrorStart too.
			current := f.stage(f.submit(change))
			var writeAgain func()
			writeAgain = func() { f.write(`UPDATE accounts SET handle = handle WHERE id = 2`); f.afterMirrorStart = writeAgain }
			f.afterMirrorStart = writeAgain
			refusal, _ := f.requireRefused(current, model.ReasonUnsupported)
			assert.Contains(t, refusal.Message, cause)
		})
	}
}

// Each reader writes a row, and its snapshot is up to 200 ms older than its first lock on a swapped table.
func TestStableFunctionNeverSeesHalfUnderLoad(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION read_state() RETURNS bigint[] LANGUAGE plpgsql STABLE
		AS 'BEGIN RETURN ARRAY[(SELECT count(*) FROM markers), (SELECT sum(balance) FROM accounts), (SELECT count(*) FROM ledger_1)]; END';`)
	request := f.submit(creditChange + `INSERT INTO markers VALUES ('landed')`)
	deposit := func(connection *pgx.Conn, random *rand.Rand) error {
		_, err := connection.Exec(t.Context(), `WITH credited AS (UPDATE accounts SET balance = balance + 1 WHERE id = $1) UPDATE customers SET visits = visits + 1 WHERE id = 1`, 1+random.IntN(3))
		return err
	}
	read := func(connection *pgx.Conn, random *rand.Rand) error {
		var visits int64
		var state [3]int64
		err := connection.QueryRow(t.Context(), `WITH written AS (UPDATE customers SET risk = risk WHERE id = 2)
			SELECT visits, read_state() FROM customers, pg_sleep($1) WHERE id = 1`, random.Float64()/5).Scan(&visits, &state)
		landed := state[0]
		assert.Equal(t, [3]int64{landed, accountCount*(100+5*landed) + visits, accountCount/2 + landed*accountCount}, state)
		return err
	}
	stop := f.startCustomers(deposit, read, read)
	f.requireLanded(f.newLanding(request))
	f.waitForCleanup()
	stop()
}

// At any moment some transaction holds one of the tables and is about to write the other.
func TestTwoBusyTablesAreLockedDespiteOppositeOrders(t *testing.T) {
	f := newFixture(t, "")
	request := f.submit("-- pgland:drift 100%\nUPDATE accounts SET points = points + 1; UPDATE customers SET risk = risk + 1")
	var transactions []func(*pgx.Conn, *rand.Rand) error
	for index := range 8 {
		statements := []string{
			fmt.Sprintf(`UPDATE accounts SET balance = balance + 1 WHERE id = %d`, index+1), `SELECT pg_sleep(0.002)`,
			fmt.Sprintf(`UPDATE customers SET visits = visits + 1 WHERE id = %d`, index+1),
		}
		if index%2 == 1 {
			slices.Reverse(statements)
		}
		transactions = append(transactions, func(connection *pgx.Conn, _ *rand.Rand) error {
			_, err := connection.Exec(t.Context(), strings.Join(statements, ";"))
			return err
		})
	}
	stop := f.startCustomers(transactions...)
	f.requireLanded(f.newLanding(request))
	stop()
	assert.Equal(t, "true", f.queryText(`(SELECT sum(balance - 100) FROM accounts WHERE points = 1) = (SELECT sum(visits) FROM customers)`))
}

// A dump reads a sequence later than the tables, so a restore can have such a state.
func TestMirrorStateWithoutAStartFailsNoCustomer(t *testing.T) {
	f := newFixture(t, "")
	f.requireMirror()
	current := f.stage(f.submit(addPoint))
	for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		f.Exec(t, `SELECT setval('pgland_shadow.state_1', 1000000000)`)
		f.write(`BEGIN ISOLATION LEVEL ` + isolation + `; UPDATE accounts SET points = points + 1 WHERE id = 1; COMMIT`)
	}
	f.requireLanded(current)
	assert.Equal(t, "5002", f.queryText(`SELECT sum(points) FROM accounts`))
}

// No leader is running there to remove the trigger.
func TestCustomersCanWriteOnAStandbyThatIsPromotedDuringALanding(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 2)
	database := installtest.InstallInto(t, cluster.Primary.Database, schemaSQL)
	database.Exec(t, `UPDATE pgland.settings SET cluster_size = 1`)
	database.Exec(t, `ALTER SYSTEM SET synchronous_standby_names = ''`)
	database.Exec(t, `SELECT pg_reload_conf()`)
	// The leader must not follow the promotions, and does not wait for standbys that stream as a branch host does.
	for _, standby := range cluster.Standbys {
		require.NoError(t, standby.Instance.Follow(database.ServiceURL, pgtest.QueryValue[string](t, standby.Connect(t), `SHOW cluster_name`)))
		require.NoError(t, standby.Instance.Reload())
	}
	(&fixture{Database: database, t: t}).waitUntil(`SELECT count(*) = 2 FROM pg_stat_replication WHERE usename = 'pgland' AND state = 'streaming'`)
	f := startLeader(t, database, database.ServiceURL)
	f.requireMirror()
	promoteAndWrite := func(standby *pgtest.Node) {
		promoted := &fixture{Database: &installtest.Database{Database: standby.Database}, t: t}
		promoted.waitUntil(`pg_last_wal_replay_lsn() >= '` + f.queryText(`pg_logical_emit_message(false, 'test', '', true)`) + `'`)
		standby.Promote(t)
		for _, isolation := range []string{"REPEATABLE READ", "READ COMMITTED"} {
			promoted.Exec(t, `BEGIN ISOLATION LEVEL `+isolation+`; SET LOCAL synchronous_commit = off; UPDATE accounts SET balance = balance + 1 WHERE id = 1; COMMIT`)
		}
		assert.Equal(t, "102 0", promoted.queryText(`SELECT balance || ' ' || points FROM accounts WHERE id = 1`))
	}
	current := f.stage(f.submit(addPoint))
	promoteAndWrite(cluster.Standbys[0])
	f.beforeSwap = func() { promoteAndWrite(cluster.Standbys[1]) }
	f.requireLanded(current)
	require.Nil(t, f.beforeSwap)
}

// The copy still has the earlier positions when the mirror's trial stages the table's first keys.
func TestConflictInTheMirrorsTrialRefusesNothing(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `ALTER TABLE items ADD UNIQUE (value) DEFERRABLE;`})
	f.requireMirror()
	// The job creates the mirror between its last round and the trial.
	f.Exec(t, `ALTER FUNCTION pgland_shadow.create_log_function SET event_triggers = on;
		CREATE FUNCTION reorder() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN
		  IF to_regnamespace('pgland_shadow_1') IS NOT NULL THEN UPDATE public.items SET value = 4 - id WHERE id <= 3; END IF; END$$;
		CREATE EVENT TRIGGER reorder ON ddl_command_end WHEN TAG IN ('REVOKE') EXECUTE FUNCTION reorder()`)
	f.requireLanded(f.newLanding(f.submit(`UPDATE items SET value = value + 1 WHERE id > 10`)))
	assert.Equal(t, "3", f.queryText(`SELECT value FROM items WHERE id = 1`))
}

// The fence overwrites the two staged rows one after the other.
func TestUniqueValuesThatMoveThroughAJoinUnderTheMirrorLand(t *testing.T) {
	s := scenario{
		schema:   itemsSQL + `ALTER TABLE items ADD code int UNIQUE; CREATE TABLE codes (id int PRIMARY KEY, code int); INSERT INTO codes SELECT id, id FROM items;`,
		change:   `UPDATE items SET code = codes.code FROM codes WHERE codes.id = items.id`,
		mirrored: `UPDATE codes SET code = 3 - id WHERE id <= 2`,
	}
	f := startScenario(t, s)
	f.requireMirror()
	f.requireResultOfPlainSQL(s, true)
}
