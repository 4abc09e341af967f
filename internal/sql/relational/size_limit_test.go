package relational_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/relational"
)

func TestExponentialSQLIsUnsupported(t *testing.T) {
	t.Parallel()
	connection := connectToAccounts(t)
	const groupedJoin = ` LEFT JOIN (SELECT balance, max(id) FROM accounts GROUP BY 1) t%[1]d ON t%[1]d.balance = a.balance`
	const fullJoin = ` FULL JOIN accounts t%[1]d ON t%[1]d.id = a.id`
	formatQuery := func(output, join string, joinCount int) string {
		var sql strings.Builder
		sql.WriteString(`SELECT ` + output + ` FROM accounts a`)
		for index := range joinCount {
			fmt.Fprintf(&sql, join, index)
		}
		return sql.String()
	}
	for _, test := range []struct {
		name           string
		sql            string
		rejectingStage string
	}{
		{"6 grouped joins", formatQuery("a.id", groupedJoin, 6), ""},
		{"5 full joins", formatQuery("a.id", fullJoin, 5), ""},
		{"40 plain joins", formatQuery("a.id", ` JOIN accounts t%[1]d ON t%[1]d.id = a.id`, 40), ""},
		{"large literal", `SELECT id FROM accounts WHERE balance::text <> '` + strings.Repeat("x", 1_100_000) + `'`, ""},
		{"10 grouped joins", formatQuery("a.id", groupedJoin, 10), "division"},
		{"16 grouped joins", formatQuery("a.id", groupedJoin, 16), "tree"},
		{"16 grouped joins below a count", formatQuery("count(*)", groupedJoin, 16), "tree"},
		{"14 full joins", formatQuery("a.id", fullJoin, 14), "tree"},
	} {
		t.Run(test.name, func(t *testing.T) {
			analysis, err := relational.Analyze(t.Context(), connection, test.sql)
			require.NoError(t, err)
			tree, err := relational.Lower(analysis)
			if test.rejectingStage != "tree" {
				require.NoError(t, err)
				division, divisionError := relational.Divide(tree)
				require.NoError(t, divisionError)
				division.ChooseKey(false)
				err = division.CheckSQLSize()
			}
			if test.rejectingStage == "" {
				require.NoError(t, err)
				return
			}
			require.ErrorAs(t, err, new(*relational.UnsupportedError))
			require.ErrorContains(t, err, "generated SQL would exceed")
		})
	}
}
