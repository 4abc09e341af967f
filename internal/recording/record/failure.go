package record

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// formatFailureAssertion returns a DO block that repeats the failed work of entry in
// a subtransaction, and refuses the proposal unless it fails with the same SQLSTATE.
func (b *builder) formatFailureAssertion(entry *Entry) (string, error) {
	var body strings.Builder
	for _, repeated := range append(slices.Clip(entry.Failure.PrecedingWrites), entry) {
		sql, err := b.formatRepeatedStatement(repeated)
		if err != nil {
			return "", fmt.Errorf("it failed, and that cannot be repeated: %w", err)
		}
		fmt.Fprintf(&body, "  EXECUTE %s;\n", quoteWithDollars("sql", sql))
	}
	code := entry.Failure.SQLState
	return "DO " + quoteWithDollars("block", fmt.Sprintf(" BEGIN\n%s  PERFORM pgland.assert_failure('statement %d', %[3]s);\nEXCEPTION WHEN SQLSTATE %[3]s THEN NULL;\nEND ",
		body.String(), entry.Number, QuoteText(code))), nil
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
	return b.generated.pinValues(entry, parsed[0].Node)
}

// quoteWithDollars returns a dollar-quoted literal whose tag begins with tag.
func quoteWithDollars(tag, text string) string {
	for strings.Contains(text, "$"+tag) {
		tag += "_"
	}
	return "$" + tag + "$" + text + "$" + tag + "$"
}
