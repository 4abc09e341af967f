package landing

import (
	"context"
	"slices"

	"github.com/pgland/pgland/internal/engine/incremental"
)

// recomputedKeyCount keeps each round's snapshot short.
const recomputedKeyCount = 2000

// recomputeEntries evaluates on the primary the entries that o has from a branch, if a
// statement will write their values. The caller holds o.mutex.
func (l *Landing) recomputeEntries(ctx context.Context, o *observer) error {
	for index, view := range o.views {
		if !l.steps[index].tree.CanUseEntries() {
			continue
		}
		for keys := range slices.Chunk(view.ListKeys(), recomputedKeyCount) {
			err := o.runRound(ctx, map[int]incremental.Changes{index: {RecomputedKeys: keys}})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
