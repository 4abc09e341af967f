package undo

// This file has the checks and the correction of a table with a key. In their SQL, u is the landing's change
// of a row, b is that row before the undo, and a is that row after it. A row that the undo does not write has no b and no a.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// landedOperations maps the operation that reverts a change to that of the landing.
var landedOperations = map[model.Operation]model.Operation{
	model.OperationInsert: model.OperationDelete, model.OperationUpdate: model.OperationUpdate, model.OperationDelete: model.OperationInsert,
}

// changeTable is a data table with one row for each net change of a table. Its column operation is insert, update
// or delete, with the prefix "trigger " for a row that a trigger inserted or deleted.
type changeTable struct {
	*table
	name    string
	changes []*change
	// changedColumns have old_X and new_X, as the key does. Both are NULL in a row in which X has not changed.
	changedColumns []string
	// ownColumns are those that the proposal itself changed in some row. They have changed_X.
	ownColumns []string
}

func (f *fileWriter) writeChangeTable(t *table, changes []*change) changeTable {
	rows := changeTable{table: t, changes: changes}
	rows.changedColumns = filterColumns(t.storedColumns, func(column string) bool {
		return slices.ContainsFunc(changes, func(c *change) bool { return c.changesColumn(column) })
	})
	rows.ownColumns = t.listOwnColumns(changes)
	rows.name = f.writeDataTable(t, rows.listAllDataColumns(), filterChanges(changes, func(c *change) bool { return !c.isOwnDelete() }))
	t.changeTableName = rows.name
	// The undo's INSERT has a data table with the deleted rows, which the file should not repeat.
	deletes := filterChanges(changes, (*change).isOwnDelete)
	if len(deletes) > 0 {
		columns := group{table: t, operation: model.OperationInsert}.listDataColumns(deletes)
		source := f.writeDataTable(t, columns, deletes)
		names := []string{"operation"}
		for _, column := range slices.Concat(columns, t.listDataColumns(prefixChanged, rows.ownColumns)) {
			names = append(names, column.name)
		}
		fmt.Fprintf(f, "INSERT INTO %s (%s)\nSELECT 'delete', *%s FROM %s;\n", rows.name, strings.Join(names, ", "), strings.Repeat(", true", len(rows.ownColumns)), source)
	}
	return rows
}

func (c *change) isOwnDelete() bool { return c.landed == nil && !c.isFromTrigger }

func (t *table) listOwnColumns(changes []*change) []string {
	return filterColumns(t.storedColumns, func(column string) bool {
		return slices.ContainsFunc(changes, func(c *change) bool { return slices.Contains(c.columns, column) })
	})
}

func (r changeTable) hasReplacedRows() bool {
	return slices.ContainsFunc(r.changes, func(c *change) bool { return c.isReplaced })
}

func (r changeTable) hasTouchedRows() bool {
	return slices.ContainsFunc(r.changes, func(c *change) bool { return c.isTouched })
}

func (r changeTable) listAllDataColumns() []dataColumn {
	columns := []dataColumn{{name: "operation", template: "''", getValue: func(c *change) *string {
		if c.isFromTrigger {
			return new("trigger " + string(landedOperations[c.getOperation()]))
		}
		return new(string(landedOperations[c.getOperation()]))
	}}}
	if r.hasReplacedRows() {
		columns = append(columns, dataColumn{name: "is_replaced", template: "true", getValue: func(c *change) *string { return new(strconv.FormatBool(c.isReplaced)) }})
	}
	if r.hasTouchedRows() {
		columns = append(columns, dataColumn{name: "is_touched", template: "true", getValue: func(c *change) *string { return new(strconv.FormatBool(c.isTouched)) }})
	}
	emptyCounters := r.findEmptyCounters()
	for _, name := range mergeColumns(r.Key, r.changedColumns) {
		for _, prefix := range []string{prefixOriginal, prefixLanded} {
			column := r.listDataColumns(prefix, []string{name})[0]
			column.template = "coalesce(" + column.template + ", NULL)" // This has the base type of a domain, which can reject NULL.
			getStoredValue := column.getValue
			column.getValue = func(c *change) *string {
				switch {
				case prefix == prefixOriginal && emptyCounters[c] != nil:
					return emptyCounters[c][name]
				case c.changesColumn(name) || slices.Contains(r.Key, name):
					return getStoredValue(c)
				}
				return nil
			}
			columns = append(columns, column)
		}
	}
	return slices.Concat(columns, r.listDataColumns(prefixChanged, r.ownColumns), r.listDataColumns(prefixProbed, r.probedColumns))
}

