package undo

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/pgland/pgland/model"
)

// writeSteps writes one data table for each group, and then the statements.
func (f *fileWriter) writeSteps(steps []step) {
	changesByGroup := map[group][]*change{}
	stepNumbers := map[*change]*string{}
	for index, step := range steps {
		changesByGroup[step.group] = append(changesByGroup[step.group], step.changes...)
		for _, change := range step.changes {
			stepNumbers[change] = new(strconv.Itoa(index + 1))
		}
	}
	dataTables := map[group]string{}
	var statements []string
	for index, step := range steps {
		changes := changesByGroup[step.group]
		hasSeveralSteps := len(changes) > len(step.changes)
		if dataTables[step.group] == "" {
			columns := step.listDataColumns(changes)
			if hasSeveralSteps {
				columns = append(columns, dataColumn{name: "step", template: "0", getValue: func(c *change) *string { return stepNumbers[c] }})
			}
			dataTables[step.group] = f.writeDataTable(step.table, columns, changes)
		}
		source := dataTables[step.group]
		if hasSeveralSteps {
			source = fmt.Sprintf("(SELECT * FROM %s WHERE step = %d)", source, index+1)
		}
		statements = append(statements, step.formatStatement(source+" u"))
	}
	for _, statement := range statements {
		fmt.Fprintf(f, "\n%s;\n", statement)
	}
}

func (g group) listDataColumns(changes []*change) []dataColumn {
	t := g.table
	common, partial := listChangedColumns(changes)
	switch {
	case g.operation == model.OperationInsert:
		return t.listDataColumns(prefixOriginal, mergeColumns(common, t.Key))
	case g.operation == model.OperationUpdate:
		return slices.Concat(
			t.listDataColumns(prefixKey, t.Key), t.listDataColumns(prefixOriginal, slices.Concat(common, partial)), t.listDataColumns(prefixChanged, partial))
	case len(t.Key) == 0:
		return t.listDataColumns(prefixLanded, common)
	}
	return t.listDataColumns(prefixKey, t.Key)
}

// formatStatement returns the step's SQL. source is a FROM item with its data, named u.
func (s step) formatStatement(source string) string {
	t := s.table
	common, partial := listChangedColumns(s.changes)
	hasKey := t.formatColumns(t.Key, " AND ", "t.{column} = {key}")
	switch {
	case s.operation == model.OperationInsert:
		return s.formatInsert(source, common)
	case s.operation == model.OperationUpdate:
		return fmt.Sprintf("UPDATE %s t SET %s\nFROM %s WHERE %s", t.formatTarget(), t.formatAssignments(common, partial), source, hasKey)
	case len(t.Key) > 0:
		return fmt.Sprintf("DELETE FROM %s t USING %s WHERE %s", t.formatTarget(), source, hasKey)
	}
	// Of several equal rows, only as many are deleted as the landing wrote.
	return fmt.Sprintf(`DELETE FROM %[1]s WHERE (tableoid, ctid) IN (
  SELECT table_oid, tuple_id FROM (
    SELECT t.tableoid AS table_oid, t.ctid AS tuple_id, row_number() OVER (PARTITION BY u.content) <= u.row_count AS is_deleted
    FROM %[1]s t JOIN (SELECT ROW(%[3]s)::text AS content, count(*) AS row_count FROM %[2]s GROUP BY 1) u ON ROW(%[4]s)::text = u.content) matches
  WHERE is_deleted)`, t.formatTarget(), source, t.formatColumns(common, ", ", "{new}"), t.formatColumns(common, ", ", "t.{column}"))
}

func (t *table) formatAssignments(common, partial []string) string {
	return joinNonEmpty(", ",
		t.formatColumns(common, ", ", "{column} = {old}"),
		t.formatColumns(partial, ", ", "{column} = CASE WHEN {changed} THEN {old} ELSE t.{column} END"))
}

func (s step) formatInsert(source string, columns []string) string {
	t := s.table
	insert := fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE\nSELECT %s FROM %s",
		t.QualifiedName, t.formatColumns(columns, ", ", "{column}"), t.formatColumns(columns, ", ", "{old}"), source)
	if !hasRecreatedRows(s.changes) {
		return insert
	}
	hasOriginalKey := t.formatColumns(t.Key, " AND ", "t.{column} = {old}")
	return fmt.Sprintf("%s WHERE NOT EXISTS (SELECT FROM %s t WHERE %s)", insert, t.formatTarget(), hasOriginalKey)
}

func hasRecreatedRows(changes []*change) bool {
	return slices.ContainsFunc(changes, func(c *change) bool { return c.mayBeRecreated })
}

// mergeColumns returns first, followed by the columns that only second has.
func mergeColumns(first, second []string) []string {
	return slices.Concat(first, slices.DeleteFunc(slices.Clone(second), func(column string) bool { return slices.Contains(first, column) }))
}
