package doctor_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/doctor"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const itemsSchema = `CREATE TABLE items (id int PRIMARY KEY)`

func TestMain(m *testing.M) { pgtest.Main(m) }

// findProblems returns the warnings and errors as "level: message" by check.
func findProblems(t *testing.T, url string) map[string]string {
	t.Helper()
	findings, err := doctor.Run(t.Context(), url)
	require.NoError(t, err)
	problems := map[string]string{}
	hasErrors := false
	for _, finding := range findings {
		assert.Equal(t, finding.Level == doctor.LevelOK, finding.Fix == "", "%+v", finding)
		hasErrors = hasErrors || finding.Level == doctor.LevelError
		if finding.Level != doctor.LevelOK {
			problems[finding.Check] = string(finding.Level) + ": " + finding.Message
		}
	}
	assert.Equal(t, hasErrors, doctor.HasErrors(findings))
	return problems
}

func TestClusterBeforeAndAfterInstallation(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 2, postgres.Settings{"fsync": "on", "wal_buffers": "64MB"})
	assert.Equal(t, map[string]string{"schema": "error: pgland is not installed in this database"}, findProblems(t, cluster.URL))

	database := installtest.InstallIntoCluster(t, cluster, itemsSchema)
	assertOnlyAgentIsMissing := func(url string) {
		problems := findProblems(t, url)
		assert.Len(t, problems, 1)
		assert.Regexp(t, "^warning: .*no node agent is running", problems["node_agent"])
	}
	assertOnlyAgentIsMissing(cluster.URL)
	assertOnlyAgentIsMissing(database.ServiceURL)
	assert.Contains(t, findProblems(t, database.GetRoleURL("pgland", installtest.Password))["quorum"], "database_url", "that URL omits the standbys")
	database.Exec(t, `CREATE ROLE visitor LOGIN PASSWORD 'visitor'`)
	assert.Contains(t, findProblems(t, database.GetRoleURL("visitor", "visitor"))["schema"], "error: not checked: permission denied")

	_, err := cluster.Connect(t).Exec(t.Context(), `SET application_name = 'Patroni heartbeat'`)
	require.NoError(t, err)
	assert.Contains(t, findProblems(t, cluster.URL)["patroni"], "warning: a power loss")
	database.Exec(t, `ALTER SYSTEM SET wal_level = logical`)
	assertOnlyAgentIsMissing(cluster.URL)

	database.Exec(t, `ALTER ROLE pgland NOREPLICATION; ALTER ROLE pgland_run_app NOLOGIN; ALTER ROLE app SUPERUSER`)
	problems := findProblems(t, cluster.URL)
	assert.Equal(t, "error: the role pgland lacks: REPLICATION", problems["service_role"])
	assert.Contains(t, problems["runner_logins"], "pgland_run_app")
	assert.Contains(t, problems["proposal_roles"], "superuser")

	cluster.Standbys[0].Stop(t)
	assert.Contains(t, findProblems(t, cluster.URL)["quorum"], "warning: the cluster size is 3")
	cluster.Standbys[1].Stop(t)
	assert.Contains(t, findProblems(t, cluster.URL)["quorum"], "error: no majority")
}

func TestUnsuitableSettings(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1, postgres.Settings{
		"wal_level": "replica", "fsync": "off", "max_slot_wal_keep_size": "-1", "max_replication_slots": "2", "max_wal_senders": "3",
		"synchronous_standby_names": "node2, pgland_feed", "synchronous_commit": "local", "wal_buffers": "16MB", "wal_keep_size": "0",
	})
	problems := findProblems(t, cluster.URL)
	assert.Equal(t, "error: wal_level is replica", problems["wal_level"])
	assert.Equal(t, "error: fsync is off", problems["fsync"])
	assert.Equal(t, "warning: wal_buffers is 16384kB, and a WAL segment has 16384kB", problems["wal_buffers"])
	assert.Equal(t, "warning: max_slot_wal_keep_size is -1", problems["max_slot_wal_keep_size"])
	assert.Equal(t, "warning: wal_keep_size is 0", problems["wal_keep_size"])
	assert.Equal(t, "warning: max_wal_senders is 3, which leaves 2 for pgland", problems["max_wal_senders"])
	assert.Contains(t, problems["max_replication_slots"], "warning: ")
	assert.Contains(t, problems["quorum"], `error: no majority of database nodes: unsafe synchronous_standby_names: the entry "pgland_feed"`)
}

