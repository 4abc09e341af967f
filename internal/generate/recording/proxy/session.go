package proxy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgland/pgland/internal/generate/recording/record"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// prepared is a prepared statement of the client.
type prepared struct {
	*record.Statement
	parameterOIDs []uint32
	// parseSettings are those of the session when it was prepared. It is nil if they do not matter.
	parseSettings map[string]string
}

// session relays one client's connection. It forwards one message at a time and
// waits for the answer, so it always knows the state of the transaction and can
// put its own queries between the client's.
type session struct {
	recorder *Recorder
	client   *pgproto3.Backend
	server   *backend
	number   int64

	statements map[string]*prepared
	portals    map[string]*portal
	// settingNames are the settings that are recorded with each statement.
	settingNames []string
	// computedSettings has the last value that a recorded statement gave to each custom setting.
	computedSettings map[string]string
	// isCursorHeld has an entry for each cursor whose rows the record accounts for.
	isCursorHeld map[string]bool
	// temporarySchemaOID is as of the last recorded statement.
	temporarySchemaOID uint32
	// hasFailed is true from an error to the next Sync, while messages are skipped.
	hasFailed bool
	// unflushedBytes estimates the size of the client's write buffer.
	unflushedBytes int
	transaction    transaction
}

// run returns nil when the client has left.
func (s *session) run() error {
	for {
		message, err := s.client.Receive()
		if limitError, ok := errors.AsType[*pgproto3.ExceededMaxBodyLenErr](err); ok {
			return limitError
		} else if _, isLast := message.(*pgproto3.Terminate); isLast || err != nil {
			return nil //nolint:nilerr // Nobody is left to report it to.
		}
		if err := s.reportError(s.handleMessage(message)); err != nil {
			return err
		}
		if err := s.limitBuffer(responseBytes); err != nil {
			return err
		}
	}
}

// reportError sends a statement's error to the client, and returns any other.
func (s *session) reportError(err error) error {
	failure, ok := errors.AsType[*statementError](err)
	if !ok {
		return err
	}
	s.hasFailed = true
	s.client.Send(&failure.ErrorResponse)
	return s.client.Flush()
}

func (s *session) handleMessage(message pgproto3.FrontendMessage) error {
	if _, isSync := message.(*pgproto3.Sync); isSync {
		return s.synchronize()
	} else if s.hasFailed {
		return nil
	}
	switch message := message.(type) {
	case *pgproto3.Query:
		if err := s.reportError(s.runSimpleQuery(message.String)); err != nil {
			return err
		}
		return s.synchronize()
	case *pgproto3.Parse:
		err := s.parse(message)
		if err == nil {
			err = s.readParseSettings(message.Name)
		}
		return s.acknowledge(&pgproto3.ParseComplete{}, err)
	case *pgproto3.Bind:
		return s.acknowledge(&pgproto3.BindComplete{}, s.bind(message))
	case *pgproto3.Execute:
		return s.execute(message.Portal, int(message.MaxRows))
	case *pgproto3.Close:
		if message.ObjectType == 'S' {
			delete(s.statements, message.Name)
		} else {
			delete(s.portals, message.Name)
		}
		return s.relay(message)
	case *pgproto3.Describe:
		return s.relay(message)
	case *pgproto3.Flush:
		return s.client.Flush()
	case *pgproto3.CopyData, *pgproto3.CopyDone, *pgproto3.CopyFail:
		return nil // The rest of a COPY that has failed.
	}
	return fmt.Errorf("the protocol message %T is not supported on a recorded branch", message)
}

func (s *session) acknowledge(response pgproto3.BackendMessage, err error) error {
	if err == nil {
		s.client.Send(response)
	}
	return err
}

func (s *session) relay(request pgproto3.FrontendMessage) error {
	return s.server.exchange(func(response pgproto3.BackendMessage) bool {
		s.client.Send(response)
		_, hasMore := response.(*pgproto3.ParameterDescription)
		return !hasMore
	}, request)
}

