package shadow_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestTableThatAStableFunctionReadsUnderAHandlerIsNotSwapped(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION get_points() RETURNS bigint LANGUAGE plpgsql STABLE AS
		'BEGIN RETURN (`+readPointsSQL+`); EXCEPTION WHEN OTHERS THEN RETURN -1; END'`)
	restriction := f.rehearse(addPoint).Evidence.Shadow.Restriction
	require.NotNil(t, restriction)
	assert.Contains(t, restriction.Message, "get_points()")
	assert.Nil(t, f.rehearse(`UPDATE customers SET visits = visits + 1`).Evidence.Shadow.Restriction)
}

func TestHandlerDoesNotCatchTheErrorOfTheGuard(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION get_points() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (`+readPointsSQL+`); END';
		CREATE FUNCTION "catch (all)"(int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN get_points(); EXCEPTION WHEN OTHERS THEN RETURN -1; END';
		CREATE FUNCTION catch_data() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN get_points(); EXCEPTION WHEN no_data_found THEN RETURN -1; END';`)
	reader := f.landAndStop(addPoint)
	pgtest.Execute(t, reader, `SAVEPOINT s`)
	for sql, expectedCode := range map[string]string{
		`SELECT "catch (all)"(1)`: pgerrcode.QueryCanceled,
		`DO 'BEGIN PERFORM get_points(); EXCEPTION WHEN serialization_failure THEN NULL; END'`: pgerrcode.QueryCanceled,
		`SELECT catch_data()`: pgerrcode.SerializationFailure,
	} {
		assert.Equal(t, expectedCode, sqlstate.GetCode(sendScript(t, reader, `ROLLBACK TO s; `+sql, &strings.Builder{})), sql)
	}
}

func TestSessionEndsIfAHandlerCouldCatchEveryErrorOfTheGuard(t *testing.T) {
	t.Parallel()
	const pythonSource = "try:\n  return plpy.execute('SELECT get_points() AS points')[0]['points']\nexcept Exception:\n  return -1"
	const perlSource = `my $rows = eval { spi_exec_query('SELECT get_points() AS points') }; return $rows ? $rows->{rows}[0]{points} : -1;`
	for name, test := range map[string]struct{ language, source, expectedCode string }{
		"both conditions":   {"plpgsql", `BEGIN RETURN get_points(); EXCEPTION WHEN OTHERS OR query_canceled THEN RETURN -1; END`, pgerrcode.AdminShutdown},
		"two functions":     {"plpgsql", `BEGIN RETURN catch_others(); EXCEPTION WHEN SQLSTATE '57014' THEN RETURN -1; END`, pgerrcode.AdminShutdown},
		"only cancellation": {"plpgsql", `BEGIN RETURN get_points(); EXCEPTION WHEN query_canceled THEN RETURN -1; END`, pgerrcode.SerializationFailure},
		"nested block": {
			"plpgsql", `BEGIN DO 'BEGIN PERFORM get_points(); EXCEPTION WHEN OTHERS OR query_canceled THEN NULL; END'; RETURN -1; END`, pgerrcode.AdminShutdown,
		},
		"Python":                   {"plpython3u", pythonSource, pgerrcode.AdminShutdown},
		"Python without a handler": {"plpython3u", "return plpy.execute('SELECT get_points() AS points')[0]['points']", pgerrcode.SerializationFailure},
		"Perl":                     {"plperl", perlSource, pgerrcode.AdminShutdown},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE FUNCTION get_points() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (`+readPointsSQL+`); END';
				CREATE FUNCTION catch_others() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN get_points(); EXCEPTION WHEN OTHERS THEN RETURN -2; END';`)
			if f.queryText(`SELECT count(*) FROM pg_available_extensions WHERE name = '`+test.language+`'`) == "0" {
				t.Skip("this PostgreSQL lacks " + test.language)
			}
			f.Exec(t, `CREATE EXTENSION IF NOT EXISTS `+test.language+`; CREATE FUNCTION "Read points"() RETURNS bigint LANGUAGE `+test.language+` AS $source$`+test.source+`$source$`)
			_, err := f.landAndStop(addPoint).Exec(t.Context(), `SELECT "Read points"()`)
			assert.Equal(t, test.expectedCode, sqlstate.GetCode(err), err)
		})
	}
}

