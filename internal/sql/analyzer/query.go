package analyzer

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// enterLevel returns an environment with a new query level that has the CTEs of with.
func (a *analyzer) enterLevel(with *pg.WithClause, env environment) environment {
	env.scope = &scope{parent: env.scope, commonTables: map[string]*relation{}}
	tables := env.scope.commonTables
	if with.GetRecursive() {
		for _, node := range with.Ctes {
			tables[node.GetCommonTableExpr().Ctename] = newOpenRelation()
		}
	}
	for _, node := range with.GetCtes() {
		definition := node.GetCommonTableExpr()
		// A CTE can be referenced twice, so one reference's conditions do not restrict it.
		output := a.analyzeStatement(definition.Ctequery, env).copyRelation().disablePushdown()
		output.renameColumns(definition.Aliascolnames)
		output.base = nil
		if with.Recursive {
			output.markAll()
		} else {
			tables[definition.Ctename] = output
		}
	}
	env.scope = &scope{parent: env.scope}
	return env
}

func (a *analyzer) analyzeSelect(query *pg.SelectStmt, env environment) *relation {
	output, _ := a.analyzeSelectLevel(query, env)
	return output
}

// analyzeSelectLevel also returns the environment of the query's expressions.
func (a *analyzer) analyzeSelectLevel(query *pg.SelectStmt, outer environment) (*relation, environment) {
	env := a.enterLevel(query.WithClause, outer)
	isLimited := query.LimitCount != nil || query.LimitOffset != nil
	var output *relation
	switch {
	case query.Larg != nil:
		output = a.analyzeSetOperation(query, env)
	case len(query.ValuesLists) > 0:
		output = a.analyzeValues(query.ValuesLists, env)
	default:
		accessCount := len(a.accesses)
		a.addFromItems(query.FromClause, env)
		fromAccesses := a.accesses[accessCount:]
		a.recordWaitPolicies(query, env)
		sole := getSoleRelation(env.scope, query.FromClause)
		a.applyCondition(query.WhereClause, env.scope.listColumns(), env)
		markJoinedItems(query.FromClause, fromAccesses, a.accesses[accessCount:], env)
		for _, current := range fromAccesses {
			current.hasLockingClause = current.hasLockingClause || len(query.LockingClause) > 0
			current.mayLockRows = current.mayLockRows || isCoveredByLockingClause(current, query, env.scope)
			if !current.isPlainTarget {
				current.selectingColumns = current.columns
			}
		}
		if query == env.location.Fragment.Node.GetSelectStmt() { // An outer query's conditions can be evaluated before the lock.
			recordRowLocks(query, env.scope)
		}
		output = a.analyzeTargets(query.TargetList, env)
		if len(query.LockingClause) > 0 {
			env.site.sessionUse.TakesExplicitLock = true
			for _, item := range env.scope.relations {
				a.recordRechecks(item.base, query)
			}
		}
		output.base = sole
		recordRowLimit(query, output, env.scope)
	}
	isReduced := isLimited || len(query.DistinctClause) > 0 || len(query.GroupClause) > 0 || query.HavingClause != nil ||
		syntax.Contains(slices.Concat(query.TargetList, query.SortClause), isNodeOf[*pg.WindowDef])
	if isReduced { // These clauses can refer to output columns.
		output.markAll()
		output.disablePushdown().base = nil
	}
	for _, order := range query.SortClause {
		key := order.GetSortBy().GetNode()
		if output.isOpen() || len(query.FromClause) == 0 {
			output.markAll()
		}
		output.markSelected(func(index int, name string) bool {
			return name == getOutputName(key) || int32(index+1) == key.GetAConst().GetIval().GetIval()
		})
	}
	for _, clause := range []any{query.SortClause, query.DistinctClause, query.GroupClause, query.WindowClause, query.LimitCount, query.LimitOffset} {
		a.readExpression(clause, env)
	}
	a.readExpression(query.HavingClause, env)
	return output, env
}

// isCoveredByLockingClause reports whether a locking clause of query can apply to source, an access of its FROM clause.
func isCoveredByLockingClause(source *access, query *pg.SelectStmt, level *scope) bool {
	index := slices.IndexFunc(level.relations, func(item *relation) bool { return item.isTable && item.base == source })
	return slices.ContainsFunc(query.LockingClause, func(clause *pg.Node) bool {
		listed := clause.GetLockingClause().GetLockedRels()
		return index < 0 || len(listed) == 0 ||
			slices.ContainsFunc(listed, func(name *pg.Node) bool { return name.GetRangeVar().GetRelname() == level.relations[index].name })
	})
}

