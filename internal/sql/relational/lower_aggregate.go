package relational

import (
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
)

// extremumOrders has, for each aggregate that returns the first of its values in some order, that order.
var extremumOrders = map[string]string{"min": " ASC", "bool_and": " ASC", "every": " ASC", "max": " DESC", "bool_or": " DESC"}

// aggregateGlobally returns the one row of calls over source. An extremum reads only the
// result of a top-N, so that the other calls can keep totals and no change costs a scan.
func (l *lowerer) aggregateGlobally(source operator, calls []aggregateCall) (row operator) {
	var otherCalls []aggregateCall
	for _, call := range calls {
		if extremumOrders[call.function] == "" || isCorrelated(source) || len(listDirectInputs(source)) == 0 ||
			!sliceset.ContainsAll(source.listColumns(), listReferences(call.value)) {
			otherCalls = append(otherCalls, call)
			continue
		}
		value := call.argument
		if call.condition != nil && value.getColumn() == nil {
			// PostgreSQL may reorder the two filters, and the argument can raise an error for a row that FILTER excludes.
			value = concatenate("CASE WHEN ", call.condition, " THEN ", value, " END")
		}
		argument := l.columns.define(value)
		candidates := newFilter(extend(source, []definition{argument}), predicate{value: expression{argument.column, " IS DISTINCT FROM NULL"}})
		if call.condition != nil {
			candidates = newFilter(candidates, predicate{value: call.condition})
		}
		first := newLimit(candidates, expression{" ORDER BY ", argument.column, extremumOrders[call.function]}, expression{" LIMIT (1)"}, 1)
		row = joinInner(row, newAggregate(first, nil, []aggregateCall{call}))
	}
	if row == nil || len(otherCalls) > 0 {
		row = joinInner(row, store(newAggregate(source, nil, otherCalls)))
	}
	return store(row)
}

// aggregateEarly returns the groups of source. If source is a join and each group is
// one row of one side, it aggregates the other side before the join. A change of that
// row, such as an account's balance, then does not affect the totals of its partners.
func (l *lowerer) aggregateEarly(source operator, groupColumns []*column, calls []aggregateCall) operator {
	joined, isJoin := source.(*join)
	if !isJoin || joined.kind == fullJoin || isCorrelated(joined.right) || isCorrelated(joined) {
		return newAggregate(source, groupColumns, calls)
	}
	owner := joined.left
	if joined.kind == innerJoin && !isGroupedByRow(owner, groupColumns) {
		owner = joined.right
	}
	members := joined.getPartner(owner)
	links := mapSlice(joined.predicates, func(condition predicate) *column { return getLinkColumn(condition, members) })
	values := mapSlice(calls, func(call aggregateCall) expression { return call.value })
	references := listReferences(values...)
	needsOnlyMembers := sliceset.ContainsAll(members.listColumns(), references) && hasKnownTypes(references) && len(listParts[*tieBreaker](values...)) == 0
	if !isGroupedByRow(owner, groupColumns) || len(links) == 0 || slices.Contains(links, nil) || !needsOnlyMembers {
		return newAggregate(source, groupColumns, calls)
	}
	results := make([]definition, len(calls))
	calls = slices.Clone(calls)
	for index, call := range calls {
		calls[index].definition = l.columns.define(call.value)
		// A row without partners is a group of one row of NULLs.
		value := concatenate("CASE WHEN ", links[0], " IS DISTINCT FROM NULL THEN ", calls[index].column, " ELSE (SELECT ", substituteNulls(call.value), ") END")
		results[index] = definition{column: call.column, value: value}
		markUsed(calls[index].column)
	}
	return extend(newJoin(joined.kind, owner, newAggregate(members, unite(links), calls), joined.predicates), results)
}

// isGroupedByRow reports whether source filters one table, and groupColumns are columns of it that include its key.
func isGroupedByRow(source operator, groupColumns []*column) bool {
	table := findFilteredScan(source)
	return table != nil && table.input.Kind == InputTable && table.input.relation.IsKeyUnique &&
		sliceset.ContainsAll(groupColumns, table.listLocators()) && sliceset.ContainsAll(table.columns, groupColumns)
}

// getLinkColumn returns the column of members of which condition matches at most one group, or nil.
func getLinkColumn(condition predicate, members operator) *column {
	inner, outer := condition.splitEquality(members.listColumns())
	if isOwnEquality(inner, outer, condition.operator) || inner.isIntegerColumn() && outer.isIntegerColumn() && condition.operator == inner.getColumn().dataType.Equality {
		return inner.getColumn()
	}
	return nil
}
