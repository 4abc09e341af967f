package scheduler

import (
	"strconv"
	"strings"
	"unicode"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// canNameDrawnValue is false only if the migration's source has no number from 1 to lastValue, apart from those in the final
// statement of change, if that is its only insert. Such a statement draws the values, and so cannot follow them.
func canNameDrawnValue(source string, change *proposal.File, lastValue int64) bool {
	for index, statement := range change.Statements {
		parsed, err := syntax.Parse(statement.SQL)
		if err != nil || len(parsed) != 1 {
			return true
		}
		if index == len(change.Statements)-1 && parsed[0].Node.GetInsertStmt() != nil {
			return lastValue < 1 || countNumbers(source, lastValue) > countNumbers(statement.SQL, lastValue)
		}
		if parsed[0].Node.GetUpdateStmt() == nil && parsed[0].Node.GetDeleteStmt() == nil {
			break
		}
	}
	return lastValue < 1 || countNumbers(source, lastValue) > 0
}

// countNumbers counts the words of text that are integers from 1 to maximum, also in literals and comments.
func countNumbers(text string, maximum int64) (count int) {
	for word := range strings.FieldsFuncSeq(text, func(character rune) bool {
		return character != '_' && !unicode.IsLetter(character) && !unicode.IsDigit(character)
	}) {
		number, err := strconv.ParseInt(word, 10, 64)
		if err == nil && number >= 1 && number <= maximum {
			count++
		}
	}
	return count
}
