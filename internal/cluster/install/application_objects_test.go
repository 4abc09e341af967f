package install_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestInstallAndUninstallFireNoEventTriggerOfTheApplication(t *testing.T) {
	t.Parallel()
	database := pgtest.NewCluster(t, 0).Primary.Database
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `CREATE TABLE ddl_log (tag text);
		CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO ddl_log VALUES (TG_TAG); END';
		CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl();
		CREATE EVENT TRIGGER log_login ON login EXECUTE FUNCTION log_ddl()`)
	_, err := install.Install(t.Context(), database.URL, install.Options{})
	require.NoError(t, err)
	require.NoError(t, install.Uninstall(t.Context(), database.URL, false))
	assert.Zero(t, pgtest.QueryValue[int](t, admin, `SELECT count(*) FROM ddl_log`))
}

func TestInstallAcceptsTablesOfTheDatabaseOwnerRole(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY)`)
	database.Exec(t, `ALTER TABLE accounts OWNER TO pg_database_owner; ALTER DATABASE `+database.Name+` OWNER TO app`)
	database.Install(t)
	assert.True(t, pgtest.QueryValue[bool](t, database.Connect(t), `SELECT pg_has_role('app', pgland.get_dump_role(), 'USAGE')`))
}
