package install_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
)

func TestUninstallRefusesDuringASchemaStep(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	database.Exec(t, `INSERT INTO pgland.schema_cleanups (proposal_id, encrypted_step) VALUES ('unfinished', '')`)
	require.ErrorContains(t, install.Uninstall(t.Context(), database.AdminURL, false), "unfinished")
	require.NoError(t, install.CheckReady(t.Context(), database.Connect(t)))
}
