package grammartest

import (
	"fmt"
	"slices"
	"strings"
)

// In a write order scenario, plain SQL lets one write observe another: through triggers, cascades, batches, iterations or
// earlier statements. Each wallet has one bill at the rehearsal, so that nothing is observed until customers add a second.
// All bills have the same amount, so the result does not depend on the order of the rows within a statement.

// GenerateWriteOrderScenario returns the same scenario for the same seed. Each of its cases creates its own tables.
func GenerateWriteOrderScenario(seed uint64) Scenario {
	g := newGenerator(seed)
	scenario := Scenario{Seed: seed}
	families := []func() writeOrderChange{
		g.generateTriggerChain, g.generateTriggerChain, g.generateTriggerChain, g.generateTriggerChain, g.generateLastWriter, g.generateCascades, g.generateCascades,
		g.generateRepeatedInserts, g.generateRepeatedInserts, g.generateObservingLoop, g.generateConflictingWrites, g.generateConflictingWrites,
	}
	for index := range CasesPerScenario {
		scenario.Cases = append(scenario.Cases, g.generateWriteOrderCase(families[index%len(families)]()))
	}
	return scenario
}

type writeOrderChange struct {
	schema string
	// tableNames are those that schema creates.
	tableNames []string
	statements []string
	// writes reveal the order. They follow the staging of all rows.
	writes []string
}

const (
	writeOrderTablesSQL = `DROP TABLE IF EXISTS users, wallets, rates, bills, refunds, postings, history, votes, comments CASCADE;
		DROP FUNCTION IF EXISTS on_bill, before_posting, after_posting, on_wallet, on_comment, get_sum;
		CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users SELECT generate_series(1, 8);
		CREATE TABLE wallets (id int PRIMARY KEY, balance int NOT NULL); INSERT INTO wallets SELECT id, 100 FROM users;
		CREATE TABLE rates (id int PRIMARY KEY, rate int); INSERT INTO rates SELECT i, i FROM generate_series(1, 16) i;
		CREATE TABLE bills (id int PRIMARY KEY, wallet_id int, payee_id int, state int NOT NULL); INSERT INTO bills SELECT id, id, id + 8, 0 FROM users;
		CREATE TABLE refunds (id int PRIMARY KEY, wallet_id int);
		CREATE TABLE postings (random_value uuid PRIMARY KEY DEFAULT gen_random_uuid(), wallet_id int, amount int);
		CREATE TABLE history (random_value uuid PRIMARY KEY DEFAULT gen_random_uuid(), id int, value int);
`
	debitSQL        = `UPDATE wallets SET balance = balance - 60 WHERE id = NEW.wallet_id;`
	requireFundsSQL = `IF (SELECT balance FROM wallets WHERE id = NEW.wallet_id) < 0 THEN RAISE 'overdrawn' USING ERRCODE = 'check_violation'; END IF;`
	secondBillSQL   = `INSERT INTO bills VALUES (11, 1, 9, 0), (12, 1, 9, 0), (13, 2, 10, 0)`
)

func (g *generator) generateWriteOrderCase(change writeOrderChange) Case {
	generated := Case{PlanSeed: g.random.Uint64(), KeepsEmptyWrites: true, Setup: []string{writeOrderTablesSQL + change.schema + `ANALYZE users, wallets, rates, bills, refunds, postings, history`}}
	for _, name := range append([]string{"wallets", "bills", "users", "rates"}, change.tableNames...) {
		generated.Overwrites = append(generated.Overwrites, ColumnName{"public." + name, "*"})
	}
	for _, sql := range change.statements {
		generated.Statements = append(generated.Statements, Statement{SQL: sql})
	}
	for _, sql := range change.writes {
		generated.Transactions = append(generated.Transactions, Transaction{Statements: []string{sql}, Phase: PhaseBeforeFence, PointName: "shadow_before_last_round"})
	}
	return generated
}

// formatRowTrigger returns "" if body is empty.
func formatRowTrigger(name, event, body string) string {
	if body == "" {
		return ""
	}
	return fmt.Sprintf("CREATE FUNCTION %[1]s() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %[3]s RETURN NEW; END$$;\n"+
		"CREATE TRIGGER %[1]s %[2]s FOR EACH ROW EXECUTE FUNCTION %[1]s();\n", name, event, body)
}

