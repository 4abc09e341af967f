// Package report renders pgland's records as text for a terminal.
//
// Titles, SQL, rows and error messages are other users' text. Every string that
// is not a literal of this package passes through [Escape], so it can neither
// control the reader's terminal nor forge a line of the report.
package report

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"github.com/mattn/go-runewidth"
)

const (
	// maxLineWidth is the width above which rows are printed one column per line.
	maxLineWidth = 120
	// maxValueWidth is the width at which a value is truncated.
	maxValueWidth = 72
	ellipsis      = "..."
	columnGap     = "  "
)

// widths measures text independently of the locale.
var widths = &runewidth.Condition{StrictEmojiNeutral: true}

// Escape replaces control characters, line breaks, bidirectional overrides,
// other invisible characters and invalid UTF-8 with Go escape sequences.
func Escape(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if unicode.IsGraphic(character) && (character != utf8.RuneError || size > 1) {
			escaped.WriteRune(character)
		} else {
			quoted := strconv.Quote(text[:size])
			escaped.WriteString(quoted[1 : len(quoted)-1])
		}
		text = text[size:]
	}
	return escaped.String()
}

// EscapeLines is [Escape] for multi-line text. It starts each line after the
// first with indent.
func EscapeLines(text, indent string) string {
	lines := splitLines(strings.TrimRight(text, "\r\n"))
	for index, line := range lines {
		lines[index] = Escape(strings.ReplaceAll(line, "\t", "    "))
	}
	return strings.Join(lines, "\n"+indent)
}

// splitLines splits text wherever PostgreSQL ends a line comment: at LF, CR LF and CR.
func splitLines(text string) []string {
	return strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n")
}

// WriteTable writes rows with aligned columns. It escapes every cell.
func WriteTable(output io.Writer, indent string, rows [][]string) {
	for _, line := range formatTable(rows) {
		fmt.Fprintln(output, indent+line)
	}
}

func formatTable(rows [][]string) []string {
	var columnWidths []int
	for _, row := range rows {
		for index, cell := range row {
			if index == len(columnWidths) {
				columnWidths = append(columnWidths, 0)
			}
			columnWidths[index] = max(columnWidths[index], widths.StringWidth(Escape(cell)))
		}
	}
	lines := make([]string, len(rows))
	for rowIndex, row := range rows {
		var line strings.Builder
		for index, cell := range row {
			line.WriteString(widths.FillRight(Escape(cell), columnWidths[index]) + columnGap)
		}
		lines[rowIndex] = strings.TrimRight(line.String(), " ")
	}
	return lines
}

// fitsLineWidth reports whether no line of the table is wider than maxLineWidth.
func fitsLineWidth(indent string, rows [][]string) bool {
	for _, line := range formatTable(rows) {
		if len(indent)+widths.StringWidth(line) > maxLineWidth {
			return false
		}
	}
	return true
}

func truncateText(text string, width int) string {
	return widths.Truncate(Escape(text), width, ellipsis)
}

// FormatTime returns a time in UTC, and "-" for the zero time.
func FormatTime(moment time.Time) string {
	if moment.IsZero() {
		return "-"
	}
	return moment.UTC().Format(time.DateTime) + " UTC"
}

func formatMilliseconds(milliseconds float64) string {
	if milliseconds < 1000 {
		return fmt.Sprintf("%.1f ms", milliseconds)
	}
	return time.Duration(milliseconds * float64(time.Millisecond)).Round(100 * time.Millisecond).String()
}

// formatQuantity returns a count followed by noun, in the plural unless count is 1.
func formatQuantity(count int64, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return humanize.Comma(count) + " " + noun
}
