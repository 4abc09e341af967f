package grammartest

import (
	"fmt"
	"slices"
	"strings"
)

// A staging scenario is for the plan "shadow". Its proposals fit that plan, its tables take many batches, and
// customers change the keys, references and unique values that staged rows depend on between any two of them.
const (
	teamCount = 8
	seatCount = 24
	// maxStagingPointIndex is about the number of failpoints that such a landing passes.
	maxStagingPointIndex = 24
	// chunkPoint is the failpoint between two transactions of one round of repairs.
	chunkPoint = "shadow_after_chunk"
)

// GenerateStagingScenario returns the same scenario for the same seed. Each of its cases creates its own tables.
func GenerateStagingScenario(seed uint64) Scenario {
	g := newGenerator(seed)
	g.featurePercent = 85
	scenario := Scenario{Seed: seed}
	for range CasesPerScenario {
		scenario.Cases = append(scenario.Cases, g.generateStagingCase())
	}
	return scenario
}

func (g *generator) generateStagingCase() Case {
	// The change then assigns a unique column, so an outdated staged row can conflict with a new one.
	hasConflicts := g.drawPercent(50)
	generated := Case{Setup: g.generateStagingSchema(hasConflicts), PlanSeed: g.random.Uint64()}
	for _, column := range []string{"team_id", "position", "amount", "note"} {
		generated.Overwrites = append(generated.Overwrites, ColumnName{"public.seats", column})
	}
	for range pickItem(g, []int{1, 1, 1, 2}) {
		generated.Statements = append(generated.Statements, Statement{SQL: g.generateStagedWrite(hasConflicts && len(generated.Statements) == 0)})
	}
	if g.drawPercent(40) {
		generated.ImageTables = []string{"public.seats"}
		generated.Effects = []string{fmt.Sprintf(g.pickText(
			`SELECT '%s-' || id AS idempotency_key, jsonb_build_object('amount', amount, 'team', team_id) AS payload FROM pgland_new.seats`,
			`SELECT '%s' AS idempotency_key, jsonb_build_object('count', count(*), 'sum', sum(amount)) AS payload FROM pgland_old.seats`), KeyPlaceholder)}
	}
	lastPointIndex := maxStagingPointIndex / pickItem(g, []int{1, 2, 3})
	addWrite := func(templates []string, pointName string, pointIndex int) {
		generated.Transactions = append(generated.Transactions, Transaction{
			Statements: []string{g.fillTemplate(pickItem(g, templates))}, Phase: PhaseBeforeFence, PointName: pointName, PointIndex: pointIndex,
			StaysOpen: g.drawFeature("open transaction", 10),
		})
	}
	for range g.drawInteger(2, 12) {
		addWrite(slices.Concat(parentWrites, reorderingWrites, otherWrites), g.pickText("", "", "", chunkPoint), g.drawInteger(0, lastPointIndex))
	}
	// Rows that are pending only because of their parent meet a conflict.
	if hasConflicts {
		pointIndex := g.drawInteger(1, lastPointIndex)
		addWrite(parentWrites, "", pointIndex)
		addWrite(reorderingWrites, "", pointIndex+g.drawInteger(0, 2))
		addWrite(reorderingWrites, chunkPoint, g.drawInteger(0, lastPointIndex))
	}
	for range pickItem(g, []int{0, 0, 1, 2}) {
		maintenance := g.generateMaintenance()
		maintenance.PointIndex = g.drawInteger(0, lastPointIndex)
		generated.Transactions = append(generated.Transactions, maintenance)
	}
	return generated
}

