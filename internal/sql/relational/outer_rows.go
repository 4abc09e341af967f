package relational

import (
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
)

// outerRows is the rows for which a join's other side or a subquery is evaluated.
type outerRows struct {
	selection
	// source is the operator whose rows they are.
	source operator
}

// restrictPartners returns hints that keep each row of partner that
// satisfies predicates with one of o.
func (o outerRows) restrictPartners(state *State, partner operator, predicates []predicate) []restriction {
	if !partner.getNode().hasGroups && state.transition == nil && !state.simulatesTransition {
		return nil
	}
	return o.listHints(state, partner, predicates, !partner.getNode().hasGroups)
}

func (o outerRows) listHints(state *State, partner operator, predicates []predicate, isOnlyForLookup bool) []restriction {
	if o.source == nil || isCorrelated(o.source) {
		return nil
	}
	var terms []term
	var keyValues []string
	for _, predicate := range predicates {
		inner, outer := predicate.splitEquality(partner.listColumns())
		if inner == nil || !sliceset.ContainsAll(o.source.listColumns(), listReferences(outer)) {
			continue
		}
		link := term{value: inner, operator: predicate.operator, index: len(terms)}
		if isOwnEquality(inner, outer, predicate.operator) {
			link.dataType = inner.getColumn().dataType
			link.operator = link.dataType.Equality
		}
		terms = append(terms, link)
		keyValues = append(keyValues, outer.format(state))
	}
	if len(terms) == 0 {
		return nil
	}
	state.checkSQLSize(o.selection)
	return []restriction{{terms: terms, query: formatKeyQuery(o.selection, keyValues), isHint: true, isOnlyForLookup: isOnlyForLookup}}
}

// isOwnEquality reports whether left and right are columns of one type, whose equality is operator.
func isOwnEquality(left, right expression, operator string) bool {
	leftColumn := left.getColumn()
	rightColumn := right.getColumn()
	if leftColumn == nil || rightColumn == nil || *leftColumn.dataType != *rightColumn.dataType {
		return false
	}
	return operator == leftColumn.dataType.Equality || operator == usingOperator && leftColumn.dataType.IsCanonical
}

// withOuterRows returns the state in which to format an operator that is correlated with rows.
func (s *State) withOuterRows(rows outerRows) *State {
	nested := *s
	nested.outer = rows
	return &nested
}

// restrictWithoutIndex is restrict for the correlated filters at the top of source, if no
// index serves them. It reads their input once for all of o, and not once for each row.
func (o outerRows) restrictWithoutIndex(state *State, source *filter, restrictions []restriction) (rows selection, isApplicable bool) {
	if o.source == nil || !source.isCorrelatedWithoutIndex() {
		return selection{}, false
	}
	inner, predicates := removeCorrelatedFilters(source)
	hints := o.listHints(state, inner, predicates, false)
	if hints == nil {
		return selection{}, false
	}
	rows = inner.restrict(state, slices.Concat(restrictions, hints))
	rows = selection{from: "(WITH pgland_partners AS MATERIALIZED (" + rows.formatQuery(state.listOutputNames(inner)) + ") TABLE pgland_partners)", readsTables: true}
	return rows.addPredicates(state, nil, predicates), true
}

func (f *filter) isCorrelatedWithoutIndex() bool {
	inner, predicates := removeCorrelatedFilters(f)
	return len(predicates) > 0 && !isCorrelated(inner) && !mayUseIndex(inner, listPredicateValues(predicates))
}

// mayUseIndex reports whether conditions depend on an indexed column of a table that source reads.
func mayUseIndex(source operator, conditions []expression) bool {
	columns := filterSlice(listReferences(conditions...), func(reference *column) bool { return slices.Contains(source.listColumns(), reference) })
	for index := 0; index < len(columns); index++ {
		columns = unite(columns, columns[index].inputs)
	}
	// The columns of a set operation do not name their inputs.
	return len(listOperatorsOfType[*setOperation](source)) > 0 || slices.ContainsFunc(listOperatorsOfType[*scan](source), func(table *scan) bool {
		return sliceset.ContainsAny(columns, table.findColumns(slices.Concat(table.input.relation.LeadingColumns, table.input.relation.ExpressionColumns)))
	})
}
