package shadow_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const volatileReadersSQL = `
	CREATE FUNCTION read_expression() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (` + readPointsSQL + `); END';
	CREATE FUNCTION "Read statement"() RETURNS bigint LANGUAGE plpgsql AS 'DECLARE seen bigint; BEGIN SELECT points
	  INTO seen FROM open_accounts WHERE id = 1; RETURN seen; END';
	CREATE FUNCTION read_loop(OUT seen bigint) LANGUAGE plpgsql AS 'BEGIN FOR seen IN ` + readPointsSQL + ` LOOP END LOOP; END';
	CREATE FUNCTION read_dynamic(OUT seen bigint) LANGUAGE plpgsql AS $$BEGIN EXECUTE '/* comment */ ` + readPointsSQL + `' INTO seen; END$$;
	CREATE FUNCTION read_in_sql() RETURNS bigint LANGUAGE sql AS '` + readPointsSQL + `';
	CREATE FUNCTION write_points(OUT seen bigint) LANGUAGE plpgsql AS $$BEGIN UPDATE accounts SET document = 'create' WHERE id = 1 RETURNING points INTO seen; END$$;
	CREATE FUNCTION read_literal() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT points FROM accounts WHERE id = 1 AND status NOT IN ('create', 'into')); END$$;
	CREATE FUNCTION read_commented() RETURNS bigint LANGUAGE sql AS $$-- It's used to create an invoice.
	  SELECT points AS "copy" FROM accounts /* take 'holds into account */ WHERE id = 1 -- into$$;
	CREATE FUNCTION read_nested_dynamic(OUT seen bigint) LANGUAGE plpgsql AS $$BEGIN
	  FOR seen IN SELECT id FROM customers WHERE id < 3 LOOP FOR seen IN EXECUTE '` + readPointsSQL + `' LOOP END LOOP; END LOOP; END$$;
	CREATE VIEW first_customers AS SELECT id FROM customers WHERE id < 3;
	CREATE FUNCTION list_first_customers() RETURNS SETOF int LANGUAGE sql STABLE AS 'TABLE first_customers';
	CREATE FUNCTION read_under_view(OUT seen bigint) LANGUAGE plpgsql AS $$BEGIN
	  FOR seen IN TABLE first_customers LOOP FOR seen IN EXECUTE '` + readPointsSQL + `' LOOP END LOOP; END LOOP; END$$;
	CREATE FUNCTION read_under_function(OUT seen bigint) LANGUAGE plpgsql AS $$BEGIN
	  FOR seen IN SELECT * FROM list_first_customers() LOOP FOR seen IN ` + readPointsSQL + ` -- comment
	  LOOP END LOOP; END LOOP; END$$;
	CREATE FUNCTION read_backslash() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT points FROM accounts WHERE id = 1 AND status !~ '^into\d'); END$$;
	CREATE FUNCTION read_dollar_quoted(int) RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT points FROM accounts WHERE id = $1 AND status <> $a$it's into$a$); END$$;
	CREATE FUNCTION store_backslash() RETURNS void LANGUAGE sql AS $$SELECT E'\'' AS a INTO TEMP stored FROM open_accounts WHERE E'\'' <> ''$$;
	CREATE FUNCTION store_dollar_name() RETURNS void LANGUAGE sql AS $$SELECT 1 AS a$b$ INTO TEMP stored FROM open_accounts AS c$b$ $$;
	CREATE FUNCTION store_nested_comment() RETURNS void LANGUAGE sql AS $$SELECT id /* /* */ ' */ INTO TEMP stored FROM open_accounts /* ' */$$;
	CREATE FUNCTION store_dollar_quoted() RETURNS void LANGUAGE sql AS $$SELECT $a$'$a$ AS a INTO TEMP stored FROM open_accounts WHERE $a$'$a$ <> ''$$;
	CREATE FUNCTION store_quoted() RETURNS void LANGUAGE sql AS $$SELECT id AS "a'b" INTO TEMP stored FROM open_accounts AS "c'd"$$;
	CREATE FUNCTION store_commented() RETURNS void LANGUAGE sql AS $$SELECT id /* ' */ INTO TEMP stored FROM open_accounts /* ' */$$;
	CREATE FUNCTION read_xml() RETURNS xml LANGUAGE plpgsql AS $$BEGIN RETURN query_to_xml('` + readPointsSQL + `', true, true, ''); END$$;
	CREATE FUNCTION store_view() RETURNS void LANGUAGE plpgsql AS 'BEGIN CREATE TEMP TABLE stored AS TABLE open_accounts; END';
	CREATE FUNCTION store_in_sql() RETURNS void LANGUAGE sql AS 'SELECT * INTO TEMP stored FROM open_accounts';`

