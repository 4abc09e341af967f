package doctor_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestFullDiskIsAnError(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary
	database := installtest.InstallInto(t, node.Database, itemsSchema)
	require.NotContains(t, findProblems(t, database.AdminURL), "disk_space")

	// On a full disk, pgland_shadow.list_volumes cannot write its scratch file.
	scratchDirectory := filepath.Join(node.Instance.DataDirectory, "pg_stat_tmp")
	require.NoError(t, os.Chmod(scratchDirectory, 0o500))
	defer func() { assert.NoError(t, os.Chmod(scratchDirectory, 0o700)) }()
	for _, url := range []string{database.AdminURL, database.ServiceURL} {
		assert.Contains(t, findProblems(t, url)["disk_space"], "error: the primary has 0 bytes free")
	}
}
