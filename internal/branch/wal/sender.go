package wal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	// maxClientMessageBytes bounds a command or status update.
	maxClientMessageBytes = 4096
	statusUpdateSize      = 34
	// dataHeaderSize covers the headers of CopyData and XLogData.
	dataHeaderSize = 5 + 25
)

// Sender serves the current timeline of a Log to one client, with the subset
// of the streaming replication protocol that a standby and [Receive] use. It
// authenticates nobody.
type Sender struct {
	log *Log
	// start is the position before which the client must not be sent anything.
	start LSN
	// maxLimit is the position beyond which it is sent nothing.
	maxLimit Position

	mutex sync.Mutex
	// limit is the position at which Freeze stopped the stream, and lastSwitch is sent there.
	limit      Position
	lastSwitch Switch
	frozen     chan struct{}
	// progress is the client's last status update. changed is closed and replaced with it.
	progress Progress
	changed  chan struct{}
}

// Progress is how far a standby has stored and replayed the WAL.
type Progress struct{ Flushed, Replayed LSN }

// NewSender returns a Sender for a client that has the WAL before start. A
// standby asks for the whole segment again, which would overwrite the records
// of [Log.WriteCheckpoint], so the Sender omits that part.
func NewSender(log *Log, start LSN) *Sender {
	return &Sender{log: log, start: start, maxLimit: Position{LSN: maxLSN}, progress: Progress{Flushed: start}, frozen: make(chan struct{}), changed: make(chan struct{})}
}

// LimitTo ends the stream at the page boundary before limit, if the Log gets that
// far. The data there counts as current at limit.Time. Call it before Serve.
func (s *Sender) LimitTo(limit Position) {
	s.maxLimit = Position{LSN: limit.LSN - limit.LSN%PageSize, Time: limit.Time}
}

func (s *Sender) getEnd() (Position, <-chan struct{}) {
	end, changed := s.log.GetEnd()
	if end.LSN > s.maxLimit.LSN {
		return s.maxLimit, nil
	}
	return end, changed
}

// Freeze ends the stream at its current end, and returns that end and the record that follows it.
// Call it at most once.
func (s *Sender) Freeze() (Position, Switch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limit, _ = s.getEnd()
	s.lastSwitch = s.log.buildSwitch(s.start, s.limit.LSN)
	close(s.frozen)
	return s.limit, s.lastSwitch
}

// GetProgress returns the client's progress, and a channel that is closed when it changes.
func (s *Sender) GetProgress() (Progress, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress, s.changed
}

// GetLag returns the number of bytes of the stream that the client has not replayed.
func (s *Sender) GetLag() LSN {
	progress, _ := s.GetProgress()
	replayed := max(progress.Replayed, s.start)
	end, _ := s.getEnd()
	return max(end.LSN, replayed) - replayed
}

// Serve answers the client on connection until either side fails or ctx ends.
// It closes connection.
func (s *Sender) Serve(ctx context.Context, connection net.Conn) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	backend := pgproto3.NewBackend(connection, connection)
	backend.SetMaxBodyLen(maxClientMessageBytes)
	start, err := s.negotiate(backend)
	if err != nil {
		return err
	}
	go func() { cancel(s.receiveStatusUpdates(backend)) }()
	return s.stream(ctx, connection, max(start, s.start))
}

