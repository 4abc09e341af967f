package undo

// This file has the checks of a table without a key. They compare multisets of rows.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// buildKeylessValueQuery finds the rows that the proposal wrote and that the undo has not found.
func (f *fileWriter) buildKeylessValueQuery(t *table, changes []*change) string {
	written := filterChanges(listOwnChanges(changes), func(c *change) bool { return c.landed != nil })
	if len(written) == 0 {
		return ""
	}
	problem := "'was changed or deleted since the landing'"
	if t.hasAddedColumns() {
		problem = "'was changed or deleted since the landing, or equals another row in all but the added columns'"
	}
	return fmt.Sprintf("%s FROM (\n  SELECT %s AS content FROM %s u\n  EXCEPT ALL SELECT %s FROM %s t) missing", t.formatFailingRow("content", "NULL", problem),
		t.formatRowText(t.storedColumns, "{new}"), f.writeDataTable(t, t.listDataColumns(prefixLanded, t.storedColumns), written),
		t.formatRowText(t.storedColumns, "t.{column}"), t.formatImages(proposal.OldImageSchema))
}

// rowSet is a FROM item with row versions that the landing or the undo has created or replaced.
type rowSet struct {
	source string
	// valueFormat is that of a column for formatColumns.
	valueFormat string
	// weight is 1 for created versions, and -1 for replaced ones.
	weight int
	// masks has, for a time column, the condition under which a value is not compared.
	masks map[string]string
}

// buildKeylessCancellationQuery finds the rows that the landing and the undo together have not created as often as they have replaced them.
// Of the columns that triggers updated, the numbers are summed instead of compared, so that a later write to a counter is no difference.
func (f *fileWriter) buildKeylessCancellationQuery(t *table, changes []*change) string {
	undoSets := t.listUndoSets()
	updates := filterOperation(changes, model.OperationUpdate)
	others := filterChanges(changes, func(c *change) bool { return c.getOperation() != model.OperationUpdate })
	landingSets := slices.Concat(f.writeLandingSets(t, t.storedColumns, updates), f.writeLandingSets(t, t.storedColumns, others))
	summed := filterColumns(t.storedColumns, func(column string) bool {
		return t.isNumber(column) && slices.ContainsFunc(updates, func(c *change) bool { return slices.Contains(c.triggerColumns, column) })
	})
	for _, column := range filterColumns(t.storedColumns, t.isTime) {
		if len(updates) > 0 && t.findClockTrigger(column) == nil && !slices.ContainsFunc(updates, func(c *change) bool { return !slices.Contains(c.triggerColumns, column) }) {
			f.maskNewTimes(t, column, undoSets, landingSets)
		}
	}
	query := t.formatMultisetQuery(slices.Concat(undoSets, landingSets), t.storedColumns, summed)
	if len(summed) > 0 {
		query += "\nUNION ALL\n" + t.formatAmbiguityQuery(slices.Concat(undoSets, landingSets), summed)
	}
	if !t.hasAddedColumns() {
		return query
	}
	// An added column has no stored values, so it is compared only in the rows that the landing did not write.
	compared := filterColumns(t.storedColumns, func(column string) bool { return !t.isTime(column) && !slices.Contains(summed, column) })
	var conditions []string
	for _, rows := range landingSets {
		conditions = append(conditions, fmt.Sprintf("NOT EXISTS (SELECT FROM %s WHERE %s = %s)", rows.source, t.formatRowText(compared, rows.valueFormat), t.formatRowText(compared, "t.{column}")))
	}
	undoSets = t.listUndoSets()
	for index := range undoSets {
		undoSets[index].source += " WHERE " + strings.Join(conditions, " AND ")
	}
	return query + "\nUNION ALL\n" + t.formatMultisetQuery(undoSets, t.listUngeneratedColumns(), nil)
}

// formatAmbiguityQuery finds the row versions that do not cancel exactly, and equal several rows of t in all columns that are neither
// summed nor masked. A sum cannot tell which of those was written. It reads t only if a version does not cancel.
func (t *table) formatAmbiguityQuery(sets []rowSet, summed []string) string {
	columns := filterColumns(t.storedColumns, func(column string) bool {
		return !slices.Contains(summed, column) && !slices.ContainsFunc(sets, func(rows rowSet) bool { return rows.masks[column] != "" })
	})
	var terms []string
	for _, rows := range sets {
		terms = append(terms, fmt.Sprintf("SELECT %s AS content, %s AS identity, %d AS weight FROM %s",
			t.formatMaskedRow(t.storedColumns, rows.valueFormat, rows.masks), t.formatRowText(columns, rows.valueFormat), rows.weight, rows.source))
	}
	return fmt.Sprintf("%s FROM (\n  %s) terms\nGROUP BY content HAVING CASE WHEN sum(weight) <> 0 THEN min(identity) IN (SELECT %s FROM %s t GROUP BY 1 HAVING count(*) > 1) END",
		t.formatFailingRow("content", "NULL", "'has a write in only one of the landing and the undo'"), strings.Join(terms, "\n  UNION ALL "),
		t.formatRowText(columns, "t.{column}"), t.formatTarget())
}

