package encryption

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"slices"

	"github.com/pgland/pgland/model"
)

const digestBytes = 18

// ComputeKeyDigest returns the value of pgland.effects.key_digest. An idempotency
// key can hold row values, and must be recognized after they have been removed.
func (c *Cipher) ComputeKeyDigest(idempotencyKey string) string {
	return c.computeDigest([]byte(idempotencyKey))
}

func (c *Cipher) computeDigest(message []byte) string {
	mac := hmac.New(sha256.New, c.digestKey)
	mac.Write(message)
	return base64.StdEncoding.EncodeToString(mac.Sum(nil)[:digestBytes])
}

// EffectColumns holds rows of pgland.effects as parallel arrays, for a query's parameters.
type EffectColumns struct {
	Destinations []string
	KeyDigests   []string
	// Contents are encrypted documents. For one key, their public field "digest"
	// is equal exactly if the payloads are equal as jsonb.
	Contents []string
}

// EncryptEffects returns the rows for effects, whose payloads are in jsonb's output format.
func (c *Cipher) EncryptEffects(effects []model.Effect) (columns EffectColumns) {
	for _, effect := range effects {
		// PostgreSQL's text has no zero byte.
		header := []byte(effect.IdempotencyKey + "\x00")
		digest := c.computeDigest(appendCanonicalJSON(slices.Clip(header), effect.Payload))
		content := c.appendEncryptedField([]byte(`{"digest":"`+digest+`",`), slices.Concat(header, effect.Payload))
		columns.Destinations = append(columns.Destinations, effect.Destination)
		columns.KeyDigests = append(columns.KeyDigests, c.ComputeKeyDigest(effect.IdempotencyKey))
		columns.Contents = append(columns.Contents, string(content))
	}
	return columns
}

// DecryptEffect sets the key and the payload of effect, unless content no longer has them.
func (c *Cipher) DecryptEffect(content []byte, effect *model.Effect) error {
	var found envelope
	if err := json.Unmarshal(content, &found); err != nil || found.Encrypted == nil {
		return err
	}
	plaintext, err := c.Decrypt(found.Encrypted)
	key, payload, _ := bytes.Cut(plaintext, []byte{0})
	effect.IdempotencyKey = string(key)
	effect.Payload = payload
	return err
}

// appendCanonicalJSON appends payload without the trailing zeros of its numbers'
// fractions. They are the only difference between the texts of equal jsonb values.
func appendCanonicalJSON(output, payload []byte) []byte {
	isInString := false
	for index := 0; index < len(payload); {
		length := 1
		switch character := payload[index]; {
		case character == '\\':
			length = min(2, len(payload)-index)
		case character == '"':
			isInString = !isInString
		case character == '.' && !isInString:
			end := len(payload) - len(bytes.TrimLeft(payload[index+1:], "0123456789"))
			output = append(output, bytes.TrimRight(payload[index:end], ".0")...)
			index = end
			continue
		}
		output = append(output, payload[index:index+length]...)
		index += length
	}
	return output
}
