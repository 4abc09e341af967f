package footprint

// This file lists the writes whose new value can differ between two executions although the column's old value has no part in it.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/footprint/trace"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

type statementColumn struct {
	statementIndex int
	tableColumn
}

// literalColumn merges the assignments of one statementColumn.
type literalColumn struct {
	literals []syntax.Literal
	// hasUnknownConstant is true if literals is incomplete.
	hasUnknownConstant, hasOtherValue bool
}

type literalColumnSet map[statementColumn]literalColumn

func (s literalColumnSet) addAssignment(column statementColumn, added literalColumn) {
	merged := s[column]
	merged.literals = addLiterals(merged.literals, added.literals)
	merged.hasUnknownConstant = merged.hasUnknownConstant || added.hasUnknownConstant || len(merged.literals) > maxConstants
	if merged.hasOtherValue = merged.hasOtherValue || added.hasOtherValue; merged.hasUnknownConstant {
		merged.literals = nil
	}
	s[column] = merged
}

// listLiteralWrites returns a write for each of columns that can get a constant, and whose old value a.BlindWrites does not protect by itself.
func (a *Analysis) listLiteralWrites(columns literalColumnSet, isTraced bool) (writes []BlindWrite) {
	for _, column := range slices.SortedFunc(maps.Keys(columns), compareStatementColumns) {
		merged, root := columns[column], a.catalog.GetTable(column.rootOID)
		isHidden := a.hasHiddenWritesIn(column.statementIndex)
		isUntraced := slices.ContainsFunc(a.BlindWrites, func(write BlindWrite) bool {
			return write.StatementIndex == column.statementIndex && write.Kind == BlindUntraced && write.CanReach(root) && slices.Contains(write.Columns, column.name)
		})
		if !isHidden && (isTraced || !isUntraced) || !merged.hasUnknownConstant && len(merged.literals) == 0 {
			continue
		}
		write := BlindWrite{
			StatementIndex: column.statementIndex, Table: root.QualifiedName, Columns: []string{column.name}, Kind: BlindUntraced,
			HasLiteralValues: true, MayBeRelative: merged.hasOtherValue || isHidden && !isTraced, IsTraced: isTraced,
		}
		if write.MayBeRelative {
			write.Literals = merged.literals
		}
		writes = append(writes, write)
	}
	return writes
}

func compareStatementColumns(left, right statementColumn) int {
	return cmp.Or(left.statementIndex-right.statementIndex, cmp.Compare(left.rootOID, right.rootOID), cmp.Compare(left.name, right.name))
}

func (a *Analysis) hasHiddenWritesIn(statementIndex int) bool {
	return slices.ContainsFunc(a.BlindWrites, func(write BlindWrite) bool { return write.Table == "" && write.StatementIndex == statementIndex })
}

// listConstantColumns returns the assignments that a pass with tracesConstants has found.
func (a *analyzer) listConstantColumns() literalColumnSet {
	columns := literalColumnSet{}
	for _, current := range a.writes {
		rootOID, values := current.target.table.RootOID, current.assignedValues
		if current.operation == operationInsert && len(a.writeSets[rootOID].deletes) > 0 {
			values = current.insertedValues
		}
		for _, name := range addNames(current.assignedColumns, slices.Collect(maps.Keys(values))...) {
			assignment := literalColumn{hasOtherValue: true}
			if value := values[name]; value != nil && slices.Contains(current.blindColumns, name) {
				assignment = literalColumn{value.listConstants(), value.isUnknownConstant(), !value.isConstant || value.hasDataBranch}
			}
			for _, statementIndex := range current.target.site.listStatementIndexes() {
				columns.addAssignment(statementColumn{statementIndex, tableColumn{rootOID, name}}, assignment)
			}
		}
	}
	return columns
}

