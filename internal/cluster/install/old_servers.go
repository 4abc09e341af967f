package install

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
)

const (
	conflictPollInterval = 5 * time.Millisecond

	// terminateConflictsSQL ends each session of pgland's logins that blocks process $1. It also ends one
	// that waits for $1, because the locks that it already holds would cause a deadlock later.
	terminateConflictsSQL = `
		WITH sessions AS MATERIALIZED (SELECT pid, usename, wait_event_type FROM pg_stat_activity WHERE datname = current_database()),
		blockers AS (SELECT unnest(pg_blocking_pids(pid)) FROM sessions WHERE pid = $1 AND wait_event_type = 'Lock')
		SELECT pg_terminate_backend(pid) FROM sessions
		WHERE (usename = $2 OR starts_with(usename, $3))
		  AND (pid IN (TABLE blockers) OR CASE WHEN wait_event_type = 'Lock' THEN $1 = ANY (pg_blocking_pids(pid)) END)`

	// listOutdatedTablesSQL finds the tables whose trigger for TRUNCATE has the condition of schema version 19.
	listOutdatedTablesSQL = `
		SELECT c.oid, format('%s.%I', relnamespace::regnamespace, relname) FROM pg_trigger t JOIN pg_class c ON c.oid = tgrelid
		JOIN pg_depend ON classid = t.tableoid AND objid = t.oid AND refobjid = to_regproc('pgland.is_runner') AND refclassid = 'pg_proc'::regclass
		WHERE tgname = 'pgland_truncate' AND tgenabled = 'A' AND to_regclass('pgland.function_set') IS NULL`
)

// startTerminatingConflicts keeps running servers from starving the transactions of connection, which lose
// every deadlock. It ends their conflicting sessions, which is as safe as a crash, until stop is called.
func startTerminatingConflicts(ctx context.Context, connection *pgx.Conn) (stop func(), err error) {
	terminator, err := pgx.ConnectConfig(ctx, connection.Config())
	if err != nil {
		return nil, fmt.Errorf("open a second connection to the database: %w", err)
	}
	pid := connection.PgConn().PID()
	pollCtx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for clock.Sleep(pollCtx, conflictPollInterval) == nil {
			if _, err := terminator.Exec(ctx, terminateConflictsSQL, pid, ServiceRole, RunnerPrefix); err != nil {
				slog.WarnContext(ctx, "cannot terminate the conflicting sessions of servers", "error", err)
				return
			}
		}
	})
	return func() {
		cancel()
		goroutines.Wait()
		_ = terminator.Close(ctx)
	}, nil
}

// replaceOutdatedTriggers locks the user's tables while the old servers still work. The new trigger suits both versions.
func replaceOutdatedTriggers(ctx context.Context, connection *pgx.Conn) error {
	var hasOutdatedTables bool
	if err := connection.QueryRow(ctx, `SELECT EXISTS (`+listOutdatedTablesSQL+`)`).Scan(&hasOutdatedTables); err != nil || !hasOutdatedTables {
		return err
	}
	_, err := alterTables(ctx, connection, listOutdatedTablesSQL, func(table string) string {
		return fmt.Sprintf(`LOCK TABLE ONLY %[1]s IN SHARE ROW EXCLUSIVE MODE;
			CREATE OR REPLACE TRIGGER pgland_truncate BEFORE TRUNCATE ON %[1]s WHEN (pgland.register_write()) EXECUTE FUNCTION pgland.capture_row();
			ALTER TABLE %[1]s ENABLE ALWAYS TRIGGER pgland_truncate`, table)
	})
	return err
}
