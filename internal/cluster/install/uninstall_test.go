package install_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestUninstallRefusesDuringASchemaStep(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	database.Exec(t, `INSERT INTO pgland.schema_cleanups (proposal_id, encrypted_step) VALUES ('unfinished', '')`)
	require.ErrorContains(t, install.Uninstall(t.Context(), database.AdminURL, false), "unfinished")
	require.NoError(t, install.CheckReady(t.Context(), database.Connect(t)))
}

func TestUninstallDropsTheSlotOfAFormerPrimary(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1, postgres.Settings{"synchronous_standby_names": ""})
	former := cluster.Primary
	installtest.InstallInto(t, former.Database, "")
	former.Exec(t, `SELECT pg_create_logical_replication_slot(name, 'pgoutput') FROM unnest('{pgland_feed_earlier, analytics}'::text[]) name`)
	former.Stop(t)
	cluster.Standbys[0].Promote(t)
	require.NoError(t, former.Instance.WriteFile("standby.signal", ""))
	former.Start(t)
	require.NoError(t, install.Uninstall(t.Context(), cluster.URL, false))
	require.Equal(t, []string{"analytics"}, pgtest.QueryValue[[]string](t, former.Connect(t), `SELECT array_agg(slot_name::text) FROM pg_replication_slots`))
}
