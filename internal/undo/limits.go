package undo

// This file finds the increments that depend on the present value of their column. A later write can then leave the column unchanged.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// increment is an assignment for which isIncrement is true.
type increment struct {
	assignmentTarget
	value *pg.Node
}

// addGuards records the conditions of body, which is not pruned, for which one result always raises an error.
func (v *valueFlow) addGuards(body *syntax.Procedure) {
	v.hasExceptionHandler = v.hasExceptionHandler || body.ErrorHandling.CanContinue()
	for index, fragment := range body.Fragments {
		if !fragment.IsCondition {
			continue
		}
		isGuard := fragment.Exit != nil && fragment.Exit.IsError && !slices.ContainsFunc(body.Fragments, func(other syntax.Fragment) bool {
			return (other.IsCondition || other.IsLoopHeader) && slices.Contains(other.Controls, syntax.Outcome{FragmentIndex: index, IsTrue: !fragment.Exit.ContinuesIfTrue})
		})
		wasGuard, isKnown := v.isGuardBySQL[fragment.SQL]
		v.isGuardBySQL[fragment.SQL] = isGuard && (wasGuard || !isKnown)
	}
	v.addFoundGuards(body)
}

func (v *valueFlow) isGuard(fragment syntax.Fragment) bool {
	return v.isGuardBySQL[fragment.SQL] && !v.hasExceptionHandler
}

// markLimitedIncrements gives assignmentCumulative to each increment with a limit. writes must include all callees of the function with oid.
func (s *Schema) markLimitedIncrements(writes *functionWrites, oid uint32) {
	for _, current := range writes.increments {
		if name := (columnName{current.relation.Relname, current.column}); s.buildDependencySearch(writes, oid, current).hasLimit() {
			writes.assignments[name] = assignmentCumulative
			writes.rowFields[name] = append(writes.rowFields[name], slices.Concat(listRowFields(current.condition), listRowFields(current.value)))
		}
	}
}

func (s *Schema) buildDependencySearch(writes *functionWrites, oid uint32, current increment) dependencySearch {
	tableName := current.relation.Relname
	search := dependencySearch{schema: s, increment: current, columns: []string{current.column}, tableNames: s.listOverlappingTables(tableName), isVisited: map[searchKey]bool{}}
	for _, target := range s.listTablesByName(tableName) {
		search.columns = mergeColumns(search.columns, target.dependentColumns[current.column])
		addChainedWrites(&search, target, oid)
	}
	for _, fragment := range writes.flow.fragments {
		if syntax.Contains(fragment.Node, func(node any) bool { return node == any(current.relation) }) {
			search.statement = fragment
		}
	}
	// A version number beside a derived value may depend on the rows from which that value is computed.
	isOnlyCounter := writes.assignments[columnName{tableName, current.column}] == assignmentStamp
	for name, kind := range writes.assignments {
		isOnlyCounter = isOnlyCounter && (name.table != tableName || kind != assignmentAbsolute)
	}
	for _, source := range s.tables {
		triggers := slices.DeleteFunc(slices.Clone(source.triggers), func(other trigger) bool { return other.FunctionOID != oid })
		for _, caller := range triggers {
			search.triggerConditions = append(search.triggerConditions, caller.parseCondition())
		}
		if len(triggers) > 0 || source.Name != tableName && (writes.inserted[source.Name] || writes.modified[source.Name]) {
			search.writtenTables = append(search.writtenTables, source.Name)
		}
		if len(triggers) > 0 && source.Name != tableName && isOnlyCounter && writes.read[source.Name] {
			search.limitingTables = append(search.limitingTables, source.Name)
		}
	}
	return search
}

// dependencySearch follows variables, FOUND and function calls to a read of the column of one increment.
type dependencySearch struct {
	increment
	schema *Schema
	// isStamp is true if the assignment is a stamp instead of an increment. A NULL test of a copy then counts as a read.
	isStamp bool
	// statement has the increment.
	statement syntax.Fragment
	// columns has that column, and then the columns that triggers or generation expressions compute from it.
	columns []string
	// chainedColumns has the columns of other tables that the triggers of its table assign.
	chainedColumns []columnName
	// tableNames is the result of listOverlappingTables for its table.
	tableNames []string
	// triggerConditions has the WHEN clauses of the triggers that run the increment.
	triggerConditions []*pg.Node
	// writtenTables has the tables of those triggers, and the others that they write. A view of one counts as a read of the column.
	writtenTables []string
	// limitingTables has those of them whose direct reads count too, as in "IF (SELECT count(*) FROM seats) <= 3".
	limitingTables []string
	// enclosingViews has the views whose queries are being searched.
	enclosingViews []string
	isVisited      map[searchKey]bool
}

