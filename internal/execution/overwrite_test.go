package execution_test

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/install/installtest"
	"github.com/pgland/pgland/internal/pgtest"
	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

//go:embed testdata/overwrite.sql
var overwriteSchema string

type overwriteFixture struct {
	t        *testing.T
	session  *execution.Session
	customer *pgx.Conn
	database *installtest.Database
	// timeZone is that of compareExecution, or empty for the default.
	timeZone string
}

func newOverwriteFixture(t *testing.T) *overwriteFixture {
	t.Parallel()
	database := installtest.NewDatabase(t, overwriteSchema)
	config, err := pgx.ParseConfig(database.RunnerURL)
	require.NoError(t, err)
	session, err := execution.Connect(t.Context(), config, installtest.AppRole, "test")
	require.NoError(t, err)
	t.Cleanup(session.Close)
	f := &overwriteFixture{t: t, session: session, customer: pgtest.Connect(t, database.AppURL), database: database}
	_, err = f.customer.Exec(t.Context(), `SET app.actor = 'customer'`)
	require.NoError(t, err)
	return f
}

// findOverwrite rehearses source, commits customerWrite, and executes source again
// in two batches, as a landing does. It returns the overwrite rule's refusal or nil.
func (f *overwriteFixture) findOverwrite(t require.TestingT, source, customerWrite string, earlyCount int) *model.Refusal {
	f.execute(t, `CALL reset_rows()`)
	rehearsed := f.rehearse(t, source)
	f.execute(t, customerWrite)
	return f.compareExecution(t, rehearsed, rehearsed, earlyCount)
}

func (f *overwriteFixture) execute(t require.TestingT, sql string) {
	_, err := f.customer.Exec(f.t.Context(), sql)
	require.NoError(t, err, sql)
}

// rehearse returns a rehearsal whose evidence was encoded and decoded.
func (f *overwriteFixture) rehearse(t require.TestingT, source string) *rehearsal.Rehearsal {
	file, err := proposal.Parse([]byte(source))
	require.NoError(t, err, source)
	rehearsed, err := rehearsal.Run(f.t.Context(), f.session, file, nil)
	require.NoError(t, err, source)
	stored, err := json.Marshal(rehearsed.Evidence)
	require.NoError(t, err)
	rehearsed.Evidence = rehearsal.Evidence{}
	require.NoError(t, json.Unmarshal(stored, &rehearsed.Evidence))
	return rehearsed
}

// compareExecution executes the file of newest, with earlyCount steps in the first batch, and compares it with first.
func (f *overwriteFixture) compareExecution(t require.TestingT, newest, first *rehearsal.Rehearsal, earlyCount int) *model.Refusal {
	ctx := f.t.Context()
	program, err := execution.NewProgram(newest.Program.File, newest.Program.Catalog, newest.Evidence.BlindWrites)
	require.NoError(t, err)
	defer f.session.Rollback(ctx)
	transaction, err := f.session.Begin(ctx, program, execution.Options{})
	require.NoError(t, err)
	if f.timeZone != "" {
		_, err = f.session.GetConnection().Exec(ctx, `SELECT set_config('TimeZone', $1, true)`, f.timeZone)
		require.NoError(t, err)
	}
	steps := program.ListSteps()
	earlyCount = min(earlyCount, len(steps))
	for _, part := range [][]execution.Step{steps[:earlyCount], steps[earlyCount:]} {
		batch := &pgx.Batch{}
		transaction.QueueSteps(batch, part)
		require.NoError(t, transaction.Send(ctx, batch), "%+v", program.File.Statements)
		err = transaction.GetOutcome().BeforeImages.CheckOverwrites(first.Evidence.BeforeImages)
	}
	refusal, _ := errors.AsType[*model.Refusal](err)
	return refusal
}

// overwriteCase expects a refusal whose message contains expected, or none if that is empty.
type overwriteCase struct{ source, customerWrite, expected string }

