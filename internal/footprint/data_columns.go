package footprint

// This file finds the columns to which a change writes nothing but constants and generated values.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// DataColumns has, by the qualified name of a root table, the columns into which a change
// can copy or compute data. The name "" stands for all tables and columns.
type DataColumns map[string][]string

// GetDataColumns returns those of the change.
func (a *Analysis) GetDataColumns() DataColumns {
	if slices.ContainsFunc(a.BlindWrites, func(write BlindWrite) bool { return write.Table == "" }) {
		return DataColumns{"": nil}
	}
	columns := DataColumns{}
	for _, current := range a.writes {
		name, written := a.catalog.GetTable(current.target.table.RootOID).QualifiedName, current.columns
		if current.operation == operationInsert {
			written = current.target.table.ListColumnNames()
		}
		columns[name] = addNames(columns[name], subtractNames(written, current.dataFreeColumns)...)
	}
	return columns
}

// isDataFree reports whether root, which may be nil, has only literals and calls that read no table.
func (a *analyzer) isDataFree(root *pg.Node) bool {
	return !syntax.Contains(root, func(node any) bool {
		switch node := node.(type) {
		case *pg.ColumnRef, *pg.ParamRef, *pg.RangeVar:
			return true
		case *pg.FuncCall:
			return node.AggStar || node.Over != nil || a.canCall(node, func(function *functionDefinition) bool {
				return !function.IsBuiltin && !function.isTableFree() || function.IsAggregate || function.Name == "current_setting" || slices.Contains(dynamicFunctions, function.Name)
			})
		}
		return false
	})
}

// applyTriggerData completes the dataFreeColumns of an insert or an update by the assignments of its BEFORE triggers.
func (a *analyzer) applyTriggerData(current *write) {
	table := current.target.table
	if current.operation == operationUpdate {
		current.dataFreeColumns = addNames(current.dataFreeColumns, subtractNames(a.listTriggerColumns(table, operationUpdate), current.columns)...)
	}
	for _, trigger := range table.Triggers {
		if !trigger.firesOn(current.operation) || !trigger.isBeforeRow() {
			continue
		}
		body := a.getTriggerBody(trigger)
		if body == nil || !returnsOnly(body, "new", "old", "null") {
			current.dataFreeColumns = nil
			return
		}
		withData := *body
		withData.Fragments = slices.DeleteFunc(slices.Clone(body.Fragments), func(fragment syntax.Fragment) bool { return a.isDataFree(fragment.Node) })
		current.dataFreeColumns = subtractNames(current.dataFreeColumns, listAssignedFields(&withData, table))
	}
}
