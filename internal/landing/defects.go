package landing

import (
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/failpoint"
)

// The functions in this file do nothing unless a test build turns on a
// deliberate defect, to show that the checker detects it.

// queueSplitCommitDefect commits the change's first statement on its own.
func (a *attempt) queueSplitCommitDefect(batch *pgx.Batch) {
	if !failpoint.IsEnabled("defect_split_commit") || a.early != nil || len(a.request.File.Statements) < 2 {
		return
	}
	a.transaction.QueueSteps(batch, a.plan.fenced[:1])
	a.plan.fenced = a.plan.fenced[1:]
	batch.Queue(`COMMIT`)
	batch.Queue(`BEGIN`)
	batch.Queue(`SELECT pgland.begin_execution($1, $2), pg_sleep(0.05)`, a.transaction.Secret, execution.NewWatchKey())
	a.transaction.QueueOwnWrites(batch)
}
