package landing

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

var (
	inertFunctions  = []string{"count", "min", "max", "sum", "avg", "now"}
	inertOperators  = []string{"=", "<>", "<", "<=", ">", ">="}
	numberTypeNames = []string{"int2", "int4", "int8", "numeric", "float4", "float8"}
	// exactSumOIDs are those of sum and avg of the integer types and numeric, which cannot overflow.
	exactSumOIDs = []uint32{2100, 2101, 2102, 2103, 2107, 2108, 2109, 2114}
)

// isInert reports whether a bound statement is a query that only displays rows, such as
// the count before an update. It writes nothing and no row can make it fail, so a landing,
// which discards its result, need not execute it.
func isInert(analysis *relational.Analysis) bool {
	for _, relation := range analysis.Relations {
		if relation.Definition != "" || relation.HasRowSecurity {
			return false
		}
	}
	for _, function := range analysis.Functions {
		if !function.IsBuiltIn || ((function.Name == "sum" || function.Name == "avg") && !slices.Contains(exactSumOIDs, function.OID)) {
			return false
		}
	}
	parsed, err := syntax.Parse(analysis.SQL)
	if err != nil || parsed[0].Node.GetSelectStmt() == nil {
		return false
	}
	return !syntax.Contains(parsed[0].Node, func(node any) bool { return !isInertNode(node) })
}

func isInertNode(node any) bool {
	switch node := node.(type) {
	case *pg.SelectStmt:
		return !slices.ContainsFunc([]*pg.Node{node.LimitCount, node.LimitOffset}, func(limit *pg.Node) bool { return limit != nil && limit.GetAConst() == nil })
	case *pg.FuncCall:
		_, name := syntax.SplitName(node.Funcname)
		return node.Over == nil && slices.Contains(inertFunctions, name)
	case *pg.A_Expr:
		_, name := syntax.SplitName(node.Name)
		return slices.Contains(inertOperators, name) || (name == "+" || name == "-") && isClockOffset(node)
	case *pg.TypeCast:
		return isInertCast(node)
	case *pg.SubLink:
		return node.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK || node.SubLinkType == pg.SubLinkType_ANY_SUBLINK && len(node.OperName) == 0
	case *pg.ResTarget, *pg.ColumnRef, *pg.A_Star, *pg.A_Const, *pg.BoolExpr, *pg.NullTest, *pg.BooleanTest, *pg.SQLValueFunction, *pg.SortBy,
		*pg.RangeVar, *pg.RangeSubselect, *pg.JoinExpr, *pg.Alias, *pg.TypeName, *pg.List, *pg.String, *pg.Integer:
		return true
	}
	return false
}

// isInertCast accepts a cast to text, and a constant. PostgreSQL evaluates any other cast only for a row, even one without columns.
func isInertCast(cast *pg.TypeCast) bool {
	schema, name := syntax.SplitName(cast.TypeName.Names)
	isBuiltInScalar := (schema == "" || schema == "pg_catalog") && len(cast.TypeName.ArrayBounds) == 0
	literal := cast.Arg.GetAConst()
	// Bound SQL labels each string with its own type, which is never a domain.
	return literal.GetSval() != nil || isBuiltInScalar && (name == "text" || literal != nil && slices.Contains(numberTypeNames, name))
}

// isClockOffset reports whether sum has the transaction's time and a literal that is too small to make it overflow.
func isClockOffset(sum *pg.A_Expr) bool {
	const maxOffset = 999
	isClock := sum.Lexpr.GetSqlvalueFunction() != nil || slices.Equal(syntax.GetNames(sum.Lexpr.GetFuncCall().GetFuncname()), []string{"now"})
	literal := cmp.Or(sum.Rexpr.GetTypeCast().GetArg(), sum.Rexpr).GetAConst()
	numbers := strings.FieldsFunc(literal.GetSval().GetSval(), func(character rune) bool { return !unicode.IsDigit(character) })
	if literal.GetIval() != nil {
		numbers = []string{strconv.Itoa(int(literal.GetIval().Ival))}
	}
	return isClock && len(numbers) > 0 && !slices.ContainsFunc(numbers, func(text string) bool {
		number, err := strconv.Atoi(text)
		return err != nil || number > maxOffset
	})
}
