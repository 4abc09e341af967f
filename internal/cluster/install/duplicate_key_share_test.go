package install_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/doctor"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestInstallRemovesOnlyIdenticalKeyShares(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	admin := database.Connect(t)
	restoreKeyShare := func(source *installtest.Database) error {
		runProgram(t, database.Database, "pg_restore", "--data-only", "--disable-triggers", createDump(t, source, "--table=pgland.key_share"))
		findings, err := doctor.Run(t.Context(), database.AdminURL)
		require.NoError(t, err)
		assert.Contains(t, fmt.Sprint(findings), "pgland.key_share has 2 rows")
		_, err = install.Install(t.Context(), database.AdminURL, install.Options{IsRestored: true})
		return err
	}
	const getKeySQL = `SELECT pgland.get_encryption_key()`
	expectedKey := pgtest.QueryValue[[]byte](t, admin, getKeySQL)
	require.NoError(t, restoreKeyShare(database))
	assert.Equal(t, expectedKey, pgtest.QueryValue[[]byte](t, admin, getKeySQL))
	_, err := admin.Exec(t.Context(), `SET LOCAL session_replication_role = replica; DELETE FROM pgland.key_share`)
	require.ErrorContains(t, err, "cannot be changed")

	require.ErrorContains(t, restoreKeyShare(installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, "")), "2 different rows")
	assert.Equal(t, 2, pgtest.QueryValue[int](t, admin, `SELECT count(DISTINCT share) FROM pgland.key_share`))
}
