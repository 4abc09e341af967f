package recording_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

func TestRolledBackDryRunLands(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `CREATE TABLE fees (id serial PRIMARY KEY, amount int CHECK (amount > 0), due_at timestamptz, touched_at timestamp(3), token uuid DEFAULT gen_random_uuid());
		INSERT INTO fees (amount, due_at) SELECT 100, '2020-01-01' FROM generate_series(1, 60);
		CREATE TRIGGER touch BEFORE UPDATE ON fees FOR EACH ROW EXECUTE FUNCTION touch();
		CREATE FUNCTION read_balance() RETURNS bigint LANGUAGE sql AS 'SELECT balance FROM public.accounts WHERE id = 2';
		ALTER TABLE fees OWNER TO app; GRANT CREATE ON SCHEMA public TO app`)
	const (
		update = `UPDATE fees SET amount = read_balance(), due_at = now() WHERE id = 1;`
		read   = `SELECT * FROM fees WHERE id <= 2 OR id > 60 ORDER BY id;`
		write  = `UPDATE accounts SET balance = balance + 1 WHERE id = 3;`
		// These two statements have no generated value.
		copyBalance = `UPDATE accounts SET balance = read_balance() WHERE id = 1;`
		readBalance = `SELECT balance FROM accounts WHERE id = 1;`
		addSetting  = `UPDATE accounts SET balance = balance + current_setting('app.amount')::int WHERE id = 1;`
	)
	initialRows := f.queryText(t, `SELECT array_agg(fees ORDER BY id) FROM fees`)
	for name, statements := range map[string]string{
		"the clock":                      update + read,
		"a digest":                       update + `TABLE fees;`,
		"an aggregate of the clock":      update + `SELECT sum(amount), max(due_at) FROM fees;`,
		"a stored offset from the clock": `UPDATE fees SET due_at = now() + read_balance() * interval '1 day' WHERE id = 1;` + read,
		"a stored time beside the clock": `UPDATE fees SET due_at = now() WHERE id = 1; UPDATE fees SET due_at = to_timestamp(read_balance()) WHERE id = 2;` + read,
		"a serial key":                   `INSERT INTO fees (amount) SELECT read_balance();` + read,
		"a serial key in a savepoint":    `UPDATE accounts SET note = id WHERE id = 4; SAVEPOINT a; INSERT INTO fees (amount) VALUES (1);` + update + read + `ROLLBACK TO a; COMMIT; BEGIN;`,
		"a stored key beside a new one":  `INSERT INTO fees (amount) VALUES (1); UPDATE fees SET amount = 1 WHERE id = read_balance() / 5; SELECT id FROM fees WHERE amount = 1;`,
		"an index":                       `CREATE INDEX ON fees (amount);` + copyBalance + readBalance,
		"EXPLAIN ANALYZE":                `EXPLAIN ANALYZE ` + copyBalance + readBalance,
		"a temporary table":              `CREATE TEMP TABLE copies AS SELECT read_balance(); UPDATE accounts SET balance = (TABLE copies) WHERE id = 1;` + readBalance,
		"settings":                       copyBalance + `SET LOCAL app.amount = 5;` + addSetting + `SET LOCAL app.amount = 7;` + addSetting + `SET LOCAL app.amount = 9;` + readBalance,
		"settings before a failure": copyBalance + `SET LOCAL app.amount = 5;` + addSetting + `SET LOCAL app.amount = 7;` +
			`SELECT 1 / (balance - 105) FROM accounts WHERE id = 1;`,
	} {
		script := `BEGIN;` + statements + `ROLLBACK;` + write
		f.Exec(t, `UPDATE accounts SET balance = 100 WHERE id <= 3`)
		f.run(name+" with unchanged input", func(t *testing.T, b *testBranch) {
			if output := b.runPsql(script); name != "settings before a failure" {
				require.NotContains(t, output, "ERROR")
			}
			b.land()
			assert.Equal(t, "{100,100,101}", f.queryText(t, `SELECT array_agg(balance ORDER BY id) FROM accounts WHERE id <= 3`))
			assert.Equal(t, initialRows, f.queryText(t, `SELECT array_agg(fees ORDER BY id) FROM fees`))
		})
		f.run(name+" with changed input", func(_ *testing.T, b *testBranch) {
			b.runPsql(script)
			b.requireStaleRead(`UPDATE accounts SET balance = 5 WHERE id = 2`, "changed since the client read it")
		})
	}
	f.Exec(t, `CREATE OR REPLACE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		IF read_balance() > 50 THEN NEW.touched_at := now() + '1 day'; ELSE NEW.touched_at := now(); END IF; RETURN NEW; END $$;
		UPDATE accounts SET balance = 100 WHERE id <= 3`)
	f.run("an offset that a condition selects stays asserted", func(t *testing.T, b *testBranch) {
		b.runPsql(`BEGIN;` + update + `SELECT touched_at FROM fees WHERE id = 1; ROLLBACK;` + write)
		f.Exec(t, `UPDATE accounts SET balance = 5 WHERE id = 2`)
		proposal, err := f.api.Run(t.Context(), client.Submission{Source: b.propose(model.DraftOptions{})}, nil)
		require.NoError(t, err)
		assert.Equal(t, model.ReasonStaleRead, proposal.Reason)
	})
}

