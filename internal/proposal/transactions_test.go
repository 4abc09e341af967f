package proposal_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/psql"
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
