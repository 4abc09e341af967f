package record

// A customer can insert a row above a pinned key before the landing, whereas the session's row was the newest.
// If a statement can depend on that, as through max(id), the file asserts that no such row exists.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// usesOrder reports whether node can compare two keys by their order. A constant can be one
// if mayHaveKeyConstants, which is false for a stored function.
func usesOrder(node any, mayHaveKeyConstants bool) bool {
	isInequality := func(names []*pg.Node) bool {
		_, name := syntax.SplitName(names)
		return strings.ContainsAny(name, "<>") && !slices.Contains([]string{"<>", "->", "->>", "#>", "#>>"}, name) || strings.Contains(name, "BETWEEN")
	}
	switch node := node.(type) {
	case *pg.SortBy:
		return true
	case *pg.FuncCall:
		_, name := syntax.SplitName(node.Funcname)
		return name == "min" || name == "max"
	case *pg.MinMaxExpr:
		return countVariableOperands(mayHaveKeyConstants, node.Args...) > 1
	case *pg.SubLink:
		return isInequality(node.OperName)
	case *pg.A_Expr:
		return isInequality(node.Name) && countVariableOperands(mayHaveKeyConstants, node.Lexpr, node.Rexpr) > 1
	}
	return false
}

func countVariableOperands(mayHaveKeyConstants bool, operands ...*pg.Node) (count int) {
	for _, operand := range operands {
		if syntax.Contains(operand, func(node any) bool {
			switch node := node.(type) {
			case *pg.ColumnRef, *pg.ParamRef, *pg.FuncCall:
				return true
			case *pg.A_Const:
				return mayHaveKeyConstants && strings.ContainsAny(formatConstant(node), "0123456789")
			}
			return false
		}) {
			count++
		}
	}
	return count
}

// analyzedStatement is a statement of the file and what its code can do.
type analyzedStatement struct {
	number int
	use    *clockUse
}

// analyzeStatements omits the entries on which the author has declared that no write depends.
func (b *builder) analyzeStatements(entries []*Entry) (analyzed []analyzedStatement) {
	for _, entry := range entries {
		root := parseEntry(entry)
		if root == nil || slices.Contains(b.options.Omit, entry.Number) || !entry.IsCommittedWrite() && b.unasserted.numbers[entry.Number] {
			continue
		}
		if query := root.GetSelectStmt(); query != nil && !entry.IsWrite && !b.generated.selectsRowsByOrder(query) {
			query.SortClause = nil // The file asserts the order of the result.
		}
		b.generated.removeValueBounds(root)
		analyzed = append(analyzed, analyzedStatement{entry.Number, b.generated.schema.findClockUseOfTree(entry, root)})
	}
	return analyzed
}

// removeValueBounds removes the constant from each condition such as amount > 0, if root has one table.
// The column must not be or reference a pinned one, and the constant must not be a pinned value.
func (g *generatedValues) removeValueBounds(root *pg.Node) {
	var relation *pg.RangeVar
	var condition *pg.Node
	switch statement := syntax.Unwrap(root).(type) {
	case *pg.SelectStmt:
		if len(statement.FromClause) == 1 && statement.WithClause == nil {
			relation, condition = statement.FromClause[0].GetRangeVar(), statement.WhereClause
		}
	case *pg.UpdateStmt:
		if statement.FromClause == nil {
			relation, condition = statement.Relation, statement.WhereClause
		}
	case *pg.DeleteStmt:
		if statement.UsingClause == nil {
			relation, condition = statement.Relation, statement.WhereClause
		}
	}
	for _, conjunct := range syntax.ListConjuncts(condition) {
		comparison := conjunct.GetAExpr()
		_, name := syntax.SplitName(comparison.GetLexpr().GetColumnRef().GetFields())
		column := g.schema.findTable(relation).findColumn(name)
		if column == nil || relation.GetAlias().GetColnames() != nil || countVariableOperands(false, comparison.Rexpr) > 0 ||
			g.lastPinNumbers[g.schema.getOrigin(column).Column] > 0 || g.lastPinNumbers[column.Column] > 0 {
			continue
		}
		if !syntax.Contains(comparison.Rexpr, func(node any) bool {
			constant, isConstant := node.(*pg.A_Const)
			return isConstant && g.pinnedTexts[formatConstant(constant)]
		}) {
			comparison.Rexpr = nil
		}
	}
}

// selectsRowsByOrder reports whether the ORDER BY of query can decide which of several keys it returns.
func (g *generatedValues) selectsRowsByOrder(query *pg.SelectStmt) bool {
	if query.LimitCount == nil && query.LimitOffset == nil && query.DistinctClause == nil {
		return false
	}
	return len(query.FromClause) != 1 || !slices.ContainsFunc(syntax.ListConjuncts(query.WhereClause), func(conjunct *pg.Node) bool {
		comparison := conjunct.GetAExpr()
		_, operator := syntax.SplitName(comparison.GetName())
		_, name := syntax.SplitName(comparison.GetLexpr().GetColumnRef().GetFields())
		column := g.schema.findTable(query.FromClause[0].GetRangeVar()).findColumn(name)
		return comparison.GetKind() == pg.A_Expr_Kind_AEXPR_OP && operator == "=" && countVariableOperands(false, comparison.Rexpr) == 0 &&
			column != nil && g.lastPinNumbers[column.Column] > 0
	})
}

// findLastOrderingStatement returns the number of the last statement that uses an order and reads a table that can have the keys
// of column: its own, or one that the session has written since the write firstNumber. It returns 0 if there is none.
func (b *builder) findLastOrderingStatement(firstNumber int, column *columnDefinition) (lastNumber int) {
	hasKeys := map[string]bool{}
	for _, statement := range b.analyzedStatements {
		if statement.number < firstNumber {
			continue
		}
		if statement.number == firstNumber {
			for _, relation := range statement.use.listFamily(column.table) {
				hasKeys[relation] = true
			}
		}
		for relation := range statement.use.readRelations {
			if statement.use.usesOrder && (relation == anyName || hasKeys[relation] || hasKeys[anyName]) {
				lastNumber = statement.number
			}
		}
		maps.Copy(hasKeys, statement.use.writtenRelations)
	}
	return lastNumber
}

// isOrderUsedFrom reports whether the write number, which pins a key of column, or a later statement can depend on the order of such keys.
func (b *builder) isOrderUsedFrom(number int, column *columnDefinition) bool {
	lastNumber, isKnown := b.lastOrderingNumbers[column]
	if !isKnown {
		lastNumber = b.findLastOrderingStatement(number, column)
		b.lastOrderingNumbers[column] = lastNumber
	}
	return lastNumber >= number
}

// formatKeyPositionAssertions returns the statements that must precede entry, whose insert has pins.
func (b *builder) formatKeyPositionAssertions(entry *Entry, pins []pinnedColumn) (statements string) {
	for _, pinned := range pins {
		column := pinned.column
		if !pinned.hasAscendingKeys() || slices.Contains(b.options.Literal, entry.Number) || !b.isOrderUsedFrom(entry.Number, column) {
			continue
		}
		label := fmt.Sprintf("the search for a value of %s.%s above the key that statement %d reserved (--literal %[3]d omits it)", column.table, column.name, entry.Number)
		statements += formatHigherKeyAssertion(label, column, pinned.getFirstKey())
	}
	return statements
}
