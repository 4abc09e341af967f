package undo

// A time that the undo does not restore passes its checks in two cases: the triggers of both the landing and the undo have
// written their clock to that row and column, or it is a modification time. That is shown by a clock trigger, or
// for one row by a probe: an update of that row that is rolled back. This file has the probes.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// probeTime is a value that no trigger takes for the current time.
const probeTime = "'2000-01-01'"

// setProbedColumns selects the time columns of t, which has a key, for which a comparison of the landing with the undo is not sufficient.
func (t *table) setProbedColumns(changes []*change) {
	if !slices.ContainsFunc(t.triggers, func(current trigger) bool { return current.IsBeforeRow && current.IsOnUpdate }) {
		return
	}
	t.probedColumns = filterColumns(t.storedColumns, func(column string) bool {
		if !t.isTime(column) || slices.Contains(t.Key, column) || slices.Contains(t.partitionColumns, column) || t.findClockTrigger(column) != nil {
			return false
		}
		return slices.ContainsFunc(changes, func(c *change) bool {
			// The undo's triggers write no row that has only new times.
			return c.original != nil && slices.Contains(c.columns, column) || slices.Contains(c.triggerColumns, column) && c.hasOnlyNewTimes() && !c.isTouched
		})
	})
}

func (c *change) hasOnlyNewTimes() bool {
	return len(c.columns) == 0 && !slices.ContainsFunc(c.triggerColumns, func(column string) bool { return !c.table.isTime(column) })
}

func (t *table) canBeModificationTime(column string) bool {
	return slices.Contains(t.probedColumns, column) || t.findClockTrigger(column) != nil
}

// formatModificationTimeTest returns a format for formatColumns that is true if column is a modification time of the row u.
func (t *table) formatModificationTimeTest(column string) string {
	if slices.Contains(t.probedColumns, column) {
		return "{probed}"
	}
	return t.formatClockTriggerTest(column)
}

// formatMaskedRow is formatRowText with NULL for each column whose condition in masks is true.
func (t *table) formatMaskedRow(columns []string, format string, masks map[string]string) string {
	values := make([]string, len(columns))
	for index, column := range columns {
		values[index] = t.formatColumns([]string{column}, "", format)
		if masks[column] != "" {
			values[index] = fmt.Sprintf("CASE WHEN (%s) IS NOT TRUE THEN %s END", masks[column], values[index])
		}
	}
	return "ROW(" + strings.Join(values, ", ") + ")::text"
}

// writeInitialProbes writes the probes that precede the steps.
func (f *fileWriter) writeInitialProbes(tables []*table, changes []*change) {
	for _, t := range tables {
		if slices.ContainsFunc(changes, func(c *change) bool { return c.table == t && c.getOperation() == model.OperationUpdate }) {
			f.WriteString(t.formatProbes(model.OperationUpdate))
		}
	}
}

// formatProbesAfter returns the probes of the reinserted rows, if steps[index] is the last insert into its table.
func formatProbesAfter(steps []step, index int) string {
	current := steps[index]
	if current.operation != model.OperationInsert || len(current.table.probedColumns) == 0 ||
		slices.ContainsFunc(steps[index+1:], func(other step) bool { return other.group == current.group }) {
		return ""
	}
	return current.table.formatProbes(model.OperationDelete)
}

// formatProbes returns a statement for each of t.probedColumns, for the rows of the landing's operation. It assigns each row its own
// time, and then another time, because some triggers skip an unchanged row and others keep an assigned time.
func (t *table) formatProbes(operation model.Operation) (statements string) {
	for _, column := range t.probedColumns {
		name := quoteName(column)
		rowQuery := fmt.Sprintf("SELECT t.tableoid, t.ctid, t.%[1]s, u.ctid FROM %[2]s t JOIN %[3]s u ON %[4]s\n          WHERE u.operation = '%[5]s' AND u.%[6]s IS NULL",
			name, t.formatTarget(), t.changeTableName, t.formatColumns(t.Key, " AND ", "t.{column} = coalesce({new}, {old})"), operation, t.formatDataName(prefixProbed, column))
		body := fmt.Sprintf(`DECLARE pgland_changes tid[]; BEGIN
  FOR pgland_attempt IN 1..%[8]d LOOP
    pgland_changes := NULL;
    BEGIN
      WITH probed AS (
        UPDATE %[1]s t SET %[2]s = coalesce(CASE pgland_attempt WHEN 1 THEN r.value END, %[3]s)
        FROM (%[4]s) r (table_oid, tuple_id, value, change_id)
        WHERE t.tableoid = r.table_oid AND t.ctid = r.tuple_id
        RETURNING r.change_id, %[5]s AND t.%[2]s IS DISTINCT FROM r.value AS has_new_time)
      SELECT array_agg(change_id) INTO pgland_changes FROM probed WHERE has_new_time;
      RAISE 'roll back the update';
    EXCEPTION WHEN OTHERS THEN END;
    UPDATE %[6]s SET %[7]s = true WHERE ctid = ANY (pgland_changes);
  END LOOP;
END`, t.formatTarget(), name, probeTime, rowQuery, t.formatClockTest(column, "t."+name, probeClock), t.changeTableName, t.formatDataName(prefixProbed, column),
			t.countProbeAttempts(column))
		statements += "\n-- An update that is rolled back shows the rows in which a trigger always sets this column to the current time.\nDO " + syntax.QuoteLiteral(body) + ";\n"
	}
	return statements
}
