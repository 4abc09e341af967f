package analyzer

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// The row lock modes, from weakest to strongest.
const (
	lockModeShare       = "SHARE"
	lockModeNoKeyUpdate = "NO KEY UPDATE"
	lockModeUpdate      = "UPDATE"
)

// Values of pg_constraint.confupdtype and confdeltype.
const (
	actionNone     = "a"
	actionRestrict = "r"
	actionCascade  = "c"
)

// addWrite records a write and analyzes everything that it invokes: defaults,
// constraints, referential actions and triggers. It extends current.columns by
// the columns that change indirectly.
func (a *analyzer) addWrite(current *write, env environment) {
	if current.target == nil {
		return
	}
	table := current.target.table
	if table.HasRules || table.Kind == catalog.KindForeign {
		env.markOpaque("%s is a foreign table, or has rules", table.QualifiedName)
	} else if table.hasInheritanceChildren() {
		env.markUnknownTables("%s has inheritance children", table.QualifiedName)
	}
	a.writes = append(a.writes, current)
	a.isWritten[table.RootOID] = true
	if current.operation == operationInsert {
		a.inserts[table.RootOID] = append(a.inserts[table.RootOID], current)
	}
	current.isNested = env.isNested
	if current.operation == operationUpdate {
		current.columns = sliceset.Add(current.columns, a.listTriggerColumns(table, operationUpdate)...)
		for _, candidate := range table.Columns {
			if candidate.IsGenerated {
				current.columns = sliceset.Add(current.columns, candidate.Name)
			}
		}
		if sliceset.ContainsAny(current.columns, table.PartitionColumns) { // The row can move to another partition.
			a.addWrite(&write{operation: operationDelete, target: current.target, isMove: true}, env)
			a.addWrite(&write{operation: operationInsert, target: current.target, isMove: true}, env)
			current.columns = sliceset.Add(current.columns, a.listTriggerColumns(table, operationInsert)...)
		}
		if current.target.lockMode == "" {
			current.target.lockMode = lockModeNoKeyUpdate
		}
	}
	otherCallees := env.site.callees
	env.site.callees = nil
	if current.operation == operationDelete {
		current.target.lockMode = lockModeUpdate
	} else {
		a.analyzeTableExpressions(table, env)
	}
	a.addConstraintChecks(current, env, a.addReferentialAction)
	a.addTriggers(current, env)
	current.callees = env.site.callees
	env.site.callees = sliceset.Add(otherCallees, current.callees...)
}

// addConstraintChecks calls addAction for each foreign key whose referenced row current can change.
func (a *analyzer) addConstraintChecks(current *write, env environment, addAction func(foreignKey, *write, environment)) {
	table := current.target.table
	if current.operation != operationDelete {
		a.addUniqueChecks(current, env)
	}
	constraints := a.schema.listForeignKeys(table.RootOID)
	var childOIDs []uint32
	if current.operation == operationDelete {
		for _, constraint := range constraints {
			childOIDs = append(childOIDs, constraint.childOID)
		}
	}
	for _, constraint := range constraints {
		// PostgreSQL also checks an unchanged key of a row that the transaction has written before.
		a.expectTable(constraint.ReferencedOID)
		if constraint.childOID == table.RootOID && current.operation != operationDelete && current.changesAny(constraint.Columns) {
			a.addParentCheck(constraint, table, env)
		}
		if constraint.ReferencedOID == table.RootOID && current.operation != operationInsert && current.changesAny(constraint.ReferencedColumns) {
			a.schema.getTableWith(constraint.childOID, childOIDs)
			addAction(constraint, current, env)
		}
	}
}

func (a *analyzer) analyzeTableExpressions(table *tableDefinition, env environment) {
	_, inner, isNew := a.enterSharedSite(fmt.Sprint("expressions ", table.OID), env)
	if !isNew {
		return
	}
	for _, expression := range table.expressionTrees {
		a.analyzeStoredCalls(expression, inner)
	}
	// Only a default stores a clock reading, and addDefaultSequences records that for the writes that use it.
	inner.site.sessionUse.ReadsStatementTime, inner.site.sessionUse.ReadsClock = false, false
}

