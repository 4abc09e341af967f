package relational_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

var routeSeedCount = flag.Int("routes.seeds", 100, "number of random queries in TestRoutesReachEveryAffectedKey")

// routeTemplates are queries with three integer columns. Each @ stands for a
// relation with the columns id, a and b, and each # for one of those columns.
var routeTemplates = []string{
	`SELECT #, #, # FROM @ x WHERE # > 1`,
	`SELECT #, coalesce(#, 0), 1 FROM @ x`,
	`SELECT * FROM @ x WHERE # = #`,
	`SELECT #, #, sum(#) OVER (PARTITION BY #)::int FROM @ x`,
	`SELECT #, #, rank() OVER (PARTITION BY #, # % 2 ORDER BY #)::int FROM @ x`,
	`SELECT #, #, sum((SELECT max(y.#) FROM @ y WHERE y.# = x.#)) OVER (PARTITION BY #)::int FROM @ x`,
	`SELECT DISTINCT ON (a) * FROM @ x ORDER BY a, b, id`,
	`SELECT DISTINCT #, #, # FROM @ x`,
	`SELECT #, #, max(#) FROM @ x GROUP BY 1, 2`,
	`SELECT #, min(#), max((SELECT max(y.#) FROM @ y WHERE y.# = x.#)) FROM @ x GROUP BY 1`,
	`SELECT a, b, max(#) FROM @ x GROUP BY ROLLUP (a, b)`,
	`SELECT 1, min(#), count(*)::int FROM @ x`,
	`SELECT * FROM @ x ORDER BY a, b, id LIMIT 4`,
	`SELECT * FROM @ x ORDER BY a, b, id OFFSET 2`,
	`SELECT * FROM @ x UNION ALL SELECT * FROM @ y`,
	`SELECT * FROM @ x UNION SELECT * FROM @ y`,
	`SELECT #, #, 1 FROM @ x EXCEPT SELECT #, #, 1 FROM @ y`,
	`SELECT #, # % 2, 1 FROM @ x INTERSECT ALL SELECT #, # % 2, 1 FROM @ y`,
	`SELECT x.#, y.#, y.# FROM @ x JOIN @ y ON x.# = y.#`,
	`SELECT x.#, x.#, y.# FROM @ x JOIN @ y ON x.# = y.# AND x.# % 2 = y.# % 2`,
	`SELECT x.#, y.#, coalesce(y.#, 0) FROM @ x LEFT JOIN @ y ON x.# = y.#`,
	`SELECT x.#, y.#, coalesce(y.#, 0) FROM @ x FULL JOIN @ y ON x.# = y.#`,
	`SELECT x.#, y.#, coalesce(y.#, 0) FROM @ x LEFT JOIN (@ y CROSS JOIN @ z) ON x.# < y.# AND y.# = z.#`,
	`SELECT x.#, y.#, coalesce(y.#, 0) FROM @ x LEFT JOIN @ y ON x.# = y.# AND EXISTS (SELECT FROM @ z WHERE z.# = y.# AND z.# <> x.#)`,
	`SELECT x.#, y.#, y.# FROM @ x LEFT JOIN LATERAL (SELECT * FROM @ z WHERE z.# = x.# ORDER BY a, b, id LIMIT 1) y ON true`,
	`SELECT x.#, y.id, y.a FROM @ x, LATERAL (SELECT z.#, max(z.#) OVER (PARTITION BY z.# % 2) FROM @ z WHERE z.# = x.#) y (id, a)`,
	`SELECT * FROM @ x WHERE NOT EXISTS (SELECT FROM @ y WHERE y.# = x.#)`,
	`SELECT * FROM @ x WHERE # IN (SELECT # FROM @ y)`,
	`SELECT * FROM @ x WHERE # NOT IN (SELECT y.# FROM @ y WHERE y.# = x.#)`,
	`SELECT #, #, (SELECT count(*)::int FROM @ y WHERE y.# = x.#) FROM @ x`,
}

// expandRouteTemplate nests at most depth further templates in template.
func expandRouteTemplate(random *rand.Rand, template string, depth int) string {
	var sql strings.Builder
	for _, character := range template {
		switch {
		case character == '#':
			sql.WriteString([]string{"id", "a", "b"}[random.IntN(3)])
		case character != '@':
			sql.WriteRune(character)
		case random.IntN(depth*depth+1) == 0:
			sql.WriteString("inputs")
		default:
			query := expandRouteTemplate(random, routeTemplates[random.IntN(len(routeTemplates))], depth-1)
			sql.WriteString("(SELECT * FROM (" + query + ") q (id, a, b))")
		}
	}
	return sql.String()
}

func queryTexts(t *testing.T, connection *pgx.Conn, sql string) []string {
	rows, _ := connection.Query(t.Context(), sql)
	texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(t, err, sql)
	return texts
}

const anchorRowsSQL = `(SELECT *, ROW(id)::text AS ` + relational.OriginColumn + ` FROM anchors)`

