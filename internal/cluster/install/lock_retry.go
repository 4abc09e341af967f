package install

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/sqlstate"
)

const (
	// tableRetryTimeout is how long one table may stay locked by other sessions.
	tableRetryTimeout = 2 * time.Minute
	minRetryDelay     = 100 * time.Millisecond
	// The lock holders are logged after firstNoticeDelay, and again whenever the wait has doubled.
	firstNoticeDelay = time.Second
	// ownTables stands for all tables in pgland's schemas.
	ownTables = "pgland.*"
)

// retryLockFailures repeats attempt after a lock timeout, a deadlock or a concurrent change of a role, for up to
// tableRetryTimeout. It names the sessions that hold a lock on table.
func retryLockFailures(ctx context.Context, connection *pgx.Conn, table string, attempt func() error) error {
	startedAt := time.Now()
	noticeDelay := firstNoticeDelay
	for {
		err := attempt()
		switch code := sqlstate.GetCode(err); {
		case code != pgerrcode.LockNotAvailable && code != pgerrcode.DeadlockDetected && !isSharedCatalogConflict(err):
			return err
		case time.Since(startedAt) > tableRetryTimeout:
			return fmt.Errorf("%s stayed locked for %s (%s): end the long transaction or vacuum, and run the command again",
				table, tableRetryTimeout, describeLockHolders(ctx, connection, table))
		case time.Since(startedAt) > noticeDelay:
			noticeDelay *= 2
			slog.WarnContext(ctx, "waiting for a lock", "table", table, "holders", describeLockHolders(ctx, connection, table))
		}
		if err := clock.Sleep(ctx, minRetryDelay+rand.N(minRetryDelay)); err != nil {
			return err
		}
	}
}

// isSharedCatalogConflict reports whether err can mean that a session in another database has created, altered or dropped the same role.
func isSharedCatalogConflict(err error) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && (strings.HasPrefix(serverError.Message, "tuple concurrently ") || // PostgreSQL does not translate these two.
		strings.HasPrefix(serverError.Message, "could not find tuple for role") ||
		serverError.Code == pgerrcode.UniqueViolation && slices.Contains([]string{"pg_authid", "pg_auth_members", "pg_db_role_setting"}, serverError.TableName))
}

// describeLockHolders names the three oldest transactions with a lock on table.
func describeLockHolders(ctx context.Context, connection *pgx.Conn, table string) (description string) {
	err := connection.QueryRow(ctx, `
		SELECT coalesce(string_agg(holder, '; '), 'no session; see pg_prepared_xacts') FROM (
		  SELECT format('process %s of %s, application %L, %s, in a transaction for %s',
		    pid, coalesce(usename, backend_type), application_name, state, date_trunc('second', now() - xact_start)) AS holder
		  FROM pg_stat_activity WHERE datname = current_database() AND pid IN (
		    SELECT pid FROM pg_locks WHERE granted AND (relation::regclass::text = $1 OR $2 AND (starts_with(relation::regclass::text, 'pgland') OR classid = 'pg_publication'::regclass)))
		  ORDER BY xact_start LIMIT 3)`, table, table == ownTables).Scan(&description)
	if err != nil {
		return err.Error()
	}
	return description
}
