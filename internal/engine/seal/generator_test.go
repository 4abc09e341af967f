package seal_test

import (
	"fmt"
	"strings"

	"github.com/pgland/pgland/internal/sql/footprint"
)

// generator produces SQL for testdata/oracle.sql.
type generator struct {
	// drawIndex returns a number from 0 to count-1.
	drawIndex func(count int) int
	// tables are the tables that the proposal and the customers use.
	tables []string
}

var (
	keyedTables = []string{"by_integer", "by_text", "by_uuid", "by_pair", "partitioned", "full_identity"}
	allTables   = append([]string{"keyless", "with_unique", "parent", "child", "with_trigger"}, keyedTables...)
	// relatedTables lists what a use of a table can also read or write.
	relatedTables = map[string][]string{"parent": {"child"}, "child": {"parent"}, "with_trigger": {"by_integer", "by_pair"}}
)

const maxID = 26

func (g *generator) choose(options ...string) string { return options[g.drawIndex(len(options))] }

// expand chooses a template and replaces each {name} in it by generated SQL.
// {name:x} qualifies the generated columns with x.
func (g *generator) expand(templates ...string) string {
	var result strings.Builder
	template, table := g.choose(templates...), g.choose(g.tables...)
	for {
		before, rest, isFound := strings.Cut(template, "{")
		if result.WriteString(before); !isFound {
			return result.String()
		}
		var placeholder string
		placeholder, template, _ = strings.Cut(rest, "}")
		name, qualifier, _ := strings.Cut(placeholder, ":") // "@" stands for the qualifier until it is known.
		if qualifier != "" && qualifier != "@" {
			qualifier += "."
		}
		result.WriteString(strings.ReplaceAll(g.generate(name, table), "@", qualifier))
	}
}