// divideQuery divides sql by the table anchors if it reads that, and else by its own key. It also returns the other reads.
func divideQuery(t *testing.T, connection *pgx.Conn, sql string) (*relational.Division, []*relational.Read) {
	analysis, err := relational.Analyze(t.Context(), connection, sql)
	require.NoError(t, err, sql)
	tree, err := relational.Lower(analysis)
	if err != nil && strings.Contains(err.Error(), "generated SQL would exceed") {
		t.Skip(err)
	}
	require.NoError(t, err, sql)
	division, err := relational.Divide(tree)
	require.NoError(t, err, sql)
	reads := division.ListReads()
	index := slices.IndexFunc(reads, func(read *relational.Read) bool { return read.Name == "public.anchors" })
	if index < 0 {
		division.ChooseKey(false)
		return division, reads
	}
	reads[index].Source = anchorRowsSQL
	division.SetAnchor(division.FindAnchorGroup(reads[index], nil))
	return division, slices.Delete(reads, index, index+1)
}

// generateVersions fills the table versions. A row is in state 0, in state 1, or in both if its state is NULL.
// Each read has rows of its own, which change only if it has no total route.
func generateVersions(t *testing.T, connection *pgx.Conn, random *rand.Rand, division *relational.Division, reads []*relational.Read) {
	const rowCount = 8
	generateValue := func() string { return []string{"NULL", "0", "1", "2", "3", "4"}[random.IntN(6)] }
	var rows []string
	for index, read := range reads {
		isTotal := slices.ContainsFunc(division.ListRoutes(read), relational.Route.IsTotal)
		for range rowCount {
			state := "NULL"
			if !isTotal && random.IntN(rowCount) == 0 {
				state = []string{"0", "1"}[random.IntN(2)]
			}
			rows = append(rows, fmt.Sprintf("(%d, %s, %s, %s, %s)", index, state, generateValue(), generateValue(), generateValue()))
		}
	}
	pgtest.Execute(t, connection, `TRUNCATE versions; INSERT INTO versions VALUES `+strings.Join(rows, ", "))
}

// readRowsByKey gives reads their rows of state, and returns the text of the rows of each key of division.
func readRowsByKey(t *testing.T, connection *pgx.Conn, division *relational.Division, reads []*relational.Read, state int) map[string]string {
	for index, read := range reads {
		read.Source = fmt.Sprintf(`(SELECT * FROM versions WHERE read_index = %d AND coalesce(state = %d, true))`, index, state)
	}
	rowsByKey := map[string]string{}
	for _, text := range queryTexts(t, connection, fmt.Sprintf(`SELECT %s || ':' || string_agg(ROW(%s)::text, '' ORDER BY ROW(%[2]s)::text) FROM (%s) q GROUP BY %[1]s`,
		relational.OriginColumn, strings.Join(division.ListSourceColumns(), ", "), division.FormatSource(time.Time{}, ""))) {
		key, rows, _ := strings.Cut(text, ":")
		rowsByKey[key] = rows
	}
	return rowsByKey
}

// listRoutedKeys returns the keys to which the changed rows of reads lead.
func listRoutedKeys(t *testing.T, connection *pgx.Conn, division *relational.Division, reads []*relational.Read) []string {
	var keys []string
	for index, read := range reads {
		changes := fmt.Sprintf(`(SELECT * FROM versions WHERE read_index = %d AND state IS NOT NULL)`, index)
		for _, route := range division.ListRoutes(read) {
			keys = append(keys, queryTexts(t, connection, route.FormatKeys(time.Time{}, changes, anchorRowsSQL))...)
		}
	}
	return keys
}

func TestRoutesReachEveryAffectedKey(t *testing.T) {
	t.Parallel()
	const transitionCount = 6
	const maxSourceBytes = 200_000
	connection := pgtest.NewDatabase(t).Connect(t)
	pgtest.Execute(t, connection, `SET jit = off; CREATE TABLE anchors AS SELECT generate_series(0, 9) AS id;
		CREATE TABLE inputs (id int, a int, b int); CREATE TABLE versions (read_index int, state int, LIKE inputs)`)
	affectedKeyCount := 0
	for seed := range *routeSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, uint64(seed)))
			sql := expandRouteTemplate(random, []string{
				`SELECT x.* FROM anchors JOIN @ x ON x.# = anchors.id`,
				`SELECT (SELECT array_agg(ARRAY[x.id, a, b] ORDER BY x.id, a, b) FROM @ x WHERE x.# = anchors.id) FROM anchors`,
				`SELECT x.* FROM anchors JOIN (SELECT # AS id, sum(#) OVER (PARTITION BY #) FROM @ x) x USING (id)`,
				`SELECT #, array_agg(ARRAY[id, a, b] ORDER BY id, a, b) FROM @ x GROUP BY 1`,
			}[seed%4], 2+random.IntN(2))
			division, reads := divideQuery(t, connection, sql)
			if len(division.FormatSource(time.Time{}, "")) > maxSourceBytes {
				t.Skip("the generated SQL exceeds maxSourceBytes, and could take minutes to plan")
			}
			for range transitionCount {
				generateVersions(t, connection, random, division, reads)
				states := []map[string]string{readRowsByKey(t, connection, division, reads, 0), readRowsByKey(t, connection, division, reads, 1)}
				keys := listRoutedKeys(t, connection, division, reads)
				for _, rowsByKey := range states {
					for key := range rowsByKey {
						if states[0][key] != states[1][key] {
							affectedKeyCount++
							require.Contains(t, keys, key, sql)
						}
					}
				}
			}
		})
	}
	require.Positive(t, affectedKeyCount)
	t.Log("comparisons of affected keys:", affectedKeyCount)
}
