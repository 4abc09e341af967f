package execution

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgland/pgland/internal/sql/proposal"
)

const (
	// A notice of over maxNoticeBytes ends the session. It cannot be cut, because notices carry the trace.
	maxNoticeBytes = 256 << 20
	// Each field of an error of over maxErrorBytes is cut to truncatedFieldBytes.
	maxErrorBytes       = 1 << 20
	truncatedFieldBytes = 8 << 10

	// maxQuotedBytes fits in the buffers of a socket whose client does not read.
	maxQuotedBytes = 64 << 10
	// maxReportedValueBytes is the [valueLimit] for a row that is discarded, or only shown in a report.
	maxReportedValueBytes = 8 << 10
	// valuePrefixBytes of a longer value are kept.
	valuePrefixBytes = 64

	messageHeaderBytes = 5
	rowMessageType     = 'D'
	errorMessageType   = 'E'
	noticeMessageType  = 'N'
)

// CanQuoteLargeStatement reports whether the context of an error can quote a nested statement of p
// that is computed, or is part of a DO block of over maxQuotedBytes.
func (p *Program) CanQuoteLargeStatement() bool {
	return p.Dependencies != nil && p.Dependencies.IsOpaque || slices.ContainsFunc(p.File.Statements, func(statement proposal.Statement) bool {
		return len(statement.SQL) > maxQuotedBytes && strings.EqualFold(statement.SQL[:2], "do")
	})
}

// valueLimit shortens the values of rows while they are received.
type valueLimit struct {
	// maxBytes is the length above which a value is replaced by its start and its length. 0 means no limit.
	maxBytes int
	// hasShortened is true if that has happened since maxBytes was set.
	hasShortened bool
}

// limitValues returns readRows with a limit of maxBytes for each value of its rows.
func (s *Session) limitValues(maxBytes int, readRows func(pgx.Rows) error) func(pgx.Rows) error {
	return func(rows pgx.Rows) error {
		s.valueLimit = valueLimit{maxBytes: maxBytes}
		defer func() { s.valueLimit = valueLimit{} }()
		defer rows.Close()
		return readRows(rows)
	}
}

// QueueSocketTimeout ends the session of a landing if its server stops reading. PostgreSQL sends an error before it releases
// locks, and handles no signal while the socket is full. A slow server can reach the timeout too, so it is short only for a likely large error.
func (t *Transaction) QueueSocketTimeout(batch *pgx.Batch) {
	if t.program.CanQuoteLargeStatement() {
		batch.Queue(`SET LOCAL tcp_user_timeout = '1s'`)
	} else {
		batch.Queue(`SET LOCAL tcp_user_timeout = '10s'`)
	}
}

// limitMessages keeps the proposal's code from exhausting this process's memory with one error, notice or row.
func limitMessages(config *pgconn.Config, limit *valueLimit) {
	config.BuildFrontend = func(reader io.Reader, writer io.Writer) *pgproto3.Frontend {
		return pgproto3.NewFrontend(&errorTruncator{source: bufio.NewReaderSize(reader, truncatedFieldBytes), limit: limit}, writer)
	}
}

// errorTruncator passes PostgreSQL's messages on, and shortens large errors and rows while it reads them.
type errorTruncator struct {
	source *bufio.Reader
	limit  *valueLimit
	// remainingBytes is the unread part of a message that is passed on, and truncated that of a shortened one.
	remainingBytes int
	truncated      bytes.Buffer
}

func (t *errorTruncator) Read(buffer []byte) (int, error) {
	if t.remainingBytes == 0 && t.truncated.Len() == 0 {
		if err := t.beginMessage(); err != nil {
			return 0, err
		}
	}
	if t.truncated.Len() > 0 {
		return t.truncated.Read(buffer)
	}
	length, err := t.source.Read(buffer[:min(len(buffer), t.remainingBytes)])
	t.remainingBytes -= length
	return length, err
}

func (t *errorTruncator) beginMessage() error {
	header, err := t.source.Peek(messageHeaderBytes)
	if err != nil {
		return err
	}
	length := 1 + int(binary.BigEndian.Uint32(header[1:]))
	if header[0] == noticeMessageType && length > maxNoticeBytes {
		return fmt.Errorf("a notice has %d bytes, and the limit is %d", length, maxNoticeBytes)
	}
	if header[0] == rowMessageType && t.limit.maxBytes > 0 && length > max(t.limit.maxBytes, maxErrorBytes) {
		if err := t.readTruncatedRow(); err != nil {
			return fmt.Errorf("read a row of %d bytes: %s", length, err.Error()) // As for an error, below.
		}
		return nil
	}
	if header[0] != errorMessageType || length <= maxErrorBytes {
		t.remainingBytes = length
		return nil
	}
	_, _ = t.source.Discard(messageHeaderBytes) // They are buffered.
	fields, err := t.readTruncatedFields()
	if err != nil {
		// pgconn would read again after a timeout, in the middle of the message.
		return fmt.Errorf("read an error of %d bytes: %s", length, err.Error())
	}
	t.truncated.Write(binary.BigEndian.AppendUint32([]byte{errorMessageType}, uint32(messageHeaderBytes-1+len(fields))))
	t.truncated.Write(fields)
	return nil
}

// readTruncatedFields reads the body of an error: fields that each end in a zero byte, and then an empty one.
func (t *errorTruncator) readTruncatedFields() (fields []byte, err error) {
	for {
		field, err := t.source.ReadSlice(0)
		if errors.Is(err, bufio.ErrBufferFull) {
			field = []byte(strings.ToValidUTF8(string(field), "") + "...\x00")
		}
		fields = append(fields, field...)
		for errors.Is(err, bufio.ErrBufferFull) {
			_, err = t.source.ReadSlice(0)
		}
		if err != nil || len(field) == 1 {
			return fields, err
		}
	}
}

// readTruncatedRow reads a row, which has the number of its values and then each one's length and bytes, into t.truncated.
func (t *errorTruncator) readTruncatedRow() error {
	_, _ = t.source.Discard(messageHeaderBytes) // They are buffered.
	var valueCount uint16
	err := binary.Read(t.source, binary.BigEndian, &valueCount)
	row := pgproto3.DataRow{Values: make([][]byte, valueCount)}
	for index := 0; err == nil && index < len(row.Values); index++ {
		row.Values[index], err = t.readTruncatedValue()
	}
	if err != nil {
		return err
	}
	message, err := row.Encode(nil)
	t.truncated.Write(message)
	return err
}

// readTruncatedValue returns nil for NULL.
func (t *errorTruncator) readTruncatedValue() ([]byte, error) {
	var length int32
	err := binary.Read(t.source, binary.BigEndian, &length)
	if err != nil || length < 0 {
		return nil, err
	}
	if int(length) <= t.limit.maxBytes {
		value := make([]byte, length)
		_, err = io.ReadFull(t.source, value)
		return value, err
	}
	t.limit.hasShortened = true
	prefix, err := t.source.Peek(valuePrefixBytes)
	if err != nil {
		return nil, err
	}
	value := fmt.Appendf(nil, "%s... (%d bytes)", bytes.ToValidUTF8(prefix, nil), length)
	_, err = t.source.Discard(int(length))
	return value, err
}
