package record

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

const (
	resultName = "pgland_result"
	// maxAssertedRowCount is the highest count of written rows that is asserted.
	// Clients branch on "no row" and "one row", as optimistic locking does.
	// Higher counts are left to the drift limit.
	maxAssertedRowCount = 1
)

// wrapInAssertion returns sql, which is entry's statement with its values
// pinned, inside an assertion of what the client saw.
func (b *builder) wrapInAssertion(entry *Entry, root *pg.Node, sql string) (string, error) {
	label := fmt.Sprintf("'statement %d'", entry.Number)
	countAssertion := fmt.Sprintf("pgland.assert_row_count(%s, count(*), %d)", label, entry.RowCount)
	if entry.Result == nil {
		if created := getFilledTable(root); created != nil && entry.RowCount <= maxAssertedRowCount {
			name := slices.DeleteFunc(pgx.Identifier{created.Schemaname, created.Relname}, func(part string) bool { return part == "" })
			return fmt.Sprintf("%s\n;\nSELECT %s FROM %s", sql, countAssertion, name.Sanitize()), nil
		}
		if entry.RowCount > maxAssertedRowCount || !b.generated.schema.hasVariableRowCount(root) {
			return sql, nil
		}
		if write, ok := syntax.Unwrap(root).(interface{ GetRelation() *pg.RangeVar }); ok && slices.Contains(b.generated.schema.ruleRelations, write.GetRelation().Relname) {
			return "DO " + quoteWithDollars("block", fmt.Sprintf(" DECLARE pgland_count bigint; BEGIN\n  EXECUTE %s;\n  GET DIAGNOSTICS pgland_count = ROW_COUNT;\n"+
				"  PERFORM pgland.assert_row_count(%s, pgland_count, %d);\nEND ", quoteWithDollars("sql", sql), label, entry.RowCount)), nil
		}
		return wrapInQuery(sql+"\nRETURNING 1", "", countAssertion), nil
	}
	if _, isWrite := syntax.Unwrap(root).(interface{ GetReturningList() []*pg.Node }); !isWrite && root.GetSelectStmt() == nil {
		return "", errors.New("the rows that it returned cannot be asserted; only those of SELECT and RETURNING can")
	}

	names, stableNames := make([]string, len(entry.Result.Columns)), []string{}
	stable := &Result{Rows: make([][]*string, len(entry.Result.Rows)), Digest: entry.Result.Digest, IsOrdered: entry.Result.IsOrdered}
	precedesWrite := entry.Number < b.lastWriteNumber
	for index := range names {
		names[index] = fmt.Sprintf("column_%d", index+1)
		if value := b.generated.findUnstableValue(entry, root.GetInsertStmt(), index, precedesWrite); value == "" {
			stableNames = append(stableNames, names[index])
			for rowIndex, row := range entry.Result.Rows {
				stable.Rows[rowIndex] = append(stable.Rows[rowIndex], row[index])
			}
		} else if precedesWrite && !slices.Contains(b.options.Literal, entry.Number) {
			return "", fmt.Errorf("it showed the generated value %.100s in column %d, which will differ at landing; get it with INSERT ... VALUES ... RETURNING, "+
				"or declare statement %d as literal if no later write depends on it", value, index+1, entry.Number)
		}
	}
	switch len(stableNames) {
	case len(names):
		return wrapInQuery(sql, "", formatRowAssertion(label, resultName, entry.RowCount, stable)), nil
	case 0:
		return wrapInQuery(sql, "", countAssertion), nil
	}
	return wrapInQuery(sql, " ("+strings.Join(names, ", ")+")", formatRowAssertion(label, "ROW("+strings.Join(stableNames, ", ")+")", entry.RowCount, stable)), nil
}

func formatRowAssertion(label, rowExpression string, rowCount int64, result *Result) string {
	option := ""
	if result.IsOrdered && rowCount > 1 {
		option = ", is_ordered => true"
	}
	if result.Digest != "" {
		return fmt.Sprintf("pgland.assert_digest(%s, array_agg(%s::text), %d, '%s'%s)", label, rowExpression, rowCount, result.Digest, option)
	}
	expected := "'{}'"
	if len(result.Rows) > 0 {
		rows := make([]string, len(result.Rows))
		for index, row := range result.Rows {
			rows[index] = QuoteText(formatRow(row))
		}
		expected = "ARRAY[\n  " + strings.Join(rows, ",\n  ") + "]"
	}
	return fmt.Sprintf("pgland.assert_rows(%s, array_agg(%s::text), %s%s)", label, rowExpression, expected, option)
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

// getFilledTable returns the table that root certainly creates and fills, or nil.
func getFilledTable(root *pg.Node) *pg.RangeVar {
	if creation := root.GetCreateTableAsStmt(); creation != nil && !creation.IfNotExists && !creation.Into.SkipData {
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
		return !s.insertsEveryRow(insert.Relation) || insert.OnConflictClause != nil || insert.SelectStmt != nil && listValuesRows(insert) == nil
	}
	return root.GetUpdateStmt() != nil || root.GetDeleteStmt() != nil || root.GetMergeStmt() != nil
}
