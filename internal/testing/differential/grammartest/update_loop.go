package grammartest

import (
	"fmt"
	"strings"
)

func (g *generator) listKeyedTables() []*table {
	return filterItems(g.tables, func(candidate *table) bool { return len(candidate.key) > 0 })
}

// generateUpdateLoop returns a DO block that updates and locks the same rows of one keyed
// table several times, in ways that an update queue can mostly take.
func (g *generator) generateUpdateLoop() string {
	t := pickItem(g, g.listKeyedTables())
	g.writtenTables = append(g.writtenTables, t)
	g.scanBudget = 0
	s := scope{values: []value{{"loop_index", integerFamily}, {"read_value", integerFamily}}}
	statements := []string{g.generateSum(t, s)}
	for range g.drawInteger(0, 3) {
		statements = append(statements, g.generateLoopStatement(t, s))
	}
	g.random.Shuffle(len(statements), func(left, right int) { statements[left], statements[right] = statements[right], statements[left] })
	return "DO " + g.quoteBody(fmt.Sprintf("DECLARE read_value bigint := 1; locked_row record; BEGIN FOR loop_index IN 1..%d LOOP %s; END LOOP; END",
		g.drawInteger(2, 8), strings.Join(statements, "; ")))
}

// generateSum returns an UPDATE that adds to the first column after the key of t.
func (g *generator) generateSum(t *table, s scope) string {
	target := g.scanTable(t)
	assignment := fmt.Sprintf(g.pickText("%s = %[1]s + (%s)", "%s = %[1]s - (%s)", "%s = coalesce(%[1]s, 0) + (%s)", "%s = %[1]s + (%s) * 0.5"),
		t.columns[len(t.key)].name, g.pickText("1", "loop_index - 4", g.generateLeaf(integerFamily, s)))
	return "UPDATE " + target.sql + " SET " + assignment + " WHERE " + g.generateLoopCondition(target, s)
}

func (g *generator) generateLoopCondition(target source, s scope) string {
	key := target.values[0]
	return g.pickText(g.generatePredicate(target.values, s), g.generateJoinCondition(s.values, target.values, s),
		key.sql+" = "+g.generateKeyLiteral(key.family, g.drawInteger(1, maxInitialKey)),
		key.sql+" <> "+g.generateKeyLiteral(key.family, g.drawInteger(1, maxInitialKey)))
}

func (g *generator) generateLoopStatement(t *table, s scope) string {
	target := g.scanTable(t)
	counter := t.columns[len(t.key)].name
	rows := " FROM " + target.sql + " WHERE " + g.generateLoopCondition(target, s)
	return g.expandRule([]production{
		{"", 2, true, func() string { return g.generateSum(t, s) + "; GET DIAGNOSTICS read_value = ROW_COUNT" }},
		{"", 2, true, func() string { return g.generateUpdate(t, target, s) }},
		{"", 1, true, func() string { return "SELECT sum(" + counter + ") % 9 INTO read_value" + rows }},
		{"", 1, true, func() string { return "PERFORM" + rows + " FOR UPDATE; read_value := FOUND::integer" }},
		{"", 2, true, func() string {
			return fmt.Sprintf("SELECT * INTO locked_row%s ORDER BY %s LIMIT 1 FOR NO KEY UPDATE; read_value := locked_row.%s %% 9", rows, joinValues(target.key), counter)
		}},
		{"", 3, true, func() string { return g.generateInsertValues(g.tables[len(g.tables)-1], s) }},
		{"exception handler", 1, true, func() string {
			g.current.UndoesWrites = true
			return "BEGIN " + g.generateSum(t, s) + "; EXCEPTION WHEN integrity_constraint_violation OR data_exception THEN read_value := 5; END"
		}},
	})
}
