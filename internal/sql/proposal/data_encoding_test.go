package proposal_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/proposal/psql"
)

// translateDataFile returns the INSERT for a \copy of a file with content, or the error's text.
func translateDataFile(options, content string) string {
	readFile := func(_, encoding string) (string, error) { return proposal.DecodeData([]byte(content), encoding) }
	script, err := proposal.Resolve([]byte(`\copy prices (id, label) FROM 'prices.csv' `+options), psql.Options{ReadFile: readFile})
	if err != nil {
		return err.Error()
	}
	file, err := proposal.Parse([]byte(script.Text))
	if err != nil {
		return err.Error()
	}
	return file.Statements[len(file.Statements)-2].SQL
}

func TestSpreadsheetFileIsReadOrExplained(t *testing.T) {
	t.Parallel()
	const rows = `'{"(1,é€)"}'`
	for _, test := range []struct{ options, content, expected string }{
		{"CSV", "\xef\xbb\xbf1,é€\r\n", rows},
		{"CSV HEADER", "id,label\r1,é€\r", rows},
		{"", "\xff\xfe1\x00\t\x00\xe9\x00\xac\x20\r\x00\n\x00", rows},
		{"(FORMAT csv, DELIMITER ';', ENCODING 'WIN1252')", "1;\xe9\x80\r\n", rows},
		{"csv encoding 'windows-1252' header", "id,label\r\n1,\xe9\x80", rows},
		{"(ENCODING latin9, FORMAT csv)", "1,\xe9\xa4\n", rows},
		{"CSV", "1,\xe9\x80\r\n", "ENCODING 'WIN1252'"},
		{"CSV ENCODING 'WIN1252'", "1,a\n2,\x81\n", `line 2: the line is not valid in the ENCODING "WIN1252"`},
		{"CSV ENCODING 'ANSI'", "1,a\n", `the ENCODING "ANSI" is not supported`},
		{"CSV", "1;é€\r\n", "DELIMITER E';'"},
		{"CSV", "1,é€\r\n\r\n", "the line is empty"},
	} {
		assert.Contains(t, translateDataFile(test.options, test.content), test.expected, "%s %q", test.options, test.content)
	}
}
