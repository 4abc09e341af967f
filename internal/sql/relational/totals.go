package relational

import (
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/base/sliceset"
)

// maxTotalledGroups limits the large groups of one aggregate whose totals are kept.
const maxTotalledGroups = 500

// totalledFunctions lists the aggregates that subtraction undoes.
var totalledFunctions = []string{"avg", "count", "sum"}

var numericType = &dataType{Name: `pg_catalog."numeric"`}

// totals keeps the sums and counts of an aggregate's largest groups, and corrects
// them for changed rows, so that those groups are never read again.
//
// A kept row has the group's columns and their text, a class and a sum for each call, and a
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
		isLocal := call.value.isPlain() && sliceset.ContainsAll(created.input.listColumns(), listReferences(call.value))
		if !isExact || !isLocal || call.isDistinct || !slices.Contains(totalledFunctions, call.function) {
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
		inner, outer := link.splitEquality(t.input.listColumns())
		if !matchesOneGroup(inner, outer) {
			return false
		}
		t.groupColumns = unite(t.groupColumns, listReferences(inner))
	}
	return true
}

// matchesOneGroup reports whether inner is a column of which at most one value equals outer.
// formatAggregate requires that, because it reads no input row for an outer row that matches a kept group.
func matchesOneGroup(inner, outer expression) bool {
	if inner.isIntegerColumn() {
		return true
	}
	// Across types, several values can equal one: two timestamps at a change of the UTC offset equal one timestamptz.
	typeName := getComparedTypeName(inner)
	return typeName != "" && typeName == getComparedTypeName(outer) && areCanonical(listReferences(inner, outer))
}

// getComparedTypeName returns the type of operand if it is a column or its cast to text, and otherwise "".
func getComparedTypeName(operand expression) string {
	if operand.getColumn() != nil {
		return operand.getColumn().dataType.Name
	}
	parts := listParts[string](operand)
	if len(listParts[*column](operand)) == 1 && len(parts) == len(operand)-1 && strings.Trim(strings.Join(parts, ""), "()") == "::text" {
		return "pg_catalog.text"
	}
	return ""
}

func (t *totals) listCalls() []aggregateCall {
	return filterSlice(t.aggregate.calls, func(call aggregateCall) bool { return call.column.isUsed })
}

// listKeptColumns returns the columns of a kept row: those that identify it, and those that are added up.
func (t *totals) listKeptColumns() (classes, sums []*column) {
	classes = append(slices.Clip(t.groupColumns), &column{name: "group_text", dataType: &dataType{Name: "pg_catalog.text"}, isUsed: true})
	for _, call := range t.listCalls() {
		classes = append(classes, &column{name: call.column.name + "_class", dataType: numericType, isUsed: true})
		sums = append(sums, &column{name: call.column.name + "_sum", dataType: numericType, isUsed: true})
	}
	return classes, append(sums, &column{name: "row_count", dataType: numericType, isUsed: true})
}

// convertInput returns one kept row for each of rows, which are rows of the input.
func (t *totals) convertInput(state *State, rows selection) selection {
	values := append(listNames(t.groupColumns), "ROW("+joinList(listNames(listAmbiguous(t.groupColumns)))+`)::pg_catalog.text COLLATE pg_catalog."C" AS group_text`)
	if areCanonical(t.groupColumns) {
		values[len(values)-1] = "''::pg_catalog.text AS group_text"
	}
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
		class := "(" + value + ") OPERATOR(pg_catalog.*) 0" // Integers are several times faster than numeric.
		if call.function != "count" && !call.argument.isIntegerColumn() {
			value = numericType.formatCast(value)
			class = fmt.Sprintf("COALESCE(pg_catalog.scale(%[1]s), %[1]s)", value)
		}
		values = append(values, class+" AS "+call.column.name+"_class", value+" AS "+call.column.name+"_sum")
	}
	return rows.nest(append(values, "1 AS row_count"), "")
}

// addUp merges the kept rows of each class.
func (t *totals) addUp(rows selection) selection {
	classes, sums := t.listKeptColumns()
	values := mapSlice(sums, func(sum *column) string { return fmt.Sprintf("pg_catalog.sum(%[1]s) AS %[1]s", sum.name) })
	return rows.nest(append(listNames(classes), values...), formatGroupBy(listNames(classes))+" HAVING pg_catalog.sum(row_count) OPERATOR(pg_catalog.<>) 0")
}

