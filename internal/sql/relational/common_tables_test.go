package relational_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/relational"
)

func TestExponentialExpansionOfCommonTablesIsUnsupported(t *testing.T) {
	t.Parallel()
	connection := connectToAccounts(t)
	const selfJoin = `SELECT a.id, a.balance + b.balance AS balance FROM previous a JOIN previous b USING (id)`
	const part = `SELECT id, balance FROM previous`
	for _, test := range []struct {
		level       string
		depth       int
		isSupported bool
	}{
		{selfJoin, 3, true},
		{selfJoin, 4, false},
		{selfJoin, 6, false},
		{part + ` WHERE balance > (SELECT avg(balance) FROM previous)`, 3, true},
		{part + ` WHERE balance > (SELECT avg(balance) FROM previous)`, 5, false},
		{part + strings.Repeat(` UNION ALL `+part, 24), 1, true},
		{`SELECT id, balance + 1 AS balance FROM previous`, 30, true},
	} {
		sql := `WITH level_0 AS NOT MATERIALIZED (SELECT id, balance FROM accounts)`
		for index := range test.depth {
			sql += fmt.Sprintf(`, level_%d AS NOT MATERIALIZED (%s)`, index+1, strings.ReplaceAll(test.level, "previous", fmt.Sprint("level_", index)))
		}
		analysis, err := relational.Analyze(t.Context(), connection, fmt.Sprintf(`%s SELECT sum(balance) FROM level_%d`, sql, test.depth))
		if err == nil {
			_, err = relational.Lower(analysis)
		}
		if test.isSupported {
			require.NoError(t, err, sql)
		} else {
			require.ErrorAs(t, err, new(*relational.UnsupportedError), sql)
			require.ErrorContains(t, err, "common table expressions", sql)
		}
	}
}

func TestMaterializedQueriesAreNotInlined(t *testing.T) {
	t.Parallel()
	connection := connectToAccounts(t)
	const query = ` (SELECT id, balance + 1 AS total FROM accounts) `
	for sql, isRejected := range map[string]bool{
		`WITH c AS` + query + `SELECT id FROM c`:                                           false,
		`WITH c AS NOT MATERIALIZED` + query + `SELECT id FROM c JOIN c other USING (id)`:  false,
		`WITH unused AS MATERIALIZED` + query + `SELECT id FROM accounts`:                  false,
		`WITH RECURSIVE c (n) AS (SELECT 1 UNION SELECT n + 1 FROM c WHERE n < 3) TABLE c`: false,
		`WITH c AS MATERIALIZED` + query + `SELECT id FROM c`:                              true,
		`WITH c AS (SELECT id FROM accounts FOR UPDATE) SELECT id FROM c`:                  true,
		`WITH c AS` + query + `SELECT id FROM c JOIN c other USING (id)`:                   true,
		`SELECT count(*) FROM (WITH c AS MATERIALIZED` + query + `TABLE c) q`:              true,
	} {
		_, err := relational.Analyze(t.Context(), connection, sql)
		require.Equal(t, isRejected, relational.NeedsMaterialization(err), sql)
		if !isRejected {
			require.NoError(t, err, sql)
		}
	}
}
