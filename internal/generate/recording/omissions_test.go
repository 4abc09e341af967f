package recording_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLocksAreRecorded(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, lock := range []string{`LOCK TABLE marks IN EXCLUSIVE MODE`, `SELECT pg_advisory_xact_lock(42)`} {
		f.run(lock, func(t *testing.T, b *testBranch) {
			b.runPsql(`BEGIN;` + lock + `;` + laterWrite + `COMMIT;`)
			assert.Contains(t, b.land(), lock)
		})
	}
	f.run("a session's lock is rejected", func(_ *testing.T, b *testBranch) {
		b.runPsql(`SELECT pg_advisory_lock(42);` + laterWrite)
		b.requireRemedy(1, "pg_advisory_xact_lock")
	})
}

func TestResponsesWithoutValuesAreNotOmitted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, statement := range []string{`SELECT credit(1)`, `DO $$ BEGIN ASSERT EXISTS (TABLE accounts); END $$`, `CREATE TEMP TABLE copied AS TABLE accounts`} {
		f.run("the rollback of "+statement, func(_ *testing.T, b *testBranch) {
			b.runPsql(`BEGIN;` + statement + `; ROLLBACK;` + laterWrite)
			b.requireRemedy(1, "--omit 1")
		})
	}
	const query = `SELECT id FROM accounts WHERE note = 'counted'`
	for _, statement := range []string{`CREATE TEMP TABLE IF NOT EXISTS copied AS ` + query, `INSERT INTO samples (id) VALUES (unnest(ARRAY(` + query + `)))`} {
		f.Exec(t, `UPDATE accounts SET note = CASE WHEN id IN (8, 9) THEN 'counted' END`)
		f.run("the row count of "+statement, func(_ *testing.T, b *testBranch) {
			b.runPsql(statement + `;` + laterWrite)
			b.requireStaleRead(`UPDATE accounts SET note = NULL WHERE id = 9`, "the row count was 2 and is now 1")
		})
	}
}

func TestOrderOfAViewOrAFunctionIsAsserted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `CREATE VIEW ranking AS SELECT id FROM accounts WHERE id IN (8, 9) ORDER BY balance, id; 
		CREATE VIEW outer_ranking AS TABLE ranking; CREATE VIEW balances AS SELECT id, balance FROM accounts WHERE id < 5; GRANT SELECT ON ranking, outer_ranking, balances TO PUBLIC;
		CREATE FUNCTION list_ranking() RETURNS SETOF int STABLE LANGUAGE sql AS 'TABLE ranking'`)
	for _, query := range []string{
		`TABLE ranking;`, `TABLE outer_ranking;`, `SELECT list_ranking();`, `SELECT unnest(ARRAY(SELECT id FROM accounts WHERE id IN (8, 9) ORDER BY balance, id));`,
		`SELECT id FROM accounts WHERE id = 8 + (SELECT count(*) FROM accounts WHERE balance = 0) UNION ALL SELECT 9 - count(*) FROM accounts WHERE balance = 0;`,
	} {
		f.Exec(t, `UPDATE accounts SET balance = 100`)
		f.run(query, func(_ *testing.T, b *testBranch) {
			b.runPsql(query + laterWrite)
			b.requireStaleRead(`UPDATE accounts SET balance = 0 WHERE id = 9`, "statement 1")
		})
	}
	f.run("a view without an order", func(t *testing.T, b *testBranch) {
		b.runPsql(`TABLE balances;` + laterWrite)
		assert.NotContains(t, b.land(), "is_ordered")
	})
}

func TestCommitThatOnlyTheLandingNeedsIsNotOmitted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `CREATE TABLE holds (account_id int REFERENCES accounts INITIALLY DEFERRED); GRANT ALL ON holds TO PUBLIC;
		CREATE PROCEDURE collect() LANGUAGE plpgsql AS 'BEGIN
		  IF EXISTS (SELECT FROM accounts WHERE balance < 0) THEN CREATE TEMP TABLE IF NOT EXISTS batch (id int) ON COMMIT DROP; END IF; END'`)
	f.run("a temporary table", func(_ *testing.T, b *testBranch) {
		b.runPsql(`CALL collect(); CALL collect();`)
		b.requireStaleRead(`UPDATE accounts SET balance = -1 WHERE id = 9`, "the temporary tables")
	})
	f.run("a deferred foreign key", func(t *testing.T, b *testBranch) {
		b.runPsql(`INSERT INTO holds VALUES (200); DELETE FROM holds;`)
		refusal := b.runAfter(`DELETE FROM accounts WHERE id = 200`).Verdict.Refusal
		require.NotNil(t, refusal)
		assert.Contains(t, refusal.Message, "violates foreign key")
	})
	f.Exec(t, `CREATE TABLE cards (account_id int CONSTRAINT holds_account_id_fkey REFERENCES accounts DEFERRABLE)`)
	f.run("a shared constraint name", func(_ *testing.T, b *testBranch) {
		b.runPsql(laterWrite + laterWrite)
		b.requireRemedy(1, "record all writes in one transaction")
	})
}
