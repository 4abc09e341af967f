// Package openbugs has a script for each open bug of docs/known-issues.md that no Go test shows.
//
// A script runs the unchanged program on its own cluster. It exits with 1 if it shows its bug, with 0 if the
// result is right, and with 2 if its set-up fails. CONTROL=1 leaves out the trigger. The fix of a bug replaces its
// script by a Go test.
package openbugs

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var executable = flag.String("executable", "", "absolute path of the pgland program on which the scripts run")

func listScripts(t *testing.T) []string {
	t.Helper()
	paths, err := filepath.Glob("*/*.sh")
	require.NoError(t, err)
	return slices.DeleteFunc(paths, func(path string) bool { return filepath.Base(path) == "lib.sh" })
}

func TestEachScriptIsAKnownIssue(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/known-issues.md")
	require.NoError(t, err)
	for _, script := range listScripts(t) {
		assert.Contains(t, string(page), "`"+script+"`")
	}
}

// The scripts take minutes, and several depend on timing, so they run only in `make open-bugs`.
func TestOpenBugs(t *testing.T) {
	t.Parallel()
	for _, script := range listScripts(t) {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			if *executable == "" {
				t.Skip("expected failure: not run without -executable")
			}
			absolutePath, err := filepath.Abs(script)
			require.NoError(t, err)
			command := exec.CommandContext(t.Context(), "timeout", "600", "bash", absolutePath)
			command.Env = append(os.Environ(), "PGLAND="+*executable, "PYTHONDONTWRITEBYTECODE=1")
			output, _ := command.CombinedOutput() // The exit code is the result.
			require.Equal(t, 1, command.ProcessState.ExitCode(), "the script did not show its bug:\n%s", output)
			t.Skipf("expected failure:\n%s", output)
		})
	}
}
