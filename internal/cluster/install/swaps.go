package install

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
)

// The cleanup after a shadow landing needs a server. This file does its work on users' tables for an upgrade or a removal.

const (
	// listSwappedJobsSQL finds the jobs by their tables, which also works in a partly restored dump.
	listSwappedJobsSQL = `SELECT DISTINCT split_part(relname, '_', 2)::bigint FROM pg_class
		WHERE relnamespace = to_regnamespace('pgland_shadow') AND (starts_with(relname, 'replaced_') AND relkind = 'r' OR starts_with(relname, 'swapped_'))
		  AND to_regclass('pgland_shadow.barrier_' || split_part(relname, '_', 2)) IS NOT NULL`
	// requireRewritesSQL allows for a partly restored dump.
	requireRewritesSQL = `DO $$ BEGIN EXECUTE coalesce('SELECT ' || to_regprocedure('pgland_shadow.require_finished_rewrites()'), ''); END $$`
	// listGuardIndexesSQL finds the guards of schema versions up to 30, with their tables.
	listGuardIndexesSQL = `SELECT indexrelid::regclass::text, indrelid::regclass::text FROM pg_proc p
		JOIN pg_depend ON refclassid = p.tableoid AND refobjid = p.oid AND classid = 'pg_class'::regclass
		JOIN pg_index ON indexrelid = objid JOIN pg_class c ON c.oid = indrelid
		WHERE proname = 'reject_old_snapshot' AND pronamespace = to_regnamespace('pgland_shadow') AND relnamespace <> pronamespace`
	// restoreUpgradedMarkersSQL restores the length of the markers whose attbyval pg_upgrade has cleared. No older snapshot survives an upgrade.
	// It changes nothing if a type has their length and alignment, because a dropped column of that type would equal a marker.
	restoreUpgradedMarkersSQL = `UPDATE pg_catalog.pg_attribute SET attlen = 4 WHERE attisdropped AND NOT attbyval AND attlen = 3 AND attalign = 'i'
		AND NOT EXISTS (SELECT FROM pg_catalog.pg_type WHERE typlen = 3 AND typalign = 'i')`
	// restoreToastNamesSQL does what pgland_shadow.drop_job has not done. pg_upgrade needs these names.
	restoreToastNamesSQL = `UPDATE pg_catalog.pg_class c SET relname = expected.name
		FROM pg_catalog.pg_class live JOIN pg_catalog.pg_index ON indrelid = live.reltoastrelid AND indisvalid,
		  LATERAL (VALUES (indrelid, 'pg_toast_' || live.oid), (indexrelid, 'pg_toast_' || live.oid || '_index')) expected (oid, name)
		WHERE live.oid >= 16384 AND live.relpersistence = 'p' AND c.oid = expected.oid
		  AND NOT EXISTS (SELECT FROM pg_catalog.pg_class WHERE relname = expected.name::name AND relnamespace = c.relnamespace)`
)

// stagingTriggerCondition selects the rows of pg_trigger that pgland_shadow.attach_job has moved to a table.
const stagingTriggerCondition = `tgname ~ '^pgland_shadow_[0-9]+(_guard)?$' AND tgparentid IN (0, pg_trigger.oid)`

// guardCondition selects the guards among the rows of pg_statistic_ext.
const guardCondition = `stxnamespace = to_regnamespace('pgland_shadow')`

const listStagedTablesSQL = `SELECT c.oid, format('%I.%I', nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
	WHERE c.oid IN (SELECT tgrelid FROM pg_trigger WHERE ` + stagingTriggerCondition + ` UNION SELECT stxrelid FROM pg_statistic_ext WHERE ` + guardCondition + `)
	  AND nspname !~ '` + ownSchemaPattern + `'`

// formatStagingTriggerDrop locks table before any object of a job, which is the order of customers' writes.
// It also drops the guards, because that lock excludes the planners that call them.
func formatStagingTriggerDrop(table string) string {
	return `LOCK TABLE ONLY ` + table + `; SELECT set_config('pgland.staged_table', ` + buildRegclassLiteral(table) + `::oid::text, true);
		DO $$ BEGIN EXECUTE (SELECT coalesce(string_agg(format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass), '; '), '')
		  FROM pg_trigger WHERE tgrelid = current_setting('pgland.staged_table')::oid AND ` + stagingTriggerCondition + `);
		  EXECUTE (SELECT coalesce(string_agg(format('DROP STATISTICS pgland_shadow.%I', stxname), '; '), '')
		  FROM pg_statistic_ext WHERE stxrelid = current_setting('pgland.staged_table')::oid AND ` + guardCondition + `); END $$`
}

// IsBarrierPassed reports whether every snapshot sees the rows of a shadow job's barrier
// table. Vacuum marks a page all-visible only then, counting the snapshots that
// standbys report. A standby replays that mark only once its own older snapshots
// have ended or were cancelled, so it holds for whatever follows in the log.
func IsBarrierPassed(ctx context.Context, connection *pgx.Conn, jobID int64) (isPassed bool, err error) {
	barrier := fmt.Sprintf("pgland_shadow.barrier_%d", jobID)
	if _, err := connection.Exec(ctx, `VACUUM (SKIP_DATABASE_STATS) `+barrier); err != nil {
		return false, err
	}
	err = connection.QueryRow(ctx, `SELECT relpages > 0 AND relallvisible = relpages FROM pg_class WHERE oid = $1::text::regclass`, barrier).Scan(&isPassed)
	return isPassed, err
}

// waitForOlderSnapshots returns once no snapshot is older than a swap, so that its guards can be removed.
func waitForOlderSnapshots(ctx context.Context, connection *pgx.Conn) error {
	rows, _ := connection.Query(ctx, listSwappedJobsSQL)
	jobIDs, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	noticeDelay := firstNoticeDelay
	for startedAt := time.Now(); err == nil && len(jobIDs) > 0; {
		var isPassed bool
		isPassed, err = IsBarrierPassed(ctx, connection, jobIDs[0])
		switch {
		case err != nil:
		case isPassed:
			jobIDs = jobIDs[1:]
		case time.Since(startedAt) > tableRetryTimeout:
			return fmt.Errorf("for %s, a snapshot was older than the swap of shadow job %d: end the long transaction, also on standbys, and run the command again",
				tableRetryTimeout, jobIDs[0])
		case time.Since(startedAt) > noticeDelay:
			noticeDelay *= 2
			slog.WarnContext(ctx, "waiting for the snapshots that are older than a swap", "job", jobIDs[0])
		default:
			err = clock.Sleep(ctx, minRetryDelay)
		}
	}
	return err
}

// dropGuardIndexes precedes the installation's transaction, which would hold their tables' locks for too long.
func dropGuardIndexes(ctx context.Context, connection *pgx.Conn) error {
	type guardIndex struct {
		Name      string
		TableName string
	}
	rows, _ := connection.Query(ctx, listGuardIndexesSQL)
	guards, err := pgx.CollectRows(rows, pgx.RowToStructByPos[guardIndex])
	if err == nil && len(guards) > 0 {
		err = waitForOlderSnapshots(ctx, connection)
	}
	for index := 0; err == nil && index < len(guards); index++ {
		err = executeWithLockRetry(ctx, connection, guards[index].TableName, `DROP INDEX IF EXISTS `+guards[index].Name)
	}
	return err
}