func (t *totals) computeRows(step *transition) []Row {
	state := step.states[1]
	rows := t.input.restrict(state, nil)
	if t.demand != nil && len(t.links) > 0 {
		rows = rows.addConditions("EXISTS (" + t.demand.restrict(state, nil).addPredicates(state, nil, t.links).formatQuery(nil) + ")")
	}
	rows = t.addUp(t.convertInput(state, rows))
	if len(t.groupColumns) > 0 {
		groups := joinList(listNames(t.groupColumns))
		keepsAll := "false"
		if slices.ContainsFunc(t.groupColumns, func(group *column) bool { return !mayUseIndex(t.input, []expression{{group}}) }) {
			keepsAll = fmt.Sprintf("pg_catalog.count(*) OVER () OPERATOR(pg_catalog.<=) %d", state.MaxUnindexedTotals)
		}
		rows = rows.nest([]string{"*", "pg_catalog.sum(row_count) OVER (PARTITION BY " + groups + ") AS group_size", keepsAll + " AS keeps_all"}, "").
			addConditions(fmt.Sprintf("keeps_all OR group_size OPERATOR(pg_catalog.>=) %d", state.MinTotalledRows)).
			nest([]string{"*", "pg_catalog.dense_rank() OVER (ORDER BY group_size DESC, " + groups + ") AS group_rank"}, "").
			addConditions(fmt.Sprintf("keeps_all OR group_rank OPERATOR(pg_catalog.<=) %d", maxTotalledGroups))
	}
	return step.readAfter(newQuery(rows, slices.Concat(t.listKeptColumns())))[0]
}

func (t *totals) advanceRows(step *transition, rows []Row) []Row {
	isComplete := !t.isAvailable(step.states[0]) || step.visitAffectedKeys(t.input, t.inputKey, (*transition).listUnfilteredRows, func(keys []Row) bool {
		rows = t.correctRows(step, rows, keys)
		return true
	})
	if !isComplete {
		return t.computeRows(step)
	}
	return rows
}

// correctRows returns the kept rows with the later state's input rows for keys in place of the earlier state's.
func (t *totals) correctRows(step *transition, rows, keys []Row) []Row {
	isKept := "true"
	if !areCanonical(t.groupColumns) {
		// IS TRUE keeps PostgreSQL from scanning the large groups by their index.
		isKept = "(" + t.restrictToGroups(step.states[0].kept[t]).format(nil) + ") IS TRUE"
	}
	results := step.readBoth(t.input, t.inputKey, keys, func(state *State, changed selection) Query {
		changed = changed.addConditions(isKept)
		return newQuery(t.addUp(t.convertInput(state, changed)), slices.Concat(t.listKeptColumns()))
	})
	if len(t.groupColumns) > 0 && areCanonical(t.groupColumns) {
		groups := t.listGroups(step.states[0].kept[t])
		results = [2][]Row{t.selectGroups(results[0], groups), t.selectGroups(results[1], groups)}
	}
	if len(listDifferentRows(results[0], results[1])) == 0 {
		return rows
	}
	classes, _ := t.listKeptColumns()
	return correctSums(rows, len(classes), results[0], results[1])
}

// isAvailable reports whether state keeps the totals of some group.
func (t *totals) isAvailable(state *State) bool {
	rows, isKept := state.kept[t]
	return isKept && (len(rows) > 0 || len(t.groupColumns) == 0)
}

// listGroups returns the distinct groups of kept rows.
func (t *totals) listGroups(rows []Row) []Row {
	return removeDuplicateRows(mapSlice(rows, func(row Row) Row { return row[:len(t.groupColumns)] }))
}

// selectGroups returns those of the kept rows whose group has the text of one of groups.
func (t *totals) selectGroups(rows, groups []Row) []Row {
	isSelected := newRowSet(groups)
	return filterSlice(rows, func(row Row) bool { return isSelected[row[:len(t.groupColumns)].Encode()] })
}

// restrictToGroups matches the input rows that belong to a group of the kept rows.
func (t *totals) restrictToGroups(rows []Row) restriction {
	return restrictToKeys(t.groupColumns, t.listGroups(rows))[0]
}

