package install_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	insertTokenSQL = `INSERT INTO pgland.tokens (id, token_hash, principal, kind, role_name) VALUES ('t', sha256('secret'), 'author', 'person', 'operations');
		INSERT INTO pgland.proposals (id, submitter, idempotency_key, role_name, title, encrypted_source, source_hash, min_lsn, deadline, drift_percent, drift_max_count)
		VALUES ('p', 'author', 'key', 'operations', '', '', '', '0/0', now(), 0, 0)`
	listMembershipsSQL = `SELECT array_agg(roleid::regrole::text) FROM pg_auth_members WHERE member = 'pgland_run_operations'::regrole AND (inherit_option OR set_option)`
)

func logInAsRunner(t *testing.T, database *installtest.Database) error {
	t.Helper()
	runner := pgtest.Connect(t, database.GetRoleURL(install.RunnerPrefix+"operations", installtest.Password))
	_, err := runner.Exec(t.Context(), `INSERT INTO pgland.logins DEFAULT VALUES`)
	return err
}

func TestRoleDoesNotInheritTheRegistrationOfItsName(t *testing.T) {
	t.Parallel()
	for expectedName, statement := range map[string]string{"payroll": `ALTER ROLE operations RENAME TO payroll`, "operations (dropped)": `DROP ROLE operations`} {
		t.Run(expectedName, func(t *testing.T) {
			t.Parallel()
			database := newOwnCluster(t)
			admin := database.Connect(t)
			pgtest.Execute(t, admin, `CREATE ROLE operations`)
			database.Install(t, "operations")
			pgtest.Execute(t, admin, insertTokenSQL)
			database.Install(t)
			_, err := auth.Authenticate(t.Context(), admin, "secret")
			require.NoError(t, err)

			pgtest.Execute(t, admin, statement+`; CREATE ROLE operations`)
			_, err = auth.Authenticate(t.Context(), admin, "secret")
			assert.ErrorContains(t, err, "no longer exists")

			database.Install(t, "operations")
			_, err = auth.Authenticate(t.Context(), admin, "secret")
			assert.ErrorContains(t, err, "is unknown")
			assert.Equal(t, []string{"operations"}, pgtest.QueryValue[[]string](t, admin, listMembershipsSQL))
			assert.Equal(t, expectedName, pgtest.QueryValue[string](t, admin, `SELECT role_name::text FROM pgland.proposals`))
			assert.NoError(t, logInAsRunner(t, database))
		})
	}
}

func TestRunnerIsAMemberOfOneRole(t *testing.T) {
	t.Parallel()
	database := newOwnCluster(t)
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `CREATE ROLE operations; CREATE ROLE payroll; CREATE ROLE hba_group`)
	database.Install(t, "operations")
	pgtest.Execute(t, admin, insertTokenSQL+`; GRANT payroll TO pgland_run_operations; GRANT hba_group TO pgland_run_operations`)
	assert.ErrorContains(t, logInAsRunner(t, database), "altered")

	database.Install(t)
	assert.Equal(t, []string{"operations"}, pgtest.QueryValue[[]string](t, admin, listMembershipsSQL))
	assert.True(t, pgtest.QueryValue[bool](t, admin, `SELECT pg_has_role('pgland_run_operations', 'hba_group', 'MEMBER')`))
	assert.NoError(t, logInAsRunner(t, database))
	_, err := auth.Authenticate(t.Context(), admin, "secret")
	assert.NoError(t, err)
}

func TestInstallUnregistersADroppedRole(t *testing.T) {
	t.Parallel()
	database := newOwnCluster(t)
	database.Exec(t, `CREATE ROLE operations`)
	database.Install(t, "operations")
	database.Exec(t, `DROP ROLE operations`)
	assert.Equal(t, []string{installtest.AppRole}, database.Install(t).Roles)
}

func TestRestoredDumpKeepsTheTokensOfRolesWithOtherOIDs(t *testing.T) {
	t.Parallel()
	database := newOwnCluster(t)
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `CREATE ROLE operations`)
	database.Install(t, "operations")
	pgtest.Execute(t, admin, insertTokenSQL+`; UPDATE pgland.origin SET database_identity = 'another cluster'; DROP ROLE operations; CREATE ROLE operations`)
	database.Install(t)
	_, err := auth.Authenticate(t.Context(), admin, "secret")
	assert.NoError(t, err)
	assert.NoError(t, logInAsRunner(t, database))
}

func TestUpgradeNoticesThatARoleWasReplaced(t *testing.T) {
	t.Parallel()
	database := newOwnCluster(t)
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `CREATE ROLE operations`)
	database.Install(t, "operations")
	pgtest.Execute(t, admin, insertTokenSQL+`; UPDATE pgland.roles SET role_oid = NULL; DROP ROLE operations; CREATE ROLE operations`)
	assert.Equal(t, []string{installtest.AppRole}, database.Install(t).Roles)
	_, err := auth.Authenticate(t.Context(), admin, "secret")
	assert.ErrorContains(t, err, "is unknown")
}

func TestRestoredRegistrationWaitsForItsRole(t *testing.T) {
	t.Parallel()
	database := newOwnCluster(t)
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `CREATE ROLE operations`)
	database.Install(t, "operations")
	pgtest.Execute(t, admin, insertTokenSQL+`; UPDATE pgland.origin SET database_identity = 'another cluster';
		DROP OWNED BY pgland_run_operations; DROP ROLE operations, pgland_run_operations`)
	database.Install(t)
	database.Install(t)
	pgtest.Execute(t, admin, `CREATE ROLE operations`)
	database.Install(t)
	_, err := auth.Authenticate(t.Context(), admin, "secret")
	assert.NoError(t, err)
	assert.NoError(t, logInAsRunner(t, database))
}

func TestInstallRepairsTheRunnerAfterARevertedReplacement(t *testing.T) {
	t.Parallel()
	database := newOwnCluster(t)
	database.Exec(t, `CREATE ROLE operations`)
	database.Install(t, "operations")
	database.Exec(t, `ALTER ROLE operations RENAME TO former; CREATE ROLE operations`)
	database.Install(t, "operations")
	database.Exec(t, `ALTER ROLE operations RENAME TO replacement; ALTER ROLE former RENAME TO operations`)
	database.Install(t, "operations")
	assert.NoError(t, logInAsRunner(t, database))

	database.Exec(t, `REVOKE SET OPTION FOR operations FROM pgland_run_operations`)
	database.Install(t)
	assert.NoError(t, logInAsRunner(t, database))
}

func TestUpgradeUnregistersARoleThatWasDroppedWithItsRunner(t *testing.T) {
	t.Parallel()
	installtest.NewDatabase(t, "") // This creates the cluster's logins.
	database := newVersion19Database(t)
	role := pgtest.NewName("replaced")
	database.Exec(t, `CREATE ROLE `+role+`; INSERT INTO pgland.roles VALUES ('`+role+`', 'pgland_run_`+role+`')`)
	assert.NotContains(t, installtest.InstallInto(t, database, "").Install(t).Roles, role)
}
