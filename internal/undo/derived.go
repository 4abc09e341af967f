package undo

// A derived value, such as a maximum, is one that triggers compute from several rows. A later write can leave it
// unchanged and still make its original value wrong. So no statement of the undo sets it: the undo's own
// triggers must restore it, and the checks refuse the undo if they compute anything else.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/model"
)

// derivation describes the triggers that maintain a column.
type derivation struct {
	// isRecomputed is true if a trigger that assigns the column can read the other rows of its table.
	isRecomputed bool
	// isCumulative is true for a column with an assignmentCumulative, or one that several rows can assign without a foreign key.
	isCumulative bool
	// isInferred is true if no trigger visibly assigns the column. It is then derived only in the rows in which a trigger changed it.
	isInferred bool
	// sourceKeys reference the column's table from the tables with those triggers.
	sourceKeys []*foreignKey
}

// setDerivations sets target.derivations and target.hasSharedRows. sources are the written tables.
func (s *Schema) setDerivations(target *table, sources []*table, writesByTable map[*table][]rowlog.Write) {
	target.derivations = map[string]derivation{}
	for _, column := range target.storedColumns {
		if found, isDerived := s.findDerivation(target, column, sources); isDerived {
			target.derivations[column] = found
		}
		s.addFilteredStampDerivation(target, column, sources)
	}
	isCounted, isSharedThroughView, isCountedThroughView := false, false, false
	for _, source := range sources {
		for _, current := range source.triggers {
			writes := s.getFunctionWrites(current.FunctionOID)
			isSharedThroughView = isSharedThroughView || source != target && s.canShareRowThroughView(writes, source, target, writesByTable[source])
			isCountedThroughView = isCountedThroughView || s.hasCounterThroughView(writes, target)
			isConditional := writes.read[target.Name] || s.readsTable(writes, source)
			for name, kind := range writes.assignments {
				isConditional = isConditional || name.table == target.Name
				_, isDerived := target.derivations[name.column]
				isCounted = isCounted || name.table == target.Name && kind <= assignmentIncrement && !isDerived
			}
			target.hasSharedRows = target.hasSharedRows || source != target &&
				(writes.upserted[target.Name] || writes.inserted[target.Name] && isConditional) && !s.insertsOwnRow(writes, source, target, writesByTable[source])
		}
	}
	// A later write that needs the row changes its counter, which unchanged_since_landing detects.
	target.hasSharedRows = (target.hasSharedRows || isSharedThroughView && !isCountedThroughView) && !isCounted
}

func (s *Schema) findDerivation(target *table, column string, sources []*table) (found derivation, isDerived bool) {
	isAssigned, mayBeRebuilt, isDerivedThroughView := false, false, false
	for _, source := range sources {
		for _, current := range source.triggers {
			writes := s.getFunctionWrites(current.FunctionOID)
			kind := writes.getAssignmentKind(target, column)
			readsSource := s.readsTable(writes, source)
			isAssigned = isAssigned || kind != assignmentNone
			mayBeRebuilt = mayBeRebuilt || writes.hasHiddenSQL && !current.hasType(triggerBeforeRow) || writes.inserted[target.Name] && readsSource
			found.isRecomputed = found.isRecomputed || kind >= assignmentIncrement && (readsSource || writes.hasHiddenSQL)
			found.isCumulative = found.isCumulative || kind == assignmentCumulative
			isDerivedThroughView = isDerivedThroughView || s.canDeriveThroughView(current, source, target, column)
			if source != target {
				found.addSource(current, writes, source, target, column)
			}
		}
	}
	// The undo fires no trigger of a view, and the action of a foreign key has no inverse.
	found.isInferred = !isAssigned && mayBeRebuilt && !target.isConstrained(column) &&
		!slices.ContainsFunc(s.viewTriggers, func(current trigger) bool { return s.getFunctionWrites(current.FunctionOID).modified[target.Name] })
	if isDerivedThroughView {
		isOtherwiseDerived := found.isRecomputed || found.isCumulative || found.sourceKeys != nil
		return derivation{isCumulative: true, isInferred: !isOtherwiseDerived}, true
	}
	return found, found.isRecomputed || found.isCumulative || found.isInferred || found.sourceKeys != nil
}

// addSource records whether another row of source can assign the value that writes gives to column of target.
func (d *derivation) addSource(current trigger, writes *functionWrites, source, target *table, column string) {
	name := columnName{target.Name, column}
	// A later row has another key and another time, unless the trigger compares it with the present value.
	isUnique := !slices.ContainsFunc(writes.rowFields[name], func(fields []string) bool { return !source.identifiesRow(fields) }) ||
		writes.updatesOnlyChildren(current, source, target, column)
	if kind := writes.getAssignmentKind(target, column); kind < assignmentCopy || kind == assignmentCopy && !writes.read[target.Name] && (isUnique || target.isTimestampColumn(column)) {
		return
	}
	keys := slices.DeleteFunc(slices.Clone(source.foreignKeys), func(key *foreignKey) bool { return key.parent != target })
	d.isCumulative = d.isCumulative || len(keys) == 0 && !isUnique && !writes.upserted[target.Name]
	for _, key := range keys {
		if !slices.Contains(d.sourceKeys, key) {
			d.sourceKeys = append(d.sourceKeys, key)
		}
	}
}

// readsTable reports whether writes has a query of source, or of a view that can read source.
func (s *Schema) readsTable(writes *functionWrites, source *table) bool {
	return writes.read[source.Name] || slices.ContainsFunc(s.viewNames, func(name string) bool { return writes.read[name] && s.canViewRead(name, source.Name) })
}

