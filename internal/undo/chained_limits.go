package undo

// This file finds the values that the triggers of a counter's table derive from an increment. A read of one counts as a read of the counter.

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// addChainedWrites records in d what the triggers of target, the counter's table, write. oid identifies the function with the increment.
func addChainedWrites(d *dependencySearch, target *table, oid uint32) {
	triggers := slices.DeleteFunc(slices.Clone(target.triggers), func(current trigger) bool { return current.FunctionOID == oid || !current.hasType(triggerUpdate) })
	stampedColumns := d.schema.listStampedColumns(target)
	for previousCount := 0; previousCount < len(d.columns); {
		previousCount = len(d.columns)
		for _, current := range triggers {
			columns, isComplete := d.schema.listTriggerColumns(target, current)
			if !isComplete || len(mergeColumns(stampedColumns, columns)) > len(stampedColumns) {
				d.writtenTables = append(d.writtenTables, target.Name)
			}
			if len(columns) == 0 || !d.triggerReadsColumn(current) && !d.triggerReadsWholeRow(current) {
				continue
			}
			for _, column := range columns {
				d.columns = mergeColumns(d.columns, append([]string{column}, target.dependentColumns[column]...))
			}
		}
	}
	addChainedTables(d, target, triggers, oid)
}

// addChainedTables is the part of addChainedWrites for the other tables that triggers write, directly or through further triggers.
func addChainedTables(d *dependencySearch, target *table, triggers []trigger, oid uint32) {
	isReached := d.schema.findReachedTables([]*table{{triggers: triggers}}, slices.Collect(maps.Values(d.schema.tables)))
	delete(isReached, target)
	for reached := range isReached {
		triggers = append(triggers, reached.triggers...)
		d.writtenTables = append(d.writtenTables, reached.Name)
		for _, current := range reached.triggers {
			for name := range d.schema.getFunctionWrites(current.FunctionOID).assignments {
				if name.table == target.Name && current.FunctionOID != oid {
					d.columns = mergeColumns(d.columns, append([]string{name.column}, target.dependentColumns[name.column]...))
				}
			}
		}
	}
	for _, current := range triggers {
		for name := range d.schema.getFunctionWrites(current.FunctionOID).assignments {
			if name.table != target.Name {
				d.chainedColumns = append(d.chainedColumns, name)
			}
		}
	}
}

// canReadChainedValue reports whether the triggers of target derive a value from column that the function with oid can read.
func (s *Schema) canReadChainedValue(oid uint32, target *table, column string) bool {
	search := dependencySearch{schema: s, columns: []string{column}}
	addChainedWrites(&search, target, oid)
	return len(search.columns) > 1 || slices.ContainsFunc(search.writtenTables, func(name string) bool {
		return slices.ContainsFunc(s.listTablesByName(name), func(written *table) bool { return s.readsTable(s.getFunctionWrites(oid), written) })
	})
}

// listTriggerColumns returns the columns of target that its trigger current assigns. isComplete is false if it can assign others.
func (s *Schema) listTriggerColumns(target *table, current trigger) (columns []string, isComplete bool) {
	writes := s.getFunctionWrites(current.FunctionOID)
	isComplete = !writes.hasHiddenSQL
	for name := range writes.assignments {
		if name.table == target.Name {
			columns = append(columns, name.column)
		}
	}
	if current.hasType(triggerBeforeRow) {
		for _, fragment := range writes.flow.fragments {
			columns = append(columns, target.listAssignedColumns(fragment)...)
			isComplete = isComplete && !slices.Contains(fragment.ListTargets(), "new")
		}
	}
	return columns, isComplete
}

// triggerReadsColumn reports whether the condition or the function of current names one of d.columns, also in a string.
func (d dependencySearch) triggerReadsColumn(current trigger) (isRead bool) {
	hasHiddenSQL := d.schema.walkReachedNodes(append(listStatements(d.schema.getBody(current.FunctionOID)), current.parseCondition()), func(node any) {
		reference, _ := node.(*pg.ColumnRef)
		constant, _ := node.(*pg.A_Const)
		selection, _ := node.(*pg.A_Indirection)
		_, name := syntax.SplitName(reference.GetFields())
		isRead = isRead || slices.Contains(d.columns, name) || slices.Contains(d.columns, constant.GetSval().GetSval()) ||
			slices.ContainsFunc(selection.GetIndirection(), func(field *pg.Node) bool { return slices.Contains(d.columns, field.GetString_().GetSval()) })
	})
	return isRead || hasHiddenSQL
}

// triggerReadsWholeRow reports whether current uses a whole row of its table, other than to return it or to compare OLD with NEW.
func (d dependencySearch) triggerReadsWholeRow(current trigger) (isRead bool) {
	statements := []*pg.Node{current.parseCondition()}
	if body := d.schema.getBody(current.FunctionOID); body != nil {
		for _, fragment := range body.Fragments {
			if !fragment.IsReturn || syntax.Contains(fragment.Node, func(node any) bool { return d.schema.listCallees(node) != nil }) {
				statements = append(statements, fragment.Node)
			}
		}
	}
	for _, statement := range statements {
		rowNames := slices.Concat(writtenRowNames, d.tableNames, d.listAliases(statement))
		syntax.Walk(statement, func(node any) bool {
			reference, _ := node.(*pg.ColumnRef)
			isRead = isRead || isRowReference(reference, rowNames)
			return !isRowChangeTest(node)
		})
	}
	return isRead
}

// isRowReference reports whether reference is "name" or "name.*" for one of rowNames.
func isRowReference(reference *pg.ColumnRef, rowNames []string) bool {
	names := syntax.GetNames(reference.GetFields())
	return (len(names) == 1 || len(names) == 2 && names[1] == "*") && slices.Contains(rowNames, names[0])
}

// isRowChangeTest reports whether node tests OLD and NEW for equality. Its result is the same for every increment.
func isRowChangeTest(node any) bool {
	comparison, _ := node.(*pg.A_Expr)
	_, operator := syntax.SplitName(comparison.GetName())
	return (operator == "=" || operator == "<>") && !slices.ContainsFunc([]*pg.Node{comparison.Lexpr, comparison.Rexpr}, func(operand *pg.Node) bool {
		if fields := operand.GetRowExpr().GetArgs(); len(fields) == 1 {
			operand = fields[0]
		}
		return !isRowReference(operand.GetColumnRef(), writtenRowNames)
	})
}

// readsChainedColumn reports whether root can read one of d.chainedColumns. The parameters are those of searchExpression.
func (d dependencySearch) readsChainedColumn(root *pg.Node, isInScope bool, isIgnored map[any]bool) bool {
	scopes := []*pg.Node{root}
	if isInScope {
		scopes = append(scopes, d.listSourceItems()...)
	}
	isUsed := d.schema.findUsedColumns(root, isIgnored)
	return slices.ContainsFunc(d.chainedColumns, func(name columnName) bool {
		return (isUsed[name.column] || isUsed["*"]) && syntax.Contains(scopes, func(node any) bool {
			relation, _ := node.(*pg.RangeVar)
			return relation.GetRelname() == name.table
		})
	})
}
