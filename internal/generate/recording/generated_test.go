package recording_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestValuesDerivedFromGeneratedOnesLand(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `INSERT INTO receipts (reference) VALUES ('existing')`)
	for _, test := range []struct {
		name, preparation, insert string
		rowCount                  int
	}{
		{"one row", "", `(body) VALUES (E'a\r\n\\''')`, 1},
		{"default values", "", `DEFAULT VALUES`, 1},
		{"no column list", "", `VALUES (DEFAULT, 'a', gen_random_uuid(), now() + interval '1 day'), (DEFAULT, 'b', DEFAULT, '2026-01-01')`, 2},
		{"a query", "", `(body, issued_at) SELECT note, '2026-01-01' FROM accounts WHERE id = 1`, 1},
		{"an ORM's ordered batch", "", `(body) SELECT body FROM (VALUES ('b', 1), ('a', 0), ('c', 2)) v (body, position) ORDER BY position`, 3},
		{"an upsert", "", `(reference) VALUES ('new'), ('existing') ON CONFLICT (reference) DO UPDATE SET issued_at = excluded.issued_at`, 2},
		{"a branch ahead of the primary", `BEGIN; DO 'BEGIN INSERT INTO receipts (body) SELECT generate_series(1, 50); END'; ROLLBACK`, `(body) VALUES ('a'), ('b')`, 2},
	} {
		f.run(test.name, func(t *testing.T, b *testBranch) {
			connection := b.connect()
			execute(t, connection, test.preparation)
			rows, _ := connection.Query(t.Context(), `INSERT INTO receipts `+test.insert+` RETURNING id, token, body`, pgx.QueryExecModeSimpleProtocol)
			signatures := map[string]string{}
			for rows.Next() {
				values := rows.RawValues()
				signatures[string(values[0])] = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s%s%s", values[0], values[1], values[2])))
			}
			require.NoError(t, rows.Err())
			require.Len(t, signatures, test.rowCount)
			for id, signature := range signatures {
				execute(t, connection, fmt.Sprintf(`DO $$ BEGIN UPDATE receipts SET signature = '%s' WHERE id = %s; END $$`, signature, id))
			}
			f.Exec(t, `INSERT INTO receipts (body) SELECT 'customer' FROM generate_series(1, 10)`)
			options := b.omitRolledBackReads(0, strings.Count(test.preparation, "DO "))
			options.Unordered = []string{"receipts.id"}
			b.land(options)
			for id, signature := range signatures {
				assert.Equal(t, signature+signature, f.queryText(t,
					`SELECT signature || encode(sha256(textsend(concat(id, token, body))), 'hex') FROM receipts WHERE id = `+id))
			}
		})
	}

	f.run("a key that was rolled back stays reserved", func(t *testing.T, b *testBranch) {
		b.runPsql("BEGIN; INSERT INTO orders (account_id) VALUES (1) RETURNING id \\gset\nROLLBACK; INSERT INTO orders (id, account_id) VALUES (:id, 2);")
		f.Exec(t, `INSERT INTO orders (account_id) VALUES (3)`)
		b.land()
		assert.Equal(t, "{2,3}", f.queryText(t, `SELECT array_agg(account_id ORDER BY id) FROM orders`))
	})
}

func TestReservedKeysGoToNobodyElse(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	service, customer := pgtest.Connect(t, f.ServiceURL), pgtest.Connect(t, f.AppURL)
	var traffic errgroup.Group
	traffic.Go(func() error {
		_, err := customer.Exec(t.Context(), `INSERT INTO orders (account_id) SELECT 1 FROM generate_series(1, 50000)`)
		return err
	})
	const reserve = `pgland.reserve_keys('public.orders_id_seq'::regclass, $1, 10)`
	var keys []int64
	for range 200 {
		keys = append(keys, queryInteger(t, service, `SELECT (`+reserve+` -> 'first')::bigint`, 0))
	}
	require.NoError(t, traffic.Wait())
	assert.Zero(t, queryInteger(t, customer, `SELECT count(*) FROM orders, unnest($1::bigint[]) first WHERE id BETWEEN first AND first + 9`, keys))
	assert.EqualValues(t, 7000+50000+200*10+1, queryInteger(t, customer, `SELECT nextval('orders_id_seq')`))

	assert.Zero(t, queryInteger(t, service, `SELECT count(`+reserve+`)`, int64(1)<<40), "a branch cannot use up the sequence")
	for _, call := range []string{`reserve_keys('orders_id_seq'::regclass, 0, 1)`, `advance_branch_sequence('orders_id_seq'::regclass, 1)`} {
		_, err := customer.Exec(t.Context(), `SELECT pgland.`+call)
		require.ErrorContains(t, err, "SQLSTATE 42501")
	}
}

func TestBranchesUseABoundedShareOfASequence(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE SEQUENCE wide_ids AS bigint; CREATE TABLE narrow (id smallint DEFAULT nextval('wide_ids'))`)
	service, admin := pgtest.Connect(t, database.ServiceURL), database.Connect(t)
	for range 10 {
		pgtest.Execute(t, service, `SELECT pgland.reserve_keys('public.wide_ids'::regclass, 0, 100)`)
	}
	assert.EqualValues(t, 300, queryInteger(t, admin, `SELECT last_value FROM wide_ids`))
}
