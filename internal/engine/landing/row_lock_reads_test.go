package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

func TestFileThatReadsXmaxSeesOnlyItsOwnLocks(t *testing.T) {
	t.Parallel()
	const (
		updateSQL = `UPDATE accounts SET balance = balance + 1 WHERE id IN (5, 6)`
		readSQL   = `INSERT INTO flags SELECT id, xmax = 0 FROM accounts WHERE id IN (5, 6)`
		upsertSQL = `INSERT INTO accounts VALUES (5, 0), (500, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1`
		storeSQL  = `) INSERT INTO flags TABLE written;`
	)
	for name, test := range map[string]struct {
		source, expectedFlags string
		isUpsertTest          bool
	}{
		"query before the update": {source: readSQL + `;` + updateSQL, expectedFlags: "{t,t}"},
		"RETURNING of an update":  {source: `WITH written AS (` + updateSQL + ` RETURNING id, xmax = 0` + storeSQL, expectedFlags: "{t,t}"},
		"referenced row":          {source: readSQL + `; INSERT INTO ledger (account_id, amount) VALUES (5, 1)`, expectedFlags: "{t,t}"},
		"dynamic SQL":             {source: `DO $$ BEGIN EXECUTE reverse(reverse('` + readSQL + `')); END $$;` + updateSQL, expectedFlags: "{t,t}"},
		"upsert":                  {source: `WITH written AS (` + upsertSQL + ` RETURNING id, xmax = 0` + storeSQL, expectedFlags: "{f,t}", isUpsertTest: true},
		"subquery of an upsert": {
			source:        `WITH written AS (` + upsertSQL + ` RETURNING id, (SELECT xmax = 0 FROM accounts WHERE id = 6)` + storeSQL + updateSQL,
			expectedFlags: "{t,t}",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE flags (id int PRIMARY KEY, is_unlocked boolean)`)
			for _, slowIndexes := range [][]int{nil, {0}} {
				request := f.prepare(test.source, slowIndexes...)
				assert.Equal(t, !test.isUpsertTest, request.Evidence.Footprint.ReadsRowLocks())
				f.write(`UPDATE accounts SET balance = balance`) // The rehearsal ran on this database, and has set xmax.
				f.requireLanded(request)
				assert.Equal(t, test.expectedFlags, f.queryText(`SELECT array_agg(is_unlocked ORDER BY id) FROM flags`))
				f.write(`DELETE FROM flags; DELETE FROM accounts WHERE id = 500`)
			}
		})
	}
}

func TestComputedSQLThatReadsXmaxOnlyOnThePrimaryIsRefused(t *testing.T) {
	f := newFixture(t, queriesSchema)
	request := f.prepare(executeSource)
	declaredRequest := f.prepare(proposal.LockIndependentDirective + "\n" + executeSource)
	f.setComputedSQL(`INSERT INTO notes SELECT id FROM accounts WHERE id = 1 AND xmax = 0`)
	_, err := f.land(request)
	assert.Contains(t, requireRefusal(t, err, model.ReasonSQLError).Message, "reads xmax")
	f.requireLanded(declaredRequest)
}
