package outbox

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/mail"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"
	"github.com/stretchr/testify/require"
)

const testSecret = "whsec_dGVzdC1zaWduaW5nLWtleS0wMTIzNDU2Nzg5"

// keyLog counts how often each idempotency key was received.
type keyLog struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (l *keyLog) addKey(key string) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts == nil {
		l.counts = map[string]int{}
	}
	l.counts[key]++
	return l.counts[key]
}

func (l *keyLog) getCount(key string) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.counts[key]
}

// countKeys returns the number of distinct keys and of receptions.
func (l *keyLog) countKeys() (distinctCount, totalCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, count := range l.counts {
		totalCount += count
	}
	return len(l.counts), totalCount
}

// startWebhook starts a receiver. handle, which may be nil, gets the number of
// requests with the same key so far.
func startWebhook(t testing.TB, handle func(writer http.ResponseWriter, request *http.Request, count int)) (Destination, *keyLog) {
	keys := &keyLog{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		count := keys.addKey(request.Header.Get("Idempotency-Key"))
		if handle != nil {
			handle(writer, request, count)
		}
	}))
	t.Cleanup(server.Close)
	return Destination{Type: TypeWebhook, URL: server.URL, Secret: testSecret}, keys
}

// startTLSServer returns an HTTPS server and the file of its certificate.
func startTLSServer(t *testing.T, handler http.Handler) (server *httptest.Server, caFile string) {
	t.Helper()
	server = httptest.NewUnstartedServer(handler)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	caFile = filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return server, caFile
}

// smtpReceiver is an SMTP server that rejects the recipient unknown@example.com.
type smtpReceiver struct {
	// keyLog counts the messages whose final dot arrived.
	keyLog
	messages chan *mail.Message
	// aborts has a value for each message whose connection closed earlier.
	aborts chan struct{}
	// reply, if set, decides about a complete message.
	reply func(conn *smtp.Conn, count int) error

	tlsMode   string
	tlsConfig *tls.Config
	password  string
}

func (r *smtpReceiver) startServer(t testing.TB) Destination {
	t.Helper()
	r.messages, r.aborts = make(chan *mail.Message, 10_000), make(chan struct{}, 10_000)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := smtp.NewServer(smtp.BackendFunc(func(conn *smtp.Conn) (smtp.Session, error) {
		return &smtpSession{receiver: r, conn: conn}, nil
	}))
	server.TLSConfig, server.ErrorLog = r.tlsConfig, log.New(io.Discard, "", 0)
	if r.tlsMode == TLSImplicit {
		listener = tls.NewListener(listener, r.tlsConfig)
	} else if r.tlsConfig == nil {
		r.tlsMode = TLSNone
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = listener.Close() })
	return Destination{Type: TypeSMTP, Address: listener.Addr().String(), From: "Payments <payments@example.com>", TLS: r.tlsMode}
}

type smtpSession struct {
	receiver        *smtpReceiver
	conn            *smtp.Conn
	isAuthenticated bool
}

func (*smtpSession) Reset()                   {}
func (*smtpSession) Logout() error            { return nil }
func (*smtpSession) AuthMechanisms() []string { return []string{sasl.Plain} }

func (s *smtpSession) Auth(string) (sasl.Server, error) {
	return sasl.NewPlainServer(func(_, _, password string) error {
		if s.isAuthenticated = password == s.receiver.password; !s.isAuthenticated {
			return smtp.ErrAuthFailed
		}
		return nil
	}), nil
}

func (s *smtpSession) Mail(string, *smtp.MailOptions) error {
	if s.receiver.password != "" && !s.isAuthenticated {
		return smtp.ErrAuthRequired
	}
	return nil
}

func (*smtpSession) Rcpt(recipient string, _ *smtp.RcptOptions) error {
	if recipient == "unknown@example.com" {
		return &smtp.SMTPError{Code: 550, Message: "no such user"}
	}
	return nil
}

func (s *smtpSession) Data(reader io.Reader) error {
	content, err := io.ReadAll(reader)
	if err != nil {
		s.receiver.aborts <- struct{}{}
		return err
	}
	message, err := mail.ReadMessage(strings.NewReader(string(content)))
	if err != nil {
		return errors.New("malformed message")
	}
	count := s.receiver.addKey(message.Header.Get("X-Pgland-Idempotency-Key"))
	s.receiver.messages <- message
	if s.receiver.reply != nil {
		return s.receiver.reply(s.conn, count)
	}
	return nil
}