// verifyCases runs each case with each division into two batches.
func (f *overwriteFixture) verifyCases(cases []overwriteCase) {
	for _, test := range cases {
		for earlyCount := range strings.Count(test.source, "; ") + 1 {
			refusal := f.findOverwrite(f.t, test.source, test.customerWrite, earlyCount)
			if test.expected == "" {
				assert.Nil(f.t, refusal, test.source)
			} else if assert.NotNil(f.t, refusal, test.source) {
				assert.Contains(f.t, refusal.Message, test.expected, test.source)
			}
		}
	}
}

func formatDynamic(sql string) string { return "SELECT run($sql$" + sql + "$sql$)" }

func TestOverwriteRule(t *testing.T) {
	f := newOverwriteFixture(t)
	const (
		addBalance = `UPDATE accounts SET balance = balance + 5, points = points + 1`
		setBalance = `UPDATE accounts SET balance = 105 WHERE id = 1`
		setNote    = `UPDATE notes SET note = NULL, version = version + 1 WHERE account_id = 1`
		setStatus  = `UPDATE accounts SET status = 'frozen'`
		replace    = `DELETE FROM accounts WHERE id = 1; INSERT INTO accounts (id, balance, points) VALUES (1, 105, 0)`
		upsert     = `INSERT INTO accounts (id, balance, points) VALUES (1, 7, 0), (9, 7, 0) ON CONFLICT (id) DO UPDATE SET balance = excluded.balance`
		insertRow  = `INSERT INTO accounts (id, balance, points) VALUES (9, 50, 0)`
		moveEvent  = `UPDATE events SET day = 2, amount = 0 WHERE id = 1`
	)
	f.verifyCases([]overwriteCase{
		{setBalance, addBalance, "balance to a constant, but it has changed since the rehearsal: row id=1 had '100' and now has '105'"},
		{formatDynamic(setBalance), addBalance, "row id=1 had '100' and now has '105'"},
		{formatDynamic(`UPDATE accounts SET status = 'open'`), setStatus, "row id=1 had 'open' and now has 'frozen'"},
		{formatDynamic(setBalance + `; UPDATE accounts SET balance = balance + points`), addBalance, "balance"},
		{`UPDATE accounts SET status = 'closed' WHERE id = 1`, addBalance, "points"},
		{`UPDATE accounts SET balance = CASE id WHEN 1 THEN 105 ELSE balance END`, addBalance, "id=1"},
		{`UPDATE accounts SET balance = 105 WHERE id = 1 OR balance = 0`, addBalance, "id=1"},
		{`UPDATE accounts SET balance = (ARRAY[105, 110])[id] WHERE id < 3`, addBalance, "id=1"},
		{`INSERT INTO corrections VALUES (1, 105); UPDATE accounts a SET balance = amount FROM corrections c WHERE c.id = a.id`, addBalance, "id=1"},
		{`DO $$ BEGIN ` + setBalance + `; PERFORM balance FROM accounts WHERE id = 1; END $$`, addBalance, "id=1"},
		{`DO $$ BEGIN IF random() > 1 THEN PERFORM balance FROM accounts; ELSE ` + setBalance + `; END IF; END $$`, addBalance, "id=1"},
		{`DO $$ DECLARE k int := 2; BEGIN PERFORM balance FROM accounts WHERE id = k; k := 1; UPDATE accounts SET balance = 1 WHERE id = k; END $$`, addBalance, "id=1"},
		{`UPDATE accounts SET balance = balance * 2; ` + setBalance, addBalance, "id=1"},
		{replace, addBalance, "id=1"},
		{formatDynamic(replace), addBalance, "id=1"},
		{upsert, insertRow, "row id=9 has '50'"},
		{formatDynamic(upsert), insertRow, "id=9"},
		{moveEvent, `UPDATE events SET amount = 11`, "id=1, day=1"},
		{formatDynamic(moveEvent), `UPDATE events SET amount = 11`, "id=1, day=1"},
		{`UPDATE documents SET title = 'final'`, `UPDATE invoices SET title = 'sent'`, "invoices.title"},
		{`UPDATE notes SET note = 'mine'`, setNote, "notes.note"},
		{formatDynamic(`UPDATE notes SET note = 'mine'`), setNote, "notes.note"},

		{"-- pgland:overwrite accounts.balance\n" + formatDynamic(setBalance), addBalance, ""},
		{formatDynamic(`UPDATE accounts SET balance = balance + 5`), addBalance, ""},
		{formatDynamic(`UPDATE accounts SET balance = balance + 5`), `UPDATE accounts SET balance = 0`, ""},
		{formatDynamic(`UPDATE accounts SET status = 'frozen'`), setStatus, ""},
		{`UPDATE notes SET version = version + 1`, setNote, ""},
		{formatDynamic(`UPDATE events SET day = 2 WHERE id = 1`), `UPDATE events SET amount = 11`, ""},
		{`UPDATE accounts SET points = balance; ` + setBalance, addBalance, ""},
		{`UPDATE accounts SET status = 'new' WHERE id = 4 AND status <> 'new'`, setStatus, ""},
		{`UPDATE accounts SET balance = (SELECT sum(amount) FROM events)`, addBalance, ""},
		{`INSERT INTO events VALUES (3, 1, 5); UPDATE accounts SET balance = (SELECT sum(amount) FROM events)`, addBalance + `; INSERT INTO events VALUES (4, 1, 5)`, ""},
		{`UPDATE accounts SET token = random() WHERE id = 1; UPDATE accounts SET token = 'x' WHERE id = 1`, addBalance, ""},
		{formatDynamic(`UPDATE accounts SET token = random() WHERE id = 1; UPDATE accounts SET token = 'x' WHERE id = 1`), addBalance, ""},
		{`WITH d AS (DELETE FROM events RETURNING *) INSERT INTO corrections SELECT id, amount FROM d; INSERT INTO events SELECT id, 1, amount FROM corrections`,
			`UPDATE events SET amount = 11`, ""},
		{`DO $$ BEGIN UPDATE accounts SET status = 'new' WHERE id = 1; UPDATE accounts SET balance = balance + 1 WHERE id = 2; END $$`, setStatus + ` WHERE id = 2`, ""},
	})
}

