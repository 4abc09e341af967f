package record

// This file finds the clock readings and the column references in the expressions of a clockUse.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// clockScope says what becomes of a value in a part of a statement.
type clockScope struct {
	// target is the column that gets the value. Its zero value means that the value can reach any written column.
	target      storedTime
	isCondition bool
	// isInsertDefault is true in the default of a new row.
	isInsertDefault bool
	// function is the enclosing one, or "". rowRelation is the relation of NEW and OLD.
	function, rowRelation string
}

func (s clockScope) withTarget(target storedTime) clockScope {
	return clockScope{target: target, function: s.function, rowRelation: s.rowRelation}
}

func (s clockScope) asCondition() clockScope {
	return clockScope{isCondition: true, function: s.function, rowRelation: s.rowRelation}
}

// clockStore is the assignment of a clock reading to target, which is that of a clockScope.
type clockStore struct {
	target          storedTime
	function        string
	isInsertDefault bool
}

// columnRead is a reference to a column. relation is "" if it can be any that the statement reads.
type columnRead struct {
	relation, column string
	target           storedTime
	isCondition      bool
	// isCopy is true if the value is passed on unchanged.
	isCopy bool
	// isUnqualified is true if column can also be the name of a whole row.
	isUnqualified bool
	// isRowUse is true if such a row is not only passed on.
	isRowUse bool
	// changeTestFunction is the trigger function, if the reference only compares NEW with OLD.
	changeTestFunction string
}

func (u *clockUse) addClockReading(scope clockScope) {
	u.readsClock = true
	if !scope.isCondition {
		u.stores[clockStore{scope.target, scope.function, scope.isInsertDefault}] = true
	}
}

// addValue adds an expression whose value scope.target gets.
func (u *clockUse) addValue(value *pg.Node, scope clockScope) {
	u.markRowCopies(value)
	isTriggersOwnRow := scope.rowRelation != "" && scope.rowRelation == scope.target.relation && u.modificationTimes[scope.function] != nil
	if !isTriggersOwnRow && !isPlainClockReading(value) && value.GetSetToDefault() == nil {
		u.suppliedColumns[scope.target] = true
	}
	if reference := value.GetColumnRef(); reference != nil {
		u.addReference(reference, scope, true)
	} else {
		u.addTree(value, scope)
	}
}

func (u *clockUse) addReference(reference *pg.ColumnRef, scope clockScope, isCopy bool) {
	names := syntax.GetNames(reference.Fields)
	read := columnRead{column: names[len(names)-1], target: scope.target, isCondition: scope.isCondition, isCopy: isCopy, isUnqualified: len(names) == 1}
	if scope.rowRelation != "" && isTriggerRow(names[0]) {
		read.relation = scope.rowRelation
		if len(names) == 1 && scope.target != (storedTime{}) {
			read.column = anyName
		}
	}
	if len(names) == 1 && u.clockVariables[[2]string{scope.function, names[0]}] {
		u.addClockReading(scope)
		return
	}
	if scope.rowRelation != "" && read.isUnqualified && u.rowNames[read.column] && scope.target != (storedTime{}) { // A variable can hold NEW.
		u.reads[columnRead{relation: scope.rowRelation, column: anyName, target: scope.target, isCopy: true}] = true
	}
	u.addRowUse(reference, read)
	// A star passes its columns on, and any use names them.
	read.isCopy = read.isCopy || read.column == anyName
	u.reads[read] = true
}

// addExpression reports whether it has added the descendants of node.
func (u *clockUse) addExpression(node any, scope clockScope) bool {
	switch node := node.(type) {
	case *pg.ColumnRef:
		u.addReference(node, scope, false)
	case *pg.NullTest:
		return node.Arg.GetColumnRef() != nil
	case *pg.A_Expr:
		if u.addChangeTest(node, scope) || u.addDocumentField(node, scope) {
			return true
		}
		u.addIndirectCalls(node.Name)
	case *pg.SubLink:
		u.addIndirectCalls(node.OperName)
		if node.SubLinkType != pg.SubLinkType_EXISTS_SUBLINK {
			u.markComparedReferences(node.Subselect.GetSelectStmt().GetTargetList())
		}
	case *pg.TypeCast:
		u.addIndirectCalls(node.TypeName.GetNames())
	case *pg.ResTarget:
		if syntax.IsStar(node.Val) { // Its columns keep their names.
			u.copiedReferences[node.Val.GetColumnRef()] = true
		}
	case *pg.Alias:
		u.rowNames[node.Aliasname] = true
	case *pg.A_Indirection:
		u.addColumnNames(node.Indirection, scope)
	case *pg.JoinExpr:
		u.addColumnNames(node.UsingClause, scope.asCondition())
		if node.IsNatural {
			u.reads[columnRead{column: anyName, isCondition: true}] = true
		}
	case *pg.RangeVar:
		u.addRead(node.Relname, scope)
		u.rowNames[node.Relname] = true
		if len(node.Alias.GetColnames()) > 0 {
			u.reads[columnRead{relation: node.Relname, column: anyName}] = true
		}
	default:
		u.addCall(node, scope)
	}
	return false
}