func (g *generator) generate(name, table string) string {
	switch name {
	case "table":
		return table
	case "other":
		return g.choose(g.tables...)
	case "source":
		return g.choose(append([]string{"simple_view", "joined_view"}, append(g.tables, g.tables...)...)...)
	case "id":
		return fmt.Sprint(1 + g.drawIndex(maxID))
	case "small":
		return fmt.Sprint(g.drawIndex(13))
	case "text":
		return g.choose("'ab'", "'ac'", "'b'", "'a%'")
	case "time":
		return fmt.Sprintf("'2027-01-0%d %s'", 1+g.drawIndex(5), g.choose("00:00+00", "12:00", "14:00+02", "05:30:00.5-03"))
	case "compare":
		return g.choose("=", "<", "<=", ">", ">=", "<>")
	case "join":
		return g.choose("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
	case "row":
		id := g.generate("id", "")
		return g.expand(fmt.Sprintf("(%s, 'k%[1]s', md5('%[1]s')::uuid, {small}, {small}, {text}, {time}::timestamptz, {small} * 1.5)", id))
	case "key":
		return g.generateKeyCondition(table)
	case "range":
		return g.expand("@id BETWEEN {small} AND {id}", "@a {compare} {small}", "{small} {compare} @b", "@n {compare} {small}.5",
			"@at {compare} {time}", "@s = {text}", "@s LIKE 'a%'", "@a IN ({small}, {small})", "@a IS NULL", "@id > {id}")
	case "condition":
		return g.expand("{range:@}", "{range:@}", "@id = {id}", "@id IN ({id}, {id}, {id})", "({condition:@} AND {condition:@})",
			"({condition:@} OR {condition:@})", "NOT ({condition:@})", "@a + @b > {small}", "@a NOT IN ({small}, {small})",
			"@a NOT IN ({small}, NULL)", "@a NOT BETWEEN {small} AND {small}", "@a = @b", "(@a, @b) = ({small}, {small})",
			"@id = ANY (ARRAY[{id}, {id}])", "@a <> ALL (ARRAY[{small}])", "@s < {text}", "@s NOT LIKE 'a_'", "@a = {small} + 1",
			"(@a > {small}) IS NOT TRUE", "@a IS DISTINCT FROM {small}", "@b = get_b({id})", "@a = {small}.5", "@at::date = {time}::date",
			"upper(@s) = 'AB'", "@b % 3 = 1", "@id = (SELECT a FROM {other} WHERE id + 0 = {id} ORDER BY a LIMIT 1)",
			"@id = ANY (ARRAY(SELECT a FROM {other} WHERE {range} AND b % 2 = 0))", "@id IN (SELECT id FROM {other} WHERE {range} ORDER BY {order} LIMIT 3)")
	case "failing write":
		return g.expand("INSERT INTO {table} VALUES {row}", "UPDATE {table} SET id = {id} WHERE {key}", "UPDATE {table} SET a = {id} WHERE {key}",
			"UPDATE {table} SET n = n + 9995 WHERE {key}", "DELETE FROM {table} WHERE {key}; PERFORM 1 / ({small} - count(*)) FROM {other} WHERE {range}")
	case "copied":
		return g.choose("a", "b", "n")
	case "copy write":
		return g.expand("SELECT 1", "SELECT 1", "UPDATE copied SET id = id + 1", "INSERT INTO copied VALUES ({id})", "DO $$ BEGIN INSERT INTO copied VALUES ({id}); END $$")
	case "order":
		return g.choose("id", "id DESC", "a, id", "a DESC, id", "a NULLS FIRST, id", "at DESC NULLS LAST, id", "s, id")
	case "assignment":
		return g.expand("b = @b + {small}", "b = @b + 1", "a = {small}", "a = @a + 1", "s = {text}", "b = @b * 2", "a = @b", "a = NULL",
			"at = {time}", "n = @n - 1.5", "b = @b + coalesce(@a, 0)", "id = @id + 100", "(a, s) = ({small}, {text})")
	}
	panic("unknown placeholder " + name)
}

func (g *generator) generateKeyCondition(table string) string {
	var conditions []string
	for range 1 + g.drawIndex(3) {
		format := map[string]string{"by_text": "@code = 'k%s'", "by_uuid": "@token = md5('%s')::uuid", "by_pair": "(@id, @code) = (%s, 'k%[1]s')"}[table]
		if format == "" {
			format = "@id = %s"
		}
		conditions = append(conditions, fmt.Sprintf(format, g.generate("id", "")))
	}
	return "(" + strings.Join(conditions, " OR ") + ")"
}

// formatEffect makes every row of a query part of the execution's outcome.
func formatEffect(query string) string {
	return "-- pgland:effect webhook\nSELECT 'key' || md5($query$" + query + "$query$) AS idempotency_key, " +
		"jsonb_build_object('rows', jsonb_agg(to_jsonb(q) ORDER BY q::text)) AS payload FROM (" + query + ") q;\n"
}

// generateSimpleProposal uses only key and range predicates, and every value that it reads affects its outcome.
func (g *generator) generateSimpleProposal() string {
	change := g.expand("UPDATE {table} SET b = b + 1 WHERE {key}", "UPDATE {table} SET b = b + 1 WHERE {range}",
		"UPDATE {table} SET b = b * 2 + 1 WHERE {key}", "UPDATE {table} SET s = 'new' WHERE {range} AND {range}",
		"DELETE FROM {table} WHERE {key}", "DELETE FROM {table} WHERE {range} AND {range}", "SELECT 1")
	return change + ";\n" + formatEffect(g.expand("SELECT id, code, token, a FROM {table} WHERE {key}",
		"SELECT id, code, token, n FROM {table} WHERE {range} AND {range}", "SELECT 1"))
}

func (g *generator) generateQuery() string {
	return g.expand(
		"SELECT id, a FROM {source} WHERE {condition}",
		"SELECT * FROM {table} WHERE {key}",
		"SELECT count(*), sum(b) FROM {source} WHERE {condition}",
		"SELECT x.id, y.b FROM {source} x {join} {source} y ON y.id = x.a WHERE {condition:x}",
		"SELECT x.id, y.b FROM {table} x LEFT JOIN {other} y ON y.id = x.a AND {condition:y} AND {condition:x} WHERE {key:x}",
		"SELECT x.id FROM {table} x LEFT JOIN {other} y ON y.id = x.a WHERE y.s IS NULL AND {key:x}",
		"SELECT id, y.b FROM {table} x {join} {other} y USING (id) WHERE id IN ({id}, {id})",
		"SELECT z.s FROM {table} x JOIN {other} y ON y.id = x.a {join} {other} z ON z.id = y.b WHERE {key:x}",
		"SELECT id FROM {table} x WHERE id IN (SELECT a FROM {source} WHERE {condition})",
		"SELECT id FROM {table} x WHERE {key:x} AND a NOT IN (SELECT b FROM {source} WHERE {condition})",
		"SELECT id FROM {table} x WHERE EXISTS (SELECT FROM {other} y WHERE y.a = x.id AND {condition:y} AND {condition:x})",
		"SELECT id FROM {table} x WHERE NOT EXISTS (SELECT FROM {other} y WHERE y.a = x.id AND {condition:x})",
		"SELECT id FROM {table} x WHERE EXISTS (SELECT count(*) FROM {other} y WHERE y.a = x.id AND y.id = {id})",
		"SELECT id, (SELECT max(b) FROM {other} y WHERE y.id = x.a) FROM {table} x WHERE {key:x}",
		"SELECT id FROM (SELECT * FROM {source} ORDER BY b, id, code LIMIT 5) x WHERE {condition}",
		"SELECT id, s FROM {table} WHERE {condition} ORDER BY {order} LIMIT 2",
		"SELECT b AS a, a AS b, id FROM {table} WHERE {range} ORDER BY a, id OFFSET 1 LIMIT 2",
		"SELECT id, a FROM (SELECT id, a, rank() OVER (ORDER BY b) AS b FROM {table}) x WHERE id = {id} AND b < {small}",
		"SELECT a, total FROM (SELECT a, sum(b) AS total FROM {table} GROUP BY a) x WHERE a = {small}",
		"SELECT id FROM (SELECT b AS id, id AS b FROM {table}) x WHERE id = {small}",
		"WITH c AS (SELECT * FROM {table} WHERE {condition}) SELECT x.id, y.b FROM c x JOIN c y ON y.id = x.a WHERE {condition:x}",
		"SELECT x.id, y.a FROM {table} x LEFT JOIN LATERAL (SELECT x.a, b FROM {other} WHERE id = x.b) y ON y.a = {small} WHERE {condition:x}",
		"SELECT a FROM {table} WHERE {condition} EXCEPT SELECT b FROM {other} WHERE {condition}",
		"SELECT y.id, y.b FROM (SELECT a FROM {table} WHERE {key} UNION ALL SELECT id FROM {other} WHERE {range}) x JOIN {other} y ON y.id = x.a",
		"SELECT array_agg(id) FROM (SELECT * FROM {table} WHERE {range} ORDER BY a, id) x",
		"SELECT a, s, count(*) FROM {table} WHERE {condition} GROUP BY ROLLUP (a, s)",
		"SELECT id, (SELECT max(v) FROM (VALUES (x.a), (x.b)) t (v)) FROM {table} x WHERE {key:x}",
		"SELECT id FROM {table} x WHERE s = 'ab' AND b {compare} {small}",
		"SELECT id, b FROM pgland_new.{table}",
		"SELECT o.id, n.s FROM pgland_old.{table} o JOIN pgland_new.{table} n USING (id) WHERE {condition:o}",
		"SELECT n.id, y.b FROM pgland_new.{table} n JOIN {other} y ON y.id = n.a",
	)
}

func (g *generator) generateStatement() string {
	return g.expand(
		"UPDATE {table} SET {assignment} WHERE {key}",
		"UPDATE {table} SET {assignment} WHERE {condition}",
		"UPDATE simple_view SET {assignment} WHERE {condition}",
		"DELETE FROM {table} WHERE {key}",
		"DELETE FROM {table} WHERE {condition} AND {condition}",
		"INSERT INTO {table} VALUES {row}",
		"INSERT INTO {table} VALUES {row}, {row} ON CONFLICT DO NOTHING",
		"INSERT INTO by_integer AS x VALUES {row} ON CONFLICT (id) DO UPDATE SET {assignment:x} WHERE {condition:x}",
		"INSERT INTO {table} SELECT id + 30, code || 'x', md5(code)::uuid, a, b, s, at, n FROM {other} WHERE {condition}",
		"UPDATE {table} x SET {assignment:x} FROM {other} y WHERE x.id = y.a AND {condition:y}",
		"UPDATE {table} x SET b = x.b + v.amount FROM (VALUES ({small}, 2), (1{small}, 3)) v (id, amount) WHERE x.id = v.id",
		"UPDATE {table} SET a = (SELECT max(a) FROM {source} WHERE {condition}) WHERE {key}",
		"WITH gone AS (DELETE FROM {table} WHERE {key} RETURNING a) UPDATE by_text SET b = b + 1 WHERE id IN (TABLE gone)",
		"WITH changed AS (UPDATE {table} SET a = a + 1 WHERE {key} RETURNING a) UPDATE by_uuid SET b = b + 1 WHERE id IN (TABLE changed)",
		"MERGE INTO {table} x USING (VALUES {row}) v ON x.id = v.column1 WHEN MATCHED AND {condition:x} THEN UPDATE SET {assignment:x} "+
			"WHEN NOT MATCHED THEN INSERT VALUES (column1, column2, column3, column4, column5, column6, column7, column8)",
		"MERGE INTO {table} x USING (SELECT DISTINCT a FROM {other} WHERE {condition}) y ON x.id = y.a WHEN MATCHED THEN UPDATE SET b = x.b + 1 "+
			"WHEN NOT MATCHED BY SOURCE AND {condition:x} THEN DELETE",
		"SELECT add_to_b({id}, {small})",
		"DO $$ BEGIN {failing write}; EXCEPTION WHEN others THEN UPDATE by_text SET b = b + 1 WHERE id = 1; END $$",
		"UPDATE {table} SET {assignment} WHERE id IN (SELECT id FROM {table} WHERE {condition} ORDER BY {order} LIMIT 4)",
		"DELETE FROM by_integer WHERE ctid IN (SELECT ctid FROM by_integer WHERE {condition} ORDER BY {order} LIMIT 4)",
		"INSERT INTO keyless SELECT * FROM {other} WHERE {range}; DELETE FROM {table} WHERE id IN (SELECT a FROM keyless WHERE {range})",
		"DO $$ DECLARE r record; BEGIN FOR r IN SELECT a AS id, b FROM {other} WHERE {condition} ORDER BY 1, 2 LOOP "+
			"UPDATE {table} SET b = b + r.b WHERE id = r.id; END LOOP; END $$",
		"DO $$ DECLARE v int; w bigint; BEGIN SELECT b, a INTO w, v FROM {other} WHERE {condition} ORDER BY id, code; "+
			"UPDATE {table} SET {assignment} WHERE id = v; END $$",
		"CREATE TEMP TABLE listed (n numeric, id int); INSERT INTO listed VALUES (1, {id}), (2, {id}.4); INSERT INTO listed (id) VALUES ({id}); "+
			"UPDATE {table} x SET {assignment:x} WHERE x.id IN (SELECT id FROM listed); DROP TABLE listed",
		"CREATE TEMP TABLE copied (id bigint); INSERT INTO copied SELECT {copied} FROM {other} WHERE {condition}; {copy write}; "+
			"DELETE FROM {table} WHERE id IN (TABLE copied); DROP TABLE copied",
		"DO $$ DECLARE k int := {id}; v int; BEGIN SELECT max(a) INTO v FROM {table} WHERE id = k; "+
			"IF v > 3 THEN UPDATE {other} SET {assignment} WHERE id = v; END IF; END $$",
		"DO $$ BEGIN FOR i IN 1..3 LOOP UPDATE {table} SET a = a + 1, b = b + length(s || 'x') WHERE a IN ({small}, {small}) AND s <> ''; END LOOP; END $$",
		"DO $$ DECLARE v int; BEGIN FOR i IN 1..4 LOOP UPDATE {table} SET {assignment} WHERE id = i + {small} AND {condition}; "+
			"SELECT a INTO v FROM by_integer WHERE id = i * 2 FOR UPDATE; DELETE FROM {other} WHERE a = v AND b > i; END LOOP; END $$",
		"DO $$ BEGIN FOR i IN 1..3 LOOP UPDATE {table} x SET b = x.b + 1 WHERE id IN (SELECT a FROM {source} WHERE id BETWEEN i * 5 AND i * 5 + 2); END LOOP; END $$",
		"SELECT add_to_b(a, 1) FROM {other} WHERE {condition}",
		"UPDATE {table} x SET {assignment:x} FROM unnest(ARRAY[{small}, 1{small}]) listed WHERE x.id = listed",
		"DO $$ BEGIN EXECUTE 'UPDATE {table} SET b = b * 2 WHERE id = ' || {id}; END $$",
		"CREATE TEMP TABLE picked ON COMMIT DROP AS SELECT a FROM {other} WHERE {condition}; DELETE FROM {table} WHERE id IN (TABLE picked); DROP TABLE picked",
	)
}

func (g *generator) generateProposal(method footprint.Method) string {
	var source strings.Builder
	if method == footprint.MethodObserved {
		for range g.drawIndex(4) {
			source.WriteString("SET LOCAL enable_" + g.choose("seqscan", "seqscan", "indexscan", "bitmapscan", "hashjoin", "nestloop", "sort", "hashagg") + " = off;\n")
		}
		if g.drawIndex(3) > 0 { // Only a trace can describe what follows hidden SQL.
			source.WriteString(hideSQL(g.generateStatement()) + ";\n")
		}
	}
	for range 1 + g.drawIndex(3) {
		source.WriteString(g.generateStatement() + ";\n")
	}
	return source.String() + formatEffect(g.generateQuery())
}

// generateCustomerWrite writes one or two rows of tables.
func (g *generator) generateCustomerWrite(tables []string) string {
	customer := generator{drawIndex: g.drawIndex, tables: tables}
	return customer.expand("UPDATE {table} SET {assignment} WHERE id = {id}", "UPDATE {table} SET {assignment} WHERE id = {small}",
		"UPDATE {table} SET a = {small} WHERE id = {id}", "UPDATE {table} SET b = {small} WHERE id = {id}",
		"UPDATE {table} SET id = {id} WHERE id = {id}", "DELETE FROM {table} WHERE id = {id}", "INSERT INTO {table} VALUES {row}")
}
