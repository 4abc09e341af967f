package proposal_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/proposal/psql"
)

func TestResolvedScriptIsValidWithoutItsAssignments(t *testing.T) {
	t.Parallel()
	options := psql.Options{Assignments: []string{"USER=a'd\\a\r\n", "target=author", "mode=off"}}
	for _, command := range []string{`\set author :USER`, `\set :target :USER`, "\\set SINGLELINE :mode\n\\set author :USER"} {
		script, err := proposal.Resolve([]byte(command+"\nINSERT INTO notes VALUES (:'author');"), options)
		require.NoError(t, err)
		file, err := proposal.Parse([]byte(script.Text))
		require.NoError(t, err, command)
		assert.Contains(t, file.Statements[0].SQL, `a''d\\a`)
		assert.Len(t, file.Statements, 1)
	}
}

func TestControlVariablesHaveTheDefaultsOfPsql(t *testing.T) {
	t.Parallel()
	for source, expected := range map[string]string{
		"\\if :{?ON_ERROR_ROLLBACK}\nSELECT 1;\n\\else\nSELECT 2;\n\\endif":  "SELECT 1",
		"SELECT :'AUTOCOMMIT', :FETCH_COUNT":                                 "SELECT 'on', 0",
		"\\set ON_ERROR_STOP\nSELECT :'ON_ERROR_STOP'":                       "SELECT 'on'",
		"\\set ECHO all\n\\unset ECHO\nSELECT :'ECHO', :{?ECHO}":             "SELECT 'none', TRUE",
		"\\unset SHOW_ALL_RESULTS\nSELECT :'SHOW_ALL_RESULTS', :{?HISTFILE}": "SELECT 'off', FALSE",
	} {
		script, err := proposal.Resolve([]byte(source), psql.Options{})
		require.NoError(t, err)
		assert.Contains(t, script.Text, expected)
	}
}
