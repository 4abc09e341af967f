package undo

// This file has what an undo verifies if a migration has changed a table since the landing.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// signatureSQL aggregates the rows a of pg_attribute into a hash of the columns' names and types.
const signatureSQL = `encode(sha256(convert_to(string_agg(concat_ws(':', attnum, attname, atttypid, atttypmod, ` + catalog.TypeMembersSQL + `),
  ' ' ORDER BY attnum), getdatabaseencoding())), 'hex')`

var (
	stringTypeOIDs  = []uint32{pgtype.TextOID, pgtype.VarcharOID}
	integerTypeOIDs = []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}
)

// listConvertedColumns returns the columns whose stored values can have another meaning in their present type.
func (s *Schema) listConvertedColumns(t *table) (columns []string) {
	stored := t.storedLeaves[0]
	// PostgreSQL changes a modifier without a rewrite only if it keeps each value.
	isRewritten := s.isRewritten(t)
	for index, storedType := range stored.ColumnTypes {
		column := t.Columns[t.FindColumn(stored.Columns[index])]
		current := rowlog.DescribeType(column.TypeOID, column.TypeName, column.TypeMembers)
		isString := slices.Contains(stringTypeOIDs, storedType.OID) && slices.Contains(stringTypeOIDs, current.OID)
		isSameType := storedType.OID == current.OID && (storedType.Modifier == current.Modifier || !isRewritten) && keepsMembers(storedType, current)
		if !isSameType && !isString && !t.isWidenedKey(stored, index) {
			columns = append(columns, column.Name)
		}
	}
	return columns
}

// isRewritten reports whether a leaf of t that the landing wrote has another file now.
func (s *Schema) isRewritten(t *table) bool {
	return slices.ContainsFunc(t.storedLeaves, func(storedLeaf *rowlog.Table) bool {
		return !slices.ContainsFunc(s.catalog.ListLeaves(t.OID), func(leaf *catalog.Table) bool { return leaf.FileNode == storedLeaf.FileNode })
	})
}

// isWidenedKey reports whether the column of stored at index is in a constraint, and has got another integer type.
func (t *table) isWidenedKey(stored *rowlog.Table, index int) bool {
	storedOID, column := stored.ColumnTypes[index].OID, t.Columns[t.FindColumn(stored.Columns[index])]
	return storedOID != column.TypeOID && slices.Contains(integerTypeOIDs, storedOID) && slices.Contains(integerTypeOIDs, column.TypeOID) && t.isConstrained(column.Name)
}

// keepsMembers reports whether current has the members of stored, apart from enum labels that were added or that no longer exist.
func keepsMembers(stored, current rowlog.Type) bool {
	var storedMembers, currentMembers map[string]string
	_ = json.Unmarshal([]byte(stored.Members), &storedMembers) // Other types have none.
	_ = json.Unmarshal([]byte(current.Members), &currentMembers)
	for name, identity := range storedMembers {
		if cmp.Or(currentMembers[name], identity) != identity {
			return false
		}
	}
	return true
}

// needsColumn reports whether c restores or compares a stored value of column, or finds its row by one.
func (c *change) needsColumn(column string) bool {
	return c.changesColumn(column) || slices.Contains(c.table.getIdentifyingColumns(), column)
}

// formatConversionQuery finds the columns of changes that ALTER COLUMN ... USING may have converted since
// the landing, also to the type that they had. That command both alters the column and rewrites the table.
func (t *table) formatConversionQuery(changes []*change) string {
	stored := t.storedLeaves[0]
	var versions []string
	for index, version := range stored.ColumnVersions {
		if slices.ContainsFunc(changes, func(c *change) bool { return c.needsColumn(stored.Columns[index]) }) {
			versions = append(versions, fmt.Sprintf("WHEN %d THEN %s", stored.ColumnNumbers[index], syntax.QuoteLiteral(version)))
		}
	}
	if versions == nil {
		return ""
	}
	const problem = "'was altered and its table rewritten, so its values may have been converted'"
	return fmt.Sprintf("%s\nFROM pg_catalog.pg_attribute a WHERE attrelid = %s::regclass AND CASE attnum %s END <> %s\n  AND %s",
		t.formatFailingRow("NULL", "attname", problem), syntax.QuoteLiteral(t.QualifiedName),
		strings.Join(versions, " "), catalog.ColumnVersionSQL, t.formatRewriteTest())
}

