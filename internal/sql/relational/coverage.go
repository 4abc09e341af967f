package relational

import (
	"fmt"
	"strings"
)

// describeOperator returns the name of the type of part, an operator or a keeper, and its variant.
func describeOperator(part any) string {
	name := strings.TrimPrefix(fmt.Sprintf("%T", part), "*relational.")
	switch part := part.(type) {
	case *join:
		if part.isLateral() {
			return name + " LATERAL"
		}
		return name + " " + string(part.kind)
	case *stored:
		return name + " " + describeOperator(part.child)
	case *setOperation:
		return name + " " + part.keyword
	case *filter:
		for _, inner := range listParts[*subquery](part.predicate.value) {
			return strings.TrimSpace(name + " subquery " + inner.keyword)
		}
	}
	return name
}

// describeAffectedOperators names the operators that the first batch of changes has reached.
func (t *transition) describeAffectedOperators() (names []string) {
	for source, affected := range t.changes {
		if affected.isTotal || len(affected.selections) > 0 {
			names = append(names, describeOperator(source))
		}
	}
	for part := range t.states[1].kept {
		if t.hasKeptRowsChanged(part) {
			names = append(names, describeOperator(part))
		}
	}
	for _, index := range t.states[1].indexes {
		if index != nil {
			names = append(names, describeOperator(index))
		}
	}
	return unite(names)
}
