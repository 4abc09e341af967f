package undo

// The analysis in this file ignores the order of statements and the scopes of names. Both only add definitions to a name.

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// valueKind says where a value that a trigger appends comes from. An expression has the largest kind of its parts.
type valueKind int

const (
	// kindCopied is a literal, or a stored value.
	kindCopied valueKind = iota
	// kindStamped depends on the session or the transaction, and on no row.
	kindStamped
	// kindDifference subtracts one expression over the old row from the same over the new row, or the reverse.
	kindDifference
	// kindComputed is every other value.
	kindComputed
)

var (
	copyingOperators = []string{"->", "->>"}
	copyingFunctions = []string{"to_json", "to_jsonb", "row_to_json", "hstore"}
)

// valueFlow has the assignments and the inserts of a function and its callees.
type valueFlow struct {
	// definitions has the values of each "name" and "name.field". A nil value is unknown.
	definitions map[string][]*pg.Node
	// queries has the last statement that assigns each name, if it is a SELECT.
	queries map[string]*pg.SelectStmt
	// isTested has the unqualified names in a condition or in the value of a variable.
	isTested map[string]bool
	// bodies has the visible bodies by the OID of their function, and fragments has their fragments.
	bodies    map[uint32]*syntax.Procedure
	fragments []syntax.Fragment
	// isGuardBySQL is true for a condition with one result that always raises an error.
	isGuardBySQL map[string]bool
	// requiresRowBySQL is true for a statement after which such a condition raises its error if FOUND is false.
	requiresRowBySQL map[string]bool
	// hasExceptionHandler ignores the handlers that always raise an error.
	hasExceptionHandler bool
	// derivedTables are the subqueries and functions in FROM and WITH clauses.
	derivedTables []*pg.Node
	inserts       []*pg.InsertStmt
	updates       []*pg.UpdateStmt
}

func (v *valueFlow) define(name string, value *pg.Node) {
	v.definitions[name] = append(v.definitions[name], value)
}

func (v *valueFlow) addBody(body *syntax.Procedure) {
	for _, variable := range body.Variables {
		if body.HasHiddenAssignments {
			v.define(variable.Name, nil)
		}
	}
	for _, target := range body.UntracedTargets {
		v.define(target, nil)
	}
	for _, fragment := range body.Fragments {
		v.fragments = append(v.fragments, fragment)
		targets := fragment.ListTargets()
		values := fragment.Node.GetSelectStmt().GetTargetList()
		for index, target := range targets {
			v.queries[target] = fragment.Node.GetSelectStmt()
			if len(values) == len(targets) {
				v.define(target, values[index])
			} else {
				v.define(target, fragment.Node)
			}
		}
		syntax.Walk(fragment.Node, func(node any) bool {
			switch node := node.(type) {
			case *pg.ColumnRef:
				if names := syntax.GetNames(node.Fields); len(names) == 1 {
					v.isTested[names[0]] = v.isTested[names[0]] || fragment.IsCondition || targets != nil
				}
			case *pg.InsertStmt:
				v.inserts = append(v.inserts, node)
			case *pg.UpdateStmt:
				v.updates = append(v.updates, node)
			case *pg.RangeSubselect:
				v.derivedTables = append(v.derivedTables, node.Subquery)
			case *pg.CommonTableExpr:
				v.derivedTables = append(v.derivedTables, node.Ctequery)
			case *pg.RangeFunction, *pg.RangeTableFunc, *pg.JsonTable:
				v.derivedTables = append(v.derivedTables, nil)
			}
			return true
		})
	}
}

func (v *valueFlow) addCall(call *pg.FuncCall, callee function) {
	for index, argument := range call.Args {
		name := ""
		if named := argument.GetNamedArgExpr(); named != nil {
			name, argument = named.Name, named.Arg
			index = slices.Index(callee.ParameterNames, name)
		} else if index < len(callee.ParameterNames) {
			name = callee.ParameterNames[index]
		}
		v.define(name, argument)
		v.define(fmt.Sprint("$", index+1), argument)
	}
}

