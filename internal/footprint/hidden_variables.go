package footprint

// This file covers a traced assignment of a variable, a parameter or a function's result in code that the
// analysis does not see. The trace has no expression of PL/pgSQL, so it shows only what that value cannot be.

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/footprint/trace"
)

// timeTypeOIDs are the types of the values that a variable can get from the clock.
var timeTypeOIDs = []uint32{pgtype.DateOID, pgtype.TimeOID, pgtype.TimetzOID, pgtype.TimestampOID, pgtype.TimestamptzOID}

// hiddenInputs decides whether such a value can be a constant.
type hiddenInputs struct {
	analysis *Analysis
	// fetchesData and selectsConstants are by the index of a statement.
	fetchesData, selectsConstants map[int]bool
	// isVisible has the columns that visible functions, triggers and DO blocks assign.
	isVisible map[statementColumn]bool
}

func (a *Analysis) findHiddenInputs() hiddenInputs {
	inputs := hiddenInputs{a, map[int]bool{}, map[int]bool{}, map[statementColumn]bool{}}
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
	for _, current := range a.writes {
		for _, name := range current.assignedColumns {
			for _, origin := range current.target.site.origins {
				column := statementColumn{origin.getOrder(), tableColumn{current.target.table.RootOID, name}}
				inputs.isVisible[column] = inputs.isVisible[column] || current.target.isNested
			}
		}
	}
	return inputs
}

// mayBeConstant reports whether query, in origin, can assign a constant to the column name of table although its text shows none.
// Apart from a time, it can if the statement selects among constants, or if none of its queries returns a value.
func (h hiddenInputs) mayBeConstant(query *trace.Query, table *catalog.Table, name string, origin Origin) bool {
	a, assignment := h.analysis, query.Assignments[name]
	isData := func(input string) bool {
		return slices.Contains(slices.Concat(timeFunctions, generatorFunctions, changingFunctions), input) || slices.ContainsFunc(query.Scans, func(scan *trace.Scan) bool {
			scanned := a.catalog.FindTable(scan.Schema, scan.Name)
			return scanned == nil || input != name && scanned.FindColumn(input) >= 0 || input == name && !scan.IsTarget
		})
	}
	hasHiddenValue := slices.ContainsFunc(assignment.InputNames, func(names []string) bool { return !slices.ContainsFunc(names, isData) }) ||
		slices.ContainsFunc(assignment.ParameterNumbers, func(number int32) bool { return len(a.listParameterValues(origin, number)) == 0 })
	if !hasHiddenValue || h.isVisible[statementColumn{origin.Index, tableColumn{table.RootOID, name}}] {
		return false
	}
	isTime := slices.Contains(timeTypeOIDs, table.Columns[table.FindColumn(name)].TypeOID)
	return !isTime && (h.selectsConstants[origin.Index] || !h.fetchesData[origin.Index])
}
