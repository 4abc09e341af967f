package undo

// In a table without a key, the content of a row does not show whether an undo has already landed.
// Its xmin distinguishes the equal rows from before the landing, those of the landing, and later ones.

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/model"
)

// runningTransactionMargin bounds by how much the IDs of the undo's own transaction exceed the xmax of its snapshot.
const runningTransactionMargin = 1_000_000

// maxFilterBytes limits the literals that formatValueFilter writes for one column.
const maxFilterBytes = 32 << 10

// comparableTypeOIDs have an operator = that is true for two values with the same text.
var comparableTypeOIDs = slices.Concat(integerTypeOIDs, stringTypeOIDs, []uint32{pgtype.UUIDOID, pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID})

func (t *table) setTransactionIDs(landing Landing) {
	t.laterTransactionID = landing.LaterTransactionID
	// Rows that were stored without the table's OID do not show whether a dump was restored, which assigns other IDs.
	if !landing.IsStaged && t.storedLeaves[0].OID != 0 {
		t.landingTransactionID = landing.TransactionID
	}
}

// formatTransactionDistance returns the number of IDs from transactionID to the xmin of the row t, modulo 2^32.
func formatTransactionDistance(transactionID uint64) string {
	return fmt.Sprintf("((t.xmin::text::bigint - %d) & %d)", transactionID, uint32(math.MaxUint32))
}

// formatWrittenSince is true for each row t that transactionID or a later one wrote. After a wraparound, it can be true for older rows too.
func formatWrittenSince(transactionID uint64) string {
	return fmt.Sprintf("%s <= (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint - %d + %d)",
		formatTransactionDistance(transactionID), transactionID, runningTransactionMargin)
}

// formatUpperBound returns a line that excludes each row t that was written after the landing, or "".
// The rows that the undo's own cascades and triggers wrote have no positive age.
func (t *table) formatUpperBound() string {
	// An undo keeps a later write to an added column, which changes xmin too.
	hasAddedColumn := len(t.listUngeneratedColumns()) > len(t.storedColumns)
	if t.isRewritten || hasAddedColumn || t.laterTransactionID <= t.landingTransactionID {
		return ""
	}
	return fmt.Sprintf("\n      AND (%s < %d OR age(t.xmin) <= 0) -- To match equal rows that were written after the landing, delete this line.\n    ",
		formatTransactionDistance(t.landingTransactionID), t.laterTransactionID-t.landingTransactionID)
}

// formatValueFilter returns a line that limits column of the row t to its values in inserts, or "".
// The literals let a landing ignore concurrent writes of other rows, although a query of xmin has no view.
func (t *table) formatValueFilter(column string, inserts []*change) string {
	var literals []string
	nullTest := ""
	for _, c := range inserts {
		if c.original[column] == nil {
			nullTest = " OR t." + quoteName(column) + " IS NULL"
		} else {
			literals = append(literals, syntax.QuoteLiteral(*c.original[column]))
		}
	}
	slices.Sort(literals)
	list := strings.Join(slices.Compact(literals), ", ")
	if !slices.Contains(comparableTypeOIDs, t.Columns[t.FindColumn(column)].TypeOID) || list == "" || len(list) > maxFilterBytes ||
		strings.ContainsFunc(list, func(character rune) bool { return !unicode.IsGraphic(character) }) {
		return ""
	}
	return fmt.Sprintf("\n    AND (t.%s IN (%s)%s)", quoteName(column), list, nullTest)
}

// buildReinsertionQuery finds the deleted rows of a keyless table that another transaction has inserted again.
func (f *fileWriter) buildReinsertionQuery(t *table, changes []*change) string {
	inserts := filterOperation(changes, model.OperationInsert)
	if len(t.Key) > 0 || len(inserts) == 0 || t.laterTransactionID == 0 {
		return ""
	}
	columns := t.removeStampedColumns(t.storedColumns)
	formatContent := func(format string) string { return "ROW(" + t.formatColumns(columns, ", ", format) + ")::text" }
	// These equalities let the query use an index.
	equatedColumns := slices.DeleteFunc(slices.Clone(columns), func(column string) bool {
		return !slices.Contains(comparableTypeOIDs, t.Columns[t.FindColumn(column)].TypeOID) ||
			slices.ContainsFunc(inserts, func(c *change) bool { return c.original[column] == nil })
	})
	content := formatContent("t.{column}")
	isEqual := joinNonEmpty(" AND ", t.formatColumns(equatedColumns, " AND ", "t.{column} = {old}"), content+" = "+formatContent("{old}"))
	filters := []string{formatWrittenSince(t.laterTransactionID)}
	for _, column := range columns {
		filters = append(filters, t.formatValueFilter(column, inserts))
	}
	return fmt.Sprintf(`SELECT %s AS "table", content || ' was written after the landing; if no undo wrote it, delete this query' AS "key" FROM (
  SELECT %[2]s AS content FROM %s t WHERE EXISTS (SELECT FROM %s u WHERE %s)
    AND %s
  EXCEPT ALL SELECT %[2]s FROM %[7]s t) reinserted`, syntax.QuoteLiteral(t.QualifiedName), content, t.formatTarget(),
		f.writeDataTable(t, group{t, model.OperationInsert}.listDataColumns(inserts), inserts), isEqual,
		strings.Join(filters, ""), t.formatImages(proposal.NewImageSchema))
}
