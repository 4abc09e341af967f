package shadow_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLargeConstantQueryIsStoredOnce(t *testing.T) {
	t.Parallel()
	var rows []string
	for id := 1; id <= 600; id++ {
		rows = append(rows, fmt.Sprintf("(%d, 'text %[1]d')", 2*id))
	}
	values := "VALUES " + strings.Join(rows, ", ")
	for name, test := range map[string]struct {
		change   string
		isStored bool
	}{
		"operand of IN":      {`UPDATE items SET value = value + 1 WHERE value IN (SELECT generate_series(1, 3000, 3))`, true},
		"operand with NULL":  {`UPDATE items SET note = note || (value NOT IN (SELECT nullif(i, 9) FROM generate_series(1, 900) i))::text`, true},
		"joined VALUES":      {`UPDATE items SET note = note || v.suffix FROM (` + values + `) v (id, suffix) WHERE v.id = items.value`, true},
		"WITH query":         {`WITH v (id, suffix) AS (` + values + `) UPDATE items SET note = note || suffix FROM v WHERE v.id = items.value`, true},
		"function in USING":  {`DELETE FROM items USING generate_series(1, 900) WITH ORDINALITY g (id, number) WHERE g.id = items.id AND number % 2 = 0`, true},
		"source of MERGE":    {`MERGE INTO items USING generate_series(1, 900) g ON g = id WHEN MATCHED THEN UPDATE SET value = value + g`, true},
		"few rows":           {`UPDATE items SET value = value + 1 WHERE value IN (SELECT generate_series(1, 30))`, false},
		"correlated operand": {`UPDATE items SET value = value + 1 WHERE value IN (SELECT generate_series(id, id + 600))`, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := scenario{
				schema: itemsSQL, change: test.change, overwrites: []string{"items.*"},
				staged: `UPDATE items SET value = value + 1 WHERE id < 50`, mirrored: `UPDATE items SET value = 4 WHERE id IN (7, 4000)`,
			}
			f := startScenario(t, s)
			isStored := ""
			f.beforeAttempt = func() {
				isStored = f.queryText(`EXISTS (SELECT FROM pg_class WHERE relnamespace = 'pgland_shadow'::regnamespace AND relname ^@ 'rows_')`)
			}
			f.requireResultOfPlainSQL(s, false)
			assert.Equal(t, fmt.Sprint(test.isStored), isStored)
		})
	}
}
