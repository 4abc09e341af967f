package undo

// A time that the undo does not restore passes its checks in two cases: the triggers of both the landing and the undo
// have written their clock to that row and column, or a probe has shown that the column is a modification time.
// A probe is an update of one row that is rolled back. This file has the probes.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

const (
	// probeResultTable has a row for each column that a probe has tested.
	probeResultTable = "undo_time_probes"
	// probeTime is a value that no trigger takes for the current time.
	probeTime = "'2000-01-01'"
)

// setProbedColumns selects the time columns of t for which a comparison of the landing with the undo is not sufficient.
func (t *table) setProbedColumns(changes []*change, hasReattachedRows bool) {
	if !slices.ContainsFunc(t.triggers, func(current trigger) bool { return current.IsBeforeRow && current.IsOnUpdate }) {
		return
	}
	hasChangedValues := func(c *change) bool {
		return len(c.columns) > 0 || slices.ContainsFunc(c.triggerColumns, func(column string) bool { return !t.isTime(column) })
	}
	t.probedColumns = filterColumns(t.listUngeneratedColumns(), func(column string) bool {
		if !t.isTime(column) || slices.Contains(t.Key, column) || slices.Contains(t.partitionColumns, column) {
			return false
		}
		return len(t.Key) == 0 || hasReattachedRows || !slices.Contains(t.storedColumns, column) || slices.ContainsFunc(changes, func(c *change) bool {
			// The undo's triggers write no row that has only new times.
			return c.original != nil && slices.Contains(c.columns, column) || slices.Contains(c.triggerColumns, column) && !hasChangedValues(c)
		})
	})
}

// formatModificationTimeTest returns a format for formatColumns that is true if a probe has shown column to be a modification time.
func (t *table) formatModificationTimeTest(column string) string {
	if !slices.Contains(t.probedColumns, column) {
		return "false"
	}
	return fmt.Sprintf("EXISTS (SELECT FROM %s WHERE (table_name, column_name) = ({table}, {name}) AND is_modification_time)", probeResultTable)
}

// listModificationTimeTests returns the SQL of formatModificationTimeTest for each probed column.
func (t *table) listModificationTimeTests() map[string]string {
	tests := map[string]string{}
	for _, column := range t.probedColumns {
		tests[column] = t.formatColumns([]string{column}, "", t.formatModificationTimeTest(column))
	}
	return tests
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

// writeInitialProbes writes the probes that precede the steps. A table into which the undo only inserts is probed afterwards.
func (f *fileWriter) writeInitialProbes(tables []*table, changes []*change) {
	if slices.ContainsFunc(tables, func(t *table) bool { return len(t.probedColumns) > 0 }) {
		fmt.Fprintf(f, "\nCREATE TEMP TABLE %s (table_name text, column_name text, is_modification_time boolean);\n", probeResultTable)
	}
	for _, t := range tables {
		if slices.ContainsFunc(changes, func(c *change) bool { return c.table == t && !c.isOwnDelete() }) {
			f.WriteString(t.formatProbes())
		}
	}
}

// formatProbesAfter returns the probes that follow steps[index]. The first rows that the undo inserts can be the only ones of their table.
func formatProbesAfter(steps []step, index int) string {
	current := steps[index]
	if current.operation != model.OperationInsert || slices.IndexFunc(steps, func(other step) bool { return other.group == current.group }) != index {
		return ""
	}
	return current.table.formatProbes()
}

// formatProbes returns a statement for each of t.probedColumns. It assigns one row its own time, and then another
// time, because some triggers skip an unchanged row and others keep an assigned time. A column is tested only once.
func (t *table) formatProbes() (statements string) {
	for _, column := range t.probedColumns {
		name := quoteName(column)
		identity := syntax.QuoteLiteral(t.QualifiedName) + ", " + syntax.QuoteLiteral(column)
		body := fmt.Sprintf(`DECLARE pgland_result boolean; BEGIN
  FOR pgland_attempt IN 1..2 LOOP
    EXIT WHEN pgland_result OR EXISTS (SELECT FROM %[1]s p WHERE (p.table_name, p.column_name) = (%[2]s));
    BEGIN
      UPDATE %[3]s t SET %[4]s = coalesce(CASE pgland_attempt WHEN 1 THEN r.value END, %[5]s)
      FROM (%[6]s) r (table_oid, tuple_id, value)
      WHERE t.tableoid = r.table_oid AND t.ctid = r.tuple_id
      RETURNING %[7]s AND t.%[4]s IS DISTINCT FROM r.value INTO pgland_result;
      RAISE 'roll back the update';
    EXCEPTION WHEN OTHERS THEN END;
  END LOOP;
  INSERT INTO %[1]s SELECT %[2]s, pgland_result WHERE pgland_result IS NOT NULL;
END`, probeResultTable, identity, t.formatTarget(), name, probeTime, t.formatProbedRowQuery(column), t.formatClockTest(column, "t."+name, probeClock))
		statements += "\n-- An update that is rolled back shows whether a trigger always sets this column to the current time.\nDO " + syntax.QuoteLiteral(body) + ";\n"
	}
	return statements
}

// formatProbedRowQuery selects the location of one row whose column does not have the transaction's time, and that
// value. It prefers a row of the landing, because a customer can hold the lock of another.
func (t *table) formatProbedRowQuery(column string) string {
	formatQuery := func(join string) string {
		return fmt.Sprintf("SELECT t.tableoid, t.ctid, t.%[1]s FROM %[2]s t%[3]s WHERE t.%[1]s IS DISTINCT FROM %[4]s LIMIT 1",
			quoteName(column), t.formatTarget(), join, t.formatCurrentTime(column))
	}
	if t.changeTableName == "" {
		return formatQuery("")
	}
	join := fmt.Sprintf(" JOIN %s u ON %s", t.changeTableName, t.formatColumns(t.Key, " AND ", "t.{column} = coalesce({new}, {old})"))
	return fmt.Sprintf("(%s)\n        UNION ALL (%s) LIMIT 1", formatQuery(join), formatQuery(""))
}
