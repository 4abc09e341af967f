package decompose_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/install/installtest"
	"github.com/pgland/pgland/internal/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const schemaSQL = `
	CREATE TABLE customers (id int PRIMARY KEY, risk int, visits int);
	CREATE TABLE accounts (id int PRIMARY KEY, customer_id int, balance bigint, status text, seen timestamptz);
	CREATE TABLE limits (card text, period text, amount int, PRIMARY KEY (card, period));
	CREATE TABLE ledger (account_id int, amount bigint);
	CREATE VIEW open_accounts AS SELECT * FROM accounts;
	CREATE FUNCTION double(value bigint) RETURNS bigint LANGUAGE sql RETURN value * 2;
	CREATE FUNCTION triple(value bigint) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN double(value) + value; END';
	CREATE FUNCTION total() RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT sum(balance) FROM accounts';
	CREATE FUNCTION share(accounts) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN total(); END';
	CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO ledger VALUES (NEW.id, 0); RETURN NULL; END';
	CREATE FUNCTION count_visit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE customers SET visits = visits + 1; RETURN NULL; END';
	CREATE TRIGGER audit AFTER UPDATE OF status ON accounts FOR EACH ROW EXECUTE FUNCTION audit();
	CREATE TRIGGER count_visit AFTER UPDATE OF customer_id ON accounts FOR EACH ROW EXECUTE FUNCTION count_visit();
	INSERT INTO customers SELECT i, i % 4, 0 FROM generate_series(1, 10) i;
	INSERT INTO accounts SELECT i, nullif(i % 13, 0), i * 10, 'open' FROM generate_series(1, 40) i;
	INSERT INTO limits SELECT i, p, i FROM generate_series(1, 9) i, unnest('{day,it''s}'::text[]) p`

func loadSchema(t *testing.T) (*decompose.Schema, *pgx.Conn) {
	t.Helper()
	connection := pgtest.Connect(t, installtest.NewDatabase(t, schemaSQL).AppURL)
	tables, err := catalog.Load(t.Context(), connection)
	require.NoError(t, err)
	schema, err := decompose.LoadSchema(t.Context(), connection, tables)
	require.NoError(t, err)
	return schema, connection
}

func isAccounts(table *catalog.Table) bool { return table.Name == "accounts" }

// executeAndDump returns all rows after statements, and rolls back.
func executeAndDump(t *testing.T, connection *pgx.Conn, statements ...string) (dump string) {
	t.Helper()
	transaction, err := connection.Begin(t.Context())
	require.NoError(t, err)
	defer func() { require.NoError(t, transaction.Rollback(t.Context())) }()
	for _, statement := range statements {
		_, err := transaction.Exec(t.Context(), statement)
		require.NoError(t, err, statement)
	}
	require.NoError(t, transaction.QueryRow(t.Context(), `SELECT string_agg(r, ' ' ORDER BY r) FROM (
		SELECT a::text FROM accounts a UNION ALL SELECT l::text FROM limits l UNION ALL SELECT l::text FROM ledger l
		UNION ALL SELECT c::text FROM customers c) dump (r)`).Scan(&dump))
	return dump
}

func TestSplitExecutionEqualsWholeExecution(t *testing.T) {
	t.Parallel()
	schema, connection := loadSchema(t)
	unchanged := executeAndDump(t, connection)
	for _, sql := range []string{
		`UPDATE accounts SET balance = triple(balance) - (1 - 2) * -id WHERE id < 5 OR id > 17`,
		`UPDATE accounts SET status = 'closed'`,
		`UPDATE accounts a SET balance = balance + c.risk FROM customers c WHERE c.id = a.customer_id`,
		`UPDATE accounts a SET balance = (SELECT sum(risk) FROM customers c WHERE c.id <= a.id)`,
		`UPDATE accounts a SET balance = b.balance + 1 FROM accounts b WHERE b.id = a.id`,
		`WITH risky AS (SELECT id FROM customers WHERE risk > 1) DELETE FROM accounts WHERE customer_id IN (SELECT id FROM risky)`,
		`MERGE INTO accounts a USING customers c ON c.id = a.customer_id WHEN MATCHED AND risk = 0 THEN DELETE
		 WHEN MATCHED THEN UPDATE SET balance = balance + risk WHEN NOT MATCHED BY SOURCE THEN UPDATE SET balance = -balance`,
		`INSERT INTO ledger SELECT a.id, risk FROM accounts a LEFT JOIN customers c ON c.id = a.customer_id ORDER BY 2`,
		`WITH credited AS (UPDATE accounts SET balance = balance + 5 WHERE id > 2 RETURNING id) INSERT INTO ledger SELECT id, 5 FROM credited`,
		`UPDATE limits SET amount = amount * 2`,
	} {
		unit, err := schema.Analyze(sql, isAccounts)
		require.NoError(t, err, sql)
		key := func(number int) []string { return []string{strconv.Itoa(number), "it's"}[:len(unit.Table.Key)] }
		whole := executeAndDump(t, connection, sql)
		require.NotEqual(t, unchanged, whole, sql)
		for _, keys := range []decompose.KeySet{{}, {Keys: [][]string{key(3), key(4)}}, {After: key(2), Through: key(7)}, {After: key(5)}} {
			inside, err := unit.Restrict(keys)
			require.NoError(t, err)
			keys.IsComplement = true
			outside, err := unit.Restrict(keys)
			require.NoError(t, err)
			assert.Equal(t, whole, executeAndDump(t, connection, outside, inside), inside)
			if keys.Keys != nil {
				assert.NotContains(t, []string{whole, unchanged}, executeAndDump(t, connection, inside), inside)
			}
		}
	}
}

func TestObstaclesNameTheConstruct(t *testing.T) {
	t.Parallel()
	schema, _ := loadSchema(t)
	for sql, expected := range map[string]string{
		`UPDATE accounts a SET balance = (SELECT avg(balance) FROM accounts b)`:                          "other rows of public.accounts",
		`UPDATE accounts a SET balance = b.balance FROM accounts b WHERE b.id = a.id OR b.id = 1`:        "other rows",
		`UPDATE accounts a SET balance = b.balance FROM accounts b WHERE b.id = a.customer_id`:           "other rows",
		`UPDATE accounts a SET balance = 1 WHERE EXISTS (SELECT FROM accounts a WHERE a.id = a.id)`:      "two things",
		`UPDATE accounts a SET balance = 1 WHERE EXISTS (SELECT FROM accounts b WHERE b.id = id)`:        "other rows",
		`DELETE FROM accounts a WHERE id IN (SELECT id FROM accounts b ORDER BY balance LIMIT 5)`:        "other rows",
		`UPDATE accounts SET id = id + 100`:                                                              "changes the key",
		`UPDATE accounts SET balance = total()`:                                                          "function total reads table accounts",
		`UPDATE accounts a SET balance = a.share`:                                                        "function total reads table",
		`UPDATE accounts SET balance = (SELECT random() * 9)`:                                            "a subquery generates",
		`UPDATE accounts SET seen = 'now'`:                                                               "literal 'now'",
		`UPDATE accounts SET balance = txid_current()`:                                                   "function txid_current",
		`DELETE FROM accounts WHERE ctid < '(1,1)'`:                                                      "system column ctid",
		`UPDATE open_accounts SET balance = 0`:                                                           "is a view",
		`UPDATE ledger SET amount = 0`:                                                                   "has no key",
		`UPDATE customers c SET risk = a.balance FROM accounts a WHERE a.id = c.id`:                      "which the proposal also changes",
		`INSERT INTO ledger SELECT id, rank() OVER (ORDER BY balance) FROM accounts`:                     "aggregates or ranks",
		`INSERT INTO ledger SELECT DISTINCT customer_id, 1 FROM accounts`:                                "DISTINCT",
		`INSERT INTO ledger VALUES (1, 1)`:                                                               "from no table",
		`SELECT (SELECT sum(a.balance)) FROM accounts a`:                                                 "aggregates",
		`SELECT c.id FROM customers c LEFT JOIN pgland_new.accounts a ON a.id = c.id`:                    "also changes",
		`SELECT a.id FROM pgland_new.accounts a LEFT JOIN accounts b ON a.id = a.id`:                     "other rows",
		`MERGE INTO accounts a USING customers c ON a.id = c.id WHEN NOT MATCHED THEN INSERT VALUES (1)`: "MERGE inserts",
		`DO 'BEGIN END'`: "DO block",
	} {
		_, err := schema.Analyze(sql, isAccounts)
		var obstacle *decompose.Obstacle
		if assert.ErrorAs(t, err, &obstacle, sql) {
			assert.Contains(t, obstacle.Construct, expected, sql)
			assert.NotEmpty(t, obstacle.Rewrite)
		}
	}
}

func TestLookupsAreLinkedOnlyByFilters(t *testing.T) {
	t.Parallel()
	schema, _ := loadSchema(t)
	for sql, expected := range map[string]string{
		`UPDATE accounts a SET balance = risk FROM customers c WHERE a.customer_id = c.id`:                    "[id risk] [{id customer_id}]",
		`DELETE FROM accounts WHERE customer_id IN (SELECT id FROM customers WHERE risk > 1)`:                 "[id risk] [{id customer_id}]",
		`DELETE FROM accounts WHERE customer_id NOT IN (SELECT id FROM customers)`:                            "[id] []",
		`DELETE FROM accounts a WHERE NOT EXISTS (SELECT * FROM customers c WHERE c.id = a.id)`:               "[id risk visits] [{id id}]",
		`DELETE FROM accounts a USING customers c WHERE c.id = a.id OR c.risk = 0`:                            "[id risk] []",
		`SELECT 1 FROM pgland_new.accounts n JOIN pgland_old.accounts o USING (id) JOIN customers USING (id)`: "[id] [{id id}]",
		`SELECT to_jsonb(c) FROM accounts a LEFT JOIN customers c ON c.id = a.customer_id`:                    "[id risk visits] [{id customer_id}]",
	} {
		unit, err := schema.Analyze(sql, isAccounts)
		require.NoError(t, err, sql)
		require.Len(t, unit.Lookups, 1)
		assert.Equal(t, expected, fmt.Sprint(unit.Lookups[0].Columns, unit.Lookups[0].Links), sql)
	}
}

func TestRetargetFixesTheTimeAndAddsTheSource(t *testing.T) {
	t.Parallel()
	schema, connection := loadSchema(t)
	unit, err := schema.Analyze(`SELECT now() AT TIME ZONE 'UTC' = current_timestamp(0) AT TIME ZONE 'UTC', extract(year FROM current_date) FROM pgland_new.accounts`, isAccounts)
	require.NoError(t, err)
	require.True(t, unit.UsesTime)
	sql, err := unit.Retarget(decompose.Binding{
		GetRelation: func(*catalog.Table, decompose.Image) string { return "part" }, Now: time.Date(2001, 6, 1, 0, 0, 0, 0, time.UTC), AddsSource: true,
	})
	require.NoError(t, err)
	_, err = connection.Exec(t.Context(), `CREATE TEMP TABLE part AS SELECT * FROM accounts WHERE id = 7`)
	require.NoError(t, err)
	var row string
	require.NoError(t, connection.QueryRow(t.Context(), `SELECT r::text FROM (`+sql+`) r`).Scan(&row))
	assert.Equal(t, `(t,2001,"(7)")`, row)
}

func TestTriggersAreAnalyzedOnlyIfTheyCanFire(t *testing.T) {
	t.Parallel()
	schema, _ := loadSchema(t)
	analyze := func(column string) ([]decompose.Trigger, error) {
		return schema.AnalyzeTriggers(schema.Catalog.FindTable("", "accounts"), decompose.Writes{Updates: true, AssignedColumns: []string{column}})
	}
	triggers, err := analyze("balance")
	require.NoError(t, err)
	assert.Empty(t, triggers)

	triggers, err = analyze("status")
	require.NoError(t, err)
	require.Len(t, triggers, 1)
	assert.Equal(t, "ledger", triggers[0].InsertTargets[0].Name)

	_, err = analyze("customer_id")
	assert.ErrorContains(t, err, "trigger count_visit")
}

func TestAggregationEqualsItsCombinedTerms(t *testing.T) {
	t.Parallel()
	schema, connection := loadSchema(t)
	for _, sql := range []string{
		`SELECT (SELECT sum(balance) FROM accounts WHERE id > 3) - (SELECT count(customer_id) FROM accounts)`,
		`SELECT sum(balance) FILTER (WHERE id < 9) + count(*) FROM accounts HAVING count(*) > 1`,
	} {
		aggregation, err := schema.AnalyzeAggregation(sql, isAccounts)
		require.NoError(t, err, sql)
		combined, err := aggregation.Combine(time.Now(), func(index int) string {
			term := aggregation.Terms[index]
			low, _ := term.Restrict(decompose.KeySet{Through: []string{"6"}})
			high, _ := term.Restrict(decompose.KeySet{After: []string{"6"}})
			return fmt.Sprintf("(SELECT %s(%s) FROM (%s UNION ALL %s) parts)", term.Function, decompose.TermColumn, low, high)
		})
		require.NoError(t, err)
		var expected, actual int64
		require.NoError(t, connection.QueryRow(t.Context(), `SELECT (`+sql+`)::bigint, (`+combined+`)::bigint`).Scan(&expected, &actual))
		assert.Equal(t, expected, actual, combined)
	}
	for _, sql := range []string{
		`SELECT max(balance) FROM accounts`, `SELECT count(DISTINCT status) FROM accounts`, `SELECT sum(balance) FROM accounts GROUP BY status`,
		`SELECT (SELECT count(*) FROM accounts a WHERE a.customer_id = c.id) FROM customers c`,
	} {
		_, err := schema.AnalyzeAggregation(sql, isAccounts)
		assert.ErrorContains(t, err, "cannot be maintained", sql)
	}
}
