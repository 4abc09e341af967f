package encryption

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func createCipher(t *testing.T, secret string) *Cipher {
	t.Helper()
	cipher, err := newCipher([]byte(secret))
	require.NoError(t, err)
	return cipher
}

func TestOnlyTheSameKeyDecryptsText(t *testing.T) {
	t.Parallel()
	cipher := createCipher(t, "first")
	otherCipher := createCipher(t, "second")
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SampledFrom([]string{" ", TextPrefix}).Draw(t, "prefix") + rapid.String().Draw(t, "text")
		text := cipher.EncryptText(expected)
		require.Error(t, otherCipher.DecryptText(new(text)))
		require.NoError(t, cipher.DecryptText(&text))
		require.Equal(t, expected, text)
	})
}

func TestDigestsAreEqualExactlyIfPayloadsAreEqualAsJSONB(t *testing.T) {
	t.Parallel()
	cipher := createCipher(t, "first")
	getDigest := func(payload string) string {
		var content struct{ Digest string }
		require.NoError(t, json.Unmarshal([]byte(cipher.EncryptEffects([]model.Effect{{Payload: []byte(payload)}}).Contents[0]), &content))
		return content.Digest
	}
	type pair struct {
		First   string
		Second  string
		IsEqual bool
	}
	for _, pair := range pgtest.QueryValue[[]pair](t, pgtest.NewDatabase(t).Connect(t), `
		WITH payloads AS (SELECT value FROM jsonb_array_elements($$[
		  1, 1.0, 10, 10.00, 1.5, 1.50, 1.05, 15, 0, -0.0, 1e2, 100, "1.0", "1", {"a.0": 1.0}, {"a": 1}, {"a.0": 1},
		  ["\"", 1.0], ["\"", 1], ["\\", "1.0"], ["\\", "1"]]$$))
		SELECT json_agg(json_build_object('First', a.value::text, 'Second', b.value::text, 'IsEqual', a.value = b.value)) FROM payloads a, payloads b`) {
		assert.Equal(t, pair.IsEqual, getDigest(pair.First) == getDigest(pair.Second), pair)
	}
}