// generateStagingSchema returns one transaction that replaces the tables teams, seats, tickets and archive.
func (g *generator) generateStagingSchema(hasConflicts bool) []string {
	referencedColumn := g.pickText("id", "id", "id", "code")
	formatAction := func() string {
		return " ON DELETE " + g.pickText("CASCADE", "SET NULL", "NO ACTION") + g.drawText(30, " DEFERRABLE INITIALLY DEFERRED")
	}
	partitionedName := g.pickText("", "", "", "seats", "tickets", "teams")
	if hasConflicts && partitionedName == "seats" {
		partitionedName = ""
	}
	if partitionedName == "teams" {
		referencedColumn = "id"
	}
	createTable := func(name, columns string, rowCount int) string {
		const options = " WITH (autovacuum_enabled = off)"
		if name != partitionedName {
			return fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY, %s)%s;\n", name, columns, options)
		}
		return fmt.Sprintf(`CREATE TABLE %[1]s (id int PRIMARY KEY, %[2]s) PARTITION BY RANGE (id);
			CREATE TABLE %[1]s_low PARTITION OF %[1]s FOR VALUES FROM (MINVALUE) TO (%[3]d)%[4]s;
			CREATE TABLE %[1]s_high PARTITION OF %[1]s FOR VALUES FROM (%[3]d) TO (MAXVALUE)%[4]s;`+"\n", name, columns, rowCount/2, options)
	}
	sql := "DROP TABLE IF EXISTS teams, seats, tickets, archive CASCADE; DROP FUNCTION IF EXISTS count_seats;\n" +
		createTable("teams", "code int NOT NULL, is_active boolean NOT NULL, rate int NOT NULL", teamCount) +
		createTable("seats", "team_id int, legacy_team_id int, position int NOT NULL, amount int NOT NULL, note text", seatCount) +
		createTable("tickets", "seat_id int, amount int NOT NULL", seatCount) + createTable("archive", "amount int", 0) +
		fmt.Sprintf(`INSERT INTO teams SELECT i, i, i %% 3 <> 0, i FROM generate_series(1, %[1]d) i;
			INSERT INTO seats SELECT i, 1 + i * 5 %% %[1]d, 1 + i * 3 %% %[1]d, i, i * 7 %% 10, 'note' FROM generate_series(1, %[2]d) i;
			INSERT INTO teams VALUES (0, 0, true, 1); UPDATE seats SET team_id = NULL, legacy_team_id = 0 WHERE id - %[3]d IN (0, 1);
			INSERT INTO tickets SELECT i, 1 + i * 7 %% %[2]d, i FROM generate_series(1, %[2]d, 2) i;
			CREATE INDEX seats_team ON seats (team_id); CREATE INDEX seats_legacy ON seats (legacy_team_id); CREATE INDEX tickets_seat ON tickets (seat_id);`+"\n",
			teamCount, seatCount, g.drawInteger(1, seatCount/3))
	if referencedColumn == "code" {
		sql += "ALTER TABLE teams ADD UNIQUE (code);\n"
	}
	if hasConflicts {
		sql += "ALTER TABLE seats ADD UNIQUE (team_id, position)" + g.drawText(70, " DEFERRABLE") + ";\n"
	} else if partitionedName != "seats" && g.drawPercent(50) {
		sql += "ALTER TABLE seats ADD UNIQUE (position)" + g.drawText(70, " DEFERRABLE") + ";\n"
	}
	sql += fmt.Sprintf("ALTER TABLE seats ADD FOREIGN KEY (team_id) REFERENCES teams (%s)%s;\n", referencedColumn, formatAction())
	if g.drawPercent(50) {
		sql += "ALTER TABLE tickets ADD FOREIGN KEY (seat_id) REFERENCES seats" + formatAction() + ";\n"
	}
	if g.drawFeature("mirror", 20) {
		sql += "CREATE FUNCTION count_seats() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN count(*) FROM seats; END';\n"
	}
	return []string{sql + "ANALYZE teams, seats, tickets, archive"}
}

