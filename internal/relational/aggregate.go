package relational

import "slices"

// aggregate returns one row for each group of its child's rows. DISTINCT is an
// aggregate without calls.
type aggregate struct {
	node
	child operator
	// groupColumns are columns of child that the output has too. Without any, the
	// output is exactly one row.
	groupColumns []*column
	calls        []aggregateCall
	// totals is nil unless every call can be corrected for changed rows.
	totals *totals
}

type aggregateCall struct {
	definition
	// function names a built-in aggregate that is called without ORDER BY, or is empty.
	function   string
	isDistinct bool
	// argument is nil for count(*), and condition without FILTER.
	argument  expression
	condition expression
}

func newAggregate(child operator, groupColumns []*column, calls []aggregateCall) *aggregate {
	markUsed(groupColumns...)
	values := mapSlice(calls, func(call aggregateCall) expression { return call.value })
	created := &aggregate{node: newNode([]operator{child}, values...), child: child, groupColumns: groupColumns, calls: calls}
	created.hasGroups = true
	return created
}

func (a *aggregate) listDefinitions() []definition {
	return mapSlice(a.calls, func(call aggregateCall) definition { return call.definition })
}

func (a *aggregate) listColumns() []*column {
	return slices.Concat(a.groupColumns, listDefinedColumns(a.listDefinitions()))
}

func (a *aggregate) listExpressions() []expression { return listUsedValues(a.listDefinitions()) }
func (a *aggregate) chooseKey() key                { return key{columns: a.groupColumns, isUnique: true} }

func (a *aggregate) restrict(state *State, restrictions []restriction) selection {
	pushed, remaining := splitRestrictions(restrictions, func(term term) expression {
		if len(a.groupColumns) == 0 {
			return nil
		}
		return term.getValueOverGroups(a.groupColumns)
	})
	if a.totals != nil && a.totals.isAvailable(state) {
		return a.totals.formatAggregate(state, pushed).addRestrictions(state, remaining)
	}
	members, _ := splitRestrictions(remaining, a.getMemberValue)
	rows := restrictToGroupsOf(state, a.child, a.groupColumns, pushed, members)
	return a.apply(rows, formatDefinitions(state, a.listDefinitions()), "").addRestrictions(state, remaining)
}

// getMemberValue converts a term on min(x) or max(x) to one on x, which some row of a matching group satisfies.
func (a *aggregate) getMemberValue(condition term) expression {
	references := listReferences(condition.value)
	for _, call := range a.calls {
		if (call.function == "min" || call.function == "max") && slices.Equal(references, []*column{call.column}) {
			return substitute(condition.value, []definition{{column: call.column, value: call.argument}})
		}
	}
	return nil
}

func (a *aggregate) apply(rows selection, values []string, having string) selection {
	return rows.nest(append(listNames(a.groupColumns), values...), formatGroupBy(listNames(a.groupColumns))+having)
}

func formatGroupBy(names []string) string {
	if len(names) == 0 {
		return " GROUP BY ()"
	}
	return " GROUP BY " + joinList(names)
}

func (a *aggregate) listAffectedRows(t *transition) change {
	return t.listAffectedGroups(a, a.groupColumns, t.getChange(a.child))
}
