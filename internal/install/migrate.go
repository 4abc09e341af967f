package install

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/sqlstate"
)

// A migration's version is its position in the order of file names, from 1, and
// its name starts with it. A released migration is never edited.
//
//go:embed migrations/*.sql
var migrationFiles embed.FS

// ErrNotInstalled means that the database has no schema pgland.
var ErrNotInstalled = errors.New("pgland is not installed in this database: run `pgland init`")

// VersionError means that the schema pgland is not of this program's version.
type VersionError struct{ Installed, Expected int }

func (e *VersionError) Error() string {
	remedy := "run `pgland init` to upgrade the schema"
	if e.Installed > e.Expected {
		remedy = "upgrade this program"
	}
	return fmt.Sprintf("the schema pgland has version %d, and this program needs version %d: %s", e.Installed, e.Expected, remedy)
}

// CheckVersion returns ErrNotInstalled or a *VersionError unless the database
// has exactly this program's version of the schema.
func CheckVersion(ctx context.Context, querier catalog.Querier) error {
	installed, err := getInstalledVersion(ctx, querier)
	if sqlstate.GetCode(err) == pgerrcode.UndefinedTable {
		return ErrNotInstalled
	}
	if err == nil && installed != getLatestVersion() {
		return &VersionError{Installed: installed, Expected: getLatestVersion()}
	}
	return err
}

func listMigrations() []string {
	names, _ := fs.Glob(migrationFiles, "migrations/*.sql") // The pattern is valid.
	return names
}

func getLatestVersion() int { return len(listMigrations()) }

func getInstalledVersion(ctx context.Context, querier catalog.Querier) (version int, err error) {
	err = querier.QueryRow(ctx, `SELECT coalesce(max(version), 0) FROM pgland.migrations`).Scan(&version)
	return version, err
}

func applyMigrations(ctx context.Context, transaction pgx.Tx) (appliedCount int, err error) {
	if err := createSchema(ctx, transaction); err != nil {
		return 0, err
	}
	installed, err := getInstalledVersion(ctx, transaction)
	if err != nil {
		return 0, err
	}
	if installed > getLatestVersion() {
		return 0, &VersionError{Installed: installed, Expected: getLatestVersion()}
	}
	pending := listMigrations()[installed:]
	for index, name := range pending {
		script, err := migrationFiles.ReadFile(name)
		if err != nil {
			return 0, err
		}
		if _, err := transaction.Exec(ctx, string(script)); err != nil {
			return 0, fmt.Errorf("apply %s: %w", name, err)
		}
		if _, err := transaction.Exec(ctx, `INSERT INTO pgland.migrations (version) VALUES ($1)`, installed+index+1); err != nil {
			return 0, err
		}
	}
	return len(pending), setReplicaIdentities(ctx, transaction)
}

func createSchema(ctx context.Context, transaction pgx.Tx) error {
	var hasSchema, hasMigrations, hasOrdinaryOwner bool
	err := transaction.QueryRow(ctx, `
		SELECT to_regnamespace('pgland') IS NOT NULL, to_regclass('pgland.migrations') IS NOT NULL,
		       EXISTS (SELECT FROM pg_namespace JOIN pg_roles r ON r.oid = nspowner WHERE nspname = 'pgland' AND NOT rolsuper)`).
		Scan(&hasSchema, &hasMigrations, &hasOrdinaryOwner)
	switch {
	case hasMigrations && hasOrdinaryOwner:
		return errors.New("the schema pgland was restored by a role that is not a superuser, and is incomplete: run `pgland uninstall --force` first")
	case err != nil || hasMigrations:
		return err
	case hasSchema:
		return errors.New("the database has a schema named pgland that pgland did not create: rename it")
	}
	_, err = transaction.Exec(ctx, `
		CREATE SCHEMA pgland;
		CREATE TABLE pgland.migrations (version integer PRIMARY KEY, applied_at timestamptz NOT NULL DEFAULT now())`)
	return err
}

// resetPrivileges removes whatever the administrator's default privileges gave
// to other roles on pgland's tables. Functions guard themselves, and customers'
// triggers call some of them, so everyone may execute all but trigger functions.
// It repeats the migrations' grants, because a restore can omit them.
const resetPrivileges = `
DO $$
DECLARE
  statement text;
BEGIN
  IF to_regrole(pgland.get_dump_role()) IS NULL THEN
    EXECUTE format('CREATE ROLE %I', pgland.get_dump_role());
  END IF;
  FOR statement IN
    SELECT DISTINCT format('REVOKE ALL ON %s FROM %s', c.oid::regclass, coalesce(nullif(a.grantee, 0)::regrole::text, 'PUBLIC'))
    FROM pg_class c, aclexplode(c.relacl) a
    WHERE c.relnamespace = 'pgland'::regnamespace AND c.relkind IN ('r', 'S', 'm') AND a.grantee <> c.relowner
    UNION
    SELECT format('REVOKE ALL ON SCHEMA pgland FROM %s', a.grantee::regrole)
    FROM pg_namespace n, aclexplode(n.nspacl) a WHERE n.nspname = 'pgland' AND a.grantee NOT IN (0, n.nspowner)
    UNION
    SELECT format('REVOKE ALL ON FUNCTION %s FROM %s', p.oid::regprocedure, a.grantee::regrole)
    FROM pg_proc p, aclexplode(p.proacl) a WHERE p.pronamespace = 'pgland'::regnamespace AND a.grantee NOT IN (0, p.proowner)
    UNION
    SELECT format('GRANT EXECUTE ON FUNCTION %s TO PUBLIC', oid::regprocedure)
    FROM pg_proc WHERE pronamespace = 'pgland'::regnamespace AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
    UNION
    SELECT format('REVOKE ALL ON FUNCTION %s FROM PUBLIC', oid::regprocedure) FROM pg_proc
    WHERE prorettype IN ('trigger'::regtype, 'event_trigger'::regtype)
      AND (pronamespace = 'pgland'::regnamespace OR (pronamespace = 'pgland_shadow'::regnamespace AND prosecdef))
    UNION
    -- The tables of a staging job have its number in their names, and other privileges.
    SELECT format('GRANT SELECT ON %s TO pgland', oid::regclass) FROM pg_class
    WHERE relnamespace = 'pgland_shadow'::regnamespace AND relkind IN ('r', 'v') AND relname !~ '[0-9]'
  LOOP
    EXECUTE statement;
  END LOOP;
  FOR statement IN
    SELECT format('GRANT SELECT ON %s TO %I', oid::regclass, pgland.get_dump_role()) FROM pg_class
    WHERE relnamespace IN ('pgland'::regnamespace, 'pgland_shadow'::regnamespace) AND relkind IN ('r', 'S')
  LOOP
    EXECUTE statement;
  END LOOP;
  -- The dump of a table includes its triggers.
  EXECUTE format('GRANT EXECUTE ON FUNCTION pgland.capture_row TO %I', pgland.get_dump_role());
END $$;
REVOKE CREATE ON SCHEMA pgland FROM PUBLIC;
GRANT USAGE ON SCHEMA pgland, pgland_shadow, pgland_clock TO PUBLIC;
GRANT SELECT ON pgland.enrolment TO PUBLIC;
GRANT SELECT, INSERT, UPDATE, DELETE, MAINTAIN ON ALL TABLES IN SCHEMA pgland TO pgland;
REVOKE INSERT, UPDATE, DELETE ON pgland.audit_events, pgland.approval_policy, pgland.approval_rules, pgland.origin FROM pgland;
GRANT USAGE ON ALL SEQUENCES IN SCHEMA pgland TO pgland`
