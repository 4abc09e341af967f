// Package proxy speaks the PostgreSQL protocol between clients and recorded
// branches, and records what the clients do.
//
// A [Server] finds a connection's branch by its password, logs in to the branch
// as the principal's role, and relays each message. PostgreSQL executes
// everything and enforces the role's privileges; the proxy only observes. The
// [Recorder] of a branch orders the transactions of its sessions.
package proxy

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	startupTimeout         = 30 * time.Second
	maxStartupMessageBytes = 10_000
	// maxConnectionCount limits the sockets of a Server, authenticated or not.
	maxConnectionCount = 2000
	// goodbyeTimeout is how long the last error of a session may take to send.
	goodbyeTimeout   = time.Second
	acceptRetryDelay = 100 * time.Millisecond
)

// Server accepts the connections of all recorded branches of one pgland server.
type Server struct {
	// TLSConfig, if set, is required of every connection.
	TLSConfig *tls.Config
	Logger    *slog.Logger

	// recorders maps the hash of a password to a *Recorder.
	recorders sync.Map
	// cancelTargets maps the result of formatCancelKey to a *Recorder.
	cancelTargets sync.Map
}

// Register admits clients with password to recorder's branch until recorder ends.
func (s *Server) Register(password string, recorder *Recorder) {
	key := sha256.Sum256([]byte(password))
	s.recorders.Store(key, recorder)
	context.AfterFunc(recorder.lifetime, func() { s.recorders.Delete(key) })
}

// Serve accepts connections until ctx ends, and waits for their sessions, which
// end with their recorders.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	slots := make(chan struct{}, maxConnectionCount)
	for ctx.Err() == nil {
		connection, err := listener.Accept()
		if err != nil {
			if ctx.Err() == nil {
				s.Logger.Warn("cannot accept a connection to a branch", "error", err)
				time.Sleep(acceptRetryDelay)
			}
			continue
		}
		select {
		case slots <- struct{}{}:
			sessions.Go(func() { s.serveConnection(ctx, connection); <-slots })
		default:
			_ = connection.Close()
		}
	}
}

// clientConnection is a client's socket, which TLS can replace.
type clientConnection struct {
	net.Conn
	protocol *pgproto3.Backend
}

func (c *clientConnection) setSocket(socket net.Conn) {
	c.Conn, c.protocol = socket, pgproto3.NewBackend(socket, socket)
	c.protocol.SetMaxBodyLen(maxStartupMessageBytes)
}

func (s *Server) serveConnection(ctx context.Context, socket net.Conn) {
	client := &clientConnection{}
	client.setSocket(socket)
	defer func() {
		// A defect in one session must not stop the server's landings.
		if cause := recover(); cause != nil {
			s.Logger.Error("a session on a recorded branch panicked", "cause", cause)
		}
		_ = client.Close()
	}()
	_ = socket.SetDeadline(time.Now().Add(startupTimeout)) // The next read reports a closed socket.
	stopWatching := context.AfterFunc(ctx, func() { _ = socket.Close() })
	startup, recorder, err := s.authenticate(ctx, client)
	stopWatching()
	if recorder != nil {
		err = s.runSession(client, startup, recorder)
	}
	if err == nil {
		return
	}
	s.Logger.Debug("ended a session on a recorded branch", "remote_address", socket.RemoteAddr().String(), "error", err)
	response := &pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: pgerrcode.ConnectionFailure, Message: err.Error()}
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		response.Code, response.Message = failure.Code, failure.Message
	}
	// A new encoder discards buffered answers, which could announce an unrecorded commit.
	client.setSocket(client.Conn)
	client.protocol.Send(response)
	_ = socket.SetWriteDeadline(time.Now().Add(goodbyeTimeout))
	_ = client.protocol.Flush() // The client may have gone.
}

// authenticate returns a nil recorder after an error or a cancel request.
func (s *Server) authenticate(ctx context.Context, client *clientConnection) (*pgproto3.StartupMessage, *Recorder, error) {
	isEncrypted := false
	for {
		message, err := client.protocol.ReceiveStartupMessage()
		switch message := message.(type) {
		case nil:
		case *pgproto3.CancelRequest:
			return nil, nil, s.forwardCancelRequest(ctx, message)
		case *pgproto3.StartupMessage:
			if s.TLSConfig != nil && !isEncrypted {
				return nil, nil, &pgconn.PgError{Code: pgerrcode.InvalidAuthorizationSpecification, Message: "this server requires TLS: connect with sslmode=verify-full"}
			}
			recorder, err := s.checkPassword(client.protocol, message)
			return message, recorder, err
		default:
			if _, isTLS := message.(*pgproto3.SSLRequest); !isTLS || s.TLSConfig == nil || isEncrypted {
				_, err = client.Write([]byte{'N'})
				break
			}
			_, err = client.Write([]byte{'S'})
			client.setSocket(tls.Server(client.Conn, s.TLSConfig))
			isEncrypted = true
		}
		if err != nil {
			return nil, nil, err
		}
	}
}

