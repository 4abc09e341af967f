package undo

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// image pairs row images of the undo with the values that they must have.
type image struct {
	schema string
	prefix string
	// placeholder is that of formatColumns for prefix.
	placeholder string
}

var (
	landedImage   = image{proposal.OldImageSchema, prefixLanded, "{new}"}
	restoredImage = image{proposal.NewImageSchema, prefixOriginal, "{old}"}
)

// valueSet is a data table with the values that some rows of a table must have.
type valueSet struct {
	*table
	image image
	// dataTable is empty if there are no such rows.
	dataTable string
	// common and partial are the results of listChangedColumns.
	common  []string
	partial []string
}

func (f *fileWriter) writeValueSet(t *table, expected image, changes []*change) valueSet {
	values := valueSet{table: t, image: expected}
	if len(changes) == 0 {
		return values
	}
	values.common, values.partial = listChangedColumns(changes)
	if len(t.Key) == 0 {
		values.common = t.storedColumns
		values.partial = nil
	}
	values.dataTable = f.writeDataTable(t, slices.Concat(
		t.listDataColumns(expected.prefix, mergeColumns(t.Key, slices.Concat(values.common, values.partial))),
		t.listDataColumns(prefixChanged, values.partial)), changes)
	if expected == restoredImage {
		values.common = t.removeStampedColumns(values.common)
		values.partial = t.removeStampedColumns(values.partial)
	}
	return values
}

// formatValues returns the changed columns as one text, because some types have no
// equality and others equate different values. format is one for formatColumns.
func (v valueSet) formatValues(format string) string {
	partial := v.formatColumns(v.partial, ", ", "CASE WHEN {changed} THEN "+format+" END")
	return "ROW(" + joinNonEmpty(", ", v.formatColumns(v.common, ", ", format), partial) + ")::text"
}

func (v valueSet) formatKeyCondition() string {
	return v.formatColumns(v.Key, " AND ", "t.{column} = "+v.image.placeholder)
}

// formatQuery finds the rows whose image is absent or differs.
func (v valueSet) formatQuery() string {
	images := v.formatImages(v.image.schema)
	expected := v.formatValues(v.image.placeholder)
	actual := v.formatValues("t.{column}")
	switch {
	case v.dataTable == "":
		return ""
	case len(v.Key) == 0:
		return fmt.Sprintf("SELECT %s AS \"table\", * FROM (\n  SELECT %s AS \"key\" FROM %s u\n  EXCEPT ALL SELECT %s FROM %s t) missing",
			syntax.QuoteLiteral(v.QualifiedName), expected, v.dataTable, actual, images)
	}
	return fmt.Sprintf("%s FROM %s u\nWHERE NOT EXISTS (SELECT FROM %s t WHERE %s\n  AND %s = %s)",
		v.formatFailingRow(v.Key, v.image.placeholder), v.dataTable, images, v.formatKeyCondition(), actual, expected)
}

// formatUpdate returns the statement that sets the original values where they differ, or "".
func (v valueSet) formatUpdate() string {
	fixed := mergeColumns(v.Key, v.identityColumns)
	assignments := v.formatAssignments(mergeColumns(fixed, v.common)[len(fixed):], mergeColumns(fixed, v.partial)[len(fixed):])
	if assignments == "" || len(v.Key) == 0 {
		return ""
	}
	return fmt.Sprintf("UPDATE %s t SET %s\nFROM %s u WHERE %s\n  AND %s <> %s",
		v.formatTarget(), assignments, v.dataTable, v.formatKeyCondition(), v.formatValues("t.{column}"), v.formatValues(v.image.placeholder))
}
