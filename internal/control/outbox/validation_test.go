package outbox

import (
	"bytes"
	"encoding/json"
	"mime"
	"net/mail"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/model"
)

func TestValidateConfig(t *testing.T) {
	t.Parallel()
	const url, address, from = "https://example.invalid/", "example.invalid:587", "a@example.com"
	for expected, destination := range map[string]Destination{
		`type "queue" is not`:    {Type: "queue"},
		"url must be":            {Type: TypeWebhook, URL: "example.invalid/hook", Secret: testSecret},
		"secret must be":         {Type: TypeWebhook, URL: url},
		"do not apply to a webh": {Type: TypeWebhook, URL: url, Secret: testSecret, From: from},
		"concurrency -1":         {Type: TypeWebhook, URL: url, Secret: testSecret, Concurrency: -1},
		"read ca_file":           {Type: TypeWebhook, URL: url, Secret: testSecret, CAFile: t.TempDir()},
		"no PEM certificate":     {Type: TypeWebhook, URL: url, Secret: testSecret, CAFile: "doc.go"},
		"is not HOST:PORT":       {Type: TypeSMTP, Address: "example.invalid", From: from},
		"from: ":                 {Type: TypeSMTP, Address: address},
		`tls "ssl" is not`:       {Type: TypeSMTP, Address: address, From: from, TLS: "ssl"},
		"must be set together":   {Type: TypeSMTP, Address: address, From: from, Username: "user"},
		"in plain text":          {Type: TypeSMTP, Address: address, From: from, TLS: TLSNone, Username: "user", Password: "secret"},
	} {
		err := Config{Destinations: map[string]Destination{"target": destination}}.Validate()
		assert.ErrorContains(t, err, `destination "target": `)
		assert.ErrorContains(t, err, expected)
	}
	assert.NoError(t, DefaultConfig().Validate())
}

func TestValidateEffect(t *testing.T) {
	t.Parallel()
	config := Config{Destinations: map[string]Destination{"webhook": {Type: TypeWebhook}, "email": {Type: TypeSMTP}}}
	for _, test := range []struct{ destination, key, payload, expectedError string }{
		{"webhook", "refund 1.a/b", `null`, ""},
		{"email", "k", emailPayload, ""},
		{"sms", "k", `{}`, `the destinations are ["email" "webhook"]`},
		{"webhook", "", `{}`, "is empty"},
		{"webhook", strings.Repeat("k", 256), `{}`, "the limit is 255"},
		{"webhook", "a\r\nHeader: b", `{}`, "printable ASCII"},
		{"webhook", "é", `{}`, "printable ASCII"},
		{"webhook", "k ", `{}`, "trailing space"},
		{"webhook", "k", ``, "payload is NULL"},
		{"webhook", "k", `{`, "not valid JSON"},
		{"webhook", "k", `"` + strings.Repeat("x", MaxPayloadBytes) + `"`, "the limit is 262144"},
		{"webhook", "k", strings.Repeat(`{"a": [`, 501) + strings.Repeat("]}", 501), "nests more than 1000 levels"},
		{"email", "k", `[]`, "must be an object"},
		{"email", "k", `{"to": null, "subject": "", "body": ""}`, `"to" must be a string`},
		{"email", "k", `{"to": [], "subject": "", "body": ""}`, "has 0 addresses"},
		{"email", "k", `{"to": "a@example.com, b@example.com", "subject": "", "body": ""}`, "not one email address"},
		{"email", "k", `{"to": "a@example.com\r\nBcc: b@example.com", "subject": "", "body": ""}`, "not one email address"},
		{"email", "k", `{"to": "é@example.com", "subject": "", "body": ""}`, "not ASCII"},
		{"email", "k", `{"to": "a@example.com", "subject": "a\nBcc: b@example.com", "body": ""}`, "line break"},
		{"email", "k", `{"to": "a@example.com", "body": ""}`, `"subject" must be a string`},
		{"email", "k", `{"to": "a@example.com", "subject": "", "body": 1}`, `"body" must be a string`},
		{"email", "k", `{"to": "a@example.com", "subject": "", "body": "", "cc": ""}`, `unknown field "cc"`},
	} {
		err := config.ValidateEffect(model.Effect{Destination: test.destination, IdempotencyKey: test.key, Payload: json.RawMessage(test.payload)})
		if test.expectedError == "" {
			assert.NoError(t, err)
		} else {
			assert.ErrorContains(t, err, test.expectedError)
		}
	}
}

func TestMessageKeepsItsSubjectAndLineLimit(t *testing.T) {
	t.Parallel()
	address := &mail.Address{Address: "a@example.com"}
	fragments := rapid.OneOf(rapid.String(), rapid.SampledFrom([]string{"=?utf-8?q?a?=", " ", "€€€€€€€€€€€€€€€€€€€€", "\uFFFD"}))
	rapid.Check(t, func(t *rapid.T) {
		subject := strings.Join(strings.FieldsFunc(strings.Join(rapid.SliceOf(fragments).Draw(t, "subject"), ""), unicode.IsControl), "")
		subject = strings.ToValidUTF8(subject[:min(len(subject), MaxSubjectBytes)], "")
		content := email{recipients: []*mail.Address{address}, subject: subject, body: strings.Repeat(rapid.String().Draw(t, "body"), 100)}.
			formatMessage(address, model.Effect{IdempotencyKey: "k"}, time.Now())

		for line := range bytes.SplitSeq(content, []byte("\r\n")) {
			require.LessOrEqual(t, len(line), 998)
			require.True(t, isPrintableASCII(strings.ReplaceAll(string(line), "\t", " ")), "%q", line)
		}
		message, err := mail.ReadMessage(bytes.NewReader(content))
		require.NoError(t, err)
		require.Len(t, message.Header, 10)
		decoded, err := new(mime.WordDecoder).DecodeHeader(message.Header.Get("Subject"))
		require.NoError(t, err)
		require.Equal(t, subject, decoded)
	})
}