func TestDamagedInstallation(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		check, sql, expected string
		isFixedByInit        bool
	}{
		{"enrolment", `SET event_triggers = off; CREATE TABLE "New Table" (id int PRIMARY KEY)`, `public."New Table"`, true},
		{"table_triggers", `ALTER TABLE items DISABLE TRIGGER ALL`, "public.items", true},
		{"feed_coverage", `CREATE UNLOGGED TABLE cache (id int PRIMARY KEY)`, "public.cache", false},
		{"table_keys", `CREATE TABLE history (note text)`, "public.history", false},
		{"schema_triggers", `ALTER EVENT TRIGGER pgland_drop DISABLE`, "pgland_drop", true},
		{"owner", `CREATE ROLE former_superuser SUPERUSER; ALTER EVENT TRIGGER pgland_ddl_end OWNER TO former_superuser; ALTER ROLE former_superuser NOSUPERUSER`, "former_superuser", true},
		{"commit_gate", `ALTER TABLE pgland.gate_tickets DISABLE TRIGGER ALL`, "pgland_pass_gate", true},
		{"own_triggers", `ALTER TABLE pgland.audit_events DISABLE TRIGGER ALL; ALTER TABLE pgland.audit_events ENABLE TRIGGER ALL`, "append_only on pgland.audit_events", true},
		{"own_triggers", `ALTER TABLE pgland.proposals DISABLE TRIGGER require_approval`, "require_approval on pgland.proposals", true},
		{"schema_usage", `REVOKE USAGE ON SCHEMA pgland FROM PUBLIC`, "pgland (app)", true},
		{"login_triggers", `CREATE FUNCTION greet() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'; CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()`, "greet", false},
		{"read_only_roles", `DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET default_transaction_read_only = yes', current_database()); END $$`, ": app", false},
		{"read_only_roles", `DO $$ BEGIN EXECUTE format('ALTER ROLE app IN DATABASE %I SET default_transaction_read_only = on', current_database()); END $$`, ": app", false},
		{"publications", `ALTER PUBLICATION pgland_keyed SET (publish = 'insert')`, "pgland_keyed", false},
		{"system_views", `REVOKE SELECT ON pg_settings FROM PUBLIC; GRANT SELECT ON pg_settings TO app`, "pg_settings (pgland)", false},
		{"system_views", `REVOKE SELECT ON pg_settings FROM PUBLIC; GRANT SELECT ON pg_settings TO pgland`, "pg_settings (app)", false},
		{"event_triggers", `DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET event_triggers = no', current_database()); END $$`, "event_triggers is off", false},
		{"schema", `INSERT INTO pgland.migrations VALUES (1000)`, "has version 1000", false},
		{"proposal_roles", `DELETE FROM pgland.roles`, "none is registered", true},
	} {
		t.Run(test.check, func(t *testing.T) {
			t.Parallel()
			database := installtest.NewDatabase(t, itemsSchema)
			require.NotContains(t, findProblems(t, database.ServiceURL), test.check)
			database.Exec(t, test.sql)
			assert.Contains(t, findProblems(t, database.ServiceURL)[test.check], test.expected)
			if test.isFixedByInit {
				database.Install(t)
				assert.NotContains(t, findProblems(t, database.ServiceURL), test.check)
			}
		})
	}
}

