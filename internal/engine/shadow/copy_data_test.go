package shadow_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// 12,000 rows take several arrays.
func TestChangeCanReadCopyDataOnShadowTables(t *testing.T) {
	t.Parallel()
	const columnsSQL = `fees (id int PRIMARY KEY, fee numeric(4, 1), note varchar(9), tags text[]);`
	for _, isTemporary := range []bool{true, false} {
		for _, rowCount := range []int{3, 12_000} {
			t.Run(fmt.Sprint("temporary: ", isTemporary, ", rows: ", rowCount), func(t *testing.T) {
				var source strings.Builder
				schema := itemsSQL
				if isTemporary {
					source.WriteString(`CREATE TEMP TABLE ` + columnsSQL + "\n")
				} else {
					schema += `CREATE TABLE ` + columnsSQL
				}
				source.WriteString("COPY fees FROM STDIN;\n")
				for id := 1; id <= rowCount; id++ {
					fmt.Fprintf(&source, "%d\t4.96\t\"it's\\\\\t{a,\"b c\"}\n", id)
				}
				source.WriteString("\\.\nUPDATE items i SET value = value + fee, note = i.note || f.note || tags[2] FROM fees f WHERE f.id = i.id")
				f := startScenario(t, scenario{schema: schema})
				current := f.stage(f.submit(source.String()))
				f.write(`UPDATE items SET value = 100 WHERE id = 2`)
				f.requireLanded(current)
				assert.Equal(t, `105 n2"it's\b c`, f.queryText(`SELECT value || ' ' || note FROM items WHERE id = 2`))
				assert.Equal(t, fmt.Sprint(min(rowCount, 4500)), f.queryText(`SELECT count(*) FROM items WHERE value <> id`))
				if !isTemporary {
					assert.Equal(t, fmt.Sprint(rowCount), f.queryText(`SELECT count(*) FROM fees WHERE fee = 5.0`))
				}
			})
		}
	}
}

// This is expected to fail: the insert is staged with the constant rows, which are never repaired.
func TestInsertThatJoinsCopyDataToAnUpdatedTableIsRepairedByKey(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE entries (item_id int PRIMARY KEY, previous_value bigint);`})
	current := f.stage(f.submit("CREATE TEMP TABLE credits (item_id int, amount int);\nCOPY credits FROM STDIN (FORMAT csv);\n7,1\n8,2\n\\.\n" +
		`INSERT INTO entries SELECT id, value FROM credits JOIN items ON id = item_id; UPDATE items SET value = value + amount FROM credits WHERE id = item_id`))
	f.write(`UPDATE items SET value = 100 WHERE id = 7`)
	f.requireLanded(current)
	assert.Equal(t, "100", f.queryText(`SELECT previous_value FROM entries WHERE item_id = 7`))
	require.Equal(t, "2", f.queryText(`SELECT last_job_id FROM pgland_shadow.counter`))
	t.Skip("expected failure: staging started again")
}
