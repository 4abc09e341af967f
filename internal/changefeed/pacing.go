package changefeed

// PostgreSQL sends each message of the stream with its own system call. Over the
// loopback interface that call also runs the receiver's network stack and wakes the
// reader, which is most of the WAL sender's time. While the receive window is
// closed, the call only appends to a buffer. So the feed reads in
// bursts, except while a Sync waits. See journal/change-feed.md.

import (
	"context"
	"io"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// loopbackBufferBytes is small so that the window closes early in a pause. On a
	// link with latency it would limit the throughput.
	loopbackBufferBytes = 8 << 10
	pauseDuration       = 10 * time.Millisecond
	// maxUnpacedLag is the age of a commit at its sending above which the feed is behind.
	maxUnpacedLag = 8 * time.Millisecond
	// A read below drainedBytes shows that the sender's buffer is empty.
	drainedBytes = 1024
)

func isLoopback(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().IsLoopback()
}

// limitLoopbackBuffer returns a dialer that uses dial for every other address.
func limitLoopbackBuffer(dial pgconn.DialFunc) pgconn.DialFunc {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, loopbackBufferBytes) // A failure only costs speed.
		})
	}}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if isLoopback(address) {
			return dialer.DialContext(ctx, network, address)
		}
		return dial(ctx, network, address)
	}
}

// pacedReader pauses whenever it has drained the sender's buffer.
type pacedReader struct {
	io.Reader
	markers   *markerQueue
	decoder   *decoder
	isDrained bool
}

func newPacedReader(socket net.Conn, markers *markerQueue, decoder *decoder) io.Reader {
	if !isLoopback(socket.RemoteAddr().String()) {
		return socket
	}
	return &pacedReader{Reader: socket, markers: markers, decoder: decoder}
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	hasPaused := r.isDrained && r.pause()
	byteCount, err := r.Reader.Read(buffer)
	// The first read after a pause has only what arrived before the window closed.
	r.isDrained = !hasPaused && byteCount < drainedBytes
	return byteCount, err
}

// pause delays a Sync only if the sender is behind, when that makes it finish sooner.
func (r *pacedReader) pause() (hasPaused bool) {
	switch lag := r.decoder.lag; {
	case lag > maxUnpacedLag:
		time.Sleep(min(lag/2, pauseDuration))
	case r.markers.callerCount.Load() > 0:
		return false
	default:
		select {
		case <-r.markers.callerArrived:
		case <-time.After(pauseDuration):
		}
	}
	return true
}
