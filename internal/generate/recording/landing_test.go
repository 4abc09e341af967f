package recording_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	gormpostgres "gorm.io/driver/postgres"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

type account struct {
	ID      int32
	Balance int64
}

type order struct {
	ID        int64
	AccountID int32
	Token     string `gorm:"default:gen_random_uuid()"`
	Label     string
	CreatedAt time.Time `gorm:"default:now();autoCreateTime:false"`
	Items     []item
}

type item struct {
	ID      int64
	OrderID int64
	Name    string
}

func openORM(t *testing.T, b *testBranch) *gorm.DB {
	t.Helper()
	orm, err := gorm.Open(gormpostgres.Open(b.URL), &gorm.Config{Logger: logger.Discard})
	require.NoError(t, err)
	pool, err := orm.DB()
	require.NoError(t, err)
	t.Cleanup(func() { _ = pool.Close() }) // The branch may be gone.
	return orm
}

func TestRecordsLand(t *testing.T) {
	t.Parallel()
	f := newFixture(t)

	f.run("psql", func(t *testing.T, b *testBranch) {
		output := b.runPsql(`
			\d accounts
			EXPLAIN ANALYZE SELECT * FROM accounts;
			SELECT balance + 5 AS total FROM accounts WHERE id = 1 \gset
			UPDATE accounts SET balance = :total WHERE id = 1; -- pgland:drift none
			BEGIN;
			UPDATE accounts SET note = 'rolled back' WHERE id = 2;
			SELECT id, note IS NULL FROM accounts WHERE id = 2 FOR UPDATE;
			ROLLBACK;
			BEGIN;
			UPDATE accounts SET balance = balance + 1 /* pgland:check hidden */ WHERE id = 3;
			SAVEPOINT a;
			UPDATE accounts SET note = 'rolled back' WHERE id = 3;
			SAVEPOINT b;
			SELECT balance, note FROM accounts WHERE id = 3 FOR SHARE;
			SELECT 1 / 0;
			ROLLBACK TO a;
			SELECT credit(3);
			SAVEPOINT c; SELECT id FROM accounts WHERE id = 3; ROLLBACK TO c;
			COMMIT;
			UPDATE accounts SET note = 'rolled back' WHERE id = 4 \; SELECT 1 / 0;
			BEGIN; SELECT credit(4); SELECT missing; COMMIT;
			BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO items (order_id, name) VALUES (1, 'rolled back'); COMMIT;
			WITH moved AS (UPDATE accounts SET balance = balance - 1 WHERE id = 5 RETURNING id)
			UPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT id + 1 FROM moved) RETURNING balance;
			CREATE TEMPORARY TABLE chosen AS SELECT 7 AS id;
			DELETE FROM accounts WHERE id IN (TABLE chosen);
			SELECT current_user, session_user;`)
		assert.Contains(t, output, "balance|bigint")
		assert.Contains(t, output, "101|rolled back")
		assert.Contains(t, output, "app|app")
		assert.Equal(t, "100", f.queryText(t, `SELECT balance FROM accounts WHERE id = 1`))
		source := b.land(b.omitRolledBackReads(3, 1))
		assert.NotContains(t, source, "pg_catalog")
		assert.Equal(t, "(1,105,) (2,100,) (3,102,) (4,100,) (5,99,) (6,101,)",
			f.queryText(t, `SELECT string_agg(a::text, ' ' ORDER BY id) FROM accounts a WHERE id <= 7`))
	})

	f.run("an ORM's rows land with the keys that it saw", func(t *testing.T, b *testBranch) {
		orm := openORM(t, b)
		require.True(t, orm.Migrator().HasTable("orders"))
		_, err := orm.Migrator().ColumnTypes(&item{})
		require.NoError(t, err)
		orders := []order{{AccountID: 10, Label: "first", Items: []item{{Name: "a"}, {Name: "b"}}}, {AccountID: 10, Label: "second", Items: []item{{Name: "c"}}}}
		require.NoError(t, orm.Transaction(func(orm *gorm.DB) error {
			var payer account
			err := errors.Join(orm.First(&payer, 10).Error, orm.Create(&orders).Error)
			assert.Error(t, orm.Transaction(func(orm *gorm.DB) error {
				return errors.Join(orm.Create(&order{AccountID: 10, Label: "discarded"}).Error, errors.New("roll back"))
			}))
			payer.Balance -= 30
			return errors.Join(err, orm.Save(&payer).Error)
		}))
		var loaded order
		require.NoError(t, orm.Preload("Items").First(&loaded, orders[0].ID).Error)
		require.Len(t, loaded.Items, 2)
		require.NoError(t, orm.Model(&order{ID: loaded.ID}).Update("label", "renamed").Error)
		require.NoError(t, orm.Delete(&orders[0].Items[1]).Error)

		// Customers would take the keys that the branch has generated, had they not been reserved.
		f.Exec(t, `INSERT INTO orders (account_id, label) SELECT 11, 'customer' FROM generate_series(1, 3);
			INSERT INTO items (order_id, name) SELECT id, 'x' FROM orders`)
		// ColumnTypes reads an arbitrary row, and statement 5 is the discarded insert.
		b.land(model.DraftOptions{Omit: []int{1, 5}, Unasserted: []string{"orders.created_at"}, Unordered: []string{"orders.id", "items.id"}})
		assert.Equal(t, "customer:x customer:x customer:x renamed:a second:c",
			f.queryText(t, `SELECT string_agg(label || ':' || name, ' ' ORDER BY label, name) FROM items JOIN orders ON orders.id = order_id`))
		assert.Equal(t, "70", f.queryText(t, `SELECT balance FROM accounts WHERE id = 10`))
		assert.Equal(t, "1", f.queryText(t, `SELECT count(DISTINCT created_at) FROM orders WHERE account_id = 10`))
		assert.Equal(t, orders[1].Token, f.queryText(t, fmt.Sprint(`SELECT token FROM orders WHERE id = `, orders[1].ID)))
	})

	f.run("parameters and results keep their values in every format", func(t *testing.T, b *testBranch) {
		connection := b.connect()
		execute(t, connection, `SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE`)
		execute(t, connection, `SELECT set_config($1, $2, false)`, "app.tenant", "acme")
		modes := []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeDescribeExec, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol}
		for id, mode := range modes {
			body := "it's \\ \"é\" $1 (a,b)\n-- pgland:check x\n\u202e\t"
			if mode != pgx.QueryExecModeSimpleProtocol {
				body += "\r\n"
			}
			execute(t, connection, `INSERT INTO samples VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12)`, mode,
				id, body, []byte{0, 255, '\''}, "-1.50", 0.1+float64(id)/3, time.Date(2026, 3, 4, 5, 6, 7, 8000, time.UTC), []string{"", "a b", "NULL"},
				`{"a": [1, "\\"]}`, "cross", "ab", nil, 90*time.Minute)
			execute(t, connection, `SELECT *, ($1::text[])[1], '' FROM samples WHERE id <= $2 FETCH FIRST $3 ROWS ONLY`, mode, []string{"x"}, id, 5)
			rows, _ := connection.Query(t.Context(), `SELECT * FROM samples WHERE id >= $1`, mode, 0)
			_, err := pgx.CollectRows(rows, pgx.RowToMap)
			require.NoError(t, err)
		}
		execute(t, connection, `INSERT INTO samples (id, body, moment) VALUES (9, current_setting('app.tenant'), '2026-01-01 00:00')`)
		const contents = `SELECT string_agg(s::text, E'\n' ORDER BY id) FROM samples s`
		execute(t, connection, `RESET ALL`)
		var expected string
		require.NoError(t, connection.QueryRow(t.Context(), contents).Scan(&expected))
		b.land()
		assert.Equal(t, expected, f.queryText(t, contents))
	})

	f.run("a transaction's settings end with it, whatever set them", func(t *testing.T, b *testBranch) {
		const note = `concat(current_setting('app.first', true), current_setting('app.second.flag', true), current_setting('app.third', true),
			nullif(current_setting('timezone') = 'Asia/Tokyo', false))`
		b.runPsql(`
			SELECT set_by_call(); INSERT INTO marks VALUES (1, ` + note + `);
			SELECT set_by_command(); INSERT INTO marks VALUES (2, ` + note + `);
			SELECT set_config('app.third', 'on', true) FROM marks; INSERT INTO marks VALUES (3, ` + note + `);
			BEGIN; SELECT set_by_call(); INSERT INTO marks VALUES (4, ` + note + `); COMMIT;`)
		b.land()
		assert.Equal(t, `{"","","",on}`, f.queryText(t, `SELECT array_agg(note ORDER BY id) FROM marks WHERE id < 100`))
	})

	f.run("deferred triggers fire where the client committed", func(t *testing.T, b *testBranch) {
		b.runPsql(`
			INSERT INTO marks VALUES (101);
			BEGIN; INSERT INTO marks VALUES (102); INSERT INTO marks VALUES (103); COMMIT;
			INSERT INTO marks VALUES (104);`)
		b.land()
		assert.Equal(t, `{1,3,3,4}`, f.queryText(t, `SELECT array_agg(note ORDER BY id) FROM marks WHERE id > 100`))
	})

	f.run("a read of new rows needs a declaration for their keys", func(t *testing.T, b *testBranch) {
		b.runPsql(`INSERT INTO items (order_id, name) SELECT min(id), 'new' FROM orders; SELECT * FROM items ORDER BY id;`)
		f.Exec(t, `SELECT nextval('items_id_seq') FROM generate_series(1, 100)`)
		b.requireRemedy(2, "--unasserted items.id")
		b.land(model.DraftOptions{Unasserted: []string{"items.id"}})
		assert.Equal(t, "1", f.queryText(t, `SELECT count(*) FROM items WHERE name = 'new'`))
	})

	f.run("concurrent connections", func(t *testing.T, b *testBranch) {
		var workers errgroup.Group
		for range 4 {
			connection := b.connect()
			workers.Go(func() (err error) {
				for range 5 {
					err = errors.Join(err, pgx.BeginFunc(t.Context(), connection, func(transaction pgx.Tx) error {
						var balance int64
						err := transaction.QueryRow(t.Context(), `SELECT balance FROM accounts WHERE id = 20 FOR UPDATE`).Scan(&balance)
						_, updateError := transaction.Exec(t.Context(), `UPDATE accounts SET balance = $1 WHERE id = 20`, balance+1)
						return errors.Join(err, updateError)
					}))
				}
				return err
			})
		}
		require.NoError(t, workers.Wait())
		b.land()
		assert.Equal(t, "120", f.queryText(t, `SELECT balance FROM accounts WHERE id = 20`))
	})

	f.run("a relative update lands after a customer's", func(t *testing.T, b *testBranch) {
		b.runPsql(`SELECT id, note FROM accounts WHERE id >= 100; UPDATE accounts SET balance = balance + 5 WHERE id = 30;`)
		f.Exec(t, `UPDATE accounts SET balance = balance + 7 WHERE id IN (30, 150)`)
		assert.Contains(t, b.land(), "assert_digest")
		assert.Equal(t, "112", f.queryText(t, `SELECT balance FROM accounts WHERE id = 30`))
	})
}

func TestStaleReadsAreRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)

	f.run("an ORM's read-modify-write", func(t *testing.T, b *testBranch) {
		orm := openORM(t, b)
		var payer account
		require.NoError(t, orm.First(&payer, 1).Error)
		payer.Balance += 5
		require.NoError(t, orm.Save(&payer).Error)
		b.requireStaleRead(`UPDATE accounts SET balance = 107 WHERE id = 1`, "statement 1 changed since the client read it: it had the row (1,100,) and now has the row (1,107,)")
		assert.Equal(t, "107", f.queryText(t, `SELECT balance FROM accounts WHERE id = 1`))
	})

	f.run("a change between the branch point and the submission", func(t *testing.T, b *testBranch) {
		b.runPsql("SELECT balance FROM accounts WHERE id = 2 \\gset\nUPDATE accounts SET balance = :balance + 5 WHERE id = 2;")
		f.Exec(t, `UPDATE accounts SET balance = 107 WHERE id = 2`)
		proposal, err := f.api.Run(t.Context(), client.Submission{Source: b.propose(model.DraftOptions{})}, nil)
		require.NoError(t, err)
		assert.Equal(t, model.ReasonStaleRead, proposal.Reason)
	})

	const write = `UPDATE accounts SET note = 'computed' WHERE id = 50;`
	for _, test := range []struct{ name, script, customerSQL, expected string }{
		{
			"a read in a transaction that was rolled back", `BEGIN; SELECT balance FROM accounts WHERE id = 3; ROLLBACK;` + write,
			`UPDATE accounts SET balance = 1 WHERE id = 3`, "now has the row (1)",
		}, {
			"a phantom", `SELECT id FROM accounts WHERE balance < 0;` + write,
			`INSERT INTO accounts VALUES (1000, -1)`, "now has the row (1000)",
		}, {
			"another order", `SELECT id FROM accounts WHERE id IN (5, 6) ORDER BY balance, id;` + write,
			`UPDATE accounts SET balance = 101 WHERE id = 5`, "another order",
		}, {
			"a large result", `SELECT * FROM accounts WHERE id BETWEEN 100 AND 200;` + write,
			`UPDATE accounts SET note = '' WHERE id = 150`, "its 101 rows have other values",
		}, {
			"a returned value", `UPDATE accounts SET balance = balance + 1 WHERE id = 7 RETURNING balance;` + write,
			`UPDATE accounts SET balance = 1 WHERE id = 7`, "now has the row (2)",
		}, {
			"a row count", `UPDATE accounts SET note = 'won' WHERE id = 8 AND balance = 100;`,
			`UPDATE accounts SET balance = 1 WHERE id = 8`, "the row count was 1 and is now 0",
		},
	} {
		f.run(test.name, func(_ *testing.T, b *testBranch) {
			b.runPsql(test.script)
			b.requireStaleRead(test.customerSQL, test.expected)
		})
	}

	f.run("a change after the landing has passed the assertion", func(t *testing.T, b *testBranch) {
		b.runPsql(`SELECT balance FROM accounts WHERE id = 9;
			UPDATE accounts SET note = pg_sleep(CASE current_setting('application_name') WHEN 'pgland_landing' THEN 3 ELSE 0.1 END)::text WHERE id = 51;`)
		proposal, err := f.api.Submit(t.Context(), client.Submission{Source: b.propose(model.DraftOptions{}), Land: true})
		require.NoError(t, err)
		customer := f.Connect(t)
		require.Eventually(t, func() bool {
			return queryInteger(t, customer, `SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgland_landing' AND wait_event = 'PgSleep'`) > 0
		}, waitTimeout, pollInterval)
		execute(t, customer, `UPDATE accounts SET balance = 1 WHERE id = 9`)
		proposal, err = f.api.WaitForVerdict(t.Context(), proposal.ID, nil)
		require.NoError(t, err)
		assert.Equal(t, model.ReasonStaleRead, proposal.Reason, "%+v", proposal.Attempts)
	})

	f.run("a read in a transaction that is still open", func(t *testing.T, b *testBranch) {
		reader := b.connect()
		execute(t, reader, `BEGIN`)
		execute(t, b.connect(), `UPDATE accounts SET balance = $1 WHERE id = 52`, queryInteger(t, reader, `SELECT balance FROM accounts WHERE id = 10`))
		b.requireStaleRead(`UPDATE accounts SET balance = 1 WHERE id = 10`, "now has the row (1)")
	})
}