// listDerivedColumns returns the columns of an update that only triggers may restore.
func (c *change) listDerivedColumns() []string {
	return slices.DeleteFunc(slices.Clone(c.columns), func(column string) bool {
		found, isDerived := c.table.derivations[column]
		return !isDerived || !c.isFromTrigger || c.getOperation() != model.OperationUpdate || found.isInferred && !slices.Contains(c.triggerColumns, column)
	})
}

// selectColumns returns copies of changes with the columns for which isSelected is true, and omits those without any.
func selectColumns(changes []*change, isSelected func(c *change, column string, isDerived bool) bool) (selected []*change) {
	for _, c := range changes {
		derivedColumns := c.listDerivedColumns()
		partial := *c
		partial.columns = slices.DeleteFunc(slices.Clone(c.columns), func(column string) bool { return !isSelected(c, column, slices.Contains(derivedColumns, column)) })
		if len(partial.columns) > 0 {
			selected = append(selected, &partial)
		}
	}
	return selected
}

// listStatementChanges returns what the undo's statements do of changes. A derived column in a constraint needs its position in their order.
func listStatementChanges(changes []*change) []*change {
	return selectColumns(changes, func(c *change, column string, isDerived bool) bool {
		return !c.isSharedRow && (!isDerived || c.table.isConstrained(column))
	})
}

// markSharedRows finds the rows that a trigger inserted on demand, and that reference no row which the undo deletes.
func markSharedRows(changes []*change) {
	_, index := indexChanges(changes)
	for _, c := range changes {
		c.isSharedRow = c.table.hasSharedRows && c.isFromTrigger && c.original == nil && len(c.table.Key) > 0 &&
			!slices.ContainsFunc(c.table.foreignKeys, func(key *foreignKey) bool {
				_, remover := index.findNodes(key.parent, key.ReferencedColumns, c.landed, key.Columns)
				return remover != nil
			})
	}
}

// overrideComment ends the line that the author of an undo deletes to override the triggers.
const overrideComment = " -- Delete this line to restore the original state regardless."

// buildDerivedCorrections returns the statements that restore a derived value of t where no later write can contradict it.
func (f *fileWriter) buildDerivedCorrections(t *table, changesByTable map[*table][]*change) (statements []string) {
	if len(t.Key) == 0 {
		return nil
	}
	for _, column := range t.removeStampedColumns(t.storedColumns) {
		changes := selectColumns(changesByTable[t], func(_ *change, name string, isDerived bool) bool { return isDerived && name == column })
		if update := f.writeValueSet(t, restoredImage, changes).formatUpdate(); update != "" {
			statements = append(statements, fmt.Sprintf("\n-- Triggers derive this column from several rows, so they must restore it.\n%s\n  AND (%s)%s\n;\n",
				update, f.buildCorrectionCondition(t, column, changesByTable), overrideComment))
		}
	}
	if shared := filterChanges(changesByTable[t], func(c *change) bool { return c.isSharedRow }); len(shared) > 0 {
		deletion := step{group: group{t, model.OperationDelete}, changes: shared}
		statements = append(statements, fmt.Sprintf("\n-- Triggers inserted these rows on demand. Later rows may need them, so triggers must delete them.\n%s\n  AND false%s\n;\n",
			deletion.formatStatement(f.writeDataTable(t, deletion.listDataColumns(shared), shared)+" u"), overrideComment))
	}
	return statements
}

// buildCorrectionCondition returns one line of SQL. It is true if a number differs only in its scale, or if no other row has an effect on column.
func (f *fileWriter) buildCorrectionCondition(t *table, column string, changesByTable map[*table][]*change) string {
	found := t.derivations[column]
	isNumeric := slices.Contains(t.numericColumns, column)
	var conditions []string
	for _, key := range found.sourceKeys {
		conditions = append(conditions, f.buildNoOtherSourceCondition(key, changesByTable[key.child]))
	}
	switch {
	case !found.isRecomputed || conditions == nil:
	case isNumeric: // An aggregate of no rows is NULL or 0.
		conditions = append(conditions, t.formatColumns([]string{column}, "", "coalesce(t.{column}::numeric, 0) = 0 AND coalesce({old}::numeric, 0) = 0"))
	default:
		conditions = nil
	}
	isEqual := "false"
	if isNumeric {
		isEqual = t.formatColumns([]string{column}, "", "t.{column} = {old}")
	}
	return joinNonEmpty(" OR ", isEqual, strings.Join(conditions, " AND "))
}

// buildNoOtherSourceCondition is true for a row t that no row references through key, except those of childChanges.
func (f *fileWriter) buildNoOtherSourceCondition(key *foreignKey, childChanges []*change) string {
	child := key.child
	var conditions []string
	for index, column := range key.Columns {
		conditions = append(conditions, fmt.Sprintf("s.%s = t.%s", quoteName(column), quoteName(key.ReferencedColumns[index])))
	}
	if restored := filterChanges(childChanges, func(c *change) bool { return c.original != nil }); len(restored) > 0 && len(child.Key) > 0 {
		conditions = append(conditions, fmt.Sprintf("NOT EXISTS (SELECT FROM %s u WHERE %s)",
			f.writeDataTable(child, child.listDataColumns(prefixOriginal, child.Key), restored), child.formatColumns(child.Key, " AND ", "s.{column} = {old}")))
	}
	return fmt.Sprintf("NOT EXISTS (SELECT FROM %s s WHERE %s)", child.QualifiedName, strings.Join(conditions, " AND "))
}
