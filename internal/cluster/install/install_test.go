package install_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const schemaSQL = `
	CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL);
	CREATE TABLE history (account_id int, note text);
	CREATE TABLE ledger (id int, day int, account_id int REFERENCES accounts, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
	CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES FROM (0) TO (10);
	CREATE TABLE events (day int, note text) PARTITION BY RANGE (day);
	CREATE UNLOGGED TABLE cache (key text PRIMARY KEY);
	CREATE TABLE totals (a int, b int GENERATED ALWAYS AS (a * 2) STORED);
	ALTER TABLE totals REPLICA IDENTITY FULL;
	CREATE TABLE "Odd ' \ ""name" (id int PRIMARY KEY);
	INSERT INTO accounts VALUES (1, 100), (2, 100);
	INSERT INTO history VALUES (1, 'opened');
	INSERT INTO totals VALUES (1)`

func loadCatalog(t *testing.T, url string) *catalog.Catalog {
	t.Helper()
	loaded, err := catalog.Load(t.Context(), pgtest.Connect(t, url))
	require.NoError(t, err)
	return loaded
}

func TestInstallEnrolsEveryLeafOnce(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	tables := loadCatalog(t, database.RunnerURL)
	for name, expected := range map[string]catalog.Coverage{
		"accounts": catalog.CoverageKeyed, "ledger_1": catalog.CoverageKeyed, `Odd ' \ "name`: catalog.CoverageKeyed,
		"history": catalog.CoverageKeyless, "totals": catalog.CoverageKeyless, "cache": catalog.CoverageNone,
	} {
		table := tables.FindTable("public", name)
		assert.True(t, table.IsEnrolled, name)
		assert.Equal(t, expected, table.Coverage, name)
	}
	partition := tables.FindTable("public", "ledger_1")
	assert.Equal(t, []string{"day", "id"}, partition.Key)
	assert.Equal(t, "public.ledger", tables.GetRoot(partition.OID).QualifiedName)
	require.Len(t, partition.ForeignKeys, 1)
	assert.Equal(t, []string{"id"}, partition.ForeignKeys[0].ReferencedColumns)

	summary := database.Install(t)
	assert.Equal(t, 6, summary.TableCount)
	assert.Zero(t, summary.NewTableCount)
	assert.Zero(t, summary.AppliedMigrations)
	assert.Equal(t, tables.SchemaVersion, loadCatalog(t, database.ServiceURL).SchemaVersion)
	require.NoError(t, install.CheckVersion(t.Context(), pgtest.Connect(t, database.ServiceURL)))
}

func TestCustomersStatementsKeepWorking(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	customer := pgtest.Connect(t, database.AppURL)
	for _, script := range []string{
		`UPDATE history SET note = 'x'; UPDATE totals SET a = 2; DELETE FROM history`,
		`BEGIN; UPDATE accounts SET balance = 1; ALTER TABLE accounts ADD note text; COMMIT`,
		`BEGIN; INSERT INTO cache VALUES ('a'); TRUNCATE cache; COMMIT`,
		`BEGIN ISOLATION LEVEL SERIALIZABLE; SET CONSTRAINTS ALL IMMEDIATE; UPDATE accounts SET balance = 2; COMMIT`,
		`BEGIN; SAVEPOINT s; UPDATE accounts SET balance = 3; ROLLBACK TO s; UPDATE accounts SET balance = 4; COMMIT`,
		`BEGIN; UPDATE accounts SET balance = 4; SET TRANSACTION READ ONLY; COMMIT`,
		`ALTER TABLE accounts ALTER balance TYPE bigint`,
		`CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (10); INSERT INTO events VALUES (1); UPDATE events SET note = 'x'`,
		`CREATE TABLE events_2 (note text, day int); ALTER TABLE events ATTACH PARTITION events_2 FOR VALUES FROM (10) TO (20)`,
		`ALTER TABLE events DETACH PARTITION events_1; ALTER TABLE events ATTACH PARTITION events_1 FOR VALUES FROM (0) TO (10)`,
		`ALTER TABLE accounts DROP CONSTRAINT accounts_pkey CASCADE; UPDATE accounts SET balance = 5`,
		`ALTER TABLE history ADD id serial PRIMARY KEY`,
		`ALTER TABLE history DISABLE TRIGGER USER; INSERT INTO history VALUES (1); ALTER TABLE history ENABLE TRIGGER USER`,
		`CREATE INDEX CONCURRENTLY ON history (note)`,
		`CREATE MATERIALIZED VIEW balances AS SELECT * FROM accounts; REFRESH MATERIALIZED VIEW balances`,
		`DROP TABLE ledger`,
	} {
		pgtest.Execute(t, customer, script)
	}
	admin := database.Connect(t)
	assert.Zero(t, pgtest.QueryValue[int](t, admin, `SELECT count(*) FROM pgland.enrolment WHERE NOT is_enrolled OR coverage <> expected_coverage`))
	assert.Zero(t, pgtest.QueryValue[int](t, admin, `SELECT count(*) FROM pgland.gate_tickets`))
	assert.Zero(t, pgtest.QueryValue[int](t, admin, `SELECT count(*) FROM pgland.captured_rows`))
}

