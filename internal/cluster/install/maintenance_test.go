package install_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestIdentityIndexCanBeDroppedWithPendingTriggerEvents(t *testing.T) {
	t.Parallel()
	for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		t.Run(isolation, func(t *testing.T) {
			t.Parallel()
			database := installtest.NewDatabase(t, `CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1);
				CREATE TABLE child (id int NOT NULL, parent_id int REFERENCES parent INITIALLY DEFERRED);
				CREATE UNIQUE INDEX child_id ON child (id); ALTER TABLE child REPLICA IDENTITY USING INDEX child_id`)
			customer := pgtest.Connect(t, database.AppURL)
			pgtest.Execute(t, customer, `UPDATE child SET id = 0`)
			pgtest.Execute(t, pgtest.Connect(t, database.AppURL), `BEGIN ISOLATION LEVEL `+isolation+`;
				INSERT INTO child VALUES (1, 1); DROP INDEX child_id; UPDATE child SET id = 2; COMMIT`)
			pgtest.Execute(t, customer, `UPDATE child SET id = 3`)

			const coverageSQL = `SELECT coverage FROM pgland.enrolment WHERE is_enrolled AND table_name = 'public.child'`
			admin := database.Connect(t)
			assert.Equal(t, "none", pgtest.QueryValue[string](t, admin, coverageSQL))
			database.Install(t)
			assert.Equal(t, "keyless", pgtest.QueryValue[string](t, admin, coverageSQL))
		})
	}
}

func TestUninstallLimitsItsLocksOnPublishedTables(t *testing.T) {
	t.Parallel()
	database := newOwnCluster(t)
	database.Exec(t, `DO $$ BEGIN FOR i IN 1..2 * current_setting('max_locks_per_transaction')::int LOOP
		EXECUTE format('CREATE TABLE tenant_%s (id int PRIMARY KEY)', i); END LOOP; END $$`)
	// This transaction's lock on the publication delays DROP PUBLICATION, which would lock each remaining member.
	migration := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, migration, `BEGIN; CREATE TABLE orders (id int PRIMARY KEY)`)
	result := startCall(func() error { return install.Uninstall(t.Context(), database.AdminURL, false) })
	pgtest.WaitUntilTrue(t, database.Connect(t), `SELECT count(*) <= current_setting('max_locks_per_transaction')::int FROM pg_publication_rel`)
	pgtest.Execute(t, migration, `COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, result))
}

func TestReindexDatabaseWaitsForNoWriterOnATableOfPgland(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE items (id int PRIMARY KEY)`)
	// The transaction holds the locks that every write takes on pgland's tables, and none on a user's table.
	pgtest.Execute(t, pgtest.Connect(t, database.AppURL), `BEGIN; SELECT pgland.register_write()`)
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `SET lock_timeout = '5s'`)
	_, err := admin.Exec(t.Context(), `REINDEX DATABASE`)
	require.NoError(t, err)
}

func TestDatabaseVacuumFullWaitsForNoWriterOnATableOfPgland(t *testing.T) {
	t.Parallel()
	database := newOwnCluster(t)
	// The transactions hold the locks that every write takes on pgland's tables, and none on a user's table.
	pgtest.Execute(t, pgtest.Connect(t, database.AppURL), `BEGIN; SELECT pgland.register_write()`)
	pgtest.Execute(t, pgtest.Connect(t, database.AppURL), `BEGIN; SET search_path = pg_catalog, pg_temp; SELECT pgland.register_write()`)
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `SET lock_timeout = '5s'`)
	_, err := admin.Exec(t.Context(), `VACUUM FULL`)
	require.NoError(t, err)
}

// This is expected to fail: VACUUM FULL pg_class needs an exclusive lock on that catalog.
func TestVacuumFullOfTheCatalogWaitsForNoOpenSchemaChange(t *testing.T) {
	t.Parallel()
	locksCatalog := func(url string) bool {
		migration := pgtest.Connect(t, url)
		pgtest.Execute(t, migration, `CREATE TABLE items (id int PRIMARY KEY)`)
		pgtest.Execute(t, migration, `BEGIN; ALTER TABLE items ADD note text`)
		return pgtest.QueryValue[bool](t, migration, `SELECT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'pg_class'::regclass)`)
	}
	require.False(t, locksCatalog(pgtest.NewDatabase(t).URL))
	require.True(t, locksCatalog(installtest.NewDatabase(t, "").AppURL))
	t.Skip("expected failure: with pgland installed, an open ALTER TABLE holds a lock on pg_class")
}

