package syntax_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/syntax"
)

func TestPLpgSQLFunctionWithoutAStringBodyIsAnError(t *testing.T) {
	t.Parallel()
	for _, body := range []string{"RETURN 1", "BEGIN ATOMIC SELECT 1; END", ""} {
		definition := "CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql " + body
		statements, err := syntax.Parse(definition)
		require.NoError(t, err)
		_, err = syntax.ParseFunction(definition, statements[0].Node.GetCreateFunctionStmt())
		assert.ErrorContains(t, err, "needs a body after AS", definition)
	}
}

func TestKeywordsAsNamesDoNotHideNesting(t *testing.T) {
	t.Parallel()
	const depth = 100_000
	for _, sql := range []string{
		"SELECT 1" + strings.Repeat("+t.when", depth),
		"SELECT 1" + strings.Repeat("+t.or", depth),
		"SELECT 1" + strings.Repeat("+t.and", depth),
		"SELECT " + strings.Repeat("(SELECT 1 AS end, ", 2000) + "1" + strings.Repeat(")", 2000),
		"SELECT " + strings.Repeat("(SELECT 1 end, ", 2000) + "1" + strings.Repeat(")", 2000),
	} {
		_, err := syntax.Parse(sql)
		assert.ErrorContains(t, err, "nests more than 1000 levels", sql[:40])
	}
	_, err := syntax.Parse("SELECT " + strings.Repeat("t.case, 1 AS case, (SELECT 1 case), CASE WHEN a THEN t.end END, ", 400) + "1")
	assert.NoError(t, err)
}

func TestTextWithTooManyTokensIsNotParsed(t *testing.T) {
	t.Parallel()
	_, err := syntax.Parse("SELECT 1" + strings.Repeat(",1", 1_000_001))
	assert.ErrorContains(t, err, "more than 2000000 tokens")
	_, err = syntax.Parse("SELECT '" + strings.Repeat(",1", 2_000_000) + "', " + strings.Repeat("1", 2_000_000))
	assert.NoError(t, err, "a long literal is one token")
}
