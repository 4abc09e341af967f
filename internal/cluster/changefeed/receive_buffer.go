package changefeed

import (
	"crypto/tls"
	"net"
	"sync"
)

// receiveBuffer enlarges the small receive buffer of a paced stream while the Consumer is blocked.
//
// Short messages can exhaust that buffer's memory before its window closes. Linux then drops a segment, and ignores every
// later one with its acknowledgement. The feed's status updates stop, and ServerTimeout ends the stream. See journal/change-feed.md.
type receiveBuffer struct {
	// setSize sets SO_RCVBUF.
	setSize   func(byteCount int) error
	baseBytes int

	mutex      sync.Mutex
	addedBytes int
	isReading  bool
	// hasRead is true if a read has ended since the last call of growIfUnread.
	hasRead bool
}

// newReceiveBuffer takes a TCP connection, with or without TLS, whose buffer has baseBytes.
func newReceiveBuffer(socket net.Conn, baseBytes int) *receiveBuffer {
	if encrypted, isEncrypted := socket.(*tls.Conn); isEncrypted {
		socket = encrypted.NetConn()
	}
	buffer := &receiveBuffer{setSize: func(int) error { return nil }, baseBytes: baseBytes}
	if connection, isTCP := socket.(*net.TCPConn); isTCP {
		buffer.setSize = connection.SetReadBuffer
	}
	return buffer
}

// growIfUnread is called periodically. It does nothing if b is nil.
func (b *receiveBuffer) growIfUnread() {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isReading && !b.hasRead {
		b.addedBytes += b.baseBytes / segmentsPerBuffer
		_ = b.setSize(b.baseBytes + b.addedBytes) // The next read reports a closed socket.
	}
	b.hasRead = false
}

func (b *receiveBuffer) startRead() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isReading = true
}

// finishRead restores the size, which the read has made room for.
func (b *receiveBuffer) finishRead() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isReading = false
	b.hasRead = true
	if b.addedBytes > 0 {
		b.addedBytes = 0
		_ = b.setSize(b.baseBytes) // The next read reports a closed socket.
	}
}
