package install_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const secretsSQL = `SELECT concat(pgland.get_encryption_key())`

func TestRowSecurityHidesTheKeyFromReadersOfAllData(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	service := pgtest.Connect(t, database.ServiceURL)
	expected := pgtest.QueryValue[string](t, service, secretsSQL)
	share := pgtest.QueryValue[string](t, service, `SELECT encode(share, 'hex') FROM pgland.key_share`)
	require.Len(t, share, 64)
	analyst := connectNewRole(t, database, `GRANT pg_read_all_data TO %s`)
	backup := connectNewRole(t, database, `GRANT pg_read_all_data TO %[1]s; ALTER ROLE %[1]s BYPASSRLS`)
	owner := connectNewRole(t, database, `GRANT pg_read_all_data, app TO %s`)
	dump, err := runAs(t, database.Database, analyst.Config().User, "pg_dump")
	require.NoError(t, err, "%.500s", dump)

	requireHiddenKey := func() {
		_, err := analyst.Exec(t.Context(), secretsSQL)
		require.ErrorContains(t, err, "cannot read pgland's encryption key")
		_, err = runAs(t, database.Database, analyst.Config().User, "pg_dump", "--enable-row-security")
		require.Error(t, err, "a dump without the key must fail")
	}
	database.Exec(t, `ALTER TABLE accounts ENABLE ROW LEVEL SECURITY; ANALYZE`)
	pgtest.Execute(t, service, `SELECT pgland.update_dump_members()`)
	requireHiddenKey()
	assert.Zero(t, pgtest.QueryValue[int](t, analyst, `SELECT count(*) FROM pg_statistic WHERE starelid = 'pgland.key_share'::regclass`))
	for _, role := range []string{installtest.AppRole, backup.Config().User, owner.Config().User} {
		dump, err := runAs(t, database.Database, role, "pg_dump")
		require.NoError(t, err, "%.500s", dump)
		assert.Contains(t, dump, share)
	}

	database.Exec(t, `DELETE FROM pgland.function_set`)
	_, err = install.Install(t.Context(), database.URL, install.Options{})
	require.NoError(t, err)
	requireHiddenKey()
	assert.Equal(t, expected, pgtest.QueryValue[string](t, service, secretsSQL))

	database.Exec(t, `ALTER TABLE accounts DISABLE ROW LEVEL SECURITY; SELECT pgland.update_dump_members()`)
	for _, role := range []string{installtest.AppRole, analyst.Config().User} {
		dump, err := runAs(t, database.Database, role, "pg_dump")
		require.NoError(t, err, "%.500s", dump)
	}
}

func TestDumpRoleCannotAlterTheKeyShareThatItOwns(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL+`; ALTER TABLE accounts ENABLE ROW LEVEL SECURITY`)
	member := pgtest.Connect(t, database.AppURL)
	require.True(t, pgtest.QueryValue[bool](t, member, `SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = 'pgland.key_share'::regclass`))
	dumpRole := pgtest.QueryValue[string](t, member, `SELECT pgland.get_dump_role()::text`)
	for _, command := range []string{
		`DROP TABLE pgland.key_share CASCADE`,
		`DROP OWNED BY ` + dumpRole + ` CASCADE`,
		`ALTER TABLE pgland.key_share DISABLE ROW LEVEL SECURITY`,
		`ALTER TABLE pgland.key_share RENAME share TO other`,
		`ALTER POLICY pgland_service ON pgland.key_share USING (true)`,
		`DROP POLICY pgland_service ON pgland.key_share`,
		`DROP TRIGGER reject_write ON pgland.key_share`,
		`CREATE STATISTICS lengths ON (length(share)) FROM pgland.key_share`,
		`CREATE TABLE child () INHERITS (pgland.key_share)`,
		`REVOKE SELECT ON pgland.key_share FROM pgland`,
		`GRANT ALL ON pgland.key_share TO app; DELETE FROM pgland.key_share`,
		`GRANT ALL ON pgland.key_share TO app; TRUNCATE pgland.key_share`,
		`REASSIGN OWNED BY ` + dumpRole + ` TO app; ALTER TABLE pgland.key_share DISABLE ROW LEVEL SECURITY`,
	} {
		_, err := member.Exec(t.Context(), command)
		assert.ErrorContains(t, err, "SQLSTATE 42501", command)
	}
	pgtest.Execute(t, member, `SELECT FROM pgland.key_share; CREATE TABLE unrelated ()`)
}

func TestMigrationCanAnalyzeTheWholeDatabase(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL+`; ALTER TABLE accounts ENABLE ROW LEVEL SECURITY`)
	database.Exec(t, `ALTER DATABASE `+database.Name+` OWNER TO app`)
	owner := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, owner, `BEGIN; ANALYZE; CREATE INDEX ON accounts (balance); COMMIT`)
	_, err := owner.Exec(t.Context(), `ALTER TABLE pgland.key_share ALTER share SET STATISTICS 100`)
	require.ErrorContains(t, err, "SQLSTATE 42501")
}

func TestRowSecurityOfAPartitionedTableLeavesDumpsWorking(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL+`; ALTER TABLE ledger ENABLE ROW LEVEL SECURITY`)
	backup := connectNewRole(t, database, `GRANT pg_read_all_data TO %s`)
	dump, err := runAs(t, database.Database, backup.Config().User, "pg_dump")
	require.NoError(t, err, "%.500s", dump)
}
