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
	// unless each of their values is a written key.
	hasChangedNumber map[string]bool
}

// collectEvidence compares the landing's rows in log with those in sources.
func collectEvidence(log *table, sources []*table, writesByTable map[*table][]rowlog.Write) (logEvidence, error) {
	evidence := logEvidence{hasStableValue: map[string]bool{}, hasChangedNumber: map[string]bool{}}
	isStable, isChanged, isKey := map[string]bool{}, map[string]bool{}, map[string]bool{}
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
			for _, image := range []model.Row{row.Before, row.After} {
				values, _ := rowlog.GetValues(image, source.Key)
				for _, value := range values {
					isKey[value] = true
				}
			}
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
	maps.DeleteFunc(evidence.hasChangedNumber, func(column string, _ bool) bool {
		return !slices.ContainsFunc(entries, func(entry model.RowChange) bool { return entry.After[column] != nil && !isKey[*entry.After[column]] })
	})
	return evidence, err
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
