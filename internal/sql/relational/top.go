package relational

import (
	"slices"
	"strconv"
)

// top is ORDER BY with a constant LIMIT. It keeps more candidates than it returns,
// so that a row which leaves the result has a known successor.
//
// The kept rows are the candidates in order, and then a boundary. Every row of the
// child that sorts before the boundary is a candidate. The boundary is nil if all are.
type top struct {
	*sort
	rowLimit int
	childKey []*column
}

// newLimit returns a top if rowLimit, the constant in limit, is not 0.
func newLimit(child operator, order, limit expression, rowLimit int) operator {
	sorted := newSort(child, order, limit)
	if rowLimit == 0 || isCorrelated(sorted) {
		return store(sorted)
	}
	sorted.hasGroups = false
	return &top{sort: sorted, rowLimit: rowLimit}
}

func (p *top) listKeptOutput(state *State) []Row {
	rows := state.kept[p]
	return rows[:min(p.rowLimit, len(rows)-1)]
}

func (p *top) restrict(state *State, restrictions []restriction) selection {
	if state.kept[p] == nil {
		return p.sort.restrict(state, restrictions)
	}
	return formatRows(listUsed(p.listColumns()), p.listKeptOutput(state)).addRestrictions(state, restrictions)
}

func (p *top) listAffectedRows(t *transition) change {
	return newLiteralChange(listUsed(p.listColumns()), listDifferentRows(p.listKeptOutput(t.states[0]), p.listKeptOutput(t.states[1])))
}

func (p *top) getCapacity(state *State) int { return p.rowLimit + state.SpareCandidateCount }

// addBoundary returns the kept rows for candidates, which are in order and sort before boundary.
func (p *top) addBoundary(state *State, candidates []Row, boundary Row) []Row {
	rows := append(slices.Clip(candidates), boundary)
	return rows[:min(len(rows), p.getCapacity(state)+1)]
}

func (p *top) computeRows(t *transition) []Row {
	state := t.states[1]
	columns := listUsed(p.listColumns())
	first := p.child.restrict(state, nil).nest(listNames(columns), p.order.format(state)+" LIMIT "+strconv.Itoa(p.getCapacity(state)+1))
	return p.addBoundary(state, t.readAfter(newQuery(first, columns))[0], nil)
}

func (p *top) advanceRows(t *transition, rows []Row) []Row {
	isComplete := t.visitAffectedKeys(p.child, p.childKey, (*transition).listUnfilteredRows, func(keys []Row) bool {
		rows = p.replaceCandidates(t, rows, keys)
		return rows != nil
	})
	if !isComplete {
		return p.computeRows(t)
	}
	return rows
}

// replaceCandidates returns the kept rows with the later state's versions of keys, or nil if too few candidates remain.
func (p *top) replaceCandidates(t *transition, rows, keys []Row) []Row {
	state := t.states[1]
	columns := listUsed(p.listColumns())
	candidates := rows[:len(rows)-1]
	boundary := rows[len(rows)-1]
	restrictions := restrictToKeys(p.childKey, keys)
	versions := t.readAfter(
		newQuery(formatRows(columns, candidates).addRestrictions(state, restrictions), columns),
		newQuery(p.child.restrict(state, restrictions), columns))
	if len(listDifferentRows(versions[0], versions[1])) == 0 {
		return rows
	}
	added := subtractRows(versions[1], versions[0])
	candidates = append(subtractRows(candidates, subtractRows(versions[0], versions[1])), added...)
	if len(added) > 0 && len(p.order) > 0 {
		candidates = p.sortCandidates(t, candidates, boundary)
	}
	if boundary != nil && len(candidates) < p.rowLimit {
		return nil
	}
	return p.addBoundary(state, candidates, boundary)
}

// sortCandidates returns, in order, the candidates that do not sort after boundary.
// Ties keep their order, so that the result changes only if it must.
func (p *top) sortCandidates(t *transition, candidates []Row, boundary Row) []Row {
	rows := candidates
	if boundary != nil {
		rows = append(slices.Clip(candidates), boundary)
	}
	index := &column{name: "pgland_index", dataType: &dataType{}}
	indexes := formatRows(listUsed(p.listColumns()), rows).
		nest([]string{"*", "pg_catalog.row_number() OVER () OPERATOR(pg_catalog.-) 1 AS " + index.name}, "").
		nest([]string{index.name}, p.order.format(t.states[1])+", "+index.name)
	var sorted []Row
	for _, row := range t.readAfter(newQuery(indexes, []*column{index}))[0] {
		position, _ := strconv.Atoi(*row[0])
		if position == len(candidates) {
			break
		}
		sorted = append(sorted, candidates[position])
	}
	return sorted
}
