package shadow_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
)

const routedTablesSQL = `
	CREATE TABLE orders (id int PRIMARY KEY, total bigint NOT NULL DEFAULT 0);
	CREATE TABLE payments (id int PRIMARY KEY, reference int, amount int NOT NULL);
	CREATE TABLE refunds (LIKE payments INCLUDING ALL);
	INSERT INTO orders SELECT generate_series(0, 2000);
	INSERT INTO payments SELECT i, (i + 1) / 2, 100 FROM generate_series(1, 2000) i;
	INSERT INTO refunds SELECT -i, i, 10 FROM generate_series(1, 1000) i;`

func TestWriteBelowWindowOrOuterJoinIsRepaired(t *testing.T) {
	t.Parallel()
	const removePaymentsSQL = `UPDATE payments SET amount = 0 WHERE id = 2; DELETE FROM payments WHERE id = 4; UPDATE payments SET id = 9000 WHERE id = 6`
	for name, test := range map[string]struct{ query, write string }{
		"row leaves a window": {
			`SELECT id, row_number() OVER (PARTITION BY reference ORDER BY id) FROM payments WHERE amount > 0`, removePaymentsSQL,
		},
		"row leaves DISTINCT ON": {
			`SELECT DISTINCT ON (reference) id, amount FROM payments WHERE amount > 0 ORDER BY reference, id DESC`, removePaymentsSQL,
		},
		"both sides of a join are deleted": {
			`SELECT p.id, sum(p.amount) OVER (PARTITION BY r.id) FROM payments p JOIN refunds r USING (reference)`,
			`DELETE FROM payments WHERE reference = 1; DELETE FROM refunds WHERE reference = 1`,
		},
		"peer in another operand of UNION ALL": {
			`SELECT id, sum(amount) OVER (PARTITION BY reference ORDER BY id) FROM (TABLE payments UNION ALL TABLE refunds) entries`,
			`UPDATE refunds SET amount = 70 WHERE reference = 1`,
		},
		"subquery in the argument of a window function": {
			`SELECT id, sum((SELECT coalesce(max(amount), 0) FROM refunds r WHERE r.reference = p.id)) OVER (PARTITION BY reference) FROM payments p`,
			`UPDATE refunds SET amount = 70 WHERE reference = 1`,
		},
		"subquery in the condition of an outer join": {
			`SELECT coalesce(p.id, 0), count(*) FROM generate_series(1, 2000) i
			LEFT JOIN payments p ON p.id = i AND EXISTS (SELECT FROM refunds r WHERE r.reference = p.reference AND r.amount > -i) GROUP BY 1`,
			`DELETE FROM refunds WHERE reference = 1`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			change := `UPDATE orders o SET total = total + q.value FROM (` + test.query + `) q (id, value) WHERE q.id = o.id`
			f := startScenario(t, scenario{schema: routedTablesSQL})
			current := f.stage(f.submit("-- pgland:drift 100%\n" + change))
			f.write(test.write)
			f.requireLanded(current)

			serial := &fixture{Database: installtest.NewDatabase(t, routedTablesSQL), t: t}
			serial.write(test.write + ";" + change)
			require.Equal(t, serial.queryText(dumpTablesSQL), f.queryText(dumpTablesSQL))
		})
	}
}

func TestRouteCastsNoValueOfARowThatTheStatementExcludes(t *testing.T) {
	const schema = `CREATE TABLE users (id bigint PRIMARY KEY, name text); INSERT INTO users SELECT i, 'user' || i FROM generate_series(1, 200) i;
		CREATE TABLE comments (id int PRIMARY KEY, target_type text, target_id varchar(40), target_name text);
		INSERT INTO comments SELECT i, CASE WHEN i % 20 > 0 THEN 'user' ELSE 'file' END, CASE WHEN i % 20 > 0 THEN (i % 300)::text ELSE md5(i::text) END
		  FROM generate_series(1, 900) i;`
	s := scenario{
		schema: schema, change: `UPDATE comments c SET target_name = u.name FROM users u WHERE c.target_type = 'user' AND u.id = c.target_id::bigint`,
		staged: `INSERT INTO users VALUES (201, 'new'); UPDATE users SET name = 'renamed' WHERE id = 7`,
	}
	startScenario(t, s).requireResultOfPlainSQL(s, false)
}

