// Package filter represents a set of rows as a condition on their columns. The
// same condition can be sent to PostgreSQL as SQL and evaluated in Go against a
// row of the change feed, with the same result.
//
// A [Filter] has no negation. Replacing any part of it by [All] therefore
// yields a superset, which is how callers drop what they cannot express.
package filter

import (
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// Operator is the kind of a [Filter].
type Operator string

// The operators. All that take values are false for NULL.
const (
	OperatorAll          Operator = ""
	OperatorNone         Operator = "none"
	OperatorAnd          Operator = "and"
	OperatorOr           Operator = "or"
	OperatorIn           Operator = "in"
	OperatorNotIn        Operator = "not in"
	OperatorLess         Operator = "<"
	OperatorLessEqual    Operator = "<="
	OperatorGreater      Operator = ">"
	OperatorGreaterEqual Operator = ">="
	OperatorPrefix       Operator = "^@"
	OperatorIsNull       Operator = "is null"
	OperatorIsNotNull    Operator = "is not null"
)

// Filter is an immutable condition. The zero value matches every row.
type Filter struct {
	Operator Operator `json:"operator,omitempty"`
	Operands []Filter `json:"operands,omitempty"`
	Column   string   `json:"column,omitempty"`
	Class    Class    `json:"class,omitempty"`
	// Values holds canonical values, in byte order and without duplicates.
	Values []string `json:"values,omitempty"`
}

// All matches every row.
func All() Filter { return Filter{} }

// None matches no row.
func None() Filter { return Filter{Operator: OperatorNone} }

// New compares a column with canonical values: any number of them for
// OperatorIn and OperatorNotIn, none for the null tests, and otherwise one.
func New(column string, class Class, operator Operator, values ...string) Filter {
	switch {
	case len(values) == 0 && operator == OperatorIn:
		return None()
	case len(values) == 0 && operator == OperatorNotIn:
		return All()
	}
	return Filter{Operator: operator, Column: column, Class: class, Values: slices.Compact(slices.Sorted(slices.Values(values)))}
}

// IsAll reports whether f is [All].
func (f Filter) IsAll() bool { return f.Operator == OperatorAll }

// IsNone reports whether f is [None].
func (f Filter) IsNone() bool { return f.Operator == OperatorNone }

// And returns the intersection of filters.
func And(filters ...Filter) Filter { return combine(OperatorAnd, All(), None(), filters) }

// Or returns the union of filters. Value sets of one column are merged.
func Or(filters ...Filter) Filter {
	union := combine(OperatorOr, None(), All(), filters)
	if union.Operator != OperatorOr {
		return union
	}
	var operands []Filter
	values := map[string][]string{}
	for _, operand := range union.Operands {
		if operand.Operator != OperatorIn || values[operand.Column] == nil {
			operands = append(operands, operand)
		}
		if operand.Operator == OperatorIn {
			values[operand.Column] = append(values[operand.Column], operand.Values...)
		}
	}
	for index, operand := range operands {
		if operand.Operator == OperatorIn {
			operands[index] = New(operand.Column, operand.Class, OperatorIn, values[operand.Column]...)
		}
	}
	return combine(OperatorOr, None(), All(), operands)
}

func combine(operator Operator, neutral, absorbing Filter, filters []Filter) Filter {
	var operands []Filter
	for _, operand := range filters {
		switch operand.Operator {
		case absorbing.Operator:
			return absorbing
		case neutral.Operator:
		case operator:
			operands = append(operands, operand.Operands...)
		default:
			operands = append(operands, operand)
		}
	}
	switch len(operands) {
	case 0:
		return neutral
	case 1:
		return operands[0]
	}
	return Filter{Operator: operator, Operands: operands}
}

func (f Filter) visitComparisons(visit func(Filter)) {
	if f.Column != "" {
		visit(f)
	}
	for _, operand := range f.Operands {
		operand.visitComparisons(visit)
	}
}

// ListColumns returns the sorted names of the columns that f tests.
func (f Filter) ListColumns() []string {
	var columns []string
	f.visitComparisons(func(comparison Filter) {
		if !slices.Contains(columns, comparison.Column) {
			columns = append(columns, comparison.Column)
		}
	})
	slices.Sort(columns)
	return columns
}

// CountComparisons returns the number of column tests in f.
func (f Filter) CountComparisons() (count int) {
	f.visitComparisons(func(Filter) { count++ })
	return count
}

// EstimateBytes returns the approximate size of f in memory and in JSON.
func (f Filter) EstimateBytes() (size int) {
	const comparisonBytes, valueBytes = 96, 16
	f.visitComparisons(func(comparison Filter) {
		size += comparisonBytes
		for _, value := range comparison.Values {
			size += valueBytes + len(value)
		}
	})
	return size
}

// GetValueSet returns a superset of f that is one OperatorIn test of column, or
// None, or All if f allows the column infinitely many values.
func (f Filter) GetValueSet(column string) Filter {
	switch {
	case f.IsNone() || f.Operator == OperatorIn && f.Column == column:
		return f
	case f.Operator == OperatorOr:
		sets := make([]Filter, len(f.Operands))
		for index, operand := range f.Operands {
			sets[index] = operand.GetValueSet(column)
		}
		return Or(sets...)
	case f.Operator == OperatorAnd:
		smallest := All()
		for _, operand := range f.Operands {
			if set := operand.GetValueSet(column); !set.IsAll() && (smallest.IsAll() || len(set.Values) < len(smallest.Values)) {
				smallest = set
			}
		}
		return smallest
	}
	return All()
}

// FormatSQL returns f as a SQL condition with quoted column names.
func (f Filter) FormatSQL() string {
	var parts []string
	for _, operand := range f.Operands {
		parts = append(parts, operand.FormatSQL())
	}
	for _, value := range f.Values {
		if f.Class != ClassNumber { // A quoted fraction is not valid input for an integer column.
			value = syntax.QuoteLiteral(f.Class.FormatInput(value))
		}
		parts = append(parts, value)
	}
	switch f.Operator {
	case OperatorAll:
		return "true"
	case OperatorNone:
		return "false"
	case OperatorAnd, OperatorOr:
		return "(" + strings.Join(parts, " "+string(f.Operator)+" ") + ")"
	case OperatorIsNull, OperatorIsNotNull:
		return syntax.QuoteIdentifier(f.Column) + " " + string(f.Operator)
	default:
		return syntax.QuoteIdentifier(f.Column) + " " + string(f.Operator) + " (" + strings.Join(parts, ", ") + ")"
	}
}
