package record

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

const resultName = "pgland_result"

var arrayElementEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

// wrapInAssertion returns sql, which is entry's statement with its values
// pinned, inside an assertion of the response that the client got.
func (b *builder) wrapInAssertion(entry *Entry, root *pg.Node, sql string) (string, error) {
	copyStatement := root.GetCopyStmt()
	if len(entry.CopyRows) > 0 && !b.generated.schema.insertsEveryRow(copyStatement.Relation) && !b.unasserted.numbers[entry.Number] {
		return "", fmt.Errorf("a trigger can skip its rows, and the row count of this COPY cannot be asserted; add --unasserted %d if no write depends on that count", entry.Number)
	}
	if entry.Result == nil {
		return b.wrapInCountAssertion(entry, root, sql), nil
	}
	indexes, err := b.selectAssertedColumns(entry, root.GetInsertStmt())
	switch {
	case err != nil || b.unasserted.numbers[entry.Number]:
		return sql, err
	case root.GetSelectStmt() == nil && !entry.HasRowCount():
		return "", fmt.Errorf("the rows that it returned cannot be asserted; add --unasserted %d if no write depends on them", entry.Number)
	case len(indexes) == 0:
		return wrapInQuery(sql, "", formatCountAssertion(entry)), nil
	}
	asserted := Result{Rows: make([][]*string, len(entry.Result.Rows)), Digest: entry.Result.Digest, IsOrdered: entry.Result.IsOrdered}
	var aliases, assertedAliases, columnNames []string
	for index, column := range entry.Result.Columns {
		aliases = append(aliases, fmt.Sprintf("column_%d", index+1))
		if !slices.Contains(indexes, index) {
			continue
		}
		assertedAliases = append(assertedAliases, aliases[index])
		columnNames = append(columnNames, b.generated.schema.columnNames[column].String())
		for rowIndex, row := range entry.Result.Rows {
			asserted.Rows[rowIndex] = append(asserted.Rows[rowIndex], row[index])
		}
	}
	rowExpression := resultName
	columnList := ""
	if len(indexes) < len(aliases) {
		rowExpression = "ROW(" + strings.Join(assertedAliases, ", ") + ")"
		columnList = " (" + strings.Join(aliases, ", ") + ")"
	}
	return wrapInQuery(sql, columnList, formatRowAssertion(entry.Number, rowExpression, entry.RowCount, asserted, columnNames)), nil
}

// selectAssertedColumns returns the indexes of the columns of entry's result that the file asserts. insert is entry's statement or nil.
func (b *builder) selectAssertedColumns(entry *Entry, insert *pg.InsertStmt) (indexes []int, err error) {
	var firstUnstable string
	var missingFlags []string
	isLiteral := slices.Contains(b.options.Literal, entry.Number)
	isWhollyDeclared := b.unasserted.numbers[entry.Number]
	for index, column := range entry.Result.Columns {
		name := b.generated.schema.columnNames[column]
		unstable, hasStoredValue := b.generated.findUnstableValue(entry, insert, index)
		isDeclared := isWhollyDeclared || b.unasserted.columns[column]
		switch {
		case !isDeclared && (unstable == "" || !isLiteral && b.generated.schema.mayComputeFromData(insert, column)):
			indexes = append(indexes, index)
			continue
		case !isWhollyDeclared && entry.Result.Digest != "":
			return nil, fmt.Errorf("its result was too large to store, so %s cannot be left out of its assertion; select fewer rows or columns, "+
				"or add --unasserted %d if no write depends on the result", name, entry.Number)
		case !isDeclared && !isLiteral:
			firstUnstable = cmp.Or(firstUnstable, unstable)
			missingFlags = append(missingFlags, "--unasserted "+cmp.Or(name.String(), strconv.Itoa(entry.Number)))
		}
		if isDeclared || !isLiteral {
			b.unasserted.addColumn(entry, index, !hasStoredValue && unstable != "")
		}
		if (hasStoredValue || unstable == "") && (insert == nil || IsUpsert(insert)) {
			for _, source := range b.generated.schema.listSourceColumns(entry, index) {
				b.unasserted.storedColumns[source] = entry.Number
			}
		}
	}
	if len(missingFlags) > 0 {
		return nil, newUndeclaredValueError(entry, fmt.Sprintf("the generated value %.100s", firstUnstable), strings.Join(slices.Compact(missingFlags), " "))
	}
	return indexes, nil
}

// checkClockReading requires a declaration for entry, which reads only the clock.
func (b *builder) checkClockReading(entry *Entry) error {
	switch {
	case b.unasserted.numbers[entry.Number]:
		for index := range entry.Result.Columns {
			b.unasserted.addColumn(entry, index, true)
		}
	case !slices.Contains(b.options.Literal, entry.Number):
		return newUndeclaredValueError(entry, "the current time", fmt.Sprintf("--unasserted %d", entry.Number))
	}
	return nil
}

// newUndeclaredValueError names both declarations that the author can make about a value that entry returned.
func newUndeclaredValueError(entry *Entry, valueDescription, unassertedFlags string) error {
	return fmt.Errorf("it returned %s, which will differ at landing; add %s if no write depends on that, "+
		"or --literal %d if the later writes are correct with the recorded value", valueDescription, unassertedFlags, entry.Number)
}

