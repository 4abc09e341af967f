package landing_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

const (
	// The proposals execute the text in queries, which no analysis sees.
	queriesSchema = `CREATE TABLE queries (sql text); INSERT INTO queries VALUES ('SELECT 1'); GRANT ALL ON queries TO PUBLIC;`
	executeSource = `DO $$ BEGIN EXECUTE (SELECT sql FROM queries); UPDATE accounts SET balance = balance + 1 WHERE id = 1; END $$`

	lockStateSchema = queriesSchema + `
		CREATE VIEW unlocked_accounts AS SELECT id FROM accounts FOR UPDATE SKIP LOCKED;
		CREATE VIEW new_notes AS TABLE notes;
		CREATE FUNCTION add_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM accounts WHERE id = 1 FOR UPDATE NOWAIT; RETURN NEW; END';
		CREATE TRIGGER add_note INSTEAD OF INSERT ON new_notes FOR EACH ROW EXECUTE FUNCTION add_note();
		CREATE FUNCTION run_quietly(command text) RETURNS void LANGUAGE plpgsql SET client_min_messages = warning AS 'BEGIN EXECUTE command; END';
		CREATE FUNCTION fail_briefly() RETURNS void LANGUAGE plpgsql SET lock_timeout = '1s' AS 'BEGIN RAISE lock_not_available; END';
		GRANT ALL ON unlocked_accounts, new_notes TO PUBLIC;`
)

func (f *fixture) setComputedSQL(sql string) {
	f.write(`UPDATE queries SET sql = $sql$` + sql + `$sql$`)
}

func TestVisibleUseOfLockStateNeedsADeclaration(t *testing.T) {
	f := newFixture(t, "")
	const source = `SELECT credit()`
	for _, test := range []struct{ settings, statements, expectedFeature string }{
		{"", `PERFORM FROM accounts WHERE id = 1 FOR UPDATE NOWAIT;`, "NOWAIT"},
		{"", `IF false THEN LOCK notes IN SHARE MODE NOWAIT; END IF;`, "NOWAIT"},
		{"", `EXECUTE 'SELECT FROM accounts WHERE id = 1 FOR UPDATE SKIP ' || 'LOCKED';`, "SKIP LOCKED"},
		{"", `SET LOCAL lock_timeout = 1000;`, "lock_timeout"},
		{`SET lock_timeout = 1000`, "", "lock_timeout"},
	} {
		f.write(`CREATE OR REPLACE FUNCTION credit() RETURNS void LANGUAGE plpgsql ` + test.settings + ` AS $$ BEGIN ` + test.statements + `
			UPDATE accounts SET balance = balance + 1 WHERE id = 1; END $$`)
		_, err := f.rehearse(source)
		refusal := requireRefusal(t, err, model.ReasonSQLError)
		assert.Contains(t, refusal.Message, "the function public.credit() uses "+test.expectedFeature)
		assert.Contains(t, refusal.Hint, "pgland declare lock-independent 'public.credit()'")
		f.requireLanded(f.prepare(proposal.LockIndependentDirective + "\n" + source))
		require.NoError(t, declaration.Add(t.Context(), f.Connect(t), declaration.LockIndependent, "credit"))
		f.requireLanded(f.prepare(source))
	}
}

func TestViewWithSkipLockedIsRefused(t *testing.T) {
	f := newFixture(t, lockStateSchema)
	_, err := f.rehearse(`UPDATE accounts SET balance = balance + 1 WHERE id IN (TABLE unlocked_accounts)`)
	assert.Contains(t, requireRefusal(t, err, model.ReasonSQLError).Message, "SKIP LOCKED")
}

