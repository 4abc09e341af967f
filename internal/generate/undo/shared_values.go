package undo

// The undo restores the proposal's own values absolutely, and so replaces what its triggers write to them.
// That equals plain SQL only if those triggers exactly reverse the landing's. This file has the checks for such values.

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// listSharedColumnQueries returns a failing row for each column of t in which both the proposal and a trigger updated one value.
func (t *table) listSharedColumnQueries(changes []*change) (queries []string) {
	var columns []string
	for _, c := range changes {
		columns = mergeColumns(columns, c.sharedColumns)
	}
	for _, column := range columns {
		queries = append(queries, t.formatFailingRow("NULL", syntax.QuoteLiteral(column),
			"'was written by both the proposal and a trigger, and gets its original value whatever the undo''s triggers write; "+
				"that is right only if all rows that fired them are unchanged and are reverted'"))
	}
	return queries
}

// listReattachedRows returns the updates of t that restore a reference to a reinserted row, if t has triggers.
func (t *table) listReattachedRows(changesByTable map[*table][]*change) []*change {
	var referenceColumns []string
	for _, key := range t.foreignKeys {
		if slices.ContainsFunc(changesByTable[key.parent], (*change).isOwnDelete) {
			referenceColumns = mergeColumns(referenceColumns, key.Columns)
		}
	}
	return filterChanges(filterOperation(changesByTable[t], model.OperationUpdate), func(c *change) bool { return len(t.triggers) > 0 && c.changesAny(referenceColumns) })
}

// buildReattachedRowQuery finds the rows of t that will reference a reinserted row again, and whose other columns
// have changed. A trigger of t can derive a value of the reinserted row from those columns.
func (f *fileWriter) buildReattachedRowQuery(t *table, changesByTable map[*table][]*change) string {
	reattached := t.listReattachedRows(changesByTable)
	if len(reattached) == 0 {
		return ""
	}
	columns := mergeColumns(t.Key, t.storedColumns)
	failingRow := t.formatFailingRow(t.formatKeyText(t.Key, "{new}"), "NULL", "'has changed since the landing, so the original values of the row that it referenced may be outdated'")
	dataTable := f.writeDataTable(t, t.listDataColumns(prefixLanded, columns), reattached)
	masks := t.listClockTriggerTests()
	return fmt.Sprintf("%s FROM %s u JOIN %s b ON %s\nWHERE %s <> %s", failingRow, dataTable, t.formatImages(proposal.OldImageSchema),
		t.formatColumns(t.Key, " AND ", "b.{column} = {new}"), t.formatMaskedRow(columns, "b.{column}", masks), t.formatMaskedRow(columns, "{new}", masks))
}
