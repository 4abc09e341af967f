package execution

import (
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// recordSample ignores the role's privileges. The API removes what a viewer cannot read.
func (t *Transaction) recordSample(root *catalog.Table, change model.RowChange) {
	result := t.capture.tables[root.OID]
	change = model.RowChange{Before: maps.Clone(change.Before), After: maps.Clone(change.After)}
	result.Columns = nil
	result.ColumnNumbers = nil
	for _, column := range root.Columns {
		if column.IsVirtual { // A captured row does not have its value.
			delete(change.Before, column.Name)
			delete(change.After, column.Name)
		} else {
			result.Columns = append(result.Columns, column.Name)
			result.ColumnNumbers = append(result.ColumnNumbers, column.Number)
		}
	}
	result.Samples = addSample(result.Samples, change)
}

// addSample returns at most maxSampleRows samples, shared evenly among the operations that occur.
func addSample(samples []model.RowChange, change model.RowChange) []model.RowChange {
	if len(samples) < maxSampleRows {
		return append(samples, rowlog.TruncateChange(change))
	}
	countOperation := func(change model.RowChange) (count int) {
		for _, sample := range samples {
			if sample.GetOperation() == change.GetOperation() {
				count++
			}
		}
		return count
	}
	for index, sample := range slices.Backward(samples) {
		if countOperation(sample) > countOperation(change)+1 {
			return append(slices.Concat(samples[:index], samples[index+1:]), rowlog.TruncateChange(change))
		}
	}
	return samples
}
