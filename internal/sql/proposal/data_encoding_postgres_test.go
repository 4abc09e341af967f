package proposal_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestAcceptedEncodingsDecodeAsInPostgreSQL(t *testing.T) {
	t.Parallel()
	connection := pgtest.NewDatabase(t).Connect(t)
	names := pgtest.QueryValue[[]string](t, connection, `SELECT ARRAY(SELECT pg_encoding_to_char(conforencoding) FROM pg_conversion WHERE contoencoding = 6)`)
	names = append(names, "KOI8-R", "KOI8-U", "EUC-JP", "ISO-8859-5", "ISO-8859-6", "ISO-8859-7", "ISO-8859-8")
	var acceptedNames []string
	for _, name := range names {
		_, err := proposal.DecodeData([]byte("a"), name)
		if err != nil {
			continue
		}
		acceptedNames = append(acceptedNames, name)
		assert.Equal(t, 1, pgtest.QueryValue[int](t, connection, `SELECT pg_encoding_max_length(pg_char_to_encoding('`+name+`'))`), name)
		for value := 0x80; value <= 0xff; value++ {
			var expected string
			source := []byte{byte(value)}
			expectedError := connection.QueryRow(t.Context(), `SELECT convert_from($1, $2)`, source, name).Scan(&expected)
			actual, err := proposal.DecodeData(source, name)
			if err == nil {
				assert.NoError(t, expectedError, "%s %x", name, value)
				assert.Equal(t, expected, actual, "%s %x", name, value)
			}
		}
	}
	assert.Subset(t, acceptedNames, []string{"LATIN1", "LATIN2", "LATIN9", "WIN1250", "WIN1251", "WIN1252"})
}
