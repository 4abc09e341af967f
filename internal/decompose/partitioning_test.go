package decompose_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/decompose"
)

const rankedAccounts = `(SELECT *, row_number() OVER (PARTITION BY customer_id ORDER BY id) AS rank FROM accounts)`

// partitioningCases maps SQL to the values of the sources in the partitioning that
// links the most, with "-" for none. It is "" if no partitioning exists.
var partitioningCases = map[string]string{
	`DELETE FROM accounts WHERE id IN (SELECT id FROM ` + rankedAccounts + ` r WHERE rank > 1)`:                                                          `customer_id customer_id`,
	`WITH r AS ` + rankedAccounts + ` DELETE FROM accounts a USING r WHERE r.id = a.id AND rank > 1`:                                                     `customer_id customer_id`,
	`DELETE FROM accounts WHERE id NOT IN (SELECT min(id) FROM accounts GROUP BY lower(status), balance)`:                                                `lower(status) lower(status)`,
	`DELETE FROM accounts WHERE id NOT IN (SELECT DISTINCT ON (status) id FROM accounts ORDER BY status, id)`:                                            `status status`,
	`DELETE FROM accounts a USING accounts b WHERE (a.status, a.balance) = (b.status, b.balance) AND a.id > b.id`:                                        `status status`,
	`DELETE FROM accounts a WHERE id > (SELECT min(id) FROM accounts WHERE customer_id = a.customer_id)`:                                                 `customer_id customer_id`,
	`DELETE FROM customers c WHERE NOT EXISTS (SELECT FROM accounts WHERE customer_id = c.id AND balance > 1)`:                                           `id customer_id`,
	`DELETE FROM accounts WHERE (customer_id, balance) IN (SELECT customer_id, max(balance) FROM accounts GROUP BY 1)`:                                   `customer_id customer_id`,
	`UPDATE customers c SET visits = n FROM (SELECT customer_id AS k, count(*) n FROM accounts GROUP BY k) s WHERE k = c.id`:                             `id customer_id`,
	`UPDATE customers c SET visits = (SELECT sum(balance) FROM accounts WHERE customer_id = c.id) WHERE risk > 0`:                                        `id customer_id`,
	`UPDATE customers c SET risk = n FROM customers d, LATERAL (SELECT count(*) n FROM accounts WHERE customer_id = d.id) x WHERE d.id = c.id AND n > 1`: `id id customer_id`,
	`INSERT INTO ledger SELECT c.id, v FROM customers c, (VALUES (1), (2)) l (v) WHERE c.risk >= v`:                                                      `id`,
	`INSERT INTO ledger SELECT c.id, count(a.id) FROM customers c LEFT JOIN accounts a ON a.customer_id = c.id GROUP BY 1`:                               `id customer_id`,
	`WITH d AS (SELECT id, min(id) OVER w AS first FROM accounts WINDOW w AS (PARTITION BY upper(status))) INSERT INTO ledger SELECT * FROM d`:           `upper(status)`,
	`SELECT * FROM (SELECT id, balance, lag(balance) OVER (PARTITION BY customer_id ORDER BY id) b FROM accounts) x WHERE b > balance ORDER BY 1`:        `customer_id`,
	`SELECT status FROM (SELECT DISTINCT status, balance FROM accounts) d GROUP BY status HAVING count(*) > 1`:                                           `status`,
	`SELECT count(*) FROM accounts WHERE balance > 0 HAVING count(*) <> count(DISTINCT status)`:                                                          `status`,
	`SELECT a.id FROM ` + rankedAccounts + ` r JOIN accounts a USING (id) JOIN customers c ON c.id = a.customer_id WHERE rank > c.risk`:                  `customer_id id customer_id`,
	`DELETE FROM accounts WHERE id IN (SELECT id FROM accounts ORDER BY balance, id LIMIT 3)`:                                                            `id -`,
	`DELETE FROM accounts WHERE id IN (SELECT id FROM (SELECT id, rank() OVER (ORDER BY balance) FROM accounts) r WHERE rank > 4)`:                       `id -`,
	`DELETE FROM customers WHERE id NOT IN (SELECT customer_id FROM accounts WHERE balance = 1)`:                                                         `id -`,
	`DELETE FROM customers WHERE id NOT IN (SELECT a.customer_id FROM accounts a WHERE a.customer_id IS NOT NULL AND balance = 1)`:                       `id customer_id`,
	`DELETE FROM customers WHERE id NOT IN (SELECT customer_id FROM accounts WHERE customer_id IS NOT NULL OR balance = 1)`:                              `id -`,
	`DELETE FROM customers WHERE (id IN (SELECT customer_id FROM accounts WHERE balance = 1)) IS NULL`:                                                   `id -`,
	`DELETE FROM accounts WHERE id NOT IN (SELECT min(id) FILTER (WHERE balance > 0) FROM accounts GROUP BY status)`:                                     `id -`,
	`DELETE FROM accounts WHERE id IN (SELECT max(id) + 1 FROM accounts GROUP BY status)`:                                                                `id -`,
	`DELETE FROM customers c WHERE EXISTS (SELECT FROM accounts WHERE customer_id = id)`:                                                                 `id -`,
	`DELETE FROM customers c WHERE EXISTS (SELECT FROM accounts WHERE customer_id = c.id OR balance = c.risk)`:                                           `id -`,
	`WITH r AS ` + rankedAccounts + ` DELETE FROM accounts a USING r WHERE r.id = a.id AND rank = (SELECT max(rank) FROM r)`:                             `id -`,
	`DELETE FROM customers c WHERE EXISTS (SELECT FROM customers d LEFT JOIN accounts a ON a.balance = d.risk WHERE coalesce(a.customer_id, 1) = c.id)`:  `id - -`,
	`DELETE FROM customers c WHERE EXISTS (SELECT FROM customers d LEFT JOIN accounts a ON d.id = c.id WHERE a.id IS NULL AND d.risk = 0)`:               `id - -`,
	`UPDATE customers c SET visits = n FROM (SELECT DISTINCT ON (balance) id AS balance, customer_id n FROM accounts ORDER BY 1) s WHERE balance = c.id`: `id id`,
	`UPDATE customers c SET visits = 1 FROM (SELECT balance, count(*) OVER (PARTITION BY balance), rank() OVER () FROM accounts) s WHERE balance = c.id`: `id -`,
	`SELECT FROM (SELECT id, rank() OVER (PARTITION BY status), rank() OVER (PARTITION BY balance) FROM accounts) r (id, a, b) WHERE a = b`:              ``,
	`SELECT FROM (SELECT count(*) n FROM accounts GROUP BY status) s GROUP BY n HAVING count(*) > 1`:                                                     ``,
	`SELECT FROM accounts HAVING count(DISTINCT status) = count(DISTINCT balance)`:                                                                       ``,
	`SELECT status FROM accounts GROUP BY ROLLUP (status) HAVING count(*) > 9`:                                                                           ``,
	`INSERT INTO ledger SELECT id, 1 FROM accounts ORDER BY id LIMIT 2`:                                                                                  ``,
	`DELETE FROM accounts WHERE random() < 0.5`:    ``,
	`DELETE FROM accounts WHERE balance > total()`: ``,
	`WITH moved AS (DELETE FROM accounts WHERE balance = 0 RETURNING id) INSERT INTO ledger SELECT c.id, 0 FROM customers c JOIN moved ON c.id = moved.id`: ``,
}

