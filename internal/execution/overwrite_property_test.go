package execution_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// itemLayouts complete the definition of the table items. The column code identifies a row in each.
var itemLayouts = []string{
	`CONSTRAINT items_key PRIMARY KEY (code))`,
	`id int GENERATED ALWAYS AS IDENTITY, CONSTRAINT items_key PRIMARY KEY (id), UNIQUE (code))`,
	`CONSTRAINT items_key CHECK (true), UNIQUE (code))`,
	`CONSTRAINT items_key PRIMARY KEY (code, created_at), UNIQUE (code))`,
	`CONSTRAINT items_key PRIMARY KEY (code, balance), UNIQUE (code))`,
	`id int GENERATED ALWAYS AS IDENTITY, CONSTRAINT items_key PRIMARY KEY (id)); CREATE UNIQUE INDEX ON items (abs(code))`,
	`CONSTRAINT items_key PRIMARY KEY (code, points)) PARTITION BY RANGE (points);
	 CREATE TABLE low_items PARTITION OF items FOR VALUES FROM (0) TO (105); CREATE TABLE other_items PARTITION OF items DEFAULT`,
}

// itemTriggers change no value of items.
var itemTriggers = []string{
	``,
	`CREATE TRIGGER stamp BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION stamp_inserted_item()`,
	`CREATE TRIGGER stamp BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION stamp_item(); ALTER TABLE items DISABLE TRIGGER stamp`,
	`CREATE TRIGGER log AFTER UPDATE ON items FOR EACH ROW EXECUTE FUNCTION log_change()`,
}

const changeTimeZone = `SET TimeZone = 'Asia/Kolkata'`

var itemMigrations = []string{
	``, ``, ``,
	changeTimeZone,
	`ALTER TABLE items DROP CONSTRAINT items_key, ADD UNIQUE (code, points)`,
	`ALTER TABLE items RENAME created_at TO opened_at`,
	`ALTER TABLE items ALTER balance TYPE numeric(12, 2)`,
	`ALTER TABLE items ADD remark text`,
}

// itemWrite sets or increases a column in the row with the code, or in the rows of tier 1 if that is 0.
type itemWrite struct {
	code, amount int
	column       string
	isRelative   bool
	// isSelected makes the amount one of two constants, of which the landing selects the other.
	isSelected bool
}

// itemTemplate is one way to express an itemWrite.
type itemTemplate struct {
	sql string
	// isUpsert is true if it needs a code, and inserts a missing row.
	isUpsert bool
	// replacesRow is true if it sets all columns to constants.
	replacesRow bool
}

const (
	updateItem = `UPDATE items i SET {column} = {base}{amount} WHERE {rows}`
	insertItem = `INSERT INTO items AS i (code, balance, points) VALUES ({code}, 1, 1)`
)

// formatItemRead returns a block that reads the old value into n before statements.
func formatItemRead(statements string) string {
	return formatBlock(`n int;`, `SELECT {column} INTO n FROM items WHERE code = {code}; `+statements)
}

