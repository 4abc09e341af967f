package analyzer

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// openTarget opens the table that a statement writes. The result's base is nil
// for a temporary table, and for a relation whose writes are not analyzed.
func (a *analyzer) openTarget(name *pg.RangeVar, env environment) *relation {
	target := a.openStoredRelation(name, true, env)
	target.name = name.Relname
	return target.applyAlias(name.Alias)
}

// isWritable reports whether a write to a column of r is one to the same column of r.base.
func (r *relation) isWritable(current *column) bool { return r.base != nil && current.access == r.base }

func (a *analyzer) analyzeUpdate(statement *pg.UpdateStmt, env environment) *relation {
	env = a.enterLevel(statement.WithClause, env)
	target := a.openFilteredTarget(statement.Relation, statement.FromClause, statement.WhereClause, env)
	changedColumns := a.analyzeAssignments(target, statement.TargetList, []*pg.Node{statement.WhereClause}, env)
	return a.analyzeReturning(statement.ReturningList, target, func(name string) bool { return !slices.Contains(changedColumns, name) }, env)
}

func (a *analyzer) analyzeDelete(statement *pg.DeleteStmt, env environment) *relation {
	env = a.enterLevel(statement.WithClause, env)
	target := a.openFilteredTarget(statement.Relation, statement.UsingClause, statement.WhereClause, env)
	a.addWrite(&write{operation: operationDelete, target: target.base}, env)
	return a.analyzeReturning(statement.ReturningList, target, func(string) bool { return true }, env)
}

func (a *analyzer) openFilteredTarget(name *pg.RangeVar, from []*pg.Node, condition *pg.Node, env environment) *relation {
	target := a.openTarget(name, env)
	env.scope.addItems(newItemScope(target))
	a.addFromItems(from, env)
	a.applyCondition(condition, env.scope.listColumns(), env)
	if target.base != nil {
		target.base.isPlainTarget = true
		target.base.selectingColumns = target.base.columns
		a.recordRechecks(target.base, condition)
	}
	return target
}

// recordRechecks handles expressions that PostgreSQL evaluates a second time if a row
// of target was updated after the statement began. A function would repeat its writes.
func (a *analyzer) recordRechecks(target *access, expressions any) {
	if target != nil && a.callsWriter(expressions) {
		target.readsVersion = true
	}
}

// analyzeAssignments analyzes a SET list and returns the columns that can change. conditions are true for each updated row.
func (a *analyzer) analyzeAssignments(target *relation, assignments, conditions []*pg.Node, env environment) []string {
	update := &write{operation: operationUpdate, target: target.base}
	a.recordRechecks(target.base, assignments)
	for _, node := range assignments {
		assignment := node.GetResTarget()
		assigned, value := target.getColumn(assignment.Name), syntax.GetAssignedValue(assignment.Val)
		if !target.isWritable(assigned) {
			a.readExpression(node, env)
			a.clearTemporaryValues(target.temporaryName, env)
			continue
		}
		name := assigned.attribute.Name
		update.columns = sliceset.Add(update.columns, name)
		a.recordExemption(update, assigned, assignment, conditions, env)
		if len(assignment.Indirection) > 0 { // The rest of the value is kept.
			assigned.mark()
			a.readExpression(node, env)
			continue
		}
		if sum := parseSum(value, assigned, env.scope); sum != nil {
			update.sums = append(update.sums, *sum)
			a.readExpression(slices.Concat(sum.Added, sum.Subtracted), env)
			continue
		}
		if value.GetSetToDefault() != nil {
			value = assigned.attribute.defaultExpression
			env.site.addDefaultSequences(assigned.attribute)
		}
		a.analyzeValue(value, env).mark()
		if a.countChoices(value, env) > 1 && !slices.Contains(update.relativeColumns, name) {
			update.selectedColumns = sliceset.Add(update.selectedColumns, name)
		}
		if !containsTime(value) {
			update.replacedColumns = sliceset.Add(update.replacedColumns, name)
		}
	}
	update.assignedColumns = update.columns
	a.addWrite(update, env)
	return update.columns
}

// Sum is an assignment that adds to Column, and so commutes with concurrent ones.
type Sum struct {
	Column     string
	Added      []*pg.Node
	Subtracted []*pg.Node
	// IsCoalesced is true if NULL in Column counts as 0.
	IsCoalesced bool
}

