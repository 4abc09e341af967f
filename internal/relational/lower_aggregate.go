package relational

import "slices"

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
	hasUnknownType := slices.ContainsFunc(references, func(column *column) bool { return column.dataType.Name == "" })
	needsOnlyMembers := containsAll(members.listColumns(), references) && !hasUnknownType && len(listParts[*tieBreaker](values...)) == 0
	if !isGroupedByRow(owner, groupColumns) || len(links) == 0 || slices.Contains(links, nil) || !needsOnlyMembers {
		return newAggregate(source, groupColumns, calls)
	}
	nulls := mapSlice(references, func(column *column) definition {
		return definition{column: column, value: expression{column.dataType.formatCast("NULL")}}
	})
	results := make([]definition, len(calls))
	calls = slices.Clone(calls)
	for index, call := range calls {
		calls[index].definition = l.columns.define(call.value)
		// A row without partners is a group of one row of NULLs.
		value := concatenate("CASE WHEN ", links[0], " IS DISTINCT FROM NULL THEN ", calls[index].column, " ELSE (SELECT ", substituteAll(call.value, nulls), ") END")
		results[index] = definition{column: call.column, value: value}
		markUsed(calls[index].column)
	}
	return extend(newJoin(joined.kind, owner, newAggregate(members, unite(links), calls), joined.predicates), results)
}

// isGroupedByRow reports whether source filters one table, and groupColumns are columns of it that include its key.
func isGroupedByRow(source operator, groupColumns []*column) bool {
	table := findFilteredScan(source)
	return table != nil && table.input.Kind == InputTable && table.input.relation.IsKeyUnique &&
		containsAll(groupColumns, table.listLocators()) && containsAll(table.columns, groupColumns)
}

// getLinkColumn returns the column of members of which condition matches at most one group, or nil.
func getLinkColumn(condition predicate, members operator) *column {
	isInteger := func(value expression) bool {
		return value.getColumn() != nil && slices.Contains([]string{"pg_catalog.int2", "pg_catalog.int4", "pg_catalog.int8"}, value.getColumn().dataType.Name)
	}
	inner, outer := condition.splitEquality(members.listColumns())
	if isOwnEquality(inner, outer, condition.operator) || isInteger(inner) && isInteger(outer) && condition.operator == inner.getColumn().dataType.Equality {
		return inner.getColumn()
	}
	return nil
}
