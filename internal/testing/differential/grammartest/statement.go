package grammartest

import (
	"fmt"
	"slices"
	"strings"
)

// maxInsertedRows bounds the growth of a table by a join.
const maxInsertedRows = 12

// pickTarget returns the table that a statement writes.
func (g *generator) pickTarget() *table {
	target := pickItem(g, slices.Concat(g.tables, g.temporaryTables))
	g.writtenTables = append(g.writtenTables, target)
	return target
}

// generateWrite returns an INSERT, UPDATE, DELETE or MERGE of t.
func (g *generator) generateWrite(t *table, s scope) string {
	if g.isRowWise {
		s.relations = filterItems(s.relations, func(candidate *table) bool { return candidate != t })
	}
	insertWeight := 2
	if len(t.key) == 0 {
		insertWeight = 12
	}
	return g.expandRule([]production{
		{"", 10, true, func() string { return g.generateUpdate(t, g.scanTable(t), s) }},
		{"", 3, true, func() string { return g.generateDelete(t, g.scanTable(t), s) }},
		{"", 2, true, func() string { return g.generateInsertValues(t, s) + g.generateOnConflict(t, s, 30) }},
		{"", insertWeight, true, func() string {
			return g.generateInsertSelect(t, g.generateSource(s), s) + g.generateOnConflict(t, s, 85)
		}},
		{"merge", 3, true, func() string { return g.generateMerge(t, s) }},
	})
}

func (g *generator) allowOverwrite(t *table, columnName string) {
	overwritten := ColumnName{t.qualifiedName, columnName}
	if t.qualifiedName != "" && !slices.Contains(g.current.Overwrites, overwritten) {
		g.current.Overwrites = append(g.current.Overwrites, overwritten)
	}
}

// generateAssignments returns the list after SET. s has the values of the target row.
func (g *generator) generateAssignments(t *table, s scope) string {
	candidates := t.listWritableColumns()
	if !g.drawFeature("key update", 15) {
		candidates = candidates[len(t.key):]
	}
	var assignments []string
	for _, index := range g.random.Perm(len(candidates))[:g.drawInteger(1, 2)] {
		assigned := candidates[index]
		g.allowOverwrite(t, assigned.name)
		assignments = append(assignments, g.expandRule([]production{
			{"", 20, true, func() string { return assigned.name + " = " + g.generateColumnValue(assigned, s) }},
			{"assigned default", 1, true, func() string { return assigned.name + " = DEFAULT" }},
			{"row assignment", 1, true, func() string {
				return fmt.Sprintf(g.pickText("(%s) = ROW(%s)", "(%s) = (SELECT %s)"), assigned.name, g.generateColumnValue(assigned, s))
			}},
			{"division", 1, assigned.family == integerFamily, func() string { return assigned.name + g.expandTemplate(" = 60 / $integer", s, 1) }},
			{"", 8, assigned.family.name == "array", func() string { return assigned.name + g.expandTemplate("[2] = $integer", s, 1) }},
			{"", 8, assigned.family.name == "pair", func() string { return assigned.name + g.expandTemplate(".amount = $integer", s, 1) }},
			{"", 8, assigned.family.name == "jsonb", func() string { return assigned.name + g.expandTemplate("['n'] = to_jsonb($integer)", s, 1) }},
		}))
	}
	if t.hasTimestamp && g.drawPercent(30) {
		assignments = append(assignments, TimestampColumn+" = "+g.generateTransactionTime())
	}
	if t.hasRandom && g.drawPercent(30) {
		assignments = append(assignments, RandomColumn+" = "+g.generateRandomValue())
	}
	return joinList(assignments)
}

func (g *generator) generateColumnValue(assigned *column, s scope) string {
	if assigned.isReference {
		return g.generateExpression(assigned.family, s, g.drawInteger(0, 1))
	}
	expression := g.generateExpression(assigned.family, s, pickItem(g, []int{1, 1, 2, 3}))
	if assigned.isRequired && g.drawPercent(70) {
		return "COALESCE(" + expression + ", " + g.generateLiteral(assigned.family) + ")"
	}
	return expression
}

