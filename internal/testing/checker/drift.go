package checker

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/testing/checker/commitlog"
	"github.com/pgland/pgland/internal/testing/checker/replay"
	"github.com/pgland/pgland/model"
)

// writeCounts is by "OPERATION ROOT_TABLE" or "effect DESTINATION".
type writeCounts map[string]int64

// rehearsedCounts is what the author saw of a rehearsal.
type rehearsedCounts struct {
	counts       writeCounts
	driftPercent float64
}

func newRehearsedCounts(proposal *model.Proposal) *rehearsedCounts {
	counts := writeCounts{}
	for _, table := range proposal.Rehearsal.Result.Tables {
		counts["INSERT "+table.Table], counts["UPDATE "+table.Table], counts["DELETE "+table.Table] = table.Inserted, table.Updated, table.Deleted
	}
	for _, effect := range proposal.Rehearsal.Result.Effects {
		counts["effect "+effect.Destination] = effect.Count
	}
	return &rehearsedCounts{counts, proposal.DriftPercent}
}

// omitWithdrawnInserts returns changes without each insert that a later one of them deletes, and without that delete.
// A swap inserts into the tables that it does not copy before its fence, and withdraws the rows that customers' writes have outdated.
func omitWithdrawnInserts(changes []commitlog.Change) []commitlog.Change {
	var kept []commitlog.Change
	for _, change := range changes {
		index := -1
		if change.Operation == commitlog.Delete {
			index = slices.IndexFunc(kept, func(earlier commitlog.Change) bool {
				return earlier.Operation == commitlog.Insert && earlier.Table == change.Table &&
					!slices.ContainsFunc(change.OldKey, func(column commitlog.Column) bool { return earlier.New.GetColumn(column.Name) != column })
			})
		}
		if index < 0 {
			kept = append(kept, change)
		} else {
			kept = slices.Delete(kept, index, index+1)
		}
	}
	return kept
}

func countLanded(changes []commitlog.Change, effects []replay.Effect, getRoot func(leaf string) string) writeCounts {
	counts, isCounted := writeCounts{}, map[effectKey]bool{}
	for _, change := range changes {
		counts[string(change.Operation)+" "+getRoot(change.Table)]++
	}
	for _, effect := range effects {
		if key := (effectKey{effect.Destination, effect.IdempotencyKey}); !isCounted[key] {
			isCounted[key] = true
			counts["effect "+effect.Destination]++
		}
	}
	return counts
}

// describeDrift returns "" if landed is within the limit.
func (r *rehearsedCounts) describeDrift(landed writeCounts) string {
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(landed)), slices.Sorted(maps.Keys(r.counts))) {
		rehearsed := r.counts[name]
		if difference := landed[name] - rehearsed; float64(max(difference, -difference)) > float64(rehearsed)*r.driftPercent/100 {
			return fmt.Sprintf("%s: %d landed, %d rehearsed", name, landed[name], rehearsed)
		}
	}
	return ""
}