// calleeBody is the key with which searchExpression ignores the function of call, and not its arguments.
type calleeBody struct{ call any }

type searchKey struct {
	node       *pg.Node
	isRowCount bool
}

// hasLimit reports whether the term, or anything but a guard that decides whether or how often the increment runs, depends on the column.
func (d dependencySearch) hasLimit() bool {
	if slices.ContainsFunc(d.flow.fragments, d.isLimitingFragment) || d.flow.hasExceptionHandler && d.hasCheckConstraint() ||
		slices.ContainsFunc(d.triggerConditions, func(condition *pg.Node) bool { return d.searchStatement(condition, false) }) ||
		!d.failsWithoutIncrement(d.statement) && d.searchStatement(d.statement.Node, true) {
		return true
	}
	isSummand := map[any]bool{}
	syntax.Walk(d.value, func(node any) bool {
		reference, _ := node.(*pg.ColumnRef)
		isSummand[node] = d.isPresentValue(reference)
		_, isSubquery := node.(*pg.SubLink)
		return !isSubquery
	})
	// The term can read a column of a view in the statement's FROM clause.
	isUsed := d.schema.findUsedColumns(d.statement.Node, nil)
	return d.searchExpression(d.value, true, isSummand) || syntax.Contains(d.listSourceItems(), func(node any) bool {
		relation, _ := node.(*pg.RangeVar)
		return d.isView(relation) && d.searchView(relation.Relname, isUsed)
	})
}

// listSourceItems returns the FROM items of the UPDATE or MERGE that has the increment.
func (d dependencySearch) listSourceItems() []*pg.Node {
	return append([]*pg.Node{d.statement.Node.GetMergeStmt().GetSourceRelation()}, d.statement.Node.GetUpdateStmt().GetFromClause()...)
}

func (d dependencySearch) isView(node any) bool {
	relation, _ := node.(*pg.RangeVar)
	return slices.Contains(d.schema.viewNames, relation.GetRelname())
}

// isLimitingFragment reports whether fragment can control the increment, and the part of it that does depends on the column.
func (d dependencySearch) isLimitingFragment(fragment syntax.Fragment) bool {
	isQuery := fragment.ListTargets() != nil || fragment.OpenedCursor != ""
	if fragment.IsCondition && !d.flow.isGuard(fragment) && d.searchStatement(fragment.Node, false) ||
		(fragment.IsLoopHeader || fragment.IsCursor) && d.searchFragments([]syntax.Fragment{fragment}, isQuery) {
		return true
	}
	isCall := map[any]bool{}
	syntax.Walk(fragment.Node, func(node any) bool {
		if d.callsIncrement(node, map[uint32]bool{}) {
			// searchAssignments follows an argument only without the relations that it reads.
			isCall[node] = !syntax.Contains(fragment.Node, func(other any) bool { return d.isOwnTable(other) || d.isView(other) })
			isCall[calleeBody{node}] = true
		}
		return true
	})
	return len(isCall) > 0 && d.searchExpression(fragment.Node, false, isCall)
}

// callsIncrement reports whether node is a function call that can run the increment.
func (d dependencySearch) callsIncrement(node any, isVisited map[uint32]bool) bool {
	return slices.ContainsFunc(d.schema.listCallees(node), func(oid uint32) bool {
		if isVisited[oid] {
			return false
		}
		isVisited[oid] = true
		statements := listStatements(d.flow.bodies[oid])
		return slices.Contains(statements, d.statement.Node) || syntax.Contains(statements, func(inner any) bool { return d.callsIncrement(inner, isVisited) })
	})
}

func (d dependencySearch) hasCheckConstraint() bool {
	return slices.ContainsFunc(d.schema.listTablesByName(d.relation.Relname), func(target *table) bool {
		return slices.ContainsFunc(target.checkedColumns, d.isOwnColumn)
	})
}

func (d dependencySearch) isOwnColumn(name string) bool {
	return name == "*" || slices.Contains(d.columns, name)
}

