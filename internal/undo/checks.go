package undo

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// ending holds the SQL that follows the steps.
type ending struct {
	// corrections are the statements that revert what the undo's own triggers did to restored values.
	corrections      []string
	valueQueries     []string
	referenceQueries []string
	resultQueries    []string
}

func (e ending) String() string {
	return strings.Join(e.corrections, "") + formatCheck("unchanged_since_landing", e.valueQueries) +
		formatCheck("unreferenced_since_landing", e.referenceQueries) + formatCheck("restored_despite_triggers", e.resultQueries)
}

// buildEnding also writes the data tables that the ending needs.
func (f *fileWriter) buildEnding(changes []*change) (e ending) {
	var tables []*table
	changesByTable := map[*table][]*change{}
	for _, change := range changes {
		if changesByTable[change.table] == nil {
			tables = append(tables, change.table)
		}
		changesByTable[change.table] = append(changesByTable[change.table], change)
	}
	// A correction can fire triggers too, so the tables without any come last.
	slices.SortStableFunc(tables, func(a, b *table) int { return len(b.triggerTypes) - len(a.triggerTypes) })
	tablesWithTriggers := listTablesWithTriggers(changes)
	for _, t := range tables {
		landed := f.writeValueSet(t, landedImage, filterChanges(changesByTable[t], func(c *change) bool { return c.landed != nil }))
		e.valueQueries = append(e.valueQueries,
			landed.formatQuery(), f.buildAbsenceQuery(t, filterChanges(changesByTable[t], func(c *change) bool { return c.landed == nil })))
		if slices.ContainsFunc(changesByTable[t], func(c *change) bool { return c.isExposedToTriggers(tablesWithTriggers) }) {
			restored := f.writeValueSet(t, restoredImage, filterChanges(changesByTable[t], func(c *change) bool { return c.original != nil }))
			e.corrections = append(e.corrections, restored.formatCorrection())
			// A BEFORE trigger may replace restored values of its own row, such as updated_at.
			if !t.hasTrigger(triggerBeforeRow) {
				e.resultQueries = append(e.resultQueries, restored.formatQuery())
			}
		}
		hasDeletes := slices.ContainsFunc(changesByTable[t], func(c *change) bool { return c.original == nil })
		for _, key := range t.referencingKeys {
			if hasDeletes && key.OnDelete != actionNoAction && key.OnDelete != actionRestrict {
				e.referenceQueries = append(e.referenceQueries, f.buildReferenceQuery(key, changesByTable[key.child]))
			}
		}
	}
	return e
}

func formatCheck(name string, queries []string) string {
	query := joinNonEmpty("\nUNION ALL\n", queries...)
	if query == "" {
		return ""
	}
	return fmt.Sprintf("\n-- pgland:check %s\n%s;\n", name, query)
}

func filterChanges(changes []*change, isIncluded func(*change) bool) []*change {
	return slices.DeleteFunc(slices.Clone(changes), func(c *change) bool { return !isIncluded(c) })
}

// formatFailingRow returns the select list of a check. valueFormat is that of a key column for formatColumns.
func (t *table) formatFailingRow(key []string, valueFormat string) string {
	return fmt.Sprintf(`SELECT %s AS "table", concat(%s) AS "key"`, syntax.QuoteLiteral(t.QualifiedName), t.formatColumns(key, ", ', ', ", "{label}, "+valueFormat))
}

// buildAbsenceQuery finds the deleted keys that are in use again, where the insert would not fail on them.
func (f *fileWriter) buildAbsenceQuery(t *table, inserts []*change) string {
	if !hasRecreatedRows(inserts) {
		return ""
	}
	return fmt.Sprintf("%s FROM %s u JOIN pgland_old.%s t ON %s", t.formatFailingRow(t.Key, "{old}"),
		f.writeDataTable(t, t.listDataColumns(prefixOriginal, t.Key), inserts), t.QualifiedName, t.formatColumns(t.Key, " AND ", "t.{column} = {old}"))
}

// buildReferenceQuery finds the references to a deleted row that the landing did not
// create. The foreign key's action would delete or change them silently.
func (f *fileWriter) buildReferenceQuery(key *foreignKey, childChanges []*change) string {
	child := key.child
	var conditions []string
	for index, column := range key.Columns {
		conditions = append(conditions, fmt.Sprintf("p.%s = t.%s", quoteName(key.ReferencedColumns[index]), quoteName(column)))
	}
	query := fmt.Sprintf("SELECT %s FROM pgland_old.%s t\n  WHERE EXISTS (SELECT FROM pgland_old.%[3]s p WHERE %[4]s) AND NOT EXISTS (SELECT FROM pgland_new.%[3]s p WHERE %[4]s)",
		child.formatColumns(key.Columns, ", ", "t.{column}"), child.QualifiedName, key.parent.QualifiedName, strings.Join(conditions, " AND "))
	ownReferences := filterChanges(childChanges, func(c *change) bool { return c.landed != nil && c.changesAny(key.Columns) })
	if len(ownReferences) > 0 {
		query += "\n  EXCEPT ALL SELECT * FROM " + f.writeDataTable(child, child.listDataColumns(prefixLanded, key.Columns), ownReferences)
	}
	return fmt.Sprintf("%s FROM (\n  %s) t", child.formatFailingRow(key.Columns, "t.{column}"), query)
}
