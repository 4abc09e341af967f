package recording_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const historySchemaSQL = `
	CREATE TABLE profile_history (name text, transaction_id xid8);
	CREATE FUNCTION log_profile() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
	  INSERT INTO profile_history SELECT OLD.name, pg_current_xact_id() WHERE pg_current_xact_id() NOT IN (SELECT transaction_id FROM profile_history);
	  RETURN NULL;
	END $$;
	CREATE TRIGGER log_profile AFTER UPDATE ON profiles FOR EACH ROW EXECUTE FUNCTION log_profile();
	SET ROLE app;
	CREATE TABLE logins (id int, logged_at timestamp(0) DEFAULT now()) PARTITION BY HASH (id);
	CREATE TABLE logins_0 PARTITION OF logins FOR VALUES WITH (MODULUS 1, REMAINDER 0)`

func TestFileMustReproduceItsSession(t *testing.T) {
	f := newOrderFixture(t)
	f.Exec(t, historySchemaSQL)
	const insertVisits = `INSERT INTO visits (name) VALUES ('a'), ('b');`
	for _, test := range []struct{ name, script, expected string }{
		{"a row count", insertVisits + `DELETE FROM visits WHERE seen_at < now();`, "the row count was 2 and is now 0"},
		{"a result", insertVisits + `SELECT count(*) FROM visits WHERE seen_at < now();` + laterWrite, "it had the row (2) and now has the row (0)"},
		{"a written value", insertVisits + `UPDATE visits SET name = seen_at < now();`, "UPDATE of public.visits has other values in the column name"},
		{"values in other rows", `INSERT INTO profiles (id) VALUES (2), (3); INSERT INTO marks SELECT id, (id = 2) = (updated_at < now()) FROM profiles WHERE id > 1;`, "column note"},
		{"a time that is not set", `UPDATE prices SET valid_from = now(); UPDATE prices SET valid_to = CASE WHEN valid_from < now() THEN now() END;`, "column valid_to"},
		{"a write of a DO block", insertVisits + `DO 'BEGIN DELETE FROM visits WHERE seen_at < now(); END';`, "DELETE from public.visits is 0 instead of 2"},
		{"a write of a trigger", `UPDATE profiles SET name = 'a'; UPDATE profiles SET name = 'b';`, "INSERT into public.profile_history is 0 instead of 1"},
		{"an error", insertVisits + `UPDATE prices SET cents = 1 / (SELECT count(*) FROM visits WHERE seen_at < now());`, "division by zero"},
	} {
		f.runAfterReset(test.name, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(test.script), "ERROR")
			b.requireRemedy(2, test.expected)
		})
	}
	f.runAfterReset("--literal accepts other rows", func(t *testing.T, b *testBranch) {
		b.runPsql(insertVisits + `UPDATE visits SET name = seen_at < now();`)
		assert.Contains(t, b.land(model.DraftOptions{Literal: []int{2}}), "LITERAL: statement 2")
		assert.Equal(t, "false", f.queryText(t, `SELECT max(name) FROM visits`))
	})
	f.runAfterReset("a time in whole seconds is a generated value", func(t *testing.T, b *testBranch) {
		b.runPsql(`INSERT INTO logins VALUES (1); SELECT pg_sleep(1);`)
		b.land()
		assert.Equal(t, "1", f.queryText(t, `SELECT count(*) FROM logins`))
	})
	f.runAfterReset("a client cannot read the logged rows", func(t *testing.T, b *testBranch) {
		for _, sql := range []string{`TABLE pgland.write_log`, `SELECT pgland.drain_write_log('')`, `SELECT pgland.drain_write_log(NULL)`} {
			_, err := b.connect().Exec(t.Context(), sql)
			assert.Equal(t, "42501", sqlstate.GetCode(err), sql)
		}
	})
}

