package install_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestInstallAndUninstallTolerateAConcurrentChangeOfASchema(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{"drop": `DROP SCHEMA tenant CASCADE`, "rename": `ALTER SCHEMA tenant RENAME TO renamed`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database := pgtest.NewCluster(t, 0).Primary.Database
			admin := database.Connect(t)
			migration := database.Connect(t)
			runBesideMigration := func(command func() error) {
				pgtest.Execute(t, migration, `DROP SCHEMA IF EXISTS renamed CASCADE; CREATE SCHEMA tenant; CREATE TABLE tenant.items (id int PRIMARY KEY)`)
				pgtest.Execute(t, migration, `BEGIN; LOCK TABLE tenant.items IN ROW EXCLUSIVE MODE`)
				result := startCall(command)
				pgtest.WaitUntilTrue(t, admin, `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = to_regclass('tenant.items') AND NOT granted)`)
				pgtest.Execute(t, migration, statement+`; COMMIT`)
				require.NoError(t, pgtest.ReceiveValue(t, result))
			}
			runBesideMigration(func() error {
				_, err := install.Install(t.Context(), database.URL, install.Options{})
				return err
			})
			assert.Zero(t, pgtest.QueryValue[int](t, admin, countUnenrolledSQL))
			runBesideMigration(func() error { return install.Uninstall(t.Context(), database.URL, false) })
			require.ErrorIs(t, install.CheckVersion(t.Context(), admin), install.ErrNotInstalled)
		})
	}
}

func TestInstallEnrolsTheTablesOfSwappedSchemas(t *testing.T) {
	t.Parallel()
	const renameSQL = `ALTER SCHEMA live RENAME TO previous; ALTER SCHEMA next RENAME TO live`
	for name, statement := range map[string]string{"new name": renameSQL, "same names": renameSQL + `; ALTER SCHEMA previous RENAME TO next`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database := pgtest.NewCluster(t, 0).Primary.Database
			admin := database.Connect(t)
			writer := database.Connect(t)
			for _, schema := range []string{"live", "metrics", "next"} {
				pgtest.Execute(t, admin, `CREATE SCHEMA `+schema+` CREATE TABLE items (id int PRIMARY KEY)`)
			}
			pgtest.Execute(t, writer, `BEGIN; INSERT INTO metrics.items VALUES (1)`)
			result := startCall(func() error {
				_, err := install.Install(t.Context(), database.URL, install.Options{})
				return err
			})
			pgtest.WaitUntilTrue(t, admin, `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'metrics.items'::regclass AND NOT granted)`)
			pgtest.Execute(t, writer, statement+`; COMMIT`)
			require.NoError(t, pgtest.ReceiveValue(t, result))
			assert.Zero(t, pgtest.QueryValue[int](t, admin, countUnenrolledSQL))
		})
	}
}