// Each statement takes its snapshot inside the fence and waits for the table's lock. The comment
// hides its keyword from the swap, and the STABLE functions are created too late for a mirror.
func TestGuardFailsOnlyStatementsThatKeepTheirSnapshot(t *testing.T) {
	f := newFixture(t, volatileReadersSQL)
	const failure = pgerrcode.SerializationFailure
	const nestedLoopsSQL = `DO 'DECLARE seen bigint; BEGIN FOR seen IN SELECT 1 AS open_accounts LOOP
		FOR seen IN ` + readPointsSQL + ` LOOP ASSERT seen = 1; END LOOP; END LOOP; END'`
	const boundCursorSQL = `DO 'DECLARE seen record; own CURSOR FOR ` + readPointsSQL + `; BEGIN FOR seen IN SELECT 1 AS open_accounts LOOP
		FOR item IN own LOOP ASSERT item.points = 1; END LOOP; END LOOP; END'`
	expectedResults := map[string]string{
		boundCursorSQL:                  "",
		readPointsSQL:                   "1",
		`SELECT count(*) FROM accounts`: "5000",
		`UPDATE accounts SET balance = 1 WHERE id = 2 RETURNING points`:                                                                "1",
		`INSERT INTO ledger (account_id, amount) VALUES (3, 1) RETURNING amount`:                                                       "1",
		`INSERT INTO accounts (id, customer_id, balance) VALUES (4, 1, 1) ON CONFLICT (id) DO UPDATE SET balance = 1 RETURNING points`: "1",
		`SELECT read_expression()`:      "1",
		`SELECT "Read statement"()`:     "1",
		readPointsSQL + `; SELECT`:      "1",
		`SELECT read_loop()`:            "1",
		`SELECT read_dynamic()`:         "1",
		`SELECT read_in_sql()`:          "1",
		`SELECT read_literal()`:         "1",
		`SELECT read_commented()`:       "1",
		`SELECT read_nested_dynamic()`:  "1",
		`SELECT read_under_view()`:      "1",
		`SELECT read_under_function()`:  "1",
		`SELECT read_backslash()`:       "1",
		`SELECT read_dollar_quoted(1)`:  "1",
		`SELECT store_backslash()`:      failure,
		`SELECT store_dollar_name()`:    failure,
		`SELECT store_nested_comment()`: failure,
		`SELECT store_dollar_quoted()`:  failure,
		`SELECT store_quoted()`:         failure,
		`SELECT store_commented()`:      failure,
		`SELECT write_points()`:         "1",
		`DO 'BEGIN PERFORM FROM accounts WHERE points = 1; ASSERT FOUND; END'`: "",
		nestedLoopsSQL:                                    "",
		`ANALYZE accounts`:                                "",
		`SELECT read_stable()`:                            failure,
		`SELECT read_stable_sql()`:                        failure,
		`SELECT read_xml()`:                               failure,
		`SELECT store_view()`:                             failure,
		`SELECT store_in_sql()`:                           failure,
		`SELECT table_to_xml('accounts', true, true, '')`: failure,
		`EXECUTE cached`:                                  failure,
		`COPY (` + readPointsSQL + `) TO STDOUT`:          failure,
		`COPY (UPDATE accounts SET balance = 1 WHERE id = 5 RETURNING id) TO STDOUT`: failure,
		`DECLARE held CURSOR WITH HOLD FOR TABLE open_accounts`:                      failure,
		`SELECT * INTO TEMP stored FROM open_accounts`:                               failure,
		copyPointsSQL: pgerrcode.InternalError,
	}
	var statements []func()
	var finished sync.WaitGroup
	addStatement := func(run func(*pgx.Conn)) {
		connection := pgtest.Connect(t, f.AdminURL+"&application_name=customer")
		pgtest.Execute(t, connection, `PREPARE cached AS `+readPointsSQL+`; EXECUTE cached`)
		finished.Add(1)
		statements = append(statements, func() {
			defer finished.Done()
			run(connection)
		})
	}
	for sql, expected := range expectedResults {
		addStatement(func(connection *pgx.Conn) {
			var output strings.Builder
			err := sendScript(t, connection, `/* comment */ `+sql, &output)
			assert.Equal(t, expected, strings.TrimSpace(output.String())+sqlstate.GetCode(err), "%s: %v", sql, err)
		})
	}
	addStatement(func(connection *pgx.Conn) {
		var points int
		assert.NoError(t, connection.QueryRow(t.Context(), `SELECT points FROM accounts WHERE id = $1`, pgx.QueryExecModeExec, 1).Scan(&points))
		assert.Equal(t, 1, points, "the extended protocol")
	})
	f.beforeAttempt = func() {
		f.Exec(t, `CREATE FUNCTION read_stable() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (`+readPointsSQL+`); END';
			CREATE FUNCTION read_stable_sql() RETURNS bigint STABLE RETURN (`+readPointsSQL+`)`)
	}
	f.landBeside(addPoint, func() { f.startBlocked(statements...) })
	finished.Wait()
}

