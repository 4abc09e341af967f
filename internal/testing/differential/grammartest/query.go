package grammartest

import (
	"fmt"
	"slices"
)

// source is an item of a FROM clause.
type source struct {
	sql    string
	values []value
	// key identifies a row. It is empty if nothing is known to.
	key []value
}

// shape describes a query's output, whose columns are called c1, c2 and so on.
type shape struct {
	// families are ordered families.
	families []*family
	// isCanonical means that equal values must be identical, because the consumer
	// keeps an arbitrary one of them.
	isCanonical bool
}

func (g *generator) generateShape(s scope) shape {
	return shape{families: []*family{g.pickScopeFamily(s, isOrderedFamily), g.pickFamily(isOrderedFamily)}}
}

func (output shape) requireCanonical() shape {
	output.isCanonical = true
	return output
}

// describeRelation returns a relation called name that has the columns of output.
func (output shape) describeRelation(name string) *table {
	relation := &table{name: name, references: []string{name}}
	for index, f := range output.families {
		relation.columns = append(relation.columns, &column{name: fmt.Sprint("c", index+1), family: f})
	}
	return relation
}

// formatSelectList calls generateColumn for each column of output.
func (output shape) formatSelectList(generateColumn func(index int, f *family) string) string {
	var items []string
	for index, f := range output.families {
		expression := generateColumn(index, f)
		if output.isCanonical {
			expression = f.formatCanonical(expression)
		}
		items = append(items, fmt.Sprintf("%s AS c%d", expression, index+1))
	}
	return joinList(items)
}

// aliasRelation returns sql, which has the columns of relation, under a new alias.
func (g *generator) aliasRelation(relation *table, sql string) source {
	alias := g.allocateName("r")
	return source{sql: sql + " AS " + alias, values: listValues(alias+".", relation.columns), key: listValues(alias+".", relation.key)}
}

// referenceTable returns a name of relation, and records its use.
func (g *generator) referenceTable(relation *table) string {
	if slices.Contains(g.tables, relation) {
		g.usedTables = append(g.usedTables, relation)
	}
	return pickItem(g, relation.references)
}

func (g *generator) generateScan(s scope) source {
	g.scanBudget--
	written := filterItems(g.writtenTables, func(candidate *table) bool { return candidate.hasImages })
	if s.allowsImages && len(written) > 0 && g.drawPercent(45) {
		relation := pickItem(g, written)
		if !slices.Contains(g.current.ImageTables, relation.qualifiedName) {
			g.current.ImageTables = append(g.current.ImageTables, relation.qualifiedName)
		}
		return g.aliasRelation(relation, g.pickText("pgland_new.", "pgland_new.", "pgland_old.")+relation.name)
	}
	return g.scanTable(pickItem(g, s.relations))
}

func (g *generator) scanTable(relation *table) source {
	if relation.hasChild && g.drawPercent(30) {
		return g.aliasRelation(relation, "ONLY "+g.referenceTable(relation))
	}
	return g.aliasRelation(relation, g.referenceTable(relation))
}

// generateSource returns a scan, a join or a subquery. s must have relations.
func (g *generator) generateSource(s scope) source {
	switch {
	case g.scanBudget > 1 && g.drawFeature("join", 35):
		return g.generateJoin(s)
	case g.scanBudget > 1 && !g.isRowWise && g.drawFeature("merging join", 10):
		return g.generateMergingJoin(s.replaceValues(nil))
	case g.scanBudget > 0 && !g.isRowWise && g.drawFeature("derived table", 30):
		return g.generateDerivedTable(g.generateShape(s), s.replaceValues(nil))
	}
	return g.generateScan(s)
}

func (g *generator) generateDerivedTable(output shape, s scope) source {
	return g.aliasRelation(output.describeRelation(""), "("+g.generateQuery(output, s)+")")
}

