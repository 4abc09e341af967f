package relational

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/base/sliceset"
)

// maxHashedKeys keeps a subquery's keys within the default work_mem. PostgreSQL
// searches a larger one linearly for each row.
const maxHashedKeys = 20_000

// restriction matches the rows for which some key satisfies all terms. The keys
// are the rows of query, or else keys.
type restriction struct {
	terms []term
	keys  []Row
	// query returns the columns k0, k1 and so on.
	query string
	// isHint is true if the consumer ignores rows that do not match, so only scans apply the restriction.
	isHint bool
	// isOnlyForLookup is true for a hint that PostgreSQL's planner derives by itself.
	isOnlyForLookup bool
}

// term compares a value of the restricted row with one column of a key.
type term struct {
	value    expression
	operator string
	// index is that of the key's column.
	index int
	// dataType is set if value is a column of this type, and operator is its equality.
	dataType *dataType
	// matchesNull is true if a NULL value matches a NULL in the key.
	matchesNull bool
}

func newKeyTerms(columns []*column) []term {
	terms := make([]term, len(columns))
	for index, column := range columns {
		terms[index] = term{value: expression{column}, operator: column.dataType.getEquality(), index: index, dataType: column.dataType}
	}
	return terms
}

// restrictToKeys matches the rows whose columns are not distinct from one of keys.
func restrictToKeys(columns []*column, keys []Row) []restriction {
	terms := newKeyTerms(columns)
	for index := range terms {
		terms[index].matchesNull = slices.ContainsFunc(keys, func(key Row) bool { return key[index] == nil })
	}
	return []restriction{{terms: terms, keys: keys}}
}

// listKeyNames returns the columns of a restriction's query that terms compare.
func listKeyNames(terms []term) []string {
	return mapSlice(terms, func(term term) string { return fmt.Sprintf("k%d", term.index) })
}

func formatKeyQuery(rows selection, values []string) string {
	var named []string
	for index, value := range values {
		named = append(named, fmt.Sprintf("%s AS k%d", value, index))
	}
	return rows.formatQuery(named)
}

func (r restriction) format(state *State) string {
	if r.query == "" {
		return r.formatLiteral(state)
	}
	comparisons := mapSlice(r.terms, func(term term) string {
		value := term.value.format(state)
		comparison := fmt.Sprintf("(%s) %s k%d", value, term.operator, term.index)
		if term.matchesNull {
			comparison += fmt.Sprintf(" OR (%s) IS NOT DISTINCT FROM NULL AND k%d IS NOT DISTINCT FROM NULL", value, term.index)
		}
		return comparison
	})
	return fmt.Sprintf("EXISTS (SELECT FROM (%s) WHERE %s)", r.query, formatConjunction(comparisons))
}

// formatLiteral uses only conditions that PostgreSQL evaluates with an index or a
// hash table. A join with the keys could become a nested loop over them.
func (r restriction) formatLiteral(state *State) string {
	if len(r.keys) == 0 {
		return "false"
	}
	var conditions []string
	for _, term := range r.terms {
		if term.dataType.IsArray {
			continue
		}
		value := term.formatValue(state)
		distinctValues := r.keys
		index := term.index
		if len(r.keys[0]) > 1 {
			distinctValues = removeDuplicateRows(selectValues(r.keys, []int{index}))
			index = 0
		}
		condition := fmt.Sprintf("%s %s ANY (%s::%s[])", value, term.operator, formatArrayLiteral(distinctValues, index), term.dataType.Name)
		if term.matchesNull {
			condition += " OR " + value + " IS NOT DISTINCT FROM NULL"
		}
		conditions = append(conditions, condition)
	}
	if len(r.terms) > 1 && len(r.keys) > 1 || len(conditions) < len(r.terms) {
		var alternatives []string
		for keys := range slices.Chunk(r.keys, maxHashedKeys) {
			alternatives = append(alternatives, r.formatCombinations(state, keys))
		}
		conditions = append(conditions, "("+strings.Join(alternatives, " OR ")+") IS TRUE")
	}
	return formatConjunction(conditions)
}

func (t term) formatValue(state *State) string {
	return "(" + t.value.format(state) + ")::" + t.dataType.Name
}

