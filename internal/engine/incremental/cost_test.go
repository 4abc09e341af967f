package incremental

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

// bankSchema has 20,000 accounts, of which the first has a third of the 60,000 ledger rows.
const bankSchema = `
	CREATE TABLE accounts (id int PRIMARY KEY, email varchar NOT NULL, balance bigint, created_at timestamp, phone varchar);
	CREATE TABLE ledger (id serial PRIMARY KEY, account_id int, amount bigint);
	INSERT INTO accounts SELECT n, 'user' || least(n, 19995), CASE n WHEN 1 THEN 20002 ELSE 2 END, now() - n * interval '1 hour', least(n, 19998)
	FROM generate_series(1, 20000) n;
	INSERT INTO ledger (account_id, amount) SELECT CASE WHEN n > 40000 THEN 1 ELSE 1 + n % 20000 END, 1 FROM generate_series(1, 60000) n;
	CREATE INDEX ON ledger (account_id); CREATE INDEX ON accounts (lower(email)); CREATE INDEX ON accounts (created_at);
	CREATE VIEW sums AS SELECT account_id, sum(amount) AS total FROM ledger GROUP BY account_id;
	ANALYZE accounts, ledger`

const readCountQuery = `SELECT sum(pg_stat_get_xact_tuples_returned(oid))::bigint FROM pg_class WHERE relnamespace = 'public'::regnamespace`

