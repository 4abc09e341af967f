package landing_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// pausableWriter blocks each write while pause is locked.
type pausableWriter struct {
	io.Writer
	pause *sync.RWMutex
}

func (w pausableWriter) Write(data []byte) (int, error) {
	w.pause.RLock()
	defer w.pause.RUnlock()
	return w.Writer.Write(data)
}

// startProxy returns the address of a TCP proxy to serverAddress. While pause is locked, it reads no further responses.
// It writes those of each client to the result of wrapClient.
func startProxy(t *testing.T, serverAddress string, pause *sync.RWMutex, wrapClient func(io.Writer) io.Writer) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	relayConnection := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", serverAddress)
		if err != nil {
			return
		}
		if socket, isTCP := server.(*net.TCPConn); isTCP {
			_ = socket.SetReadBuffer(1 << 20) // This disables the kernel's growth of the buffer.
		}
		go func() {
			_, _ = io.Copy(server, client)
			pause.RLock() // A paused server closes no socket.
			defer pause.RUnlock()
			_ = server.Close()
		}()
		_, _ = io.Copy(pausableWriter{wrapClient(client), pause}, server)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relayConnection(client)
		}
	}()
	return listener.Addr().String()
}

// newProxiedFixture returns a fixture whose server reads no response while pause is locked.
func newProxiedFixture(t *testing.T, pause *sync.RWMutex) *fixture {
	t.Parallel()
	database := *installtest.NewDatabase(t, schemaSQL+pauseSQL+`CREATE TABLE failures (statement_bytes int)`)
	address := database.Instance.GetAddress()
	database.ServiceURL = strings.Replace(database.ServiceURL, address, startProxy(t, address, pause, func(client io.Writer) io.Writer { return client }), 1)
	return startFixture(t, &database)
}

// The context of the watchdog's interrupt quotes the nested statement.
func TestInterruptOfALargeStatementNeedsNoServer(t *testing.T) {
	var pause sync.RWMutex
	f := newProxiedFixture(t, &pause)
	// This disables the socket's timeout, so that only the watchdog can release the row.
	request := f.prepare(`DO $$ BEGIN
		UPDATE accounts SET balance = balance + 1 WHERE id = 1;
		EXECUTE coalesce((SELECT 'SELECT set_config(''tcp_user_timeout'', ''0'', true), pause() --' || repeat('x', statement_bytes) FROM failures), 'SELECT'); END $$`, 0)
	f.write(`INSERT INTO failures VALUES (16 << 20)`)
	f.write(`SET lock_timeout = '20s'`)
	finished := f.startPausedAttempt(request, f.Connect(t))
	pause.Lock()
	_, err := f.customer.Exec(t.Context(), `UPDATE accounts SET status = 'viewed' WHERE id = 1`)
	pause.Unlock()
	require.NoError(t, err)
	require.Error(t, pgtest.ReceiveValue(t, finished))
}

// PostgreSQL sends an error, whose context quotes the nested statement, before it
// aborts the transaction, and handles no signal meanwhile. Only the socket's timeout ends that.
func TestLargeErrorReportHoldsNoRowLock(t *testing.T) {
	var pause sync.RWMutex
	f := newProxiedFixture(t, &pause)
	observer := f.Connect(t)
	var lockDuration time.Duration

	// updateDuringErrorReport returns the error of a customer's update, once the landing's backend satisfies condition.
	updateDuringErrorReport := func(statementBytes int, condition string) error {
		f.write(`DELETE FROM failures`)
		request := f.prepare(`DO $$ BEGIN
			UPDATE accounts SET balance = balance + 1 WHERE id = 1;
			EXECUTE coalesce((SELECT 'SELECT 1 / length(pause()::text) --' || repeat('x', statement_bytes) FROM failures), 'SELECT'); END $$`, 0)
		f.write(fmt.Sprintf(`INSERT INTO failures VALUES (%d)`, statementBytes))
		pauser := f.Connect(t)
		finished := f.startPausedAttempt(request, pauser)
		pid := pgtest.QueryValue[int](t, pauser, `SELECT pid FROM pg_stat_activity WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))`)
		pause.Lock()
		defer func() {
			pause.Unlock()
			require.Error(t, pgtest.ReceiveValue(t, finished))
		}()
		failedAt := time.Now()
		defer func() { lockDuration = time.Since(failedAt) }()
		require.NoError(t, pauser.Close(t.Context()))
		pgtest.WaitUntilTrue(t, observer, fmt.Sprintf(`SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = %d AND (%s) IS NOT TRUE)`, pid, condition))
		_, err := f.customer.Exec(t.Context(), `UPDATE accounts SET status = 'viewed' WHERE id = 1`)
		return err
	}
	f.write(`SET lock_timeout = '1min'`)
	require.NoError(t, updateDuringErrorReport(1000, `state <> 'active'`))
	lockTimeout := 2 * generousLimits.FenceTimeout
	f.write(fmt.Sprintf(`SET lock_timeout = %d`, lockTimeout.Milliseconds()))
	require.NoError(t, updateDuringErrorReport(16<<20, `wait_event = 'ClientWrite'`))
	t.Run("for the socket's timeout", func(t *testing.T) {
		require.Greater(t, lockDuration, 500*time.Millisecond)
		t.Skip("expected failure: the landing kept its row lock for ", lockDuration)
	})
}
