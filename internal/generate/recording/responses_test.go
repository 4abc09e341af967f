package recording_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestResponsesAfterTheLastWriteAreAsserted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `ALTER TABLE accounts ADD CHECK (balance >= 0)`)
	const read = `SELECT balance > 200 FROM accounts WHERE id = 2;`
	for name, script := range map[string]string{
		"a read-only transaction":        `BEGIN;` + read + `COMMIT;`,
		"a read outside a block":         read,
		"a read in the message of BEGIN": `BEGIN \;` + read + `COMMIT;`,
		"a failed write":                 `UPDATE accounts SET balance = balance - 200 WHERE id = 2;`,
	} {
		f.Exec(t, `UPDATE accounts SET balance = 100 WHERE id = 2`)
		f.run(name, func(_ *testing.T, b *testBranch) {
			b.runPsql(laterWrite + script)
			b.requireStaleRead(`UPDATE accounts SET balance = 500 WHERE id = 2`, "statement 2")
		})
	}
}

func TestLastReadOfAVolatileFunctionIsNotOmitted(t *testing.T) {
	t.Parallel()
	b := newFixture(t).createBranch(t)
	b.runPsql(laterWrite + `SELECT random(), id FROM accounts WHERE id = 1;`)
	b.requireRemedy(2, "--omit 2")
}

func TestErrorMessageIsAsserted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.run("another message with the same SQLSTATE", func(_ *testing.T, b *testBranch) {
		b.runPsql(`DO $$ BEGIN RAISE '%', (SELECT coalesce(note, 'can''t pay 100%') FROM accounts WHERE id = 2); END $$;` + laterWrite)
		b.requireStaleRead(`UPDATE accounts SET note = 'account frozen' WHERE id = 2`, "another error message")
	})
	f.run("a message with a generated value", func(_ *testing.T, b *testBranch) {
		b.runPsql(`DO $$ BEGIN RAISE 'request %', gen_random_uuid(); END $$;` + laterWrite)
		b.requireRemedy(1, "--unasserted 1")
		b.land(model.DraftOptions{Unasserted: []string{"1"}})
	})
}

func TestReturnedDefaultOfAUserFunctionIsAsserted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `SET ROLE app;
		CREATE FUNCTION get_balance() RETURNS bigint LANGUAGE sql AS 'SELECT balance FROM accounts WHERE id = 1';
		CREATE FUNCTION generate_token() RETURNS uuid LANGUAGE sql AS 'SELECT gen_random_uuid()';
		CREATE TABLE invoices (amount bigint DEFAULT get_balance(), token uuid DEFAULT generate_token())`)
	f.run("a function that reads a table", func(_ *testing.T, b *testBranch) {
		b.runPsql(`BEGIN; INSERT INTO invoices DEFAULT VALUES RETURNING amount; COMMIT;`)
		b.requireStaleRead(`UPDATE accounts SET balance = 500 WHERE id = 1`, "now has the row (500)")
	})
	f.run("a function that generates a value", func(_ *testing.T, b *testBranch) {
		b.runPsql(`INSERT INTO invoices DEFAULT VALUES RETURNING token;`)
		b.requireRemedy(1, "--unasserted invoices.token")
		b.land(model.DraftOptions{Unasserted: []string{"invoices.token"}})
	})
}

