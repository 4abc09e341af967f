package relational

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// template converts a parse tree to an expression. It replaces the nodes that
// refer to something by parameters, deparses the rest, and splits the text at them.
type template struct {
	scope   *scope
	values  []expression
	markers expression
	// convert, if set, is tried first for each node. It returns true if it has dealt with the node.
	convert func(node *pg.Node) bool
}

func (t *template) newParameter(value expression) *pg.Node {
	t.values = append(t.values, value)
	return pg.MakeParamRefNode(int32(len(t.values)), 0)
}

func (t *template) visit(message protoreflect.Message) {
	node, isNode := message.Interface().(*pg.Node)
	if isNode {
		if node.GetAConst() != nil || t.convert != nil && t.convert(node) {
			return
		}
		value := t.lowerNode(node)
		if value != nil {
			node.Node = t.newParameter(value).Node
			return
		}
	}
	firstValue := len(t.values)
	visitChildren(message, t.visit)
	t.mergeClockValues(node, firstValue)
}

// lowerNode returns the value of a node that refers to something, or else nil.
func (t *template) lowerNode(node *pg.Node) expression {
	group := t.scope.block.findGroup(node)
	if group != nil {
		return expression{group}
	}
	switch concrete := syntax.Unwrap(node).(type) {
	case *pg.ColumnRef:
		return t.scope.resolveColumn(concrete)
	case *pg.SubLink:
		return t.scope.lowerSubLink(concrete)
	case *pg.SQLValueFunction:
		return lowerValueFunction(concrete)
	case *pg.FuncCall:
		if concrete.Over != nil {
			return t.scope.lowerWindowCall(concrete)
		}
		if t.scope.lowerer.isAggregate(concrete) {
			return t.scope.lowerAggregateCall(concrete)
		}
		return t.lowerCall(concrete)
	case *pg.ResTarget:
		// Bound SQL omits the name of an output column that is a column reference, which is about to be replaced.
		_, columnName := syntax.SplitName(concrete.Val.GetColumnRef().GetFields())
		if columnName != "*" {
			concrete.Name = cmp.Or(concrete.Name, columnName)
		}
	case nil, *pg.A_ArrayExpr, *pg.A_Expr, *pg.A_Indices, *pg.A_Indirection, *pg.BoolExpr, *pg.BooleanTest, *pg.CaseExpr, *pg.CaseWhen,
		*pg.CoalesceExpr, *pg.CollateClause, *pg.Integer, *pg.JsonArgument, *pg.JsonArrayConstructor, *pg.JsonFuncExpr, *pg.JsonIsPredicate,
		*pg.JsonKeyValue, *pg.JsonObjectConstructor, *pg.JsonValueExpr, *pg.List, *pg.MergeWhenClause, *pg.MinMaxExpr, *pg.NamedArgExpr,
		*pg.NullTest, *pg.ParamRef, *pg.RowExpr, *pg.SetToDefault, *pg.SortBy, *pg.String, *pg.TypeCast:
	default:
		reject("the construct %s", strings.TrimPrefix(fmt.Sprintf("%T", concrete), "*pg_query."))
	}
	return nil
}

// lowerCall returns the value of a call of now(), and records what other calls imply.
func (t *template) lowerCall(call *pg.FuncCall) expression {
	for _, function := range t.scope.lowerer.findFunctions(call) {
		if function.isClock() {
			return newClockValue("timestamptz")
		}
		if function.IsBuiltIn && function.Name == "age" && function.Language == "sql" {
			// PostgreSQL defines age(time) as age(current_date, time).
			if len(call.Args) == 1 {
				call.Args = []*pg.Node{t.newParameter(newClockValue("date")), call.Args[0]}
			}
			continue
		}
		t.markers = append(t.markers, t.scope.lowerer.listMarkers(function)...)
	}
	return nil
}

// split returns the expression for sql, the deparsed tree, or rejects it with err.
func (t *template) split(sql string, err error) expression {
	if err != nil {
		reject("SQL that cannot be generated (%v)", err)
	}
	tokens, _ := syntax.Scan(sql) // Deparsing has scanned it.
	var parts []any
	offset := int32(0)
	for _, token := range tokens {
		if token.Token == pg.Token_PARAM {
			number, _ := strconv.Atoi(sql[token.Start+1 : token.End])
			if len(tokens) == 1 {
				return t.values[number-1]
			}
			parts = append(parts, sql[offset:token.Start], t.values[number-1])
			offset = token.End
		}
	}
	return append(concatenate(append(parts, sql[offset:])...), t.markers...)
}

