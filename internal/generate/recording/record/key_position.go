package record

// A customer can insert a row above a pinned key before the landing, whereas the session's row was the newest.
// If a write can depend on that, as through max(id), the file asserts that no such row exists.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// usesOrder reports whether node can compare two stored values by their order. A comparison with
// a constant selects rows as any other condition does, and the file asserts their count.
func usesOrder(node any) bool {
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
		return countVariableOperands(node.Args...) > 1
	case *pg.SubLink:
		return isInequality(node.OperName)
	case *pg.A_Expr:
		return isInequality(node.Name) && countVariableOperands(node.Lexpr, node.Rexpr) > 1
	}
	return false
}

func countVariableOperands(operands ...*pg.Node) (count int) {
	for _, operand := range operands {
		if syntax.Contains(operand, func(node any) bool {
			switch node.(type) {
			case *pg.ColumnRef, *pg.ParamRef, *pg.FuncCall:
				return true
			}
			return false
		}) {
			count++
		}
	}
	return count
}

// analyzedWrite is a committed write and what its code can do.
type analyzedWrite struct {
	number int
	use    *clockUse
}

func (s *Schema) analyzeWrites(writes []*Entry) (analyzed []analyzedWrite) {
	for _, entry := range writes {
		analyzed = append(analyzed, analyzedWrite{entry.Number, s.findClockUse(entry)})
	}
	return analyzed
}

// findLastOrderingWrite returns the number of the last write that uses an order and reads a table that can have the keys
// of column: its own, or one that the session has written since the write firstNumber. It returns 0 if there is none.
func (b *builder) findLastOrderingWrite(firstNumber int, column *columnDefinition) (lastNumber int) {
	hasKeys := map[string]bool{}
	for _, write := range b.analyzedWrites {
		if write.number < firstNumber {
			continue
		}
		if write.number == firstNumber {
			for _, relation := range write.use.listFamily(column.table) {
				hasKeys[relation] = true
			}
		}
		for relation := range write.use.readRelations {
			if write.use.usesOrder && (relation == anyName || hasKeys[relation] || hasKeys[anyName]) {
				lastNumber = write.number
			}
		}
		maps.Copy(hasKeys, write.use.writtenRelations)
	}
	return lastNumber
}

// isOrderUsedFrom reports whether the write number, which pins a key of column, or a later one can depend on the order of such keys.
func (b *builder) isOrderUsedFrom(number int, column *columnDefinition) bool {
	lastNumber, isKnown := b.lastOrderingNumbers[column]
	if !isKnown {
		lastNumber = b.findLastOrderingWrite(number, column)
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
