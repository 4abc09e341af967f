package execution

// This file exempts from the overwrite rule the constants and the generated values that a proposal's predecessors
// wrote. A time or a key differs between the proposal's branch and the predecessor's landing. Any other value can carry a customer's write.

import (
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/model"
)

// PredecessorWrites follows the rows that a sequence of executions wrote, by their latest key. Its zero value is empty.
type PredecessorWrites struct {
	rows map[namedRow]*predecessorRow
	// hasDeletes is by table. An insert can then move a customer's values.
	hasDeletes  map[string]bool
	dataColumns []footprint.DataColumns
}

type namedRow struct{ table, key string }

type predecessorRow struct {
	originalKey string
	isInserted  bool
	// originalValues has, for each changed column, the value before the first change.
	originalValues map[string]imageValue
	// values has the latest value of each of those columns, unless somebody else has changed it between two writes.
	values map[string]imageValue
}

// AddDataColumns adds those of the next execution.
func (p *PredecessorWrites) AddDataColumns(columns footprint.DataColumns) {
	p.dataColumns = append(p.dataColumns, columns)
}

// Add appends the writes of the next execution.
func (p *PredecessorWrites) Add(writes []rowlog.Write) error {
	if p.rows == nil {
		p.rows, p.hasDeletes = map[namedRow]*predecessorRow{}, map[string]bool{}
	}
	for _, write := range writes {
		p.hasDeletes[write.Table.Name] = p.hasDeletes[write.Table.Name] || write.After == nil
	}
	roots := map[*rowlog.Table]*catalog.Table{}
	for _, write := range writes {
		if !write.Table.IsReadable {
			continue
		}
		if roots[write.Table] == nil {
			roots[write.Table] = &catalog.Table{QualifiedName: write.Table.Name, Key: write.Table.Key}
			for _, name := range write.Table.Columns {
				roots[write.Table].Columns = append(roots[write.Table].Columns, catalog.Column{Name: name})
			}
		}
		change, err := write.Parse()
		if err != nil {
			return err
		}
		p.addChange(roots[write.Table], change)
	}
	return nil
}

func (p *PredecessorWrites) addChange(root *catalog.Table, change model.RowChange) {
	row := &predecessorRow{isInserted: change.Before == nil, originalValues: map[string]imageValue{}, values: map[string]imageValue{}}
	if change.Before != nil {
		previous := namedRow{root.QualifiedName, formatRowKey(root, change.Before)}
		if row.originalKey = previous.key; p.rows[previous] != nil {
			row = p.rows[previous]
		}
		delete(p.rows, previous)
	}
	if change.After == nil || change.Before == nil && p.hasDeletes[root.QualifiedName] {
		return
	}
	for name, text := range change.After {
		before, after := newImageValue(change.Before[name]), newImageValue(text)
		_, isChanged := row.originalValues[name]
		switch {
		case isChanged && row.values[name] != before:
			delete(row.values, name)
		case isChanged:
			row.values[name] = after
		case change.Before == nil || before != after:
			row.originalValues[name], row.values[name] = before, after
		}
	}
	p.rows[namedRow{root.QualifiedName, formatRowKey(root, change.After)}] = row
}

// RecordPredecessors stores in the images of a rehearsal the columns into which its predecessors write no data, and the values that they replaced there.
func (b BeforeImages) RecordPredecessors(rehearsed *PredecessorWrites) {
	if len(rehearsed.dataColumns) == 0 {
		return
	}
	for table, images := range b {
		images.PredecessorColumns = slices.DeleteFunc(slices.Clone(images.Columns), func(name string) bool {
			return slices.ContainsFunc(rehearsed.dataColumns, func(columns footprint.DataColumns) bool {
				_, hasHiddenWrites := columns[""]
				return hasHiddenWrites || slices.Contains(columns[table], name)
			})
		})
	}
	for key, row := range rehearsed.rows {
		images := b[key.table]
		if images == nil || row.isInserted {
			continue
		}
		for name, value := range row.originalValues {
			if !slices.Contains(images.PredecessorColumns, name) {
				continue
			}
			if images.PredecessorValues == nil {
				images.PredecessorValues = map[string]map[string][]byte{}
			}
			if images.PredecessorValues[name] == nil {
				images.PredecessorValues[name] = map[string][]byte{}
			}
			images.PredecessorValues[name][row.originalKey] = []byte(value)
		}
	}
}

// AcceptPredecessors returns a copy of the images of a rehearsal that accepts, as an old value, each that the landings of
// its predecessors wrote into a new row, or over the value that they replaced on the rehearsal's branch.
func (b BeforeImages) AcceptPredecessors(landed *PredecessorWrites) BeforeImages {
	result := cloneValues(b, func(images *TableImages) *TableImages { return new(*images) })
	for key, row := range landed.rows {
		if result[key.table] == nil {
			continue
		}
		images, values := result[key.table], maps.Clone(row.values)
		maps.DeleteFunc(values, func(name string, _ imageValue) bool {
			return !slices.Contains(images.PredecessorColumns, name) ||
				!row.isInserted && imageValue(images.PredecessorValues[name][row.originalKey]) != row.originalValues[name]
		})
		if images.acceptedValues == nil {
			images.acceptedValues = map[string]map[string]imageValue{}
		}
		images.acceptedValues[key.key] = values
	}
	return result
}

// hasAcceptedValue reports whether writes, which are those of column in the row key, start from a predecessor's value.
func (t *TableImages) hasAcceptedValue(key, column string, writes []columnWrite) bool {
	return len(writes) > 0 && writes[0].isOriginal && countOriginalWrites(writes) == 1 && writes[0].before == t.acceptedValues[key][column]
}
