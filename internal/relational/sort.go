package relational

import "slices"

// sort orders its child's rows, and applies LIMIT and OFFSET.
type sort struct {
	node
	child operator
	// order is an ORDER BY clause on columns of child, or empty.
	order expression
	// limit holds the LIMIT and OFFSET clauses, or is empty.
	limit expression
	// rowLimit is the LIMIT if that is a constant without OFFSET or WITH TIES, or else 0.
	rowLimit int
}

func newSort(child operator, order, limit expression, rowLimit int) *sort {
	markUsed(listDependencies(order, limit)...)
	return &sort{node: newNode([]operator{child}, order, limit), child: child, order: order, limit: limit, rowLimit: rowLimit}
}

func (s *sort) listColumns() []*column        { return s.child.listColumns() }
func (s *sort) listExpressions() []expression { return []expression{s.limit} }

// chooseKey includes the sort columns, so that a row whose position changes has another key.
func (s *sort) chooseKey() key {
	chosen := s.child.chooseKey()
	chosen.columns = unite(chosen.columns, listReferences(s.order))
	return chosen
}

func (s *sort) restrict(state *State, restrictions []restriction) selection {
	if len(s.limit) == 0 {
		return s.apply(state, s.child.restrict(state, restrictions))
	}
	return s.apply(state, s.child.restrict(state, nil)).addRestrictions(state, restrictions)
}

func (s *sort) apply(state *State, rows selection) selection {
	return rows.nest(state.listOutputNames(s), slices.Concat(s.order, s.limit).format(state))
}

// listAffectedRows is not called for a sort with a limit, which is the child of a *stored.
func (s *sort) listAffectedRows(t *transition) change { return t.getChange(s.child) }

// advanceTopRows returns the rows of a top-N after the transition, given those
// before it and the key of the child. isKnown is false if a row may have left the
// top N, because its successor is unknown.
func (s *sort) advanceTopRows(t *transition, rows []Row, keyColumns []*column) (advanced []Row, isKnown bool) {
	affected := t.getChange(s.child)
	if s.rowLimit == 0 || affected.isTotal {
		return nil, false
	}
	keys := t.readDistinctValues(affected, keyColumns)
	if len(keys) == 0 {
		return rows, true
	}
	after := t.states[1]
	columns := listUsed(s.listColumns())
	restrictions := restrictToKeys(keyColumns, keys)
	previous := formatRows(columns, rows)
	results := t.readAfter(
		newQuery(previous.addRestrictions(after, restrictions), columns),
		newQuery(s.child.restrict(after, restrictions), columns))
	removed := subtractRows(results[0], results[1])
	added := subtractRows(results[1], results[0])
	if len(removed) > 0 && len(rows) == s.rowLimit {
		return nil, false
	}
	candidates := append(subtractRows(rows, removed), added...)
	if len(added) == 0 || len(s.order) == 0 {
		return candidates[:min(s.rowLimit, len(candidates))], true
	}
	// Among ties, the rows that were chosen before stay.
	numbered := formatRows(columns, candidates).nest([]string{"*", "pg_catalog.row_number() OVER () AS pgland_position"}, "")
	top := numbered.nest(listNames(columns), s.order.format(after)+", pgland_position"+s.limit.format(after))
	return t.readAfter(newQuery(top, columns))[0], true
}
