// Package scram builds password verifiers in the format of pg_authid.
package scram

import (
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"

	"golang.org/x/text/secure/precis"
)

// iterationCount is PostgreSQL's default for scram_iterations.
const iterationCount = 4096

// BuildVerifier returns a SCRAM-SHA-256 verifier (RFC 5803) for password, which
// ALTER ROLE accepts in place of the password itself.
func BuildVerifier(password string) (string, error) {
	// Clients use a password as it is if it cannot be normalized.
	if normalized, err := precis.OpaqueString.String(password); err == nil {
		password = normalized
	}
	salt := []byte(rand.Text())
	saltedPassword, err := pbkdf2.Key(sha256.New, password, salt, iterationCount, sha256.Size)
	if err != nil {
		return "", fmt.Errorf("hash the password: %w", err)
	}
	storedKey := sha256.Sum256(computeHMAC(saltedPassword, "Client Key"))
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s",
		iterationCount, encode(salt), encode(storedKey[:]), encode(computeHMAC(saltedPassword, "Server Key"))), nil
}

func computeHMAC(key []byte, message string) []byte {
	hash := hmac.New(sha256.New, key)
	hash.Write([]byte(message))
	return hash.Sum(nil)
}