func TestVolatilePythonFunctionRenewsItsSnapshot(t *testing.T) {
	f := newFixture(t, "")
	if f.queryText(`SELECT count(*) FROM pg_available_extensions WHERE name = 'plpython3u'`) == "0" {
		t.Skip("this PostgreSQL lacks plpython3u")
	}
	f.Exec(t, `CREATE EXTENSION plpython3u;
		CREATE FUNCTION read_points() RETURNS bigint LANGUAGE plpython3u AS $$return plpy.execute("`+readPointsSQL+`")[0]["points"]$$;
		CREATE FUNCTION read_xml() RETURNS text LANGUAGE plpython3u AS $$return str(plpy.execute("SELECT query_to_xml('`+readPointsSQL+`', true, true, '')"))$$`)
	expectedValues := map[string]string{"read_points": "1", "read_xml": "<points>1</points>"}
	sessions := map[string]*pgx.Conn{}
	f.beforeSwap = func() {
		for name := range expectedValues {
			sessions[name] = pgtest.Connect(t, f.AppURL)
			pgtest.Execute(t, sessions[name], `BEGIN; DECLARE called CURSOR FOR SELECT `+name+`()::text`)
		}
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	for name, expected := range expectedValues {
		assert.Contains(t, pgtest.QueryValue[string](t, sessions[name], `FETCH called`), expected, name)
	}
}

// Each cursor has a snapshot from before the swap. A loop's query takes a new one, but a function in that query keeps the loop's.
func TestQueryOfACompiledFunctionInALoopKeepsItsSnapshot(t *testing.T) {
	f := newFixture(t, `
		CREATE FUNCTION read_late() RETURNS text LANGUAGE plpgsql AS $$DECLARE seen text; BEGIN
		  FOR seen IN SELECT query_to_xml('SELECT points FROM accounts WHERE id = ' || id, true, true, '') FROM (SELECT 1 AS id, pg_advisory_xact_lock_shared(1) OFFSET 0) paused LOOP END LOOP;
		  RETURN seen; END$$;
		CREATE FUNCTION read_nested(OUT seen bigint) LANGUAGE plpgsql AS $$BEGIN
		  FOR seen IN SELECT 1 FROM pg_advisory_xact_lock_shared(1) LOOP
		    FOR seen IN `+readPointsSQL+` LOOP END LOOP;
		  END LOOP; END$$;`)
	pauser, late, nested := f.Connect(t), pgtest.Connect(t, f.AppURL), pgtest.Connect(t, f.AppURL)
	lateError, nestedError := make(chan error, 1), make(chan error, 1)
	var output strings.Builder
	f.beforeSwap = func() {
		pgtest.Execute(t, pauser, `SELECT pg_advisory_lock(1)`)
		go func() { lateError <- sendScript(t, late, `SELECT read_late()`, &strings.Builder{}) }()
		go func() { nestedError <- sendScript(t, nested, `SELECT read_nested()`, &output) }()
		f.waitUntil(`(SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory') = 2`)
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	require.NoError(t, pauser.Close(t.Context()))

	assert.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(<-lateError))
	assert.NoError(t, <-nestedError)
	assert.Equal(t, "1\n", output.String())
}

func TestCompiledFunctionBehindAViewKeepsItsSnapshot(t *testing.T) {
	const querySQL = `SELECT query_to_xml('SELECT points FROM accounts WHERE id = ' || id, true, true, '')::text FROM (SELECT 1 AS id, pg_advisory_xact_lock_shared(1) OFFSET 0) paused`
	f := newFixture(t, `CREATE VIEW inner_view AS `+querySQL+`; CREATE VIEW "Outer view" AS TABLE inner_view;
		CREATE FUNCTION list_parsed() RETURNS SETOF text STABLE BEGIN ATOMIC TABLE "Outer view"; END;
		CREATE FUNCTION list_quoted() RETURNS SETOF text LANGUAGE sql STABLE AS 'SELECT * FROM list_parsed()';`)
	pauser := f.Connect(t)
	sources := []string{`"Outer view"`, `list_parsed()`, `list_quoted()`}
	readErrors := make(chan error, len(sources))
	f.beforeSwap = func() {
		pgtest.Execute(t, pauser, `SELECT pg_advisory_lock(1)`)
		for _, source := range sources {
			reader := pgtest.Connect(t, f.AppURL)
			go func() {
				readErrors <- sendScript(t, reader, `DO 'DECLARE seen text; BEGIN FOR seen IN SELECT * FROM `+source+` LOOP END LOOP; END'`, &strings.Builder{})
			}()
		}
		f.waitUntil(`(SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory') = 3`)
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	require.NoError(t, pauser.Close(t.Context()))
	for range sources {
		assert.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(<-readErrors))
	}
}

// fetchAcrossSwap returns the error of a call of list_accounts whose snapshot is older than the swap.
func (f *fixture) fetchAcrossSwap() error {
	session := pgtest.Connect(f.t, f.AppURL)
	f.beforeSwap = func() { pgtest.Execute(f.t, session, `BEGIN; DECLARE listed CURSOR FOR SELECT list_accounts()`) }
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	_, err := session.Exec(f.t.Context(), `FETCH listed`)
	return err
}

func TestStableReaderOfAViewOfWholeRowsGetsARetryableError(t *testing.T) {
	f := newFixture(t, `CREATE VIEW documents AS SELECT to_jsonb(account) AS content FROM accounts account; CREATE VIEW all_documents AS TABLE documents;
		CREATE FUNCTION list_accounts() RETURNS json LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT json_agg(content) FROM all_documents); END'`)
	err := f.fetchAcrossSwap()
	assert.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), err)
}

