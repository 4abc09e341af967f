package relational

import (
	"slices"
	"strings"
)

// operator is a node of a relational tree. A common table expression has one
// operator for all its references, so the tree can share subtrees.
type operator interface {
	getNode() *node
	// listColumns returns the output columns, including unused ones.
	listColumns() []*column
	// listExpressions returns what the operator evaluates.
	listExpressions() []expression
	// chooseKey returns output columns by which restrict is efficient. Any columns
	// would be correct, because their values partition the output.
	chooseKey() key
	// restrict returns SQL for exactly the output rows that match all restrictions.
	restrict(state *State, restrictions []restriction) selection
	// listAffectedRows returns a superset of the output rows that differ between the
	// two states. It is called only for an operator that is not correlated.
	listAffectedRows(t *transition) change
}

// key is a list of columns that partition an operator's output.
type key struct {
	columns []*column
	// isUnique is true if no two rows have equal, non-NULL keys.
	isUnique bool
}

// node holds what all operators have.
type node struct {
	children []operator
	// outerColumns lists the columns of enclosing queries that the subtree refers to.
	outerColumns []*column
	// size is the number of operators in the subtree, counting shared ones repeatedly.
	size int
	// hasGroups is true if the subtree has an operator through which PostgreSQL
	// does not push a join condition.
	hasGroups bool
}

func (n *node) getNode() *node { return n }

// newNode describes an operator over children that evaluates expressions.
func newNode(children []operator, expressions ...expression) node {
	for _, name := range listParts[impureCall](expressions...) {
		reject("the function %s outside the statement's output values", name)
	}
	created := node{children: children, size: 1}
	references := listReferences(expressions...)
	var innerColumns []*column
	for _, child := range children {
		references = unite(references, child.getNode().outerColumns)
		innerColumns = append(innerColumns, child.listColumns()...)
		created.addOperand(child)
		created.hasGroups = created.hasGroups || child.getNode().hasGroups
	}
	for _, subquery := range listParts[*subquery](expressions...) {
		created.addOperand(subquery.plan)
		created.hasGroups = created.hasGroups || subquery.keyword == existsKeyword && subquery.plan.getNode().hasGroups
	}
	created.outerColumns = filterSlice(references, func(column *column) bool { return !slices.Contains(innerColumns, column) })
	return created
}

func (n *node) addOperand(operand operator) {
	n.size += operand.getNode().size
	if n.size > maxOperatorCount {
		reject("a query of more than %d operators", maxOperatorCount)
	}
}

func isCorrelated(source operator) bool { return len(source.getNode().outerColumns) > 0 }

// listOperands returns the children of parent and the plans of its subqueries.
func listOperands(parent operator) []operator {
	return slices.Concat(parent.getNode().children, listPlans(parent.listExpressions()...))
}

func listPlans(expressions ...expression) []operator {
	return mapSlice(listParts[*subquery](expressions...), func(subquery *subquery) operator { return subquery.plan })
}

// listOperators returns root's subtree, operands first. Shared operators repeat.
func listOperators(root operator) []operator {
	return append(slices.Concat(mapSlice(listOperands(root), listOperators)...), root)
}

func listOperatorsOfType[T operator](root operator) []T {
	return listParts[T](mapSlice(listOperators(root), func(source operator) any { return source }))
}

func listAllExpressions(root operator) []expression {
	return slices.Concat(mapSlice(listOperators(root), operator.listExpressions)...)
}

// selection is the FROM and WHERE clauses of a query. They stay apart for as long
// as possible, because PostgreSQL makes a join of EXISTS only if the correlation
// is in the subquery's outermost WHERE clause.
type selection struct {
	from       string
	conditions []string
	// readsTables is false if the rows are the same in every database state.
	readsTables bool
}

func (s selection) addConditions(conditions ...string) selection {
	s.conditions = slices.Concat(s.conditions, conditions)
	return s
}

// addPredicates adds predicates over the columns of s. source, unless it is nil, is the
// operator of whose rows s selects few.
func (s selection) addPredicates(state *State, source operator, predicates []predicate) selection {
	rows := outerRows{selection: s, source: source}
	for _, predicate := range predicates {
		s = s.addConditions(predicate.value.formatFor(state, rows))
		s.readsTables = s.readsTables || !predicate.value.isPlain()
	}
	return s
}

func formatConjunction(conditions []string) string {
	if len(conditions) == 0 {
		return "true"
	}
	return "(" + strings.Join(conditions, ") AND (") + ")"
}

func (s selection) formatQuery(values []string) string {
	query := "SELECT " + joinList(values) + " FROM " + s.from
	if len(s.conditions) > 0 {
		query += " WHERE " + formatConjunction(s.conditions)
	}
	return query
}

// nest returns a selection from a subquery on s. suffix follows its WHERE clause.
func (s selection) nest(values []string, suffix string) selection {
	return selection{from: "(" + s.formatQuery(values) + suffix + ")", readsTables: s.readsTables}
}

// uniteSelections returns the UNION ALL of one or more selections.
func uniteSelections(columns []*column, selections ...selection) selection {
	if len(selections) == 1 {
		return selections[0]
	}
	queries := mapSlice(selections, func(rows selection) string { return rows.formatQuery(listNames(listUsed(columns))) })
	return selection{
		from:        "(" + strings.Join(queries, " UNION ALL ") + ")",
		readsTables: slices.ContainsFunc(selections, func(rows selection) bool { return rows.readsTables }),
	}
}
