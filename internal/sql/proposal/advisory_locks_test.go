package proposal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSessionAdvisoryLockLastsUntilTheCommit(t *testing.T) {
	t.Parallel()
	file, err := Parse([]byte("SELECT pg_advisory_lock(1, hashtext('fees'));\nDELETE FROM t;\nSELECT pg_advisory_unlock(1, hashtext('fees'))"))
	require.NoError(t, err)
	require.Equal(t, []Statement{{SQL: "SELECT pg_catalog.pg_advisory_xact_lock( 1, hashtext('fees'))", Line: 1}, {SQL: "DELETE FROM t", Line: 2}}, file.Statements)
	for _, source := range []string{"SELECT pg_advisory_lock(id) FROM t", "SELECT pg_advisory_unlock(take_key())", "SELECT pg_advisory_lock(1) AS taken \\gset"} {
		_, err = Parse([]byte(source))
		require.Error(t, err, source)
	}
}
