package relational

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// Row holds values in PostgreSQL's text format. A nil element is NULL.
type Row []*string

// Encode returns a string that is equal for two rows if and only if their texts are.
func (r Row) Encode() string {
	var text strings.Builder
	for _, value := range r {
		if value != nil {
			text.WriteByte('=')
			text.WriteString(*value)
		}
		text.WriteByte(0)
	}
	return text.String()
}

// CountBytes estimates the memory of r, with that of a map's entry for it.
func (r Row) CountBytes() int {
	const headerBytes = 32
	byteCount := headerBytes * (2 + len(r))
	for _, value := range r {
		if value != nil {
			byteCount += len(*value)
		}
	}
	return byteCount
}

func (r Row) selectValues(indexes []int) Row {
	return mapSlice(indexes, func(index int) *string { return r[index] })
}

func selectValues(rows []Row, indexes []int) []Row {
	return mapSlice(rows, func(row Row) Row { return row.selectValues(indexes) })
}

// newRowSet returns the encodings of rows.
func newRowSet(rows []Row) map[string]bool {
	set := make(map[string]bool, len(rows))
	for _, row := range rows {
		set[row.Encode()] = true
	}
	return set
}

// subtractRows returns the multiset difference of rows and subtrahend.
func subtractRows(rows, subtrahend []Row) []Row {
	counts := make(map[string]int, len(subtrahend))
	for _, row := range subtrahend {
		counts[row.Encode()]++
	}
	var difference []Row
	for _, row := range rows {
		encoded := row.Encode()
		if counts[encoded] > 0 {
			counts[encoded]--
		} else {
			difference = append(difference, row)
		}
	}
	return difference
}

// listDifferentRows returns the rows that occur more often in one of before and after than in the other.
func listDifferentRows(before, after []Row) []Row {
	if isSameSlice(before, after) {
		return nil
	}
	return append(subtractRows(before, after), subtractRows(after, before)...)
}

func removeDuplicateRows(rows []Row) []Row {
	return appendUnseenRows(nil, rows, make(map[string]bool, len(rows)))
}

// appendUnseenRows appends to distinct the rows that are not in isSeen, and adds them to that.
func appendUnseenRows(distinct, rows []Row, isSeen map[string]bool) []Row {
	for _, row := range rows {
		encoded := row.Encode()
		if !isSeen[encoded] {
			isSeen[encoded] = true
			distinct = append(distinct, row)
		}
	}
	return distinct
}

// dataType describes a column's type, with domains replaced by their base types.
type dataType struct {
	Name string `json:"name"`
	// Collation is empty for the default collation.
	Collation string `json:"collation,omitempty"`
	// Equality is the equality operator of the default B-tree operator class, or empty.
	Equality string `json:"equality,omitempty"`
	// IsCanonical is true if equal values have equal text.
	IsCanonical bool `json:"is_canonical,omitempty"`
	IsArray     bool `json:"is_array,omitempty"`
}

func (t *dataType) formatCast(value string) string {
	if t.Collation != "" {
		return fmt.Sprintf("(%s)::%s COLLATE %s", value, t.Name, t.Collation)
	}
	return fmt.Sprintf("(%s)::%s", value, t.Name)
}

// getEquality falls back on the operators for arrays, ranges and records.
func (t *dataType) getEquality() string {
	if t.Equality == "" {
		return builtInEquality
	}
	return t.Equality
}

// column is an output column of an operator. Its name is unique in the tree, so
// generated SQL never qualifies it.
type column struct {
	name     string
	dataType *dataType
	// isUsed is true if the result depends on the column. Others are not computed.
	isUsed bool
	// useCount is at least the number of references on which the result depends.
	useCount int
	// inputs lists the columns from which this one is computed.
	inputs []*column
	// origin is the column of which this one is a copy, or the column itself.
	origin *column
	// locatesTarget is true if the statement needs the column to find the row that it writes.
	locatesTarget bool
}

// columnFactory names the columns of one tree.
type columnFactory struct{ count int }

// create returns a column whose type is not yet known.
func (f *columnFactory) create() *column {
	f.count++
	created := &column{name: fmt.Sprintf("pgland_%d", f.count), dataType: &dataType{}}
	created.origin = created
	return created
}