// checkPassword asks for the password itself, which has the same protection as
// a token of the API: TLS or the loopback interface.
func (s *Server) checkPassword(client *pgproto3.Backend, startup *pgproto3.StartupMessage) (*Recorder, error) {
	var extensions []string
	for name := range startup.Parameters {
		if strings.HasPrefix(name, "_pq_.") {
			extensions = append(extensions, name)
			delete(startup.Parameters, name)
		}
	}
	if len(extensions) > 0 {
		client.Send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: startup.ProtocolVersion, UnrecognizedOptions: extensions})
	}
	client.Send(&pgproto3.AuthenticationCleartextPassword{})
	if err := errors.Join(client.SetAuthType(pgproto3.AuthTypeCleartextPassword), client.Flush()); err != nil {
		return nil, err
	}
	message, err := client.Receive()
	if err != nil {
		return nil, err
	}
	if answer, ok := message.(*pgproto3.PasswordMessage); ok {
		found, _ := s.recorders.Load(sha256.Sum256([]byte(answer.Password)))
		if recorder, ok := found.(*Recorder); ok {
			if config := recorder.config; startup.Parameters["user"] != config.User || startup.Parameters["database"] != config.Database {
				return nil, &pgconn.PgError{Code: pgerrcode.InvalidAuthorizationSpecification, Message: fmt.Sprintf("this branch admits only user %q to database %q", config.User, config.Database)}
			}
			return recorder, nil
		}
	}
	return nil, &pgconn.PgError{Code: pgerrcode.InvalidPassword, Message: "no open branch has this password: `pgland branch list` shows whether it has closed"}
}

func formatCancelKey(processID uint32, secret []byte) string {
	return fmt.Sprintf("%d/%x", processID, secret)
}

func (s *Server) forwardCancelRequest(ctx context.Context, request *pgproto3.CancelRequest) error {
	found, _ := s.cancelTargets.Load(formatCancelKey(request.ProcessID, request.SecretKey))
	recorder, ok := found.(*Recorder)
	if !ok {
		return nil
	}
	connection, err := recorder.config.DialFunc(ctx, "", "")
	if err != nil {
		return err
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(startupTimeout))
	frontend := pgproto3.NewFrontend(connection, connection)
	frontend.Send(request)
	err = frontend.Flush()
	_, _ = frontend.Receive() // The branch closes the socket once it has acted.
	return err
}

func (s *Server) runSession(client *clientConnection, startup *pgproto3.StartupMessage, recorder *Recorder) error {
	current := &session{
		recorder: recorder, client: client.protocol, number: recorder.connectionCount.Add(1),
		statements: map[string]*prepared{}, portals: map[string]*portal{}, settingNames: slices.Clone(recordedSettings), isCursorHeld: map[string]bool{},
	}
	defer recorder.countSession()()
	current.trackSettings(recorder.functionSettingNames)
	config := recorder.config.Copy()
	config.RuntimeParams = map[string]string{}
	for name, value := range startup.Parameters {
		if name != "user" && name != "database" && name != "replication" {
			config.RuntimeParams[name] = value
			current.trackSettings([]string{name})
		}
	}
	config.RuntimeParams["client_encoding"] = "UTF8"
	for option := range strings.FieldsSeq(startup.Parameters["options"]) {
		name, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(option, "-c"), "--"), "=")
		current.trackSettings([]string{name})
	}
	connectContext, cancel := context.WithTimeout(recorder.lifetime, startupTimeout)
	defer cancel()
	server, err := connectBackend(connectContext, config)
	if err != nil {
		return err
	}
	defer server.Conn.Close()
	current.server, server.onAsynchronous = server, current.sendAsynchronous
	cancelKey := formatCancelKey(server.PID, server.SecretKey)
	s.cancelTargets.Store(cancelKey, recorder)
	defer s.cancelTargets.Delete(cancelKey)

	_ = client.SetDeadline(time.Time{})
	socket := client.Conn
	defer context.AfterFunc(recorder.lifetime, func() { _, _ = socket.SetDeadline(time.Now()), server.Conn.Close() })()
	client.protocol.SetMaxBodyLen(maxMessageBytes)
	client.protocol.Send(&pgproto3.AuthenticationOk{})
	for name, value := range server.ParameterStatuses {
		client.protocol.Send(&pgproto3.ParameterStatus{Name: name, Value: value})
	}
	client.protocol.Send(&pgproto3.BackendKeyData{ProcessID: server.PID, SecretKey: server.SecretKey})
	client.protocol.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	if err = client.protocol.Flush(); err == nil {
		err = current.run()
	}
	if recorder.Err() != nil {
		return fmt.Errorf("the branch is closed: %s", recorder.Err().Error()) // Its cause must not become the SQLSTATE.
	}
	// Closing the connection rolls back the open transaction.
	defer current.lockOrderIfWriting()()
	_ = server.Conn.Close()
	return errors.Join(err, current.endTransaction(false))
}
