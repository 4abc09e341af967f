package analyzer

// This file tells package overwrite which columns a file can change, and which of those changes are exempt.

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// recordExemption applies the overwrite rule's test of syntax to an assignment of current. conditions are true for each updated row.
func (a *analyzer) recordExemption(current *write, assigned *column, assignment *pg.ResTarget, conditions []*pg.Node, env environment) {
	update := overwrite.Update{
		Column: assigned.attribute.Column, Conditions: conditions, IsBuiltinCall: a.isLibraryCall,
		IsOldValue:       func(reference *pg.ColumnRef) bool { return env.scope.resolve(reference) == assigned },
		IsConstantColumn: func(reference *pg.ColumnRef) bool { return env.scope.resolve(reference).literals != nil },
	}
	if len(assignment.Indirection) == 0 {
		update.Value = syntax.GetAssignedValue(assignment.Val)
	}
	if !env.isNested && update.IsExempt() {
		current.exemptColumns = sliceset.Add(current.exemptColumns, assigned.attribute.Name)
	}
	if a.isComputedFrom(update.Value, assigned, env, map[string]bool{}) {
		current.relativeColumns = sliceset.Add(current.relativeColumns, assigned.attribute.Name)
	}
	if !env.isNested && update.RequiresNull() {
		current.filledColumns = sliceset.Add(current.filledColumns, assigned.attribute.Name)
	}
}

// isLibraryCall is isBuiltinCall, except that it also accepts an extension's functions. citext overloads replace, for example.
func (a *analyzer) isLibraryCall(call *pg.FuncCall) bool {
	return !a.canCall(call, func(function *functionDefinition) bool { return !function.IsBuiltin && function.Extension == "" })
}

// statementTable identifies the writes of one statement to one root table, apart from those of triggers.
type statementTable struct {
	statementIndex int
	rootOID        uint32
}

// listStatementIndexes returns the statements whose captured writes cannot be told from those of s.
func (s *site) listStatementIndexes() (indexes []int) {
	for _, origin := range s.origins {
		if s.runsInStatement && origin.Part == footprint.PartChange {
			indexes = append(indexes, origin.Index)
		}
	}
	return indexes
}

// listWrittenTables returns the target of an update or a delete, and the tables that inherit from it.
func (a *analyzer) listWrittenTables(current *write) (tables []*tableDefinition) {
	switch {
	case current.operation == operationInsert:
		return nil
	case !current.target.table.hasInheritanceChildren():
		return []*tableDefinition{current.target.table}
	}
	for _, leaf := range a.catalog.ListLeaves(current.target.table.OID) {
		tables = append(tables, a.schema.getTable(leaf.OID))
	}
	return slices.DeleteFunc(tables, func(table *tableDefinition) bool { return table == nil })
}

// listReassignedColumns returns the columns that BEFORE triggers of table can assign during an update.
func (a *analyzer) listReassignedColumns(current *write, table *tableDefinition) []string {
	switch {
	case current.operation != operationUpdate:
		return nil
	case sliceset.ContainsAny(current.columns, table.PartitionColumns):
		return a.listTriggerColumns(table, operationUpdate|operationInsert)
	}
	return a.listTriggerColumns(table, operationUpdate)
}

// findNestedWriters returns the set of statements that can write through a function or a rule.
func (a *analyzer) findNestedWriters() map[int]bool {
	isWriter := map[*site]bool{}
	for _, current := range a.writes {
		if current.isNested && current.target.kind != accessCascade {
			isWriter[current.target.site] = true
		}
	}
	hasNestedWriter := map[int]bool{}
	for _, current := range a.sites {
		for _, index := range current.listStatementIndexes() {
			hasNestedWriter[index] = hasNestedWriter[index] || current.runsHiddenCode || isWriter[current]
		}
	}
	return hasNestedWriter
}

// findExemptions returns the columns for which every write of a statement is exempt.
func (a *analyzer) findExemptions() map[statementTable]overwrite.Exemption {
	hasNestedWriter := a.findNestedWriters()
	exemptColumns := map[statementTable][]string{}
	otherColumns := map[statementTable][]string{}
	hasInsertOrDelete := map[statementTable]bool{}
	for _, current := range a.writes {
		for _, index := range current.target.site.listStatementIndexes() {
			key := statementTable{index, current.target.table.RootOID}
			hasInsertOrDelete[key] = hasInsertOrDelete[key] || current.operation != operationUpdate && !current.isMove
		}
		for _, table := range a.listWrittenTables(current) {
			triggerColumns := sliceset.Subtract(a.listReassignedColumns(current, table), current.filledColumns)
			for _, index := range current.target.site.listStatementIndexes() {
				key := statementTable{index, table.RootOID}
				exemptColumns[key] = sliceset.Add(exemptColumns[key], current.exemptColumns...)
				otherColumns[key] = sliceset.Add(otherColumns[key], slices.Concat(sliceset.Subtract(current.columns, current.exemptColumns), triggerColumns)...)
			}
		}
	}
	maps.DeleteFunc(exemptColumns, func(key statementTable, _ []string) bool { return hasNestedWriter[key.statementIndex] })
	exemptions := map[statementTable]overwrite.Exemption{}
	for key, names := range exemptColumns {
		exemptions[key] = overwrite.Exemption{Columns: sliceset.Subtract(names, otherColumns[key]), CoversMoves: !hasInsertOrDelete[key]}
	}
	return exemptions
}