// generateTargetCondition selects rows of target, which is a scan of t.
func (g *generator) generateTargetCondition(t *table, target source, s scope) string {
	return g.expandRule([]production{
		{"", 10, true, func() string { return g.generatePredicate(target.values, s) }},
		{"", 2, len(target.key) > 0, func() string { return g.generateKeyLookup(target, s) }},
		{"", 10, len(s.values) > 0, func() string { return g.generateJoinCondition(s.values, target.values, s) }},
		{"limited write", 2, len(t.key) > 0 && !g.isRowWise, func() string {
			inner := g.scanTable(t)
			rest := fmt.Sprintf("FROM %s%s ORDER BY %s%s, %s LIMIT %d%s", inner.sql, g.generateWhere(inner, s), pickItem(g, filterOrderedValues(inner.values)).sql,
				g.generateDirection(), joinValues(inner.key), g.drawInteger(1, 5), g.drawText(20, " FOR UPDATE"))
			if t.hasImages && !t.isPartitioned && g.drawPercent(50) {
				return fmt.Sprintf(g.pickText("ctid IN (SELECT ctid %s)", "ctid = ANY (ARRAY(SELECT ctid %s))"), rest)
			}
			return fmt.Sprintf("(%s) IN (SELECT %s %s)", joinValues(target.key), joinValues(inner.key), rest)
		}},
		{"own timestamp", 1, t.hasTimestamp, func() string { return TimestampColumn + " = " + g.generateTransactionTime() }},
	})
}

func (g *generator) generateUpdate(t *table, target source, s scope) string {
	rowScope := s.addValues(target.values...)
	if g.canScan(s) && g.drawFeature("joined write", 35) {
		joined := g.generateKeyedSource(rowScope)
		return fmt.Sprintf("UPDATE %s SET %s FROM %s WHERE %s%s", target.sql, g.generateAssignments(t, rowScope.addValues(joined.values...)), joined.sql,
			g.generateKeyLookup(joined, rowScope), g.drawText(40, " AND "+g.generatePredicate(joined.values, rowScope)))
	}
	update := "UPDATE " + target.sql + " SET " + g.generateAssignments(t, rowScope)
	if g.drawPercent(15) {
		return update
	}
	return update + " WHERE " + g.generateTargetCondition(t, target, s)
}

func (g *generator) generateDelete(t *table, target source, s scope) string {
	g.allowOverwrite(t, "*")
	// The second condition keeps rows for the later cases.
	restriction := " AND " + g.generateComparison(filterOrderedValues(target.values)[0])
	if g.canScan(s) && g.drawFeature("joined write", 35) {
		joined := g.generateSource(s)
		return fmt.Sprintf("DELETE FROM %s USING %s WHERE %s%s", target.sql, joined.sql, g.generateJoinCondition(target.values, joined.values, s), restriction)
	}
	return "DELETE FROM " + target.sql + " WHERE " + g.generateTargetCondition(t, target, s) + restriction
}

// generateInsertedRow returns the names and the values of the columns that an insert into t sets.
func (g *generator) generateInsertedRow(t *table, s scope) (names, expressions []string) {
	for index, item := range t.listWritableColumns() {
		if index > 0 && !item.isRequired && g.drawPercent(25) {
			continue
		}
		names = append(names, item.name)
		if index == 0 && len(t.key) > 0 {
			expressions = append(expressions, g.generateNewKey(item.family, s))
		} else {
			expressions = append(expressions, g.generateColumnValue(item, s))
		}
	}
	return names, expressions
}

// generateNewKey returns a key that may or may not exist. It follows the first value of family f in s, if there is one.
func (g *generator) generateNewKey(f *family, s scope) string {
	candidates := filterValues(s.values, f)
	switch {
	case len(candidates) == 0:
		return g.generateKeyLiteral(f, g.drawInteger(maxInitialKey-2, 2*maxInitialKey-1))
	case f == integerFamily || f == numericFamily:
		return fmt.Sprintf("(%s + %d)", candidates[0].sql, pickItem(g, []int{0, 5, maxInitialKey, 30 + g.allocateNumber()}))
	}
	return candidates[0].sql
}

// formatInsert returns the part of an INSERT before its query.
func (g *generator) formatInsert(t *table, names []string) string {
	return fmt.Sprintf("INSERT INTO %s (%s)", g.referenceTable(t), joinList(names))
}

func (g *generator) generateInsertValues(t *table, s scope) string {
	names, expressions := g.generateInsertedRow(t, s)
	return g.formatInsert(t, names) + " VALUES (" + joinList(expressions) + ")"
}

