package record

// A value that the file does not assert can differ in the landing. The author declares that no write
// depends on it. Two such dependencies are visible in the record, and each needs --literal too:
// a write that contains a generated value or a time that was returned, and one that replaces the column.

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

const (
	// minDistinctiveLength is the length of a date. Shorter generated values equal other constants by chance.
	minDistinctiveLength = 10
	// zoneGranularity divides the offset of every time zone.
	zoneGranularity = 15 * time.Minute
)

// timePattern matches the minutes and the seconds of a time of day in a value.
var timePattern = regexp.MustCompile(`\d\d:(\d\d):(\d\d(?:\.\d{1,9})?)`)

// unassertedValues holds the author's declarations, and the values that the statements so far returned without an assertion.
type unassertedValues struct {
	columns map[Column]bool
	numbers map[int]bool
	// texts, times and storedColumns map to the number of the statement that returned them.
	texts         map[string]int
	times         map[time.Duration]int
	storedColumns map[columnName]int
	// deletedColumns has those of storedColumns from whose table a later statement deleted a row.
	deletedColumns map[columnName]bool
}

// parseUnasserted returns the declarations, and those of them that name nothing.
func parseUnasserted(declarations []string, schema *Schema, entryCount int) (values *unassertedValues, unknown []string) {
	values = &unassertedValues{
		columns: map[Column]bool{}, numbers: map[int]bool{}, deletedColumns: map[columnName]bool{},
		texts: map[string]int{}, times: map[time.Duration]int{}, storedColumns: map[columnName]int{},
	}
	for _, declaration := range declarations {
		number, _ := strconv.Atoi(declaration)
		values.numbers[number] = true
		isKnown := number >= 1 && number <= entryCount
		for _, column := range schema.findDeclaredColumns(declaration) {
			values.columns[column] = true
			isKnown = true
		}
		if !isKnown {
			unknown = append(unknown, declaration)
		}
	}
	return values, unknown
}

// listTimes returns each time of day in text modulo zoneGranularity, so that its format and its time zone do not matter.
func listTimes(text string) (times []time.Duration) {
	for _, match := range timePattern.FindAllStringSubmatch(text, -1) {
		offset, _ := time.ParseDuration(match[1] + "m" + match[2] + "s") // timePattern admits only valid numbers.
		times = append(times, offset%zoneGranularity)
	}
	return times
}

// addColumn remembers the values of the column at index of entry's result.
func (u *unassertedValues) addColumn(entry *Entry, index int, isGenerated bool) {
	for _, row := range entry.Result.Rows {
		if row[index] == nil {
			continue
		}
		if isGenerated && len(*row[index]) >= minDistinctiveLength {
			u.texts[*row[index]] = entry.Number
		}
		for _, offset := range listTimes(*row[index]) {
			if isGenerated || entry.IsWrite || offset%time.Second != 0 {
				// JavaScript and Java clients keep only milliseconds.
				u.times[offset] = entry.Number
				u.times[offset.Truncate(time.Millisecond)] = entry.Number
				u.times[offset.Round(time.Millisecond)] = entry.Number
			}
		}
	}
}

// checkSentValues rejects a write, whose tree is root, that contains an unasserted time or generated value.
func (u *unassertedValues) checkSentValues(entry *Entry, root *pg.Node) error {
	sentValues := slices.Concat(entry.CopyRows...)
	for _, setting := range entry.Settings {
		sentValues = append(sentValues, &setting.Value)
	}
	syntax.Walk(root, func(node any) bool {
		switch node := node.(type) {
		case *pg.A_Const:
			sentValues = append(sentValues, new(formatConstant(node)))
		case *pg.DoStmt:
			body, _ := syntax.GetDoBlock(node)
			sentValues = append(sentValues, &body)
		}
		return true
	})
	for _, value := range sentValues {
		if value == nil {
			continue
		}
		number := u.texts[*value]
		for _, offset := range listTimes(*value) {
			number = max(number, u.times[offset])
		}
		if number > 0 {
			return fmt.Errorf("it sends back %.100s, which statement %d returned and which can differ at landing; use now() or the column itself", *value, number)
		}
	}
	return nil
}
