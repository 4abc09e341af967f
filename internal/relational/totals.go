package relational

import (
	"fmt"
	"slices"
)

// maxTotalledGroups limits the groups of one aggregate whose totals are kept.
const maxTotalledGroups = 500

var numericType = &dataType{Name: `pg_catalog."numeric"`}

// totals keeps the sums and counts of an aggregate's largest groups, and corrects
// them for changed rows, so that those groups are never read again.
//
// A kept row has the group's columns, then for each call a class and a sum, then a
// row count. The class of a number is its scale, and that of NULL, NaN or an
// infinity is the value itself. A class disappears with its last row, so a corrected
// sum has the scale and the special value that a new sum would have.
type totals struct {
	aggregate *aggregate
	// input and groupColumns are the aggregate's own, unless it is correlated. Then
	// input is what is below the correlated filters, whose predicates are links.
	input        operator
	groupColumns []*column
	links        []predicate
	// demand returns the rows for which a correlated aggregate is evaluated.
	demand   operator
	inputKey []*column
}

// newTotals returns nil unless subtraction undoes each used call of summary.
func newTotals(summary *aggregate, demand operator) *totals {
	created := &totals{aggregate: summary, input: summary.child, groupColumns: summary.groupColumns, demand: demand}
	if isCorrelated(summary) && !created.decorrelate() {
		return nil
	}
	for _, call := range created.listCalls() {
		isExact := call.column.dataType.Name == "pg_catalog.int8" || call.column.dataType.Name == numericType.Name
		isLocal := call.value.isPlain() && containsAll(created.input.listColumns(), listReferences(call.value))
		if !isExact || !isLocal || !slices.Contains([]string{"sum", "count", "avg"}, call.function) {
			return nil
		}
	}
	created.inputKey = created.input.chooseKey().columns
	markUsed(created.inputKey...)
	return created
}

// decorrelate groups the input by the columns that the correlated filters equate with outer values.
func (t *totals) decorrelate() bool {
	t.input, t.links = removeCorrelatedFilters(t.input)
	if t.demand == nil || len(t.groupColumns) > 0 || len(t.links) == 0 || isCorrelated(t.input) {
		return false
	}
	for _, link := range t.links {
		inner, _ := link.splitEquality(t.input.listColumns())
		if inner == nil || !areCanonical(listReferences(inner)) {
			return false
		}
		t.groupColumns = unite(t.groupColumns, listReferences(inner))
	}
	return true
}

func (t *totals) listCalls() []aggregateCall {
	return filterSlice(t.aggregate.calls, func(call aggregateCall) bool { return call.column.isUsed })
}

// listKeptColumns returns the columns of a kept row: those that identify it, and those that are added up.
func (t *totals) listKeptColumns() (classes, sums []*column) {
	classes = slices.Clone(t.groupColumns)
	for _, call := range t.listCalls() {
		classes = append(classes, &column{name: call.column.name + "_class", dataType: numericType, isUsed: true})
		sums = append(sums, &column{name: call.column.name + "_sum", dataType: numericType, isUsed: true})
	}
	return classes, append(sums, &column{name: "row_count", dataType: numericType, isUsed: true})
}

// convertInput returns one kept row for each of rows, which are rows of the input. sign is 1 or -1.
func (t *totals) convertInput(state *State, rows selection, sign int) selection {
	values := listNames(t.groupColumns)
	for _, call := range t.listCalls() {
		value := "1"
		switch {
		case call.function != "count":
			value = call.argument.format(state)
		case call.argument != nil:
			value = "CASE WHEN (" + call.argument.format(state) + ") IS DISTINCT FROM NULL THEN 1 END"
		}
		if call.condition != nil {
			value = "CASE WHEN " + call.condition.format(state) + " THEN " + value + " END"
		}
		values = append(values, fmt.Sprintf("COALESCE(pg_catalog.scale(%[1]s), %[1]s) AS %[2]s_class, %[1]s OPERATOR(pg_catalog.*) (%[3]d) AS %[2]s_sum",
			numericType.formatCast(value), call.column.name, sign))
	}
	return rows.nest(append(values, fmt.Sprintf("%d AS row_count", sign)), "")
}

// addUp merges the kept rows of each class.
func (t *totals) addUp(rows selection) selection {
	classes, sums := t.listKeptColumns()
	values := mapSlice(sums, func(sum *column) string { return fmt.Sprintf("pg_catalog.sum(%[1]s) AS %[1]s", sum.name) })
	return rows.nest(append(listNames(classes), values...), formatGroupBy(listNames(classes))+" HAVING pg_catalog.sum(row_count) OPERATOR(pg_catalog.<>) 0")
}

func (t *totals) computeRows(transition *transition) []Row {
	state := transition.states[1]
	rows := t.input.restrict(state, nil)
	if t.demand != nil && len(t.links) > 0 {
		rows = rows.addConditions("EXISTS (" + t.demand.restrict(state, nil).addPredicates(state, nil, t.links).formatQuery(nil) + ")")
	}
	rows = t.addUp(t.convertInput(state, rows, 1))
	if len(t.groupColumns) > 0 {
		groups := joinList(listNames(t.groupColumns))
		rows = rows.nest([]string{"*", "pg_catalog.sum(row_count) OVER (PARTITION BY " + groups + ") AS group_size"}, "").
			addConditions(fmt.Sprintf("group_size OPERATOR(pg_catalog.>=) %d", state.MinTotalledRows)).
			nest([]string{"*", "pg_catalog.dense_rank() OVER (ORDER BY group_size DESC, " + groups + ") AS group_rank"}, "").
			addConditions(fmt.Sprintf("group_rank OPERATOR(pg_catalog.<=) %d", maxTotalledGroups))
	}
	return transition.readAfter(newQuery(rows, slices.Concat(t.listKeptColumns())))[0]
}

