package landing

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/model"
)

// The functions in this file do nothing unless a test build turns on a
// deliberate defect, to show that the checker detects it.

// applySplitCommitDefect commits the change's first statement on its own.
func (a *attempt) applySplitCommitDefect(ctx context.Context) error {
	if !failpoint.IsEnabled("defect_split_commit") || a.getStrategy() != model.StrategyDirect || len(a.request.File.Statements) < 2 {
		return nil
	}
	batch := &pgx.Batch{}
	a.transaction.QueueSteps(batch, a.program.ListSteps()[:1])
	a.executor.schedule = new(a.plan)
	a.executor.schedule.Steps = slices.Concat([]plan.Placement{{}}, a.plan.Steps[1:])
	batch.Queue(`COMMIT`)
	batch.Queue(`BEGIN`)
	batch.Queue(`SELECT pgland.begin_execution($1, $2), pg_sleep(0.05)`, a.transaction.Secret, execution.NewWatchKey())
	a.transaction.QueueOwnWrites(batch)
	return a.transaction.Send(ctx, batch)
}
