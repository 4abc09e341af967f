package footprint

// This file finds the arrays, rows and JSON documents that have a constant beside other elements. Those can
// differ between two executions, but the constant replaces a part of the old value in each.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// editingFunctions return their first argument with further or other elements.
var editingFunctions = []string{"jsonb_set", "jsonb_set_lax", "jsonb_insert", "array_append", "array_cat"}

// listElements returns the values from which node builds an array, a row or a JSON document, or nil.
func listElements(node *pg.Node) []*pg.Node {
	return slices.Concat(listCallElements(node.GetFuncCall()), node.GetAArrayExpr().GetElements(), node.GetRowExpr().GetArgs())
}

func listCallElements(call *pg.FuncCall) []*pg.Node {
	switch _, name := syntax.SplitName(call.GetFuncname()); name {
	case "json_build_array", "jsonb_build_array":
		return call.Args
	case "json_build_object", "jsonb_build_object":
		return listObjectValues(call.Args)
	}
	return nil
}

// listConstructorValues returns the values of node if it is JSON_OBJECT or JSON_ARRAY, or nil.
func listConstructorValues(node *pg.Node) (values []*pg.Node) {
	for _, field := range node.GetJsonObjectConstructor().GetExprs() {
		values = append(values, field.GetJsonKeyValue().GetValue().GetRawExpr())
	}
	for _, element := range node.GetJsonArrayConstructor().GetExprs() {
		values = append(values, element.GetJsonValueExpr().GetRawExpr())
	}
	return values
}

// getPrependTarget returns the array argument of call, which may be nil, if it is array_prepend and that array can have an element, or nil.
func getPrependTarget(call *pg.FuncCall) *pg.Node {
	if _, name := syntax.SplitName(call.GetFuncname()); name != "array_prepend" || len(call.Args) != 2 || isEmptyArray(call.Args[1]) {
		return nil
	}
	return call.Args[1]
}

// isEmptyArray reports whether node, which has an array type, is NULL or a literal without elements.
func isEmptyArray(node *pg.Node) bool {
	if cast := node.GetTypeCast(); cast != nil {
		return isEmptyArray(cast.Arg)
	}
	constant, array := node.GetAConst(), node.GetAArrayExpr()
	return constant.GetIsnull() || constant.GetSval().GetSval() == "{}" || array != nil && len(array.Elements) == 0
}

// isContainerExpression reports whether node builds, merges or edits a container.
func isContainerExpression(node *pg.Node, level *scope) bool {
	return buildsContainer(node.GetAExpr(), level) || len(listElements(node)) > 0 || listConstructorValues(node) != nil || isEditingCall(node)
}

// mergesContainers reports whether the text of expression, which may be nil, shows a concatenation of arrays or of JSON documents.
func mergesContainers(expression *pg.A_Expr) bool {
	_, operator := syntax.SplitName(expression.GetName())
	return operator == "||" && expression.Lexpr != nil && slices.ContainsFunc([]*pg.Node{expression.Lexpr, expression.Rexpr}, func(operand *pg.Node) bool {
		typeName := operand.GetTypeCast().GetTypeName()
		_, name := syntax.SplitName(typeName.GetNames())
		text := operand.GetAConst().GetSval().GetSval()
		return name == "jsonb" || len(typeName.GetArrayBounds()) > 0 || len(listElements(operand)) > 0 || mergesContainers(operand.GetAExpr()) ||
			strings.HasPrefix(text, "{") && strings.HasSuffix(text, "}")
	})
}

// buildsContainer reports whether expression, which may be nil, merges containers of which none can be a stored one. Any other merge only edits that.
func buildsContainer(expression *pg.A_Expr, level *scope) bool {
	return mergesContainers(expression) && !syntax.Contains(expression, func(node any) bool {
		reference, isReference := node.(*pg.ColumnRef)
		return isNodeOf[*pg.ParamRef](node) || isReference && (level.resolve(reference).attribute == nil || level.resolve(reference).attribute.class == "")
	})
}

func isEditingCall(node *pg.Node) bool {
	_, name := syntax.SplitName(node.GetFuncCall().GetFuncname())
	return slices.Contains(editingFunctions, name)
}

// hasConstantPart reports whether node, which builds, merges or edits a container, has a constant element or a selected operand.
// An operand of unknown source can be the old value, to which a merge or an edit only adds.
func (a *analyzer) hasConstantPart(node *pg.Node, env environment) bool {
	parts, keepsOperands := slices.Concat(listElements(node), listConstructorValues(node)), true
	switch expression := node.GetAExpr(); {
	case expression != nil:
		parts = []*pg.Node{expression.Lexpr, expression.Rexpr}
	case isEditingCall(node):
		parts = node.GetFuncCall().Args
	default:
		keepsOperands = false
	}
	hasConstant, hasSelected, hasUnknown := false, false, false
	for index, part := range parts {
		value := a.describeValue(part, env)
		hasSelected = hasSelected || value.isConstant && len(value.listConstants()) > 1
		if index == 0 || !isEditingCall(node) {
			hasConstant = hasConstant || value.isConstant
			hasUnknown = hasUnknown || !value.isConstant && !value.isCurrent() && listConstructorValues(part) == nil
		}
	}
	return hasSelected || hasConstant && (!keepsOperands || !hasUnknown)
}
