package install_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// unsupportedVersionSQL simulates a major version on which pgland's write of pg_publication_rel fails. The next installation ends that.
const unsupportedVersionSQL = `UPDATE pgland.function_set SET checksum = 'other'; UPDATE pgland.origin SET database_identity = 'other';
	CREATE OR REPLACE FUNCTION pgland.is_supported_version() RETURNS boolean RETURN false;
	CREATE OR REPLACE FUNCTION pgland.set_publication(target regclass, publication_name name) RETURNS void LANGUAGE plpgsql AS 'BEGIN RAISE not_null_violation; END'`

func TestApplicationWorksOnAnUnsupportedVersion(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE items (id int PRIMARY KEY); CREATE TABLE sessions (id int PRIMARY KEY)`)
	database.Exec(t, unsupportedVersionSQL)
	customer := pgtest.Connect(t, database.AppURL)
	for _, script := range []string{
		`CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)`,
		`ALTER TABLE items DROP CONSTRAINT items_pkey; INSERT INTO items VALUES (1); UPDATE items SET id = 2`,
		`ALTER TABLE sessions SET UNLOGGED`,
		`CREATE INDEX CONCURRENTLY items_index ON items (id)`,
		`DROP INDEX CONCURRENTLY items_index`,
	} {
		pgtest.Execute(t, customer, script)
	}
	admin := database.Connect(t)
	_, err := admin.Exec(t.Context(), `SELECT pgland_shadow.activate_markers(1)`)
	require.ErrorContains(t, err, "cannot swap tables")

	database.Install(t)
	assert.Zero(t, pgtest.QueryValue[int](t, admin, `SELECT count(*) FROM pgland.enrolment WHERE NOT is_enrolled OR coverage <> expected_coverage`))
}

func TestMarkerIsRestoredAfterAMajorUpgrade(t *testing.T) {
	t.Parallel()
	database := installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, `CREATE TABLE items (id int, marker int); ALTER TABLE items DROP marker`)
	const (
		// pg_upgrade keeps the length of a dropped column, and clears attbyval.
		upgradeSQL      = `UPDATE pg_attribute SET attlen = 3, attbyval = false WHERE attrelid = 'items'::regclass AND attisdropped`
		selectLengthSQL = `SELECT attlen FROM pg_attribute WHERE attrelid = 'items'::regclass AND attisdropped`
	)
	database.Exec(t, upgradeSQL+`; UPDATE pgland.origin SET database_identity = 'other'`)
	database.Install(t)
	assert.Equal(t, 4, pgtest.QueryValue[int](t, database.Connect(t), selectLengthSQL))
	database.Exec(t, upgradeSQL)
	require.NoError(t, install.Uninstall(t.Context(), database.AdminURL, true))
	assert.Equal(t, 4, pgtest.QueryValue[int](t, database.Connect(t), selectLengthSQL))
}
