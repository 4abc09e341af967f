package proposal

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/proposal/copydata"
	"github.com/pgland/pgland/internal/sql/proposal/psql"
	"github.com/pgland/pgland/internal/sql/syntax"
)

const (
	commonDelimiters = ";,\t|"
	// maxArrayBytes ends a literal. PostgreSQL cannot be interrupted while it parses one.
	maxArrayBytes = 128 << 10
	// createTemporaryTablePrefix begins each statement of translateCopy that is DDL.
	createTemporaryTablePrefix = "CREATE TEMP TABLE "
)

// fieldEscaper escapes a quoted field of a record, inside a quoted element of an array.
var fieldEscaper = strings.NewReplacer(`\`, `\\\\`, `"`, `\"\"`)

// copyOptions is the meaning of a COPY statement's column list and options.
type copyOptions struct {
	format  copydata.Format
	columns []string
	// header is "true", "false" or "match".
	header                  string
	forceNull, forceNotNull []string
}

// translateCopy returns the SQL that replaces a COPY statement. The rows are
// array literals, which pass through a temporary table. Their type is that of an empty
// temporary table with the target's columns, so PostgreSQL converts each field with
// the input function and the type modifier that COPY would use.
func (p *fileParser) translateCopy(statement *pg.CopyStmt, line int) ([]string, error) {
	if !statement.IsFrom || statement.Filename != "" {
		return nil, newError(line, `COPY can only read rows FROM STDIN; use \copy for a file`)
	}
	index := slices.IndexFunc(p.dataSegments, func(segment psql.Segment) bool { return segment.Line > line })
	if index < 0 {
		return nil, newError(line, `COPY has no data; put its rows on the following lines, and then the line \.`)
	}
	segment := p.dataSegments[index]
	p.dataSegments = p.dataSegments[index+1:]
	options, err := parseCopyOptions(statement)
	if err != nil {
		return nil, newError(line, "%v", err)
	}
	rows, err := options.formatRows(segment)
	if err != nil {
		return nil, err
	}
	target := joinIdentifiers([]string{statement.Relation.Catalogname, statement.Relation.Schemaname, statement.Relation.Relname}, ".")
	rowType := "pg_temp." + FormatCopyRowTypeName(line)
	selectList := "*"
	columnList := ""
	if len(options.columns) > 0 {
		selectList = joinIdentifiers(options.columns, ", ")
		columnList = " (" + selectList + ")"
	}
	p.validator.recordWrite(statement.Relation)
	p.file.CopyTargets = append(p.file.CopyTargets, CopyTarget{Table: statement.Relation.Relname, Line: line, FieldCount: rows.fieldCount, DelimiterAdvice: rows.delimiterAdvice})
	p.addNote(line, fmt.Sprintf("COPY runs as one INSERT (row count: %d).", rows.count))
	statements := []string{fmt.Sprintf(createTemporaryTablePrefix+"%s AS SELECT %s FROM %s WITH NO DATA", rowType, selectList, target)}
	insert := fmt.Sprintf("INSERT INTO %s%s OVERRIDING SYSTEM VALUE ", target, columnList)
	// A trigger can store current_query() with each row, so the INSERT of a permanent table contains no data.
	if len(rows.arrays) == 1 && p.validator.isTemporaryRelation(statement.Relation) {
		return append(statements, insert+fmt.Sprintf("SELECT * FROM pg_catalog.unnest(%s::%s[])", syntax.QuoteLiteral(rows.arrays[0]), rowType)), nil
	}
	dataTable := "pg_temp." + FormatCopyDataName(line)
	statements = append(statements, fmt.Sprintf(createTemporaryTablePrefix+"%s (position pg_catalog.int4, items %s[])", dataTable, rowType))
	for position, array := range rows.arrays {
		statements = append(statements, fmt.Sprintf("INSERT INTO %s VALUES (%d, %s)", dataTable, position, syntax.QuoteLiteral(array)))
	}
	return append(statements, insert+fmt.Sprintf(
		"SELECT pgland_item.* FROM (SELECT items FROM %s ORDER BY position) pgland_arrays, pg_catalog.unnest(pgland_arrays.items) pgland_item", dataTable)), nil
}

// CopyNamePrefix starts the name of each temporary table that replaces a COPY.
const CopyNamePrefix = "pgland_input_"

// FormatCopyRowTypeName returns the name of the temporary table whose row type the data of the COPY at line has.
func FormatCopyRowTypeName(line int) string { return fmt.Sprint(CopyNamePrefix, "row_", line) }

// FormatCopyDataName returns the name of the temporary table that holds the arrays of the COPY at line.
func FormatCopyDataName(line int) string { return fmt.Sprint(CopyNamePrefix, "data_", line) }

// joinIdentifiers quotes the names that are not empty.
func joinIdentifiers(names []string, separator string) string {
	var quoted []string
	for _, name := range names {
		if name != "" {
			quoted = append(quoted, syntax.QuoteIdentifier(name))
		}
	}
	return strings.Join(quoted, separator)
}

func parseCopyOptions(statement *pg.CopyStmt) (options copyOptions, err error) {
	options.columns = syntax.GetNames(statement.Attlist)
	values := map[string]string{}
	for _, node := range statement.Options {
		switch option := node.GetDefElem(); option.Defname {
		case "force_null":
			options.forceNull, err = options.listColumns(option)
		case "force_not_null":
			options.forceNotNull, err = options.listColumns(option)
		case "format", "delimiter", "null", "header", "quote", "escape", "encoding", "freeze":
			values[option.Defname] = getOptionValue(option.Arg)
		default:
			err = fmt.Errorf("the COPY option %.60s is not supported", strings.ToUpper(option.Defname))
		}
		if err != nil {
			return options, err
		}
	}
	getValue := func(name, defaultValue string) string {
		if value, isSet := values[name]; isSet {
			return value
		}
		return defaultValue
	}
	delimiter := getValue("delimiter", "\t")
	options.format.Null = getValue("null", `\N`)
	options.format.IsCSV = values["format"] == "csv"
	if options.format.IsCSV {
		delimiter = getValue("delimiter", ",")
		options.format.Null = getValue("null", "")
	}
	quote := getValue("quote", `"`)
	escape := getValue("escape", quote)
	options.header = strings.NewReplacer("on", "true", "1", "true", "off", "false", "0", "false").Replace(strings.ToLower(getValue("header", "false")))
	switch {
	case statement.WhereClause != nil:
		return options, errors.New("COPY cannot have WHERE; copy into a temporary table, and INSERT from it")
	case !options.format.IsCSV && getValue("format", "text") != "text":
		return options, fmt.Errorf("the COPY format is %.60q, expected text or csv", values["format"])
	case !isUTF8(getValue("encoding", "utf8")):
		return options, errors.New(`COPY FROM STDIN reads only UTF-8; delete the option ENCODING, or use \copy with a file`)
	case len(delimiter) != 1 || len(quote) != 1 || len(escape) != 1:
		return options, errors.New("the COPY options DELIMITER, QUOTE and ESCAPE must each be one ASCII character")
	case !slices.Contains([]string{"true", "false", "match"}, options.header):
		return options, fmt.Errorf("the COPY option HEADER is %.60q, expected true, false or match", values["header"])
	case options.header == "match" && len(options.columns) == 0:
		return options, errors.New("HEADER MATCH needs a list of columns after the table's name")
	}
	options.format.Delimiter = delimiter[0]
	options.format.Quote = quote[0]
	options.format.Escape = escape[0]
	return options, nil
}

func isUTF8(encoding string) bool {
	return slices.Contains([]string{"utf8", "utf-8", "unicode"}, strings.ToLower(encoding))
}

func getOptionValue(argument *pg.Node) string {
	switch value := syntax.Unwrap(argument).(type) {
	case *pg.String:
		return value.Sval
	case *pg.Integer:
		return strconv.Itoa(int(value.Ival))
	case *pg.Boolean:
		return strconv.FormatBool(value.Boolval)
	}
	return "true"
}

func (o copyOptions) listColumns(option *pg.DefElem) ([]string, error) {
	names := o.columns // The argument is *.
	if list := option.Arg.GetList(); list != nil {
		names = syntax.GetNames(list.Items)
	}
	if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(o.columns, name) }) {
		return nil, fmt.Errorf("the columns of %s must also be listed after the table's name", strings.ToUpper(option.Defname))
	}
	return names, nil
}