// recordRowLocks notes that query locks all the rows that it selects from its one table.
func recordRowLocks(query *pg.SelectStmt, level *scope) {
	sole := getSoleRelation(level, query.FromClause)
	if sole != nil && level.relations[0].isTable {
		sole.isSoleRelation = true
	}
	if sole == nil || !level.relations[0].isTable || len(query.LockingClause) != 1 || len(query.SortClause) > 0 || query.LimitCount != nil {
		return
	}
	clause := query.LockingClause[0].GetLockingClause()
	if clause.Strength != pg.LockClauseStrength_LCS_FORKEYSHARE && clause.WaitPolicy != pg.LockWaitPolicy_LockWaitSkip {
		sole.isPlainTarget = true
		sole.isUnwritten = true
	}
}

// getSoleRelation returns the table behind a FROM clause that is one table or simple view.
func getSoleRelation(level *scope, items []*pg.Node) *access {
	if len(items) == 1 && items[0].GetRangeVar() != nil && len(level.relations) == 1 {
		return level.relations[0].base
	}
	return nil
}

func (a *analyzer) analyzeSetOperation(query *pg.SelectStmt, env environment) *relation {
	left := a.analyzeSelect(query.Larg, env)
	accessCount := len(a.accesses)
	right := a.analyzeSelect(query.Rarg, env)
	if query.Op == pg.SetOperation_SETOP_EXCEPT {
		a.markComparedOutputs(accessCount)
	}
	left.markAll()
	right.markAll()
	output := &relation{hasUnknownWidth: left.hasUnknownWidth}
	for _, current := range left.columns {
		output.columns = append(output.columns, &column{name: current.name})
	}
	if query.Op == pg.SetOperation_SETOP_EXCEPT {
		a.recordSubtraction(left, right, output)
	}
	return output
}

func (a *analyzer) analyzeValues(rows []*pg.Node, env environment) *relation {
	output := &relation{}
	for rowIndex, row := range rows {
		for index, cell := range row.GetList().GetItems() {
			value := a.analyzeValue(cell, env)
			value.mark()
			output.hasUnknownWidth = output.hasUnknownWidth || isStar(cell)
			if index == len(output.columns) {
				output.columns = append(output.columns, &column{isGenerated: true, isDefault: true})
			}
			result := output.columns[index]
			if len(rows) == 1 {
				result.identity = a.identifyValue(cell, env)
			}
			result.isGenerated = result.isGenerated && value.isGenerated
			result.isDefault = result.isDefault && cell.GetSetToDefault() != nil
			result.mayBeDefault = result.mayBeDefault || cell.GetSetToDefault() != nil
			if value.literals == nil || result.literals == nil && rowIndex > 0 || len(result.literals) > maxLiterals {
				result.literals = nil
			} else {
				result.literals = append(result.literals, value.literals...)
			}
		}
	}
	if output.hasUnknownWidth {
		return newOpenRelation()
	}
	return output
}

func isStar(node *pg.Node) bool { return syntax.IsStar(node) }

// analyzeTargets analyzes a select list or a RETURNING list.
func (a *analyzer) analyzeTargets(targets []*pg.Node, env environment) *relation {
	output := &relation{}
	for _, node := range targets {
		target := node.GetResTarget()
		if len(output.columns) > maxLevelColumns {
			env.markOpaque(tooComplexReason)
			return newOpenRelation()
		}
		if !isStar(target.Val) {
			value := *a.analyzeValue(target.Val, env)
			value.identity = a.identifyValue(target.Val, env)
			value.name = cmp.Or(target.Name, getOutputName(target.Val))
			output.columns = append(output.columns, &value)
			continue
		}
		expanded := expandStar(target.Val, env.scope)
		if expanded == nil {
			a.readExpression(target.Val, env)
			expanded = newOpenRelation()
		}
		output.columns = append(output.columns, expanded.copyRelation().columns...)
		if expanded.hasUnknownWidth {
			output.hasUnknownWidth = true
		}
	}
	// A condition on a column of an outer level does not restrict that level.
	isLocal := map[*access]bool{}
	for _, local := range env.scope.listColumns() {
		isLocal[local.access] = isLocal[local.access] || local.isPushable
	}
	for _, current := range output.columns {
		current.isPushable = current.isPushable && isLocal[current.access]
	}
	a.columnCount += len(output.columns)
	return output
}

// expandStar returns the relation that "*" or "name.*" expands, or nil.
func expandStar(node *pg.Node, level *scope) *relation {
	names := syntax.GetNames(node.GetColumnRef().GetFields())
	switch {
	case len(names) == 1:
		return &level.output
	case len(names) == 0 || level.findVariable(names[0]) != nil || level.returningTarget != nil:
		return nil
	}
	return level.findRelation(names[:len(names)-1])
}

// getOutputName returns the name that PostgreSQL gives a target without AS, or
// "" if that is not certain.
func getOutputName(node *pg.Node) string {
	if cast := node.GetTypeCast(); cast != nil {
		return getOutputName(cast.Arg)
	}
	if node.GetAConst() != nil {
		return ""
	}
	_, name := syntax.SplitName(slices.Concat(node.GetColumnRef().GetFields(), node.GetFuncCall().GetFuncname()))
	return name
}
