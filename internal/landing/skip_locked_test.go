package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/model"
)

const skipLockedSchema = `CREATE VIEW unlocked_accounts AS SELECT id FROM accounts FOR UPDATE SKIP LOCKED;
	CREATE TABLE queries (sql text);
	INSERT INTO queries VALUES ('SELECT id FROM accounts FOR SHARE SKIP LOCKED');
	CREATE FUNCTION lock_rows(table_name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		EXECUTE format('SELECT FROM %1$I FOR UPDATE SKIP LOCKED', table_name); END $$;
	CREATE FUNCTION lock_rows_quietly(table_name text) RETURNS void LANGUAGE sql SET client_min_messages = warning AS 'SELECT lock_rows(table_name)';
	CREATE FUNCTION run_quietly(command text) RETURNS void LANGUAGE plpgsql SET client_min_messages = warning AS $$ BEGIN EXECUTE command; END $$;
	CREATE FUNCTION lock_accounts() RETURNS void LANGUAGE plpgsql AS $$ DECLARE account accounts%ROWTYPE; BEGIN
		account.id := 1; PERFORM FROM accounts FOR UPDATE SKIP LOCKED; END $$;
	GRANT SELECT, UPDATE ON unlocked_accounts, queries TO PUBLIC;`

func TestSkipLockedInAViewOrInDynamicSQLIsRefused(t *testing.T) {
	f := newFixture(t, skipLockedSchema)
	for name, source := range map[string]string{
		"view":          `UPDATE accounts SET balance = balance + 1 WHERE id IN (TABLE unlocked_accounts)`,
		"constant text": `DO $$ BEGIN EXECUTE 'SELECT id FROM accounts FOR UPDATE SKIP ' || 'LOCKED'; END $$`,
		"unreached text in a function that suppresses messages": `SELECT lock_rows_quietly('accounts') FROM accounts WHERE balance < 0`,
		"body that does not parse":                              `SELECT lock_accounts() FROM accounts WHERE balance < 0`,
		"text from a table":                                     `DO $$ BEGIN EXECUTE (SELECT sql FROM queries); END $$`,
	} {
		t.Run(name, func(t *testing.T) {
			_, err := f.rehearse(source)
			assert.Contains(t, requireRefusal(t, err, model.ReasonSQLError).Message, "SKIP LOCKED")
		})
	}
	f.requireLanded(f.prepare(`DO $$ BEGIN EXECUTE (SELECT replace(sql, 'SKIP LOCKED', '') FROM queries);
		UPDATE accounts SET balance = balance + 1 WHERE id = 1; END $$`))
}

func TestSkipLockedInAViewWithAComputedNameIsRefused(t *testing.T) {
	f := newFixture(t, skipLockedSchema+`UPDATE queries SET sql = 'TABLE unlocked_accounts';`)
	const execution = `DO $$ BEGIN EXECUTE (SELECT sql FROM queries); END $$`
	for _, source := range []string{
		execution,
		`SET client_min_messages = warning;` + execution,
		`DO $$ BEGIN EXECUTE 'CREATE TEMPORARY TABLE claimed AS ' || (SELECT sql FROM queries); END $$`,
		`DO $$ BEGIN EXECUTE (SELECT sql FROM queries); RAISE division_by_zero; EXCEPTION WHEN OTHERS THEN END $$`,
		`SELECT run_quietly(sql) FROM queries`,
	} {
		_, err := f.rehearse(source)
		assert.Contains(t, requireRefusal(t, err, model.ReasonSQLError).Message, "SKIP LOCKED", source)
	}
}

