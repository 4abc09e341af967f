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
}

func newSort(child operator, order, limit expression) *sort {
	markUsed(listDependencies(order, limit)...)
	return &sort{node: newNode([]operator{child}, order, limit), child: child, order: order, limit: limit}
}

func (s *sort) listColumns() []*column        { return s.child.listColumns() }
func (s *sort) listExpressions() []expression { return []expression{s.order, s.limit} }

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

// listAffectedRows is not called for a sort with a limit, which is part of a *top or the child of a *stored.
func (s *sort) listAffectedRows(t *transition) change { return t.getChange(s.child) }

// existenceLimit is the limit of an EXISTS subquery, for which any row is as good as another.
const existenceLimit = " LIMIT 1"

// isArbitrary reports whether two evaluations can give different results.
func (s *sort) isArbitrary() bool {
	return len(s.order) == 0 && len(s.limit) > 0 && s.limit[0] != existenceLimit
}
