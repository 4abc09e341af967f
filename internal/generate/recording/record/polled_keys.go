package record

// A consumer can poll a table with id > last_id. If it has passed a pinned key before the landing, it misses
// the session's row. The file therefore begins by asserting that no row has a higher key, unless the author
// declares the column as unordered.

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// orderLabelPrefix makes pgland.raise_stale_read name the option --unordered.
const orderLabelPrefix = "the order of "

// firstPin is the first value that the file pins for a column whose keys ascend.
type firstPin struct {
	entry  *Entry
	column *columnDefinition
	key    *string
}

func (p pinnedColumn) hasAscendingKeys() bool { return p.column.hasSequence || p.isOrderedIdentifier }

func (p pinnedColumn) getFirstKey() *string {
	return p.values[slices.IndexFunc(p.values, func(value *string) bool { return value != nil })]
}

// formatHigherKeyAssertion returns a statement that fails if a row has a value of column above key.
func formatHigherKeyAssertion(label string, column *columnDefinition, key *string) string {
	return fmt.Sprintf("SELECT pgland.assert_row_count(%s, count(*), 0)\nFROM (SELECT FROM %s WHERE %s > %s LIMIT 1) later_rows;\n",
		QuoteText(label), column.qualifiedTable, syntax.QuoteIdentifier(column.name), quoteValue(key))
}

// assertKeyOrders writes the assertion of each pinned column that b.options.Unordered does not name.
func (b *builder) assertKeyOrders() {
	schema := b.generated.schema
	unorderedColumns := map[Column]bool{}
	for _, declaration := range b.options.Unordered {
		columns := schema.findDeclaredColumns(declaration)
		if len(columns) == 0 {
			b.addProblem(nil, fmt.Errorf("--unordered is %q, expected the TABLE.COLUMN of an existing column", declaration))
		}
		for _, column := range columns {
			unorderedColumns[column] = true
		}
	}
	for _, pin := range b.generated.firstPins {
		name := pin.column.table + "." + pin.column.name
		switch {
		case unorderedColumns[pin.column.Column]:
		case pin.column.hasRowSecurity:
			b.addProblem(pin.entry, fmt.Errorf("its key is reserved, and row security can hide the rows that get a higher one before the landing; "+
				"insert without RETURNING, or add --unordered %s if no consumer polls for the rows above the last key that it read", name))
		default:
			b.write(pin.entry, fmt.Sprintf("\n-- No row may have a key above the one that statement %d reserved.\n", pin.entry.Number)+
				formatHigherKeyAssertion(orderLabelPrefix+name, pin.column, pin.key))
		}
	}
}