func TestAnyServerReplaysAtTheBranchPoint(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	relative := f.createBranch(t)
	relative.runPsql(`UPDATE accounts SET balance = balance + 5 WHERE id = 1;`)
	independent := f.createBranch(t)
	independent.runPsql(`UPDATE accounts SET note = 'a' WHERE id = 1; INSERT INTO orders (account_id) VALUES (1);`)
	f.Exec(t, `UPDATE accounts SET balance = 0 WHERE id = 1; INSERT INTO orders (account_id) VALUES (2)`)
	secondURL, _ := f.StartServer(t, nil)
	f.api = f.NewClient(t, client.Config{URL: secondURL}, auth.TokenRequest{Principal: "ada", Kind: auth.KindPerson})
	for range 2 {
		require.Empty(t, relative.getDraft(model.DraftOptions{}).Problems)
	}

	f.stopServer()
	relative.requireRemedy(1, "because the branch has closed")
	relative.land(model.DraftOptions{Literal: []int{1}})
	independent.land()
	assert.Equal(t, "(1,5,a)", f.queryText(t, `SELECT a FROM accounts a WHERE id = 1`))
}

func TestUnassertedResponses(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `UPDATE accounts SET note = E'a "quoted",\n(note)\\' WHERE id % 2 = 0`)
	for index, test := range []struct{ name, script, customerSQL, remedy string }{
		{"a column", `SELECT * FROM accounts WHERE id IN (2, 3);`, `UPDATE accounts SET balance = 1 WHERE id = 2`, "accounts.balance"},
		{"a column of a digest", `SELECT note, id FROM accounts;`, `UPDATE accounts SET note = '' WHERE id = 3`, "accounts.note"},
		{"a returned column", `UPDATE accounts SET balance = balance + 1 WHERE id = 4 RETURNING *;`, `UPDATE accounts SET balance = 1 WHERE id = 4`, "accounts.balance"},
		{"an expression", `SELECT sum(balance) FROM accounts;`, `UPDATE accounts SET balance = 1 WHERE id = 5`, "1"},
		{"a row count", `UPDATE accounts SET balance = balance + 1 WHERE id > 100;`, `INSERT INTO accounts VALUES (201, 0)`, "1"},
	} {
		f.run(test.name, func(t *testing.T, b *testBranch) {
			b.runPsql(test.script + fmt.Sprintf(`INSERT INTO marks VALUES (%d);`, index))
			f.Exec(t, test.customerSQL)
			proposal, err := f.api.Run(t.Context(), client.Submission{Source: b.getDraft(model.DraftOptions{}).Source}, nil)
			require.NoError(t, err)
			require.Equal(t, model.ReasonStaleRead, proposal.Reason)
			require.Contains(t, proposal.Verdict.Refusal.Hint, "with --unasserted "+test.remedy+".")
			assert.Regexp(t, "UNASSERTED: .*"+test.remedy, b.land(model.DraftOptions{Unasserted: []string{test.remedy}}))
		})
	}
	f.run("other columns stay asserted", func(t *testing.T, b *testBranch) {
		b.runPsql(`SELECT * FROM accounts WHERE id = 6;` + laterWrite)
		f.Exec(t, `UPDATE accounts SET balance = 1 WHERE id = 6`)
		proposal, err := f.api.Run(t.Context(), client.Submission{Source: b.propose(model.DraftOptions{Unasserted: []string{"public.accounts.note"}})}, nil)
		require.NoError(t, err)
		assert.Equal(t, model.ReasonStaleRead, proposal.Reason)
	})
	f.run("an unknown column", func(_ *testing.T, b *testBranch) {
		b.runPsql(laterWrite)
		b.requireRemedy(0, `"accounts.missing"`, model.DraftOptions{Unasserted: []string{"accounts.missing"}})
	})
	f.run("an ORM writes the column back", func(t *testing.T, b *testBranch) {
		orm := openORM(t, b)
		var payer account
		require.NoError(t, orm.First(&payer, 7).Error)
		require.NoError(t, orm.Save(&payer).Error)
		b.requireRemedy(2, "it replaces accounts.balance", model.DraftOptions{Unasserted: []string{"accounts.balance"}})
	})
	f.run("a declared read after the last commit", func(t *testing.T, b *testBranch) {
		b.runPsql(laterWrite + `SELECT balance FROM accounts WHERE id = 8;`)
		f.Exec(t, `UPDATE accounts SET balance = 1 WHERE id = 8`)
		b.land(model.DraftOptions{Unasserted: []string{"2"}})
	})
	f.run("a read before the last commit", func(_ *testing.T, b *testBranch) {
		b.runPsql(`BEGIN;` + laterWrite + `SELECT balance FROM accounts WHERE id = 9; COMMIT;`)
		b.requireStaleRead(`UPDATE accounts SET balance = 1 WHERE id = 9`, "statement 2")
	})
}