func TestEventTriggerSettingIsTheLoadedOne(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary
	node.Exec(t, `ALTER SYSTEM SET event_triggers = off`)
	node.Stop(t)
	node.Start(t)
	node.Exec(t, `ALTER SYSTEM RESET event_triggers`)
	const expected = "error: event_triggers is off"
	assert.Equal(t, expected, findProblems(t, node.URL)["event_triggers"], "before the installation")
	database := installtest.InstallInto(t, node.Database, itemsSchema)
	for _, url := range []string{database.AdminURL, database.ServiceURL} {
		assert.Equal(t, expected, findProblems(t, url)["event_triggers"])
	}

	t.Log("With an event trigger on login, the configuration counts.")
	database.Exec(t, `CREATE FUNCTION on_login() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'; CREATE EVENT TRIGGER on_login ON login EXECUTE FUNCTION on_login()`)
	database.Exec(t, `ALTER SYSTEM SET event_triggers = off`)
	assert.Equal(t, expected, findProblems(t, database.ServiceURL)["event_triggers"])
}

func TestEventTriggerSettingIsNotTheAdministratorsOwn(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary
	database := installtest.InstallInto(t, node.Database, itemsSchema)
	database.Exec(t, `ALTER ROLE CURRENT_USER SET event_triggers = off`)
	assert.NotContains(t, findProblems(t, database.AdminURL), "event_triggers")
	database.Exec(t, `ALTER ROLE CURRENT_USER IN DATABASE `+database.Name+` SET event_triggers = on; ALTER DATABASE `+database.Name+` SET event_triggers = off`)
	assert.Equal(t, "error: event_triggers is off", findProblems(t, database.AdminURL)["event_triggers"])
}

// This is expected to fail: no session of doctor has the server's value, so it reads the configuration files.
func TestEventTriggerSettingIsTheLoadedOneWithoutAPlainSession(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary
	database := installtest.InstallInto(t, node.Database, itemsSchema)
	database.Exec(t, `ALTER SYSTEM SET event_triggers = off`)
	for _, sql := range []string{
		`ALTER ROLE CURRENT_USER SET event_triggers = on`,
		`ALTER ROLE CURRENT_USER RESET event_triggers;
		 CREATE FUNCTION on_login() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'; CREATE EVENT TRIGGER on_login ON login EXECUTE FUNCTION on_login()`,
	} {
		database.Exec(t, sql)
		require.Equal(t, "on", pgtest.QueryValue[string](t, pgtest.Connect(t, database.AppURL), `SHOW event_triggers`))
		require.Equal(t, "error: event_triggers is off", findProblems(t, database.AdminURL)["event_triggers"], sql)
	}
	t.Skip("expected failure: doctor reports a value that no reload has applied")
}

func TestRoleWithoutTemporaryPrivilegeGetsAWarning(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, itemsSchema)
	database.Exec(t, `REVOKE TEMPORARY ON DATABASE `+database.Name+` FROM PUBLIC, `+installtest.AppRole)
	assert.Contains(t, findProblems(t, database.URL)["temporary_tables"], "warning: ")
}

// pg_restore --data-only --disable-triggers executes these statements for each table.
func TestInitRestoresTheModeOfEveryTriggerOnItsTables(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, itemsSchema)
	connection := pgtest.Connect(t, database.AdminURL)
	listModes := func() (modes []string) {
		require.NoError(t, connection.QueryRow(t.Context(), `SELECT ARRAY(SELECT concat_ws(' ', tgrelid::regclass, tgname, tgenabled) FROM pg_trigger ORDER BY 1)`).Scan(&modes))
		return modes
	}
	expected := listModes()
	assert.Contains(t, expected, "pgland.proposals audit_insert O")
	database.Exec(t, `DO $$ DECLARE target regclass; BEGIN
		FOR target IN SELECT oid FROM pg_class WHERE relkind = 'r' AND pgland.is_installed_object(relnamespace, relname) LOOP
		  EXECUTE format('ALTER TABLE %s DISABLE TRIGGER ALL', target); COMMIT;
		  EXECUTE format('ALTER TABLE %s ENABLE TRIGGER ALL', target); COMMIT;
		END LOOP; END $$`)
	database.Install(t)
	assert.Equal(t, expected, listModes())
}
