package undo

// A correction sets the proposal's own values again where the undo's triggers have changed them. For example, a
// reinserted parent has its original count, and triggers then count its reinserted children again.
//
// A row that the proposal only updated keeps what the undo's triggers write, as in plain SQL, and the cancellation check
// compares that. The exception is a shared column, which needs an accept directive in any case.

import (
	"fmt"
	"slices"
	"strings"
)

// maxCombinedColumns is the number of columns in triggers' lists up to which each combination has its own correction.
const maxCombinedColumns = 4

// corrector writes the corrections of one table.
type corrector struct {
	changeTable
	sharedColumns []string
}

func (r changeTable) listCorrections() (statements []string) {
	c := corrector{changeTable: r}
	for _, current := range r.changes {
		c.sharedColumns = mergeColumns(c.sharedColumns, current.sharedColumns)
	}
	reinserted := filterChanges(r.changes, func(current *change) bool { return current.isOwnDelete() || current.isReplaced })
	columns := filterColumns(mergeColumns(r.listOwnColumns(reinserted), c.sharedColumns), func(column string) bool {
		return !slices.Contains(r.Key, column) && !r.isIdentityColumn(column) && r.findClockTrigger(column) == nil
	})
	// The correction of another column can set a time again.
	return slices.Concat(c.listStatements(columns), c.listStatements(filterColumns(columns, r.isTime)))
}

// listStatements corrects columns so that no row is assigned a column of an UPDATE OF trigger that it does not need.
func (c corrector) listStatements(columns []string) (statements []string) {
	listed := filterColumns(columns, c.isInTriggerList)
	others := filterColumns(columns, func(column string) bool { return !c.isInTriggerList(column) })
	if len(listed) > maxCombinedColumns {
		for _, column := range listed {
			statements = append(statements, c.formatStatement([]string{column}, nil))
		}
		return append(statements, c.formatStatement(others, nil))
	}
	for combination := range 1 << len(listed) {
		assigned := slices.Clone(others)
		var conditions []string
		for index, column := range listed {
			condition := "(" + c.formatDifferenceTest(column) + ") IS NOT TRUE"
			if combination&(1<<index) != 0 {
				assigned = append(assigned, column)
				condition = c.formatDifferenceTest(column)
			}
			conditions = append(conditions, condition)
		}
		statements = append(statements, c.formatStatement(assigned, conditions))
	}
	return statements
}

// formatOwnValueTest returns a format for formatColumns that is true if the row must have its original value in column.
func (c corrector) formatOwnValueTest(column string) string {
	switch {
	case slices.Contains(c.sharedColumns, column):
		return "{changed}"
	case c.hasReplacedRows():
		return "{changed} AND (u.operation = 'delete' OR u.is_replaced)"
	}
	return "{changed} AND u.operation = 'delete'"
}

func (c corrector) formatDifferenceTest(column string) string {
	test := c.formatOwnValueTest(column) + " AND " + formatLiteral("t.{column}") + " <> " + formatLiteral("{old}")
	if slices.Contains(c.probedColumns, column) {
		// The trigger that has replaced the time in one update would replace it in the next too.
		test += " AND (u.operation = 'update' AND {probed}) IS NOT TRUE"
	}
	return c.formatColumns([]string{column}, "", test)
}

// formatStatement corrects the rows that differ in one of columns and satisfy all conditions. It returns "" if columns is empty.
func (c corrector) formatStatement(columns, conditions []string) string {
	if len(columns) == 0 {
		return ""
	}
	var assignments []string
	var differences []string
	for _, column := range columns {
		assignments = append(assignments, c.formatColumns([]string{column}, "", "{column} = CASE WHEN "+c.formatOwnValueTest(column)+" THEN {old} ELSE t.{column} END"))
		differences = append(differences, c.formatDifferenceTest(column))
	}
	conditions = append(conditions, "(\n  "+strings.Join(differences, "\n  OR ")+")")
	return fmt.Sprintf("\n-- Triggers may have changed restored values.\nUPDATE %s t SET %s\nFROM %s u WHERE %s AND u.operation IN ('update', 'delete') AND %s;\n",
		c.formatTarget(), strings.Join(assignments, ",\n  "), c.name, c.formatColumns(c.Key, " AND ", "t.{column} = {old}"), strings.Join(conditions, "\n  AND "))
}