// negotiate answers commands until START_REPLICATION, and returns its position.
func (s *Sender) negotiate(backend *pgproto3.Backend) (LSN, error) {
	if _, err := backend.ReceiveStartupMessage(); err != nil {
		return 0, err
	}
	backend.Send(&pgproto3.AuthenticationOk{})
	backend.Send(&pgproto3.ParameterStatus{Name: "server_version", Value: "17.0"})
	backend.Send(&pgproto3.BackendKeyData{SecretKey: make([]byte, 4)})
	timeline := s.log.History.GetCurrent()
	for {
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		if err := backend.Flush(); err != nil {
			return 0, err
		}
		message, err := backend.Receive()
		if err != nil {
			return 0, err
		}
		query, isQuery := message.(*pgproto3.Query)
		if !isQuery {
			return 0, fmt.Errorf("expected a replication command, received %T", message)
		}
		timelineID := strconv.FormatUint(uint64(timeline.ID), 10)
		switch words := strings.Fields(query.String); {
		case query.String == "IDENTIFY_SYSTEM":
			end, _ := s.log.GetEnd()
			backend.Send(&pgproto3.RowDescription{Fields: make([]pgproto3.FieldDescription, 4)})
			backend.Send(&pgproto3.DataRow{Values: [][]byte{
				strconv.AppendUint(nil, s.log.History.SystemID, 10), []byte(timelineID), []byte(end.LSN.String()), nil,
			}})
			backend.Send(&pgproto3.CommandComplete{CommandTag: []byte(query.String)})
		case len(words) == 4 && words[0] == "START_REPLICATION" && words[3] == timelineID:
			start, err := pglogrepl.ParseLSN(words[1])
			if err != nil {
				return 0, err
			}
			backend.Send(&pgproto3.CopyBothResponse{})
			return start, backend.Flush()
		default:
			return 0, fmt.Errorf("the command %q is not supported on timeline %d", query.String, timeline.ID)
		}
	}
}

func (s *Sender) receiveStatusUpdates(backend *pgproto3.Backend) error {
	for {
		message, err := backend.Receive()
		if err != nil {
			return err
		}
		update, isData := message.(*pgproto3.CopyData)
		if !isData {
			return errors.New("the client ended the stream")
		}
		if len(update.Data) != statusUpdateSize || update.Data[0] != pglogrepl.StandbyStatusUpdateByteID {
			continue
		}
		s.mutex.Lock()
		s.progress.Flushed = max(s.progress.Flushed, LSN(binary.BigEndian.Uint64(update.Data[9:])))
		s.progress.Replayed = LSN(binary.BigEndian.Uint64(update.Data[17:]))
		close(s.changed)
		s.changed = make(chan struct{})
		s.mutex.Unlock()
	}
}

// getLimit returns how far the stream may go, and a channel that is closed when
// that changes.
func (s *Sender) getLimit() (Position, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.limit.LSN != 0 {
		return s.limit, nil
	}
	return s.getEnd()
}

// stream sends a message at every change of the Log, even with no new bytes. Its
// send time is the Log's Position.Time, which tells another host the data's age.
func (s *Sender) stream(ctx context.Context, connection net.Conn, position LSN) error {
	buffer := make([]byte, dataHeaderSize+copyBufferSize)
	frozen := s.frozen
	for {
		limit, changed := s.getLimit()
		if position <= limit.LSN {
			// A standby assumes that a message ends with a record or with a page.
			message := buffer[:dataHeaderSize+min(limit.LSN-position, copyBufferSize-position%PageSize)]
			if err := s.log.read(message[dataHeaderSize:], position); err != nil {
				return err
			}
			if err := sendData(connection, message, position, limit); err != nil {
				return err
			}
			if position += LSN(len(message) - dataHeaderSize); position < limit.LSN {
				continue
			}
		}
		if lastSwitch := s.getSwitch(); position == lastSwitch.Start {
			if err := sendData(connection, append(buffer[:dataHeaderSize], lastSwitch.data...), position, limit); err != nil {
				return err
			}
			position = lastSwitch.GetEnd()
		}
		select {
		case <-time.After(batchDelay):
		case <-frozen:
		}
		select {
		case <-changed:
		case <-frozen:
			frozen = nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (s *Sender) getSwitch() Switch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastSwitch
}

// sendData fills in the first dataHeaderSize bytes of message, which continues with the WAL at position.
func sendData(connection net.Conn, message []byte, position LSN, limit Position) error {
	header := binary.BigEndian.AppendUint32(append(message[:0], 'd'), uint32(len(message)-1))
	header = binary.BigEndian.AppendUint64(append(header, pglogrepl.XLogDataByteID), uint64(position))
	appendTimestamp(binary.BigEndian.AppendUint64(header, uint64(limit.LSN)), limit.Time)
	_, err := connection.Write(message)
	return err
}
