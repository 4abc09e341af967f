package recording_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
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
		CREATE TABLE quotes (id serial, price int); CREATE TABLE offers (price int DEFAULT convert_amount(1, 0));
		CREATE FUNCTION set_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.price := convert_amount(1, 0); RETURN NEW; END';
		CREATE TRIGGER set_price BEFORE INSERT ON quotes FOR EACH ROW EXECUTE FUNCTION set_price();
		CREATE VIEW rate_view AS TABLE rates; CREATE TABLE flags (is_known bool);
		CREATE FUNCTION set_flag() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM rates; NEW.is_known := FOUND; RETURN NEW; END';
		CREATE TRIGGER set_flag BEFORE INSERT ON flags FOR EACH ROW EXECUTE FUNCTION set_flag();
		CREATE DOMAIN rate_domain AS int DEFAULT convert_amount(1, 0); CREATE VIEW offer_view AS TABLE offers; ALTER TABLE offers OWNER TO app;
		CREATE TABLE fees (amount int);
		CREATE FUNCTION set_fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.amount := factor FROM rates; RETURN NEW; END';
		CREATE TRIGGER set_fee BEFORE INSERT ON fees FOR EACH ROW EXECUTE FUNCTION set_fee();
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
	for insert, isRejected := range map[string]bool{
		`INSERT INTO quotes VALUES (DEFAULT) RETURNING price`:                                                   true,
		`INSERT INTO flags VALUES (NULL) RETURNING is_known`:                                                    true,
		`CREATE TEMP TABLE bids (LIKE offers INCLUDING ALL); INSERT INTO bids VALUES (DEFAULT) RETURNING price`: true,
		`INSERT INTO offers VALUES (DEFAULT) RETURNING price + 1`:                                               true,
		`INSERT INTO charges (amount) VALUES ((TABLE rates)) RETURNING amount`:                                  true,
		`CREATE FUNCTION pg_temp.read_rate() RETURNS int LANGUAGE sql STABLE AS 'TABLE rates'; COMMIT;
		 BEGIN; INSERT INTO charges (amount) VALUES (pg_temp.read_rate()) RETURNING amount`: true,
		`CREATE TEMP TABLE bids (price rate_domain); INSERT INTO bids VALUES (DEFAULT) RETURNING price`:                              true,
		`CREATE TEMP TABLE bids () INHERITS (offers); INSERT INTO bids VALUES (DEFAULT) RETURNING price`:                             true,
		`CREATE TEMP TABLE charges (amount int DEFAULT convert_amount(1, 0)); INSERT INTO charges VALUES (DEFAULT) RETURNING amount`: true,
		`INSERT INTO charges (amount) VALUES (1) RETURNING table_to_xml('rates', true, false, '')`:                                   true,
		`INSERT INTO offer_view VALUES (DEFAULT) RETURNING price`:                                                                    true,
		`INSERT INTO fees VALUES (NULL) RETURNING amount`:                                                                            true,
		`INSERT INTO offer_view VALUES (1) RETURNING price`:                                                                          false,
		`CREATE TEMP TABLE bids (LIKE offers); INSERT INTO bids VALUES (1) RETURNING price`:                                          false,
		`CREATE TEMP TABLE bids AS SELECT 1 AS id; ALTER TABLE bids ADD PRIMARY KEY (id); INSERT INTO bids VALUES (2) RETURNING id`:  false,
		`INSERT INTO quotes VALUES (DEFAULT) RETURNING id`:                                                                           false,
		`INSERT INTO charges (amount) VALUES (3 + random()) RETURNING id, amount`:                                                    false,
	} {
		f.run(insert, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql("BEGIN; "+insert+"; ROLLBACK;"+write), "ERROR")
			problems := b.getDraft(model.DraftOptions{}).Problems
			assert.Equal(t, isRejected, len(problems) > 0, fmt.Sprint(problems))
			_, err := f.api.DropBranch(t.Context(), b.Name)
			require.NoError(t, err)
		})
	}
	f.run("a catalog query after a scan, and an insert into a temporary table", func(_ *testing.T, b *testBranch) {
		b.runPsql(`CREATE TEMP TABLE trials (id int); BEGIN; INSERT INTO trials VALUES (1) RETURNING id; ROLLBACK;
			TABLE rates; SELECT pg_get_viewdef('rate_view'), random();` + write)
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
		copyToRow     = `UPDATE accounts SET balance = (SELECT balance + 1 FROM accounts WHERE id = 2) WHERE id = 1;`
		readRow       = `SELECT balance FROM accounts WHERE id = 1;`
		copyToSetting = `DO $$ BEGIN PERFORM set_config('app.balance', (SELECT balance + 1 FROM accounts WHERE id = 2)::text, false); END $$;`
		write         = `UPDATE accounts SET balance = 101 WHERE id = 3;`
	)
	for name, script := range map[string]string{
		"a rollback":                `BEGIN;` + copyToRow + readRow + `ROLLBACK;`,
		"a rollback to a savepoint": `BEGIN;` + write + `SAVEPOINT a;` + copyToRow + readRow + `ROLLBACK TO a; COMMIT;`,
		"nested rollbacks":          `BEGIN;` + copyToRow + `SAVEPOINT a;` + write + readRow + `ROLLBACK TO a; ROLLBACK;`,
		"a rolled-back insert":      `BEGIN; INSERT INTO accounts VALUES (-1, (SELECT balance + 1 FROM accounts WHERE id = 2)); SELECT balance FROM accounts WHERE id = -1; ROLLBACK;`,
		"current_setting":           copyToSetting + `SELECT current_setting('app.balance');`,
		"SHOW":                      copyToSetting + `SHOW app.balance;`,
		"a rolled-back setting":     `BEGIN;` + copyToSetting + `SHOW app.balance; ROLLBACK;`,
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
	f.run("too many rolled-back writes", func(_ *testing.T, b *testBranch) {
		b.runPsql(`BEGIN;` + strings.Repeat(copyToRow, 51) + readRow + `ROLLBACK;` + write)
		b.requireProblem("more than 50 writes")
	})
}

func TestDataThatARolledBackInsertRevealedIsAsserted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `CREATE FUNCTION read_limit() RETURNS int STABLE LANGUAGE sql AS 'SELECT balance + 1 FROM public.accounts WHERE id = 2';
		CREATE TABLE quotes (amount int); CREATE TABLE offers (amount int DEFAULT read_limit()); CREATE TABLE requests (id int);
		CREATE TABLE holds (account_id int REFERENCES accounts, amount int, token uuid DEFAULT gen_random_uuid());
		CREATE VIEW held_limits AS SELECT balance + 1 FROM holds JOIN accounts ON id = account_id;
		CREATE FUNCTION set_amount() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.amount := read_limit(); RETURN NEW; END';
		CREATE TRIGGER set_amount BEFORE INSERT ON quotes FOR EACH ROW EXECUTE FUNCTION set_amount();
		CREATE FUNCTION add_offer() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO offers DEFAULT VALUES; RETURN NULL; END';
		CREATE TRIGGER add_offer AFTER INSERT ON requests EXECUTE FUNCTION add_offer();
		GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC`)
	const ending = "\nROLLBACK; UPDATE accounts SET balance = 101 WHERE id = 3;"
	for name, script := range map[string]string{
		"a row trigger":          `INSERT INTO quotes VALUES (0); TABLE quotes;`,
		"a trigger of COPY":      "COPY quotes FROM STDIN;\n0\n\\.\nTABLE quotes;",
		"a statement trigger":    `INSERT INTO requests VALUES (1); TABLE offers;`,
		"a default":              `INSERT INTO offers DEFAULT VALUES; TABLE offers;`,
		"a function in VALUES":   `INSERT INTO holds VALUES (1, read_limit()); SELECT amount FROM holds;`,
		"a join":                 `INSERT INTO holds VALUES (2); SELECT balance + 1 FROM holds JOIN accounts ON id = account_id;`,
		"a view":                 `INSERT INTO holds VALUES (2); TABLE held_limits;`,
		"a function in the read": `INSERT INTO holds VALUES (2); SELECT read_limit() FROM holds;`,
	} {
		f.Exec(t, `UPDATE accounts SET balance = 100 WHERE id <= 3`)
		f.run(name, func(t *testing.T, b *testBranch) {
			require.Contains(t, b.runPsql("BEGIN;\n"+script+ending), "\n101\n")
			b.requireStaleRead(`UPDATE accounts SET balance = 5 WHERE id = 2`, "now has the row (6)")
		})
	}
	f.run("a read of only the inserted rows", func(t *testing.T, b *testBranch) {
		require.NotContains(t, b.runPsql(`BEGIN;`+strings.Repeat(`INSERT INTO holds VALUES (2);`, 51)+`TABLE holds;`+ending), "ERROR")
		b.land()
	})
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

