package proposal_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// With real schemas pgland_old and pgland_new, PostgreSQL itself says what a query means.
func TestRewriteKeepsMeaningAndLines(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	database.Exec(t, `
		CREATE SCHEMA pgland_old; CREATE SCHEMA pgland_new;
		CREATE TABLE t AS SELECT id, 0 AS v FROM generate_series(1, 3) id;
		CREATE TABLE pgland_old.t AS SELECT id, 10 AS v FROM generate_series(1, 2) id;
		CREATE TABLE pgland_new.t AS SELECT id, 20 AS v FROM generate_series(2, 4) id;
		CREATE TABLE pgland_new."Odd ""name" AS TABLE pgland_new.t;
		CREATE FUNCTION read_rows(is_old boolean) RETURNS SETOF t LANGUAGE sql
		  AS 'SELECT * FROM pgland_old.t WHERE is_old UNION ALL SELECT * FROM pgland_new.t WHERE NOT is_old'`)
	connection := database.Connect(t)
	listRows := func(sql string) []string {
		rows, _ := connection.Query(t.Context(), "SELECT q::text FROM ("+sql+"\n) q ORDER BY 1")
		texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
		require.NoError(t, err, sql)
		return texts
	}
	for _, sql := range []string{
		"SELECT t.v, pgland_new.t.id, pgland_new.t.*, t FROM pgland_new.t",
		"SELECT n.x, o.v FROM PGLAND_NEW.T AS n (x), pgland_old . /* c */ t o",
		"SELECT 'é pgland_new', v FROM pgland_new\n.\nt\nWHERE id > 2 -- end",
		`SELECT"pgland_new"."Odd ""name".id FROM"pgland_new"."Odd ""name"WHERE true`,
		"TABLE pgland_old.t",
		"SELECT * FROM ONLY pgland_old.t UNION ALL SELECT * FROM ONLY (pgland_new.t) UNION ALL TABLE pgland_new.t *",
		"SELECT pgland_old.t.v, pgland_new.t.v, public.t.v FROM pgland_old.t JOIN pgland_new.t USING (id) JOIN t USING (id)",
		"SELECT t.id FROM pgland_new.t WHERE EXISTS (SELECT FROM pgland_old.t WHERE t.id = pgland_new.t.id AND t.v = 10)",
		"SELECT t.v, (SELECT max(to_jsonb(t)::text) FROM pgland_new.t) FROM t",
		"SELECT (SELECT max(t.v) FROM t), t.v FROM pgland_new.t",
		"WITH t AS (SELECT t.v FROM pgland_old.t) SELECT t.v FROM t",
		"SELECT v AS t FROM pgland_new.t WHERE id IN (SELECT id FROM t) ORDER BY t, id DESC LIMIT 1",
	} {
		rewritten, err := proposal.Query{SQL: sql, Line: 1}.Rewrite(func(reference proposal.ImageReference) (string, error) {
			return fmt.Sprintf("read_rows(%t)", reference.IsOld), nil
		})
		require.NoError(t, err)
		assert.NotContains(t, strings.ToLower(rewritten), "pgland_old")
		assert.Equal(t, listRows(sql), listRows(rewritten), rewritten)
		assert.Equal(t, strings.Count(sql, "\n"), strings.Count(rewritten, "\n"), rewritten)
	}
}

func TestRewritePassesReferenceAndError(t *testing.T) {
	t.Parallel()
	errUnknown := errors.New("unknown table")
	_, err := proposal.Query{SQL: `SELECT FROM pgland_old.billing."Fees"`}.Rewrite(func(reference proposal.ImageReference) (string, error) {
		assert.Equal(t, proposal.ImageReference{IsOld: true, Schema: "billing", Table: "Fees"}, reference)
		return "", errUnknown
	})
	assert.ErrorIs(t, err, errUnknown)
}