func (u *clockUse) addColumnNames(nodes []*pg.Node, scope clockScope) {
	for _, node := range nodes {
		if name := node.GetString_().GetSval(); name != "" {
			u.reads[columnRead{column: name, target: scope.target, isCondition: scope.isCondition}] = true
		}
	}
}

// addChangeTest reports whether operation compares NEW and OLD, or one column of them, and has been added.
func (u *clockUse) addChangeTest(operation *pg.A_Expr, scope clockScope) bool {
	leftRow, column := splitComparedName(operation.Lexpr)
	rightRow, rightColumn := splitComparedName(operation.Rexpr)
	_, operator := syntax.SplitName(operation.Name)
	if scope.function == "" || scope.rowRelation == "" || column != rightColumn || operator != "=" && operator != "<>" ||
		leftRow+rightRow != "newold" && leftRow+rightRow != "oldnew" {
		return false
	}
	u.reads[columnRead{relation: scope.rowRelation, column: column, isCondition: true, changeTestFunction: scope.function}] = true
	return true
}

func (u *clockUse) addCall(node any, scope clockScope) {
	switch node := node.(type) {
	case *pg.SQLValueFunction:
		if node.Op <= pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N {
			u.addClockReading(scope)
		}
	case *pg.A_Const:
		if text := strings.TrimSpace(node.GetSval().GetSval()); syntax.HasClockWord(text) && !strings.Contains(text, " ") {
			u.addClockReading(scope)
		}
	case *pg.FuncCall:
		_, name := syntax.SplitName(node.Funcname)
		if slices.Contains(clockFunctions, name) {
			u.addClockReading(scope)
		}
		if name == "pg_notify" || name == "count" && !node.AggDistinct {
			for _, argument := range node.Args {
				u.markRowCopies(argument)
			}
		}
		u.addFunction(name, "")
		u.addIndirectCalls(node.Funcname)
	}
}

// addIndirectCalls adds the functions behind the operators, the aggregates and the casts to the type with this name.
func (u *clockUse) addIndirectCalls(qualifiedName []*pg.Node) {
	_, name := syntax.SplitName(qualifiedName)
	for _, code := range u.schema.code[codeKey{codeIndirectCall, name}] {
		u.addFunction(code.name, "")
	}
}

// addProcedure adds the body of a function or a DO block.
func (u *clockUse) addProcedure(procedure *syntax.Procedure, parseError error, scope clockScope) {
	if parseError != nil || procedure.HasDynamicSQL {
		u.addUnknownCode()
		return
	}
	for _, variable := range procedure.Variables {
		u.rowNames[variable.Name] = u.rowNames[variable.Name] || u.schema.canBeRowType(variable.Type)
	}
	var others []syntax.Fragment
	for _, fragment := range procedure.Fragments {
		value := getOnlyValue(fragment.Node)
		isLocal := slices.ContainsFunc(procedure.Variables, func(variable syntax.Variable) bool { return variable.Name == fragment.Target })
		// A parameter can return its value to the caller.
		if isLocal && scope.rowRelation != "" && isPlainClockReading(value) {
			u.readsClock = true
			u.clockVariables[[2]string{scope.function, fragment.Target}] = true
		} else {
			others = append(others, fragment)
		}
	}
	for _, fragment := range others {
		column, isField := strings.CutPrefix(fragment.Target, "new.")
		if value := getOnlyValue(fragment.Node); isField && scope.rowRelation != "" && value != nil {
			u.addValue(value, scope.withTarget(storedTime{scope.rowRelation, column}))
		} else {
			u.markAssignedRows(fragment, scope)
			u.addTree(fragment.Node, scope)
		}
	}
}

// markAssignedRows marks the rows that fragment passes to a variable, which then denotes a row too, or that a trigger returns.
func (u *clockUse) markAssignedRows(fragment syntax.Fragment, scope clockScope) {
	targets := slices.DeleteFunc(append([]string{fragment.Target}, fragment.IntoTargets...), func(target string) bool { return target == "" })
	isReturnedRow := fragment.IsReturn && scope.rowRelation != ""
	hasField := slices.ContainsFunc(targets, func(target string) bool { return strings.Contains(target, ".") })
	if (len(targets) > 0 && !hasField || isReturnedRow) && u.markOutputCopies(fragment.Node.GetSelectStmt()) {
		for _, target := range targets {
			u.rowNames[target] = true
		}
	}
}

// getOnlyValue returns X for SELECT X, and otherwise nil.
func getOnlyValue(root *pg.Node) *pg.Node {
	query := root.GetSelectStmt()
	if len(query.GetTargetList()) != 1 || query.FromClause != nil || query.WhereClause != nil || query.WithClause != nil {
		return nil
	}
	return query.TargetList[0].GetResTarget().Val
}
