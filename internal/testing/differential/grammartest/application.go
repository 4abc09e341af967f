package grammartest

import (
	"fmt"
	"slices"
	"strings"
)

// An application scenario is a staging scenario whose tables have what applications' tables have: triggers with several
// events, queries, handlers and skipped rows, sequences, an owner with few privileges and a publication.

// GenerateApplicationScenario returns the same scenario for the same seed. Each of its cases creates its own tables.
func GenerateApplicationScenario(seed uint64) Scenario {
	g := newGenerator(seed)
	scenario := Scenario{Seed: seed}
	for range CasesPerScenario {
		scenario.Cases = append(scenario.Cases, g.generateApplicationCase())
	}
	return scenario
}

func (g *generator) generateApplicationCase() Case {
	generated := Case{PlanSeed: g.random.Uint64(), Overwrites: []ColumnName{{"public.seats", "amount"}}, UpdatedTable: "seats"}
	schema := applicationTablesSQL + g.generateApplicationTriggers()
	if g.drawPercent(25) {
		schema += `ALTER TABLE seats OWNER TO pg_checkpoint; ALTER TABLE entries OWNER TO pg_checkpoint; REVOKE UPDATE, DELETE ON seats, entries FROM pg_checkpoint;`
	}
	if g.drawPercent(25) {
		generated.PublishedTable = "entries"
		schema += `CREATE PUBLICATION ` + PublicationName + ` FOR TABLE entries WITH (publish = 'insert');`
	} else if g.drawPercent(40) {
		schema += stableReaderSQL
	}
	generated.Setup = []string{schema + `ANALYZE teams, seats, entries, history`}
	g.addApplicationChange(&generated)
	lastPointIndex := maxStagingPointIndex / pickItem(g, []int{1, 2, 3})
	for range g.drawInteger(3, 10) {
		generated.Transactions = append(generated.Transactions, Transaction{
			Statements: []string{g.fillTemplate(pickItem(g, applicationWrites))}, Phase: PhaseBeforeFence,
			PointName: g.pickText("", "", "", chunkPoint, "shadow_before_last_round"), PointIndex: g.drawInteger(0, lastPointIndex),
		})
	}
	if g.drawPercent(50) {
		g.addFailedFence(&generated)
	}
	if generated.LandedEffects != "" && generated.PublishedTable == "" && g.drawPercent(70) {
		addMirroredWrite(&generated)
	}
	// Only a second insert, or that of a trigger, reads these teams. Any other write would repair their seats too.
	if g.drawPercent(70) {
		generated.Transactions = append(generated.Transactions, Transaction{
			Statements: []string{`UPDATE teams SET rate = rate + 2 WHERE id > 4`}, Phase: PhaseBeforeFence, PointName: "shadow_before_last_round",
		})
	}
	return generated
}

// stableReaderSQL makes a swap of seats need the mirror.
const stableReaderSQL = `CREATE OR REPLACE FUNCTION count_seats() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN count(*) FROM seats; END';`

// addMirroredWrite adds a write under the mirror before the last round, so that the mirror and a repair both draw identifiers.
func addMirroredWrite(generated *Case) {
	generated.Setup = append(generated.Setup, stableReaderSQL)
	generated.Transactions = append(generated.Transactions, Transaction{
		Statements: []string{`UPDATE seats SET amount = amount + 1 WHERE id <= 3`}, Phase: PhaseBeforeFence, PointName: "shadow_before_last_round",
	})
}

const applicationTablesSQL = `DROP PUBLICATION IF EXISTS ` + PublicationName + `; DROP TABLE IF EXISTS teams, seats, entries, history CASCADE;
	DROP FUNCTION IF EXISTS count_seats, audit_seat, protect_seat, copy_rate, skip_entry, add_counter_entry;
	CREATE TABLE teams (id int PRIMARY KEY, rate int NOT NULL);
	CREATE TABLE seats (id int PRIMARY KEY, team_id int, legacy_team_id int, amount int NOT NULL, modified_at timestamptz);
	CREATE TABLE entries (serial_id bigserial PRIMARY KEY, seat_id int, team_id int, amount int, rate int);
	CREATE TABLE history (serial_id bigserial, is_large boolean, operation text, seat_id int, PRIMARY KEY (is_large, serial_id)) PARTITION BY LIST (is_large);
	CREATE TABLE history_small PARTITION OF history FOR VALUES IN (false); CREATE TABLE history_large PARTITION OF history FOR VALUES IN (true);
	SELECT setval('entries_serial_id_seq', 1000000), setval('history_serial_id_seq', 1000000);
	INSERT INTO teams SELECT i, i FROM generate_series(1, 8) i;
	INSERT INTO seats SELECT i, 1 + i % 4, 5 + i % 4, i * 7 % 10 FROM generate_series(1, 24) i;
`

