package relational

import (
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
)

// The limits of [transition.divideKeys].
const (
	minKeysPerQuery    = 1000
	maxQueriesPerBatch = 8
)

// TableChanges lists the rows of a table that may differ between two states.
type TableChanges struct {
	// Keys has the values of [Input.KeyColumns] of each changed row, before and after
	// its change. It may have others too.
	Keys []Row
	// LaterBatches returns further keys, which need not fit in memory together. It is
	// empty if Keys is. No two batches, including Keys, have a key with the same text.
	LaterBatches []func() []Row
	// IsUnknown is true if any row may have changed.
	IsUnknown bool
}

// change describes the rows of an operator that can differ between two states.
//
// Invariant: a row that occurs more often in one state's output than in the other's
// is returned by one of that state's selections, evaluated in that state. The
// selections may also return any other rows, even some that exist in neither state.
type change struct {
	selections [][2]selection
	// isTotal is true if any row can differ.
	isTotal bool
	// rows and columns are set if the change is these literal rows.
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
	if len(other.selections) == 0 {
		return c
	}
	return change{selections: slices.Concat(c.selections, other.selections)}
}

// inputVersions holds an input's changed rows as each of two states has them.
type inputVersions struct {
	rows      [2][]Row
	isUnknown bool
	// isFromFeed is true if the values have the text of another session, whose time zone can differ.
	isFromFeed bool
}

// statePair holds what the transitions for all batches of changes share.
type statePair struct {
	// states has the earlier and the later state.
	states             [2]*State
	tables             map[uint32]TableChanges
	reader             ReadFunction
	changedClockValues []*clockValue
	// err is the first error. After it, every query returns no rows.
	err error
}

// transition propagates one batch of changes of the inputs through a tree.
type transition struct {
	*statePair
	// keys has the batch's changed keys. inputs lacks their tables until [transition.readVersions].
	keys    map[*Input][]Row
	inputs  map[*Input]inputVersions
	changes map[operator]change
}

// newTransition returns the transition for the first batch of tables. before is nil for a scan.
func newTransition(before, after *State, tables map[uint32]TableChanges, read ReadFunction) *transition {
	return (&statePair{states: [2]*State{before, after}, tables: tables, reader: read}).newBatch()
}

func (p *statePair) newBatch() *transition {
	return &transition{statePair: p, keys: map[*Input][]Row{}, inputs: map[*Input]inputVersions{}, changes: map[operator]change{}}
}

// readInputs fills t.keys and t.inputs, and updates the value indexes.
func (t *transition) readInputs(inputs []*Input) {
	var pending pendingReads
	for _, input := range inputs {
		changes := t.tables[input.OID]
		switch {
		case t.hasLocalChanged(input):
			t.inputs[input] = inputVersions{rows: [2][]Row{t.states[0].Locals[input], t.states[1].Locals[input]}}
		case input.Kind != InputTable:
		case changes.IsUnknown || len(changes.Keys) > MaxKeptRows:
			t.inputs[input] = inputVersions{isUnknown: true}
		case len(changes.Keys) > 0:
			t.keys[input] = changes.Keys
		}
	}
	for name, index := range t.states[0].indexes {
		if index != nil && !index.scan.canIndex(t.states[1]) {
			continue
		}
		t.states[1].indexes[name] = index
		if index != nil {
			t.queueIndexUpdates(&pending, index)
		}
	}
	if len(pending.queries[1]) > 0 {
		t.readVersions(&pending)
	}
}

// readVersions completes t.inputs, in one round trip with pending.
func (t *transition) readVersions(pending *pendingReads) {
	for input, keys := range t.keys {
		_, isRead := t.inputs[input]
		if !isRead {
			t.queueVersions(pending, input, keys)
		}
	}
	t.readPending(pending)
}

func (t *transition) getVersions(input *Input) inputVersions {
	_, isRead := t.inputs[input]
	if !isRead && len(t.keys[input]) > 0 {
		t.readVersions(&pendingReads{})
	}
	return t.inputs[input]
}

// divideKeys returns the keys of columns in parts that several sessions can read. There is
// one part if equal keys can have different texts, as those of a fence's own writes can.
func (t *transition) divideKeys(columns []*column, keys []Row) [][]Row {
	if t.states[1].IsUrgent || !areCanonical(columns) {
		return [][]Row{keys}
	}
	return slices.Collect(slices.Chunk(keys, max(minKeysPerQuery, len(keys)/maxQueriesPerBatch+1)))
}

// queueVersions sets t.inputs[input] to the rows that have keys, once pending has been read.
func (t *transition) queueVersions(pending *pendingReads, input *Input, keys []Row) {
	if len(input.relation.Key) == 0 && slices.Equal(input.KeyColumns, input.ReadColumns) {
		t.inputs[input] = inputVersions{rows: [2][]Row{nil, keys}, isFromFeed: true}
		return
	}
	keyColumns := input.listNamedColumns(input.KeyColumns)
	parts := [][]Row{removeDuplicateRows(keys)}
	if len(input.relation.Key) > 0 { // Otherwise each query would scan the table.
		parts = t.divideKeys(keyColumns, parts[0])
	}
	var versions inputVersions
	for _, chunk := range parts {
		changed := restrictToKeys(keyColumns, chunk)[0]
		changed.terms = filterSlice(changed.terms, func(term term) bool { return len(input.relation.Key) > 0 || term.dataType.Equality != "" })
		condition := changed.format(t.states[1])
		for side, state := range t.states {
			table := selection{from: input.getSource(state, true) + " pgland_table", conditions: []string{condition}}
			pending.add(side, newQuery(table, input.listNamedColumns(input.ReadColumns)), func(rows []Row) {
				versions.rows[side] = append(versions.rows[side], rows...)
				t.inputs[input] = versions
			})
		}
	}
}

func isSameSlice(left, right []Row) bool {
	return len(left) == len(right) && (len(left) == 0 || &left[0] == &right[0])
}

func (t *transition) hasLocalChanged(input *Input) bool {
	return !isSameSlice(t.states[0].Locals[input], t.states[1].Locals[input])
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
	if affected.rows != nil {
		indexes := mapSlice(columns, func(column *column) int { return slices.Index(affected.columns, column) })
		return removeDuplicateRows(selectValues(affected.rows, indexes))
	}
	if len(affected.selections) == 0 {
		return nil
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
	results := t.readBoth(source, groupColumns, groups, func(_ *State, rows selection) Query { return newQuery(rows, columns) })
	return newLiteralChange(columns, listDifferentRows(results[0], results[1]))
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
		return len(listParts[*subquery](condition.value)) == 0 && !t.hasChangedParameter(condition.value) && sliceset.ContainsAll(available, listReferences(condition.value))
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
	if slices.ContainsFunc(listParts[tableCall](expressions...), hasChangedTable) || sliceset.ContainsAny(t.changedClockValues, listParts[*clockValue](expressions...)) {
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