func TestReadThatCombinesRowsAfterARolledBackInsertIsAsserted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `CREATE TABLE offers (id int PRIMARY KEY, sku text, price int); INSERT INTO offers VALUES (1, 'a', 10); GRANT ALL ON offers TO PUBLIC`)
	const ending = `; ROLLBACK; UPDATE accounts SET balance = balance + 1 WHERE id = 3;`
	for name, query := range map[string]string{
		"HAVING":                `SELECT min(price) FROM offers GROUP BY sku HAVING count(*) > 1`,
		"a window function":     `SELECT lag(price) OVER (ORDER BY id) FROM offers`,
		"OFFSET":                `SELECT * FROM offers ORDER BY id DESC OFFSET 1`,
		"LIMIT":                 `SELECT id FROM offers ORDER BY price DESC LIMIT 1`,
		"DISTINCT ON":           `SELECT DISTINCT ON (sku) sku, id FROM offers ORDER BY sku, price DESC`,
		"an expression":         `SELECT max(price) - min(price) FROM offers`,
		"an aggregate DISTINCT": `SELECT count(DISTINCT price) FROM offers`,
		"a subquery":            `SELECT min FROM (SELECT min(price), count(*) FROM offers) totals WHERE count > 1`,
	} {
		script := `BEGIN; INSERT INTO offers VALUES (2, 'a', 99); ` + query + ending
		f.Exec(t, `UPDATE offers SET price = 10`)
		f.run(name, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(script), "ERROR")
			newPrice := "100"
			if name == "an aggregate DISTINCT" {
				newPrice = "99"
			}
			b.requireStaleRead(`UPDATE offers SET price = `+newPrice, "changed since the client read it")
		})
	}
	f.run("reads that the result without the inserts determines", func(t *testing.T, b *testBranch) {
		script := `BEGIN;`
		for id := 2; id <= 52; id++ {
			script += fmt.Sprintf(`INSERT INTO offers VALUES (%d, 'a', 99);`, id)
		}
		script += `SELECT sku, count(*), sum(price) FROM offers GROUP BY sku; SELECT * FROM offers ORDER BY id DESC LIMIT 1 OFFSET 0;
			SELECT offers.id FROM offers ORDER BY offers.id DESC LIMIT 1`
		require.NotContains(t, b.runPsql(script+ending), "ERROR")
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
		b.land()
		assert.Equal(t, "1", f.queryText(t, `SELECT count(DISTINCT note::uuid) FROM accounts WHERE id IN (1, 2)`))
	})
}

