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
	for name, script := range map[string]string{
		"max":               addCart + `INSERT INTO gifts SELECT max(id) FROM carts;`,
		"a view":            addCart + `INSERT INTO gifts TABLE last_cart;`,
		"an inequality":     addCart + `INSERT INTO gifts SELECT id FROM carts c WHERE NOT EXISTS (SELECT FROM carts WHERE id > c.id);`,
		"ALL":               addCart + `INSERT INTO gifts SELECT id FROM carts WHERE id >= ALL (SELECT id FROM carts);`,
		"an alias":          addCart + `WITH numbers AS (SELECT id AS n FROM carts) INSERT INTO gifts SELECT n FROM numbers a WHERE NOT EXISTS (SELECT FROM numbers b WHERE b.n > a.n);`,
		"a copy of the key": addCart + `INSERT INTO gifts VALUES (:id); INSERT INTO gifts SELECT max(cart_id) FROM gifts;`,
		"a trigger":         `INSERT INTO postings (amount) VALUES (100) RETURNING id;`,
	} {
		f.run(name+" after a customer's insert", func(_ *testing.T, b *testBranch) {
			b.runPsql(script)
			b.requireStaleRead(customerSQL, "above the key that statement 1 reserved")
		})
		f.run(name, func(_ *testing.T, b *testBranch) {
			b.runPsql(script)
			b.land()
		})
	}
	f.run("writes that use no order of the key", func(t *testing.T, b *testBranch) {
		b.runPsql(addCart + `INSERT INTO gifts VALUES (:id); UPDATE carts SET total = 1 WHERE id = :id AND buyer > '';`)
		require.Equal(t, model.StateLanded, b.runAfter(customerSQL).State)
	})
	f.run("a declaration", func(t *testing.T, b *testBranch) {
		b.runPsql(addCart + `INSERT INTO gifts SELECT min(id) FROM carts;`)
		f.Exec(t, customerSQL)
		b.land(model.DraftOptions{Literal: []int{1}})
	})
}
