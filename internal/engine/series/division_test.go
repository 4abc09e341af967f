package series_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/series"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const schemaSQL = `
	CREATE TABLE accounts (id int PRIMARY KEY, owner_id int, balance int);
	CREATE TABLE owners (id int PRIMARY KEY, total int);
	CREATE TABLE cards (number int PRIMARY KEY, account_id int REFERENCES accounts, fee int);
	CREATE TABLE ledger (account_id int, amount numeric);
	CREATE TABLE entries (id serial PRIMARY KEY, account_id int, token uuid DEFAULT gen_random_uuid());
	CREATE TABLE "Odd %s" ("a""%d" text COLLATE "C", day timestamptz, value int, PRIMARY KEY ("a""%d", day)) PARTITION BY HASH (day);
	CREATE TABLE odd_0 PARTITION OF "Odd %s" FOR VALUES WITH (MODULUS 2, REMAINDER 0);
	CREATE TABLE odd_1 PARTITION OF "Odd %s" FOR VALUES WITH (MODULUS 2, REMAINDER 1);
	CREATE TABLE moving (id int PRIMARY KEY, value int);
	CREATE TABLE empty (id uuid PRIMARY KEY, value int);
	CREATE VIEW average AS SELECT avg(balance) AS balance FROM accounts;
	CREATE FUNCTION move_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.id := -NEW.id; RETURN NEW; END $$;
	CREATE TRIGGER move_row BEFORE UPDATE ON moving FOR EACH ROW EXECUTE FUNCTION move_row();
	CREATE FUNCTION add_entry(account int) RETURNS void LANGUAGE sql AS 'INSERT INTO ledger VALUES (account, 1)';
	CREATE FUNCTION add_account(account int) RETURNS void LANGUAGE sql AS 'INSERT INTO accounts VALUES (-account, 1, 1)';
	CREATE FUNCTION count_entries(account int) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM ledger WHERE account_id = account';
	CREATE FUNCTION get_total(owner int) RETURNS int STABLE LANGUAGE sql AS 'SELECT total FROM owners WHERE id = owner';
	CREATE FUNCTION sum_targets() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(id) FROM targets); END';
	CREATE TABLE marking (id int PRIMARY KEY, value int);
	CREATE FUNCTION mark_owner() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE owners SET total = 1 WHERE id = NEW.id % 3; RETURN NULL; END $$;
	CREATE TRIGGER mark_owner AFTER UPDATE ON marking FOR EACH ROW EXECUTE FUNCTION mark_owner();
	CREATE FUNCTION log_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO entries DEFAULT VALUES; RETURN NULL; END $$;
	CREATE TRIGGER log_delete AFTER DELETE ON marking EXECUTE FUNCTION log_write();
	CREATE TABLE estimates (account_id real, total int);
	CREATE TABLE nodes (id int PRIMARY KEY, parent_id int REFERENCES nodes ON DELETE SET NULL);
	CREATE TABLE orders (id int PRIMARY KEY);
	CREATE TABLE order_lines (order_id int REFERENCES orders ON DELETE CASCADE);
	CREATE TRIGGER log_delete AFTER DELETE ON order_lines FOR EACH ROW EXECUTE FUNCTION log_write();
	INSERT INTO orders VALUES (1), (2);
	INSERT INTO order_lines TABLE orders;
	INSERT INTO accounts SELECT n * 3, n % 4, n * 7 % 11 FROM generate_series(1, 40) n;
	INSERT INTO owners SELECT n, n FROM generate_series(0, 2) n;
	INSERT INTO cards SELECT n, (n % 25 + 1) * 3, n FROM generate_series(1, 60) n;
	INSERT INTO ledger SELECT id, 1 FROM accounts WHERE id % 2 = 0;
	INSERT INTO "Odd %s" SELECT name, '2020-01-02 03:04:05.678+00'::timestamptz + n * interval '7 hours', n
	  FROM unnest(ARRAY['', 'it''s', E'back\\slash', E'line\n-- pgland:check x', ':name', '%s']) name, generate_series(1, 5) n;
	INSERT INTO moving SELECT n, n FROM generate_series(1, 10) n;`

const batchAccounts = "-- pgland:batch accounts\n"

// divisibleSources has each form of the allowlist.
var divisibleSources = []string{
	batchAccounts + `UPDATE accounts SET balance = balance + 1`,
	batchAccounts + `UPDATE ONLY public.accounts a SET balance = balance + 1 WHERE id < 9 OR (balance > 5 AND owner_id = 1) IS NOT FALSE`,
	batchAccounts + `UPDATE accounts a SET balance = balance + o.total FROM owners o WHERE o.id = a.owner_id`,
	batchAccounts + `UPDATE accounts SET balance = balance + (SELECT count(*) FROM cards WHERE account_id = accounts.id) WHERE id IN (SELECT account_id FROM ledger)`,
	batchAccounts + `UPDATE cards SET fee = fee + a.balance FROM accounts a WHERE a.id = account_id`,
	batchAccounts + `UPDATE cards SET fee = fee + 1 WHERE account_id IN (SELECT id FROM accounts WHERE balance > 3)`,
	batchAccounts + `UPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT a.id FROM accounts a JOIN cards c ON c.account_id = a.id)`,
	batchAccounts + `DELETE FROM cards USING accounts WHERE account_id = id AND balance < 5; DELETE FROM accounts WHERE balance < 5`,
	batchAccounts + `DELETE FROM owners o USING accounts a WHERE a.owner_id = o.id AND a.balance = 0`,
	batchAccounts + `INSERT INTO ledger SELECT id, 5 FROM accounts a WHERE NOT EXISTS (SELECT FROM ledger WHERE account_id = a.id) ORDER BY id`,
	batchAccounts + `INSERT INTO ledger SELECT a.id, sum(fee) FROM accounts a LEFT JOIN cards ON account_id = a.id GROUP BY a.id HAVING count(*) > 0`,
	batchAccounts + `INSERT INTO ledger SELECT DISTINCT id, balance FROM cards RIGHT JOIN accounts ON account_id = id`,
	batchAccounts + `INSERT INTO ledger SELECT DISTINCT ON (id) id, fee FROM accounts, cards WHERE account_id = id ORDER BY id, fee`,
	batchAccounts + `INSERT INTO ledger SELECT id, rank() OVER (PARTITION BY account_id ORDER BY fee) FROM accounts JOIN cards ON account_id = id`,
	batchAccounts + `INSERT INTO ledger SELECT id, 1 FROM accounts UNION ALL SELECT id, n FROM (SELECT * FROM accounts) a, generate_series(1, a.owner_id) n`,
	batchAccounts + `WITH paid AS (UPDATE accounts SET balance = balance + 5 RETURNING *) INSERT INTO ledger SELECT id, balance FROM paid`,
	batchAccounts + `WITH rich AS (SELECT id AS key FROM accounts WHERE balance > 5) UPDATE accounts SET balance = balance * 2 FROM rich WHERE rich.key = id`,
	batchAccounts + `SET LOCAL work_mem = '8MB'; SET CONSTRAINTS ALL IMMEDIATE; CREATE TEMP TABLE fees (owner_id int, fee int); INSERT INTO fees VALUES (1, 3), (2, 4);
		CREATE TEMP TABLE targets AS SELECT a.id, fee FROM accounts a JOIN fees USING (owner_id); CREATE INDEX ON targets (id); ANALYZE targets;
		INSERT INTO ledger SELECT * FROM targets; UPDATE accounts a SET balance = balance - t.fee FROM targets t WHERE t.id = a.id`,
	batchAccounts + "CREATE TEMP TABLE fees (id int, label text);\nCOPY fees FROM stdin (FORMAT csv);\n3," + strings.Repeat("x", 140_000) + "\n90,y\n\\.\n" +
		`UPDATE accounts a SET balance = length(label) FROM fees f WHERE f.id = a.id`,
	batchAccounts + "BEGIN; CREATE TEMP TABLE fees (id int, fee int);\nCOPY fees FROM stdin (FORMAT csv);\n3,1\n90,2\n\\.\n" +
		"UPDATE accounts SET balance = balance - fee FROM fees WHERE fees.id = accounts.id; COMMIT",
	batchAccounts + `INSERT INTO ledger (amount, account_id) SELECT 5, id FROM accounts LEFT JOIN ledger l ON l.account_id = id WHERE l.amount IS NULL`,
	batchAccounts + `UPDATE accounts SET balance = balance + get_total(owner_id)`,
	batchAccounts + `SELECT add_entry(id) FROM accounts WHERE balance > 2`,
	`-- pgland:batch public."Odd %s"` + "\n" + `UPDATE "Odd %s" SET value = value + 1`,
	"-- pgland:batch empty\nUPDATE empty SET value = value + 1",
}

func connectRunner(t *testing.T, database *installtest.Database) *execution.Session {
	t.Helper()
	config, err := pgx.ParseConfig(database.RunnerURL)
	require.NoError(t, err)
	session, err := execution.Connect(t.Context(), config, installtest.AppRole, "test")
	require.NoError(t, err)
	t.Cleanup(session.Close)
	return session
}

func bindSource(t *testing.T, connection *pgx.Conn, source string) (*series.Division, error) {
	t.Helper()
	file, err := proposal.Parse([]byte(source))
	require.NoError(t, err)
	tables, err := catalog.Load(t.Context(), connection)
	require.NoError(t, err)
	return series.Bind(t.Context(), connection, tables, file)
}

func rehearseSource(t *testing.T, database *installtest.Database, source string) error {
	t.Helper()
	session := connectRunner(t, database)
	defer session.Close()
	division, err := bindSource(t, session.GetConnection(), source)
	if err != nil {
		return err
	}
	rehearsed, err := division.Rehearse(t.Context(), session, func(model.Effect) error { return nil })
	if err == nil && rehearsed.FailedCheck != nil {
		return rehearsed.FailedCheck
	}
	return err
}

// executeSources returns all rows after the statements of sources, and rolls back.
func executeSources(t *testing.T, connection *pgx.Conn, sources ...string) (rows []string) {
	t.Helper()
	transaction, err := connection.Begin(t.Context())
	require.NoError(t, err)
	defer transaction.Rollback(t.Context())
	for _, source := range sources {
		file, err := proposal.Parse([]byte(source))
		require.NoError(t, err)
		for _, statement := range append(file.Statements, proposal.Statement{SQL: "DISCARD TEMP"}) {
			_, err = transaction.Exec(t.Context(), statement.SQL)
			require.NoError(t, err, statement.SQL)
		}
	}
	require.NoError(t, transaction.QueryRow(t.Context(), `SELECT ARRAY(
		SELECT 'a' || t FROM accounts t UNION ALL SELECT 'o' || t FROM owners t UNION ALL SELECT 'c' || t FROM cards t
		UNION ALL SELECT 'l' || t FROM ledger t UNION ALL SELECT 'p' || t FROM "Odd %s" t ORDER BY 1)`).Scan(&rows))
	return rows
}

func TestPartsOfRandomSizesEqualTheFile(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	random := rand.New(rand.NewPCG(1, 2))
	// The bounds are found and used under different settings.
	finder := connectRunner(t, database).GetConnection()
	_, err := finder.Exec(t.Context(), `SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Kolkata'`)
	require.NoError(t, err)
	connection := pgtest.Connect(t, database.AppURL)
	binder := connectRunner(t, database).GetConnection()
	initialRows := executeSources(t, connection)
	for index, source := range divisibleSources {
		division, err := bindSource(t, binder, source)
		require.NoError(t, err, source)
		var parts []string
		var previous *series.KeyRange
		for previous == nil || !previous.IsLast {
			keyRange, err := division.FindNextRange(t.Context(), finder, previous, 1+random.Int64N(5))
			require.NoError(t, err)
			part, err := division.FormatPart(keyRange)
			require.NoError(t, err)
			parts = append(parts, part)
			previous = &keyRange
		}
		expected := executeSources(t, connection, source)
		assert.Equal(t, expected, executeSources(t, connection, parts...), parts[0])
		if index < len(divisibleSources)-1 {
			assert.NotEqual(t, expected, initialRows, source)
			assert.Greater(t, len(parts), 5, source)
		}
	}
}

