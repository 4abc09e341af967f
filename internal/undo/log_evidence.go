package undo

import (
	"maps"
	"math/big"
	"slices"

	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/model"
)

// logEvidence is what the stored rows show about the columns of a log, whatever its triggers' SQL is. It only adds to the check.
type logEvidence struct {
	// hasSeveralEntries is true if the log got more rows than the tables with triggers got writes, as in double-entry bookkeeping.
	hasSeveralEntries bool
	// hasStableValue has the columns with a value that a written row has in a column which its write did not update, such as its key.
	hasStableValue map[string]bool
	// hasChangedNumber has the columns with the magnitude of a written number outside the constraints, or of its change,
	// except the column that findKeyColumn returns.
	hasChangedNumber map[string]bool
}

// collectEvidence compares the landing's rows in log with those in sources.
func collectEvidence(log *table, sources []*table, writesByTable map[*table][]rowlog.Write) (logEvidence, error) {
	evidence := logEvidence{hasStableValue: map[string]bool{}, hasChangedNumber: map[string]bool{}}
	isStable, isChanged := map[string]bool{}, map[string]bool{}
	var keySets []map[string]bool
	writeCount := 0
	for _, source := range sources {
		if len(source.triggers) == 0 {
			continue
		}
		writeCount += len(writesByTable[source])
		rows, err := parseReadableWrites(writesByTable[source])
		if err != nil {
			return evidence, err
		}
		for _, row := range rows {
			source.addValues(row, isStable, isChanged)
		}
		for _, column := range source.Key {
			keySets = append(keySets, collectValues(rows, column))
		}
	}
	evidence.hasSeveralEntries = len(writesByTable[log]) > writeCount
	entries, err := parseReadableWrites(writesByTable[log])
	for _, entry := range entries {
		for column, value := range entry.After {
			if value != nil {
				evidence.hasStableValue[column] = evidence.hasStableValue[column] || isStable[*value]
				evidence.hasChangedNumber[column] = evidence.hasChangedNumber[column] || slices.Contains(log.numericColumns, column) && isChanged[formatDistance(value, nil)]
			}
		}
	}
	delete(evidence.hasChangedNumber, log.findKeyColumn(entries, keySets))
	return evidence, err
}

// findKeyColumn returns the only column outside the key of t that has all values of one of keySets in entries, and only values of keySets.
// It returns "" if there is none. A single key can equal an amount by coincidence, so it does not count.
func (t *table) findKeyColumn(entries []model.RowChange, keySets []map[string]bool) string {
	isKey := map[string]bool{}
	for _, keys := range keySets {
		maps.Copy(isKey, keys)
	}
	columns := slices.DeleteFunc(slices.Clone(t.storedColumns), func(column string) bool {
		values := collectValues(entries, column)
		return slices.Contains(t.Key, column) || !isSubset(values, isKey) ||
			!slices.ContainsFunc(keySets, func(keys map[string]bool) bool { return len(keys) > 1 && isSubset(keys, values) })
	})
	if len(columns) != 1 {
		return ""
	}
	return columns[0]
}

// collectValues returns the set of the values other than NULL that column has in the old and new images of rows.
func collectValues(rows []model.RowChange, column string) map[string]bool {
	values := map[string]bool{}
	for _, row := range rows {
		for _, value := range []*string{row.Before[column], row.After[column]} {
			if value != nil {
				values[*value] = true
			}
		}
	}
	return values
}

func isSubset(subset, set map[string]bool) bool {
	for value := range subset {
		if !set[value] {
			return false
		}
	}
	return true
}

// addValues adds the values of row that its write did not update to isStable, and the magnitudes of its changed numbers to isChanged.
func (t *table) addValues(row model.RowChange, isStable, isChanged map[string]bool) {
	for _, column := range t.storedColumns {
		before, after := row.Before[column], row.After[column]
		for _, value := range []*string{before, after} {
			if value != nil && (row.GetOperation() != model.OperationUpdate || isEqualValue(before, after) || slices.Contains(t.Key, column)) {
				isStable[*value] = true
			}
		}
		if !isEqualValue(before, after) && slices.Contains(t.numericColumns, column) && !t.isConstrained(column) {
			isChanged[formatDistance(before, nil)], isChanged[formatDistance(after, nil)], isChanged[formatDistance(before, after)] = true, true, true
			delete(isChanged, "0")
		}
	}
}

// formatDistance returns the absolute difference of two numbers. NULL, and a text that is no number, count as 0.
func formatDistance(first, second *string) string {
	parseNumber := func(text *string) *big.Rat {
		if text != nil {
			if number, isNumber := new(big.Rat).SetString(*text); isNumber {
				return number
			}
		}
		return new(big.Rat)
	}
	difference := parseNumber(first)
	return difference.Abs(difference.Sub(difference, parseNumber(second))).RatString()
}

func parseReadableWrites(writes []rowlog.Write) (rows []model.RowChange, err error) {
	for _, write := range writes {
		if !write.Table.IsReadable {
			continue
		}
		row, err := write.Parse()
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}
