package execution

import (
	"maps"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/model"
)

// observations is the part of a Transaction that a rollback to a savepoint invalidates.
type observations struct {
	capture    capture
	overwrites *overwrite.Recorder
	effects    effectSet
	checks     map[int]model.CheckResult
	durations  map[Step]time.Duration
	// queuedEffectCounts is by destination.
	queuedEffectCounts map[string]int
	// filledImages has the image tables that were filled since the last statement.
	filledImages map[imageTable]bool
	// summedCounts has, by root OID, the number of queued updates that were summed into others.
	summedCounts map[uint32]int64
	// hasEndedChange is true once the deferred triggers have run.
	hasEndedChange bool
	createdRows    createdRowCounts
	// limitedDuration is the sum of durations at the last check of QueueNotificationLimit.
	limitedDuration time.Duration
}

func newObservations(program *Program) observations {
	return observations{
		capture: newCapture(), overwrites: program.Overwrites.NewRecorder(), checks: map[int]model.CheckResult{},
		durations: map[Step]time.Duration{}, queuedEffectCounts: map[string]int{}, filledImages: map[imageTable]bool{}, summedCounts: map[uint32]int64{},
	}
}

func (o observations) clone() observations {
	return observations{
		capture: o.capture.clone(), overwrites: o.overwrites.Clone(), effects: o.effects.clone(), checks: maps.Clone(o.checks),
		durations: maps.Clone(o.durations), queuedEffectCounts: maps.Clone(o.queuedEffectCounts), filledImages: maps.Clone(o.filledImages),
		summedCounts: maps.Clone(o.summedCounts), hasEndedChange: o.hasEndedChange, createdRows: o.createdRows, limitedDuration: o.limitedDuration,
	}
}

// Checkpoint is the state of a Transaction at a savepoint.
type Checkpoint struct{ observations observations }

// Checkpoint returns the state after the batches that were sent. The caller
// creates a savepoint before it sends another step.
func (t *Transaction) Checkpoint() *Checkpoint {
	return &Checkpoint{t.clone()}
}

// Restore forgets the steps since checkpoint, which can be restored again. The
// caller rolls back to the savepoint. Earlier results of GetOutcome no longer change.
func (t *Transaction) Restore(checkpoint *Checkpoint) {
	t.observations = checkpoint.observations.clone()
	t.isRestored = true
}

func (s *effectSet) clone() effectSet {
	copied := *s
	copied.effects = slices.Clip(s.effects)
	copied.indexes = maps.Clone(s.indexes)
	copied.summaries = cloneValues(s.summaries, func(summary *model.EffectResult) *model.EffectResult {
		result := *summary
		result.Samples = slices.Clip(summary.Samples)
		return &result
	})
	return copied
}

// cloneValues returns a map with the keys of source, and cloneValue of each value.
func cloneValues[K comparable, V any](source map[K]V, cloneValue func(V) V) map[K]V {
	copied := make(map[K]V, len(source))
	for key, value := range source {
		copied[key] = cloneValue(value)
	}
	return copied
}
