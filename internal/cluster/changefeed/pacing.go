package changefeed

// PostgreSQL sends each message of the stream with its own system call, and
// transmitting a TCP segment for each is most of the WAL sender's time. While the
// receive window is closed, the call only appends to a buffer. So the feed reads in
// bursts, except while a Sync waits. See journal/change-feed.md.

import (
	"cmp"
	"context"
	"errors"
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
	segmentsPerBuffer   = 4
	// maxSegmentBytes is the largest value of TCP_MAXSEG.
	maxSegmentBytes = 32767
	pauseDuration   = 10 * time.Millisecond
	// idlePauseDuration applies while no Sync is expected.
	idlePauseDuration = 40 * time.Millisecond
	// maxUnpacedLag is the age of a commit at its sending above which the feed is behind.
	maxUnpacedLag = 8 * time.Millisecond
	// A read below drainedBytes shows that the sender's buffer is empty.
	drainedBytes = 1024
)

// chooseBufferBytes returns the receive buffer for a connection to address, or 0 if it is not paced.
func (c Config) chooseBufferBytes(address string) int {
	if parsed, err := netip.ParseAddrPort(address); err != nil {
		return 0 // A Unix socket does not coalesce.
	} else if parsed.Addr().IsLoopback() {
		return cmp.Or(c.ReceiveBufferBytes, loopbackBufferBytes)
	}
	return c.ReceiveBufferBytes
}

// limitBuffer returns a dialer that uses dial for the addresses that are not paced.
func (c Config) limitBuffer(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		bufferBytes := c.chooseBufferBytes(address)
		if bufferBytes == 0 {
			return dial(ctx, network, address)
		}
		dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
			var optionErr error
			err := socket.Control(func(descriptor uintptr) {
				// A sender does not fill a window that is smaller than one segment, except once in 200 ms.
				optionErr = errors.Join(
					syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, min(bufferBytes/segmentsPerBuffer, maxSegmentBytes)),
					syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, bufferBytes))
			})
			return errors.Join(err, optionErr)
		}}
		return dialer.DialContext(ctx, network, address)
	}
}

// pacedReader pauses whenever it has drained the sender's buffer.
type pacedReader struct {
	io.Reader
	buffer    *receiveBuffer
	markers   *markerQueue
	decoder   *decoder
	isDrained bool
}

func newPacedReader(source *stream, decoder *decoder) io.Reader {
	bufferBytes := source.feed.config.chooseBufferBytes(source.socket.RemoteAddr().String())
	if bufferBytes == 0 {
		return source.socket
	}
	source.buffer = newReceiveBuffer(source.socket, bufferBytes)
	return &pacedReader{Reader: source.socket, buffer: source.buffer, markers: &source.markers, decoder: decoder}
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	hasPaused := r.isDrained && r.pauseReading()
	r.buffer.startRead()
	byteCount, err := r.Reader.Read(buffer)
	r.buffer.finishRead()
	// The first read after a pause has only what arrived before the window closed.
	r.isDrained = !hasPaused && byteCount < drainedBytes
	return byteCount, err
}

// pauseReading delays a Sync only if the sender is behind, when that makes it finish sooner.
func (r *pacedReader) pauseReading() (hasPaused bool) {
	switch lag := r.decoder.lag; {
	case lag > maxUnpacedLag:
		time.Sleep(min(lag/2, pauseDuration))
	case r.markers.callerCount.Load() > 0:
		return false
	default:
		duration := pauseDuration
		if !r.markers.isSyncExpected() {
			duration = idlePauseDuration
		}
		select {
		case <-r.markers.callerArrived:
		case <-time.After(duration):
		}
	}
	return true
}
