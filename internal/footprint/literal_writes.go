package footprint

// This file lists the writes whose new value can differ between two executions although the column's old value has no part in it.

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/footprint/trace"
	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// maxListedLiterals limits BlindWrite.Literals over all writes. Beyond it, any new value counts as a constant.
const maxListedLiterals = 100_000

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
	untraced, literalCount := a.indexUntracedWrites(), 0
	for _, column := range slices.SortedFunc(maps.Keys(columns), compareStatementColumns) {
		merged, root := columns[column], a.catalog.GetTable(column.rootOID)
		isHidden := untraced.isHidden(column.statementIndex)
		isUntraced := slices.ContainsFunc(untraced[column.statementIndex], func(write BlindWrite) bool {
			return write.CanReach(root) && slices.Contains(write.Columns, column.name)
		})
		if !isHidden && (isTraced || !isUntraced) || !merged.hasUnknownConstant && len(merged.literals) == 0 {
			continue
		}
		write := BlindWrite{
			StatementIndex: column.statementIndex, Table: root.QualifiedName, Columns: []string{column.name}, Kind: BlindUntraced,
			HasLiteralValues: true, MayBeRelative: merged.hasOtherValue || isHidden && !isTraced, IsTraced: isTraced,
		}
		if write.MayBeRelative && literalCount < maxListedLiterals {
			write.Literals, literalCount = merged.literals, literalCount+len(merged.literals)
		}
		writes = append(writes, write)
	}
	return writes
}

func compareStatementColumns(left, right statementColumn) int {
	return cmp.Or(left.statementIndex-right.statementIndex, cmp.Compare(left.rootOID, right.rootOID), cmp.Compare(left.name, right.name))
}

// untracedWrites has the writes of the kind BlindUntraced by StatementIndex.
type untracedWrites map[int][]BlindWrite

func (a *Analysis) indexUntracedWrites() untracedWrites {
	index := untracedWrites{}
	for _, write := range a.BlindWrites {
		if write.Kind == BlindUntraced {
			index[write.StatementIndex] = append(index[write.StatementIndex], write)
		}
	}
	return index
}

func (u untracedWrites) isHidden(statementIndex int) bool {
	return slices.ContainsFunc(u[statementIndex], func(write BlindWrite) bool { return write.Table == "" })
}

// listHiddenLiteralWrites returns, for each statement with hidden writes, the constants among which its visible code selects.
func (a *analyzer) listHiddenLiteralWrites(untraced untracedWrites) (writes []BlindWrite) {
	literals := map[int][]syntax.Literal{}
	for _, current := range a.sites {
		for _, origin := range current.origins {
			if constants := a.selectedConstants[current]; len(constants) > 0 && origin.Part == PartChange {
				literals[origin.Index] = addLiterals(literals[origin.Index], constants)
			}
		}
	}
	var triggerLiterals []syntax.Literal
	for _, statementIndex := range slices.Sorted(maps.Keys(literals)) {
		if untraced.isHidden(statementIndex) {
			writes = append(writes, BlindWrite{StatementIndex: statementIndex, Literals: literals[statementIndex]})
		}
		if len(triggerLiterals) < maxConstants {
			triggerLiterals = addLiterals(triggerLiterals, literals[statementIndex])
		}
	}
	if len(triggerLiterals) > 0 && untraced.isHidden(InTrigger) {
		writes = append(writes, BlindWrite{StatementIndex: InTrigger, Literals: triggerLiterals})
	}
	for index := range writes {
		writes[index].Kind, writes[index].HasLiteralValues, writes[index].MayBeRelative = BlindUntraced, true, true
	}
	return writes
}