// listScalarTargets returns the elements of the select list of query that have no effect on which rows it returns.
func (d dependencySearch) listScalarTargets(query *pg.SelectStmt) []*pg.Node {
	if query.GetDistinctClause() != nil {
		return nil
	}
	clauses := slices.Concat(query.GetGroupClause(), query.GetSortClause())
	return slices.DeleteFunc(slices.Clone(query.GetTargetList()), func(target *pg.Node) bool {
		// GROUP BY and ORDER BY can refer to an element by its position or its name.
		return syntax.Contains(clauses, func(node any) bool {
			constant, _ := node.(*pg.A_Const)
			return constant.GetIval() != nil
		}) || slices.ContainsFunc(clauses, func(clause *pg.Node) bool { return readsColumn(clause, target.GetResTarget().Name) }) ||
			syntax.Contains(target, d.schema.isSetReturningCall)
	})
}

func (s *Schema) isSetReturningCall(node any) bool {
	call, _ := node.(*pg.FuncCall)
	_, name := syntax.SplitName(call.GetFuncname())
	return call != nil && slices.Contains(s.setFunctionNames, name)
}

// searchStatement reports whether the result of statement, or with isRowCount only its number of rows, depends on the column.
func (d dependencySearch) searchStatement(statement *pg.Node, isRowCount bool) bool {
	if d.isVisited[searchKey{statement, isRowCount}] {
		return false
	}
	d.isVisited[searchKey{statement, isRowCount}] = true
	update, insert := statement.GetUpdateStmt(), statement.GetInsertStmt()
	targets := slices.Concat(update.GetTargetList(), insert.GetOnConflictClause().GetTargetList())
	if isRowCount {
		targets = slices.Concat(targets, d.listScalarTargets(statement.GetSelectStmt()), update.GetReturningList(), insert.GetReturningList())
	}
	isIgnored := map[any]bool{}
	for _, clause := range statement.GetMergeStmt().GetMergeWhenClauses() {
		targets = append(targets, clause.GetMergeWhenClause().GetTargetList()...)
	}
	for _, target := range targets {
		isIgnored[target.GetResTarget()] = true
	}
	return d.searchExpression(statement, false, isIgnored)
}

// searchExpression is searchStatement for root without the nodes in isIgnored. isInScope is true if an outer statement names the table.
func (d dependencySearch) searchExpression(root *pg.Node, isInScope bool, isIgnored map[any]bool) (isDependent bool) {
	rowNames := slices.Clone(d.tableNames)
	if isInScope {
		rowNames = append(rowNames, d.listAliases(d.statement.Node)...)
	}
	rowNames = append(rowNames, d.listAliases(root)...)
	isOther := d.findOtherReferences(root, rowNames)
	isInScope = isInScope || syntax.Contains(root, d.isOwnTable)
	var viewNames []string
	syntax.Walk(root, func(node any) bool {
		isDependent = isDependent || slices.ContainsFunc(listImplicitColumns(node), d.isOwnColumn) && syntax.Contains(node, d.isOwnTable)
		if isDependent || isIgnored[node] {
			return false
		}
		switch node := node.(type) {
		case *pg.RangeVar:
			isDependent = slices.Contains(d.limitingTables, node.Relname)
			if d.isView(node) {
				viewNames = append(viewNames, node.Relname)
			}
		case *pg.SubLink:
			if node.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK {
				for _, target := range d.listScalarTargets(node.Subselect.GetSelectStmt()) {
					isIgnored[target.GetResTarget()] = true
				}
			}
		case *pg.NullTest:
			if name := strings.Join(syntax.GetNames(node.Arg.GetColumnRef().GetFields()), "."); !d.isStamp && d.isColumnCopy(name) {
				isDependent = d.searchAssignments(name, true)
				return false
			}
		case *pg.ColumnRef:
			names := syntax.GetNames(node.Fields)
			last := names[len(names)-1]
			isColumn := !isOther[node] && (d.isOwnColumn(last) || slices.Contains(rowNames, last))
			isDependent = isInScope && isColumn && !slices.Contains(writtenRowNames, names[0]) || d.searchVariable(names)
		case *pg.ParamRef:
			isDependent = d.searchParameter(int(node.Number))
		case *pg.FuncCall:
			isDependent = !isIgnored[calleeBody{node}] && slices.ContainsFunc(d.schema.listCallees(node), func(oid uint32) bool {
				body := cmp.Or(d.flow.bodies[oid], d.schema.getBody(oid))
				return body == nil || d.searchFragments(body.Fragments, false)
			})
		}
		return true
	})
	return isDependent || d.readsChainedColumn(root, isInScope, isIgnored) ||
		slices.ContainsFunc(viewNames, func(name string) bool { return d.searchView(name, d.schema.findUsedColumns(root, isIgnored)) })
}

