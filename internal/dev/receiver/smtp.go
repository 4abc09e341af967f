package receiver

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/quotedprintable"
	"net/mail"
	"strings"

	"github.com/emersion/go-smtp"
)

const idempotencyKeyHeader = "X-Pgland-Idempotency-Key"

func (r *receiver) newSMTPServer() *smtp.Server {
	server := smtp.NewServer(smtp.BackendFunc(func(connection *smtp.Conn) (smtp.Session, error) {
		return &smtpSession{receiver: r, connection: connection}, nil
	}))
	server.Domain = "localhost"
	server.ReadTimeout = readTimeout
	server.MaxMessageBytes = maxMessageBytes
	server.EnableSMTPUTF8 = true
	return server
}

type smtpSession struct {
	receiver   *receiver
	connection *smtp.Conn
	recipients []string
}

func (s *smtpSession) Reset()                               { s.recipients = nil }
func (s *smtpSession) Logout() error                        { return nil }
func (s *smtpSession) Mail(string, *smtp.MailOptions) error { return nil }

func (s *smtpSession) Rcpt(recipient string, _ *smtp.RcptOptions) error {
	s.recipients = append(s.recipients, recipient)
	return nil
}

func (s *smtpSession) Data(reader io.Reader) error {
	// This fails unless the final dot arrives, so an abandoned message is not recorded.
	content, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	idempotencyKey, payload, err := parseEmail(content, s.recipients)
	if err != nil {
		s.receiver.logger.Warn("email rejected", "reason", err)
		return &smtp.SMTPError{Code: 554, Message: err.Error()}
	}
	switch err := s.receiver.accept(DestinationEmail, idempotencyKey, payload); {
	case errors.Is(err, errAmbiguous):
		return s.connection.Conn().Close()
	case err != nil:
		return &smtp.SMTPError{Code: 451, Message: err.Error()}
	}
	return nil
}

// parseEmail reverses the encoding of an email effect's payload.
func parseEmail(content []byte, recipients []string) (idempotencyKey string, payload []byte, err error) {
	message, err := mail.ReadMessage(bytes.NewReader(content))
	if err != nil {
		return "", nil, fmt.Errorf("parse the message: %w", err)
	}
	var decoder mime.WordDecoder
	idempotencyKey, err = decoder.DecodeHeader(message.Header.Get(idempotencyKeyHeader))
	if err != nil || idempotencyKey == "" {
		return "", nil, errors.New("the header " + idempotencyKeyHeader + " is missing or invalid")
	}
	subject, err := decoder.DecodeHeader(message.Header.Get("Subject"))
	if err != nil {
		return "", nil, fmt.Errorf("decode the subject: %w", err)
	}
	bodyReader := message.Body
	switch strings.ToLower(message.Header.Get("Content-Transfer-Encoding")) {
	case "quoted-printable":
		bodyReader = quotedprintable.NewReader(bodyReader)
	case "base64":
		bodyReader = base64.NewDecoder(base64.StdEncoding, bodyReader)
	}
	body, err := io.ReadAll(bodyReader)
	if err != nil {
		return "", nil, fmt.Errorf("decode the body: %w", err)
	}
	// SMTP ends every line with CRLF, the last one included.
	text := strings.ReplaceAll(strings.TrimSuffix(string(body), "\r\n"), "\r\n", "\n")
	payload, err = json.Marshal(map[string]string{"to": strings.Join(recipients, ", "), "subject": subject, "body": text})
	return idempotencyKey, payload, err
}
