package proposal_test

import (
	_ "embed"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/pgland/pgland/internal/sql/proposal"
)

//go:embed testdata/refund.sql
var refundSource string

func parse(t *testing.T, source string) *proposal.File {
	t.Helper()
	file, err := proposal.Parse([]byte(source))
	require.NoError(t, err, source)
	return file
}

func requireError(t *testing.T, source string, line int, message string) {
	t.Helper()
	_, err := proposal.Parse([]byte(source))
	var fileError *proposal.Error
	require.ErrorAs(t, err, &fileError, "%.200s", source)
	assert.Contains(t, fileError.Message, message, "%.200s", source)
	assert.Equal(t, line, fileError.Line, "%.200s", source)
}

func TestParseReadsEverySection(t *testing.T) {
	t.Parallel()
	assert.Equal(t, &proposal.File{
		Title:      "Refund duplicate fees",
		Drift:      proposal.Drift{Percent: 25},
		Overwrites: []proposal.Overwrite{{Table: "accounts", Column: "status", Line: 3}},
		Statements: []proposal.Statement{
			{Line: 5, SQL: "INSERT INTO ledger (account_id, amount, kind)\nSELECT account_id, -amount, 'refund' FROM ledger WHERE id IN (17, 18)"},
			{Line: 7, SQL: "UPDATE accounts SET balance = balance + 250 WHERE id IN (4, 9)"},
		},
		Checks: []proposal.Check{{Name: "no_negative_balance", Query: proposal.Query{Line: 10, SQL: "SELECT id FROM pgland_new.accounts WHERE balance < 0"}}},
		Effects: []proposal.Effect{{Destination: "webhook", Query: proposal.Query{
			Line: 13, SQL: "SELECT 'refund-' || id AS idempotency_key, jsonb_build_object('account', account_id) AS payload\nFROM pgland_new.ledger",
		}}},
	}, parse(t, refundSource))
}

