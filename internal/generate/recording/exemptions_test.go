package recording_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestErrorOfAnyClassIsAssertedIfDataCausedIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `SET ROLE app;
		CREATE FUNCTION has_note(integer) RETURNS boolean STABLE LANGUAGE sql AS $$ SELECT note = '(a)' FROM accounts WHERE id = $1 $$;
		CREATE DOMAIN noted_account AS integer CHECK (has_note(VALUE))`)
	for _, statement := range []string{
		`SELECT to_tsquery(note) FROM accounts WHERE id = 2;`,
		`DO $$ BEGIN EXECUTE 'SELECT ' || (SELECT note FROM accounts WHERE id = 2) || ' FROM (SELECT 1 AS a) s'; END $$;`,
		`SELECT 2::noted_account;`,
	} {
		f.Exec(t, `UPDATE accounts SET note = '(a' WHERE id = 2`)
		f.run(statement, func(t *testing.T, b *testBranch) {
			require.Contains(t, b.runPsql(statement+laterWrite), "ERROR")
			b.requireStaleRead(`UPDATE accounts SET note = '(a)' WHERE id = 2`, "statement 1")
		})
	}
	f.Exec(t, `UPDATE accounts SET note = '(a' WHERE id = 2`)
	f.run("a domain that is checked while the statement is parsed", func(_ *testing.T, b *testBranch) {
		b.runPsql(`SELECT '{2}'::noted_account[];` + laterWrite)
		b.requireRemedy(1, "--omit 1")
	})
	f.run("a misspelt name, a cancellation and a failed schema change are not asserted", func(t *testing.T, b *testBranch) {
		b.runPsql(`SELECT missing FROM accounts; DROP TABLE missing; SET statement_timeout = 500;
			SELECT pg_sleep(60) FROM accounts; RESET statement_timeout;` + laterWrite)
		require.NotContains(t, b.land(), "failure")
	})
}

func TestOrderOfAWritingQueryIsAsserted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `SET ROLE app; CREATE VIEW ranking AS SELECT id FROM accounts WHERE id IN (8, 9) ORDER BY balance, id`)
	for _, statement := range []string{
		`WITH inserted AS (INSERT INTO marks VALUES (1)) SELECT * FROM ranking;`,
		`INSERT INTO marks SELECT id FROM accounts WHERE id IN (8, 9) ORDER BY balance, id RETURNING id;`,
		`SELECT id, mark_count FROM (SELECT id FROM accounts WHERE id IN (8, 9) ORDER BY balance, id LIMIT 2) page
		  LEFT JOIN LATERAL (SELECT count(*) AS mark_count FROM marks WHERE marks.id = page.id) counts ON true;` + laterWrite,
		`WITH page AS (SELECT id FROM accounts WHERE id IN (8, 9) ORDER BY balance, id LIMIT 2) SELECT * FROM (SELECT 1) one, page;` + laterWrite,
	} {
		f.Exec(t, `UPDATE accounts SET balance = 100; DELETE FROM marks`)
		f.run(statement, func(_ *testing.T, b *testBranch) {
			b.runPsql(statement)
			b.requireStaleRead(`UPDATE accounts SET balance = 0 WHERE id = 9`, "statement 1")
		})
	}
}

func TestValueThatTheLastWriteReturnedIsKeptOrDeclared(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `SET ROLE app;
		CREATE TABLE api_keys (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), account_id int);
		CREATE FUNCTION check_account() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ASSERT NEW.account_id > 0; RETURN NEW; END';
		CREATE TRIGGER check_account BEFORE INSERT ON api_keys FOR EACH ROW EXECUTE FUNCTION check_account();
		CREATE TABLE plans (id serial PRIMARY KEY, code text UNIQUE); INSERT INTO plans (code) VALUES ('existing');
		CREATE TABLE invitations (token text DEFAULT md5(random()::text || clock_timestamp()::text))`)
	for column, statement := range map[string]string{
		"api_keys.id":       `INSERT INTO api_keys (account_id) VALUES (1) RETURNING id;`,
		"plans.id":          `INSERT INTO plans (code) VALUES ('existing'), ('team') ON CONFLICT DO NOTHING RETURNING id;`,
		"invitations.token": `INSERT INTO invitations DEFAULT VALUES RETURNING token;`,
	} {
		f.run(column, func(t *testing.T, b *testBranch) {
			b.runPsql(statement)
			b.requireRemedy(1, "--unasserted "+column)
			require.Contains(t, b.land(model.DraftOptions{Unasserted: []string{column}}), "UNASSERTED: no write depends on "+column)
		})
	}
}

