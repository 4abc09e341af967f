package undo

// This file finds the increments that depend on the present value of their column. A later write can then leave the column unchanged.

import (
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
	v.hasExceptionHandler = v.hasExceptionHandler || body.HasExceptionHandler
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
}

func (v *valueFlow) isGuard(fragment syntax.Fragment) bool {
	return v.isGuardBySQL[fragment.SQL] && !v.hasExceptionHandler
}

// markLimitedIncrements gives assignmentCumulative to each increment with a limit. writes must include all callees.
func (s *Schema) markLimitedIncrements(writes *functionWrites) {
	for _, current := range writes.increments {
		search := dependencySearch{schema: s, increment: current, columns: []string{current.column}, isVisited: map[searchKey]bool{}}
		for _, target := range s.tables {
			if target.Name != current.relation.Relname {
				continue
			}
			for _, column := range target.Columns {
				if !slices.Contains(target.listUngeneratedColumns(), column.Name) {
					search.columns = append(search.columns, column.Name)
				}
			}
		}
		if name := (columnName{current.relation.Relname, current.column}); search.hasLimit() {
			writes.assignments[name] = assignmentCumulative
			writes.rowFields[name] = append(writes.rowFields[name], slices.Concat(listRowFields(current.condition), listRowFields(current.value)))
		}
	}
}

// dependencySearch follows variables, FOUND and function calls to a read of the column of one increment.
type dependencySearch struct {
	increment
	schema *Schema
	// columns has that column, and the generated columns of its table.
	columns   []string
	isVisited map[searchKey]bool
}

type searchKey struct {
	node       *pg.Node
	isRowCount bool
}

// hasLimit reports whether the term, the statement's filter or a condition that is no guard depends on the column.
func (d dependencySearch) hasLimit() bool {
	fragments := d.flow.fragments
	for index, fragment := range fragments {
		if fragment.IsCondition && !d.flow.isGuard(fragment) && d.searchStatement(fragment.Node, false) {
			return true
		} else if !syntax.Contains(fragment.Node, func(node any) bool { return node == any(d.relation) }) {
			continue
		}
		// With "IF NOT FOUND THEN RAISE", a write fails instead of skipping the assignment.
		isGuarded := index+1 < len(fragments) && d.flow.isGuard(fragments[index+1]) && testsOnlyFound(fragments[index+1].Node)
		update := fragment.Node.GetUpdateStmt()
		if (!isGuarded || update.GetFromClause() != nil || update.GetWithClause() != nil) && d.searchStatement(fragment.Node, true) {
			return true
		}
	}
	isSummand := map[any]bool{}
	syntax.Walk(d.value, func(node any) bool {
		reference, _ := node.(*pg.ColumnRef)
		isSummand[node] = d.isPresentValue(reference)
		_, isSubquery := node.(*pg.SubLink)
		return !isSubquery
	})
	return d.searchExpression(d.value, true, isSummand)
}

func testsOnlyFound(condition *pg.Node) bool {
	return readsColumn(condition, "found") && !syntax.Contains(condition, func(node any) bool {
		reference, isReference := node.(*pg.ColumnRef)
		return isReference && !isTargetColumn(reference, "found")
	})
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
		targets = slices.Concat(targets, statement.GetSelectStmt().GetTargetList(), update.GetReturningList(), insert.GetReturningList())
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
	rowNames := []string{d.relation.Relname}
	syntax.Walk(root, func(node any) bool {
		if relation, _ := node.(*pg.RangeVar); relation.GetRelname() == d.relation.Relname {
			isInScope, rowNames = true, append(rowNames, relation.Alias.GetAliasname())
		}
		return true
	})
	syntax.Walk(root, func(node any) bool {
		if isDependent || isIgnored[node] {
			return false
		}
		switch node := node.(type) {
		case *pg.RangeVar:
			isDependent = slices.Contains(d.schema.viewNames, node.Relname)
		case *pg.SubLink:
			if node.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK {
				for _, target := range node.Subselect.GetSelectStmt().GetTargetList() {
					isIgnored[target.GetResTarget()] = true
				}
			}
		case *pg.NullTest:
			if name := strings.Join(syntax.GetNames(node.Arg.GetColumnRef().GetFields()), "."); d.isColumnCopy(name) {
				isDependent = d.searchAssignments(name, true)
				return false
			}
		case *pg.ColumnRef:
			names := syntax.GetNames(node.Fields)
			last := names[len(names)-1]
			isColumn := last == "*" || slices.Contains(d.columns, last) || slices.Contains(rowNames, last)
			isDependent = isInScope && isColumn && !slices.Contains(writtenRowNames, names[0]) || d.searchVariable(names)
		case *pg.ParamRef:
			isDependent = d.searchAssignments(fmt.Sprint("$", node.Number), false)
		case *pg.FuncCall:
			_, name := syntax.SplitName(node.Funcname)
			isDependent = slices.ContainsFunc(d.schema.functionOIDs[name], func(oid uint32) bool {
				body := d.flow.bodies[oid]
				return body == nil || d.searchFragments(body.Fragments, false)
			})
		}
		return true
	})
	return isDependent
}

// isColumnCopy reports whether each value of the variable name is a column of a table, without any expression.
func (d dependencySearch) isColumnCopy(name string) bool {
	return d.flow.definitions[name] != nil && !slices.ContainsFunc(d.flow.definitions[name], func(value *pg.Node) bool {
		names := syntax.GetNames(value.GetResTarget().GetVal().GetColumnRef().GetFields())
		return len(names) == 0 || d.flow.definitions[names[0]] != nil || d.flow.derivedTables != nil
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