// wrapInCountAssertion is wrapInAssertion for a statement that returns no rows.
func (b *builder) wrapInCountAssertion(entry *Entry, root *pg.Node, sql string) string {
	created := getFilledTable(entry, root)
	write, hasTarget := syntax.Unwrap(root).(interface{ GetRelation() *pg.RangeVar })
	switch {
	case b.unasserted.numbers[entry.Number]:
		return sql
	case created != nil:
		return fmt.Sprintf("%s\n;\nSELECT %s FROM %s", sql, formatCountAssertion(entry), FormatRelation(created))
	case !b.generated.schema.hasVariableRowCount(root):
		return sql
	case hasTarget && slices.Contains(b.generated.schema.ruleRelations, write.GetRelation().Relname):
		return formatCountBlock(entry, sql)
	}
	return wrapInQuery(sql+"\nRETURNING 1", "", formatCountAssertion(entry))
}

func formatCountAssertion(entry *Entry) string {
	return fmt.Sprintf("pgland.assert_row_count('statement %d', count(*), %d)", entry.Number, entry.RowCount)
}

// formatRowAssertion returns the call that asserts result for the statement with this number.
// columnNames lets a refusal name the columns that have changed.
func formatRowAssertion(number int, rowExpression string, rowCount int64, result Result, columnNames []string) string {
	options := ""
	if result.IsOrdered && rowCount > 1 {
		options = ", is_ordered => true"
	}
	rows := result.Rows
	hasNames := len(rows) > 0 && strings.Join(columnNames, "") != ""
	if hasNames {
		options += ",\n  column_names => " + formatTextArray(columnNames)
	}
	result.DigestLargeRead()
	if result.Digest != "" {
		if hasNames {
			options += ",\n  column_hashes => " + formatColumnHashes(rows)
		}
		return fmt.Sprintf("pgland.assert_digest('statement %d', array_agg(%s::text), %d, '%s'%s)", number, rowExpression, rowCount, result.Digest, options)
	}
	expected := "'{}'"
	if len(rows) > 0 {
		literals := make([]string, len(rows))
		for index, row := range rows {
			literals[index] = QuoteText(formatRow(row))
		}
		expected = "ARRAY[\n  " + strings.Join(literals, ",\n  ") + "]"
	}
	return fmt.Sprintf("pgland.assert_rows('statement %d', array_agg(%s::text), %s%s)", number, rowExpression, expected, options)
}

func formatTextArray(values []string) string {
	elements := make([]string, len(values))
	for index, value := range values {
		elements[index] = `"` + arrayElementEscaper.Replace(value) + `"`
	}
	return QuoteText("{" + strings.Join(elements, ",") + "}")
}

// formatColumnHashes returns a literal with the result of pgland.hash_columns for rows, which is not empty.
func formatColumnHashes(rows [][]*string) string {
	sums := make([]string, len(rows[0]))
	for index := range sums {
		var sum int64
		for _, row := range rows {
			hash := sha256.Sum256([]byte(formatField(row[index])))
			sum += int64(binary.BigEndian.Uint32(hash[:]))
		}
		sums[index] = strconv.FormatInt(sum, 10)
	}
	return "'{" + strings.Join(sums, ",") + "}'"
}

// wrapInQuery returns a query that selects targets from the rows of sql. A WITH
// clause stays at the top level, the only level at which it may write.
func wrapInQuery(sql, columnList, targets string) string {
	prefix := "WITH "
	clause, body := splitWithClause(sql)
	if clause != "" {
		prefix = clause + ",\n"
	}
	return fmt.Sprintf("%s%s%s AS (\n%s\n)\nSELECT %s\nFROM %[2]s", prefix, resultName, columnList, body, targets)
}

// getFilledTable returns the table that entry, whose tree is root, has created and filled, or nil.
func getFilledTable(entry *Entry, root *pg.Node) *pg.RangeVar {
	creation := root.GetCreateTableAsStmt()
	if creation != nil {
		_, existed := entry.TemporaryTables[creation.Into.Rel.Relname]
		if creation.Into.SkipData || creation.IfNotExists && existed {
			return nil
		}
		return creation.Into.Rel
	}
	query := root.GetSelectStmt()
	for query.GetLarg() != nil {
		query = query.Larg
	}
	return query.GetIntoClause().GetRel()
}

func (s *Schema) hasVariableRowCount(root *pg.Node) bool {
	if insert := root.GetInsertStmt(); insert != nil {
		rows := listValuesRows(insert)
		// A single row of VALUES can have a set-returning function.
		canExpand := len(rows) == 1 && syntax.Contains(insert.SelectStmt, func(node any) bool {
			call, _ := node.(*pg.FuncCall)
			_, name := syntax.SplitName(call.GetFuncname())
			return call != nil && slices.Contains(s.setReturningFunctions, name)
		})
		return !s.insertsEveryRow(insert.Relation) || insert.OnConflictClause != nil || insert.SelectStmt != nil && rows == nil || canExpand
	}
	return root.GetUpdateStmt() != nil || root.GetDeleteStmt() != nil || root.GetMergeStmt() != nil
}
