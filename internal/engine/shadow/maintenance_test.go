package shadow_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
)

// landAndStop returns a session whose snapshot keeps the marked row version from being pruned.
func (f *fixture) landAndStop(source string) (reader *pgx.Conn) {
	f.beforeSwap = func() { reader = beginBareSnapshot(f.t, f.AdminURL) }
	f.requireLanded(f.newLanding(f.submit(source)))
	f.stop()
	require.Equal(f.t, "1", f.queryText(`SELECT count(*) FROM pg_attribute WHERE attlen = 3`))
	return reader
}

func TestCommandsWorkOnATableWithAMarker(t *testing.T) {
	t.Parallel()
	commands := []string{
		`VACUUM accounts`, `VACUUM (FREEZE) accounts`, `ANALYZE accounts`, `CREATE INDEX ON accounts (lower(status), added_later)`, `REINDEX TABLE accounts`,
		`SELECT to_jsonb(a), a::text FROM accounts a ORDER BY a`, `SELECT * FROM list_accounts(), get_account()`, `EXECUTE cached`, `COPY accounts TO STDOUT (FORMAT binary)`,
		`SET jit_above_cost = 0; SELECT count(a) FROM accounts a; RESET jit_above_cost`, `UPDATE accounts SET balance = balance + 1 WHERE id <= 1000`,
		`CREATE TEMP TABLE cloned (LIKE accounts INCLUDING ALL); TABLE cloned; DROP TABLE cloned`,
	}
	// The first two would erase the marker, and the others wait for the reader or empty its view.
	rewrites := []string{
		`VACUUM FULL accounts`, `CLUSTER accounts USING accounts_pkey`,
		`CREATE INDEX CONCURRENTLY ON accounts (balance)`, `REINDEX TABLE CONCURRENTLY accounts`,
		`DROP TABLE stored; ALTER TABLE accounts ADD noise float DEFAULT random(); ALTER TABLE accounts DROP noise`,
	}
	for _, usesMirror := range []bool{false, true} {
		t.Run(fmt.Sprint("mirror ", usesMirror), func(t *testing.T) {
			t.Parallel()
			f, _ := startLeaderOfCluster(t, 0, `CREATE FUNCTION list_accounts() RETURNS SETOF accounts BEGIN ATOMIC TABLE accounts; END;
				CREATE FUNCTION get_account(OUT found accounts) LANGUAGE plpgsql AS 'BEGIN SELECT * INTO found FROM accounts; END';
				CREATE TABLE stored AS SELECT a FROM accounts a WHERE id = 1;`)
			if usesMirror {
				f.requireMirror()
			}
			session := f.Connect(t)
			runAll := func(statements ...string) {
				for _, sql := range statements {
					require.NoError(t, sendScript(t, session, sql, &strings.Builder{}), sql)
				}
				f.requireValidIndexes()
			}
			runAll(`PREPARE cached AS TABLE accounts`, `EXECUTE cached`, `SELECT * FROM list_accounts(), get_account()`)
			reader := f.landAndStop(addPoint)
			f.Exec(t, `SELECT pg_create_logical_replication_slot('decoding', 'test_decoding')`)
			runAll(commands...)
			assert.Equal(t, "1000", f.queryText(`SELECT count(*) FROM pg_logical_slot_get_changes('decoding', NULL, NULL) WHERE data LIKE 'table public.accounts: UPDATE%7'`))
			assert.Equal(t, "7", f.queryText(`SELECT to_jsonb(a) -> 'added_later' FROM stored`))
			for _, sql := range rewrites[:2] {
				assert.Equal(t, pgerrcode.InternalError, sqlstate.GetCode(sendScript(t, session, sql, &strings.Builder{})), sql)
			}
			require.NoError(t, reader.Close(t.Context()))
			// The session watchdog always has a recent snapshot.
			f.waitUntil(`NOT EXISTS (SELECT FROM pg_stat_activity WHERE age(backend_xmin) >= age('` + f.queryText(`SELECT pg_current_xact_id()::xid`) + `'::xid) AND pid <> pg_backend_pid())`)
			runAll(rewrites...)
			startLeader(t, f.Database, f.ServiceURL).waitForCleanup()
			runAll(commands...)
			assert.Equal(t, "5000", f.queryText(`SELECT sum(points) FROM accounts`))
		})
	}
}

func TestUninstallRestoresAMarkerColumn(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	require.NoError(t, f.landAndStop(addPoint).Close(t.Context()))
	f.declareNoIncrementalReaders()
	require.NoError(t, install.Uninstall(t.Context(), f.AdminURL, true))
	assert.Equal(t, "0", f.queryText(`(SELECT count(*) FROM pg_attribute WHERE attlen = 3) + (SELECT count(*) FROM pg_statistic_ext)`))
	assert.Equal(t, "true", f.queryText(`SELECT reltoastrelid::regclass::text = 'pg_toast.pg_toast_' || oid FROM pg_class WHERE relname = 'accounts'`), "pg_upgrade needs that name")
	f.write(addPoint)
}

func TestTableWithoutRoomForAMarkerIsNotSwapped(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `DO $$BEGIN
		EXECUTE (SELECT 'ALTER TABLE items ' || string_agg('ADD c' || i || ' int', ', ') FROM generate_series(4, 1600) i);
		EXECUTE (SELECT 'ALTER TABLE items ' || string_agg('DROP c' || i, ', ') FROM generate_series(4, 1600) i); END$$;`})
	assert.ErrorContains(t, f.rehearse(incrementSQL).Evidence.Shadow.Restriction, "1600 columns")
}

// LIKE copies the guard, which the cleanup must remove from the new table too.
func TestTableThatWasCreatedLikeASwappedOneKeepsNoGuard(t *testing.T) {
	f := newFixture(t, "")
	reader := f.landAndStop(addPoint)
	f.write(`CREATE TABLE cloned (LIKE accounts INCLUDING ALL); INSERT INTO cloned (id, customer_id, balance) VALUES (1, 1, 1)`)
	f.Exec(t, `ALTER TABLE cloned ALTER balance TYPE numeric`)
	require.NoError(t, reader.Close(t.Context()))
	startLeader(t, f.Database, f.ServiceURL).waitForCleanup()
	assert.Equal(t, "0 1", f.queryText(`(SELECT count(*) FROM pg_statistic_ext) || ' ' || (SELECT count(*) FROM cloned)`))
}