// listFallbackWrites returns a write with IsOtherwiseCurrent for each column whose blind assignments in a statement all have that property.
func (a *analyzer) listFallbackWrites() (writes []BlindWrite) {
	if slices.ContainsFunc(a.sites, func(current *site) bool { return current.opensCursor }) {
		return nil
	}
	columns := literalColumnSet{}
	for _, current := range a.writes {
		rootOID := current.target.table.RootOID
		if current.operation == operationInsert && len(a.writeSets[rootOID].deletes) == 0 {
			continue
		}
		for _, name := range current.blindColumns {
			assignment := literalColumn{hasOtherValue: true}
			if value := current.assignedValues[name]; value != nil && value.hasComparableFallbacks(current.target.table.Attributes[name]) {
				assignment = literalColumn{literals: value.constants}
			}
			for _, statementIndex := range current.target.site.listStatementIndexes() {
				columns.addAssignment(statementColumn{statementIndex, tableColumn{rootOID, name}}, assignment)
			}
		}
	}
	for _, column := range slices.SortedFunc(maps.Keys(columns), compareStatementColumns) {
		if merged := columns[column]; !merged.hasOtherValue && !merged.hasUnknownConstant && !a.hasHiddenWritesIn(column.statementIndex) {
			writes = append(writes, BlindWrite{
				StatementIndex: column.statementIndex, Table: a.catalog.GetTable(column.rootOID).QualifiedName, Columns: []string{column.name},
				Kind: BlindUntraced, Literals: merged.literals, IsOtherwiseCurrent: true,
			})
		}
	}
	return writes
}

// ListTracedLiteralWrites returns the literal writes that the trace has observed in statements with hidden writes.
func (a *Analysis) ListTracedLiteralWrites() []BlindWrite {
	if a.tracer == nil {
		return nil
	}
	columns := literalColumnSet{}
	// firstReaders has the first part that reads a column. The name "*" stands for all.
	firstReaders := map[tableColumn]Origin{}
	for _, query := range a.tracer.recorder.Queries {
		if query.Label == deferredLabel || query.IsInternal || a.tracer.origins[query.Label].Part != PartChange {
			continue
		}
		origin := a.tracer.origins[query.Label]
		for _, scan := range query.Scans {
			table := a.catalog.FindTable(scan.Schema, scan.Name)
			if table == nil {
				continue
			}
			for _, name := range listReadColumns(query, scan) {
				if _, isListed := firstReaders[tableColumn{table.RootOID, name}]; !isListed {
					firstReaders[tableColumn{table.RootOID, name}] = origin
				}
			}
			for name := range query.Assignments {
				if scan.IsTarget && table.FindColumn(name) >= 0 {
					assignment := a.describeTracedAssignment(query, name, origin)
					columns.addAssignment(statementColumn{origin.Index, tableColumn{table.RootOID, name}}, assignment)
					columns.addAssignment(statementColumn{InTrigger, tableColumn{table.RootOID, name}}, assignment)
				}
			}
		}
	}
	// The code can have computed a literal from a value that it read.
	maps.DeleteFunc(columns, func(column statementColumn, _ literalColumn) bool {
		return slices.ContainsFunc([]string{column.name, "*"}, func(name string) bool {
			reader, isRead := firstReaders[tableColumn{column.rootOID, name}]
			return isRead && (reader.Index <= column.statementIndex || column.statementIndex == InTrigger)
		})
	})
	return a.listLiteralWrites(columns, true)
}

func (a *Analysis) describeTracedAssignment(query *trace.Query, name string, origin Origin) literalColumn {
	if a.hasDataInput(origin, name) {
		return literalColumn{hasOtherValue: true}
	}
	assignment := query.Assignments[name]
	described := literalColumn{query.AssignedLiterals[name], assignment.HasConstantExpression, assignment.HasComputedValue}
	for _, number := range assignment.ParameterNumbers {
		if a.isConstantParameter(origin, number) {
			described.hasUnknownConstant = true
		} else {
			described.hasOtherValue = true
		}
	}
	described.hasUnknownConstant = described.hasUnknownConstant || len(described.literals) >= trace.MaxAssignedLiterals
	return described
}

// listReadColumns returns the names by which query can read the rows of scan. A relative update passes its column's value to nothing else.
func listReadColumns(query *trace.Query, scan *trace.Scan) (names []string) {
	references := slices.DeleteFunc(slices.Concat(query.References, query.LockedReferences), func(reference trace.Reference) bool {
		return scan.IsTarget && query.Assignments[reference.Name].HasComputedValue
	})
	for _, condition := range query.Conditions {
		references = append(references, condition.References...)
	}
	for _, reference := range references {
		if reference.Alias == "" || reference.Alias == scan.Alias {
			names = addNames(names, reference.Name)
		}
	}
	return names
}
