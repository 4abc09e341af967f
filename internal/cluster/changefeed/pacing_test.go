package changefeed

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyLoopbackIsPacedByDefault(t *testing.T) {
	t.Parallel()
	for address, expected := range map[string][2]int{
		"127.0.0.1:5432": {loopbackBufferBytes, 4096}, "[::1]:5432": {loopbackBufferBytes, 4096},
		"192.0.2.1:5432": {0, 4096}, "/run/postgresql/.s.PGSQL.5432": {0, 0},
	} {
		assert.Equal(t, expected, [2]int{Config{}.chooseBufferBytes(address), Config{ReceiveBufferBytes: 4096}.chooseBufferBytes(address)}, address)
	}
}

func TestSenderUsesSegmentsThatFitTheSmallWindow(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	for _, bufferBytes := range []int{1 << 10, loopbackBufferBytes, 64 << 20} {
		receiver, err := Config{ReceiveBufferBytes: bufferBytes}.limitBuffer(nil)(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		sender, err := listener.AcceptTCP()
		require.NoError(t, err)
		socket, err := sender.SyscallConn()
		require.NoError(t, err)
		require.NoError(t, socket.Control(func(descriptor uintptr) {
			segmentBytes, err := syscall.GetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
			assert.NoError(t, err)
			assert.LessOrEqual(t, segmentBytes, bufferBytes/segmentsPerBuffer)
		}))
		require.NoError(t, errors.Join(receiver.Close(), sender.Close()))
	}
}