var itemTemplates = []itemTemplate{
	{sql: updateItem},
	{sql: formatDynamic(updateItem)},
	{sql: updateItem + ` AND tableoid > 0`},
	{sql: `WITH c AS (TABLE items) ` + updateItem + ` AND (SELECT {column} FROM c WHERE code = 9) > 0`},
	{sql: `SELECT sum({column}) FILTER (WHERE code = 9) FROM items; ` + updateItem},
	{sql: `INSERT INTO corrections VALUES ({index}, {amount}); UPDATE items i SET {column} = {base}(SELECT sum(amount) FROM corrections c WHERE c.id = {index}) WHERE {rows}`},
	{sql: `CREATE TEMP TABLE t{index} ({column} int); INSERT INTO t{index} VALUES (0); UPDATE t{index} SET {column} = {amount};
		UPDATE items i SET {column} = {base}(SELECT {column} FROM t{index}) WHERE {rows}`},
	{sql: `DECLARE c{index} CURSOR FOR ` + formatDynamic(updateItem) + `; FETCH ALL c{index}`},
	{sql: insertItem + ` ON CONFLICT (code) DO UPDATE SET {column} = {base}{amount}`, isUpsert: true},
	{sql: formatDynamic(insertItem + ` ON CONFLICT (code) DO UPDATE SET {column} = {base}{amount}`), isUpsert: true},
	{sql: `MERGE INTO items i USING (SELECT) v ON {rows} WHEN MATCHED THEN UPDATE SET {column} = {base}{amount}
		WHEN NOT MATCHED THEN INSERT (code, balance, points) VALUES ({code}, 1, 1)`, isUpsert: true},
	{sql: `DELETE FROM items i WHERE {rows}; ` + insertItem, isUpsert: true, replacesRow: true},
	{sql: `INSERT INTO items (code, balance, points) VALUES (50, 1, 1); DELETE FROM items i WHERE {rows}; UPDATE items SET code = {code} WHERE code = 50`,
		isUpsert: true, replacesRow: true},
	{sql: `SELECT write_item({code}, '{column}', {isRelative}, {amount})`},
	{sql: `SELECT run(format('UPDATE items i SET {column} = {base}%s WHERE {rows}; UPDATE items SET {column} = {column} + 1 WHERE code = 9', {amount}))`},
	{sql: formatBlock(``, `EXECUTE 'UPDATE items i SET {column} = {base}$1 WHERE {rows}' USING {amount}`)},
	{sql: `SELECT count(i) FROM items i WHERE {rows}; ` + updateItem},
	{sql: formatBlock(`r record;`, `FOR r IN SELECT * FROM items i WHERE {rows} LOOP IF r.code < 0 THEN RAISE NOTICE '%', r.{column}; END IF;
		UPDATE items i SET {column} = {base}{amount} WHERE code = r.code; END LOOP`)},
	{sql: formatItemRead(`INSERT INTO audit VALUES ('was ' || n); ` + updateItem)},
	{sql: formatBlock(`r items%ROWTYPE;`, `r.{column} := {amount}; UPDATE items i SET {column} = {base}r.{column} WHERE {rows}`)},
	{sql: formatBlock(`c CURSOR FOR SELECT * FROM items i WHERE {rows} FOR UPDATE;`,
		`FOR r IN c LOOP UPDATE items i SET {column} = {base}{amount} WHERE CURRENT OF c; END LOOP`)},
	{sql: `CREATE TEMP TABLE t{index} AS SELECT code, {column} FROM items; INSERT INTO audit SELECT {column} FROM t{index}; ` + updateItem},
	{sql: `UPDATE items i SET {column} = {base}(SELECT coalesce(max(amount), {amount}) FROM corrections WHERE id < 0) WHERE {rows}`},
	{sql: `UPDATE items i SET {column} = {base}{amount} FROM (SELECT * FROM items ORDER BY code LIMIT 9) batch WHERE batch.code = i.code AND {rows}`},
	{sql: `SELECT {column} FROM items i WHERE {rows}; ` + updateItem},
	{sql: `SELECT count(*) FROM items WHERE {column} > 0; UPDATE items SET tier = tier WHERE {column} < 0; ` + updateItem},
	{sql: updateItem + ` AND code IN (SELECT code FROM items ORDER BY {column} LIMIT 99)`},
	{sql: `UPDATE items i SET {column} = {base}(SELECT {amount} + count(*) FROM corrections WHERE id < 0) WHERE {rows}`},
	{sql: `UPDATE items i SET {column} = {base}(SELECT concat({amount}, max(amount))::int FROM corrections WHERE id < 0) WHERE {rows}`},
	{sql: `UPDATE items i SET {column} = {base}coalesce((SELECT sum(amount) FROM corrections WHERE id < 0), {amount}) WHERE {rows}`},
	{sql: formatBlock(`n int;`, `SELECT count(*) INTO n FROM corrections WHERE id < 0; UPDATE items i SET {column} = {base}n + {amount} WHERE {rows}`)},
	{sql: formatBlock(``, `PERFORM {column} FROM items i WHERE {rows}; `+updateItem)},
	{sql: formatItemRead(`RAISE NOTICE '%', n - 1; IF n <> 100 THEN RAISE NOTICE 'changed'; END IF; ` + updateItem)},
	{sql: formatItemRead(`IF false AND n <> 100 THEN RAISE 'changed'; END IF; ` + updateItem)},
	{sql: formatItemRead(updateItem + `; UPDATE events SET amount = amount + n WHERE id < 0`)},
	{sql: formatItemRead(`INSERT INTO audit SELECT -n FROM events WHERE id < 0; ` + updateItem)},
	{sql: formatDynamic(`SELECT write_item({code}, '{column}', {isRelative}, 1 + {amount})`)},
	{sql: formatBlock(``, `EXECUTE format('UPDATE %I i SET {column} = {base}$1 WHERE {rows}', btrim('items')) USING {amount}`)},
	{sql: formatDynamic(formatBlock(`n int;`, `SELECT sum(amount) INTO n FROM events; n := {amount}; UPDATE items i SET {column} = {base}n WHERE {rows}`))},
	{sql: formatDynamic(formatItemRead(`n := 1 + {amount}; PERFORM write_item({code}, '{column}', {isRelative}, n)`))},
	{sql: formatBlock(`r record;`, `FOR r IN SELECT * FROM items LOOP UPDATE events SET amount = amount + r.{column} WHERE id = r.code - 8;
		UPDATE items i SET {column} = {base}{amount} WHERE code = r.code AND {rows}; END LOOP`)},
	{sql: formatItemRead(`UPDATE events SET amount = amount + n WHERE id < 0; UPDATE events SET amount = amount + 1; ` + updateItem)},
	{sql: `UPDATE items i SET {column} = {base}s.n FROM (SELECT {amount} + count(ends_on) AS n FROM deliveries GROUP BY id) s WHERE {rows}`},
	{sql: `UPDATE items i SET {column} = {base}s.n FROM (SELECT concat({amount}, max(ends_on))::int AS n FROM deliveries GROUP BY id) s WHERE {rows}`},
	{sql: formatBlock(``, `EXECUTE format('UPDATE %I i SET {column} = {base}$1 WHERE {rows} AND NOT ({column} IS NULL)', btrim('items')) USING {amount}`)},
	{sql: `UPDATE items i SET {column} = {base}{amount} FROM items b LEFT JOIN events e ON e.amount = b.{column} + 1 WHERE b.ctid = i.ctid AND {rows}`},
}