func (s *scope) lowerExpression(node *pg.Node) expression {
	node = proto.CloneOf(node)
	converter := &template{scope: s}
	converter.visit(node.ProtoReflect())
	if node.GetParamRef() != nil && len(converter.values) == 1 {
		return converter.values[0]
	}
	return converter.split(DeparseExpression(node))
}

// lowerCallArguments lowers a call without treating it as an aggregate or a window function.
func (t *template) lowerCallArguments(call *pg.FuncCall) expression {
	t.lowerCall(call)
	visitChildren(call.ProtoReflect(), t.visit)
	return t.split(DeparseExpression(&pg.Node{Node: &pg.Node_FuncCall{FuncCall: call}}))
}

// findFunctions returns the functions of the statement that have the name in call.
func (l *lowerer) findFunctions(call *pg.FuncCall) []Function {
	schema, name := syntax.SplitName(call.Funcname)
	functions := filterSlice(l.analysis.Functions, func(function Function) bool {
		return function.Name == name && function.Schema == cmp.Or(schema, "pg_catalog")
	})
	if len(functions) == 0 {
		return []Function{{Name: name}}
	}
	return functions
}

func (l *lowerer) isAggregate(call *pg.FuncCall) bool {
	functions := l.findFunctions(call)
	aggregates := filterSlice(functions, Function.isAggregate)
	if len(aggregates) > 0 && len(aggregates) < len(functions) {
		reject("an aggregate and a function that are both named %s", functions[0].Name)
	}
	return len(aggregates) > 0
}

func formatOperator(name []*pg.Node) string {
	schema, symbol := syntax.SplitName(name)
	return "OPERATOR(" + syntax.QuoteIdentifier(cmp.Or(schema, "pg_catalog")) + "." + symbol + ")"
}

func newComparison(left expression, operator string, right expression) predicate {
	return predicate{
		value:      concatenate(left, " "+operator+" ", right),
		operands:   []expression{left, right},
		operator:   operator,
		isEquality: operator == usingOperator || strings.HasSuffix(operator, ".=)"),
	}
}

// lowerCondition returns the conjuncts of a condition, which may be nil.
func (s *scope) lowerCondition(node *pg.Node) []predicate {
	connective := node.GetBoolExpr()
	operation := node.GetAExpr()
	_, symbol := syntax.SplitName(operation.GetName())
	isComparison := operation.GetKind() == pg.A_Expr_Kind_AEXPR_OP && slices.Contains([]string{"=", "<", "<=", ">", ">="}, symbol)
	switch {
	case node == nil:
		return nil
	case s.block.findGroup(node) != nil, connective.GetBoolop() == pg.BoolExprType_NOT_EXPR && s.block.findGroup(connective.Args[0]) != nil:
		// The operands of a GROUP BY expression have no value in a group.
	case connective.GetBoolop() == pg.BoolExprType_AND_EXPR:
		return slices.Concat(mapSlice(connective.Args, s.lowerCondition)...)
	case isComparison && operation.Lexpr != nil && operation.Lexpr.GetRowExpr() == nil:
		return []predicate{newComparison(s.lowerExpression(operation.Lexpr), formatOperator(operation.Name), s.lowerExpression(operation.Rexpr))}
	case node.GetSubLink().GetSubLinkType() == pg.SubLinkType_ANY_SUBLINK:
		return []predicate{{value: s.lowerQuantifier(node.GetSubLink()).formatHasMatch()}}
	case connective.GetBoolop() == pg.BoolExprType_NOT_EXPR && connective.Args[0].GetSubLink().GetSubLinkType() == pg.SubLinkType_ANY_SUBLINK:
		test := s.lowerQuantifier(connective.Args[0].GetSubLink())
		return mapSlice(append(test.listUnknownCases(), test.formatHasMatch()), func(value expression) predicate {
			return predicate{value: concatenate("NOT ", value)}
		})
	}
	return []predicate{{value: s.lowerExpression(node)}}
}
