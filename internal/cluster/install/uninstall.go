package install

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

// restoreMarkersSQL does what pgland_shadow.detach_guard has not done after a swap.
const restoreMarkersSQL = `UPDATE pg_catalog.pg_attribute SET attlen = 4 WHERE attisdropped AND attbyval AND attlen = 3`

// restoreCatalogSQL does what pgland_shadow.update_export_wrapper and update_dump_filters do after the last job.
const restoreCatalogSQL = `UPDATE pg_catalog.pg_proc SET prolang = (SELECT oid FROM pg_catalog.pg_language WHERE lanname = 'internal'), prosrc = proname, proisstrict = true
	WHERE oid = 'pg_catalog.pg_export_snapshot()'::regprocedure AND prosrc <> proname;
	UPDATE pg_catalog.pg_extension SET extconfig = NULL, extcondition = NULL WHERE extname = 'plpgsql' AND extconfig IS NOT NULL`

// dropSchemasSQL lists the schemas in each attempt, because a running server creates and drops those of its jobs.
const dropSchemasSQL = `DO $$ BEGIN EXECUTE (SELECT 'DROP SCHEMA IF EXISTS ' || string_agg(quote_ident(nspname), ', ') || ' CASCADE'
	FROM pg_namespace WHERE nspname ~ '` + ownSchemaPattern + `'); END $$`

// hasFunctionsSQL distinguishes pgland's schema from a user's schema of the same name.
// pg_dump --exclude-schema=pgland omits that schema, but not pgland_shadow.
const hasFunctionsSQL = `(to_regproc('pgland.capture_row') IS NOT NULL
	OR to_regnamespace('pgland') IS NULL AND to_regproc('pgland_shadow.adopt_job') IS NOT NULL)`

var errMissingTables = errors.New("the schema pgland was restored without its tables: run `pgland uninstall --force` to remove it")

// Uninstall removes every object that Install created, including the history of
// proposals. It keeps a login that another database of the cluster still uses.
// It refuses while a server is running, an effect is undelivered or a schema step is unfinished, unless
// force is true. It always refuses while the rewrite after a swap is unfinished.
func Uninstall(ctx context.Context, adminURL string, force bool) error {
	connection, err := connectAdmin(ctx, adminURL)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()

	var hasFunctions bool
	if err := connection.QueryRow(ctx, `SELECT `+hasFunctionsSQL).Scan(&hasFunctions); err != nil {
		return err
	}
	err = checkTables(ctx, connection)
	switch versionError, isVersionError := errors.AsType[*VersionError](err); {
	case errors.Is(err, ErrNotInstalled) && hasFunctions:
		if !force {
			return errMissingTables
		}
	case errors.Is(err, ErrNotInstalled):
		if err := executeWithLockRetry(ctx, connection, ownTables, dropPublicationsSQL); err != nil {
			return fmt.Errorf("drop the publications: %w", err)
		}
		return errors.Join(dropLogins(ctx, connection), dropSlotsOnAllNodes(ctx, connection))
	case isVersionError && versionError.Installed == 0: // A dump of the schema has no rows.
	case err != nil:
		return err
	}
	if err := checkDependents(ctx, connection); err != nil {
		return err
	}
	if !force {
		if err := checkUnused(ctx, connection); err != nil {
			return err
		}
	}
	if err := waitForOlderSnapshots(ctx, connection); err != nil {
		return err
	}
	if err := executeWithLockRetry(ctx, connection, ownTables, requireRewritesSQL); err != nil {
		return err
	}
	if err := shrinkPublications(ctx, connection); err != nil {
		return err
	}
	// Without the event triggers no new partition is enrolled.
	dropSQL := `DROP EVENT TRIGGER IF EXISTS ` + strings.Join(EventTriggerNames, `; DROP EVENT TRIGGER IF EXISTS `)
	if err := executeWithLockRetry(ctx, connection, ownTables, dropSQL+`; `+dropPublicationsSQL); err != nil {
		return fmt.Errorf("drop the event triggers and publications: %w", err)
	}
	_, err = alterTables(ctx, connection, listEnrolledTablesSQL, func(table string) string {
		return fmt.Sprintf(`LOCK TABLE ONLY %[1]s; DROP TRIGGER IF EXISTS pgland_write ON %[1]s;
			DROP TRIGGER IF EXISTS pgland_truncate ON %[1]s; DROP TRIGGER IF EXISTS pgland_keyless ON %[1]s;
			DROP TRIGGER IF EXISTS pgland_keyless_delete ON %[1]s; DROP TRIGGER IF EXISTS pgland_update ON %[1]s`, table)
	})
	if err != nil {
		return err
	}
	// With force, a server can have swapped a table until the event triggers were dropped.
	if err := waitForOlderSnapshots(ctx, connection); err != nil {
		return err
	}
	if _, err := alterTables(ctx, connection, listStagedTablesSQL, formatStagingTriggerDrop); err != nil {
		return err
	}
	stop, err := startTerminatingConflicts(ctx, connection)
	if err != nil {
		return err
	}
	defer stop()
	statements := []string{requireRewritesSQL, dropSchemasSQL, restoreMarkersSQL, restoreUpgradedMarkersSQL, restoreCatalogSQL, restoreToastNamesSQL}
	if err := executeWithLockRetry(ctx, connection, ownTables, strings.Join(statements, "; ")); err != nil {
		return fmt.Errorf("drop the schema pgland: %w", err)
	}
	return errors.Join(dropLogins(ctx, connection), dropSlotsOnAllNodes(ctx, connection))
}

