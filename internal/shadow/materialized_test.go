package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryValueOfAMaterializedQueryIsEvaluated(t *testing.T) {
	t.Parallel()
	const quotientsSQL = ` (SELECT id, 1 / value AS quotient FROM items) `
	for name, change := range map[string]string{
		"unread column":  incrementSQL + `WITH c AS MATERIALIZED (SELECT 1 / (value - 1) FROM items) SELECT count(*) FROM c;`,
		"two references": `WITH c AS` + quotientsSQL + `UPDATE items SET note = 'new' WHERE id IN (SELECT a.id FROM c a JOIN c b USING (id));`,
		"excluded row":   `WITH c AS MATERIALIZED` + quotientsSQL + `SELECT sum(quotient) FROM c WHERE id <> 7; ` + incrementSQL,
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL})
			current := f.stage(f.submit(change))
			f.write(`UPDATE items SET value = 0 WHERE id = 7`)
			_, err := f.finish(current)
			require.NoError(t, err)
			t.Skip("expected failure: the change lands, but plain SQL fails with a division by zero")
		})
	}
}