func (w itemWrite) expand(template string, index int) string {
	rows, base := fmt.Sprint("i.code = ", w.code), ""
	if w.code == 0 {
		rows = "i.tier = 1"
	}
	if w.isRelative {
		base = "i." + w.column + " + "
	}
	amount := fmt.Sprint(w.amount)
	if w.isSelected {
		amount = fmt.Sprintf("(CASE WHEN EXISTS (TABLE switches) THEN %d ELSE %d END)", w.amount+7, w.amount)
	}
	return strings.NewReplacer("{rows}", rows, "{base}", base, "{column}", w.column, "{isRelative}", fmt.Sprint(w.isRelative),
		"{amount}", amount, "{code}", fmt.Sprint(w.code), "{index}", fmt.Sprint(index)).Replace(template)
}

// itemOracle knows what each write means, and nothing of its SQL.
type itemOracle struct {
	isInTier map[int]bool
	// isChanged has the code and the column of each value that a customer wrote.
	isChanged map[itemWrite]bool
}

// drawCustomerWrite returns a statement. A customer's values exceed all of a proposal's constants.
func (o itemOracle) drawCustomerWrite(t *rapid.T) string {
	code, column := rapid.IntRange(1, 4).Draw(t, "code"), rapid.SampledFrom([]string{"balance", "points"}).Draw(t, "column")
	_, isPresent := o.isInTier[code]
	o.isInTier[code] = rapid.Bool().Draw(t, "joinsTier") || o.isInTier[code]
	tier := map[bool]int{true: 1}[o.isInTier[code]]
	o.isChanged[itemWrite{code: code, column: column}] = true
	if isPresent {
		return fmt.Sprintf(`UPDATE items SET tier = %d, %s = %[2]s + 1000 WHERE code = %d`, tier, column, code)
	}
	o.isChanged[itemWrite{code: code, column: "balance"}], o.isChanged[itemWrite{code: code, column: "points"}] = true, true
	return fmt.Sprintf(`INSERT INTO items (code, tier, balance, points) VALUES (%d, %d, 2000, 2000)`, code, tier)
}

// applyWrite reports whether write replaces a customer's value.
func (o itemOracle) applyWrite(write itemWrite, replacesRow bool) (isOverwrite bool) {
	for changed := range o.isChanged {
		isWritten := changed.code == write.code || write.code == 0 && o.isInTier[changed.code]
		isOverwrite = isOverwrite || isWritten && (replacesRow || !write.isRelative && changed.column == write.column)
	}
	if replacesRow {
		o.isInTier[write.code] = false
	}
	return isOverwrite
}

// followsSelectedAmount reports whether one of writes can write a row to which an earlier one gave another amount than in the rehearsal.
func followsSelectedAmount(writes []itemWrite) bool {
	for index, write := range writes {
		if write.isSelected && slices.ContainsFunc(writes[index+1:], func(later itemWrite) bool {
			return max(later.code, 1) == max(write.code, 1) // Without a customer's write, tier 1 has only that code.
		}) {
			return true
		}
	}
	return false
}

