package relational

import "slices"

// window adds the results of window functions to its child's rows. DISTINCT ON is
// a filter on row_number().
type window struct {
	node
	child operator
	// partitionColumns lists the columns of child by which every call is partitioned.
	partitionColumns []*column
	calls            []definition
}

func newWindow(child operator, partitionColumns []*column, calls []definition) *window {
	markUsed(partitionColumns...)
	values := mapSlice(calls, func(call definition) expression { return call.value })
	created := &window{node: newNode([]operator{child}, values...), child: child, partitionColumns: partitionColumns, calls: calls}
	created.hasGroups = true
	return created
}

func (w *window) listColumns() []*column {
	return slices.Concat(w.child.listColumns(), listDefinedColumns(w.calls))
}

func (w *window) listExpressions() []expression { return listUsedValues(w.calls) }
func (w *window) chooseKey() key                { return key{columns: w.partitionColumns} }

func (w *window) restrict(state *State, restrictions []restriction) selection {
	pushed, remaining := splitRestrictions(restrictions, func(term term) expression { return term.getValueOverGroups(w.partitionColumns) })
	members, _ := splitRestrictions(remaining, func(term term) expression { return term.getValueOver(w.child.listColumns()) })
	rows := restrictToGroupsOf(state, w.child, w.partitionColumns, pushed, members)
	return rows.nest(append(state.listOutputNames(w.child), formatDefinitions(state, w.calls)...), "").addRestrictions(state, remaining)
}

func (w *window) listAffectedRows(t *transition) change {
	return t.listAffectedGroups(w, w.partitionColumns, t.getChange(w.child))
}