// findEmptyCounters returns, for each row with a nonzero number that a trigger inserted, that row with 0 for its numbers
// outside constraints. Triggers that upsert a counter cancel the insert by leaving this row, as well as by deleting it.
func (r changeTable) findEmptyCounters() map[*change]model.Row {
	logged := rowlog.Table{Key: r.Key}
	isOriginalKey := map[string]bool{}
	for _, c := range r.changes {
		isOriginalKey[logged.FormatRowKey(c.original)] = true
	}
	emptyCounters := map[*change]model.Row{}
	for _, c := range r.changes {
		if !c.isFromTrigger || c.landed == nil || len(c.columns) > 0 || isOriginalKey[logged.FormatRowKey(c.landed)] {
			continue
		}
		row := model.Row{}
		for column, value := range c.landed {
			row[column] = value
			if value != nil && r.isNumber(column) && !r.isConstrained(column) && !slices.Contains(r.Key, column) && !isZero(*value) {
				row[column] = new("0")
				emptyCounters[c] = row
			}
		}
	}
	return emptyCounters
}

func isZero(text string) bool {
	number, err := strconv.ParseFloat(text, 64)
	return err == nil && number == 0
}

// formatAbsence is true if an outer join has found no row for alias.
func (r changeTable) formatAbsence(alias string) string {
	return r.formatColumns(r.Key[:1], "", alias+".{column} IS NOT DISTINCT FROM NULL")
}

// formatProblems returns the query of a check. For each row of source, problemQuery returns pairs of a column's name or NULL, and a problem or NULL.
func (r changeTable) formatProblems(keyFormat, source, problemQuery string) string {
	return fmt.Sprintf("%s\nFROM %s, LATERAL (\n  %s\n) c (name, problem) WHERE c.problem IS NOT NULL",
		r.formatFailingRow(r.formatKeyText(r.Key, keyFormat), "c.name", "c.problem"), source, problemQuery)
}

func formatValues(rows []string) string { return "VALUES " + strings.Join(rows, ",\n    ") }

// formatValueQuery finds the values that the proposal wrote and that have changed since.
func (r changeTable) formatValueQuery(landingClock clockRange) string {
	columns := r.listOwnColumns(filterChanges(r.changes, func(c *change) bool { return c.landed != nil }))
	if len(columns) == 0 {
		return ""
	}
	isAbsent := r.formatAbsence("b")
	cells := []string{fmt.Sprintf("(NULL, CASE WHEN u.operation <> 'delete' AND (%s) AND %s THEN 'was deleted since the landing, or a trigger skips its undo' END)",
		r.formatColumns(columns, " OR ", "{changed}"), isAbsent)}
	for _, column := range columns {
		before := formatLiteral("b.{column}")
		landed := formatLiteral("{new}")
		isChanged := before + " <> " + landed
		if r.canBeModificationTime(column) {
			// A modification time is exempt: the landing and the later write have each left their clock in it.
			isChanged += fmt.Sprintf("\n    AND (%s\n    AND %s\n    AND b.{column} <= %s) IS NOT TRUE", r.formatModificationTimeTest(column),
				r.formatLandedClockTest(column, landingClock), r.formatLatestTime(column))
		}
		cells = append(cells, r.formatColumns([]string{column}, "", "({name}, CASE WHEN {changed} AND NOT ")+isAbsent+r.formatColumns([]string{column}, "",
			fmt.Sprintf(" AND %s\n    THEN concat('is ', %s, ', but the landing left ', %s) END)", isChanged, before, landed)))
	}
	source := fmt.Sprintf("%s u LEFT JOIN %s b ON %s", r.name, r.formatImages(proposal.OldImageSchema), r.formatColumns(r.Key, " AND ", "b.{column} = {new}"))
	return r.formatProblems("{new}", source, formatValues(cells))
}