func TestRehearsalAcceptsDivisibleFiles(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	generated := batchAccounts + `UPDATE accounts SET balance = balance + 100; INSERT INTO entries (account_id) SELECT id FROM accounts;
		-- pgland:check all_done
		SELECT id FROM accounts WHERE balance < 100 LIMIT 10;
		-- pgland:check invariant
		SELECT FROM accounts HAVING count(*) <> 40;
		-- pgland:effect webhook
		SELECT 'e' || id AS idempotency_key, to_jsonb(e) AS payload FROM pgland_new.entries e;
		-- pgland:effect webhook
		SELECT 'a' || id AS idempotency_key, to_jsonb(balance) AS payload FROM accounts;
		-- pgland:effect webhook
		SELECT 'd' || n.id AS idempotency_key, to_jsonb(n.balance - o.balance) AS payload FROM pgland_new.accounts n JOIN pgland_old.accounts o USING (id);
		-- pgland:effect webhook
		SELECT 's' || a.id AS idempotency_key, to_jsonb(count(*)) AS payload FROM pgland_new.entries e JOIN accounts a ON a.id = e.account_id GROUP BY a.id`
	for _, source := range append([]string{generated, "-- pgland:batch orders\nDELETE FROM orders"}, divisibleSources...) {
		assert.NoError(t, rehearseSource(t, database, source), source)
	}
}