// parseSum returns nil unless value is a sum of assigned and other operands.
func parseSum(value *pg.Node, assigned *column, level *scope) *Sum {
	isNumber := assigned.attribute.class == filter.ClassNumber
	arguments := value.GetCoalesceExpr().GetArgs()
	isCoalesced := isNumber && len(arguments) == 2 && formatExpression(arguments[1]) == "0" && arguments[0].GetColumnRef() != nil
	if isCoalesced {
		value = arguments[0]
	}
	if value.GetColumnRef() != nil && level.resolve(value.GetColumnRef()) == assigned {
		return &Sum{Column: assigned.attribute.Name, IsCoalesced: isCoalesced}
	}
	operation := value.GetAExpr()
	_, operator := syntax.SplitName(operation.GetName())
	if operation.GetKind() != pg.A_Expr_Kind_AEXPR_OP || operation.Lexpr == nil || !isNumber || operator != "+" && operator != "-" {
		return nil
	}
	operand := operation.Rexpr
	sum := parseSum(operation.Lexpr, assigned, level)
	if sum == nil && operator == "+" {
		operand = operation.Lexpr
		sum = parseSum(operation.Rexpr, assigned, level)
	}
	if sum != nil && operator == "+" {
		sum.Added = append(sum.Added, operand)
	} else if sum != nil {
		sum.Subtracted = append(sum.Subtracted, operand)
	}
	return sum
}

// analyzeReturning analyzes a RETURNING list. isUnchanged says whether a column
// of target still has a value that the statement found in the table.
func (a *analyzer) analyzeReturning(targets []*pg.Node, target *relation, isUnchanged func(string) bool, env environment) *relation {
	if len(targets) == 0 {
		return &relation{}
	}
	if target.base != nil {
		target.base.hasReturning = true
	}
	for _, current := range target.columns {
		if current.access != nil && !isUnchanged(current.attribute.Name) {
			previous := *current
			*current = column{name: previous.name, inputs: []*column{&previous}}
		}
	}
	env.scope.returningTarget = target
	return a.analyzeTargets(targets, env).disablePushdown()
}

func isNeverUnchanged(string) bool { return false }

func (a *analyzer) analyzeMerge(statement *pg.MergeStmt, env environment) *relation {
	env = a.enterLevel(statement.WithClause, env)
	source := a.analyzeFromItem(statement.SourceRelation, &scope{parent: env.scope.parent}, env)
	target := a.openTarget(statement.Relation, env)
	env.scope.addItems(source)
	env.scope.addItems(newItemScope(target))
	restricted := target.columns
	for _, node := range statement.MergeWhenClauses {
		if node.GetMergeWhenClause().MatchKind == pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE {
			restricted = nil
		}
	}
	a.applyCondition(statement.JoinCondition, restricted, env)
	if target.base != nil {
		target.base.joinedColumns = target.base.columns
	}
	for _, node := range statement.MergeWhenClauses {
		clause, clauseEnv := node.GetMergeWhenClause(), env
		if clause.MatchKind != pg.MergeMatchKind_MERGE_WHEN_MATCHED { // Only one side is visible.
			clauseEnv.scope = &scope{parent: env.scope.parent}
			if clause.MatchKind == pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE {
				clauseEnv.scope.addItems(newItemScope(target))
			} else {
				clauseEnv.scope.addItems(source)
			}
		}
		conditions := []*pg.Node{clause.Condition}
		if clause.MatchKind == pg.MergeMatchKind_MERGE_WHEN_MATCHED {
			conditions = append(conditions, statement.JoinCondition)
		}
		a.readExpression(clause.Condition, clauseEnv)
		switch clause.CommandType {
		case pg.CmdType_CMD_UPDATE:
			a.analyzeAssignments(target, clause.TargetList, conditions, clauseEnv)
		case pg.CmdType_CMD_DELETE:
			a.addWrite(&write{operation: operationDelete, target: target.base}, env)
		case pg.CmdType_CMD_INSERT:
			a.analyzeInsertedValues(target, clause.TargetList, a.analyzeValues([]*pg.Node{pg.MakeListNode(clause.Values)}, clauseEnv), clause.Override, clauseEnv)
		default:
		}
	}
	return a.analyzeReturning(statement.ReturningList, target, isNeverUnchanged, env)
}
