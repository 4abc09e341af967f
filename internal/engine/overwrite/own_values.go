package overwrite

// The data changes of one migration are rehearsed together. A value that an earlier one generates, such as a random one or the
// time, differs from the rehearsal's on the primary, and is still no customer's.

import (
	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/model"
)

// ownCell identifies a cell by the result of formatRowKey and the column's name.
type ownCell struct{ rowKey, column string }

// AddOwnValues takes the landed writes of each earlier data change, in their order, with the baseline of that change. A value that one has
// written can then be replaced, if the value before it was absent, NULL, the rehearsal's, or another such value.
func (b Baseline) AddOwnValues(writes []rowlog.Write, earlier Baseline) error {
	// An inserted row can be the copy of a deleted one, with a customer's values.
	hasDelete := map[string]bool{}
	for _, write := range writes {
		hasDelete[write.Table.Name] = hasDelete[write.Table.Name] || write.After == nil
	}
	for _, write := range writes {
		rehearsed := b[write.Table.Name]
		if rehearsed == nil || len(write.Table.Key) == 0 || write.After == nil || write.Before == nil && hasDelete[write.Table.Name] {
			continue
		}
		change, err := write.Parse()
		if err != nil {
			return err
		}
		rehearsed.addOwnRow(write.Table, change, earlier[write.Table.Name])
	}
	return nil
}

// addOwnRow takes an insert or an update. earlier can be nil.
func (t *TableBaseline) addOwnRow(table *rowlog.Table, change model.RowChange, earlier *TableBaseline) {
	if t.ownValues == nil {
		t.ownValues = map[ownCell]value{}
		t.ownRowKeys = map[string]bool{}
	}
	oldKey := table.FormatRowKey(change.Before)
	newKey := table.FormatRowKey(change.After)
	if change.Before == nil {
		t.ownRowKeys[newKey] = true
	}
	for name, text := range change.After {
		before := newCellValue(change.Before[name])
		after := newCellValue(text)
		ownBefore, hasOwnValue := t.ownValues[ownCell{oldKey, name}]
		switch {
		case change.Before != nil && before == after:
		case before.isNull || hasOwnValue && ownBefore == before || earlier.hasOldValue(oldKey, name, before):
			t.ownValues[ownCell{newKey, name}] = after
		default:
			delete(t.ownValues, ownCell{newKey, name})
		}
	}
}

func newCellValue(text *string) value {
	if text == nil {
		return value{isNull: true}
	}
	return value{text: *text}
}

// hasOldValue reports whether the rehearsal found expected in a cell. t can be nil.
func (t *TableBaseline) hasOldValue(rowKey, name string, expected value) bool {
	if t == nil {
		return false
	}
	for index, cell := range decodeCells(t.Rows[rowKey]) {
		if t.Columns[index].Name == name {
			return cell.before == newDigest(expected, kindOther) || cell.before == newDigest(expected, kindDecimal)
		}
	}
	return false
}

// isOwnValue reports whether an earlier data change has written current to a cell. t can be nil.
func (t *TableBaseline) isOwnValue(rowKey, name string, current value) bool {
	if t == nil {
		return false
	}
	own, isFound := t.ownValues[ownCell{rowKey, name}]
	return isFound && own == current
}