func TestOverwriteOfAnUnassertedColumnIsFoundUnderEveryName(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `SET ROLE app;
		CREATE VIEW profiles AS SELECT id, note AS balance, balance AS note FROM accounts;
		CREATE VIEW statements AS SELECT id, note, balance AS credit FROM accounts;
		CREATE VIEW cards AS SELECT id, cents FROM (SELECT id, note * 100 FROM profiles) p (id, cents);
		CREATE TABLE members (id int, visit_count int); CREATE TABLE guests () INHERITS (members); INSERT INTO guests VALUES (1, 7);
		ALTER TABLE members ADD visits int GENERATED ALWAYS AS (visit_count) STORED;
		CREATE FUNCTION get_account(int) RETURNS SETOF accounts STABLE LANGUAGE sql AS 'SELECT * FROM accounts WHERE id = $1';
		CREATE TABLE plans (expires_at timestamptz, updated_at timestamptz, settings jsonb); INSERT INTO plans VALUES ('2020-01-01', '2020-01-01', '{}');
		CREATE PROCEDURE remove_members() LANGUAGE sql AS 'TRUNCATE members'`)
	const saveBalance = `UPDATE accounts SET balance = 100 WHERE id = 1;`
	for _, test := range []struct {
		name, script, declaration string
		statementNumber           int
	}{
		{"a view", `SELECT * FROM profiles WHERE id = 1;` + saveBalance, "profiles.note", 2},
		{"a view of a view", `SELECT * FROM cards WHERE id = 1;` + saveBalance, "cards.cents", 2},
		{"an expression", `SELECT balance + 0 FROM accounts WHERE id = 1;` + saveBalance, "1", 2},
		{"a function", `SELECT balance FROM get_account(1);` + saveBalance, "1", 2},
		{"a generated column", `SELECT visits FROM guests; UPDATE guests SET visit_count = 7;`, "guests.visits", 2},
		{"an inheritance child", `TABLE members; UPDATE guests SET visit_count = 7;`, "members.visit_count", 2},
		{"TRUNCATE", `TABLE guests; TRUNCATE guests; INSERT INTO guests VALUES (1, 7);`, "guests.visit_count", 3},
		{"TRUNCATE in a procedure", `TABLE guests; CALL remove_members(); INSERT INTO guests VALUES (1, 7);`, "guests.visit_count", 3},
		{"DELETE with RETURNING", `DELETE FROM guests RETURNING *; INSERT INTO guests VALUES (1, 7);`, "guests.visit_count", 2},
		{
			"an update of a view that names its table", `SELECT * FROM accounts WHERE id = 1; UPDATE statements SET credit = 100 WHERE id IN (SELECT min(id) FROM accounts);`,
			"accounts.balance", 2,
		},
		{"a time that is computed from the clock", `TABLE plans; UPDATE plans SET updated_at = now() + interval '30 days';`, "plans.updated_at", 2},
		{"a document with the clock", `TABLE plans; UPDATE plans SET settings = jsonb_build_object('seen', now());`, "plans.settings", 2},
		{"the clock in another column than a modification time", `TABLE plans; UPDATE plans SET expires_at = now();`, "plans.expires_at", 2},
	} {
		f.run(test.name, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(test.script), "ERROR")
			b.requireRemedy(test.statementNumber, "can overwrite a newer value", model.DraftOptions{Unasserted: []string{test.declaration}})
		})
	}
	f.run("a modification time", func(_ *testing.T, b *testBranch) {
		b.runPsql(`TABLE plans; UPDATE plans SET updated_at = now(), expires_at = expires_at + interval '1 day';`)
		b.land(model.DraftOptions{Unasserted: []string{"plans.updated_at", "plans.expires_at"}})
	})
	f.run("another column of the view's table", func(_ *testing.T, b *testBranch) {
		b.runPsql(`SELECT * FROM statements WHERE id = 1; UPDATE accounts SET note = 'x' WHERE id = 1;`)
		b.land(model.DraftOptions{Unasserted: []string{"statements.credit"}})
	})
}

