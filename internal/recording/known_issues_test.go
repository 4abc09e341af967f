package recording_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

func TestKnownIssuesOfGeneratedValues(t *testing.T) {
	f := newOrderFixture(t)
	runDraft := func(t *testing.T, b *testBranch) *model.Proposal {
		proposal, err := f.api.Run(t.Context(), client.Submission{Source: b.propose(model.DraftOptions{})}, nil)
		require.NoError(t, err)
		return proposal
	}
	f.runAfterReset("a condition with now() beside a returned time", func(t *testing.T, b *testBranch) {
		b.runPsql(`BEGIN;` + pinningInsert + `DELETE FROM profiles WHERE updated_at < now() - interval '1 year'; COMMIT;`)
		b.requireProblem("does not just store it")
		t.Skip("expected failure: propose needs --literal, although the condition reads no time that the file writes")
	})
	f.runAfterReset("a query with a star beside a returned time", func(t *testing.T, b *testBranch) {
		b.runPsql("BEGIN;" + pinningInsert + "INSERT INTO prices SELECT * FROM (VALUES (-1, 'a')) source; COMMIT;")
		b.requireProblem("now in the default of prices.valid_from")
		t.Skip("expected failure: propose needs --literal, because the file cannot add a column to a query with a star")
	})
	f.runAfterReset("a read of rows that are not older than now()", func(t *testing.T, b *testBranch) {
		b.runPsql(`BEGIN;` + pinningInsert + `SELECT name FROM prices WHERE valid_from >= now();` + laterWrite + `COMMIT;`)
		require.Equal(t, model.ReasonStaleRead, runDraft(t, b).Reason)
		t.Skip("expected failure: the read has the landing's time, and the row the branch's")
	})
	f.runAfterReset("a query that gains a row before a returned key", func(t *testing.T, b *testBranch) {
		b.runPsql(`INSERT INTO prices (name) SELECT 'of ' || id FROM profiles; INSERT INTO prices (name) VALUES ('a') RETURNING id;`)
		f.Exec(t, `INSERT INTO profiles VALUES (2)`)
		require.Equal(t, model.ReasonSQLError, runDraft(t, b).Reason)
		t.Skip("expected failure: the file has no key for the further row, and reports a NULL key instead of a stale read")
	})
	f.runAfterReset("transactions that return no time", func(t *testing.T, b *testBranch) {
		b.runPsql(`INSERT INTO visits (name) VALUES ('a'), ('b'); DELETE FROM visits WHERE seen_at < now();`)
		b.land()
		require.Equal(t, "2", f.queryText(t, `SELECT count(*) FROM visits`))
		t.Skip("expected failure: both transactions have the landing's now(), so the rows that the client deleted remain")
	})
}

func TestKnownIssuesOfRolledBackDryRuns(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `CREATE TABLE fees (id int PRIMARY KEY, amount int, due_at timestamptz, token uuid DEFAULT gen_random_uuid());
		INSERT INTO fees VALUES (1, 100, '2020-01-01'), (2, 100, '2020-01-02');
		CREATE VIEW fee_tokens AS SELECT id, token FROM fees;
		CREATE FUNCTION generate_token() RETURNS uuid RETURN gen_random_uuid();
		ALTER TABLE fees OWNER TO app; ALTER VIEW fee_tokens OWNER TO app`)
	const (
		update   = `UPDATE fees SET amount = amount + 1, due_at = now(), token = gen_random_uuid() WHERE id = 1;`
		rollback = `ROLLBACK; UPDATE accounts SET balance = balance + 1 WHERE id = 3;`
	)
	for name, statements := range map[string]string{
		"a generated value in an expression": update + `SELECT upper(token::text) FROM fees WHERE id = 1;`,
		"a generated value in a view":        update + `SELECT token FROM fee_tokens WHERE id = 1;`,
		"a value that a function generated":  `UPDATE fees SET token = generate_token() WHERE id = 1; SELECT token FROM fees WHERE id = 1;`,
	} {
		f.run(name, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(`BEGIN;`+statements+rollback), "ERROR")
			proposal, err := f.api.Run(t.Context(), client.Submission{Source: b.propose(model.DraftOptions{})}, nil)
			require.NoError(t, err)
			require.Equal(t, model.ReasonStaleRead, proposal.Reason, "%+v", proposal.Verdict.Refusal)
			t.Skip("expected failure: the file is refused, although no data has changed")
		})
	}
	f.run("a read after DDL", func(t *testing.T, b *testBranch) {
		require.NotContains(t, b.runPsql(`BEGIN; ALTER TABLE fees ADD note text;`+update+`SELECT amount FROM fees WHERE id = 1;`+rollback), "ERROR")
		b.requireProblem("schema changes are not allowed")
		t.Skip("expected failure: propose rejects a schema change that was rolled back")
	})
}
