package install

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	pgquery "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

const (
	privilegesPath = "functions/99_privileges.sql"

	// installedObjectsSQL lists the routines and views that any build's function files created. Migrations create the two omitted views.
	installedObjectsSQL = `(
		SELECT oid, format('%s.%s', pronamespace::regnamespace, proname) AS name, format('DROP ROUTINE IF EXISTS %s CASCADE', oid::regprocedure) AS drop_sql
		FROM pg_proc WHERE pgland.is_installed_object(pronamespace, proname)
		UNION ALL
		SELECT oid, format('%s.%s', relnamespace::regnamespace, relname), format('DROP VIEW IF EXISTS %s CASCADE', oid::regclass)
		FROM pg_class WHERE relkind = 'v' AND relname NOT IN ('barrier', 'ticket_view') AND pgland.is_installed_object(relnamespace, relname)) installed`
)

// functionScripts define the functions, views, triggers and privileges. All of them
// run again, in the order of their names, when one has changed.
var functionScripts = readScripts("functions/*.sql")

// FunctionChecksum identifies this build's functions in the table pgland.function_set.
var FunctionChecksum = computeChecksum(functionScripts...)

// definition is one statement of a function file.
type definition struct {
	script
	// objectName is the qualified name of the routine or view that it creates, or empty.
	objectName string
}

var listDefinitions = sync.OnceValues(func() (definitions []definition, err error) {
	for _, file := range functionScripts {
		tree, err := pgquery.Parse(file.sql + ";") //nolint:forbidigo // The files are embedded in the program.
		if err != nil {
			return nil, fmt.Errorf("parse %s: %w", file.path, err)
		}
		for _, statement := range tree.GetStmts() {
			sql := file.sql[statement.GetStmtLocation():][:statement.GetStmtLen()]
			definitions = append(definitions, definition{script{file.path, sql}, getObjectName(statement.GetStmt())})
		}
	}
	return definitions, nil
})

func getObjectName(statement *pgquery.Node) string {
	if view := statement.GetViewStmt().GetView(); view != nil {
		return view.GetSchemaname() + "." + view.GetRelname()
	}
	var parts []string
	for _, part := range append(statement.GetCreateFunctionStmt().GetFuncname(), statement.GetDefineStmt().GetDefnames()...) {
		parts = append(parts, part.GetString_().GetSval())
	}
	return strings.Join(parts, ".")
}

// dropOwnTriggers drops the event triggers and the triggers on pgland's tables, which
// the function files create again in the same transaction. Customers' writes lock
// the tables of tickets, so their triggers stay.
func dropOwnTriggers(ctx context.Context, transaction pgx.Tx) error {
	return executeGenerated(ctx, transaction, `
		SELECT format('DROP EVENT TRIGGER %I', evtname) FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
		WHERE pronamespace = 'pgland'::regnamespace
		UNION ALL
		SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass)
		FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid JOIN pg_proc p ON p.oid = tgfoid
		WHERE relnamespace = 'pgland'::regnamespace AND pronamespace = relnamespace AND relname NOT IN ('ticket_view', 'gate_tickets', 'commit_tickets', 'deferred_tickets')`)
}

func installFunctions(ctx context.Context, transaction pgx.Tx) error {
	definitions, err := listDefinitions()
	if err != nil {
		return err
	}
	// The first definition is of the function that installedObjectsSQL calls.
	if _, err := transaction.Exec(ctx, definitions[0].sql); err != nil {
		return err
	}
	var dropSQLByName map[string]string
	if err := transaction.QueryRow(ctx, `SELECT json_object_agg(name, drop_sql) FROM `+installedObjectsSQL).Scan(&dropSQLByName); err != nil {
		return err
	}
	for _, definition := range definitions[1:] {
		if err := applyDefinition(ctx, transaction, definition, dropSQLByName[definition.objectName]); err != nil {
			return fmt.Errorf("apply %s %s: %w", definition.path, definition.objectName, err)
		}
	}
	return nil
}

// saveFunctionChecksum lets the servers of this build work. It follows every step that they depend on.
func saveFunctionChecksum(ctx context.Context, connection *pgx.Conn) error {
	_, err := connection.Exec(ctx, `INSERT INTO pgland.function_set (checksum) VALUES ($1) ON CONFLICT DO NOTHING`, FunctionChecksum)
	return err
}

// applyDefinition replaces an existing object in place, because customers' running
// statements refer to its OID. If the signature, result type or columns have changed,
// it first executes dropSQL, which is empty for a new object. The objects that are
// dropped with it are defined later in the files.
func applyDefinition(ctx context.Context, transaction pgx.Tx, definition definition, dropSQL string) error {
	if dropSQL != "" {
		err := pgx.BeginFunc(ctx, transaction, func(savepoint pgx.Tx) error {
			if _, err := savepoint.Exec(ctx, definition.sql); err != nil {
				return err
			}
			// The cast to regproc fails if the statement has added an overload.
			_, err := savepoint.Exec(ctx, `SELECT coalesce(to_regclass($1)::oid, $1::regproc::oid)`, definition.objectName)
			return err
		})
		switch sqlstate.GetCode(err) {
		case pgerrcode.InvalidFunctionDefinition, pgerrcode.InvalidTableDefinition, pgerrcode.WrongObjectType, pgerrcode.AmbiguousFunction:
		default:
			return err
		}
	}
	_, err := transaction.Exec(ctx, dropSQL+";"+definition.sql)
	return err
}

// dropRemovedObjects drops the routines and views that the function files no longer
// define. It first drops their triggers, so that it locks one user table at a time.
func dropRemovedObjects(ctx context.Context, connection *pgx.Conn) error {
	definitions, err := listDefinitions()
	if err != nil {
		return err
	}
	var names []string
	for _, definition := range definitions {
		names = append(names, definition.objectName)
	}
	rows, _ := connection.Query(ctx, `
		WITH removed AS (SELECT * FROM `+installedObjectsSQL+` WHERE name <> ALL ($1))
		SELECT table_name, statement FROM (
		  SELECT 1, tgrelid::regclass::text, format('DROP TRIGGER IF EXISTS %I ON %s', tgname, tgrelid::regclass) FROM pg_trigger WHERE oid IN (
		    SELECT objid FROM pg_depend JOIN removed ON refobjid = removed.oid WHERE classid = 'pg_trigger'::regclass AND refclassid = 'pg_proc'::regclass)
		  UNION ALL SELECT 2, $2, drop_sql FROM removed) drops (phase, table_name, statement)
		ORDER BY phase`, names, ownTables)
	drops, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ Table, Statement string }])
	if err != nil {
		return fmt.Errorf("list the removed functions: %w", err)
	}
	for _, drop := range drops {
		if err := executeWithLockRetry(ctx, connection, drop.Table, drop.Statement); err != nil {
			return fmt.Errorf("%s: %w", drop.Statement, err)
		}
	}
	return nil
}
