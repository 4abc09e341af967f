package proxy

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	// ownName names the proxy's own prepared statement and portal, so that the
	// client's unnamed ones survive.
	ownName = "pgland_recorder"
	// maxMessageBytes limits each protocol message, in both directions.
	maxMessageBytes = 32 << 20
)

// statementError is an ErrorResponse after which the session continues. Any
// other error ends the session.
type statementError struct{ pgproto3.ErrorResponse }

func (e *statementError) Error() string { return e.Message }

func isStatementError(err error) bool {
	_, ok := errors.AsType[*statementError](err)
	return ok
}

// backend is a connection to the branch's PostgreSQL server.
type backend struct {
	*pgconn.HijackedConn
	// onAsynchronous, if set, receives notices, notifications and parameter changes.
	onAsynchronous func(pgproto3.BackendMessage) error
}

func connectBackend(ctx context.Context, config *pgconn.Config) (*backend, error) {
	connection, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := connection.SyncConn(ctx); err != nil {
		return nil, errors.Join(err, connection.Close(ctx))
	}
	hijacked, err := connection.Hijack()
	if err != nil {
		return nil, errors.Join(err, connection.Close(ctx))
	}
	hijacked.Frontend = pgproto3.NewFrontend(hijacked.Conn, hijacked.Conn)
	hijacked.Frontend.SetMaxBodyLen(maxMessageBytes)
	return &backend{HijackedConn: hijacked}, nil
}

func (b *backend) send(messages ...pgproto3.FrontendMessage) error {
	for _, message := range messages {
		b.Frontend.Send(message)
	}
	return b.Frontend.Flush()
}

// receive returns the next response, which is valid until the next call.
func (b *backend) receive() (pgproto3.BackendMessage, error) {
	for {
		message, err := b.Frontend.Receive()
		switch message := message.(type) {
		case *pgproto3.NoticeResponse, *pgproto3.NotificationResponse, *pgproto3.ParameterStatus:
			if b.onAsynchronous != nil {
				_ = b.onAsynchronous(message) // The session's next flush repeats the error.
			}
			continue
		case *pgproto3.ErrorResponse:
			if message.SeverityUnlocalized != "ERROR" {
				return nil, pgconn.ErrorResponseToPgError(message)
			}
			return nil, &statementError{*message}
		case *pgproto3.ReadyForQuery:
			b.TxStatus = message.TxStatus
		}
		if err != nil {
			return nil, fmt.Errorf("read from the branch: %w", err)
		}
		return message, nil
	}
}

// exchange sends messages of the extended protocol without ending their
// transaction, and passes each response to handle until it returns true.
func (b *backend) exchange(handle func(pgproto3.BackendMessage) (isLast bool), messages ...pgproto3.FrontendMessage) error {
	if err := b.send(append(messages, &pgproto3.Flush{})...); err != nil {
		return err
	}
	for {
		if message, err := b.receive(); err != nil || handle(message) {
			return err
		}
	}
}

// queryRow executes a query of the proxy's inside the current transaction, and
// returns its row in text format. The caller sends Sync later.
func (b *backend) queryRow(sql string, typeOIDs []uint32, formats []int16, values [][]byte) (row []*string, err error) {
	isComplete := false
	err = b.exchange(func(message pgproto3.BackendMessage) bool {
		switch message := message.(type) {
		case *pgproto3.DataRow:
			row = copyRow(message.Values)
		case *pgproto3.CommandComplete:
			isComplete = true
		case *pgproto3.CloseComplete:
			return isComplete
		}
		return false
	},
		&pgproto3.Close{ObjectType: 'S', Name: ownName},
		&pgproto3.Close{ObjectType: 'P', Name: ownName},
		&pgproto3.Parse{Name: ownName, Query: sql, ParameterOIDs: typeOIDs},
		&pgproto3.Bind{DestinationPortal: ownName, PreparedStatement: ownName, ParameterFormatCodes: formats, Parameters: values},
		&pgproto3.Execute{Portal: ownName},
		&pgproto3.Close{ObjectType: 'P', Name: ownName})
	return row, err
}

// closeStatement closes the prepared statement and the portal with this name, if they exist.
func (b *backend) closeStatement(name string) error {
	responseCount := 0
	return b.exchange(func(pgproto3.BackendMessage) bool {
		responseCount++
		return responseCount == 2
	}, &pgproto3.Close{ObjectType: 'S', Name: name}, &pgproto3.Close{ObjectType: 'P', Name: name})
}

// runToReady sends a Query or Sync message, and returns the rows of its last result.
func (b *backend) runToReady(request pgproto3.FrontendMessage) (rows [][]*string, err error) {
	if err := b.send(request); err != nil {
		return nil, err
	}
	var failure error
	byteCount := 0
	for {
		message, err := b.receive()
		if isStatementError(err) {
			failure = err
		} else if err != nil {
			return nil, err
		}
		switch message := message.(type) {
		case *pgproto3.RowDescription:
			rows = nil
		case *pgproto3.DataRow:
			if byteCount += measureRow(message.Values); byteCount > maxResultBytes {
				failure = newStatementError(pgerrcode.ProgramLimitExceeded, resultTooLargeMessage)
			} else {
				rows = append(rows, copyRow(message.Values))
			}
		case *pgproto3.ReadyForQuery:
			return rows, failure
		}
	}
}

func (b *backend) query(sql string) ([][]*string, error) {
	return b.runToReady(&pgproto3.Query{String: sql})
}

func newStatementError(code, message string) error {
	return &statementError{pgproto3.ErrorResponse{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: code, Message: message}}
}

func copyRow(values [][]byte) []*string {
	row := make([]*string, len(values))
	for index, value := range values {
		if value != nil {
			row[index] = new(string(value))
		}
	}
	return row
}

func encodeRow(row []*string) [][]byte {
	values := make([][]byte, len(row))
	for index, value := range row {
		if value != nil {
			values[index] = append([]byte{}, *value...)
		}
	}
	return values
}

// measureRow estimates the memory of a row's copy.
func measureRow(values [][]byte) int {
	const overheadBytes = 24
	byteCount := overheadBytes
	for _, value := range values {
		byteCount += overheadBytes + len(value)
	}
	return byteCount
}
