package record

// A pinned time is earlier than each time that the landing reads. Up to the end of the last
// transaction with one, new rows therefore get the time of their own transaction, and any other reading must only be stored.

import (
	"fmt"
	"slices"
	"strings"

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

// getFunctionName returns the unqualified name of a call or of a keyword such as CURRENT_DATE, and "" for any other node.
func getFunctionName(node any) string {
	if keyword, isKeyword := node.(*pg.SQLValueFunction); isKeyword {
		return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(keyword.Op.String(), "SVFOP_"), "_N"))
	}
	call, _ := node.(*pg.FuncCall)
	_, name := syntax.SplitName(call.GetFuncname())
	return name
}

// readsClock reports whether expression itself calls a function of the clock.
func readsClock(expression *pg.Node) bool {
	return syntax.Contains(expression, func(node any) bool {
		name := getFunctionName(node)
		return slices.Contains(transactionClockFunctions, name) || slices.Contains(runningClockFunctions, name)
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

// pinClock gives the session's new rows the time of entry's transaction, and returns the names of the tables for which it changed root.
// A condition, and an assignment to any other row, keep now(), because customers can have written later times to existing rows.
func (g *generatedValues) pinClock(entry *Entry, root *pg.Node) (tables []string) {
	if root.GetCreateFunctionStmt() != nil || root.GetRuleStmt() != nil { // A definition evaluates its expressions later.
		return nil
	}
	for _, use := range g.schema.listDefaultUses(root, entry) {
		expression := syntax.ParseExpression(use.column.defaultSQL)
		if use.kind == writeInserted && use.column.isInsertable && g.schema.replaceClock(expression, entry) && use.replace(expression) {
			tables = append(tables, use.column.table)
		}
	}
	writesOwnRows := entry.Upsert.hasOnlyInserts() || g.updatesOwnRow(entry, root.GetUpdateStmt())
	for _, written := range g.schema.listWrittenValues(root, entry) {
		if (written.kind == writeInserted || writesOwnRows && written.statement == syntax.Unwrap(root)) && g.schema.replaceClock(written.value, entry) {
			tables = append(tables, written.relation.Relname)
		}
	}
	return tables
}

// pinClockEqualities replaces now() in each `column = now()` of root by its value in entry.
// Only rows that the transaction has written can match, and those of the file have that value.
func pinClockEqualities(entry *Entry, root *pg.Node) (isChanged bool) {
	syntax.Walk(root, func(node any) bool {
		if comparison, _ := node.(*pg.A_Expr); isEquality(comparison) && comparison.Lexpr.GetColumnRef() != nil {
			// Other rows can match a date or a rounded time.
			if value := getRecordedTime(comparison.Rexpr, entry); value.GetTypeCast().GetArg().GetAConst() != nil {
				comparison.Rexpr = value
				isChanged = true
			}
		}
		return true
	})
	return isChanged
}

// listClockReaders returns what would read the landing's clock in reached, which is the code of entry. Opaque code has no source.
func (g *generatedValues) listClockReaders(entry *Entry, reached reachedCode) (readers []codeSource) {
	functions := transactionClockFunctions
	if entry.Number <= g.lastTimeNumber { // After that, a later time is right.
		functions = slices.Concat(functions, runningClockFunctions)
	}
	for _, code := range reached {
		if code.IsOpaque {
			readers = append(readers, codeSource{code: code})
		}
		for _, function := range functions {
			if source := (codeKey{function, eventCall}); slices.Contains(code.references, source) {
				readers = append(readers, codeSource{code, source})
			}
		}
	}
	return readers
}
