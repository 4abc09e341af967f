package relational

import (
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/base/sliceset"
)

// expression is SQL with references. Each element is a string of SQL, a *column,
// a *subquery, a *clockValue, a *tieBreaker, or one of the markers impureCall, tableCall and setCall.
type expression []any

// impureCall marks a call of the named function, whose result may depend on more than its arguments.
type impureCall string

// setCall marks a call of a set-returning function.
type setCall struct{}

func (e expression) returnsSet() bool { return len(listParts[setCall](e)) > 0 }

// listDependencies returns the columns whose values expressions use.
func listDependencies(expressions ...expression) []*column {
	dependencies := listParts[*column](expressions...)
	for _, subquery := range listParts[*subquery](expressions...) {
		dependencies = append(dependencies, subquery.outputs...)
	}
	return dependencies
}

// concatenate joins elements of expressions, and whole expressions in parentheses.
func concatenate(parts ...any) expression {
	var joined expression
	for _, part := range parts {
		nested, isNested := part.(expression)
		if isNested {
			joined = append(append(append(joined, "("), nested...), ")")
		} else {
			joined = append(joined, part)
		}
	}
	return joined
}

func listParts[T any](expressions ...expression) []T {
	var parts []T
	for _, part := range slices.Concat(expressions...) {
		typed, hasType := part.(T)
		if hasType {
			parts = append(parts, typed)
		}
	}
	return parts
}

// listReferences returns the columns that expressions need from the enclosing operators.
func listReferences(expressions ...expression) []*column {
	references := listParts[*column](expressions...)
	for _, subquery := range listParts[*subquery](expressions...) {
		references = append(references, subquery.plan.getNode().outerColumns...)
	}
	return unite(references)
}

// getColumn returns the column that e consists of, or nil.
func (e expression) getColumn() *column {
	if len(e) != 1 {
		return nil
	}
	column, _ := e[0].(*column)
	return column
}

func (e expression) isIntegerColumn() bool {
	return e.getColumn() != nil && slices.Contains([]string{"pg_catalog.int2", "pg_catalog.int4", "pg_catalog.int8"}, e.getColumn().dataType.Name)
}

// isColumnOrItsText reports whether e is a column, or a varchar column that is cast to text.
func (e expression) isColumnOrItsText() bool {
	columns := listParts[*column](e)
	text := strings.Trim(strings.Join(listParts[string](e), ""), "()")
	return len(columns) == 1 && (text == "" || text == "::text" && columns[0].dataType.Name == `pg_catalog."varchar"`)
}

// isPlain reports whether e is a function of its columns alone.
func (e expression) isPlain() bool {
	return !e.readsTables() && len(listParts[*clockValue](e)) == 0
}

func (e expression) format(state *State) string { return e.formatFor(state, outerRows{}) }

// formatFor returns SQL that is correct only for the given rows.
func (e expression) formatFor(state *State, rows outerRows) string {
	var text strings.Builder
	for _, part := range e {
		switch part := part.(type) {
		case string:
			text.WriteString(part)
		case *column:
			text.WriteString("(" + part.name + ")")
		case *subquery:
			text.WriteString("(" + part.format(state, rows) + ")")
		case *clockValue:
			text.WriteString("(" + part.value.format(state) + ")")
		case *tieBreaker:
			text.WriteString(part.format())
		case transactionTime:
			text.WriteString(formatTransactionTime(state))
		}
	}
	return text.String()
}

// The keywords that precede a subquery.
const (
	scalarKeyword = ""
	existsKeyword = "EXISTS"
	arrayKeyword  = "ARRAY"
)

// subquery is a query inside an expression. IN, ANY and ALL are lowered to EXISTS.
// An uncorrelated subquery is a parameter: its plan is a *stored.
type subquery struct {
	keyword string
	plan    operator
	// outputs is empty for EXISTS, and otherwise has one column.
	outputs []*column
}

func (s *subquery) isParameter() bool { return !isCorrelated(s.plan) }

func (s *subquery) format(state *State, rows outerRows) string {
	var restrictions []restriction
	// PostgreSQL makes a join of EXISTS, and evaluates other kinds of subquery for each outer row.
	if s.keyword == existsKeyword {
		inner, predicates := removeCorrelatedFilters(s.plan)
		restrictions = rows.restrictPartners(state, inner, predicates)
		rows = outerRows{}
	}
	state = state.withOuterRows(rows)
	return s.keyword + "(" + s.plan.restrict(state, restrictions).formatQuery(listNames(s.outputs)) + ")"
}

// predicate is one conjunct of a condition.
type predicate struct {
	value expression
	// operands and operator are set if value applies =, <, <=, > or >= to two scalars.
	operands   []expression
	operator   string
	isEquality bool
}

func listPredicateValues(predicates []predicate) []expression {
	return mapSlice(predicates, func(predicate predicate) expression { return predicate.value })
}

// splitEquality returns the operands of an equality between an expression over
// innerColumns and one that has none of them, or nil.
func (p predicate) splitEquality(innerColumns []*column) (inner, outer expression) {
	if !p.isEquality || !p.value.isPlain() {
		return nil, nil
	}
	for index, operand := range p.operands {
		other := p.operands[1-index]
		references := listReferences(operand)
		if len(references) > 0 && sliceset.ContainsAll(innerColumns, references) && !sliceset.ContainsAny(innerColumns, listReferences(other)) {
			return operand, other
		}
	}
	return nil, nil
}

// splitBound returns the operands of a comparison of a plain value with a bound that has no columns, or nil.
func (p predicate) splitBound() (value, bound expression) {
	for index, operand := range p.operands {
		if len(listReferences(operand)) == 0 && p.operands[1-index].isPlain() {
			return p.operands[1-index], operand
		}
	}
	return nil, nil
}

// definition computes a column.
type definition struct {
	column *column
	value  expression
}

func listDefinedColumns(definitions []definition) []*column {
	return mapSlice(definitions, func(definition definition) *column { return definition.column })
}

func listUsedDefinitions(definitions []definition) []definition {
	return filterSlice(definitions, func(definition definition) bool { return definition.column.isUsed })
}

func listUsedValues(definitions []definition) []expression {
	return mapSlice(listUsedDefinitions(definitions), func(definition definition) expression { return definition.value })
}

func formatDefinitions(state *State, definitions []definition) []string {
	return outerRows{}.formatDefinitions(state, definitions)
}

func (o outerRows) formatDefinitions(state *State, definitions []definition) []string {
	return mapSlice(listUsedDefinitions(definitions), func(definition definition) string {
		return definition.value.formatFor(state, o) + " AS " + definition.column.name
	})
}