// The cursor's snapshot is older than the swap, and the statement before its FETCH plans the same function.
func TestGuardIsNotDisarmedByANewerSnapshot(t *testing.T) {
	f := newFixture(t, fmt.Sprintf(trappingSQL, "STABLE"))
	session := pgtest.Connect(t, f.AppURL)
	f.beforeSwap = func() { pgtest.Execute(t, session, `BEGIN; DECLARE points CURSOR FOR SELECT read_points()`) }
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	pgtest.Execute(t, session, `SELECT read_points()`)
	_, err := session.Exec(t.Context(), `FETCH points`)
	require.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), err)
}

// The open writer makes every new snapshot look as if it could be older than the swap.
func TestGuardLetsAViewRefreshCallAStableFunction(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION sum_points() RETURNS numeric LANGUAGE plpgsql STABLE AS 'BEGIN RETURN sum(points) FROM public.accounts; END';
		CREATE MATERIALIZED VIEW total AS SELECT sum_points();`)
	f.beforeAttempt = func() { pgtest.Execute(t, f.Connect(t), `BEGIN; SELECT pg_current_xact_id()`) }
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	f.Exec(t, `REFRESH MATERIALIZED VIEW total`)
	assert.Equal(t, "5000", f.queryText(`TABLE total`))
}

// The cursors' snapshots are from before the mirror, from a gap in it, and from its last run.
func TestOnlySnapshotsFromTheLastMirrorPassTheGuard(t *testing.T) {
	f := newFixture(t, fmt.Sprintf(trappingSQL, "VOLATILE"))
	session := pgtest.Connect(t, f.AppURL)
	declare := func(name string) { pgtest.Execute(t, session, `DECLARE `+name+` CURSOR FOR SELECT read_points()`) }
	f.beforeAttempt = func() {
		pgtest.Execute(t, session, `BEGIN`)
		declare("early")
	}
	f.beforeSwap = func() {
		f.write(`DELETE FROM ledger WHERE account_id = 2; UPDATE accounts SET id = -2 WHERE id = 2; UPDATE accounts SET points = 5 WHERE id = 1`)
		declare("gap")
		f.afterMirrorStart = func() { f.beforeSwap = func() { declare("mirrored") } }
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	assert.Equal(t, 6, pgtest.QueryValue[int](t, session, `FETCH mirrored`))
	pgtest.Execute(t, session, `SAVEPOINT s`)
	for _, name := range []string{"gap", "early"} {
		_, err := session.Exec(t.Context(), `ROLLBACK TO s; FETCH `+name)
		assert.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), "%s: %v", name, err)
	}
}

func TestMirrorRunsOnlyForAFunctionThatMayReadASwappedTable(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		schemaSQL  string
		usesMirror bool
	}{
		"volatile":      {volatileReadersSQL, false},
		"another table": {`CREATE FUNCTION f() RETURNS bigint STABLE RETURN (SELECT count(*) FROM customers);`, false},
		"view":          {`CREATE FUNCTION f() RETURNS bigint STABLE RETURN (SELECT count(*) FROM open_accounts);` + tryCastSQL, true},
		"policy": {`CREATE POLICY p ON markers USING (EXISTS (TABLE accounts));
			CREATE FUNCTION f() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN count(*) FROM MARKERS; END';`, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.schemaSQL)
			usesMirror := false
			f.afterMirrorStart = func() { usesMirror = true }
			f.requireLanded(f.newLanding(f.submit(addPoint)))
			require.Equal(t, test.usesMirror, usesMirror)
		})
	}
}

