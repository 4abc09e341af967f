package execution

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// countName identifies one count of a result. Its table is empty for effects.
type countName struct{ table, description string }

func listCounts(result model.Result) map[countName]int64 {
	counts := map[countName]int64{}
	for _, table := range result.Tables {
		counts[countName{table.Table, "rows inserted into " + table.Table}] = table.Inserted
		counts[countName{table.Table, "rows updated in " + table.Table}] = table.Updated
		counts[countName{table.Table, "rows deleted from " + table.Table}] = table.Deleted
	}
	for _, effects := range result.Effects {
		counts[countName{"", "effects for " + effects.Destination}] = effects.Count
	}
	return counts
}

// CheckDrift returns a *model.Refusal unless current has the tables and
// operations of rehearsed, with each count within the limit, rounded down. With
// limit.MaxCount, only that bounds the counts.
func CheckDrift(rehearsed, current model.Result, limit proposal.Drift) error {
	if limit.Series != nil {
		current.Effects = nil // See CheckSeriesEffects.
		return cmp.Or(checkSeriesDrift(current, limit), checkObjectDrift(limit.Series.Rehearsed.Objects, current.Objects))
	}
	return cmp.Or(compareCounts(listCounts(rehearsed), listCounts(current), limit),
		checkObjectDrift(rehearsed.Objects, current.Objects), checkCreatedRowCounts(rehearsed.Objects, current.Objects, limit))
}

// CheckSeriesEffects applies the limit of a series to the effects of a part. It omits the
// keys that were released before, whose numbers by destination are in reusedCounts.
func CheckSeriesEffects(effects []model.EffectResult, reusedCounts map[string]int64, limit proposal.Drift) error {
	effects = slices.Clone(effects)
	for index, summary := range effects {
		effects[index].Count -= summary.ReusedCount + reusedCounts[summary.Destination]
	}
	return checkSeriesDrift(model.Result{Effects: effects}, limit)
}

// checkCreatedRowCounts applies limit to each created table that has a RowCount in rehearsed and in current.
func checkCreatedRowCounts(rehearsed, current []model.ObjectChange, limit proposal.Drift) error {
	expected, actual := map[countName]int64{}, map[countName]int64{}
	for _, rehearsedChange := range rehearsed {
		for _, change := range current {
			if change.Name == rehearsedChange.Name && change.RowCount != nil && rehearsedChange.RowCount != nil {
				name := countName{change.Name, "rows of the created table " + change.Name}
				expected[name], actual[name] = *rehearsedChange.RowCount, *change.RowCount
			}
		}
	}
	return compareCounts(expected, actual, limit)
}

func compareCounts(expected, actual map[countName]int64, limit proposal.Drift) error {
	names := slices.AppendSeq(slices.Collect(maps.Keys(expected)), maps.Keys(actual))
	slices.SortFunc(names, func(a, b countName) int { return strings.Compare(a.description, b.description) })
	for _, name := range names {
		if limit.MaxCount > 0 && actual[name] <= limit.MaxCount {
			continue
		} else if limit.MaxCount > 0 {
			return &model.Refusal{
				Reason: model.ReasonDrift, Table: name.table,
				Message: fmt.Sprintf("%s: %d, more than the drift limit of max %d", name.description, actual[name], limit.MaxCount),
				Hint:    "Narrow the change, or raise the limit in `-- pgland:drift max N`.",
			}
		}
		allowance := computeAllowance(expected[name], limit.Percent)
		difference := max(actual[name]-expected[name], expected[name]-actual[name])
		if difference <= allowance && (actual[name] == 0) == (expected[name] == 0) {
			continue
		}
		return &model.Refusal{
			Reason: model.ReasonDrift, Table: name.table,
			Message: fmt.Sprintf("%s: %d in the rehearsal and %d now, outside the drift limit of %g%%",
				name.description, expected[name], actual[name], limit.Percent),
			Hint: "Submit the proposal again to review the current result, or widen the limit with `-- pgland:drift N%`.",
		}
	}
	return nil
}

// computeAllowance returns percent of count, up to a value to which a count can be added without an overflow.
func computeAllowance(count int64, percent float64) int64 {
	return int64(min(float64(count)*percent/100, 1<<62))
}

// checkSeriesDrift returns a *model.Refusal if part would take a total of its series above limit.
func checkSeriesDrift(part model.Result, limit proposal.Drift) error {
	rehearsed := listCounts(limit.Series.Rehearsed)
	landed := listCounts(limit.Series.Landed)
	for name, count := range listCounts(part) {
		maxCount := cmp.Or(limit.MaxCount, rehearsed[name]+computeAllowance(rehearsed[name], limit.Percent))
		if landed[name]+count > maxCount {
			return &model.Refusal{
				Reason: model.ReasonDrift, Table: name.table,
				Message: fmt.Sprintf("%s: %d in the rehearsal of the series and %d with this part, above the drift limit of %d",
					name.description, rehearsed[name], landed[name]+count, maxCount),
			}
		}
	}
	return nil
}
