package relational_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/relational"
)

func TestUnmatchedReferencesToGroupsAreUnsupported(t *testing.T) {
	t.Parallel()
	connection := connectToAccounts(t)
	const isBetween = `amount BETWEEN 1 AND 5`
	for sql, isSupported := range map[string]bool{
		`SELECT balance, sum(amount) FROM accounts a JOIN ledger ON account_id = a.id GROUP BY a.id`:                                   true,
		`SELECT id, balance, sum(amount) FROM accounts LEFT JOIN ledger USING (id) GROUP BY id`:                                        true,
		`SELECT id, sum(amount) FROM accounts FULL JOIN ledger USING (id) GROUP BY id HAVING id > 1 ORDER BY id`:                       true,
		`SELECT (SELECT j.id), count(*) FROM (accounts LEFT JOIN (SELECT amount::int AS id FROM ledger) l USING (id)) j GROUP BY j.id`: false,
		`SELECT (SELECT max(v) FROM (VALUES (sum(amount)), (0)) x (v)) FROM ledger GROUP BY account_id`:                                false,
		`SELECT count(*) FROM ledger GROUP BY ` + isBetween + ` HAVING ` + isBetween + ` AND count(*) > 1`:                             false,
		`SELECT amount FROM ledger GROUP BY amount, ROLLUP (` + isBetween + `) HAVING ` + isBetween + ` AND count(*) > 1`:              false,
	} {
		_, err := relational.Analyze(t.Context(), connection, sql)
		t.Run(sql, func(t *testing.T) {
			if isSupported {
				require.NoError(t, err)
			} else {
				require.ErrorAs(t, err, new(*relational.UnsupportedError))
			}
		})
	}
}
