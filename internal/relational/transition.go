package relational

import (
	"errors"
	"fmt"
	"slices"
)

// MaxKeptRows limits the rows that are held in memory for one operator or one input.
const MaxKeptRows = 2_000_000

// ErrTooManyRows means that an intermediate result exceeds [MaxKeptRows].
var ErrTooManyRows = errors.New("an intermediate result has too many rows to keep in memory")

// TableChanges lists the rows of a table that may differ between two states.
type TableChanges struct {
	// Keys has the values of [Input.KeyColumns] of each changed row, before and after
	// its change. It may have others too.
	Keys []Row
	// IsUnknown is true if any row may have changed.
	IsUnknown bool
}

// ReadFunction evaluates queries[0] in the earlier of two database states and
// queries[1] in the later one. It returns the rows of each query.
type ReadFunction func(queries [2][]Query) ([2][][]Row, error)

// change describes the rows of an operator that can differ between two states.
//
// Invariant: a row that occurs more often in one state's output than in the other's
// is returned by one of that state's selections, evaluated in that state. The
// selections may also return any other rows, even some that exist in neither state.
type change struct {
	selections [][2]selection
	// isTotal is true if any row can differ.
	isTotal bool
	// rows and columns are set if the only selection is these literal rows.
	rows    []Row
	columns []*column
}

func newLiteralChange(columns []*column, rows []Row) change {
	if len(rows) == 0 {
		return change{}
	}
	rows = removeDuplicateRows(rows)
	literal := formatRows(columns, rows)
	return change{selections: [][2]selection{{literal, literal}}, rows: rows, columns: columns}
}

func (c change) add(other change) change {
	if c.isTotal || other.isTotal {
		return change{isTotal: true}
	}
	return change{selections: slices.Concat(c.selections, other.selections)}
}

// inputVersions holds an input's changed rows as each of two states has them.
type inputVersions struct {
	rows      [2][]Row
	isUnknown bool
}

// transition propagates changes of the inputs through a tree.
type transition struct {
	// states has the earlier and the later state.
	states             [2]*State
	tables             map[uint32]TableChanges
	reader             ReadFunction
	inputs             map[*Input]inputVersions
	changes            map[operator]change
	changedClockValues []*clockValue
	// err is the first error. After it, every query returns no rows.
	err error
}

func (t *transition) read(queries [2][]Query) [2][][]Row {
	if t.err == nil {
		var results [2][][]Row
		results, t.err = t.reader(queries)
		if t.err == nil && slices.ContainsFunc(slices.Concat(results[:]...), func(rows []Row) bool { return len(rows) > MaxKeptRows }) {
			t.err = fmt.Errorf("%w: the limit is %d", ErrTooManyRows, MaxKeptRows)
		}
		if t.err == nil {
			return results
		}
	}
	return [2][][]Row{make([][]Row, len(queries[0])), make([][]Row, len(queries[1]))}
}

func (t *transition) readAfter(queries ...Query) [][]Row { return t.read([2][]Query{nil, queries})[1] }

func (t *transition) readState(state *State, query Query) []Row {
	var queries [2][]Query
	side := slices.Index(t.states[:], state)
	queries[side] = []Query{query}
	return t.read(queries)[side][0]
}

// readInputs fills t.inputs and updates the value indexes, in at most one round trip.
func (t *transition) readInputs(inputs []*Input) {
	var queried []*Input
	var queries [2][]Query
	for _, input := range inputs {
		changes := t.tables[input.OID]
		switch {
		case input.Kind != InputTable:
			before := t.states[0].Locals[input]
			after := t.states[1].Locals[input]
			if !isSameSlice(before, after) {
				t.inputs[input] = inputVersions{rows: [2][]Row{before, after}}
			}
		case changes.IsUnknown || len(changes.Keys) > MaxKeptRows:
			t.inputs[input] = inputVersions{isUnknown: true}
		case len(changes.Keys) == 0:
		case len(input.relation.Key) == 0 && slices.Equal(input.KeyColumns, input.ReadColumns):
			t.inputs[input] = inputVersions{rows: [2][]Row{nil, changes.Keys}}
		default:
			queried = append(queried, input)
			changed := restrictToKeys(input.listNamedColumns(input.KeyColumns), removeDuplicateRows(changes.Keys))[0]
			changed.terms = filterSlice(changed.terms, func(term term) bool { return len(input.relation.Key) > 0 || term.dataType.Equality != "" })
			condition := changed.format(t.states[1])
			for side, state := range t.states {
				rows := selection{from: input.getSource(state, true) + " pgland_table", conditions: []string{condition}}
				queries[side] = append(queries[side], newQuery(rows, input.listNamedColumns(input.ReadColumns)))
			}
		}
	}
	var updated []*valueIndex
	for name, index := range t.states[0].indexes {
		if index != nil && !index.scan.canIndex(t.states[1]) {
			continue
		}
		t.states[1].indexes[name] = index
		if index != nil {
			updates := t.listIndexUpdates(index)
			updated = append(updated, slices.Repeat([]*valueIndex{index}, len(updates))...)
			queries[1] = append(queries[1], updates...)
		}
	}
	results := t.read(queries)
	for position, index := range updated {
		index.add(results[1][len(queried)+position])
	}
	for index, input := range queried {
		t.inputs[input] = inputVersions{rows: [2][]Row{results[0][index], results[1][index]}}
	}
}