func TestNoTimeIsPinned(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const insertOrder = "INSERT INTO orders (account_id) VALUES (1) RETURNING id, created_at \\gset\n"
	options := model.DraftOptions{Unasserted: []string{"orders.created_at"}}
	f.run("a returned time needs one flag", func(t *testing.T, b *testBranch) {
		b.runPsql(insertOrder + `INSERT INTO items (order_id, name) VALUES (:id, 'a');`)
		b.requireRemedy(1, "--unasserted orders.created_at")
		recordedAt := f.queryText(t, `now()`)
		b.land(options)
		assert.Equal(t, "true", f.queryText(t, `SELECT created_at > '`+recordedAt+`' FROM orders JOIN items ON order_id = orders.id`))
	})
	for name, script := range map[string]string{
		"unchanged":    insertOrder + `INSERT INTO samples (id, moment) VALUES (1, :'created_at');`,
		"in a setting": insertOrder + `SET app.moment = :'created_at'; INSERT INTO samples (id, body) VALUES (1, current_setting('app.moment'));`,
		"in milliseconds, in JSON and in another time zone": insertOrder +
			"SELECT to_json(date_trunc('milliseconds', timezone('Asia/Kathmandu', :'created_at'::timestamptz))) AS document \\gset\n" +
			`INSERT INTO samples (id, document) VALUES (1, :'document');`,
	} {
		f.run("a time that is sent back "+name, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(script), "ERROR")
			b.requireRemedy(2, "it sends back", options)
			b.propose(model.DraftOptions{Unasserted: options.Unasserted, Literal: []int{2}})
		})
	}
}

// removeWrittenRows gives each stored entry the fields of a release that recorded no written rows.
func (f *fixture) removeWrittenRows(t *testing.T) {
	service := pgtest.Connect(t, f.ServiceURL)
	cipher, err := encryption.LoadCipher(t.Context(), service)
	require.NoError(t, err)
	for _, content := range pgtest.QueryValue[[][]byte](t, service, `SELECT array_agg(content) FROM pgland.recorded_statements`) {
		entry, err := encryption.DecryptDocument[map[string]json.RawMessage](cipher, content)
		require.NoError(t, err)
		delete(*entry, "started_at")
		delete(*entry, "writes")
		plaintext, err := json.Marshal(entry)
		require.NoError(t, err)
		execute(t, service, `UPDATE pgland.recorded_statements SET content = $2 WHERE content = $1`, content, cipher.EncryptJSON(plaintext))
	}
	execute(t, service, `UPDATE pgland.recorded_branches SET encrypted_handle = NULL`)
}

func TestRecordWithoutWrittenRows(t *testing.T) {
	f := newOrderFixture(t)
	f.run("a generated value in the last transaction", func(t *testing.T, b *testBranch) {
		b.runPsql(`TABLE marks;` + laterWrite + `INSERT INTO visits (name) VALUES ('a');`)
		f.removeWrittenRows(t)
		b.land()
		assert.Equal(t, "a", f.queryText(t, `SELECT name FROM visits`))
	})
	f.run("a generated value in an earlier transaction", func(t *testing.T, b *testBranch) {
		b.runPsql(`INSERT INTO visits (name) VALUES ('b'); UPDATE visits SET name = seen_at < now();`)
		f.removeWrittenRows(t)
		b.requireRemedy(1, "an earlier release")
	})
}
