package install_test

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const isInstallerWaitingSQL = `SELECT EXISTS (SELECT FROM pg_stat_activity
	WHERE datname = current_database() AND application_name = 'pgland_install' AND (wait_event_type = 'Lock' OR query LIKE '%SET LOCAL lock_timeout%'))`

func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

// newOwnCluster returns an installation whose logins no other test uses.
func newOwnCluster(t *testing.T) *installtest.Database {
	t.Helper()
	return installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, `CREATE TABLE accounts (id int PRIMARY KEY)`)
}

func TestUpgradeTerminatesBlockingSessionsOfOldServers(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	database.Exec(t, `UPDATE pgland.function_set SET checksum = 'other'`)
	server := pgtest.Connect(t, database.ServiceURL)
	pgtest.Execute(t, server, `BEGIN; SELECT FROM pgland.proposals, pgland.enrolment`)
	idleServer := pgtest.Connect(t, database.ServiceURL)

	summary, err := install.Install(t.Context(), database.AdminURL, install.Options{})
	require.NoError(t, err)
	assert.True(t, summary.HasReplacedFunctions)
	require.Error(t, server.Ping(t.Context()))
	require.NoError(t, idleServer.Ping(t.Context()))
}

func TestUpgradeWaitsForCustomersBeforeItStopsOldServers(t *testing.T) {
	t.Parallel()
	installtest.NewDatabase(t, "") // It creates the logins.
	database := newVersion19Database(t)
	admin := database.Connect(t)
	customer := database.Connect(t)
	pgtest.Execute(t, customer, `BEGIN; UPDATE accounts SET balance = 1`)
	result := startCall(func() error {
		_, err := install.Install(t.Context(), database.URL, install.Options{})
		return err
	})
	pgtest.WaitUntilTrue(t, admin, `SELECT EXISTS (SELECT FROM pg_stat_activity
		WHERE datname = current_database() AND application_name = 'pgland_install' AND query LIKE '%LOCK TABLE ONLY public.accounts%')`)
	assert.Equal(t, 19, pgtest.QueryValue[int](t, admin, `SELECT max(version) FROM pgland.migrations`))
	pgtest.Execute(t, customer, `COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, result))
}

func TestInstallKeepsTheClusterSize(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1)
	for _, requestedSize := range []int{1, 0} {
		summary, err := install.Install(t.Context(), cluster.Primary.URL, install.Options{ClusterSize: requestedSize})
		require.NoError(t, err)
		assert.Equal(t, 1, summary.ClusterSize)
	}
}

func TestInstallReadsRoleNamesAsUTF8(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary // Other tests' databases could not read the role's name.
	node.Exec(t, `CREATE DATABASE latin ENCODING LATIN1 LOCALE_PROVIDER libc LOCALE 'C' TEMPLATE template0`)
	url := node.URL + "&dbname=latin"
	pgtest.Execute(t, pgtest.Connect(t, url), `CREATE ROLE U&"jos\00e9"`)
	_, err := install.Install(t.Context(), url, install.Options{Roles: []string{"josé"}})
	require.ErrorContains(t, err, "does not convert the names of logins to the encoding LATIN1")
}

func TestInstallerCanLoseTheSuperuserAttribute(t *testing.T) {
	t.Parallel()
	database := pgtest.NewCluster(t, 0).Primary.Database
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `CREATE ROLE dba LOGIN SUPERUSER PASSWORD 'dba'`)
	_, err := install.Install(t.Context(), database.GetRoleURL("dba", "dba"), install.Options{})
	require.NoError(t, err)
	const countDependencies = `SELECT count(*) FROM pg_shdepend WHERE refobjid = 'dba'::regrole`
	assert.Zero(t, pgtest.QueryValue[int](t, admin, countDependencies))

	// An earlier release left its objects to the installer.
	pgtest.Execute(t, admin, `SET event_triggers = off; ALTER SCHEMA pgland OWNER TO dba; ALTER TABLE pgland.effects OWNER TO dba;
		ALTER FUNCTION pgland.handle_ddl_event OWNER TO dba; ALTER EVENT TRIGGER pgland_drop OWNER TO dba; ALTER PUBLICATION pgland_keyed OWNER TO dba;
		ALTER VIEW pgland.enrolment OWNER TO dba; ALTER MATERIALIZED VIEW pgland.secret_key OWNER TO dba; ALTER ROLE dba NOSUPERUSER; RESET event_triggers`)
	_, err = install.Install(t.Context(), database.URL, install.Options{})
	require.NoError(t, err)
	pgtest.Execute(t, admin, `CREATE TABLE orders (id int PRIMARY KEY); DROP ROLE dba`)
}

func TestOwnerChangeWaitsForNoCustomer(t *testing.T) {
	t.Parallel()
	database := newOwnCluster(t)
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `CREATE ROLE dba SUPERUSER; SET event_triggers = off;
		ALTER TABLE pgland.gate OWNER TO dba; ALTER TABLE pgland.gate_tickets OWNER TO dba; ALTER VIEW pgland.ticket_view OWNER TO dba; RESET event_triggers`)
	customer := database.Connect(t)
	pgtest.Execute(t, customer, `BEGIN; INSERT INTO accounts VALUES (1); SET CONSTRAINTS ALL IMMEDIATE`)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := install.Install(ctx, database.AdminURL, install.Options{})
	require.NoError(t, err)
	pgtest.Execute(t, admin, `DROP ROLE dba`)
	pgtest.Execute(t, customer, `INSERT INTO accounts VALUES (2); COMMIT`)
	assert.Equal(t, []string{"10"}, pgtest.QueryValue[[]string](t, admin, `SELECT array_agg(DISTINCT role::text)
		FROM pg_class c JOIN pg_type t ON c.reltype IN (t.oid, t.typelem), aclexplode(relacl), unnest(ARRAY[relowner, typowner, grantor]) role
		WHERE c.oid IN ('pgland.gate'::regclass, 'pgland.gate_tickets'::regclass)`))
}

func TestInstallRecreatesEventTriggersAndPublications(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	expected := describeSchema(t, database)
	database.Exec(t, `SET event_triggers = off; DROP EVENT TRIGGER pgland_ddl_end; DROP PUBLICATION pgland_keyed, pgland_keyless`)
	database.Install(t)
	assert.Equal(t, expected, describeSchema(t, database))
}

func TestUninstallFailsNoMigration(t *testing.T) {
	t.Parallel()
	database := newOwnCluster(t)
	migration := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, migration, `BEGIN; CREATE TABLE orders (id int)`)
	result := startCall(func() error { return install.Uninstall(t.Context(), database.AdminURL, false) })
	pgtest.WaitUntilTrue(t, database.Connect(t), isInstallerWaitingSQL)
	pgtest.Execute(t, pgtest.Connect(t, database.AppURL), `SET lock_timeout = '20s'; CREATE TABLE invoices (id int PRIMARY KEY)`)
	pgtest.Execute(t, migration, `ALTER TABLE orders ADD PRIMARY KEY (id); COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, result))
}

