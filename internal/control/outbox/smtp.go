package outbox

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/mail"
	"net/smtp"
	"net/textproto"
	"os"
	"slices"
	"time"

	"github.com/pgland/pgland/model"
)

// loopbackHosts are those to which net/smtp sends a password without TLS.
var loopbackHosts = []string{"localhost", "127.0.0.1", "::1"}

// smtpSender closes a connection after any failure. An SMTP server discards a
// message whose connection closes before the final dot, so every earlier failure
// can be retried.
type smtpSender struct {
	idleSessions
	address   string
	from      *mail.Address
	tlsMode   string
	tlsConfig *tls.Config
	auth      smtp.Auth // nil without a username
	helloName string
}

func newSMTPSender(destination Destination, tlsConfig *tls.Config) (sender, error) {
	if destination.URL+destination.Secret != "" {
		return nil, errors.New("url and secret do not apply to an SMTP server")
	}
	host, port, err := net.SplitHostPort(destination.Address)
	if err != nil || host == "" || port == "" {
		return nil, fmt.Errorf("address %q is not HOST:PORT", destination.Address)
	}
	from, err := parseAddress(destination.From)
	if err != nil {
		return nil, fmt.Errorf("from: %w", err)
	}
	tlsMode := cmp.Or(destination.TLS, TLSStartTLS)
	switch {
	case tlsMode != TLSStartTLS && tlsMode != TLSImplicit && tlsMode != TLSNone:
		return nil, fmt.Errorf("tls %q is not %q, %q or %q", tlsMode, TLSStartTLS, TLSImplicit, TLSNone)
	case (destination.Username == "") != (destination.Password == ""):
		return nil, errors.New("username and password must be set together")
	case destination.Username != "" && tlsMode == TLSNone && !slices.Contains(loopbackHosts, host):
		return nil, fmt.Errorf("tls %q would send the password to %s in plain text", TLSNone, host)
	}
	tlsConfig.ServerName = host
	hostname, _ := os.Hostname()
	sender := &smtpSender{
		address: destination.Address, from: from, tlsMode: tlsMode, tlsConfig: tlsConfig, helloName: cmp.Or(hostname, "localhost"),
	}
	if destination.Username != "" {
		sender.auth = smtp.PlainAuth("", destination.Username, destination.Password, host)
	}
	return sender, nil
}

func (s *smtpSender) sendEffect(ctx context.Context, effect model.Effect, recordSubmission func(context.Context) error) outcome {
	email, err := parseEmail(effect.Payload)
	if err = errors.Join(err, validateKey(effect.IdempotencyKey)); err != nil {
		return outcome{state: model.DeliveryFailed, err: err}
	}
	// A rejection so far concerns the configuration, not this email.
	session, err := s.startTransaction(ctx)
	if err != nil {
		return newRetryOutcome(err)
	}
	// After a close or an exit of this process, the kernel would go on sending a queued final dot, even after a resend.
	setLinger(session.socket, 0)
	stopWatching := watchContext(ctx, session.socket)
	result := s.submitEmail(ctx, session.Client, email, effect, recordSubmission)
	if stopWatching() && result.state == model.DeliveryDelivered {
		setLinger(session.socket, -1)
		s.addSession(session)
	} else {
		_ = session.socket.Close()
	}
	return result
}

// setLinger is [net.TCPConn.SetLinger]. It fails only on a closed socket, which sends nothing.
func setLinger(socket net.Conn, seconds int) {
	if connection, isTCP := socket.(*net.TCPConn); isTCP {
		_ = connection.SetLinger(seconds)
	}
}

// watchContext interrupts socket when ctx ends. stop returns false if it has.
func watchContext(ctx context.Context, socket net.Conn) (stop func() bool) {
	return context.AfterFunc(ctx, func() { _ = socket.SetDeadline(time.Now()) })
}

