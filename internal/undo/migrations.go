package undo

// This file has what an undo verifies if a migration has changed a table since the landing.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/model"
)

// signatureSQL aggregates the rows of pg_attribute into a hash of the columns' names, types and enum labels.
const signatureSQL = `encode(sha256(convert_to(string_agg(concat_ws(':', attnum, attname, atttypid, atttypmod, (
  SELECT string_agg(e.oid || '=' || enumlabel, ',' ORDER BY e.oid) FROM pg_catalog.pg_type t
  JOIN pg_catalog.pg_enum e ON enumtypid IN (t.oid, t.typelem, t.typbasetype) WHERE t.oid = atttypid)), ' ' ORDER BY attnum), getdatabaseencoding())), 'hex')`

var (
	stringTypeOIDs  = []uint32{pgtype.TextOID, pgtype.VarcharOID}
	integerTypeOIDs = []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}
)

// listConvertedColumns returns the columns whose stored values can have another meaning in their present type.
func (t *table) listConvertedColumns(stored *rowlog.Table) (columns []string) {
	for index, storedType := range stored.ColumnTypes {
		column := t.Columns[t.FindColumn(stored.Columns[index])]
		areBothIn := func(oids []uint32) bool {
			return slices.Contains(oids, storedType.OID) && slices.Contains(oids, column.TypeOID)
		}
		isWidenedKey := areBothIn(integerTypeOIDs) && t.isConstrained(column.Name)
		if !keepsMeaning(storedType, rowlog.DescribeType(column.TypeOID, column.TypeName, column.EnumLabels)) && !areBothIn(stringTypeOIDs) && !isWidenedKey {
			columns = append(columns, column.Name)
		}
	}
	return columns
}

// keepsMeaning reports whether current is stored, apart from enum labels that were added or that no longer exist.
func keepsMeaning(stored, current rowlog.Type) bool {
	var storedLabels, currentLabels map[string]uint32
	_ = json.Unmarshal([]byte(stored.EnumLabels), &storedLabels) // Other types have none.
	_ = json.Unmarshal([]byte(current.EnumLabels), &currentLabels)
	for label, oid := range storedLabels {
		if cmp.Or(currentLabels[label], oid) != oid {
			return false
		}
	}
	return stored.OID == current.OID && stored.Modifier == current.Modifier
}

// checkConvertedColumns returns an *Error if changes need a stored value of a converted column.
func checkConvertedColumns(changes []*change) error {
	for _, c := range changes {
		for _, column := range c.table.convertedColumns {
			if slices.Contains(c.columns, column) || slices.Contains(c.table.getIdentifyingColumns(), column) {
				return newError("column %q of table %s has another type, so its stored values may have another meaning", column, c.table.QualifiedName)
			}
		}
	}
	return nil
}

// formatSignatureQuery finds a migration of t after the file was written, which its other checks do not cover.
func (t *table) formatSignatureQuery() string {
	return fmt.Sprintf("SELECT %[1]s AS \"table\", 'its columns have changed; run pgland undo again' AS \"key\" FROM pg_catalog.pg_attribute\n"+
		"WHERE attrelid = %[1]s::regclass AND attnum > 0 HAVING %[2]s <> '%[3]s'",
		syntax.QuoteLiteral(t.QualifiedName), signatureSQL, t.columnSignature)
}

// buildAddedColumnQuery finds the deleted rows that have a later write in a column which the landing's rows lack.
func (f *fileWriter) buildAddedColumnQuery(t *table, changes []*change) string {
	var conditions []string
	for _, name := range mergeColumns(t.storedColumns, t.listUngeneratedColumns())[len(t.storedColumns):] {
		initialValue := cmp.Or(t.initialValues[name], "NULL")
		conditions = append(conditions, fmt.Sprintf("t.%s::text IS DISTINCT FROM (%s)::%s::text", quoteName(name), initialValue, t.Columns[t.FindColumn(name)].TypeName))
	}
	deletes := filterOperation(changes, model.OperationDelete)
	if len(conditions) == 0 || len(deletes) == 0 {
		return ""
	}
	key := t.getIdentifyingColumns()
	return fmt.Sprintf("%s FROM %s t JOIN %s u ON ROW(%s)::text = ROW(%s)::text\nWHERE %s",
		t.formatFailingRow(key, "t.{column}"), t.formatImages(proposal.OldImageSchema), f.writeDataTable(t, t.listDataColumns(prefixLanded, key), deletes),
		t.formatColumns(key, ", ", "t.{column}"), t.formatColumns(key, ", ", "{new}"), strings.Join(conditions, " OR "))
}