func (g *generator) generateStagedWrite(assignsUniqueColumn bool) string {
	if assignsUniqueColumn || g.drawPercent(20) {
		return g.pickText(
			"DELETE FROM teams WHERE NOT is_active",
			"DELETE FROM teams WHERE rate % 2 = 0",
			"UPDATE seats SET team_id = legacy_team_id WHERE team_id IS NULL",
			"UPDATE seats SET team_id = legacy_team_id WHERE team_id IS NULL OR amount > 5",
			"UPDATE seats SET position = position + 100",
		)
	}
	return g.pickText(
		"DELETE FROM seats WHERE amount < 4",
		"DELETE FROM seats s USING teams t WHERE t.id = s.legacy_team_id AND NOT t.is_active",
		"UPDATE seats SET amount = amount + 1, note = note || '!'",
		"UPDATE seats s SET amount = amount + t.rate FROM teams t WHERE t.id = s.team_id AND t.is_active",
		"UPDATE seats s SET amount = amount + (SELECT coalesce(sum(k.amount), 0) FROM tickets k WHERE k.seat_id = s.id)",
		"UPDATE teams t SET rate = rate + (SELECT count(*) FROM seats s WHERE s.team_id = t.id)",
		"UPDATE tickets k SET amount = k.amount + s.amount FROM seats s WHERE s.id = k.seat_id",
		"WITH moved AS (DELETE FROM tickets WHERE amount % 4 = 1 RETURNING *) INSERT INTO archive SELECT id, amount FROM moved",
		"WITH paid AS (UPDATE seats SET amount = amount - 1 WHERE amount > 2 RETURNING *) INSERT INTO tickets SELECT id + 1000, id, amount FROM paid",
		"INSERT INTO tickets SELECT id, id, amount FROM seats ON CONFLICT (id) DO UPDATE SET amount = tickets.amount + excluded.amount",
	)
}

// The templates of customers' writes. A parent's write changes staged rows that no log names.
var (
	parentWrites = []string{
		"UPDATE teams SET is_active = NOT is_active, rate = rate + 1 WHERE id % 2 = $team % 2",
		"DELETE FROM teams t WHERE NOT EXISTS (SELECT FROM seats WHERE team_id = t.id)",
	}
	// Two seats exchange their values, or each takes the position of another in its team.
	// If only one of the two had no team, an immediate unique constraint would fail for one physical order of the rows.
	reorderingWrites = []string{
		"UPDATE seats s SET position = o.position, team_id = o.team_id FROM seats o WHERE (s.id, o.id) IN (($seat, $other), ($other, $seat)) AND (s.team_id IS NULL) = (o.team_id IS NULL)",
		"UPDATE seats SET position = (position + 7) % 24 + 1 WHERE team_id % 2 = $team % 2",
		"UPDATE seats SET position = -position WHERE team_id IS NOT NULL; UPDATE seats SET position = (15 - position) % 24 + 1 WHERE position < 0",
	}
	otherWrites = []string{
		"UPDATE seats SET amount = (amount + 3) % 10 WHERE id % 3 = $team % 3",
		"UPDATE seats SET amount = amount + 1, note = 'changed' WHERE id = $seat",
		"UPDATE seats SET team_id = $team, legacy_team_id = $team WHERE id = $seat",
		"UPDATE seats SET id = -id WHERE id = $seat",
		"DELETE FROM seats WHERE id = $seat",
		"INSERT INTO seats VALUES ($new, $team, $team, $new, $seat % 10, 'added')",
		"INSERT INTO teams VALUES ($new, $new, false, $seat)",
		"DELETE FROM teams WHERE id = $team",
		"UPDATE teams SET code = $new WHERE id = $team; INSERT INTO teams VALUES ($new, $team, true, 1)",
		"UPDATE tickets SET amount = amount + 1, seat_id = $seat WHERE id % 5 = $team % 5",
		"DELETE FROM tickets WHERE id = $seat; INSERT INTO tickets VALUES ($new, $other, $team)",
	}
)

func (g *generator) fillTemplate(template string) string {
	return strings.NewReplacer("$team", fmt.Sprint(g.drawInteger(1, teamCount)), "$seat", fmt.Sprint(g.drawInteger(1, seatCount)),
		"$other", fmt.Sprint(g.drawInteger(1, seatCount)), "$new", fmt.Sprint(100+g.allocateNumber())).Replace(template)
}