func (g *generator) generateApplicationTriggers() string {
	formatTrigger := func(name, timing, body string) string {
		return fmt.Sprintf("CREATE FUNCTION %[1]s() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %[3]s END$$;\n"+
			"CREATE TRIGGER %[1]s %[2]s FOR EACH ROW EXECUTE FUNCTION %[1]s();\n", name, timing, body)
	}
	// No seat has a large amount until customers write it, so the rehearsal inserts into one partition of history.
	auditBody := `INSERT INTO history (is_large, operation, seat_id) VALUES (coalesce(NEW.amount > 500, false), TG_OP, coalesce(NEW.id, OLD.id)); RETURN NULL;` +
		g.drawText(25, ` EXCEPTION WHEN OTHERS THEN RETURN NULL;`)
	return g.drawText(40, formatTrigger("audit_seat", "AFTER INSERT OR UPDATE OR DELETE ON seats", auditBody)) +
		g.drawText(40, formatTrigger("protect_seat", "BEFORE UPDATE OR DELETE ON seats", `IF TG_OP = 'DELETE' THEN RETURN NULL; END IF; NEW.modified_at := now(); RETURN NEW;`)) +
		g.drawText(50, formatTrigger("copy_rate", "BEFORE INSERT ON entries", `SELECT rate INTO NEW.rate FROM teams WHERE id = NEW.team_id; RETURN NEW;`)+
			g.drawText(40, formatTrigger("skip_entry", "BEFORE INSERT ON entries", `IF NEW.rate % 2 = 0 THEN RETURN NULL; END IF; RETURN NEW;`))+
			g.drawText(20, formatTrigger("add_counter_entry", "AFTER INSERT ON entries",
				`IF NEW.team_id <= 4 THEN INSERT INTO entries (seat_id, team_id, amount) VALUES (NEW.seat_id, NEW.team_id + 4, -NEW.amount); END IF; RETURN NULL;`)))
}

func (g *generator) addApplicationChange(generated *Case) {
	const creditSQL = `WITH credited AS (UPDATE seats SET amount = amount + 1 RETURNING id, team_id, legacy_team_id, amount)`
	const insertSQL = ` INSERT INTO entries (seat_id, team_id, amount) SELECT id, %s, amount FROM credited`
	const entryEffectSQL = `SELECT '` + KeyPlaceholder + `-' || seat_id AS idempotency_key, jsonb_build_object('id', serial_id, 'amount', amount) AS payload FROM %s WHERE team_id <= 4`
	generated.ImageTables = []string{"public.seats"}
	generated.Effects = []string{`SELECT '` + KeyPlaceholder + `-' || team_id AS idempotency_key, to_jsonb(sum(amount)) AS payload FROM pgland_new.seats GROUP BY team_id`}
	statements := []string{g.pickText(
		`UPDATE seats SET amount = amount + 1`,
		creditSQL+fmt.Sprintf(insertSQL, "team_id"),
		creditSQL+fmt.Sprintf(insertSQL, "9 - team_id"),
		creditSQL+`, debited AS (`+fmt.Sprintf(insertSQL, "team_id")+`)`+fmt.Sprintf(insertSQL, "legacy_team_id"),
	)}
	if g.drawPercent(25) {
		statements = []string{
			`CREATE TEMP TABLE posted (serial_id bigint, seat_id int, team_id int, amount int)`,
			creditSQL + `, inserted AS (` + fmt.Sprintf(insertSQL, "team_id") + ` RETURNING serial_id, seat_id, team_id, amount) INSERT INTO posted TABLE inserted`,
		}
		generated.ImageTables = nil
		generated.Effects = []string{fmt.Sprintf(entryEffectSQL, "posted")}
		generated.LandedEffects = fmt.Sprintf(entryEffectSQL, "entries")
	}
	for _, sql := range statements {
		generated.Statements = append(generated.Statements, Statement{SQL: sql})
	}
}

// addFailedFence adds a write that only the first fence repairs, and reverts it once that fence has failed.
func (g *generator) addFailedFence(generated *Case) {
	const lastPointIndex = 1000
	write := g.fillTemplate(`UPDATE seats SET amount = amount + 30 WHERE id = $seat`)
	generated.FailsFirstSwap = true
	generated.Transactions = slices.Concat(generated.Transactions, []Transaction{
		{Statements: []string{write}, Phase: PhaseBeforeFence, PointIndex: lastPointIndex},
		{Statements: []string{strings.Replace(write, "+", "-", 1)}, Phase: PhaseAfterFailedSwap},
	})
	for range g.drawInteger(0, 3) {
		generated.Transactions = append(generated.Transactions, Transaction{
			Statements: []string{g.fillTemplate(pickItem(g, applicationWrites))}, Phase: PhaseAfterFailedSwap,
		})
	}
}

// applicationWrites are templates of customers' writes. None writes entries, or moves a seat to a team above 4.
var applicationWrites = []string{
	"UPDATE teams SET rate = rate + 1 WHERE id = $team",
	"UPDATE teams SET rate = rate + 1 WHERE id % 2 = $team % 2",
	"UPDATE seats SET amount = amount + 3 WHERE id % 3 = $team % 3",
	"UPDATE seats SET amount = amount + 1 WHERE id IN ($seat, $other)",
	"UPDATE seats SET amount = amount + 1000 WHERE id = $seat",
	"UPDATE seats SET team_id = 1 + $team % 4 WHERE id = $seat",
	"DELETE FROM seats WHERE id = $seat",
	"INSERT INTO seats VALUES ($new, 1 + $team % 4, 5, $seat % 10)",
}
