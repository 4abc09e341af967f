package proposal

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVariableOfGsetIsRejectedWhereNoExecutionComputesIt(t *testing.T) {
	t.Parallel()
	for _, use := range []string{
		`\set b :a`, `\unset a`, "\\if :a\n\\endif", `SELECT :{?a}`, `SET app.tenant = :'a'`, "-- pgland:check b\nSELECT :a",
		"-- pgland:check b\nSELECT 1 AS b \\gset", "-- pgland:migration\nALTER TABLE t ALTER b SET DEFAULT :a",
	} {
		_, err := Parse([]byte("SELECT 1 AS a \\gset\n" + use))
		fileError, isFileError := errors.AsType[*Error](err)
		require.True(t, isFileError, use)
		require.Contains(t, fileError.Message, `\gset`, use)
		require.Greater(t, fileError.Line, 1, use)
	}
}

func TestMigrationKeepsGsetInItsChange(t *testing.T) {
	t.Parallel()
	const change = "SELECT 1 AS a \\gset\nUPDATE t SET b = :a, c = :'a';\n"
	file, err := Parse([]byte("-- pgland:migration\n" + change + "CREATE INDEX ON t (b) \\g\n-- end"))
	require.NoError(t, err)
	require.Equal(t, "\n"+change+"\n-- end", file.Migration.Sections[0].ChangeSource)
}
