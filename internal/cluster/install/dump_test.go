package install_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// connectNewRole creates a login, and executes grantFormat with its name.
func connectNewRole(t *testing.T, database *installtest.Database, grantFormat string) *pgx.Conn {
	t.Helper()
	role := pgtest.NewName("login")
	database.Exec(t, fmt.Sprintf(`CREATE ROLE %s LOGIN PASSWORD '%s'; `, role, installtest.Password)+fmt.Sprintf(grantFormat, role))
	return pgtest.Connect(t, database.GetRoleURL(role, installtest.Password))
}

func runAs(t *testing.T, database *pgtest.Database, role, program string, arguments ...string) (string, error) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), database.Instance.Binaries.GetPath(program),
		append([]string{"--dbname", database.GetRoleURL(role, installtest.Password)}, arguments...)...).CombinedOutput()
	return string(output), err
}

func TestRolesThatCouldDumpStillCan(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	backup := connectNewRole(t, database, `GRANT SELECT ON ALL TABLES IN SCHEMA public TO %s`)
	member := connectNewRole(t, database, `GRANT app TO %s`)
	service := pgtest.Connect(t, database.ServiceURL)
	pgtest.Execute(t, service, `SELECT pgland.update_dump_members()`)
	database.Exec(t, `INSERT INTO pgland.branch_hosts (name, token_seed, status) VALUES ('host', 'seed', '{}')`)
	key := pgtest.QueryValue[string](t, service, `SELECT encode(substr(pgland.unseal_key(key), 5), 'hex') FROM pgland.secret_key`)
	for _, role := range []string{installtest.AppRole, backup.Config().User, member.Config().User} {
		dump, err := runAs(t, database.Database, role, "pg_dump")
		require.NoError(t, err, "%.500s", dump)
		assert.Contains(t, dump, "host\tseed")
		assert.NotContains(t, dump, key)
	}
	_, err := backup.Exec(t.Context(), `SELECT pgland.derive_secret('seed')`)
	require.ErrorContains(t, err, "permission denied")
	database.Exec(t, `DROP ROLE `+member.Config().User)

	// A role that can no longer read every row must not see sample rows.
	for _, script := range []string{
		`CREATE TABLE salaries ()`,
		`GRANT SELECT ON salaries TO PUBLIC; CREATE SCHEMA private; ALTER TABLE salaries SET SCHEMA private`,
		`DROP TABLE private.salaries; ALTER TABLE accounts ENABLE ROW LEVEL SECURITY`,
	} {
		database.Exec(t, script)
		pgtest.Execute(t, service, `SELECT pgland.update_dump_members()`)
		_, err = backup.Exec(t.Context(), `SELECT FROM pgland.rehearsals`)
		require.ErrorContains(t, err, "permission denied", script)
	}
}

func TestOwnerRestoresItsDump(t *testing.T) {
	t.Parallel()
	original := installtest.NewDatabase(t, schemaSQL)
	dumpPath := filepath.Join(t.TempDir(), "dump")
	output, err := runAs(t, original.Database, installtest.AppRole, "pg_dump", "--format=custom", "--file", dumpPath)
	require.NoError(t, err, output)

	restored := pgtest.NewCluster(t, 0).Primary.Database
	restored.Exec(t, `CREATE ROLE app LOGIN PASSWORD '`+installtest.Password+`'; ALTER DATABASE `+restored.Name+` OWNER TO app`)
	output, _ = runAs(t, restored, installtest.AppRole, "pg_restore", "--no-owner", "--no-privileges", dumpPath)
	for _, failure := range strings.Split(output, "Command was: ")[1:] {
		command, _, _ := strings.Cut(failure, "\n")
		assert.Contains(t, command, " pgland", "only pgland's own objects need a superuser")
	}
	customer := pgtest.Connect(t, restored.GetRoleURL(installtest.AppRole, installtest.Password))
	pgtest.Execute(t, customer, `UPDATE accounts SET balance = balance + 1; UPDATE history SET note = ''`)
	assert.Equal(t, 202, pgtest.QueryValue[int](t, customer, `SELECT sum(balance) FROM accounts`))

	_, err = install.Install(t.Context(), restored.URL, install.Options{})
	require.ErrorContains(t, err, "run `pgland uninstall --force` first")
	require.NoError(t, install.Uninstall(t.Context(), restored.URL, true))
	pgtest.Execute(t, customer, `UPDATE accounts SET balance = 0`)
}

