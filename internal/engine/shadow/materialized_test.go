package shadow_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/shadow"
	"github.com/pgland/pgland/model"
)

const quotientsSQL = ` (SELECT id, 1 / value AS quotient FROM items) `

var materializedChanges = map[string]string{
	"unread column":  incrementSQL + `WITH c AS MATERIALIZED (SELECT 1 / (value - 1) FROM items) SELECT count(*) FROM c;`,
	"two references": `WITH c AS` + quotientsSQL + `UPDATE items SET note = note || '!' WHERE id IN (SELECT a.id FROM c a JOIN c b USING (id));`,
	"excluded row":   `WITH c AS MATERIALIZED` + quotientsSQL + `SELECT sum(quotient) FROM c WHERE id <> 7; ` + incrementSQL,
	"overflow":       `WITH c AS MATERIALIZED (SELECT id, 1 - value + 2147483647 FROM items) SELECT count(*) FROM c WHERE id <> 7; ` + incrementSQL,
	"condition":      `WITH c AS MATERIALIZED (SELECT id FROM items WHERE 10000 / value > 0) SELECT count(*) FROM c WHERE id <> 7; ` + incrementSQL,
	"locking clause": `WITH c AS (SELECT id, 1 / value AS quotient FROM items FOR UPDATE) UPDATE items SET note = note || '!' FROM c WHERE c.id = items.id;`,
}

// requireDeclinationForError requires that a division by zero or an overflow leaves the verdict to a plan that runs the SQL as written.
func (f *fixture) requireDeclinationForError(current *shadow.Landing) {
	f.t.Helper()
	_, err := f.finish(current)
	var refusal *model.Refusal
	require.ErrorAs(f.t, err, &refusal)
	require.Equal(f.t, model.ReasonUnsupported, refusal.Reason, refusal.Message)
	require.Contains(f.t, []string{pgerrcode.DivisionByZero, pgerrcode.NumericValueOutOfRange}, refusal.SQLState, refusal.Message)
}

func TestEveryValueOfAMaterializedQueryIsEvaluated(t *testing.T) {
	t.Parallel()
	for name, change := range materializedChanges {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL})
			current := f.stage(f.submit(change))
			f.write(`UPDATE items SET value = 0 WHERE id = 7`)
			f.requireDeclinationForError(current)
		})
	}
}

func TestMaterializedQueryGivesTheResultOfPlainSQL(t *testing.T) {
	t.Parallel()
	for name, change := range materializedChanges {
		t.Run(name, func(t *testing.T) {
			s := scenario{schema: itemsSQL, change: change, staged: `UPDATE items SET value = 1 WHERE id = 7; INSERT INTO items VALUES (-1, 2, 'added')`}
			startScenario(t, s).requireResultOfPlainSQL(s, false)
		})
	}
}

func TestFallibleMaterializedQueryCanBeStaged(t *testing.T) {
	t.Parallel()
	const querySQL = `WITH c AS %s` + quotientsSQL + `SELECT id FROM c WHERE quotient > 1`
	for name, template := range map[string]string{
		"check":    incrementSQL + "\n-- pgland:check quotients\n" + querySQL,
		"effect":   incrementSQL + "\n-- pgland:effect webhook\n" + `SELECT id::text AS idempotency_key, to_jsonb(id) AS payload FROM (` + querySQL + `) q`,
		"subquery": `UPDATE items SET note = note || '!' WHERE id NOT IN (` + querySQL + `)`,
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL})
			require.Nil(t, f.rehearse(fmt.Sprintf(template, "NOT MATERIALIZED")).Evidence.Shadow.Restriction)
			restriction := f.rehearse(fmt.Sprintf(template, "MATERIALIZED")).Evidence.Shadow.Restriction
			require.NotNil(t, restriction)
			require.Contains(t, restriction.Message, "a materialized WITH query")
			t.Skip("expected failure: the query can be staged only with NOT MATERIALIZED")
		})
	}
}

func TestErrorInAnUnfetchedRowOfAMaterializedQueryIsNotTheProposals(t *testing.T) {
	const change = `WITH c AS MATERIALIZED` + quotientsSQL + `UPDATE items SET note = note || '!' WHERE EXISTS (SELECT FROM c)`
	f := startScenario(t, scenario{schema: itemsSQL})
	current := f.stage(f.submit(change))
	f.write(`UPDATE items SET value = 0 WHERE id = 7`)
	f.write(`BEGIN;` + change + `; ROLLBACK`)
	f.requireDeclinationForError(current)
}

func TestErrorInAnExcludedRowOfAQueryBesideAWriteIsNotTheProposals(t *testing.T) {
	const change = `WITH c AS` + quotientsSQL + `, written AS (UPDATE items SET note = note || '!' RETURNING id)
		SELECT sum(quotient) FROM c WHERE id <> 7`
	f := startScenario(t, scenario{schema: itemsSQL})
	current := f.stage(f.submit(change))
	f.write(`UPDATE items SET value = 0 WHERE id = 7`)
	f.write(`BEGIN;` + change + `; ROLLBACK`)
	f.requireDeclinationForError(current)
}
