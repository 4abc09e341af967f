package undo

// The check nothing_else_changed applies the inverse of the landing to the undo's old
// rows, and compares the result with its new rows. It does not depend on the undo's
// statements, so it also sees what cascades, rules and triggers write.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/model"
)

// formatImages returns a FROM item with the undo's old or new rows of t. Those of
// an inheritance parent include the rows of its children, which are tables of their own here.
func (t *table) formatImages(schema string) string {
	images := schema + "." + t.QualifiedName
	if len(t.writtenChildren) == 0 {
		return images
	}
	columns := t.formatColumns(t.ListColumnNames(), ", ", "t.{column}")
	var queries []string
	for _, member := range append([]*table{t}, t.writtenChildren...) {
		queries = append(queries, fmt.Sprintf("SELECT ROW(%s)::text AS content FROM %s.%s t", columns, schema, member.QualifiedName))
	}
	return fmt.Sprintf("(SELECT (content::%s).* FROM (%s) own_rows)", t.QualifiedName, strings.Join(queries, " EXCEPT ALL "))
}

// buildOutcomeQuery finds the rows of t that the undo has written in another way than changes do.
func (f *fileWriter) buildOutcomeQuery(t *table, changes []*change) string {
	var terms []string
	if len(t.Key) == 0 {
		terms = f.listKeylessTerms(t, changes)
	} else {
		terms = f.listKeyedTerms(t, changes)
	}
	return fmt.Sprintf("SELECT DISTINCT %s AS \"table\", min(\"key\") AS \"key\" FROM (\n  %s) terms\nGROUP BY content HAVING sum(weight) <> 0",
		syntax.QuoteLiteral(t.QualifiedName), strings.Join(terms, "\n  UNION ALL "))
}

// formatTerm returns a query that counts each row of source with weight. format is that of a column for formatColumns.
func (t *table) formatTerm(columns []string, format, source string, weight int) string {
	content := "ROW(" + t.formatColumns(t.removeStampedColumns(columns), ", ", format) + ")::text"
	key := content
	if len(t.Key) > 0 {
		key = t.formatKeyText(t.Key, format)
	}
	return fmt.Sprintf(`SELECT %s COLLATE "C" AS "key", %s COLLATE "C" AS content, %d AS weight FROM %s`, key, content, weight, source)
}

func (t *table) removeStampedColumns(columns []string) []string {
	return slices.DeleteFunc(slices.Clone(columns), func(column string) bool { return slices.Contains(t.stampedColumns, column) })
}

// listKeyedTerms leaves the rows that the undo inserts to the check restored_despite_triggers.
func (f *fileWriter) listKeyedTerms(t *table, changes []*change) []string {
	hasLandedKey := t.formatColumns(t.Key, " AND ", "t.{column} = {key}")
	// Unlike a statement, the check finds a row by its key before any cascade.
	writeLandedKeys := func(operation model.Operation, changes []*change) string {
		columns := group{t, operation}.listDataColumns(changes)
		for index, column := range t.Key {
			columns[index].getValue = func(c *change) *string { return c.landed[column] }
		}
		return f.writeDataTable(t, columns, changes)
	}
	oldRows := t.formatImages(proposal.OldImageSchema) + " t"
	values := make([]string, len(t.Columns))
	for index, column := range t.Columns {
		values[index] = "t." + quoteName(column.Name)
	}
	if updates := filterOperation(changes, model.OperationUpdate); len(updates) > 0 {
		oldRows += fmt.Sprintf(" LEFT JOIN %s u ON %s", writeLandedKeys(model.OperationUpdate, updates), hasLandedKey)
		common, partial := listChangedColumns(updates)
		isMatched := t.formatColumns(t.Key[:1], "", "{key} IS DISTINCT FROM NULL")
		for _, column := range slices.Concat(common, partial) {
			condition := isMatched
			if slices.Contains(partial, column) {
				condition = t.formatColumns([]string{column}, "", "{changed}")
			}
			values[t.FindColumn(column)] = "CASE WHEN " + condition + t.formatColumns([]string{column}, "", " THEN {old} ELSE t.{column} END AS {column}")
		}
	}
	if deletes := filterOperation(changes, model.OperationDelete); len(deletes) > 0 {
		oldRows += fmt.Sprintf("\n    WHERE NOT EXISTS (SELECT FROM %s u WHERE %s)", writeLandedKeys(model.OperationDelete, deletes), hasLandedKey)
	}
	newRows := t.formatImages(proposal.NewImageSchema) + " t"
	if inserts := filterOperation(changes, model.OperationInsert); len(inserts) > 0 {
		newRows += fmt.Sprintf(" WHERE NOT EXISTS (SELECT FROM %s u WHERE %s)",
			f.writeDataTable(t, group{t, model.OperationInsert}.listDataColumns(inserts), inserts), t.formatColumns(t.Key, " AND ", "t.{column} = {old}"))
	}
	expectedRows := fmt.Sprintf("(\n    SELECT %s\n    FROM %s) t", strings.Join(values, ", "), oldRows)
	return []string{t.formatTerm(t.listUngeneratedColumns(), "t.{column}", expectedRows, 1), t.formatTerm(t.listUngeneratedColumns(), "t.{column}", newRows, -1)}
}

// listKeylessTerms compares multisets. Columns that were added after the landing have no
// stored values, so they are compared only in the rows that changes do not have.
func (f *fileWriter) listKeylessTerms(t *table, changes []*change) []string {
	oldRows := t.formatImages(proposal.OldImageSchema) + " t"
	newRows := t.formatImages(proposal.NewImageSchema) + " t"
	terms := []string{t.formatTerm(t.storedColumns, "t.{column}", oldRows, 1), t.formatTerm(t.storedColumns, "t.{column}", newRows, -1)}
	var isOtherRow []string
	for _, side := range []struct {
		image   image
		weight  int
		changes []*change
	}{
		{landedImage, -1, filterChanges(changes, func(c *change) bool { return c.landed != nil })},
		{restoredImage, 1, filterChanges(changes, func(c *change) bool { return c.original != nil })},
	} {
		if len(side.changes) == 0 {
			continue
		}
		source := f.writeDataTable(t, t.listDataColumns(side.image.prefix, t.storedColumns), side.changes) + " u"
		terms = append(terms, t.formatTerm(t.storedColumns, side.image.placeholder, source, side.weight))
		compared := t.removeStampedColumns(t.storedColumns)
		isOtherRow = append(isOtherRow, fmt.Sprintf("NOT EXISTS (SELECT FROM %s WHERE ROW(%s)::text = ROW(%s)::text)",
			source, t.formatColumns(compared, ", ", side.image.placeholder), t.formatColumns(compared, ", ", "t.{column}")))
	}
	if columns := t.listUngeneratedColumns(); len(columns) > len(t.storedColumns) {
		condition := " WHERE " + strings.Join(append(isOtherRow, "true"), " AND ")
		terms = append(terms, t.formatTerm(columns, "t.{column}", oldRows+condition, 1), t.formatTerm(columns, "t.{column}", newRows+condition, -1))
	}
	return terms
}

func filterOperation(changes []*change, operation model.Operation) []*change {
	return filterChanges(changes, func(c *change) bool { return c.getOperation() == operation })
}