func TestOverwriteOfAnUnassertedColumnRequiresLiteral(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `CREATE FUNCTION save_balance(bigint) RETURNS void LANGUAGE sql AS 'UPDATE accounts SET balance = $1 WHERE id = 1'`)
	const read = "SELECT * FROM accounts WHERE id = 1 \\gset\n"
	options := model.DraftOptions{Unasserted: []string{"accounts.balance"}}
	for _, test := range []struct {
		name, script    string
		statementNumber int
	}{
		{"CASE", `UPDATE accounts SET balance = CASE WHEN id = 1 THEN :balance ELSE balance END WHERE id = 1;`, 2},
		{"COALESCE", `UPDATE accounts SET balance = coalesce(:balance, balance) WHERE id = 1;`, 2},
		{"a condition with now()", `UPDATE accounts SET balance = CASE WHEN now() IS NOT NULL THEN :balance END WHERE id = 1;`, 2},
		{"a function", `SELECT save_balance(:balance);`, 2},
		{"a function in an update", `UPDATE accounts SET note = save_balance(:balance)::text WHERE id = 2;`, 2},
		{"a delete and an insert", `DELETE FROM accounts WHERE id = 1; INSERT INTO accounts VALUES (1, :balance);`, 3},
	} {
		f.run(test.name, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(read+test.script), "ERROR")
			b.requireRemedy(test.statementNumber, "can overwrite a newer value", options)
			b.propose(model.DraftOptions{Unasserted: options.Unasserted, Literal: []int{test.statementNumber}})
		})
	}
	f.run("a relative update, another column and a new row land", func(t *testing.T, b *testBranch) {
		b.runPsql(read + `UPDATE accounts SET balance = (balance + 5)::bigint, note = 'a' WHERE id = 1; INSERT INTO accounts VALUES (300, 0);`)
		f.Exec(t, `UPDATE accounts SET balance = 500 WHERE id = 1`)
		b.land(options)
		require.Equal(t, "505", f.queryText(t, `SELECT balance FROM accounts WHERE id = 1`))
	})
}

func TestWriteAfterClockReadingRequiresDeclaration(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.run("a constant that the client computed", func(t *testing.T, b *testBranch) {
		connection := b.connect()
		epoch := queryInteger(t, connection, `SELECT extract(epoch FROM now())::bigint`)
		execute(t, connection, `INSERT INTO samples (id, amount) VALUES (1, $1)`, epoch+3600)
		b.requireRemedy(1, "--literal 1")
		require.Contains(t, b.land(model.DraftOptions{Literal: []int{1}}), "LITERAL: statement 1")
		require.Equal(t, strconv.FormatInt(epoch+3600, 10), f.queryText(t, `SELECT amount FROM samples WHERE id = 1`))
	})
	f.run("a false declaration", func(_ *testing.T, b *testBranch) {
		b.runPsql("SELECT extract(epoch FROM now())::bigint AS epoch \\gset\nINSERT INTO samples (id, amount) VALUES (2, :epoch);")
		b.requireRemedy(2, "it sends back", model.DraftOptions{Unasserted: []string{"1"}})
		b.propose(model.DraftOptions{Literal: []int{1}})
	})
	f.run("each form of reading, also after the last write", func(t *testing.T, b *testBranch) {
		require.NotContains(t, b.runPsql(`SELECT current_date; SELECT 'tomorrow'::date; SELECT age(date '2020-01-01'); COPY (SELECT now()) TO STDOUT;
			INSERT INTO samples (id) VALUES (3); SELECT now();`), "ERROR")
		require.Len(t, b.getDraft(model.DraftOptions{}).Problems, 5)
		b.land(model.DraftOptions{Unasserted: []string{"1", "2", "3", "4", "6"}})
	})
}

func TestReturnedClockReadingRequiresLiteral(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for name, script := range map[string]string{
		"timestamp": "SELECT now() \\gset\nINSERT INTO samples (id, moment) VALUES (1, :'now');",
		"epoch":     "SELECT extract(epoch FROM now())::bigint AS epoch \\gset\nINSERT INTO samples (id, amount) VALUES (1, :epoch);",
	} {
		f.run(name, func(_ *testing.T, b *testBranch) {
			b.runPsql(script)
			b.requireRemedy(1, "--literal 1")
			b.requireRemedy(2, "it sends back", model.DraftOptions{Unasserted: []string{"1"}})
			b.requireRemedy(1, "--literal 1", model.DraftOptions{Literal: []int{2}})
			b.propose(model.DraftOptions{Unasserted: []string{"1"}, Literal: []int{2}})
		})
	}
}
