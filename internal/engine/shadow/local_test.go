package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/model"
)

func TestLaterPrimaryKeyOfATemporaryTableAppliesOnlyToLaterRows(t *testing.T) {
	t.Parallel()
	const (
		refundsSQL = `CREATE TABLE refunds (id int PRIMARY KEY, item_id int UNIQUE, amount int NOT NULL); INSERT INTO refunds SELECT i, i, 5 FROM generate_series(1, 4000) i;`
		createSQL  = `CREATE TEMP TABLE pending AS SELECT item_id, amount FROM refunds WHERE amount = 5;`
		alterSQL   = `ALTER TABLE pending ADD PRIMARY KEY (item_id);`
		removeSQL  = `DELETE FROM pending WHERE item_id IS NULL;`
		updateSQL  = `UPDATE items SET value = value + amount FROM pending WHERE item_id = id`
	)
	for name, test := range map[string]struct {
		steps, customerRow string
		expectedReason     model.Reason
	}{
		"removed before":   {removeSQL + alterSQL, `(5000, NULL, 5)`, ""},
		"not removed":      {`DELETE FROM pending WHERE item_id < 0;` + alterSQL, `(5000, NULL, 5)`, model.ReasonUnsupported},
		"inserted later":   {removeSQL + alterSQL + `INSERT INTO pending SELECT item_id, amount FROM refunds WHERE amount = 6;`, `(5000, NULL, 6)`, model.ReasonUnsupported},
		"no earlier write": {alterSQL, `(5000, NULL, 5)`, model.ReasonSQLError},
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL + refundsSQL})
			current := f.stage(f.submit(createSQL + test.steps + updateSQL))
			f.write(`INSERT INTO refunds VALUES ` + test.customerRow)
			_, err := f.finish(current)
			if test.expectedReason == "" {
				assert.NoError(t, err)
				assert.Equal(t, "20000", f.queryText(`SELECT sum(value - id) FROM items`))
				return
			}
			var refusal *model.Refusal
			if assert.ErrorAs(t, err, &refusal) {
				assert.Equal(t, test.expectedReason, refusal.Reason, refusal.Message)
			}
		})
	}
}

func TestIndexOfATemporaryTableIsEvaluated(t *testing.T) {
	t.Parallel()
	const (
		createSQL = `CREATE TEMP TABLE copied AS SELECT id, value FROM items;`
		indexSQL  = `CREATE INDEX ON copied (id, (1 / (value + 7)))`
	)
	for name, test := range map[string]struct {
		steps    string
		isFailed bool
	}{
		"expression":    {indexSQL, true},
		"predicate":     {`CREATE INDEX ON copied (id) WHERE 1 / (value + 7) = 0`, true},
		"later write":   {`CREATE INDEX ON copied ((1 / (value + 8))); UPDATE copied SET value = value - 1`, true},
		"excluded row":  {indexSQL + ` WHERE id <> 9`, false},
		"another value": {`CREATE INDEX ON copied (abs(value), (value::text) text_pattern_ops DESC)`, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL})
			current := f.stage(f.submit(createSQL + test.steps + `; ` + incrementSQL))
			f.write(`UPDATE items SET value = -7 WHERE id = 9`)
			_, err := f.finish(current)
			if test.isFailed {
				assert.ErrorContains(t, err, "division by zero")
			} else {
				assert.NoError(t, err)
			}
		})
	}
}