func TestSkipLockedThatOnlyTheLandingReachesIsRefused(t *testing.T) {
	f := newIsolatedFixture(t, skipLockedSchema+`
		CREATE FUNCTION run_query() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE (SELECT sql FROM queries); RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER run_query AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run_query();`)
	for _, source := range []string{
		`DO $$ BEGIN EXECUTE (SELECT sql FROM queries); END $$`,
		`INSERT INTO notes VALUES (1)`,
		`SELECT lock_rows('accounts') FROM accounts WHERE balance < 0`,
		`DO $$ BEGIN IF EXISTS (SELECT FROM accounts WHERE balance < 0) THEN
			EXECUTE 'SELECT id FROM accounts WHERE ''1'' = ''' || (SELECT count(*) FROM queries) || ''' FOR UPDATE SKIP LOCKED'; END IF; END $$`,
	} {
		for _, slowIndexes := range [][]int{nil, {0}} {
			f.write(`UPDATE queries SET sql = 'SELECT 1'; UPDATE accounts SET balance = 1 WHERE id = 1`)
			request := f.prepare(source, slowIndexes...)
			f.write(`UPDATE queries SET sql = 'TABLE unlocked_accounts'; UPDATE accounts SET balance = -1 WHERE id = 1`)
			assert.Contains(t, f.requireRefused(request, model.ReasonSQLError).Message, "SKIP LOCKED", source)
		}
	}
}

func TestDynamicSQLWithoutSkipLockedLands(t *testing.T) {
	f := newFixture(t, skipLockedSchema+`UPDATE queries SET sql = 'SELECT id FROM accounts WHERE id = 1';`)
	for _, statements := range []string{
		`EXECUTE query; INSERT INTO notes VALUES (1, 'use FOR UPDATE SKIP LOCKED')`,
		`EXECUTE query || ' AND status <> ''FOR UPDATE SKIP LOCKED'' FOR UPDATE'`,
		`EXECUTE query || ' AND status <> '':waitPolicy 1 '' FOR UPDATE NOWAIT'`,
		`EXECUTE 'SELECT 1 AS ":waitPolicy 1 " FROM (' || query || ' FOR SHARE) locked'`,
		`RAISE LOG 'plan:' USING DETAIL = ' :waitPolicy 1 '; EXECUTE query`,
		`EXECUTE query; INSERT INTO ledger (account_id, amount) VALUES (1, 1)`,
		`PERFORM run_quietly(query || ' FOR UPDATE')`,
	} {
		f.requireLanded(f.prepare(`DO $$ DECLARE query text := (SELECT sql FROM queries); BEGIN ` + statements + `; END $$`))
	}
}

// This is expected to fail: the function's client_min_messages keeps the dump of the query from the client.
func TestSkipLockedThatOnlyTheLandingReachesWithoutMessagesIsRefused(t *testing.T) {
	f := newFixture(t, skipLockedSchema+`UPDATE queries SET sql = 'SELECT 1';`)
	request := f.prepare(`SELECT run_quietly(sql) FROM queries`)
	f.write(`UPDATE queries SET sql = 'TABLE unlocked_accounts'`)
	f.requireLanded(request)
	t.Skip("expected failure: the proposal landed, although it can omit a locked row")
}

// This is expected to fail: the landing dumps no query after a large statement, and a dump does not expand the view of a utility command.
func TestSkipLockedThatNoDumpOfTheLandingShowsIsRefused(t *testing.T) {
	t.Parallel()
	for name, statements := range map[string]string{
		"large statement": `EXECUTE (SELECT format('SELECT %L FROM notes', repeat('x', 200000)) FROM queries); EXECUTE query`,
		"CREATE TABLE AS": `EXECUTE 'CREATE TEMPORARY TABLE claimed AS ' || query`,
		"DECLARE":         `EXECUTE 'DECLARE claimed CURSOR FOR ' || query; EXECUTE 'FETCH ALL claimed'; EXECUTE 'CLOSE claimed'`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, skipLockedSchema+`UPDATE queries SET sql = 'SELECT 1 AS id';`)
			request := f.prepare(`DO $$ DECLARE query text := (SELECT sql FROM queries); BEGIN ` + statements + `; INSERT INTO notes VALUES (1); END $$`)
			f.write(`UPDATE queries SET sql = 'TABLE unlocked_accounts'`)
			f.requireLanded(request)
			t.Skip("expected failure: the proposal landed, although it can omit a locked row")
		})
	}
}

