package install

import (
	"context"
	"crypto/sha256"
	"embed"
	"errors"
	"fmt"
	"io/fs"

	"github.com/jackc/pgx/v5"
)

// baselineVersion is the version of the first migration. Each later file, in the
// order of names, has the next version, and its name starts with that.
const baselineVersion = 19

//go:embed migrations/*.sql functions/*.sql
var sqlFiles embed.FS

// migrations create and alter tables. A released migration is never edited.
var migrations = readScripts("migrations/*.sql")

// fenceOldServersSQL ends the work of servers of another build, which exit only after
// a moment. They lose their leases and can claim no others. The new schema version
// invalidates the staging jobs that their functions created.
const fenceOldServersSQL = `
	DELETE FROM pgland.function_set;
	UPDATE pgland.proposals SET lease_owner = NULL, lease_token = lease_token + 1 WHERE state IN ('rehearsing', 'sealing', 'landing');
	SELECT pgland.defer_gate_trigger(), pgland.record_schema_change()`

type script struct{ path, sql string }

// readScripts returns the embedded files that match pattern, in the order of their names.
func readScripts(pattern string) (scripts []script) {
	paths, _ := fs.Glob(sqlFiles, pattern) // The pattern is valid.
	for _, path := range paths {
		content, _ := sqlFiles.ReadFile(path) // The file is embedded.
		scripts = append(scripts, script{path: path, sql: string(content)})
	}
	return scripts
}

func computeChecksum(scripts ...script) string {
	hash := sha256.New()
	for _, script := range scripts {
		hash.Write([]byte(script.sql))
	}
	return fmt.Sprintf("%x", hash.Sum(nil))
}

func getLatestVersion() int { return baselineVersion + len(migrations) - 1 }

// upgradeSchema applies the pending migrations, and installs the functions
// unless the database has this program's.
func upgradeSchema(ctx context.Context, transaction pgx.Tx, summary *Summary) error {
	if err := createSchema(ctx, transaction); err != nil {
		return err
	}
	installedVersion, err := getInstalledVersion(ctx, transaction)
	if err != nil {
		return err
	}
	if err := checkUpgradable(ctx, transaction, installedVersion); err != nil {
		return err
	}
	var hasEventTriggers bool
	err = transaction.QueryRow(ctx, `SELECT $1::text[] <@ ARRAY(SELECT evtname::text FROM pg_event_trigger)`, EventTriggerNames).Scan(&hasEventTriggers)
	if err != nil {
		return err
	}
	if installedVersion == getLatestVersion() && hasEventTriggers {
		err := checkFunctions(ctx, transaction)
		if !errors.Is(err, ErrOtherFunctions) {
			return err
		}
	}
	if err := dropOwnTriggers(ctx, transaction); err != nil {
		return err
	}
	for version := max(installedVersion+1, baselineVersion); version <= getLatestVersion(); version++ {
		if err := applyMigration(ctx, transaction, version); err != nil {
			return err
		}
		summary.AppliedMigrations++
	}
	if err := installFunctions(ctx, transaction); err != nil {
		return err
	}
	summary.HasReplacedFunctions = true
	finalSQL := fenceOldServersSQL
	if installedVersion == 0 {
		finalSQL = `SELECT pgland.reset_origin()`
	}
	if _, err := transaction.Exec(ctx, finalSQL); err != nil {
		return err
	}
	return setReplicaIdentities(ctx, transaction)
}

// checkUpgradable returns an error unless this program's migrations lead to installedVersion.
func checkUpgradable(ctx context.Context, transaction pgx.Tx, installedVersion int) error {
	switch {
	case installedVersion == 0 || installedVersion == baselineVersion:
		return nil
	case installedVersion < baselineVersion:
		return fmt.Errorf("the schema pgland has version %d, and this program upgrades only version %d or later", installedVersion, baselineVersion)
	case installedVersion > getLatestVersion():
		return &VersionError{Installed: installedVersion, Expected: getLatestVersion()}
	}
	var version int
	var checksum string
	rows, _ := transaction.Query(ctx, `SELECT version, coalesce(checksum, '') FROM pgland.migrations WHERE version > $1`, baselineVersion)
	_, err := pgx.ForEachRow(rows, []any{&version, &checksum}, func() error {
		migration := migrations[version-baselineVersion]
		if checksum != computeChecksum(migration) {
			return fmt.Errorf("migration %d was applied with checksum %q, but %s has checksum %q: use the build of pgland that applied it",
				version, checksum, migration.path, computeChecksum(migration))
		}
		return nil
	})
	return err
}

func applyMigration(ctx context.Context, transaction pgx.Tx, version int) error {
	migration := migrations[version-baselineVersion]
	if _, err := transaction.Exec(ctx, migration.sql); err != nil {
		return fmt.Errorf("apply %s: %w", migration.path, err)
	}
	if version == baselineVersion {
		_, err := transaction.Exec(ctx, `INSERT INTO pgland.migrations (version) VALUES ($1)`, version)
		return err
	}
	_, err := transaction.Exec(ctx, `INSERT INTO pgland.migrations (version, checksum) VALUES ($1, $2)`, version, computeChecksum(migration))
	return err
}

func createSchema(ctx context.Context, transaction pgx.Tx) error {
	var hasSchema, hasMigrations, hasFunctions, hasOrdinaryOwner bool
	err := transaction.QueryRow(ctx, `
		SELECT to_regnamespace('pgland') IS NOT NULL, to_regclass('pgland.migrations') IS NOT NULL, `+hasFunctionsSQL+`,
		       EXISTS (SELECT FROM pg_namespace JOIN pg_roles r ON r.oid = nspowner WHERE nspname = 'pgland' AND NOT rolsuper)`).
		Scan(&hasSchema, &hasMigrations, &hasFunctions, &hasOrdinaryOwner)
	switch {
	case hasMigrations && hasOrdinaryOwner:
		return errors.New("the schema pgland was restored by a role that is not a superuser, and is incomplete: run `pgland uninstall --force` first")
	case err != nil:
		return err
	case hasMigrations:
		version, err := getInstalledVersion(ctx, transaction)
		if err == nil && version == 0 {
			return errors.New("the schema pgland was restored without its rows: run `pgland uninstall --force` first")
		}
		return err
	case hasFunctions:
		return errMissingTables
	case hasSchema:
		return errors.New("the database has a schema named pgland that pgland did not create: rename it")
	}
	_, err = transaction.Exec(ctx, dropPublicationsSQL+`;
		CREATE SCHEMA pgland;
		CREATE TABLE pgland.migrations (version integer PRIMARY KEY, applied_at timestamptz NOT NULL DEFAULT now())`)
	return err
}
