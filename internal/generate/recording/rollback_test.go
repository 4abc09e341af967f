package recording_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

// omitRolledBackReads requires that the record's problems are expectedCount reads after rolled-back writes, and
// expectedCallCount rolled-back calls or DO blocks, and returns their remedy.
func (b *testBranch) omitRolledBackReads(expectedCount, expectedCallCount int) (options model.DraftOptions) {
	b.t.Helper()
	readCount := 0
	for _, problem := range b.getDraft(options).Problems {
		if !strings.HasPrefix(problem.Cause, "it was rolled back") {
			require.Contains(b.t, problem.Cause, "read after a write that was rolled back")
			readCount++
		}
		require.Contains(b.t, problem.Cause, fmt.Sprint("--omit ", problem.Statement))
		options.Omit = append(options.Omit, problem.Statement)
	}
	require.Equal(b.t, expectedCount, readCount)
	require.Len(b.t, options.Omit, expectedCount+expectedCallCount)
	return options
}

func TestRolledBackWrites(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const insert = `INSERT INTO accounts VALUES (300, 0);`
	for name, script := range map[string]string{
		"a query":                     `BEGIN;` + insert + `SELECT id FROM accounts ORDER BY balance, id; ROLLBACK;`,
		"a query of a random value":   `BEGIN; INSERT INTO orders (account_id) VALUES (1); SELECT token FROM orders; ROLLBACK;`,
		"a query under a savepoint":   `BEGIN;` + laterWrite + `SAVEPOINT a;` + insert + `SELECT count(*) FROM accounts; ROLLBACK TO a; COMMIT;`,
		"a query in nested rollbacks": `BEGIN;` + insert + `SAVEPOINT a; SELECT count(*) FROM accounts; ROLLBACK TO a; ROLLBACK;`,
		"a setting":                   `BEGIN; DO $$ BEGIN PERFORM set_config('app.total', sum(balance)::text, false) FROM accounts; END $$; SHOW app.total; ROLLBACK;`,
		"a row count":                 `BEGIN;` + insert + `DELETE FROM accounts WHERE balance = 0; ROLLBACK;`,
		"a failure":                   `BEGIN;` + insert + insert + `ROLLBACK;`,
		"a failed commit":             `BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO items (order_id, name) VALUES (1, 'x'); COMMIT;`,
	} {
		f.run(name+" after one is rejected", func(_ *testing.T, b *testBranch) {
			b.runPsql(script + laterWrite)
			b.propose(b.omitRolledBackReads(1, strings.Count(script, "DO ")))
		})
	}
	for _, write := range []string{`INSERT INTO orders (account_id) VALUES (1) RETURNING id, label`, `UPDATE accounts SET note = 'a'`} {
		f.run(write, func(_ *testing.T, b *testBranch) {
			b.runPsql(`BEGIN;` + write + `; ROLLBACK;` + laterWrite)
			b.requireRemedy(1, "--omit 1")
		})
	}
	f.run("a dry run after the last commit requires --omit", func(t *testing.T, b *testBranch) {
		b.runPsql(laterWrite + `BEGIN; DELETE FROM accounts; TABLE accounts; ROLLBACK;`)
		b.requireRemedy(2, "--omit 2")
		assert.NotContains(t, b.land(model.DraftOptions{Omit: []int{2, 3}}), "DELETE")
	})
	f.run("a failed insert under a savepoint lands", func(t *testing.T, b *testBranch) {
		b.runPsql(`BEGIN;` + laterWrite + `SAVEPOINT a; INSERT INTO accounts VALUES (5, 0); ROLLBACK TO a;
			SELECT * FROM accounts WHERE id = 5; UPDATE accounts SET note = 'existed' WHERE id = 5; COMMIT;`)
		b.land()
		assert.Equal(t, "existed", f.queryText(t, `SELECT note FROM accounts WHERE id = 5`))
	})
	f.run("the success of an insert is asserted", func(t *testing.T, b *testBranch) {
		b.runPsql(`BEGIN; INSERT INTO accounts VALUES (400, 0); ROLLBACK; UPDATE accounts SET note = '400 is free' WHERE id = 8;`)
		require.Equal(t, model.StateRefused, b.runAfter(`INSERT INTO accounts VALUES (400, 0)`).State)
	})
	f.run("a repeated insert is rolled back", func(t *testing.T, b *testBranch) {
		b.runPsql(`BEGIN; INSERT INTO accounts VALUES (401, 0); ROLLBACK; INSERT INTO accounts VALUES (401, 1);`)
		b.land()
		assert.Equal(t, "1", f.queryText(t, `SELECT balance FROM accounts WHERE id = 401`))
	})
	const debit = `BEGIN; UPDATE accounts SET balance = balance - 50 WHERE id = 6 AND balance >= 50; ROLLBACK; UPDATE accounts SET note = 'solvent' WHERE id = 7;`
	f.run("a repeated write is rolled back", func(t *testing.T, b *testBranch) {
		b.runPsql(debit)
		b.land()
		assert.Equal(t, "100", f.queryText(t, `SELECT balance FROM accounts WHERE id = 6`))
	})
	f.run("its row count is asserted", func(_ *testing.T, b *testBranch) {
		b.runPsql(debit)
		b.requireStaleRead(`UPDATE accounts SET balance = 0 WHERE id = 6`, "the row count was 1 and is now 0")
	})
}

// This is expected to fail: the file does not repeat an insert that draws from a sequence.
func TestSuccessOfARolledBackInsertWithASerialKeyIsAsserted(t *testing.T) {
	t.Parallel()
	b := newFixture(t).createBranch(t)
	b.runPsql(`BEGIN; INSERT INTO orders (account_id) VALUES (2); ROLLBACK; UPDATE accounts SET note = '2 can order' WHERE id = 1;`)
	require.Equal(t, model.StateLanded, b.runAfter(`DELETE FROM accounts WHERE id = 2`).State)
	t.Skip("expected failure: the file landed although the insert would now fail")
}
