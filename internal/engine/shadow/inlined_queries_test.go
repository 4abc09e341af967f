package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInlinedQueryBesideAMaterializedOneSkipsExcludedRows(t *testing.T) {
	t.Parallel()
	const (
		rateSQL   = `rate AS MATERIALIZED (SELECT 10 / value AS factor FROM items WHERE id = 2)`
		pricesSQL = `prices AS (SELECT id, value, 100 / value AS price FROM items)`
		updateSQL = ` UPDATE items SET note = note || p.price * factor FROM prices p, rate WHERE p.id = items.id AND p.value <> 0`
	)
	for name, change := range map[string]string{
		"read by the statement": `WITH ` + rateSQL + `, ` + pricesSQL + updateSQL,
		"read by an inlined query": `WITH source AS (SELECT id, value, 100 / value AS price FROM items), ` + rateSQL +
			`, prices AS (TABLE source)` + updateSQL,
		"read by the materialized query": `WITH ` + pricesSQL + `, rate AS MATERIALIZED (SELECT id, price FROM prices WHERE value <> 0)
			UPDATE items SET note = note || price FROM rate WHERE rate.id = items.id`,
	} {
		t.Run(name, func(t *testing.T) {
			s := scenario{schema: itemsSQL, change: change, staged: `UPDATE items SET value = 0 WHERE id = 7`}
			startScenario(t, s).requireResultOfPlainSQL(s, false)
		})
	}
}

func TestRestrictionOfAMaterializedQueryInAViewSuggestsInlining(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL})
	f.Exec(t, `CREATE VIEW rates AS WITH r AS MATERIALIZED (SELECT id, 10 / value AS factor FROM items) TABLE r; GRANT SELECT ON rates TO PUBLIC`)
	refusal := f.rehearse(`UPDATE items SET note = note || factor FROM rates WHERE rates.id = items.id`).Evidence.Shadow.Restriction
	require.NotNil(t, refusal)
	require.Contains(t, refusal.Hint, "NOT MATERIALIZED")
}