func (g *generator) generateJoin(s scope) source {
	g.scanBudget--
	left := g.generateSource(s)
	g.scanBudget++
	if g.drawFeature("lateral join", 15) {
		output := g.generateShape(s).requireCanonical()
		inner := g.generateScan(s)
		query := "SELECT " + g.generateProjection(output, s.replaceValues(inner.values)) + " FROM " + inner.sql + g.generateCorrelation(left.values, inner, s)
		right := g.aliasRelation(output.describeRelation(""), "LATERAL ("+query+g.generateTotalOrder(len(output.families))+" LIMIT 2)")
		return source{sql: "(" + left.sql + g.pickText(" JOIN ", " LEFT JOIN ") + right.sql + " ON true)", values: slices.Concat(left.values, right.values)}
	}
	if g.drawFeature("set-returning function", 10) {
		call := g.expandTemplate(g.pickText("unnest($array)", "generate_series(1, $integer % 3)"), scope{values: left.values}, 0)
		right := g.aliasRelation(shape{families: []*family{integerFamily, integerFamily}}.describeRelation(""), call+" WITH ORDINALITY")
		return source{sql: "(" + left.sql + " CROSS JOIN " + right.sql + " (c1, c2))", values: slices.Concat(left.values, right.values)}
	}
	right := g.generateSource(s)
	values := slices.Concat(left.values, right.values)
	condition := g.generateJoinCondition(left.values, right.values, s)
	if g.drawPercent(20) {
		condition += " AND " + g.generatePredicate(values, s)
	}
	kind := g.generateJoinKind()
	return source{sql: fmt.Sprintf("(%s %s %s ON %s)", left.sql, kind, right.sql, condition), values: values}
}

