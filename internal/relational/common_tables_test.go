package relational_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/relational"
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
		sql := `WITH level_0 AS (SELECT id, balance FROM accounts)`
		for index := range test.depth {
			sql += fmt.Sprintf(`, level_%d AS (%s)`, index+1, strings.ReplaceAll(test.level, "previous", fmt.Sprint("level_", index)))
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

func TestOnlyMaterializedValuesThatCanRaiseAreUnsupported(t *testing.T) {
	t.Parallel()
	connection := connectToAccounts(t)
	const quotients = ` (SELECT id, 1 / balance AS quotient FROM accounts) `
	statements := map[string]bool{
		`WITH c AS MATERIALIZED (SELECT array_agg(id ORDER BY id) FROM accounts) TABLE c`:          false,
		`WITH c AS` + quotients + `SELECT id FROM c`:                                               false,
		`WITH c AS NOT MATERIALIZED` + quotients + `SELECT id FROM c JOIN c other USING (id)`:      false,
		`WITH c AS` + quotients + `SELECT id FROM c JOIN c other USING (id)`:                       true,
		`WITH c AS` + quotients + `, copied AS MATERIALIZED (TABLE c) SELECT id FROM copied`:       true,
		`WITH c AS MATERIALIZED (SELECT * FROM` + quotients + `q) SELECT id FROM c WHERE id > 100`: true,
	}
	for value, canRaise := range map[string]bool{
		`balance * 1.5 / 100`: false, `balance % 2`: false, `coalesce(balance, 0)::text LIKE '1%'`: false,
		`date_trunc('day', now())::date`: false, `(SELECT count(*)::int FROM accounts o WHERE o.id < a.id)`: false,
		`to_char(now(), 'YYYY-MM')`: false, `split_part(id::text, '-', 1)`: false, `substring(id::text FROM 1 FOR 2)`: false,
		`replace(id::text, '1', '2')`: false, `now() AT TIME ZONE 'UTC'`: false, `jsonb_build_object('id', id)`: false, `balance - 1`: false,
		`to_char(id, id::text)`: true, `split_part('a', '-', id::int)`: true, `split_part(id::text, '-', 0)`: true, `substr(id::text, 1, -1)`: true,
		`now() AT TIME ZONE id::text`: true, `jsonb_build_object(balance, id)`: true, `to_jsonb(balance) - 'key'`: true,
		`id % balance`: true, `sqrt(balance)`: true, `(balance || '')::int`: true, `(SELECT o.id FROM accounts o WHERE o.balance = a.balance)`: true,
	} {
		statements[`WITH c AS MATERIALIZED (SELECT id, `+value+` AS value FROM accounts a) SELECT id FROM c`] = canRaise
	}
	for source, canRaise := range map[string]bool{
		`(VALUES (1 / balance))`: true, `sqrt(balance)`: true, `generate_series(1, 2, balance)`: true,
		`(VALUES (balance + 1))`: false, `generate_series(1, balance)`: false, `unnest(ARRAY[id, balance])`: false,
	} {
		statements[`WITH c AS MATERIALIZED (SELECT id, value FROM accounts, LATERAL `+source+` v (value)) SELECT id FROM c`] = canRaise
	}
	for sql, isRejected := range statements {
		_, err := relational.Analyze(t.Context(), connection, sql)
		t.Run(sql, func(t *testing.T) {
			require.Equal(t, isRejected, relational.NeedsMaterialization(err), err)
			if !isRejected {
				require.NoError(t, err)
			}
		})
	}
}
