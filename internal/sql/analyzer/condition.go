package analyzer

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// applyCondition analyzes a WHERE or ON condition. It adds conjuncts to the
// accesses behind restricted, the columns whose rows the condition can reject.
func (a *analyzer) applyCondition(condition *pg.Node, restricted []*column, env environment) {
	if condition == nil {
		return
	}
	if expression := condition.GetBoolExpr(); expression.GetBoolop() == pg.BoolExprType_AND_EXPR {
		for _, argument := range expression.Args {
			a.applyCondition(argument, restricted, env)
		}
		return
	}
	a.recordEqualities(condition.GetAExpr(), restricted, env)
	t := translator{analyzer: a, env: env, restricted: restricted}
	if link := getMembershipTest(condition); link != nil {
		condition = &pg.Node{Node: &pg.Node_SubLink{SubLink: link}}
		a.readExpression(link.Testexpr, env)
		t.subquery, t.subqueryEnv = a.analyzeSubLink(link, env)
	}
	var targets []*access
	for _, current := range restricted {
		if current.isPushable && !slices.Contains(targets, current.access) {
			targets = append(targets, current.access)
		}
	}
	isAccountedFor := t.subquery != nil
	for _, t.target = range targets {
		conjunct := t.translate(condition, false)
		columns := conjunct.listColumns()
		if len(columns) > 0 {
			t.target.conjuncts = append(t.target.conjuncts, conjunct)
		}
		if len(columns) == 0 || !conjunct.isFullyExact() {
			t.recordInexactCondition(condition)
			continue
		}
		isAccountedFor = true
		if conjunct.hasQueries() {
			conjunct.residual = t.buildRowCondition(condition)
		}
	}
	if !isAccountedFor {
		a.readExpression(condition, env)
	}
}

// getMembershipTest returns condition if it is a subquery. For "x = (SELECT ...)"
// and "x = ANY (ARRAY(SELECT ...))", it returns "x IN (SELECT ...)".
func getMembershipTest(condition *pg.Node) *pg.SubLink {
	comparison := condition.GetAExpr()
	if comparison == nil || comparison.Lexpr == nil || !slices.Equal(syntax.GetNames(comparison.Name), []string{"="}) {
		return condition.GetSubLink()
	}
	tested, link := comparison.Lexpr, comparison.Rexpr.GetSubLink()
	if link == nil && comparison.Kind == pg.A_Expr_Kind_AEXPR_OP {
		tested, link = comparison.Rexpr, comparison.Lexpr.GetSubLink()
	}
	if comparison.Kind == pg.A_Expr_Kind_AEXPR_OP && link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK ||
		comparison.Kind == pg.A_Expr_Kind_AEXPR_OP_ANY && link.GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK {
		return &pg.SubLink{SubLinkType: pg.SubLinkType_ANY_SUBLINK, Testexpr: tested, Subselect: link.Subselect}
	}
	return nil
}

// translator converts a condition to a term that is true for at least those
// rows of target for which the condition can be true.
type translator struct {
	*analyzer
	env        environment
	restricted []*column
	target     *access
	// subquery is set if the whole condition is a subquery, which has been analyzed.
	subquery    *relation
	subqueryEnv environment
}

// translate handles node, or "NOT node" if isNegated. Both reject a row for
// which node is NULL, so negations can be moved down to the comparisons.
func (t translator) translate(node *pg.Node, isNegated bool) *term {
	switch expression := syntax.Unwrap(node).(type) {
	case *pg.BoolExpr:
		if expression.Boolop == pg.BoolExprType_NOT_EXPR {
			return t.translate(expression.Args[0], !isNegated)
		}
		result := combineTerms(getConnective(expression.Boolop == pg.BoolExprType_AND_EXPR, isNegated))
		for _, argument := range expression.Args {
			result.operands = append(result.operands, t.translate(argument, isNegated))
		}
		return result
	case *pg.A_Expr:
		return t.translateOperator(expression, isNegated)
	case *pg.NullTest:
		return newNullTerm(t.getAttribute(expression.Arg), (expression.Nulltesttype == pg.NullTestType_IS_NULL) != isNegated)
	case *pg.BooleanTest:
		return t.translateBooleanTest(expression, isNegated)
	case *pg.ColumnRef:
		return newBooleanTerm(t.getAttribute(node), !isNegated)
	case *pg.SubLink:
		if t.subquery != nil && !isNegated {
			return t.translateSubquery(expression)
		}
	}
	return &term{}
}