// This is expected to fail: the mirror admits the query, whose text is unknown before it runs, and that fetches the marker.
func TestDynamicStableReaderOfWholeRowsGetsARetryableError(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION list_accounts(OUT result json) LANGUAGE plpgsql STABLE AS $$BEGIN EXECUTE format('SELECT json_agg(t) FROM %I t', lower('Accounts')) INTO result; END$$`)
	err := f.fetchAcrossSwap()
	require.Equal(t, pgerrcode.InternalError, sqlstate.GetCode(err), err)
	t.Skip("expected failure: the function got XX000")
}

func TestStableReaderOfWholeRowsGetsARetryableError(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION list_accounts() RETURNS json LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT json_agg(account) FROM accounts account); END'`)
	err := f.fetchAcrossSwap()
	assert.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), err)
}

func TestCleanupWaitsForAnUncommittedCopyOfTheGuard(t *testing.T) {
	f := newFixture(t, "")
	f.declareNoIncrementalReaders()
	reader := f.landAndStop(addPoint)
	migration := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, migration, `BEGIN; CREATE TABLE archive (LIKE accounts INCLUDING ALL)`)
	require.NoError(t, reader.Close(t.Context()))
	startLeader(t, f.Database, f.ServiceURL)
	// The cleanup has ended, waits for the transaction, or waits for the guard's function.
	f.waitUntil(`NOT EXISTS (SELECT FROM pgland_shadow.relations) OR EXISTS (SELECT FROM pg_stat_activity
		WHERE datname = current_database() AND usename = 'pgland' AND (query LIKE '%has been writing%' AND backend_start < now() - interval '1s' OR wait_event = 'object'))`)
	pgtest.Execute(t, migration, `COMMIT`)
	f.waitForCleanup()
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM archive`))
}

// This is expected to fail: the guard cannot tell the inner loop's query from one that the compiled function runs.
func TestDynamicLoopInsideOneThatCallsACompiledFunctionSpansASwap(t *testing.T) {
	f := newFixture(t, `CREATE EXTENSION pgcrypto;
		CREATE FUNCTION read_nested(OUT seen bigint) LANGUAGE plpgsql AS $$BEGIN
		  FOR seen IN SELECT length(digest('', 'md5')) LOOP FOR seen IN EXECUTE '`+readPointsSQL+`' LOOP END LOOP; END LOOP; END$$;`)
	reader := pgtest.Connect(t, f.AppURL+"&application_name=customer")
	readError := make(chan error, 1)
	var startReader sync.Once
	f.landBeside(addPoint, func() {
		startReader.Do(func() {
			f.startBlocked(func() { readError <- sendScript(t, reader, `SELECT read_nested()`, &strings.Builder{}) })
		})
	})
	require.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(<-readError))
	t.Skip("expected failure: the volatile function got 40001")
}