// formatReusedKeyQuery finds the keys that the proposal deleted and that are in use again. The undo has then not
// written that key, or has corrected a row that existed before it and to which the landing did not give the key.
func (r changeTable) formatReusedKeyQuery() string {
	if !slices.ContainsFunc(r.changes, (*change).isOwnDelete) {
		return ""
	}
	return fmt.Sprintf(`%s FROM %s u WHERE operation = 'delete' AND NOT EXISTS (SELECT FROM %s t WHERE %s)
UNION ALL
%[1]s FROM %[2]s u JOIN %[5]s t ON %[4]s
WHERE u.operation = 'delete' AND NOT EXISTS (SELECT FROM %[2]s u WHERE %[6]s)`,
		r.formatFailingRow(r.formatKeyText(r.Key, "{old}"), "NULL", "'was inserted again since the landing'"), r.name, r.formatImages(proposal.NewImageSchema),
		r.formatColumns(r.Key, " AND ", "t.{column} = {old}"), r.formatImages(proposal.OldImageSchema), r.formatColumns(r.Key, " AND ", "t.{column} = {new}"))
}

// formatCancellationQuery finds the rows and values in which the landing and the undo do not cancel.
func (r changeTable) formatCancellationQuery(landingClock clockRange) string {
	// A trigger or a cascade can delete a row of a trigger to which a customer has written since.
	var compared []string
	if slices.ContainsFunc(r.changes, func(c *change) bool { return c.isFromTrigger }) {
		compared = r.changedColumns
	}
	rowQuery := fmt.Sprintf(`SELECT NULL, CASE
    WHEN u.operation = 'trigger insert' AND NOT s.has_before THEN 'was inserted by a trigger, and the undo does not delete it'
    WHEN u.operation = 'trigger insert' AND NOT s.has_after AND %s <> %s THEN 'has changed since a trigger inserted it, and the undo deletes it'
    WHEN u.operation = 'trigger delete' AND NOT s.has_after THEN 'was deleted by a trigger, and the undo does not insert it'
    WHEN u.operation IS NULL AND NOT s.has_before THEN 'is inserted by a trigger of the undo'
    WHEN coalesce(u.operation, 'update') = 'update' AND s.has_before AND NOT s.has_after THEN 'is deleted by a trigger or a cascade of the undo' END`,
		r.formatRowText(compared, "b.{column}"), r.formatRowText(compared, "{new}"))
	source := fmt.Sprintf("%s u FULL JOIN %s b ON %s\n  FULL JOIN %s a ON %s,\n  LATERAL (SELECT NOT %s, NOT %s) s (has_before, has_after)",
		r.name, r.formatImages(proposal.OldImageSchema), r.formatColumns(r.Key, " AND ", "b.{column} = {new}"), r.formatImages(proposal.NewImageSchema),
		r.formatColumns(r.Key, " AND ", "a.{column} = CASE WHEN u.operation IS NULL THEN b.{column} ELSE {old} END"), r.formatAbsence("b"), r.formatAbsence("a"))
	return r.formatProblems("coalesce({new}, {old}, b.{column}, a.{column})", source,
		joinNonEmpty("\n  UNION ALL ", rowQuery, r.formatChangedColumnQuery(landingClock), r.formatOtherColumnQuery()))
}

// formatLandedClockTest is true if the landing left its clock in column, or inserted the row again with any time.
func (r changeTable) formatLandedClockTest(column string, landingClock clockRange) string {
	test := r.formatClockTest(column, "{new}", landingClock)
	if r.hasReplacedRows() {
		return "(u.is_replaced OR " + test + ")"
	}
	return test
}

// formatUndoChange returns a format for formatColumns with the name of column, its values in b and a, and isExempt.
func formatUndoChange(isExempt string) string {
	return strings.Join([]string{"{name}", formatLiteral("b.{column}"), formatLiteral("a.{column}"), isExempt}, ", ")
}

// formatNewTimeTest is true if a clock trigger has given column the undo's time.
func (r changeTable) formatNewTimeTest(column string) string {
	if r.findClockTrigger(column) == nil {
		return "false"
	}
	return r.formatClockTriggerTest(column) + " AND " + r.formatClockTest(column, "a.{column}", undoClock)
}

