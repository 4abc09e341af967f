package landing

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/plan"
)

// stepTiming has the time of all parts of a step, and of a part with almost no key.
type stepTiming struct{ total, fixed time.Duration }

// replay executes e on the branch, where no customer commits, and sets e.timings.
func (a *assessor) replay(ctx context.Context, e *executor) (*digest, error) {
	err := a.rewindWithTimeout(ctx)
	if err != nil {
		return nil, err
	}
	initial, err := incremental.OpenCursor(ctx, e.connection)
	if err != nil {
		return nil, err
	}
	e.tracker.position = position{reader: initial}
	e.timings = make([]stepTiming, len(e.steps))
	err = replayEarlyParts(ctx, e)
	if err != nil {
		return nil, err
	}
	earlyDurations := maps.Clone(a.Transaction.GetOutcome().Durations)
	for index, current := range e.forks {
		e.timings[index].total = current.duration
	}
	err = e.runFencedParts(ctx, &pgx.Batch{}, fenceHooks{waitForFeed: func() error { return nil }})
	if err != nil {
		return nil, err
	}
	durations := a.Transaction.GetOutcome().Durations
	for index, current := range e.steps {
		timing := &e.timings[index]
		timing.total += durations[current.id]
		if current.IsQuery || e.schedule.Steps[index].IsDivided() {
			timing.fixed = durations[current.id] - earlyDurations[current.id]
		}
		if e.forks[index] == nil {
			continue
		}
		timing.total += e.forks[index].duration
		if current.IsQuery {
			// This repetition has no changed key, but still copies the view's row images.
			err = e.advanceFencedView(ctx, index, e.forks[index].position)
			if err != nil {
				return nil, err
			}
			timing.fixed += e.forks[index].duration
		}
	}
	return computeDigest(ctx, a.Transaction, a.program.Catalog)
}

func replayEarlyParts(ctx context.Context, e *executor) error {
	err := e.runPreparation(ctx, func(inputs map[int]incremental.Changes) error {
		return e.tracker.advanceTo(ctx, e.tracker.position, inputs)
	})
	if err != nil {
		return err
	}
	coldParts, err := e.listEarlyParts(plan.PhaseCold, 0, len(e.steps))
	if err != nil {
		return err
	}
	warmParts, err := e.listEarlyParts(plan.PhaseWarm, 0, len(e.steps))
	if err == nil {
		err = e.sendParts(ctx, &pgx.Batch{}, slices.Concat(coldParts, warmParts), plan.PhaseWarm, !e.hasStep(isFencedStatement))
	}
	if err == nil {
		err = e.forkViews()
	}
	if err == nil {
		err = e.advanceFencedViews(ctx, func() error { return nil })
	}
	return err
}