func getConnective(isAnd, isNegated bool) filter.Operator {
	if isAnd != isNegated {
		return filter.OperatorAnd
	}
	return filter.OperatorOr
}

// getAttribute returns the attribute of target that node references, or nil.
func (t translator) getAttribute(node *pg.Node) *attribute {
	reference := node.GetColumnRef()
	if cast := node.GetTypeCast(); cast != nil { // Views and plans show the cast of a varchar or a domain.
		inner := t.getAttribute(cast.Arg)
		if inner == nil || !isPlainCast(cast.TypeName, inner) {
			return nil
		}
		// A plan shows COLLATE as such a cast too.
		if inner.isInteger() || inner.class == filter.ClassText && !t.schema.getImplicitCode().HasNondeterministicCollation {
			return inner
		}
	}
	if reference == nil {
		return nil
	}
	if found := t.resolveAttribute(reference); found != nil && found.class != "" {
		return found
	}
	return nil
}

// resolveAttribute is getAttribute for a column of any type.
func (t translator) resolveAttribute(reference *pg.ColumnRef) *attribute {
	resolved := t.env.scope.resolve(reference)
	if resolved.access != t.target || !resolved.isPushable || !slices.Contains(t.restricted, resolved) {
		return nil
	}
	return resolved.attribute
}

func newNullTerm(target *attribute, isNull bool) *term {
	switch {
	case target == nil:
		return &term{}
	case isNull:
		return &term{operator: filter.OperatorIsNull, attribute: target, isExact: true}
	}
	return &term{operator: filter.OperatorIsNotNull, attribute: target, isExact: true}
}

func newBooleanTerm(target *attribute, value bool) *term {
	switch {
	case target == nil || target.class != filter.ClassBoolean:
		return &term{}
	case value:
		return &term{operator: filter.OperatorIn, attribute: target, values: []string{"t"}, isExact: true}
	}
	return &term{operator: filter.OperatorIn, attribute: target, values: []string{"f"}, isExact: true}
}

func (t translator) translateBooleanTest(test *pg.BooleanTest, isNegated bool) *term {
	target, kind := t.getAttribute(test.Arg), test.Booltesttype
	if kind == pg.BoolTestType_IS_UNKNOWN || kind == pg.BoolTestType_IS_NOT_UNKNOWN {
		return &term{}
	}
	value := kind == pg.BoolTestType_IS_TRUE || kind == pg.BoolTestType_IS_NOT_TRUE
	if (kind == pg.BoolTestType_IS_TRUE || kind == pg.BoolTestType_IS_FALSE) != isNegated {
		return newBooleanTerm(target, value)
	}
	return combineTerms(filter.OperatorOr, newBooleanTerm(target, !value), newNullTerm(target, true))
}

var (
	negatedOperators  = map[string]string{"=": "<>", "<>": "=", "<": ">=", "<=": ">", ">": "<=", ">=": "<"}
	commutedOperators = map[string]string{"=": "=", "<>": "<>", "<": ">", "<=": ">=", ">": "<", ">=": "<="}
)

