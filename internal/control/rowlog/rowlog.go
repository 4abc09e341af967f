// Package rowlog encodes every row write of one execution, for review and for undo.
//
// A log is a sequence of chunks. Encoding copies the text that PostgreSQL produced
// and does not parse it, because a landing encodes while it holds locks.
package rowlog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/model"
)

// Table describes the records of one leaf table.
type Table struct {
	// Name is the qualified name of the root table.
	Name string
	// Columns is in the order of the leaf's records.
	Columns []string
	// Key is empty for a keyless table.
	Key []string
	// IsReadable is false if the records are empty. Up to schema version 48, that was stored
	// for a table that the proposal's role could not read in full.
	IsReadable bool
	// HiddenColumns are those that the viewer cannot read. They are not stored.
	HiddenColumns []string `json:"-"`
	// OID is that of the root table, and ColumnNumbers has its attnum for each of Columns. They
	// tell a table or a column from a later one with its name. Schema version 28 stored neither.
	OID           uint32 `json:",omitempty"`
	ColumnNumbers []int  `json:",omitempty"`
	// VirtualColumns are NULL in every record, whatever their values.
	VirtualColumns []string `json:",omitempty"`
	// ColumnTypes has the type of each of Columns. Earlier versions did not store it.
	ColumnTypes []Type `json:",omitempty"`
	// FileNode is that of the leaf, and ColumnVersions has those of the root table for each of Columns. A conversion
	// of a column's values changes both. Earlier versions stored neither.
	FileNode       uint32   `json:",omitempty"`
	ColumnVersions []string `json:",omitempty"`
}

// Type identifies the type of a column, whatever the search path is.
type Type struct {
	OID uint32
	// Modifier is, for example, "10,2" for numeric(10,2).
	Modifier string `json:",omitempty"`
	// Members is TypeMembers of a catalog.Column.
	Members string `json:",omitempty"`
}

// DescribeType takes the OID of a type, its name from format_type, and its members.
func DescribeType(oid uint32, name, members string) Type {
	_, modifier, _ := strings.Cut(name, "(")
	modifier, _, _ = strings.Cut(modifier, ")")
	return Type{OID: oid, Modifier: modifier, Members: members}
}

// Write is one insert, update or delete.
type Write struct {
	Table         *Table
	IsFromTrigger bool
	// StartsStatement is true for the first direct write of a statement of the file.
	StartsStatement bool
	// Before and After are in record_out's text, or nil.
	Before *string
	After  *string
	Staging
}

// Parse returns the rows of the write.
func (w Write) Parse() (change model.RowChange, err error) {
	change.Before, err = ParseRecord(w.Table.Columns, w.Before)
	if err == nil {
		change.After, err = ParseRecord(w.Table.Columns, w.After)
	}
	for _, column := range slices.Concat(w.Table.VirtualColumns, w.Table.HiddenColumns) {
		delete(change.Before, column)
		delete(change.After, column)
	}
	return change, err
}

// ListParsedColumns returns the columns of the rows from Write.Parse.
func (t *Table) ListParsedColumns() []string {
	return slices.DeleteFunc(slices.Clone(t.Columns), func(column string) bool {
		return slices.Contains(t.VirtualColumns, column) || slices.Contains(t.HiddenColumns, column)
	})
}

// ParseRecord parses record_out's text for a row with these columns. It returns nil for nil.
func ParseRecord(columns []string, text *string) (model.Row, error) {
	if text == nil {
		return nil, nil // An absent row is a nil map.
	}
	row := make(model.Row, len(columns))
	scanner := NewFieldScanner(*text)
	for _, column := range columns {
		value, isNull, isFound := scanner.ScanField()
		if !isFound {
			return nil, fmt.Errorf("a captured row has no value for column %s", column)
		}
		row[column] = nil
		if !isNull {
			row[column] = new(strings.Clone(value))
		}
	}
	return row, nil
}

// GetValues returns the named values of row, and false if one is NULL.
func GetValues(row model.Row, columns []string) ([]string, bool) {
	values := make([]string, len(columns))
	for index, column := range columns {
		if row[column] == nil {
			return nil, false
		}
		values[index] = *row[column]
	}
	return values, true
}

// FormatKey returns "a=1, b=x". Different values give different results.
func FormatKey(columns, values []string) string {
	parts := make([]string, len(columns))
	for index, value := range values {
		if value == "" || strings.ContainsAny(value, `,"`) {
			value = fmt.Sprintf("%q", value)
		}
		parts[index] = columns[index] + "=" + value
	}
	return strings.Join(parts, ", ")
}

// FormatRowKey is FormatKey for a row of the table. It returns "" for a nil row or a keyless table.
func (t *Table) FormatRowKey(row model.Row) string {
	values, hasKey := GetValues(row, t.Key)
	if !hasKey {
		return ""
	}
	return FormatKey(t.Key, values)
}
