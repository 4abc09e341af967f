package overwritetest

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// assignment is one way to set a column. hasConsent is the generator's own knowledge that, in a top-level
// statement, it says how to treat the column's current value.
type assignment struct {
	column     string
	value      string
	condition  string
	hasConsent bool
}

const selectRate = `(SELECT rate FROM item_rates WHERE id = 1)`

var proposalAssignments = []assignment{
	{"balance", "105", "true", false},
	{"balance", "105", "i.balance > 0", false},
	{"balance", "105", "i.balance <> 105", false},
	{"balance", "105", "i.balance IN (100, 110)", true},
	{"balance", "100 + " + selectRate, "true", false},
	{"balance", "CASE i.id WHEN 4 THEN 115 ELSE 105 END", "true", false},
	{"balance", "i.balance + 5", "true", true},
	{"balance", "i.balance - 5", "true", true},
	{"balance", "i.balance + " + selectRate, "true", true},
	{"balance", "i.balance * 2", "true", true},
	{"balance", "coalesce(i.balance, 0) + i.id", "true", true},
	{"balance", "CASE WHEN i.id = 1 THEN 105 ELSE i.balance + 5 END", "true", false},
	{"balance", "abs(i.price)", "true", false},
	{"price", "round(i.price * 1.02, 2)", "true", true},
	{"price", "i.price + 0.5", "true", true},
	{"price", "10.5", "true", false},
	{"status", "'closed'", "true", false},
	{"status", "'closed'", "i.status <> 'closed'", false},
	{"status", "'paid'", "i.status = 'open'", true},
	{"status", "'open'", "i.status IS NULL", true},
	{"status", "upper(i.status)", "true", true},
	{"status", "NULL", "true", false},
	{"settings", `i.settings || '{"plan": "basic"}'`, "true", false},
	{"settings", `i.settings || '{"added": 1}'`, "true", false},
	{"settings", `jsonb_set(i.settings, '{limits,daily}', '9')`, "true", false},
	{"settings", `i.settings - 'theme'`, "true", false},
	{"settings", `'{"plan": "basic"}'`, "i.settings ->> 'plan' = 'trial'", false},
	{"due_at", "now()", "true", false},
	{"updated_at", "now()", "true", false},
	{"due_at", "'2001-01-01 00:00Z'", "true", false},
	{"due_at", "i.due_at + interval '400 days'", "true", true},
}

var customerAssignments = []string{
	"balance = balance + 5", "balance = balance + 900", "balance = balance - 5", "balance = NULL", "price = price + 0.5", "price = 70",
	"status = 'frozen'", "status = 'closed'", "status = 'open'", "status = NULL", "tier = 1", "tier = 1",
	`settings = settings || '{"theme": "dark"}'`, `settings = settings || '{"plan": "pro"}'`, `settings = settings - 'plan'`,
	`settings = jsonb_set(settings, '{limits,monthly}', '7')`, "settings = NULL", "due_at = '2010-01-01 00:00Z'", "due_at = '2999-01-01 00:00Z'",
	"due_at = NULL", "price = NULL", "updated_at = '2010-01-01 00:00Z'", `settings = settings #- '{limits,daily}'`,
}

// statementForm is one way to express an update.
type statementForm struct {
	template   string
	isTopLevel bool
}

// insertTemplate has the keys of all initial rows, and one other.
const insertTemplate = `INSERT INTO {table} AS i (id, tier) SELECT n, 0 FROM generate_series(1, 5) n`

const updateTemplate = `UPDATE {table} i SET {column} = {value} WHERE {rows} AND {condition}`

// Forms selects the statements of generated proposals.
type Forms []statementForm

// The forms that each plan can execute.
var (
	PlainForms = Forms{
		{updateTemplate, true},
		{updateTemplate, true},
		{`UPDATE {table} i SET {column} = {value} FROM item_rates r WHERE r.id = 1 AND {rows} AND {condition}`, true},
		{updateTemplate + ` AND EXISTS (SELECT FROM item_rates r WHERE r.id = 1)`, true},
		{`DELETE FROM {table} i WHERE {rows} AND {condition}`, false},
	}
	StagedForms = append(Forms{
		{insertTemplate + ` WHERE NOT EXISTS (SELECT FROM {table} WHERE id = n)`, false},
		{insertTemplate + ` ON CONFLICT (id) DO UPDATE SET {column} = {value} WHERE {rows} AND {condition}`, true},
	}, PlainForms...)
	LoopForms = Forms{
		{`DO $$ BEGIN FOR n IN 1..9 LOOP UPDATE {table} i SET {column} = {value} WHERE i.id = n AND {rows} AND {condition}; END LOOP; END $$`, false},
	}
	AllForms = append(Forms{
		LoopForms[0],
		{`SELECT execute_item_command($sql$` + updateTemplate + `$sql$)`, false},
		{`MERGE INTO {table} i USING (SELECT) s ON {rows} WHEN MATCHED AND {condition} THEN UPDATE SET {column} = {value}`, true},
		{`WITH updated AS (` + updateTemplate + ` RETURNING id) SELECT count(*) FROM updated`, true},
	}, StagedForms...)
)