func (t translator) translateOperator(expression *pg.A_Expr, isNegated bool) *term {
	schema, operator := syntax.SplitName(expression.Name)
	left, right := expression.Lexpr, expression.Rexpr
	if schema != "" && schema != "pg_catalog" || left == nil {
		return &term{}
	}
	if isNegated {
		operator = negatedOperators[operator]
	}
	switch expression.Kind {
	case pg.A_Expr_Kind_AEXPR_OP:
		// With transform_null_equals, "= NULL" means IS NULL.
		if !left.GetAConst().GetIsnull() && !right.GetAConst().GetIsnull() {
			return t.translateComparison(left, operator, right)
		}
	case pg.A_Expr_Kind_AEXPR_IN:
		return t.translateList(left, operator, right.GetList().GetItems())
	case pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_OP_ALL:
		isAny := (expression.Kind == pg.A_Expr_Kind_AEXPR_OP_ANY) != isNegated
		if isAny && operator == "=" || !isAny && operator == "<>" {
			return t.translateArray(left, operator, right)
		}
	case pg.A_Expr_Kind_AEXPR_BETWEEN, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN:
		bounds := right.GetList().GetItems()
		if (expression.Kind == pg.A_Expr_Kind_AEXPR_BETWEEN) != isNegated {
			return combineTerms(filter.OperatorAnd, t.translateComparison(left, ">=", bounds[0]), t.translateComparison(left, "<=", bounds[1]))
		}
		return combineTerms(filter.OperatorOr, t.translateComparison(left, "<", bounds[0]), t.translateComparison(left, ">", bounds[1]))
	case pg.A_Expr_Kind_AEXPR_LIKE:
		if operator == "~~" {
			return t.translateLike(left, right)
		}
	default:
	}
	return &term{}
}

func (t translator) translateComparison(left *pg.Node, operator string, right *pg.Node) *term {
	leftFields, rightFields := left.GetRowExpr().GetArgs(), right.GetRowExpr().GetArgs()
	if len(leftFields) > 0 {
		if operator != "=" || len(leftFields) != len(rightFields) || slices.ContainsFunc(slices.Concat(leftFields, rightFields), isStar) {
			return &term{}
		}
		result := combineTerms(filter.OperatorAnd)
		for index := range leftFields {
			result.operands = append(result.operands, t.translateComparison(leftFields[index], operator, rightFields[index]))
		}
		return result
	}
	target := t.getAttribute(left)
	if target == nil {
		target, operator, right = t.getAttribute(right), commutedOperators[operator], left
	}
	switch {
	case target == nil || negatedOperators[operator] == "":
		return &term{}
	case operator == "=":
		return t.translateEquality(target, right)
	case operator == "<>":
		return t.newComparison(target, filter.OperatorNotIn, right)
	case target.class.IsOrdered():
		return t.newComparison(target, filter.Operator(operator), right)
	}
	return &term{}
}

func (t translator) translateEquality(target *attribute, value *pg.Node) *term {
	reference := value.GetColumnRef()
	if cast := value.GetTypeCast(); cast.GetArg().GetColumnRef() != nil && isPlainCast(cast.TypeName, target) {
		source := t.env.scope.resolve(cast.Arg.GetColumnRef())
		return newAssignedTerm(target, &column{literals: source.literals})
	}
	if reference != nil {
		return t.newFollowingTerm(target, t.env.scope.resolve(reference))
	}
	return t.newComparison(target, filter.OperatorIn, value)
}

// newComparison compares target with an expression that references no column.
func (t translator) newComparison(target *attribute, operator filter.Operator, value *pg.Node) *term {
	result := &term{operator: operator, attribute: target, isExact: true}
	if values, ok := convertLiteral(value, target); ok {
		if result.values = values; len(values) == 0 { // A comparison with NULL is never true.
			result.operator = filter.OperatorIn
		}
		return result
	}
	if query, ok := t.buildValueQuery(value, target, false); ok {
		result.query = query
		result.isClockOffset = isClockOffset(value)
		return result
	}
	return &term{}
}

