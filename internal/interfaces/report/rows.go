package report

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/pgland/pgland/model"
)

const (
	changeArrow = " -> "
	nullText    = "NULL"
	// contextLength is the number of equal characters shown before the first
	// difference between two long values.
	contextLength = 12
	// identifyingColumnCount is the number of leading columns that are shown even
	// if they are unchanged, because they usually identify the row.
	identifyingColumnCount = 2
	// maxUnchangedWidth is the width at which the unchanged values of an update are truncated.
	maxUnchangedWidth = 40
)

// displayRow is one formatted row.
type displayRow struct {
	label string
	cells []string
	// isUnchanged marks the cells that an update left as they were.
	isUnchanged []bool
}

// writeSamples writes row changes. An updated column is shown as "before -> after".
func writeSamples(output io.Writer, indent string, columns []string, samples []model.RowChange) {
	rows := make([]displayRow, len(samples))
	for index, sample := range samples {
		switch {
		case sample.Before == nil:
			rows[index] = formatRow("insert", columns, sample.After)
		case sample.After == nil:
			rows[index] = formatRow("delete", columns, sample.Before)
		default:
			rows[index] = formatUpdate(columns, sample)
		}
	}
	writeRows(output, indent, columns, rows)
}

func writeFailingRows(output io.Writer, indent string, check model.CheckResult) {
	rows := make([]displayRow, len(check.FailingRows))
	for index, row := range check.FailingRows {
		rows[index] = formatRow("row "+strconv.Itoa(index+1), check.Columns, row)
	}
	writeRows(output, indent, check.Columns, rows)
}

// writeRows writes the first layout that fits the line width: a table, a table
// without the columns that no row changed, or one line per column.
func writeRows(output io.Writer, indent string, columns []string, rows []displayRow) {
	if len(rows) == 0 {
		return
	}
	for _, indexes := range [][]int{listAllColumns(columns), listRelevantColumns(columns, rows...)} {
		table := [][]string{selectCells("", columns, indexes)}
		for _, row := range rows {
			table = append(table, selectCells(row.label, row.cells, indexes))
		}
		if fitsLineWidth(indent, table) {
			WriteTable(output, indent, table)
			if omittedCount := len(columns) - len(indexes); omittedCount > 0 {
				fmt.Fprintln(output, indent+formatOmittedColumns(omittedCount))
			}
			return
		}
	}
	var table [][]string
	for _, row := range rows {
		table = append(table, expandRow(columns, row)...)
	}
	WriteTable(output, indent, table)
}

func listAllColumns(columns []string) []int {
	indexes := make([]int, len(columns))
	for index := range columns {
		indexes[index] = index
	}
	return indexes
}

// listRelevantColumns returns the indexes of the identifying columns, and of those that any row changed.
func listRelevantColumns(columns []string, rows ...displayRow) []int {
	return slices.DeleteFunc(listAllColumns(columns), func(index int) bool {
		return index >= identifyingColumnCount && !slices.ContainsFunc(rows, func(row displayRow) bool { return !row.isUnchanged[index] })
	})
}

func selectCells(label string, cells []string, indexes []int) []string {
	selected := []string{label}
	for _, index := range indexes {
		selected = append(selected, cells[index])
	}
	return selected
}

// expandRow returns one table row for each relevant column.
func expandRow(columns []string, row displayRow) [][]string {
	var table [][]string
	label := row.label
	for _, index := range listRelevantColumns(columns, row) {
		table = append(table, []string{label, columns[index], row.cells[index]})
		label = ""
	}
	if omittedCount := len(columns) - len(table); omittedCount > 0 {
		table = append(table, []string{"", ellipsis, formatOmittedColumns(omittedCount)})
	}
	return table
}

func formatOmittedColumns(count int) string {
	return "(" + formatQuantity(int64(count), "more unchanged column") + ")"
}

func formatRow(label string, columns []string, row model.Row) displayRow {
	formatted := displayRow{label: label, isUnchanged: make([]bool, len(columns))}
	for _, column := range columns {
		formatted.cells = append(formatted.cells, truncateText(formatColumn(row, column), maxValueWidth))
	}
	return formatted
}

// formatColumn tells NULL from a column that a migration had not yet added, or had dropped.
func formatColumn(row model.Row, column string) string {
	value, hasColumn := row[column]
	if !hasColumn {
		return "(no such column)"
	}
	return formatValue(value)
}

func formatUpdate(columns []string, change model.RowChange) displayRow {
	formatted := formatRow("update", columns, change.After)
	for index, column := range columns {
		before, after := formatColumn(change.Before, column), formatColumn(change.After, column)
		if formatted.isUnchanged[index] = before == after; before == after {
			formatted.cells[index] = truncateText(after, maxUnchangedWidth)
		} else {
			formatted.cells[index] = formatDifference(before, after)
		}
	}
	if !slices.Contains(formatted.isUnchanged, false) {
		formatted.label = "update (shown values unchanged)"
	}
	return formatted
}

// formatDifference returns "before -> after". It shortens long values such that
// their first difference stays visible.
func formatDifference(before, after string) string {
	const width = maxValueWidth * 2 / 3
	if max(widths.StringWidth(before), widths.StringWidth(after)) > width {
		beforeRunes, afterRunes := []rune(before), []rune(after)
		commonLength := 0
		for commonLength < min(len(beforeRunes), len(afterRunes)) && beforeRunes[commonLength] == afterRunes[commonLength] {
			commonLength++
		}
		if start := commonLength - contextLength; start > len(ellipsis) {
			before, after = ellipsis+string(beforeRunes[start:]), ellipsis+string(afterRunes[start:])
		}
	}
	return truncateText(before, width) + changeArrow + truncateText(after, width)
}

// formatValue returns a distinct, printable string for each value. Text is quoted
// if it could be mistaken for NULL, for a change or for other text.
func formatValue(value *string) string {
	if value == nil {
		return nullText
	}
	text := *value
	if text == "" || text == nullText || text[0] == '"' || text != strings.TrimSpace(text) ||
		strings.Contains(text, changeArrow) || strings.Contains(text, columnGap) || text != Escape(text) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}
