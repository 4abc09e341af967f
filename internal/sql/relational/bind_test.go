package relational_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestBindResolvesNamesAsPostgreSQLDoes(t *testing.T) {
	t.Parallel()
	connection := pgtest.NewDatabase(t).Connect(t)
	pgtest.Execute(t, connection, `
		CREATE TABLE accounts (id int PRIMARY KEY, name varchar, " :funcid x" timestamptz);
		CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql AS 'SELECT $1';
		CREATE FUNCTION is_same(int, text) RETURNS bool LANGUAGE sql AS 'SELECT true';
		CREATE OPERATOR = (LEFTARG = int, RIGHTARG = text, FUNCTION = is_same)`)

	bound, err := relational.Bind(t.Context(), connection, `UPDATE accounts SET " :funcid x" = now() WHERE id = lower(name) AND (id, id) < (1, 2) -- comment`)
	require.NoError(t, err)
	require.Contains(t, bound.SQL, "UPDATE public.accounts")
	require.Contains(t, bound.SQL, "OPERATOR(public.=) public.lower(accounts.name)")
	var names []string
	for _, function := range bound.Functions {
		names = append(names, function.Schema+"."+function.Name)
	}
	require.ElementsMatch(t, []string{"pg_catalog.now", "pg_catalog.int4lt", "public.lower", "public.is_same"}, names)
	require.Equal(t, []uint32{pgtest.QueryValue[uint32](t, connection, `SELECT 'accounts'::regclass::oid`)}, bound.RelationOIDs)
}

func TestBindRejectsWhatItCannotPreserve(t *testing.T) {
	t.Parallel()
	connection := pgtest.NewDatabase(t).Connect(t)
	pgtest.Execute(t, connection, `
		CREATE FUNCTION public.now() RETURNS timestamptz LANGUAGE sql AS 'SELECT NULL::timestamptz';
		SET search_path = public, pg_catalog; BEGIN`)
	for _, sql := range []string{`SELECT 'today'::date`, `SELECT pg_catalog.now()`, `SELECT missing`, `SELECT 1; SELECT 2`, `DO 'BEGIN END'`} {
		_, err := relational.Bind(t.Context(), connection, sql)
		var unsupported *relational.UnsupportedError
		require.ErrorAs(t, err, &unsupported, sql)
		require.EqualValues(t, 'T', connection.PgConn().TxStatus(), sql)
	}
}

func TestDeparseKeepsPrecedence(t *testing.T) {
	t.Parallel()
	connection := pgtest.NewDatabase(t).Connect(t)
	for _, sql := range []string{
		`(false AND NULL) IS NULL`, `(true OR false) IS FALSE`, `(NOT NULL::bool) IS NULL`, `(1 IN (SELECT 2)) IS NULL`, `(true OR true) IN (false)`,
		`(true OR true) = ANY (SELECT false)`, `(ARRAY[1, 2])[1]`, `(true OR true) BETWEEN false AND false`, `(1 IS NULL)::text`, `- (1 + 2)`,
		`(timestamp '2020-01-01' + interval '1 day') AT TIME ZONE ('U' || 'TC')`, `('a' || 'b') COLLATE "C"`, `(CASE WHEN true THEN ARRAY[1] END)[1]`,
	} {
		deparsed, err := relational.DeparseExpression(syntax.ParseExpression(sql))
		require.NoError(t, err, sql)
		require.True(t, pgtest.QueryValue[bool](t, connection, "SELECT ("+sql+") IS NOT DISTINCT FROM ("+deparsed+")"), deparsed)
	}
}
