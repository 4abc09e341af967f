package record

// This file finds the uses of whole rows in the expressions of a clockUse. Such a use reads every column.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// serializingFunctions pass their arguments on without a decision.
var serializingFunctions = []string{"to_jsonb", "to_json", "row_to_json", "jsonb_build_object", "json_build_object", "hstore", "pg_notify"}

func isTriggerRow(name string) bool { return name == "new" || name == "old" }

// addRowUses adds a read of all columns for each NEW, OLD and qualified star in root, whose value is examined.
func (u *clockUse) addRowUses(root any, scope clockScope) {
	syntax.Walk(root, func(node any) bool {
		reference, _ := node.(*pg.ColumnRef)
		names := syntax.GetNames(reference.GetFields())
		isStar := len(names) > 1 && names[len(names)-1] == anyName
		switch {
		case scope.rowRelation != "" && (len(names) == 1 || isStar) && isTriggerRow(names[0]):
			u.reads[columnRead{relation: scope.rowRelation, column: anyName, target: scope.target, isCondition: scope.isCondition}] = true
		case isStar:
			u.reads[columnRead{column: anyName, target: scope.target, isCondition: scope.isCondition}] = true
		}
		return true
	})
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
	for _, fragment := range procedure.Fragments {
		value := getOnlyValue(fragment.Node)
		name := strings.Join(syntax.GetNames(value.GetColumnRef().GetFields()), ".")
		column, isField := strings.CutPrefix(fragment.Target, "new.")
		isClock := isPlainClockReading(value) || slices.Contains(variables, name)
		switch {
		case value == nil:
			return nil
		case fragment.IsCondition && !syntax.Contains(value, isFunctionCall), fragment.IsReturn && name == "new", isField && name == "old."+column:
		case isClock && isField:
			columns = append(columns, column)
		case isClock && fragment.Target != "":
			variables = append(variables, fragment.Target)
		default:
			return nil
		}
	}
	return columns
}

func isFunctionCall(node any) bool {
	_, isCall := node.(*pg.FuncCall)
	return isCall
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
func (u *clockUse) isRowChangeHarmless(function string, stored storedTime, outdated map[storedTime]int) bool {
	columns := u.modificationTimes[function]
	return columns != nil && !slices.ContainsFunc(columns, func(column string) bool { return outdated[storedTime{stored.relation, column}] != outdated[stored] })
}
