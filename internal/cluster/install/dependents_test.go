package install_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestUninstallKeepsObjectsThatReferToPgland(t *testing.T) {
	t.Parallel()
	database := newOwnCluster(t)
	database.Exec(t, `CREATE TABLE balances (id int PRIMARY KEY, is_landed bool DEFAULT pgland.is_runner());
		CREATE FUNCTION skip_landings() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ASSERT NOT pgland.is_runner(); RETURN NULL; END';
		CREATE TRIGGER audit AFTER UPDATE ON balances FOR EACH ROW WHEN (NOT pgland.is_runner()) EXECUTE FUNCTION skip_landings();
		CREATE POLICY pgland_only ON balances AS RESTRICTIVE USING (pgland.is_runner());
		CREATE VIEW landings AS SELECT id FROM pgland.proposals`)
	err := install.Uninstall(t.Context(), database.AdminURL, true)
	for _, expected := range []string{"column is_landed", "function public.skip_landings()", "trigger audit", "policy pgland_only", "view public.landings"} {
		require.ErrorContains(t, err, expected)
	}
	require.True(t, pgtest.QueryValue[bool](t, database.Connect(t), `SELECT EXISTS (SELECT FROM pg_trigger WHERE tgname = 'pgland_write')`))

	database.Exec(t, `DROP TABLE balances; DROP FUNCTION skip_landings; DROP VIEW landings`)
	require.NoError(t, install.Uninstall(t.Context(), database.AdminURL, true))
}
