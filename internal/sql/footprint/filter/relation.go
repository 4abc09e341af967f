package filter

import "slices"

// Implies reports whether every row of f provably matches other.
func (f Filter) Implies(other Filter) bool {
	switch {
	case f.IsNone() || other.IsAll():
		return true
	case other.Operator == OperatorAnd:
		return !slices.ContainsFunc(other.Operands, func(operand Filter) bool { return !f.Implies(operand) })
	case f.Operator == OperatorOr:
		return !slices.ContainsFunc(f.Operands, func(operand Filter) bool { return !operand.Implies(other) })
	case f.Operator == OperatorAnd:
		return slices.ContainsFunc(f.Operands, func(operand Filter) bool { return operand.Implies(other) }) ||
			slices.ContainsFunc(other.Operands, f.Implies)
	case other.Operator == OperatorOr:
		return slices.ContainsFunc(other.Operands, f.Implies)
	case f.Column != other.Column || f.Column == "":
		return false
	case f.Operator == OperatorIn:
		return !slices.ContainsFunc(f.Values, func(value string) bool { return !other.matchValue([]byte(value)) })
	case f.Operator == OperatorNotIn && other.Operator == OperatorNotIn:
		return !slices.ContainsFunc(other.Values, func(value string) bool { return f.matchValue([]byte(value)) })
	case f.getDirection() != 0 && f.getDirection() == other.getDirection():
		return other.matchValue([]byte(f.Values[0])) || f.Operator == other.Operator && f.Values[0] == other.Values[0]
	}
	return f.Operator == other.Operator && slices.Equal(f.Values, other.Values)
}

// IsDisjoint reports whether provably no row matches both f and other.
func (f Filter) IsDisjoint(other Filter) bool {
	intersects := func(left Filter) func(Filter) bool {
		return func(right Filter) bool { return !left.IsDisjoint(right) }
	}
	switch {
	case f.IsNone() || other.IsNone():
		return true
	case f.Operator == OperatorOr:
		return !slices.ContainsFunc(f.Operands, intersects(other))
	case other.Operator == OperatorOr:
		return !slices.ContainsFunc(other.Operands, intersects(f))
	case f.Operator == OperatorAnd:
		return slices.ContainsFunc(f.Operands, other.IsDisjoint)
	case other.Operator == OperatorAnd:
		return slices.ContainsFunc(other.Operands, f.IsDisjoint)
	case f.Column != other.Column || f.Column == "":
		return false
	case f.Operator == OperatorIn:
		return !slices.ContainsFunc(f.Values, func(value string) bool { return other.matchValue([]byte(value)) })
	case other.Operator == OperatorIn:
		return other.IsDisjoint(f)
	case f.getDirection()*other.getDirection() < 0:
		return !f.matchValue([]byte(other.Values[0])) && f.Values[0] != other.Values[0] ||
			f.Values[0] == other.Values[0] && (!f.matchValue([]byte(f.Values[0])) || !other.matchValue([]byte(f.Values[0])))
	}
	return (f.Operator == OperatorIsNull) != (other.Operator == OperatorIsNull)
}

// getDirection returns -1 for an upper bound, 1 for a lower bound and otherwise 0.
func (f Filter) getDirection() int {
	switch f.Operator {
	case OperatorLess, OperatorLessEqual:
		return -1
	case OperatorGreater, OperatorGreaterEqual:
		return 1
	default:
		return 0
	}
}

// Project returns a superset of f that tests only the columns for which keep is true.
func (f Filter) Project(keep func(column string) bool) Filter {
	operands := make([]Filter, len(f.Operands))
	for index, operand := range f.Operands {
		operands[index] = operand.Project(keep)
	}
	switch {
	case f.Operator == OperatorAnd:
		return And(operands...)
	case f.Operator == OperatorOr:
		return Or(operands...)
	case f.Column != "" && !keep(f.Column):
		return All()
	}
	return f
}

// ListKeys returns, as input text, a superset of the values that columns have
// in the rows of f. It returns false if there are more than limit.
func (f Filter) ListKeys(columns []string, limit int) ([][]string, bool) {
	f = f.Project(func(column string) bool { return slices.Contains(columns, column) })
	var keys [][]string
	if f.Operator == OperatorOr {
		for _, operand := range f.Operands {
			operandKeys, ok := operand.ListKeys(columns, limit-len(keys))
			if !ok {
				return nil, false
			}
			keys = append(keys, operandKeys...)
		}
		return keys, true
	}
	keys = [][]string{nil}
	for _, column := range columns {
		set := f.GetValueSet(column)
		if set.IsAll() || len(keys)*len(set.Values) > limit {
			return nil, false
		}
		var extended [][]string
		for _, key := range keys {
			for _, value := range set.Values {
				extended = append(extended, append(slices.Clip(key), set.Class.FormatInput(value)))
			}
		}
		keys = extended
	}
	return keys, len(columns) > 0
}
