package undo

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/rowlog"
)

// isLog reports whether target is a table, such as an audit table or a ledger, to which the undo's own
// triggers will append the reversal. Deleting the landing's entries too would revert twice.
//
// The undo is refused unless its triggers then append to target and do nothing else to it. It is also
// refused if they append to a table that is no log. writesByTable has all writes of the landing.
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
			if directedEvents&events != 0 || !isSymmetric && visibleEvents&events != 0 {
				return false
			}
			appendsAgain = appendsAgain || isSymmetric
		}
	}
	return appendsAgain && !s.referencesInsertedRow(target, writesByTable)
}

// getAppendingEvents returns the events on source whose triggers insert into target, those whose triggers may do
// so, and those whose triggers do so under a condition that can differ between a write and its inverse.
func (s *Schema) getAppendingEvents(source, target *table) (visibleEvents, hiddenEvents, directedEvents int) {
	for _, current := range source.triggers {
		writes := s.getFunctionWrites(current.FunctionOID)
		switch {
		case writes.modified[target.Name]:
		case writes.dependsOnDirection || current.hasDirectedCondition():
			if writes.inserted[target.Name] {
				directedEvents |= current.Type
			}
		case writes.inserted[target.Name]:
			visibleEvents |= current.Type
		case writes.hasHiddenSQL:
			hiddenEvents |= current.Type
		}
	}
	return visibleEvents, hiddenEvents, directedEvents
}

func (t trigger) hasDirectedCondition() bool {
	statements, err := syntax.Parse(t.ConditionalDefinition)
	return err != nil || len(statements) > 0 && dependsOnDirection(statements[0].Node.GetCreateTrigStmt().GetWhenClause())
}

// dependsOnDirection reports whether condition reads anything but the trigger's own variables,
// such as TG_OP, and whether a value differs between OLD and NEW.
func dependsOnDirection(condition *pg.Node) (depends bool) {
	syntax.Walk(condition, func(node any) bool {
		switch node := node.(type) {
		case *pg.A_Expr:
			_, operator := syntax.SplitName(node.Name)
			left := syntax.GetNames(node.Lexpr.GetColumnRef().GetFields())
			right := syntax.GetNames(node.Rexpr.GetColumnRef().GetFields())
			comparesVersions := len(left) > 0 && len(right) > 0 && slices.Equal(left[1:], right[1:]) && slices.Contains([]string{"oldnew", "newold"}, left[0]+right[0])
			return !comparesVersions || operator != "=" && operator != "<>"
		case *pg.ColumnRef:
			depends = depends || !strings.HasPrefix(syntax.GetNames(node.Fields)[0], "tg_")
		}
		return true
	})
	return depends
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
