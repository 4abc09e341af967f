package landing_test

import (
	"testing"
	"time"

	"github.com/pgland/pgland/model"
)

func TestSlowStatementEvaluatesEveryValueOfAMaterializedQuery(t *testing.T) {
	t.Parallel()
	const (
		querySQL  = `SELECT id, 1 / balance AS quotient FROM accounts WHERE id < 10`
		insertSQL = `INSERT INTO notes SELECT c.id + 50, '' FROM c`
	)
	for name, source := range map[string]string{
		"unread column":  `WITH c AS MATERIALIZED (` + querySQL + `) ` + insertSQL,
		"locking clause": `WITH c AS (` + querySQL + ` FOR UPDATE) ` + insertSQL,
		"two references": `WITH c AS (` + querySQL + `) ` + insertSQL + ` JOIN c other USING (id)`,
		"excluded row":   `WITH c AS MATERIALIZED (` + querySQL + `) UPDATE ledger SET amount = amount + quotient FROM c WHERE c.id = account_id AND c.id <> 7`,
		"overflow":       `WITH c AS MATERIALIZED (SELECT id, 1 - balance + 9223372036854775807 FROM accounts WHERE id < 10) ` + insertSQL,
		"condition":      `WITH c AS MATERIALIZED (SELECT id FROM accounts WHERE id < 10 AND 10000 / balance > 0) ` + insertSQL + ` WHERE id <> 7`,
		"after a write": `WITH written AS (UPDATE accounts SET status = status || '!' WHERE id < 10 RETURNING id, balance),
			c AS MATERIALIZED (SELECT id, 1 / balance AS quotient FROM written) ` + insertSQL,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			request := f.prepare(source, 0)
			request.Evidence.Rewrites[0].KeyedDuration = time.Millisecond
			f.write(`UPDATE accounts SET balance = 0 WHERE id = 7`)
			requireRefusal(t, f.landWithin(request, 10), model.ReasonSQLError)
		})
	}
}