// describeInserts returns [overwrite.Analysis.Inserts].
func (a *analyzer) describeInserts() map[string]overwrite.InsertAnalysis {
	inserts := map[string]overwrite.InsertAnalysis{}
	roots := map[string]*catalog.Table{}
	for _, current := range a.writes {
		if current.operation != operationInsert || current.isMove {
			continue
		}
		name := a.catalog.GetRoot(current.target.table.OID).QualifiedName
		shared := overwrite.InsertAnalysis{GeneratedColumns: slices.Clone(current.generatedColumns), DefaultColumns: slices.Clone(current.defaultColumns)}
		if earlier, hasEarlier := inserts[name]; hasEarlier {
			shared.GeneratedColumns = slices.DeleteFunc(shared.GeneratedColumns, func(name string) bool { return !slices.Contains(earlier.GeneratedColumns, name) })
			shared.DefaultColumns = slices.DeleteFunc(shared.DefaultColumns, func(name string) bool { return !slices.Contains(earlier.DefaultColumns, name) })
		}
		inserts[name] = shared
		roots[name] = a.catalog.GetRoot(current.target.table.OID)
	}
	for name, root := range roots {
		inserts[name] = a.describeSearches(root, inserts[name])
	}
	return inserts
}

// listReadTables returns [overwrite.Analysis.ReadTables].
func (a *analyzer) listReadTables() []string {
	isRead := map[string]bool{}
	for _, current := range a.accesses {
		if (current.isScanned() || current.site.catchesErrors) && (current.site.runsInStatement || current.site.runsInTrigger) {
			isRead[a.catalog.GetRoot(current.table.OID).QualifiedName] = true
		}
	}
	return slices.Sorted(maps.Keys(isRead))
}

func (a *analyzer) describeOverwrites() overwrite.Analysis {
	analysis := overwrite.Analysis{Tables: map[string]overwrite.TableAnalysis{}, Inserts: a.describeInserts(), ReadTables: a.listReadTables()}
	analysis.GeneratesValues = a.generatesValues()
	analysis.HasHiddenReads = slices.ContainsFunc(a.opaqueOrigins, func(origin footprint.Origin) bool { return origin.Part == footprint.PartChange })
	analysis.HasHiddenWrites = slices.ContainsFunc(a.sites, func(current *site) bool {
		return current.hidesWrites && (current.runsInStatement || current.runsInTrigger)
	})
	exemptions := a.findExemptions()
	relativeNames := map[string][]string{}
	for _, current := range a.writes {
		for _, table := range a.listWrittenTables(current) {
			names := sliceset.Add(current.columns, a.listReassignedColumns(current, table)...)
			var replacedNames []string
			switch {
			case current.operation == operationDelete:
				names = table.ListColumnNames()
			case current.isNested:
				replacedNames = sliceset.Subtract(current.assignedColumns, current.relativeColumns)
			default:
				names = sliceset.Subtract(names, exemptions[statementTable{current.target.site.origins[0].Index, table.RootOID}].Columns)
				replacedNames = sliceset.Subtract(current.assignedColumns, current.exemptColumns)
			}
			rootName := a.catalog.GetRoot(table.OID).QualifiedName
			relativeNames[rootName] = sliceset.Add(relativeNames[rootName], a.listRelativeColumns(current, table)...)
			analysis.Tables[rootName] = overwrite.TableAnalysis{
				ComparedColumns: sliceset.Add(analysis.Tables[rootName].ComparedColumns, names...), Exemptions: map[int]overwrite.Exemption{},
				ReplacedColumns: sliceset.Add(analysis.Tables[rootName].ReplacedColumns, replacedNames...),
				SelectedColumns: sliceset.Add(analysis.Tables[rootName].SelectedColumns, sliceset.Intersect(current.selectedColumns, replacedNames)...),
			}
		}
	}
	for rootName, table := range analysis.Tables {
		table.ReplacedColumns = sliceset.Add(table.ReplacedColumns, sliceset.Subtract(table.ComparedColumns, relativeNames[rootName])...)
		table.SelectedColumns = sliceset.Subtract(table.SelectedColumns, relativeNames[rootName])
		analysis.Tables[rootName] = table
	}
	for key, exemption := range exemptions {
		analysis.Tables[a.catalog.GetTable(key.rootOID).QualifiedName].Exemptions[key.statementIndex] = exemption
	}
	return analysis
}

// InTrigger takes the place of a statement's index for a write of a trigger.
const InTrigger = -1
