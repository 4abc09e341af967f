// Package encryption encrypts the row values that pgland stores in its own tables.
//
// Those tables must be logged to survive a failover, so a publication FOR ALL
// TABLES includes them. One part of the key is in sequences, which physical replication
// and pg_dump copy and logical decoding does not. Row security protects the other.
//
// An encrypted document is a JSON object with the public fields of a record, such
// as its counts, and the whole record in the field "encrypted". Deleting that
// field removes the row values. A text or document that pgland's SQL writes has
// no row values and is not encrypted, so decryption returns it unchanged.
package encryption

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/klauspost/compress/snappy"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// TextPrefix starts each encrypted text.
const TextPrefix = "encrypted:"

const (
	keyBytes = 32
	// sequenceKeyBytes is the length of the part of the secret that is in sequences.
	sequenceKeyBytes = 32
)

// Cipher holds the keys of one database. It is safe for concurrent use.
type Cipher struct {
	aead      cipher.AEAD
	digestKey []byte
	// earlierAEAD is nil unless an upgrade has added the key's second part. It decrypts the values from before that.
	earlierAEAD cipher.AEAD
}

// LoadCipher reads the database's key.
func LoadCipher(ctx context.Context, querier catalog.Querier) (*Cipher, error) {
	var secret []byte
	var isShareAddedLater bool
	err := querier.QueryRow(ctx, `SELECT pgland.get_encryption_key(), is_added_later FROM pgland.key_share`).Scan(&secret, &isShareAddedLater)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, errors.New("the table pgland.key_share is empty, so a part of the encryption key is missing: restore that table's data")
	}
	if err != nil {
		return nil, fmt.Errorf("read the encryption key: %w", err)
	}
	current, err := newCipher(secret)
	if err != nil || !isShareAddedLater {
		return current, err
	}
	earlier, err := newCipher(secret[:sequenceKeyBytes])
	if err != nil {
		return nil, err
	}
	// The digest of an idempotency key must never change.
	return &Cipher{aead: current.aead, digestKey: earlier.digestKey, earlierAEAD: earlier.aead}, nil
}

func newCipher(secret []byte) (*Cipher, error) {
	keys, err := hkdf.Key(sha256.New, secret, nil, "pgland row values", 2*keyBytes)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(keys[:keyBytes])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &Cipher{aead: aead, digestKey: keys[keyBytes:]}, err
}

// Encrypt compresses and encrypts plaintext.
func (c *Cipher) Encrypt(plaintext []byte) []byte {
	return c.aead.Seal(nil, nil, snappy.Encode(nil, plaintext), nil)
}

// Decrypt reverses Encrypt.
func (c *Cipher) Decrypt(ciphertext []byte) ([]byte, error) {
	compressed, err := c.aead.Open(nil, nil, ciphertext, nil)
	if err != nil && c.earlierAEAD != nil {
		compressed, err = c.earlierAEAD.Open(nil, nil, ciphertext, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("a stored value is damaged, or a sequence pgland.encryption_key_* was altered: %w", err)
	}
	return snappy.Decode(nil, compressed)
}

// EncryptText returns the value for a text column. An empty text stays empty.
func (c *Cipher) EncryptText(text string) string {
	if text == "" {
		return ""
	}
	return TextPrefix + base64.StdEncoding.EncodeToString(c.Encrypt([]byte(text)))
}

// DecryptText reverses EncryptText in place.
func (c *Cipher) DecryptText(text *string) error {
	encoded, isEncrypted := strings.CutPrefix(*text, TextPrefix)
	if !isEncrypted {
		return nil
	}
	ciphertext, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return err
	}
	plaintext, err := c.Decrypt(ciphertext)
	*text = string(plaintext)
	return err
}

type envelope struct {
	Encrypted []byte `json:"encrypted"`
}

// EncryptJSON returns a document without public fields.
func (c *Cipher) EncryptJSON(plaintext json.RawMessage) json.RawMessage {
	return c.appendEncryptedField([]byte("{"), plaintext)
}

// appendEncryptedField completes objectPrefix, which ends with "{" or ",".
func (c *Cipher) appendEncryptedField(objectPrefix, plaintext []byte) json.RawMessage {
	objectPrefix = append(objectPrefix, `"encrypted":"`...)
	return append(base64.StdEncoding.AppendEncode(objectPrefix, c.Encrypt(plaintext)), `"}`...)
}

// DecryptJSON returns the encrypted record of document, or else document itself.
func (c *Cipher) DecryptJSON(document json.RawMessage) (json.RawMessage, error) {
	var found envelope
	if err := json.Unmarshal(document, &found); err != nil || found.Encrypted == nil {
		return document, err
	}
	return c.Decrypt(found.Encrypted)
}

// DecryptDocument decodes the record in document. It returns nil for an empty document.
func DecryptDocument[Record any](c *Cipher, document json.RawMessage) (record *Record, err error) {
	if len(document) == 0 {
		return nil, nil
	}
	plaintext, err := c.DecryptJSON(document)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(plaintext, &record)
	return record, err
}