// runSimpleQuery executes each statement through the extended protocol. Without
// a Sync between them they share a transaction, as in a simple query.
func (s *session) runSimpleQuery(sql string) error {
	statements, _ := syntax.Parse(sql) // PostgreSQL reports a syntax error.
	if len(statements) <= 1 {
		statements = []syntax.Statement{{End: len(sql)}}
	}
	if len(statements) > 1 {
		if err := s.beginImplicitBlock(statements); err != nil {
			return err
		}
	}
	for _, statement := range statements {
		err := s.parse(&pgproto3.Parse{Query: sql[statement.Start:statement.End]})
		if err == nil {
			err = s.bind(&pgproto3.Bind{})
		}
		if err == nil {
			if description := s.portals[""].description; description != nil {
				s.client.Send(description)
			}
			err = s.execute("", 0)
		}
		if failure, ok := errors.AsType[*statementError](err); ok && failure.Position > 0 {
			failure.Position += int32(utf8.RuneCountInString(sql[:statement.Start]))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *session) parse(message *pgproto3.Parse) error {
	statement := &prepared{Statement: record.Analyze(message.Query)}
	s.transaction.recordStart(s.recorder, statement.Class)
	err := s.server.exchange(func(response pgproto3.BackendMessage) bool {
		if description, ok := response.(*pgproto3.ParameterDescription); ok {
			statement.parameterOIDs = slices.Clone(description.ParameterOIDs)
		}
		return isDescription(response)
	}, message, &pgproto3.Describe{ObjectType: 'S', Name: message.Name})
	if err != nil {
		return cmp.Or(s.recordParseFailure(statement.Statement, err), err)
	}
	s.statements[message.Name] = statement
	return nil
}

func (s *session) bind(message *pgproto3.Bind) error {
	statement := s.statements[message.PreparedStatement]
	if statement == nil {
		return s.failStatement(pgerrcode.InvalidSQLStatementName, fmt.Sprintf("prepared statement %q does not exist", message.PreparedStatement))
	}
	if err := s.checkPortalLimits(message.DestinationPortal); err != nil {
		return err
	}
	s.transaction.recordStart(s.recorder, statement.Class)
	bound := &portal{prepared: statement, parameters: copyRow(message.Parameters), formats: slices.Clone(message.ParameterFormatCodes)}
	bound.parameterBytes = measureRow(message.Parameters)
	bound.initialCommitCount = s.recorder.commitCount.Load()
	// A portal takes its snapshot at Bind, so the writer's lock comes first.
	if err := s.inspectStatement(bound); err != nil {
		return err
	}
	if err := s.allowInnerCommit(bound); err != nil {
		return err
	}
	err := s.server.exchange(func(response pgproto3.BackendMessage) bool {
		if description, ok := response.(*pgproto3.RowDescription); ok {
			bound.description = &pgproto3.RowDescription{Fields: slices.Clone(description.Fields)}
			for index, field := range description.Fields {
				bound.description.Fields[index].Name = slices.Clone(field.Name)
			}
		}
		return isDescription(response)
	}, message, &pgproto3.Describe{ObjectType: 'P', Name: message.DestinationPortal})
	if err != nil {
		return cmp.Or(s.recordBindFailure(bound, err), err)
	}
	s.portals[message.DestinationPortal] = bound
	return nil
}

func isDescription(message pgproto3.BackendMessage) bool {
	switch message.(type) {
	case *pgproto3.RowDescription, *pgproto3.NoData:
		return true
	}
	return false
}

// failStatement aborts the transaction on the branch, as an error of PostgreSQL's
// own would, and returns the error for the client.
func (s *session) failStatement(code, message string) error {
	if _, err := s.server.queryRow("invalid statement", nil, nil, nil); !isStatementError(err) {
		return fmt.Errorf("abort the transaction: %w", err)
	}
	return newStatementError(code, message)
}

// synchronize ends an implicit transaction, and tells the client only after
// that transaction is recorded.
func (s *session) synchronize() error {
	unlock := s.lockOrderIfWriting()
	failure := s.endImplicitTransaction()
	err := failure
	if failure == nil || isStatementError(failure) {
		err = nil
		s.recordCommitFailure(failure)
		if s.server.TxStatus == 'I' {
			err = s.endTransaction(failure == nil && !s.hasFailed)
		}
	} else {
		s.abandonCommit(failure)
	}
	unlock()
	if err == nil {
		err = s.reportError(failure)
	}
	if err != nil {
		return err
	}
	s.hasFailed, s.unflushedBytes = false, 0
	s.client.Send(&pgproto3.ReadyForQuery{TxStatus: s.server.TxStatus})
	return s.client.Flush()
}
