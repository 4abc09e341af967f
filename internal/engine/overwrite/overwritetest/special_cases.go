package overwritetest

// This file generates the cases that need a table or a directive of their own.

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// firstPartitionBound is the least id that the partition first_items lacks.
const firstPartitionBound = 3

// specialCase sets the table and the statements of drawn, and returns a prefix of the columns that customers update.
type specialCase func(random *rand.Rand, drawn *scenario) string

var (
	specialCases = []specialCase{drawPartitionDirective, drawUnrelatedInsert, drawWriteInTriggerCondition, drawWriteOfArchivedRows, drawReplacedRank, drawNestedConstants}
	// reinsertionCases insert into a table whose unique keys do not identify a deleted row.
	reinsertionCases = []specialCase{drawSearchedInsert, drawSearchedInsert, drawSearchedInsert, drawRebuild, drawUpsertIntoPartitions}
)

func drawSpecialScenario(random *rand.Rand, cases []specialCase) scenario {
	drawCase := drawElement(random, cases...)
	drawn := scenario{emptyColumn: "updated_at"}
	column := drawCase(random, &drawn)
	drawn.customerSQL += drawCustomerWrite(random, drawn.table, column) + "; " + drawCustomerWrite(random, drawn.table, column)
	switch drawn.table {
	case "ranked_items": // The first row gets another id, by which the oracle could not follow it.
		drawn.customerSQL = strings.ReplaceAll(drawn.customerSQL, "ranked_items WHERE id = 1", "ranked_items WHERE id = 2")
		drawn.customerSQL = strings.ReplaceAll(drawn.customerSQL, "WHERE id = 1 AND", "WHERE id = 2 AND")
	case "archived_items", "split_items":
		drawn.customerSQL = strings.ReplaceAll(drawn.customerSQL, "WHERE id =", "WHERE tier >= 0 AND id =")
	}
	return drawn
}

func drawPartitionDirective(random *rand.Rand, drawn *scenario) string {
	assigned := drawElement(random, proposalAssignments...)
	drawn.table = "partitioned_items"
	drawn.allowedColumn = drawElement(random, "*", assigned.column)
	drawn.allowsOnlyFirstPartition = true
	drawn.addStatement(assigned, drawElement(random, AllForms...), "true")
	return strings.TrimPrefix(assigned.column, "updated_at")
}

// drawUnrelatedInsert deletes a row, and inserts its values under another key.
func drawUnrelatedInsert(random *rand.Rand, drawn *scenario) string {
	drawn.table = drawElement(random, "indexed_items", "partitioned_items")
	drawn.statements = []statement{{sql: fmt.Sprintf(`DO $$ DECLARE item %[1]s; BEGIN DELETE FROM %[1]s WHERE id = %d RETURNING * INTO item;
		IF FOUND THEN item.id := 7; INSERT INTO %[1]s SELECT (item).*; END IF; END $$`, drawn.table, 1+random.IntN(2))}}
	return ""
}

// drawWriteInTriggerCondition updates the first row, whose trigger's condition writes the second.
func drawWriteInTriggerCondition(random *rand.Rand, drawn *scenario) string {
	assigned := drawElement(random, proposalAssignments...)
	assigned.hasConsent = false
	drawn.table = "conditional_items"
	drawn.addStatement(assigned, PlainForms[0], "i.id = 1")
	return strings.TrimPrefix(assigned.column, "updated_at")
}

// drawWriteOfArchivedRows inserts into a partial index, and writes rows outside it that have the same keys.
func drawWriteOfArchivedRows(random *rand.Rand, drawn *scenario) string {
	const table = "archived_items"
	drawn.table = table
	drawn.setupSQL = `INSERT INTO archived_items (id, tier, balance) SELECT generate_series(1, 4), -1, 0`
	drawn.statements = drawElement(random,
		[]statement{{sql: `DELETE FROM archived_items WHERE tier < 0`}, {sql: strings.ReplaceAll(insertTemplate, "{table}", table) + ` ON CONFLICT DO NOTHING`}},
		[]statement{{sql: `UPDATE archived_items SET balance = balance + 1 WHERE tier < 0`}, {sql: strings.ReplaceAll(insertTemplate, "{table}", table) + ` ON CONFLICT DO NOTHING`}},
		[]statement{{sql: `INSERT INTO archived_items (id, tier) SELECT n, -count(i.id) FROM generate_series(1, 5) n LEFT JOIN archived_items i ON id = n AND tier >= 0 GROUP BY n`}})
	return ""
}

