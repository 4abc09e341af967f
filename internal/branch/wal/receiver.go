package wal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

const (
	// statusInterval is the time between status updates, each of which asks for a reply.
	statusInterval = 500 * time.Millisecond
	// upstreamTimeout is how long a server may send nothing.
	upstreamTimeout = 5 * time.Second
)

// ErrGap means that the server no longer has the WAL that follows a Log's end.
var ErrGap = errors.New("the server has removed WAL that this host has not received")

// Connect opens a replication connection.
func Connect(ctx context.Context, config *pgconn.Config) (*pgconn.PgConn, error) {
	// Physical replication commands also work on a connection to a database,
	// which needs no "replication" line in pg_hba.conf.
	config = config.Copy()
	config.RuntimeParams["replication"] = "database"
	for _, name := range []string{"statement_timeout", "transaction_timeout", "idle_session_timeout"} {
		config.RuntimeParams[name] = "0"
	}
	// A server's shutdown waits for each WAL sender, and so for a silent host until this has passed.
	config.RuntimeParams["wal_sender_timeout"] = "10s"
	return pgconn.ConnectConfig(ctx, config)
}

// Identity is the answer to IDENTIFY_SYSTEM.
type Identity struct {
	SystemID   uint64
	TimelineID uint32
	FlushLSN   LSN
}

// Identify asks a server for its Identity.
func Identify(ctx context.Context, connection *pgconn.PgConn) (Identity, error) {
	ctx, cancel := context.WithTimeout(ctx, upstreamTimeout)
	defer cancel()
	result, err := pglogrepl.IdentifySystem(ctx, connection)
	if err != nil {
		return Identity{}, fmt.Errorf("IDENTIFY_SYSTEM: %w", err)
	}
	systemID, err := strconv.ParseUint(result.SystemID, 10, 64)
	return Identity{SystemID: systemID, TimelineID: uint32(result.Timeline), FlushLSN: result.XLogPos}, err
}

// FetchHistory returns the history of the server that has identity.
func FetchHistory(ctx context.Context, connection *pgconn.PgConn, identity Identity) (History, error) {
	var file pglogrepl.TimelineHistoryResult
	if identity.TimelineID > 1 {
		var err error
		if file, err = pglogrepl.TimelineHistory(ctx, connection, int32(identity.TimelineID)); err != nil {
			return History{}, fmt.Errorf("TIMELINE_HISTORY %d: %w", identity.TimelineID, err)
		}
	}
	return ParseHistory(identity.SystemID, identity.TimelineID, string(file.Content))
}

// HasRemoved reports whether the server at config says that it no longer has the WAL at lsn, which must precede its flush position.
func HasRemoved(ctx context.Context, config *pgconn.Config, lsn LSN) bool {
	_, err := fetchBytes(ctx, config, lsn.String(), 1)
	return sqlstate.GetCode(err) == pgerrcode.UndefinedFile
}

// Receive appends the WAL of the server at config to log, until ctx ends or an
// error occurs. The server must be on the current timeline of log.
//
// Receive uses no replication slot, so the server keeps no WAL for it. It never
// reports a flush position, so it cannot become a synchronous standby, even if
// synchronous_standby_names is "*".
func Receive(ctx context.Context, config *pgconn.Config, log *Log) error {
	for {
		err := receiveTimeline(ctx, config, log)
		if sqlstate.GetCode(err) == pgerrcode.UndefinedFile {
			return fmt.Errorf("%w: %w", ErrGap, err)
		} else if err != nil {
			return fmt.Errorf("receive WAL from %s: %w", config.Host, err)
		}
	}
}

// receiveTimeline returns nil when log has reached the end of a past timeline.
func receiveTimeline(ctx context.Context, config *pgconn.Config, log *Log) error {
	connection, err := Connect(ctx, withBatchedReads(config))
	if err != nil {
		return err
	}
	defer connection.Conn().Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Conn().Close() })()
	identity, err := Identify(ctx, connection)
	if err != nil {
		return err
	}
	if current := log.History.GetCurrent(); identity.SystemID != log.History.SystemID || identity.TimelineID != current.ID {
		return fmt.Errorf("the server is on timeline %d of system %d, expected timeline %d of system %d",
			identity.TimelineID, identity.SystemID, current.ID, log.History.SystemID)
	}
	end, _ := log.GetEnd()
	timeline, timelineEnd := log.History.findTimeline(end.LSN)
	connection.Frontend().SendQuery(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION %s TIMELINE %d", end.LSN, timeline.ID)})
	if err := connection.Frontend().Flush(); err != nil {
		return err
	}
	stream := receiver{connection: connection, log: log, timelineEnd: timelineEnd, isComplete: identity.FlushLSN == end.LSN}
	return stream.run()
}

