package shadow

// Staging runs each UPDATE of a trigger for all its calls, in any order. Guards therefore require one of these for each row:
//
//  1. Only one such UPDATE reaches it, and all its calls assign the same values. Every order is then the same sequence.
//  2. All the UPDATEs of its table are counters, no amount is rounded, and no partial sum can overflow.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// exactTypeLimits has, for each type whose additions are exact, the least magnitude that can overflow.
var exactTypeLimits = map[uint32]string{pgtype.Int2OID: "32768", pgtype.Int4OID: "2147483648", pgtype.Int8OID: "9223372036854775808", pgtype.NumericOID: ""}

// getUpdate returns the statement of a for the rows of a.calls, or nil for a DELETE.
func (a triggerAction) getUpdate() *pg.UpdateStmt {
	return a.Join(&pg.RangeVar{Schemaname: temporarySchema, Relname: a.calls.Name, Inh: true}).GetUpdateStmt()
}

// formatReachedRows returns the FROM and WHERE clauses that join the calls of an UPDATE to the rows of its target, and the key of those rows.
func (a triggerAction) formatReachedRows(parts *printer) (clauses, key string) {
	update := a.getUpdate()
	alias := getAlias(update.Relation)
	return fmt.Sprintf(`FROM %s %s, %s WHERE %s`, a.Target.QualifiedName, syntax.QuoteIdentifier(alias), a.calls.QualifiedName, parts.formatExpression(update.WhereClause)),
		joinColumns(alias, a.Target.Key)
}

