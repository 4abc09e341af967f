package relational

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/base/sliceset"
)

// unparsedTypeNames lists the types whose input function does not accept their text.
var unparsedTypeNames = []string{"pg_catalog.record", "pg_catalog._record", "pg_catalog.unknown", "pg_catalog.void", "pg_catalog.regproc", "pg_catalog.regoper"}

// CanUseEntries reports whether [Keys.Entries] replaces a join, a group or a subquery of the source.
// MERGE tests the target's current rows and need not lock them, so its source must come from the same snapshot.
func (t *Tree) CanUseEntries() bool {
	known := unite(t.key, t.plan.inputs)
	isUnparsed := func(column *column) bool { return slices.Contains(unparsedTypeNames, column.dataType.Name) }
	isPlainScan := len(t.listScans()) <= 1 && len(t.listKeepers()) == 0 && !t.rows.getNode().hasGroups
	return t.IsWrite() && !t.plan.isMerge && !isPlainScan && !isOrdered(t.plan.source) && !t.insertsInImplicitOrder() &&
		sliceset.ContainsAll(known, t.listLocators()) && !slices.ContainsFunc(known, isUnparsed)
}

func (t *Tree) listLocators() []*column {
	return filterSlice(t.rows.listColumns(), func(column *column) bool { return column.locatesTarget })
}

// formatEntries returns the rows of the source that entries describe.
func (t *Tree) formatEntries(entries []Row) selection {
	columns := slices.Concat(t.key, t.plan.inputs)
	known := unite(columns)
	indexes := mapSlice(known, func(column *column) int { return slices.Index(columns, column) })
	return formatRows(known, mapSlice(entries, func(entry Row) Row { return t.parseEntry(entry).selectValues(indexes) }))
}

// parseEntry returns the values of t.key and then of t.plan.inputs in entry.
func (t *Tree) parseEntry(entry Row) Row {
	values := slices.Clone(entry[:len(t.key)])
	fields := pgtype.NewCompositeTextScanner(nil, []byte(*entry[len(t.key)]))
	for fields.Next() {
		var value *string
		if fields.Bytes() != nil {
			value = new(string(fields.Bytes()))
		}
		values = append(values, value)
	}
	return values
}