func TestEncodingCaseAndSpacingChangeNothing(t *testing.T) {
	t.Parallel()
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(refundSource)
	require.NoError(t, err)
	for name, variant := range map[string]string{
		"byte order mark": "\uFEFF" + refundSource,
		"UTF-16":          utf16,
		"CRLF":            strings.ReplaceAll(refundSource, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(refundSource, "\n", "\r"),
		"no last newline": strings.TrimSuffix(refundSource, ";\n"),
		"no spaces":       strings.ReplaceAll(refundSource, "-- pgland:", "--pgland:"),
		"more spaces":     strings.NewReplacer("-- pgland:", " \t--\u00a0 pgland : ", "25%", "25 % ").Replace(refundSource),
		"upper case": strings.NewReplacer("pgland:check no_n", "PGLAND:Check NO_N", "effect webhook", "EFFECT Webhook",
			"accounts.status", "Accounts.STATUS").Replace(refundSource),
	} {
		expected := fmt.Sprintf("%#v", parse(t, refundSource))
		actual := fmt.Sprintf("%#v", parse(t, variant))
		assert.Equal(t, expected, strings.NewReplacer(`\r\n`, `\n`, `\r`, `\n`).Replace(actual), name)
	}
}

func TestQuotedTextKeepsItsLineEndings(t *testing.T) {
	t.Parallel()
	for _, fileEnding := range []string{"\n", "\r\n", "\r"} {
		for _, ending := range []string{"\n", "\r\n", "\r"} {
			sql := strings.ReplaceAll(`SELECT 'a|b', E'|', $$|$$ AS "a|"`, "|", ending)
			file := parse(t, sql+";"+fileEnding+"-- pgland:check a"+fileEnding+sql+fileEnding)
			assert.Equal(t, sql, file.Statements[0].SQL)
			assert.Equal(t, sql, file.Checks[0].SQL)
		}
	}
}

func TestFileWithoutDirectivesIsAllChange(t *testing.T) {
	t.Parallel()
	assert.Equal(t, &proposal.File{
		Drift:      proposal.Drift{Percent: proposal.DefaultDriftPercent},
		Statements: []proposal.Statement{{SQL: "DELETE FROM t", Line: 2}, {SQL: "SELECT 'é;'", Line: 4}},
	}, parse(t, "-- pgland will run this; checks follow later\n;DELETE FROM t /* c */ ;;\n\nSELECT 'é;' -- end"))
}

func TestDirectiveInsideStringIsText(t *testing.T) {
	t.Parallel()
	file := parse(t, "SELECT '\n-- pgland:check a\n', $x$\n-- pgland:bogus\n$x$, 1 AS \"\n-- pgland:drift none\n\"")
	assert.Len(t, file.Statements, 1)
	assert.Empty(t, file.Checks)
	assert.False(t, file.Drift.None)
}

func TestDirectiveEndsStatementWithoutSemicolon(t *testing.T) {
	t.Parallel()
	file := parse(t, "SELECT 'a'\n-- pgland:check a\nSELECT U&'b'\n-- pgland:check b\nSELECT 'c' -- pgland:check c\nSELECT 1")
	assert.Equal(t, "SELECT 'a'", file.Statements[0].SQL)
	assert.Len(t, file.Checks, 3)
}

func TestOverwriteFoldsIdentifiers(t *testing.T) {
	t.Parallel()
	file := parse(t, "-- pgland:overwrite Billing.\"Order Lines\".\"a.b\"\n-- pgland:overwrite order.user\n-- pgland:drift NONE\nSELECT 1")
	assert.Equal(t, []proposal.Overwrite{
		{Schema: "billing", Table: "Order Lines", Column: "a.b", Line: 1}, {Table: "order", Column: "user", Line: 2},
	}, file.Overwrites)
	assert.Equal(t, proposal.Drift{None: true}, file.Drift)
}

func TestNearMissOfDirectiveIsError(t *testing.T) {
	t.Parallel()
	for _, comment := range []string{
		"-- pgland check a", "-- pgland-check a", "-- pgland.check a", "-- pgland;check a", "--- pgland:check a", "-- -- pgland:check a",
		"/* pgland:check a */", "-- pglnad:check a", "-- pg_land:check a", "-- pg-land: check a", "-- pland:chek a", "-- pglandcheck a",
		"-- pgland：check a", "-- @pgland:check a", "-- \u200bpgland:check a", "-- TODO pgland:check a", "-- pgland chek a",
	} {
		requireError(t, "SELECT 1;\n"+comment+"\nSELECT 2;", 2, "resembles a directive")
	}
	requireError(t, "SELECT 1;\n/* a\n-- pgland:check a\n*/", 3, "resembles a directive")
}

func TestEffectWithoutItsColumnsIsRejected(t *testing.T) {
	t.Parallel()
	const prefix = "SELECT 1;\n-- pgland:effect webhook\nSELECT "
	requireError(t, prefix+"'key-' || id, to_jsonb(t) FROM t", 3, "no column named idempotency_key")
	requireError(t, prefix+"t.idempotency_key, body FROM t", 3, "no column named payload")
	for _, columns := range []string{"t.*", "idempotency_key, t.payload", "idempotency_key::text, payload(t)"} {
		_, err := proposal.Parse([]byte(prefix + columns + " FROM t"))
		require.NoError(t, err, columns)
	}
}

func TestFileThatLostItsLineBreaksIsRejected(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		"DELETE FROM t -- one row\nWHERE id = 1;\n",
		"DELETE FROM t WHERE id = 1;\n-- and its copy\nDELETE FROM u WHERE id = 1;\n",
		"-- pgland:title Erase\nDELETE FROM t WHERE id = 1;\n",
	} {
		_, err := proposal.Parse([]byte(text))
		require.NoError(t, err)
		requireError(t, strings.ReplaceAll(text, "\n", ""), 1, "restore the line breaks")
		requireError(t, strings.ReplaceAll(text, "\n", " ")+"\n", 1, "restore the line breaks")
	}
	_, err := proposal.Parse([]byte("UPDATE t SET a = '--' /* one row */ WHERE id = 1"))
	require.NoError(t, err)
}