func formatRangeLoop(size int, statement string) string {
	return fmt.Sprintf(`DO $$BEGIN FOR low IN 0..20 BY %d LOOP %s WHERE id >= low AND id < low + %[1]d; END LOOP; END$$`, size, statement)
}

func (g *generator) generateTriggerChain() writeOrderChange {
	const (
		updateSQL  = `UPDATE bills SET state = state + 1`
		postSQL    = `INSERT INTO postings (wallet_id, amount) VALUES (NEW.wallet_id, -60);`
		sumSQL     = `UPDATE wallets SET balance = 100 + (SELECT sum(amount) FROM postings WHERE wallet_id = NEW.wallet_id) WHERE id = NEW.wallet_id;`
		countSQL   = `UPDATE wallets SET balance = (SELECT sum(state) FROM bills WHERE wallet_id = NEW.wallet_id) WHERE id = NEW.wallet_id;`
		historySQL = `INSERT INTO history (id, value) VALUES (NEW.id, NEW.balance - OLD.balance);`
	)
	onBill := "BEFORE UPDATE ON bills"
	if g.drawPercent(50) {
		onBill = "AFTER UPDATE ON bills"
	}
	schema := g.pickText(
		formatRowTrigger("on_bill", onBill, postSQL)+formatRowTrigger("before_posting", "BEFORE INSERT ON postings", g.drawText(70, requireFundsSQL))+
			formatRowTrigger("after_posting", "AFTER INSERT ON postings", g.pickText(debitSQL, debitSQL, sumSQL)),
		formatRowTrigger("on_bill", "BEFORE UPDATE ON bills", requireFundsSQL)+formatRowTrigger("after_posting", "AFTER UPDATE ON bills", debitSQL),
		formatRowTrigger("on_bill", "AFTER UPDATE ON bills", g.pickText(postSQL+sumSQL, countSQL, debitSQL)),
	)
	return writeOrderChange{
		schema:     schema + formatRowTrigger("on_wallet", "AFTER UPDATE ON wallets", g.drawText(60, historySQL)),
		statements: []string{g.pickText(updateSQL, formatRangeLoop(g.drawInteger(1, 4), updateSQL))},
		writes:     []string{secondBillSQL},
	}
}

// generateLastWriter has one row in each batch. The older bill is repaired after the newer one.
func (g *generator) generateLastWriter() writeOrderChange {
	return writeOrderChange{
		schema:     formatRowTrigger("on_bill", "AFTER UPDATE OF state ON bills", `UPDATE wallets SET balance = NEW.id WHERE id = NEW.wallet_id;`),
		statements: []string{formatRangeLoop(1, `UPDATE bills SET state = state + 1`)},
		writes:     []string{fmt.Sprintf(`UPDATE bills SET wallet_id = %d WHERE id = %d`, g.drawInteger(5, 8), g.drawInteger(1, 4))},
	}
}

func (g *generator) generateCascades() writeOrderChange {
	keys := []string{
		`ALTER TABLE bills ADD FOREIGN KEY (wallet_id) REFERENCES users ON DELETE CASCADE;`,
		`ALTER TABLE votes ADD FOREIGN KEY (user_id) REFERENCES users ON DELETE CASCADE;`,
		`ALTER TABLE comments ADD FOREIGN KEY (bill_id) REFERENCES bills ON DELETE CASCADE;`,
		`ALTER TABLE comments ADD FOREIGN KEY (author_id) REFERENCES users ON DELETE SET NULL;`,
	}
	if g.drawPercent(30) {
		slices.Reverse(keys)
	}
	schema := `CREATE TABLE votes (id int PRIMARY KEY, user_id int, wallet_id int); INSERT INTO votes SELECT id, id, 0 FROM users;
		CREATE TABLE comments (id int PRIMARY KEY, bill_id int, author_id int); INSERT INTO comments SELECT id, id, 9 - id FROM users;`
	schema += strings.Join(keys, "")
	schema += g.pickText(
		formatRowTrigger("on_comment", "AFTER UPDATE OR DELETE ON comments", `INSERT INTO history (id, value) VALUES (OLD.id, OLD.author_id);`),
		formatRowTrigger("on_bill", "AFTER DELETE ON bills",
			`UPDATE wallets SET balance = (SELECT count(*) FROM `+g.pickText("votes", "votes", "bills")+` WHERE wallet_id = OLD.wallet_id) WHERE id = OLD.wallet_id;`),
	)
	return writeOrderChange{
		schema: schema, tableNames: []string{"votes", "comments"}, statements: []string{`DELETE FROM users WHERE id <= 4`},
		writes: []string{`UPDATE votes SET wallet_id = 1 WHERE id = 1`, `UPDATE comments SET author_id = 2 WHERE id = 2`},
	}
}