func isSameSlice(left, right []Row) bool {
	return len(left) == len(right) && (len(left) == 0 || &left[0] == &right[0])
}

func (t *transition) hasKeptRowsChanged(part keeper) bool {
	return !isSameSlice(t.states[0].kept[part], t.states[1].kept[part])
}

func (t *transition) getChange(source operator) change {
	known, isKnown := t.changes[source]
	if !isKnown {
		known = source.listAffectedRows(t)
		t.changes[source] = known
	}
	return known
}

func (t *transition) getOtherState(state *State) *State {
	return t.states[1-slices.Index(t.states[:], state)]
}

func (t *transition) newChange(format func(*State) selection) change {
	return change{selections: [][2]selection{{format(t.states[0]), format(t.states[1])}}}
}

func (t *transition) mapChange(original change, convert func(*State, selection) selection) change {
	return change{isTotal: original.isTotal, selections: mapSlice(original.selections, func(rows [2]selection) [2]selection {
		return [2]selection{convert(t.states[0], rows[0]), convert(t.states[1], rows[1])}
	})}
}

// isSymmetric reports whether a pair of selections returns the same rows in both states.
func isSymmetric(rows [2]selection) bool {
	return !rows[0].readsTables && rows[0].from == rows[1].from && slices.Equal(rows[0].conditions, rows[1].conditions)
}

// readDistinctValues returns the values of columns in the affected rows of both states.
func (t *transition) readDistinctValues(affected change, columns []*column) []Row {
	if len(affected.selections) == 0 {
		return nil
	}
	if affected.rows != nil {
		indexes := mapSlice(columns, func(column *column) int { return slices.Index(affected.columns, column) })
		return removeDuplicateRows(selectValues(affected.rows, indexes))
	}
	var queries [2][]Query
	for _, pair := range affected.selections {
		for side, rows := range pair {
			query := newQuery(rows, columns)
			if len(columns) == 0 {
				query.SQL += " LIMIT 1"
			} else {
				query.SQL = "SELECT DISTINCT * FROM (" + query.SQL + ")"
			}
			if side == 1 || !isSymmetric(pair) {
				queries[side] = append(queries[side], query)
			}
		}
	}
	results := t.read(queries)
	return removeDuplicateRows(slices.Concat(slices.Concat(results[:]...)...))
}

// listAffectedGroups returns the rows of source that differ in the groups to which the rows in inputs belong.
func (t *transition) listAffectedGroups(source operator, groupColumns []*column, inputs change) change {
	if inputs.isTotal {
		return inputs
	}
	groups := t.readDistinctValues(inputs, groupColumns)
	if len(groups) == 0 || len(groupColumns) == 0 {
		return change{isTotal: len(groups) > 0}
	}
	columns := listUsed(source.listColumns())
	var queries [2][]Query
	for side, state := range t.states {
		queries[side] = []Query{newQuery(source.restrict(state, restrictToKeys(groupColumns, groups)), columns)}
	}
	results := t.read(queries)
	return newLiteralChange(columns, listDifferentRows(results[0][0], results[1][0]))
}

