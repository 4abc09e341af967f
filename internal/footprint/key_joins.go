package footprint

// This file decides whether a write takes its rows from a temporary table by their key. Only
// then does the condition that filled that table describe the rows that are written.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/footprint/filter"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// equality says that a condition equates the column name of an access with source.
type equality struct {
	name   string
	source *column
}

// recordEqualities records those of conjunct, whose subqueries must have been analyzed. An anti-join counts like a join.
func (a *analyzer) recordEqualities(conjunct *pg.Node, env environment) {
	if !env.provesReads {
		return
	}
	if negation := conjunct.GetBoolExpr(); negation.GetBoolop() == pg.BoolExprType_NOT_EXPR && negation.Args[0].GetSubLink() != nil {
		conjunct = negation.Args[0]
	}
	var lefts, rights []*column
	link, comparison := conjunct.GetSubLink(), conjunct.GetAExpr()
	_, operator := syntax.SplitName(slices.Concat(link.GetOperName(), comparison.GetName()))
	switch kind := comparison.GetKind(); {
	case operator != "" && operator != "=":
	case link.GetSubLinkType() == pg.SubLinkType_ANY_SUBLINK && a.subLinkOutputs[link] != nil:
		lefts, rights = a.listComparedColumns(link.Testexpr, env), a.subLinkOutputs[link].columns
		if a.subLinkOutputs[link].hasUnknownWidth {
			rights = slices.Repeat([]*column{{}}, len(lefts))
		}
	case kind == pg.A_Expr_Kind_AEXPR_OP || kind == pg.A_Expr_Kind_AEXPR_OP_ANY || kind == pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		lefts, rights = a.listComparedColumns(comparison.Lexpr, env), a.listComparedColumns(comparison.Rexpr, env)
	}
	for index := range min(len(lefts), len(rights)) {
		recordEquality(lefts[index], rights[index])
	}
}

// listComparedColumns returns the column, variable or parameter that operand or each field of it is, and nil for any other value.
func (a *analyzer) listComparedColumns(operand *pg.Node, env environment) (columns []*column) {
	switch node := syntax.Unwrap(operand).(type) {
	case *pg.TypeCast:
		return a.listComparedColumns(node.Arg, env)
	case *pg.ColumnRef:
		return []*column{env.scope.resolve(node)}
	case *pg.ParamRef:
		return []*column{a.getParameter(node, env)}
	case *pg.SubLink:
		return []*column{a.findCollectedColumn(node)}
	case *pg.A_Indirection: // An element of an array variable counts like that variable under ANY.
		if reference := node.Arg.GetColumnRef(); reference != nil && len(node.Indirection) == 1 && node.Indirection[0].GetAIndices() != nil {
			if variable := env.scope.resolve(reference); variable.access == nil && strings.HasSuffix(strings.TrimSpace(variable.typeText), "]") {
				return []*column{variable}
			}
		}
	case *pg.RowExpr:
		for _, field := range node.Args {
			columns = append(columns, a.listComparedColumns(field, env)...)
		}
		return columns
	}
	return []*column{nil}
}

// findCollectedColumn returns the column whose values the analyzed subquery link returns as an array, or nil.
func (a *analyzer) findCollectedColumn(link *pg.SubLink) *column {
	output := a.subLinkOutputs[link]
	if output == nil || len(output.columns) != 1 {
		return nil
	}
	if link.SubLinkType == pg.SubLinkType_ARRAY_SUBLINK {
		return output.columns[0]
	}
	call, used := getResultValue(link.Subselect).GetFuncCall(), output.columns[0].usedColumns
	if _, name := syntax.SplitName(call.GetFuncname()); name != "array_agg" || !a.isBuiltinCall(call) || len(call.Args) != 1 ||
		call.Args[0].GetColumnRef() == nil || call.AggFilter != nil || len(used) == 0 {
		return nil
	}
	return used[0] // The argument precedes the columns of ORDER BY.
}

// recordArrayVariables records the origin of the elements of each array that env's fragment collects in a variable.
func (a *analyzer) recordArrayVariables(env environment) {
	names, values := env.location.Fragment.ListTargets(), env.location.Fragment.Node.GetSelectStmt().GetTargetList()
	if len(names) != len(values) {
		return
	}
	for index, name := range names {
		value := values[index].GetResTarget().GetVal()
		for value.GetTypeCast() != nil {
			value = value.GetTypeCast().Arg
		}
		var element *column
		if link := value.GetSubLink(); link != nil {
			element = a.findCollectedColumn(link)
		}
		if element == nil {
			continue
		}
		element.copyValues(name).recordCopy()
		element.recordComputedCopy(name)
		for _, reader := range env.statement.listAccesses() {
			reader.arrayVariables = addNames(reader.arrayVariables, name)
		}
	}
}

// selectsOtherRowsByArray reports whether target takes its rows from an array variable that reader filled, but not by the key of reader.
func selectsOtherRowsByArray(target, reader *access) bool {
	isSingleRow := reader.selection != nil && reader.selection.isSingleRow
	return !isSingleRow && slices.ContainsFunc(target.equalities, func(current equality) bool {
		mayIdentifyRow := len(target.table.UniqueKeys) == 0 && canEqualColumn(current.source, reader, current.name, map[*column]bool{})
		return current.source.access == nil && slices.Contains(reader.arrayVariables, current.source.name) && !mayIdentifyRow
	}) && !canSelectByKey(target, reader, map[*access]bool{})
}