// generateRepeatedInserts fires one trigger for two inserts, in one statement or in two.
func (g *generator) generateRepeatedInserts() writeOrderChange {
	const insertSQL = `INSERT INTO postings (wallet_id) SELECT `
	if g.drawPercent(50) {
		return writeOrderChange{
			schema:     formatRowTrigger("after_posting", "AFTER INSERT ON postings", debitSQL),
			statements: []string{insertSQL + `wallet_id FROM refunds`, insertSQL + `wallet_id FROM bills`},
			writes:     []string{`INSERT INTO refunds VALUES (1, 5)`},
		}
	}
	return writeOrderChange{
		schema: formatRowTrigger("before_posting", "BEFORE INSERT ON postings", `SELECT rate INTO NEW.amount FROM rates WHERE id = NEW.wallet_id;`),
		statements: []string{`WITH paid AS (UPDATE bills SET state = state + 1 RETURNING wallet_id, payee_id), debited AS (` +
			insertSQL + `wallet_id FROM paid) ` + insertSQL + `payee_id FROM paid`},
		writes: []string{fmt.Sprintf(`UPDATE rates SET rate = 0 WHERE id = %d`, g.drawInteger(9, 16))},
	}
}

func (g *generator) generateObservingLoop() writeOrderChange {
	source := g.pickText(`coalesce(sum(amount), 0)::int FROM postings WHERE wallet_id = $1`, `rate FROM rates WHERE id = $1`)
	return writeOrderChange{
		schema: `CREATE FUNCTION get_sum(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT ` + source + `';`,
		statements: []string{`DO $$DECLARE bill record; BEGIN FOR bill IN SELECT wallet_id FROM bills LOOP
			INSERT INTO postings (wallet_id, amount) VALUES (bill.wallet_id, get_sum(bill.wallet_id) + 1); END LOOP; END$$`},
		writes: []string{secondBillSQL, `UPDATE rates SET rate = 0 WHERE id = 3`},
	}
}

func (g *generator) generateConflictingWrites() writeOrderChange {
	return pickItem(g, []writeOrderChange{{
		statements: []string{
			`CREATE TEMP TABLE candidates (id int, rate int)`, `INSERT INTO candidates SELECT id + 20, wallet_id FROM refunds`,
			`INSERT INTO candidates SELECT id + 20, 0 FROM bills`, `INSERT INTO rates SELECT * FROM candidates ON CONFLICT DO NOTHING`,
		},
		writes: []string{`INSERT INTO refunds VALUES (3, 5)`},
	}, {
		statements: []string{`WITH moved AS (DELETE FROM bills RETURNING *) INSERT INTO bills SELECT -abs(id), wallet_id, payee_id, 1 FROM moved ON CONFLICT DO NOTHING`},
		writes:     []string{`INSERT INTO bills VALUES (-20, 1, 9, 0)`},
	}, {
		schema: formatRowTrigger("on_bill", "AFTER UPDATE OF state ON bills", `INSERT INTO history (id, value) VALUES (NEW.id, NEW.state);`),
		statements: []string{`MERGE INTO bills USING wallets ON wallets.id = bills.id
			WHEN MATCHED THEN UPDATE SET state = balance WHEN NOT MATCHED BY SOURCE THEN UPDATE SET payee_id = 0`},
		writes: []string{`DELETE FROM wallets WHERE id = 5`},
	}})
}