func TestTimeOfAnEarlierTransactionIsNotUsedWithAnotherClockReading(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	// No account is overdue on the branch, so the replay finds no difference.
	f.Exec(t, `SET ROLE app;
		CREATE TABLE jobs (account_id int, state text, queued_at timestamptz DEFAULT now(), updated_at timestamptz, epoch numeric);
		CREATE TABLE copies (copied_at timestamptz); CREATE VIEW due_jobs AS SELECT account_id, state FROM jobs WHERE queued_at < now();
		CREATE FUNCTION stamp_job() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
		CREATE TRIGGER stamp_job BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION stamp_job();
		CREATE FUNCTION get_epoch() RETURNS numeric STABLE LANGUAGE sql RETURN extract(epoch FROM current_timestamp);
		CREATE FUNCTION queue_jobs() RETURNS void LANGUAGE sql AS 'INSERT INTO jobs SELECT id FROM accounts WHERE balance < 0';
		CREATE FUNCTION start_jobs() RETURNS void LANGUAGE sql AS $$ UPDATE jobs SET state = 'started' WHERE queued_at < now() $$;
		CREATE TABLE archive (LIKE jobs);
		CREATE TABLE reminders (id int, created_at timestamptz DEFAULT now(), due_at timestamptz GENERATED ALWAYS AS (created_at) STORED);
		CREATE FUNCTION copy_time() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO copies VALUES (NEW.created_at); RETURN NULL; END';
		CREATE TRIGGER copy_time AFTER INSERT ON reminders FOR EACH ROW EXECUTE FUNCTION copy_time();
		CREATE TABLE posts (id int PRIMARY KEY, title text, created_at timestamptz DEFAULT now(), updated_at timestamptz DEFAULT now(), deleted_at timestamptz);
		CREATE FUNCTION stamp_post() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE moment timestamptz := now(); BEGIN NEW.created_at := OLD.created_at;
		  IF NEW IS DISTINCT FROM OLD AND NEW.updated_at IS NOT DISTINCT FROM OLD.updated_at THEN NEW.updated_at := moment; END IF; RETURN NEW; END';
		CREATE TRIGGER stamp_post BEFORE UPDATE ON posts FOR EACH ROW EXECUTE FUNCTION stamp_post();
		CREATE PROCEDURE run_sql(sql text) LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'`)
	const queue = `SELECT queue_jobs();`
	const deleteCopies = `DELETE FROM copies WHERE copied_at < now();`
	for _, test := range []struct {
		name, script    string
		statementNumber int
	}{
		{"a default and a function", queue + `SELECT start_jobs();`, 2},
		{"a view", queue + `SELECT count(*) FROM due_jobs;`, 2},
		{"a trigger", `UPDATE jobs SET state = 'a'; DELETE FROM jobs WHERE updated_at < now();`, 2},
		{"a number", `UPDATE jobs SET epoch = get_epoch(); DELETE FROM jobs WHERE epoch < get_epoch();`, 2},
		{"a copy", queue + `INSERT INTO copies SELECT queued_at FROM jobs; DELETE FROM copies WHERE copied_at < now();`, 3},
		{"a copy of all columns", `BEGIN;` + queue + `INSERT INTO archive SELECT * FROM jobs; COMMIT; DELETE FROM archive WHERE queued_at < now();`, 3},
		{"a copy of a returned row", `WITH added AS (INSERT INTO jobs SELECT 1 WHERE false RETURNING queued_at) INSERT INTO copies SELECT queued_at FROM added;` + deleteCopies, 2},
		{"a trigger's copy", `INSERT INTO reminders SELECT 1 WHERE false;` + deleteCopies, 2},
		{"a generated column", `INSERT INTO reminders SELECT 1 WHERE false; DELETE FROM reminders WHERE due_at < now();`, 2},
		{"a join", queue + queue + `SELECT count(*) FROM jobs JOIN jobs other USING (queued_at);`, 3},
		{"the order of two stored times", queue + queue + `DELETE FROM jobs WHERE queued_at < (SELECT max(queued_at) FROM jobs);`, 3},
		{"dynamic SQL", queue + `CALL run_sql('SELECT start_jobs()');`, 2},
	} {
		f.run(test.name, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(test.script), "ERROR")
			b.requireRemedy(test.statementNumber, "one now()")
			b.propose(model.DraftOptions{Literal: []int{test.statementNumber}})
		})
	}
	for name, script := range map[string]string{
		"one transaction":                       `BEGIN;` + queue + `SELECT start_jobs(); COMMIT;`,
		"times that are only stored":            queue + `UPDATE jobs SET state = 'a'; UPDATE jobs SET state = 'b', updated_at = now(); SELECT queued_at FROM jobs;`,
		"a trigger that tests and copies times": `INSERT INTO posts VALUES (1); UPDATE posts SET title = 'a' WHERE id = 1; UPDATE posts SET title = 'b' WHERE id = 1;`,
		"soft deletes":                          strings.Repeat(`UPDATE posts SET deleted_at = now() WHERE id = 1 AND deleted_at IS NULL;`, 2),
		"upserts":                               strings.Repeat(`INSERT INTO posts VALUES (1) ON CONFLICT (id) DO UPDATE SET deleted_at = excluded.created_at;`, 2),
		"supplied times":                        strings.Repeat(`INSERT INTO jobs (queued_at) VALUES ('2020-01-01');`, 2) + `SELECT * FROM jobs WHERE queued_at < now() ORDER BY account_id;`,
		"one clock reading":                     queue + `DELETE FROM jobs WHERE queued_at < '2020-01-01';`,
	} {
		f.run(name, func(_ *testing.T, b *testBranch) {
			b.runPsql(script)
			b.propose(model.DraftOptions{})
		})
	}
}
