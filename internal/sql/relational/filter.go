package relational

import (
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
)

// filter keeps the rows that satisfy one predicate. With EXISTS or NOT EXISTS it
// is a semi-join or an anti-join.
type filter struct {
	node
	child     operator
	predicate predicate
}

func newFilter(child operator, condition predicate) operator {
	markUsed(listDependencies(condition.value)...)
	return &filter{node: newNode([]operator{child}, condition.value), child: child, predicate: condition}
}

// addFilters applies predicates to source, each as low in its joins as possible.
// Those that refer to an enclosing query come last, so that the operators below
// them are not correlated.
func addFilters(source operator, predicates []predicate) operator {
	source, correlated := removeCorrelatedFilters(source)
	var withSubqueries []predicate
	for _, condition := range predicates {
		switch {
		case !sliceset.ContainsAll(source.listColumns(), listReferences(condition.value)):
			correlated = append(correlated, condition)
		case len(listParts[*subquery](condition.value)) > 0:
			withSubqueries = append(withSubqueries, condition)
		default:
			source = pushFilter(source, condition)
		}
	}
	for _, condition := range withSubqueries {
		source = pushFilter(source, condition)
	}
	for _, condition := range correlated {
		source = newFilter(source, condition)
	}
	return source
}

func pushFilter(source operator, condition predicate) operator {
	joined, isJoin := source.(*join)
	references := listReferences(condition.value)
	switch {
	case !isJoin || joined.kind == fullJoin:
	case sliceset.ContainsAll(joined.left.listColumns(), references):
		return newJoin(joined.kind, pushFilter(joined.left, condition), joined.right, joined.predicates)
	case joined.kind == leftJoin || isCorrelated(joined.right):
	case sliceset.ContainsAll(joined.right.listColumns(), references):
		return newJoin(innerJoin, joined.left, pushFilter(joined.right, condition), joined.predicates)
	case condition.value.isPlain():
		return newJoin(innerJoin, joined.left, joined.right, append(slices.Clip(joined.predicates), condition))
	}
	return newFilter(source, condition)
}

// removeCorrelatedFilters returns what is below the correlated filters at the top of source, and their predicates.
func removeCorrelatedFilters(source operator) (operator, []predicate) {
	top, isFilter := source.(*filter)
	if !isFilter || !isCorrelated(top) {
		return source, nil
	}
	inner, predicates := removeCorrelatedFilters(top.child)
	return inner, append(predicates, top.predicate)
}

func (f *filter) listColumns() []*column        { return f.child.listColumns() }
func (f *filter) listExpressions() []expression { return []expression{f.predicate.value} }
func (f *filter) chooseKey() key                { return f.child.chooseKey() }

func (f *filter) restrict(state *State, restrictions []restriction) selection {
	rows, isApplicable := state.outer.restrictWithoutIndex(state, f, restrictions)
	if isApplicable {
		return rows
	}
	if f.predicate.value.readsTables() {
		// PostgreSQL evaluates such a condition after the restrictions.
		restrictions = guardTextCasts(restrictions)
	}
	rows = f.child.restrict(state, restrictions)
	if len(restrictions) == 0 {
		return rows.addPredicates(state, nil, []predicate{f.predicate})
	}
	return f.apply(state, rows)
}

func (f *filter) apply(state *State, rows selection) selection {
	return rows.addPredicates(state, f.child, []predicate{f.predicate})
}

// compareFilteredRows is listAffectedRows for plain filters on a scan, if they alone use
// some column. A row that passes them before and after a change of that column is unaffected.
func (f *filter) compareFilteredRows(t *transition) (affected change, isApplicable bool) {
	source := findFilteredScan(f)
	conditions := slices.Concat(listAllExpressions(f)...)
	if source == nil || !source.includesChildren || !conditions.isPlain() {
		return change{}, false
	}
	columns := listUsed(source.columns)
	references := listParts[*column](conditions)
	var outputIndexes []int
	for index, used := range columns {
		if used.useCount > len(filterSlice(references, func(reference *column) bool { return reference == used })) {
			outputIndexes = append(outputIndexes, index)
		}
	}
	versions := t.getVersions(source.input).rows
	if len(outputIndexes) == len(columns) || len(versions[0]) == 0 || len(t.getChange(source).selections) == 0 {
		return change{}, false
	}
	passing := t.readAfter(mapSlice(versions[:], func(rows []Row) Query {
		return newQuery(f.restrict(&State{Locals: map[*Input][]Row{source.input: rows}}, nil), columns)
	})...)
	isDifferent := map[string]bool{}
	for _, row := range listDifferentRows(selectValues(passing[0], outputIndexes), selectValues(passing[1], outputIndexes)) {
		isDifferent[row.Encode()] = true
	}
	return newLiteralChange(columns, filterSlice(slices.Concat(passing...), func(row Row) bool { return isDifferent[row.selectValues(outputIndexes).Encode()] })), true
}

func (f *filter) listAffectedRows(t *transition) change {
	compared, isApplicable := f.compareFilteredRows(t)
	if isApplicable {
		return compared
	}
	affected := t.getChange(f.child).add(t.listRowsWithAffectedSubqueries(f.child, f.predicate.value))
	if t.hasChangedParameter(f.predicate.value) {
		affected = affected.add(f.listRowsRejectedInOtherState(t))
	}
	return t.mapChange(affected, f.apply)
}

// listRowsRejectedInOtherState returns a superset of each state's input rows that
// fail the predicate with the other state's parameters.
func (f *filter) listRowsRejectedInOtherState(t *transition) change {
	value := f.predicate.value
	rejections := []expression{concatenate(value, " IS NOT TRUE")}
	_, bound := f.predicate.splitBound()
	if bound != nil {
		// Together with the predicate itself, NOT gives a range for an index scan.
		rejections = []expression{concatenate("NOT ", value), concatenate(bound, " IS NOT DISTINCT FROM NULL")}
	}
	if slices.ContainsFunc(listPlans(value), isCorrelated) || len(listParts[tableCall](value)) > 0 {
		rejections = []expression{{"true"}}
	}
	restrictions := f.restrictToClockRange(t)
	var rejected change
	for _, rejection := range rejections {
		rejected = rejected.add(t.newChange(func(state *State) selection {
			return f.child.restrict(state, restrictions).addConditions(rejection.format(t.states[1-state.side]))
		}))
	}
	return rejected
}

// listCandidateRows is getChange without the filters at the top of source whose predicates
// isSkipped accepts. It is for a caller that evaluates source again for the result's keys.
func (t *transition) listCandidateRows(source operator, isSkipped func(expression) bool) change {
	top, isFilter := source.(*filter)
	if !isFilter || !isSkipped(top.predicate.value) || t.hasChangedParameter(top.predicate.value) {
		return t.getChange(source)
	}
	return t.listCandidateRows(top.child, isSkipped).add(t.listRowsWithAffectedSubqueries(top.child, top.predicate.value))
}

// listUnfilteredRows is for a keeper that reads source by its key. If that is a filtered table, it reads nothing.
func (t *transition) listUnfilteredRows(source operator) change {
	table := findFilteredScan(source)
	if table != nil && table.input.relation.IsKeyUnique && t.keys[table.input] != nil && slices.Concat(listAllExpressions(source)...).isPlain() {
		return change{rows: t.keys[table.input], columns: table.listLocators()}
	}
	return t.listCandidateRows(source, func(expression) bool { return true })
}