func (s *smtpSender) submitEmail(ctx context.Context, client *smtp.Client, email email, effect model.Effect, recordSubmission func(context.Context) error) outcome {
	dataWriter, err := s.writeMessage(client, email, effect)
	if err != nil {
		return classifyReply(err, model.DeliveryPending)
	}
	if err := recordSubmission(ctx); err != nil {
		return newRetryOutcome(err)
	}
	if err := dataWriter.Close(); err != nil { // This sends the final dot.
		return classifyReply(fmt.Errorf("after the final dot: %w", err), model.DeliveryInDoubt)
	}
	return outcome{state: model.DeliveryDelivered}
}

// startTransaction returns a session that has accepted the MAIL command. The server
// may have closed an idle one, or may limit its messages.
func (s *smtpSender) startTransaction(ctx context.Context) (*clientSession, error) {
	if session := s.takeSession(); session != nil && s.sendMailCommand(ctx, session) == nil {
		return session, nil
	}
	var dialer net.Dialer
	socket, err := dialer.DialContext(ctx, "tcp", s.address)
	if err != nil {
		return nil, err
	}
	session := &clientSession{socket: socket}
	return session, s.sendMailCommand(ctx, session)
}

// sendMailCommand first greets the server if the session is new. It closes the session after an error.
func (s *smtpSender) sendMailCommand(ctx context.Context, session *clientSession) (err error) {
	defer watchContext(ctx, session.socket)()
	if session.Client == nil {
		session.Client, err = s.greetServer(session.socket)
	}
	if err == nil {
		if err = session.Mail(formatEnvelopeAddress(s.from)); err == nil {
			return nil
		}
		err = fmt.Errorf("MAIL FROM: %w", err)
	}
	_ = session.socket.Close()
	return err
}

func (s *smtpSender) greetServer(socket net.Conn) (*smtp.Client, error) {
	if s.tlsMode == TLSImplicit {
		socket = tls.Client(socket, s.tlsConfig)
	}
	client, err := smtp.NewClient(socket, s.tlsConfig.ServerName)
	if err != nil {
		return nil, fmt.Errorf("SMTP greeting: %w", err)
	}
	if err := client.Hello(s.helloName); err != nil {
		return nil, fmt.Errorf("EHLO: %w", err)
	}
	if s.tlsMode == TLSStartTLS {
		if err := client.StartTLS(s.tlsConfig); err != nil {
			return nil, fmt.Errorf("STARTTLS: %w", err)
		}
	}
	if s.auth != nil {
		if err := client.Auth(s.auth); err != nil {
			return nil, fmt.Errorf("AUTH: %w", err)
		}
	}
	return client, nil
}

// writeMessage sends everything except the final dot. One rejected recipient
// fails the whole email, so that a retry cannot duplicate it for the others.
func (s *smtpSender) writeMessage(client *smtp.Client, email email, effect model.Effect) (io.Closer, error) {
	for _, recipient := range email.recipients {
		if err := client.Rcpt(formatEnvelopeAddress(recipient)); err != nil {
			return nil, fmt.Errorf("RCPT TO %s: %w", recipient.Address, err)
		}
	}
	dataWriter, err := client.Data()
	if err == nil {
		_, err = dataWriter.Write(email.formatMessage(s.from, effect, time.Now()))
	}
	if err == nil {
		err = client.Text.W.Flush()
	}
	if err != nil {
		return nil, fmt.Errorf("DATA: %w", err)
	}
	return dataWriter, nil
}

// classifyReply maps a transient SMTP rejection to a retry, a permanent one to
// a failure, and any other error to stateWithoutReply.
func classifyReply(err error, stateWithoutReply model.DeliveryState) outcome {
	if reply, hasReply := errors.AsType[*textproto.Error](err); hasReply {
		switch reply.Code / 100 {
		case 4:
			return newRetryOutcome(err)
		case 5:
			return outcome{state: model.DeliveryFailed, err: err}
		}
	}
	return outcome{state: stateWithoutReply, err: err}
}