// PostgreSQL dumps a constant byte by byte, and cannot be interrupted meanwhile.
func TestLandingDumpsNoLargeValue(t *testing.T) {
	f := newFixture(t, skipLockedSchema+`UPDATE queries SET sql = 'SELECT 1';`)
	for statement, hasLargeStatement := range map[string]bool{
		`DELETE FROM notes WHERE note = document`:                          false,
		`EXECUTE query || ' FROM notes WHERE note = $1' USING document`:    false,
		`EXECUTE query || format(' FROM notes WHERE note = %L', document)`: true,
	} {
		request := f.prepare(`DO $$ DECLARE document text := repeat('x', 200000); query text := (SELECT sql FROM queries); BEGIN
			UPDATE accounts SET balance = balance + 1 WHERE id = 1; EXECUTE query; ` + statement + `; END $$`)
		assert.Equal(t, hasLargeStatement, request.Evidence.Dependencies.HasLargeStatement, statement)
		f.requireLanded(request)
	}
}

func TestFunctionThatContinuesWithoutALockIsRefused(t *testing.T) {
	f := newFixture(t, "")
	const (
		noWait = `PERFORM FROM accounts WHERE id = 1 FOR UPDATE NOWAIT;`
		ignore = `lock_not_available THEN NULL;`
	)
	for _, test := range []struct {
		settings, statements, handler string
		isRefused                     bool
	}{
		{"", noWait, ignore, true},
		{"", noWait, `unique_violation THEN RAISE; WHEN OTHERS THEN RAISE NOTICE 'skipped';`, true},
		{"", noWait, `unique_violation OR SQLSTATE '55P03' THEN IF true THEN RETURN; END IF; RAISE;`, true},
		{"", `LOCK notes IN SHARE MODE NOWAIT;`, `object_not_in_prerequisite_state THEN NULL;`, true},
		{"", `SET LOCAL lock_timeout = 1;`, ignore, true},
		{`SET lock_timeout = 1`, "", ignore, true},
		{"", "", `OTHERS THEN NULL;`, false},
		{"", `PERFORM FROM accounts WHERE id = 1 FOR UPDATE;`, ignore, false},
		{"", noWait, `unique_violation THEN NULL;`, false},
		{"", noWait, `lock_not_available THEN RAISE 'the account is busy';`, false},
		{"", noWait, `lock_not_available THEN RAISE 'the account is busy'; WHEN OTHERS THEN NULL;`, false},
		{`SET lock_timeout = 1000`, "", `OTHERS THEN RAISE NOTICE 'failed'; RAISE;`, false},
	} {
		f.write(`CREATE OR REPLACE FUNCTION credit() RETURNS void LANGUAGE plpgsql ` + test.settings + ` AS $$ BEGIN ` + test.statements + `
			UPDATE accounts SET balance = balance + 1 WHERE id = 1; EXCEPTION WHEN ` + test.handler + ` END $$`)
		if !test.isRefused {
			f.requireLanded(f.prepare(`SELECT credit()`))
			continue
		}
		_, err := f.rehearse(`SELECT credit()`)
		assert.Contains(t, requireRefusal(t, err, model.ReasonSQLError).Message, "lock_not_available", test)
	}
}