// listAliases returns the aliases of the increment's table in root.
func (d dependencySearch) listAliases(root *pg.Node) (aliases []string) {
	syntax.Walk(root, func(node any) bool {
		if relation, _ := node.(*pg.RangeVar); d.isOwnTable(relation) {
			aliases = append(aliases, relation.Alias.GetAliasname())
		}
		return true
	})
	return aliases
}

// searchParameter searches the arguments of functions and the USING expressions of EXECUTE that $number can stand for.
func (d dependencySearch) searchParameter(number int) bool {
	return d.searchAssignments(fmt.Sprint("$", number), false) || slices.ContainsFunc(d.flow.fragments, func(fragment syntax.Fragment) bool {
		return number > 0 && number <= len(fragment.Parameters) && d.searchStatement(fragment.Parameters[number-1], false)
	})
}

// isColumnCopy reports whether each value of the variable name is a column of a table, without any expression.
func (d dependencySearch) isColumnCopy(name string) bool {
	readsView := slices.ContainsFunc(d.flow.fragments, func(fragment syntax.Fragment) bool {
		return slices.Contains(fragment.ListTargets(), name) && syntax.Contains(fragment.Node, d.isView)
	})
	return !readsView && d.flow.definitions[name] != nil && !slices.ContainsFunc(d.flow.definitions[name], func(value *pg.Node) bool {
		names := syntax.GetNames(value.GetResTarget().GetVal().GetColumnRef().GetFields())
		return len(names) == 0 || d.flow.definitions[names[0]] != nil || d.flow.derivedTables != nil || slices.Contains(d.columns[1:], names[len(names)-1])
	})
}

func (d dependencySearch) searchVariable(names []string) bool {
	name := strings.Join(names, ".")
	switch {
	case name == "found":
		return d.searchFragments(slices.DeleteFunc(slices.Clone(d.flow.fragments), func(fragment syntax.Fragment) bool {
			return !fragment.SetsFound && !fragment.IsLoopHeader && !fragment.IsCursor && !fragment.IsDynamicSQL
		}), true)
	case isTriggerVariable(names[0]):
		return false
	case slices.Contains(writtenRowNames, names[0]):
		return d.searchAssignments(name, false)
	}
	// Another field of a copied row depends on the column only through the filter of its query.
	isOtherField := len(names) == 2 && names[1] != "*" && !slices.Contains(d.columns, names[1]) && d.isColumnCopy(names[0]) &&
		!slices.ContainsFunc(d.flow.definitions[names[0]], func(value *pg.Node) bool { return !isStar(value) })
	return d.searchAssignments(names[0], isOtherField) || len(names) > 1 && (d.searchAssignments(name, false) || d.searchAssignments(names[1], false))
}

// searchAssignments searches the values of the variable name. An unknown value can come from any statement.
func (d dependencySearch) searchAssignments(name string, isRowCount bool) bool {
	if slices.Contains(d.flow.definitions[name], nil) {
		return d.searchFragments(d.flow.fragments, false)
	}
	return d.searchFragments(slices.DeleteFunc(slices.Clone(d.flow.fragments), func(fragment syntax.Fragment) bool {
		return !slices.ContainsFunc(fragment.ListTargets(), func(target string) bool { return target == name || strings.HasPrefix(target, name+".") })
	}), isRowCount) || !isRowCount && slices.ContainsFunc(d.flow.definitions[name], func(value *pg.Node) bool { return d.searchStatement(value, false) })
}

func (d dependencySearch) searchFragments(fragments []syntax.Fragment, isRowCount bool) bool {
	return slices.ContainsFunc(fragments, func(fragment syntax.Fragment) bool {
		return fragment.IsDynamicSQL || d.searchStatement(fragment.Node, isRowCount)
	})
}
