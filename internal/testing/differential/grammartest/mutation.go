package grammartest

import (
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// mutationTemplates replace a token or a bracket, which is "%". They have the syntax that the grammar lacks.
var mutationTemplates = []string{
	"", "()", "*", "%.*", "(%).*", "(%).amount", "%[1]", "(%)[1:]", "%, %", "(%, %)", "ROW()", "ROW(%)", "ROW(%.*)", "DEFAULT", "NULL", "0", "99", "-1", "$1", "''",
	"'{}'", "B'1'", "1e3", "ARRAY[]::int[]", "ARRAY[%, %]", "ARRAY(SELECT %)", "(SELECT)", "(SELECT %, %)", "(VALUES (%), (%, %))", "(VALUES (%))", "(TABLE %)",
	"(SELECT % UNION SELECT)", "(SELECT * FROM %)", "(WITH RECURSIVE r (a, b) AS (SELECT % UNION SELECT a FROM r) TABLE r)", "(WITH w AS (SELECT %) TABLE w)",
	"%()", "%(*)", "%(a => %)", "%(VARIADIC %)", "pg_catalog.%", "a.b.%", "a.b.c.%", "pgland_new.%", "pgland_old.%", "pg_temp.%", "old.%", "new.%", "excluded.%",
	"ctid", "tableoid", "xmin", "current_schema", "localtime(0)", "now()", "random()", "nextval(%)", "setval(%)", "set_config(%)", "current_setting(%)", "format(%)",
	"format(%, %)", "coalesce(%)", "nullif(%, %)", "greatest(%)", "count()", "count(%.*)", "sum(%)", "sum(%) OVER ()", "rank() OVER w", "grouping(%)",
	"mode() WITHIN GROUP (ORDER BY %)", "generate_series(1, %)", "unnest(%)", "unnest(ARRAY[1], ARRAY[%])", "merge_action()", "CASE WHEN % THEN % END", "CASE % WHEN % THEN 1 END",
	"% IN (%)", "% IN (SELECT)", "(%, %) IN ((%, %), (%))", "(%, %) = (%, %, %)", "% = ANY (%)", "% = ALL ('{}')", "% BETWEEN SYMMETRIC % AND %", "% IS NULL",
	"% IS JSON", "% IS DOCUMENT", "% IS NOT DISTINCT FROM %", "NOT %", "- %", "% OR %", "%::text", "%::record", "% COLLATE \"C\"", "% AT LOCAL", "% OPERATOR(pg_catalog.=) %",
	"JSON_OBJECT('a': %)", "JSON_ARRAY(SELECT %)", "JSON_ARRAYAGG(%)", "JSON_VALUE(%, '$' DEFAULT % ON ERROR)", "xmlelement(NAME a, %)",
	"JSON_TABLE('[1]', '$[*]' COLUMNS (c1 int PATH '$'))", "XMLTABLE('/a' PASSING '<a/>' COLUMNS c1 int)", "ROWS FROM (unnest(ARRAY[1]), now())",
	"json_to_record('{}') AS r (c1 int)", "ONLY %", "LATERAL %", "% (a)", "% (a, b, c, d, e, f, g, h, i, j, k, l, m, n)", "% AS a", "% WITH ORDINALITY", "% TABLESAMPLE SYSTEM (100)",
	"% NATURAL JOIN (SELECT) n", "% FULL JOIN (SELECT 1 id) n USING (id) AS j", "% CROSS JOIN %", "% DISTINCT", "% DISTINCT ON (9)", "% ORDER BY 9", "% ORDER BY 1 USING <",
	"% GROUP BY 9", "% GROUP BY ()", "% GROUP BY CUBE (1), GROUPING SETS ((), 1)", "% HAVING true", "% LIMIT ALL", "% LIMIT NULL", "% ORDER BY 1 FETCH FIRST ROW WITH TIES",
	"% FOR UPDATE", "% FOR SHARE OF a", "% UNION %", "% EXCEPT SELECT", "% RETURNING *", "% RETURNING old.*, new", "% ON CONFLICT DO NOTHING", "% DEFAULT VALUES",
	"% OVERRIDING USER VALUE", "CURRENT OF a", "% INTO a", "% USING %", "EXPLAIN ANALYZE %", "PREPARE a AS %", "DECLARE a CURSOR FOR %", "%; %",
}

// Mutator edits SQL at random, by tokens and brackets. Most results are invalid.
type Mutator struct{ *generator }

// NewMutator returns a Mutator whose results depend only on seed and on its inputs.
func NewMutator(seed uint64) Mutator { return Mutator{newGenerator(seed)} }

// splitTokens keeps white space with the preceding token, and also splits a dollar-quoted body.
func splitTokens(sql string) (tokens []string) {
	for sql != "" {
		kind, length := syntax.ReadSpan(sql)
		switch {
		case kind == syntax.SpanQuoted && sql[0] == '$':
			length = strings.IndexByte(sql[1:], '$') + 2
		case kind == syntax.SpanOther && strings.ContainsAny(sql[:1], "0123456789"):
			length = len(sql) - len(strings.TrimLeft(sql, "0123456789"))
		}
		length += syntax.MeasureBlankText(sql[length:], true)
		tokens, sql = append(tokens, sql[:length]), sql[length:]
	}
	return tokens
}

// pickRange returns the indexes of up to maxCount consecutive elements. An element is a
// bracket with its content, a qualified name, or another token.
func (m Mutator) pickRange(tokens []string, maxCount int) (start, end int) {
	start = m.random.IntN(len(tokens))
	end = start
	for depth, count := 0, m.drawInteger(1, maxCount); end < len(tokens) && count > 0; end++ {
		switch tokens[end][0] {
		case '(', '[':
			depth++
		case ')', ']':
			depth--
		}
		if depth < 0 {
			break
		}
		if depth == 0 && tokens[end][0] != '.' && (end+1 == len(tokens) || tokens[end+1][0] != '.') {
			count--
		}
	}
	return start, end
}

// MutateSQL returns sql, which must not be empty, with one edit.
func (m Mutator) MutateSQL(sql string) string {
	tokens := splitTokens(sql)
	start, end := m.pickRange(tokens, pickItem(m.generator, []int{1, 1, 1, 2, 6}))
	var replacement string
	switch percentile := m.random.IntN(100); {
	case percentile < 60:
		replacement = strings.ReplaceAll(m.pickText(mutationTemplates...), "%", strings.Join(tokens[start:end], ""))
	case percentile < 85:
		otherStart, otherEnd := m.pickRange(tokens, pickItem(m.generator, []int{1, 1, 3}))
		replacement = strings.Join(tokens[otherStart:otherEnd], "")
	}
	return strings.Join(slices.Replace(tokens, start, end, " "+replacement+" "), "")
}