// receiver is the state of one START_REPLICATION command.
type receiver struct {
	connection  *pgconn.PgConn
	log         *Log
	timelineEnd LSN
	// isComplete is true if the last data message ended at the server's flush position.
	isComplete bool
}

func (r *receiver) run() error {
	var receivedAt, statusDueAt = time.Now(), time.Now().Add(statusInterval)
	isStreaming := false
	for {
		if end, _ := r.log.GetEnd(); end.LSN >= r.timelineEnd {
			return nil
		}
		if err := r.connection.Conn().SetReadDeadline(statusDueAt); err != nil {
			return err
		}
		message, err := r.connection.ReceiveMessage(context.Background()) // The caller closes the socket.
		if err != nil && (!pgconn.Timeout(err) || time.Since(receivedAt) > upstreamTimeout) {
			return err
		} else if err == nil {
			receivedAt = time.Now()
		}
		err = nil
		switch message := message.(type) {
		case *pgproto3.CopyBothResponse:
			isStreaming, statusDueAt = true, time.Now()
		case *pgproto3.CopyData:
			err = r.handleData(message.Data)
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			err = errors.New("the server ended the stream")
		}
		if err == nil && !time.Now().Before(statusDueAt) {
			statusDueAt = time.Now().Add(statusInterval)
			if isStreaming {
				err = r.sendStatus(true)
			}
		}
		if err != nil {
			return err
		}
	}
}

func (r *receiver) handleData(data []byte) error {
	if len(data) == 0 {
		return errors.New("the server sent an empty message")
	}
	var payload []byte
	var sentAt time.Time
	switch data[0] {
	case pglogrepl.PrimaryKeepaliveMessageByteID:
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		if err == nil && keepalive.ReplyRequested {
			err = r.sendStatus(false)
		}
		if err != nil {
			return err
		}
		sentAt = keepalive.ServerTime
	case pglogrepl.XLogDataByteID:
		message, err := pglogrepl.ParseXLogData(data[1:])
		if err != nil {
			return err
		}
		if end, _ := r.log.GetEnd(); message.WALStart != end.LSN {
			return fmt.Errorf("the server sent WAL at %s, expected %s", message.WALStart, end.LSN)
		}
		// A server can send bytes beyond the end of a past timeline.
		payload = message.WALData[:min(LSN(len(message.WALData)), r.timelineEnd-message.WALStart)]
		sentAt, r.isComplete = message.ServerTime, message.WALStart+LSN(len(payload)) >= message.ServerWALEnd
	}
	if !r.isComplete || r.timelineEnd != maxLSN {
		sentAt = time.Time{}
	}
	return r.log.append(payload, sentAt)
}

// sendStatus reports the write position, for which a primary waits when it shuts
// down. pglogrepl's function would report it as the flush position too.
func (r *receiver) sendStatus(requestReply bool) error {
	end, _ := r.log.GetEnd()
	status := binary.BigEndian.AppendUint64([]byte{pglogrepl.StandbyStatusUpdateByteID}, uint64(end.LSN))
	status = appendTimestamp(append(status, make([]byte, 16)...), time.Now())
	if status = append(status, 0); requestReply {
		status[len(status)-1] = 1
	}
	r.connection.Frontend().Send(&pgproto3.CopyData{Data: status})
	return r.connection.Frontend().Flush()
}

// appendTimestamp appends a TimestampTz: microseconds since 2000.
func appendTimestamp(buffer []byte, timestamp time.Time) []byte {
	const postgresEpochMicroseconds = 946_684_800_000_000
	return binary.BigEndian.AppendUint64(buffer, uint64(timestamp.UnixMicro()-postgresEpochMicroseconds))
}