// cellWrite sets or increases one column of one account.
type cellWrite struct {
	account    int
	column     string
	isRelative bool
	amount     int
}

func (w cellWrite) formatValue(amount string) string {
	if w.isRelative {
		return "a." + w.column + " + " + amount
	}
	return amount
}

func (w cellWrite) formatUpdate(amount string) string {
	return fmt.Sprintf("UPDATE accounts a SET %s = %s WHERE a.id = %d", w.column, w.formatValue(amount), w.account)
}

func (w cellWrite) formatArguments() string {
	return fmt.Sprintf("%d, '%s', %t, %d", w.account, w.column, w.isRelative, w.amount)
}

// writeTemplates are the ways to express a cellWrite. {update:X} is its UPDATE with
// the amount X, and {value:X} that statement's value.
var writeTemplates = []string{
	`{update:{amount}}`,
	`{update:(SELECT n FROM (VALUES ({account}, {amount})) v (id, n) WHERE v.id = a.id)}`,
	`UPDATE accounts a SET {column} = CASE a.id WHEN {account} THEN {value:{amount}} ELSE a.{column} END`,
	`UPDATE accounts a SET {column} = coalesce({value:v.n}, a.{column}) FROM (VALUES ({account}, {amount}), (0, NULL)) v (id, n) WHERE v.id = a.id`,
	`MERGE INTO accounts a USING (VALUES ({account}, {amount}), ({account} % 4 + 1, 0)) v (id, n) ON v.id = a.id
	 WHEN MATCHED AND n = 0 THEN UPDATE SET {column} = a.{column} * 1 WHEN MATCHED THEN UPDATE SET {column} = {value:n}`,
	`INSERT INTO accounts AS a (id, balance, points) VALUES ({account}, {amount}, {amount}) ON CONFLICT (id) DO UPDATE SET {column} = {value:excluded.{column}}`,
	`CREATE TEMP TABLE t{index} (n int); INSERT INTO t{index} VALUES ({amount}); UPDATE t{index} SET n = n + 0; {update:(SELECT n FROM t{index})}`,
	`DO $$ DECLARE n int; BEGIN SELECT {amount} INTO n; {update:n}; END $$`,
	`DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM (VALUES ({amount})) v (n) LOOP {update:r.n}; END LOOP; END $$`,
	`DO $$ BEGIN {update:{amount}}; UPDATE accounts SET {column} = {column} + 1 WHERE id <> {account}; EXCEPTION WHEN others THEN RAISE; END $$`,
	`DO $$ BEGIN EXECUTE '{update:$1}' USING {amount}; END $$`,
	`DO $$ BEGIN EXECUTE format('{update:%s}', {amount}); END $$`,
	`DO $$ BEGIN EXECUTE format('{update:%L::int}', {amount}); END $$`,
	`SELECT apply({arguments})`,
	`SELECT apply(a, b, c, d) FROM (VALUES ({arguments})) v (a, b, c, d)`,
	`CALL apply_positional({arguments})`,
	`INSERT INTO requests VALUES ({arguments})`,
	`INSERT INTO deferred_requests VALUES ({arguments})`,
	`INSERT INTO trigger_view VALUES ({arguments})`,
	`INSERT INTO rule_view VALUES ({arguments})`,
}

