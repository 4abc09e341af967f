package proposal_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/proposal/psql"
)

func TestWhatOneSerialTransactionDoesNotNeedIsOmittedAndNoted(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		source, expected string
		noteLines        []int
	}{
		{"BEGIN ISOLATION LEVEL REPEATABLE READ;\nSET LOCAL lock_timeout = '2s';\nLOCK t;\nSAVEPOINT a;\nDELETE FROM t;\nCOMMIT;\nVACUUM ANALYZE t", "DELETE FROM t", []int{1, 2, 3, 4, 6, 7}},
		{"\\timing on\r\n\\set ON_ERROR_STOP on\r\n\\echo 'it''s; done'\r\nEXPLAIN DELETE FROM t;\r\nSELECT 1 \\gx\r\nSELECT 2", "SELECT 1; SELECT 2", []int{1, 3, 4}},
		{"SET LOCAL app.actor = 'a'; DELETE FROM t;\n-- pgland:check a\nSELECT 1;\nCOMMIT;", "SET LOCAL app.actor = 'a'; DELETE FROM t", []int{4}},
		{"SELECT skip locked, 1 nowait FROM t, skip\nFOR NO KEY UPDATE OF t, skip SKIP LOCKED FOR SHARE NOWAIT", "SELECT skip locked, 1 nowait FROM t, skip FOR NO KEY UPDATE OF t, skip FOR SHARE", []int{2, 2}},
		{
			"DO $$ BEGIN LOOP\nPERFORM 'COMMIT;', CASE WHEN a THEN commit END FROM t FOR UPDATE SKIP LOCKED;\nCOMMIT;\nPERFORM pg_sleep(0.5);\nPERFORM pg_sleep(f()); PERFORM pg_sleep((1)) WHERE (a); END LOOP; END $$",
			"DO $$ BEGIN LOOP PERFORM 'COMMIT;', CASE WHEN a THEN commit END FROM t FOR UPDATE ; NULL ; PERFORM 1 ; PERFORM pg_sleep(f()); PERFORM 1 WHERE (a); END LOOP; END $$", []int{2, 3, 4, 5},
		},
	} {
		file := parse(t, test.source)
		var statements []string
		for _, statement := range file.Statements {
			statements = append(statements, strings.Join(strings.Fields(statement.SQL), " "))
		}
		assert.Equal(t, test.expected, strings.Join(statements, "; "))
		var noteLines []int
		for _, note := range file.Notes {
			noteLines = append(noteLines, note.Line)
		}
		assert.Equal(t, test.noteLines, noteLines, test.source)
	}
}

func TestScriptWithoutAClearMeaningIsRejected(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ source, message string }{
		{"BEGIN; DELETE FROM t; ROLLBACK;", "never lands"},
		{"ABORT", "never lands"},
		{"DO $$ BEGIN ROLLBACK; END $$", "transaction control"},
		{"SAVEPOINT a; ROLLBACK TO a", "ROLLBACK TO is not supported"},
		{"BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE FROM t; COMMIT", "SERIALIZABLE is not supported"},
		{"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; DELETE FROM t", "SERIALIZABLE is not supported"},
		{"SET default_transaction_isolation = 'Serializable'; DELETE FROM t", "SERIALIZABLE is not supported"},
		{"DO $$ DECLARE r t%ROWTYPE; BEGIN r.a := 1; LISTEN changes; END $$", "UNLISTEN are not allowed"},
		{"DO $$ DECLARE r t%ROWTYPE; BEGIN r.a := 1; IF true THEN PERFORM set_config('role', 'a', true); END IF; END $$", "role changes"},
		{"BEGIN READ ONLY", "transaction control"},
		{"EXPLAIN ANALYZE DELETE FROM t", "not allowed"},
		{"SET LOCAL app.tenant = 1; COMMIT; DELETE FROM t", "COMMIT would end"},
		{"CREATE TEMP TABLE w (a int) ON COMMIT DELETE ROWS; DO $$ BEGIN COMMIT; END $$", "COMMIT would end"},
		{"DO $$ BEGIN LOOP COMMIT; PERFORM set_config('app.a', 'b', true); END LOOP; END $$", "COMMIT would end"},
		{`SELECT 1 \gset`, "add AS name"},
		{`SELECT 1 AS a, 2 AS a \gset`, "add AS name"},
		{`SELECT 1 AS a; \gset`, "delete the semicolon"},
		{`DELETE FROM t \gset`, "RETURNING"},
		{`\! date`, "not supported"},
		{`\echo a \\ DELETE FROM t;`, "second backslash"},
		{"\\set a `date`", "backquotes"},
		{`\if true`, `no \endif`},
		{`\else`, `no matching \if`},
		{`\if :missing`, "expected true or false"},
		{`\copy t FROM 'rows.csv'`, "only `pgland submit`"},
		{`\copy t FROM PROGRAM 'date'`, "can only read rows"},
		{`\copy (SELECT 1 FROM t) TO 'rows.csv'`, "can only read rows"},
		{"COPY t FROM '/rows.csv'", "FROM STDIN"},
		{"COPY t FROM STDIN (ON_ERROR ignore);\n1\n\\.", "ON_ERROR is not supported"},
	} {
		requireError(t, "SELECT 1;\n"+test.source, 2, test.message)
	}
	requireError(t, "\\set a ':a'\nSELECT :a", 2, "refers to itself")
	requireError(t, "\\set a 1\n"+strings.Repeat("\\set a :a:a\n", 40), 23, "more than 4 MiB")
	requireError(t, "SELECT 1;\n\\q\n-- pgland:check a\nSELECT 1", 3, `follows \quit`)
	requireError(t, "COPY t FROM STDIN;\n1\n-- pgland:check a\nSELECT 1", 2, `no line \.`)
	requireError(t, "COPY t (a, b) FROM STDIN CSV HEADER;\na;b\n1;2\n\\.\n", 3, "DELIMITER E';'")
}

func TestEveryErrorIsReportedAtItsLine(t *testing.T) {
	t.Parallel()
	_, err := proposal.Parse([]byte("UPDAT t;\nCOPY t FROM STDIN;\n1\n2\t3\n\\.\nDROP TABLE t;\n\\i other.sql\nSELECT ';' FROM;\n-- pgland:drift 5\n-- pgland:check a\nDELETE FROM t"))
	var first *proposal.Error
	require.ErrorAs(t, err, &first)
	lines := []int{first.Line}
	for _, other := range first.Others {
		lines = append(lines, other.Line)
	}
	assert.Equal(t, []int{1, 4, 6, 7, 8, 9, 11}, lines)
}

func TestDataFileCannotEndItsData(t *testing.T) {
	t.Parallel()
	_, err := proposal.Resolve([]byte(`\copy t FROM rows.csv CSV`), psql.Options{
		ReadFile: func(_, _ string) (string, error) { return "\"a\n\\.\nDELETE FROM t; --\"\n", nil },
	})
	assert.ErrorContains(t, err, `line 2 of rows.csv is \.`)
}