// A view that evaluated its statement again would pass the property tests, but not this one.
func TestAdvanceAndRestrictReadOnlyAffectedRows(t *testing.T) {
	t.Parallel()
	connection := connectWithChangeLog(t, bankSchema)
	pgtest.Execute(t, connection, "SET max_parallel_workers_per_gather = 0")
	for index, sql := range []string{
		`SELECT id FROM accounts WHERE balance < 0`,
		`DELETE FROM accounts WHERE created_at < now() - interval '19950 hours'`,
		`DELETE FROM accounts WHERE created_at + interval '19950 hours' < now()`,
		`SELECT 1 WHERE (SELECT sum(balance) FROM accounts) <> (SELECT sum(amount) FROM ledger)`,
		`SELECT a.id FROM accounts a JOIN sums s ON s.account_id = a.id WHERE a.balance <> s.total`,
		`SELECT a.id FROM accounts a LEFT JOIN sums s ON s.account_id = a.id WHERE a.balance <> coalesce(s.total, 0)`,
		`SELECT a.id FROM accounts a FULL JOIN sums s ON s.account_id = a.id WHERE a.balance IS DISTINCT FROM s.total`,
		`SELECT a.id FROM accounts a WHERE balance <> (SELECT coalesce(sum(amount), 0) FROM ledger WHERE account_id = a.id)`,
		`SELECT a.id FROM accounts a JOIN ledger l ON l.account_id = a.id GROUP BY a.id HAVING sum(l.amount) <> a.balance`,
		`SELECT a.id FROM accounts a LEFT JOIN ledger l ON l.account_id = a.id GROUP BY a.id, a.balance HAVING coalesce(sum(l.amount), 0) <> a.balance`,
		`SELECT id, balance FROM accounts EXCEPT SELECT account_id, total FROM sums`,
		`SELECT 'account', id FROM accounts WHERE balance < 0 UNION ALL SELECT 'entry', id FROM ledger WHERE amount < 0`,
		`SELECT id FROM accounts a WHERE NOT EXISTS (SELECT FROM ledger WHERE account_id = a.id)`,
		`SELECT id FROM ledger WHERE account_id NOT IN (SELECT id FROM accounts)`,
		`SELECT l.id FROM ledger l LEFT JOIN accounts a ON a.id = l.account_id WHERE a.id IS NULL`,
		`SELECT id FROM ledger l WHERE NOT EXISTS (SELECT FROM accounts a WHERE a.id = l.account_id AND balance >= 0)`,
		`SELECT min(amount), max(amount) FILTER (WHERE account_id > 1), bool_and(amount > 0), count(*) FROM ledger`,
		`SELECT id FROM accounts WHERE balance = (SELECT min(balance) FROM accounts WHERE id > 10) AND id < 20`,
		`SELECT id FROM ledger ORDER BY amount, id LIMIT 5`,
		`SELECT id FROM accounts ORDER BY balance DESC, id LIMIT 10`,
		`SELECT id, created_at < date_trunc('century', now()) FROM accounts WHERE balance < 0`,
		`SELECT phone FROM accounts GROUP BY phone HAVING count(*) > 1`,
		`SELECT a.id FROM accounts a JOIN accounts b ON a.phone = b.phone AND a.id > b.id`,
		`SELECT created_at::date, max(phone) FROM accounts GROUP BY 1`,
		`UPDATE accounts a SET balance = s.total FROM sums s WHERE s.account_id = a.id AND a.balance <> s.total`,
		`DELETE FROM accounts WHERE id NOT IN (SELECT min(id) FROM accounts GROUP BY lower(email))`,
		`DELETE FROM accounts WHERE id IN (SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY lower(email) ORDER BY id) n FROM accounts) x WHERE n > 1)`,
		`DELETE FROM accounts a USING accounts b WHERE lower(a.email) = lower(b.email) AND a.id > b.id`,
	} {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			h := startHarness(t, connection, sql, defaultThresholds.MinTotalledRows)
			for range 2 {
				pgtest.Execute(t, connection, `UPDATE accounts SET phone = phone || '0' WHERE id = 20`)
				h.now = h.view.state.Now
				h.advance()
			}
			h.now = h.now.Add(45 * time.Minute)
			pgtest.Execute(t, connection, `
				INSERT INTO ledger (account_id, amount) VALUES (1, -5), (7, -5), (30000, 1);
				DELETE FROM ledger WHERE id IN (500, 20500);
				UPDATE accounts SET balance = balance - 4 WHERE id IN (1, 7);
				UPDATE accounts SET email = 'USER9', phone = '9' WHERE id = 10`)
			readCount := pgtest.QueryValue[int64](t, connection, readCountQuery)
			h.advance()
			require.NotEmpty(t, h.view.ListKeys(), sql)
			// The statement itself can use only the table's own indexes.
			if !strings.Contains(sql, "phone") {
				h.queryRows(h.view.Restrict(h.view.ListKeys()))
			}
			require.Less(t, pgtest.QueryValue[int64](t, connection, readCountQuery)-readCount, int64(1000), sql)
		})
	}
}

func TestSubqueryWithoutIndexIsScannedOnceForAllChangedKeys(t *testing.T) {
	t.Parallel()
	const ledgerRowCount = 60_000
	connection := connectWithChangeLog(t, bankSchema+"; DROP INDEX ledger_account_id_idx; DELETE FROM accounts WHERE id > 20; ANALYZE accounts")
	pgtest.Execute(t, connection, "SET max_parallel_workers_per_gather = 0")
	for index, sql := range []string{
		`SELECT id FROM accounts a WHERE balance <> (SELECT sum(amount) FROM ledger WHERE account_id = a.id)`,
		`UPDATE accounts a SET balance = (SELECT max(amount) FROM ledger WHERE account_id = a.id)`,
	} {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			h := startHarness(t, connection, sql, defaultThresholds.MinTotalledRows)
			pgtest.Execute(t, connection, `INSERT INTO ledger (account_id, amount) SELECT generate_series(1, 15), 5`)
			for _, run := range []func(){h.advance, func() { h.queryRows(h.view.Restrict(h.view.ListKeys())) }} {
				readCount := pgtest.QueryValue[int64](t, connection, readCountQuery)
				run()
				require.Less(t, pgtest.QueryValue[int64](t, connection, readCountQuery)-readCount, int64(2*ledgerRowCount), sql)
			}
		})
	}
}