// The trigger of a view does not fire under session_replication_role = replica.
func TestWriterPassesTheGateAfterAChangeOfItsReplicationRole(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, gateSchemaSQL)
	customer, landing := database.Connect(t), database.Connect(t)
	for _, role := range []string{"origin", "replica", "local", "replica", "origin"} {
		requireGateOnlyAtCommit(t, customer, landing, `SET LOCAL session_replication_role = `+role+`; SELECT add_note()`)
		requireGateOnlyAtCommit(t, customer, landing, `SELECT add_note(); SET LOCAL session_replication_role = `+role)
	}
}

// This is expected to fail: PostgreSQL locks each trigger and publication membership that it drops.
func TestDropTableTakesNoLockForEnrolment(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE events (day int)`)
	customer := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, customer, `BEGIN; DROP TABLE events`)
	require.Equal(t, 6, pgtest.QueryValue[int](t, customer, `SELECT count(*) FROM pg_locks
		WHERE pid = pg_backend_pid() AND classid IN ('pg_trigger'::regclass, 'pg_publication_rel'::regclass)`))
	t.Skip("expected failure: dropping a keyless table takes 6 more entries of the lock table")
}

func TestSchemaChangesFollowAnIndexDropWithPendingTriggerEvents(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ isolation, concurrentSQL string }{
		"current catalog":  {"READ COMMITTED", `SELECT`},
		"outdated catalog": {"REPEATABLE READ", `GRANT SELECT ON child TO PUBLIC`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database := installtest.NewDatabase(t, `CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1); CREATE INDEX parent_id ON parent (id);
				CREATE TABLE child (id int NOT NULL, parent_id int REFERENCES parent INITIALLY DEFERRED); CREATE INDEX child_parent ON child (parent_id);
				CREATE UNIQUE INDEX child_id ON child (id); ALTER TABLE child REPLICA IDENTITY USING INDEX child_id`)
			customer := pgtest.Connect(t, database.AppURL)
			migration := pgtest.Connect(t, database.AppURL)
			pgtest.Execute(t, migration, `BEGIN ISOLATION LEVEL `+testCase.isolation+`; INSERT INTO child VALUES (1, 1)`)
			pgtest.Execute(t, customer, testCase.concurrentSQL)
			for _, statement := range []string{
				`DROP INDEX child_id`, `DROP INDEX child_parent`, `DROP INDEX parent_id`, `ALTER TABLE child RENAME parent_id TO owner_id`,
				`CREATE POLICY all_rows ON child USING (true)`,
				`CREATE TRIGGER skip_update BEFORE UPDATE ON child FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`,
				`UPDATE child SET id = 2`, `COMMIT`,
			} {
				pgtest.Execute(t, migration, statement)
			}
			pgtest.Execute(t, customer, `UPDATE child SET id = 3`)

			const coverageSQL = `SELECT coverage FROM pgland.enrolment WHERE is_enrolled AND table_name = 'public.child'`
			assert.Equal(t, "none", pgtest.QueryValue[string](t, customer, coverageSQL))
			pgtest.WaitUntilTrue(t, pgtest.Connect(t, database.ServiceURL), `SELECT (`+coverageSQL+`) = 'keyless' FROM pgland.republish_requested_table()`)
		})
	}
}

func TestWriterPassesTheGateIfViewsAreRestricted(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, gateSchemaSQL)
	customer, landing := database.Connect(t), database.Connect(t)
	for _, kinds := range []string{"view", "", "view, foreign-table"} {
		requireGateOnlyAtCommit(t, customer, landing, `SET LOCAL restrict_nonsystem_relation_kind = '`+kinds+`'; SELECT add_note()`)
		requireGateOnlyAtCommit(t, customer, landing, `SET LOCAL restrict_nonsystem_relation_kind = '`+kinds+`'; SELECT add_note(); SET CONSTRAINTS ALL IMMEDIATE; SELECT add_note()`)
	}
}
