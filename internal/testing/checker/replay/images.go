package replay

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// imageSet names the rows of one table as they were before a change, or after it.
type imageSet struct {
	table string
	isNew bool
}

func (s imageSet) String() string {
	if s.isNew {
		return "new rows of " + s.table
	}
	return "old rows of " + s.table
}

type image map[string]json.RawMessage

// images is the net effect of one execution.
type images map[imageSet][]image

// generatedColumns lists the columns whose values differ from one execution to the next.
type generatedColumns map[imageSet]map[string]bool

func readImages(ctx context.Context, transaction pgx.Tx) (images, error) {
	result := images{}
	rows, _ := transaction.Query(ctx, "SELECT root, is_new, image FROM checker.net_images")
	defer rows.Close()
	for rows.Next() {
		var set imageSet
		var row image
		if err := rows.Scan(&set.table, &set.isNew, &row); err != nil {
			return nil, err
		}
		result[set] = append(result[set], row)
	}
	return result, rows.Err()
}

// addDifferences marks each column of a new row whose multiset of values differs
// between two executions on the same state. Old rows have no generated values.
func (g generatedColumns) addDifferences(first, second images) {
	for set, rows := range first {
		if !set.isNew || len(rows) != len(second[set]) {
			continue
		}
		if g[set] == nil {
			g[set] = map[string]bool{}
		}
		for name := range rows[0] {
			if !slices.Equal(formatRows(rows, []string{name}), formatRows(second[set], []string{name})) {
				g[set][name] = true
			}
		}
	}
}

// describeDifference returns "" if the two are equal apart from generated columns.
func describeDifference(landed, expected images, generated generatedColumns) string {
	sets := slices.Concat(slices.Collect(maps.Keys(landed)), slices.Collect(maps.Keys(expected)))
	slices.SortFunc(sets, func(a, b imageSet) int { return strings.Compare(a.String(), b.String()) })
	for _, set := range slices.Compact(sets) {
		if len(landed[set]) != len(expected[set]) {
			return fmt.Sprintf("%s: %d landed, %d expected", set, len(landed[set]), len(expected[set]))
		}
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(landed[set][0])), func(name string) bool { return generated[set][name] })
		expectedRows := formatRows(expected[set], names)
		for index, row := range formatRows(landed[set], names) {
			if row != expectedRows[index] {
				return fmt.Sprintf("%s: landed %.400s, expected %.400s", set, row, expectedRows[index])
			}
		}
	}
	return ""
}

// formatRows returns the sorted projections of rows on names.
func formatRows(rows []image, names []string) []string {
	formatted := make([]string, len(rows))
	for index, row := range rows {
		var text []byte
		for _, name := range names {
			text = append(append(append(append(text, name...), '='), row[name]...), ' ')
		}
		formatted[index] = "{ " + string(text) + "}"
	}
	slices.Sort(formatted)
	return formatted
}