// copyRows is the data of one COPY.
type copyRows struct {
	// arrays has the records in one or more arrays.
	arrays []string
	count  int
	// These have the meaning that they have in a CopyTarget.
	fieldCount      int
	delimiterAdvice string
}

func (o copyOptions) formatRows(segment psql.Segment) (rows copyRows, err error) {
	data, isTerminated := segment.GetData()
	if !isTerminated {
		return rows, newError(segment.Line, `the data of COPY has no line \. after it, so the rest of the file would be read as rows`)
	}
	var output strings.Builder
	endArray := func() {
		rows.arrays = append(rows.arrays, "{"+strings.TrimSuffix(output.String(), ",")+"}")
		output.Reset()
	}
	offset, err := o.readRows(data, func(row []*string) {
		if output.Len() >= maxArrayBytes {
			endArray()
		}
		if rows.count == 0 {
			rows.fieldCount = len(row)
			rows.delimiterAdvice = suggestDelimiter(row)
		}
		writeRecord(&output, row)
		rows.count++
	})
	if err != nil {
		return rows, newError(segment.Line+psql.CountLineEndings(data[:offset]), "in the data of COPY, %v", err)
	}
	endArray()
	return rows, nil
}

// ParseCopyRows returns the rows that statement, a COPY FROM in text or CSV format, reads from data. NULL is nil.
func ParseCopyRows(statement *pg.CopyStmt, data string) (rows [][]*string, err error) {
	options, err := parseCopyOptions(statement)
	if err != nil {
		return nil, err
	}
	// Older clients end the data with this line.
	for _, marker := range []string{"\\.\n", "\\.\r\n"} {
		if strings.HasSuffix("\n"+data, "\n"+marker) {
			data = strings.TrimSuffix(data, marker)
		}
	}
	_, err = options.readRows(data, func(row []*string) { rows = append(rows, row) })
	return rows, err
}

