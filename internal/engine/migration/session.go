package migration

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/model"
)

// session has the privileges and settings of the proposal's role. Unlike an execution's, it may change the schema.
// Whatever can run the application's code is inside [session.runGuarded], or has passed [findUnprovenCode].
type session struct {
	*execution.Session
	// secret authorizes the verdict.
	secret string
	isWarm bool
}

func connect(ctx context.Context, config *pgx.ConnConfig, role, applicationName string) (*session, error) {
	connected, err := execution.Connect(ctx, config, role, applicationName)
	if err != nil {
		return nil, err
	}
	opened := &session{Session: connected, secret: rand.Text()}
	_, err = connected.GetConnection().Exec(ctx, `SELECT pgland.begin_schema_session($1)`, opened.secret)
	if err == nil {
		// A plan can have the earlier result of pgland.is_runner_when_planned. One process limits a build's rate of WAL.
		err = opened.execute(ctx, `DISCARD PLANS`, `SET max_parallel_maintenance_workers = 0`, `SET max_parallel_workers_per_gather = 0`)
	}
	if err != nil {
		connected.Close()
		return nil, err
	}
	return opened, nil
}

// execute sends each of statements in its own message.
func (s *session) execute(ctx context.Context, statements ...string) error {
	for _, sql := range statements {
		_, err := s.GetConnection().PgConn().ExecParams(ctx, sql, nil, nil, nil, nil).Close()
		if err != nil {
			return err
		}
	}
	return nil
}

// warmUp compiles the event triggers and loads their caches, by a command on table that blocks no writer and is rolled back.
func (s *session) warmUp(ctx context.Context, table string) error {
	if s.isWarm {
		return nil
	}
	s.isWarm = true
	return s.execute(ctx, "SAVEPOINT warm_up", "ALTER TABLE IF EXISTS ONLY "+table+" RESET (fillfactor)", "ROLLBACK TO warm_up", "RELEASE warm_up")
}

// translateError returns a *model.Refusal if err is an error of the SQL for line, unless it is transient.
func translateError(err error, line int, description string) error {
	if refusal, isRefusal := errors.AsType[*model.Refusal](err); isRefusal {
		refusal.Line = cmp.Or(refusal.Line, line)
	}
	databaseError, isDatabaseError := errors.AsType[*pgconn.PgError](err)
	if !isDatabaseError || databaseError.SeverityUnlocalized != "ERROR" || sqlstate.IsTransient(databaseError.Code) {
		return err
	}
	if databaseError.Code == sqlstate.Unsupported {
		return &model.Refusal{Reason: model.ReasonUnsupported, Line: line, Message: databaseError.Message, Hint: databaseError.Hint}
	}
	if strings.HasPrefix(databaseError.Code, "XX") || strings.HasPrefix(databaseError.Code, "PL") { // PostgreSQL's and pgland's own errors.
		return err
	}
	refusal := &model.Refusal{
		Reason: model.ReasonSQLError, Line: line, SQLState: databaseError.Code, Hint: databaseError.Hint,
		Message: fmt.Sprintf("%s failed: %s", description, databaseError.Message), CodeError: execution.DescribeCodeError(databaseError),
	}
	if databaseError.Detail != "" {
		refusal.Message += ": " + databaseError.Detail
	}
	if databaseError.TableName != "" {
		refusal.Table = databaseError.SchemaName + "." + databaseError.TableName
	}
	switch {
	case refusal.Hint != "":
	case pgerrcode.IsIntegrityConstraintViolation(databaseError.Code):
		refusal.Hint = "Correct those rows, and make sure that the application writes no more. For NOT NULL, set the column's default before the data change."
	case databaseError.Code == pgerrcode.InsufficientPrivilege:
		refusal.Hint = "Submit the file with a token whose role has that privilege. Only a table's owner can alter or index it."
	default:
		refusal.Hint = "Correct the SQL and submit it again."
	}
	return refusal
}
