package grammartest

import (
	"fmt"
	"slices"
	"strings"
)

func (g *generator) generateCase() Case {
	if !g.favorsShadow && g.drawPercent(invokedCodePercent) {
		return g.generateInvokedCodeCase()
	}
	g.current = &Case{KeepsErrors: g.drawPercent(12), KeepsEmptyWrites: g.drawPercent(15), LimitsDrift: g.drawPercent(25), PlanSeed: g.random.Uint64()}
	if g.hasFeature("forced retry") {
		g.addRetry(30)
	}
	g.isRowWise = g.drawPercent(15) || (g.favorsShadow && g.drawPercent(30))
	g.usedTables = nil
	g.writtenTables = nil
	for range pickItem(g, []int{0, 0, 1, 1, 2, 3}) {
		if !g.isRowWise || g.drawPercent(25) {
			g.addStatement()
		}
	}
	g.scanBudget = g.drawScanBudget()
	g.current.Statements = append(g.current.Statements, Statement{SQL: g.generateWrite(g.pickTarget(), g.getStatementScope())})
	for range pickItem(g, []int{0, 1, 1, 2}) {
		g.current.Checks = append(g.current.Checks, g.generateCheck())
	}
	if g.drawPercent(40) {
		g.current.Effects = append(g.current.Effects, g.generateEffect())
	}
	generated := *g.current
	if g.drawPercent(25) {
		generated.Overwrites = nil
	}
	g.temporaryTables = nil
	g.addTransactions(&generated)
	return generated
}

// addRetry gives the current case a retry with the probability percent/100.
func (g *generator) addRetry(percent int) {
	if g.drawPercent(percent) {
		g.current.RetryCause = pickItem(g, []RetryCause{RetryAfterLockTimeout, RetryAfterInterrupt, RetryAfterInterrupt})
	}
}

func (g *generator) drawScanBudget() int {
	if g.isRowWise {
		return pickItem(g, []int{0, 0, 0, 1, 1, 2})
	}
	return g.drawInteger(1, 4)
}

// addStatement appends one or two statements of any kind to the current case.
func (g *generator) addStatement() {
	if !g.isRowWise && g.drawFeature("forbidden statement", 10) {
		// The second statement stores the role as which the rest of the change runs.
		g.current.Statements = append(g.current.Statements, g.generateForbiddenStatement(),
			Statement{SQL: fmt.Sprintf("INSERT INTO public.signals VALUES (%d, current_user)", g.allocateNumber())})
		return
	}
	g.scanBudget = g.drawScanBudget()
	s := g.getStatementScope()
	isGeneral := !g.isRowWise
	sql := g.expandRule([]production{
		{"", 6, true, func() string { return g.generateWrite(g.pickTarget(), s) }},
		{"writing CTE", 3, true, func() string { return g.generateWritingCTE(s) }},
		{"temporary table", 4, isGeneral, func() string { return g.generateTemporaryTable(s) }},
		{"block", 5, isGeneral, func() string { return g.generateBlock(s) }},
		{"", 4, isGeneral && len(g.listKeyedTables()) > 0, g.generateUpdateLoop},
		{"select", 1, true, func() string { return g.generateQuery(g.generateShape(s), s) }},
		{"set", 3, isGeneral, func() string {
			name, setting := g.generateSetting()
			return g.pickText("SET "+name+" = "+setting, "SET LOCAL "+name+" TO "+setting, "RESET "+name,
				fmt.Sprintf("SELECT set_config('%s', '%s', %t)", name, strings.Trim(setting, "'"), g.drawPercent(50)))
		}},
		{"deferrable constraint", 1, isGeneral, func() string { return "SET CONSTRAINTS ALL " + g.pickText("DEFERRED", "IMMEDIATE") }},
		{"currval", 1, isGeneral && g.tables[len(g.tables)-1].hasImages, func() string {
			logTable := g.tables[len(g.tables)-1]
			g.current.Statements = append(g.current.Statements, Statement{SQL: g.generateInsertValues(logTable, s)})
			target := g.aliasRelation(logTable, logTable.qualifiedName)
			return fmt.Sprintf("UPDATE %s SET %s WHERE %s = (SELECT currval(pg_get_serial_sequence(%s, '%[3]s')))",
				target.sql, g.generateAssignments(logTable, s.addValues(target.values...)), SerialColumn, QuoteLiteral(logTable.qualifiedName))
		}},
	})
	if g.drawFeature("comment", 15) {
		sql = g.pickText("/* a /* nested; */ 'comment */ ", "-- it's a comment;\n", "\t\r\n") + sql
	}
	g.current.Statements = append(g.current.Statements, Statement{SQL: sql})
}

