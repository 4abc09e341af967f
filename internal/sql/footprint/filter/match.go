package filter

import (
	"bytes"
	"slices"
	"sort"

	"github.com/pgland/pgland/internal/cluster/changefeed"
)

// Truth is the result of testing a row of which some values are unknown.
type Truth int8

// The truth values, ordered so that AND is min and OR is max.
const (
	False Truth = iota
	Maybe
	True
)

// Matcher is a [Filter] bound to the column order of one relation.
type Matcher struct {
	filter Filter
	// columnIndex is -1 if the relation lacks the column.
	columnIndex int
	operands    []Matcher
}

// Bind prepares f for the tuples of relation.
func (f Filter) Bind(relation *changefeed.Relation) Matcher {
	matcher := Matcher{filter: f, columnIndex: FindColumn(relation, f.Column)}
	for _, operand := range f.Operands {
		matcher.operands = append(matcher.operands, operand.Bind(relation))
	}
	return matcher
}

// FindColumn returns the index of the named column in relation's tuples, or -1.
func FindColumn(relation *changefeed.Relation, name string) int {
	return slices.IndexFunc(relation.Columns, func(column changefeed.Column) bool { return column.Name == name })
}

// Match tests a tuple. It does not allocate.
func (m *Matcher) Match(tuple changefeed.Tuple) Truth {
	switch m.filter.Operator {
	case OperatorAll:
		return True
	case OperatorNone:
		return False
	case OperatorAnd:
		result := True
		for index := 0; index < len(m.operands) && result != False; index++ {
			result = min(result, m.operands[index].Match(tuple))
		}
		return result
	case OperatorOr:
		result := False
		for index := 0; index < len(m.operands) && result != True; index++ {
			result = max(result, m.operands[index].Match(tuple))
		}
		return result
	default:
		if m.columnIndex < 0 {
			return Maybe
		}
		return m.filter.matchColumn(tuple[m.columnIndex])
	}
}

func (f *Filter) matchColumn(value changefeed.Value) Truth {
	switch {
	case value.Kind == changefeed.ValueAbsent:
		return Maybe
	case value.Kind == changefeed.ValueNull:
		return convertTruth(f.Operator == OperatorIsNull)
	case len(f.Values) == 0:
		return convertTruth(f.Operator == OperatorIsNotNull)
	case value.Kind == changefeed.ValueUnchanged:
		return Maybe
	}
	canonical, ok := f.Class.Canonicalize(value.Text)
	if !ok {
		return Maybe
	}
	return convertTruth(f.matchValue(canonical))
}

// matchValue tests a canonical value against a comparison.
func (f *Filter) matchValue(value []byte) bool {
	switch f.Operator {
	case OperatorIn, OperatorNotIn:
		index := sort.Search(len(f.Values), func(index int) bool { return f.Values[index] >= string(value) })
		return (index < len(f.Values) && f.Values[index] == string(value)) == (f.Operator == OperatorIn)
	case OperatorPrefix:
		return bytes.HasPrefix(value, []byte(f.Values[0]))
	case OperatorLess, OperatorLessEqual, OperatorGreater, OperatorGreaterEqual:
		order := f.Class.Compare(value, []byte(f.Values[0]))
		return order*f.getDirection() > 0 || order == 0 && (f.Operator == OperatorLessEqual || f.Operator == OperatorGreaterEqual)
	default:
		return f.Operator == OperatorIsNotNull
	}
}

func convertTruth(condition bool) Truth {
	if condition {
		return True
	}
	return False
}
