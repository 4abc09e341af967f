package relational

import (
	"context"
	_ "embed" // The catalog queries are embedded files.
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// UnsupportedError means that a statement must run as it is written.
type UnsupportedError struct {
	// Construct names what has no rule, such as "TABLESAMPLE".
	Construct string
}

func (e *UnsupportedError) Error() string { return "no rewrite rule covers " + e.Construct }

func newUnsupportedError(format string, arguments ...any) error {
	return &UnsupportedError{Construct: fmt.Sprintf(format, arguments...)}
}

// Bound is a statement whose names PostgreSQL has resolved.
type Bound struct {
	// SQL qualifies every table, function, operator, type and collation outside
	// pg_catalog and pg_temp, has no * and shows every cast. Under the search path
	// with which it was bound, it is the same statement as the original.
	SQL string `json:"sql"`
	// Functions lists what the statement itself calls, also through operators and
	// casts. It omits the calls of views, policies, defaults and triggers.
	Functions []Function `json:"functions"`
	// RelationOIDs lists the tables and views that the statement names.
	RelationOIDs []uint32 `json:"relation_oids"`
}

// Function describes one row of pg_proc.
type Function struct {
	OID    uint32 `json:"oid"`
	Schema string `json:"schema"`
	Name   string `json:"name"`
	// Kind is prokind and Volatility is provolatile.
	Kind          string `json:"kind"`
	Volatility    string `json:"volatility"`
	Language      string `json:"language"`
	ArgumentCount int    `json:"argument_count"`
	ReturnsSet    bool   `json:"returns_set"`
	// IsBuiltIn is true for a function that initdb created.
	IsBuiltIn bool `json:"is_built_in"`
	// IsOperatorOrCast is true if an operator or a cast is implemented by the
	// function, so that the statement may call it without naming it.
	IsOperatorOrCast bool `json:"is_operator_or_cast"`
	// Definition is set for a user's function in SQL or PL/pgSQL.
	Definition string `json:"definition,omitempty"`
}

// catalogSettings make PostgreSQL print names and constants so that any session reads them alike.
const catalogSettings = "SET LOCAL search_path = ''; SET LOCAL extra_float_digits = 1; SET LOCAL DateStyle = ISO; SET LOCAL jit = off"

//go:embed bind.sql
var bindQuery string

// Bind resolves the names in sql, one SELECT, INSERT, UPDATE, DELETE or MERGE, as
// connection's role and search path do. It executes nothing. The connection may be
// in a transaction, which Bind leaves as it was, also after an error. If PostgreSQL
// rejects sql, the error is an [*UnsupportedError] that also wraps the *pgconn.PgError.
func Bind(ctx context.Context, connection *pgx.Conn, sql string) (*Bound, error) {
	original, err := parseStatement(sql)
	if err != nil {
		return nil, err
	}
	bound, err := bindOnce(ctx, connection, sql[original.Start:original.End])
	if err != nil {
		return nil, err
	}
	// IS DISTINCT FROM, NULLIF and USING cannot name an operator's schema, and a
	// user's function can hide one of pg_catalog.
	again, err := bindOnce(ctx, connection, bound.SQL)
	if err != nil {
		return nil, err
	}
	if !slices.Equal(bound.Functions, again.Functions) || !slices.Equal(bound.RelationOIDs, again.RelationOIDs) {
		return nil, newUnsupportedError("a name of pg_catalog that the search path hides")
	}
	printed, err := parseStatement(bound.SQL)
	if err != nil {
		return nil, err
	}
	if countClockLiterals(printed.Node) != countClockLiterals(original.Node) {
		return nil, newUnsupportedError("a date or time literal such as 'now' or 'today'")
	}
	return bound, nil
}

func parseStatement(sql string) (syntax.Statement, error) {
	statements, err := syntax.Parse(sql)
	if err != nil {
		return syntax.Statement{}, newUnsupportedError("SQL that the parser rejects: %v", err)
	}
	if len(statements) != 1 {
		return syntax.Statement{}, newUnsupportedError("%d statements in place of one", len(statements))
	}
	return statements[0], nil
}

func bindOnce(ctx context.Context, connection *pgx.Conn, sql string) (*Bound, error) {
	bound := &Bound{}
	err := runAndRollBack(ctx, connection, func() error {
		definition := "CREATE FUNCTION pg_temp.pgland_bound() RETURNS pg_catalog.void BEGIN ATOMIC " + sql + "\n; END"
		_, err := connection.Exec(ctx, definition+"; "+catalogSettings)
		if err != nil {
			return err
		}
		var functionOIDs []uint32
		err = connection.QueryRow(ctx, bindQuery, pgx.QueryExecModeExec).Scan(bound, &functionOIDs)
		if err != nil {
			return err
		}
		return connection.QueryRow(ctx, functionsQuery, pgx.QueryExecModeExec, functionOIDs).Scan(&bound.Functions)
	})
	bound.SQL = strings.TrimSpace(strings.TrimSuffix(strings.TrimPrefix(bound.SQL, "BEGIN ATOMIC"), ";\nEND"))
	return bound, err
}

// runAndRollBack calls run in a transaction or a savepoint, and rolls that back.
func runAndRollBack(ctx context.Context, connection *pgx.Conn, run func() error) error {
	begin := "SAVEPOINT pgland_bind"
	rollback := "ROLLBACK TO pgland_bind; RELEASE pgland_bind"
	if connection.PgConn().TxStatus() == 'I' {
		begin = "BEGIN"
		rollback = "ROLLBACK"
	}
	_, err := connection.Exec(ctx, begin)
	if err != nil {
		return fmt.Errorf("bind a statement: %w", err)
	}
	runError := run()
	_, err = connection.Exec(ctx, rollback)
	if err != nil {
		return fmt.Errorf("bind a statement: %w", errors.Join(runError, err))
	}
	var rejection *pgconn.PgError
	var unsupported *UnsupportedError
	if errors.As(runError, &rejection) && !errors.As(runError, &unsupported) {
		return fmt.Errorf("%w: %w", newUnsupportedError("SQL that PostgreSQL cannot bind"), runError)
	}
	return runError
}

// countClockLiterals counts the strings that the input function of a date
// or time type would replace by the time of parsing.
func countClockLiterals(statement *pg.Node) int {
	literals := map[int32]bool{}
	syntax.Walk(statement, func(node any) bool {
		constant, _ := node.(*pg.A_Const)
		if syntax.HasClockWord(constant.GetSval().GetSval()) {
			literals[constant.Location] = true
		}
		return true
	})
	return len(literals)
}