func TestKnownIssuesOfRepeatedInserts(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `CREATE TABLE carts (id serial PRIMARY KEY, code text); CREATE TABLE cart_items (cart_id int REFERENCES carts); CREATE TABLE cart_events (cart_id int);
		CREATE TABLE gift_cards (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), account_id int, label text);
		INSERT INTO carts (code) VALUES ('old'); INSERT INTO gift_cards (account_id, label) SELECT 1, generate_series(1, 30);
		GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC; GRANT ALL ON carts_id_seq TO PUBLIC`)
	const ending = `; ROLLBACK; UPDATE accounts SET balance = balance + 1 WHERE id = 3;`
	for name, script := range map[string]string{
		"a parent's key from a query": "INSERT INTO carts (code) VALUES ('a'); SELECT id FROM carts WHERE code = 'a' \\gset\n" +
			`INSERT INTO cart_items VALUES (:id); SELECT code FROM carts JOIN cart_items ON id = cart_id`,
		"ORDER BY a random key": `INSERT INTO gift_cards (account_id, label) VALUES (1, 'a'), (1, 'b'), (1, 'c'), (1, 'd'), (1, 'e'), (1, 'f'), (1, 'g'), (1, 'h');
			SELECT c.* FROM gift_cards c JOIN accounts a ON a.id = account_id ORDER BY c.id`,
		"currval in a column without a foreign key": `INSERT INTO carts (code) VALUES ('b'); INSERT INTO cart_events VALUES (currval('carts_id_seq'));
			SELECT * FROM carts JOIN cart_events ON id = cart_id`,
	} {
		f.run(name, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(`BEGIN;`+script+ending), "ERROR")
			f.Exec(t, `SELECT nextval('carts_id_seq') FROM generate_series(1, 1000)`)
			proposal, err := f.api.Run(t.Context(), client.Submission{Source: b.propose(model.DraftOptions{})}, nil)
			require.NoError(t, err)
			require.Equal(t, model.StateRefused, proposal.State)
			t.Skip("expected failure: the repeated inserts generate other keys, so the file is refused although no row has changed")
		})
	}
	f.run("a COPY of more than 1 MiB", func(t *testing.T, b *testBranch) {
		rows := strings.Repeat("1\t"+strings.Repeat("x", 4000)+"\n", 300)
		require.NotContains(t, b.runPsql("BEGIN; COPY gift_cards (account_id, label) FROM STDIN;\n"+rows+
			"\\.\nSELECT count(*) FROM gift_cards JOIN accounts a ON a.id = account_id"+ending), "ERROR")
		b.requireProblem("COPY")
		t.Skip("expected failure: the assertion repeats the COPY as an INSERT, which exceeds the size limit of SQL")
	})
}