// formatAggregate returns the aggregate's rows that match restrictions on its
// group columns: from the totals for the kept groups, and from its child for the others.
func (t *totals) formatAggregate(state *State, restrictions []restriction) selection {
	summary := t.aggregate
	rows := state.kept[t]
	for _, current := range restrictions {
		indexes := t.findGroupIndexes(current)
		if indexes != nil && current.query == "" && !current.isHint && areCanonical(t.groupColumns) {
			rows = t.selectGroups(rows, selectValues(current.keys, indexes))
		}
	}
	kept := t.addUp(formatRows(slices.Concat(t.listKeptColumns()), rows).addRestrictions(state, restrictions))
	results := mapSlice(t.listCalls(), formatTotal)
	if len(t.groupColumns) == 0 {
		return summary.apply(kept, results, "")
	}
	calls := formatDefinitions(state, summary.listDefinitions())
	if len(t.links) > 0 {
		groups := formatRows(t.groupColumns, t.listGroups(rows)).addPredicates(state, nil, t.links)
		isKept := "EXISTS (" + groups.formatQuery(nil) + ")"
		if state.outer.source != nil && sliceset.ContainsAll(state.outer.source.listColumns(), summary.outerColumns) {
			state = state.withOuterRows(outerRows{selection: state.outer.addConditions("NOT " + isKept), source: state.outer.source})
		}
		return uniteSelections(summary.listColumns(),
			summary.apply(kept.addPredicates(state, nil, t.links).addConditions(isKept), results, " HAVING "+isKept),
			summary.apply(summary.child.restrict(state, nil).addConditions("NOT "+isKept), calls, " HAVING NOT "+isKept))
	}
	restrictions = mapSlice(restrictions, func(original restriction) restriction { return t.removeKeptGroups(rows, original) })
	others := summary.child.restrict(state, restrictions).addConditions("(" + t.restrictToGroups(rows).format(state) + ") IS NOT TRUE")
	return uniteSelections(summary.listColumns(), summary.apply(kept, results, ""), summary.apply(others, calls, ""))
}

// findGroupIndexes returns the index of each group column in the keys of source, or nil if one has none.
func (t *totals) findGroupIndexes(source restriction) (indexes []int) {
	for _, group := range t.groupColumns {
		position := slices.IndexFunc(source.terms, func(term term) bool {
			return term.value.getColumn() == group && term.dataType != nil && *term.dataType == *group.dataType
		})
		if position < 0 {
			return nil
		}
		indexes = append(indexes, source.terms[position].index)
	}
	return indexes
}

// removeKeptGroups removes the groups of the kept rows from a restriction on all group
// columns, so that PostgreSQL does not read those groups' rows in order to discard them.
func (t *totals) removeKeptGroups(rows []Row, original restriction) restriction {
	indexes := t.findGroupIndexes(original)
	isKept := t.restrictToGroups(rows)
	switch {
	case indexes == nil:
	case original.query == "":
		isKeptGroup := newRowSet(isKept.keys)
		original.keys = filterSlice(original.keys, func(key Row) bool { return !isKeptGroup[key.selectValues(indexes).Encode()] })
	default:
		for position, index := range indexes {
			isKept.terms[position].value = expression{fmt.Sprintf("k%d", index)}
		}
		original.query = "SELECT * FROM (" + original.query + ") WHERE (" + isKept.format(nil) + ") IS NOT TRUE"
	}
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

// correctSums returns the kept rows without subtracted and with added. Each row has
// classCount values that identify it, and then its sums. No argument is modified.
func correctSums(rows []Row, classCount int, subtracted, added []Row) []Row {
	rows = slices.Clone(rows)
	indexes := make(map[string]int, len(rows))
	for index, row := range rows {
		indexes[row[:classCount].Encode()] = index
	}
	addSums := func(total, row Row, isSubtracted bool) Row {
		total = slices.Clone(total)
		for index := classCount; index < len(row); index++ {
			total[index] = addDecimals(total[index], row[index], isSubtracted)
		}
		return total
	}
	for position, row := range slices.Concat(added, subtracted) {
		index, isKnown := indexes[row[:classCount].Encode()]
		if !isKnown {
			index = len(rows)
			indexes[row[:classCount].Encode()] = index
			rows = append(rows, addSums(row, row, true))
		}
		rows[index] = addSums(rows[index], row, position >= len(added))
	}
	return slices.DeleteFunc(rows, func(row Row) bool { return *row[len(row)-1] == "0" })
}

// addDecimals returns the sum or the difference of two numbers of one scale, or left if that is NULL, NaN or infinite.
func addDecimals(left, right *string, isSubtracted bool) *string {
	if left == nil {
		return nil
	}
	sum, isFinite := new(big.Rat).SetString(*left)
	if !isFinite {
		return left
	}
	operand, _ := new(big.Rat).SetString(*right)
	if isSubtracted {
		operand.Neg(operand)
	}
	_, fraction, _ := strings.Cut(*left, ".")
	return new(sum.Add(sum, operand).FloatString(len(fraction)))
}