func describeSources(partitioning *decompose.Partitioning) string {
	var values []string
	for _, source := range partitioning.Sources {
		if values = append(values, strings.ReplaceAll(source.Value, `"`, "")); source.Value == "" {
			values[len(values)-1] = "-"
		}
	}
	return strings.Join(values, " ")
}

func queryRows(t *testing.T, connection *pgx.Conn, sql string) []string {
	t.Helper()
	rows, _ := connection.Query(t.Context(), `SELECT result::text FROM (`+sql+`) result ORDER BY 1`, pgx.QueryExecModeExec)
	texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(t, err, sql)
	return texts
}

func listOutputPartitions(t *testing.T, connection *pgx.Conn, output string) []decompose.Partition {
	t.Helper()
	rows, _ := connection.Query(t.Context(), `SELECT DISTINCT coalesce(value::text, ''), value IS NULL FROM (`+output+`) output (value) ORDER BY 1, 2`, pgx.QueryExecModeExec)
	partitions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[decompose.Partition])
	require.NoError(t, err, output)
	return partitions
}

// requireIndependence deletes each row that the sources call irrelevant to partition.
func requireIndependence(t *testing.T, connection *pgx.Conn, partitioning *decompose.Partitioning, output string, partition decompose.Partition) {
	t.Helper()
	expected := queryRows(t, connection, output)
	transaction, err := connection.Begin(t.Context())
	require.NoError(t, err)
	defer func() { require.NoError(t, transaction.Rollback(t.Context())) }()
	relevantRows := map[string][]string{}
	for _, source := range partitioning.Sources {
		conditions := append(slices.Clone(source.Filters), "true")
		if source.Value != "" {
			conditions = append(conditions, fmt.Sprintf("coalesce((%s)::text, '') = '%s'", source.Value, partition.Value))
		}
		relevantRows[source.Table.Name] = append(relevantRows[source.Table.Name], "("+strings.Join(conditions, ") AND (")+")")
	}
	for table, conditions := range relevantRows {
		_, err := transaction.Exec(t.Context(), fmt.Sprintf("DELETE FROM %s WHERE (%s) IS NOT TRUE", table, strings.Join(conditions, " OR ")))
		require.NoError(t, err)
	}
	require.Equal(t, expected, queryRows(t, connection, output), output)
}

