package grammartest

import "fmt"

// loopSchemaSQL follows the tables of a staging scenario. It takes SerialColumn and the least amount of a seat.
const loopSchemaSQL = `DROP TABLE IF EXISTS postings; DROP FUNCTION IF EXISTS post_amount, post_with_fee;
	CREATE TABLE postings (%s bigserial PRIMARY KEY, seat_id int, amount int, amount_after int);
	CREATE FUNCTION post_amount(seat_key int, added int) RETURNS int LANGUAGE plpgsql AS $body$
	DECLARE new_amount int;
	BEGIN
	  UPDATE seats SET amount = amount + added WHERE id = seat_key RETURNING amount INTO STRICT new_amount;
	  IF new_amount < %d THEN RAISE 'the amount of seat %% is too low', seat_key; END IF;
	  INSERT INTO postings (seat_id, amount, amount_after) VALUES (seat_key, added, new_amount);
	  RETURN new_amount;
	END $body$;
	CREATE FUNCTION post_with_fee(seat_key int, added numeric) RETURNS void LANGUAGE plpgsql AS $body$
	DECLARE net_amount int := added * 0.75;
	BEGIN PERFORM post_amount($1, net_amount); END $body$`

// GenerateLoopScenario returns a staging scenario whose proposals are loops. Customers' writes
// can make two iterations share a row, remove the row of one, or make it raise an error.
func GenerateLoopScenario(seed uint64) Scenario {
	g := newGenerator(seed)
	g.featurePercent = 85
	scenario := Scenario{Seed: seed}
	for range CasesPerScenario {
		generated := g.generateStagingCase()
		generated.Setup = append(generated.Setup, fmt.Sprintf(loopSchemaSQL, SerialColumn, pickItem(g, []int{0, 0, 1, 2})))
		generated.Statements = []Statement{{SQL: g.generatePostingLoop()}}
		scenario.Cases = append(scenario.Cases, generated)
	}
	return scenario
}

func (g *generator) generatePostingLoop() string {
	rows := g.pickText(
		"SELECT id, amount FROM seats WHERE amount > 2",
		"SELECT id, position AS amount FROM seats WHERE id % 2 = 1",
		"SELECT seat_id AS id, amount FROM tickets",
		"SELECT s.id, t.rate AS amount FROM seats s JOIN teams t ON t.id = s.legacy_team_id WHERE t.is_active",
	)
	order := g.pickText("id, amount", "id DESC, amount", "amount, id")
	call := g.pickText("post_amount(item.id, 2)", "post_amount(item.id, item.amount)", "post_with_fee(item.id, item.amount + 1.5)")
	if g.drawPercent(25) {
		return fmt.Sprintf("SELECT %s FROM (%s) item ORDER BY %s", call, rows, order)
	}
	body := g.pickText("PERFORM "+call, "PERFORM "+call,
		"INSERT INTO postings (seat_id, amount) VALUES (item.id, item.amount); UPDATE seats SET note = note || item.amount WHERE id = item.id",
		"UPDATE seats s SET amount = s.amount * 2 WHERE s.id = item.id AND s.position > 0 RETURNING s.amount INTO doubled; "+
			"IF NOT FOUND THEN RAISE 'no seat'; END IF; doubled := doubled + 1; INSERT INTO archive (id, amount) VALUES (item.id, doubled)",
	)
	return "DO " + g.quoteBody(fmt.Sprintf("DECLARE item record; doubled int; BEGIN FOR item IN %s ORDER BY %s%s LOOP %s; END LOOP; END",
		rows, order, g.drawText(20, " LIMIT 7"), body))
}
