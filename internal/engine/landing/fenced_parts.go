package landing

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/plan"
)

// fenceHooks are the caller's parts of runFencedParts.
type fenceHooks struct {
	// waitForFeed returns once the tracker's watches have every commit.
	waitForFeed func() error
	// getPresent returns the committed state, after waitForFeed.
	getPresent func() (position, error)
}

// runFencedParts sends batch, which has closed the gate, with the parts of plan.PhaseFence,
// and completes the comparison of each early statement with its view.
func (e *executor) runFencedParts(ctx context.Context, batch *pgx.Batch, hooks fenceHooks) error {
	var parts []execution.Part
	isEndOfChange := false
	flush := func() error {
		err := e.sendParts(ctx, batch, parts, plan.PhaseFence, isEndOfChange)
		batch = &pgx.Batch{}
		parts = nil
		isEndOfChange = false
		return err
	}
	afterNumber := e.transaction.GetCaptureNumber()
	statementIndexes := e.listInFenceOrder(isFencedStatement)
	fencedIndexes := e.listInFenceOrder(func(_ *step, placement plan.Placement) bool { return placement.Last == plan.PhaseFence })
	// No part waits for the views of the statements that have finished.
	finishedIndexes := e.listStepIndexes(func(_ *step, placement plan.Placement) bool {
		return placement.UsesView && placement.Last != plan.PhaseFence
	})
	for _, index := range slices.Concat(fencedIndexes, finishedIndexes) {
		if e.schedule.Steps[index].UsesView {
			stableParts, err := e.listStableParts(index)
			parts = append(parts, stableParts...)
			if err == nil {
				err = flush()
			}
			if err == nil {
				err = hooks.waitForFeed()
			}
			if err != nil {
				return err
			}
		}
		stepParts, err := e.listFencedParts(ctx, index, afterNumber, hooks)
		if err != nil {
			return err
		}
		parts = append(parts, stepParts...)
		isEndOfChange = isEndOfChange || (len(statementIndexes) > 0 && index == statementIndexes[len(statementIndexes)-1])
	}
	err := flush()
	for index := range e.forks {
		if err == nil && e.schedule.Steps[index].IsEarly() {
			_, err = e.compareWithView(index, false)
		}
	}
	return err
}

func (e *executor) listFencedParts(ctx context.Context, index int, afterNumber int64, hooks fenceHooks) ([]execution.Part, error) {
	current := e.steps[index]
	placement := e.schedule.Steps[index]
	switch {
	case placement.UsesView && isEarly(current, placement):
		return e.finishEarlyView(ctx, index, hooks.getPresent)
	case placement.UsesView:
		return e.finishFencedView(ctx, index)
	case isDividedQuery(current, placement):
		sql, err := e.program.BindQuery(current.id, afterNumber)
		return []execution.Part{{Step: current.id, SQL: sql}}, err
	case placement.IsDivided():
		return e.listAnchorParts(index, plan.PhaseFence), nil
	}
	return []execution.Part{{Step: current.id}}, nil
}
