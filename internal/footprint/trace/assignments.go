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
	// HasConstantExpression is true for operators on literals, and HasComputedValue for a column, a call or a subquery.
	HasConstantExpression, HasComputedValue bool
	ParameterNumbers                        []int32
}

// assignmentSet has [Query.Assignments] and [Query.AssignedLiterals] of one text.
type assignmentSet struct {
	assignments map[string]Assignment
	literals    map[string][]syntax.Literal
}

// findAssignments parses the text of query, because a plan does not name the columns that it assigns.
func (r *Recorder) findAssignments(query *Query) assignmentSet {
	if !r.countsScans || !slices.ContainsFunc(query.Scans, func(scan *Scan) bool { return scan.IsTarget }) {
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
	set := assignmentSet{map[string]Assignment{}, map[string][]syntax.Literal{}}
	statements, _ := syntax.Parse(sql) // A text that cannot be parsed proves no literal.
	for _, statement := range statements {
		syntax.VisitAssignments(statement.Node, set.addAssignment)
	}
	return set
}

func (s assignmentSet) addAssignment(target *pg.ResTarget) {
	assignment, value := s.assignments[target.Name], syntax.GetAssignedValue(target.Val)
	isRelative := syntax.RefersTo(value, target.Name)
	for _, result := range syntax.ListResults(value) {
		literal, isLiteral := syntax.GetLiteral(result)
		switch {
		case isRelative || syntax.Contains(result, isComputedNode):
			assignment.HasComputedValue = true
		case isLiteral:
			s.literals[target.Name] = append(s.literals[target.Name], literal)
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
	s.assignments[target.Name] = assignment
}

func isComputedNode(node any) bool {
	switch node.(type) {
	case *pg.ColumnRef, *pg.FuncCall, *pg.SubLink, *pg.SQLValueFunction, *pg.SetToDefault:
		return true
	}
	return false
}
