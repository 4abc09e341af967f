package install_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestReaderOfAllDataCannotDeriveCredentials(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	reader := connectNewRole(t, database, `GRANT pg_read_all_data TO %[1]s; ALTER ROLE %[1]s BYPASSRLS`)
	for sql, expectedError := range map[string]string{
		`SELECT pgland.derive_secret('seed')`:                              "permission denied",
		`SELECT pgland.unseal_key(key) FROM pgland.secret_key`:             "permission denied",
		`SELECT pgland.seal_key('')`:                                       "permission denied",
		`SELECT record_send(k) FROM pgland.secret_key k`:                   "no binary output function",
		`SELECT hash_record(k) FROM pgland.secret_key k`:                   "could not identify a hash function",
		`SELECT k *< ROW('x')::pgland.secret_key FROM pgland.secret_key k`: "cannot accept a value",
	} {
		_, err := reader.Exec(t.Context(), sql)
		assert.ErrorContains(t, err, expectedError, sql)
	}
	assert.Equal(t, "8 unique words", pgtest.QueryValue[string](t, reader, `SELECT key::text FROM pgland.secret_key`))
	assert.Len(t, pgtest.QueryValue[string](t, pgtest.Connect(t, database.ServiceURL), `SELECT pgland.derive_secret('seed')`), 64)
}

func TestUpgradeReplacesTheKeyOfCredentials(t *testing.T) {
	t.Parallel()
	installtest.NewDatabase(t, "") // It creates the roles that the old schema needs.
	database := newVersion19Database(t)
	const deriveSQL = `SELECT pgland.derive_secret('seed')`
	exposed := pgtest.QueryValue[string](t, database.Connect(t), deriveSQL)
	upgraded := installtest.InstallInto(t, database, "")
	assert.NotEqual(t, exposed, pgtest.QueryValue[string](t, pgtest.Connect(t, upgraded.ServiceURL), deriveSQL))
}

func TestUpgradeReplacesAnEncryptionKeyWithoutAShare(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `ALTER TABLE pgland.key_share DISABLE TRIGGER reject_write; UPDATE pgland.key_share SET share = ''`)
	exposed, err := encryption.LoadCipher(t.Context(), admin)
	require.NoError(t, err)
	paths, err := filepath.Glob("migrations/*_sealed_key.sql")
	require.NoError(t, err)
	migration, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	pgtest.Execute(t, admin, `ALTER TABLE pgland.key_share DROP is_added_later; DROP FUNCTION pgland.seal_key CASCADE;
		CREATE MATERIALIZED VIEW pgland.secret_key AS SELECT;`+string(migration))
	upgraded, err := encryption.LoadCipher(t.Context(), admin)
	require.NoError(t, err)

	plaintext, err := upgraded.Decrypt(exposed.Encrypt([]byte("earlier")))
	require.NoError(t, err)
	assert.Equal(t, "earlier", string(plaintext))
	assert.Equal(t, exposed.ComputeKeyDigest("key"), upgraded.ComputeKeyDigest("key"))
	_, err = exposed.Decrypt(upgraded.Encrypt([]byte("later")))
	require.Error(t, err)
}

func TestWriterOfAllDataCannotWriteOwnTables(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	writer := connectNewRole(t, database, `GRANT pg_write_all_data TO %s`)
	pgtest.Execute(t, writer, `INSERT INTO accounts VALUES (3, 0)`)
	tables := pgtest.QueryValue[[]string](t, writer, `
		SELECT array_agg(oid::regclass::text) FROM pg_class
		WHERE relkind = 'r' AND relnamespace::regnamespace::text LIKE 'pgland%' AND relname NOT IN ('gate', 'commit_tickets', 'deferred_tickets', 'logins')`)
	require.Contains(t, tables, "pgland.tokens")
	for _, table := range tables {
		for _, format := range []string{`INSERT INTO %s DEFAULT VALUES`, `DELETE FROM %s`} {
			_, err := writer.Exec(t.Context(), fmt.Sprintf(format, table))
			assert.Equal(t, "42501", sqlstate.GetCode(err), "%s: %v", fmt.Sprintf(format, table), err)
		}
	}
}

func TestServiceRoleCannotRegisterAnExecution(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	const registerSQL = `INSERT INTO pgland.executions VALUES (pg_current_xact_id(), sha256('secret'), 'app')`
	_, err := pgtest.Connect(t, database.ServiceURL).Exec(t.Context(), registerSQL)
	require.ErrorContains(t, err, "permission denied")
	_, err = database.Connect(t).Exec(t.Context(), registerSQL+`; SELECT pgland.close_gate('secret')`)
	require.ErrorContains(t, err, "only pgland can call", "a secret is valid only in a runner's session")
}

func TestServerLogOmitsTheFailedStatementsOfRunners(t *testing.T) {
	t.Parallel()
	runner := pgtest.Connect(t, installtest.NewDatabase(t, "").RunnerURL)
	assert.Equal(t, "panic terse", pgtest.QueryValue[string](t, runner, `SELECT current_setting('log_min_error_statement') || ' ' || current_setting('log_error_verbosity')`))
}
