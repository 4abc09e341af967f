package shadow_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// isAfterSwapSQL is true for a row version that a consumer gets if its cursor is the ID of the last landing.
const isAfterSwapSQL = `xmin::text::bigint >= (SELECT max(transaction_id::text::bigint) FROM pgland.verdicts)`

// landWithoutCleanup returns a function that starts the next leader, and an ID that follows the landing's.
func (f *fixture) landWithoutCleanup(source string) (startCleanup func() *fixture, laterID string) {
	var reader *pgx.Conn
	f.beforeSwap = func() { reader = beginBareSnapshot(f.t, f.AdminURL) }
	f.requireLanded(f.newLanding(f.submit(source)))
	f.stop()
	require.NoError(f.t, reader.Close(f.t.Context()))
	return func() *fixture { return startLeader(f.t, f.Database, f.ServiceURL) }, f.queryText(`pg_current_xact_id()`)
}

func TestChangedRowsAreRewrittenWithoutTriggers(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION reject_write() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'the trigger fired'; END$$`)
	startCleanup, laterID := f.landWithoutCleanup(`WITH credited AS (UPDATE accounts SET points = points + 1 WHERE id % 2 = 0 RETURNING id)
		INSERT INTO ledger (account_id, amount, kind, day) SELECT id, 5, 'credit', 1 + id / 2 % 2 FROM credited`)
	f.Exec(t, `CREATE TRIGGER always_fired AFTER UPDATE ON ledger FOR EACH ROW EXECUTE FUNCTION reject_write(); ALTER TABLE ledger ENABLE ALWAYS TRIGGER always_fired;
		CREATE TRIGGER replica_fired BEFORE UPDATE ON accounts EXECUTE FUNCTION reject_write(); ALTER TABLE accounts ENABLE REPLICA TRIGGER replica_fired`)
	const stateSQL = `SELECT md5(concat((SELECT array_agg(a ORDER BY id) FROM accounts a), (SELECT array_agg(l ORDER BY id) FROM ledger l),
		(SELECT array_agg(tgenabled ORDER BY oid) FROM pg_trigger WHERE tgname LIKE '%_fired')))`
	expected := f.queryText(stateSQL)
	startCleanup().waitForCleanup()

	assert.Equal(t, expected, f.queryText(stateSQL))
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM accounts WHERE (xmin::text::bigint > `+laterID+`) <> (points = 1)`))
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM ledger WHERE (xmin::text::bigint > `+laterID+`) <> (kind = 'credit')`))
	f.requireValidIndexes()
}

func TestRewriteCoversRowsThatBeganToMatch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newFixture(t, "")
			random := rand.New(rand.NewPCG(seed, 0))
			if seed%2 == 1 {
				f.requireMirror()
			}
			moveRows := func() {
				f.write(fmt.Sprintf(`UPDATE accounts SET balance = balance + 1 WHERE id - %d BETWEEN 1 AND 4`, random.IntN(accountCount)))
			}
			current := f.stage(f.submit(`UPDATE accounts SET points = points + 1 WHERE (id + balance) % 3 = 0`))
			moveRows()
			f.afterMirrorStart = moveRows
			f.beforeSwap = moveRows
			f.requireLanded(current)
			f.waitForCleanup()
			assert.Equal(t, "true", f.queryText(`SELECT bool_and(`+isAfterSwapSQL+`) FROM accounts WHERE points = 1`))
		})
	}
}

func TestRewriteReturnsToALockedRowUnderTheNextLeader(t *testing.T) {
	f := newFixture(t, "")
	startCleanup, laterID := f.landWithoutCleanup(addPoint)
	listMissedSQL := `ARRAY(SELECT id FROM accounts WHERE xmin::text::bigint < ` + laterID + `)`
	customer := pgtest.Connect(t, f.AppURL)
	// The cleanup waits for writers of the table, but not for this lock.
	pgtest.Execute(t, customer, `BEGIN; SELECT FROM accounts WHERE id = 7 FOR SHARE`)
	leader := startCleanup()
	f.waitUntil(listMissedSQL + ` = '{7}'`)
	leader.stop()
	pgtest.Execute(t, customer, `ROLLBACK`)
	startCleanup().waitForCleanup()
	assert.Equal(t, "{}", f.queryText(listMissedSQL))
}

func TestRewriteContinuesAfterAChunkThatFails(t *testing.T) {
	f := newFixture(t, "")
	startCleanup, laterID := f.landWithoutCleanup(addPoint)
	countMissedSQL := `(SELECT count(*) FROM accounts WHERE xmin::text::bigint < ` + laterID + `)`
	f.Exec(t, `ALTER TABLE accounts RENAME id TO account_id;
		CREATE FUNCTION fail_check() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
		ALTER TABLE accounts ADD CONSTRAINT excluded CHECK (account_id <> 7 OR fail_check()) NOT VALID`)
	leader := startCleanup()
	f.waitUntil(countMissedSQL + ` BETWEEN 1 AND 32`)
	leader.stop()
	listStalledRewrites := func() []string {
		status, err := f.store.GetStatus(t.Context())
		require.NoError(t, err)
		return status.StalledRewrites
	}
	f.Exec(t, `SET session_replication_role = replica; UPDATE pgland.verdicts SET decided_at = decided_at - interval '1 hour';
		UPDATE pgland_shadow.rewrites SET progressed_at = progressed_at + interval '1 hour'`)
	assert.Empty(t, listStalledRewrites())
	f.Exec(t, `UPDATE pgland_shadow.rewrites SET progressed_at = progressed_at - interval '2 hours'`)
	assert.Equal(t, []string{f.queryText(`SELECT id FROM pgland.proposals`)}, listStalledRewrites())
	f.Exec(t, `ALTER TABLE accounts DROP CONSTRAINT excluded`)
	startCleanup().waitForCleanup()
	assert.Equal(t, "0", f.queryText(countMissedSQL))
}

func (f *fixture) declareNoIncrementalReaders() {
	for _, tableName := range []string{"accounts", "ledger"} {
		require.NoError(f.t, declaration.Add(f.t.Context(), f.Connect(f.t), declaration.NoIncrementalReaders, tableName))
	}
}

func TestDeclaredTableGetsNoRewriteAndNoOpenTransaction(t *testing.T) {
	f := newFixture(t, "")
	f.declareNoIncrementalReaders()
	current := f.stage(f.submit(addPoint))
	f.waitUntil(`NOT EXISTS (SELECT` + clockSessionSQL + `)`)
	f.requireLanded(current)
	f.waitForCleanup()
	assert.Equal(t, "1", f.queryText(`SELECT count(*) FROM accounts WHERE `+isAfterSwapSQL), "only the marked row")
}

func TestUninstallRefusesUntilTheRewriteHasEnded(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	startCleanup, laterID := f.landWithoutCleanup(addPoint)
	require.ErrorContains(t, install.Uninstall(t.Context(), f.AdminURL, true), "pgland declare no-incremental-readers public.accounts")
	leader := startCleanup()
	leader.waitForCleanup()
	leader.stop()
	require.NoError(t, install.Uninstall(t.Context(), f.AdminURL, true))
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM accounts WHERE xmin::text::bigint < `+laterID))
}