// The statement waits in every fence.
func TestSwapGivesWayToACommandThatItCouldFail(t *testing.T) {
	t.Parallel()
	for sql, fenceCount := range map[string]int{copyPointsSQL: 12, `EXECUTE cached`: 100} {
		t.Run(sql, func(t *testing.T) {
			f := newFixture(t, "")
			connection := pgtest.Connect(t, f.AppURL+"&application_name=customer")
			pgtest.Execute(t, connection, `PREPARE cached AS `+readPointsSQL)
			var running sync.WaitGroup
			f.landBeside(addPoint, func() {
				running.Wait()
				fenceCount--
				if fenceCount < 0 {
					return
				}
				running.Add(1)
				f.startBlocked(func() {
					defer running.Done()
					assert.NoError(t, sendScript(t, connection, sql, &strings.Builder{}))
				})
			})
			running.Wait()
		})
	}
}

// PostgreSQL plans a foreign key's queries, and the functions that they call, under the latest snapshot.
func TestGuardIsNotDisarmedByAForeignKey(t *testing.T) {
	t.Parallel()
	for name, deletion := range map[string]string{"check": `DELETE FROM customers WHERE id = -1`, "action": `DELETE FROM teams`} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `INSERT INTO customers VALUES (-1, 0);
				CREATE FUNCTION read_points() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (`+readPointsSQL+`); END';
				CREATE TABLE teams (id int PRIMARY KEY); INSERT INTO teams VALUES (1);
				CREATE TABLE seats (team_id int REFERENCES teams ON DELETE SET NULL CHECK (read_points() >= 0)); INSERT INTO seats VALUES (1);`)
			var reader *pgx.Conn
			f.beforeSwap = func() {
				reader = beginBareSnapshot(t, f.AppURL)
				pgtest.Execute(t, reader, `SAVEPOINT s; `+readPointsSQL+`; ROLLBACK TO s`)
			}
			f.requireLanded(f.newLanding(f.submit(addPoint)))
			_, err := reader.Exec(t.Context(), deletion+`; SELECT read_points()`)
			require.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), err)
		})
	}
}

// The check of a reference to a partitioned table is planned under the latest snapshot.
func TestGuardIsNotDisarmedByAReferenceToAPartitionedTable(t *testing.T) {
	f := newFixture(t, eventsSQL+`CREATE TABLE tags (event_id int REFERENCES events);`)
	var reader *pgx.Conn
	f.beforeSwap = func() {
		reader = beginBareSnapshot(t, f.AppURL)
		pgtest.Execute(t, reader, `SAVEPOINT s; SELECT amount FROM events WHERE id = 1; ROLLBACK TO s`)
	}
	f.requireLanded(f.newLanding(f.submit(`UPDATE events SET amount = amount + 1`)))
	for _, sql := range []string{`INSERT INTO tags VALUES (1)`, `SELECT amount FROM events WHERE id = 1`, `SELECT amount FROM old_events WHERE id = 1`} {
		_, err := reader.Exec(t.Context(), `ROLLBACK TO s; `+sql)
		assert.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), "%s: %v", sql, err)
	}
}

