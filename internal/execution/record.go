package execution

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/model"
)

// parseRecord parses record_out's text for a row of table. It returns nil for nil.
func parseRecord(table *catalog.Table, text *string) (model.Row, error) {
	if text == nil {
		return nil, nil // An absent row is a nil map.
	}
	row := make(model.Row, len(table.Columns))
	scanner := pgtype.NewCompositeTextScanner(nil, []byte(*text))
	for _, column := range table.Columns {
		if !scanner.Next() {
			return nil, fmt.Errorf("%w: a captured row of %s has no value for column %s", ErrSchemaChanged, table.QualifiedName, column.Name)
		}
		row[column.Name] = copyValue(scanner.Bytes())
	}
	return row, nil
}

// ParseKey parses the text form of a record that has no NULL in it.
func ParseKey(text string) []string {
	var key []string
	for scanner := pgtype.NewCompositeTextScanner(nil, []byte(text)); scanner.Next(); {
		key = append(key, string(scanner.Bytes()))
	}
	return key
}

func copyValue(value []byte) *string {
	if value == nil {
		return nil
	}
	return new(string(value))
}

// getValues returns the named values of row, and false if one is NULL.
func getValues(row model.Row, columns []string) ([]string, bool) {
	values := make([]string, len(columns))
	for index, column := range columns {
		if row[column] == nil {
			return nil, false
		}
		values[index] = *row[column]
	}
	return values, true
}

// formatKey returns "a=1, b=x". Different values give different results.
func formatKey(columns, values []string) string {
	parts := make([]string, len(columns))
	for index, value := range values {
		if value == "" || strings.ContainsAny(value, `,"`) {
			value = fmt.Sprintf("%q", value)
		}
		parts[index] = columns[index] + "=" + value
	}
	return strings.Join(parts, ", ")
}
