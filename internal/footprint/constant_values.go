package footprint

// This file computes the constants of an operator, and decides whether a column's text shows that it has one.

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/footprint/filter"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// foldOperator returns the values of an arithmetic operator on constants, or nil if they are unknown.
func (a *analyzer) foldOperator(expression *pg.A_Expr, env environment) (results []syntax.Literal) {
	const maxOperandPairs = 64
	if expression.Kind != pg.A_Expr_Kind_AEXPR_OP || expression.Lexpr == nil || !isArithmetic(expression) {
		return nil
	}
	_, operator := syntax.SplitName(expression.Name)
	lefts, rights := a.describeValue(expression.Lexpr, env).listConstants(), a.describeValue(expression.Rexpr, env).listConstants()
	if len(lefts)*len(rights) > maxOperandPairs {
		return nil
	}
	for _, leftLiteral := range lefts {
		for _, rightLiteral := range rights {
			left, leftError := strconv.ParseFloat(leftLiteral.Text, 64)
			right, rightError := strconv.ParseFloat(rightLiteral.Text, 64)
			if leftError != nil || rightError != nil || mayBeRounded(expression.Lexpr, left) || mayBeRounded(expression.Rexpr, right) {
				return nil
			}
			// The operands of a division can be integers.
			for _, value := range map[string][]float64{"+": {left + right}, "-": {left - right}, "*": {left * right}, "/": {left / right, math.Trunc(left / right)}}[operator] {
				results = addLiterals(results, []syntax.Literal{{Text: strconv.FormatFloat(value, 'g', -1, 64)}})
			}
		}
	}
	return results
}

// hasSelectedOperandOrConstantPart reports whether any value of node counts as a constant. The other operands of a selected one can be empty, or constants too.
func (a *analyzer) hasSelectedOperandOrConstantPart(node *pg.Node, env environment) bool {
	// Each of the two describes the operands, so calling both would take exponential time.
	if isContainerExpression(node, env.scope) {
		return a.hasConstantPart(node, env)
	}
	return a.hasSelectedOperand(node, env)
}

// hasSelectedOperand reports whether node is an operator or a built-in function, and one of its operands is a constant that can differ between executions,
// or the constant array of array_prepend.
func (a *analyzer) hasSelectedOperand(node *pg.Node, env environment) bool {
	operands := []*pg.Node{node.GetAExpr().GetLexpr(), node.GetAExpr().GetRexpr()}
	if call := node.GetFuncCall(); call != nil && a.isBuiltinCall(call) && !a.isAggregateCall(call) {
		if _, name := syntax.SplitName(call.Funcname); name == "cardinality" && len(call.Args) == 1 && mergesContainers(call.Args[0].GetAExpr()) { // No element is in its result.
			return false
		}
		operands = call.Args
	} else if node.GetAExpr().GetKind() != pg.A_Expr_Kind_AEXPR_OP {
		return false
	}
	return slices.ContainsFunc(operands, func(operand *pg.Node) bool {
		if operand == nil {
			return false
		}
		value := a.describeValue(operand, env)
		return value.isConstant && (len(value.listConstants()) > 1 || value.hasDataBranch || operand == getPrependTarget(node.GetFuncCall()))
	})
}

// mayBeRounded reports whether operand is a cast that can round value, which is its argument.
func mayBeRounded(operand *pg.Node, value float64) bool {
	return operand.GetTypeCast() != nil && value != math.Trunc(value)
}

// mayBeRoundedTwice reports whether node, whose value is literal, rounds a fraction to a scale before a further cast or its assignment can.
func mayBeRoundedTwice(node *pg.Node, literal syntax.Literal) bool {
	for cast := node.GetTypeCast(); cast != nil; cast = cast.Arg.GetTypeCast() {
		if modifiers := cast.TypeName.GetTypmods(); len(modifiers) == 2 {
			_, fraction, _ := strings.Cut(literal.Text, ".")
			if len(fraction) > int(modifiers[1].GetAConst().GetIval().GetIval()) {
				return true
			}
		}
	}
	return false
}

// areComparable reports whether package execution recognizes each of literals in the output of the column name of table.
func areComparable(literals []syntax.Literal, table *tableDefinition, name string) bool {
	const moneyOID = 790
	target := table.Attributes[name]
	return !slices.ContainsFunc(literals, func(literal syntax.Literal) bool {
		text := literal.Text
		_, numberError := strconv.ParseFloat(text, 64)
		_, dateError := time.Parse(time.DateOnly, text[:min(len(text), len(time.DateOnly))])
		switch class := target.class; {
		case literal.IsNull || slices.Contains([]uint32{pgtype.JSONOID, pgtype.JSONBOID}, target.BaseTypeOID):
			return false
		case class == filter.ClassNumber:
			return numberError != nil
		case class == filter.ClassBoolean:
			return !slices.Contains([]string{"t", "f"}, text)
		case class == filter.ClassText || class == filter.ClassPaddedText || class == filter.ClassEnum: // A boolean has another text there.
			return text == "t" || text == "f"
		case class == filter.ClassDate || class == filter.ClassTimestamp || class == filter.ClassTimestampTZ:
			return dateError != nil && text != "infinity" && text != "-infinity"
		case slices.Contains([]uint32{pgtype.IntervalOID, pgtype.ByteaOID, moneyOID}, target.BaseTypeOID):
			return true
		}
		return numberError != nil && text != "{}" && strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsLower(character) })
	})
}
