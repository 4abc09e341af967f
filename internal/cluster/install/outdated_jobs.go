package install

// The mirror and the guard of a shadow job run in customers' statements, and read tables that some migrations lock
// or drop. So the jobs of the versions before those migrations are detached first, by their own release's functions.

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

const (
	// minAttachedJobVersion is the first schema version whose jobs can stay attached during an upgrade.
	minAttachedJobVersion = 73

	// requireDetachedJobsSQL keeps old servers from attaching a job until the end of the transaction.
	requireDetachedJobsSQL = `LOCK TABLE pgland_shadow.jobs IN EXCLUSIVE MODE;
		DO $$ BEGIN IF EXISTS (SELECT FROM pgland_shadow.attachments) THEN
		  RAISE 'an old server has attached a shadow job' USING ERRCODE = 'lock_not_available'; END IF; END $$`
	// Up to schema version 28, detach_job takes one table.
	listDetachmentsSQL = `SELECT DISTINCT job_id, format('SELECT pgland_shadow.detach_job(%s)',
		concat_ws(', ', job_id, CASE WHEN to_regprocedure('pgland_shadow.detach_job(bigint)') IS NULL THEN table_oid END)) FROM pgland_shadow.attachments`
)

// detachOutdatedJobs removes the triggers and guards of all jobs if the installed version is below minAttachedJobVersion.
func detachOutdatedJobs(ctx context.Context, connection *pgx.Conn) (isOutdated bool, err error) {
	// A restored dump can lack the login, and no server has run since.
	err = connection.QueryRow(ctx, `SELECT to_regclass('pgland.migrations') IS NOT NULL AND to_regclass('pgland_shadow.attachments') IS NOT NULL
		AND to_regrole($1) IS NOT NULL`, ServiceRole).Scan(&isOutdated)
	if err != nil || !isOutdated {
		return false, err
	}
	version, err := getInstalledVersion(ctx, connection)
	if err != nil || version < baselineVersion || version >= minAttachedJobVersion {
		return false, err
	}
	type detachment struct {
		JobID int64
		SQL   string
	}
	rows, _ := connection.Query(ctx, listDetachmentsSQL)
	detachments, err := pgx.CollectRows(rows, pgx.RowToStructByPos[detachment])
	// In this order, no job swaps after the wait for the snapshots that its guard must reject.
	for index := 0; err == nil && index < len(detachments); index++ {
		err = executeAsService(ctx, connection, fmt.Sprintf(`SELECT pgland_shadow.abandon_job(%d)`, detachments[index].JobID))
	}
	if err == nil && len(detachments) > 0 {
		err = waitForOlderSnapshots(ctx, connection)
	}
	for index := 0; err == nil && index < len(detachments); index++ {
		err = executeAsService(ctx, connection, detachments[index].SQL)
	}
	if err != nil {
		return true, fmt.Errorf("end the large changes of schema version %d: %w", version, err)
	}
	return true, nil
}

func executeAsService(ctx context.Context, connection *pgx.Conn, script string) error {
	if err := retryScript(ctx, connection, ownTables, `SET LOCAL SESSION AUTHORIZATION `+ServiceRole+`; `+script); err != nil {
		return err
	}
	_, err := connection.Exec(ctx, setOwnerRoleSQL)
	return err
}
