package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// maxConvertedCopyRows limits a COPY that becomes an INSERT, which counts towards the size limit of SQL.
const maxConvertedCopyRows = 1000

var copyFieldEscaper = strings.NewReplacer(`\`, `\\`, "\t", `\t`, "\n", `\n`, "\r", `\r`)

// FormatRelation returns the quoted name of relation.
func FormatRelation(relation *pg.RangeVar) string {
	if relation.Schemaname == "" {
		return syntax.QuoteIdentifier(relation.Relname)
	}
	return syntax.QuoteIdentifier(relation.Schemaname) + "." + syntax.QuoteIdentifier(relation.Relname)
}

func formatColumnList(columns []*pg.Node) string {
	names := syntax.GetNames(columns)
	for index, name := range names {
		names[index] = syntax.QuoteIdentifier(name)
	}
	return strings.Join(names, ", ")
}

// FormatTextCopy returns a COPY FROM STDIN in text format, with the table and the columns of statement.
func FormatTextCopy(statement *pg.CopyStmt) string {
	return fmt.Sprintf("COPY %s (%s) FROM STDIN", FormatRelation(statement.Relation), formatColumnList(statement.Attlist))
}

// formatCopyQuery returns the query whose rows a COPY TO writes.
func formatCopyQuery(statement *pg.CopyStmt) (string, error) {
	switch {
	case statement.Query == nil && len(statement.Attlist) == 0:
		return "SELECT * FROM ONLY " + FormatRelation(statement.Relation), nil
	case statement.Query == nil:
		return "SELECT " + formatColumnList(statement.Attlist) + " FROM ONLY " + FormatRelation(statement.Relation), nil
	}
	return formatStatement(statement.Query)
}

// formatCopyRows returns rows in COPY's text format, with the line that ends them.
func formatCopyRows(rows [][]*string) string {
	var text strings.Builder
	for _, row := range rows {
		fields := make([]string, len(row))
		for index, value := range row {
			fields[index] = `\N`
			if value != nil {
				fields[index] = copyFieldEscaper.Replace(*value)
			}
		}
		text.WriteString(strings.Join(fields, "\t") + "\n")
	}
	return text.String() + "\\.\n"
}

// formatCopyAsInsert is for a DO block, which cannot have COPY.
func formatCopyAsInsert(statement *pg.CopyStmt, rows [][]*string) string {
	lists := make([]string, len(rows))
	for rowIndex, row := range rows {
		values := make([]string, len(row))
		for index, value := range row {
			values[index] = quoteValue(value)
		}
		lists[rowIndex] = "(" + strings.Join(values, ", ") + ")"
	}
	return fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES %s", FormatRelation(statement.Relation), formatColumnList(statement.Attlist), strings.Join(lists, ", "))
}

// convertSkippableCopy turns a COPY into an INSERT if its row count is to be asserted, because a trigger can skip its rows.
func (s *Schema) convertSkippableCopy(entry *Entry) {
	if len(entry.CopyRows) == 0 || len(entry.CopyRows) > maxConvertedCopyRows {
		return
	}
	statement := parseEntry(entry).GetCopyStmt()
	if statement != nil && !s.insertsEveryRow(statement.Relation) && !slices.Contains(s.ruleRelations, statement.Relation.Relname) {
		entry.SQL = formatCopyAsInsert(statement, entry.CopyRows)
		entry.CopyRows = nil
	}
}

// listCopyLiterals returns the values that a COPY FROM writes. statement may be nil.
func (s *Schema) listCopyLiterals(statement *pg.CopyStmt, rows [][]*string) (literals []literal) {
	for index, name := range syntax.GetNames(statement.GetAttlist()) {
		column := s.findTable(statement.Relation).findColumn(name)
		for _, row := range rows {
			if row[index] != nil {
				literals = append(literals, literal{text: *row[index], column: column})
			}
		}
	}
	return literals
}

// ParseBinaryCopy returns the rows of data in COPY's binary format. The values stay binary.
func ParseBinaryCopy(data []byte, columnCount int) (rows [][]*string, err error) {
	const signatureAndFlagBytes = 15
	readBytes := func(length int) (value []byte) {
		if length < 0 || length > len(data) {
			err = errors.New("its binary data is incomplete")
			return make([]byte, 4)
		}
		value = data[:length]
		data = data[length:]
		return value
	}
	readLength := func() int { return int(int32(binary.BigEndian.Uint32(readBytes(4)))) }
	readBytes(signatureAndFlagBytes)
	readBytes(readLength())
	// The optional trailer is a field count of -1.
	for err == nil && len(data) > 0 && int(binary.BigEndian.Uint16(readBytes(2))) == columnCount {
		row := make([]*string, columnCount)
		for index := range row {
			length := readLength()
			if length != -1 {
				row[index] = new(string(readBytes(length)))
			}
		}
		rows = append(rows, row)
	}
	return rows, err
}
