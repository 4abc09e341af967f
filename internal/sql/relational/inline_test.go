package relational_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestInlinedFunctionHasTheResultOfItsCall(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE pairs (id int PRIMARY KEY, a int, b int); INSERT INTO pairs VALUES (1, 1, 20), (2, 2, 30), (3, NULL, 1)`)
	connection := pgtest.Connect(t, database.AppURL)
	const query = `SELECT id, compute(b, a) AS result FROM pairs`
	for definition, isInlined := range map[string]bool{
		`AS 'SELECT q.a - q.b + (SELECT count(*) FROM pairs) FROM (SELECT a, b) q'`: true,
		`AS 'SELECT sum(a) FROM pairs WHERE id <= $2'`:                              true,
		`AS 'SELECT pairs.b / 7.0 FROM pairs WHERE id >= compute.b ORDER BY id'`:    true,
		`AS 'SELECT id FROM pairs WHERE id = $2 UNION ALL SELECT 5 ORDER BY 1'`:     true,
		`AS 'SELECT sum($1) FROM pairs'`:                                            false,
		`STRICT AS 'SELECT count(*) FROM pairs'`:                                    false,
		`SECURITY DEFINER AS 'SELECT count(*) FROM pairs'`:                          false,
	} {
		pgtest.Execute(t, connection, `CREATE OR REPLACE FUNCTION compute(a int, b int) RETURNS int LANGUAGE sql STABLE `+definition)
		analysis, err := relational.Analyze(t.Context(), connection, query)
		require.NoError(t, err, definition)
		assert.Equal(t, isInlined, len(analysis.InlinedFunctionOIDs) > 0, definition)
		listRows := func(sql string) string {
			return pgtest.QueryValue[string](t, connection, fmt.Sprintf(`SELECT array_agg(q ORDER BY id)::text FROM (%s) q`, sql))
		}
		assert.Equal(t, listRows(query), listRows(analysis.SQL), definition)
	}
}
