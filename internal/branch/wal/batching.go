package wal

import (
	"bufio"
	"context"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// batchDelay is the least time between two transfers of new WAL. It saves a
// wake-up of the receiving process for every commit on the primary.
const batchDelay = 4 * time.Millisecond

// batchingConnection reads an emptied socket again only after batchDelay.
type batchingConnection struct {
	net.Conn
	buffered *bufio.Reader
}

func (c batchingConnection) Read(buffer []byte) (int, error) { return c.buffered.Read(buffer) }

// delayedReader is the source of a batchingConnection's buffer.
type delayedReader struct {
	connection net.Conn
	dueAt      time.Time
}

func (r *delayedReader) Read(buffer []byte) (int, error) {
	// A large result means a backlog, which must be read at full speed.
	const minBacklogBytes = 128 << 10
	time.Sleep(time.Until(r.dueAt))
	byteCount, err := r.connection.Read(buffer)
	if byteCount < minBacklogBytes {
		r.dueAt = time.Now().Add(batchDelay * time.Duration(minBacklogBytes-byteCount) / minBacklogBytes)
	}
	return byteCount, err
}

// withBatchedReads returns a copy of config whose connections batch their reads.
func withBatchedReads(config *pgconn.Config) *pgconn.Config {
	batched := config.Copy()
	batched.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := config.DialFunc(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return batchingConnection{connection, bufio.NewReaderSize(&delayedReader{connection: connection}, copyBufferSize)}, nil
	}
	return batched
}
