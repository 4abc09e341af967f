package wal

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

// Fingerprint identifies the WAL before a position by its last bytes. A Point does not: a restored
// disk, or a second promotion from one position, writes other records under the same timeline.
// The zero value matches every server.
type Fingerprint struct {
	TimelineID uint32 `json:"timeline_id"`
	Start      LSN    `json:"start"`
	End        LSN    `json:"end"`
	Checksum   uint32 `json:"checksum"`
}

// ComputeFingerprint returns the zero value if l has only zeros before end.
func (l *Log) ComputeFingerprint(end LSN) (Fingerprint, error) {
	logEnd, _ := l.GetEnd()
	end = min(end, logEnd.LSN)
	timeline, _ := l.History.findTimeline(end - 1)
	// Zeros follow a segment switch in every history.
	for minStart := max(l.GetStart(), timeline.Begin); end > minStart; end = getPageStart(end - 1) {
		start := max(end-PageSize, minStart)
		data := make([]byte, end-start)
		if err := l.read(data, start); err != nil {
			return Fingerprint{}, err
		}
		if slices.ContainsFunc(data, func(value byte) bool { return value != 0 }) {
			return Fingerprint{TimelineID: timeline.ID, Start: start, End: end, Checksum: crc32.Checksum(data, castagnoli)}, nil
		}
	}
	return Fingerprint{}, nil
}

// DiffersFrom reports whether the server at config has other bytes. Its history must contain f.End.
// If it has removed that WAL, the result is false.
func (f Fingerprint) DiffersFrom(ctx context.Context, config *pgconn.Config) (bool, error) {
	if f == (Fingerprint{}) {
		return false, nil
	}
	data, err := fetchBytes(ctx, config, fmt.Sprintf("%s TIMELINE %d", f.Start, f.TimelineID), int(f.End-f.Start))
	if sqlstate.GetCode(err) == pgerrcode.UndefinedFile {
		return false, nil
	}
	return err == nil && crc32.Checksum(data, castagnoli) != f.Checksum, err
}

// fetchBytes returns byteCount bytes of WAL from position, which is the argument of START_REPLICATION.
func fetchBytes(ctx context.Context, config *pgconn.Config, position string, byteCount int) (data []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, upstreamTimeout)
	defer cancel()
	connection, err := Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	defer connection.Conn().Close()
	connection.Frontend().SendQuery(&pgproto3.Query{String: "START_REPLICATION " + position})
	for err = connection.Frontend().Flush(); err == nil && len(data) < byteCount; {
		var message pgproto3.BackendMessage
		message, err = connection.ReceiveMessage(ctx)
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyData:
			if len(message.Data) > 0 && message.Data[0] == pglogrepl.XLogDataByteID {
				var received pglogrepl.XLogData
				received, err = pglogrepl.ParseXLogData(message.Data[1:])
				data = append(data, received.WALData...)
			}
		}
	}
	if err != nil {
		return nil, fmt.Errorf("fetch the WAL at %s: %w", position, err)
	}
	return data[:byteCount], nil
}