// recordEquality records that left equals right, unless one of them is nil.
func recordEquality(left, right *column) {
	if left == nil || right == nil {
		return
	}
	if first, second := left.getTupleAccess(), right.getTupleAccess(); first != nil && second != nil && first.table.OID == second.table.OID {
		for _, leftInput := range left.inputs { // Equal tuple IDs identify one row.
			for _, rightInput := range right.inputs {
				if leftInput.attribute.Name == rightInput.attribute.Name {
					recordEquality(leftInput, rightInput)
				}
			}
		}
	}
	for _, pair := range [][2]*column{{left, right}, {right, left}} {
		if target := pair[0]; target.access != nil && !target.isStored && target.assignmentCount == 0 {
			source := pair[1].copyValues(pair[1].name) // RETURNING redefines the columns of its target in place.
			target.access.equalities = append(target.access.equalities, equality{target.attribute.Name, source})
		}
	}
}

// recordCopy records the origin of c, which is a column of a temporary table.
func (c *column) recordCopy() {
	if c.access == nil || c.name == "" {
		return
	}
	if c.access.copiedColumns == nil {
		c.access.copiedColumns = map[string][]string{}
	}
	c.access.copiedColumns[c.name] = addNames(c.access.copiedColumns[c.name], c.attribute.Name)
}

// recordComputedCopy records the inputs of c, if that is an expression, which a temporary table stores in its column name.
func (c *column) recordComputedCopy(name string) {
	if c.access != nil || name == "" {
		return
	}
	for _, used := range slices.Concat(c.usedColumns, c.operands) {
		if used.access == nil {
			continue
		}
		if used.access.computedColumns == nil {
			used.access.computedColumns = map[string][]string{}
		}
		names := used.access.computedColumns[name]
		if !slices.Contains(c.operands, used) {
			names = addNames(names, used.attribute.Name)
		}
		used.access.computedColumns[name] = names
	}
}

// recordAddedRows records that t, whose name is name, gets the rows that testedReads select. An earlier
// condition on a column that testedReads lack then no longer describes all rows of t, nor does a new one that earlier rows lack.
func (t *temporaryTable) recordAddedRows(name string, testedReads []readFlow) {
	for _, earlier := range t.selectingReads {
		if !slices.ContainsFunc(testedReads, func(flow readFlow) bool {
			return flow.read.name == earlier.name && flow.read.reader.table.RootOID == earlier.reader.table.RootOID
		}) {
			earlier.extendedTables = addNames(earlier.extendedTables, name)
		}
	}
	testedColumns := map[tableColumn]bool{}
	for _, flow := range testedReads {
		t.selectingReads = append(t.selectingReads, flow.read)
		if tested := (tableColumn{flow.read.reader.table.RootOID, flow.read.name}); t.testedColumns == nil || t.testedColumns[tested] {
			testedColumns[tested] = true
		} else {
			flow.read.extendedTables = addNames(flow.read.extendedTables, name)
		}
	}
	t.testedColumns = testedColumns
}

// canSelectByKey reports whether the conditions of target equate a key with that of reader, or with a value whose origin
// is unknown, as that of a temporary table is in a DO block.
// It adds the accesses that it examines to results.
func canSelectByKey(target, reader *access, results map[*access]bool) bool {
	if result, isKnown := results[target]; isKnown {
		return result
	}
	results[target] = false
	joined := listColumnsWithSameLiteral(target, reader)
	for _, current := range target.equalities {
		other := current.source.access
		isSelfJoin := other != nil && other.table.RootOID == target.table.RootOID && current.source.attribute.Name == current.name
		if canEqualColumn(current.source, reader, current.name, map[*column]bool{}) || isSelfJoin && canSelectByKey(other, reader, results) {
			joined = append(joined, current.name)
		}
	}
	table := target.table
	// The key of a partitioned table must also have the partitioning columns.
	isGeneratedIdentifier := func(name string) bool {
		return table.Attributes[name].IsIdentity || isGeneratorCall(table.Attributes[name].defaultExpression)
	}
	results[target] = slices.ContainsFunc(joined, isGeneratedIdentifier) ||
		slices.ContainsFunc(table.UniqueKeys, func(key []string) bool { return containsAll(joined, key) })
	return results[target]
}

// listColumnsWithSameLiteral returns the columns that the conditions of both target and reader restrict to the same single value.
func listColumnsWithSameLiteral(target, reader *access) []string {
	targetRows, readerRows := target.getLiteralFilter(), reader.getLiteralFilter()
	return slices.DeleteFunc(readerRows.ListColumns(), func(name string) bool {
		values := readerRows.Project(func(tested string) bool { return tested == name })
		return values.Operator != filter.OperatorIn || len(values.Values) != 1 || !targetRows.Implies(values)
	})
}

// canEqualColumn reports whether source can be the column name of reader, or is equated with one that can.
func canEqualColumn(source *column, reader *access, name string, isVisited map[*column]bool) bool {
	inputNames, isComputed := reader.computedColumns[source.name]
	switch {
	case isVisited[source] || source.literals != nil || source.access == nil && isComputed && !slices.Contains(inputNames, name):
		return false
	case source.access == nil && reader.copiedColumns[source.name] != nil:
		return slices.Contains(reader.copiedColumns[source.name], name)
	case source.access == nil:
		return source.name == name || reader.table.Attributes[source.name] == nil
	case source.access == reader && source.attribute.Name == name:
		return true
	}
	isVisited[source] = true
	return slices.ContainsFunc(source.access.equalities, func(next equality) bool {
		return next.name == source.attribute.Name && canEqualColumn(next.source, reader, name, isVisited)
	})
}
