package relational

import (
	"slices"
)

// stored keeps the rows of its child in the [State]. It encloses each uncorrelated
// subtree that cannot be computed for only some keys: a global aggregate,
// a subquery that is a parameter, or an opaque query. Operators above it read the
// kept rows, and are affected only if those differ.
type stored struct {
	node
	child operator
	// isOrdered is true if the order of the rows matters and does not follow from their values.
	isOrdered bool
}

// keptOperator is an operator whose output a State has.
type keptOperator interface {
	operator
	keeper
	listKeptOutput(state *State) []Row
}

func (s *stored) listKeptOutput(state *State) []Row { return state.kept[s] }

// store returns source with its rows kept, unless it is correlated.
func store(source operator) operator {
	_, isStored := source.(keptOperator)
	if isStored || isCorrelated(source) {
		return source
	}
	created := &stored{node: newNode([]operator{source}), child: source}
	created.hasGroups = false
	return created
}

func (s *stored) listColumns() []*column        { return s.child.listColumns() }
func (s *stored) listExpressions() []expression { return nil }
func (s *stored) chooseKey() key                { return s.child.chooseKey() }

func (s *stored) restrict(state *State, restrictions []restriction) selection {
	rows, isKept := state.kept[s]
	if !isKept {
		return s.child.restrict(state, restrictions)
	}
	return formatRows(listUsed(s.listColumns()), rows).addRestrictions(state, restrictions)
}

func (s *stored) listAffectedRows(t *transition) change {
	before := t.states[0].kept[s]
	after := t.states[1].kept[s]
	if s.isOrdered && !slices.Equal(mapSlice(before, Row.Encode), mapSlice(after, Row.Encode)) {
		return newLiteralChange(listUsed(s.listColumns()), slices.Concat(before, after))
	}
	return newLiteralChange(listUsed(s.listColumns()), listDifferentRows(before, after))
}

func (s *stored) computeRows(t *transition) []Row {
	columns := listUsed(s.listColumns())
	limited := s.child.restrict(t.states[1], nil).nest(listNames(columns), formatRowLimit())
	return t.readAfter(newQuery(limited, columns))[0]
}

func (s *stored) advanceRows(t *transition, rows []Row) []Row {
	summary, isAggregate := s.child.(*aggregate)
	if isAggregate && summary.totals != nil && t.hasKeptRowsChanged(summary.totals) {
		return s.computeRows(t)
	}
	if isAggregate && summary.totals != nil || t.visitBatches(s.child, func(batch *transition) bool { return !batch.isAnyOperandAffected(s.child) }) {
		return rows
	}
	return s.computeRows(t)
}

// needsKeeping is false if part has the one row that a global aggregate's totals determine.
func needsKeeping(part keeper) bool {
	rows, isStored := part.(*stored)
	if !isStored {
		return true
	}
	summary, isAggregate := rows.child.(*aggregate)
	return !isAggregate || summary.totals == nil || len(summary.groupColumns) > 0
}
