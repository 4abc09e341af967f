package test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGeneratedTypeScriptClientLandsAProposal(t *testing.T) {
	t.Parallel()
	_, err := exec.LookPath("npm")
	if err != nil && os.Getenv("PGLAND_TEST_REQUIRE_ALL") == "" {
		t.Skipf("install Node.js 20 or later: %v", err)
	}
	h := newHarness(t)
	serverURL, _, _ := strings.Cut(h.GetAPIURL(), ",")
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/openapi")))
	var output []byte
	for _, line := range []string{
		"npm ci --ignore-scripts --no-audit",
		"npx swagger-typescript-api generate --path " + serverURL + "/openapi.json",
		"npx tsc --strict --target es2022 --module commonjs land.ts",
		"node land.js",
	} {
		words := strings.Fields(line)
		command := h.newCommand(words[0], words[1:]...)
		command.Dir = directory
		output, err = command.CombinedOutput()
		require.NoError(t, err, "%s: %s", line, output)
	}
	require.Equal(t, "landed 105 invalid_file\n", string(output))
}