func TestUnclearFilesAreRefusedWithTheReason(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	const update = "UPDATE accounts SET balance = balance + 1;\n"
	const effect = update + "-- pgland:effect webhook\n"
	expectedMessages := map[string]string{
		"-- pgland:batch missing\n" + update:                          "is not a table",
		"-- pgland:batch ledger\nDELETE FROM ledger":                  "neither a primary key",
		"-- pgland:batch moving\nUPDATE moving SET value = value + 1": "pgland.keys_stay_in_range",
	}
	for sql, message := range map[string]string{
		"-- pgland:drift none\n" + update:              "drift none",
		update + "UPDATE owners SET total = total + 1": "every part would repeat it",
		update + "INSERT INTO ledger VALUES (1, 1)":    "every part would repeat it",
		update + "SELECT add_entry(1)":                 "every part would repeat it",
		"SET search_path = public;" + update:           "qualify the names",
		"INSERT INTO ledger SELECT owner_id, 1 FROM accounts a WHERE NOT EXISTS (SELECT FROM ledger WHERE account_id = a.owner_id)": "other parts may write",
		"INSERT INTO ledger SELECT id, 1 FROM accounts a WHERE NOT EXISTS (SELECT FROM ledger WHERE amount = a.id)":                 "other parts may write",
		"UPDATE accounts SET balance = (SELECT count(*) FROM ledger); INSERT INTO ledger SELECT id, 1 FROM accounts":                "other parts may write",
		"UPDATE accounts SET id = id + 1000":                                                                                   `sets the column "id"`,
		"UPDATE accounts SET balance = (SELECT avg(balance) FROM accounts)":                                                    "reads other rows",
		"UPDATE accounts a SET balance = b.balance FROM accounts b WHERE b.id = a.id - 3":                                      "reads other rows",
		"UPDATE owners o SET total = total + 1 FROM accounts a WHERE a.owner_id = o.id":                                        "update the same row",
		"UPDATE owners SET total = total + 1 WHERE id IN (SELECT owner_id FROM accounts)":                                      "does not return the key",
		"DELETE FROM cards WHERE account_id NOT IN (SELECT id FROM accounts)":                                                  "every part would repeat it",
		"UPDATE accounts SET balance = 0 WHERE id IN (SELECT id FROM accounts LIMIT 5)":                                        "LIMIT",
		"INSERT INTO accounts SELECT -id FROM accounts":                                                                        "inserts into that table",
		"SELECT add_account(id) FROM accounts":                                                                                 "public.accounts that other parts may write",
		"INSERT INTO ledger SELECT 0, sum(balance) FROM accounts":                                                              "aggregates",
		"INSERT INTO ledger SELECT owner_id, 1 FROM accounts GROUP BY owner_id":                                                "aggregates",
		"INSERT INTO ledger SELECT DISTINCT owner_id, 1 FROM accounts":                                                         "DISTINCT",
		"INSERT INTO ledger SELECT id, row_number() OVER (ORDER BY id) FROM accounts":                                          "window",
		"INSERT INTO ledger SELECT id, 1 FROM accounts UNION ALL SELECT 0, 1":                                                  "UNION ALL",
		"INSERT INTO ledger SELECT number, 1 FROM cards LEFT JOIN accounts ON id = number":                                     "every part would repeat it",
		"WITH a AS (SELECT * FROM accounts) INSERT INTO ledger SELECT id, (SELECT count(*) FROM a) FROM a":                     "only the rows of one part",
		"WITH a AS (SELECT * FROM accounts) INSERT INTO ledger SELECT a.id, b.id FROM a, a b":                                  "joins two queries",
		"WITH accounts AS (SELECT 1 AS id) INSERT INTO ledger SELECT id, 1 FROM accounts":                                      "rename it",
		"DO $$ BEGIN " + update + " END $$":                                                                                    "needs no loop",
		"UPDATE accounts a SET balance = a.balance + average.balance FROM average":                                             "uses the view average",
		update + "-- pgland:check done\nSELECT FROM accounts HAVING min(balance) = 0":                                          "a part fails, although the whole file does not: check done",
		effect + "SELECT 'done' AS idempotency_key, '{}' AS payload":                                                           "every part would repeat it",
		effect + "SELECT 'n' AS idempotency_key, to_jsonb(count(*)) AS payload FROM pgland_new.accounts":                       "aggregates",
		effect + "SELECT owner_id AS idempotency_key, to_jsonb(sum(id)) AS payload FROM pgland_new.accounts GROUP BY owner_id": "aggregates",
	} {
		expectedMessages[batchAccounts+sql] = message
	}
	for source, message := range expectedMessages {
		var refusal *model.Refusal
		if assert.ErrorAs(t, rehearseSource(t, database, source), &refusal, source) {
			assert.Contains(t, refusal.Message, message, source)
			assert.Positive(t, refusal.Line, source)
		}
	}
}