func TestUseOfLockStateInComputedSQLIsRefusedWhereItRuns(t *testing.T) {
	f := newFixture(t, lockStateSchema)
	for sql, expectedText := range map[string]string{
		`SELECT FROM accounts FOR SHARE SKIP LOCKED`:                                           "uses SKIP LOCKED",
		`TABLE unlocked_accounts`:                                                              "uses SKIP LOCKED",
		`LOCK notes IN ROW SHARE MODE NOWAIT`:                                                  "uses NOWAIT",
		`DO 'BEGIN INSERT INTO new_notes VALUES (1); EXCEPTION WHEN OTHERS THEN END'`:          "uses NOWAIT",
		`SET LOCAL lock_timeout = '1s'`:                                                        "uses lock_timeout",
		`SELECT set_config('Lock_Timeout', '1s', true)`:                                        "uses lock_timeout",
		`SELECT set_config('lock_' || 'timeout', '1s', true)`:                                  "computed name",
		`SET LOCAL client_min_messages = error; TABLE unlocked_accounts`:                       "client_min_messages",
		`SELECT run_quietly('TABLE unlocked_accounts')`:                                        "public.run_quietly(text)",
		`DO 'BEGIN PERFORM fail_briefly(); EXCEPTION WHEN OTHERS THEN END'`:                    "public.fail_briefly()",
		`CREATE TEMPORARY TABLE claimed AS TABLE unlocked_accounts`:                            "public.unlocked_accounts",
		`DECLARE claimed CURSOR FOR TABLE unlocked_accounts; FETCH ALL claimed; CLOSE claimed`: "public.unlocked_accounts",
	} {
		t.Log(sql)
		f.setComputedSQL(`SELECT 1`)
		request := f.prepare(executeSource)
		f.setComputedSQL(sql)
		assert.Contains(t, f.requireRefused(request, model.ReasonSQLError).Message, expectedText)
		_, err := f.rehearse(executeSource)
		refusal := requireRefusal(t, err, model.ReasonSQLError)
		assert.Contains(t, refusal.Message, expectedText)
		assert.Contains(t, refusal.Hint, proposal.LockIndependentDirective)
	}
}

func TestSkipLockedThatOnlyTheLandingReachesIsRefused(t *testing.T) {
	f := newIsolatedFixture(t, lockStateSchema+`
		CREATE FUNCTION run_query() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE (SELECT sql FROM queries); RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER run_query AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run_query();`)
	for _, source := range []string{executeSource, `INSERT INTO notes VALUES (1)`} {
		for _, slowIndexes := range [][]int{nil, {0}} {
			f.setComputedSQL(`SELECT 1`)
			request := f.prepare(source, slowIndexes...)
			f.setComputedSQL(`TABLE unlocked_accounts`)
			assert.Contains(t, f.requireRefused(request, model.ReasonSQLError).Message, "SKIP LOCKED", source)
		}
	}
}

func TestComputedSQLWithoutAUseOfLockStateLands(t *testing.T) {
	f := newFixture(t, lockStateSchema)
	for _, sql := range []string{
		`SELECT FROM accounts WHERE id = 1 AND status NOT IN ('FOR UPDATE SKIP LOCKED', ' :waitPolicy 1 ') FOR UPDATE`,
		`SELECT 1 AS " :waitPolicy 1 ", 2 AS " :nowait true}"`,
		`DO $$ BEGIN RAISE LOG 'plan:' USING DETAIL = ' :waitPolicy 1 '; END $$`,
		`SELECT set_config('app.user', 'lock_timeout', true); SET LOCAL work_mem = '8MB'`,
		`DO $$ DECLARE document text := repeat('x', 200000); BEGIN EXECUTE 'SELECT FROM notes WHERE note = $1' USING document; END $$`,
	} {
		f.setComputedSQL(sql)
		f.requireLanded(f.prepare(`SET client_min_messages = warning;` + executeSource))
	}
	f.setComputedSQL(`SELECT FROM accounts WHERE id = 1 FOR UPDATE NOWAIT`)
	f.requireLanded(f.prepare(proposal.LockIndependentDirective + "\n" + executeSource))
}

// PostgreSQL dumps a constant byte by byte, and cannot be interrupted meanwhile.
func TestLargeStatementBesideComputedSQLNeedsADeclaration(t *testing.T) {
	f := newFixture(t, queriesSchema+`
		CREATE FUNCTION run_query() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE (SELECT sql FROM queries); RETURN NULL; END $$;
		CREATE TRIGGER run_query AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION run_query();`)
	source := `INSERT INTO notes VALUES (1, '` + strings.Repeat("x", 200000) + `')`
	_, err := f.rehearse(source)
	assert.Contains(t, requireRefusal(t, err, model.ReasonSQLError).Hint, "pgland declare lock-independent 'public.run_query()'")
	require.NoError(t, declaration.Add(t.Context(), f.Connect(t), declaration.LockIndependent, "run_query"))
	f.requireLanded(f.prepare(source))
}
