package trace

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

const (
	// maxParsedTextCount limits Recorder.assignmentsBySQL.
	maxParsedTextCount = 100
	// MaxAssignedLiterals limits those of one column in [Query.AssignedLiterals].
	MaxAssignedLiterals = 1000
)

// Assignment describes the values of one column in the SET clauses of a text, besides plain literals.
type Assignment struct {
	// HasConstantExpression is true for operators on literals, and HasComputedValue for a column, a call, a subquery or a guarded value.
	HasConstantExpression, HasComputedValue bool
	// HasBlindValue is true if some row can get a value without a read of the old one.
	HasBlindValue    bool
	ParameterNumbers []int32
	// InputNames has, for each computed value that does not read the old one and has no subquery, the names of its columns, variables and functions.
	InputNames [][]string
}

// assignmentSet has [Query.Assignments] and [Query.AssignedLiterals] of one text.
type assignmentSet struct {
	assignments map[string]Assignment
	literals    map[string][]syntax.Literal
}

func (s assignmentSet) hasComputedValue() bool {
	for _, assignment := range s.assignments {
		if assignment.HasComputedValue {
			return true
		}
	}
	return false
}

// DescribeAssignment returns what a trace records for target.
func DescribeAssignment(target syntax.Assignment) Assignment {
	set := newAssignmentSet()
	set.addAssignment(target)
	return set.assignments[target.Column]
}

func newAssignmentSet() assignmentSet {
	return assignmentSet{map[string]Assignment{}, map[string][]syntax.Literal{}}
}

// findAssignments parses the text of query, because a plan does not name the columns that it assigns.
func (r *Recorder) findAssignments(query *Query) assignmentSet {
	if !r.countsScans || !query.replacesRows() {
		return assignmentSet{}
	}
	assignments, isParsed := r.assignmentsBySQL[query.sql]
	if !isParsed {
		if assignments = parseAssignments(query.sql); len(r.assignmentsBySQL) < maxParsedTextCount {
			r.assignmentsBySQL[query.sql] = assignments
		}
	}
	return assignments
}

func (q *Query) addAssignedLiterals(literals map[string][]syntax.Literal) {
	for name, values := range literals {
		if q.AssignedLiterals == nil {
			q.AssignedLiterals = map[string][]syntax.Literal{}
		}
		for _, literal := range values {
			if known := q.AssignedLiterals[name]; len(known) < MaxAssignedLiterals && !slices.Contains(known, literal) {
				q.AssignedLiterals[name] = append(known, literal)
			}
		}
	}
}

func parseAssignments(sql string) assignmentSet {
	set := newAssignmentSet()
	statements, _ := syntax.Parse(sql) // A text that cannot be parsed proves no literal.
	for _, statement := range statements {
		for _, target := range syntax.ListAssignments(statement.Node) {
			set.addAssignment(target)
		}
	}
	return set
}

func (s assignmentSet) addAssignment(target syntax.Assignment) {
	assignment := s.assignments[target.Column]
	isRelative := readsColumn(target.Value, target) || testsColumn(target.Condition, target)
	assignment.HasBlindValue = assignment.HasBlindValue || !isRelative
	for _, result := range syntax.ListResults(target.Value) {
		literal, isLiteral := syntax.GetLiteral(result)
		switch {
		case isRelative || syntax.Contains(result, isComputedNode):
			assignment.HasComputedValue = true
			if names, hasOtherInput := listInputNames(result); !isRelative && !hasOtherInput {
				assignment.InputNames = append(assignment.InputNames, names)
			}
		case isLiteral:
			s.literals[target.Column] = append(s.literals[target.Column], literal)
		default:
			parameterCount := len(assignment.ParameterNumbers)
			syntax.Walk(result, func(node any) bool {
				if parameter, isParameter := node.(*pg.ParamRef); isParameter {
					assignment.ParameterNumbers = append(assignment.ParameterNumbers, parameter.Number)
				}
				return true
			})
			assignment.HasConstantExpression = assignment.HasConstantExpression || len(assignment.ParameterNumbers) == parameterCount
		}
	}
	s.assignments[target.Column] = assignment
}

// readsColumn reports whether value reads the column of target in a condition, or whichever result it selects.
func readsColumn(value *pg.Node, target syntax.Assignment) bool {
	if arguments := value.GetCoalesceExpr().GetArgs(); len(arguments) > 0 {
		return readsColumn(arguments[0], target)
	}
	expression := value.GetCaseExpr()
	if expression == nil {
		return hasColumn(value, target)
	}
	isTested, isAlwaysRead := hasColumn(expression.Arg, target), readsColumn(expression.Defresult, target)
	for _, branch := range expression.Args {
		isTested = isTested || hasColumn(branch.GetCaseWhen().Expr, target)
		isAlwaysRead = isAlwaysRead && readsColumn(branch.GetCaseWhen().Result, target)
	}
	return isTested || isAlwaysRead
}

// testsColumn reports whether condition, which may be nil or a list of conjuncts, is true only by the value of the column
// of target. The column can be NOT NULL, so a test for NULL counts only where it must be true.
func testsColumn(condition *pg.Node, target syntax.Assignment) bool {
	isTest := func(operand *pg.Node) bool { return testsColumn(operand, target) }
	switch expression := condition.GetBoolExpr(); {
	case condition.GetList() != nil || expression.GetBoolop() == pg.BoolExprType_AND_EXPR:
		return slices.ContainsFunc(slices.Concat(condition.GetList().GetItems(), expression.GetArgs()), isTest)
	case expression.GetBoolop() == pg.BoolExprType_OR_EXPR:
		return !slices.ContainsFunc(expression.Args, func(operand *pg.Node) bool { return !isTest(operand) })
	case condition.GetNullTest().GetNulltesttype() == pg.NullTestType_IS_NULL:
		return hasColumn(condition, target)
	}
	return hasColumn(condition, target) && !syntax.Contains(condition, func(node any) bool {
		test, isNullTest := node.(*pg.NullTest)
		return isNullTest && hasColumn(test.Arg, target)
	})
}

// hasColumn reports whether root names the column of target outside its scalar subqueries.
func hasColumn(root *pg.Node, target syntax.Assignment) (isFound bool) {
	syntax.Walk(root, func(node any) bool {
		reference, _ := node.(*pg.ColumnRef)
		link, _ := node.(*pg.SubLink)
		qualifier, name := syntax.SplitName(reference.GetFields())
		isFound = isFound || name == target.Column && (qualifier == "" || qualifier == target.Qualifier)
		return link.GetSubLinkType() != pg.SubLinkType_EXPR_SUBLINK
	})
	return isFound
}

func isComputedNode(node any) bool {
	switch node.(type) {
	case *pg.ColumnRef, *pg.FuncCall, *pg.SubLink, *pg.SQLValueFunction, *pg.SetToDefault:
		return true
	}
	return false
}

// listInputNames returns the unqualified names in value. hasOtherInput is true if it has a subquery, DEFAULT or a keyword such as CURRENT_DATE.
func listInputNames(value *pg.Node) (names []string, hasOtherInput bool) {
	syntax.Walk(value, func(node any) bool {
		reference, _ := node.(*pg.ColumnRef)
		call, _ := node.(*pg.FuncCall)
		if _, name := syntax.SplitName(slices.Concat(reference.GetFields(), call.GetFuncname())); name != "" {
			names = appendDistinct(names, name)
		} else {
			hasOtherInput = hasOtherInput || isComputedNode(node)
		}
		return !hasOtherInput
	})
	return names, hasOtherInput
}
