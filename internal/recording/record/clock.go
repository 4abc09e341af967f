package record

// A pinned time is earlier than each time that the landing reads. Up to the end of the last
// transaction with one, every write therefore gets the time of its own transaction, or is a problem.

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

var (
	// transactionClockFunctions include the keywords, and have one value in a transaction.
	transactionClockFunctions = []string{"now", "transaction_timestamp", "current_timestamp", "current_date", "current_time", "localtimestamp", "localtime"}
	// runningClockFunctions have values that the record lacks.
	runningClockFunctions = []string{"statement_timestamp", "clock_timestamp", "timeofday"}
)

// clockTypes has the type of each keyword.
var clockTypes = map[pg.SQLValueFunctionOp]string{
	pg.SQLValueFunctionOp_SVFOP_CURRENT_DATE:        "date",
	pg.SQLValueFunctionOp_SVFOP_CURRENT_TIME:        "timetz",
	pg.SQLValueFunctionOp_SVFOP_CURRENT_TIME_N:      "timetz",
	pg.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP:   "timestamptz",
	pg.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP_N: "timestamptz",
	pg.SQLValueFunctionOp_SVFOP_LOCALTIME:           "time",
	pg.SQLValueFunctionOp_SVFOP_LOCALTIME_N:         "time",
	pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP:      "timestamp",
	pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N:    "timestamp",
}

// readsClock reports whether expression itself calls a function of the clock.
func readsClock(expression *pg.Node) bool {
	return syntax.Contains(expression, func(node any) bool {
		call, _ := node.(*pg.FuncCall)
		keyword, _ := node.(*pg.SQLValueFunction)
		_, name := syntax.SplitName(call.GetFuncname())
		return slices.Contains(transactionClockFunctions, name) || slices.Contains(runningClockFunctions, name) || clockTypes[keyword.GetOp()] != ""
	})
}

// getRecordedTime returns the value that node had in entry, and its column name, if node is now() or its like.
func getRecordedTime(node *pg.Node, entry *Entry) (value *pg.Node, columnName string) {
	literal := QuoteText(entry.Now) + "::timestamptz"
	schema, name := syntax.SplitName(node.GetFuncCall().GetFuncname())
	if (name == "now" || name == "transaction_timestamp") && (schema == "" || schema == "pg_catalog") && len(node.GetFuncCall().Args) == 0 {
		return syntax.ParseExpression(literal), name
	}
	keyword := node.GetSqlvalueFunction()
	typeName := clockTypes[keyword.GetOp()]
	if typeName == "" {
		return nil, ""
	}
	columnName = map[string]string{"date": "current_date", "timetz": "current_time", "timestamptz": "current_timestamp", "time": "localtime", "timestamp": "localtimestamp"}[typeName]
	if keyword.Typmod >= 0 {
		typeName = fmt.Sprintf("%s(%d)", typeName, keyword.Typmod)
	}
	switch typeName {
	case "timestamptz":
	case "timestamp":
		literal = QuoteText(entry.LocalNow) + "::timestamp"
	default:
		literal += "::" + typeName
	}
	return syntax.ParseExpression(literal), columnName
}

// replaceClock replaces now() and its like under root by their values in entry.
func replaceClock(root *pg.Node, entry *Entry) (isChanged bool) {
	syntax.Replace(root, func(node *pg.Node) *pg.Node {
		if target := node.GetResTarget(); target != nil && target.Name == "" {
			expression := target.Val
			for expression.GetTypeCast() != nil {
				expression = expression.GetTypeCast().Arg
			}
			_, target.Name = getRecordedTime(expression, entry)
		}
		value, _ := getRecordedTime(node, entry)
		isChanged = isChanged || value != nil
		return value
	})
	return isChanged
}

// pinClock gives root, and the defaults that it uses, the time of entry's transaction.
func (s *Schema) pinClock(entry *Entry, root *pg.Node) (isChanged bool) {
	switch syntax.Unwrap(root).(type) {
	case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.CopyStmt, *pg.SelectStmt, *pg.CreateTableAsStmt, *pg.CallStmt:
	default: // A definition evaluates its expressions later.
		return false
	}
	for _, use := range s.listDefaultUses(root, entry) {
		expression := syntax.ParseExpression(use.column.defaultSQL)
		if s.classifyExpression(expression) == expressionArbitrary && replaceClock(expression, entry) && use.replace(expression) {
			isChanged = true
		}
	}
	return replaceClock(root, entry) || isChanged
}

// findClockReader returns what would read the landing's clock in reached, which is the code of entry, or "".
func (g *generatedValues) findClockReader(entry *Entry, reached reachedCode) string {
	functions := transactionClockFunctions
	if entry.Number <= g.lastTimeNumber { // After that, a later time is right.
		functions = slices.Concat(functions, runningClockFunctions)
	}
	for _, code := range reached {
		if code.IsOpaque {
			return code.Label + ", whose code pgland cannot analyze,"
		}
		for _, function := range functions {
			if slices.Contains(code.references, codeKey{function, eventCall}) {
				return function + " in " + code.Label
			}
		}
	}
	return ""
}
