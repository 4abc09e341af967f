package undo

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

const (
	dataTablePrefix       = "undo_"
	createDataTablePrefix = "CREATE TEMP TABLE " + dataTablePrefix
	acceptPrefix          = "-- pgland:accept "
	maxIdentifierBytes    = 63
)

// A column of a data table is named by one of these prefixes and a column of the user's table.
const (
	prefixLanded   = "new_"
	prefixOriginal = "old_"
	// prefixKey has the key of a row at the time of its statement.
	prefixKey = "key_"
	// prefixChanged is a boolean, for a column that only some of the rows change.
	prefixChanged = "changed_"
	// prefixProbed is true if a probe has shown that the column is a modification time of the row.
	prefixProbed = "probed_"
)

// fileWriter builds a proposal file.
type fileWriter struct {
	strings.Builder
	// dataTables has the name of each data table by the hash of its definition and its sorted rows.
	dataTables   map[[sha256.Size]byte]string
	landingClock clockRange
}

func (f *fileWriter) writeHeader(landing Landing, notes []string) {
	fmt.Fprintf(f, "-- pgland:title %.*s\n", proposal.MaxTitleLength, report.Escape(strings.TrimSuffix("Undo "+landing.ID+": "+landing.Title, ": ")))
	fmt.Fprintf(f, "-- pgland:reverts %s\n", landing.ID)
	for _, note := range notes {
		fmt.Fprintf(f, "-- %s\n", report.Escape(note))
	}
	f.WriteString("-- A column old_X has the value before the landing, and new_X the value after it. changed_X is true if the proposal itself changed it.\n")
}

// writeTargets lists the only tables that the undo may write.
func (f *fileWriter) writeTargets(tables []*table, auditTables []auditTable) {
	for _, t := range auditTables {
		if !slices.Contains(tables, t.table) {
			tables = append(slices.Clip(tables), t.table)
		}
	}
	for _, t := range tables {
		fmt.Fprintf(f, "-- pgland:target %s\n", t.formatDirectiveName())
	}
}

// formatDirectiveName returns the qualified name without a line break or another invisible character.
func (t *table) formatDirectiveName() string {
	if !strings.ContainsFunc(t.QualifiedName, func(character rune) bool { return !unicode.IsGraphic(character) }) {
		return t.QualifiedName
	}
	names := []string{t.Schema, t.Name}
	for index, name := range names {
		names[index] = `U&"`
		for _, character := range name {
			names[index] += fmt.Sprintf(`\+%06x`, character)
		}
		names[index] += `"`
	}
	return strings.Join(names, ".")
}

// dataColumn is a column of a temporary table that has one row for each change.
type dataColumn struct {
	name string
	// template is an expression with the column's type and collation.
	template string
	getValue func(*change) *string
}

func (t *table) formatDataName(prefix, column string) string {
	if len(prefix+column) > maxIdentifierBytes {
		return quoteName(strconv.Itoa(t.FindColumn(column)) + "_" + prefix)
	}
	return quoteName(prefix + column)
}

func (t *table) listDataColumns(prefix string, columns []string) (dataColumns []dataColumn) {
	for _, column := range columns {
		next := dataColumn{name: t.formatDataName(prefix, column), template: quoteName(column)}
		switch prefix {
		case prefixLanded:
			next.getValue = func(c *change) *string { return c.landed[column] }
		case prefixOriginal:
			next.getValue = func(c *change) *string { return c.original[column] }
		case prefixKey:
			next.getValue = func(c *change) *string {
				if slices.Contains(c.cascadedColumns, column) {
					return c.original[column]
				}
				return c.landed[column]
			}
		case prefixProbed:
			next.template = "true"
			next.getValue = func(*change) *string { return nil }
		case prefixChanged:
			next.template = "true"
			next.getValue = func(c *change) *string { return new(strconv.FormatBool(slices.Contains(c.columns, column))[:1]) }
		}
		dataColumns = append(dataColumns, next)
	}
	return dataColumns
}

// formatColumns formats each of columns and joins the results. In format, {column} is
// its name, {name} is that as a literal, and {new}, {old}, {key}, {changed} and {probed} are its counterparts in the data table u.
// {table} is the name of t as a literal.
func (t *table) formatColumns(columns []string, separator, format string) string {
	parts := make([]string, len(columns))
	for index, column := range columns {
		parts[index] = strings.NewReplacer(
			"{column}", quoteName(column), "{name}", syntax.QuoteLiteral(column), "{label}", syntax.QuoteLiteral(column+"="), "{new}", "u."+t.formatDataName(prefixLanded, column),
			"{old}", "u."+t.formatDataName(prefixOriginal, column), "{changed}", "u."+t.formatDataName(prefixChanged, column),
			"{key}", "u."+t.formatDataName(prefixKey, column), "{probed}", "u."+t.formatDataName(prefixProbed, column),
			"{table}", syntax.QuoteLiteral(t.QualifiedName),
		).Replace(format)
	}
	return strings.Join(parts, separator)
}

// formatRowText returns the values of columns as one text, because some types have no equality and
// others equate different values. format is that of a value for formatColumns.
func (t *table) formatRowText(columns []string, format string) string {
	return "ROW(" + t.formatColumns(columns, ", ", format) + ")::text"
}

// listChangedColumns returns the columns that all of changes have, and those that only some have.
func listChangedColumns(changes []*change) (common, partial []string) {
	counts := map[string]int{}
	for _, change := range changes {
		for _, column := range change.columns {
			counts[column]++
		}
	}
	for _, column := range changes[0].table.ListColumnNames() {
		if counts[column] == len(changes) {
			common = append(common, column)
		} else if counts[column] > 0 {
			partial = append(partial, column)
		}
	}
	return common, partial
}

// writeDataTable creates and fills a temporary table, unless the file has an equal one, and returns its name.
func (f *fileWriter) writeDataTable(target *table, columns []dataColumn, changes []*change) string {
	fields := make([]string, len(columns))
	for index, column := range columns {
		fields[index] = column.template + " AS " + column.name
	}
	query := fmt.Sprintf("SELECT %s FROM %s", strings.Join(fields, ", "), target.QualifiedName)
	lines := make([]string, len(changes))
	for lineIndex, change := range changes {
		for index, column := range columns {
			fields[index] = formatField(column.getValue(change))
		}
		lines[lineIndex] = strings.Join(fields, "\t") + "\n"
	}
	hash := sha256.Sum256([]byte(query + "\n" + strings.Join(slices.Sorted(slices.Values(lines)), "")))
	if f.dataTables[hash] == "" {
		number := len(f.dataTables) + 1
		f.dataTables[hash] = dataTablePrefix + strconv.Itoa(number)
		fmt.Fprintf(f, "\n%s%d AS\n%s WITH NO DATA;\nCOPY %s FROM STDIN;\n%s\\.\n", createDataTablePrefix, number, query, f.dataTables[hash], strings.Join(lines, ""))
	}
	return f.dataTables[hash]
}

var fieldEscaper = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`, "\t", `\t`)

// formatField returns a field of COPY's text format, without characters that a reviewer would not see.
func formatField(value *string) string {
	if value == nil {
		return `\N`
	}
	var field strings.Builder
	for _, character := range fieldEscaper.Replace(*value) {
		if unicode.IsGraphic(character) {
			field.WriteRune(character)
			continue
		}
		for _, codeUnit := range []byte(string(character)) {
			fmt.Fprintf(&field, `\x%02x`, codeUnit)
		}
	}
	return field.String()
}

func quoteName(name string) string { return pgx.Identifier{name}.Sanitize() }

func joinNonEmpty(separator string, parts ...string) string {
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), separator)
}
