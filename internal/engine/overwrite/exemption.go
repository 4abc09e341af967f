package overwrite

// This file has the rule's only test of syntax. It reads one clause, and follows no variable, function or other statement.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// Update is the assignment of one column by an UPDATE, by ON CONFLICT or by an action of MERGE.
type Update struct {
	Column catalog.Column
	// Value is nil if the assignment is to an element or a field.
	Value *pg.Node
	// Conditions are true for each updated row. An element can be nil.
	Conditions []*pg.Node
	// IsOldValue reports whether a reference is to Column in the updated row.
	IsOldValue    func(*pg.ColumnRef) bool
	IsBuiltinCall func(*pg.FuncCall) bool
	// IsConstantColumn reports whether a reference is to a column that has only constants of the file, as in VALUES.
	IsConstantColumn func(*pg.ColumnRef) bool
}

// IsExempt reports whether the author has said how to treat the current value: the statement
// names it in a condition, or computes the new value from it. A JSON value can be computed
// from itself and still lose a key.
func (u Update) IsExempt() bool {
	return slices.ContainsFunc(u.Conditions, u.namesOldValue) || getValueKind(u.Column) != kindJSON && u.usesOldValue(u.Value)
}

// IsRelative reports whether every branch of the new value has the old value as an operand.
func (u Update) IsRelative() bool { return u.usesOldValue(u.Value) }

// RequiresNull reports whether a condition can be true only if the old value is NULL. The author then allows any new value, also that of a trigger.
func (u Update) RequiresNull() bool { return slices.ContainsFunc(u.Conditions, u.testsForNull) }

func (u Update) testsForNull(condition *pg.Node) bool {
	if conjunction := condition.GetBoolExpr(); conjunction.GetBoolop() == pg.BoolExprType_AND_EXPR {
		return slices.ContainsFunc(conjunction.Args, u.testsForNull)
	}
	return condition.GetNullTest() != nil && u.namesOldValue(condition)
}

// usesOldValue reports whether every branch of value has the old value as an operand.
func (u Update) usesOldValue(value *pg.Node) bool {
	switch node := syntax.Unwrap(value).(type) {
	case *pg.ColumnRef:
		return u.IsOldValue(node)
	case *pg.TypeCast:
		return u.usesOldValue(node.Arg)
	case *pg.CollateClause:
		return u.usesOldValue(node.Arg)
	case *pg.NamedArgExpr:
		return u.usesOldValue(node.Arg)
	case *pg.A_Expr:
		return u.usesOldValue(node.Lexpr) || node.Kind != pg.A_Expr_Kind_AEXPR_NULLIF && u.usesOldValue(node.Rexpr)
	case *pg.BoolExpr:
		return slices.ContainsFunc(node.Args, u.usesOldValue)
	case *pg.MinMaxExpr:
		return slices.ContainsFunc(node.Args, u.usesOldValue)
	case *pg.FuncCall:
		return u.IsBuiltinCall(node) && slices.ContainsFunc(node.Args, u.usesOldValue)
	case *pg.CoalesceExpr: // After the column itself, the other arguments replace only NULL.
		return u.isOldValue(node.Args[0]) || matchesAll(node.Args, u.usesOldValue)
	case *pg.CaseExpr:
		return u.usesOldValue(node.Defresult) && matchesAll(node.Args, func(branch *pg.Node) bool { return u.usesOldValue(branch.GetCaseWhen().Result) })
	}
	return false
}

// namesOldValue reports whether condition can be true only if the old value is NULL or equals a constant.
func (u Update) namesOldValue(condition *pg.Node) bool {
	switch node := syntax.Unwrap(condition).(type) {
	case *pg.ColumnRef:
		return u.IsOldValue(node)
	case *pg.BooleanTest:
		return node.Booltesttype != pg.BoolTestType_IS_NOT_UNKNOWN && u.isOldValue(node.Arg)
	case *pg.NullTest:
		return node.Nulltesttype == pg.NullTestType_IS_NULL && u.isOldValue(node.Arg)
	case *pg.BoolExpr:
		if node.Boolop == pg.BoolExprType_NOT_EXPR {
			return u.isOldValue(node.Args[0])
		}
		if node.Boolop == pg.BoolExprType_OR_EXPR {
			return matchesAll(node.Args, u.namesOldValue)
		}
		return slices.ContainsFunc(node.Args, u.namesOldValue)
	case *pg.A_Expr:
		_, operator := syntax.SplitName(node.Name)
		return slices.Contains(equalityKinds, node.Kind) && operator == "=" &&
			(u.equatesOldValue(node.Lexpr, node.Rexpr) || node.Kind != pg.A_Expr_Kind_AEXPR_OP_ANY && u.equatesOldValue(node.Rexpr, node.Lexpr))
	}
	return false
}

var equalityKinds = []pg.A_Expr_Kind{pg.A_Expr_Kind_AEXPR_OP, pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_IN, pg.A_Expr_Kind_AEXPR_NOT_DISTINCT}

// equatesOldValue reports whether operand is the old value, its text or a row that has it, and other is a constant.
func (u Update) equatesOldValue(operand, other *pg.Node) bool {
	_, typeName := syntax.SplitName(operand.GetTypeCast().GetTypeName().GetNames())
	if typeName == "text" {
		operand = operand.GetTypeCast().Arg
	}
	return u.isConstant(other) && (u.isOldValue(operand) || slices.ContainsFunc(operand.GetRowExpr().GetArgs(), u.isOldValue))
}

// isConstant reports whether the file's text determines value. Any query or call can return a copy of the current value.
func (u Update) isConstant(value *pg.Node) bool {
	switch node := syntax.Unwrap(value).(type) {
	case *pg.A_Const:
		return true
	case *pg.ColumnRef:
		return u.IsConstantColumn(node)
	case *pg.TypeCast:
		return u.isConstant(node.Arg)
	case *pg.List:
		return matchesAll(node.Items, u.isConstant)
	case *pg.RowExpr:
		return matchesAll(node.Args, u.isConstant)
	case *pg.A_ArrayExpr:
		return matchesAll(node.Elements, u.isConstant)
	}
	return false
}

func (u Update) isOldValue(node *pg.Node) bool {
	return node.GetColumnRef() != nil && u.IsOldValue(node.GetColumnRef())
}

func matchesAll[T any](items []T, isMatch func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !isMatch(item) })
}