func TestRewriteSkipsNoTriggerOfAnotherTable(t *testing.T) {
	f := newFixture(t, "")
	startCleanup, _ := f.landWithoutCleanup(addPoint)
	f.Exec(t, `CREATE SEQUENCE call_count; GRANT ALL ON call_count TO PUBLIC;
		CREATE FUNCTION add_marker() RETURNS boolean LANGUAGE sql AS $$INSERT INTO public.markers VALUES (nextval('public.call_count')) RETURNING true$$;
		ALTER TABLE accounts ADD CHECK (add_marker()) NOT VALID`)
	startCleanup()
	f.waitUntil(`SELECT last_value > 100 FROM call_count`)
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM markers`))
}

func TestTableThatCannotBeRewrittenIsNotSwapped(t *testing.T) {
	f := newFixture(t, `CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)`)
	restriction := f.rehearse(`INSERT INTO orders OVERRIDING SYSTEM VALUE SELECT id FROM accounts`).Evidence.Shadow.Restriction
	require.NotNil(t, restriction)
	assert.Contains(t, restriction.Message, "only identity columns")
}

const clockSessionSQL = ` FROM pg_stat_activity WHERE application_name = 'pgland_shadow_clock' AND datname = current_database()`

// landBesideTimeConsumer requires that no changed row has a time before the cursor that a consumer took just before the swap.
func (f *fixture) landBesideTimeConsumer(land func()) {
	var cursor string
	f.onFence = func() {
		cursor = f.queryText(`SELECT min(xact_start) FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend'`)
	}
	land()
	assert.Equal(f.t, "5000", f.queryText(`SELECT count(*) FROM accounts WHERE points = 1 AND updated_at >= '`+cursor+`'`))
	f.waitUntil(`NOT EXISTS (SELECT` + clockSessionSQL + `)`)
}

func TestTransactionIsOpenFromTheStagedTimeUntilTheSwap(t *testing.T) {
	f := newFixture(t, "")
	f.landBesideTimeConsumer(func() {
		current := f.stage(f.submit(addPoint))
		assert.Equal(t, "true", f.queryText(`SELECT backend_xid IS NULL AND backend_xmin IS NULL
			AND pid NOT IN (SELECT pid FROM pg_locks WHERE locktype <> 'virtualxid' AND pid IS NOT NULL)`+clockSessionSQL))
		f.requireLanded(current)
	})
}