func TestInvalidFileIsRejectedWithLine(t *testing.T) {
	t.Parallel()
	for text, message := range map[string]string{
		"-- pgland:chek a":                                     `unknown directive "pgland:chek"`,
		"-- pgland:":                                           "unknown directive",
		"-- pgland:check\nSELECT 1":                            "needs one name",
		"-- pgland:check a b\nSELECT 1":                        "needs one name",
		"-- pgland:effect https://x/y\nSELECT 1":               "needs one name",
		"-- pgland:check a":                                    "has no query",
		"-- pgland:change DELETE FROM t;":                      "takes no argument",
		"-- pgland:title":                                      "needs 1 to 200",
		"-- pgland:title a\x1b[2J":                             "control character",
		"-- pgland:drift 25":                                   "a percentage",
		"-- pgland:drift -1%":                                  "a percentage",
		"-- pgland:drift NaN%":                                 "a percentage",
		"-- pgland:overwrite balance":                          "TABLE.COLUMN",
		"-- pgland:overwrite a.b, a.c":                         "TABLE.COLUMN",
		"-- pgland:overwrite a.b c":                            "TABLE.COLUMN",
		"-- pgland:overwrite *.a":                              "TABLE.COLUMN",
		"SELECT 'é' FROM FROM":                                 "syntax error",
		"SELECT 'open\nrest":                                   "unterminated quoted string",
		"SELECT '\xff'":                                        "UTF-8",
		"SELECT 1\x00; DROP TABLE t":                           "NUL",
		"DELETE\u00a0FROM t":                                   "no-break",
		"DELETE FROM t WHERE id = :id":                         "psql variable",
		"UPDATE t SET a = ‘b c’":                               "typographic quotes",
		"UPDATE `t` SET a = 1":                                 "backtick",
		"CREATE VIEW v AS SELECT 1":                            "schema changes",
		"CREATE FUNCTION f() RETURNS int RETURN 1":             "pg_temp.f",
		"REFRESH MATERIALIZED VIEW v":                          "after the landing",
		"SET TRANSACTION READ ONLY":                            "transaction control",
		"CREATE TABLE t (a int)":                               "schema changes",
		"CREATE TABLE t (LIKE u, a int REFERENCES u)":          "schema changes",
		"SELECT 1 INTO b.t; ALTER TABLE a.t ADD a int":         "schema changes",
		"CREATE TEMP TABLE t () INHERITS (u)":                  "schema changes",
		"CREATE INDEX ON t (a)":                                "schema changes",
		"DROP TABLE IF EXISTS t":                               "schema changes",
		"CREATE TEMP TABLE t (); DROP TABLE public.t":          "cannot remove data",
		"DO $$ BEGIN ALTER TABLE t ADD a int; END $$":          "schema changes",
		"DO $$ BEGIN EXECUTE 'DROP TABLE t'; END $$":           "schema changes",
		"DO LANGUAGE plperl 'x'":                               "plpgsql",
		"DO $$ BEGIN TRUNCATE t; END $$":                       "use DELETE",
		"COPY t FROM STDIN":                                    "COPY",
		"SET ROLE admin":                                       "role changes",
		"RESET ROLE":                                           "role changes",
		"SET SESSION AUTHORIZATION admin":                      "role changes",
		"GRANT ALL ON t TO PUBLIC":                             "privileges",
		"RESET ALL":                                            "RESET ALL",
		"SET pgland.statement_index = 1":                       "pgland.statement_index",
		"SELECT set_config('transaction_timeout', '0', true)":  "transaction_timeout",
		"SELECT set_config('a' || 'b', '0', true)":             "string literal",
		"UPDATE pg_settings SET setting = '0'":                 "system catalogs",
		"LISTEN a":                                             "LISTEN",
		"DECLARE c CURSOR WITH HOLD FOR SELECT 1":              "WITH HOLD",
		"PREPARE p AS SELECT 1":                                "PREPARE",
		"DELETE FROM t WHERE id = $1":                          "parameter $1",
		"DELETE FROM pgland.verdicts":                          "schema pgland",
		"CALL pgland.close_gate('x')":                          "schema pgland",
		"DELETE FROM t USING pgland_new.t n":                   "only in checks and effects",
		"SELECT pg_catalog.pg_terminate_backend(1)":            "pg_terminate_backend",
		"SELECT * FROM dblink('a', 'b') t (a int)":             "dblink",
		"DO $$ DECLARE a int := lo_creat(1); BEGIN END $$":     "lo_creat",
		"DO $$ DECLARE a int; BEGIN a = lo_import('x'); END$$": "lo_import",
	} {
		requireError(t, "SELECT 1;\n"+text, 2, message)
	}
	for text, message := range map[string]string{
		"DELETE FROM t": "read-only query",
		"WITH d AS (DELETE FROM t RETURNING 1) TABLE d": "read-only",
		"SELECT pg_notify('a', 'b')":                    "put pg_notify under",
		"SELECT FROM t FOR UPDATE":                      "cannot lock rows",
		"SELECT 1 INTO TEMP t":                          "schema changes",
		"SELECT 1; SELECT 2":                            "takes one query",
		"SELECT 1 AS key, 2 AS payload":                 "idempotency_key",
	} {
		requireError(t, "SELECT 1;\n-- pgland:effect a\n"+text, 3, message)
	}
	requireError(t, "SELECT 1;\n-- pgland:check a\nSELECT 1;\n-- pgland:check A\nSELECT 1", 4, "duplicate check")
	requireError(t, "DO\n$$ BEGIN\n  PERFORM 1;\n  LISTEN t;\nEND $$", 4, "LISTEN")
	requireError(t, "SELECT 1,\n  lo_creat(1)", 2, "lo_creat")
	requireError(t, "CREATE FUNCTION pg_temp.f() RETURNS void LANGUAGE plpgsql AS $$ BEGIN\n  LISTEN t;\nEND $$", 2, "LISTEN")
	requireError(t, "-- pgland:check a\nSELECT 1", 0, "no change statement")
	requireError(t, "", 0, "no change statement")
}

