package replay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/generate/recording/record"
	"github.com/pgland/pgland/internal/generate/recording/writelog"
)

// beginSQL waits for any other run on the server, which would share its sequences.
const beginSQL = `BEGIN ISOLATION LEVEL READ COMMITTED, READ WRITE; SELECT pg_catalog.pg_advisory_xact_lock(1885826145, 1)`

// sessionSettings replace the role's timeouts by that of the context.
var sessionSettings = map[string]string{
	"application_name": "pgland_replay", "client_encoding": "UTF8", "client_connection_check_interval": "1s",
	"statement_timeout": "0", "lock_timeout": "0", "transaction_timeout": "0", "idle_in_transaction_session_timeout": "0",
}

// stepError is an error of the file's SQL. entry can be nil.
type stepError struct {
	*pgconn.PgError
	entry *record.Entry
}

// runSteps runs steps in a new session, rolls them back, and returns a summary for each step that is a write.
func runSteps(ctx context.Context, target Target, steps []record.Step) ([]writelog.Summary, error) {
	config := target.Config.Copy()
	maps.Copy(config.RuntimeParams, sessionSettings)
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	defer connection.Close(ctx)
	_, err = connection.Exec(ctx, beginSQL)
	if err != nil {
		return nil, err
	}
	var startTimes []int64
	for _, step := range steps {
		if step.IsWrite {
			var startedAt time.Time
			err = connection.QueryRow(ctx, `SELECT pg_catalog.clock_timestamp()`).Scan(&startedAt)
			startTimes = append(startTimes, startedAt.UnixMicro())
		}
		// On later data, other rows can have the session's keys.
		if err == nil && target.IsBranchPoint {
			err = setNextKeys(ctx, connection, step.InitialKeys)
		}
		if err == nil {
			err = runStep(ctx, connection, step)
		}
		if err == nil && target.IsBranchPoint {
			err = setNextKeys(ctx, connection, step.FinalKeys)
		}
		if err != nil {
			return nil, err
		}
	}
	err = runStep(ctx, connection, record.Step{SQL: `SET CONSTRAINTS ALL IMMEDIATE`})
	if err != nil {
		return nil, err
	}
	return writelog.Drain(ctx, connection, startTimes)
}

func runStep(ctx context.Context, connection *pgx.Conn, step record.Step) (err error) {
	if step.CopyData != "" {
		_, err = connection.PgConn().CopyFrom(ctx, strings.NewReader(step.CopyData), step.SQL)
	} else {
		err = connection.PgConn().Exec(ctx, step.SQL).Close()
	}
	failure, isFailure := errors.AsType[*pgconn.PgError](err)
	if isFailure && failure.SeverityUnlocalized == "ERROR" && ctx.Err() == nil {
		return &stepError{PgError: failure, entry: step.Entry}
	}
	return err
}

// setNextKeys makes each sequence in nextKeys, by OID, return that key next.
func setNextKeys(ctx context.Context, connection *pgx.Conn, nextKeys map[uint32]int64) error {
	for sequenceOID, key := range nextKeys {
		_, err := connection.Exec(ctx, `
			SELECT pgland.advance_branch_sequence(seqrelid, $2) FROM pg_catalog.pg_sequence WHERE seqrelid = $1 AND $2 BETWEEN seqmin AND seqmax`, sequenceOID, key)
		if err != nil {
			return fmt.Errorf("set sequence %d to %d: %w", sequenceOID, key, err)
		}
	}
	return nil
}
