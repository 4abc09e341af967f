package grammartest

import (
	"fmt"
	"slices"
)

const (
	inPlaceAccountCount = 40
	// inPlaceRoundCount is the number of cases of each kind in one scenario.
	inPlaceRoundCount = 2
)

// keyType is the primary key of a table of accounts, with its value for the row number n.
type keyType struct{ name, valueSQL string }

// keyTypes have a text that depends on a setting, or several texts for one value.
var keyTypes = []keyType{
	{"timestamptz", "to_timestamp(n * 86400)"}, {"bytea", "int4send(n)"}, {"interval", "n * interval '25 hours'"}, {"numeric", "n"},
}

// GenerateInPlaceScenario returns cases in which a view, a divided statement or a footprint meets what the change feed does
// not report: held locks, maintenance, out-of-line values, cached plans and session settings.
func GenerateInPlaceScenario(seed uint64) Scenario {
	g := newGenerator(seed)
	scenario := Scenario{Seed: seed, Setup: []string{
		"ALTER DATABASE app SET TimeZone = " + g.pickText("'America/New_York'", "'Asia/Kathmandu'"),
		"ALTER DATABASE app SET IntervalStyle = " + g.pickText("sql_standard", "iso_8601"),
		"ALTER DATABASE app SET bytea_output = escape",
	}}
	addCase := func(key keyType, generateCase func(prefix string) Case) {
		prefix := g.allocateName("t")
		generated := generateCase(prefix)
		generated.Setup = slices.Concat(listInPlaceSetup(prefix, key), generated.Setup)
		generated.PlanSeed = g.random.Uint64()
		scenario.Cases = append(scenario.Cases, generated)
	}
	for _, key := range keyTypes {
		addCase(key, g.generateOrderedUpdates)
	}
	for range inPlaceRoundCount {
		for _, generateCase := range []func(string) Case{
			g.generateLockingRead, g.generateTableLock, g.generateTupleBatch, g.generateOutOfLineMatch,
			g.generateImmutableRead, g.generateIdentityInsert, g.generateReturnedValues,
		} {
			addCase(pickItem(g, keyTypes), generateCase)
		}
	}
	return scenario
}

// listInPlaceSetup creates the tables of one case. Their names start with prefix.
func listInPlaceSetup(prefix string, key keyType) []string {
	return []string{
		fmt.Sprintf("CREATE TABLE %s_accounts (id %s PRIMARY KEY, number integer UNIQUE, balance integer, credits integer, profile jsonb STORAGE EXTERNAL)", prefix, key.name),
		fmt.Sprintf(`INSERT INTO %s_accounts SELECT %s, n, 100, n, jsonb_build_object('plan', 'free', 'text', repeat('x', CASE WHEN n > 30 THEN 9000 ELSE 1 END))
			FROM generate_series(1, %d) n`, prefix, key.valueSQL, inPlaceAccountCount),
		fmt.Sprintf("CREATE TABLE %s_entries (id integer PRIMARY KEY, number integer, amount integer)", prefix),
		fmt.Sprintf("INSERT INTO %s_entries SELECT n, n, 10 FROM generate_series(1, %d) n", prefix, inPlaceAccountCount),
		fmt.Sprintf("CREATE TABLE %s_results (value text)", prefix),
	}
}

// formatStatements replaces %[1]s in each of formats by prefix.
func formatStatements(prefix string, formats ...string) (statements []Statement) {
	for _, format := range formats {
		statements = append(statements, Statement{SQL: fmt.Sprintf(format, prefix)})
	}
	return statements
}

func newTransaction(phase Phase, pointName, format string, arguments ...any) Transaction {
	return Transaction{Phase: phase, PointName: pointName, Statements: []string{fmt.Sprintf(format, arguments...)}}
}

