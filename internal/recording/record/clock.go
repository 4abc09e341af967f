package record

// A pinned time is earlier than each time that the landing reads. Up to the end of the last
// transaction with one, new rows therefore get the time of their own transaction, and any other reading is a problem.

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

// getRecordedTime returns the value that node had in entry if node is now() or its like, and otherwise nil.
func getRecordedTime(node *pg.Node, entry *Entry) *pg.Node {
	literal := QuoteText(entry.Now) + "::timestamptz"
	schema, name := syntax.SplitName(node.GetFuncCall().GetFuncname())
	if (name == "now" || name == "transaction_timestamp") && (schema == "" || schema == "pg_catalog") && len(node.GetFuncCall().Args) == 0 {
		return syntax.ParseExpression(literal)
	}
	keyword := node.GetSqlvalueFunction()
	typeName := clockTypes[keyword.GetOp()]
	if typeName == "" {
		return nil
	}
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
	return syntax.ParseExpression(literal)
}

// replaceClock replaces now() and its like in expression by their values in entry, unless expression also depends on data.
func (s *Schema) replaceClock(expression *pg.Node, entry *Entry) (isChanged bool) {
	hasColumn := syntax.Contains(expression, func(node any) bool {
		_, isColumn := node.(*pg.ColumnRef)
		return isColumn
	})
	if hasColumn || s.classifyExpression(expression) != expressionArbitrary {
		return false
	}
	syntax.Replace(expression, func(node *pg.Node) *pg.Node {
		value := getRecordedTime(node, entry)
		isChanged = isChanged || value != nil
		return value
	})
	return isChanged
}

// pinClock gives the rows that root inserts the time of entry's transaction. A condition or
// an assignment keeps now(), because customers can have written later times to existing rows.
func (s *Schema) pinClock(entry *Entry, root *pg.Node) (isChanged bool) {
	if root.GetCreateFunctionStmt() != nil || root.GetRuleStmt() != nil { // A definition evaluates its expressions later.
		return false
	}
	for _, use := range s.listDefaultUses(root, entry) {
		expression := syntax.ParseExpression(use.column.defaultSQL)
		isChanged = s.replaceClock(expression, entry) && use.replace(expression) || isChanged
	}
	var values []*pg.Node
	syntax.Walk(root, func(node any) bool {
		if clause, ok := node.(*pg.MergeWhenClause); ok {
			values = append(values, clause.Values...)
		}
		if insert, ok := node.(*pg.InsertStmt); ok {
			for _, row := range listValuesRows(insert) {
				values = append(values, row.GetList().Items...)
			}
			targets := insert.SelectStmt.GetSelectStmt().GetTargetList()
			if insert == root.GetInsertStmt() && entry.Upsert.hasOnlyInserts() {
				targets = slices.Concat(targets, insert.OnConflictClause.GetTargetList())
			}
			for _, target := range targets {
				values = append(values, target.GetResTarget().Val)
			}
		}
		return true
	})
	for _, value := range values {
		isChanged = s.replaceClock(value, entry) || isChanged
	}
	return isChanged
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