func TestPartitionsAreIndependentAndMakeUpTheWhole(t *testing.T) {
	t.Parallel()
	schema, connection := loadSchema(t)
	for sql, expected := range partitioningCases {
		var descriptions []string
		partitionings := schema.ListPartitionings(sql)
		for _, partitioning := range partitionings {
			descriptions = append(descriptions, describeSources(partitioning))
			require.GreaterOrEqual(t, strings.Count(describeSources(partitioning), "-"), strings.Count(expected, "-"), sql)
		}
		if expected == "" {
			require.Empty(t, descriptions, sql)
			continue
		}
		require.Contains(t, descriptions, expected, sql)
		random := rand.New(rand.NewPCG(1, uint64(len(sql))))
		for range 4 {
			_, err := connection.Exec(t.Context(), fmt.Sprintf(`SELECT setseed(%f); DELETE FROM accounts; DELETE FROM customers;
				INSERT INTO customers SELECT id, random(0, 2), 0 FROM generate_series(1, 5) id;
				INSERT INTO accounts SELECT id, nullif(random(0, 5), 0), random(0, 3), ('{a,A,b}'::text[])[random(0, 3)] FROM generate_series(1, 12) id`, random.Float64()))
			require.NoError(t, err)
			for _, partitioning := range partitionings {
				verifyPartitioning(t, connection, sql, partitioning, random)
			}
		}
	}
}

func verifyPartitioning(t *testing.T, connection *pgx.Conn, sql string, partitioning *decompose.Partitioning, random *rand.Rand) {
	t.Helper()
	queries, err := partitioning.BuildQueries()
	require.NoError(t, err, sql)
	source := partitioning.Sources[slices.IndexFunc(partitioning.Sources, func(source decompose.Source) bool { return source.Value != "" })]
	values := listOutputPartitions(t, connection, fmt.Sprintf("SELECT %s FROM %s", source.Value, source.Table.Name))
	for _, partition := range values {
		requireIndependence(t, connection, partitioning, queries.Output.Format([]decompose.Partition{partition}), partition)
	}
	if partitioning.CountsRows {
		counts := make([]int64, queries.ColumnCount)
		for _, partition := range values {
			rows, _ := connection.Query(t.Context(), queries.Output.Format([]decompose.Partition{partition}))
			added, err := pgx.CollectOneRow(rows, func(row pgx.CollectableRow) ([]any, error) { return row.Values() })
			require.NoError(t, err)
			for index, count := range added {
				number, _ := count.(int64)
				counts[index] += number
			}
		}
		require.Equal(t, queryRows(t, connection, sql), queryRows(t, connection, queries.FormatCheckOnCounts(counts)), sql)
		return
	}
	partitions := listOutputPartitions(t, connection, queries.WholeOutput)
	cut := random.IntN(len(partitions) + 1)
	first, second := queries.Restricted.Format(partitions[:cut]), queries.Restricted.Format(partitions[cut:])
	if partitioning.IsQuery {
		require.ElementsMatch(t, queryRows(t, connection, sql), append(queryRows(t, connection, first), queryRows(t, connection, second)...), first)
		return
	}
	expected := executeAndDump(t, connection, sql)
	require.Equal(t, expected, executeAndDump(t, connection, queries.Restricted.Format(partitions)), first)
	// The first part could otherwise change what the second reads.
	if !slices.ContainsFunc(partitioning.Sources, func(source decompose.Source) bool { return source.Value == "" && source.Table == partitioning.Target }) {
		require.Equal(t, expected, executeAndDump(t, connection, first, second), first)
	}
}
