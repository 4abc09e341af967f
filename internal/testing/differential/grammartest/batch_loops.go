package grammartest

import "fmt"

// rateFunctionSQL follows the tables of a staging scenario. It takes the function's attributes and its query.
const rateFunctionSQL = `DROP FUNCTION IF EXISTS get_rate;
	CREATE FUNCTION get_rate(team_key int, rate numeric) RETURNS int LANGUAGE sql STABLE %s AS $body$%s$body$`

// GenerateBatchScenario returns a staging scenario whose proposals are batch loops, some with overlapping
// or incomplete ranges, and statements that call a STABLE function.
func GenerateBatchScenario(seed uint64) Scenario {
	g := newGenerator(seed)
	g.featurePercent = 85
	scenario := Scenario{Seed: seed}
	for range CasesPerScenario {
		generated := g.generateStagingCase()
		generated.Setup = append(generated.Setup, fmt.Sprintf(rateFunctionSQL, g.drawText(15, "STRICT"), g.pickText(
			"SELECT rate FROM teams WHERE id = team_key",
			"SELECT coalesce(sum(seats.rate) * $2, 3) FROM teams seats WHERE seats.id <= $1",
			"SELECT count(*) + get_rate.rate FROM teams WHERE is_active AND code = team_key",
			"SELECT code FROM teams WHERE id > team_key ORDER BY rate DESC, id",
			"SELECT sum(team_key) FROM teams",
			"SELECT max(amount) FROM seats WHERE legacy_team_id = team_key",
		)))
		assignment := "UPDATE seats SET amount = amount + " + g.pickText("1", "coalesce(get_rate(team_id, 1.5), 0)", "coalesce(get_rate(legacy_team_id, position), 7)")
		sql := g.pickText(g.generateRangeLoop(assignment), g.generateLimitLoop(assignment), assignment+" WHERE get_rate(seats.team_id, '2') > 2")
		generated.Statements = []Statement{{SQL: sql}}
		scenario.Cases = append(scenario.Cases, generated)
	}
	return scenario
}

func (g *generator) generateRangeLoop(assignment string) string {
	step := g.drawInteger(1, 9)
	write := g.pickText(assignment, assignment, "DELETE FROM seats") + " WHERE " + g.drawText(40, "amount < 6 AND ") + fmt.Sprintf(g.pickText(
		"id >= low AND id < low + %d", "id > low AND id <= low + %d", "id BETWEEN low AND low + %d - 1", "id BETWEEN low AND low + %d", "id > low - %[1]d AND seats.id <= low",
	), step)
	first := g.pickText("least_id", "least_id - 1", "0", "3")
	last := g.pickText("greatest_id", "greatest_id", "greatest_id + 1", "11")
	loop := g.pickText(
		fmt.Sprintf("FOR low IN %s .. %s BY %d LOOP %s; END LOOP", first, last, step, write),
		fmt.Sprintf("low := %s; WHILE low %s %s LOOP %s; low := low + %d; END LOOP", first, g.pickText("<", "<="), last, write, step),
		fmt.Sprintf("low := %s; LOOP %s; low := low + %d; EXIT WHEN low %s %s; END LOOP", first, write, step, g.pickText(">", ">="), last),
	)
	return "DO " + g.quoteBody("DECLARE low int; least_id int; greatest_id int; BEGIN "+
		"SELECT coalesce(min(id), 0), coalesce(max(id), 0) INTO least_id, greatest_id FROM seats; "+loop+"; END")
}

func (g *generator) generateLimitLoop(assignment string) string {
	// Each batch's order is total, so the result is the same in every execution.
	batch := "SELECT id FROM seats WHERE " + g.pickText("note = 'note'", "note = 'note' AND amount < 6", "note = 'note' AND team_id IN (SELECT id FROM teams WHERE is_active)") + " ORDER BY id LIMIT 4"
	write := g.pickText(
		"DELETE FROM seats WHERE id IN ("+batch+")",
		"WITH moved AS (DELETE FROM seats WHERE id IN ("+batch+") RETURNING *) INSERT INTO archive SELECT id, amount FROM moved",
		assignment+", note = 'done' WHERE id = ANY (ARRAY("+batch+"))",
		"WITH batch AS ("+batch+") "+assignment+", note = 'done' FROM batch WHERE seats.id = batch.id",
		"UPDATE seats SET amount = amount + 2, note = CASE WHEN amount > 1 THEN 'done' ELSE note END WHERE id IN ("+batch+")",
	)
	exit := g.pickText("EXIT WHEN NOT FOUND", "GET DIAGNOSTICS row_total = ROW_COUNT; EXIT WHEN row_total "+g.pickText("= 0", "< 4", "<= 4"))
	return "DO " + g.quoteBody("DECLARE row_total int; BEGIN LOOP "+write+"; "+exit+"; END LOOP; END")
}