// translateList handles IN, for which operator is "=", and NOT IN.
func (t translator) translateList(left *pg.Node, operator string, items []*pg.Node) *term {
	result := combineTerms(getConnective(operator == "<>", false))
	// A list can have 100,000 literals. They become one comparison.
	target := t.getAttribute(left)
	literals := &term{operator: filter.OperatorIn, attribute: target, isExact: true}
	if operator != "=" {
		literals.operator = filter.OperatorNotIn
	}
	for _, item := range items {
		if target != nil {
			values, ok := convertLiteral(item, target)
			if ok && len(values) > 0 {
				literals.values = append(literals.values, values...)
				continue
			}
		}
		comparison := t.translateComparison(left, operator, item)
		if comparison.operator == filter.OperatorAll && left.GetRowExpr() == nil {
			return comparison // The item's type can change how the others are compared.
		}
		result.operands = append(result.operands, comparison)
	}
	if len(literals.values) > 0 {
		result.operands = append(result.operands, literals)
	}
	return result
}

// translateArray handles "left = ANY (array)", for which operator is "=", and "left <> ALL (array)".
func (t translator) translateArray(left *pg.Node, operator string, array *pg.Node) *term {
	target := t.getAttribute(left)
	if target == nil {
		return &term{}
	}
	// ARRAY['a'] is text[], so it is not compared like a list of untyped literals.
	elements := listArrayElements(array)
	if len(elements) > 0 && target.class != filter.ClassPaddedText {
		return t.translateList(left, operator, elements)
	}
	query, ok := t.buildValueQuery(array, target, true)
	if ok && operator == "=" {
		return &term{operator: filter.OperatorIn, attribute: target, query: query, isExact: true}
	}
	return &term{}
}

func (t translator) translateLike(left, right *pg.Node) *term {
	target := t.getAttribute(left)
	pattern, isConstant := syntax.GetStringConstant(right)
	end := strings.IndexAny(pattern+"%", `%_\`)
	if target == nil || target.class != filter.ClassText || !isConstant || end == 0 {
		return &term{}
	}
	return &term{operator: filter.OperatorPrefix, attribute: target, values: []string{pattern[:end]}, isExact: pattern[end:] == "%"}
}

// translateSubquery handles "IN (SELECT ...)" and EXISTS.
func (t translator) translateSubquery(link *pg.SubLink) *term {
	result := combineTerms(filter.OperatorAnd, &term{})
	query := link.Subselect.GetSelectStmt()
	switch link.SubLinkType {
	case pg.SubLinkType_ANY_SUBLINK:
		tested := link.Testexpr.GetRowExpr().GetArgs()
		if tested == nil {
			tested = []*pg.Node{link.Testexpr}
		}
		operator := strings.Join(syntax.GetNames(link.OperName), ".")
		if operator != "" && operator != "=" || t.subquery.hasUnknownWidth || len(tested) != len(t.subquery.columns) || slices.ContainsFunc(tested, isStar) {
			break
		}
		for index, node := range tested {
			if target := t.getAttribute(node); target != nil {
				result.operands = append(result.operands, t.newFollowingTerm(target, t.subquery.columns[index]))
			} else if reference := node.GetColumnRef(); reference != nil && t.env.scope.resolve(reference).getTupleAccess() == t.target {
				t.target.tupleSource = t.subquery.columns[index].getTupleAccess()
			}
		}
	case pg.SubLinkType_EXISTS_SUBLINK:
		// With an aggregate, the subquery has a row although none passes WHERE.
		hasCall := false
		syntax.Walk(query.TargetList, func(node any) bool {
			switch node.(type) {
			case *pg.ResTarget, *pg.ColumnRef, *pg.A_Const:
			default:
				hasCall = true
			}
			_, isTarget := node.(*pg.ResTarget)
			return isTarget
		})
		if !hasCall && query.HavingClause == nil && len(query.GroupClause)+len(query.SortClause)+len(query.WindowClause)+len(query.DistinctClause) == 0 {
			t.env, t.subquery = t.subqueryEnv, nil
			result.operands = append(result.operands, t.translate(query.WhereClause, false))
		}
	default:
	}
	return result
}