func TestOnlyPermanentDDLRaisesTheSchemaVersion(t *testing.T) {
	t.Parallel()
	customer := pgtest.Connect(t, installtest.NewDatabase(t, schemaSQL).AppURL)
	getVersion := func() int64 { return pgtest.QueryValue[int64](t, customer, `SELECT pgland.get_schema_version()`) }
	initial := getVersion()
	pgtest.Execute(t, customer, `CREATE TEMP TABLE scratch (id serial PRIMARY KEY); CREATE INDEX ON scratch (id); DROP TABLE scratch`)
	assert.Equal(t, initial, getVersion())
	pgtest.Execute(t, customer, `DROP TABLE cache`)
	assert.Greater(t, getVersion(), initial)
}

func TestEveryWriterWaitsAtTheClosedGateOnlyToCommit(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	for name, script := range map[string]string{
		"update":                 `UPDATE accounts SET balance = 0`,
		"keyless":                `DELETE FROM history`,
		"partition":              `INSERT INTO ledger_1 VALUES (1, 1, 1)`,
		"unlogged":               `INSERT INTO cache VALUES ('a')`,
		"after a rollback":       `SAVEPOINT s; UPDATE accounts SET balance = 0; ROLLBACK TO s; UPDATE accounts SET balance = 0`,
		"after an early trigger": `UPDATE accounts SET balance = 0; SAVEPOINT s; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s`,
		"schema change":          `CREATE FUNCTION get_fee() RETURNS int RETURN 1`,
	} {
		customer, landing := pgtest.Connect(t, database.AppURL), database.Connect(t)
		pgtest.Execute(t, customer, `BEGIN; SET LOCAL lock_timeout = '20ms'; `+script)
		pgtest.Execute(t, landing, `BEGIN; LOCK pgland.gate IN EXCLUSIVE MODE NOWAIT`)
		_, err := customer.Exec(t.Context(), `COMMIT`)
		require.ErrorContains(t, err, "lock timeout", name)
		pgtest.Execute(t, landing, `ROLLBACK`)
	}
}

func TestInstallYieldsToCustomersBehindALongTransaction(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	longWriter, customer := pgtest.Connect(t, database.AppURL), pgtest.Connect(t, database.AppURL)
	database.Exec(t, `SET event_triggers = off; SET ROLE app; CREATE TABLE orders (id int)`)
	pgtest.Execute(t, longWriter, `BEGIN; INSERT INTO orders VALUES (1)`)

	finished := make(chan error, 1)
	go func() {
		_, err := install.Install(t.Context(), database.AdminURL, install.Options{})
		finished <- err
	}()
	for !pgtest.QueryValue[bool](t, customer, `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'orders'::regclass AND NOT granted)`) {
		require.Empty(t, finished)
	}
	// The write queues behind the request, and completes although the long transaction is still open.
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := customer.Exec(ctx, `INSERT INTO orders VALUES (2)`)
	require.NoError(t, err)
	pgtest.Execute(t, longWriter, `COMMIT`)
	require.NoError(t, <-finished)
	assert.True(t, loadCatalog(t, database.AppURL).FindTable("", "orders").IsEnrolled)
}