// The drift limit is not applied here, so only the overwrite rule protects the rows that began to match.
func TestOverwriteRuleMissesNothingAcrossSchemas(t *testing.T) {
	f := newOverwriteFixture(t)
	counts := map[string]int{}
	rapid.Check(t, func(t *rapid.T) {
		layout, migration := rapid.SampledFrom(itemLayouts).Draw(t, "layout"), rapid.SampledFrom(itemMigrations).Draw(t, "migration")
		trigger := rapid.SampledFrom(itemTriggers).Draw(t, "trigger")
		hasUniqueCode := strings.Contains(layout, "UNIQUE (code)") || strings.Contains(layout, "KEY (code)") && !strings.Contains(migration, "DROP")
		oracle := itemOracle{isInTier: map[int]bool{1: true, 2: false, 3: false}, isChanged: map[itemWrite]bool{}}
		var customerWrites, statements []string
		for range rapid.IntRange(0, 3).Draw(t, "customerWriteCount") {
			customerWrites = append(customerWrites, oracle.drawCustomerWrite(t))
		}
		var writes []itemWrite
		isOverwrite, isRelative := false, true
		for index := range rapid.IntRange(1, 3).Draw(t, "writeCount") {
			write := itemWrite{
				code: rapid.IntRange(0, 4).Draw(t, "code"), amount: rapid.SampledFrom([]int{5, 100, 105}).Draw(t, "amount"),
				column: rapid.SampledFrom([]string{"balance", "points"}).Draw(t, "column"), isRelative: rapid.Bool().Draw(t, "isRelative"),
				isSelected: rapid.Bool().Draw(t, "isSelected"),
			}
			template := rapid.SampledFrom(slices.DeleteFunc(slices.Clone(itemTemplates), func(template itemTemplate) bool {
				return template.isUpsert && write.code == 0 ||
					!hasUniqueCode && (template.replacesRow && !strings.Contains(layout, "abs(code)") || strings.Contains(template.sql, "ON CONFLICT"))
			})).Draw(t, "template")
			isOverwrite = oracle.applyWrite(write, template.replacesRow) || isOverwrite
			isRelative = isRelative && write.isRelative && !template.replacesRow
			statements, writes = append(statements, write.expand(template.sql, index)), append(writes, write)
		}
		source := rapid.SampledFrom([]string{"", "-- pgland:drift max 100\n"}).Draw(t, "directive") + strings.Join(statements, ";\n")
		f.execute(t, `DROP TABLE IF EXISTS items; DELETE FROM switches; CALL reset_rows();
			CREATE TABLE items (code int, tier int DEFAULT 0, balance int, points int, created_at timestamptz DEFAULT '2030-01-01 00:00+00', `+layout+`;
			INSERT INTO items (code, tier, balance, points) VALUES (1, 1, 100, 100), (2, 0, 100, 100), (3, 0, 100, 100), (9, 0, 100, 100);`+trigger)
		first := f.rehearse(t, source)
		f.execute(t, `INSERT INTO switches DEFAULT VALUES;`+strings.Join(customerWrites, ";"))
		newest := first
		if migration == changeTimeZone {
			f.timeZone = "Asia/Kolkata"
			defer func() { f.timeZone = "" }()
		} else if migration != "" {
			f.execute(t, migration)
			newest = f.rehearse(t, source)
		}
		refusal := f.compareExecution(t, newest, first, rapid.IntRange(0, 4).Draw(t, "earlyCount"))
		switch {
		case isOverwrite:
			require.NotNil(t, refusal, "%s\nafter %s", source, customerWrites)
			counts["overwrites"]++
		case refusal == nil:
			counts["valid proposals that passed"]++
		case migration != "" && migration != changeTimeZone:
			counts["false refusals after a migration"]++
		case len(customerWrites) == 0 && followsSelectedAmount(writes):
			counts["false refusals after an own write of another amount"]++ // See TestOverwriteRuleKnownBugs.
		default:
			require.NotEmpty(t, customerWrites, "%s: %v", source, refusal)
			name := map[bool]string{true: "false refusals of relative updates", false: "false refusals of a row that a customer wrote"}[isRelative]
			if !strings.Contains(refusal.Message, "to a constant") {
				name += ", without a counterpart in the rehearsal"
			}
			counts[name]++
		}
	})
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%s: %d", name, counts[name])
	}
	require.Positive(t, counts["overwrites"]+counts["valid proposals that passed"])
}