func TestRowsGetANewTimeIfThatTransactionIsLost(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"terminated", "leader changed"} {
		t.Run(fault, func(t *testing.T) {
			f := newFixture(t, "")
			f.landBesideTimeConsumer(func() {
				request := f.submit(addPoint)
				request.AuthorResult.HasAllRows = false
				current := f.stage(request)
				if fault == "terminated" {
					f.Exec(t, `SELECT pg_terminate_backend(pid, 60000)`+clockSessionSQL)
				} else {
					stopped, stopServer := context.WithCancel(t.Context())
					stopServer()
					current.Close(stopped)
					current = f.newLanding(request)
				}
				f.requireLanded(current)
			})
			f.waitForCleanup()
		})
	}
}

// The replaced function suspends the swap between its last test of the clock transaction and its commit.
func TestConsumerGetsTheRowsIfTheClockTransactionEndsDuringTheCommit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		countSQL      string
		expectedCount int
	}{
		"swapped":  {`SELECT count(*) FROM accounts WHERE updated_at >= $1::text::timestamptz`, accountCount},
		"in place": {`SELECT count(*) FROM ledger_1 WHERE created_at >= $1::text::timestamptz`, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `ALTER TABLE ledger ADD created_at timestamptz DEFAULT now();`)
			f.Exec(t, `SET event_triggers = off;
				CREATE OR REPLACE FUNCTION pgland_shadow.finish_swap(yield_keywords text[]) RETURNS void LANGUAGE sql SECURITY DEFINER SET lock_timeout = 0
				  AS 'SELECT pg_advisory_xact_lock(7) FROM pgland_shadow.jobs WHERE transaction_id = pg_current_xact_id()'`)
			blocker := f.Connect(t)
			pgtest.Execute(t, blocker, `SELECT pg_advisory_lock(7)`)
			current := f.stage(f.submit(fewCreditsChange))
			previousCursor := f.queryText(`SELECT xact_start` + clockSessionSQL)
			landed := make(chan error, 1)
			go func() {
				_, err := f.finish(current)
				landed <- err
			}()
			const waiterSQL = `EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND `
			f.waitUntil(waiterSQL + `pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted))`)
			f.Exec(t, `SELECT pg_terminate_backend(pid, 60000)`+clockSessionSQL)

			// The cursor of this pass is later than the staged time, so no later pass returns the rows.
			consumer := pgtest.Connect(t, f.AppURL)
			consumerID := consumer.PgConn().PID()
			var rowCount int
			polled := make(chan error, 1)
			go func() {
				polled <- consumer.QueryRow(t.Context(), test.countSQL, pgx.QueryExecModeSimpleProtocol, previousCursor).Scan(&rowCount)
			}()
			f.waitUntil(fmt.Sprintf(waiterSQL+`pid = %d AND query ^@ 'SELECT count' AND (state = 'idle' OR wait_event = 'relation'))`, consumerID))
			require.NoError(t, blocker.Close(t.Context()))
			require.NoError(t, <-landed)
			require.NoError(t, <-polled)
			assert.Equal(t, test.expectedCount, rowCount)
		})
	}
}

func TestSwappedTableIsAnalyzedBeforeOldSnapshotsEnd(t *testing.T) {
	f := newFixture(t, `ALTER TABLE accounts SET (autovacuum_enabled = off)`)
	reader := f.Connect(t)
	f.beforeSwap = func() { pgtest.Execute(t, reader, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`) }
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	f.waitUntil(`SELECT most_common_vals::text = '{1}' FROM pg_stats WHERE tablename = 'accounts' AND attname = 'points'`)
}

func TestTableWhoseRowOrderAnIndexNeedsIsNotSwapped(t *testing.T) {
	t.Parallel()
	const scatteredKey = `hashint4(i)::bigint * 100000 + i`
	for name, test := range map[string]struct {
		key       string
		indexSQL  string
		isSwapped bool
	}{
		"BRIN":              {scatteredKey, `USING brin (day)`, false},
		"clustered":         {scatteredKey, `(day); ALTER TABLE events CLUSTER ON by_day`, false},
		"B-tree":            {scatteredKey, `(day)`, true},
		"BRIN in key order": {`i`, `USING brin (day)`, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE events (id bigint PRIMARY KEY, day int, amount int) WITH (fillfactor = 10);
				INSERT INTO events SELECT `+test.key+`, i, 0 FROM generate_series(1, 20000) i; CREATE INDEX by_day ON events `+test.indexSQL+`; ANALYZE events`)
			restriction := f.rehearse(`UPDATE events SET amount = amount + 1 WHERE day <= 200`).Evidence.Shadow.Restriction
			require.Equal(t, test.isSwapped, restriction == nil, restriction)
			if restriction != nil {
				assert.Contains(t, restriction.Message, "by_day relies on the order of its rows")
			}
		})
	}
}
