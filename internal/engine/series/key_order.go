package series

import (
	"slices"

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

// hasListKey reports whether the key of table ends with a number, after columns in which a value has only one text.
func hasListKey(table *catalog.Table) bool {
	order := newKeyOrder(table)
	for _, name := range table.Key[:len(order)-1] {
		column := table.Columns[table.FindColumn(name)]
		if !column.IsDeterministic || !slices.Contains([]uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.UUIDOID, pgtype.TextOID, pgtype.VarcharOID}, column.TypeOID) {
			return false
		}
	}
	return len(order) > 1 && order[len(order)-1] == filter.ClassNumber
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