func (w cellWrite) expand(template string, index int) string {
	sql := strings.NewReplacer("{amount}", fmt.Sprint(w.amount), "{account}", fmt.Sprint(w.account), "{column}", w.column,
		"{arguments}", w.formatArguments(), "{index}", fmt.Sprint(index)).Replace(template)
	for prefix, format := range map[string]func(string) string{"{update:": w.formatUpdate, "{value:": w.formatValue} {
		if before, rest, isFound := strings.Cut(sql, prefix); isFound {
			amount, after, _ := strings.Cut(rest, "}")
			sql = before + format(amount) + after
		}
	}
	return sql
}

// The oracle knows each write's meaning, not its SQL: a constant must be refused
// if a customer changed its column of its row, and nothing else may be.
func TestOverwriteRuleMatchesOracle(t *testing.T) {
	f := newOverwriteFixture(t)
	drawWrites := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) cellWrite {
		return cellWrite{
			account: rapid.IntRange(1, 4).Draw(t, "account"), column: rapid.SampledFrom([]string{"balance", "points"}).Draw(t, "column"),
			isRelative: rapid.Bool().Draw(t, "isRelative"), amount: rapid.SampledFrom([]int{5, 10, 100, 105, 110}).Draw(t, "amount"),
		}
	}), 1, 4)
	outcomeCounts := map[bool]int{}
	rapid.Check(t, func(t *rapid.T) {
		var customerWrites, statements []string
		isChanged := map[cellWrite]bool{}
		for _, write := range drawWrites.Draw(t, "customer writes") {
			write.isRelative, isChanged[cellWrite{account: write.account, column: write.column}] = true, true
			customerWrites = append(customerWrites, write.expand(writeTemplates[0], 0))
		}
		isOverwrite := false
		for index, write := range drawWrites.Draw(t, "writes") {
			isOverwrite = isOverwrite || !write.isRelative && isChanged[cellWrite{account: write.account, column: write.column}]
			statements = append(statements, write.expand(rapid.SampledFrom(writeTemplates).Draw(t, "template"), index))
		}
		source := strings.Join(statements, ";\n")
		refusal := f.findOverwrite(t, source, strings.Join(customerWrites, ";"), rapid.IntRange(0, 4).Draw(t, "earlyCount"))
		require.Equal(t, isOverwrite, refusal != nil, "%s\nafter %s: %v", source, customerWrites, refusal)
		outcomeCounts[isOverwrite]++
	})
	t.Logf("%d overwrites, %d valid proposals", outcomeCounts[true], outcomeCounts[false])
	assert.Len(t, outcomeCounts, 2)
}