func (w *write) changesAny(columns []string) bool {
	return w.operation != operationUpdate || sliceset.ContainsAny(w.columns, columns)
}

// newWrittenTerms equates columns of target with those of the rows written to source.
func newWrittenTerms(target *tableDefinition, targetColumns []string, source *tableDefinition, sourceColumns []string, template writtenColumn) []*term {
	var terms []*term
	for index, name := range targetColumns {
		if current := target.Attributes[name]; current.class != "" && current.class == source.Attributes[sourceColumns[index]].class {
			written := template
			written.rootOID, written.name = source.RootOID, sourceColumns[index]
			terms = append(terms, &term{operator: filter.OperatorIn, attribute: current, written: &written})
		}
	}
	return terms
}

func (a *analyzer) addUniqueChecks(current *write, env environment) {
	root := a.schema.getTable(current.target.table.RootOID)
	if root == nil {
		return
	}
	for position, index := range root.UniqueIndexes {
		columns := sliceset.Add(index.Columns, index.ExpressionColumns...)
		if !current.changesAny(columns) || sliceset.ContainsAny(index.Columns, current.generatedColumns) && !index.HasCustomEquality {
			continue
		}
		if current.operation == operationUpdate {
			current.target.lockMode = lockModeUpdate
		}
		if _, inner, isNew := a.enterSharedSite(fmt.Sprintf("unique %d %d", root.OID, position), env); isNew {
			check := a.newAccess(accessAbsence, root, inner)
			check.isEnforcedByIndex = !index.IsDeferrable
			if check.columns = columns; !index.HasCustomEquality {
				check.conjuncts = newWrittenTerms(root, index.Columns, root, index.Columns, writtenColumn{changedColumns: columns})
			}
		}
	}
}

func (a *analyzer) addParentCheck(constraint foreignKey, child *tableDefinition, env environment) {
	parent := a.schema.getTable(constraint.ReferencedOID)
	if _, inner, isNew := a.enterSharedSite("parent "+constraint.key, env); isNew && parent != nil {
		check := a.newAccess(accessPresence, parent, inner)
		check.columns = constraint.ReferencedColumns
		check.conjuncts = newWrittenTerms(parent, constraint.ReferencedColumns, child, constraint.Columns,
			writtenColumn{changedColumns: constraint.Columns})
	}
}

// addReferentialAction handles the rows that reference a deleted or updated key.
func (a *analyzer) addReferentialAction(constraint foreignKey, cause *write, env environment) {
	parent, child := cause.target, a.schema.getTable(constraint.childOID)
	if child == nil {
		return
	}
	action := constraint.OnUpdate
	if cause.operation == operationDelete {
		action = constraint.OnDelete
	}
	conjuncts := newWrittenTerms(child, constraint.Columns, parent.table, constraint.ReferencedColumns,
		writtenColumn{isOld: true, changedColumns: constraint.ReferencedColumns})
	shared, inner, isNew := a.enterSharedSite(fmt.Sprintf("children %d %s", cause.operation, constraint.key), env)
	if !isNew {
		// The join below covers the rows of one parent access only.
		shared.cascade.conjuncts = conjuncts
		return
	}
	shared.isReferentialAction = true
	shared.cascade = a.newAccess(accessAbsence, child, inner)
	shared.cascade.columns, shared.cascade.conjuncts = constraint.Columns, conjuncts
	for index, name := range constraint.Columns {
		source := &column{access: parent, attribute: parent.table.Attributes[constraint.ReferencedColumns[index]]}
		source.mark()
		shared.cascade.conjuncts = append(shared.cascade.conjuncts, newJoinTerm(child.Attributes[name], source))
	}
	if action == actionNone || action == actionRestrict {
		return
	}
	shared.changesContext = true // The action runs as the table's owner.
	shared.cascade.kind = accessCascade
	shared.cascade.isPlainTarget = true
	shared.cascade.selectingColumns = constraint.Columns
	effect := &write{operation: operationUpdate, target: shared.cascade, columns: slices.Clone(constraint.Columns)}
	if cause.operation == operationDelete && action == actionCascade {
		effect.operation, effect.columns = operationDelete, nil
	}
	a.addWrite(effect, inner)
}
