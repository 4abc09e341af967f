package undo

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// minLoopSteps is the number of consecutive steps of one group from which they are written as a loop.
const minLoopSteps = 20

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
	for index := 0; index < len(steps); index++ {
		step := steps[index]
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
		run := steps[index : index+countEqualGroups(steps[index:])]
		var statement string
		switch {
		case len(run) >= minLoopSteps:
			statement = formatLoop(source, run, index+1)
			index += len(run) - 1
		case hasSeveralSteps:
			statement = step.formatStatement(fmt.Sprintf("(SELECT * FROM %s WHERE step = %d) u", source, index+1))
		default:
			statement = step.formatStatement(source + " u")
		}
		statements = append(statements, "\n"+statement+";\n"+formatProbesAfter(steps, index))
	}
	f.WriteString(strings.Join(statements, ""))
}

// countEqualGroups returns the number of leading steps that have the group of the first.
func countEqualGroups(steps []step) (count int) {
	for count < len(steps) && steps[count].group == steps[0].group {
		count++
	}
	return count
}

// formatLoop returns the statements that run consecutive steps of one group, of which the first has firstNumber.
func formatLoop(dataTable string, run []step, firstNumber int) string {
	combined := step{group: run[0].group, changes: listStepChanges(run)}
	statement := combined.formatStatement(fmt.Sprintf("(SELECT * FROM %s WHERE step = step_number) u", dataTable))
	body := fmt.Sprintf("BEGIN FOR step_number IN %d..%d LOOP\n%s;\nEND LOOP; END", firstNumber, firstNumber+len(run)-1, statement)
	return fmt.Sprintf("CREATE INDEX ON %[1]s (step);\nANALYZE %[1]s;\nDO %s", dataTable, syntax.QuoteLiteral(body))
}

// listDataColumns starts with the columns that identify a row.
func (g group) listDataColumns(changes []*change) []dataColumn {
	t := g.table
	common, partial := listChangedColumns(changes)
	switch g.operation {
	case model.OperationInsert:
		return t.listDataColumns(prefixOriginal, mergeColumns(t.Key, common))
	case model.OperationUpdate:
		return slices.Concat(t.listDataColumns(prefixKey, t.getIdentifyingColumns()),
			t.listDataColumns(prefixOriginal, slices.Concat(common, partial)), t.listDataColumns(prefixChanged, partial))
	}
	return t.listDataColumns(prefixKey, t.getIdentifyingColumns())
}

// formatStatement returns the step's SQL. source is a FROM item with its data, named u.
func (s step) formatStatement(source string) string {
	t := s.table
	common, partial := listChangedColumns(s.changes)
	if s.operation == model.OperationInsert {
		return s.formatInsert(source, common)
	}
	isMatched := t.formatColumns(t.Key, " AND ", "t.{column} = {key}")
	if len(t.Key) == 0 {
		source = t.formatKeylessSource(source)
		isMatched = "t.tableoid = u.table_oid AND t.ctid = u.tuple_id"
	}
	if s.operation == model.OperationUpdate {
		return fmt.Sprintf("UPDATE %s t SET %s\nFROM %s WHERE %s", t.formatTarget(), t.formatAssignments(common, partial), source, isMatched)
	}
	return fmt.Sprintf("DELETE FROM %s t USING %s WHERE %s", t.formatTarget(), source, isMatched)
}

// formatKeylessSource adds to each row of source the location of one row of t with its content. Equal rows are interchangeable, and
// only as many are found as source has. Rows that can differ in an added column are not, so then none is found if t has more.
func (t *table) formatKeylessSource(source string) string {
	numbers := "row_number() OVER equal_rows AS number"
	joinColumns := "content, number"
	if t.hasAddedColumns() {
		numbers += ", count(*) OVER equal_rows AS row_count"
		joinColumns += ", row_count"
	}
	return fmt.Sprintf(`(
  SELECT * FROM (SELECT *, %[3]s AS content, %[5]s FROM %[2]s WINDOW equal_rows AS (PARTITION BY %[3]s)) u JOIN (
    SELECT t.tableoid AS table_oid, t.ctid AS tuple_id, %[4]s AS content, %[5]s
    FROM %[1]s t WHERE %[4]s IN (SELECT %[3]s FROM %[2]s) WINDOW equal_rows AS (PARTITION BY %[4]s)) locations USING (%[6]s)) u`,
		t.formatTarget(), source, t.formatRowText(t.storedColumns, "{key}"), t.formatRowText(t.storedColumns, "t.{column}"), numbers, joinColumns)
}

func (t *table) formatAssignments(common, partial []string) string {
	return joinNonEmpty(", ",
		t.formatColumns(common, ", ", "{column} = {old}"),
		t.formatColumns(partial, ", ", "{column} = CASE WHEN {changed} THEN {old} ELSE t.{column} END"))
}

// formatInsert skips a key that exists. Either a trigger of the undo has inserted that row, and the correction
// sets its values, or the key is in use again, and a check reports it.
func (s step) formatInsert(source string, columns []string) string {
	t := s.table
	insert := fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE\nSELECT %s FROM %s",
		t.QualifiedName, t.formatColumns(columns, ", ", "{column}"), t.formatColumns(columns, ", ", "{old}"), source)
	if !t.hasImmediateKey() {
		return insert
	}
	hasOriginalKey := t.formatColumns(t.Key, " AND ", "t.{column} = {old}")
	return fmt.Sprintf("%s WHERE NOT EXISTS (SELECT FROM %s t WHERE %s)", insert, t.formatTarget(), hasOriginalKey)
}

// mergeColumns returns first, followed by the columns that only second has.
func mergeColumns(first, second []string) []string {
	return slices.Concat(first, slices.DeleteFunc(slices.Clone(second), func(column string) bool { return slices.Contains(first, column) }))
}

func filterColumns(columns []string, isIncluded func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(columns), func(column string) bool { return !isIncluded(column) })
}
