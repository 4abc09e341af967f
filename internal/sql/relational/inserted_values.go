package relational

import "slices"

// InsertedColumns reads from the entries of an INSERT the values of some columns of its rows.
type InsertedColumns struct {
	// TypeNames has the type of each value before its assignment to the column.
	TypeNames []string
	// IsTreeKey is true if the values are the tree's key.
	IsTreeKey bool

	tree    *Tree
	indexes []int
}

// ListInsertedNames returns the columns that the statement lists, if it is an INSERT.
func (t *Tree) ListInsertedNames() []string { return t.plan.insertedNames }

// FindInsertedColumns returns nil unless the statement inserts a plain column of its source into each of names.
func (t *Tree) FindInsertedColumns(names []string) *InsertedColumns {
	found := &InsertedColumns{tree: t}
	var sources []*column
	for _, name := range names {
		index := slices.Index(t.plan.insertedNames, name)
		if index < 0 || !slices.Contains(t.plan.inputs, t.plan.outputs[index].getColumn()) {
			return nil
		}
		source := t.plan.outputs[index].getColumn()
		sources = append(sources, source)
		found.TypeNames = append(found.TypeNames, source.dataType.Name)
		found.indexes = append(found.indexes, len(t.key)+slices.Index(t.plan.inputs, source))
	}
	found.IsTreeKey = slices.Equal(sources, t.key)
	return found
}

// GetValues returns the values for the row of the source that entry describes.
func (c *InsertedColumns) GetValues(entry Row) Row {
	return c.tree.parseEntry(entry).selectValues(c.indexes)
}
