package execution

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/proposal"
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
		return checkSeriesDrift(current, limit)
	}
	expected, actual := listCounts(rehearsed), listCounts(current)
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
		allowance := int64(float64(expected[name]) * limit.Percent / 100)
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
	return checkObjectDrift(rehearsed.Objects, current.Objects)
}

// checkSeriesDrift returns a *model.Refusal if part would take a total of its series above limit.
func checkSeriesDrift(part model.Result, limit proposal.Drift) error {
	rehearsed := listCounts(limit.Series.Rehearsed)
	landed := listCounts(limit.Series.Landed)
	for name, count := range listCounts(part) {
		maxCount := cmp.Or(limit.MaxCount, rehearsed[name]+int64(float64(rehearsed[name])*limit.Percent/100))
		if landed[name]+count > maxCount {
			return &model.Refusal{
				Reason: model.ReasonDrift, Table: name.table,
				Message: fmt.Sprintf("%s: %d in the rehearsal of the series and %d with this part, above the drift limit of %d",
					name.description, rehearsed[name], landed[name]+count, maxCount),
			}
		}
	}
	return checkObjectDrift(limit.Series.Rehearsed.Objects, part.Objects)
}
