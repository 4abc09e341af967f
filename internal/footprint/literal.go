package footprint

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/footprint/filter"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/relational"
)

// classesByTypeName holds the types to which a literal can be cast without a change of value.
var classesByTypeName = map[string]filter.Class{
	"int2": filter.ClassNumber, "int4": filter.ClassNumber, "int8": filter.ClassNumber, "numeric": filter.ClassNumber,
	"text": filter.ClassText, "varchar": filter.ClassText, "uuid": filter.ClassUUID, "bool": filter.ClassBoolean,
}

// isPlainCast reports whether typeName is a type of target's class without a modifier.
func isPlainCast(typeName *pg.TypeName, target *attribute) bool {
	schema, name := syntax.SplitName(typeName.GetNames())
	if len(typeName.GetTypmods()) > 0 || len(typeName.GetArrayBounds()) > 0 {
		return false
	}
	if target.class == filter.ClassEnum {
		return name == target.BaseTypeName
	}
	return classesByTypeName[name] == target.class && (schema == "" || schema == "pg_catalog")
}

// convertLiteral returns the canonical value of a literal that is compared with
// target, or no value for NULL. It accepts only forms that need no database.
func convertLiteral(node *pg.Node, target *attribute) ([]string, bool) {
	if cast := node.GetTypeCast(); cast != nil {
		values, ok := convertLiteral(cast.Arg, target)
		isFraction := target.class == filter.ClassNumber && len(values) > 0 && strings.Contains(values[0], ".")
		return values, ok && isPlainCast(cast.TypeName, target) && !isFraction
	}
	literal := node.GetAConst()
	text, isString := literal.GetSval().GetSval(), literal.GetSval() != nil
	switch {
	case literal == nil:
		return nil, false
	case literal.Isnull:
		return nil, true
	case target.class == filter.ClassNumber && literal.GetIval() != nil:
		text = strconv.Itoa(int(literal.GetIval().Ival))
	case target.class == filter.ClassNumber && literal.GetFval() != nil:
		text = literal.GetFval().Fval
	case target.class == filter.ClassBoolean && literal.GetBoolval() != nil:
		text = strconv.FormatBool(literal.GetBoolval().Boolval)[:1]
	case target.class == filter.ClassUUID && isString:
		var value pgtype.UUID
		if value.Scan(text) != nil {
			return nil, false
		}
		text = value.String()
	case !isString || target.class.IsOrdered() && target.class != filter.ClassNumber:
		return nil, false
	}
	canonical, ok := target.class.Canonicalize([]byte(text))
	return []string{string(canonical)}, ok
}

// The functions and types that the database may evaluate before the execution.
// Within one transaction and under the same settings, their results do not change.
var (
	evaluableFunctions = []string{
		"now", "transaction_timestamp", "date_trunc", "timezone", "make_date", "make_interval", "make_timestamptz",
		"to_date", "to_timestamp", "lower", "upper", "md5", "abs",
	}
	evaluableTypes = []string{"int2", "int4", "int8", "numeric", "text", "varchar", "uuid", "bool", "date", "timestamp", "timestamptz", "interval"}
)

// buildValueQuery returns a query for the values of an expression without
// column references, in the type in which it is compared with target.
func (a *analyzer) buildValueQuery(node *pg.Node, target *attribute, isArray bool) (string, bool) {
	isEvaluable := target.class != filter.ClassPaddedText
	syntax.Walk(node, func(node any) bool {
		switch node := node.(type) {
		case *pg.FuncCall:
			_, name := syntax.SplitName(node.Funcname)
			isEvaluable = isEvaluable && slices.Contains(evaluableFunctions, name) && a.isBuiltinCall(node)
		case *pg.TypeName:
			_, name := syntax.SplitName(node.Names)
			isEvaluable = isEvaluable && slices.Contains(evaluableTypes, name)
		case *pg.A_Const:
			return false
		case *pg.A_Expr, *pg.A_ArrayExpr, *pg.TypeCast, *pg.SQLValueFunction, *pg.NamedArgExpr, *pg.String:
		default:
			isEvaluable = false
		}
		return isEvaluable
	})
	if !isEvaluable {
		return "", false
	}
	text := formatExpression(node)
	if isArray {
		return "SELECT pg_catalog.unnest(COALESCE(" + text + ", NULL::" + target.BaseTypeName + "[]))", text != ""
	}
	return "SELECT COALESCE(" + text + ", NULL::" + target.BaseTypeName + ")", text != ""
}

func isLiteral(node *pg.Node) bool {
	return node.GetAConst() != nil || node.GetTypeCast().GetArg().GetAConst() != nil
}

func newCast(value *pg.Node, typeName *pg.TypeName) *pg.Node {
	return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: value, TypeName: typeName}}}
}

// formatExpression returns SQL that parses back to expression, or "" if there is none.
func formatExpression(expression *pg.Node) string {
	text, err := relational.DeparseExpression(expression)
	if err != nil {
		return ""
	}
	return text
}
