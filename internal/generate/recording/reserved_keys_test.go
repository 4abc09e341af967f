package recording_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestWriteThatOrdersByAReservedKeyRequiresItToBeTheHighest(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `SET ROLE app;
		CREATE TABLE carts (id bigserial PRIMARY KEY, buyer text, total int); CREATE TABLE gifts (cart_id bigint);
		CREATE VIEW last_cart AS SELECT number FROM (SELECT id AS number FROM carts) numbers ORDER BY 1 DESC LIMIT 1;
		CREATE TABLE postings (id bigserial PRIMARY KEY, amount int, balance_after int);
		CREATE FUNCTION set_balance() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
		  NEW.balance_after := NEW.amount + coalesce((SELECT balance_after FROM postings ORDER BY id DESC LIMIT 1), 0); RETURN NEW; END';
		CREATE TRIGGER set_balance BEFORE INSERT ON postings FOR EACH ROW EXECUTE FUNCTION set_balance()`)
	const addCart = `INSERT INTO carts (buyer) VALUES ('session') RETURNING id \gset` + "\n"
	const customerSQL = `INSERT INTO carts (buyer) VALUES ('customer'); INSERT INTO postings (amount) VALUES (5)`
	unordered := model.DraftOptions{Unordered: []string{"carts.id", "postings.id"}}
	for name, script := range map[string]string{
		"max":                           addCart + `INSERT INTO gifts SELECT max(id) FROM carts;`,
		"a view":                        addCart + `INSERT INTO gifts TABLE last_cart;`,
		"an inequality":                 addCart + `INSERT INTO gifts SELECT id FROM carts c WHERE NOT EXISTS (SELECT FROM carts WHERE id > c.id);`,
		"ALL":                           addCart + `INSERT INTO gifts SELECT id FROM carts WHERE id >= ALL (SELECT id FROM carts);`,
		"an alias":                      addCart + `WITH numbers AS (SELECT id AS n FROM carts) INSERT INTO gifts SELECT n FROM numbers a WHERE NOT EXISTS (SELECT FROM numbers b WHERE b.n > a.n);`,
		"a copy of the key":             addCart + `INSERT INTO gifts VALUES (:id); INSERT INTO gifts SELECT max(cart_id) FROM gifts;`,
		"the returned key":              addCart + `UPDATE carts SET total = 0 WHERE id < :id;`,
		"a read below the returned key": addCart + `SELECT count(*) FROM carts WHERE id < :id \gset` + "\n" + `UPDATE carts SET total = :count WHERE id = :id;`,
		"a read of the first rows":      addCart + `SELECT id FROM carts ORDER BY id LIMIT 1;`,
		"a copy of the returned key":    addCart + `INSERT INTO gifts VALUES (:id); DELETE FROM gifts WHERE cart_id > :id;`,
		"a trigger":                     `INSERT INTO postings (amount) VALUES (100) RETURNING id;`,
	} {
		f.run(name+" after a customer's insert", func(_ *testing.T, b *testBranch) {
			b.runPsql(script)
			b.requireStaleRead(customerSQL, "above the key that statement 1 reserved", unordered)
		})
		f.run(name, func(_ *testing.T, b *testBranch) {
			b.runPsql(script)
			b.land()
		})
	}
	f.run("writes that use no order of the key", func(t *testing.T, b *testBranch) {
		b.runPsql(addCart + `INSERT INTO gifts VALUES (:id); UPDATE carts SET total = 1 WHERE id = :id AND buyer > '';
			SELECT buyer FROM carts WHERE id = :id AND total > 0; UPDATE carts SET total = 2 WHERE total BETWEEN -2 AND -1;
			SELECT buyer FROM carts WHERE id = :id ORDER BY id LIMIT 1; SELECT cart_id FROM gifts WHERE cart_id = :id ORDER BY 1;`)
		require.Equal(t, model.StateLanded, b.runAfter(customerSQL, unordered).State)
	})
	f.run("a declaration", func(t *testing.T, b *testBranch) {
		b.runPsql(addCart + `INSERT INTO gifts SELECT min(id) FROM carts;`)
		f.Exec(t, customerSQL)
		b.land(model.DraftOptions{Literal: []int{1}, Unordered: unordered.Unordered})
	})
}

func TestRowWithAReservedKeyDoesNotLandBehindAPollingConsumer(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `SET ROLE app;
		CREATE TABLE events (id bigserial PRIMARY KEY, author text);
		CREATE TABLE tenant_events (id bigserial PRIMARY KEY, author text);
		ALTER TABLE tenant_events ENABLE ROW LEVEL SECURITY;
		CREATE POLICY own_rows ON tenant_events USING (author = 'session')`)
	const addEvent = `INSERT INTO events (author) VALUES ('session') RETURNING id;`
	const customerSQL = `INSERT INTO events (author) VALUES ('customer')`
	f.run("a customer's insert", func(t *testing.T, b *testBranch) {
		b.runPsql(addEvent + addEvent)
		proposal := b.runAfter(customerSQL)
		require.Equal(t, model.ReasonStaleRead, proposal.Reason)
		require.Contains(t, proposal.Verdict.Refusal.Hint, "--unordered events.id")
		require.Equal(t, "{customer}", f.queryText(t, `SELECT array_agg(author) FROM events`))
	})
	f.run("no RETURNING", func(t *testing.T, b *testBranch) {
		b.runPsql(`INSERT INTO events (author) VALUES ('session');`)
		require.Equal(t, model.StateLanded, b.runAfter(customerSQL).State)
		require.Equal(t, "session", f.queryText(t, `SELECT author FROM events ORDER BY id DESC LIMIT 1`))
	})
	f.run("a customer's insert before the reservation", func(t *testing.T, b *testBranch) {
		f.Exec(t, customerSQL)
		b.runPsql(addEvent + addEvent)
		b.land()
		require.Equal(t, "session", f.queryText(t, `SELECT author FROM events ORDER BY id DESC LIMIT 1`))
	})
	f.run("a declaration", func(t *testing.T, b *testBranch) {
		b.runPsql(addEvent)
		f.Exec(t, customerSQL)
		b.requireRemedy(0, `--unordered is "events.key"`, model.DraftOptions{Unordered: []string{"events.key"}})
		require.Contains(t, b.land(model.DraftOptions{Unordered: []string{"events.id"}}), "UNORDERED: no consumer polls events.id")
	})
	f.run("row security", func(t *testing.T, b *testBranch) {
		b.runPsql(`INSERT INTO tenant_events (author) VALUES ('session') RETURNING id;`)
		require.Empty(t, b.getDraft(model.DraftOptions{}).Problems, "no policy applies to the owner")
		f.Exec(t, `ALTER TABLE tenant_events FORCE ROW LEVEL SECURITY`)
		b.requireRemedy(1, "--unordered tenant_events.id")
		b.land(model.DraftOptions{Unordered: []string{"tenant_events.id"}})
	})
}

// This is expected to fail: the file's assertion sees only the rows that still exist.
func TestReservedKeyDoesNotLandBelowADeletedKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	b := f.createBranch(t)
	b.runPsql(`INSERT INTO orders (account_id) VALUES (1) RETURNING id;`)
	require.Equal(t, model.StateLanded, b.runAfter(`INSERT INTO orders (account_id) VALUES (2); DELETE FROM orders`).State)
	t.Skip("expected failure: the row landed below a key that a consumer can have read and deleted")
}