// writeLandingSets writes the columns of the row versions that changes replaced, and of those that they created.
func (f *fileWriter) writeLandingSets(t *table, columns []string, changes []*change) []rowSet {
	writeRows := func(prefix string, isIncluded func(*change) bool) string {
		return f.writeDataTable(t, t.listDataColumns(prefix, columns), filterChanges(changes, isIncluded)) + " u"
	}
	return []rowSet{
		{writeRows(prefixOriginal, func(c *change) bool { return c.original != nil }), "{old}", -1, t.listClockTriggerTests()},
		{writeRows(prefixLanded, func(c *change) bool { return c.landed != nil }), "{new}", 1, t.listClockTriggerTests()},
	}
}

// listUndoSets returns the row versions that the undo has replaced, and those that it has created.
func (t *table) listUndoSets() []rowSet {
	return []rowSet{
		{t.formatImages(proposal.OldImageSchema) + " t", "t.{column}", -1, t.listClockTriggerTests()},
		{t.formatImages(proposal.NewImageSchema) + " t", "t.{column}", 1, t.listClockTriggerTests()},
	}
}

// maskNewTimes exempts the times that triggers wrote to column, if each update of the landing has its clock, and as many rows have a
// new time from the undo. landingSets has the old and the new versions of the updated rows, and then those of the others.
func (f *fileWriter) maskNewTimes(t *table, column string, undoSets, landingSets []rowSet) {
	formatTest := func(rows rowSet, clock clockRange) string {
		return "(" + t.formatClockTest(column, t.formatColumns([]string{column}, "", rows.valueFormat), clock) + ") IS TRUE"
	}
	isNewTime := fmt.Sprintf("%s AND t.%s NOT IN (SELECT t.%[2]s FROM %s WHERE t.%[2]s IS NOT NULL)", formatTest(undoSets[1], undoClock), quoteName(column), undoSets[0].source)
	isFromBoth := fmt.Sprintf("(SELECT count(*) FROM %s HAVING bool_and(%s))\n    = (SELECT count(*) FROM %s WHERE %s)",
		landingSets[1].source, formatTest(landingSets[1], f.landingClock), undoSets[1].source, isNewTime)
	landingSets[0].masks[column] = isFromBoth
	landingSets[1].masks[column] = isFromBoth
	landingSets[3].masks[column] = isFromBoth + " AND " + formatTest(landingSets[3], f.landingClock)
	undoSets[0].masks[column] = isFromBoth + " AND " + formatTest(undoSets[0], f.landingClock.extendToUndo())
	undoSets[1].masks[column] = isFromBoth + " AND " + isNewTime
}

// formatMultisetQuery groups the rows of sets by those of columns that are not summed. It returns the groups whose weights or weighted sums are not 0.
func (t *table) formatMultisetQuery(sets []rowSet, columns, summed []string) string {
	var terms []string
	for _, rows := range sets {
		setMasks := maps.Clone(rows.masks)
		var numbers []string
		for _, column := range summed {
			numbers = append(numbers, t.formatColumns([]string{column}, "", t.formatFiniteNumber(column, rows.valueFormat)))
			setMasks[column] = numbers[len(numbers)-1] + " IS NOT NULL"
		}
		// A summed number is NULL in the masked row, so the content also tells it from a NULL.
		content := t.formatMaskedRow(columns, rows.valueFormat, setMasks) + " || " + t.formatRowText(summed, rows.valueFormat+" IS NULL")
		terms = append(terms, fmt.Sprintf("SELECT %s AS whole_row, %s AS content, %d AS weight, ARRAY[%s]::numeric[] AS numbers FROM %s",
			t.formatRowText(columns, rows.valueFormat), content, rows.weight, strings.Join(numbers, ", "), rows.source))
	}
	conditions := []string{"sum(weight) <> 0"}
	for index := range summed {
		conditions = append(conditions, fmt.Sprintf("sum(weight * numbers[%d]) <> 0", index+1))
	}
	return fmt.Sprintf("%s FROM (\n  %s) terms\nGROUP BY content HAVING %s", t.formatFailingRow("min(whole_row)", "NULL", "'has a write in only one of the landing and the undo'"),
		strings.Join(terms, "\n  UNION ALL "), strings.Join(conditions, " OR "))
}
