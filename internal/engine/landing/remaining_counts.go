package landing

import (
	"context"

	"github.com/pgland/pgland/internal/engine/execution"
)

// verifyRemainingCounts applies the drift limit to the counts that can need another round trip:
// the rows of created tables, and the effects of a series.
func (a *attempt) verifyRemainingCounts(ctx context.Context) error {
	a.guard.SetActivity("applying the drift limit")
	limit := a.request.File.Drift
	if limit.Series == nil {
		return a.transaction.CheckCreatedRows(ctx, a.request.AuthorResult.Objects, limit)
	}
	if execution.CheckSeriesEffects(a.result.Effects, a.reusedCounts, limit) == nil {
		return nil
	}
	// Only the insertion shows which of the pending keys are reused.
	if err := a.insertEffects(ctx); err != nil {
		return err
	}
	return execution.CheckSeriesEffects(a.result.Effects, a.reusedCounts, limit)
}

// countCreatedRows scans the created tables before the fence, for verifyRemainingCounts.
func (a *attempt) countCreatedRows(ctx context.Context) error {
	if a.request.File.Drift.Series != nil {
		return nil
	}
	return a.transaction.CountCreatedRows(ctx)
}