const polymorphicSQL = `CREATE TABLE kinds (id int PRIMARY KEY, name text); INSERT INTO kinds VALUES (0, 'user'), (1, 'file');
	CREATE TABLE comments (id int PRIMARY KEY, kind_id int, target_id text, score int);
	INSERT INTO comments SELECT i, (i > 600)::int, CASE WHEN i > 600 THEN md5(i::text) ELSE (1 + i / 2)::text END, i % 5 FROM generate_series(1, 900) i;
	CREATE TABLE totals (user_id bigint PRIMARY KEY, max_score int);`

const userTotalsSQL = `INSERT INTO totals SELECT %s, max(score) FROM comments WHERE kind_id IN (SELECT id FROM kinds WHERE name = 'user') GROUP BY 1`

func TestRepairCastsNoGroupKeyOfARowThatTheStatementExcludes(t *testing.T) {
	s := scenario{schema: polymorphicSQL, change: fmt.Sprintf(userTotalsSQL, `target_id::bigint`), staged: `UPDATE comments SET score = 9 WHERE id = 5`}
	startScenario(t, s).requireResultOfPlainSQL(s, false)
}

func TestErrorInTheGroupKeyOfAnExcludedRowIsNotTheProposals(t *testing.T) {
	f := startScenario(t, scenario{schema: polymorphicSQL})
	current := f.stage(f.submit(fmt.Sprintf(userTotalsSQL, `id + 0 / (kind_id - 1)`)))
	f.write(`UPDATE comments SET score = 9 WHERE id = 5`)
	f.requireDeclinationForError(current)
}

// This is expected to fail: no route leads from the customer's row to the affected keys.
func TestWriteWithoutARouteDoesNotRestartStaging(t *testing.T) {
	t.Parallel()
	const writeCount = 4
	for name, query := range map[string]string{
		"window over UNION ALL": `SELECT id, sum(amount) OVER (PARTITION BY reference ORDER BY id) FROM (TABLE payments UNION ALL TABLE refunds) entries`,
		"subquery in the condition of an outer join": `SELECT coalesce(p.id, 0), count(*) FROM generate_series(1, 20) i
			LEFT JOIN payments p ON p.id = i AND EXISTS (SELECT FROM refunds r WHERE r.reference = p.reference AND r.amount > -i) GROUP BY 1`,
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: routedTablesSQL})
			current := f.stage(f.submit("-- pgland:drift 100%\n" + `UPDATE orders o SET total = total + q.value FROM (` + query + `) q (id, value) WHERE q.id = o.id`))
			defer current.Close(t.Context())
			var err error
			for range writeCount {
				require.NoError(t, err)
				f.write(`UPDATE refunds SET amount = amount + 1 WHERE reference = 1`)
				_, err = current.Attempt(t.Context())
				require.Error(t, err)
				_, err = current.Prepare(t.Context())
			}
			require.ErrorContains(t, err, "the rows were staged 4 times in vain, the last time because public.refunds changed")
			t.Skip("expected failure: each write of one row restarts staging, and the fourth refuses the landing")
		})
	}
}

// This is expected to fail: the route evaluates the join's expression for a row that the statement excludes.
func TestJoinExpressionOfAnExcludedRowDoesNotRestartStaging(t *testing.T) {
	f := startScenario(t, scenario{schema: `CREATE TABLE users (id bigint PRIMARY KEY, name text); INSERT INTO users SELECT i, 'user' || i FROM generate_series(1, 200) i;
		CREATE TABLE events (id int PRIMARY KEY, kind text, payload jsonb, user_name text);
		INSERT INTO events SELECT i, 'user', jsonb_build_object('id', i) FROM generate_series(1, 200) i; INSERT INTO events VALUES (0, 'file', '{"id": "a"}');`})
	current := f.stage(f.submit(`UPDATE events SET user_name = name FROM users WHERE kind = 'user' AND users.id = (payload ->> 'id')::bigint`))
	f.write(`UPDATE users SET name = 'renamed' WHERE id = 7`)
	f.requireLanded(current)
	require.Equal(t, "renamed", f.queryText(`SELECT user_name FROM events WHERE id = 7`))
	require.Equal(t, "2", f.queryText(`SELECT last_job_id FROM pgland_shadow.counter`))
	t.Skip("expected failure: staging started again")
}
