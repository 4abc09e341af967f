package proposal_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/proposal/psql"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func drawText(t *rapid.T, maxCount int, fragments ...string) string {
	return strings.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), 0, maxCount).Draw(t, "fragments"), "")
}

func TestTranslatedCopyEqualsCopy(t *testing.T) {
	t.Parallel()
	connection := pgtest.NewDatabase(t).Connect(t)
	ctx := t.Context()
	// listRows returns "" if load fails.
	listRows := func(load func() error) (rows string) {
		_, err := connection.Exec(ctx, `BEGIN; CREATE TEMP TABLE t (id serial, a text, "B" varchar(3))`)
		require.NoError(t, err)
		if load() == nil {
			require.NoError(t, connection.QueryRow(ctx, `SELECT coalesce(json_agg(t ORDER BY id), '[]')::text FROM t`).Scan(&rows))
		}
		_, err = connection.Exec(ctx, "ROLLBACK")
		require.NoError(t, err)
		return rows
	}
	loadedCount := 0
	rapid.Check(t, func(t *rapid.T) {
		for range 10 {
			statement := `COPY t (a, "B") FROM STDIN ` + rapid.SampledFrom([]string{
				"DELIMITER ','", "(DELIMITER ',', NULL 'a')", "CSV", "WITH CSV HEADER", `(FORMAT csv, ESCAPE '\')`, "CSV QUOTE '''' NULL 'a'",
				`(FORMAT csv, FORCE_NULL (a), FORCE_NOT_NULL ("B"))`,
			}).Draw(t, "options")
			drawField := func() string {
				text := drawText(t, 2, "a", "é", " ", "NULL", "(", ")", "{", "}", "'", `""`, `\\`, `\N`, `\t`, `\101`, `\x4`, ":a", "--", ",", "\n")
				return strings.ReplaceAll(rapid.SampledFrom([]string{"_", `"_"`}).Draw(t, "quotes"), "_", text)
			}
			ending := rapid.SampledFrom([]string{"\n", "\r\n"}).Draw(t, "ending")
			data := drawField() + "," + drawField() + ending + drawField() + "," + drawField() + ending

			expected := listRows(func() error {
				_, err := connection.PgConn().CopyFrom(ctx, strings.NewReader(data), statement)
				return err
			})
			actual := listRows(func() error {
				file, err := proposal.Parse([]byte("\\set a 1\n" + statement + ";\n" + data + "\\.\n"))
				for index := 0; err == nil && index < len(file.Statements); index++ {
					_, err = connection.Exec(ctx, file.Statements[index].SQL)
				}
				return err
			})
			require.Equal(t, expected, actual, "%s\n%q", statement, data)
			if actual != "" {
				loadedCount++
			}
		}
	})
	require.Greater(t, loadedCount, 100)
}

func TestVariablesHaveTheValuesThatPsqlGivesThem(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	binaries, err := postgres.FindBinaries()
	require.NoError(t, err)
	rapid.Check(t, func(t *rapid.T) {
		runPsql := func(script string, arguments ...string) string {
			command := exec.CommandContext(t.Context(), binaries.GetPath("psql"), append(arguments, "-XAt", "--set=ON_ERROR_STOP=1", database.URL)...)
			command.Stdin = strings.NewReader(script)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s\n%s", script, output)
			return string(output)
		}
		assignment := "given=" + drawText(t, 4, "a", "'", `"`, `\`, "\n", ":b", ";", "=", "--")
		script := `\set b x` + drawText(t, 5, " ", "a", "'c d'", "'it''s'", `'\t\101\\\v'`, `"e f"`, ":given", ":'given'", `:"given"`, ":unset ", ":{?given}", ";") +
			"\n\\set number 2\n\\set nested ':number + 1'\n" +
			`\if ` + rapid.SampledFrom([]string{"on", "f", ":{?b}", ":{?unset}"}).Draw(t, "condition") + "\nSELECT 'if';\n\\unset b\n\\set b\n" +
			`\elif ` + rapid.SampledFrom([]string{"YES", "0"}).Draw(t, "alternative") + "\n\\if 0\n\\else\nSELECT 'elif';\n\\endif\n\\else\nSELECT 'else';\n\\endif\n" +
			`SELECT :'given', :'b', ':b', $$:b$$, :nested /* :b */, (ARRAY[1, 2])[1: :number]::text, 1 AS :"number";`

		resolved, err := proposal.Resolve([]byte(script), psql.Options{Assignments: []string{assignment}})
		require.NoError(t, err)
		file, err := proposal.Parse([]byte(resolved.Text))
		require.NoError(t, err)
		var statements []string
		for _, statement := range file.Statements {
			statements = append(statements, statement.SQL)
		}
		require.Equal(t, runPsql(script, "--set="+assignment), runPsql(strings.Join(statements, ";")), script)
	})
}
