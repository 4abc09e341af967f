package shadow

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// PostgreSQL runs cascades and triggers row by row. Staging runs a statement's cascades first, and
// then each trigger action for all rows. This file declines the changes for which that can matter.

// formatReachedRows returns the FROM and WHERE clauses that join the calls of a to the rows of its target, and the key of those rows.
// It returns "" for a DELETE.
func (a triggerAction) formatReachedRows(parts *printer) (clauses, key string) {
	update := a.Join(&pg.RangeVar{Schemaname: temporarySchema, Relname: a.calls.Name, Inh: true}).GetUpdateStmt()
	if update == nil || len(a.Target.Key) == 0 {
		return "", ""
	}
	alias := getAlias(update.Relation)
	return fmt.Sprintf(`FROM %s %s, %s WHERE %s`, a.Target.QualifiedName, syntax.QuoteIdentifier(alias), a.calls.QualifiedName, parts.formatExpression(update.WhereClause)),
		joinColumns(alias, a.Target.Key)
}

// addCallOrderGuard declines two different calls of action for one row, whether or not the statement's rows have an order,
// unless they commute and nothing can tell their order from the values between them.
func (p *planner) addCallOrderGuard(ctx context.Context, action triggerAction) error {
	var parts printer
	clauses, key := action.formatReachedRows(&parts)
	if clauses == "" || len(action.Fields) == 0 {
		return nil
	}
	target, columns, err := p.describeAction(ctx, action)
	if err != nil {
		return err
	}
	isRead, err := p.hasReadingTrigger(ctx, target, p.listObservedWrites(action, columns))
	formatDifference := func(fieldNames []string) string {
		return fmt.Sprintf(`pg_catalog.count(DISTINCT ROW(%s)::pg_catalog.text) OPERATOR(pg_catalog.>) 1`, joinColumns(action.calls.Name, fieldNames))
	}
	var conditions []string
	if len(action.OrderedFieldNames) > 0 {
		conditions = append(conditions, formatDifference(action.OrderedFieldNames))
	}
	// Values that move in one direction stay within their bounds if the last one does.
	boundedColumns, hasOnlyBounds := target.listBoundedColumns(columns)
	for _, name := range boundedColumns {
		addend := action.FindAddend(name)
		hasOnlyBounds = hasOnlyBounds && addend != nil
		conditions = append(conditions, fmt.Sprintf(`(pg_catalog.bool_or(%[1]s OPERATOR(pg_catalog.<) 0) AND pg_catalog.bool_or(%[1]s OPERATOR(pg_catalog.>) 0))
			OR (pg_catalog.bool_or(%[1]s IS NULL) AND pg_catalog.bool_or(%[1]s IS NOT NULL))`, "("+parts.formatExpression(addend)+")::pg_catalog.numeric"))
	}
	if isRead || !hasOnlyBounds {
		conditions = []string{formatDifference(action.calls.ListColumnNames())}
	}
	if err != nil || parts.err != nil || len(conditions) == 0 {
		return cmp.Or(err, parts.err)
	}
	sql := fmt.Sprintf(`SELECT %s GROUP BY %s HAVING %s`, clauses, key, strings.Join(conditions, " OR "))
	return p.addGuard(ctx, guard{sql, newDeclination("a trigger updates one row of %s several times, and the result can depend on the order of its rows", action.Target.QualifiedName)})
}

// listBoundedColumns returns those of changedColumns that CHECK constraints read. hasOnlyBounds is true if those
// constraints are valid, and only compare such a column by <, <=, > or >= with a value that does not change.
func (t *table) listBoundedColumns(changedColumns []string) (names []string, hasOnlyBounds bool) {
	readsChangedColumn := func(expression *pg.Node) bool {
		return syntax.Contains(expression, func(node any) bool {
			column, isColumn := node.(*pg.ColumnRef)
			_, name := syntax.SplitName(column.GetFields())
			return isColumn && (t.FindColumn(name) < 0 || t.includesColumn(changedColumns, []string{name}))
		})
	}
	for _, constraint := range t.facts.Constraints {
		for _, conjunct := range syntax.ListConjuncts(syntax.ParseExpression(constraint.Condition)) {
			if !readsChangedColumn(conjunct) {
				continue
			}
			comparison := conjunct.GetAExpr()
			_, name := syntax.SplitName(comparison.GetLexpr().GetColumnRef().GetFields())
			isBound := comparison.GetKind() == pg.A_Expr_Kind_AEXPR_OP && slices.Contains([]string{"<", "<=", ">", ">="}, strings.Join(syntax.GetNames(comparison.Name), "."))
			if !constraint.IsValid || !isBound || !slices.Contains(changedColumns, name) || readsChangedColumn(comparison.Rexpr) {
				return nil, false
			}
			names = addDistinct(names, name)
		}
	}
	return names, true
}

