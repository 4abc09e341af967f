package relational

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// ErrNotDeparsable means that no SQL was found that parses back to the given tree.
var ErrNotDeparsable = newUnsupportedError("SQL that does not parse back to its tree")

// parenthesesMarker names a function whose calls become plain parentheses.
const parenthesesMarker = "pgland_parentheses"

// DeparseStatement returns SQL that parses back to statement. libpg_query's
// deparser alone does not guarantee that: it prints (a AND b) IS NULL without
// the parentheses.
func DeparseStatement(statement *pg.Node) (string, error) {
	sql, err := syntax.FormatStatement(statement)
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrNotDeparsable, err)
	}
	if parsesTo(sql, statement) {
		return sql, nil
	}
	sql, err = syntax.FormatStatement(markOperands(statement))
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrNotDeparsable, err)
	}
	tokens, err := syntax.Scan(sql)
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrNotDeparsable, err)
	}
	var text strings.Builder
	offset := int32(0)
	for _, token := range tokens {
		if sql[token.Start:token.End] == parenthesesMarker {
			text.WriteString(sql[offset:token.Start])
			offset = token.End
		}
	}
	text.WriteString(sql[offset:])
	if !parsesTo(text.String(), statement) {
		return "", ErrNotDeparsable
	}
	return text.String(), nil
}

// DeparseExpression returns SQL that parses back to expression. Enclose it in
// parentheses to use it as an operand.
func DeparseExpression(expression *pg.Node) (string, error) {
	sql, err := DeparseStatement(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{WhereClause: expression}}})
	return strings.TrimPrefix(sql, "SELECT WHERE "), err
}

// markOperands returns a copy of statement in which each expression whose meaning
// depends on precedence is the argument of a call of parenthesesMarker.
func markOperands(statement *pg.Node) *pg.Node {
	marked := proto.CloneOf(statement)
	visitBottomUp(marked.ProtoReflect(), func(message protoreflect.Message) {
		node, _ := message.Interface().(*pg.Node)
		switch node.GetNode().(type) {
		case *pg.Node_AExpr, *pg.Node_BoolExpr, *pg.Node_NullTest, *pg.Node_BooleanTest, *pg.Node_CollateClause, *pg.Node_CaseExpr, *pg.Node_AArrayExpr:
		default:
			isInfixCall := node.GetFuncCall().GetFuncformat() == pg.CoercionForm_COERCE_SQL_SYNTAX
			if !isInfixCall && node.GetSubLink().GetTestexpr() == nil {
				return
			}
		}
		node.Node = pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(parenthesesMarker)}, []*pg.Node{{Node: node.Node}}, 0).Node
	})
	return marked
}

func parsesTo(sql string, expected *pg.Node) bool {
	statements, err := syntax.Parse(sql)
	return err == nil && len(statements) == 1 && proto.Equal(normalizeTree(statements[0].Node), normalizeTree(proto.CloneOf(expected)))
}

// normalizeTree clears, in place, what does not affect the meaning of tree, and
// what constructors of nodes leave unset.
func normalizeTree(tree *pg.Node) *pg.Node {
	visitBottomUp(tree.ProtoReflect(), func(message protoreflect.Message) {
		message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
			// The deparser reads an unset enumeration as its first value.
			isDefault := field.Kind() == protoreflect.EnumKind && value.Enum() == 1
			if isDefault || field.Name() == "location" || field.Name() == "typemod" || field.Name() == "relpersistence" && value.String() == "p" {
				message.Clear(field)
			}
			return true
		})
		// The parser flattens (a AND b) AND c.
		connective, _ := message.Interface().(*pg.BoolExpr)
		if connective != nil && connective.Boolop != pg.BoolExprType_NOT_EXPR && len(connective.Args) > 0 {
			first := connective.Args[0].GetBoolExpr()
			if first != nil && first.Boolop == connective.Boolop {
				connective.Args = slices.Concat(first.Args, connective.Args[1:])
			}
		}
	})
	return tree
}

func visitBottomUp(message protoreflect.Message, visit func(protoreflect.Message)) {
	visitChildren(message, func(child protoreflect.Message) { visitBottomUp(child, visit) })
	visit(message)
}

// visitChildren calls visit for the messages in the fields of message, in the order of the fields.
func visitChildren(message protoreflect.Message, visit func(protoreflect.Message)) {
	var fields []protoreflect.FieldDescriptor
	for field := range message.Range {
		if field.Kind() == protoreflect.MessageKind {
			fields = append(fields, field)
		}
	}
	slices.SortFunc(fields, func(left, right protoreflect.FieldDescriptor) int { return left.Index() - right.Index() })
	for _, field := range fields {
		value := message.Get(field)
		if !field.IsList() {
			visit(value.Message())
			continue
		}
		for index := range value.List().Len() {
			visit(value.List().Get(index).Message())
		}
	}
}