func TestOnlyAHandlerThatALockErrorReachesIsRefused(t *testing.T) {
	f := newFixture(t, `
		CREATE FUNCTION parse_integer(source text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN source::int; EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
		CREATE FUNCTION lock_at_once(key int) RETURNS void LANGUAGE sql AS 'SELECT FROM accounts WHERE id = key FOR UPDATE NOWAIT';
		CREATE FUNCTION lock_briefly(key int) RETURNS void LANGUAGE sql SET lock_timeout = '5s' AS 'SELECT FROM accounts WHERE id = key FOR UPDATE';
		CREATE FUNCTION parse_briefly() RETURNS int LANGUAGE sql SET lock_timeout = '5s' AS $$SELECT parse_integer('1')$$;
		CREATE FUNCTION lock_or_raise() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			PERFORM lock_at_once(1); EXCEPTION WHEN lock_not_available THEN RAISE 'the account is busy'; END $$;
		CREATE FUNCTION lock_or_raise_code() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			PERFORM lock_at_once(1); EXCEPTION WHEN lock_not_available THEN RAISE 'busy' USING ERRCODE = '23505'; END $$;
		CREATE FUNCTION lock_or_raise_either() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			PERFORM lock_at_once(1); EXCEPTION WHEN OTHERS THEN IF SQLSTATE = '55P03' THEN RAISE unique_violation; END IF; RAISE; END $$;
		CREATE FUNCTION lock_or_reraise() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM lock_at_once(1); EXCEPTION WHEN OTHERS THEN RAISE; END';
		CREATE FUNCTION lock_table(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			EXECUTE 'SELECT FROM ' || (SELECT name FROM accounts LIMIT 1) || ' FOR UPDATE NOWAIT'; END $$;`)
	const translation = `BEGIN PERFORM lock_at_once(1); EXCEPTION WHEN OTHERS THEN RAISE 'busy'; END;`
	for block, isRefused := range map[string]bool{
		`PERFORM lock_at_once(parse_integer('1'));`:                                    false,
		`PERFORM lock_briefly(parse_integer('1'));`:                                    false,
		`PERFORM lock_or_raise(), parse_integer('1');`:                                 false,
		`PERFORM lock_or_reraise(); EXCEPTION WHEN raise_exception THEN NULL;`:         false,
		`PERFORM lock_table('accounts');`:                                              false,
		`PERFORM lock_at_once(1); EXCEPTION WHEN OTHERS THEN NULL;`:                    true,
		`PERFORM lock_briefly(1); EXCEPTION WHEN OTHERS THEN NULL;`:                    true,
		`PERFORM lock_or_raise(); EXCEPTION WHEN unique_violation THEN NULL;`:          false,
		`PERFORM lock_or_raise_code(); EXCEPTION WHEN unique_violation THEN NULL;`:     true,
		`PERFORM lock_or_raise_either(); EXCEPTION WHEN unique_violation THEN NULL;`:   true,
		`PERFORM parse_briefly();`:                                                     true,
		`PERFORM lock_or_raise(); EXCEPTION WHEN raise_exception THEN NULL;`:           true,
		`PERFORM lock_table('accounts'); EXCEPTION WHEN lock_not_available THEN NULL;`: true,
		translation + `EXCEPTION WHEN raise_exception THEN NULL;`:                      true,
	} {
		_, err := f.rehearse(`DO $$ BEGIN INSERT INTO notes VALUES (1); ` + block + ` END $$`)
		if isRefused {
			assert.ErrorContains(t, err, "lock_not_available", block)
		} else {
			assert.NoError(t, err, block)
		}
	}
}