func (g *generator) generateInsertSelect(t *table, from source, s scope) string {
	if len(from.key) == 0 && !g.isRowWise && g.drawPercent(60) {
		output := g.generateShape(s.replaceValues(from.values)).requireCanonical()
		limited := fmt.Sprintf("(SELECT DISTINCT ON (1) %s ORDER BY 1, 2 LIMIT %d)", g.generateSelectBody(output, from, s), maxInsertedRows)
		from = g.aliasRelation(output.describeRelation(""), limited)
	}
	rowScope := s.replaceValues(slices.Concat(from.values, s.values))
	names, expressions := g.generateInsertedRow(t, rowScope)
	rest := " FROM " + from.sql + " WHERE " + g.generatePredicate(from.values, s)
	overriding := ""
	switch {
	case t.hasSerial && g.drawFeature("overriding", 25):
		overriding = g.pickText(" OVERRIDING SYSTEM VALUE", " OVERRIDING USER VALUE")
		names = append(names, SerialColumn)
		expressions = append(expressions, fmt.Sprintf("(- (%d + abs(%s)))", 1000*g.allocateNumber(), g.generateNewKey(integerFamily, rowScope)))
	case t.hasSerial && s.isExecutedOnce && g.drawFeature("ordered insert", 50):
		names = append(names, BatchColumn, SortKeyColumn)
		expressions = append(expressions, fmt.Sprint(g.allocateNumber()), g.generateExpression(integerFamily, rowScope, 1))
		rest += fmt.Sprint(" ORDER BY ", len(expressions))
	}
	return g.formatInsert(t, names) + overriding + " SELECT " + joinList(expressions) + rest
}

// generateOnConflict returns an ON CONFLICT clause with the probability percent/100.
func (g *generator) generateOnConflict(t *table, s scope, percent int) string {
	if len(t.key) == 0 || g.isRowWise || !g.drawFeature("on conflict", percent) {
		return ""
	}
	if g.drawPercent(35) {
		return " ON CONFLICT DO NOTHING"
	}
	values := slices.Concat(listValues(t.name+".", t.columns), listValues("excluded.", t.listWritableColumns()))
	return fmt.Sprintf(" ON CONFLICT (%s) DO UPDATE SET %s%s",
		joinColumnNames(t.key), g.generateAssignments(t, s.addValues(values...)), g.drawText(30, " WHERE "+g.generatePredicate(values, s)))
}

func (g *generator) generateMerge(t *table, s scope) string {
	target := g.scanTable(t)
	matchedValues := target.values
	if len(target.key) > 0 && g.drawPercent(70) {
		matchedValues = target.key
	}
	joined := g.generateKeyedSource(s.replaceValues(matchedValues))
	condition := g.generateKeyLookup(joined, s.replaceValues(matchedValues))
	generateAction := func(values []value) string {
		if g.drawPercent(25) {
			return g.pickText("DELETE", "DO NOTHING")
		}
		return "UPDATE SET " + g.generateAssignments(t, s.addValues(values...))
	}
	bothValues := slices.Concat(target.values, joined.values)
	clauses := []string{fmt.Sprintf("MERGE INTO %s USING %s ON %s", target.sql, joined.sql, condition)}
	if g.drawPercent(40) {
		clauses = append(clauses, "WHEN MATCHED AND "+g.generatePredicate(bothValues, s)+" THEN "+generateAction(bothValues))
	}
	clauses = append(clauses, "WHEN MATCHED THEN "+generateAction(bothValues))
	if !g.isRowWise && g.drawPercent(60) {
		names, expressions := g.generateInsertedRow(t, s.replaceValues(joined.values))
		clauses = append(clauses, fmt.Sprintf("WHEN NOT MATCHED THEN INSERT (%s) VALUES (%s)", joinList(names), joinList(expressions)))
	}
	if g.drawPercent(25) {
		clauses = append(clauses, "WHEN NOT MATCHED BY SOURCE AND "+g.generatePredicate(target.values, s)+" THEN "+generateAction(target.values))
	}
	return strings.Join(clauses, " ")
}

// generateWritingCTE feeds the rows that one write returns to a write of another table.
func (g *generator) generateWritingCTE(s scope) string {
	first := g.pickTarget()
	target := g.scanTable(first)
	write := pickItem(g, []func(*table, source, scope) string{g.generateUpdate, g.generateUpdate, g.generateDelete})(first, target, s)
	returnedScope := scope{values: target.values}
	output := g.generateShape(returnedScope)
	relation := output.describeRelation(g.allocateName("written"))
	prefix := fmt.Sprintf("WITH %s AS (%s RETURNING %s) ", relation.name, write, g.generateProjection(output, returnedScope))
	second := g.tables[len(g.tables)-1]
	if second == first || g.drawPercent(30) {
		second = pickItem(g, filterItems(g.tables, func(candidate *table) bool { return candidate != first }))
	}
	g.writtenTables = append(g.writtenTables, second)
	if len(second.key) == 0 {
		return prefix + g.generateInsertSelect(second, g.scanTable(relation), s)
	}
	g.scanBudget = 1
	s.relations = []*table{relation}
	return prefix + g.generateWrite(second, s)
}
