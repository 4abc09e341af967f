package series

import (
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// keyOrder has the class of each column of a key.
type keyOrder []filter.Class

func newKeyOrder(table *catalog.Table) (order keyOrder) {
	for _, name := range table.Key {
		typeOID := table.Columns[table.FindColumn(name)].TypeOID
		if typeOID == pgtype.BoolOID { // Its cast to text differs from its output.
			typeOID = 0
		}
		order = append(order, filter.GetClass(typeOID))
	}
	return order
}

// compareKeys returns false if a column whose order only PostgreSQL knows, such as one of text, decides.
func (o keyOrder) compareKeys(left, right []string) (result int, isKnown bool) {
	for index, class := range o {
		if left[index] == right[index] {
			continue
		}
		leftValue, isLeftCanonical := class.Canonicalize([]byte(left[index]))
		rightValue, isRightCanonical := class.Canonicalize([]byte(right[index]))
		if !class.IsOrdered() || !isLeftCanonical || !isRightCanonical {
			return 0, false
		}
		if result = class.Compare(leftValue, rightValue); result != 0 {
			return result, true
		}
	}
	return 0, true
}