func (g *generator) generateTemporaryTable(s scope) string {
	output := g.generateShape(s)
	query := g.generateQuery(output, s)
	relation := output.describeRelation(g.allocateName("temporary"))
	relation.references = append(relation.references, relation.name, "pg_temp."+relation.name)
	g.temporaryTables = append(g.temporaryTables, relation)
	create := fmt.Sprintf("CREATE TEMP TABLE %s%s AS %s", relation.name, g.drawText(30, " ON COMMIT DROP"), query)
	if g.drawPercent(70) {
		return create
	}
	g.current.Statements = append(g.current.Statements, Statement{SQL: create})
	return fmt.Sprintf(g.pickText("CREATE INDEX ON %s (c1)", "ANALYZE %s", "ALTER TABLE %s ADD extra integer"), relation.name)
}

// getQueryScope returns the scope of a check or an effect query, which prefers the tables of the change.
func (g *generator) getQueryScope() scope {
	g.scanBudget = max(g.drawScanBudget(), 1)
	s := g.getStatementScope()
	s.relations = slices.Concat(s.relations, g.writtenTables, g.writtenTables)
	s.allowsImages = true
	return s
}

func (g *generator) generateQuerySource(s scope) source {
	if g.drawPercent(10) || (!g.isRowWise && g.drawPercent(40)) {
		return g.generateDerivedTable(g.generateShape(s), s)
	}
	return g.generateSource(s)
}

func (g *generator) generateCheck() Check {
	s := g.getQueryScope()
	from := g.generateQuerySource(s)
	inner := s.replaceValues(from.values)
	var measure string
	rest := " FROM " + from.sql
	if g.drawPercent(40) {
		measure = g.generateAggregate(pickItem(g, []*family{integerFamily, integerFamily, integerFamily, numericFamily}), inner, "")
		rest += g.generateWhere(from, s)
		if !g.isRowWise && g.drawPercent(50) {
			rest += " GROUP BY " + g.generateGroupKey(g.pickScopeFamily(inner, isOrderedFamily), from)
		}
		rest += " HAVING "
	} else {
		measure = g.pickText(g.generateExpression(integerFamily, inner, 2), fmt.Sprintf("left(md5(ROW(%s, %s)::text), 4)", from.values[0].sql, pickItem(g, from.values[1:]).sql))
		rest += " WHERE " + g.drawText(50, g.generatePredicate(from.values, s)+" AND ")
	}
	return g.buildCheck(measure, rest)
}

// buildCheck returns the check "SELECT measure rest measure NOT IN (values)".
func (g *generator) buildCheck(measure, rest string) Check {
	return Check{
		SQL:           "SELECT " + measure + rest + measure + " NOT IN (" + ValuesPlaceholder + ")" + g.drawText(10, " LIMIT 10"),
		Probe:         "SELECT " + measure + rest + "true",
		AllowsCommits: g.drawPercent(65),
	}
}

func (g *generator) generateEffect() string {
	s := g.getQueryScope()
	from := g.generateQuerySource(s)
	first := from.values[0].sql
	second := g.expandTemplate("$any", s.replaceValues(from.values), 1)
	return fmt.Sprintf("SELECT '%s-' || md5(ROW(%s, %s)::text) AS idempotency_key, jsonb_build_object('first', %[2]s::text, 'second', %[3]s::text) AS payload FROM %s%s",
		KeyPlaceholder, first, second, from.sql, g.generateWhere(from, s))
}

// HasForbiddenStatement reports whether pgland may refuse the case although plain SQL would run it.
func (c Case) HasForbiddenStatement() bool {
	return slices.ContainsFunc(c.Statements, func(statement Statement) bool { return statement.IsForbidden })
}

// FormatFile returns the proposal file of a case whose checks have their values.
func (c Case) FormatFile() string {
	var file strings.Builder
	driftLimit := "max 100000"
	if c.LimitsDrift {
		driftLimit = "100000%"
	}
	fmt.Fprintf(&file, "-- pgland:drift %s\n", driftLimit)
	for _, overwritten := range c.Overwrites {
		fmt.Fprintf(&file, "-- pgland:overwrite %s.%s\n", overwritten.Table, overwritten.Column)
	}
	for _, statement := range c.Statements {
		fmt.Fprintf(&file, "%s;\n", statement.SQL)
	}
	for index, check := range c.Checks {
		fmt.Fprintf(&file, "-- pgland:check %s\n%s;\n", FormatCheckName(index), check.SQL)
	}
	for _, effect := range c.Effects {
		fmt.Fprintf(&file, "-- pgland:effect webhook\n%s;\n", effect)
	}
	return file.String()
}

// FormatCheckName returns the name of the check at index in [Case.Checks].
func FormatCheckName(index int) string { return fmt.Sprint("check", index+1) }