func TestUnreplayableStatementsAreNamed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const write, insert = "\nUPDATE accounts SET note = 'x' WHERE id = 50;", "INSERT INTO orders (account_id) VALUES (1) RETURNING id, token \\gset\n"
	for _, test := range []struct {
		name, script string
		statement    int
		cause        string
	}{
		{"no write", `SELECT * FROM accounts; BEGIN; DELETE FROM items; ROLLBACK;`, 0, "no committed write"},
		{"DDL", write + `ALTER TABLE accounts ADD extra text;`, 2, "schema changes are not allowed"},
		{"a guessed key in COPY", "INSERT INTO orders (account_id) VALUES (1); COPY items (order_id, name) FROM stdin;\n7001\tx\n\\.\n", 2, "uses the key 7001"},
		{"COPY of a write", `COPY (DELETE FROM items RETURNING id) TO stdout;`, 1, "if it can write"},
		{"a function's cursor", `BEGIN; DO $$ DECLARE c refcursor := 'c'; BEGIN OPEN c FOR TABLE accounts; END $$; FETCH c; FETCH c; COMMIT;` + write, 2, "cursor"},
		{"CURRENT OF with a new key", `BEGIN; DECLARE c CURSOR FOR TABLE accounts; FETCH c; UPDATE accounts SET id = 0 WHERE CURRENT OF c; COMMIT;`, 2, "primary key"},
		{"a sequence", `SELECT nextval('items_id_seq');` + write, 1, "value of a sequence"},
		{"a write through a view", `TABLE crediting;`, 1, "wrote through a view"},
		{"a write through a view that was rolled back", `BEGIN;` + write + `SAVEPOINT a; TABLE crediting; ROLLBACK TO a;` + write + `COMMIT;`, 2, "returned rows and was rolled back"},
		{"EXPLAIN ANALYZE of a write", `EXPLAIN ANALYZE DELETE FROM items;`, 1, "EXPLAIN ANALYZE"},
		{"a volatile read", `SELECT id FROM accounts ORDER BY random() LIMIT 1;` + write, 1, "volatile function random"},
		{"a result above the limit", `SELECT repeat('x', 200000) FROM accounts \g /dev/null` + write, 1, "too large"},
		{"a returned value that was rolled back", `BEGIN; UPDATE accounts SET balance = balance * 2 WHERE id = 1 RETURNING balance; ROLLBACK;` + write, 1, "was rolled back"},
		{"a guessed key", `INSERT INTO orders (account_id) VALUES (1); INSERT INTO items (order_id, name) VALUES (7001, 'x');`, 2, "uses the key 7001"},
		{"a key from a later read", `INSERT INTO orders (account_id) VALUES (1); SELECT id FROM orders;` + write, 2, "returned the generated value 7001"},
		{"keys from a query", `INSERT INTO orders (account_id) SELECT generate_series(1, 2) RETURNING id;` + write, 1, "returned the generated value"},
		{"a time from an update", `UPDATE accounts SET note = now() WHERE id = 1 RETURNING note;` + write, 1, "returned the generated value"},
		{"a time that a trigger replaces", `INSERT INTO receipts (body) VALUES ('') RETURNING touched_at;` + write, 1, "returned the generated value"},
		{"a default with side effects", `INSERT INTO receipts (body) VALUES ('') RETURNING code;` + write, 1, "returned the generated value R1"},
		{"currval of a returned key", insert + `INSERT INTO items (order_id, name) VALUES (currval('orders_id_seq'), 'x');`, 2, "use the returned key"},
	} {
		f.run(test.name, func(t *testing.T, b *testBranch) {
			b.runPsql(test.script)
			draft := b.getDraft(model.DraftOptions{})
			require.Len(t, draft.Problems, 1, draft.Source)
			assert.Empty(t, draft.Source)
			assert.Equal(t, test.statement, draft.Problems[0].Statement)
			assert.Contains(t, draft.Problems[0].Cause, test.cause)
			_, err := f.api.DropBranch(t.Context(), b.Name)
			require.NoError(t, err)
		})
	}

	f.run("the author's decisions", func(t *testing.T, b *testBranch) {
		output := b.runPsql(`INSERT INTO orders (account_id) VALUES (60); SELECT id, account_id FROM orders; SELECT random() FROM items;
			SELECT misspelt FROM accounts; UPDATE accounts SET balance = 7001 WHERE id = 60;`)
		assert.Contains(t, output, "WARNING:  pgland cannot replay this statement")
		require.Len(t, b.getDraft(model.DraftOptions{}).Problems, 2)
		b.land(model.DraftOptions{Omit: []int{3}, Literal: []int{2}})
		assert.Equal(t, "7001", f.queryText(t, `SELECT balance FROM accounts JOIN orders ON account_id = accounts.id`))
	})

	f.run("a write from an old snapshot", func(t *testing.T, b *testBranch) {
		first := b.connect()
		execute(t, first, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
		execute(t, b.connect(), `UPDATE accounts SET balance = 0 WHERE id = 1`)
		execute(t, first, `UPDATE accounts SET balance = (SELECT balance FROM accounts WHERE id = 1) WHERE id = 2; COMMIT`)
		assert.Contains(t, b.getDraft(model.DraftOptions{}).Problems[0].Cause, "does not see a write")
	})
}
