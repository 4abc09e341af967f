package undo

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/rowlog"
)

// isLog reports whether target is a table, such as an audit table or a ledger, to which the undo's own
// triggers will append the reversal. Deleting the landing's entries too would revert twice.
//
// The undo is refused unless its triggers then append to target and do nothing else to it. It is also
// refused if they append to a table that is no log. writesByTable has all writes of the landing. It sets target.lacksInverseEntries.
func (s *Schema) isLog(target *table, writesByTable map[*table][]rowlog.Write) bool {
	if slices.ContainsFunc(writesByTable[target], func(write rowlog.Write) bool { return !write.IsFromTrigger || write.Before != nil }) {
		return false
	}
	// The entries of a view's trigger get no reversal, because the undo writes tables.
	if slices.ContainsFunc(s.viewTriggers, func(current trigger) bool { return s.getFunctionWrites(current.FunctionOID).inserted[target.Name] }) {
		return false
	}
	appendsAgain := false
	for source, writes := range writesByTable {
		if source == target {
			continue
		}
		visibleEvents, hiddenEvents, directedEvents := s.getAppendingEvents(source, target)
		for _, write := range writes {
			events := triggerInsert | triggerDelete
			if write.Before != nil && write.After != nil {
				events = triggerUpdate
			}
			isSymmetric := (visibleEvents|hiddenEvents)&events == events
			lacksInverse := !isSymmetric && visibleEvents&events != 0
			if directedEvents&events != 0 || lacksInverse && directedEvents&triggerUpdate != 0 {
				return false
			}
			target.lacksInverseEntries = target.lacksInverseEntries || lacksInverse
			appendsAgain = appendsAgain || isSymmetric
		}
	}
	return appendsAgain && !s.referencesInsertedRow(target, writesByTable)
}

func (t *table) hasColumnsOf(source *table) bool {
	return !slices.ContainsFunc(source.Columns, func(column catalog.Column) bool { return t.FindColumn(column.Name) < 0 })
}

// getAppendingEvents returns the events on source whose triggers insert into target, those whose triggers may do
// so, and those whose triggers do so under a condition that can differ between a write and its inverse.
func (s *Schema) getAppendingEvents(source, target *table) (visibleEvents, hiddenEvents, directedEvents int) {
	for _, current := range source.triggers {
		if s.getFunctionWrites(current.FunctionOID).modified[target.Name] {
			continue
		}
		for event := range operationNames {
			if !current.hasType(event) {
				continue
			}
			writes := s.getEventWrites(current, event)
			switch {
			case writes.dependsOnDirection:
				if writes.inserted[target.Name] {
					directedEvents |= event
				}
			case writes.inserted[target.Name]:
				visibleEvents |= event
			case writes.hasHiddenSQL:
				hiddenEvents |= event
			}
		}
	}
	return visibleEvents, hiddenEvents, directedEvents
}

// getEventWrites returns the writes that are reachable when current fires for event.
func (s *Schema) getEventWrites(current trigger, event int) *functionWrites {
	key := triggerEvent{current.FunctionOID, current.Type, event, current.ConditionalDefinition, current.OldTable, current.NewTable}
	writes := s.writesByEvent[key]
	if writes == nil {
		call := current.buildInvocation(event)
		statements, err := syntax.Parse(current.ConditionalDefinition)
		writes = newFunctionWrites()
		writes.dependsOnDirection = err != nil || len(statements) > 0 && call.dependsOnDirection(statements[0].Node.GetCreateTrigStmt().GetWhenClause())
		s.addFunctionWrites(writes, current.FunctionOID, call, map[uint32]bool{})
		s.writesByEvent[key] = writes
	}
	return writes
}

// triggerEvent has all that the result of getEventWrites depends on.
type triggerEvent struct {
	functionOID                               uint32
	triggerType, event                        int
	conditionalDefinition, oldTable, newTable string
}

// isDirectedFragment reports whether fragment of body can make a trigger append for a write and not for its inverse.
func (s *Schema) isDirectedFragment(fragment syntax.Fragment, body *syntax.Procedure, call invocation) bool {
	if fragment.IsCondition {
		return call.dependsOnDirection(fragment.Node)
	}
	isLoopQuery := body.HasLoop && (fragment.IntoTargets != nil || fragment.IsCursor)
	if !isLoopQuery && !syntax.Contains(fragment.Node, s.insertsRows) {
		return false
	}
	return call.hasDirectedFilter(fragment.Node) || syntax.Contains(fragment.Node, func(node any) bool {
		switch node.(type) {
		case *pg.CaseExpr, *pg.CoalesceExpr, *pg.BoolExpr, *pg.SubLink: // These evaluate their operands conditionally.
			return syntax.Contains(node, s.insertsRows)
		}
		return false
	})
}

// insertsRows reports whether node is INSERT, or the call of a function that visibly inserts.
func (s *Schema) insertsRows(node any) bool {
	if call, isCall := node.(*pg.FuncCall); isCall {
		_, name := syntax.SplitName(call.Funcname)
		return slices.ContainsFunc(s.functionOIDs[name], func(oid uint32) bool { return len(s.getFunctionWrites(oid).inserted) > 0 })
	}
	_, isInsert := node.(*pg.InsertStmt)
	return isInsert
}

// receivesAppends reports whether a trigger of a written table visibly inserts into target.
func (s *Schema) receivesAppends(target *table, tables []*table) bool {
	return slices.ContainsFunc(tables, func(source *table) bool {
		visibleEvents, _, directedEvents := s.getAppendingEvents(source, target)
		return visibleEvents|directedEvents != 0
	})
}

// referencesInsertedRow reports whether a new row of target references a row that the undo deletes.
func (s *Schema) referencesInsertedRow(target *table, writesByTable map[*table][]rowlog.Write) bool {
	return slices.ContainsFunc(target.foreignKeys, func(key *foreignKey) bool {
		parentWrites := writesByTable[key.parent]
		if !slices.ContainsFunc(parentWrites, func(write rowlog.Write) bool { return !write.IsFromTrigger }) {
			return false // The parent can be a log too.
		}
		parentKeys := listInsertedValues(parentWrites, key.ReferencedColumns)
		for values := range listInsertedValues(writesByTable[target], key.Columns) {
			if parentKeys[values] {
				return true
			}
		}
		return false
	})
}

// listInsertedValues returns the set of values that the readable rows which writes insert have in columns.
func listInsertedValues(writes []rowlog.Write, columns []string) map[string]bool {
	inserted := map[string]bool{}
	for _, write := range writes {
		if rows, err := write.Parse(); err == nil && write.Before == nil {
			if values, hasValues := rowlog.GetValues(rows.After, columns); hasValues {
				inserted[rowlog.FormatKey(make([]string, len(values)), values)] = true
			}
		}
	}
	return inserted
}
