package record

// This file finds the uses of whole rows in the expressions of a clockUse. A row reads every column,
// unless everything between it and a column, a variable or a notification is known to pass it on.

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// serializingFunctions pass their arguments on without a decision.
var serializingFunctions = []string{"to_jsonb", "to_json", "row_to_json", "jsonb_build_object", "json_build_object", "hstore", "count"}

func isTriggerRow(name string) bool { return name == "new" || name == "old" }

// markRowCopies marks the references in value that it only passes on, and reports whether one of them is a whole row.
func (u *clockUse) markRowCopies(value *pg.Node) (hasRow bool) {
	var operands []*pg.Node
	switch node := value.GetNode().(type) {
	case *pg.Node_ColumnRef:
		u.copiedReferences[node.ColumnRef] = true
		names := syntax.GetNames(node.ColumnRef.Fields)
		return names[len(names)-1] == anyName || len(names) == 1 && (isTriggerRow(names[0]) || u.rowNames[names[0]])
	case *pg.Node_FuncCall:
		if _, name := syntax.SplitName(node.FuncCall.Funcname); slices.Contains(serializingFunctions, name) && !node.FuncCall.AggDistinct {
			operands = node.FuncCall.Args
		}
	case *pg.Node_AExpr:
		if _, operator := syntax.SplitName(node.AExpr.Name); operator == "||" || operator == "-" && !syntax.Contains(node.AExpr.Rexpr, isColumnReference) {
			operands = []*pg.Node{node.AExpr.Lexpr, node.AExpr.Rexpr}
		}
	case *pg.Node_TypeCast:
		operands = []*pg.Node{node.TypeCast.Arg}
	case *pg.Node_CoalesceExpr:
		operands = node.CoalesceExpr.Args
	case *pg.Node_RowExpr:
		operands = node.RowExpr.Args
	case *pg.Node_CaseExpr:
		operands = []*pg.Node{node.CaseExpr.Defresult}
		for _, branch := range node.CaseExpr.Args {
			operands = append(operands, branch.GetCaseWhen().GetResult())
		}
	}
	for _, operand := range operands {
		hasRow = u.markRowCopies(operand) || hasRow
	}
	return hasRow
}

// markOutputCopies is markRowCopies for the select list of a query whose rows are stored. query can be nil.
func (u *clockUse) markOutputCopies(query *pg.SelectStmt) (hasRow bool) {
	if query == nil || usesSelectList(query) {
		return false
	}
	for _, target := range query.TargetList {
		hasRow = u.markRowCopies(target.GetResTarget().Val) || hasRow
	}
	return hasRow
}

// comparesRows reports whether query compares its output rows with each other.
func comparesRows(query *pg.SelectStmt) bool {
	return usesSelectList(query) || query.Larg != nil && (query.Op != pg.SetOperation_SETOP_UNION || !query.All)
}

// markComparedReferences marks each reference in root.
func (u *clockUse) markComparedReferences(root any) {
	syntax.Walk(root, func(node any) bool {
		if reference, isReference := node.(*pg.ColumnRef); isReference {
			u.comparedReferences[reference] = true
		}
		return true
	})
}

// addRowUse adds a read of all columns if reference can be a whole row that is not only passed on.
func (u *clockUse) addRowUse(reference *pg.ColumnRef, read columnRead) {
	if u.copiedReferences[reference] && !u.comparedReferences[reference] || read.column != anyName && !read.isUnqualified {
		return
	}
	if read.relation != "" {
		read.column = anyName
	}
	read.isCopy = false
	read.isRowUse = true
	u.reads[read] = true
}

// addDocumentField reports whether operation is to_jsonb(row) ->> 'column', and has been added as a read of that column.
func (u *clockUse) addDocumentField(operation *pg.A_Expr, scope clockScope) bool {
	_, operator := syntax.SplitName(operation.Name)
	_, function := syntax.SplitName(operation.Lexpr.GetFuncCall().GetFuncname())
	arguments := operation.Lexpr.GetFuncCall().GetArgs()
	column := operation.Rexpr.GetAConst().GetSval().GetSval()
	if operator != "->" && operator != "->>" || column == "" || !slices.Contains([]string{"to_jsonb", "to_json", "row_to_json"}, function) || len(arguments) != 1 {
		return false
	}
	if row, field := splitComparedName(arguments[0]); !isTriggerRow(row) || field != anyName || scope.rowRelation == "" {
		return false
	}
	u.reads[columnRead{relation: scope.rowRelation, column: column, target: scope.target, isCondition: scope.isCondition}] = true
	return true
}

