package record

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestAnyTextSurvivesAProposalFileAndHasPostgreSQLsRowFormat(t *testing.T) {
	t.Parallel()
	connection := pgtest.NewDatabase(t).Connect(t)
	values := rapid.Ptr(rapid.StringOf(rapid.RuneFrom([]rune("a1é😀 \t\r\n\v\f\u00a0\u0085\u202e\ufeff'\"\\(),$;-/*{}"))), true)
	rapid.Check(t, func(check *rapid.T) {
		row := rapid.SliceOfN(values, 2, 2).Draw(check, "row")
		sql, err := InlineParameters("SELECT ROW($1, -- pgland:check $3\r\n$2)::text;", []Parameter{{row[0], "text"}, {row[1], "text"}})
		require.NoError(check, err)
		file, err := proposal.Parse([]byte(sql))
		require.NoError(check, err)
		var actual string
		require.NoError(check, connection.QueryRow(t.Context(), file.Statements[0].SQL).Scan(&actual))
		require.Equal(check, formatRow(row), actual)
	})
}

func TestInlineParameters(t *testing.T) {
	t.Parallel()
	for sql, expected := range map[string]string{
		`SELECT $1, '$1', $a$ $1 $a$ AS "$1"`:  `SELECT '1'::interval, '$1', $a$ $1 $a$ AS "$1"`,
		`SELECT $1 day, $1[1], $1.x FROM t`:    `SELECT ('1'::interval) day, ('1'::interval)[1], ('1'::interval).x FROM t`,
		`SELECT/* a /* nested */ comment */$1`: `SELECT '1'::interval`,
	} {
		actual, err := InlineParameters(sql, []Parameter{{new("1"), "interval"}})
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
	actual, err := InlineParameters("SELECT 'a\r\nb'", nil)
	require.NoError(t, err)
	assert.Equal(t, "SELECT 'a\r\nb'", actual)
}

func TestSplitWithClause(t *testing.T) {
	t.Parallel()
	for clause, body := range map[string]string{
		``:                                     `(WITH a AS (SELECT 1) TABLE a)`,
		`WITH RECURSIVE a (n) AS (SELECT (1))`: `SELECT n FROM a`,
		`WITH update AS (TABLE t), b AS (TABLE u)`: `UPDATE t SET n = (SELECT 1)`,
	} {
		actualClause, actualBody := splitWithClause(clause + body)
		assert.Equal(t, []string{clause, body}, []string{actualClause, actualBody})
	}
}