func TestOrdinarySQLIsAccepted(t *testing.T) {
	t.Parallel()
	for _, source := range []string{
		"DROP TABLE IF EXISTS w; CREATE TEMP TABLE w AS SELECT 1 a; CREATE INDEX i ON w (a); ALTER TABLE w ADD PRIMARY KEY (a); " +
			"ANALYZE w; TRUNCATE w; DROP INDEX i; DROP TABLE w",
		"SELECT 1 INTO TEMP w; CREATE TABLE pg_temp.x (a int); DROP TABLE w, x",
		"SET LOCAL search_path = billing; SET CONSTRAINTS ALL DEFERRED; SELECT set_config('app.tenant', '7', true), nextval('s')",
		"MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED BY SOURCE THEN DELETE RETURNING merge_action()",
		"UPDATE t SET a = 1 RETURNING WITH (OLD AS o, NEW AS n) o.a, n.a",
		"DO $$ DECLARE r t%ROWTYPE; BEGIN r.a := 1; EXECUTE format('DELETE FROM %I', 't'); END $$",
		"DO $$ BEGIN EXECUTE 'DELETE FROM t WHERE id = $1' USING 1; END $$",
		"SELECT 1 NOT /* c */ IN (1) ORDER BY 1 NULLS -- c\n FIRST; SELECT 'a' -- c\n'b'",
		"DECLARE c CURSOR FOR SELECT 1; FETCH c; CLOSE c; CALL p(); SELECT U&'d\\0061t'",
	} {
		var statements []string
		for _, statement := range parse(t, source).Statements {
			statements = append(statements, statement.SQL)
		}
		assert.Equal(t, source, strings.Join(statements, "; "))
	}
}

