package undo

// The rows of a declared audit table stay, so the undo compares only their numbers. This file has that check.

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/sql/proposal"
)

// auditTable is a declared audit table that only the triggers of the landing wrote.
type auditTable struct {
	*table
	writes []rowlog.Write
}

// splitAuditWrites returns the audit tables of landing, and the writes that the undo's other checks need. Those
// omit each audit table that no cascade reaches, so that a migration of such a table does not prevent the undo.
func (s *Schema) splitAuditWrites(landing Landing) (auditTables []auditTable, otherWrites []rowlog.Write) {
	otherWrites = slices.Clone(landing.Writes)
	for _, name := range landing.AuditTables {
		t := s.tables[name]
		writes := slices.DeleteFunc(slices.Clone(landing.Writes), func(write rowlog.Write) bool { return write.Table.Name != name })
		if t == nil || len(writes) == 0 || slices.ContainsFunc(writes, func(write rowlog.Write) bool { return !write.IsFromTrigger }) {
			continue
		}
		t.isAuditTable = true
		auditTables = append(auditTables, auditTable{t, writes})
		if !slices.ContainsFunc(t.foreignKeys, (*foreignKey).hasDeleteAction) {
			otherWrites = slices.DeleteFunc(otherWrites, func(write rowlog.Write) bool { return write.Table.Name == name })
		}
	}
	return auditTables, otherWrites
}

// listAuditChanges returns one change for each write of t, or why the undo cannot compare them.
func (s *Schema) listAuditChanges(t auditTable) (changes []*change, problem string) {
	isChecked := map[*rowlog.Table]bool{}
	for _, write := range t.writes {
		if !write.Table.IsReadable {
			return nil, unreadableProblem
		}
		rows, err := write.Parse()
		if err != nil || !isChecked[write.Table] && !s.hasSameColumns(write.Table) {
			return nil, "'has other columns than in the landing, so its amounts cannot be compared'"
		}
		isChecked[write.Table] = true
		changes = append(changes, &change{table: t.table, original: rows.Before, landed: rows.After})
	}
	return changes, ""
}

// hasSameColumns reports whether the columns of stored still have their names and types.
func (s *Schema) hasSameColumns(stored *rowlog.Table) bool {
	if s.checkTable(stored) != nil {
		return false
	}
	t := s.tables[stored.Name]
	for index, storedType := range stored.ColumnTypes {
		if storedType.OID != t.Columns[t.FindColumn(stored.Columns[index])].TypeOID {
			return false
		}
	}
	return true
}

// buildAuditQueries finds a table that the undo does not write, the rows that it replaces, and the numbers that do not cancel. For each value of the
// foreign keys, the numbers of the landing and the undo must sum to zero, as amounts do, or be the same multiset, as copies of a key are.
func (f *fileWriter) buildAuditQueries(schema *Schema, t auditTable) []string {
	changes, problem := schema.listAuditChanges(t)
	if problem != "" {
		return []string{t.formatFailingRow("NULL", "NULL", problem)}
	}
	oldImages, newImages := t.formatImages(proposal.OldImageSchema), t.formatImages(proposal.NewImageSchema)
	queries := []string{fmt.Sprintf("%s\nWHERE NOT EXISTS (SELECT FROM %s t) AND NOT EXISTS (SELECT FROM %s t)",
		t.formatFailingRow("NULL", "NULL", "'has rows from the landing''s triggers, and none from the undo''s'"), oldImages, newImages)}
	columns := filterColumns(t.listUngeneratedColumns(), func(column string) bool { return slices.Contains(t.writes[0].Table.Columns, column) })
	// A cascade may delete the landing's rows.
	replacedRows := "SELECT " + t.formatRowText(columns, "t.{column}") + " FROM " + oldImages + " t"
	if slices.ContainsFunc(t.foreignKeys, (*foreignKey).hasDeleteAction) {
		created := f.writeLandingSets(t.table, columns, changes)[1]
		replacedRows += " EXCEPT ALL SELECT " + t.formatRowText(columns, created.valueFormat) + " FROM " + created.source
	}
	queries = append(queries, fmt.Sprintf("%s FROM (%s) replaced (content)", t.formatFailingRow("content", "NULL", "'is changed or deleted by the undo'"), replacedRows))
	references := filterColumns(columns, t.isReference)
	numbers := filterColumns(columns, func(column string) bool {
		return t.isNumber(column) && !t.isReference(column) && !slices.Contains(t.sequenceColumns, column)
	})
	if len(numbers) == 0 {
		return queries
	}
	sets := append(t.listUndoSets(), f.writeLandingSets(t.table, slices.Concat(references, numbers), changes)...)
	for _, column := range numbers {
		var terms []string
		for index, rows := range sets {
			terms = append(terms, fmt.Sprintf("SELECT %s AS reference, %s AS number, %d AS weight, %t AS is_undo FROM %s", t.formatRowText(references, rows.valueFormat),
				t.formatColumns([]string{column}, "", t.formatNumber(column, rows.valueFormat)), rows.weight, index < 2, rows.source))
		}
		queries = append(queries, fmt.Sprintf(`%s FROM (
  SELECT reference, number * sum(weight) AS amount, (sum(weight) FILTER (WHERE is_undo) = sum(weight) FILTER (WHERE NOT is_undo)) IS TRUE AS is_in_both
  FROM (%s) terms WHERE number IS NOT NULL GROUP BY reference, number HAVING sum(weight) <> 0) numbers
GROUP BY reference HAVING sum(amount) <> 0 AND NOT bool_and(is_in_both)`,
			t.formatFailingRow("NULL", t.formatColumns([]string{column}, "", "{name}"), "concat('has new values that sum to ', sum(amount), ' over the landing and the undo')"),
			joinNonEmpty("\n    UNION ALL ", terms...)))
	}
	return queries
}
