package relational

// PostgreSQL computes every column of every row that it reads from a materialized common table
// expression. A tree computes only those that the statement uses, so it would omit their errors.
// The allowlists here have the expressions that raise none, apart from an overflow of their type.

import (
	"cmp"
	"errors"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

const fallibleValueConstruct = "a materialized WITH query with a column that can raise an error"

var (
	arithmeticOperators = []string{"+", "-", "*", "/", "%"}
	infallibleOperators = []string{"=", "<>", "<", "<=", ">", ">=", "+", "-", "*", "||", "->", "->>", "#>", "#>>", "@>", "<@", "&&", "?"}
	patternOperators    = []string{"~", "~*", "!~", "!~*", "~~", "~~*", "!~~", "!~~*"}
	// quantityFunctions return a number or a time. So do unitFunctions, whose first argument names a unit.
	quantityFunctions = []string{
		"abs", "array_length", "avg", "cardinality", "ceil", "ceiling", "char_length", "character_length", "count", "cume_dist", "dense_rank",
		"floor", "length", "now", "num_nonnulls", "num_nulls", "octet_length", "percent_rank", "position", "rank", "round", "row_number", "sign",
		"stddev", "stddev_pop", "stddev_samp", "strpos", "sum", "transaction_timestamp", "trunc", "var_pop", "var_samp", "variance",
	}
	unitFunctions       = []string{"date_part", "date_trunc", "extract"}
	infallibleFunctions = []string{
		"bool_and", "bool_or", "btrim", "concat", "concat_ws", "every", "first_value", "json_agg", "jsonb_agg", "lag", "last_value", "lead", "left",
		"lower", "ltrim", "max", "md5", "min", "right", "rtrim", "string_agg", "to_jsonb", "upper",
		"age", "array_to_string", "initcap", "json_build_array", "jsonb_build_array", "jsonb_extract_path", "jsonb_extract_path_text",
		"jsonb_strip_nulls", "jsonb_typeof", "make_interval", "quote_ident", "quote_literal", "quote_nullable", "replace", "reverse", "row_to_json",
		"sha256", "starts_with", "string_to_array", "to_hex", "to_json", "translate", "unnest",
	}
	// formatFunctions accept any first argument. The others are a format, a pattern or a length, which can be invalid.
	formatFunctions = []string{"encode", "lpad", "regexp_like", "regexp_match", "regexp_replace", "repeat", "rpad", "substr", "substring", "to_char"}
	quantityTypes   = []string{"date", "float4", "float8", "int2", "int4", "int8", "numeric", "timestamp", "timestamptz"}
	stringTypes     = []string{"bpchar", "text", "varchar"}
)

// NeedsMaterialization reports whether err rejects a statement because one of its common table expressions must be computed whole.
func NeedsMaterialization(err error) bool {
	unsupported, isUnsupported := errors.AsType[*UnsupportedError](err)
	return isUnsupported && unsupported.Construct == fallibleValueConstruct
}

// CheckWholeStatement returns the error for which [Lower] covers only a common table expression of the statement, or nil.
func CheckWholeStatement(analysis *Analysis) error {
	l := &lowerer{analysis: analysis, inputs: map[*relation]*Input{}, statements: []*pg.Node{mustParse(analysis.SQL)}}
	_, err := l.lowerPart(nil, mustParse(analysis.SQL))
	return err
}

// isAlwaysMaterialized reports whether PostgreSQL materializes table even if it has only one reference.
func isAlwaysMaterialized(table *pg.CommonTableExpr) bool {
	return table.Ctematerialized == pg.CTEMaterialize_CTEMaterializeAlways || hasNode[*pg.LockingClause](table.Ctequery)
}

func (l *lowerer) isMaterialized(table *pg.CommonTableExpr) bool {
	return isAlwaysMaterialized(table) || table.Ctematerialized != pg.CTEMaterialize_CTEMaterializeNever &&
		slices.ContainsFunc(l.statements, func(statement *pg.Node) bool { return countReferences(statement, table.Ctename) > 1 })
}

// IsMaterialized reports whether PostgreSQL materializes table, a query of statement that calls no volatile function.
func IsMaterialized(table *pg.CommonTableExpr, statement *pg.Node) bool {
	return countReferences(statement, table.Ctename) > 0 && (&lowerer{statements: []*pg.Node{statement}}).isMaterialized(table)
}

// ListUsedCommonTables returns the elements of commonTables that reader refers to, directly or through later elements.
func ListUsedCommonTables(commonTables []*pg.Node, reader *pg.Node) []*pg.Node {
	var used []*pg.Node
	for _, entry := range slices.Backward(commonTables) {
		name := entry.GetCommonTableExpr().Ctename
		if countReferences(reader, name)+countReferences(used, name) > 0 {
			used = slices.Insert(used, 0, entry)
		}
	}
	return used
}

// countFallibleValues increments lowerer.fallibleValueCount if the select list or the VALUES lists of query can raise an error.
func (s *scope) countFallibleValues(query *pg.SelectStmt) {
	if syntax.Contains(query.TargetList, s.isFallible) || syntax.Contains(query.ValuesLists, s.isFallible) {
		s.lowerer.fallibleValueCount++
	}
}

// isFallible reports whether node itself, as opposed to an operand, can raise an error for some row.
func (s *scope) isFallible(node any) bool {
	switch node := node.(type) {
	case *pg.A_Expr:
		return isFallibleOperation(node) || s.isJSONDeletion(node)
	case *pg.FuncCall:
		return s.isFallibleCall(node)
	case *pg.TypeCast:
		name := getBuiltInName(node.TypeName.Names)
		isConvertible := len(node.TypeName.ArrayBounds) == 0 && (slices.Contains(stringTypes, name) || slices.Contains(quantityTypes, name) && s.isQuantity(node.Arg))
		return !isConvertible && hasNode[*pg.ColumnRef](node.Arg)
	case *pg.SubLink:
		return len(node.OperName) > 1 || node.SubLinkType == pg.SubLinkType_EXPR_SUBLINK && !s.hasAtMostOneRow(node.Subselect.GetSelectStmt())
	case *pg.JsonFuncExpr, *pg.JsonObjectConstructor, *pg.JsonArrayConstructor:
		return true
	}
	return false
}

// getBuiltInName returns the last part of a bound name, or "" for an object outside pg_catalog.
func getBuiltInName(parts []*pg.Node) string {
	schema, name := syntax.SplitName(parts)
	if schema != "" && schema != "pg_catalog" {
		return ""
	}
	return name
}

// getLiteral returns the constant that node consists of, with or without a cast, or nil.
func getLiteral(node *pg.Node) *pg.A_Const {
	return cmp.Or(node.GetTypeCast().GetArg(), node).GetAConst()
}

func isFallibleOperation(operation *pg.A_Expr) bool {
	symbol := getBuiltInName(operation.Name)
	literal := getLiteral(operation.Rexpr)
	if symbol == "/" || symbol == "%" {
		divisor, _ := strconv.ParseFloat(cmp.Or(literal.GetFval().GetFval(), literal.GetSval().GetSval()), 64)
		return divisor == 0 && literal.GetIval().GetIval() == 0
	}
	return !slices.Contains(infallibleOperators, symbol) && (literal == nil || !slices.Contains(patternOperators, symbol))
}

// isJSONDeletion reports whether operation can be the operator - of jsonb, which raises an error for a scalar.
func (s *scope) isJSONDeletion(operation *pg.A_Expr) bool {
	isUsed := slices.ContainsFunc(s.lowerer.analysis.Functions, func(function Function) bool { return function.Name == "jsonb_delete" })
	return isUsed && getBuiltInName(operation.Name) == "-" && operation.Lexpr != nil && !s.isQuantity(operation.Lexpr)
}

// isVariableOrNegative reports whether node is anything but a literal, or is a negative integer, which bound SQL has as a cast string.
func isVariableOrNegative(node *pg.Node) bool {
	literal := getLiteral(node)
	return literal == nil || getIntegerValue(literal) < 0
}

// getIntegerValue returns 0 if literal is nil or not an integer.
func getIntegerValue(literal *pg.A_Const) int {
	value, _ := strconv.Atoi(literal.GetSval().GetSval())
	return cmp.Or(value, int(literal.GetIval().GetIval()))
}

// hasLiteralKeys reports whether each key in arguments, which alternate between keys and values, is a string literal.
func hasLiteralKeys(arguments []*pg.Node) bool {
	for pair := range slices.Chunk(arguments, 2) {
		if len(pair) == 1 || getLiteral(pair[0]).GetSval() == nil {
			return false
		}
	}
	return true
}

func (s *scope) isFallibleCall(call *pg.FuncCall) bool {
	name := getBuiltInName(call.Funcname)
	switch {
	case slices.Contains(unitFunctions, name), name == "timezone":
		return getLiteral(call.Args[0]) == nil || len(call.Args) != 2
	case slices.Contains(formatFunctions, name):
		return len(call.Args) == 0 || slices.ContainsFunc(call.Args[1:], isVariableOrNegative)
	case name == "split_part":
		return len(call.Args) <= 2 || getIntegerValue(getLiteral(call.Args[2])) == 0
	case name == "generate_series":
		return len(call.Args) > 2 && hasNode[*pg.ColumnRef](call.Args[2])
	case name == "json_build_object", name == "jsonb_build_object":
		return !hasLiteralKeys(call.Args)
	case name == "array_agg":
		elementType := s.findColumnType(call.Args[0])
		return elementType.Name == "" || elementType.IsArray
	}
	return !slices.Contains(quantityFunctions, name) && !slices.Contains(infallibleFunctions, name)
}

// findColumnType returns the zero value unless node refers to a column of a known type.
func (s *scope) findColumnType(node *pg.Node) dataType {
	if node.GetColumnRef() == nil {
		return dataType{}
	}
	found := s.findColumn(node.GetColumnRef()).getColumn()
	if found == nil {
		return dataType{}
	}
	return *found.dataType
}

// isQuantity reports whether node is known to be a number or a time, so that a cast does not parse it.
func (s *scope) isQuantity(node *pg.Node) bool {
	switch concrete := syntax.Unwrap(node).(type) {
	case *pg.A_Expr:
		return slices.Contains(arithmeticOperators, getBuiltInName(concrete.Name))
	case *pg.CoalesceExpr:
		return s.isQuantity(concrete.Args[0])
	case *pg.TypeCast:
		return slices.Contains(quantityTypes, getBuiltInName(concrete.TypeName.Names))
	case *pg.FuncCall:
		name := getBuiltInName(concrete.Funcname)
		return slices.Contains(quantityFunctions, name) || slices.Contains(unitFunctions, name) || extremumOrders[name] != "" && s.isQuantity(concrete.Args[0])
	}
	typeName := s.findColumnType(node).Name
	return slices.ContainsFunc(quantityTypes, func(name string) bool { return typeName == "pg_catalog."+name || typeName == `pg_catalog."`+name+`"` })
}

// hasAtMostOneRow reports whether query has LIMIT 1, no FROM clause, or an aggregate without groups.
func (s *scope) hasAtMostOneRow(query *pg.SelectStmt) bool {
	if getLiteral(query.LimitCount).GetIval().GetIval() == 1 && query.LimitOption != pg.LimitOption_LIMIT_OPTION_WITH_TIES {
		return true
	}
	isSingle := len(query.FromClause) == 0
	syntax.Walk(query.TargetList, func(node any) bool {
		call, isCall := node.(*pg.FuncCall)
		isSingle = isSingle || isCall && call.Over == nil && s.lowerer.isAggregate(call)
		_, isSubquery := node.(*pg.SubLink)
		return !isSubquery
	})
	return isSingle && query.Larg == nil && len(query.GroupClause) == 0
}
