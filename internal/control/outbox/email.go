package outbox

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"mime/quotedprintable"
	"net/mail"
	"strings"
	"time"
	"unicode"

	"github.com/pgland/pgland/model"
)

// The limits of one email. They keep every header line under SMTP's 998 bytes.
const (
	MaxRecipients   = 50
	MaxSubjectBytes = 900
	// maxAddressBytes includes the encoded display name.
	maxAddressBytes = 900
	// encodedWordBytes is the text in one RFC 2047 word, which is then at most
	// 68 characters long.
	encodedWordBytes = 42
)

// email is a valid payload for an SMTP destination.
type email struct {
	recipients    []*mail.Address
	subject, body string
}

func parseEmail(payload json.RawMessage) (email, error) {
	var fields map[string]any
	if err := json.Unmarshal(payload, &fields); err != nil {
		return email{}, errors.New(`an email payload must be an object with "to", "subject" and "body"`)
	}
	for name := range fields {
		if name != "to" && name != "subject" && name != "body" {
			return email{}, fmt.Errorf(`payload has the unknown field %.80q; an email has "to", "subject" and "body"`, name)
		}
	}
	recipients, err := parseRecipients(fields["to"])
	if err != nil {
		return email{}, err
	}
	subject, hasSubject := fields["subject"].(string)
	body, hasBody := fields["body"].(string)
	switch {
	case !hasSubject:
		return email{}, errors.New(`payload field "subject" must be a string`)
	case !hasBody:
		return email{}, errors.New(`payload field "body" must be a string`)
	case len(subject) > MaxSubjectBytes:
		return email{}, fmt.Errorf(`payload field "subject" has %d bytes, and the limit is %d`, len(subject), MaxSubjectBytes)
	case strings.ContainsFunc(subject, unicode.IsControl):
		return email{}, errors.New(`payload field "subject" contains a line break or another control character`)
	}
	return email{recipients: recipients, subject: subject, body: body}, nil
}

// parseRecipients accepts one address or an array of them. A string is never
// split, so a comma in a customer's data cannot add a recipient.
func parseRecipients(field any) ([]*mail.Address, error) {
	values, isArray := field.([]any)
	if !isArray {
		values = []any{field}
	}
	if len(values) == 0 || len(values) > MaxRecipients {
		return nil, fmt.Errorf(`payload field "to" has %d addresses, and must have 1 to %d`, len(values), MaxRecipients)
	}
	recipients := make([]*mail.Address, len(values))
	for index, value := range values {
		text, isString := value.(string)
		if !isString {
			return nil, errors.New(`payload field "to" must be a string or an array of strings`)
		}
		var err error
		if recipients[index], err = parseAddress(text); err != nil {
			return nil, fmt.Errorf(`payload field "to": %w`, err)
		}
	}
	return recipients, nil
}

func parseAddress(text string) (*mail.Address, error) {
	address, err := mail.ParseAddress(text)
	switch {
	case err != nil || strings.ContainsFunc(text, unicode.IsControl):
		return nil, fmt.Errorf("%.80q is not one email address", text)
	case !isPrintableASCII(address.Address):
		return nil, fmt.Errorf("the address %.80q is not ASCII", address.Address)
	case len(address.String()) > maxAddressBytes:
		return nil, fmt.Errorf("the address %.80q is longer than %d bytes when encoded", text, maxAddressBytes)
	}
	return address, nil
}

// formatEnvelopeAddress returns the address without its display name, with its
// local part quoted where necessary.
func formatEnvelopeAddress(address *mail.Address) string {
	bracketed := (&mail.Address{Address: address.Address}).String()
	return bracketed[1 : len(bracketed)-1]
}

// formatMessage returns the email in RFC 5322 format, in 7-bit ASCII.
func (e email) formatMessage(from *mail.Address, effect model.Effect, date time.Time) []byte {
	recipients := make([]string, len(e.recipients))
	for index, recipient := range e.recipients {
		recipients[index] = recipient.String()
	}
	domain := from.Address[strings.LastIndexByte(from.Address, '@')+1:]
	var message bytes.Buffer
	for _, header := range [][2]string{
		{"From", from.String()},
		{"To", strings.Join(recipients, ",\r\n ")},
		{"Subject", encodeSubject(e.subject)},
		{"Date", date.Format(time.RFC1123Z)},
		{"Message-ID", fmt.Sprintf("<%s@%s>", computeMessageID(effect), domain)},
		{"X-Pgland-Idempotency-Key", effect.IdempotencyKey},
		{"Auto-Submitted", "auto-generated"},
		{"MIME-Version", "1.0"},
		{"Content-Type", "text/plain; charset=utf-8"},
		{"Content-Transfer-Encoding", "quoted-printable"},
	} {
		fmt.Fprintf(&message, "%s: %s\r\n", header[0], header[1])
	}
	message.WriteString("\r\n")
	encoder := quotedprintable.NewWriter(&message)
	// After a lone CR, the encoder would drop an LF that follows only encoded bytes.
	body := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(e.body)
	_, _ = encoder.Write([]byte(body)) // A bytes.Buffer does not fail.
	_ = encoder.Close()
	return message.Bytes()
}

// encodeSubject returns a header value that a reader decodes to subject. Package
// mime neither folds lines nor encodes ASCII text that resembles an encoded word.
func encodeSubject(subject string) string {
	if isPrintableASCII(subject) && !strings.Contains(subject, "=?") && strings.TrimSpace(subject) == subject {
		return subject
	}
	var words []string
	for subject != "" {
		// Removing a partial character keeps each word valid UTF-8.
		chunk := strings.ToValidUTF8(subject[:min(len(subject), encodedWordBytes)], "")
		words = append(words, "=?utf-8?b?"+base64.StdEncoding.EncodeToString([]byte(chunk))+"?=")
		subject = subject[len(chunk):]
	}
	return strings.Join(words, "\r\n ")
}
