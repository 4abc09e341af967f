package incremental

import (
	"cmp"
	_ "embed"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

var (
	//go:embed testdata/schema.sql
	propertySchema string
	//go:embed testdata/statements.sql
	statementsFile string

	seedCount = flag.Int("seeds", 120, "the number of random statements to test")
)

const (
	shardCount = 4
	roundCount = 5
	// contentsQuery returns every row that a statement under test can write.
	contentsQuery = `
		SELECT 1, r::text FROM plain r UNION ALL SELECT 2, r::text FROM composite r UNION ALL SELECT 3, r::text FROM keyless r UNION ALL
		SELECT 4, r::text FROM partitioned r UNION ALL SELECT 5, r::text FROM typed r UNION ALL SELECT 6, r::text FROM sink r UNION ALL SELECT 7, r::text FROM scratch r`
)

var integerTables = []string{"plain", "composite", "keyless", "partitioned", "scratch"}

type generator struct {
	*rand.Rand
	aliasCount int
}

func newGenerator(seed int) *generator {
	return &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
}

func (g *generator) choose(options ...string) string { return options[g.IntN(len(options))] }

func (g *generator) drawValue() string { return g.choose("NULL", "0", "1", "1", "2", "2", "3", "4") }

func (g *generator) drawInsert(table string) string {
	if table == "typed" {
		return fmt.Sprintf("INSERT INTO typed VALUES ('%s', %s, %s, %s, %s, %s, %s, '{}', now() - interval '%s hours') ON CONFLICT DO NOTHING;",
			g.choose("a", "A", "b", "B", "c", "D", "e", "F", `g"\`, "NULL"), g.choose("'x'", "'X'", "'y'", "NULL"), g.choose("'a'", "'a b'", "NULL"),
			g.choose("'m'", "''", "NULL"), g.choose("1", "1.0", "1.50", "2", "2.125", "3", "NULL", "'NaN'", "'Infinity'"), g.choose("'red'", "'blue'", "NULL"),
			g.choose("'{}'", "'{1,2}'", "'{NULL}'", "NULL"), g.choose("0", "1", "23", "24.5", "25", "30", "49", "71"))
	}
	a := g.drawValue()
	if table == "composite" {
		a = strconv.Itoa(g.IntN(4))
	}
	return fmt.Sprintf("INSERT INTO %s VALUES (%d, %s, %s) ON CONFLICT DO NOTHING;", table, 1+g.IntN(8), a, g.drawValue())
}

func (g *generator) drawWrite() string {
	table := g.choose(append(integerTables, "typed", "typed")...)
	switch kind := g.IntN(5); {
	case kind < 2:
		return g.drawInsert(table)
	case table == "typed":
		action := g.choose("DELETE FROM typed", "UPDATE typed SET id = upper(id), label = 'X'", "UPDATE typed SET amount = 1.0, color = 'blue'")
		return fmt.Sprintf("%s WHERE id = '%s';", action, g.choose("a", "b", "c", "d", "e", "f"))
	case kind == 2:
		return fmt.Sprintf("DELETE FROM %s WHERE id = %d;", table, 1+g.IntN(8))
	case table == "composite":
		return fmt.Sprintf("UPDATE composite SET b = %s WHERE id = %d;", g.drawValue(), 1+g.IntN(8))
	default:
		return fmt.Sprintf("UPDATE %s SET %s = %s WHERE id = %d;", table, g.choose("a", "b"), g.drawValue(), 1+g.IntN(8))
	}
}

func (g *generator) drawColumn(aliases ...string) string {
	return g.choose(aliases...) + "." + g.choose("id", "a", "b")
}

// drawItem returns a FROM item with the integer columns id, a and b, and its alias.
func (g *generator) drawItem(depth int) (item, alias string) {
	g.aliasCount++
	alias = fmt.Sprintf("r%d", g.aliasCount)
	if depth <= 0 || g.IntN(3) == 0 {
		return g.choose(integerTables...) + " " + alias, alias
	}
	return "(" + g.drawQuery(depth-1) + ") " + alias + " (id, a, b)", alias
}

// drawSubquery returns the FROM and WHERE clauses of a subquery, which usually refers to outer, and its alias.
func (g *generator) drawSubquery(depth int, outer []string) (clauses, alias string) {
	item, alias := g.drawItem(depth)
	condition := g.drawCondition(depth-1, alias)
	switch g.IntN(6) {
	case 0:
	case 1:
		condition = g.drawCondition(depth-1, append([]string{alias}, outer...)...)
	default:
		condition += " AND " + g.drawColumn(alias) + g.choose(" = ", " = ", " = ", " < ") + g.drawColumn(outer...)
	}
	return " FROM " + item + " WHERE " + condition, alias
}

func (g *generator) drawScalar(depth int, aliases ...string) string {
	if depth < 0 || g.IntN(3) > 0 {
		return g.choose(g.drawColumn(aliases...), g.drawColumn(aliases...), "coalesce("+g.drawColumn(aliases...)+", 0)", "("+g.drawColumn(aliases...)+" % 2)")
	}
	clauses, alias := g.drawSubquery(depth, aliases)
	if g.IntN(4) == 0 {
		return "(SELECT " + g.drawColumn(alias) + clauses + " ORDER BY 1 LIMIT 1)"
	}
	return "(SELECT " + g.drawAggregate(alias) + clauses + ")"
}

func (g *generator) drawAggregate(aliases ...string) string {
	return g.choose("sum", "sum", "count", "count", "avg", "min", "max") + "(" + g.drawColumn(aliases...) + ")::int"
}

func (g *generator) drawCondition(depth int, aliases ...string) string {
	column := g.drawColumn(aliases...)
	if depth < 0 || g.IntN(2) == 0 {
		return g.choose("true", "true", column+" > 0", column+" IS NOT NULL", "("+column+" IS NULL OR "+column+" < 3)", column+" <= "+g.drawScalar(depth, aliases...))
	}
	clauses, alias := g.drawSubquery(depth, aliases)
	test := g.choose("EXISTS", "NOT EXISTS", "NOT EXISTS", column+" IN", column+" NOT IN", column+" >= ALL") + " (SELECT " + g.drawColumn(alias) + clauses + ")"
	return g.choose(test, test, "("+test+") IS NOT FALSE", "("+test+g.choose(" OR ", " AND ")+g.drawCondition(depth-1, aliases...)+")")
}

func (g *generator) drawJoin(depth int) (clause string, aliases []string) {
	clause, alias := g.drawItem(depth)
	aliases = []string{alias}
	for range g.IntN(5) / 2 {
		kind := g.choose("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL", "LATERAL")
		if kind == "LATERAL" {
			clauses, inner := g.drawSubquery(depth-1, aliases)
			clause += g.choose(" LEFT", "") + " JOIN LATERAL (SELECT *" + clauses + " ORDER BY 1, 2, 3 LIMIT 2) " + inner + " ON true"
			aliases = append(aliases, inner)
			continue
		}
		item, inner := g.drawItem(depth)
		clause += fmt.Sprintf(" %s JOIN %s ON %s = %s AND %s", kind, item, g.drawColumn(inner), g.drawColumn(aliases...), g.drawCondition(-1, inner, alias))
		aliases = append(aliases, inner)
	}
	return clause, aliases
}

// drawQuery returns a deterministic query with three integer columns.
func (g *generator) drawQuery(depth int) string {
	switch g.IntN(12) {
	case 0, 1:
		return "(" + g.drawQuery(depth-1) + ") " + g.choose("UNION", "EXCEPT", "INTERSECT") + g.choose("", " ALL") + " (" + g.drawQuery(depth-1) + ")"
	case 2:
		return "WITH shared (id, a, b) AS NOT MATERIALIZED (" + g.drawQuery(depth-1) + ") SELECT x.id, y.a, y.b FROM shared x LEFT JOIN shared y ON " + g.drawColumn("x") + " = " + g.drawColumn("y")
	}
	from, aliases := g.drawJoin(depth)
	clauses := " FROM " + from + " WHERE " + g.drawCondition(depth, aliases...)
	first := g.drawScalar(-1, aliases...)
	second := g.drawScalar(-1, aliases...)
	values := first + ", " + second + ", " + g.drawScalar(depth, aliases...)
	aggregates := g.drawAggregate(aliases...) + ", " + g.drawAggregate(aliases...)
	return g.choose(
		"SELECT "+values+clauses,
		"SELECT "+values+clauses,
		"SELECT DISTINCT "+values+clauses,
		"SELECT DISTINCT ON (1) "+values+clauses+" ORDER BY 1, 2, 3",
		"SELECT "+values+clauses+" ORDER BY 1, 2 DESC, 3 LIMIT 3",
		"SELECT "+first+", "+aggregates+clauses+" GROUP BY 1"+g.choose("", " HAVING count(*) > 1"),
		"SELECT "+first+", "+second+", "+g.drawAggregate(aliases...)+clauses+" GROUP BY 1, 2",
		"SELECT count(*)::int, "+aggregates+clauses,
		fmt.Sprintf("SELECT %s, %s, (%s OVER (%s ORDER BY %[2]s))::int%[5]s", first, second,
			g.choose("rank()", "count(*)"), g.choose("", "PARTITION BY "+first, "PARTITION BY "+g.drawColumn(aliases...)), clauses))
}

func (g *generator) drawStatement() string {
	target := g.choose(integerTables...) + " target"
	switch g.IntN(8) {
	case 0:
		return "UPDATE " + target + " SET b = " + g.drawScalar(1, "target") + " + 10 WHERE " + g.drawCondition(1, "target")
	case 1:
		from, aliases := g.drawJoin(1)
		return "DELETE FROM " + target + " USING " + from + " WHERE " + g.drawColumn("target") + " = " + g.drawColumn(aliases...) + " AND " + g.drawCondition(0, "target", aliases[0])
	case 2:
		return "INSERT INTO sink " + g.drawQuery(1)
	default:
		return g.drawQuery(1)
	}
}

// followStatement compares the repaired statement with the original after each round of random writes.
func followStatement(t *testing.T, connection *pgx.Conn, random *generator, sql string) {
	var contents strings.Builder
	for _, table := range append(integerTables, "typed") {
		contents.WriteString("DELETE FROM " + table + ";")
		for range 8 {
			contents.WriteString(random.drawInsert(table))
		}
	}
	pgtest.Execute(t, connection, contents.String())
	h := startHarness(t, connection, sql, 1+random.IntN(3))
	for range roundCount {
		for range 1 + random.IntN(10) {
			pgtest.Execute(t, connection, random.drawWrite())
		}
		h.advance()
		h.requireOutcomeOfOriginal(contentsQuery)
	}
}

// runSeeds calls followStatement for seeds below count. A statement is random where getStatement returns "".
func runSeeds(t *testing.T, count int, getStatement func(seed int) string) {
	for shard := range shardCount {
		t.Run(strconv.Itoa(shard), func(t *testing.T) {
			t.Parallel()
			connection := connectWithChangeLog(t, propertySchema)
			pgtest.Execute(t, connection, "CREATE TEMPORARY TABLE scratch (id int, a int, b int)")
			for seed := shard; seed < count; seed += shardCount {
				t.Run("seed="+strconv.Itoa(seed), func(t *testing.T) {
					random := newGenerator(seed)
					followStatement(t, connection, random, cmp.Or(getStatement(seed), random.drawStatement()))
				})
			}
		})
	}
}

func TestRandomStatementsEqualTheirRepairedForms(t *testing.T) {
	t.Parallel()
	runSeeds(t, *seedCount, func(int) string { return "" })
}

// PostgreSQL materializes a WITH query that has two references. Each such statement must be rejected, or be followed correctly.
func TestRandomStatementsWithMaterializedQueries(t *testing.T) {
	t.Parallel()
	connection := connectWithChangeLog(t, propertySchema)
	pgtest.Execute(t, connection, "CREATE TEMPORARY TABLE scratch (id int, a int, b int)")
	statementCount := 0
	for seed := range *seedCount {
		random := newGenerator(seed)
		inlined := random.drawStatement()
		sql := strings.ReplaceAll(inlined, "NOT MATERIALIZED ", "")
		if sql == inlined {
			continue
		}
		statementCount++
		t.Run("seed="+strconv.Itoa(seed), func(t *testing.T) {
			if _, err := relational.Analyze(t.Context(), connection, sql); !relational.NeedsMaterialization(err) {
				followStatement(t, connection, random, sql)
			}
		})
	}
	require.Positive(t, statementCount)
}

func TestListedStatementsEqualTheirRepairedForms(t *testing.T) {
	t.Parallel()
	statements, err := syntax.Parse(statementsFile)
	require.NoError(t, err)
	runSeeds(t, max(*seedCount, len(statements)), func(seed int) string {
		statement := statements[seed%len(statements)]
		return statementsFile[statement.Start:statement.End]
	})
}