// canBeRow reports whether the unqualified name can denote a whole row. A table's column takes precedence over that table.
func (u *clockUse) canBeRow(name string) bool {
	return u.rowNames[name] && !slices.Contains(slices.Collect(maps.Values(u.schema.columnNames)), columnName{table: name, column: name})
}

func isColumnReference(node any) bool {
	_, isReference := node.(*pg.ColumnRef)
	return isReference
}

// splitComparedName returns the parts of X.column. The column is anyName for X, X.* and ROW(X.*).
func splitComparedName(operand *pg.Node) (row, column string) {
	if arguments := operand.GetRowExpr().GetArgs(); len(arguments) == 1 {
		operand = arguments[0]
	}
	switch names := syntax.GetNames(operand.GetColumnRef().GetFields()); len(names) {
	case 1:
		return names[0], anyName
	case 2:
		return names[0], names[1]
	}
	return "", ""
}

// listModificationTimes returns the columns that the trigger function in sql sets from the clock. It returns nil if it can have any other effect.
func listModificationTimes(sql string) (columns []string) {
	procedure, err := parseFunction(sql)
	if err != nil || procedure.HasDynamicSQL || canRaise(procedure.Source) {
		return nil
	}
	var variables []string
	var conditions []*pg.Node
	for _, fragment := range procedure.Fragments {
		value := getOnlyValue(fragment.Node)
		name := strings.Join(syntax.GetNames(value.GetColumnRef().GetFields()), ".")
		column, isField := strings.CutPrefix(fragment.Target, "new.")
		isClock := isPlainClockReading(value) || slices.Contains(variables, name)
		switch {
		case value == nil:
			return nil
		case fragment.IsCondition:
			conditions = append(conditions, value)
		case fragment.IsReturn && isTriggerRow(name), isField && name == "old."+column:
		case isClock && isField:
			columns = append(columns, column)
		case isClock && fragment.Target != "":
			variables = append(variables, fragment.Target)
		default:
			return nil
		}
	}
	if !testsOnlyChanges(conditions, columns) {
		return nil
	}
	return columns
}

// testsOnlyChanges reports whether conditions call no function, and name nothing but NEW, OLD and their timeColumns.
func testsOnlyChanges(conditions []*pg.Node, timeColumns []string) bool {
	return !syntax.Contains(conditions, func(node any) bool {
		_, isCall := node.(*pg.FuncCall)
		reference, isReference := node.(*pg.ColumnRef)
		row, column := splitComparedName(&pg.Node{Node: &pg.Node_ColumnRef{ColumnRef: reference}})
		return isCall || isReference && (!isTriggerRow(row) || column != anyName && !slices.Contains(timeColumns, column))
	})
}

func isPlainClockReading(value *pg.Node) bool {
	return (value.GetFuncCall() != nil && value.GetFuncCall().Args == nil || value.GetSqlvalueFunction() != nil) && readsClock(value)
}

// canRaise reports whether the PL/pgSQL code in source can have a RAISE or an ASSERT.
func canRaise(source string) bool {
	tokens, err := syntax.Scan(source)
	return err != nil || slices.ContainsFunc(tokens, func(token *pg.ScanToken) bool {
		word := source[token.Start:max(token.Start, token.End)]
		return strings.EqualFold(word, "raise") || strings.EqualFold(word, "assert")
	})
}

// isRowChangeHarmless reports whether the statement that stored a time also gave its rows each time that the trigger function can set.
// With one now(), the trigger then finds the row unchanged, and those columns have that time already.
func (u *clockUse) isRowChangeHarmless(function string, stored storedTime, history *clockHistory) bool {
	columns := u.modificationTimes[function]
	return columns != nil && !slices.ContainsFunc(columns, func(column string) bool {
		modified := storedTime{stored.relation, column}
		return history.outdated[modified] != history.outdated[stored] || history.supplied[modified] == history.outdated[stored]
	})
}
