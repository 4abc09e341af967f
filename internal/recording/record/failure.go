package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// formatFailureAssertion returns a DO block that repeats the failed work of entry in a subtransaction, and
// refuses the proposal unless entry's own statement fails with the same SQLSTATE and on the same constraint.
func (b *builder) formatFailureAssertion(entry *Entry) (string, error) {
	var declarations, body, handler strings.Builder
	failure := entry.Failure
	settings := entry.Settings
	for _, repeated := range append(slices.Clip(failure.PrecedingWrites), entry) {
		sql, err := b.formatRepeatedStatement(repeated)
		if err != nil {
			return "", fmt.Errorf("it failed, and that cannot be repeated: %w", err)
		}
		body.WriteString(formatSettingChanges("  PERFORM", settings, repeated.Settings))
		settings = repeated.FinalSettings
		if repeated == entry && len(failure.PrecedingWrites) > 0 {
			declarations.WriteString(" DECLARE pgland_is_reached boolean := false;")
			body.WriteString("  pgland_is_reached := true;\n")
			handler.WriteString(formatStaleFailure(entry, "NOT pgland_is_reached", "an earlier write of its transaction now fails"))
		}
		fmt.Fprintf(&body, "  EXECUTE %s;\n", quoteWithDollars("sql", sql))
	}
	if strings.HasSuffix(failure.SQLState, "000") { // The handler catches the whole class.
		handler.WriteString(formatStaleFailure(entry, "SQLSTATE <> "+QuoteText(failure.SQLState), "it now has another error"))
	}
	if failure.Constraint != "" {
		declarations.WriteString(" DECLARE pgland_constraint text;")
		handler.WriteString("\n  GET STACKED DIAGNOSTICS pgland_constraint = CONSTRAINT_NAME;")
		handler.WriteString(formatStaleFailure(entry, "pgland_constraint <> "+QuoteText(failure.Constraint), "it now violates another constraint"))
	}
	return "DO " + quoteWithDollars("block", fmt.Sprintf("%s BEGIN\n%s  PERFORM pgland.assert_failure('statement %d', %[4]s);\nEXCEPTION WHEN SQLSTATE %[4]s THEN%s\nEND ",
		declarations.String(), body.String(), entry.Number, QuoteText(failure.SQLState), cmp.Or(handler.String(), " NULL;"))), nil
}

// formatStaleFailure returns a statement for an exception handler. If condition is true, it raises what pgland.raise_stale_read does.
func formatStaleFailure(entry *Entry, condition, difference string) string {
	return fmt.Sprintf("\n  IF %s THEN\n    RAISE 'the result of statement %d changed since the client read it: %s: %%', SQLERRM USING ERRCODE = 'PL010';\n  END IF;",
		condition, entry.Number, difference)
}

func (b *builder) formatRepeatedStatement(entry *Entry) (string, error) {
	if entry.Problem != "" {
		return "", errors.New(entry.Problem)
	}
	parsed, err := syntax.Parse(entry.SQL)
	if err != nil {
		return "", err
	}
	copyStatement := parsed[0].Node.GetCopyStmt()
	if copyStatement != nil {
		return formatCopyAsInsert(copyStatement, entry.CopyRows), nil
	}
	return b.generated.pinValues(entry, parsed[0].Node, b.generated.listPins(entry, parsed[0].Node.GetInsertStmt()))
}

// quoteWithDollars returns a dollar-quoted literal whose tag begins with tag.
func quoteWithDollars(tag, text string) string {
	for strings.Contains(text, "$"+tag) {
		tag += "_"
	}
	return "$" + tag + "$" + text + "$" + tag + "$"
}