// generateOrderedUpdates has two statements that do not commute. The second matches rows only after the
// rehearsal, whose verification would find a wrong order. A customer also changes the scale of numeric keys.
func (g *generator) generateOrderedUpdates(prefix string) Case {
	return Case{
		Statements: formatStatements(prefix,
			"UPDATE %[1]s_accounts SET balance = balance + 7", "UPDATE %[1]s_accounts SET balance = balance * 2 WHERE credits = 0"),
		KeepsEmptyWrites: true,
		SlowSteps:        map[int]bool{0: false, 1: true},
		Transactions: []Transaction{
			newTransaction(PhaseBeforeLanding, "", "UPDATE %s_accounts SET id = id * 1.0 WHERE number <= 20", prefix),
			newTransaction(PhaseBeforeLanding, "", "UPDATE %s_accounts SET credits = 0 WHERE number <= %d", prefix, g.drawInteger(20, inPlaceAccountCount)),
		},
	}
}

// generateLockingRead reads the entries of an account whose lock a customer holds while it adds one.
func (g *generator) generateLockingRead(prefix string) Case {
	number := g.drawInteger(1, inPlaceAccountCount)
	query := fmt.Sprintf("SELECT number FROM %s_accounts WHERE md5(number::text) = md5('%d') %s", prefix, number, g.pickText("FOR UPDATE", "FOR SHARE", "FOR KEY SHARE"))
	holder := newTransaction(PhaseBeforeLanding, "", "SELECT FROM %s_accounts WHERE number = %d FOR UPDATE", prefix, number)
	holder.Statements = append(holder.Statements, fmt.Sprintf("INSERT INTO %s_entries VALUES (100, %d, 5)", prefix, number))
	holder.HoldsLocks = true
	return Case{
		Setup: []string{fmt.Sprintf("CREATE VIEW %s_locked AS %s", prefix, query)},
		Statements: formatStatements(prefix,
			"INSERT INTO %[1]s_results SELECT number FROM "+g.pickText("("+query+") locked", prefix+"_locked"),
			"INSERT INTO %[1]s_results SELECT sum(amount) FROM %[1]s_entries"),
		SlowSteps:    map[int]bool{0: true},
		Transactions: []Transaction{holder},
	}
}

// generateTableLock reads a table that a function has locked, and whose lock has waited for a customer's insert.
func (*generator) generateTableLock(prefix string) Case {
	writer := newTransaction(PhaseBeforeFence, "", "INSERT INTO %s_entries VALUES (100, 1, 5)", prefix)
	writer.StaysOpen = true
	return Case{
		Setup: []string{fmt.Sprintf(`CREATE FUNCTION %[1]s_close() RETURNS void LANGUAGE plpgsql AS
			'BEGIN LOCK %[1]s_entries; UPDATE %[1]s_accounts SET credits = credits + 1 WHERE number = 1; END'`, prefix)},
		Statements:   formatStatements(prefix, "SELECT %[1]s_close()", "INSERT INTO %[1]s_results SELECT id FROM %[1]s_entries WHERE amount > 0"),
		SlowSteps:    map[int]bool{0: false, 1: true},
		Transactions: []Transaction{writer},
	}
}

// generateTupleBatch selects rows by ctid, and maintenance moves them.
func (g *generator) generateTupleBatch(prefix string) Case {
	command := fmt.Sprintf(g.pickText("VACUUM FULL %s_entries", "CLUSTER %[1]s_entries USING %[1]s_entries_pkey"), prefix)
	maintenance := newTransaction(PhaseBeforeLanding, "", "SELECT %s", QuoteLiteral(command))
	maintenance.IsSuperuser = true
	maintenance.IsMaintenance = true
	return Case{
		Setup: []string{fmt.Sprintf("DELETE FROM %s_entries WHERE id <= %d", prefix, g.drawInteger(1, 4))},
		Statements: formatStatements(prefix, `UPDATE %[1]s_entries SET amount = amount + 1
			WHERE ctid IN (SELECT ctid FROM %[1]s_entries WHERE mod(number, 5) = 0 ORDER BY id LIMIT 4)`),
		SlowSteps:    map[int]bool{0: true},
		KeepsViews:   true,
		Transactions: []Transaction{maintenance, newTransaction(PhaseBeforeLanding, "", "UPDATE %s_entries SET number = 1 WHERE id = 5", prefix)},
	}
}

