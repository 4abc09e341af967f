package analyzer

// This file finds the assignments that compute a column from itself. They pass no check of the overwrite rule,
// but only they can pass in a new row by the rehearsed amount. It also finds those that only select a value, and so have no amount.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// isComputedFrom reports whether every branch of value has assigned as an operand, or a variable that is computed from that
// column. isComputed has the result for each variable so far.
func (a *analyzer) isComputedFrom(value *pg.Node, assigned *column, env environment, isComputed map[string]bool) bool {
	isOldValue := func(reference *pg.ColumnRef) bool {
		return env.scope.resolve(reference) == assigned || a.isVariableComputedFrom(syntax.GetNames(reference.Fields), assigned, env, isComputed)
	}
	return overwrite.Update{Value: value, IsOldValue: isOldValue, IsBuiltinCall: a.isLibraryCall}.IsRelative()
}

// isVariableComputedFrom is isComputedFrom for the variable or the field with these names.
func (a *analyzer) isVariableComputedFrom(names []string, assigned *column, env environment, isComputed map[string]bool) bool {
	variable := env.scope.findVariable(names[0])
	if variable == nil || env.location.Body == nil {
		return false
	}
	target := strings.Join(names, ".")
	if result, isVisited := isComputed[target]; isVisited {
		return result
	}
	result := slices.ContainsFunc(variable.storedColumns, func(stored *column) bool {
		return stored.access != nil && stored.access.table.RootOID == assigned.access.table.RootOID && stored.attribute.Name == assigned.attribute.Name &&
			(len(names) == 1 || stored.name == names[1])
	}) || a.isSelectedFrom(target, assigned, env)
	isComputed[target] = result
	for _, fragment := range env.location.Body.Fragments {
		if fragment.Target != target {
			continue
		}
		result = a.isComputedFrom(getSoleTarget(fragment.Node), assigned, env, isComputed)
		isComputed[target] = result
		if !result {
			break
		}
	}
	return result
}

// isSelectedFrom reports whether an earlier SELECT INTO of the current body, on the table of assigned alone, computes the variable target from that column.
func (a *analyzer) isSelectedFrom(target string, assigned *column, env environment) bool {
	return slices.ContainsFunc(a.accesses, func(source *access) bool {
		if !source.isSoleRelation || source.location.Body != env.location.Body || source.table.RootOID != assigned.access.table.RootOID {
			return false
		}
		fragment, table := source.location.Fragment, source.location.Name
		values := fragment.Node.GetSelectStmt().GetTargetList()
		position := slices.Index(fragment.IntoTargets, target)
		if position < 0 || len(values) != len(fragment.IntoTargets) {
			return false
		}
		isOldValue := func(reference *pg.ColumnRef) bool {
			qualifier, name := syntax.SplitName(reference.Fields)
			return name == assigned.attribute.Name && slices.Contains([]string{"", table.GetRelname(), table.GetAlias().GetAliasname()}, qualifier)
		}
		return overwrite.Update{Value: values[position].GetResTarget().GetVal(), IsOldValue: isOldValue, IsBuiltinCall: a.isLibraryCall}.IsRelative()
	})
}

// countChoices returns 1 for a constant, more for a value that is one of several constants or stored values, and 0 if it can be computed.
// The subqueries of value must have been analyzed.
func (a *analyzer) countChoices(value *pg.Node, env environment) (count int) {
	var branches []*pg.Node
	switch node := syntax.Unwrap(value).(type) {
	case *pg.A_Const:
		return 1
	case *pg.ColumnRef:
		return a.countColumnChoices(env.scope.resolve(node))
	case *pg.SubLink:
		output := a.subLinkOutputs[node]
		if slices.ContainsFunc(node.Subselect.GetSelectStmt().GetTargetList(), isExtremum) {
			return maxLiterals
		} else if output != nil && len(output.columns) == 1 {
			return a.countColumnChoices(output.columns[0])
		}
	case *pg.TypeCast:
		branches = []*pg.Node{node.Arg}
	case *pg.CoalesceExpr:
		branches = node.Args
	case *pg.MinMaxExpr:
		branches = node.Args
	case *pg.CaseExpr:
		for _, branch := range node.Args {
			branches = append(branches, branch.GetCaseWhen().Result)
		}
		if node.Defresult != nil {
			branches = append(branches, node.Defresult)
		}
	}
	for _, branch := range branches {
		branchCount := a.countChoices(branch, env)
		if branchCount == 0 {
			return 0
		}
		count += branchCount
	}
	return count
}

// isExtremum reports whether an element of a select list is a call of max or min.
func isExtremum(target *pg.Node) bool {
	_, name := syntax.SplitName(target.GetResTarget().GetVal().GetFuncCall().GetFuncname())
	return name == "max" || name == "min"
}

// countColumnChoices is countChoices for a column. The file can have computed a value in a table that it has written.
func (a *analyzer) countColumnChoices(value *column) int {
	if value.access != nil && value.access.kind == accessScan && !a.isWritten[value.access.table.RootOID] {
		return maxLiterals
	}
	return len(value.literals)
}

// listRelativeColumns returns the columns of table that current, its cascade or its BEFORE triggers compute from themselves.
func (a *analyzer) listRelativeColumns(current *write, table *tableDefinition) []string {
	if current.target.kind == accessCascade {
		return current.columns
	}
	names := slices.Clone(current.relativeColumns)
	for _, name := range a.listReassignedColumns(current, table) {
		if a.isIncrementedByTriggers(table, name) {
			names = append(names, name)
		}
	}
	return names
}

// isIncrementedByTriggers reports whether a BEFORE UPDATE trigger of table computes the column with this name from itself.
// Other assignments do not count, because the same function often sets the first value of an inserted row.
func (a *analyzer) isIncrementedByTriggers(table *tableDefinition, name string) (isIncremented bool) {
	update := overwrite.Update{IsBuiltinCall: a.isLibraryCall, IsOldValue: func(reference *pg.ColumnRef) bool {
		return slices.Contains([]string{"old." + name, "new." + name}, strings.Join(syntax.GetNames(reference.Fields), "."))
	}}
	for _, trigger := range table.Triggers {
		if !trigger.firesOn(operationUpdate) || !trigger.isBeforeRow() {
			continue
		}
		body := a.getTriggerBody(trigger)
		if body == nil {
			continue
		}
		for _, fragment := range body.Fragments {
			update.Value = getSoleTarget(fragment.Node)
			isIncremented = isIncremented || fragment.Target == "new."+name && update.IsRelative()
		}
	}
	return isIncremented
}
