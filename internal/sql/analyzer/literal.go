package analyzer

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// classesByTypeName holds the types to which a literal can be cast without a change of value.
var classesByTypeName = map[string]filter.Class{
	"int2": filter.ClassNumber, "int4": filter.ClassNumber, "int8": filter.ClassNumber, "numeric": filter.ClassNumber,
	"text": filter.ClassText, "varchar": filter.ClassText, "uuid": filter.ClassUUID, "bool": filter.ClassBoolean,
	"bpchar": filter.ClassPaddedText, "date": filter.ClassDate, "timestamp": filter.ClassTimestamp, "timestamptz": filter.ClassTimestampTZ,
}

// isPlainCast reports whether typeName is a type of target's class without a modifier.
func isPlainCast(typeName *pg.TypeName, target *attribute) bool {
	schema, name := syntax.SplitName(typeName.GetNames())
	if len(typeName.GetTypmods()) > 0 || len(typeName.GetArrayBounds()) > 0 {
		return false
	}
	if target.class == filter.ClassEnum {
		return name == target.BaseTypeName || schema+"."+name == target.BaseTypeName
	}
	return classesByTypeName[name] == target.class && (schema == "" || schema == "pg_catalog")
}

// convertLiteral returns the canonical value of a literal that is compared with
// target, or no value for NULL. It accepts only forms that need no database.
func convertLiteral(node *pg.Node, target *attribute) ([]string, bool) {
	if cast := node.GetTypeCast(); cast != nil {
		values, ok := convertLiteral(cast.Arg, target)
		_, typeName := syntax.SplitName(cast.TypeName.GetNames())
		isRounded := target.class == filter.ClassNumber && typeName != "numeric" && len(values) > 0 && strings.Contains(values[0], ".")
		return values, ok && isPlainCast(cast.TypeName, target) && !isRounded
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
	case isString && isOutputTime(text, target.class):
	case !isString || target.class.IsOrdered() && target.class != filter.ClassNumber:
		return nil, false
	}
	canonical, ok := target.class.Canonicalize([]byte(text))
	return []string{string(canonical)}, ok
}

var layoutsByClass = map[filter.Class]string{
	filter.ClassDate: time.DateOnly, filter.ClassTimestamp: time.DateTime + ".999999", filter.ClassTimestampTZ: time.DateTime + ".999999-07",
}

// isOutputTime reports whether text is a value of class in ISO form, which no setting reinterprets.
func isOutputTime(text string, class filter.Class) bool {
	layout := layoutsByClass[class]
	value, err := time.Parse(layout, text)
	return layout != "" && err == nil && value.Format(layout) == text
}

// listArrayElements returns the elements of ARRAY[...] or of an array literal without NULL, or nil.
func listArrayElements(array *pg.Node) (elements []*pg.Node) {
	if cast := array.GetTypeCast(); len(cast.GetTypeName().GetArrayBounds()) > 0 {
		elementType := &pg.TypeName{Names: cast.TypeName.Names, Typmods: cast.TypeName.Typmods, Typemod: -1}
		for _, element := range listArrayElements(cast.Arg) {
			elements = append(elements, newCast(element, elementType))
		}
		return elements
	}
	text, isLiteral := array.GetAConst().GetSval().GetSval(), array.GetAConst().GetSval() != nil
	var values []string
	if !isLiteral || strings.ContainsAny(strings.ReplaceAll(text, ", ", ","), " \t\n\r\v\f\\\"") || strings.Contains(strings.ToUpper(text), "NULL") ||
		pgtype.NewMap().Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, []byte(text), &values) != nil {
		return array.GetAArrayExpr().GetElements()
	}
	for _, value := range values {
		elements = append(elements, pg.MakeAConstStrNode(strings.TrimPrefix(value, " "), -1))
	}
	return elements
}

// listUnnestedLiterals returns the values of "unnest(array)" if they are literals, and otherwise nil.
func (a *analyzer) listUnnestedLiterals(item *pg.RangeFunction) []*pg.Node {
	call := item.Functions[0].GetList().GetItems()[0].GetFuncCall()
	_, name := syntax.SplitName(call.GetFuncname())
	if name != "unnest" || len(call.Args) != 1 || len(item.Functions) != 1 || item.Ordinality || !a.isBuiltinCall(call) {
		return nil
	}
	elements := listArrayElements(call.Args[0])
	for _, element := range elements {
		_, typeName := syntax.SplitName(element.GetTypeCast().GetTypeName().GetNames())
		if !isLiteral(element) || typeName != "" && classesByTypeName[typeName] == "" { // A composite type gives several columns.
			return nil
		}
	}
	return elements
}

// isClockOffset reports whether a time zone can shift the value of node by at most clockMargin.
func isClockOffset(node *pg.Node) bool {
	if sum := node.GetAExpr(); sum != nil {
		_, operator := syntax.SplitName(sum.Name)
		text, _ := syntax.GetStringConstant(sum.Rexpr.GetTypeCast().GetArg())
		_, typeName := syntax.SplitName(sum.Rexpr.GetTypeCast().GetTypeName().GetNames())
		// The scope of a minus sign depends on IntervalStyle.
		isOffset := sum.Rexpr.GetAConst().GetIval() != nil || typeName == "interval" && text != "" && !strings.Contains(text, "-")
		return (operator == "+" || operator == "-") && isOffset && isClockOffset(sum.Lexpr)
	}
	_, function := syntax.SplitName(node.GetFuncCall().GetFuncname())
	return function == "now" || node.GetSqlvalueFunction() != nil
}

// clockMargin covers the difference of two time zones, and that of the lengths of two months.
const clockMargin = "'5 days'::pg_catalog.interval"

// buildBoundQuery returns a query for a wider bound of a range of times, or "". It serves
// if the value has another type than the column, or if the time zone is unknown.
func (t *term) buildBoundQuery(hasSessionSettings bool) string {
	signs := map[filter.Operator]string{filter.OperatorLess: "+", filter.OperatorLessEqual: "+", filter.OperatorGreater: "-", filter.OperatorGreaterEqual: "-"}
	if signs[t.operator] == "" || layoutsByClass[t.attribute.class] == "" || !hasSessionSettings && !t.isClockOffset {
		return ""
	}
	margin := clockMargin
	if hasSessionSettings && t.attribute.class == filter.ClassDate {
		margin = "'26 hours'::pg_catalog.interval"
	} else if hasSessionSettings { // Local time is monotonic, except by the size of a nearby change of the offset.
		const shift = `(value::pg_catalog.timestamptz + '48:00')::pg_catalog.timestamp - (value::pg_catalog.timestamptz - '48:00'::pg_catalog.interval)::pg_catalog.timestamp - '96:00'`
		margin = "GREATEST(" + shift + ", -(" + shift + "))"
	}
	return fmt.Sprintf("SELECT (value::%[3]s %[1]s %[2]s)::%[3]s FROM (%[4]s) bound (value)", signs[t.operator], margin, t.attribute.BaseTypeName, t.query)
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