// generateOutOfLineMatch makes a row with an unchanged out-of-line value match after the statement has run.
func (g *generator) generateOutOfLineMatch(prefix string) Case {
	return Case{
		Statements: formatStatements(prefix, `DO $$ DECLARE threshold integer := 10; BEGIN
			UPDATE %[1]s_accounts SET balance = balance + 5 WHERE profile @> '{"plan": "free"}' AND credits < threshold; END $$`),
		SlowSteps:    map[int]bool{0: false},
		MaxProbeRows: g.drawInteger(1, inPlaceAccountCount-1),
		Transactions: []Transaction{
			newTransaction(PhaseBeforeFence, "landing_before_fence", "UPDATE %s_accounts SET credits = 0 WHERE number = %d", prefix, g.drawInteger(31, inPlaceAccountCount)),
		},
	}
}

// generateImmutableRead compares with an IMMUTABLE function whose table a customer changes.
func (g *generator) generateImmutableRead(prefix string) Case {
	return Case{
		Setup: []string{
			fmt.Sprintf("CREATE FUNCTION %[1]s_limit() RETURNS integer LANGUAGE sql IMMUTABLE AS 'SELECT amount FROM %[1]s_entries WHERE id = 1'", prefix),
			fmt.Sprintf("CREATE FUNCTION %[1]s_is_low(integer) RETURNS boolean LANGUAGE plpgsql STABLE AS 'BEGIN RETURN $1 < %[1]s_limit(); END'", prefix),
		},
		Statements: formatStatements(prefix, "INSERT INTO %[1]s_results SELECT number FROM %[1]s_accounts WHERE %[1]s_is_low(credits)"),
		SlowSteps:  map[int]bool{0: true},
		Transactions: []Transaction{
			newTransaction(PhaseBeforeFence, "", "UPDATE %s_accounts SET credits = credits + 1 WHERE number = 20", prefix),
			newTransaction(PhaseBeforeFence, "landing_before_fence", "UPDATE %s_entries SET amount = %d WHERE id = 1", prefix, g.drawInteger(11, 19)),
		},
	}
}

// generateIdentityInsert appends to a table with two identity columns under the locks of accounts.
// Each account is a batch, in which the landing's row must have the greatest SerialColumn.
func (*generator) generateIdentityInsert(prefix string) Case {
	// A range lies further ahead of a high value, so that the customers do not reach it.
	const identityType = "integer GENERATED ALWAYS AS IDENTITY (START WITH 1000000)"
	insert := fmt.Sprintf("INSERT INTO %s_events (%s, %s) ", prefix, BatchColumn, SortKeyColumn)
	generated := Case{
		Setup: []string{fmt.Sprintf("CREATE TABLE %[1]s_events (%[2]s %[6]s, %[3]s %[6]s, %[4]s integer, %[5]s integer)",
			prefix, RandomColumn, SerialColumn, BatchColumn, SortKeyColumn, identityType), insert + "VALUES (0, 0)"},
		Statements: formatStatements(prefix, "UPDATE %[1]s_entries SET amount = amount + 1", insert+"SELECT number, 2 FROM %[1]s_accounts"),
		SlowSteps:  map[int]bool{1: false},
		FastSteps:  []int{0},
	}
	for number := 1; number <= 6; number++ {
		generated.Transactions = append(generated.Transactions, newTransaction(PhaseBeforeFence, "landing_before_fence",
			"%s SELECT id, 1 FROM %s_entries WHERE id = %d FOR UPDATE", insert, prefix, number))
	}
	return generated
}

// generateReturnedValues stores what an update returns. The old and the new row give the same subquery until a customer's write.
func (g *generator) generateReturnedValues(prefix string) Case {
	return Case{
		Statements: formatStatements(prefix, `WITH written AS (UPDATE %[1]s_entries e SET amount = amount + 5 WHERE mod(number, 4) = 0
			RETURNING e.id, (SELECT count(*) FROM %[1]s_accounts a WHERE a.balance < e.amount) AS poorer_count)
			INSERT INTO %[1]s_results SELECT to_jsonb(written) FROM written`),
		SlowSteps:    map[int]bool{0: true},
		Transactions: []Transaction{newTransaction(PhaseBeforeLanding, "", "UPDATE %s_entries SET amount = 98 WHERE id = %d", prefix, 4*g.drawInteger(1, 10))},
	}
}
