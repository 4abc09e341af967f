package relational

import (
	pg "github.com/pganalyze/pg_query_go/v6"
)

// newSubquery returns the value of a subquery. An uncorrelated one is stored.
func newSubquery(keyword string, plan operator, outputs ...*column) expression {
	if keyword == existsKeyword && !isCorrelated(plan) {
		plan = newLimit(plan, nil, expression{existenceLimit}, 1)
	}
	return expression{&subquery{keyword: keyword, plan: store(plan), outputs: outputs}}
}

func (s *scope) lowerSubLink(link *pg.SubLink) expression {
	query := link.Subselect.GetSelectStmt()
	switch link.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		return newSubquery(existsKeyword, s.lowerQuery(query).applyLimit())
	case pg.SubLinkType_EXPR_SUBLINK:
		result := s.lowerRelation(query)
		return newSubquery(scalarKeyword, result.plan, result.columns...)
	case pg.SubLinkType_ARRAY_SUBLINK:
		result := s.lowerRelation(query)
		keepsOwnOrder(result.plan) // For its rejections.
		return newSubquery(arrayKeyword, result.plan, result.columns...)
	case pg.SubLinkType_ANY_SUBLINK:
		return s.lowerQuantifier(link).formatAny()
	case pg.SubLinkType_ALL_SUBLINK:
		test := s.lowerQuantifier(link)
		test.predicates = []predicate{{value: concatenate("NOT ", test.predicates[0].value)}}
		return concatenate("NOT ", test.formatAny())
	default:
		reject("the subquery type %s", link.SubLinkType)
		return nil
	}
}

// quantifier is x op ANY (subquery): whether some row of source satisfies predicates,
// in three-valued logic.
type quantifier struct {
	source     operator
	predicates []predicate
}

func (s *scope) lowerQuantifier(link *pg.SubLink) quantifier {
	operands := []*pg.Node{link.Testexpr}
	if link.Testexpr.GetRowExpr() != nil {
		operands = link.Testexpr.GetRowExpr().Args
	}
	operator := builtInEquality
	if len(link.OperName) > 0 {
		operator = formatOperator(link.OperName)
	}
	if len(operands) > 1 {
		// PostgreSQL prints only the first column's operator, and resolves each by its name.
		if len(link.OperName) > 0 {
			reject("a row comparison with a subquery other than IN")
		}
		operator = usingOperator
	}
	query := s.lowerQuery(link.Subselect.GetSelectStmt())
	if len(query.values) != len(operands) {
		reject("a comparison of a row with a subquery's composite column")
	}
	test := quantifier{source: query.applyLimit()}
	for index, operand := range operands {
		test.predicates = append(test.predicates, newComparison(s.lowerExpression(operand), operator, query.values[index]))
	}
	return test
}

func (q quantifier) formatExists(conditions ...expression) expression {
	return newSubquery(existsKeyword, addFilters(q.source, mapSlice(conditions, func(value expression) predicate { return predicate{value: value} })))
}

func (q quantifier) formatHasMatch() expression {
	return newSubquery(existsKeyword, addFilters(q.source, q.predicates))
}

// listUnknownCases returns the conditions under which the result is NULL if no row matches.
func (q quantifier) listUnknownCases() []expression {
	test := expression{"true"}
	isLeftNull := expression{"false"}
	isRightNull := expression{"false"}
	for _, condition := range q.predicates {
		test = concatenate(test, " AND ", condition.value)
		if condition.isEquality {
			isLeftNull = concatenate(isLeftNull, " OR ", condition.operands[0], " IS NOT DISTINCT FROM NULL")
			isRightNull = concatenate(isRightNull, " OR ", condition.operands[1], " IS NOT DISTINCT FROM NULL")
		}
	}
	switch {
	case !q.predicates[0].isEquality:
		return []expression{q.formatExists(concatenate(test, " IS NULL"))}
	case len(q.predicates) == 1:
		return []expression{q.formatExists(isRightNull), concatenate(isLeftNull, " AND ", q.formatExists())}
	default:
		hasNull := concatenate(isLeftNull, " OR ", q.formatExists(isRightNull))
		return []expression{concatenate(hasNull, " AND ", q.formatExists(concatenate(test, " IS NULL")))}
	}
}

func (q quantifier) formatAny() expression {
	value := q.formatHasMatch()
	for _, isUnknown := range q.listUnknownCases() {
		value = concatenate(value, " OR NULL AND ", isUnknown)
	}
	return value
}
