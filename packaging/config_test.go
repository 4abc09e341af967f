// Package packaging tests the files that the release archive and the Debian package install.
package packaging

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/tomlfile"
	"github.com/pgland/pgland/internal/branch/host"
	"github.com/pgland/pgland/internal/cluster/nodeagent"
	"github.com/pgland/pgland/internal/control/config"
)

// commentedKeyPattern matches the "#" of a commented key or section. Prose has a space after it.
var commentedKeyPattern = regexp.MustCompile(`(?m)^#(\S)`)

// writeUncommentedCopy returns the path of a copy of a file in which every key is set.
func writeUncommentedCopy(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	copyPath := filepath.Join(t.TempDir(), filepath.Base(path))
	require.NoError(t, os.WriteFile(copyPath, commentedKeyPattern.ReplaceAll(content, []byte("$1")), 0o600))
	return copyPath
}

func TestServerFileHasOnlyKnownKeysAndCurrentDefaults(t *testing.T) {
	t.Parallel()
	_, err := config.LoadServer("config/server.toml")
	require.ErrorContains(t, err, "database_url is required")

	loaded, defaults := config.DefaultServer(), config.DefaultServer()
	require.NoError(t, tomlfile.Load(writeUncommentedCopy(t, "config/server.toml"), &loaded))
	assert.Equal(t, []string{"email", "webhook"}, loaded.Effects.ListDestinations())
	assert.Equal(t, defaults.Listen, loaded.Listen)
	assert.Equal(t, defaults.Scheduler, loaded.Scheduler)
}

func TestBranchHostFileHasOnlyKnownKeysAndCurrentDefaults(t *testing.T) {
	t.Parallel()
	loaded, expected := host.DefaultConfig(), host.DefaultConfig()
	require.NoError(t, tomlfile.Load(writeUncommentedCopy(t, "config/branch-host.toml"), &loaded))
	require.NoError(t, loaded.Validate())

	// These keys show examples.
	expected.Name, expected.DatabaseURL, expected.DataDirectory = loaded.Name, loaded.DatabaseURL, loaded.DataDirectory
	expected.PostgresBinDirectory, expected.PostgresSettings = loaded.PostgresBinDirectory, loaded.PostgresSettings
	expected.AdvertiseURL, expected.TLSCAFile = loaded.AdvertiseURL, loaded.TLSCAFile
	expected.TLSCertFile, expected.TLSKeyFile = loaded.TLSCertFile, loaded.TLSKeyFile
	assert.Equal(t, expected, loaded)
}

func TestNodeAgentFileHasOnlyKnownKeysAndCurrentDefaults(t *testing.T) {
	t.Parallel()
	var loaded nodeagent.Config
	require.NoError(t, tomlfile.Load(writeUncommentedCopy(t, "config/node-agent.toml"), &loaded))
	require.NoError(t, loaded.Validate())
	assert.Equal(t, nodeagent.Config{DatabaseURL: loaded.DatabaseURL}, loaded)
}