// drawReplacedRank gives the rank of the first row to another.
func drawReplacedRank(random *rand.Rand, drawn *scenario) string {
	id := 2 + random.IntN(3)
	drawn.table = "ranked_items"
	drawn.setupSQL = `UPDATE ranked_items SET rank = id`
	drawn.statements = drawElement(random,
		[]statement{{sql: `DELETE FROM ranked_items WHERE rank IS NOT NULL`}, {sql: fmt.Sprintf(`INSERT INTO ranked_items (id, tier, rank) VALUES (%d, 0, 1)`, id)}},
		[]statement{
			{sql: fmt.Sprintf(`DELETE FROM ranked_items WHERE id = %d`, id)},
			{sql: fmt.Sprintf(`INSERT INTO ranked_items (id, tier, rank) VALUES (%d, 0, 1) ON CONFLICT (rank) DO UPDATE SET id = excluded.id`, id)},
		})
	return ""
}

// drawNestedConstants raises each initial balance by 5, with constants or not, and a customer inserts a row.
func drawNestedConstants(random *rand.Rand, drawn *scenario) string {
	drawn.table = "items"
	drawn.customerSQL = fmt.Sprintf(`INSERT INTO items (id, tier, balance) VALUES (9, 1, %d); `, drawElement(random, 100, 110))
	value := drawElement(random, "CASE i.id WHEN 4 THEN 115 ELSE 105 END", "i.balance + 5")
	drawn.addStatement(assignment{"balance", value, "true", false}, drawElement(random, AllForms[:2]...), "true")
	return "status"
}

// absenceTests are true if {table} has no row with the id n.
var absenceTests = []string{
	`NOT EXISTS (SELECT FROM {table} WHERE id = n)`,
	`NOT EXISTS (SELECT FROM {table} WHERE id::text = n::text)`,
	`NOT EXISTS (SELECT FROM {table} WHERE id = n OR id = -n)`,
	`NOT EXISTS (SELECT FROM {table} WHERE id BETWEEN n AND n + 0.5)`,
	`NOT EXISTS (SELECT FROM {table} t WHERE (to_jsonb(t) ->> 'id')::int = n)`,
	`NOT EXISTS (SELECT FROM {table} t JOIN item_rates r ON t.id = n * r.id)`,
	`n NOT IN (SELECT id FROM {table})`,
	`n <> ALL (ARRAY(SELECT id FROM {table}))`,
	`(SELECT count(*) FILTER (WHERE id = n) FROM {table}) = 0`,
}

// searchedInsertTemplates insert the ids that meet {test}. A greater rate changes those ids.
var searchedInsertTemplates = []string{
	`INSERT INTO {table} (id, tier) SELECT n, 0 FROM {ids} WHERE {test}`,
	`SELECT execute_item_command($sql$INSERT INTO {table} (id, tier) SELECT n, 0 FROM {ids} WHERE {test}$sql$)`,
	`DO $$ DECLARE n int; BEGIN FOR n IN SELECT m FROM {ids} (m) LOOP IF {test} THEN INSERT INTO {table} (id, tier) VALUES (n, 0); END IF; END LOOP; END $$`,
	`WITH missing AS (SELECT n FROM {ids} WHERE {test}) INSERT INTO {table} (id, tier) SELECT n, 0 FROM missing`,
	// The oracle ignores a negative tier, so this also inserts another row for each id that exists.
	`INSERT INTO {table} (id, tier) SELECT n, CASE WHEN {test} THEN 0 ELSE -1 END FROM {ids}`,
}

func drawSearchedInsert(random *rand.Rand, drawn *scenario) string {
	drawn.table = drawElement(random, "keyless_items", "numbered_items")
	ids := drawElement(random, `generate_series(1, 5) n`, `generate_series(1, `+selectRate+`) n`, `generate_series(`+selectRate+` % 2 + 1, 4 + `+selectRate+` % 2) n`)
	sql := strings.NewReplacer("{test}", drawElement(random, absenceTests...), "{ids}", ids).Replace(drawElement(random, searchedInsertTemplates...))
	drawn.statements = []statement{{sql: strings.ReplaceAll(sql, "{table}", drawn.table)}}
	drawn.customerSQL = drawElement(random, "", `UPDATE item_rates SET rate = 6; `)
	return ""
}

// drawRebuild deletes rows, and inserts their ids again.
func drawRebuild(random *rand.Rand, drawn *scenario) string {
	drawn.table = drawElement(random, "keyless_items", "numbered_items")
	lastID := 1 + random.IntN(4)
	drawn.statements = []statement{
		{sql: fmt.Sprintf(`DELETE FROM %s WHERE id <= %d`, drawn.table, lastID)},
		{sql: fmt.Sprintf(`INSERT INTO %s (id, tier) SELECT generate_series(1, %d), 0`, drawn.table, lastID)},
	}
	return ""
}

// drawUpsertIntoPartitions inserts each id into two partitions that have unique indexes of their own.
func drawUpsertIntoPartitions(_ *rand.Rand, drawn *scenario) string {
	drawn.table = "split_items"
	drawn.statements = []statement{{sql: `INSERT INTO split_items (id, tier) SELECT * FROM generate_series(1, 5) id, generate_series(-1, 0) tier ON CONFLICT DO NOTHING`}}
	return ""
}
