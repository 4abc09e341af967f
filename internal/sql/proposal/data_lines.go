package proposal

import (
	"github.com/pgland/pgland/internal/sql/proposal/psql"
	"github.com/pgland/pgland/model"
)

// minDataLineCount is the length from which ListDataLines returns the data of a COPY.
const minDataLineCount = 100

// ListDataLines returns the ranges of source that are long data of a COPY, and therefore certainly no SQL.
func ListDataLines(source string) (ranges []model.LineRange) {
	for segment := range psql.NewScanner(source).ListSegments {
		if lineCount := psql.CountLineEndings(segment.Text); segment.Kind == psql.SegmentData && lineCount >= minDataLineCount {
			ranges = append(ranges, model.LineRange{First: segment.Line, Last: segment.Line + lineCount - 1})
		}
	}
	if len(ranges) == 0 {
		return nil
	}
	// A variable or a condition could give those lines another meaning.
	if script, err := psql.Resolve(source, psql.Options{}); err != nil || script.Text != source {
		return nil
	}
	return ranges
}
