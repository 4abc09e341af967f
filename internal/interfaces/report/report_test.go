package report_test

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode"

	"github.com/rogpeppe/go-internal/txtar"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the expected reports in testdata")

// renderers maps the name of an archive's input file to its report.
var renderers = map[string]func(t *testing.T, input []byte) string{
	"proposal.json": func(t *testing.T, input []byte) string {
		return renderProposal(decodeJSON[model.Proposal](t, input))
	},
	"status.json": func(t *testing.T, input []byte) string {
		var output strings.Builder
		report.WriteStatus(&output, decodeJSON[model.Status](t, input))
		return output.String()
	},
}

func decodeJSON[Record any](t *testing.T, input []byte) *Record {
	t.Helper()
	decoder := json.NewDecoder(strings.NewReader(string(input)))
	decoder.DisallowUnknownFields()
	record := new(Record)
	require.NoError(t, decoder.Decode(record))
	return record
}

func renderProposal(proposal *model.Proposal) string {
	var output strings.Builder
	report.WriteProposal(&output, proposal)
	return output.String()
}

// Each archive holds a record and its expected report.
func TestReportsMatchGoldenFiles(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.txtar")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			archive, err := txtar.ParseFile(path)
			require.NoError(t, err)
			input, expected := archive.Files[0], &archive.Files[1]
			actual := renderers[input.Name](t, input.Data)
			if *shouldUpdate {
				expected.Data = []byte(actual)
				require.NoError(t, os.WriteFile(path, txtar.Format(archive), 0o600))
			}
			assert.Equal(t, string(expected.Data), actual)
		})
	}
}

// buildProposal returns a refused proposal with text in every single-line field
// and message in every multi-line field.
func buildProposal(text, message string) *model.Proposal {
	row := model.Row{text: &text}
	result := model.Result{
		Tables:  []model.TableResult{{Table: text, Inserted: 1, Columns: []string{text}, Samples: []model.RowChange{{After: row}}}},
		Checks:  []model.CheckResult{{Name: text, Columns: []string{text}, FailingRows: []model.Row{row}}},
		Effects: []model.EffectResult{{Destination: text, Count: 1, Samples: []model.Effect{{IdempotencyKey: text, Payload: []byte(text)}}}},
	}
	conflict := model.Conflict{Table: text, Columns: []string{text}, Keys: []string{text}, Cause: text}
	return &model.Proposal{
		ID: text, Title: text, State: model.StateRefused, Submitter: text, Role: text, Source: message, Redacted: true,
		Rehearsal: &model.Rehearsal{BranchHost: text, ReadTables: []string{text}, Result: result},
		Attempts:  []model.Attempt{{Outcome: text, Detail: message, Conflicts: []model.Conflict{conflict}}},
		Verdict:   &model.Verdict{Refusal: &model.Refusal{Message: message, Hint: message, Line: 1, Table: text, Keys: []string{text}}},
	}
}

func TestUsersTextCannotControlTheTerminalOrForgeTheOutcome(t *testing.T) {
	t.Parallel()
	fragments := rapid.OneOf(rapid.String(), rapid.SampledFrom([]string{"\x1b[2J", "\r", "\nLANDED", "\u009b", "\u202e", "\u2028", "\x9b", "\t"}))
	rapid.Check(t, func(t *rapid.T) {
		text := "x" + strings.Join(rapid.SliceOfN(fragments, 1, 4).Draw(t, "fragments"), "")
		for line := range strings.SplitSeq(renderProposal(buildProposal(text, text)), "\n") {
			assert.Equal(t, line, strings.ToValidUTF8(line, ""))
			assert.False(t, strings.ContainsFunc(line, func(character rune) bool { return !unicode.IsGraphic(character) }), "line %q", line)
			assert.False(t, strings.HasPrefix(line, "LANDED"), "line %q", line)
		}
	})
}

func TestOnlyAFenceAboveTheWaitLimitIsExplained(t *testing.T) {
	t.Parallel()
	for milliseconds, isExplained := range map[float64]bool{50: false, 58.4: true} {
		text := renderProposal(&model.Proposal{Verdict: &model.Verdict{FenceMilliseconds: milliseconds}})
		assert.Equal(t, isExplained, strings.Contains(text, "while nobody waits"))
	}
}

func TestEveryUpdatedValueIsMarked(t *testing.T) {
	t.Parallel()
	values := rapid.Ptr(rapid.OneOf(rapid.StringN(0, 80, -1), rapid.SampledFrom([]string{"", "NULL", " ", `""`, "\n", `"\n"`})), true)
	rapid.Check(t, func(t *rapid.T) {
		before, after := values.Draw(t, "before"), values.Draw(t, "after")
		change := model.RowChange{Before: model.Row{"note": before}, After: model.Row{"note": after}}
		table := model.TableResult{Table: "notes", Updated: 1, Columns: []string{"note"}, Samples: []model.RowChange{change}}
		text := renderProposal(&model.Proposal{Rehearsal: &model.Rehearsal{Result: model.Result{Tables: []model.TableResult{table}}}})
		assert.Equal(t, assert.ObjectsAreEqual(before, after), strings.Contains(text, "update (shown values unchanged)"))
	})
}
