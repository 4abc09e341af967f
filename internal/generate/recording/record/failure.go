package record

// A client can act on the failure of a statement, or on the row count of a write that it
// then rolled back. The file repeats that one statement in a subtransaction to assert it.

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

const dryRunRemedy = "make dry runs on another branch"

var errRolledBackRead = errors.New("it read after a write that was rolled back, so its response cannot be asserted; " + dryRunRemedy)

// formatFailureAssertion returns a DO block that refuses the proposal unless root, which is
// entry's statement, fails with the same SQLSTATE, constraint and message.
func formatFailureAssertion(entry *Entry, root *pg.Node) string {
	sql := entry.SQL
	if root.GetCopyStmt() != nil {
		sql = formatCopyAsInsert(root.GetCopyStmt(), entry.CopyRows)
	}
	var declarations, handler string
	failure := entry.Failure
	if strings.HasSuffix(failure.SQLState, "000") { // The handler catches the whole class.
		handler += formatStaleFailure(entry, "SQLSTATE <> "+QuoteText(failure.SQLState), "it now has another error")
	}
	if failure.Constraint != "" {
		declarations = " DECLARE pgland_constraint text;"
		handler += "\n  GET STACKED DIAGNOSTICS pgland_constraint = CONSTRAINT_NAME;"
		handler += formatStaleFailure(entry, "pgland_constraint <> "+QuoteText(failure.Constraint), "it now violates another constraint")
	}
	if failure.Message != "" {
		handler += formatStaleFailure(entry, "SQLERRM <> "+QuoteText(failure.Message), "it now has another error message")
	}
	return "DO " + quoteWithDollars("block", fmt.Sprintf("%s BEGIN\n  EXECUTE %s;\n  PERFORM pgland.assert_failure('statement %d', %[4]s);\nEXCEPTION WHEN SQLSTATE %[4]s THEN%s\nEND ",
		declarations, quoteWithDollars("sql", sql), entry.Number, QuoteText(failure.SQLState), cmp.Or(handler, " NULL;")))
}

// formatStaleFailure returns a statement for an exception handler. If condition is true, it raises what pgland.raise_stale_read does.
func formatStaleFailure(entry *Entry, condition, difference string) string {
	return fmt.Sprintf("\n  IF %s THEN\n    RAISE 'the result of statement %d changed since the client read it: %s: %%', SQLERRM\n"+
		"      USING ERRCODE = 'PL010', HINT = 'Repeat the work on a new branch. "+
		"If no write depends on that error, run `pgland branch propose` with --unasserted %[2]d.';\n  END IF;", condition, entry.Number, difference)
}

// needsRolledBackAssertion reports whether the file repeats entry, a write that was rolled back, because its response depends on
// the data. It returns an error if the file cannot assert entry's response.
func (s *Schema) needsRolledBackAssertion(entry *Entry, root *pg.Node) (bool, error) {
	switch {
	case entry.HasReturnedValue() && !returnsOnlyReservedKeys(entry):
		return false, errors.New("it returned rows and was rolled back, so its response cannot be asserted; " + dryRunRemedy)
	case entry.canTestData():
		return false, errors.New("it was rolled back, so its response cannot be asserted; commit it, or " + dryRunRemedy)
	case !s.hasVariableRowCount(root):
		// An insert's success shows that its key is free. Repeating one that draws from a sequence would change later keys and currval.
		return root.GetInsertStmt() != nil && entry.RowCount == 1 && !entry.FollowsRolledBackWrite && entry.Result == nil && len(entry.Draws) == 0, nil
	case entry.FollowsRolledBackWrite:
		return false, errRolledBackRead
	case entry.RowCount > 1: // The landing would lock all those rows.
		return false, fmt.Errorf("it wrote %d rows and was rolled back, and the landing would have to repeat that to assert the row count; %s", entry.RowCount, dryRunRemedy)
	}
	return true, nil
}

func returnsOnlyReservedKeys(entry *Entry) bool {
	for _, row := range entry.Result.Rows {
		for index, column := range entry.Result.Columns {
			if row[index] == nil || !containsKey(entry.ReservedKeys, column, *row[index]) {
				return false
			}
		}
	}
	return len(entry.Result.Rows) > 0
}

// formatCountBlock returns a DO block that runs sql and asserts entry's row count. It rolls back if entry was rolled back.
func formatCountBlock(entry *Entry, sql string) string {
	ending := ""
	if entry.IsRolledBack {
		ending = "  RAISE SQLSTATE 'PL011';\nEXCEPTION WHEN SQLSTATE 'PL011' THEN NULL;\n"
	}
	return "DO " + quoteWithDollars("block", fmt.Sprintf(" DECLARE pgland_count bigint; BEGIN\n  EXECUTE %s;\n  GET DIAGNOSTICS pgland_count = ROW_COUNT;\n"+
		"  PERFORM pgland.assert_row_count('statement %d', pgland_count, %d);\n%sEND ", quoteWithDollars("sql", sql), entry.Number, entry.RowCount, ending))
}

// quoteWithDollars returns a dollar-quoted literal whose tag begins with tag.
func quoteWithDollars(tag, text string) string {
	for strings.Contains(text, "$"+tag) {
		tag += "_"
	}
	return "$" + tag + "$" + text + "$" + tag + "$"
}