// listConstantColumns returns the assignments that a pass with tracesConstants has found, except those for which isOmitted, which may be nil, is true.
func (a *analyzer) listConstantColumns(isOmitted func(current *write, name string) bool) literalColumnSet {
	columns := literalColumnSet{}
	for _, current := range a.writes {
		rootOID, values := current.target.table.RootOID, current.assignedValues
		if current.operation == operationInsert && len(a.writeSets[rootOID].deletes) > 0 {
			values = current.insertedValues
		}
		for _, name := range addNames(current.assignedColumns, slices.Collect(maps.Keys(values))...) {
			assignment := literalColumn{hasOtherValue: true}
			if value := values[name]; value != nil && slices.Contains(current.blindColumns, name) && (isOmitted == nil || !isOmitted(current, name)) {
				assignment = literalColumn{value.listConstants(), value.isUnknownConstant(), !value.isConstant || value.hasDataBranch}
				if !value.isConstant && value.document.hasConstantBesideData() ||
					(value.isConstant || value.hasDataBranch) && !areComparable(assignment.literals, current.target.table, name) {
					assignment.hasUnknownConstant = true
				}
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
			if value := current.assignedValues[name]; value != nil && value.isOtherwiseCurrent &&
				len(value.constants) > 0 && areComparable(value.constants, current.target.table, name) {
				assignment = literalColumn{literals: value.constants}
			}
			for _, statementIndex := range current.target.site.listStatementIndexes() {
				columns.addAssignment(statementColumn{statementIndex, tableColumn{rootOID, name}}, assignment)
			}
		}
	}
	untraced := a.indexUntracedWrites()
	for _, column := range slices.SortedFunc(maps.Keys(columns), compareStatementColumns) {
		if merged := columns[column]; !merged.hasOtherValue && !merged.hasUnknownConstant && !untraced.isHidden(column.statementIndex) {
			writes = append(writes, BlindWrite{
				StatementIndex: column.statementIndex, Table: a.catalog.GetTable(column.rootOID).QualifiedName, Columns: []string{column.name},
				Kind: BlindUntraced, Literals: merged.literals, IsOtherwiseCurrent: true,
			})
		}
	}
	return writes
}

// ListTracedLiteralWrites returns what the trace has observed about the values of statements with hidden writes. The arguments are those of [Analyze].
func (a *Analysis) ListTracedLiteralWrites(ctx context.Context, querier catalog.Querier, file *proposal.File) ([]BlindWrite, error) {
	if a.tracer == nil {
		return nil, nil
	}
	traced, err := a.analyzeTracedCode(ctx, querier, file)
	if err != nil || traced == nil {
		return a.listObservedLiteralWrites(nil), err
	}
	extended, selectingWrites := *a, traced.listSelectingCallers()
	extended.BlindWrites = slices.Concat(a.BlindWrites, selectingWrites)
	return slices.Concat(selectingWrites, extended.listObservedLiteralWrites(traced)), nil
}

// listCallerLiteralWrites returns the constants that traced has found in statements with hidden writes. mayBeComputed
// is true for a column whose literals in an executed text can follow from its old value.
func (a *Analysis) listCallerLiteralWrites(traced *analyzer, mayBeComputed func(statementColumn) bool) []BlindWrite {
	columns := traced.listConstantColumns(func(current *write, name string) bool {
		origin := current.target.site.origins[0]
		column := statementColumn{origin.Index, tableColumn{current.target.table.RootOID, name}}
		value := current.assignedValues[name]
		isLiteral := value != nil && value.literals != nil
		return traced.isExecutedText(current) && (traced.hasDataInput(origin, name) || isLiteral && (mayBeComputed(column) || traced.hasDataRows(origin)))
	})
	untraced, byIsTraced := a.indexUntracedWrites(), map[bool]literalColumnSet{false: {}, true: {}}
	for column, merged := range columns {
		if merged.hasOtherValue = true; untraced.isHidden(column.statementIndex) {
			byIsTraced[!mayBeComputed(column)][column] = merged
		}
	}
	return slices.Concat(a.listLiteralWrites(byIsTraced[false], false), a.listLiteralWrites(byIsTraced[true], true))
}

// listObservedLiteralWrites takes the result of analyzeTracedCode, which may be nil.
func (a *Analysis) listObservedLiteralWrites(traced *analyzer) []BlindWrite {
	// isRead has the columns that a statement's queries read. The name "*" stands for all.
	isRead := map[statementColumn]bool{}
	a.visitTracedScans(func(query *trace.Query, scan *trace.Scan, table *catalog.Table, origin Origin) {
		for _, name := range listReadColumns(query, scan) {
			isRead[statementColumn{origin.Index, tableColumn{table.RootOID, name}}] = true
		}
	})
	// Code that has read the column can have computed a literal from it.
	mayBeComputed := func(column statementColumn) bool {
		return isRead[column] || isRead[statementColumn{column.statementIndex, tableColumn{column.rootOID, "*"}}]
	}
	columns, isBlind, inputs := literalColumnSet{}, map[statementColumn]bool{}, a.findHiddenInputs(traced)
	a.visitTracedScans(func(query *trace.Query, scan *trace.Scan, table *catalog.Table, origin Origin) {
		for name, assignment := range query.Assignments {
			if !scan.IsTarget || table.FindColumn(name) < 0 {
				continue
			}
			column := tableColumn{table.RootOID, name}
			described := literalColumn{hasOtherValue: true}
			if !a.hasDataInput(origin, name) {
				isComputed := mayBeComputed(statementColumn{origin.Index, column})
				if !isComputed || inputs.selectsConstants[origin.Index] {
					described = a.describeTracedAssignment(query, name, origin)
				}
				described.hasOtherValue = described.hasOtherValue || isComputed
				described.hasUnknownConstant = described.hasUnknownConstant || inputs.mayBeConstant(query, table, name, origin)
			}
			for _, key := range []statementColumn{{origin.Index, column}, {InTrigger, column}} {
				columns.addAssignment(key, described)
				isBlind[key] = isBlind[key] || assignment.HasBlindValue
			}
		}
	})
	writes, untraced := a.listLiteralWrites(columns, true), a.indexUntracedWrites()
	if traced != nil {
		writes = append(writes, a.listCallerLiteralWrites(traced, mayBeComputed)...)
	}
	for _, column := range slices.SortedFunc(maps.Keys(isBlind), compareStatementColumns) {
		hasLiterals := slices.ContainsFunc(untraced[column.statementIndex], func(write BlindWrite) bool { return write.Table == "" && write.HasLiteralValues })
		if hasLiterals && !isBlind[column] {
			writes = append(writes, BlindWrite{
				StatementIndex: column.statementIndex, Table: a.catalog.GetTable(column.rootOID).QualifiedName, Columns: []string{column.name},
				Kind: BlindUntraced, ReadsOldValue: true,
			})
		}
	}
	return writes
}

// visitTracedScans calls visit with each scan of a table by a query of the change.
func (a *Analysis) visitTracedScans(visit func(query *trace.Query, scan *trace.Scan, table *catalog.Table, origin Origin)) {
	for _, query := range a.tracer.recorder.Queries {
		if query.Label == deferredLabel || query.IsInternal || a.tracer.origins[query.Label].Part != PartChange {
			continue
		}
		scans := slices.Clip(query.Scans)
		for _, target := range query.Upserts {
			scans = append(scans, &trace.Scan{Relation: target, IsTarget: true})
		}
		for _, scan := range scans {
			if table := a.catalog.FindTable(scan.Schema, scan.Name); table != nil {
				visit(query, scan, table, a.tracer.origins[query.Label])
			}
		}
	}
}

func (a *Analysis) describeTracedAssignment(query *trace.Query, name string, origin Origin) literalColumn {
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

// listReadColumns returns the names by which query can pass on values of scan. An update passes none of a column that it assigns.
func listReadColumns(query *trace.Query, scan *trace.Scan) (names []string) {
	for _, reference := range slices.Concat(query.References, query.LockedReferences) {
		isAssigned := scan.IsTarget && query.Assignments[reference.Name].HasComputedValue
		if !isAssigned && (reference.Alias == "" || reference.Alias == scan.Alias) {
			names = addNames(names, reference.Name)
		}
	}
	return names
}
