package install_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// describeSchemaSQL returns one line for each object and privilege that an installation creates.
const describeSchemaSQL = `
	WITH relations AS (SELECT * FROM pg_class WHERE relnamespace::regnamespace::text LIKE 'pgland%'),
	routines AS (SELECT * FROM pg_proc WHERE pronamespace::regnamespace::text LIKE 'pgland%')
	SELECT array_agg(replace(line, pgland.get_dump_role(), 'dump_role') ORDER BY line) FROM (
	  SELECT concat_ws(' ', oid::regclass, relkind, relpersistence, relreplident, reloptions, pg_get_viewdef(oid), pg_get_indexdef(oid)) FROM relations
	  UNION ALL SELECT concat_ws(' ', attrelid::regclass, attname, format_type(atttypid, atttypmod), attnotnull, attidentity, pg_get_expr(adbin, adrelid))
	    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid IN (SELECT oid FROM relations) AND attnum > 0
	  UNION ALL SELECT concat_ws(' ', conname, pg_get_constraintdef(oid)) FROM pg_constraint WHERE conrelid IN (SELECT oid FROM relations)
	  UNION ALL SELECT CASE prokind WHEN 'a' THEN oid::regprocedure::text ELSE pg_get_functiondef(oid) END FROM routines
	  UNION ALL SELECT concat_ws(' ', pg_get_triggerdef(oid), tgenabled, tginitdeferred) FROM pg_trigger WHERE NOT tgisinternal
	  UNION ALL SELECT concat_ws(' ', evtname, evtevent, evtfoid::regproc, evtenabled) FROM pg_event_trigger
	  UNION ALL SELECT concat_ws(' ', pubname, tablename) FROM pg_publication_tables
	  UNION ALL SELECT concat_ws(' ', oid::regclass, unnest(coalesce(relacl, acldefault('r', relowner)))) FROM relations
	  UNION ALL SELECT concat_ws(' ', oid::regproc, unnest(coalesce(proacl, acldefault('f', proowner)))) FROM routines) lines (line)`

// newVersion19Database returns a database with the schema that the first release installed.
func newVersion19Database(t *testing.T) *pgtest.Database {
	t.Helper()
	database := pgtest.NewDatabase(t)
	database.Exec(t, installtest.ReadVersion19Schema(t))
	database.Exec(t, `GRANT ALL ON SCHEMA public TO app; GRANT ALL ON DATABASE `+database.Name+` TO app; SET ROLE app; `+schemaSQL)
	return database
}

func describeSchema(t *testing.T, database *installtest.Database) []string {
	t.Helper()
	return pgtest.QueryValue[[]string](t, database.Connect(t), describeSchemaSQL)
}

func TestUpgradedSchemaEqualsFreshSchema(t *testing.T) {
	t.Parallel()
	fresh := installtest.NewDatabase(t, schemaSQL)
	upgraded := installtest.InstallInto(t, newVersion19Database(t), "")
	assert.Equal(t, describeSchema(t, fresh), describeSchema(t, upgraded))
	require.NoError(t, install.CheckReady(t.Context(), pgtest.Connect(t, upgraded.ServiceURL)))
}

func TestInstallReplacesFunctionsOfAnotherBuild(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	admin := database.Connect(t)
	expected := describeSchema(t, database)
	const selectOID = `SELECT 'pgland.is_runner'::regproc::oid`
	expectedOID := pgtest.QueryValue[uint32](t, admin, selectOID)
	pgtest.Execute(t, admin, `
		UPDATE pgland.function_set SET checksum = 'other';
		DROP FUNCTION pgland.get_timeline, pgland.check_history, pgland.start_landing CASCADE;
		CREATE FUNCTION pgland.get_timeline() RETURNS text RETURN 'another result type';
		CREATE FUNCTION pgland.reset_origin() RETURNS text RETURN pgland.get_timeline();
		CREATE FUNCTION pgland.check_history(other_signature int) RETURNS text RETURN '';
		CREATE OR REPLACE FUNCTION pgland.get_review_hash(proposal text) RETURNS text RETURN 'another body';
		CREATE VIEW pgland.removed_view AS SELECT 1;
		CREATE FUNCTION pgland.removed_trigger() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER pgland_removed AFTER INSERT ON history EXECUTE FUNCTION pgland.removed_trigger()`)
	require.ErrorIs(t, install.CheckReady(t.Context(), admin), install.ErrOtherFunctions)

	// The installation needs no lock that a customer's open transaction holds.
	customer := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, customer, `BEGIN; UPDATE accounts SET balance = 1; SET CONSTRAINTS ALL IMMEDIATE`)
	assert.True(t, database.Install(t).HasReplacedFunctions)
	pgtest.Execute(t, customer, `UPDATE accounts SET balance = 2; COMMIT`)

	assert.Equal(t, expected, describeSchema(t, database))
	assert.Equal(t, expectedOID, pgtest.QueryValue[uint32](t, admin, selectOID))
	require.NoError(t, install.CheckReady(t.Context(), admin))
	assert.False(t, database.Install(t).HasReplacedFunctions)
}

func TestInstallRejectsEditedMigration(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	database.Exec(t, `UPDATE pgland.migrations SET checksum = 'edited' WHERE version = 20`)
	_, err := install.Install(t.Context(), database.AdminURL, install.Options{})
	require.ErrorContains(t, err, `migration 20 was applied with checksum "edited"`)
}

// An earlier version has left a guard index, which the new functions cannot keep. A reader holds its table.
func TestUpgradeDropsAGuardIndexOutsideItsTransaction(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE items (id int PRIMARY KEY)`)
	database.Exec(t, `CREATE FUNCTION pgland_shadow.reject_old_snapshot(bigint) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN false; END';
		CREATE INDEX pgland_guard_1_1 ON items (id) WHERE pgland_shadow.reject_old_snapshot(1)`)
	reader := database.Connect(t)
	pgtest.Execute(t, reader, `BEGIN; TABLE items`)
	installed := make(chan error, 1)
	go func() {
		_, err := install.Install(t.Context(), database.AdminURL, install.Options{})
		installed <- err
	}()
	observer := database.Connect(t)
	var waitingSQL string
	for waitingSQL == "" {
		require.Empty(t, installed)
		waitingSQL = pgtest.QueryValue[string](t, observer, `SELECT coalesce(min(query), '') FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'relation'`)
	}
	require.Contains(t, waitingSQL, "DROP INDEX")
	require.NoError(t, reader.Close(t.Context()))
	require.NoError(t, <-installed)
}