func TestCreateTableSurvivesTheRemovalOfItsPublication(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `BEGIN; SET LOCAL event_triggers = off; DROP PUBLICATION pgland_keyed`)
	customer := pgtest.Connect(t, database.AppURL)
	result := startCall(func() error {
		_, err := customer.Exec(t.Context(), `CREATE TABLE invoices (id int PRIMARY KEY)`)
		return err
	})
	pgtest.WaitUntilTrue(t, database.Connect(t), `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'object')`)
	pgtest.Execute(t, admin, `COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, result))
}

func TestUninstallToleratesASchemaThatAServerDrops(t *testing.T) {
	t.Parallel()
	database := newOwnCluster(t)
	database.Exec(t, `CREATE SCHEMA pgland_shadow_1`)
	reader := database.Connect(t)
	pgtest.Execute(t, reader, `BEGIN; SELECT FROM pgland.audit_events`)
	result := startCall(func() error { return install.Uninstall(t.Context(), database.AdminURL, true) })
	admin := database.Connect(t)
	pgtest.WaitUntilTrue(t, admin, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'pgland_install' AND query LIKE '%DROP SCHEMA%')`)
	pgtest.Execute(t, admin, `DROP SCHEMA pgland_shadow_1`)
	pgtest.Execute(t, reader, `COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, result))
	assert.Zero(t, pgtest.QueryValue[int](t, admin, `SELECT count(*) FROM pg_namespace WHERE starts_with(nspname, 'pgland')`))
}

func TestSchemaOnlyCopyCanBeUninstalled(t *testing.T) {
	t.Parallel()
	database := newOwnCluster(t)
	dumpPath := filepath.Join(t.TempDir(), "dump")
	runProgram(t, database.Database, "pg_dump", "--schema-only", "--format=custom", "--file", dumpPath)
	require.NoError(t, install.Uninstall(t.Context(), database.AdminURL, false))
	database.Exec(t, `DROP TABLE accounts`)
	runProgram(t, database.Database, "pg_restore", "--no-privileges", "--single-transaction", dumpPath)

	_, err := install.Install(t.Context(), database.AdminURL, install.Options{})
	require.ErrorContains(t, err, "run `pgland uninstall --force` first")
	require.NoError(t, install.Uninstall(t.Context(), database.AdminURL, true))
	database.Install(t)
}

func TestRoleWithoutLoginCanStillDump(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	backupRole := pgtest.NewName("backup")
	database.Exec(t, `CREATE ROLE `+backupRole+`; GRANT SELECT ON ALL TABLES IN SCHEMA public TO `+backupRole+`; SELECT pgland.update_dump_members()`)
	output, err := exec.CommandContext(t.Context(), database.Instance.Binaries.GetPath("pg_dump"), "--dbname", database.URL, "--role", backupRole).CombinedOutput()
	require.NoError(t, err, "%.500s", output)
}

func TestMemberThatRowSecurityRestrictsInheritsNoDumpRole(t *testing.T) {
	t.Parallel()
	database := newOwnCluster(t)
	admin := database.Connect(t)
	const canReadSQL = `SELECT has_table_privilege('analyst', 'pgland.proposals', 'SELECT')`
	pgtest.Execute(t, admin, `ALTER TABLE accounts ENABLE ROW LEVEL SECURITY; CREATE ROLE readers BYPASSRLS; GRANT SELECT ON accounts TO readers;
		CREATE ROLE analyst LOGIN IN ROLE readers; SELECT pgland.update_dump_members()`)
	assert.True(t, pgtest.QueryValue[bool](t, admin, canReadSQL), "SET ROLE shows the member every row")
	pgtest.Execute(t, admin, `GRANT readers TO analyst WITH SET FALSE; SELECT pgland.update_dump_members()`)
	assert.False(t, pgtest.QueryValue[bool](t, admin, canReadSQL))
}

func TestSchemaIsRestoredFromAFullDump(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE history (note text)`)
	dumpPath := filepath.Join(t.TempDir(), "dump")
	runProgram(t, database.Database, "pg_dump", "--format=custom", "--file", dumpPath)
	database.Exec(t, `DROP TABLE accounts, history`)
	runProgram(t, database.Database, "pg_restore", "--schema=public", "--single-transaction", dumpPath)
	assert.Zero(t, pgtest.QueryValue[int](t, database.Connect(t), countUnenrolledSQL))
}

