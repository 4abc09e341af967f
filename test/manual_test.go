package test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	// examplePattern matches a file that a page asks to save, or a console block.
	examplePattern = regexp.MustCompile("(?s)Save this as `([^`]+)`:\n\n```sql\n(.*?)```|```console\n(.*?)```")
	// proposalIDPattern matches the first line of a report.
	proposalIDPattern = regexp.MustCompile(`(?m)^Proposal (\w{12})`)
)

// runExamples runs the commands of a page in order. Each must print the lines that follow it, where ... stands for any text.
func (h *harness) runExamples(page string) {
	content, err := os.ReadFile(filepath.Join("..", page))
	require.NoError(h.t, err)
	directory := h.t.TempDir()
	// idPairs alternates between an ID of the page and that of the real proposal.
	var idPairs []string
	commandCount := 0
	for _, example := range examplePattern.FindAllStringSubmatch(string(content), -1) {
		if example[1] != "" {
			require.NoError(h.t, os.WriteFile(filepath.Join(directory, example[1]), []byte(example[2]), 0o600))
		}
		for _, step := range strings.Split("\n"+example[3], "\n$ ")[1:] {
			line, expected, _ := strings.Cut(step, "\n")
			output := h.runShellLine(directory, strings.NewReplacer(idPairs...).Replace(line), strings.Contains(expected, "REFUSED"))
			pageID := proposalIDPattern.FindStringSubmatch(expected)
			actualID := proposalIDPattern.FindStringSubmatch(output)
			if pageID != nil && actualID != nil {
				idPairs = append(idPairs, pageID[1], actualID[1])
			}
			pattern := regexp.QuoteMeta(strings.TrimSpace(strings.NewReplacer(idPairs...).Replace(expected)))
			require.Regexp(h.t, "(?s)"+strings.NewReplacer(`\.\.\.`, ".*", "\n", ".*").Replace(pattern), output, line)
			commandCount++
		}
	}
	require.Equal(h.t, strings.Count(string(content), "\n$ "), commandCount)
}

func (h *harness) runShellLine(directory, line string, isRefusal bool) string {
	command := h.newCommand("bash", "-c", line)
	command.Dir = directory
	command.Env = append(command.Env, "PATH="+filepath.Dir(h.GetOptions().Executable)+":"+h.GetBinaries().Directory+":"+os.Getenv("PATH"))
	output, _ := command.CombinedOutput()
	expectedExitCode := 0
	if isRefusal {
		expectedExitCode = 3
	}
	require.Equal(h.t, expectedExitCode, command.ProcessState.ExitCode(), "%s\n%s", line, output)
	return string(output)
}

func TestExamplesOfTheManualRunAsPrinted(t *testing.T) {
	t.Parallel()
	for _, page := range []string{"docs/tutorial.md", "docs/refusals.md"} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			newConfiguredHarness(t, longFenceTOML+"\nscheduler.contention_timeout = '15s'").runExamples(page)
		})
	}
}

func TestEveryReasonIsExplained(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	reasons := findMatches(t, "model/verdict.go", `Reason = "(\w+)"`)
	require.NotEmpty(t, reasons)
	for _, reason := range reasons {
		assert.NotEmpty(t, h.runShellLine(t.TempDir(), "pgland explain "+reason, false))
	}
	assert.Contains(t, h.runShellLine(t.TempDir(), "echo 'SELECT 1 / 0' | pgland run -", true), "pgland explain sql_error")
}
