package record

// A customer can insert a row above a pinned key before the landing, whereas the session's row was the newest.
// If a write can depend on that, as through max(id), the file asserts that no such row exists.

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// orderings are the uses of an order of values in some code.
type orderings struct {
	// sortsRows is true for ORDER BY, min and max, which can use any column under another name.
	sortsRows bool
	// comparedColumns are the operands of inequalities.
	comparedColumns []string
}

func (o *orderings) addNode(node any) {
	switch node := node.(type) {
	case *pg.SortBy, *pg.MinMaxExpr:
		o.sortsRows = true
	case *pg.FuncCall:
		_, name := syntax.SplitName(node.Funcname)
		o.sortsRows = o.sortsRows || name == "min" || name == "max"
	case *pg.A_Expr:
		if _, name := syntax.SplitName(node.Name); slices.Contains([]string{"<", "<=", ">", ">="}, name) || strings.Contains(name, "BETWEEN") {
			syntax.Walk(node, o.addComparedColumn)
		}
	}
}

func (o *orderings) addComparedColumn(node any) bool {
	if reference, isReference := node.(*pg.ColumnRef); isReference {
		_, name := syntax.SplitName(reference.Fields)
		o.comparedColumns = append(o.comparedColumns, name)
	}
	return true
}

// canOrderBy reports whether the code of u can depend on the order of the values in column.
func (u *clockUse) canOrderBy(column *columnDefinition) bool {
	if !u.readRelations[anyName] && !slices.ContainsFunc(u.listFamily(column.table), func(relation string) bool { return u.readRelations[relation] }) {
		return false
	}
	for read := range u.reads {
		if u.orderings.sortsRows && (read.column == column.name || read.column == anyName) {
			return true
		}
	}
	return slices.Contains(u.orderings.comparedColumns, column.name)
}

// orderingWrite is a committed write that uses some order.
type orderingWrite struct {
	number int
	use    *clockUse
}

// listOrderingWrites returns those of writes that use an order.
func (s *Schema) listOrderingWrites(writes []*Entry) (found []orderingWrite) {
	for _, entry := range writes {
		use := s.findClockUse(entry)
		if use.orderings.sortsRows || len(use.orderings.comparedColumns) > 0 {
			found = append(found, orderingWrite{entry.Number, use})
		}
	}
	return found
}

// isOrderUsedFrom reports whether the committed write with this number, or a later one, can depend on the order of column.
func (b *builder) isOrderUsedFrom(number int, column *columnDefinition) bool {
	return slices.ContainsFunc(b.orderingWrites, func(write orderingWrite) bool { return write.number >= number && write.use.canOrderBy(column) })
}

// formatKeyPositionAssertions returns the statements that must precede entry, whose insert has pins.
func (b *builder) formatKeyPositionAssertions(entry *Entry, pins []pinnedColumn) (statements string) {
	for _, pinned := range pins {
		column := pinned.column
		if !column.hasSequence && !pinned.isOrderedIdentifier || slices.Contains(b.options.Literal, entry.Number) || !b.isOrderUsedFrom(entry.Number, column) {
			continue
		}
		firstKey := pinned.values[slices.IndexFunc(pinned.values, func(value *string) bool { return value != nil })]
		label := fmt.Sprintf("the search for a value of %s.%s above the key that statement %d reserved (--literal %[3]d omits it)", column.table, column.name, entry.Number)
		statements += fmt.Sprintf("SELECT pgland.assert_row_count(%s, count(*), 0)\nFROM (SELECT FROM %s WHERE %s > %s LIMIT 1) later_rows;\n",
			QuoteText(label), column.qualifiedTable, syntax.QuoteIdentifier(column.name), quoteValue(firstKey))
	}
	return statements
}
