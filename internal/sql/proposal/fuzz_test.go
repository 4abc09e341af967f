package proposal_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/proposal/copydata"
	"github.com/pgland/pgland/internal/sql/proposal/psql"
	"github.com/pgland/pgland/internal/testing/fuzzseeds"
)

// requireFileOrError requires that source is accepted, or rejected with an error for its author.
func requireFileOrError(t *testing.T, source string) {
	t.Helper()
	_, err := proposal.Parse([]byte(source))
	if err != nil {
		require.ErrorAs(t, err, new(*proposal.Error))
	}
}

func FuzzDirectives(f *testing.F) {
	fuzzseeds.Add(f,
		"title Refund\n-- pgland:drift 25%", "drift max 10\n-- pgland:erasure", "drift none\n-- pgland:reverts k3x9w2mq7tzd",
		`overwrite public."Accounts".balance`, "target public.ledger append", "skip-trigger accounts.record_change", "batch accounts",
		"migration\nALTER TABLE t ADD note text;", "change\nSELECT 1;\n-- pgland:check a\nSELECT 1;\n-- pgland:effect webhook")
	f.Fuzz(func(t *testing.T, directives string) {
		requireFileOrError(t, "-- pgland:"+directives+"\nUPDATE t SET a = 1;\n")
	})
}

func FuzzPsqlScript(f *testing.F) {
	fuzzseeds.Add(f,
		"\\set id 4\n\\set name 'a''b' :id\nUPDATE t SET a = :'name', :\"name\" = 1 WHERE id = :id \\g\n\\unset id\n\\echo done",
		"SELECT 1 AS a, 2 AS b \\gset x_\nUPDATE t SET a = :x_a, b = :'x_b', c = :{?x_c} \\; SELECT $q$ :a $q$, E'\\'' /* :a */;",
		"\\copy t (a, b) FROM 'data.csv' WITH (FORMAT csv, HEADER)\n\\if :given\nSELECT 1;\n\\else\nSELECT 2;\n\\endif\n",
		"COPY t (a, b) FROM stdin;\n1\ta\\tb\n2\t\\N\n\\.\nCOPY t FROM STDIN (FORMAT csv, DELIMITER ';', NULL 'x');\r\n1;\"a\nb\"\r\n\\.\r\n")
	options := psql.Options{Assignments: []string{"given=true"}, ReadFile: func(string, string) (string, error) { return "a,b\n1,\"x\"\n", nil }}
	f.Fuzz(func(t *testing.T, source string) {
		requireFileOrError(t, source)
		script, err := psql.Resolve(source, options)
		if err == nil {
			script.LocateLine(1 + strings.Count(script.Text, "\n"))
			requireFileOrError(t, script.Text)
		}
	})
}

func FuzzCopyData(f *testing.F) {
	fuzzseeds.Add(f, "1\ta\\tb\\x41\\101\\\n\n2\t\\N\n", "1,\"a\"\"b\r\n\",\r\n2,\"\\\"\",é\r\n", "\\.\n")
	formats := []copydata.Format{
		{Delimiter: '\t', Null: `\N`}, {IsCSV: true, Delimiter: ',', Quote: '"', Escape: '"'}, {IsCSV: true, Delimiter: ',', Quote: '"', Escape: '\\', Null: "x"},
	}
	f.Fuzz(func(t *testing.T, data string) {
		for _, format := range formats {
			for reader := (copydata.Reader{Format: format, Rest: data}); reader.Rest != ""; {
				remainingBytes := len(reader.Rest)
				row, err := reader.ReadRow()
				if err != nil {
					break
				}
				require.NotEmpty(t, row)
				require.Less(t, len(reader.Rest), remainingBytes)
			}
		}
	})
}