func (g *generator) generateJoinKind() string {
	return g.pickText("JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
}

// generateMergingJoin returns a join whose first column is merged from both sides.
func (g *generator) generateMergingJoin(s scope) source {
	output := g.generateShape(s).requireCanonical()
	g.scanBudget--
	left := g.generateDerivedTable(output, s)
	g.scanBudget++
	right := g.generateDerivedTable(shape{families: output.families[:1], isCanonical: true}, s)
	join := fmt.Sprintf(g.pickText("(%s %s %s USING (c1))", "(%s NATURAL %s %s)"), left.sql, g.generateJoinKind(), right.sql)
	return g.aliasRelation(output.describeRelation(""), join)
}

// generateKeyedSource returns a source whose key is not empty.
func (g *generator) generateKeyedSource(s scope) source {
	keyed := filterItems(s.relations, func(candidate *table) bool { return len(candidate.key) > 0 })
	if len(keyed) > 0 && (g.drawPercent(40) || (g.isRowWise && g.drawPercent(60))) {
		g.scanBudget--
		return g.scanTable(pickItem(g, keyed))
	}
	output := g.generateShape(s).requireCanonical()
	relation := output.describeRelation("")
	relation.key = relation.columns[:1]
	s = s.replaceValues(nil)
	return g.aliasRelation(relation, "("+g.expandRule([]production{
		{"", 3, true, func() string { return g.generateGroupedQuery(output, s, "%s") }},
		{"values list", 2, isKeyFamily(output.families[0]), func() string {
			var rows []string
			for _, index := range g.random.Perm(maxInitialKey + 2)[:4] {
				rows = append(rows, "("+g.generateKeyLiteral(output.families[0], index+1)+", "+g.generateLiteral(output.families[1])+")")
			}
			return "SELECT * FROM (VALUES " + joinList(rows) + ") AS list (c1, c2)"
		}},
		{"distinct on", 2, true, func() string { return g.generateDistinctOn(output, s) }},
	})+")")
}

func (g *generator) generateWhere(from source, s scope) string {
	if g.drawPercent(40) {
		return ""
	}
	return " WHERE " + g.generatePredicate(from.values, s)
}

func (g *generator) generateProjection(output shape, s scope) string {
	return output.formatSelectList(func(_ int, f *family) string { return g.generateExpression(f, s, g.drawInteger(0, 1)) })
}

func (g *generator) generateDirection() string {
	return g.pickText("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST")
}

// generateTotalOrder sorts by all columnCount output columns.
func (g *generator) generateTotalOrder(columnCount int) string {
	var items []string
	for index := range columnCount {
		items = append(items, fmt.Sprint(index+1, g.generateDirection()))
	}
	return " ORDER BY " + joinList(items)
}

// generateQuery returns a query with any relational operator at its root.
func (g *generator) generateQuery(output shape, s scope) string {
	canonical := output.requireCanonical()
	isGeneral := !g.isRowWise
	return g.expandRule([]production{
		{"", 6, true, func() string { return "SELECT " + g.generateSelectBody(output, g.generateSource(s), s) }},
		{"group by", 4, isGeneral, func() string { return g.generateGroupedQuery(canonical, s, "%s") }},
		{"grouping sets", 1, isGeneral, func() string { return g.generateGroupedQuery(canonical, s, "ROLLUP (%s)") }},
		{"global aggregate", 2, true, func() string {
			from := g.generateSource(s)
			list := output.formatSelectList(func(_ int, f *family) string { return g.generateAggregate(f, s.replaceValues(from.values), "") })
			return "SELECT " + list + " FROM " + from.sql + g.generateWhere(from, s)
		}},
		{"distinct", 2, isGeneral, func() string { return "SELECT DISTINCT " + g.generateSelectBody(canonical, g.generateSource(s), s) }},
		{"distinct on", 1, isGeneral, func() string { return g.generateDistinctOn(canonical, s) }},
		{"window", 3, isGeneral, func() string { return g.generateWindowQuery(output, s) }},
		{"set operation", 3, isGeneral && g.scanBudget > 1, func() string {
			g.scanBudget--
			left := g.generateQuery(canonical, s)
			g.scanBudget++
			operator := g.pickText("UNION", "UNION", "INTERSECT", "EXCEPT") + g.drawText(50, " ALL")
			return fmt.Sprintf("(%s) %s (%s)", left, operator, g.generateQuery(canonical, s))
		}},
		{"top-N", 3, isGeneral, func() string {
			limit := fmt.Sprintf(g.pickText(" LIMIT %d", " LIMIT %d", " LIMIT %d OFFSET 2", " FETCH FIRST %d ROWS WITH TIES"), g.drawInteger(1, 6))
			return "SELECT " + g.generateSelectBody(canonical, g.generateSource(s), s) + g.generateTotalOrder(len(output.families)) + limit
		}},
		{"common table expression", 2, isGeneral && g.scanBudget > 0, func() string { return g.generateWithQuery(output, s) }},
		{"constant query", 1, true, func() string {
			return fmt.Sprintf("SELECT %s FROM generate_series(1, 4) AS series (number)", g.generateProjection(output, scope{values: []value{{"series.number", integerFamily}}}))
		}},
	})
}

func (g *generator) generateSelectBody(output shape, from source, s scope) string {
	return g.generateProjection(output, s.replaceValues(from.values)) + " FROM " + from.sql + g.generateWhere(from, s)
}

func (g *generator) generateDistinctOn(output shape, s scope) string {
	return "SELECT DISTINCT ON (1) " + g.generateSelectBody(output, g.generateSource(s), s) + g.generateTotalOrder(len(output.families))
}

// generateAggregate returns an aggregate of family f over the values of s. overClause may be empty.
func (g *generator) generateAggregate(f *family, s scope, overClause string) string {
	suffix := overClause
	if g.drawFeature("aggregate filter", 20) {
		suffix = " FILTER (WHERE " + g.generatePredicate(s.values, s) + ")" + overClause
	}
	if len(f.aggregates) > 0 {
		return f.formatCanonical("(" + g.expandTemplate(pickItem(g, f.aggregates), s, g.drawInteger(0, 1)) + suffix + ")")
	}
	return fmt.Sprintf("(max(%s::text)%s)::%s", f.formatCanonical(g.generateLeaf(f, s)), suffix, f.sqlType)
}

// generateGroupKey returns an expression that GROUP BY cannot take for a column number.
func (g *generator) generateGroupKey(f *family, from source) string {
	candidates := filterValues(from.values, f)
	if len(candidates) > 0 && g.drawPercent(75) {
		return pickItem(g, candidates).sql
	}
	return g.generateExpression(f, scope{values: from.values}, 1) + "::" + f.sqlType
}

// generateGroupedQuery groups by the first column of output, which must be canonical.
func (g *generator) generateGroupedQuery(output shape, s scope, groupingFormat string) string {
	from := g.generateSource(s)
	inner := s.replaceValues(from.values)
	groupKey := g.generateGroupKey(output.families[0], from)
	list := output.formatSelectList(func(index int, f *family) string {
		if index == 0 {
			return groupKey
		}
		return g.generateAggregate(f, inner, "")
	})
	query := "SELECT " + list + " FROM " + from.sql + g.generateWhere(from, s) + " GROUP BY " + fmt.Sprintf(groupingFormat, groupKey)
	if g.drawPercent(30) {
		query += " HAVING " + g.generateComparison(value{g.generateAggregate(integerFamily, inner, ""), integerFamily})
	}
	return query
}

// generateWindowQuery computes the last column of output with a window function.
func (g *generator) generateWindowQuery(output shape, s scope) string {
	from := g.generateScan(s)
	// Rows that tie on order are identical, so their own order does not matter.
	order := from.key
	if len(order) == 0 || g.drawPercent(25) {
		from = g.generateDerivedTable(g.generateShape(s).requireCanonical(), s.replaceValues(nil))
		order = from.values
	}
	inner := s.replaceValues(from.values)
	partition := g.drawText(80, "PARTITION BY "+g.generateGroupKey(g.pickScopeFamily(inner, isOrderedFamily), from))
	partialOrder := partition + " ORDER BY " + pickItem(g, filterOrderedValues(from.values)).sql + g.generateDirection()
	totalOrder := partialOrder + ", " + joinValues(order)
	list := output.formatSelectList(func(index int, f *family) string {
		if index < len(output.families)-1 {
			return g.generateLeaf(f, inner)
		}
		return g.expandRule([]production{
			{"", 3, f == integerFamily, func() string {
				return g.pickText("row_number()", "row_number()", "ntile(3)") + " OVER (" + totalOrder + ")"
			}},
			{"", 2, f == integerFamily, func() string { return g.pickText("rank()", "dense_rank()") + " OVER (" + partialOrder + ")" }},
			{"", 2, true, func() string {
				return fmt.Sprintf("%s(%s) OVER (%s)", g.pickText("lag", "lead", "first_value"), g.generateLeaf(f, inner), totalOrder)
			}},
			{"", 3, true, func() string {
				return g.generateAggregate(f, inner, " OVER ("+g.pickText(partition, partialOrder, totalOrder+" ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING")+")")
			}},
		})
	})
	return "SELECT " + list + " FROM " + from.sql + g.generateWhere(from, s)
}

func (g *generator) generateWithQuery(output shape, s scope) string {
	definedShape := g.generateShape(s).requireCanonical()
	relation := definedShape.describeRelation(g.allocateName("cte"))
	g.scanBudget--
	body := g.generateQuery(definedShape, s)
	g.scanBudget++
	definition := fmt.Sprintf("%s AS %s(%s)", relation.name, g.pickText("", "MATERIALIZED ", "NOT MATERIALIZED "), body)
	if g.drawFeature("recursive query", 25) {
		// The recursive term returns only values of one row of next, so the recursion ends.
		previous := g.scanTable(relation)
		next := g.generateScan(s)
		castColumn := func(index int, f *family) string { return fmt.Sprintf("c%d::%s", index+1, f.sqlType) }
		definition = fmt.Sprintf("RECURSIVE %[1]s AS (SELECT %[2]s FROM (%[3]s) AS base UNION SELECT %[2]s FROM (SELECT %[4]s FROM %[5]s JOIN %[6]s ON %[7]s) AS step)",
			relation.name, definedShape.formatSelectList(castColumn), body, g.generateProjection(definedShape, scope{values: next.values}),
			previous.sql, next.sql, g.generateJoinCondition(previous.values, next.values, scope{}))
	}
	s.relations = slices.Concat(s.relations, slices.Repeat([]*table{relation}, len(s.relations)))
	return "WITH " + definition + " SELECT " + g.generateSelectBody(output, g.scanTable(relation), s)
}

func joinValues(values []value) string {
	var items []string
	for _, item := range values {
		items = append(items, item.sql)
	}
	return joinList(items)
}