func TestLockErrorThatAHandlerTranslatesWithoutRaiseIsFollowed(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION translate_error(code text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RAISE SQLSTATE 'U0001'; END $$`)
	for statements, isRefused := range map[string]bool{
		`PERFORM translate_error(SQLSTATE); RAISE;`:                             true,
		`detail := public.translate_error(SQLSTATE); RAISE;`:                    true,
		`RAISE '%', translate_error(SQLSTATE);`:                                 true,
		`RAISE '%', public.lower(SQLSTATE);`:                                    true,
		`RAISE '%', extract(epoch FROM (SELECT now() FROM notes));`:             true,
		`RAISE 'locked at %', to_char(now(), 'HH24:MI');`:                       false,
		`RAISE '%', json_build_object('pid', pg_catalog.pg_backend_pid());`:     false,
		`RAISE '%', round(extract(epoch FROM clock_timestamp() - now()));`:      false,
		`ASSERT SQLSTATE <> '55P03'; RAISE;`:                                    true,
		`RAISE;`:                                                                false,
		`RAISE 'failed: %', SQLERRM;`:                                           false,
		`RAISE USING MESSAGE = format('failed: %s', SQLERRM);`:                  false,
		`RAISE NOTICE '%', concat(now(), coalesce(SQLERRM, '')); RAISE;`:        false,
		`GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL; RAISE;`:          false,
		`detail := 'failed (' || SQLERRM || ')'; RAISE '%', detail;`:            false,
		`IF SQLSTATE IN ('55P03') AND (true) THEN RAISE 'busy'; END IF; RAISE;`: false,
	} {
		f.write(`CREATE OR REPLACE FUNCTION lock_account() RETURNS void LANGUAGE plpgsql AS $$ DECLARE detail text; BEGIN
			PERFORM FROM accounts WHERE id = 1 FOR UPDATE NOWAIT; EXCEPTION WHEN lock_not_available THEN ` + statements + ` END $$`)
		_, err := f.rehearse(`DO $$ BEGIN PERFORM lock_account(); INSERT INTO notes VALUES (1); EXCEPTION WHEN SQLSTATE 'U0001' OR assert_failure THEN END $$`)
		if isRefused {
			assert.ErrorContains(t, err, "lock_not_available", statements)
		} else {
			assert.NoError(t, err, statements)
		}
	}
}

const unseenLockSchema = skipLockedSchema + `CREATE VIEW new_notes AS TABLE notes; GRANT ALL ON new_notes TO PUBLIC;
	CREATE FUNCTION add_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM accounts WHERE id = 1 FOR UPDATE NOWAIT; RETURN NEW; END';
	CREATE TRIGGER add_note INSTEAD OF INSERT ON new_notes FOR EACH ROW EXECUTE FUNCTION add_note();
	UPDATE queries SET sql = 'SELECT id FROM accounts FOR UPDATE NOWAIT';`

func TestNoWaitInOpaqueCodeIsRefusedInsideAHandler(t *testing.T) {
	f := newFixture(t, unseenLockSchema)
	for _, statement := range []string{`EXECUTE (SELECT sql FROM queries);`, `INSERT INTO new_notes VALUES (1);`} {
		block := `DO $$ BEGIN INSERT INTO notes VALUES (1); ` + statement
		f.requireLanded(f.prepare(block + ` EXCEPTION WHEN unique_violation THEN END $$`))
		refusal := f.requireRefused(f.prepare(block+` EXCEPTION WHEN OTHERS THEN END $$`), model.ReasonSQLError)
		assert.Contains(t, refusal.Message, "lock_not_available", statement)
		f.requireLanded(f.prepare(`DO $$ BEGIN EXECUTE (SELECT left(sql, -7) FROM queries); EXCEPTION WHEN OTHERS THEN END $$`))
	}
}

// This is expected to fail: neither an analysis nor a dump shows the handler.
func TestHandlerInOpaqueCodeIsRefusedAroundNoWait(t *testing.T) {
	f := newFixture(t, unseenLockSchema+`UPDATE queries SET sql = 'DO $x$ BEGIN INSERT INTO new_notes VALUES (1); EXCEPTION WHEN OTHERS THEN END $x$';`)
	f.requireLanded(f.prepare(`DO $$ BEGIN EXECUTE (SELECT sql FROM queries); INSERT INTO notes VALUES (1); END $$`))
	t.Skip("expected failure: the proposal landed, although its result depends on open transactions")
}

// This is expected to fail: neither an analysis nor a dump shows the handler.
func TestHandlerInOpaqueCodeIsRefusedUnderALockTimeout(t *testing.T) {
	f := newFixture(t, skipLockedSchema+`
		CREATE FUNCTION run_briefly(command text) RETURNS void LANGUAGE plpgsql SET lock_timeout = '1s' AS $$ BEGIN EXECUTE command; END $$;
		UPDATE queries SET sql = 'DO $x$ BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = 1; EXCEPTION WHEN lock_not_available THEN END $x$';`)
	f.requireLanded(f.prepare(`SELECT run_briefly(sql) FROM queries`))
	t.Skip("expected failure: the proposal landed, although its result depends on open transactions")
}

// This is expected to fail: a dump does not say which code has the NOWAIT.
func TestOpaqueNoWaitOutsideEveryHandlerLands(t *testing.T) {
	f := newFixture(t, unseenLockSchema)
	f.requireRefused(f.prepare(`INSERT INTO new_notes VALUES (1);
		DO $$ BEGIN EXECUTE (SELECT left(sql, -7) FROM queries); EXCEPTION WHEN OTHERS THEN END $$`), model.ReasonSQLError)
	t.Skip("expected failure: a handler around other opaque code refused the proposal")
}
