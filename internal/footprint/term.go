package footprint

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/footprint/filter"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// term is a condition on the rows of one access whose values may not be known
// yet. It becomes a filter.Filter when it is resolved. The zero value is true
// for every row, and inexact.
type term struct {
	// operator is OperatorAnd or OperatorOr with operands, a comparison of
	// attribute, or OperatorAll.
	operator  filter.Operator
	operands  []*term
	attribute *attribute
	// isExact is true for a comparison that equals the SQL that it stands for.
	isExact bool

	// The values come from one of the following.
	values []string
	// query is evaluated by the database.
	query string
	// source is a column of another access.
	source *column
	// followedInserts lists the inserts into the table of source whose values other terms cover.
	followedInserts []*write
	// written is a column of the rows that the execution wrote.
	written *writtenColumn
}

// writtenColumn selects values from the [WrittenRows] of a table.
type writtenColumn struct {
	rootOID uint32
	name    string
	isOld   bool
	// changedColumns, if set, skips the updates that changed none of them.
	changedColumns []string
}

func combineTerms(operator filter.Operator, operands ...*term) *term {
	return &term{operator: operator, operands: operands}
}

func (t *term) visit(visitComparison func(*term)) {
	if t.operator != filter.OperatorAnd && t.operator != filter.OperatorOr {
		visitComparison(t)
	}
	for _, operand := range t.operands {
		operand.visit(visitComparison)
	}
}

func (t *term) listColumns() (columns []string) {
	t.visit(func(comparison *term) {
		if comparison.attribute != nil {
			columns = addNames(columns, comparison.attribute.Name)
		}
	})
	return columns
}

func (t *term) isFullyExact() bool {
	isExact := true
	t.visit(func(comparison *term) { isExact = isExact && comparison.isExact })
	return isExact
}

// newJoinTerm returns a superset of the rows in which target equals source.
func newJoinTerm(target *attribute, source *column) *term {
	result := &term{operator: filter.OperatorIn, attribute: target}
	switch {
	case target.class == "":
	case source.literals != nil:
		for _, literal := range source.literals {
			// An intermediate type could round a fraction or trim trailing spaces.
			values, ok := convertLiteral(literal, target)
			if !ok || len(values) > 0 && (target.class == filter.ClassNumber && strings.Contains(values[0], ".") || strings.HasSuffix(values[0], " ")) {
				return &term{}
			}
			result.values = append(result.values, values...)
		}
		return result
	case source.access != nil && source.attribute.class == target.class:
		// A copy, because RETURNING redefines the columns of its target in place.
		result.source = &column{access: source.access, attribute: source.attribute}
		return result
	}
	return &term{}
}

// maxFollowedInserts limits the inserts whose values a join with their table follows.
const maxFollowedInserts = 8

// newFollowingTerm is newJoinTerm for a source into whose table the proposal may
// have inserted. It adds the values of those inserts.
func (a *analyzer) newFollowingTerm(target *attribute, source *column) *term {
	stored := newJoinTerm(target, source)
	if stored.source == nil || source.access.kind != accessScan {
		return stored
	}
	inserts := a.inserts[source.access.table.RootOID]
	if len(inserts) == 0 || len(inserts) > maxFollowedInserts {
		return stored
	}
	stored.followedInserts = inserts
	result := combineTerms(filter.OperatorOr, stored)
	for _, insert := range inserts {
		inserted := newAssignedTerm(source.attribute, getOrUnknown(insert.insertedValues[source.attribute.Name]))
		if inserted.attribute != nil {
			inserted.attribute = target
		}
		result.operands = append(result.operands, inserted)
	}
	return result
}

func (a *attribute) isInteger() bool {
	return a.class == filter.ClassNumber && a.BaseTypeOID != pgtype.NumericOID
}

// newAssignedTerm returns a superset of the rows in which target was assigned source.
func newAssignedTerm(target *attribute, source *column) *term {
	isRounded := target.BaseTypeOID == pgtype.NumericOID && strings.Contains(target.TypeName, ",-")
	if isRounded || source.access != nil && source.attribute.TypeName != target.TypeName && !source.attribute.isInteger() {
		return &term{}
	}
	return newJoinTerm(target, source)
}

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
	text := syntax.FormatExpression(node)
	if isArray {
		return "SELECT pg_catalog.unnest(COALESCE(" + text + ", NULL::" + target.BaseTypeName + "[]))", text != ""
	}
	return "SELECT COALESCE(" + text + ", NULL::" + target.BaseTypeName + ")", text != ""
}