// listMatchingRows returns a superset of the rows of outer for which inner, filtered
// by predicates, differs between the states. inner may be correlated with outer.
func (t *transition) listMatchingRows(outer, inner operator, predicates []predicate) change {
	if isCorrelated(inner) {
		return t.listMatchingRowsOfOperands(outer, inner, predicates)
	}
	// An outer row is affected in both states by an inner row that only one state has.
	affected := t.getChange(inner)
	if slices.ContainsFunc(affected.selections, func(rows [2]selection) bool { return !isSymmetric(rows) }) {
		references := listReferences(listPredicateValues(predicates)...)
		columns := filterSlice(listUsed(inner.listColumns()), func(column *column) bool { return slices.Contains(references, column) })
		affected = newLiteralChange(columns, t.readDistinctValues(affected, columns))
	}
	available := slices.Concat(outer.listColumns(), inner.listColumns())
	predicates = filterSlice(predicates, func(condition predicate) bool {
		return len(listParts[*subquery](condition.value)) == 0 && !t.hasChangedParameter(condition.value) && containsAll(available, listReferences(condition.value))
	})
	return t.mapChange(affected, func(state *State, rows selection) selection {
		restrictions := outerRows{selection: rows, source: inner}.restrictPartners(state, outer, predicates)
		return outer.restrict(state, restrictions).addConditions("EXISTS (" + rows.addPredicates(state, nil, predicates).formatQuery(nil) + ")")
	})
}

// listMatchingRowsOfOperands relies on a correlated operator's result differing for
// an outer row only if the result of one of its operands does.
func (t *transition) listMatchingRowsOfOperands(outer, inner operator, predicates []predicate) change {
	if t.hasChangedParameter(inner.listExpressions()...) {
		return change{isTotal: true}
	}
	top, isFilter := inner.(*filter)
	if isFilter {
		predicates = append(slices.Clip(predicates), top.predicate)
	} else {
		predicates = nil
	}
	matching := t.listRowsWithAffectedSubqueries(outer, inner.listExpressions()...)
	for _, child := range inner.getNode().children {
		matching = matching.add(t.listMatchingRows(outer, child, predicates))
	}
	return matching
}

// listRowsWithAffectedSubqueries returns a superset of the rows of outer for which a
// correlated subquery of expressions differs between the states.
func (t *transition) listRowsWithAffectedSubqueries(outer operator, expressions ...expression) change {
	var affected change
	for _, subquery := range listParts[*subquery](expressions...) {
		if !subquery.isParameter() {
			affected = affected.add(t.listMatchingRows(outer, subquery.plan, nil))
		}
	}
	return affected
}

// hasChangedParameter reports whether the clock, an uncorrelated subquery or a
// function's table in expressions differs between the states.
func (t *transition) hasChangedParameter(expressions ...expression) bool {
	hasChangedTable := func(call tableCall) bool {
		return t.tables[call.input.OID].IsUnknown || len(t.tables[call.input.OID].Keys) > 0
	}
	if slices.ContainsFunc(listParts[tableCall](expressions...), hasChangedTable) || containsAny(t.changedClockValues, listParts[*clockValue](expressions...)) {
		return true
	}
	return slices.ContainsFunc(listParts[*subquery](expressions...), func(subquery *subquery) bool {
		plan, isStored := subquery.plan.(keptOperator)
		if !isStored {
			return false
		}
		columns := listUsed(plan.listColumns())
		encodeOutputs := func(row Row) string {
			return Row(mapSlice(subquery.outputs, func(output *column) *string { return row[slices.Index(columns, output)] })).Encode()
		}
		return !slices.Equal(mapSlice(plan.listKeptOutput(t.states[0]), encodeOutputs), mapSlice(plan.listKeptOutput(t.states[1]), encodeOutputs))
	})
}

// hasChangedOperand reports whether the clock or any subquery in expressions can differ between the states.
func (t *transition) hasChangedOperand(expressions ...expression) bool {
	return t.hasChangedParameter(expressions...) || t.hasRows(t.listRowsWithAffectedSubqueries(newUnit(), expressions...))
}

func (t *transition) isAnyOperandAffected(parent operator) bool {
	var affected change
	for _, child := range parent.getNode().children {
		affected = affected.add(t.listMatchingRows(newUnit(), child, nil))
	}
	return t.hasChangedOperand(parent.listExpressions()...) || t.hasRows(affected)
}

func (t *transition) hasRows(affected change) bool {
	return affected.isTotal || len(t.readDistinctValues(affected, nil)) > 0
}

// formatRowLimit returns a LIMIT clause that lets read detect a result of more than MaxKeptRows.
func formatRowLimit() string { return fmt.Sprintf(" LIMIT %d", MaxKeptRows+1) }
