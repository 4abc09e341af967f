package relational

import "slices"

// ListAddedColumns returns the columns of the rows that [Input.FormatWithRows] takes. The key comes first.
func (i *Input) ListAddedColumns() []string {
	return append(slices.Clip(i.KeyColumns), filterSlice(i.ReadColumns, func(name string) bool { return !slices.Contains(i.KeyColumns, name) })...)
}

// FormatWithRows returns an element of [State.Sources] that has rows besides the table's own.
func (i *Input) FormatWithRows(rows []Row) string {
	columns := i.listNamedColumns(i.ListAddedColumns())
	names := listNames(columns)
	return "(" + selection{from: i.relation.Source}.formatQuery(names) + " UNION ALL " + formatRows(columns, rows).formatQuery(names) + ")"
}

// CanAddRows reports whether the tree treats the rows of [Input.FormatWithRows] like inserted ones.
func (t *Tree) CanAddRows(input *Input) bool {
	table := input.relation
	scans := filterSlice(t.listScans(), func(source *scan) bool { return source.input == input && source.includesChildren })
	isComputed := func(name string) bool { return !table.Columns[table.findColumn(name)].IsInFeed }
	return len(scans) == input.ScanCount && table.IsKeyUnique && !table.HasRowSecurity && !slices.ContainsFunc(input.ListAddedColumns(), isComputed)
}
