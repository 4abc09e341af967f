package record

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// expressionKind says how the value of an expression varies between executions.
type expressionKind int

const (
	// expressionDeterministic depends only on data and settings, so it can be asserted.
	expressionDeterministic expressionKind = iota
	// expressionArbitrary depends only on chance, so an earlier value is as good as a new one.
	expressionArbitrary
	// expressionVolatile varies in another way, as now() and nextval do.
	expressionVolatile
)

var (
	arbitraryFunctions = []string{
		"random", "random_normal", "gen_random_bytes", "gen_salt",
		"gen_random_uuid", "uuidv4", "uuidv7", "uuid_generate_v1", "uuid_generate_v1mc", "uuid_generate_v4",
	}
	clockFunctions = []string{"now", "transaction_timestamp", "statement_timestamp", "clock_timestamp", "timeofday"}
)

// callsFunction reports whether root itself calls a function with one of these unqualified names.
func callsFunction(root *pg.Node, names ...string) bool {
	return syntax.Contains(root, func(node any) bool {
		call, _ := node.(*pg.FuncCall)
		_, name := syntax.SplitName(call.GetFuncname())
		return slices.Contains(names, name)
	})
}

// readsClock reports whether root itself has a function of the clock, or a keyword such as CURRENT_DATE.
func readsClock(root *pg.Node) bool {
	return callsFunction(root, clockFunctions...) || syntax.Contains(root, func(node any) bool {
		keyword, isKeyword := node.(*pg.SQLValueFunction)
		return isKeyword && keyword.Op <= pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N
	})
}

// findSource returns the expression from which insert takes column's value in a
// row, or nil if there is none or it is part of a query.
func (s *Schema) findSource(insert *pg.InsertStmt, column *columnDefinition, rowIndex int) *pg.Node {
	rows := listValuesRows(insert)
	if position := slices.Index(s.listInsertedColumns(insert), column); position >= 0 && insert.SelectStmt != nil {
		if len(rows) == 0 {
			return nil
		}
		if items := rows[min(rowIndex, len(rows)-1)].GetList().GetItems(); position < len(items) && items[position].GetSetToDefault() == nil {
			return items[position]
		}
	}
	if column.isIdentity {
		return syntax.ParseExpression("nextval()")
	}
	return syntax.ParseExpression(column.defaultSQL)
}

// mayComputeFromData reports whether the value that insert gives to returned can depend on a table in any row. insert can be nil.
func (s *Schema) mayComputeFromData(insert *pg.InsertStmt, returned Column) bool {
	column := s.columns[returned]
	if insert == nil || column == nil || column.hasSequence {
		return false
	}
	for rowIndex := range max(len(listValuesRows(insert)), 1) {
		readsData := syntax.Contains(s.findSource(insert, column, rowIndex), func(node any) bool {
			_, isSubquery := node.(*pg.SubLink)
			_, isOpaque := s.classifyCall(node)
			return isSubquery || isOpaque
		})
		if readsData {
			return true
		}
	}
	return false
}

// classifyCall looks up node in s.opaqueFunctions. Both results are false unless node
// is a call, and for the built-in generators of keys, times and random values.
func (s *Schema) classifyCall(node any) (mayWrite, isOpaque bool) {
	call, _ := node.(*pg.FuncCall)
	_, name := syntax.SplitName(call.GetFuncname())
	if name == "nextval" || slices.Contains(arbitraryFunctions, name) || slices.Contains(clockFunctions, name) {
		return false, false
	}
	mayWrite, isOpaque = s.opaqueFunctions[name]
	return mayWrite, isOpaque
}

func (s *Schema) classifyExpression(expression *pg.Node) expressionKind {
	var isArbitrary, isOpaque, readsData bool
	syntax.Walk(expression, func(node any) bool {
		switch node := node.(type) {
		case *pg.FuncCall:
			if _, name := syntax.SplitName(node.Funcname); slices.Contains(arbitraryFunctions, name) {
				isArbitrary = true
			} else if isVolatile, isListed := s.opaqueFunctions[name]; isListed {
				isOpaque, readsData = isOpaque || isVolatile, true
			}
		case *pg.SubLink:
			readsData = true
		}
		return true
	})
	switch {
	case isOpaque || readsClock(expression) || isArbitrary && readsData:
		return expressionVolatile
	case isArbitrary:
		return expressionArbitrary
	}
	return expressionDeterministic
}
