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
	rows := restrictToGroupsOf(state, a.child, a.groupColumns, pushed, a.listMemberRestrictions(remaining))
	return a.apply(rows, formatDefinitions(state, a.listDefinitions()), "").addRestrictions(state, remaining)
}

// listMemberRestrictions returns restrictions that one row of each group which matches restrictions satisfies.
// They are those of a single call, because the extrema of two calls can be in different rows.
func (a *aggregate) listMemberRestrictions(restrictions []restriction) []restriction {
	for _, call := range a.calls {
		members, _ := splitRestrictions(restrictions, call.getMemberValue)
		if len(members) > 0 {
			return members
		}
	}
	return nil
}

// getMemberValue converts a term on min(x) or max(x) to one on x, which some row of a matching group satisfies.
func (c aggregateCall) getMemberValue(condition term) expression {
	if c.function != "min" && c.function != "max" || !slices.Equal(listReferences(condition.value), []*column{c.column}) {
		return nil
	}
	if !condition.value.isColumnOrItsText() {
		// Another expression could raise an error for a row that is not the extremum.
		return nil
	}
	value := c.argument
	if c.condition != nil {
		// The result is NULL if FILTER excludes every row, and an excluded row's argument is not evaluated.
		value = concatenate("CASE WHEN ", c.condition, " THEN ", c.argument, " END")
	}
	return substitute(condition.value, []definition{{column: c.column, value: value}})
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