// statement has consentedColumn unless that is empty.
type statement struct {
	sql             string
	consentedColumn string
	// constantColumn, unless it is empty, gets a value that does not depend on its old one.
	constantColumn string
}

// scenario is one generated case.
type scenario struct {
	table                    string
	statements               []statement
	allowedColumn            string
	allowsOnlyFirstPartition bool
	// setupSQL follows the insert of the initial rows.
	setupSQL string
	// emptyColumn is NULL in every initial row.
	emptyColumn string
	customerSQL string
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawScenario(random *rand.Rand, plan Plan) scenario {
	tables := []string{"items", "stamped_items", "partitioned_items"}
	if !plan.NeedsKey {
		tables = append(tables, "keyless_items")
	}
	drawn := scenario{table: drawElement(random, tables...), emptyColumn: drawElement(random, "updated_at", "updated_at", "updated_at", "status", "due_at", "settings")}
	if random.IntN(8) == 0 {
		drawn.allowedColumn = drawElement(random, "*", "balance", "status", "settings")
	}
	var customerWrites []string
	for range 1 + random.IntN(3) {
		assigned := drawElement(random, proposalAssignments...)
		drawn.addStatement(assigned, drawElement(random, plan.Forms...), drawElement(random, "true", "i.id = 1", "i.tier = 1", "i.id >= 2"))
		customerWrites = append(customerWrites, drawCustomerWrite(random, drawn.table, assigned.column), drawCustomerWrite(random, drawn.table, ""))
	}
	drawn.customerSQL = strings.Join(customerWrites, "; ")
	return drawn
}

func (s *scenario) addStatement(assigned assignment, form statementForm, rows string) {
	if s.table == "keyless_items" && strings.Contains(form.template, "ON CONFLICT") { // An upsert needs a key.
		form = PlainForms[0]
	}
	replacer := strings.NewReplacer("{table}", s.table, "{column}", assigned.column, "{value}", assigned.value, "{condition}", assigned.condition, "{rows}", rows)
	added := statement{sql: replacer.Replace(form.template)}
	isAssignedByTrigger := s.table == "stamped_items" && assigned.column == "price"
	if form.isTopLevel && assigned.hasConsent && !isAssignedByTrigger {
		added.consentedColumn = assigned.column
	}
	if added.consentedColumn == "" && !strings.Contains(assigned.value, "i."+assigned.column) {
		added.constantColumn = assigned.column
	}
	s.statements = append(s.statements, added)
}

// drawCustomerWrite returns a statement. If that is an update of table, its column starts with columnPrefix.
func drawCustomerWrite(random *rand.Rand, table, columnPrefix string) string {
	switch random.IntN(10) {
	case 0:
		return `UPDATE item_rates SET rate = rate + 5`
	case 1:
		values := drawElement(random, `100, 10, 'open', '{"plan": "trial"}'`, `NULL, NULL, NULL, NULL`, `7, 3, 'frozen', '{}'`)
		return fmt.Sprintf(`INSERT INTO %s SELECT %d, 1, %s WHERE %[2]d NOT IN (SELECT id FROM %[1]s)`, table, 5+random.IntN(2), values)
	case 2, 3:
		return fmt.Sprintf(`DELETE FROM %s WHERE id = %d`, table, 1+random.IntN(4))
	}
	// The further assignment changes the key, or makes the row match a condition on its tier.
	prefix := drawElement(random, "", "", "", "id = 8, ", "tier = 1, ")
	for {
		assigned := drawElement(random, customerAssignments...)
		if strings.HasPrefix(assigned, columnPrefix) && !strings.HasPrefix(prefix, assigned) {
			return fmt.Sprintf(`UPDATE %s SET %s WHERE id = %d AND (%t OR 8 NOT IN (SELECT id FROM %[1]s))`, table, prefix+assigned, 1+random.IntN(4), !strings.HasPrefix(prefix, "id"))
		}
	}
}

func (s *scenario) formatReset() string {
	return fmt.Sprintf(`UPDATE item_rates SET rate = 5; DELETE FROM %s;
		INSERT INTO %[1]s SELECT id, id %% 2, 100 + 10 * (id / 4), 10, CASE WHEN id <> 3 THEN 'open' END,
		  '{"plan": "trial", "theme": "light", "limits": {"daily": 1}}', '2000-01-01 00:00Z' FROM generate_series(1, 4) id;
		UPDATE %[1]s SET %[2]s = NULL WHERE %[2]s IS NOT NULL; %[3]s`, s.table, s.emptyColumn, s.setupSQL)
}

func (s *scenario) formatSource() string {
	lines := []string{"-- pgland:drift max 1000"}
	if s.allowsOnlyFirstPartition {
		lines = append(lines, "-- pgland:overwrite first_items."+s.allowedColumn)
	} else if s.allowedColumn != "" {
		lines = append(lines, "-- pgland:overwrite "+s.table+"."+s.allowedColumn)
	}
	for _, current := range s.statements {
		lines = append(lines, current.sql+";")
	}
	return strings.Join(lines, "\n")
}
