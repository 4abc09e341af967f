package proxy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgland/pgland/internal/generate/recording/record"
)

const (
	// maxResultBytes limits the memory for the rows of one statement.
	maxResultBytes        = 32 << 20
	resultTooLargeMessage = "its result is too large to record: the limit is 32 MiB, including 24 bytes for each value"
	flushThresholdBytes   = 64 << 10
	// A session's open portals are limited in number, and in the size of their parameters and unfetched rows.
	maxPortalCount = 1000
	maxPortalBytes = 128 << 20
	// responseBytes is the estimated size of an answer without data.
	responseBytes = 256
)

// portal is a bound statement of the client.
type portal struct {
	*prepared
	parameters     []*string
	formats        []int16
	parameterBytes int
	// description is nil if the statement returns no rows.
	description  *pgproto3.RowDescription
	inspection   inspection
	reservedKeys []record.KeyRange
	// initialWrites is the result of countUpsertWrites before the execution.
	initialWrites *record.UpsertCounts
	// initialCommitCount is Recorder.commitCount before the portal's snapshot.
	initialCommitCount int64
	// isInnerQuery is true for the proxy's own execution of a cursor's query.
	isInnerQuery bool
	// currentRowCondition replaces CURRENT OF.
	currentRowCondition string
	copyColumns         []copyColumn
	copyData            []byte

	// The remaining fields are the outcome. completion is nil before the execution.
	completion pgproto3.BackendMessage
	tag        pgconn.CommandTag
	rows       [][]*string
	byteCount  int
}

// checkPortalLimits fails the statement if the portals other than the one with name have reached a limit.
// The unnamed portal is exempt, so that the client can always end its transaction.
func (s *session) checkPortalLimits(name string) error {
	if name == "" {
		return nil
	}
	portalCount, byteCount := 0, 0
	for otherName, other := range s.portals {
		if otherName == name || otherName == "" {
			continue
		}
		portalCount++
		byteCount += other.parameterBytes + len(other.copyData)
		if other.rows != nil {
			byteCount += other.byteCount
		}
	}
	if portalCount < maxPortalCount && byteCount <= maxPortalBytes {
		return nil
	}
	return s.failStatement(pgerrcode.ProgramLimitExceeded, fmt.Sprintf(
		"a session on a recorded branch can keep %d named portals with %d MiB of parameters and unfetched rows: close some first", maxPortalCount, maxPortalBytes>>20))
}

// execute answers an Execute message. The portal always runs to its end, so
// that the whole result is recorded before the client can act on a part of it.
func (s *session) execute(name string, maxRowCount int) error {
	bound := s.portals[name]
	if bound == nil {
		return s.failStatement(pgerrcode.InvalidCursorName, fmt.Sprintf("portal %q does not exist", name))
	}
	if bound.completion == nil {
		err := s.checkPortalLimits(name)
		if err != nil {
			return err
		}
		if bound.Class == record.ClassTransaction {
			err = s.controlTransaction(name, bound)
		} else {
			err = s.runAndRecord(name, bound, maxRowCount == 0)
		}
		if err != nil {
			return err
		}
	}
	rowCount := len(bound.rows)
	if maxRowCount > 0 {
		rowCount = min(rowCount, maxRowCount)
	}
	for _, row := range bound.rows[:rowCount] {
		if err := s.sendData(&pgproto3.DataRow{Values: encodeRow(row)}, bound.byteCount/len(bound.rows)); err != nil {
			return err
		}
	}
	if bound.rows = bound.rows[rowCount:]; len(bound.rows) > 0 {
		s.client.Send(&pgproto3.PortalSuspended{})
	} else {
		bound.rows = nil
		s.client.Send(bound.completion)
	}
	return nil
}

func (s *session) runAndRecord(name string, bound *portal, canStream bool) (err error) {
	switch {
	case bound.CopyFrom != nil:
		err = s.loadCopyColumns(bound)
	case bound.IsPositioned:
		err = s.findCurrentRow(bound)
	default:
		err = s.reserveKeys(bound)
	}
	if err == nil {
		bound.initialWrites, err = s.countUpsertWrites(bound)
	}
	if err == nil {
		err = s.runPortal(name, bound, canStream)
	}
	if err != nil {
		return cmp.Or(s.recordFailure(bound, err), err)
	}
	return s.recordPortal(bound)
}

// runPortal executes a portal and keeps its rows. It sends them to the client
// only if they exceed maxResultBytes, which makes the statement unreplayable.
func (s *session) runPortal(name string, bound *portal, canStream bool) error {
	if err := s.server.send(&pgproto3.Execute{Portal: name}, &pgproto3.Flush{}); err != nil {
		return err
	}
	for {
		message, err := s.server.receive()
		switch message := message.(type) {
		case nil:
		case *pgproto3.DataRow:
			err = s.collectRow(bound, message, canStream)
		case *pgproto3.CopyInResponse:
			s.client.Send(message)
			err = s.relayCopyData(bound)
		case *pgproto3.CopyData:
			err = s.sendData(message, len(message.Data))
		case *pgproto3.CommandComplete:
			bound.tag = pgconn.NewCommandTag(string(message.CommandTag))
			bound.completion = &pgproto3.CommandComplete{CommandTag: slices.Clone(message.CommandTag)}
			return nil
		case *pgproto3.EmptyQueryResponse:
			bound.completion = &pgproto3.EmptyQueryResponse{}
			return nil
		default:
			s.client.Send(message)
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) collectRow(bound *portal, row *pgproto3.DataRow, canStream bool) error {
	byteCount := measureRow(row.Values)
	if bound.byteCount += byteCount; bound.byteCount <= maxResultBytes {
		bound.rows = append(bound.rows, copyRow(row.Values))
		return nil
	}
	if bound.isInnerQuery {
		bound.rows = nil
		return nil
	}
	if !canStream {
		return errors.New("a statement cannot be fetched in parts: " + resultTooLargeMessage)
	}
	for _, earlier := range bound.rows {
		s.client.Send(&pgproto3.DataRow{Values: encodeRow(earlier)})
	}
	bound.rows = nil
	return s.sendData(row, byteCount)
}

func (s *session) sendData(message pgproto3.BackendMessage, byteCount int) error {
	s.client.Send(message)
	return s.limitBuffer(byteCount)
}

// sendAsynchronous relays a notice, a notification or a parameter change.
func (s *session) sendAsynchronous(message pgproto3.BackendMessage) error {
	encoded, _ := message.Encode(nil) // Flush reports a message that cannot be encoded.
	return s.sendData(message, len(encoded))
}

// limitBuffer counts byteCount buffered bytes, and flushes if there are many.
func (s *session) limitBuffer(byteCount int) error {
	if s.unflushedBytes += byteCount; s.unflushedBytes < flushThresholdBytes {
		return nil
	}
	s.unflushedBytes = 0
	return s.client.Flush()
}

func (s *session) relayCopyData(bound *portal) error {
	if err := s.client.Flush(); err != nil {
		return err
	}
	for {
		message, err := s.client.Receive()
		switch message := message.(type) {
		case nil, *pgproto3.Flush, *pgproto3.Sync: // PostgreSQL ignores them during COPY.
		case *pgproto3.CopyData:
			if len(bound.copyData) <= maxCopyBytes {
				bound.copyData = append(bound.copyData, message.Data...)
			}
			err = s.server.send(message)
		case *pgproto3.CopyDone, *pgproto3.CopyFail:
			return s.server.send(message, &pgproto3.Flush{})
		default:
			err = fmt.Errorf("unexpected message %T during COPY", message)
		}
		if err != nil {
			return err
		}
	}
}