// valueOrigin describes the values that triggers append to one column.
type valueOrigin struct {
	kind valueKind
	// rowCount is the number of VALUES lists and select lists that append to the table.
	rowCount int
	// isStored is true if a value can be one of OLD, of NEW or of a table.
	isStored bool
	// literals has the constants other than NULL that a value can be.
	literals []string
}

func (o valueOrigin) isOnlyStored() bool { return o.isStored && o.literals == nil }

// classifyColumn adds to origin the values that the inserts into target give to column in call.
func (v *valueFlow) classifyColumn(target *table, column string, call invocation, origin *valueOrigin) {
	current := classifier{flow: v, column: column, call: call, isVisited: map[*pg.Node]bool{}, origin: origin}
	for _, insert := range v.inserts {
		if insert.Relation.Relname != target.Name || insert.SelectStmt == nil {
			continue
		}
		index := target.findInsertIndex(insert, column)
		for _, row := range listRows(insert.SelectStmt.GetSelectStmt()) {
			origin.rowCount++
			switch {
			case index < 0:
			case slices.ContainsFunc(row, isStar):
				origin.kind = max(origin.kind, current.classifyAll(row...))
			case index < len(row):
				origin.kind = max(origin.kind, current.classifyAll(row[index]))
			}
		}
	}
}

// findInsertIndex returns the index of column in each row of insert, or -1.
func (t *table) findInsertIndex(insert *pg.InsertStmt, column string) int {
	if insert.Cols == nil {
		return t.FindColumn(column)
	}
	return slices.IndexFunc(insert.Cols, func(name *pg.Node) bool { return name.GetResTarget().GetName() == column })
}

// listRows returns the select lists and the VALUES lists from which query takes its rows.
func listRows(query *pg.SelectStmt) (rows [][]*pg.Node) {
	if query.Larg != nil {
		return slices.Concat(listRows(query.Larg), listRows(query.Rarg))
	}
	for _, row := range query.ValuesLists {
		rows = append(rows, row.GetList().GetItems())
	}
	if rows == nil {
		rows = append(rows, query.TargetList)
	}
	return rows
}

func isStar(value *pg.Node) bool {
	if target := value.GetResTarget(); target != nil {
		value = target.Val
	}
	return slices.Contains(syntax.GetNames(slices.Concat(value.GetColumnRef().GetFields(), value.GetAIndirection().GetIndirection())), "*")
}

// classifier finds the kind of one column.
type classifier struct {
	flow *valueFlow
	// column is the field that "record.*" stands for.
	column    string
	isVisited map[*pg.Node]bool
	call      invocation
	origin    *valueOrigin
}

func (c classifier) classifyAll(values ...*pg.Node) (kind valueKind) {
	for _, value := range values {
		if value == nil {
			return kindComputed
		}
		if !c.isVisited[value] {
			c.isVisited[value] = true
			kind = max(kind, c.classify(value))
		}
	}
	return kind
}

func (c classifier) classify(value *pg.Node) valueKind {
	switch node := value.Node.(type) {
	case *pg.Node_AConst:
		if !node.AConst.Isnull {
			c.origin.literals = mergeColumns(c.origin.literals, []string{fmt.Sprint(node.AConst.GetIval(), node.AConst.GetFval(), node.AConst.GetSval())})
		}
		return kindCopied
	case *pg.Node_SetToDefault:
		return kindCopied
	case *pg.Node_ColumnRef:
		return c.classifyName(syntax.GetNames(node.ColumnRef.Fields))
	case *pg.Node_ParamRef:
		return c.classifyAll(c.flow.definitions[fmt.Sprint("$", node.ParamRef.Number)]...)
	}
	if operands := c.listCopiedOperands(value); operands != nil {
		return c.classifyAll(operands...)
	}
	_, operator := syntax.SplitName(value.GetAExpr().GetName())
	switch {
	case operator == "-" && value.GetAExpr().Lexpr != nil && (trigger{}).buildInvocation(triggerUpdate).hasOppositeOperands(value.GetAExpr()):
		return kindDifference
	case readsRow(value):
		return kindComputed
	}
	return kindStamped
}