// addSharedRowGuard declines a row that both action and other update, if a trigger or a CHECK constraint can tell their order.
func (p *planner) addSharedRowGuard(ctx context.Context, action, other triggerAction) error {
	if other.Target != action.Target || !p.isActionExpected(other) {
		return nil
	}
	target, columns, err := p.describeAction(ctx, action)
	if err != nil {
		return err
	}
	_, otherColumns, err := p.describeAction(ctx, other)
	if err != nil {
		return err
	}
	isObserved, err := p.hasReadingTrigger(ctx, target, routine.Writes{Updates: true, AssignedColumns: slices.Concat(columns, otherColumns)})
	isObserved = isObserved || (target.includesColumn(columns, target.listCheckedColumns()) && target.includesColumn(otherColumns, target.listCheckedColumns()))
	var parts printer
	clauses, key := action.formatReachedRows(&parts)
	otherClauses, otherKey := other.formatReachedRows(&parts)
	if err != nil || parts.err != nil || !isObserved || clauses == "" || otherClauses == "" {
		return cmp.Or(err, parts.err)
	}
	sql := fmt.Sprintf(`SELECT %s AND (%s) IN (SELECT %s %s)`, clauses, key, otherKey, otherClauses)
	return p.addGuard(ctx, guard{sql, newDeclination("two of its triggers' updates reach one row of %s, and a CHECK constraint or a trigger reads the values in between", action.Target.QualifiedName)})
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

// describeAction returns the table that action writes, and the columns that it sets.
func (p *planner) describeAction(ctx context.Context, action triggerAction) (target *table, columns []string, err error) {
	target, err = p.resolveTarget(ctx, &pg.RangeVar{Schemaname: action.Target.Schema, Relname: action.Target.Name})
	if err != nil {
		return nil, nil, err
	}
	return target, describeModification(action.Join(&pg.RangeVar{}), target).columns, nil
}

// hasReadingTrigger is true if writes can fire a trigger of t that does more than set a timestamp.
func (p *planner) hasReadingTrigger(ctx context.Context, t *table, writes routine.Writes) (bool, error) {
	triggers, err := p.inspectTriggers(ctx, t, p.program.Catalog.ListLeaves(t.OID), writes)
	return slices.ContainsFunc(triggers, func(trigger *routine.Trigger) bool { return len(trigger.TimestampColumns) == 0 }), err
}

// hasObservedColumns is true if a CHECK constraint can read a column that action sets,
// or a trigger can that action or another consequence of the statement fires.
func (p *planner) hasObservedColumns(ctx context.Context, action triggerAction) (bool, error) {
	target, columns, err := p.describeAction(ctx, action)
	if err != nil {
		return false, err
	}
	isRead, err := p.hasReadingTrigger(ctx, target, p.listObservedWrites(action, columns))
	return isRead || target.includesColumn(columns, target.listCheckedColumns()), err
}

// listObservedWrites returns what action, which sets columns, and the statement's other consequences do to its target.
func (p *planner) listObservedWrites(action triggerAction, columns []string) routine.Writes {
	writes := routine.Writes{AssignedColumns: columns}
	for _, write := range p.listStatementWrites(action.Target) {
		if write.cascadeLevel > 0 {
			writes.Deletes = writes.Deletes || write.deletes
			writes.AssignedColumns = slices.Concat(writes.AssignedColumns, write.columns)
		}
	}
	writes.Updates = len(writes.AssignedColumns) > 0
	return writes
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