func checkUnused(ctx context.Context, connection *pgx.Conn) error {
	var serverCount, effectCount int64
	var stepID string
	err := connection.QueryRow(ctx, `SELECT
		(SELECT count(*) FROM pgland.servers WHERE heartbeat_at > now() - interval '10 seconds'),
		(SELECT count(*) FROM pgland.effects WHERE state <> 'delivered'),
		(SELECT coalesce(min(proposal_id), '') FROM pgland.schema_cleanups)`).Scan(&serverCount, &effectCount, &stepID)
	switch {
	case err != nil:
		return err
	case effectCount > 0:
		return fmt.Errorf("%d effects are not delivered and would be lost: wait for them or resolve them, or use --force", effectCount)
	case stepID != "":
		return fmt.Errorf("the schema step %s may leave an index or a constraint: with a server running, let its migration land or cancel it, or use --force", stepID)
	case serverCount > 0:
		return fmt.Errorf("%d pgland servers are running: stop them, or use --force", serverCount)
	}
	return nil
}

// dropLogins revokes the logins' access to this database, and drops those that
// no other database refers to.
func dropLogins(ctx context.Context, connection *pgx.Conn) error {
	rows, _ := connection.Query(ctx,
		`SELECT quote_ident(rolname) FROM pg_roles WHERE rolname = $1 OR starts_with(rolname, $2) OR starts_with(rolname, 'pgland_dump_')
		 ORDER BY rolname DESC`, ServiceRole, RunnerPrefix)
	logins, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	var database string
	if err := connection.QueryRow(ctx, `SELECT quote_ident(current_database())`).Scan(&database); err != nil {
		return err
	}
	for _, login := range logins {
		if _, err := connection.Exec(ctx, fmt.Sprintf(`REVOKE ALL ON DATABASE %s FROM %s`, database, login)); err != nil &&
			sqlstate.GetCode(err) != pgerrcode.UndefinedObject { // The removal from another database can drop a role meanwhile.
			return fmt.Errorf("revoke the access of role %s: %w", login, err)
		}
		// A session of a dropped role would go on without privileges, also after the next installation.
		if _, err := connection.Exec(ctx, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
			WHERE datname = current_database() AND quote_ident(usename) = $1`, login); err != nil {
			return fmt.Errorf("end the sessions of role %s: %w", login, err)
		}
		_, err := connection.Exec(ctx, `DROP ROLE IF EXISTS `+login)
		if err != nil && sqlstate.GetCode(err) != pgerrcode.DependentObjectsStillExist && sqlstate.GetCode(err) != pgerrcode.UndefinedObject && !isSharedCatalogConflict(err) {
			return fmt.Errorf("drop role %s: %w", login, err)
		}
	}
	return nil
}
