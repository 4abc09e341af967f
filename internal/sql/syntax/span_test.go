package syntax_test

import (
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/sql/syntax"
)

func TestSpansFindTheSameSemicolonsAsTheScanner(t *testing.T) {
	t.Parallel()
	fragments := rapid.SampledFrom([]string{";", ";", " ", "\n", "\r", "'", "'", "E'", `"`, `\`, "$", "$$", "$a$", "a", "é", " 1 ", "-", "--", "/*", "*/"})
	rapid.Check(t, func(t *rapid.T) {
		for range 100 {
			sql := strings.Join(rapid.SliceOfN(fragments, 1, 12).Draw(t, "fragments"), "")
			tokens, err := syntax.Scan(sql)
			if err != nil {
				continue
			}
			var expected, actual []int
			for _, token := range tokens {
				if token.Token == pg.Token_ASCII_59 {
					expected = append(expected, int(token.Start))
				}
			}
			for offset := 0; offset < len(sql); {
				if sql[offset] == ';' {
					actual = append(actual, offset)
				}
				_, length := syntax.ReadSpan(sql[offset:])
				offset += length
			}
			require.Equal(t, expected, actual, "%q", sql)
		}
	})
}
