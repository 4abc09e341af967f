package shadow

import (
	"context"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// PostgreSQL runs cascades and triggers row by row. Staging runs a statement's cascades first, and
// then each trigger action for all rows. This file declines the changes for which that can matter.

// addCallOrderGuard declines two calls of action with different values for one row, unless they commute.
// If the statement's rows have an order, nothing may read the values between two calls either.
func (p *planner) addCallOrderGuard(ctx context.Context, action triggerAction) error {
	update := action.Join(&pg.RangeVar{Schemaname: temporarySchema, Relname: action.calls.Name, Inh: true}).GetUpdateStmt()
	if update == nil || len(action.Fields) == 0 || len(action.Target.Key) == 0 {
		return nil
	}
	isObserved, err := p.hasObservedColumns(ctx, action)
	if err != nil || (action.IsCommutative && (!isObserved || !p.hasRowOrder)) {
		return err
	}
	var parts printer
	alias := getAlias(update.Relation)
	sql := fmt.Sprintf(`SELECT FROM %s %s, %s WHERE %s GROUP BY %s HAVING pg_catalog.count(DISTINCT ROW(%s)::pg_catalog.text) OPERATOR(pg_catalog.>) 1`,
		action.Target.QualifiedName, syntax.QuoteIdentifier(alias), action.calls.QualifiedName, parts.formatExpression(update.WhereClause),
		joinColumns(alias, action.Target.Key), joinColumns(action.calls.Name, action.calls.ListColumnNames()))
	if parts.err != nil {
		return parts.err
	}
	return p.addGuard(ctx, guard{sql, newDeclination("a trigger updates one row of %s several times, and the result can depend on the order of its rows", action.Target.QualifiedName)})
}

// isOrderDependent must be called after the cascades of action.position are added, and before its actions are.
func (p *planner) isOrderDependent(action triggerAction) bool {
	isWrittenSince := func(position int, root *catalog.Table) bool {
		t := p.findTable(root.OID)
		for ; t != nil && position <= p.getPosition(); position++ {
			if t.isWrittenAt(position) {
				return true
			}
		}
		return false
	}
	isWrittenByCascade := func(root *catalog.Table) bool { return isWrittenSince(action.position+1, root) }
	switch {
	// The calls of a BEFORE trigger run during the statement.
	case action.isBefore && (len(action.ReadTables) > 0 || isWrittenSince(action.position, action.Target)):
		return true
	case slices.ContainsFunc(action.ReadTables, isWrittenByCascade) || (!action.IsAdditive && isWrittenByCascade(action.Target)):
		return true
	}
	return slices.ContainsFunc(p.triggerActions, func(other triggerAction) bool {
		commutes := other == action || other.Target != action.Target || (action.IsAdditive && other.IsAdditive)
		return other.position >= action.position && (!commutes || slices.Contains(action.ReadTables, other.Target))
	})
}

// addInterleavingGuards declines a key that calls both action and one of others on the same table, if
// a CHECK constraint or a trigger of that table can read the intermediate values.
func (p *planner) addInterleavingGuards(ctx context.Context, action triggerAction, others []triggerAction) error {
	isObserved, err := p.hasObservedColumns(ctx, action)
	if err != nil || !isObserved {
		return err
	}
	violation := newDeclination("its triggers update %s twice for one row, and a CHECK constraint or a trigger reads the values in between", action.Target.QualifiedName)
	for _, other := range others {
		for _, calls := range action.calls.fragments {
			index := slices.IndexFunc(other.calls.fragments, func(candidate *fragment) bool { return candidate.owner == calls.owner })
			if other.Target != action.Target || index < 0 {
				continue
			}
			p.addGuardStep(calls.owner, func(w workspace) string {
				return fmt.Sprintf(`SELECT * FROM (SELECT %s FROM %s INTERSECT SELECT %[1]s FROM %[3]s) origins`, originColumn, calls.getName(w), other.calls.fragments[index].getName(w))
			}, violation)
		}
	}
	return nil
}

// hasObservedColumns is true if a CHECK constraint or a trigger can read a column that action sets.
func (p *planner) hasObservedColumns(ctx context.Context, action triggerAction) (bool, error) {
	target, err := p.resolveTarget(ctx, &pg.RangeVar{Schemaname: action.Target.Schema, Relname: action.Target.Name})
	if err != nil {
		return false, err
	}
	columns := describeModification(action.Join(&pg.RangeVar{}), target).columns
	triggers, err := p.inspectTriggers(ctx, target, p.program.Catalog.ListLeaves(target.OID), routine.Writes{Updates: len(columns) > 0, AssignedColumns: columns})
	hasReadingTrigger := slices.ContainsFunc(triggers, func(trigger *routine.Trigger) bool { return len(trigger.TimestampColumns) == 0 })
	return hasReadingTrigger || target.includesColumn(columns, target.listCheckedColumns()), err
}

// listCheckedColumns returns the columns that the CHECK constraints of t read.
func (t *table) listCheckedColumns() (names []string) {
	for _, constraint := range t.facts.Constraints {
		syntax.Walk(syntax.ParseExpression(constraint.Condition), func(node any) bool {
			column, isColumn := node.(*pg.ColumnRef)
			if isColumn {
				_, name := syntax.SplitName(column.Fields)
				names = addDistinct(names, name)
			}
			return true
		})
	}
	if slices.Contains(names, "*") {
		return t.ListColumnNames()
	}
	return names
}