func TestOffsetThatRolledBackWritesSelectIsAsserted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `CREATE TABLE bills (id int PRIMARY KEY, tier text, due date DEFAULT current_date + 30); INSERT INTO bills VALUES (1);
		CREATE FUNCTION set_due() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  IF (SELECT tier FROM bills WHERE id = 1) = 'gold' THEN NEW.due := current_date + 60; END IF; RETURN NEW; END $$;
		CREATE TRIGGER set_due BEFORE INSERT ON bills FOR EACH ROW EXECUTE FUNCTION set_due(); GRANT ALL ON bills TO PUBLIC`)
	const updateGold = `UPDATE bills SET due = current_date + 60 WHERE tier = 'gold';`
	for name, test := range map[string]struct {
		writes  string
		isStale bool
	}{
		"two offsets":             {updateGold + `UPDATE bills SET due = current_date + 30 WHERE tier <> 'gold';`, true},
		"a default and a trigger": {`INSERT INTO bills VALUES (2);`, true},
		"equal offsets":           {updateGold + `UPDATE bills SET due = current_date + 60 WHERE tier <> 'gold';`, false},
	} {
		f.Exec(t, `UPDATE bills SET tier = 'gold', due = NULL`)
		f.run(name, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(`BEGIN;`+test.writes+`SELECT due FROM bills; ROLLBACK; UPDATE accounts SET balance = balance + 1 WHERE id = 3;`), "ERROR")
			f.Exec(t, `UPDATE bills SET tier = 'basic'`)
			if !test.isStale {
				b.land()
				return
			}
			proposal, err := f.api.Run(t.Context(), client.Submission{Source: b.propose(model.DraftOptions{})}, nil)
			require.NoError(t, err)
			assert.Equal(t, model.ReasonStaleRead, proposal.Reason)
		})
	}
}

func TestStoredValueThatOnlyDryRunSelectsIsNotMasked(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `CREATE TABLE fees (id int PRIMARY KEY, amount int, due_at timestamptz(3) DEFAULT now(), due_on date DEFAULT current_date + 30,
		  token uuid DEFAULT gen_random_uuid(), code char(20) DEFAULT left(md5(random()::text), 16),
		  logged_at timestamptz DEFAULT clock_timestamp(), sent_at timestamp DEFAULT statement_timestamp());
		INSERT INTO fees VALUES (1, 100, '2020-01-01', '2020-01-01'), (2, 100, '2020-01-02', '2020-01-02'); ALTER TABLE fees OWNER TO app`)
	const rollback = `ROLLBACK; UPDATE accounts SET balance = balance + 1 WHERE id = 3;`
	for _, column := range []string{"due_at", "due_on", "token", "code", "logged_at", "sent_at"} {
		f.run("a stored "+column, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(`BEGIN; UPDATE fees SET `+column+` = DEFAULT WHERE id = 1; UPDATE fees SET amount = amount - 1 WHERE id = 2;
				SELECT `+column+` FROM fees WHERE amount < 100;`+rollback), "ERROR")
			f.Exec(t, `UPDATE fees SET `+column+` = DEFAULT WHERE id = 2`)
			proposal, err := f.api.Run(t.Context(), client.Submission{Source: b.propose(model.DraftOptions{})}, nil)
			require.NoError(t, err)
			assert.Equal(t, model.ReasonStaleRead, proposal.Reason)
		})
	}
	for name, writes := range map[string]string{
		"defaults":                   `INSERT INTO fees (id) SELECT id + 2 FROM fees;`,
		"a digest":                   `INSERT INTO fees (id) SELECT generate_series(3, amount) FROM fees WHERE id = 1;`,
		"returned values":            `INSERT INTO fees (id) VALUES (3) RETURNING *; UPDATE fees SET amount = 1;`,
		"a returned time":            `INSERT INTO fees (id) VALUES (3) RETURNING due_at; INSERT INTO fees (id) SELECT id + 3 FROM fees;`,
		"constants beside a default": `UPDATE fees SET due_at = '2021-01-01', code = 'a', token = NULL WHERE id = 1; INSERT INTO fees VALUES (3, 1, DEFAULT);`,
	} {
		f.run("generated values land with "+name, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(`BEGIN;`+writes+`SELECT * FROM fees ORDER BY id;`+rollback), "ERROR")
			b.land()
			assert.Equal(t, "2", f.queryText(t, `SELECT count(*) FROM fees`))
		})
	}
}
