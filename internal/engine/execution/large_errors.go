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

	messageHeaderBytes = 5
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

// limitMessages keeps the proposal's code from exhausting this process's memory with one error or notice.
func limitMessages(config *pgconn.Config) {
	config.BuildFrontend = func(reader io.Reader, writer io.Writer) *pgproto3.Frontend {
		return pgproto3.NewFrontend(&errorTruncator{source: bufio.NewReaderSize(reader, truncatedFieldBytes)}, writer)
	}
}

// errorTruncator passes PostgreSQL's messages on, and shortens large errors while it reads them.
type errorTruncator struct {
	source *bufio.Reader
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
