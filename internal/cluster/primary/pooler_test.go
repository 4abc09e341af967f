package primary_test

import (
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// relayWithOtherPID forwards a session, and replaces the process ID in its
// BackendKeyData message, as a pooler does.
func relayWithOtherPID(client net.Conn, serverAddress string) {
	defer client.Close()
	server, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	go func() { _, _ = io.Copy(server, client); _ = server.Close() }()
	for {
		header := make([]byte, 5)
		if _, err := io.ReadFull(server, header); err != nil {
			return
		}
		body := make([]byte, binary.BigEndian.Uint32(header[1:])-4)
		if _, err := io.ReadFull(server, body); err != nil {
			return
		}
		if header[0] == 'K' {
			body[0] ^= 0x40
		}
		_, _ = client.Write(slices.Concat(header, body))
	}
}

func TestPoolerIsRejected(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relayWithOtherPID(client, database.Instance.GetAddress())
		}
	}()

	url := postgres.FormatURL(postgres.Superuser, database.Instance.Password, database.Name, listener.Addr().String())
	_, err = primary.Connect(t.Context(), url, slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, primary.ErrPooler)
}
