package report

import (
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/pgland/pgland/model"
)

// formulaCharacters start a formula in a spreadsheet, also in their full-width forms.
const formulaCharacters = "=+-@＝＋－＠"

// WriteCSVHeader writes the first line for tableColumns, which is [model.RowPage.Columns] for all rows. It returns the columns for [WriteCSVRows].
func WriteCSVHeader(output io.Writer, tableColumns map[string][]string) (columns []string) {
	header := []*string{new("table"), new("operation"), new("key")}
	for _, table := range slices.Sorted(maps.Keys(tableColumns)) {
		for _, column := range tableColumns[table] {
			if !slices.Contains(columns, column) {
				columns = append(columns, column)
				header = append(header, new("before."+column), new("after."+column))
			}
		}
	}
	writeCSVLine(output, header)
	return columns
}

// WriteCSVRows writes one line for each row write. A NULL, and a column that the
// row does not have, is an empty field without quotes.
func WriteCSVRows(output io.Writer, columns []string, rows []model.RowWrite) {
	for _, row := range rows {
		fields := []*string{&row.Table, new(string(row.Operation)), &row.Key}
		for _, column := range columns {
			fields = append(fields, row.Before[column], row.After[column])
		}
		writeCSVLine(output, fields)
	}
}

// writeCSVLine quotes every value, unlike encoding/csv, which distinguishes an empty text from NULL.
func writeCSVLine(output io.Writer, fields []*string) {
	cells := make([]string, len(fields))
	for index, field := range fields {
		if field != nil {
			cells[index] = `"` + strings.ReplaceAll(disableFormula(*field), `"`, `""`) + `"`
		}
	}
	_, _ = io.WriteString(output, strings.Join(cells, ",")+"\r\n")
}

// disableFormula puts an apostrophe before a value that a spreadsheet would evaluate. A negative
// number stays a number. A value that begins with an apostrophe gets one too, so removing the first one restores every value.
func disableFormula(value string) string {
	visible := strings.TrimLeftFunc(value, func(character rune) bool { return unicode.IsSpace(character) || !unicode.IsGraphic(character) })
	if strings.IndexAny(visible, formulaCharacters) != 0 && strings.IndexAny(value, "\t\r'") != 0 {
		return value
	}
	if _, err := strconv.ParseFloat(value, 64); err == nil && value[0] == '-' && strings.Trim(value, "+-.0123456789e") == "" {
		return value
	}
	return "'" + value
}