// formatCombinations compares all terms at once. Array equality uses the element
// type's own operator, and treats NULL elements as equal.
func (r restriction) formatCombinations(state *State, keys []Row) string {
	const comparedValues = "ARRAY[%[1]s], %[1]s IS DISTINCT FROM NULL"
	var values []string
	var keyValues []string
	var arrays []string
	for _, term := range r.terms {
		values = append(values, fmt.Sprintf(comparedValues, term.formatValue(state)))
		keyValues = append(keyValues, fmt.Sprintf(comparedValues, fmt.Sprintf("k%d::%s", term.index, term.dataType.Name)))
		arrays = append(arrays, fmt.Sprintf("pg_catalog.unnest(%s) AS k%d", formatTextArray(keys, term.index), term.index))
	}
	return fmt.Sprintf("(%s) OPERATOR(pg_catalog.=) ANY (SELECT %s FROM (SELECT %s))", joinList(values), joinList(keyValues), joinList(arrays))
}

func (s selection) addRestrictions(state *State, restrictions []restriction) selection {
	state.checkSQLSize(s)
	for _, restriction := range restrictions {
		if !restriction.isHint {
			s = s.addConditions(restriction.format(state))
			s.readsTables = s.readsTables || restriction.query != ""
		}
	}
	return s
}

// splitRestrictions returns weaker restrictions for an operator's input, with the
// terms for which convert returns a value over that input. It also returns the
// restrictions that those do not imply.
func splitRestrictions(restrictions []restriction, convert func(term) expression) (pushed, remaining []restriction) {
	for _, original := range restrictions {
		weaker := original
		weaker.terms = nil
		for _, term := range original.terms {
			term.value = convert(term)
			if term.value != nil {
				weaker.terms = append(weaker.terms, term)
			}
		}
		if len(weaker.terms) > 0 {
			pushed = append(pushed, weaker)
		}
		if len(weaker.terms) == 0 || len(weaker.terms) < len(original.terms) {
			remaining = append(remaining, original)
		}
	}
	return pushed, remaining
}

// getValueOver returns the term's value if it needs no column outside columns.
func (t term) getValueOver(columns []*column) expression {
	if !sliceset.ContainsAll(columns, listReferences(t.value)) {
		return nil
	}
	return t.value
}

// getValueOverGroups returns the term's value if the term matches either all or
// none of the rows that are equal in groupColumns.
func (t term) getValueOverGroups(groupColumns []*column) expression {
	column := t.value.getColumn()
	if column != nil && t.dataType != nil && *t.dataType == *column.dataType || areCanonical(listReferences(t.value)) {
		return t.getValueOver(groupColumns)
	}
	return nil
}

// restrictToGroupsOf returns the rows of source that match restrictions, and whose
// groups have a row that matches members.
func restrictToGroupsOf(state *State, source operator, groupColumns []*column, restrictions, members []restriction) selection {
	if len(members) == 0 || len(groupColumns) == 0 || len(restrictions) > 0 || isCorrelated(source) {
		return source.restrict(state, restrictions)
	}
	groups := formatKeyQuery(source.restrict(state, members), listNames(groupColumns))
	return uniteSelections(source.listColumns(), restrictToKeyQuery(state, source, groupColumns, groups)...)
}

// restrictToKeyQuery returns, in two parts, the rows of source whose columns are not distinct from
// a row of query. A comparison that matches NULL cannot be hashed, so only the keys that need it get it.
func restrictToKeyQuery(state *State, source operator, columns []*column, query string) []selection {
	withoutNulls := restriction{terms: newKeyTerms(columns), query: query}
	withNulls := restriction{terms: newKeyTerms(columns)}
	withNulls.query = "SELECT * FROM (" + query + ") WHERE pg_catalog.num_nulls(" + joinList(listKeyNames(withNulls.terms)) + ") OPERATOR(pg_catalog.>) 0"
	for index := range withNulls.terms {
		withNulls.terms[index].matchesNull = true
	}
	return []selection{
		source.restrict(state, []restriction{withoutNulls}),
		source.restrict(state, []restriction{withNulls}).addConditions("EXISTS (" + withNulls.query + ")"),
	}
}

// guardTextCasts returns restrictions with [expression.guardTextCast] applied to each term.
func guardTextCasts(restrictions []restriction) []restriction {
	return mapSlice(restrictions, func(guarded restriction) restriction {
		guarded.terms = mapSlice(guarded.terms, func(compared term) term {
			compared.value = compared.value.guardTextCast()
			return compared
		})
		return guarded
	})
}
