package outbox

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/pgland/pgland/model"
)

// The limits of one effect.
const (
	MaxKeyBytes     = 255
	MaxPayloadBytes = 256 << 10
	// maxPayloadDepth leaves room for the reports that embed a payload, which encoding/json decodes up to 10,000 levels.
	maxPayloadDepth = 1000
)

// ValidateEffect returns an error if effect could never be delivered. The
// message names the destination, the key and the cause.
func (c Config) ValidateEffect(effect model.Effect) error {
	destination, exists := c.Destinations[effect.Destination]
	if !exists {
		return fmt.Errorf("destination %q is not configured; the destinations are %q", effect.Destination, c.ListDestinations())
	}
	err := validateKey(effect.IdempotencyKey)
	if err == nil {
		err = validatePayload(destination.Type, effect.Payload)
	}
	if err != nil {
		return fmt.Errorf("effect %.80q for destination %q: %w", effect.IdempotencyKey, effect.Destination, err)
	}
	return nil
}

// validateKey accepts the keys that HTTP and email headers carry unchanged.
func validateKey(key string) error {
	switch {
	case key == "":
		return errors.New("idempotency_key is empty")
	case len(key) > MaxKeyBytes:
		return fmt.Errorf("idempotency_key has %d bytes, and the limit is %d", len(key), MaxKeyBytes)
	case !isPrintableASCII(key) || strings.TrimSpace(key) != key:
		return errors.New("idempotency_key must be printable ASCII without a leading or trailing space; md5() of other text is")
	}
	return nil
}

func validatePayload(destinationType string, payload json.RawMessage) error {
	switch {
	case len(payload) == 0:
		return errors.New("payload is NULL")
	case len(payload) > MaxPayloadBytes:
		return fmt.Errorf("payload has %d bytes, and the limit is %d", len(payload), MaxPayloadBytes)
	case !json.Valid(payload):
		return errors.New("payload is not valid JSON")
	case nestsTooDeeply(payload):
		return fmt.Errorf("payload nests more than %d levels of arrays and objects", maxPayloadDepth)
	case destinationType == TypeSMTP:
		_, err := parseEmail(payload)
		return err
	}
	return nil
}

// nestsTooDeeply takes valid JSON.
func nestsTooDeeply(payload json.RawMessage) bool {
	if len(payload) <= 2*maxPayloadDepth {
		return false
	}
	decoder := json.NewDecoder(bytes.NewReader(payload))
	decoder.UseNumber()
	for depth := 0; depth <= maxPayloadDepth; {
		token, err := decoder.Token()
		if err != nil {
			return false
		}
		switch token {
		case json.Delim('['), json.Delim('{'):
			depth++
		case json.Delim(']'), json.Delim('}'):
			depth--
		}
	}
	return true
}

func isPrintableASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' })
}

// computeMessageID returns an identifier that is the same for every attempt and
// needs no escaping. The key itself can contain ".", which Standard Webhooks
// uses as a separator in the signed content.
func computeMessageID(effect model.Effect) string {
	digest := sha256.Sum256([]byte(effect.Destination + "\x00" + effect.IdempotencyKey))
	return "msg_" + hex.EncodeToString(digest[:16])
}