func (t *totals) advanceRows(transition *transition, rows []Row) []Row {
	before := transition.states[0]
	after := transition.states[1]
	if !t.isAvailable(before) {
		return rows
	}
	affected := transition.getChange(t.input)
	if affected.isTotal {
		return t.computeRows(transition)
	}
	keys := transition.readDistinctValues(affected, t.inputKey)
	if len(keys) == 0 {
		return rows
	}
	convertChanged := func(state *State, sign int) selection {
		// IS TRUE keeps PostgreSQL from scanning the large groups by their index.
		changed := t.input.restrict(state, restrictToKeys(t.inputKey, keys)).addConditions("(" + t.formatIsKept(before) + ") IS TRUE")
		return t.convertInput(state, changed, sign)
	}
	columns := slices.Concat(t.listKeptColumns())
	subtracted := newQuery(t.addUp(convertChanged(before, -1)), columns)
	added := newQuery(t.addUp(uniteSelections(columns, formatRows(columns, rows), convertChanged(after, 1))), columns)
	results := transition.read([2][]Query{{subtracted}, {added}})
	return slices.Concat(results[0][0], results[1][0])
}

// isAvailable reports whether state keeps the totals of some group.
func (t *totals) isAvailable(state *State) bool {
	rows, isKept := state.kept[t]
	return isKept && (len(rows) > 0 || len(t.groupColumns) == 0)
}

func (t *totals) listKeptGroups(state *State) []Row {
	return removeDuplicateRows(mapSlice(state.kept[t], func(row Row) Row { return row[:len(t.groupColumns)] }))
}

// formatIsKept returns the condition that a row of the input belongs to a group that state keeps.
func (t *totals) formatIsKept(state *State) string {
	if len(t.groupColumns) == 0 {
		return "true"
	}
	return restrictToKeys(t.groupColumns, t.listKeptGroups(state))[0].format(state)
}

// formatAggregate returns the aggregate's rows that match restrictions on its
// group columns: from the totals for the kept groups, and from its child for the others.
func (t *totals) formatAggregate(state *State, restrictions []restriction) selection {
	summary := t.aggregate
	kept := t.addUp(formatRows(slices.Concat(t.listKeptColumns()), state.kept[t]).addRestrictions(state, restrictions))
	results := mapSlice(t.listCalls(), formatTotal)
	if len(t.groupColumns) == 0 {
		return summary.apply(kept, results, "")
	}
	calls := formatDefinitions(state, summary.listDefinitions())
	if len(t.links) > 0 {
		groups := formatRows(t.groupColumns, t.listKeptGroups(state)).addPredicates(state, nil, t.links)
		isKept := "EXISTS (" + groups.formatQuery(nil) + ")"
		return uniteSelections(summary.listColumns(),
			summary.apply(kept.addPredicates(state, nil, t.links).addConditions(isKept), results, " HAVING "+isKept),
			summary.apply(summary.child.restrict(state, nil).addConditions("NOT "+isKept), calls, " HAVING NOT "+isKept))
	}
	restrictions = mapSlice(restrictions, func(original restriction) restriction { return t.removeKeptGroups(state, original) })
	others := summary.child.restrict(state, restrictions).addConditions("(" + t.formatIsKept(state) + ") IS NOT TRUE")
	return uniteSelections(summary.listColumns(), summary.apply(kept, results, ""), summary.apply(others, calls, ""))
}

// removeKeptGroups removes the keys of kept groups from a restriction on all group
// columns, so that PostgreSQL does not read those groups' rows in order to discard them.
func (t *totals) removeKeptGroups(state *State, original restriction) restriction {
	var indexes []int
	for _, group := range t.groupColumns {
		position := slices.IndexFunc(original.terms, func(term term) bool {
			return term.value.getColumn() == group && term.dataType != nil && *term.dataType == *group.dataType
		})
		if position < 0 {
			return original
		}
		indexes = append(indexes, original.terms[position].index)
	}
	isKept := restrictToKeys(t.groupColumns, t.listKeptGroups(state))[0]
	if original.query != "" {
		for position, index := range indexes {
			isKept.terms[position].value = expression{fmt.Sprintf("k%d", index)}
		}
		original.query = "SELECT * FROM (" + original.query + ") WHERE (" + isKept.format(state) + ") IS NOT TRUE"
		return original
	}
	isKeptGroup := map[string]bool{}
	for _, group := range isKept.keys {
		isKeptGroup[group.Encode()] = true
	}
	original.keys = filterSlice(original.keys, func(key Row) bool { return !isKeptGroup[key.selectValues(indexes).Encode()] })
	return original
}

// formatTotal returns a call's result over the kept rows of one group.
func formatTotal(call aggregateCall) string {
	name := call.column.name
	sum := fmt.Sprintf("pg_catalog.sum(CASE WHEN pg_catalog.scale(%[1]s_class) IS NULL THEN %[1]s_class ELSE %[1]s_sum END)", name)
	count := fmt.Sprintf("pg_catalog.sum(row_count) FILTER (WHERE %s_class IS NOT NULL)", name)
	results := map[string]string{"sum": sum, "count": "COALESCE(" + count + ", 0)", "avg": sum + " OPERATOR(pg_catalog./) " + count}
	return call.column.dataType.formatCast(results[call.function]) + " AS " + name
}
