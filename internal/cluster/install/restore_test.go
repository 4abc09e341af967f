package install_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	// openWorkSQL adds one open proposal, and one effect in each of three states.
	openWorkSQL = `
		INSERT INTO pgland.proposals (id, submitter, idempotency_key, role_name, title, encrypted_source, min_lsn, deadline)
		VALUES ('open', 'author', 'key', 'app', '', 'SELECT', 'FF/0', 'infinity');
		INSERT INTO pgland.effects (destination, key_digest, content, proposal_id, ordinal, state)
		SELECT 'email', state, '{}', 'earlier', 1, state FROM unnest('{pending, submitting, delivered}'::text[]) state`

	listPrivilegesSQL = `
		SELECT array_agg(concat_ws(' ', name, rtrim(grantee::regrole::text, '0123456789'), privilege_type) ORDER BY name, grantee::regrole::text, privilege_type)
		FROM (SELECT oid::regclass::text, relnamespace, relowner, relacl FROM pg_class
		      UNION ALL SELECT oid::regprocedure::text, pronamespace, proowner, coalesce(proacl, acldefault('f', proowner)) FROM pg_proc
		      UNION ALL SELECT nspname, oid, nspowner, nspacl FROM pg_namespace) AS objects (name, namespace, owner, acl), aclexplode(acl)
		WHERE starts_with(namespace::regnamespace::text, 'pgland') AND grantee <> owner`
)

func runProgram(t *testing.T, database *pgtest.Database, program string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), database.Instance.Binaries.GetPath(program),
		append([]string{"--dbname", database.URL}, arguments...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestInstallAdoptsADumpRestoredWithoutRolesOrPrivileges(t *testing.T) {
	t.Parallel()
	original := installtest.NewDatabase(t, schemaSQL)
	original.Exec(t, openWorkSQL)
	assert.Nil(t, original.Install(t).Adoption)
	dumpPath := filepath.Join(t.TempDir(), "dump")
	runProgram(t, original.Database, "pg_dump", "--format=custom", "--file", dumpPath)

	restored := pgtest.NewCluster(t, 0).Primary
	restored.Exec(t, `CREATE ROLE app`)
	runProgram(t, restored.Database, "pg_restore", "--no-privileges", "--single-transaction", dumpPath)
	admin := restored.Connect(t)
	require.ErrorIs(t, install.CheckReady(t.Context(), admin), install.ErrRestored)

	summary, err := install.Install(t.Context(), restored.URL, install.Options{})
	require.NoError(t, err)
	assert.Equal(t, &install.Adoption{Cause: "it was loaded from a dump, upgraded or copied", CancelledProposalCount: 1, InDoubtEffectCount: 2}, summary.Adoption)
	assert.Zero(t, summary.NewTableCount)
	const selectKey = `SELECT pgland.get_encryption_key()`
	pgtest.Execute(t, admin, `SELECT setval(oid, nextval(oid) + 1000000) FROM pg_class WHERE relkind = 'S'`)
	assert.Equal(t, pgtest.QueryValue[[]byte](t, original.Connect(t), selectKey), pgtest.QueryValue[[]byte](t, admin, selectKey))
	requireGateOnlyAtCommit(t, admin, restored.Connect(t), `UPDATE accounts SET balance = 0`)
	assert.Equal(t, "cancelled", pgtest.QueryValue[string](t, admin, `SELECT refusal ->> 'reason' FROM pgland.verdicts WHERE proposal_id = 'open'`))
	assert.Equal(t, []string{"delivered", "in_doubt", "in_doubt"}, pgtest.QueryValue[[]string](t, admin, `SELECT array_agg(state ORDER BY state) FROM pgland.effects`))
	assert.Equal(t, pgtest.QueryValue[[]string](t, original.Connect(t), listPrivilegesSQL), pgtest.QueryValue[[]string](t, admin, listPrivilegesSQL))
	require.NoError(t, install.CheckReady(t.Context(), pgtest.Connect(t, restored.GetRoleURL(install.ServiceRole, summary.GeneratedPassword))))
	pgtest.Execute(t, pgtest.Connect(t, restored.GetRoleURL("pgland_run_app", summary.GeneratedPassword)), `SET ROLE app`)
}

func TestRestoreOverTheOriginalIsDetected(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY)`)
	dumpPath := filepath.Join(t.TempDir(), "dump")
	runProgram(t, database.Database, "pg_dump", "--format=custom", "--file", dumpPath)
	runProgram(t, database.Database, "pg_restore", "--clean", "--if-exists", "--single-transaction", dumpPath)

	require.ErrorIs(t, install.CheckReady(t.Context(), database.Connect(t)), install.ErrRestored)
	assert.NotNil(t, database.Install(t).Adoption)
	assert.Nil(t, database.Install(t).Adoption)
}

func TestPoliciesFollowTheirTablesThroughADump(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE SCHEMA bank; CREATE TABLE ledger (id int); CREATE TABLE bank.fees (id int);
		CREATE TABLE payments (id int); CREATE TABLE old_payments () INHERITS (payments); CREATE TABLE notes (id int)`)
	const tablesSQL = `'{public.ledger, bank.fees, public.payments}', '{ledger, bank.fees, payments}'::regclass[]::oid[]`
	database.Exec(t, `INSERT INTO pgland.approval_requirements VALUES ('money', `+tablesSQL+`, 0, 2);
		INSERT INTO pgland.landing_windows VALUES ('money', `+tablesSQL+`, '{mon}', '10:00', '11:00', 'UTC');
		DROP TABLE bank.fees; CREATE TABLE bank.fees (id int);
		ALTER TABLE ledger RENAME TO journal; ALTER SCHEMA bank RENAME TO treasury`)
	for _, renameSQL := range []string{`SELECT`, `ALTER TABLE journal RENAME TO entries`} {
		database.Exec(t, renameSQL)
		dumpPath := filepath.Join(t.TempDir(), "dump")
		runProgram(t, database.Database, "pg_dump", "--format=custom", "--file", dumpPath)
		runProgram(t, database.Database, "pg_restore", "--clean", "--if-exists", "--single-transaction", dumpPath)
		require.NotNil(t, database.Install(t).Adoption)
		for _, policyTable := range []string{"approval_requirements", "landing_windows"} {
			names := pgtest.QueryValue[[]string](t, database.Connect(t), `SELECT pgland.add_current_names(tables, table_oids) FROM pgland.`+policyTable)
			ledgerName := pgtest.QueryValue[string](t, database.Connect(t), `SELECT 'public.' || coalesce(to_regclass('journal'), to_regclass('entries'))`)
			assert.Subset(t, names, []string{ledgerName, "treasury.fees", "public.old_payments"}, policyTable)
			assert.NotContains(t, names, "public.notes", policyTable)
		}
	}
}