func TestTablesAreRestoredBesidePgland(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	dumpPath := filepath.Join(t.TempDir(), "dump")
	runProgram(t, database.Database, "pg_dump", "--format=custom", "--table=history", "--table=ledger*", "--file", dumpPath)
	database.Exec(t, `DROP TABLE history, ledger`)
	output, err := runAs(t, database.Database, installtest.AppRole, "pg_restore", "--exit-on-error", dumpPath)
	require.NoError(t, err, output)
	assert.Zero(t, pgtest.QueryValue[int](t, database.Connect(t), countUnenrolledSQL))
}

func TestOwnerWithForcedRowSecurityDumpsTheSchema(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE documents (id int PRIMARY KEY); ALTER TABLE documents ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	output, err := runAs(t, database.Database, installtest.AppRole, "pg_dump", "--schema-only")
	require.NoError(t, err, output)

	owner := pgtest.Connect(t, database.AppURL)
	tables := pgtest.QueryValue[[]string](t, owner, `
		SELECT array_agg(oid::regclass::text) FROM pg_class
		WHERE relkind = 'r' AND relnamespace::regnamespace::text LIKE 'pgland%' AND relname NOT IN ('gate', 'commit_tickets', 'deferred_tickets', 'logins')`)
	require.Contains(t, tables, "pgland.tokens")
	for _, table := range tables {
		for _, format := range []string{`TABLE %s`, `INSERT INTO %s DEFAULT VALUES`, `DELETE FROM %s`, `DO 'BEGIN LOCK %s IN SHARE MODE; END'`} {
			_, err := owner.Exec(t.Context(), fmt.Sprintf(format, table))
			assert.Equal(t, "42501", sqlstate.GetCode(err), "%s: %v", fmt.Sprintf(format, table), err)
		}
	}

	for _, table := range []string{"pgland.gate", "pgland.commit_tickets", "pgland.deferred_tickets"} {
		for _, format := range []string{`INSERT INTO %s DEFAULT VALUES`, `SELECT FROM %s FOR SHARE`, `DO 'BEGIN LOCK %s IN ROW SHARE MODE; END'`} {
			_, err := owner.Exec(t.Context(), fmt.Sprintf(format, table))
			assert.Equal(t, "42501", sqlstate.GetCode(err), "%s: %v", fmt.Sprintf(format, table), err)
		}
	}

	// INSERT permits this lock, for which no change of the policy may wait.
	pgtest.Execute(t, owner, `BEGIN; LOCK pgland.approval_rules, pgland.approval_policy, pgland.settings IN ROW EXCLUSIVE MODE`)
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `SET lock_timeout = '1s'`)
	assert.NoError(t, approval.SetPolicy(t.Context(), admin, approval.Change{IsRequired: new(true)}))
	pgtest.Execute(t, owner, `ROLLBACK`)

	database.Exec(t, `CREATE TABLE secrets (id int)`)
	database.Install(t)
	assert.False(t, pgtest.QueryValue[bool](t, owner, `SELECT has_table_privilege('pgland.tokens', 'INSERT')`))
	require.NoError(t, install.Uninstall(t.Context(), database.AdminURL, true))
}

func TestDumpMembersTolerateARoleThatWasJustDropped(t *testing.T) {
	t.Parallel()
	admin := installtest.NewDatabase(t, schemaSQL).Connect(t)
	pgtest.Execute(t, admin, `SELECT pgland.set_members(pgland.get_dump_role()::text::regrole, ARRAY[4000000000, 'app'::regrole::oid]::oid[])`)
	require.True(t, pgtest.QueryValue[bool](t, admin, `SELECT pg_has_role('app', pgland.get_dump_role(), 'USAGE')`))
}