// formatTimeExemption is true if the time in column, which is one of changedColumns, need not be the original one.
func (r changeTable) formatTimeExemption(column string, landingClock clockRange) string {
	isLandingTime := r.formatClockTest(column, "{new}", landingClock)
	isNewTime := r.formatClockTest(column, "a.{column}", undoClock) + " AND a.{column} IS DISTINCT FROM b.{column}"
	isFromTrigger := isLandingTime
	isFromBothTriggers := isLandingTime
	if slices.Contains(r.ownColumns, column) {
		isFromTrigger += " AND NOT {changed}"
		// A trigger that replaces the time that the undo assigns has also replaced the proposal's. One that only fills a NULL has not.
		isFromBothTriggers += " AND (NOT {changed} OR {old} IS NOT NULL)"
		if r.canDetectAssignment(column) {
			// The trigger may replace only assigned times, so the exemption needs a probe.
			isFromBothTriggers = isFromTrigger
		}
	}
	tests := []string{fmt.Sprintf("%s\n      AND %s\n      AND %s", isFromBothTriggers, r.formatClockTest(column, "b.{column}", landingClock.extendToUndo()), isNewTime)}
	if r.hasTouchedRows() {
		tests = append(tests, "u.is_touched AND NOT s.has_before AND "+isLandingTime)
	}
	if r.canBeModificationTime(column) {
		tests = append(tests, fmt.Sprintf("%s AND NOT s.has_before AND %s", isFromTrigger, r.formatModificationTimeTest(column)), r.formatNewTimeTest(column))
	}
	if slices.Contains(r.probedColumns, column) {
		tests = append(tests, fmt.Sprintf("{probed} AND %s\n      AND (u.operation = 'delete' OR %s)", isNewTime, r.formatLandedClockTest(column, landingClock)))
	}
	return strings.Join(tests, "\n      OR ")
}

// formatChangedColumnQuery returns the problems of one row in changedColumns.
func (r changeTable) formatChangedColumnQuery(landingClock clockRange) string {
	var rows []string
	for _, column := range r.changedColumns {
		// With NULL, the value must be the original one, and the undo must not have replaced a later write.
		cancels := "NULL::boolean"
		isExempt := "false"
		if r.isTime(column) {
			isExempt = r.formatTimeExemption(column, landingClock)
		} else if r.isNumber(column) {
			cancels = fmt.Sprintf("%s - %s\n      = %s - %s", r.formatFiniteNumber(column, "{new}"), r.formatFiniteNumber(column, "{old}"),
				r.formatFiniteNumber(column, "b.{column}"), r.formatFiniteNumber(column, "a.{column}"))
		}
		format := fmt.Sprintf("(%s, %s, %s, %s)", formatUndoChange(isExempt), formatLiteral("{old}"), formatLiteral("{new}"), cancels)
		rows = append(rows, r.formatColumns([]string{column}, "", format))
	}
	if rows == nil {
		return ""
	}
	return `SELECT name, CASE
    WHEN is_exempt THEN NULL
    WHEN u.operation IN ('delete', 'trigger delete') AND s.has_after AND original <> after THEN concat('was ', original, ', and is reinserted as ', after)
    WHEN (s.has_before AND s.has_after OR u.operation = 'update' AND NOT s.has_before) IS NOT TRUE THEN NULL
    WHEN coalesce(cancels, s.has_before AND original <> landed AND original = after AND before IN (landed, after)) THEN NULL
    WHEN original <> landed THEN concat('changed from ', original, ' to ', landed, ' in the landing, and ',
      CASE WHEN before = after THEN 'does not change' ELSE concat('from ', before, ' to ', after) END, ' in the undo')
    WHEN before <> after THEN ` + undoOnlyProblem + ` END
  FROM (` + formatValues(rows) + `) v (name, before, after, is_exempt, original, landed, cancels)`
}

const undoOnlyProblem = "concat('changes from ', before, ' to ', after, ' in the undo only')"

// formatOtherColumnQuery returns the problems of one row in the columns that the landing changed in no row.
func (r changeTable) formatOtherColumnQuery() string {
	columns := mergeColumns(r.changedColumns, r.listUngeneratedColumns())[len(r.changedColumns):]
	var rows []string
	for _, column := range columns {
		rows = append(rows, r.formatColumns([]string{column}, "", "("+formatUndoChange(r.formatNewTimeTest(column))+")"))
	}
	if rows == nil {
		return ""
	}
	return fmt.Sprintf("SELECT name, %s\n  FROM (%s) v (name, before, after, is_exempt)\n"+
		"  WHERE s.has_before AND s.has_after AND %s <> %s AND before <> after AND is_exempt IS NOT TRUE",
		undoOnlyProblem, formatValues(rows), r.formatRowText(columns, "b.{column}"), r.formatRowText(columns, "a.{column}"))
}
