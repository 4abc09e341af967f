package install

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/fence"
)

const (
	// listEnrolledTablesSQL also works after a restore that lacks some of pgland's objects.
	listEnrolledTablesSQL = `SELECT DISTINCT c.oid, format('%I.%I', nspname, relname) FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid
		JOIN pg_namespace n ON n.oid = relnamespace WHERE tgfoid = to_regproc('pgland.capture_row')`
	listUnenrolledTablesSQL = `SELECT table_oid::oid, table_name FROM pgland.enrolment WHERE coverage <> expected_coverage
		OR NOT pgland.list_expected_triggers(expected_coverage) <@ (pgland.list_current_triggers(table_oid) || 'pgland_update'::name)`
	// listUnusableTablesSQL omits the tables that only lack coverage by the change feed, without which a landing runs its file as written.
	listUnusableTablesSQL = listUnenrolledTablesSQL + ` EXCEPT SELECT table_oid::oid, table_name FROM pgland.enrolment
		WHERE coverage = 'none' AND publication_name = 'pgland_keyless' AND expected_coverage = 'keyless'
		  AND pgland.list_current_triggers(table_oid) @> '{pgland_write, pgland_truncate}'`
	listTablesWithoutUpdateTriggerSQL = `SELECT table_oid::oid, table_name FROM pgland.enrolment
		WHERE 'pgland_update' <> ALL (pgland.list_current_triggers(table_oid))`
	listPartitionedTablesSQL = `SELECT oid, format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class
		WHERE relkind = 'p' AND pgland.lacks_update_trigger(oid)`
)

func enrolTables(ctx context.Context, connection *pgx.Conn, listQuery string) (alteredCount int, err error) {
	return alterTables(ctx, connection, listQuery, func(table string) string {
		return fmt.Sprintf(`LOCK TABLE ONLY %s IN SHARE ROW EXCLUSIVE MODE; SELECT pgland.enrol_table(%s, true)`, table, buildRegclassLiteral(table))
	})
}

// addUpdateTriggers adds pgland_update where it is missing, and returns the number of leaf tables that it changed.
func addUpdateTriggers(ctx context.Context, connection *pgx.Conn) (leafCount int, err error) {
	leafCount, err = enrolTables(ctx, connection, listTablesWithoutUpdateTriggerSQL)
	if err != nil {
		return 0, err
	}
	_, err = alterTables(ctx, connection, listPartitionedTablesSQL, func(table string) string {
		return fmt.Sprintf(`SELECT pgland.create_triggers_unless_in_use(%s, '{pgland_update}')`, buildRegclassLiteral(table))
	})
	return leafCount, err
}

// listedTable is a row of the listQuery of alterTables.
type listedTable struct {
	OID           uint32
	QualifiedName string
}

// alterTables runs buildScript's commands for each table that listQuery returns. It repeats listQuery until
// that returns no new row, because after a concurrent rename a name can be missing or refer to another table.
func alterTables(ctx context.Context, connection *pgx.Conn, listQuery string, buildScript func(table string) string) (alteredCount int, err error) {
	attemptedTables := map[listedTable]bool{}
	for needsListing := true; needsListing; {
		needsListing = false
		rows, _ := connection.Query(ctx, listQuery)
		tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[listedTable])
		if err != nil {
			return 0, fmt.Errorf("list the tables: %w", err)
		}
		for _, table := range tables {
			if attemptedTables[table] {
				continue
			}
			attemptedTables[table] = true
			needsListing = true
			err := retryScript(ctx, connection, table.QualifiedName, buildScript(table.QualifiedName))
			if err == nil {
				alteredCount++
			} else if !isMissingTable(err, table.QualifiedName) {
				return 0, fmt.Errorf("alter table %s: %w", table.QualifiedName, err)
			}
		}
	}
	// Each script committed asynchronously. This commit waits for all of them.
	_, err = connection.Exec(ctx, `SELECT pg_logical_emit_message(true, 'pgland.install', '')`)
	return alteredCount, err
}

// executeWithLockRetry is retryScript, but succeeds if table was dropped meanwhile.
func executeWithLockRetry(ctx context.Context, connection *pgx.Conn, table, script string) error {
	err := retryScript(ctx, connection, table, script)
	if isMissingTable(err, table) {
		return nil
	}
	return err
}

// retryScript repeats script, which locks table, until it commits. The short
// deadlock_timeout also cancels an ordinary autovacuum.
func retryScript(ctx context.Context, connection *pgx.Conn, table, script string) error {
	return retryLockFailures(ctx, connection, table, func() error {
		return fence.RunScript(ctx, connection, `SET LOCAL deadlock_timeout = '1ms'; SET LOCAL pgland.is_enrolling = on; `+script)
	})
}

// isMissingTable reports whether err can mean that table, or its schema if that is a user's, was dropped or renamed.
func isMissingTable(err error, table string) bool {
	code := sqlstate.GetCode(err)
	return code == pgerrcode.UndefinedTable || code == pgerrcode.InvalidSchemaName && table != ownTables
}

// buildRegclassLiteral returns an expression for the named table that is valid
// whatever characters the name contains.
func buildRegclassLiteral(table string) string {
	return fmt.Sprintf("convert_from(decode('%x', 'hex'), pg_client_encoding())::regclass", table)
}