func TestRangesEndAtTheInitialLastKeyAndNeedAnUnchangedKey(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	connection := connectRunner(t, database).GetConnection()
	division, err := bindSource(t, connection, "-- pgland:batch owners\nDELETE FROM owners")
	require.NoError(t, err)
	first, err := division.FindNextRange(t.Context(), connection, nil, 2)
	require.NoError(t, err)
	database.Exec(t, `INSERT INTO owners SELECT generate_series(3, 9)`)
	second, err := division.FindNextRange(t.Context(), connection, &first, 2)
	require.NoError(t, err)
	assert.Equal(t, "id <= '1' false; id > '1' AND id <= '2' true", fmt.Sprintf("%s %t; %s %t", first.Describe(), first.IsLast, second.Describe(), second.IsLast))

	database.Exec(t, `ALTER TABLE owners ALTER id TYPE text`)
	_, err = division.FindNextRange(t.Context(), connection, &first, 2)
	assert.ErrorContains(t, err, "was altered during the series")
}

// Bind executes nothing, so no refusal depends on the data or on the bounds of the compared parts.
func TestDependentPartsAreRefusedWithoutAComparison(t *testing.T) {
	t.Parallel()
	connection := connectRunner(t, installtest.NewDatabase(t, schemaSQL)).GetConnection()
	const (
		check  = batchAccounts + "CREATE TEMP TABLE targets AS TABLE accounts; INSERT INTO ledger SELECT id, 1 FROM targets;\n-- pgland:check c\n"
		effect = batchAccounts + "UPDATE accounts SET balance = balance + 1; INSERT INTO ledger SELECT id, 1 FROM accounts;\n-- pgland:effect webhook\n" +
			"SELECT '' AS idempotency_key, to_jsonb(query) AS payload FROM ("
	)
	for _, test := range [][2]string{
		{check + "SELECT FROM targets HAVING sum(balance) > 999", "all rows of a temporary table"},
		{check + "SELECT WHERE sum_targets() > 999", "all rows of a temporary table"},
		{batchAccounts + "INSERT INTO owners SELECT owner_id, id FROM accounts ON CONFLICT DO NOTHING", "ON CONFLICT"},
		{effect + "SELECT sum(balance) FROM pgland_new.accounts GROUP BY owner_id) query", "aggregates"},
		{effect + "SELECT DISTINCT amount FROM pgland_new.ledger) query", "DISTINCT"},
		{effect + "SELECT (SELECT sum(balance) FROM accounts b WHERE b.owner_id = a.owner_id) FROM pgland_new.accounts a) query", "reads other rows"},
		{effect + "SELECT (SELECT count(*) FROM ledger) FROM pgland_new.accounts) query", "other parts may write"},
		{effect + "SELECT (SELECT count(*) FROM pgland_new.ledger) FROM accounts) query", "only the rows of one part"},
		{effect + "SELECT FROM pgland_new.accounts a JOIN pgland_old.accounts b USING (owner_id)) query", "joins two queries"},
		{effect + "SELECT count_entries(owner_id) FROM pgland_new.accounts) query", "other parts may write"},
		{batchAccounts + "CREATE TEMP TABLE run AS SELECT gen_random_uuid() AS token; INSERT INTO entries (token) SELECT token FROM accounts, run", "volatile"},
		{batchAccounts + "CREATE TEMP TABLE run (n int, token uuid DEFAULT gen_random_uuid()); DELETE FROM accounts", "volatile"},
		{batchAccounts + "UPDATE accounts SET balance = (SELECT nextval('entries_id_seq'))", "volatile"},
		{batchAccounts + "UPDATE accounts SET balance = n FROM random() n", "volatile"},
		{batchAccounts + "INSERT INTO ledger SELECT id, count_entries(owner_id) FROM accounts", "other parts may write"},
		{batchAccounts + "SELECT add_entry(id) FROM accounts WHERE NOT EXISTS (SELECT FROM ledger WHERE account_id = owner_id)", "other parts may write"},
		{batchAccounts + "UPDATE accounts SET balance = length(query_to_xml('TABLE accounts', true, true, '')::text)", "unknown"},
		{batchAccounts + "UPDATE accounts SET balance = set_config('app.total', id::text, true)::int", "setting"},
		{batchAccounts + "INSERT INTO ledger SELECT DISTINCT ON (id) owner_id AS id, 1 FROM accounts", "DISTINCT"},
		{batchAccounts + "UPDATE estimates e SET total = total + 1 FROM accounts a WHERE e.account_id = a.id", "other parts may write"},
		{"-- pgland:batch marking\nUPDATE marking SET value = value + 1", "public.owners that other parts may write"},
		{"-- pgland:batch marking\nDELETE FROM marking", "statement trigger"},
		{"-- pgland:batch nodes\nDELETE FROM nodes", "public.nodes that other parts may write"},
	} {
		_, err := bindSource(t, connection, test[0])
		assert.ErrorContains(t, err, test[1], test[0])
	}
}

