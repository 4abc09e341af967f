package rowlog

import (
	"fmt"
	"maps"
	"unicode/utf8"

	"github.com/pgland/pgland/model"
)

const (
	// maxSampleValueBytes is the length of the excerpt of a long value in a report.
	maxSampleValueBytes = 1024
	// differenceContextBytes precede the first difference in the excerpts of an updated value.
	differenceContextBytes = 100
)

// TruncateChange returns a copy of change whose values fit in a report. The
// excerpts of an updated value include its first difference.
func TruncateChange(change model.RowChange) model.RowChange {
	truncated := model.RowChange{Before: TruncateValues(change.Before), After: TruncateValues(change.After)}
	for column, before := range change.Before {
		after := change.After[column]
		if before == nil || after == nil || *before == *after || max(len(*before), len(*after)) <= maxSampleValueBytes {
			continue
		}
		commonLength := 0
		for commonLength < min(len(*before), len(*after)) && (*before)[commonLength] == (*after)[commonLength] {
			commonLength++
		}
		start := findRuneStart(*before, max(commonLength-differenceContextBytes, 0))
		truncated.Before[column] = new(formatExcerpt(*before, start))
		truncated.After[column] = new(formatExcerpt(*after, start))
	}
	return truncated
}

// TruncateValues returns a copy of row whose values fit in a report.
func TruncateValues(row model.Row) model.Row {
	truncated := maps.Clone(row)
	for column, value := range row {
		if value != nil {
			truncated[column] = new(formatExcerpt(*value, 0))
		}
	}
	return truncated
}

// formatExcerpt returns up to maxSampleValueBytes of value from the offset start, and marks what it omits.
func formatExcerpt(value string, start int) string {
	end := max(start, findRuneStart(value, min(start+maxSampleValueBytes, len(value))))
	excerpt := value[start:end]
	if start > 0 {
		excerpt = fmt.Sprintf("(%d equal bytes) ...%s", start, excerpt)
	}
	if end < len(value) {
		excerpt = fmt.Sprintf("%s... (%d bytes)", excerpt, len(value))
	}
	return excerpt
}

func findRuneStart(value string, offset int) int {
	for offset > 0 && offset < len(value) && !utf8.RuneStart(value[offset]) {
		offset--
	}
	return offset
}