func TestLimits(t *testing.T) {
	t.Parallel()
	requireError(t, strings.Repeat(" ", proposal.MaxSQLBytes+1), 0, "larger than the limit")
	requireError(t, strings.Repeat("SELECT 1;\n", proposal.MaxStatements+1), proposal.MaxStatements+1, "more than 10000 statements")
	checks := "SELECT 1;"
	for index := range proposal.MaxQueries + 1 {
		checks += fmt.Sprintf("\n-- pgland:check c%d\nSELECT 1;", index)
	}
	requireError(t, checks, 2*proposal.MaxQueries+2, "more than 100 checks")

	const depth = 50_000
	for _, source := range []string{
		"SELECT " + strings.Repeat("(", depth) + "1" + strings.Repeat(")", depth),
		"SELECT 1" + strings.Repeat("+1", depth),
		"SELECT 1" + strings.Repeat("::int", depth),
		"SELECT 1" + strings.Repeat(" UNION SELECT 1, 2", depth),
		"SELECT FROM a" + strings.Repeat(" JOIN a ON a AND a", depth),
		"SELECT " + strings.Repeat("CASE WHEN a THEN ", depth),
		"SELECT " + strings.Repeat("(", 100) + "1" + strings.Repeat(strings.Repeat("+1", 500)+")", 100),
	} {
		requireError(t, source, 1, "nests more than")
	}
	nestedComment := strings.Repeat("/*", depth) + strings.Repeat("*/", depth)
	for _, source := range []string{
		nestedComment + " SELECT 1",
		"DO $$ BEGIN " + nestedComment + " END $$",
		"SELECT 1" + strings.Repeat("/**/", depth),
		"SELECT 1" + strings.Repeat("+-", depth) + "1",
	} {
		requireError(t, source, 1, "more than 300 operator characters")
	}
	parse(t, "SELECT '"+nestedComment+"';\n--"+nestedComment)
	nestConditions := func(count int) string {
		return "DO $$ BEGIN " + strings.Repeat("IF true THEN ", count) + strings.Repeat("END IF; ", count) + "END $$"
	}
	parse(t, nestConditions(90))
	requireError(t, nestConditions(2000), 1, "nest more than 100 levels")
	requireError(t, "DO $$ DECLARE "+strings.Repeat("a int; ", 2000)+"BEGIN END $$", 1, "more than 1000 variables")
	// Long lists are flat.
	parse(t, "INSERT INTO t VALUES (0, 'a')"+strings.Repeat(", (-1, 'a'::text)", depth))
	parse(t, "SELECT CASE"+strings.Repeat(" WHEN a = 1 THEN 2", 5000)+" END WHERE a = 1"+strings.Repeat(" OR a = 2", 5000))
}

func FuzzParse(f *testing.F) {
	f.Add(refundSource)
	f.Add("DO $$ <<l>> DECLARE r record; a int[]; c CURSOR (k int) FOR SELECT k; BEGIN FOR r IN c(1) LOOP a[1] := r.x; END LOOP; " +
		"CASE 1 WHEN 1 THEN RAISE 'x %', 1 USING HINT = 'a'; END CASE; EXECUTE 'SELECT 1' INTO r; EXCEPTION WHEN others THEN RETURN; END $$")
	f.Add("SELECT 1;\n-- pgland:check a\nSELECT pgland_old.t.* FROM ONLY (pgland_old.t), (TABLE pgland_new.t *) t")
	f.Fuzz(func(t *testing.T, source string) {
		file, err := proposal.Parse([]byte(source))
		if err != nil {
			require.ErrorAs(t, err, new(*proposal.Error))
			return
		}
		for _, check := range file.Checks {
			parse(t, "SELECT 1;\n-- pgland:check a\nSELECT FROM ("+check.SQL+"\n) q")
			_, err := check.Rewrite(func(proposal.ImageReference) (string, error) { return "f()", nil })
			require.NoError(t, err)
		}
	})
}