func (c classifier) classifyName(names []string) valueKind {
	if slices.Contains([]string{"old", "new"}, names[0]) || isTriggerVariable(names[0]) {
		c.origin.isStored = c.origin.isStored || !isTriggerVariable(names[0])
		return kindCopied
	}
	field := names[len(names)-1]
	values := slices.Concat(c.flow.definitions[names[0]], c.flow.definitions[field])
	if field == "*" {
		field = c.column
	}
	values = append(values, c.flow.definitions[names[0]+"."+field]...)
	if values == nil {
		c.origin.isStored = true
		values = c.flow.derivedTables
	}
	return c.classifyAll(values...)
}

// listCopiedOperands returns the operands of which value returns one, or a part of one. It returns nil for any other value.
func (c classifier) listCopiedOperands(value *pg.Node) []*pg.Node {
	switch node := value.Node.(type) {
	case *pg.Node_ResTarget:
		return []*pg.Node{node.ResTarget.Val}
	case *pg.Node_TypeCast:
		return []*pg.Node{node.TypeCast.Arg}
	case *pg.Node_AIndirection:
		return []*pg.Node{node.AIndirection.Arg}
	case *pg.Node_SubLink:
		return []*pg.Node{node.SubLink.Subselect}
	case *pg.Node_SelectStmt:
		return slices.Concat(listRows(node.SelectStmt)...)
	case *pg.Node_CoalesceExpr:
		// A literal stands for NULL here.
		return slices.DeleteFunc(slices.Clone(node.CoalesceExpr.Args), func(argument *pg.Node) bool { return argument.GetAConst() != nil })
	case *pg.Node_RowExpr:
		return node.RowExpr.Args
	case *pg.Node_CaseExpr:
		return c.listCaseResults(node.CaseExpr)
	case *pg.Node_AExpr:
		if _, operator := syntax.SplitName(node.AExpr.Name); slices.Contains(copyingOperators, operator) {
			return []*pg.Node{node.AExpr.Lexpr}
		}
	case *pg.Node_FuncCall:
		if _, name := syntax.SplitName(node.FuncCall.Funcname); slices.Contains(copyingFunctions, name) {
			return node.FuncCall.Args
		}
	}
	return nil
}

// listCaseResults returns nil if a row selects the result of expression.
func (c classifier) listCaseResults(expression *pg.CaseExpr) []*pg.Node {
	results := []*pg.Node{}
	for _, branch := range expression.Args {
		condition := branch.GetCaseWhen().Expr
		if expression.Arg != nil {
			condition = pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, []*pg.Node{pg.MakeStrNode("=")}, expression.Arg, condition, 0)
		}
		switch isTrue, isKnown := c.call.evaluate(condition); {
		case readsRow(condition):
			return nil
		case isKnown && isTrue:
			return append(results, branch.GetCaseWhen().Result)
		case !isKnown:
			results = append(results, branch.GetCaseWhen().Result)
		}
	}
	if expression.Defresult != nil {
		results = append(results, expression.Defresult)
	}
	return results
}

func readsRow(value *pg.Node) bool {
	return syntax.Contains(value, func(node any) bool {
		switch node := node.(type) {
		case *pg.ColumnRef:
			return !isTriggerVariable(syntax.GetNames(node.Fields)[0])
		case *pg.RangeVar, *pg.ParamRef:
			return true
		}
		return false
	})
}

func isTriggerVariable(name string) bool {
	return slices.Contains(triggerConstants, name) || name == "tg_op"
}