func (f *columnFactory) define(value expression) definition {
	defined := f.create()
	defined.inputs = listDependencies(value)
	source := value.getColumn()
	if source != nil {
		defined.dataType = source.dataType
		defined.origin = source.origin
	}
	if value.returnsSet() {
		markUsed(defined)
	}
	return definition{column: defined, value: value}
}

func markUsed(columns ...*column) {
	for _, column := range columns {
		column.useCount++
		if !column.isUsed {
			column.isUsed = true
			markUsed(column.inputs...)
		}
	}
}

func listUsed(columns []*column) []*column {
	return filterSlice(columns, func(column *column) bool { return column.isUsed })
}

func listComparable(columns []*column) []*column {
	return filterSlice(columns, func(column *column) bool { return column.dataType.Equality != "" })
}

// listAmbiguous returns the columns whose equal values can have different texts.
func listAmbiguous(columns []*column) []*column {
	return filterSlice(columns, func(column *column) bool { return !column.dataType.IsCanonical })
}

func areCanonical(columns []*column) bool { return len(listAmbiguous(columns)) == 0 }

// unite returns the distinct elements of lists, in order.
func unite[T comparable](lists ...[]T) []T {
	var united []T
	for _, element := range slices.Concat(lists...) {
		if !slices.Contains(united, element) {
			united = append(united, element)
		}
	}
	return united
}

func listNames(columns []*column) []string {
	return mapSlice(columns, func(column *column) string { return column.name })
}

// textFormatsByType has the expressions that print a value as the change feed and the capture
// triggers do, whatever TimeZone and bytea_output are.
var textFormatsByType = map[string]string{
	"pg_catalog.bytea": `pg_catalog.concat(pg_catalog.chr(92), 'x', pg_catalog.encode(%s, 'hex'))`,
	"pg_catalog.timestamptz": `pg_catalog.replace(pg_catalog.replace(pg_catalog.concat(pg_catalog.timezone('UTC'::pg_catalog.text, %s), '+00'), ` +
		`' BC+00', '+00 BC'), 'infinity+00', 'infinity')`,
}

// listTextValues returns expressions for the columns as their types' output
// functions print them. A cast to text would differ for character(n).
func listTextValues(columns []*column) []string {
	return mapSlice(columns, func(column *column) string {
		text := fmt.Sprintf(cmp.Or(textFormatsByType[column.dataType.Name], "pg_catalog.concat(%s)"), column.name)
		return fmt.Sprintf(`CASE WHEN %s IS DISTINCT FROM NULL THEN %s END COLLATE pg_catalog."C"`, column.name, text)
	})
}

var arrayElementEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// formatTextArray returns a text[] literal of the values at index in rows.
func formatTextArray(rows []Row, index int) string {
	return formatArrayLiteral(rows, index) + "::pg_catalog.text[]"
}

func formatArrayLiteral(rows []Row, index int) string {
	elements := mapSlice(rows, func(row Row) string {
		if row[index] == nil {
			return "NULL"
		}
		return `"` + arrayElementEscaper.Replace(*row[index]) + `"`
	})
	return syntax.QuoteLiteral("{" + strings.Join(elements, ",") + "}")
}

// formatRows returns a selection of literal rows, which have the given columns.
func formatRows(columns []*column, rows []Row) selection {
	if len(columns) == 0 {
		return selection{from: fmt.Sprintf("(SELECT FROM pg_catalog.generate_series(1, %d))", len(rows))}
	}
	var arrays []string
	var values []string
	for index, column := range columns {
		arrays = append(arrays, "pg_catalog.unnest("+formatTextArray(rows, index)+")")
		values = append(values, column.dataType.formatCast(column.name)+" AS "+column.name)
	}
	return selection{from: fmt.Sprintf("(SELECT %s FROM ROWS FROM (%s) pgland_rows (%s))", joinList(values), joinList(arrays), joinList(listNames(columns)))}
}

func joinList(elements []string) string { return strings.Join(elements, ", ") }

func mapSlice[T, U any](elements []T, convert func(T) U) []U {
	converted := make([]U, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}

func filterSlice[T any](elements []T, isKept func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(elements), func(element T) bool { return !isKept(element) })
}
