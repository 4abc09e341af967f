package footprint

// This file covers a traced assignment of a variable, a parameter or a function's result in code that the analysis did
// not see. The trace has no expression of PL/pgSQL, so such a value is a constant unless traced_code.go finds its source.

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/footprint/trace"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// timeTypeOIDs are the types of the values that a variable can get from the clock.
var timeTypeOIDs = []uint32{pgtype.DateOID, pgtype.TimeOID, pgtype.TimetzOID, pgtype.TimestampOID, pgtype.TimestamptzOID}

// hiddenInputs decides whether such a value can be a constant.
type hiddenInputs struct {
	analysis *Analysis
	// traced is nil unless it has analyzed all callers of the trace.
	traced *analyzer
	// fetchesData and selectsConstants are by the index of a statement.
	fetchesData, selectsConstants map[int]bool
	// visible has the assignments in the functions, triggers and DO blocks that the file shows, and resolved also those of the trace's callers.
	visible, resolved map[statementColumn]analyzedAssignment
}

// analyzedAssignment merges the analyzed assignments of one statementColumn.
type analyzedAssignment struct {
	trace.Assignment
	isBlind bool
}

// includes reports whether s has each input of traced.
func (s analyzedAssignment) includes(traced trace.Assignment) bool {
	return !slices.ContainsFunc(traced.ParameterNumbers, func(number int32) bool { return !slices.Contains(s.ParameterNumbers, number) }) &&
		!slices.ContainsFunc(traced.InputNames, func(names []string) bool {
			return !slices.ContainsFunc(s.InputNames, func(analyzed []string) bool { return slices.Equal(analyzed, names) })
		})
}

// findHiddenInputs takes the result of analyzeTracedCode, which may be nil.
func (a *Analysis) findHiddenInputs(traced *analyzer) hiddenInputs {
	inputs := hiddenInputs{analysis: a, fetchesData: map[int]bool{}, selectsConstants: map[int]bool{}}
	a.visitTracedScans(func(query *trace.Query, _ *trace.Scan, table *catalog.Table, origin Origin) {
		inputs.fetchesData[origin.Index] = inputs.fetchesData[origin.Index] || slices.Contains(query.FunctionNames, "count") ||
			slices.ContainsFunc(slices.Concat(query.References, query.LockedReferences), func(reference trace.Reference) bool {
				return reference.Name == "*" || table.FindColumn(reference.Name) >= 0
			})
	})
	for _, write := range a.BlindWrites {
		if write.Table == "" && write.HasLiteralValues {
			inputs.selectsConstants[write.StatementIndex] = true
		}
	}
	if inputs.visible = indexNestedAssignments(a.writes); traced != nil && !a.tracer.recorder.OmitsCallers {
		inputs.traced, inputs.resolved = traced, indexNestedAssignments(traced.writes)
	}
	return inputs
}

func indexNestedAssignments(writes []*write) map[statementColumn]analyzedAssignment {
	assignments := map[statementColumn]analyzedAssignment{}
	for _, current := range writes {
		if !current.target.isNested {
			continue
		}
		for name, value := range current.assignedExpressions {
			described := trace.DescribeAssignment(syntax.Assignment{Column: name, Value: value})
			for _, origin := range current.target.site.origins {
				column := statementColumn{origin.getOrder(), tableColumn{current.target.table.RootOID, name}}
				merged := assignments[column]
				if merged.InputNames = append(merged.InputNames, described.InputNames...); current.isInBody { // A text does not show its USING clause.
					merged.ParameterNumbers = addNames(merged.ParameterNumbers, described.ParameterNumbers...)
				}
				merged.isBlind = merged.isBlind || slices.Contains(current.blindColumns, name)
				assignments[column] = merged
			}
		}
	}
	return assignments
}

// mayBeConstant reports whether query, in origin, can assign a constant to the column name of table although neither its text nor an analysis shows one.
// A value that is resolved, and no time, can if the statement selects among constants, or if none of its queries returns a value.
func (h hiddenInputs) mayBeConstant(query *trace.Query, table *catalog.Table, name string, origin Origin) bool {
	a, assignment := h.analysis, query.Assignments[name]
	isData := func(input string) bool {
		return slices.Contains(slices.Concat(timeFunctions, generatorFunctions, changingFunctions), input) || slices.ContainsFunc(query.Scans, func(scan *trace.Scan) bool {
			scanned := a.catalog.FindTable(scan.Schema, scan.Name)
			return scanned == nil || input != name && scanned.FindColumn(input) >= 0 || input == name && !scan.IsTarget
		})
	}
	hidden := trace.Assignment{
		InputNames: slices.DeleteFunc(slices.Clone(assignment.InputNames), func(names []string) bool { return slices.ContainsFunc(names, isData) }),
		ParameterNumbers: slices.DeleteFunc(slices.Clone(assignment.ParameterNumbers), func(number int32) bool {
			return len(a.listParameterValues(origin, number)) > 0
		}),
	}
	column := statementColumn{origin.Index, tableColumn{table.RootOID, name}}
	resolved := h.resolved[column]
	for _, number := range hidden.ParameterNumbers {
		if h.traced != nil && len(h.traced.listParameterValues(origin, number)) > 0 {
			resolved.ParameterNumbers, resolved.isBlind = addNames(resolved.ParameterNumbers, number), true
		}
	}
	switch {
	case h.visible[column].includes(hidden): // That includes an assignment without hidden inputs.
		return false
	case !resolved.includes(hidden):
		return true
	}
	isTime := slices.Contains(timeTypeOIDs, table.Columns[table.FindColumn(name)].TypeOID)
	return !isTime && resolved.isBlind && (h.selectsConstants[origin.Index] || !h.fetchesData[origin.Index])
}
