package proposal_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/proposal/psql"
)

func TestScriptThatPsqlWouldRunDifferentlyIsRejected(t *testing.T) {
	t.Parallel()
	for source, expected := range map[string]string{
		"BEGIN;\nDELETE FROM t;\n-- COMMIT;":                                              "has no COMMIT",
		"BEGIN;\nDELETE FROM t;\n\\quit\nCOMMIT;":                                         "has no COMMIT",
		"BEGIN; DELETE FROM t; COMMIT AND CHAIN; DELETE FROM u;":                          "has no COMMIT",
		"BEGIN; DELETE FROM t;\n-- pgland:check a\nSELECT 1 LIMIT 0":                      "has no COMMIT",
		"\\set AUTOCOMMIT off\nDELETE FROM t; COMMIT; DELETE FROM u;":                     "has no COMMIT",
		"-- pgland:target t append\n-- pgland:target t\nDELETE FROM t":                    "duplicate pgland:target",
		"DELETE FROM t; -- again\n\\g":                                                    "would repeat the previous statement",
		"DELETE FROM t \\g\n\\g":                                                          "would repeat the previous statement",
		"DELETE FROM t;\n\\set count :ROW_COUNT":                                          "own variable ROW_COUNT",
		"DELETE FROM t;\n\\echo :ROW_COUNT \\q\nDELETE FROM u":                            "a second backslash",
		"\\set AUTOCOMMIT off\nSET lock_timeout = 1;\n\\set AUTOCOMMIT on\nDELETE FROM t": "has no COMMIT",
		"DELETE FROM t WHERE :{?USER}":                                                    "own variable USER",
	} {
		_, err := proposal.Parse([]byte(source))
		assert.ErrorContains(t, err, expected, source)
	}
}

func TestIgnoredStatementAfterTheLastCommitNeedsNoCommit(t *testing.T) {
	t.Parallel()
	_, err := proposal.Parse([]byte("\\set AUTOCOMMIT off\nDELETE FROM t; COMMIT; SET lock_timeout = 1;"))
	assert.NoError(t, err)
}

func TestCommitUnderAnExceptionClauseIsRejected(t *testing.T) {
	t.Parallel()
	const handler = " EXCEPTION WHEN others THEN "
	for body, isRejected := range map[string]bool{
		"BEGIN DELETE FROM t; COMMIT;" + handler + "NULL; END":                                             true,
		"BEGIN LOOP BEGIN DELETE FROM t; COMMIT; END; END LOOP;" + handler + "RAISE; END":                  true,
		"BEGIN COMMIT AND CHAIN; <<a>> DECLARE n int; BEGIN NULL; END a;" + handler + "NULL; END":          true,
		"BEGIN BEGIN DELETE FROM t;" + handler + "COMMIT; END;" + handler + "NULL; END":                    true,
		"BEGIN IF true THEN COMMIT; END IF; CASE WHEN true THEN NULL; END CASE;" + handler + "NULL; END":   true,
		"BEGIN DELETE FROM t;" + handler + "COMMIT; END":                                                   false,
		"BEGIN LOOP BEGIN DELETE FROM t;" + handler + "NULL; END; COMMIT; END LOOP; END":                   false,
		"BEGIN LOOP COMMIT; BEGIN DELETE FROM t;" + handler + "NULL; END; END LOOP; END":                   false,
		"BEGIN COMMIT; DECLARE n int; BEGIN DELETE FROM t;" + handler + "NULL; END; END":                   false,
		"BEGIN COMMIT; DECLARE BEGIN DELETE FROM t;" + handler + "NULL; END; END":                          false,
		"BEGIN COMMIT; <<a>> BEGIN DELETE FROM t;" + handler + "NULL; END a; END":                          false,
		"BEGIN COMMIT; IF true THEN BEGIN DELETE FROM t;" + handler + "NULL; END; END IF; END":             false,
		"BEGIN COMMIT; BEGIN IF true THEN NULL; END IF; LOOP EXIT; END LOOP;" + handler + "NULL; END; END": false,
		"BEGIN COMMIT; BEGIN UPDATE t SET a = CASE WHEN b THEN 1 ELSE 2 END;" + handler + "NULL; END; END": false,
		"BEGIN DELETE FROM t; COMMIT; IF false THEN RAISE EXCEPTION 'EXCEPTION WHEN'; END IF; END":         false,
		"BEGIN COMMIT; UPDATE t SET a = CASE WHEN b THEN exception WHEN c THEN 2 END; END":                 false,
		"BEGIN UPDATE t SET a = CASE WHEN b THEN commit ELSE commit END;" + handler + "NULL; END":          false,
	} {
		_, err := proposal.Parse([]byte("DO $$ " + body + " $$"))
		if isRejected {
			assert.ErrorContains(t, err, "inside a block with an EXCEPTION clause", body)
		} else {
			assert.NoError(t, err, body)
		}
	}
}