// readRows calls visit with each row of data but the header. offset is that of the row with the error.
func (o copyOptions) readRows(data string, visit func(row []*string)) (offset int, err error) {
	reader := copydata.Reader{Format: o.format, Rest: data}
	fieldCount := len(o.columns)
	for isHeader := o.header != "false"; reader.Rest != ""; isHeader = false {
		offset = len(data) - len(reader.Rest)
		fields, err := reader.ReadRow()
		if err != nil {
			return offset, err
		}
		if fieldCount == 0 && !isHeader {
			fieldCount = len(fields)
		}
		row := o.convertFields(fields)
		err = o.checkRow(row, fieldCount, isHeader)
		if err != nil {
			return offset, err
		}
		if !isHeader {
			visit(row)
		}
	}
	return 0, nil
}

func (o copyOptions) convertFields(fields []copydata.Field) []*string {
	row := make([]*string, len(fields))
	for index, field := range fields {
		isListed := func(names []string) bool { return index < len(o.columns) && slices.Contains(names, o.columns[index]) }
		isNull := field.IsNull && !isListed(o.forceNotNull) || !field.IsNull && field.Value == o.format.Null && isListed(o.forceNull)
		if !isNull {
			row[index] = &fields[index].Value
		}
	}
	return row
}

func (o copyOptions) checkRow(row []*string, fieldCount int, isHeader bool) error {
	hasName := func(value *string, name string) bool { return value != nil && *value == name }
	switch {
	case isHeader && o.header != "match":
		return nil
	case len(row) == 1 && fieldCount > 1 && (row[0] == nil || *row[0] == ""):
		return errors.New("the line is empty; delete it")
	case len(row) != fieldCount:
		return fmt.Errorf("the row has %d fields, expected %d%s", len(row), fieldCount, suggestDelimiter(row))
	case isHeader && !slices.EqualFunc(row, o.columns, hasName):
		return fmt.Errorf("the header does not name the columns %.200q", o.columns)
	}
	return nil
}

// suggestDelimiter returns a clause for the end of an error about row, or "" if its first field has no common delimiter.
func suggestDelimiter(row []*string) string {
	if row[0] == nil || !strings.ContainsAny(*row[0], commonDelimiters) {
		return ""
	}
	delimiter := (*row[0])[strings.IndexAny(*row[0], commonDelimiters)]
	return fmt.Sprintf("; if %[1]q separates the fields, add the options (FORMAT csv, DELIMITER E%[1]q)", delimiter)
}

func writeRecord(output *strings.Builder, row []*string) {
	output.WriteString(`"(`)
	for index, value := range row {
		if index > 0 {
			output.WriteByte(',')
		}
		switch {
		case value == nil:
		case *value == "" || strings.ContainsAny(*value, `"\(),`):
			output.WriteString(`\"` + fieldEscaper.Replace(*value) + `\"`)
		default:
			output.WriteString(*value)
		}
	}
	output.WriteString(`)",`)
}