// addCallGuards takes the actions that one write fires, before any of them is executed.
func (p *planner) addCallGuards(ctx context.Context, actions []triggerAction) error {
	updates := map[*catalog.Table][]triggerAction{}
	var targets []*catalog.Table
	for _, action := range actions {
		err := p.checkActionSearchPath(ctx, action)
		if err != nil {
			return err
		}
		if action.getUpdate() != nil && len(action.Target.Key) > 0 {
			updates[action.Target] = append(updates[action.Target], action)
			targets = addDistinct(targets, action.Target)
		}
	}
	for _, target := range targets {
		guards, err := p.listCallGuards(ctx, updates[target])
		for index := 0; err == nil && index < len(guards); index++ {
			err = p.addGuard(ctx, guard{guards[index],
				newDeclination("its triggers update one row of %s several times, and the result can depend on the order of those updates", target.QualifiedName)})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listCallGuards returns queries for the rows that meet neither rule. All of updates have one target.
func (p *planner) listCallGuards(ctx context.Context, updates []triggerAction) (queries []string, err error) {
	areCounters := len(updates) == 1 || !slices.ContainsFunc(updates, func(action triggerAction) bool { return action.AssignsConstant })
	for index := 0; areCounters && index < len(updates); index++ {
		areCounters, err = p.isCounter(ctx, updates[index])
		if err != nil {
			return nil, err
		}
	}
	var parts printer
	for index, action := range updates {
		clauses, key := action.formatReachedRows(&parts)
		isShared := areCounters && len(updates) > 1
		var conditions []string
		if !isShared {
			conditions = append(conditions, fmt.Sprintf(`pg_catalog.count(DISTINCT ROW(%s)::pg_catalog.text) OPERATOR(pg_catalog.>) 1`, joinColumns(action.calls.Name, action.AssignedFieldNames)))
		}
		if areCounters {
			conditions = append(conditions, formatDisjunction(action.listInexactSums(&parts, len(updates))))
		}
		if (isShared || len(action.AssignedFieldNames) > 0) && !slices.Contains(conditions, formatDisjunction(nil)) {
			queries = append(queries, fmt.Sprintf(`SELECT %s GROUP BY %s HAVING %s`, clauses, key, strings.Join(conditions, " AND ")))
		}
		for otherIndex := 0; !areCounters && otherIndex < index; otherIndex++ {
			otherClauses, otherKey := updates[otherIndex].formatReachedRows(&parts)
			queries = append(queries, fmt.Sprintf(`SELECT %s AND (%s) IN (SELECT %s %s)`, clauses, key, otherKey, otherClauses))
		}
	}
	return queries, parts.err
}

// listInexactSums returns the conditions, on the calls of the counter a for one row, under which an amount is rounded or a partial sum
// can overflow. Each of the updateCount counters of that table may use an equal share of the distance to the limit.
func (a triggerAction) listInexactSums(parts *printer, updateCount int) (conditions []string) {
	for _, name := range slices.Sorted(maps.Keys(a.Amounts)) {
		column := a.Target.Columns[a.Target.FindColumn(name)]
		limit := exactTypeLimits[column.TypeOID]
		var precision, scale int
		_, err := fmt.Sscanf(column.TypeName, "numeric(%d,%d)", &precision, &scale)
		if err == nil {
			limit = fmt.Sprintf("1e%d", precision-scale)
		}
		if limit == "" {
			continue
		}
		magnitudes := []string{fmt.Sprintf(`pg_catalog.max(pg_catalog.abs(%s::pg_catalog.numeric))`, joinColumns(getAlias(a.getUpdate().Relation), []string{name}))}
		for _, term := range a.Amounts[name] {
			amount := "(" + parts.formatExpression(term) + ")::pg_catalog.numeric"
			conditions = append(conditions, fmt.Sprintf(`pg_catalog.bool_or(%s OPERATOR(pg_catalog.<>) pg_catalog.round(%[1]s, %d))`, amount, scale))
			magnitudes = append(magnitudes, fmt.Sprintf(`(COALESCE(pg_catalog.sum(pg_catalog.abs(%s)), 0) OPERATOR(pg_catalog.*) %d)`, amount, updateCount))
		}
		conditions = append(conditions, fmt.Sprintf(`(%s) OPERATOR(pg_catalog.>=) %s`, strings.Join(magnitudes, " OPERATOR(pg_catalog.+) "), limit))
	}
	return conditions
}

// isCounter is true if action only adds integers or numerics to columns of such types, and nothing can read the partial sums.
func (p *planner) isCounter(ctx context.Context, action triggerAction) (bool, error) {
	if action.Amounts == nil {
		return false, nil
	}
	target, err := p.resolveTarget(ctx, &pg.RangeVar{Schemaname: action.Target.Schema, Relname: action.Target.Name})
	if err != nil {
		return false, err
	}
	columns := describeModification(action.Join(&pg.RangeVar{}), target).columns
	triggers, err := p.inspectTriggers(ctx, target, p.program.Catalog.ListLeaves(target.OID), routine.Writes{Updates: true, AssignedColumns: columns})
	isRead := slices.ContainsFunc(triggers, func(trigger *routine.Trigger) bool { return len(trigger.TimestampColumns) == 0 })
	if err != nil || isRead || target.includesColumn(columns, target.listEvaluatedColumns()) {
		return false, err
	}
	return p.hasExactTypes(ctx, action)
}

// hasExactTypes has PostgreSQL resolve the assignments of action. They must call only its own functions, and each term must have an exact type.
func (p *planner) hasExactTypes(ctx context.Context, action triggerAction) (bool, error) {
	var parts printer
	update := action.getUpdate()
	var values []string
	for _, assignment := range update.TargetList {
		values = append(values, parts.formatExpression(assignment.GetResTarget().Val))
	}
	var terms []string
	for name, amounts := range action.Amounts {
		terms = append(terms, joinColumns(getAlias(update.Relation), []string{name}))
		for _, amount := range amounts {
			terms = append(terms, parts.formatExpression(amount))
		}
		// The result's description has the base type of a domain.
		_, isExact := exactTypeLimits[action.Target.Columns[action.Target.FindColumn(name)].TypeOID]
		if !isExact {
			return false, nil
		}
	}
	sql := fmt.Sprintf(`SELECT %s FROM %s %s, %s`, strings.Join(slices.Concat(values, terms), ", "),
		action.Target.QualifiedName, syntax.QuoteIdentifier(getAlias(update.Relation)), action.calls.QualifiedName)
	if parts.err != nil {
		return false, parts.err
	}
	bound, err := relational.Bind(ctx, p.connection, sql)
	_, isUnsupported := errors.AsType[*relational.UnsupportedError](err)
	if isUnsupported {
		return false, nil
	}
	if err != nil || slices.ContainsFunc(bound.Functions, func(called relational.Function) bool { return !called.IsBuiltIn || called.Volatility == "v" }) {
		return false, err
	}
	description, err := p.connection.PgConn().Prepare(ctx, "", sql, nil)
	if err != nil {
		return false, err
	}
	return !slices.ContainsFunc(description.Fields[len(values):], func(field pgconn.FieldDescription) bool {
		_, isExact := exactTypeLimits[field.DataTypeOID]
		return !isExact
	}), nil
}

// listEvaluatedColumns returns the columns that a CHECK constraint, a generated column, or an index's expression or predicate reads.
func (t *table) listEvaluatedColumns() (names []string) {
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
	if slices.ContainsFunc(names, func(name string) bool { return t.FindColumn(name) < 0 }) {
		return t.ListColumnNames() // That is the whole row.
	}
	for _, column := range t.facts.Columns {
		if column.Generation != "" {
			names = append(names, column.Inputs...)
		}
	}
	for _, index := range t.facts.Indexes {
		if index.Expressions != "" || index.Predicate != "true" {
			names = append(names, index.Columns...)
		}
	}
	return names
}

// checkTriggerWrite follows the steps for analyzed, a trigger's UPDATE or DELETE of target. Staging finds the rows of all
// calls before the first is executed, and checks the constraints between rows after the last.
func (p *planner) checkTriggerWrite(ctx context.Context, target *table, analyzed *analyzedSQL) error {
	for _, write := range target.ownWrites {
		if write.position != p.getPosition() {
			continue
		}
		isConstrained := slices.ContainsFunc(target.facts.Indexes, func(index indexFacts) bool {
			return index.IsUnique && target.includesColumn(write.columns, index.Columns)
		}) || slices.ContainsFunc(target.facts.ForeignKeys, func(key foreignKey) bool {
			return p.program.Catalog.GetRoot(key.ChildOID) == target.Table && target.includesColumn(write.columns, key.ChildColumns)
		})
		triggers, err := p.inspectTriggers(ctx, target, target.leaves, routine.Writes{Deletes: write.deletes})
		switch {
		case err != nil:
			return err
		case target.includesColumn(write.columns, analyzed.Target.ListColumns()):
			return unsupported.New(unsupported.UseRanges, "a trigger updates %s under a condition on a column that it sets", target.QualifiedName)
		case isConstrained:
			return unsupported.New(unsupported.UseRanges, "a trigger updates a unique or foreign key column of %s", target.QualifiedName)
		case slices.ContainsFunc(triggers, func(trigger *routine.Trigger) bool { return trigger.IsBefore }):
			return unsupported.New(unsupported.UseRanges, "a trigger deletes from %s, which has a BEFORE DELETE trigger", target.QualifiedName)
		}
	}
	return nil
}
