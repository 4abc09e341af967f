package recording_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestIndirectReadsAreAssertedOrRejected(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `CREATE TABLE rates (factor int); INSERT INTO rates VALUES (2); CREATE TABLE charges (id serial, amount int);
		CREATE FUNCTION convert_amount(int, int) RETURNS int STABLE LANGUAGE sql AS 'SELECT $1 * factor FROM public.rates';
		CREATE OPERATOR <-> (leftarg = int, rightarg = int, function = convert_amount);
		CREATE TABLE payments (amount int); ALTER TABLE payments ENABLE ROW LEVEL SECURITY;
		CREATE POLICY within_quota ON payments USING (true) WITH CHECK (amount <= convert_amount(1, 0));
		CREATE VIEW rate_view AS TABLE rates;
		GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO PUBLIC`)
	const write = "\nINSERT INTO charges (amount) VALUES (1);"
	for _, read := range []string{
		`SELECT 100 <-> 0;`,
		`SELECT table_to_xml('rates', true, false, '')::text;`,
		`INSERT INTO payments VALUES (5);`,
		`BEGIN; DECLARE c CURSOR FOR SELECT 100 <-> 0; FETCH c; COMMIT;`,
		`CREATE TEMP TABLE high AS SELECT * FROM rates WHERE factor > 5;`,
		`SELECT * INTO TEMP low FROM rates WHERE factor < 5;`,
	} {
		f.Exec(t, `UPDATE rates SET factor = 2`)
		f.run(read, func(_ *testing.T, b *testBranch) {
			b.runPsql(read + write)
			b.requireStaleRead(`UPDATE rates SET factor = 9`, "statement 1")
		})
	}
	f.run("a catalog query after a scan", func(_ *testing.T, b *testBranch) {
		b.runPsql(`TABLE rates; SELECT pg_get_viewdef('rate_view'), random();` + write)
		b.land()
	})
	f.run("FETCH is no further read", func(_ *testing.T, b *testBranch) {
		b.runPsql(`BEGIN; DECLARE c CURSOR FOR TABLE rates; FETCH c;` + write + `COMMIT;`)
		b.land()
	})
	f.run("a simple query is a transaction block", func(t *testing.T, b *testBranch) {
		connection := b.connect()
		execute(t, connection, `LOCK charges; INSERT INTO charges (amount) VALUES (70)`)
		_, err := connection.Exec(t.Context(), `INSERT INTO charges (amount) VALUES (71); SELECT missing`)
		require.Error(t, err)
		execute(t, connection, `INSERT INTO charges (amount) VALUES (72)`)
		b.land()
		assert.Equal(t, "142", f.queryText(t, `SELECT sum(amount)::text FROM charges WHERE amount >= 70`))
	})
}

func TestComputedValuesAreAsserted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const (
		copyToSetting = `DO $$ BEGIN PERFORM set_config('app.balance', (SELECT balance + 1 FROM accounts WHERE id = 2)::text, false); END $$;`
		write         = `UPDATE accounts SET balance = 101 WHERE id = 3;`
	)
	for name, script := range map[string]string{
		"current_setting": copyToSetting + `SELECT current_setting('app.balance');`,
		"SHOW":            copyToSetting + `SHOW app.balance;`,
	} {
		f.Exec(t, `UPDATE accounts SET balance = 100 WHERE id <= 3`)
		f.run(name+" with unchanged input", func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(script+write), "ERROR")
			b.land()
			assert.Equal(t, "{100,100,101}", f.queryText(t, `SELECT array_agg(balance ORDER BY id) FROM accounts WHERE id <= 3`))
		})
		f.run(name+" with changed input", func(_ *testing.T, b *testBranch) {
			b.runPsql(script + write)
			b.requireStaleRead(`UPDATE accounts SET balance = 5 WHERE id = 2`, "now has the row (6)")
		})
	}

}

func TestComputedSettingIsAssertedAcrossConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for name, test := range map[string]struct{ otherSQL, ownSQL string }{
		"a read":           {`SELECT FROM accounts WHERE id = 1`, `SHOW app.balance; UPDATE accounts SET balance = 101 WHERE id = 3`},
		"a write":          {`SELECT FROM accounts WHERE id = 1`, `UPDATE accounts SET balance = current_setting('app.balance')::int WHERE id = 3`},
		"an equal literal": {`SET app.balance = 101; UPDATE accounts SET balance = current_setting('app.balance')::int WHERE id = 3`, `SELECT`},
	} {
		recordSessions := func(t *testing.T, b *testBranch) {
			connection := b.connect()
			execute(t, connection, `DO $$ BEGIN PERFORM set_config('app.balance', (SELECT balance + 1 FROM accounts WHERE id = 2)::text, false); END $$`)
			execute(t, b.connect(), test.otherSQL)
			execute(t, connection, test.ownSQL)
		}
		f.Exec(t, `UPDATE accounts SET balance = 100 WHERE id <= 3`)
		f.run(name+" with unchanged input", func(t *testing.T, b *testBranch) {
			recordSessions(t, b)
			b.land()
			assert.Equal(t, "101", f.queryText(t, `SELECT balance FROM accounts WHERE id = 3`))
		})
		f.run(name+" with changed input", func(t *testing.T, b *testBranch) {
			recordSessions(t, b)
			b.requireStaleRead(`UPDATE accounts SET balance = 5 WHERE id = 2`, "now has the row (6)")
		})
	}
	f.run("a generated value that no later statement has", func(t *testing.T, b *testBranch) {
		execute(t, b.connect(), `DO $$ BEGIN PERFORM set_config('app.request', gen_random_uuid()::text, false); END $$`)
		execute(t, b.connect(), `UPDATE accounts SET balance = balance + 1 WHERE id = 3`)
		b.land()
	})
}

func TestRandomSettingHasOneValueAcrossConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.run("a read between two writes", func(t *testing.T, b *testBranch) {
		connection := b.connect()
		execute(t, connection, `DO $$ BEGIN PERFORM set_config('app.request', gen_random_uuid()::text, false); END $$`)
		execute(t, connection, `UPDATE accounts SET note = current_setting('app.request') WHERE id = 1`)
		execute(t, b.connect(), `SELECT balance FROM accounts WHERE id = 3`)
		execute(t, connection, `UPDATE accounts SET note = current_setting('app.request') WHERE id = 2`)
		b.requireRemedy(1, "--unasserted 1")
		b.land(model.DraftOptions{Unasserted: []string{"1"}})
		assert.Equal(t, "1", f.queryText(t, `SELECT count(DISTINCT note::uuid) FROM accounts WHERE id IN (1, 2)`))
	})
}