// A restriction would hide the pairs of rows from different parts, or the writes of a later part.
func TestChecksThatCompareRowsAreNotRestricted(t *testing.T) {
	t.Parallel()
	connection := connectRunner(t, installtest.NewDatabase(t, schemaSQL)).GetConnection()
	for _, check := range []string{
		`SELECT FROM accounts a WHERE EXISTS (SELECT FROM accounts b WHERE b.balance = a.balance AND b.id > a.id)`,
		`SELECT FROM accounts a WHERE EXISTS (SELECT FROM pgland_new.accounts b WHERE b.balance = a.balance AND b.id <> a.id)`,
		`SELECT FROM (SELECT * FROM accounts) a JOIN pgland_new.accounts b ON b.balance = a.balance AND b.id <> a.id`,
		`SELECT FROM accounts a WHERE NOT EXISTS (SELECT FROM owners o WHERE o.id = a.owner_id)`,
		`SELECT FROM accounts WHERE get_total(owner_id) IS NULL`,
		`SELECT FROM accounts a, average WHERE a.balance > average.balance * 9`,
	} {
		const change = "UPDATE accounts SET balance = id; DELETE FROM owners o USING accounts a WHERE o.id = a.owner_id AND a.id = 90;\n"
		division, err := bindSource(t, connection, batchAccounts+change+"-- pgland:check distinct\n"+check)
		require.NoError(t, err)
		keyRange, err := division.FindNextRange(t.Context(), connection, nil, 2)
		require.NoError(t, err)
		part, err := division.FormatPart(keyRange)
		require.NoError(t, err)
		assert.Contains(t, part, check+";")
	}
}