// An INSERT plans no scan, and these fire no AFTER ROW trigger. The reader has planned each one before the swap.
func TestGuardFailsAnUpsertThatWritesNoRow(t *testing.T) {
	f := newFixture(t, eventsSQL)
	upserts := []string{
		`INSERT INTO events VALUES (1, 0) ON CONFLICT DO NOTHING`,
		`INSERT INTO old_events VALUES (1, 0) ON CONFLICT DO NOTHING`,
		`INSERT INTO events VALUES (2000, 0) ON CONFLICT (id) DO UPDATE SET amount = 5 WHERE events.amount < 0`,
	}
	var reader *pgx.Conn
	committedReader := pgtest.Connect(t, f.AppURL)
	f.beforeSwap = func() {
		reader = beginBareSnapshot(t, f.AppURL)
		pgtest.Execute(t, reader, `SAVEPOINT s; `+strings.Join(upserts, "; ")+`; ROLLBACK TO s`)
		pgtest.Execute(t, committedReader, `BEGIN; DECLARE held CURSOR FOR SELECT 1`)
	}
	f.requireLanded(f.newLanding(f.submit(`UPDATE events SET amount = amount + 1`)))
	for _, sql := range upserts {
		_, err := reader.Exec(t.Context(), sql)
		assert.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), "%s: %v", sql, err)
		pgtest.Execute(t, reader, `ROLLBACK TO s`)
		pgtest.Execute(t, committedReader, sql)
	}
	pgtest.Execute(t, committedReader, `INSERT INTO events VALUES (4600, 7); COMMIT`)
	assert.Equal(t, "4507", f.queryText(`SELECT sum(amount) FROM events`))
	require.NoError(t, reader.Close(t.Context()))
	f.waitForCleanup()
}

// The rollback releases the table's lock, but not the predicate locks on the row and on the index's page.
func TestSwapWaitsForPredicateLocksOnTuplesAndPages(t *testing.T) {
	t.Parallel()
	for name, accountID := range map[string]string{"tuple": "3", "index page": "-3"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			reader := pgtest.Connect(t, f.AppURL)
			f.beforeSwap = func() {
				pgtest.Execute(t, reader, `BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s; SELECT points FROM accounts WHERE id = `+accountID+`; ROLLBACK TO s`)
			}
			hasWaited := false
			f.afterProgress = func(progress string) {
				if !hasWaited && strings.Contains(progress, "predicate lock") {
					hasWaited = true
					pgtest.Execute(t, reader, `COMMIT`)
				}
			}
			f.requireLanded(f.newLanding(f.submit(addPoint)))
			assert.True(t, hasWaited)
		})
	}
}

// The fence reads pg_locks, which takes too long if another table has very many predicate locks.
func TestSwapWaitsUntilThereAreFewPredicateLocks(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 0, postgres.Settings{"max_pred_locks_per_transaction": "256", "max_pred_locks_per_relation": "99999", "max_pred_locks_per_page": "999"})
	database := installtest.InstallInto(t, cluster.Primary.Database, schemaSQL+`CREATE TABLE orders (id int PRIMARY KEY, note text); INSERT INTO orders SELECT generate_series(1, 20000);`)
	f := startLeader(t, database, database.ServiceURL)
	reader := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, reader, `BEGIN ISOLATION LEVEL SERIALIZABLE; SET enable_seqscan = off; SELECT count(note) FROM orders WHERE id > 0`)
	hasWaited := false
	f.afterProgress = func(progress string) {
		if !hasWaited && strings.Contains(progress, "predicate locks exist") {
			hasWaited = true
			pgtest.Execute(t, reader, `COMMIT`)
		}
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	assert.True(t, hasWaited)
}