func TestAllTablesPublicationNeedsConsent(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary
	admin := node.Connect(t)
	pgtest.Execute(t, admin, `CREATE PUBLICATION everything FOR ALL TABLES`)
	_, err := install.Install(t.Context(), node.URL, install.Options{})
	require.ErrorContains(t, err, "FOR ALL TABLES (everything)")
	require.ErrorIs(t, install.CheckVersion(t.Context(), admin), install.ErrNotInstalled)

	_, err = install.Install(t.Context(), node.URL, install.Options{AllowsAllTablesPublication: true})
	require.NoError(t, err)
	pgtest.Execute(t, admin, `DELETE FROM pgland.schema_changes`)
	_, err = install.Install(t.Context(), node.URL, install.Options{})
	require.NoError(t, err)
}

// A restore into the existing database sets the sequences back, and leaves the later rows.
func TestAdoptionAdvancesSequencesBeyondExistingRows(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY)`)
	dumpPath := createDump(t, database)
	database.Exec(t, openWorkSQL+`; INSERT INTO pgland.attempts (proposal_id, attempt) VALUES ('open', '{}'); UPDATE pgland_shadow.counter SET last_job_id = 5`)
	output, err := exec.CommandContext(t.Context(), database.Instance.Binaries.GetPath("pg_restore"), "--data-only", "--dbname", database.AdminURL, dumpPath).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "duplicate key")

	_, err = install.Install(t.Context(), database.AdminURL, install.Options{IsRestored: true})
	require.NoError(t, err)
	admin := database.Connect(t)
	for table, column := range map[string]string{"proposals": "sequence_number", "attempts": "sequence_number", "effects": "sequence_number", "audit_events": "id"} {
		query := fmt.Sprintf(`SELECT nextval(pg_get_serial_sequence('pgland.%[1]s', '%[2]s')) > max(%[2]s) FROM pgland.%[1]s`, table, column)
		assert.True(t, pgtest.QueryValue[bool](t, admin, query), table)
	}
	assert.Equal(t, []int64{5}, pgtest.QueryValue[[]int64](t, admin, `SELECT ARRAY(TABLE pgland_shadow.counter)`))
}

func TestSequenceNumberCollisionDoesNotCountAsAReleasedEffect(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	database.Exec(t, openWorkSQL+`; ALTER TABLE pgland.effects ALTER sequence_number RESTART`)
	_, err := pgtest.Connect(t, database.RunnerURL).Exec(t.Context(), `SELECT pgland.begin_execution('secret', 1);
		SELECT pgland.insert_effects('secret', 'open', 'email', '{unused}', ARRAY['{}'::jsonb])`)
	require.ErrorContains(t, err, "effects_sequence_number_key")
}