func TestRoleRestoresItsOwnTable(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	owner := connectNewRole(t, database, `CREATE SCHEMA billing AUTHORIZATION %s`)
	pgtest.Execute(t, owner, `CREATE TABLE billing.invoices (id int PRIMARY KEY)`)
	dumpPath := filepath.Join(t.TempDir(), "dump")
	runProgram(t, database.Database, "pg_dump", "--format=custom", "--table=billing.invoices", "--file", dumpPath)
	pgtest.Execute(t, owner, `DROP TABLE billing.invoices`)
	output, err := runAs(t, database.Database, owner.Config().User, "pg_restore", "--single-transaction", dumpPath)
	require.NoError(t, err, output)
	assert.Zero(t, pgtest.QueryValue[int](t, database.Connect(t), countUnenrolledSQL))
}

func TestCustomersTriggerCapturesNothing(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	pgtest.Execute(t, pgtest.Connect(t, database.AppURL), `CREATE TRIGGER capture AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION pgland.capture_row();
		SET pgland.statement_index = 1; UPDATE accounts SET balance = 0`)
	assert.Zero(t, pgtest.QueryValue[int](t, database.Connect(t), `SELECT count(*) FROM pgland.captured_rows`))
}

// Roles belong to the cluster, so an installation in another database can create or alter one meanwhile.
func TestInstallIsRepeatedAfterAConcurrentChangeOfItsLogin(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary
	other := node.Connect(t)
	observer := node.Connect(t)
	for _, statement := range []string{`CREATE ROLE pgland LOGIN REPLICATION`, `ALTER ROLE pgland PASSWORD 'other'`} {
		pgtest.Execute(t, other, `BEGIN; `+statement)
		result := startCall(func() error {
			_, err := install.Install(t.Context(), node.URL, install.Options{Password: "password"})
			return err
		})
		pgtest.WaitUntilTrue(t, observer, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'transactionid')`)
		pgtest.Execute(t, other, `COMMIT`)
		require.NoError(t, pgtest.ReceiveValue(t, result), statement)
	}
}

func TestUninstallContinuesAfterAConcurrentDropOfARole(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary
	installtest.InstallInto(t, node.Database, "")
	other := node.Connect(t)
	pgtest.Execute(t, other, `CREATE ROLE pgland_dump_other`)
	pgtest.Execute(t, other, `BEGIN; DROP ROLE pgland_dump_other`)
	result := startCall(func() error { return install.Uninstall(t.Context(), node.URL, false) })
	pgtest.WaitUntilTrue(t, node.Connect(t), `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '%pgland_dump_other%')`)
	pgtest.Execute(t, other, `COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, result))
	require.True(t, pgtest.QueryValue[bool](t, other, `SELECT to_regrole('pgland') IS NULL`))
}
