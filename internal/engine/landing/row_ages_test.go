package landing_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyThatGainedAColumnAfterTheRehearsalIsNotMeasured(t *testing.T) {
	f := newFixture(t, `CREATE TABLE orders (id int PRIMARY KEY, tenant_id int NOT NULL DEFAULT 1, amount int); INSERT INTO orders VALUES (1, 1, 1), (2, 1, 2);`)
	request := f.prepare(`UPDATE orders SET amount = amount + 1`, 0)
	f.write(`ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (tenant_id, id)`)
	f.requireLanded(request)
	require.Equal(t, "5", f.queryText(`SELECT sum(amount) FROM orders`))
}