func TestCallThatCommitsUnderAnExceptionClauseIsRejected(t *testing.T) {
	t.Parallel()
	const definitions = `CREATE PROCEDURE pg_temp."Commits"() LANGUAGE plpgsql AS 'BEGIN DELETE FROM t; COMMIT; END';
		CREATE PROCEDURE pg_temp.delegates() LANGUAGE plpgsql AS 'BEGIN CALL pg_temp."Commits"(); END';
		CREATE PROCEDURE pg_temp.deletes() LANGUAGE plpgsql AS 'BEGIN DELETE FROM t; END';`
	for body, isRejected := range map[string]bool{
		`CALL pg_temp."Commits"(); EXCEPTION WHEN others THEN NULL;`:                           true,
		`CALL pg_temp.Delegates(); EXCEPTION WHEN others THEN NULL;`:                           true,
		`CALL pg_temp.deletes(); EXCEPTION WHEN others THEN NULL;`:                             false,
		`CALL pg_temp.delegates(); BEGIN DELETE FROM t; EXCEPTION WHEN others THEN NULL; END;`: false,
	} {
		_, err := proposal.Parse([]byte(definitions + "DO $$ BEGIN " + body + " END $$"))
		if isRejected {
			assert.ErrorContains(t, err, "inside a block with an EXCEPTION clause", body)
		} else {
			assert.NoError(t, err, body)
		}
	}
}

func TestTransactionStateIsFoundInNestedBodiesButNotInData(t *testing.T) {
	t.Parallel()
	for code, expected := range map[string]string{
		`BEGIN DO $$ BEGIN SET LOCAL app.actor = 1; END $$; END`:                                             "SET LOCAL",
		`BEGIN DO LANGUAGE plpgsql 'BEGIN SET CONSTRAINTS ALL DEFERRED; END'; END`:                           "SET CONSTRAINTS",
		`BEGIN CREATE FUNCTION pg_temp.f() RETURNS void LANGUAGE sql AS 'SET LOCAL a.b = 1'; END`:            "SET LOCAL",
		`BEGIN DO 'BEGIN END'; INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET a = 'on commit'; END`: "",
	} {
		assert.Equal(t, expected, proposal.ListCodeWords(code).FindTransactionState(false), code)
	}
}

func TestDataFileWithAnAmbiguousEndIsRejected(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ options, data, expected string }{{"", `a\`, "ends in a backslash"}, {"CSV", "a\n\\.\n", "would end the data"}} {
		_, err := proposal.Resolve([]byte(`\copy t FROM 'file' `+test.options), psql.Options{ReadFile: func(_, _ string) (string, error) { return test.data, nil }})
		assert.ErrorContains(t, err, test.expected)
	}
}

func TestVariablesThatChangeExecutionAreFollowedOrRejected(t *testing.T) {
	t.Parallel()
	const statements = "\nDELETE FROM t\nWHERE id = 1;"
	for commands, expected := range map[string]string{
		`\set SINGLELINE on`:                          "SINGLELINE",
		`\set SINGLELINE`:                             "SINGLELINE",
		"\\set name SINGLELINE\n\\set :name 1":        "SINGLELINE",
		`\set SINGLESTEP yes`:                         "SINGLESTEP",
		"\\set name AUTOCOMMIT\n\\set :name off":      "AUTOCOMMIT",
		"\\set name AUTOCOMMIT\n\\unset :name":        "AUTOCOMMIT",
		`\unset AUTOCOMMIT`:                           "has no COMMIT",
		"\\set SINGLELINE off\n\\unset SINGLESTEP":    "",
		"\\if false\n\\set SINGLELINE on\n\\endif":    "",
		"\\set 'AUTOCOMMIT' on\n\\set FETCH_COUNT 10": "",
	} {
		_, err := proposal.Parse([]byte(commands + statements))
		if expected == "" {
			assert.NoError(t, err, commands)
		} else {
			assert.ErrorContains(t, err, expected, commands)
		}
	}
	_, err := psql.Resolve(statements, psql.Options{Assignments: []string{"SINGLELINE=on"}})
	assert.ErrorContains(t, err, "SINGLELINE")
}