func TestInstallRejectsPowerfulAndUnknownRoles(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	signaller := pgtest.NewName("signaller")
	database.Exec(t, `CREATE ROLE `+signaller+` IN ROLE pg_signal_backend`)
	for role, expected := range map[string]string{
		"postgres": "superuser", "pgland": "replication role", signaller: "pg_signal_backend", "missing": "does not exist",
	} {
		_, err := install.Install(t.Context(), database.AdminURL, install.Options{Roles: []string{role}})
		require.ErrorContains(t, err, expected)
	}
	_, err := install.Install(t.Context(), database.AppURL, install.Options{})
	require.ErrorContains(t, err, "not a superuser")
}

func TestDefaultPrivilegesDoNotReachPglandTables(t *testing.T) {
	t.Parallel()
	plain := pgtest.NewDatabase(t)
	plain.Exec(t, `ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC; ALTER DEFAULT PRIVILEGES REVOKE ALL ON FUNCTIONS FROM PUBLIC`)
	database := installtest.InstallInto(t, plain, schemaSQL)
	customer := connectNewRole(t, database, `GRANT SELECT, UPDATE ON accounts TO %s`)
	pgtest.Execute(t, customer, `UPDATE accounts SET balance = 0`)
	_, err := customer.Exec(t.Context(), `SELECT FROM pgland.proposals`)
	require.ErrorContains(t, err, "permission denied")
	_, err = customer.Exec(t.Context(), `SELECT pgland.close_gate('guess')`)
	require.ErrorContains(t, err, "only pgland")
}

func TestUninstallRemovesEveryObject(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary
	admin := node.Connect(t)
	const countObjects = `SELECT (SELECT count(*) FROM pg_class) + (SELECT count(*) FROM pg_proc) + (SELECT count(*) FROM pg_trigger)
		+ (SELECT count(*) FROM pg_namespace WHERE nspname !~ '^pg_(toast_)?temp_') + (SELECT count(*) FROM pg_event_trigger) + (SELECT count(*) FROM pg_publication)
		+ (SELECT count(*) FROM pg_roles) + (SELECT count(*) FROM pg_db_role_setting)`
	pgtest.Execute(t, admin, `CREATE ROLE app; `+schemaSQL)
	expected := pgtest.QueryValue[int](t, admin, countObjects)

	summary, err := install.Install(t.Context(), node.URL, install.Options{Roles: []string{"app"}})
	require.NoError(t, err)
	runner := pgtest.Connect(t, node.GetRoleURL("pgland_run_app", summary.GeneratedPassword))
	pgtest.Execute(t, admin, `INSERT INTO pgland.servers VALUES ('s', 's', now())`)
	require.ErrorContains(t, install.Uninstall(t.Context(), node.URL, false), "servers are running")

	require.NoError(t, install.Uninstall(t.Context(), node.URL, true))
	_, err = runner.Exec(t.Context(), `SELECT pg_sleep(30)`)
	require.Error(t, err, "the session of a dropped login must end")
	assert.Equal(t, expected, pgtest.QueryValue[int](t, admin, countObjects))
	require.ErrorIs(t, install.CheckVersion(t.Context(), admin), install.ErrNotInstalled)
	require.NoError(t, install.Uninstall(t.Context(), node.URL, false))
	pgtest.Execute(t, admin, `UPDATE accounts SET balance = 0`)
}