// formatRewriteTest is true if a leaf of t that the landing wrote has been rewritten since.
func (t *table) formatRewriteTest() string {
	var fileNodes []string
	for _, leaf := range t.storedLeaves {
		fileNodes = mergeColumns(fileNodes, []string{fmt.Sprint(leaf.FileNode)})
	}
	return fmt.Sprintf("(SELECT count(*) FROM pg_catalog.pg_class WHERE nullif(relfilenode, 0) IN (%s)) < %d", strings.Join(fileNodes, ", "), len(fileNodes))
}

// checkConvertedColumns returns an *Error if changes need a stored value of a converted column.
func checkConvertedColumns(changes []*change) error {
	for _, c := range changes {
		for _, column := range c.table.convertedColumns {
			if c.needsColumn(column) {
				return newError("column %q of table %s has another type, so its stored values may have another meaning", column, c.table.QualifiedName)
			}
		}
	}
	return nil
}

// formatSignatureQuery finds a migration of t after the file was written, which its other checks do not cover.
func (t *table) formatSignatureQuery() string {
	return fmt.Sprintf("%s FROM pg_catalog.pg_attribute a\nWHERE attrelid = %s::regclass AND attnum > 0 HAVING %s <> '%s'",
		t.formatFailingRow("NULL", "NULL", "'has other columns than when the file was generated'"), syntax.QuoteLiteral(t.QualifiedName), signatureSQL, t.columnSignature)
}

// buildAddedColumnQuery finds the deleted rows that have a later write in a column which the landing's rows lack.
func (f *fileWriter) buildAddedColumnQuery(t *table, changes []*change) string {
	var conditions []string
	for _, name := range mergeColumns(t.storedColumns, t.listUngeneratedColumns())[len(t.storedColumns):] {
		initialValue := cmp.Or(t.initialValues[name], "NULL")
		conditions = append(conditions, fmt.Sprintf("t.%s::text IS DISTINCT FROM (%s)::%s::text", quoteName(name), initialValue, t.Columns[t.FindColumn(name)].TypeName))
		if t.initialValues[name] == "" {
			// The rewrite has removed the initial value from the catalog, so a NULL can be a customer's too.
			conditions = mergeColumns(conditions, []string{t.formatRewriteTest()})
		}
	}
	deletes := filterOperation(changes, model.OperationDelete)
	if len(conditions) == 0 || len(deletes) == 0 {
		return ""
	}
	key := t.getIdentifyingColumns()
	condition := strings.Join(conditions, " OR ")
	if len(t.Key) > 0 && !slices.ContainsFunc(deletes, func(c *change) bool { return !c.isFromTrigger }) {
		// The undo's trigger can update its row instead, and formatOtherColumnQuery then compares the added columns.
		condition = fmt.Sprintf("(%s) AND NOT EXISTS (SELECT FROM %s a WHERE %s)", condition, t.formatImages(proposal.NewImageSchema), t.formatColumns(key, " AND ", "a.{column} = t.{column}"))
	}
	return fmt.Sprintf("%s FROM %s t JOIN %s u ON ROW(%s)::text = ROW(%s)::text\nWHERE %s",
		t.formatFailingRow(t.formatKeyText(key, "t.{column}"), "NULL", "'has a value in a column that was added after the landing, or a rewrite of its table has made that unknown'"),
		t.formatImages(proposal.OldImageSchema), f.writeDataTable(t, t.listDataColumns(prefixLanded, key), deletes),
		t.formatColumns(key, ", ", "t.{column}"), t.formatColumns(key, ", ", "{new}"), condition)
}
